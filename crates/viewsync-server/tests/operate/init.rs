use viewsync::Origin;
use viewsync_harness::Signal;

use crate::cluster::{Cluster, NO_EVICTION, TOLD_TO_START, channel, eventually, group, members};

#[test]
fn a_group_starts_only_when_told_to_and_only_without_servers_that_are_named() {
    let mut cluster = Cluster::new("abc", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    cluster.start('a');
    cluster.run("init --wait 0").expect(1, &["It waits for b, c."]);
    cluster.run("init --absent b,c --wait 0").expect(1, &["if a majority is left"]);
    cluster.start('b');
    assert!(cluster.send('a', "g").contains("REFUSED"));
    cluster.run("init h").expect(1, &["has no group h"]);

    cluster.run("init g --wait 1").expect(1, &["It waits for c."]);
    cluster.run("init g --absent z").expect(1, &["z is not one of the servers of g"]);
    cluster.run("init g --absent b,c").expect(1, &["b is not absent"]);
    cluster.run("init g --absent c").expect(0, &["Without: c", "started g", "no answer from c"]);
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
    cluster.run("init g --wait 0").expect(1, &["No application has joined it at a, b, c"]);
    cluster.run("status g").expect(3, &["No application has joined it at a, b, c"]);
    cluster.run("init h --wait 1").expect(1, &["The file at c has another roster"]);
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
    cluster.run("init g").expect(1, &["It has run before. It is remembered by b"]);
    assert!(cluster.send('c', "g").contains("REFUSED"));
}

#[test]
fn losing_every_disk_is_never_a_quiet_first_start() {
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    cluster.kill_together("abc");
    "abc".chars().for_each(|server| cluster.wipe(server));
    cluster.start_all("abc");
    cluster.advised("g", "force g");
    cluster.run("status").expect(3, &["Only a group that has never run takes `viewsync init g`"]);
    assert!(cluster.has_metric('a', r#"viewsync_group_needs{group="g",need="init"} 1"#));
    assert!(cluster.send('a', "g").contains("REFUSED"));

    cluster.run("force g --yes").expect(0, &["starts empty"]);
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
    cluster.run_typing(force, "g\n").expect(0, &["Roster: a, b, c", "may have been lost"]);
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
    cluster
        .run_typing(force, "g\n")
        .expect(0, &["Roster: b, c, d Founder: c", "may have been lost"]);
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
    cluster
        .run_typing(force, "g\n")
        .expect(0, &["Roster: b, c, d Founder: c", "may have been lost"]);
    cluster.wait_for("g", |g| members(g) == "cd");
}

#[test]
fn adding_a_group_does_not_restart_another_that_has_lost_its_disks() {
    let (kept, lost, new) = (channel("kept", "ab"), channel("lost", "cd"), channel("new", "ab"));
    let mut cluster = Cluster::formed("abcd", &[TOLD_TO_START, NO_EVICTION, &kept, &lost]);
    cluster.kill_together("cd");
    "cd".chars().for_each(|server| cluster.wipe(server));
    cluster.start_all("cd");

    cluster.write_fleet("abcd", &[TOLD_TO_START, NO_EVICTION, &kept, &lost, &new]);
    cluster.run("reload").expect(0, &[]);
    cluster.run("init").expect(1, &["this fleet has run before", "Not running: lost, new."]);
    cluster.run("init new").expect(0, &["started new"]);
    cluster.advised("lost", "force lost");
}

#[test]
fn a_silent_server_that_is_named_fails_only_its_own_groups_and_init_says_how_to_finish() {
    let groups = [TOLD_TO_START, NO_EVICTION, &channel("g", "ab"), &channel("h", "bc")];
    let mut cluster = Cluster::new("abc", &groups);
    cluster.start_all("abc");
    cluster.signal('c', Signal::STOP);
    let phrases = ["started g", "not started h: It waits for c.", "named: viewsync init h"];
    cluster.run("init --wait 1").expect(1, &["not started g: c did not answer", "add --absent c"]);
    cluster.run("init --absent c --wait 1").expect(1, &phrases);
    cluster.signal('c', Signal::CONT);
    cluster.run("init h").expect(0, &["started h"]);
}

#[test]
fn a_file_that_another_build_left_in_a_data_directory_forbids_init() {
    let mut cluster = Cluster::new("ab", &[TOLD_TO_START, NO_EVICTION, &channel("g", "ab")]);
    std::fs::create_dir(cluster.path("data-b")).unwrap();
    std::fs::write(cluster.path("data-b/g.epoch"), "1").unwrap();
    cluster.start_all("ab");
    cluster.run("init").expect(1, &["remembered by b", "g.epoch"]);
    cluster.run("init g").expect(1, &["remembered by b", "g.epoch"]);
    cluster.run_typing(cluster.advised("g", "force g"), "g\n").expect(0, &["may have been lost"]);
}

#[test]
fn a_caller_that_is_turned_away_forbids_init_and_force() {
    let mut cluster = Cluster::new("abcde", &[TOLD_TO_START, &channel("g", "abcde")]);
    "cde".chars().for_each(|server| cluster.copy_fleet_to(server));
    cluster.start_all("abcde");
    cluster.run("init").expect(0, &["started g"]);
    cluster.wait_until_whole();

    // Two servers are rebuilt from a file that has never heard of the three that keep the group going.
    cluster.kill_together("ab");
    "ab".chars().for_each(|server| cluster.wipe(server));
    cluster.write_fleet("ab", &[TOLD_TO_START, &channel("g", "ab")]);
    cluster.start_all("ab");
    cluster.run("init --wait 0").expect(1, &["not started g"]);
    cluster.run("force g --yes").expect(1, &["lately turned away"]);
    cluster.run("status").expect(3, &["lately turned away"]);
    assert!(cluster.send('a', "g").contains("REFUSED"));
    eventually("the others go on", || (cluster.send('c', "g") == "STABLE").then_some(()));
}

#[test]
fn a_group_that_waits_for_init_leaves_servers_ready_but_a_lost_disk_does_not() {
    let (g, h) = (channel("g", "abc"), channel("h", "ad"));
    let mut cluster = Cluster::formed("abcd", &[TOLD_TO_START, NO_EVICTION, &g]);
    let readiness = |cluster: &Cluster, server| cluster.get(server, "/readyz").unwrap();
    cluster.write_fleet("abcd", &[TOLD_TO_START, NO_EVICTION, &g, &h]);
    cluster.run("reload").expect(0, &["group h: is not known"]);
    assert_eq!([readiness(&cluster, 'a').0, readiness(&cluster, 'd').0], [200, 503]);
    cluster.stop('a', Signal::TERM);
    cluster.start('a');
    eventually("a is ready again", || (readiness(&cluster, 'a').0 == 200).then_some(()));

    // Now h has run, and the only server that could tell a so does not answer.
    cluster.run("init h").expect(0, &["started h"]);
    cluster.signal('d', Signal::STOP);
    cluster.stop('a', Signal::KILL);
    cluster.wipe('a');
    cluster.start('a');
    eventually("a is back in g", || (cluster.send('a', "g") == "STABLE").then_some(()));
    assert_eq!(readiness(&cluster, 'a'), (503, "h: seeking\n".into()));
}

#[test]
fn init_waits_for_a_silent_server_that_only_an_earlier_file_put_in_the_group() {
    let mut cluster = Cluster::formed("ab", &[TOLD_TO_START, &channel("g", "b")]);
    cluster.kill_together("ab");
    cluster.write_fleet("a", &[TOLD_TO_START, &channel("g", "a")]);
    cluster.start('a');
    cluster.run("init g --wait 1").expect(1, &["b did not answer", "add --absent b"]);
    cluster.run("init g --absent b").expect(0, &["started g"]);
}

#[test]
fn a_data_directory_behind_a_dangling_link_is_not_taken_for_an_empty_one() {
    let mut cluster = Cluster::new("a", &[&channel("g", "a")]);
    std::os::unix::fs::symlink(cluster.path("disk"), cluster.path("data-a")).unwrap();
    for dir in ["data-a", "data-a/", "data-a/below"] {
        let serve = format!("serve --name a --data-dir {dir}");
        cluster.run(&serve).expect(1, &["the link data-a leads nowhere"]);
    }
    std::fs::create_dir(cluster.path("disk")).unwrap();
    cluster.start('a');
    eventually("the note", || cluster.path("disk/g.note").exists().then_some(()));
}
