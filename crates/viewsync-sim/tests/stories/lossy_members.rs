//! A member whose paths lose many packets leaves once, and returns when they are well.

use std::collections::VecDeque;

use viewsync_proto::Change;
use viewsync_sim::{Disk, MS, Micros, Path, SECOND};

use crate::stage::Stage;

const BAD: Path = Path::Lossy(200);

/// These take turns to send a kilobyte every other millisecond. Returns the longest wait until one was stable.
fn longest_wait(stage: &mut Stage, senders: &[usize], span: Micros) -> Micros {
    let (mut open, mut longest) = (VecDeque::new(), 0);
    for &sender in senders.iter().cycle().take((span / (2 * MS)) as usize) {
        open.extend(stage.send_bytes(sender, 1_000, false).ok().map(|it| (it, stage.now())));
        stage.wait(2 * MS);
        longest = longest.max(open.front().map_or(0, |(_, sent_at)| stage.now() - sent_at));
        open.retain(|&(message, _)| !stage.is_stable(message));
    }
    longest
}

fn without(all: &[usize], some: &[usize]) -> Vec<usize> {
    all.iter().copied().filter(|it| !some.contains(it)).collect()
}

/// `spoil` is given the lossy member and everyone.
fn assert_it_leaves_once<const N: usize>(rank: usize, spoil: fn(&mut Stage, usize, &[usize])) {
    let (mut stage, all) = Stage::of::<N>();
    let (lossy, rest, before) = (all[rank], without(&all, &[all[rank]]), stage.views().len());
    longest_wait(&mut stage, &rest, 200 * MS);
    spoil(&mut stage, lossy, &all);
    let stall = longest_wait(&mut stage, &rest, 2 * SECOND);
    assert_eq!(stage.views()[before..], [&rest[..]], "rank {rank} of {N}");
    assert!(stall < 1_500 * MS, "rank {rank} of {N} held the rest up for {stall} µs");
    let view = stage.status(rest[0], 0).unwrap().recent_views.pop().unwrap();
    assert!(matches!(view.changes[..], [(_, Change::Lossy | Change::Silent)]), "{view:?}");

    let stall = longest_wait(&mut stage, &rest[..2], if N > 5 { 2 * SECOND } else { 20 * SECOND });
    assert!(stall < 50 * MS, "rank {rank} of {N} held the rest up from outside for {stall} µs");
    assert_eq!(stage.views().len(), before + 1, "rank {rank} of {N} came back too soon");

    stage.heal();
    longest_wait(&mut stage, &rest[..2], 3 * SECOND);
    assert_eq!(stage.views()[before + 1..], [[&rest[..], &[lossy]].concat()], "rank {rank} of {N}");
}

fn both_ways(stage: &mut Stage, lossy: usize, all: &[usize]) {
    stage.set_paths(&[lossy], all, BAD);
}

#[test]
fn a_lossy_member_of_a_small_view_leaves_once_whatever_its_rank() {
    (0..3).for_each(|rank| assert_it_leaves_once::<3>(rank, both_ways));
    (0..5).for_each(|rank| assert_it_leaves_once::<5>(rank, both_ways));
}

/// The first is the coordinator and the shared root, and the next few are relays.
#[test]
fn a_lossy_root_relay_or_leaf_of_a_large_view_leaves_once() {
    [0, 1, 39].into_iter().for_each(|rank| assert_it_leaves_once::<40>(rank, both_ways));
}

#[test]
fn a_member_leaves_once_if_it_loses_packets_in_one_direction_only() {
    assert_it_leaves_once::<3>(0, |stage, lossy, all| {
        all.iter().for_each(|&other| stage.set_path(lossy, other, BAD))
    });
    assert_it_leaves_once::<5>(4, |stage, lossy, all| {
        all.iter().for_each(|&other| stage.set_path(other, lossy, BAD))
    });
}

#[test]
fn two_lossy_members_of_five_leave_and_nobody_else_does() {
    let (mut stage, all @ [a, b, c, d, e]) = Stage::of();
    let before = stage.views().len();
    stage.set_paths(&[a, c], &all, BAD);
    longest_wait(&mut stage, &[b, d, e], 10 * SECOND);
    let views = &stage.views()[before..];
    assert!(views.len() <= 2 && views.last() == Some(&vec![b, d, e]), "{views:?}");
}

#[test]
fn a_lossy_member_leaves_once_and_returns_where_all_paths_lose_a_little() {
    let (mut stage, all @ [a, b, c]) = Stage::of();
    let before = stage.views().len();
    stage.set_paths(&all, &all, Path::Lossy(10));
    stage.set_paths(&[c], &all, BAD);
    longest_wait(&mut stage, &[a, b], 20 * SECOND);
    assert_eq!(stage.views()[before..], [[a, b]]);
    stage.set_paths(&[c], &all, Path::Lossy(10));
    longest_wait(&mut stage, &[a, b], 5 * SECOND);
    assert_eq!(stage.views()[before + 1..], [[a, b, c]]);
}

/// A lone sender's paths are the only busy ones, so it is the likeliest to be blamed.
#[test]
fn loss_that_is_everywhere_evicts_nobody() {
    fn assert_all_stay<const N: usize>(per_mille: u64, span: Micros) {
        let (mut stage, all) = Stage::of::<N>();
        let before = stage.views().len();
        stage.set_paths(&all, &all, Path::Lossy(per_mille));
        longest_wait(&mut stage, &all[N - 1..], span);
        longest_wait(&mut stage, &all, span);
        assert_eq!(stage.views().len(), before, "{N} members that lose {per_mille} in 1,000");
    }
    for per_mille in [10, 30] {
        assert_all_stay::<3>(per_mille, 20 * SECOND);
        assert_all_stay::<5>(per_mille, 10 * SECOND);
    }
    assert_all_stay::<3>(60, 10 * SECOND);
    assert_all_stay::<40>(30, SECOND);
}

