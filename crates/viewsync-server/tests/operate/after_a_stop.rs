//! What the commands say of states that were saved at a stop, and do with them.

use viewsync::{Origin, Why};
use viewsync_harness::Signal;

use crate::cluster::{Cluster, NO_EVICTION, TOLD_TO_START, channel, eventually, members};

/// The group ran on a, b and c. They were stopped in that order, after d, which is in no group.
fn stopped_in_turn(fleet: &str) -> Cluster {
    let mut cluster = Cluster::formed(fleet, &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    assert_eq!(cluster.send('a', "g"), "STABLE");
    "dabc".chars().for_each(|server| assert!(cluster.stop(server, Signal::TERM).success()));
    cluster
}

#[test]
fn status_names_the_outsider_that_a_stopped_group_waits_for_and_its_return_ends_the_wait() {
    let mut cluster = stopped_in_turn("abcde");
    cluster.start_all("abc");
    cluster.advised("g", "force g --absent d");
    let why = "Stopped members resume only once every server of the fleet has answered";
    let phrases = ["waiting for d (silent): g", why, "saved its state", "Risk: Nothing is lost"];
    cluster.run("status").expect(3, &phrases);

    cluster.start('d');
    let view = cluster.wait_for("g", |g| members(g) == "abc").view.unwrap();
    assert_eq!(view.origin, Origin::FirstStart, "it is the same epoch");
}

#[test]
fn a_force_that_rests_on_saved_states_names_every_silent_server_and_says_what_is_in_doubt() {
    let mut cluster = stopped_in_turn("abcd");
    cluster.start_all("ac");
    let force = cluster.advised("g", "force g --gone b --absent d");
    cluster.run("force g --gone b --yes").expect(1, &["add --absent d"]);
    let phrases = [
        "Disks: States were saved at a (",
        "ago), c (",
        "They have every stable message, unless one of those disks was restored from an older copy",
        "Applications are told that data may have been lost",
    ];
    cluster.run_typing(force, "g\n").expect(0, &phrases);
    cluster.wait_for("g", |g| members(g) == "ac");

    cluster.start('b');
    cluster.wait_for("g", |g| members(g) == "abc");
}

#[test]
fn remove_deletes_the_saved_states_of_a_group_that_is_still_waiting() {
    let mut cluster = stopped_in_turn("abcd");
    cluster.write_fleet("abcd", &[TOLD_TO_START, NO_EVICTION, &channel("h", "d")]);
    cluster.start_all("ac");
    cluster.run("remove g --yes").expect(3, &["removed g at a, c", "no answer from b, d"]);
    for server in "ac".chars() {
        assert!(cluster.stop(server, Signal::TERM).success());
        let files = cluster.path(&format!("data-{server}")).read_dir().unwrap();
        let files: Vec<_> =
            files.map(|it| it.unwrap().file_name().into_string().unwrap()).collect();
        assert!(files.iter().all(|it| !it.starts_with("g.")), "{files:?}");
    }

    // The one that was away still has its file, and cannot bring the group back by itself.
    cluster.start_all("abcd");
    cluster.run("remove g --yes").expect(0, &["g has no primary", "removed g at b"]);
    eventually("its file is gone", || (!cluster.path("data-b/g.saved").exists()).then_some(()));
}

#[test]
fn status_says_that_a_server_which_cannot_save_is_stopping() {
    let mut cluster = Cluster::formed("ab", &[TOLD_TO_START, &channel("g", "ab")]);
    std::fs::create_dir(cluster.path("data-a/g.saving")).unwrap();
    cluster.kill_together("b");
    cluster.signal('a', Signal::TERM);
    cluster.wait_for("g", |g| g.servers[0].disk_problem.is_some());
    cluster.start('b');
    cluster.wait_for("g", |g| g.waiting_for.iter().any(|it| it.why == Why::Stopping));
    let status = cluster.run("status").expect(3, &["a has been told to stop"]);
    assert!(!status.text.contains("not_joined"), "{}", status.text);
}

#[test]
fn status_blames_the_disk_of_a_server_that_cannot_resume_and_does_not_call_it_silent() {
    let mut cluster = stopped_in_turn("abcd");
    std::fs::create_dir_all(cluster.path("data-c/g.spent/in-the-way")).unwrap();
    cluster.start_all("bcd");
    cluster.start('a');
    let blames_the_disk_alone = || {
        let text = cluster.run("status").text;
        text.contains("waiting for c (broken_disk): g") && !text.contains("c (silent)")
    };
    eventually("status blames the disk alone", || blames_the_disk_alone().then_some(()));
    // It must last, and not only be so while the others start.
    eventually("c has tried again", || {
        cluster.log('c').matches("cannot use the file").nth(1).map(drop)
    });
    assert!(blames_the_disk_alone());
}

#[test]
fn a_durable_group_needs_a_data_directory_and_check_shows_the_change() {
    let groups = [TOLD_TO_START, &channel("g", "ab"), "groups.g.durable = true\n"];
    let mut cluster = Cluster::formed("ab", &groups[..2]);
    cluster.write_fleet("ab", &groups);
    cluster.run("check").expect(0, &["will change durable from false to true"]);
    cluster.run("reload").expect(0, &[]);
    cluster.run("status").expect(0, &["g: durable, view", "a sync"]);

    cluster.kill_together("ab");
    cluster.run("serve --name a").expect(1, &["group g is durable, and this server has no data"]);
    cluster.start_all("ab");
    let view = cluster.wait_for("g", |g| g.has_primary && members(g) == "ab").view.unwrap();
    assert_ne!(view.origin, Origin::MayHaveLost);
}
