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
