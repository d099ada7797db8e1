//! Changing a group's roster and settings while clients are busy with it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use crate::failures::StopOnDrop;
use crate::fleet::{Fleet, at_each_stage, eventually};

/// The default timeout would let a busy test machine evict the very servers that must stay.
fn roster(servers: &[usize]) -> String {
    let names: Vec<_> = servers.iter().map(|server| format!("s{server}")).collect();
    format!("settings.evict_after_ms = 2000\ngroups.g.roster = {names:?}")
}

/// Counts through each of these servers while `operate` runs, and fails unless every count is exact.
/// `operate` is given a function that waits for all of them to make progress.
fn under_load(fleet: &Fleet, servers: &[usize], operate: impl FnOnce(&dyn Fn())) {
    let (stop, rounds) = (&AtomicBool::new(false), servers.iter().map(|_| AtomicU64::new(0)));
    let rounds: &Vec<_> = &rounds.collect();
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(stop);
        for (&server, rounds) in servers.iter().zip(rounds) {
            let mut client = fleet.client(server);
            scope.spawn(move || {
                while !stop.load(Relaxed) {
                    let replies = client.pipeline((0..30).map(|it| format!("INCR {server}:{it}")));
                    let expected = vec![format!(":{}", rounds.load(Relaxed) + 1); 30];
                    assert_eq!(replies, expected, "through s{server}");
                    rounds.fetch_add(1, Relaxed);
                }
            });
        }
        let progress = || {
            for rounds in rounds {
                let before = rounds.load(Relaxed);
                eventually("writes to go on", || rounds.load(Relaxed) > before + 2);
            }
        };
        progress();
        operate(&progress);
        progress();
    });
}

fn until_only_in(fleet: &Fleet, members: &[usize], of: usize) {
    fleet.until(members.iter().copied(), &format!("members={},", members.len()));
    for server in (0..of).filter(|server| !members.contains(server)) {
        let mut client = fleet.client(server);
        eventually(&format!("s{server} to leave"), || !client.say("INFO").contains("group_g"));
    }
}

/// s6 is never in the group, and is never reloaded.
#[test]
fn moving_a_group_fails_no_request_through_any_server() {
    at_each_stage(|stage| {
        let roster = |servers: &[usize]| format!("{}\n{stage}", roster(servers));
        let fleet = Fleet::start(7, &roster(&[0, 1, 2]));
        assert_eq!(fleet.sell(0, "ann"), ["nil"]);
        under_load(&fleet, &[0, 1, 2, 3, 4, 5, 6], |progress| {
            for members in
                [&[0, 1, 3][..], &[0, 1, 2], &[3, 4, 5], &[0, 1, 2, 3, 4], &[5], &[0, 1, 2]]
            {
                fleet.reload(0..6, &roster(members));
                until_only_in(&fleet, members, 6);
                progress();
            }
        });
        (0..7).for_each(|server| assert_eq!(fleet.sell(server, "bob"), ["ann"]));
    });
}

#[test]
fn a_server_forwards_while_another_ones_old_file_keeps_it_out_of_the_group() {
    let fleet = Fleet::start(4, &roster(&[0, 1, 2]));
    fleet.until(0..3, "members=3");
    fleet.reload([0, 1, 3], &roster(&[0, 1, 2, 3]));
    fleet.until([3], "group_g:state=loading");
    under_load(&fleet, &[2, 3], |_| {
        fleet.reload([2], &roster(&[0, 1, 2, 3]));
        fleet.until(0..4, "members=4");
    });
}

#[test]
fn a_server_follows_a_group_to_servers_that_its_file_has_never_heard_of() {
    let mut fleet = Fleet::stopped(7, 0, "");
    fleet.listed = 4;
    fleet.configure(&roster(&[0, 1, 2]));
    (0..4).for_each(|server| fleet.restart(server));
    assert_eq!(fleet.sell(3, "ann"), ["nil"]);
    let old_file = std::fs::read(fleet.dir.path().join("fleet.toml")).unwrap();

    fleet.listed = 7;
    fleet.configure(&roster(&[4, 5, 6]));
    (4..7).for_each(|server| fleet.restart(server));
    under_load(&fleet, &[3], |_| {
        fleet.reload(0..3, &roster(&[4, 5, 6]));
        until_only_in(&fleet, &[4, 5, 6], 7);
    });
    (0..3).for_each(|server| fleet.kill(server));
    assert_eq!(fleet.sell(3, "bob"), ["ann"]);

    // Now there is nobody left to tell it.
    std::fs::write(fleet.dir.path().join("fleet.toml"), old_file).unwrap();
    fleet.restart(3);
    assert_eq!(fleet.sell(3, "bob"), ["CLUSTERDOWN "]);
    assert_eq!(fleet.client(3).why_down("GET seat"), "this server cannot find group g running");
}

#[test]
fn a_member_that_restarts_with_a_file_that_lacks_another_member_still_forwards_to_it() {
    let mut fleet = Fleet::start(3, &roster(&[0, 1, 2]));
    assert_eq!(fleet.sell(0, "ann"), ["nil"]);
    fleet.until(0..3, "members=3");
    fleet.listed = 2;
    fleet.configure(&roster(&[0, 1]));
    fleet.restart(0);
    fleet.until(0..3, "members=3");
    (0..3).for_each(|server| assert_eq!(fleet.sell(server, "bob"), ["ann"]));
}

#[test]
fn delivery_changes_by_reload_and_fails_no_request() {
    let fleet = Fleet::start(4, &roster(&[0, 1, 2]));
    under_load(&fleet, &[0, 1, 2, 3], |progress| {
        for server in 0..3 {
            fleet.reload([server], &format!("{}\ngroups.g.delivery = 'safe'", roster(&[0, 1, 2])));
            progress();
        }
        // What is wanted is there from the reload on. The rest is in the note and the view.
        let agreed = || fleet.get(0, "/status").matches(r#""delivery":"safe""#).count() >= 3;
        eventually("the group to agree", agreed);
    });
}

/// The eight servers that s0 asks in any case are all down.
#[test]
fn a_server_that_knew_a_removed_group_finds_the_one_that_follows_it() {
    let file = |name: &str, server: usize, prefix: &str| {
        let app = format!("{{ prefix = '{prefix}', on_loss = 'carry_on' }}");
        format!("auto_init = false\ngroups.{name} = {{ roster = ['s{server}'], app = {app} }}")
    };
    for (name, prefix) in [("h", "x:"), ("g", "y:")] {
        let mut fleet = Fleet::stopped(10, 0, &file("g", 0, "x:"));
        fleet.restart(0);
        fleet.until([0], "group_g");
        fleet.force("g", &[]);
        fleet.client(0).transcript("SET x:1 old => OK");
        fleet.reload([0], "auto_init = false");
        assert!(fleet.post(0, "/remove", r#"{"group": "g"}"#).starts_with("HTTP/1.1 200"));

        fleet.reload([0], &file(name, 9, prefix));
        fleet.restart(9);
        fleet.until([9], &format!("group_{name}"));
        fleet.force(name, &[]);
        fleet.client(9).transcript(&format!("SET {prefix}1 ann => OK"));
        let read = || fleet.client(0).say(&format!("GET {prefix}1")) == "ann";
        eventually("s0 to find the new group", read);
    }
}