#[test]
fn one_lossy_path_between_two_members_evicts_neither() {
    let (mut stage, all @ [a, b, _]) = Stage::of();
    let before = stage.views().len();
    stage.set_paths(&[a], &[b], BAD);
    longest_wait(&mut stage, &all, 20 * SECOND);
    assert_eq!(stage.views().len(), before);
}

#[test]
fn a_member_that_is_stopped_most_of_the_time_is_not_taken_for_a_lossy_one() {
    let (mut stage, all @ [a, b, c]) = Stage::of();
    stage.set_paths(&all, &all, Path::Lossy(5));
    let before = stage.views().len();
    for _ in 0..100 {
        stage.pause(c, false);
        longest_wait(&mut stage, &[a, b], 80 * MS);
        stage.resume(c);
        longest_wait(&mut stage, &[a, b], 20 * MS);
    }
    assert_eq!(stage.views().len(), before);
    assert_eq!(stage.count("found paths that lose many packets"), 0);
}

#[test]
fn a_lossy_server_is_kept_out_though_it_restarts() {
    let (mut stage, all @ [a, b, c]) = Stage::of();
    stage.set_paths(&[c], &all, BAD);
    longest_wait(&mut stage, &[a, b], 2 * SECOND);
    let before = stage.views().len();
    stage.restart(c, Disk::Empty);
    longest_wait(&mut stage, &[a, b], 10 * SECOND);
    assert_eq!(stage.views()[before - 1..], [[a, b]]);
}

#[test]
fn a_lossy_server_is_taken_back_when_the_group_cannot_do_without_it() {
    let (mut stage, all @ [a, b, c]) = Stage::of();
    stage.set_paths(&[c], &all, BAD);
    longest_wait(&mut stage, &[a, b], 2 * SECOND);
    assert_eq!(stage.views().last().unwrap(), &[a, b]);
    stage.leave(b, 0);
    stage.until(|it| it.views().last().is_some_and(|view| view.contains(&c)));
    stage.send_until_stable(a);
}

/// Heavy loss can pass for silence, so the donors mind the paths of a server that was silent.
#[test]
fn one_lossy_path_does_not_keep_out_a_server_that_was_silent() {
    for other in 0..2 {
        let (mut stage, all @ [a, b, c]) = Stage::of();
        stage.set_paths(&[c], &[all[other]], BAD);
        longest_wait(&mut stage, &all, 2 * SECOND);
        stage.pause(c, false);
        longest_wait(&mut stage, &[a, b], 3 * SECOND);
        assert_eq!(stage.views().last().unwrap(), &[a, b]);
        stage.resume(c);
        longest_wait(&mut stage, &[a, b], 15 * SECOND);
        assert_eq!(stage.views().last().unwrap(), &[a, b, c]);
    }
}

/// The second time, its paths are tested with bare pings.
#[test]
fn a_member_whose_loss_comes_back_leaves_again() {
    let (mut stage, all @ [a, b, c, d, e]) = Stage::of();
    for _ in 0..2 {
        both_ways(&mut stage, e, &all);
        longest_wait(&mut stage, &[a], 4 * SECOND);
        assert_eq!(stage.views().last().unwrap(), &[a, b, c, d]);
        stage.heal();
        longest_wait(&mut stage, &[a], 4 * SECOND);
        assert_eq!(stage.views().last().unwrap(), &all);
    }
}

#[test]
fn packets_that_the_network_doubles_hide_no_lossy_member() {
    let (mut stage, all @ [a, b, c]) = Stage::with_wiring(|it| it.doubled_per_mille = 500);
    let before = stage.views().len();
    longest_wait(&mut stage, &[a, b], 5 * SECOND);
    assert_eq!(stage.views().len(), before);
    stage.set_paths(&[c], &all, Path::Lossy(130));
    longest_wait(&mut stage, &[a, b], 2 * SECOND);
    assert_eq!(stage.views()[before..], [[a, b]]);
}

/// The member whose path is sound would take it back, and the rest would evict it again.
#[test]
fn a_member_that_is_lossy_to_all_but_a_few_leaves_once() {
    assert_it_leaves_once::<6>(5, |stage, lossy, all| stage.set_paths(&[lossy], &all[..4], BAD));
    assert_it_leaves_once::<7>(0, |stage, lossy, all| stage.set_paths(&[lossy], &all[3..], BAD));
}

/// It is the members who know, so it stays out though it has forgotten everything.
#[test]
fn a_lossy_server_returns_when_too_few_paths_are_left_to_evict_it() {
    let (mut stage, all @ [a, b, c, d, e, f]) = Stage::of();
    let before = stage.views().len();
    stage.set_paths(&[f], &[a, b, c, d], BAD);
    longest_wait(&mut stage, &[a], 10 * SECOND);
    stage.restart(f, Disk::Empty);
    longest_wait(&mut stage, &[a], 30 * SECOND);
    assert_eq!(stage.views()[before..], [[a, b, c, d, e]]);
    stage.set_paths(&[f], &[a, b], Path::Open);
    longest_wait(&mut stage, &[a], 15 * SECOND);
    assert_eq!(stage.views()[before + 1..], [all]);
}
