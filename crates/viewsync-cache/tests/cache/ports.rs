//! Clients must not be able to pose as servers, or to crowd them out.

use crate::fleet::Fleet;

const THREE: &str = "groups.g.roster = ['s0', 's1', 's2']\nsettings.evict_after_ms = 2000";

/// Enough keys that every member owns some.
fn claims() -> impl Iterator<Item = String> {
    (0..30).map(|seat| format!("SET seat:{seat} ann NX"))
}

#[test]
fn a_client_cannot_speak_as_a_server() {
    for tls in ["", "tls.dir = 'certs'"] {
        let fleet = Fleet::start(3, &format!("{THREE}\n{tls}"));
        fleet.until(0..3, "members=3");
        assert_eq!(fleet.client(1).pipeline(claims()), ["OK"; 30]);
        // Servers say nothing to each other at the client port.
        fleet.client(0).transcript("PEER question => ERR unsupported command...");
    }
}

#[test]
fn a_server_that_is_full_of_clients_still_takes_forwarded_requests() {
    let mut fleet = Fleet::stopped(3, 0, THREE);
    fleet.ulimit = Some("-n 400");
    (0..3).for_each(|server| fleet.restart(server));
    fleet.until(0..3, "members=3");
    assert!(fleet.log(0).contains("the limit on open files is too low"));

    let crowd: Vec<_> = (0..400).map_while(|_| fleet.try_client(0).ok()).collect();
    assert!((40..=50).contains(&crowd.len()), "{} clients", crowd.len());
    fleet.restart(1);
    fleet.until([1], "members=3");
    assert_eq!(fleet.client(1).pipeline(claims()), ["OK"; 30]);
}

#[test]
fn a_server_raises_its_own_limit_on_open_files() {
    let mut fleet = Fleet::stopped(1, 0, "groups.g.roster = ['s0']");
    fleet.ulimit = Some("-S -n 64");
    fleet.restart(0);
    fleet.until([0], "state=serving");
    let _crowd: Vec<_> = (0..100).map(|_| fleet.try_client(0).unwrap()).collect();
}

#[test]
fn a_server_takes_as_many_clients_as_its_open_files_allow_unless_it_is_told_fewer() {
    let mut fleet = Fleet::stopped(1, 0, "groups.g.roster = ['s0']");
    fleet.ulimit = Some("-n 4000");
    fleet.restart(0);
    fleet.until([0], "state=serving");
    let metrics = fleet.get(0, "/metrics");
    assert!(metrics.contains("viewsync_clients_limit 2505\n"), "{metrics}");

    let mut fleet = Fleet::stopped(1, 0, "groups.g.roster = ['s0']");
    fleet.options = &["--max-clients", "20"];
    fleet.restart(0);
    fleet.until([0], "state=serving");
    let crowd: Vec<_> = (0..40).map_while(|_| fleet.try_client(0).ok()).collect();
    assert!((18..=20).contains(&crowd.len()), "{} clients", crowd.len());
}
