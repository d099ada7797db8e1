//! One wrong clock ends no hold early, and operators are told of it.

use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::Duration;

use viewsync_ops::Health;

use crate::fleet::{Fleet, at_each_stage, eventually};
use crate::stops::stop;

const HOUR: i64 = 3600;
const THREE: &str = "settings.evict_after_ms = 2000\ngroups.g.roster = ['s0', 's1', 's2']";
const SEATS: usize = 60;
/// The owner has looked for expired keys by then.
const TWO_SWEEPS: Duration = Duration::from_millis(600);

/// Each server's clock is so many seconds ahead.
fn start(clocks: &[i64], toml: &str) -> Fleet {
    let mut fleet = Fleet::stopped(clocks.len() as u16, 0, toml);
    fleet.preload("wrong_clock");
    for (server, seconds) in clocks.iter().enumerate() {
        set_clock(&fleet, server, *seconds);
        fleet.restart(server);
    }
    fleet
}

fn set_clock(fleet: &Fleet, server: usize, seconds_ahead: i64) {
    let path = fleet.dir.path().join(format!("s{server}.clock"));
    let file = std::fs::File::options().create(true).truncate(false).write(true).open(path);
    file.unwrap().write_all_at(&seconds_ahead.to_ne_bytes(), 0).unwrap();
}

/// Sends the command for each seat, whose number takes the place of `#`, and returns the different replies.
fn for_each_seat(fleet: &Fleet, server: usize, command: &str) -> Vec<String> {
    let commands = (0..SEATS).map(|seat| command.replace('#', &seat.to_string()));
    let mut replies = fleet.client(server).pipeline(commands);
    replies.sort();
    replies.dedup();
    replies
}

fn hold(fleet: &Fleet, server: usize, row: &str) {
    assert_eq!(for_each_seat(fleet, server, &format!("SET {row}:# ann NX EX 600")), ["OK"]);
}

#[track_caller]
fn assert_is_held(fleet: &Fleet, server: usize, row: &str) {
    assert_eq!(for_each_seat(fleet, server, &format!("SET {row}:# bob NX GET")), ["ann"], "{row}");
}

#[track_caller]
fn assert_has_its_ten_minutes(fleet: &Fleet, server: usize, row: &str) {
    assert_is_held(fleet, server, row);
    for reply in for_each_seat(fleet, server, &format!("TTL {row}:#")) {
        assert!((480..=600).contains(&reply[1..].parse().unwrap()), "{row} has {reply}");
    }
}

#[track_caller]
fn assert_a_short_hold_ends(fleet: &Fleet, server: usize) {
    assert_eq!(for_each_seat(fleet, server, "SET short:# ann PX 100"), ["OK"]);
    sleep(TWO_SWEEPS);
    assert_eq!(for_each_seat(fleet, server, "GET short:#"), ["nil"]);
}

/// `s0` owns the group, and `s3` only forwards.
#[test]
fn a_clock_that_jumps_either_way_changes_no_hold() {
    at_each_stage(|stage| {
        let fleet = start(&[0; 4], &format!("{THREE}\n{stage}"));
        fleet.until(0..3, "members=3");
        fleet.until([0], "owns=1");
        let mut rows = Vec::new();
        for (server, seconds) in
            [(0, HOUR), (0, -HOUR), (0, 0), (2, HOUR), (2, -HOUR), (2, 0), (3, -HOUR), (3, HOUR)]
        {
            let [set, extended] = ["set", "extended"].map(|it| format!("{it}{}", rows.len()));
            hold(&fleet, server, &set);
            for_each_seat(&fleet, server, &format!("SET {extended}:# ann"));
            set_clock(&fleet, server, seconds);
            assert_eq!(for_each_seat(&fleet, server, &format!("EXPIRE {extended}:# 600")), [":1"]);
            rows.extend([set, extended]);
            assert_a_short_hold_ends(&fleet, server);
            rows.iter().for_each(|row| assert_has_its_ten_minutes(&fleet, server, row));
        }
    });
}

#[test]
fn holds_keep_their_time_through_joins_with_a_wrong_clock_at_the_joiner_or_the_donor() {
    let mut fleet = start(&[0; 3], THREE);
    fleet.until(0..3, "members=3");
    hold(&fleet, 0, "row");
    for seconds in [HOUR, -HOUR] {
        fleet.kill(2);
        set_clock(&fleet, 2, seconds);
        // The youngest member is the next one's donor.
        for server in [2, 1, 0] {
            fleet.restart(server);
            fleet.until([server, (server + 1) % 3, (server + 2) % 3], "members=3");
            assert_a_short_hold_ends(&fleet, server);
            assert_has_its_ten_minutes(&fleet, server, "row");
        }
    }
}

#[test]
fn holds_keep_their_time_through_a_stop_of_the_fleet_though_a_clock_comes_back_wrong() {
    let mut fleet = start(&[0; 3], THREE);
    fleet.until(0..3, "members=3");
    hold(&fleet, 0, "row");
    for clocks in [[HOUR, 0, 0], [0, -HOUR, 0], [0, 0, HOUR]] {
        assert_eq!(for_each_seat(&fleet, 0, "SET short:# ann PX 500"), ["OK"]);
        stop(&mut fleet, 0..3);
        sleep(Duration::from_millis(600));
        for (server, seconds) in clocks.into_iter().enumerate() {
            set_clock(&fleet, server, seconds);
            fleet.restart(server);
        }
        fleet.until(0..3, "members=3");
        assert_has_its_ten_minutes(&fleet, 0, "row");
        fleet.until(0..3, &format!("keys={SEATS},"));
    }
}

