use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::cluster::{Cluster, SECURED, group};

#[test]
fn check_warns_of_groups_that_one_failure_would_stop() {
    let cluster = Cluster::new("abc", &[&group("fine", "abc")]);
    cluster.run("check --strict").expect(0, &["valid: 3 servers, 1 group, 0 warnings"]);

    cluster.write_fleet("abc", &[&group("fine", "abc"), &group("pair", "ab")]);
    cluster.run("check fleet.toml").expect(0, &["one failure would stop group pair", "1 warning"]);
    cluster.run("check --strict").expect(3, &[]);

    cluster.write_fleet("abc", &["insecure = true\n", &group("g", "abc")]);
    cluster.edit_fleet("a.address = '127.0.0.1", "a.address = 'one.example");
    cluster.edit_fleet("b.address = '127.0.0.1", "b.address = 'one.example");
    cluster.run("check").expect(0, &["2 of its 3 servers are on one.example", "`insecure` is set"]);
}

#[test]
fn check_refuses_what_a_server_would() {
    let cluster = Cluster::new("abc", &[&group("g", "abz")]);
    cluster.run("check").expect(1, &["line 2", "there is no server z"]);

    cluster.write_fleet("abc", &[&group("g", "abc")]);
    cluster.edit_fleet("127.0.0.1", "one.example");
    cluster.run("check").expect(1, &["needs [tls]", "client_token_file", "operator_token_file"]);
}

#[test]
fn certs_makes_what_is_missing_and_keeps_what_is_there() {
    let cluster = Cluster::new("abc", &[SECURED, &group("g", "abc")]);
    cluster.run("check --strict").expect(0, &[]);
    let read = |name| fs::read(cluster.path(name)).unwrap();
    let kept = || ["certs/ca.pem", "certs/a.key", "operator.token"].map(read);
    let before = kept();
    for secret in ["certs/ca.key", "certs/a.key", "operator.token"] {
        assert_eq!(fs::metadata(cluster.path(secret)).unwrap().permissions().mode() & 0o077, 0);
    }

    cluster.write_fleet("abcd", &[SECURED, &group("g", "abcd")]);
    cluster.run("check").expect(0, &["no usable certificate here for d"]);
    cluster.run("certs --days 5").expect(0, &["5 days, to d"]);
    cluster.run("check").expect(0, &["expire within 30 days for d"]);
    cluster.run("certs --renew d").expect(0, &["365 days, to d"]);
    cluster.run("check --strict").expect(0, &[]);
    assert_eq!(kept(), before);
}

#[test]
fn certs_makes_a_token_without_the_authoritys_key_and_names_a_server_with_no_key() {
    let cluster = Cluster::new("abc", &[SECURED, &group("g", "abc")]);
    for secret in ["certs/ca.key", "certs/b.key", "operator.token"] {
        fs::remove_file(cluster.path(secret)).unwrap();
    }
    cluster.run("certs").expect(0, &["made a token", "no key here for b"]);
}

#[test]
fn a_token_that_cannot_be_sent_is_not_blamed_on_the_servers() {
    let cluster = Cluster::new("abc", &[SECURED, &group("g", "abc")]);
    fs::write(cluster.path("operator.token"), "the first line of a token\nand its second line")
        .unwrap();
    cluster.run("status").expect(1, &["each of the token file's two lines would be a token"]);
    fs::write(cluster.path("operator.token"), "un jeton très secret").unwrap();
    cluster.run("status").expect(1, &["one line of ASCII"]);
}

#[test]
fn check_finds_a_caches_setting_at_the_top_of_the_file() {
    let cluster = Cluster::new("abc", &[SECURED, &group("g", "abc"), "app.max_memory_mb = 1\n"]);
    cluster.run("check --strict").expect(3, &["`app.max_memory_mb` at the top"]);
    cluster.run("check --strict --for other").expect(0, &[]);
}

#[test]
fn check_refuses_a_file_with_which_no_cache_starts() {
    let cluster = Cluster::new("abc", &[]);
    let check = |app: &str, flags: &str| {
        cluster.write_fleet("abc", &[&group("g", "abc"), &format!("groups.g.app = {{ {app} }}\n")]);
        cluster.run(&format!("check --offline --strict{flags}"))
    };
    check("prefix = 'seat:', max_memory_mib = 2048", "").expect(0, &[]);
    check("channel = true, colour = 'red'", "").expect(0, &[]);
    check("max_memory_mb = 2048", "").expect(1, &["[groups.g.app]", "`max_memory_mib`"]);
    check("on_loss = 'carry-on'", "").expect(1, &["`carry_on`"]);
    check("max_memory_mib = '2G'", "").expect(1, &["no cache would start"]);
    check("eviction = 'lru'", "").expect(3, &["warning: no cache would start"]);
    check("eviction = 'lru'", " --for cache").expect(1, &["error: no cache would start"]);
    check("prefix = 7", " --for other").expect(0, &[]);

    let event = |it| {
        group(&format!("e{it}"), "abc") + &format!("groups.e{it}.app.prefix = 'event:{it}:'\n")
    };
    cluster.write_fleet("abc", &[&group("rest", "abc"), &String::from_iter((0..400).map(event))]);
    cluster.run("check --offline").expect(1, &["groups.rest.app", "every longer prefix"]);
}

#[test]
fn check_finds_addresses_that_cannot_be_bound_or_reached() {
    let rest = [SECURED, "insecure = true\n", &group("g", "abc")];
    let cluster = Cluster::new("abc", &rest);
    let check = |from: &str, to: &str| {
        cluster.write_fleet("abc", &rest);
        cluster.edit_fleet(from, to);
        cluster.run("check --offline --strict")
    };
    check(&format!(":{}", cluster.http_port('b')), &format!(":{}", cluster.client_port('a')))
        .expect(1, &["the client port of a and the operator port of b are both"]);
    check("a.address = '127.0.0.1", "a.address = '0.0.0.0")
        .expect(3, &["cannot dial the `address` of a"]);
    check("c.http = '127.0.0.1", "c.http = 'moved.example").expect(3, &["certificates of c lack"]);
}

#[test]
fn a_host_with_a_final_dot_gets_a_certificate_that_callers_accept() {
    let cluster = Cluster::new("a", &[SECURED]);
    cluster.edit_fleet("127.0.0.1", "a.example.");
    cluster.run("certs --renew").expect(0, &[]);
    let [name, server] = ["test", "a"].map(|it| it.parse().unwrap());
    let issued = viewsync::tls::Credentials::load(&cluster.path("certs"), &name, &server).unwrap();
    assert!(issued.is_for_host("a.example") && !issued.is_for_host("b.example"));
}
