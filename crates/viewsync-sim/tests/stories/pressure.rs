//! Lateness that comes, stays and goes, and how long a member that stops is then waited for.

use viewsync_sim::{Load, MS, Micros, Path, SECOND};

use crate::stage::Stage;

const STEADY: Load = Load { gap: 10 * MS, burst: 1, bytes: 16 };
const CHRONIC: &str =
    "this server is late again and again, so it will be more patient and ping less";
const TOLD: &str = "told a peer that its lateness has changed";
const NO_LONGER: &str = "this server is no longer late";

fn time_to_evict(stage: &mut Stage, member: usize) -> Micros {
    let since = stage.now();
    stage.pause(member, false);
    stage.until(|stage| !stage.views().last().unwrap().contains(&member));
    stage.now() - since
}

/// Five times, ten seconds apart, every path has queued for three seconds.
fn after_congestion() -> (Stage, [usize; 7]) {
    let (mut stage, all) = Stage::of();
    stage.set_load(Some(STEADY));
    for _ in 0..5 {
        stage.wait(10 * SECOND);
        stage.set_paths(&all, &all, Path::Slow(15 * MS));
        stage.wait(3 * SECOND);
        stage.heal();
    }
    stage.wait(SECOND);
    assert_eq!(stage.count(CHRONIC) - stage.count(NO_LONGER), 7);
    (stage, all)
}

#[test]
fn servers_whose_lateness_keeps_coming_back_do_not_tell_of_its_fall() {
    let (mut stage, _) = after_congestion();
    let changes = |stage: &Stage| [TOLD, NO_LONGER].map(|mark| stage.count(mark));
    let before = changes(&stage);
    stage.wait(14 * SECOND);
    assert_eq!((changes(&stage), stage.views().len()), (before, 1));
}

#[test]
fn they_still_evict_a_member_that_stops_and_go_around_a_dead_path() {
    let (mut stage, [a, b, .., last]) = after_congestion();
    stage.set_paths(&[a], &[b], Path::Cut);
    let took = [a, b].map(|it| stage.time_to_stable(it));
    let evicted_in = time_to_evict(&mut stage, last);
    assert!(took[0] + took[1] < 2 * SECOND && evicted_in < 3 * SECOND, "{took:?}, {evicted_in} µs");
    assert!(stage.relay_between(a, b).is_some());
    assert_eq!(stage.views().len(), 2);
}

#[test]
fn half_a_minute_after_the_last_congestion_they_are_as_impatient_as_ever() {
    let (mut stage, [.., last]) = after_congestion();
    stage.wait(30 * SECOND);
    assert_eq!(stage.count(NO_LONGER), stage.count(CHRONIC));
    let took = time_to_evict(&mut stage, last);
    assert!(took < 300 * MS, "{took} µs");
}

#[test]
fn paths_that_have_grown_longer_for_good_come_to_count_as_distance() {
    let (mut stage, all @ [.., last]) = Stage::of::<7>();
    stage.set_load(Some(STEADY));
    stage.set_paths(&all, &all, Path::Slow(10 * MS));
    stage.wait(80 * SECOND);
    let took = time_to_evict(&mut stage, last);
    assert!(took < 400 * MS, "{took} µs");
}

/// They need their short retransmission timers.
#[test]
fn a_network_that_loses_one_packet_in_a_hundred_makes_nobody_chronically_late() {
    let (mut stage, all) = Stage::of::<12>();
    stage.set_load(Some(STEADY));
    stage.set_paths(&all, &all, Path::Lossy(10));
    stage.wait(60 * SECOND);
    assert_eq!(stage.count(CHRONIC), 0);
}
