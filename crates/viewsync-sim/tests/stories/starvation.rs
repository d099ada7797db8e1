//! Servers that share a processor with something far greedier, and so run for a moment each, in turn.

use viewsync_sim::{Load, MS, Micros, Path, SECOND};

use crate::stage::Stage;

const TURN: Micros = 3 * MS;

/// Gives each server one turn in each `round`, until `holds` or for `span`. Returns whether it held.
fn starve_until(
    stage: &mut Stage,
    round: Micros,
    span: Micros,
    holds: impl Fn(&Stage) -> bool,
) -> bool {
    let (deadline, servers) = (stage.now() + span, stage.servers());
    servers.clone().for_each(|server| stage.pause(server, false));
    for server in servers.clone().cycle() {
        stage.wait(round / servers.len() as Micros - TURN);
        stage.resume(server);
        stage.wait(TURN);
        stage.pause(server, false);
        if stage.now() > deadline || holds(stage) {
            break;
        }
    }
    stage.now() <= deadline
}

fn is_a_crash_got_over_in_time(round: Micros) -> bool {
    let (mut stage, [.., crashed]) = Stage::of::<7>();
    stage.set_load(Some(Load { gap: 100 * MS, burst: 1, bytes: 16 }));
    starve_until(&mut stage, round, 6 * SECOND, |_| false);
    assert!(stage.views().last().unwrap().contains(&crashed));
    stage.crash(crashed);
    let has_gone = |stage: &Stage| !stage.views().last().unwrap().contains(&crashed);
    starve_until(&mut stage, round, 5 * SECOND, has_gone)
}

#[test]
fn a_crashed_member_is_dropped_in_time_though_every_server_is_starved() {
    assert!(is_a_crash_got_over_in_time(500 * MS));
}

/// A question and its answer then take longer than any timeout.
#[test]
#[should_panic(expected = "there is no view in time")]
// known issue: Starved servers delay a view
fn known_issue_servers_that_run_only_every_two_seconds_drop_a_crashed_member_in_time() {
    assert!(is_a_crash_got_over_in_time(2 * SECOND), "there is no view in time");
}

/// Under a CPU quota, which stops every server for a while, several times a second.
#[test]
fn a_slow_path_is_gone_around_though_every_server_is_starved() {
    for (stall, round_trip) in [60, 80].into_iter().flat_map(|it| [(it, 400), (it, 800)]) {
        let (mut stage, everyone @ [a, b, ..]) = Stage::of::<5>();
        let throttle = |stage: &mut Stage, span: Micros| {
            for _ in 0..span / (150 * MS) {
                everyone.into_iter().for_each(|server| stage.pause(server, false));
                stage.wait(stall * MS);
                everyone.into_iter().for_each(|server| stage.resume(server));
                stage.wait((150 - stall) * MS);
            }
        };
        stage.set_load(Some(Load { gap: 5 * MS, burst: 1, bytes: 16 }));
        throttle(&mut stage, 3 * SECOND);
        stage.set_paths(&[a], &[b], Path::Slow(round_trip / 2 * MS));
        throttle(&mut stage, 3 * SECOND);
        assert!(stage.relay_between(a, b).is_some(), "{round_trip} ms, with stalls of {stall}");
        assert_eq!(stage.views().len(), 1);
    }
}

/// Three members of sixteen share a busy host, while everyone sends.
#[test]
fn a_few_starved_members_are_neither_gone_around_nor_sent_anything_twice() {
    let (mut stage, members) = Stage::of::<16>();
    // The last in rank would be relays.
    let starved = [members[5], members[14], members[15]];
    let starve = |stage: &mut Stage| {
        for stall in [30, 90, 60, 140, 40].repeat(10) {
            starved.into_iter().for_each(|server| stage.pause(server, false));
            stage.wait(stall * MS);
            starved.into_iter().for_each(|server| stage.resume(server));
            stage.wait(10 * MS);
        }
    };
    let repairs = |stage: &Stage| {
        [
            "tried another relay to a silent member",
            "sent a member the chunks that it had missed",
            "was offered a relay",
            "turned to another root, since none of its chunks was committed",
        ]
        .map(|mark| stage.count(mark))
    };
    stage.set_load(Some(Load { gap: MS / 2, burst: 1, bytes: 16 }));
    starve(&mut stage);
    let at_first = repairs(&stage);
    starve(&mut stage);
    assert_eq!((repairs(&stage), stage.views().len()), (at_first, 1));
}
