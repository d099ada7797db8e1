//! In a durable view of five or more, stable waits for every member's delivery and for a majority of the disks.

use viewsync_proto::{Delivery, Format, Origin};
use viewsync_sim::{Disk, Layout, MS, MessageId, Micros, SECOND};

use crate::durable::cut_power;
use crate::stage::Stage;

/// Far longer than a send takes, and too short for an eviction.
const STALL: Micros = 300 * MS;

fn layout(servers: usize, delivery: Delivery) -> Layout {
    Layout { durable: true, starts_by_itself: false, ..Layout::plain(servers, delivery) }
}

fn stall(stage: &mut Stage, servers: &[usize]) {
    servers.iter().for_each(|&it| stage.set_sync_time(it, 2 * STALL));
}

/// A send that is stable, and that the disks of the last two members lack.
fn after_a_sale_on_three_disks_of_five() -> (Stage, [usize; 5], MessageId) {
    let (mut stage, all @ [a, _, _, d, e]) = Stage::from(layout(5, Delivery::OnReceipt));
    stage.chatter(&[a], 500 * MS);
    stage.wait(100 * MS);
    stall(&mut stage, &[d, e]);
    let sale = stage.send_until_stable(a);
    // These tell everyone that it is stable, and put that in their logs.
    stage.chatter(&[a], 50 * MS);
    cut_power(&mut stage, &all);
    all.iter().for_each(|&it| stage.set_sync_time(it, 0));
    (stage, all, sale)
}

#[test]
fn a_minority_of_stalled_disks_delays_no_send() {
    fn play<const N: usize>(layout: Layout) {
        for first in 0..N {
            let (mut stage, all) = Stage::from::<N>(layout.clone());
            let stalled = Vec::from_iter((0..(N - 1) / 2).map(|it| all[(first + it) % N]));
            stall(&mut stage, &stalled);
            for sender in [all[0], all[N - 1]] {
                let took = stage.time_to_stable(sender);
                assert!(took < STALL / 4, "{took} µs, with {stalled:?} of {N} stalled");
            }
        }
    }
    for (delivery, total_order) in
        [(Delivery::OnReceipt, false), (Delivery::Safe, false), (Delivery::Safe, true)]
    {
        play::<5>(Layout { total_order, ..layout(5, delivery) });
        play::<11>(Layout { total_order, ..layout(11, delivery) });
    }
}

#[test]
fn a_view_of_four_or_in_format_7_waits_for_every_disk() {
    fn play<const N: usize>(format: Format) {
        let (mut stage, all) = Stage::from::<N>(Layout { format, ..layout(N, Delivery::Safe) });
        stall(&mut stage, &all[N - 1..]);
        assert!(stage.time_to_stable(all[0]) >= STALL);
    }
    play::<4>(Format::V8);
    play::<5>(Format::V7);
}

#[test]
fn a_member_delivers_nothing_that_is_neither_on_its_disk_nor_on_a_majority() {
    let (mut stage, [a, b, c, d, e]) = Stage::from(layout(5, Delivery::OnReceipt));
    stall(&mut stage, &[c, d, e]);
    let sale = stage.send(a);
    stage.wait(STALL / 2);
    assert_eq!([b, c, d, e].map(|it| stage.has(it, sale)), [true, false, false, false]);
}

#[test]
fn disks_that_stall_in_turn_cause_no_view_change_and_hold_up_no_send() {
    let (mut stage, all) = Stage::from::<11>(layout(11, Delivery::OnReceipt));
    let views = stage.views().len();
    for slow in all {
        stage.set_sync_time(slow, 200 * MS);
        stage.chatter(&all, 20 * MS);
        let sales = all.map(|it| stage.send(it));
        stage.chatter(&all, 40 * MS);
        assert!(sales.iter().all(|&it| stage.is_stable(it)), "beside the disk of {slow}");
        stage.set_sync_time(slow, 0);
        stage.chatter(&all, 40 * MS);
    }
    stage.wait(SECOND);
    assert_eq!(stage.views().len(), views);
}

