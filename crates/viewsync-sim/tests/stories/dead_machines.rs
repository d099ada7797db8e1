//! The kernel's word tells a machine without power from a process that is paused.

use viewsync_sim::{Disk, Load, MS, Micros, SECOND};

use crate::stage::Stage;

const QUICKLY: Micros = 110 * MS;

fn busy<const N: usize>(mut stage: Stage) -> Stage {
    stage.set_load(Some(Load { gap: 3 * MS / N as Micros, burst: 1, bytes: 16 }));
    stage.wait(5 * SECOND);
    stage
}

/// How long it takes until a view has none of these.
fn time_to_drop(stage: &mut Stage, victims: &[usize]) -> Micros {
    let began = stage.now();
    victims.iter().for_each(|&it| stage.vanish(it));
    stage.until(|it| it.views().last().unwrap().iter().all(|it| !victims.contains(it)));
    stage.now() - began
}

#[test]
fn machines_that_lose_power_leave_a_large_view_in_half_the_timeout() {
    for ranks in [&[0][..], &[7], &[11], &[3, 5, 9, 11], &[0, 1, 6, 10]] {
        let (stage, members) = Stage::of::<12>();
        let victims = Vec::from_iter(ranks.iter().map(|&it| members[it]));
        let mut stage = busy::<12>(stage);
        let took = time_to_drop(&mut stage, &victims);
        assert!(took < QUICKLY, "{took} for the ranks {ranks:?}");
        // A new process is no sign that its machine had only frozen.
        victims.iter().for_each(|&it| stage.start(it, Disk::Kept));
        stage.until_view_of(&members);
        stage.wait(5 * SECOND);
        assert!(time_to_drop(&mut stage, &victims) < QUICKLY, "again, for the ranks {ranks:?}");
    }
}

#[test]
fn a_small_view_waits_for_the_whole_timeout() {
    let (stage, [.., last]) = Stage::of::<9>();
    assert!(time_to_drop(&mut busy::<9>(stage), &[last]) > 200 * MS);
}

#[test]
fn a_pause_changes_no_view() {
    for rank in [0, 7, 11] {
        let (stage, members) = Stage::of::<12>();
        let mut stage = busy::<12>(stage);
        stage.pause(members[rank], false);
        stage.wait(150 * MS);
        stage.resume(members[rank]);
        stage.wait(SECOND);
        assert_eq!(stage.views().len(), 1);
    }
}

#[test]
fn only_the_first_short_cut_costs_an_eviction() {
    let (stage, members) = Stage::of::<12>();
    let mut stage = busy::<12>(stage);
    for rank in [7, 0, 11, 7] {
        stage.isolate(members[rank]);
        stage.wait(120 * MS);
        stage.heal();
        stage.wait(12 * SECOND);
        assert_eq!(Vec::from_iter(stage.views().iter().map(Vec::len)), [12, 11, 12]);
    }
}

#[test]
fn machines_that_return_one_by_one_are_admitted_a_few_at_a_time() {
    let (stage, members) = Stage::of::<20>();
    let mut stage = busy::<20>(stage);
    time_to_drop(&mut stage, &members[14..]);
    let before = stage.views().len();
    for &server in &members[14..] {
        stage.start(server, Disk::Empty);
        stage.wait(12 * MS);
    }
    stage.until_view_of(&members);
    let sizes = Vec::from_iter(stage.views()[before..].iter().map(Vec::len));
    assert!(sizes.len() <= 3, "{sizes:?}");
}
