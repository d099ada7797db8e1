use viewsync::Origin;

use crate::cluster::{Cluster, NO_EVICTION, TOLD_TO_START, channel, group, members};

#[test]
fn a_group_starts_only_when_told_to_and_needs_only_a_majority() {
    let mut cluster = Cluster::new("abc", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    cluster.start('a');
    cluster.run("init --wait 0").expect(1, &["needs 2 of its 3 servers; no answer from b, c"]);
    cluster.start('b');
    assert!(cluster.send('a', "g").contains("REFUSED"));
    cluster.run("init h").expect(1, &["has no group h"]);

    cluster.run(cluster.advised("g", "init g")).expect(0, &["started g", "no answer from c"]);
    let view = cluster.wait_for("g", |g| members(g) == "ab").view.unwrap();
    assert_eq!(view.origin, Origin::FirstStart);
    assert_eq!(cluster.send('a', "g"), "STABLE");

    cluster.start('c');
    cluster.run("init g").expect(0, &["already running: g"]);
    assert_eq!(cluster.wait_for("g", |g| members(g) == "abc").view.unwrap().epoch, view.epoch);
}

#[test]
fn init_starts_150_groups_at_once() {
    let groups: String = (0..150).map(|number| channel(&format!("g{number}"), "abc")).collect();
    let cluster = Cluster::formed("abc", &[TOLD_TO_START, NO_EVICTION, &groups]);
    cluster.run("init").expect(0, &["already running: g0", "and 142 more"]);
}

#[test]
fn init_says_what_it_waits_for_when_no_client_has_joined_or_a_file_differs() {
    let mut cluster =
        Cluster::new("abc", &[TOLD_TO_START, &group("g", "abc"), &channel("h", "ac")]);
    cluster.copy_fleet_to('c');
    cluster.write_fleet("abc", &[TOLD_TO_START, &group("g", "abc"), &channel("h", "abc")]);
    cluster.start_all("abc");
    cluster.run("init g --wait 0").expect(1, &["no application has joined it at a, b, c"]);
    cluster.run("status g").expect(3, &["No application has joined it at a, b, c"]);
    cluster.run("init h").expect(1, &["the file at c has another roster"]);
    assert!(!cluster.wait_for("h", |_| true).has_primary);
}

#[test]
fn init_is_refused_if_a_server_off_the_roster_remembers_the_group_without_having_joined_it() {
    let mut cluster = Cluster::formed("ab", &[TOLD_TO_START, NO_EVICTION, &channel("g", "ab")]);
    cluster.write_fleet("ab", &[TOLD_TO_START, NO_EVICTION, &channel("g", "a")]);
    cluster.run("reload").expect(0, &[]);
    cluster.kill_together("ab");

    cluster.write_fleet("bcde", &[TOLD_TO_START, NO_EVICTION, &channel("g", "cde")]);
    cluster.start_all("bcde");
    assert!(!cluster.wait_for("g", |_| true).roster.concat().contains('c'));
    cluster.run("init --wait 1").expect(1, &["it has run before, and is remembered by b"]);
    assert!(cluster.send('c', "g").contains("REFUSED"));
}

#[test]
fn losing_every_disk_is_never_a_quiet_first_start() {
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    cluster.kill_together("abc");
    "abc".chars().for_each(|server| cluster.wipe(server));
    cluster.start_all("abc");
    cluster.advised("g", "init g");
    cluster.run("status").expect(3, &["every disk is lost, use `viewsync force g`"]);
    assert!(cluster.has_metric('a', r#"viewsync_group_needs{group="g",need="init"} 1"#));
    assert!(cluster.send('a', "g").contains("REFUSED"));

    cluster.run("force g --yes").expect(0, &["No server remembers the roster", "starts empty"]);
    let view = cluster.wait_for("g", |g| members(g) == "abc").view.unwrap();
    assert_eq!(view.origin, Origin::MayHaveLost);
}

#[test]
fn a_group_that_one_disk_remembers_takes_force_and_not_init() {
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    cluster.kill_together("abc");
    "ab".chars().for_each(|server| cluster.wipe(server));
    cluster.start_all("abc");
    cluster.run("init --wait 1").expect(1, &["remembered by c"]);
    let force = cluster.advised("g", "force g");
    cluster.run_typing(force, "g\n").expect(0, &["remembers is a, b, c", "may have been lost"]);
    cluster.wait_until_whole();
}

#[test]
fn a_group_that_only_a_retired_server_remembers_takes_force() {
    let mut cluster = Cluster::formed("abcd", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abcd")]);
    for roster in ["bcd", "cd"] {
        cluster.write_fleet("abcd", &[TOLD_TO_START, NO_EVICTION, &channel("g", roster)]);
        cluster.run("reload").expect(0, &[]);
        cluster.wait_for("g", |g| g.servers.len() == roster.len());
    }
    cluster.kill_together("cd");
    "cd".chars().for_each(|server| cluster.wipe(server));
    cluster.start_all("cd");
    cluster.advised("g", "force g");

    // What a remembers is out of date, and lists a server that the survivors have never heard of.
    cluster.kill_together("b");
    let force = cluster.advised("g", "force g --gone b");
    cluster.run_typing(force, "g\n").expect(0, &["anew from c, d", "may have been lost"]);
    cluster.wait_for("g", |g| members(g) == "cd");
}

#[test]
fn a_retired_server_that_is_running_is_not_waited_for_and_cannot_be_named_as_gone() {
    let mut cluster = Cluster::formed("abcd", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abcd")]);
    for roster in ["bcd", "cd"] {
        cluster.write_fleet("abcd", &[TOLD_TO_START, NO_EVICTION, &channel("g", roster)]);
        cluster.run("reload").expect(0, &[]);
        cluster.wait_for("g", |g| g.servers.len() == roster.len());
    }
    // Now only a remembers the group, and with a roster that lists b.
    cluster.kill_together("bcd");
    "bcd".chars().for_each(|server| cluster.wipe(server));
    cluster.start_all("bcd");

    let force = cluster.advised("g", "force g");
    cluster.run("force g --gone b --yes").expect(1, &["b is not gone"]);
    cluster.run_typing(force, "g\n").expect(0, &["anew from c, d", "may have been lost"]);
    cluster.wait_for("g", |g| members(g) == "cd");
}