#[test]
fn in_a_view_of_two_a_wrong_clock_ends_no_hold() {
    for seconds in [HOUR, -HOUR] {
        let mut fleet = start(&[0; 3], THREE);
        fleet.until(0..3, "members=3");
        hold(&fleet, 0, "before");
        fleet.kill(2);
        fleet.until(0..2, "members=2");
        set_clock(&fleet, 1, seconds);
        hold(&fleet, 1, "during");
        for seconds in [seconds, 0] {
            set_clock(&fleet, 1, seconds);
            sleep(4 * TWO_SWEEPS);
            ["before", "during"].iter().for_each(|row| assert_is_held(&fleet, 0, row));
        }
    }
}

#[test]
fn a_lone_survivor_with_a_fast_clock_keeps_the_holds_as_it_recovers_the_group() {
    let mut fleet = start(&[HOUR, 0, 0], &format!("{THREE}\ngroups.g.app.on_loss = 'carry_on'"));
    fleet.until(0..3, "members=3");
    hold(&fleet, 0, "row");
    (1..3).for_each(|server| fleet.signal(server, "STOP"));
    fleet.until([0], "state=minority");
    (1..3).for_each(|server| fleet.restart(server));
    fleet.until([2, 1, 0], "members=3");
    assert_a_short_hold_ends(&fleet, 0);
    assert_has_its_ten_minutes(&fleet, 0, "row");
}

#[test]
fn a_group_of_one_ignores_a_jump() {
    let fleet = start(&[0], "groups.g.roster = ['s0']");
    fleet.until([0], "members=1");
    for (row, seconds) in [("first", -HOUR), ("second", HOUR)] {
        hold(&fleet, 0, row);
        set_clock(&fleet, 0, seconds);
        assert_a_short_hold_ends(&fleet, 0);
        ["first", row].iter().for_each(|row| assert_has_its_ten_minutes(&fleet, 0, row));
    }
    until_status_says(&fleet, "its clock is +3600 s from the time that its keys expire by");
}

#[test]
fn a_group_of_one_that_restarts_with_a_fast_clock_ends_no_hold_with_or_without_a_fleet_to_ask() {
    for clocks in [&[0; 3][..], &[0]] {
        let mut fleet = start(clocks, "groups.g.roster = ['s0']");
        fleet.until([0], "members=1");
        hold(&fleet, 0, "row");
        fleet.kill(0);
        set_clock(&fleet, 0, HOUR);
        fleet.restart(0);
        fleet.until([0], "members=1");
        assert_a_short_hold_ends(&fleet, 0);
        assert_has_its_ten_minutes(&fleet, 0, "row");
    }
}

#[test]
fn a_group_of_one_goes_by_the_clocks_of_its_fleet() {
    let fleet = start(&[-HOUR, 0, 0], "groups.g.roster = ['s0']");
    fleet.until([0], "members=1");
    (1..3).for_each(|server| drop(fleet.client(server)));
    hold(&fleet, 0, "row");
    let deadline: u64 = fleet.client(0).say("EXPIRETIME row:0")[1..].parse().unwrap();
    assert!(deadline > std::time::UNIX_EPOCH.elapsed().unwrap().as_secs());
    until_status_says(&fleet, "s1 (+3600 s)");
}

#[test]
fn two_clocks_of_three_that_jump_forward_end_no_hold_even_if_the_owner_dies_unaware() {
    let mut fleet = start(&[0; 3], THREE);
    fleet.until(0..3, "members=3");
    hold(&fleet, 0, "row");
    sleep(TWO_SWEEPS);
    (1..3).for_each(|server| set_clock(&fleet, server, HOUR));
    fleet.kill(0);
    fleet.until(1..3, "members=2");
    assert_a_short_hold_ends(&fleet, 1);
    assert_is_held(&fleet, 1, "row");
}

#[track_caller]
fn until_status_says(fleet: &Fleet, text: &str) {
    eventually(text, || {
        let group = fleet.status().groups.remove(0);
        group.health == Health::Degraded && format!("{:?}", group.servers).contains(text)
    });
}

#[test]
fn status_and_the_metrics_show_a_wrong_clock_in_an_idle_group_until_it_is_put_right() {
    let fleet = start(&[0; 3], THREE);
    fleet.until(0..3, "members=3");
    let skew = |server| {
        let metrics = fleet.get(server, "/metrics");
        let (_, rest) = metrics.split_once("viewsync_cache_clock_skew_seconds{group=\"g\"} ")?;
        rest.lines().next()?.parse().ok().map(f64::round)
    };
    set_clock(&fleet, 2, HOUR);
    until_status_says(&fleet, "s0 (-3600 s)");
    eventually("the metric", || [0, 1, 2].map(skew) == [0.0, 0.0, 3600.0].map(Some));
    fleet.until_ready(0..3);
    set_clock(&fleet, 2, 0);
    eventually("status to say ok", || fleet.status().groups[0].health == Health::Ok);
}
