//! A disk that a view change needs may make it late, and never prevents it.

use viewsync_proto::Origin;
use viewsync_sim::{Disk, MS, Micros, SECOND};

use crate::durable::{after_a_sale, cut_power};
use crate::stage::Stage;

/// How long a sync takes, and within how long a view is due.
const SYNCS: [(Micros, Micros); 5] = [
    (300 * MS, 5 * SECOND),
    (550 * MS, 5 * SECOND),
    (700 * MS, 5 * SECOND),
    (SECOND, 5 * SECOND),
    (3 * SECOND, 30 * SECOND),
];

#[track_caller]
fn assert_next_view_within(stage: &mut Stage, sync: Micros, limit: Micros) {
    let (since, views) = (stage.now(), stage.views().len());
    while stage.views().len() == views {
        assert!(stage.now() < since + limit, "no view, with syncs of {} ms", sync / MS);
        stage.wait(10 * MS);
    }
}

#[test]
fn a_crash_beside_slow_disks_leads_to_a_view() {
    for (sync, limit) in SYNCS {
        for (crashed, slow) in (0..3).flat_map(|it| (1..8).map(move |slow| (it, slow))) {
            let (mut stage, all, _) = after_a_sale::<3>();
            for server in all.into_iter().filter(|it| slow >> it & 1 == 1) {
                stage.set_sync_time(server, sync);
            }
            // The first vote waits behind this.
            let sale = stage.send((crashed + 1) % 3);
            stage.wait(10 * MS);
            stage.crash(crashed);
            assert_next_view_within(&mut stage, sync, limit);
            stage.wait(3 * sync);
            assert!(stage.is_stable(sale));
        }
    }
}

#[test]
fn a_leaver_is_not_kept_in_place_of_a_member_with_a_slow_disk() {
    for (sync, limit) in SYNCS {
        for (leaver, step) in (0..3).flat_map(|it| [(it, 1), (it, 2)]) {
            let (mut stage, ..) = after_a_sale::<3>();
            let stayers = [(leaver + step) % 3, (leaver + 3 - step) % 3];
            stage.set_sync_time(stayers[0], sync);
            stage.leave(leaver, 0);
            assert_next_view_within(&mut stage, sync, limit);
            stage.crash(leaver);
            stage.wait(5 * sync);
            let sale = stage.send(stayers[1]);
            stage.wait(3 * sync);
            assert!(stage.is_stable(sale), "{leaver} left, with syncs of {} ms", sync / MS);
        }
    }
}

#[test]
fn two_stops_just_after_two_slow_disks_are_evicted_stop_nothing() {
    for (sync, _) in &SYNCS[1..4] {
        for gap in [0, 5 * MS, 300 * MS] {
            let (mut stage, [a, b, c, d, e], _) = after_a_sale::<5>();
            [d, e].into_iter().for_each(|it| stage.set_sync_time(it, *sync));
            while stage.view().members.len() > 3 {
                stage.chatter(&[c], MS);
            }
            stage.stop(a);
            stage.wait(gap);
            stage.stop(b);
            stage.wait(30 * SECOND);
            assert!(!stage.is_alive(a) && !stage.is_alive(b));
            stage.send_until_stable(c);
        }
    }
}

#[test]
fn a_leaver_in_a_view_of_two_does_not_wait_for_a_server_that_has_left() {
    let (mut stage, [a, b, c], _) = after_a_sale::<3>();
    stage.stop(a);
    stage.until_view_of(&[b, c]);
    stage.stop(b);
    stage.wait(500 * MS);
    assert!(!stage.is_alive(b));
}

#[test]
fn a_leave_waits_for_no_disk_that_the_next_view_can_do_without() {
    let (mut stage, [a, .., d], _) = after_a_sale::<4>();
    stage.set_sync_time(a, 60 * SECOND);
    stage.leave(d, 0);
    assert_next_view_within(&mut stage, 60 * SECOND, 5 * SECOND);
}

#[test]
fn disks_that_are_unequally_slow_stop_nothing() {
    let (mut stage, all, _) = after_a_sale::<3>();
    all.into_iter().zip([500, 600, 700]).for_each(|(it, ms)| stage.set_sync_time(it, ms * MS));
    let mut sales = Vec::new();
    for turn in 0..300 {
        sales.extend(stage.try_send(turn % 3, false).ok().filter(|_| turn >= 200));
        stage.wait(100 * MS);
    }
    stage.wait(10 * SECOND);
    assert!(sales.iter().filter(|it| stage.is_stable(**it)).count() > 50);
}

#[test]
fn a_log_whose_checkpoint_is_withheld_stops_growing_and_the_others_go_on() {
    let (mut stage, all @ [a, b, c], _) = after_a_sale::<3>();
    stage.withhold_snapshots(c, 0, true);
    stage.chatter(&[a], 3 * SECOND);
    stage.until_view_of(&[a, b]);
    let length = stage.log_length(c, 0);
    stage.chatter(&[a], 10 * SECOND);
    assert!(stage.log_length(c, 0) < length + 100, "from {length} to {}", stage.log_length(c, 0));
    stage.send_until_stable(a);

    stage.withhold_snapshots(c, 0, false);
    stage.until_view_of(&all);
    stage.send_until_stable(c);
}

#[test]
fn a_group_resumes_beside_a_slow_disk() {
    for (sync, limit) in SYNCS {
        for slow in 0..3 {
            let (mut stage, all, _) = after_a_sale::<3>();
            cut_power(&mut stage, &all);
            stage.set_sync_time(slow, sync);
            stage.start_all(&all);
            assert_next_view_within(&mut stage, sync, limit);
        }
    }
}

#[test]
fn a_group_is_founded_anew_beside_a_slow_disk_and_an_empty_one() {
    for (sync, limit) in SYNCS {
        for slow in 0..2 {
            let (mut stage, all @ [.., c], _) = after_a_sale::<3>();
            cut_power(&mut stage, &all);
            stage.set_sync_time(slow, sync);
            stage.start(c, Disk::Empty);
            stage.start_all(&all);
            assert_next_view_within(&mut stage, sync, limit);
        }
    }
}

#[test]
fn a_cut_as_the_leavers_delete_their_logs_loses_nothing_with_one_empty_disk() {
    for emptied in 0..=3 {
        let (mut stage, all @ [a, b, c, d, e], _) = after_a_sale::<5>();
        [d, e].into_iter().for_each(|it| stage.set_sync_time(it, 100 * MS));
        stage.edit(&[c, d, e]);
        let mut sales = Vec::new();
        while stage.has_log(a, 0) || stage.has_log(b, 0) {
            sales.extend(stage.try_send(c, false));
            stage.wait(2 * MS);
        }
        sales.retain(|it| stage.is_stable(*it));
        cut_power(&mut stage, &all);
        for server in all {
            let is_emptied = [c, d, e].get(emptied) == Some(&server);
            stage.start(server, if is_emptied { Disk::Empty } else { Disk::Kept });
        }
        stage.until_view_of(&[c, d, e]);
        stage.send_until_stable(d);
        assert!(sales.iter().all(|it| stage.has(d, *it)));
        assert!(stage.history(0).all(|view| view.origin != Origin::MayHaveLost));
    }
}
