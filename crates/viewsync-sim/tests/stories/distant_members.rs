//! What a member on another continent costs when a near one fails.

use viewsync_proto::Delivery;
use viewsync_sim::{Disk, Layout, Load, MS, Micros, Path, SECOND};

use crate::stage::Stage;

/// Five servers, of which the last are at these round trips from all before them.
fn with_distant_members(round_trips: &[Micros], load: Option<Load>) -> Stage {
    let mut stage = Stage::boot(Layout::plain(5, Delivery::OnReceipt));
    for (far, round_trip) in (5 - round_trips.len()..).zip(round_trips) {
        stage.set_paths(&Vec::from_iter(0..far), &[far], Path::Slow(round_trip / 2));
    }
    stage.set_load(load);
    stage.wait(30 * SECOND);
    assert_eq!(stage.view().members.len(), 5);
    stage
}

/// The members of the first view without the near server that crashes.
fn view_after_a_crash_beside_a_member_at(round_trip: Micros) -> Vec<usize> {
    let light = Load { gap: 10 * MS, burst: 1, bytes: 16 };
    let mut stage = with_distant_members(&[round_trip], Some(light));
    stage.crash(1);
    stage.until(|stage| stage.view().members.len() < 5);
    stage.servers_of(&stage.view())
}

#[test]
fn a_member_within_half_a_second_keeps_its_place_when_another_crashes() {
    assert!(view_after_a_crash_beside_a_member_at(450 * MS).contains(&4));
}

#[test]
fn a_member_beyond_half_a_second_keeps_its_place_when_another_crashes() {
    let members = view_after_a_crash_beside_a_member_at(530 * MS);
    assert!(members.contains(&4), "the distant member is dropped");
}

/// For a moment during the flush, what the nearer of two distant members says is `late`, as if it were paced.
fn time_for_an_idle_group_to_drop_a_paused_member(late: Micros) -> Micros {
    let (near, paused, distant, round_trip) = (0..3, 1, 3, 480 * MS);
    let mut stage = with_distant_members(&[round_trip, 740 * MS], None);
    let since = stage.now();
    stage.pause(paused, false);
    for (after, delay) in [(3200 * MS, round_trip / 2 + late), (300 * MS, round_trip / 2)] {
        stage.wait(after);
        near.clone().for_each(|to| stage.set_path(distant, to, Path::Slow(delay)));
    }
    stage.until(|stage| !stage.servers_of(&stage.view()).contains(&paused));
    stage.now() - since
}

#[test]
fn an_idle_group_with_punctual_distant_members_drops_a_paused_one_in_time() {
    assert!(time_for_an_idle_group_to_drop_a_paused_member(0) <= 5 * SECOND);
}

#[test]
fn an_idle_group_with_distant_members_drops_a_paused_one_in_time() {
    let took = time_for_an_idle_group_to_drop_a_paused_member(250 * MS);
    assert!(took <= 5 * SECOND, "there is no view in time");
}

/// It is too near to be dropped, and each view change waits several round trips for it.
#[test]
#[should_panic(expected = "a send is not stable in time")]
// known issue: A distant leader delays sends
fn known_issue_sends_are_stable_in_time_through_view_changes_that_a_distant_member_leads() {
    for (round_trip, later) in (75..150).flat_map(|it| [580, 600, 620].map(|ms| (ms, it * 20))) {
        let (mut stage, ranks @ [first, sender, .., joiner]) = Stage::of::<5>();
        ranks[1..].iter().for_each(|&it| stage.set_path(it, first, Path::Slow(round_trip * MS)));
        stage.send(sender);
        stage.wait(later * MS);
        stage.restart(joiner, Disk::Kept);
        let message = stage.send(sender);
        stage.wait(2500 * MS);
        stage.restart(joiner, Disk::Kept);
        stage.wait(2500 * MS);
        assert!(stage.is_stable(message), "a send is not stable in time");
    }
}

/// No majority finds it silent, so it stays, and every send waits for it.
#[test]
#[should_panic(expected = "a send is not stable in time")]
// known issue: A distant leader delays sends
fn known_issue_sends_are_stable_in_time_beside_a_distant_member_with_one_cut_link() {
    for later in (4..10).map(|it| it * 700 * MS) {
        let (mut stage, ranks @ [far, near, _]) = Stage::of();
        stage.set_paths(&ranks, &[far], Path::Slow(425 * MS));
        stage.wait(later);
        stage.set_paths(&[near], &[far], Path::Cut);
        for _ in 0..10 {
            let (message, due) = (stage.send(near), stage.now() + 5 * SECOND);
            while !stage.is_stable(message) {
                assert!(stage.now() < due, "a send is not stable in time");
                stage.wait(10 * MS);
            }
            stage.wait(200 * MS);
        }
    }
}
