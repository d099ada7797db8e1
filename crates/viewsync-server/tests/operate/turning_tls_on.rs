//! What an operator is told on the way from plain text to TLS, and after a step that was missed.

use viewsync_harness::Signal;

use crate::cluster::{Cluster, NO_EVICTION, channel, eventually, members};

const TLS: &str = "tls.dir = 'certs'\n";
const TRANSITION: &str = "tls = { dir = 'certs', allow_plaintext = 'everyone' }\n";
const ADVICE: &str = "first restart each server with `allow_plaintext";

fn restart(cluster: &mut Cluster, server: char) {
    assert!(cluster.stop(server, Signal::TERM).success());
    cluster.start(server);
}

#[test]
fn check_and_status_warn_until_the_transition_is_over() {
    let group = channel("g", "abc");
    let mut cluster = Cluster::formed("abc", &[NO_EVICTION, &group]);
    cluster.write_fleet("abc", &[NO_EVICTION, TRANSITION, &group]);
    cluster.run("certs").expect(0, &[]);
    cluster.run("check").expect(1, &["a reload cannot add [tls]"]);
    cluster.run("check --strict --offline").expect(3, &["warning: `tls.allow_plaintext` is set"]);

    restart(&mut cluster, 'a');
    cluster.wait_until_whole();
    let warnings = ["at a: plain text is allowed from everyone", "at b, c: running without TLS"];
    cluster.run("status").expect(0, &warnings);
    for server in ['b', 'c'] {
        restart(&mut cluster, server);
        cluster.wait_until_whole();
    }

    cluster.write_fleet("abc", &[NO_EVICTION, TLS, &group]);
    assert!(cluster.run("reload").text.contains("`tls.allow_plaintext = \"everyone\"`"));
    cluster.run("status").expect(0, &["at a, b, c: plain text is allowed from everyone"]);
    for server in ['a', 'b', 'c'] {
        restart(&mut cluster, server);
        cluster.wait_until_whole();
    }
    assert!(cluster.overview().warnings.is_empty());
    cluster.run("check --strict").expect(0, &[]);
}

#[test]
fn adding_tls_without_the_transition_says_what_to_do_and_that_mends_it() {
    let group = channel("g", "abc");
    let mut cluster = Cluster::formed("abc", &[NO_EVICTION, &group]);
    cluster.write_fleet("abc", &[NO_EVICTION, TLS, &group]);
    cluster.run("certs").expect(0, &[]);
    cluster.signal('b', Signal::HUP);
    eventually("the reload is refused", || cluster.log('b').contains(ADVICE).then_some(()));

    restart(&mut cluster, 'a');
    eventually("the advice is logged", || cluster.log('a').contains(ADVICE).then_some(()));
    cluster.run("status").expect(3, &["no status from b, c: it does not answer in TLS", ADVICE]);
    assert_eq!(cluster.get('a', "/readyz").unwrap().0, 503);

    cluster.write_fleet("abc", &[NO_EVICTION, TRANSITION, &group]);
    restart(&mut cluster, 'a');
    cluster.wait_for("g", |g| members(g) == "abc");
}
