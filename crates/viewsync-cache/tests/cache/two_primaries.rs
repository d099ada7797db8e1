//! After a false `force`, the side that is kept must halt, so that the other's sales can be put back.

use viewsync_ops::Health;

use crate::fleet::{Fleet, eventually};

const KEPT: &str = "['s0', 's1', 's2']";
const STILL_SERVING: &str = "STILL SERVING";

fn on(roster: &str) -> String {
    format!("auto_init = false\nsettings.evict_after_ms = 2000\ngroups.g.roster = {roster}")
}

fn advice(fleet: &Fleet) -> Option<String> {
    let group = fleet.status().groups.remove(0);
    Some(group.remedy.filter(|_| group.health == Health::TwoPrimaries)?.advice)
}

/// Two sides with no server in common. The second has sold to ann, after an order that called these gone.
fn force_beside_the_first_side(gone: &[&str]) -> Fleet {
    let fleet = with_the_first_side_paused(Fleet::force, gone);
    (0..3).for_each(|server| fleet.signal(server, "CONT"));
    fleet
}

fn with_the_first_side_paused(force: fn(&Fleet, &str, &[&str]), gone: &[&str]) -> Fleet {
    let mut fleet = Fleet::stopped(6, 0, &on(KEPT));
    (0..3).for_each(|server| fleet.restart(server));
    fleet.init();
    fleet.until(0..3, "members=3");
    (0..3).for_each(|server| fleet.signal(server, "STOP"));
    fleet.configure(&on("['s3', 's4', 's5']"));
    (3..6).for_each(|server| fleet.restart(server));
    fleet.until(3..6, "group_g:state=loading");
    force(&fleet, "g", gone);
    fleet.until(3..6, "members=3");
    eventually("the group to resume", || fleet.client(3).say(&fleet.resume(3, "g")) == "OK");
    assert_eq!(fleet.sell(3, "ann"), ["nil"]);
    fleet
}

/// The first side was only called absent, and nobody recorded that, so the two never meet by themselves.
fn split() -> Fleet {
    let fleet = force_beside_the_first_side(&[]);
    eventually("status to warn", || advice(&fleet).is_some_and(|it| it.contains(STILL_SERVING)));
    fleet
}

fn discard_the_second_side(fleet: &mut Fleet) {
    for server in 3..6 {
        fleet.destroy_states(server..server + 1);
        std::fs::remove_file(fleet.dir.path().join(format!("data/s{server}/g.note"))).unwrap();
        fleet.restart(server);
        fleet.client(server);
    }
}

#[track_caller]
fn assert_halted(fleet: &Fleet) {
    let replies = fleet.sell(0, "bob");
    assert!(!replies.contains(&"nil".into()), "a seat was sold twice");
    assert!(replies.iter().all(|reply| reply.starts_with("HALTED")), "{replies:?}");
}

#[test]
fn sides_that_are_made_to_meet_as_status_says_end_in_a_halt() {
    let fleet = split();
    fleet.reload(0..6, &on("['s0', 's1', 's2', 's3']"));
    assert_both_stop_and_the_first_halts(fleet);
}

#[test]
fn a_side_that_was_called_gone_is_met_with_no_operator_and_ends_in_a_halt() {
    assert_both_stop_and_the_first_halts(force_beside_the_first_side(&["s0", "s1", "s2"]));
}

fn assert_both_stop_and_the_first_halts(mut fleet: Fleet) {
    eventually("both to stop", || advice(&fleet).is_some_and(|it| !it.contains(STILL_SERVING)));
    fleet.reload(0..6, &on(KEPT));
    discard_the_second_side(&mut fleet);
    assert_the_first_side_halts(&fleet);
}

fn assert_the_first_side_halts(fleet: &Fleet) {
    eventually("the kept side to halt", || {
        let group = fleet.status().groups.remove(0);
        if group.remedy.is_some_and(|it| it.command.as_deref() == Some("viewsync force g")) {
            fleet.force("g", &[]);
        }
        group.health == Health::Halted
    });
    fleet.until(0..3, "members=3");
    assert_halted(fleet);
}

/// The operator cannot tell servers that are down from servers that are selling out of reach.
#[test]
fn status_warns_for_as_long_as_servers_of_a_side_are_silent() {
    let fleet = split();
    fleet.reload(0..6, &on("['s0', 's1', 's2', 's3']"));
    eventually("both to stop", || advice(&fleet).is_some_and(|it| !it.contains(STILL_SERVING)));
    (1..3).for_each(|server| fleet.signal(server, "STOP"));
    let warning = "s1, s2, where a side may be STILL SERVING";
    eventually("status to warn", || advice(&fleet).is_some_and(|it| it.contains(warning)));
    (1..3).for_each(|server| fleet.signal(server, "CONT"));
    eventually("it to go", || advice(&fleet).is_some_and(|it| !it.contains(STILL_SERVING)));
}