#[test]
fn a_disk_that_never_syncs_holds_neither_memory_nor_senders_for_long() {
    let (mut stage, [a, b, c, d, e]) = Stage::from(layout(5, Delivery::OnReceipt));
    stage.set_sync_time(e, 600 * SECOND);
    stage.send_until_stable(a);
    stage.until_view_of(&[a, b, c, d]);
    stage.send_until_stable(a);
}

#[test]
fn members_whose_disks_lack_a_stable_send_resume_and_fetch_it() {
    let (mut stage, all, sale) = after_a_sale_on_three_disks_of_five();
    let learners = stage.count("began to learn");
    stage.start_all(&all);
    stage.until_view_of(&all);
    assert!(all.iter().all(|&it| stage.has(it, sale)));
    assert_eq!((stage.epochs(), stage.count("began to learn")), (1, learners));
}

#[test]
fn a_send_that_is_stable_on_three_disks_of_five_outlives_any_of_them() {
    for disk in [Disk::Empty, Disk::TornSave, Disk::OldSave(9)] {
        for victim in 0..3 {
            let (mut stage, all, sale) = after_a_sale_on_three_disks_of_five();
            stage.start(all[victim], disk);
            stage.start_all(&all);
            stage.until_view_of(&all);
            assert!(all.iter().all(|&it| stage.has(it, sale)));
            assert!(stage.history(0).all(|view| view.origin != Origin::MayHaveLost));
        }
    }
}

#[test]
fn a_flush_takes_one_sync_of_a_majority_and_keeps_a_member_whose_disk_is_stalled() {
    let (mut stage, all @ [a, b, c, d, e]) = Stage::from(layout(5, Delivery::OnReceipt));
    let sync = 60 * MS;
    all.iter().for_each(|&it| stage.set_sync_time(it, sync));
    stall(&mut stage, &[d]);
    stage.crash(e);
    stage.until_anyone("began a ballot");
    let began = stage.now();
    stage.until_anyone("decided");
    assert!((sync..2 * sync).contains(&(stage.now() - began)), "{} µs", stage.now() - began);
    stage.set_sync_time(d, 0);
    stage.until(|it| it.view().members.len() < 5);
    assert_eq!(stage.views().last(), Some(&vec![a, b, c, d]));
}

#[test]
fn a_member_that_may_have_forgotten_a_promise_takes_no_part_in_the_first_round() {
    let (mut stage, [a, b, c, d, e]) = Stage::from(layout(5, Delivery::OnReceipt));
    [b, c, d].iter().for_each(|&it| stage.set_sync_time(it, 4 * SECOND));
    let before = stage.count("gave way to a rival coordinator");
    stage.crash(e);
    stage.until_it(a, "proposed");
    for server in [b, c] {
        stage.set_sync_time(server, 0);
        stage.restart(server, Disk::Kept);
    }
    stage.until_anyone("resumed its place");
    stage.wait(300 * MS);
    assert!(stage.count("gave way to a rival coordinator") > before);
    stage.set_sync_time(d, 0);
    stage.wait(4 * SECOND);
    stage.until_view_of(&[a, b, c, d]);
}

#[test]
fn one_slow_disk_costs_the_other_members_no_second_wave() {
    let (mut stage, all) = Stage::from::<20>(layout(20, Delivery::OnReceipt));
    let [quick, slow] = [0, 12 * MS].map(|sync_time| {
        stage.set_sync_time(all[5], sync_time);
        let before = stage.steps();
        for _ in 0..20 {
            stage.send_until_stable(all[0]);
            stage.wait(15 * MS);
        }
        stage.steps() - before
    });
    assert!(4 * slow < 5 * quick, "{slow} steps with a slow disk, and {quick} without");
}