#[test]
fn a_side_halts_when_a_server_of_a_forced_side_that_crashed_returns() {
    let mut fleet = Fleet::stopped(3, 0, &on(KEPT));
    (0..3).for_each(|server| fleet.restart(server));
    fleet.init();
    fleet.until(0..3, "members=3");
    (0..2).for_each(|server| fleet.signal(server, "STOP"));
    eventually("s2 to know it", || fleet.client(2).say("GET seat:0").starts_with("CLUSTERDOWN"));
    fleet.force("g", &["s0", "s1"]);
    eventually("the group to resume", || fleet.client(2).say(&fleet.resume(2, "g")) == "OK");
    assert_eq!(fleet.sell(2, "ann"), ["nil"]);
    let note = fleet.dir.path().join("data/s2/g.note");
    let epoch = fleet.status().groups.remove(0).view.unwrap().epoch;
    let round = epoch.split('-').next().unwrap();
    eventually("the note", || std::fs::read_to_string(&note).is_ok_and(|it| it.contains(round)));
    fleet.destroy_states(2..3);
    (0..2).for_each(|server| fleet.signal(server, "CONT"));
    fleet.until(0..2, "members=2");

    fleet.restart(2);
    fleet.until(0..3, "members=3");
    assert_halted(&fleet);
}

/// Its note would look like that of a forced side.
#[test]
fn a_directory_from_another_cluster_halts_nothing() {
    let round_of = |fleet: &Fleet| {
        let epoch = fleet.status().groups.remove(0).view.unwrap().epoch;
        epoch.split('-').next().unwrap().to_owned()
    };
    let start = |cluster: &str| {
        let mut fleet = Fleet::stopped(3, 0, &on(KEPT));
        let file = fleet.dir.path().join("fleet.toml");
        std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replace("'test'", cluster))
            .unwrap();
        (0..3).for_each(|server| fleet.restart(server));
        fleet.init();
        fleet.until(0..3, "members=3");
        fleet.until_ready(0..3);
        fleet
    };
    let mut fleets = [start("'one'"), start("'other'")];
    fleets.sort_by_key(round_of);
    let [mut fleet, mut later] = fleets;
    assert_eq!(fleet.sell(0, "ann"), ["nil"]);
    fleet.destroy_states(2..3);
    fleet.until(0..2, "members=2");

    let (note, round) = (|it: &Fleet| it.dir.path().join("data/s2/g.note"), round_of(&later));
    let is_written = || std::fs::read_to_string(note(&later)).is_ok_and(|it| it.contains(&round));
    eventually("the note", is_written);
    later.kill(2);
    let [reused, own] = [&later, &fleet].map(|it| it.dir.path().join("data/s2"));
    std::fs::remove_dir_all(&own).and_then(|()| std::fs::rename(reused, &own)).unwrap();
    fleet.restart(2);
    eventually("s2 to refuse it", || fleet.log(2).contains("is from the cluster"));
    assert!(!fleet.exit_status(2).success());
    std::fs::remove_dir_all(own).unwrap();
    fleet.restart(2);
    fleet.until(0..3, "members=3");
    assert_eq!(fleet.sell(0, "bob"), ["ann"], "a healthy group has halted");
}

/// The order is recorded, as the command does it. The forced side is erased before the first wakes.
#[test]
fn a_side_halts_if_a_record_of_the_order_outlasts_the_other_side() {
    let mut fleet = with_the_first_side_paused(Fleet::force_and_record, &[]);
    fleet.configure(&on(KEPT));
    discard_the_second_side(&mut fleet);
    (0..3).for_each(|server| fleet.signal(server, "CONT"));
    assert_the_first_side_halts(&fleet);
}

#[test]
fn a_side_that_was_called_absent_is_met_with_no_operator_and_ends_in_a_halt() {
    let fleet = with_the_first_side_paused(Fleet::force_and_record, &[]);
    (0..3).for_each(|server| fleet.signal(server, "CONT"));
    assert_both_stop_and_the_first_halts(fleet);
}

/// No server has a record of the order, so nothing is left that differs from a pause.
#[test]
#[should_panic(expected = "a seat was sold twice")]
// stated limit: docs/promises.md
fn a_side_halts_although_the_other_ended_before_they_met() {
    let mut fleet = split();
    fleet.configure(&on(KEPT));
    discard_the_second_side(&mut fleet);
    eventually("the kept side to answer", || {
        let reply = fleet.client(0).say("GET seat:0");
        reply == "nil" || reply.starts_with("HALTED")
    });
    assert_halted(&fleet);
}
