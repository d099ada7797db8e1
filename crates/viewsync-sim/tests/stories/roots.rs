//! Senders leave a root that stops or is slow, all together, and otherwise keep to one.

use viewsync_proto::Delivery;
use viewsync_sim::{Disk, Layout, MS, Mark, Micros, Path, SECOND};

use crate::stage::Stage;

const TURNED: Mark = "turned to another root, since none of its chunks was committed";
const SALVAGED: Mark = "sent a member what a silent root had left";
/// The latency within one data centre, at which timeouts are at their least.
const HOP: Micros = MS / 10;

fn nearby<const N: usize>() -> (Stage, [usize; N]) {
    let mut layout = Layout::plain(N, Delivery::OnReceipt);
    layout.wiring.latency = HOP;
    Stage::from(layout)
}

/// Each of these servers that is running sends so much in every millisecond.
fn load(stage: &mut Stage, senders: &[usize], bytes: usize, span: Micros) {
    for _ in 0..span / MS {
        for &sender in senders {
            if stage.is_running(sender) {
                stage.send_bytes(sender, bytes, false).unwrap();
            }
        }
        stage.wait(MS);
    }
}

/// The root of a busy view pauses. One member sends at once, and the others once each, 4 ms later. Returns how long
/// after the first has given up they are all committed.
fn time_to_follow(stage: &mut Stage, ranks: &[usize], first: usize) -> Micros {
    load(stage, ranks, 1000, 200 * MS);
    stage.wait(3 * MS);
    stage.pause(ranks[0], false);
    stage.send(ranks[first]);
    stage.wait(4 * MS);
    let others = ranks[1..].iter().filter(|&&it| it != ranks[first]);
    let messages = Vec::from_iter(others.map(|&it| stage.send(it)));
    stage.until_it(ranks[first], TURNED);
    let turned_at = stage.now();
    stage.until(|stage| messages.iter().all(|&it| stage.is_committed(0, it)));
    stage.now() - turned_at
}

#[test]
fn all_senders_follow_the_first_that_leaves_a_paused_root_whoever_that_is() {
    for first in [1, 2, 9] {
        let (mut stage, ranks) = nearby::<14>();
        let took = time_to_follow(&mut stage, &ranks, first);
        assert!(took < 2 * MS, "{took} µs after rank {first}");
        assert_eq!(stage.count(TURNED), 1, "after rank {first}");
    }
}

#[test]
fn a_paused_root_is_left_as_soon_although_the_view_began_on_slow_paths() {
    let mut stage = Stage::boot(Layout::plain(14, Delivery::OnReceipt));
    let all = Vec::from_iter(stage.servers());
    stage.set_paths(&all, &all, Path::Slow(4 * MS));
    stage.until_view_of(&all);
    stage.heal();
    stage.wait(10 * SECOND);
    let ranks = stage.servers_of(&stage.view());
    load(&mut stage, &ranks, 1000, 500 * MS);
    stage.pause(ranks[0], false);
    let paused_at = stage.now();
    stage.send(ranks[5]);
    stage.until_anyone(TURNED);
    let took = stage.now() - paused_at;
    assert!(took < 30 * MS, "{took} µs");
}

/// The segments that these senders have written to each of the first three in rank.
fn posts(stage: &Stage, ranks: &[usize], senders: &[usize]) -> [u64; 3] {
    [0, 1, 2].map(|root| senders.iter().map(|&it| stage.tcp_counts(it, ranks[root]).segments).sum())
}

/// These ranks are frozen for half of the time. Returns the per cent of posts that each shared root gets once that is known.
fn posts_beside_slow(slow: &[usize]) -> [u64; 3] {
    let (mut stage, ranks) = nearby::<14>();
    let senders = &ranks[4..9];
    let run = |stage: &mut Stage, rounds: usize| {
        for burst in [4, 25, 10, 2, 40, 7].repeat(rounds) {
            slow.iter().for_each(|&it| stage.pause(ranks[it], false));
            load(stage, senders, 4000, burst * MS);
            slow.iter().for_each(|&it| stage.resume(ranks[it]));
            load(stage, senders, 4000, 15 * MS);
        }
    };
    run(&mut stage, 5);
    let before = posts(&stage, &ranks, senders);
    run(&mut stage, 10);
    assert_eq!(stage.views().len(), 1);
    let after = posts(&stage, &ranks, senders);
    let grown = [0, 1, 2].map(|it| after[it] - before[it]);
    grown.map(|it| 100 * it / grown.iter().sum::<u64>())
}

#[test]
fn senders_agree_on_the_first_root_that_is_not_slow() {
    for (slow, root) in [(&[0][..], 1), (&[0, 1], 2), (&[1], 0)] {
        let shares = posts_beside_slow(slow);
        assert!(shares[root] > 90, "{shares:?} with {slow:?} slow");
    }
}

/// These ranks are frozen for nearly half of the time. Returns the least per cent of its sends that any sender posts
/// to this `root`, once that is known.
fn least_posted_beside_slow(slow: &[usize], root: usize) -> u64 {
    // What a sender's posts and answers come to.
    const SEGMENTS_A_SECOND: u64 = 2700;
    let (mut stage, ranks) = nearby::<14>();
    let senders = &ranks[4..9];
    let run = |stage: &mut Stage, rounds: usize| {
        for burst in [4, 25, 10, 2, 40, 7].repeat(rounds) {
            // In turns, so that a majority is always running.
            for some in [&slow[..slow.len().min(4)], &slow[slow.len().min(4)..]] {
                some.iter().for_each(|&it| stage.pause(ranks[it], false));
                load(stage, senders, 2000, burst * MS);
                some.iter().for_each(|&it| stage.resume(ranks[it]));
                load(stage, senders, 2000, 3 * MS);
            }
        }
    };
    let posted = |stage: &Stage, sender: usize| stage.tcp_counts(sender, ranks[root]).segments;
    run(&mut stage, 15);
    let (began, before) =
        (stage.now(), Vec::from_iter(senders.iter().map(|&it| posted(&stage, it))));
    run(&mut stage, 10);
    assert_eq!(stage.views().len(), 1);
    let grown = senders.iter().zip(before).map(|(&it, before)| posted(&stage, it) - before);
    100 * grown.min().unwrap() / (SEGMENTS_A_SECOND * (stage.now() - began) / SECOND)
}

/// The senders are then the only fit relays, so what they write to the other roots is not only posts.
#[test]
fn senders_move_to_the_quickest_of_three_although_most_members_are_slow() {
    let share = least_posted_beside_slow(&[0, 1, 3, 9, 10, 11, 12, 13], 2);
    assert!(share > 75, "{share}%");
}

const ZONES: usize = 3;

/// Three of eighteen members send, over uplinks that this fills by half. `fault` is given the oldest member and the
/// milliseconds since it began. Returns the longest that a send takes to be stable, five seconds later.
fn slowest_after(fault: fn(&mut Stage, usize, u64)) -> Micros {
    let mut layout = Layout { zones: ZONES, ..Layout::plain(18, Delivery::OnReceipt) };
    layout.wiring.latency = HOP;
    let (mut stage, all @ [oldest, ..]) = Stage::from::<18>(layout);
    let senders = [0, 1, 2].map(|zone| *all.iter().rfind(|&it| it % ZONES == zone).unwrap());
    stage.narrow_uplinks(1_500_000);
    let (mut unstable, mut slowest) = (Vec::new(), 0);
    for ms in 0..7000_u64 {
        if let Some(since) = ms.checked_sub(1000) {
            fault(&mut stage, oldest, since);
        }
        // That is 450 sends a second.
        for turn in ms * 9 / 20..(ms + 1) * 9 / 20 {
            let sent = stage.send_bytes(senders[turn as usize % ZONES], 1000, false);
            let is_timed = ms >= 6000;
            unstable.extend(is_timed.then(|| (stage.now(), sent.expect("a sender is still out"))));
        }
        stage.wait(MS);
        unstable.retain(|&(_, message)| !stage.is_stable(message));
        slowest = slowest.max(unstable.first().map_or(0, |it| stage.now() - it.0));
    }
    assert_eq!(stage.view().members.len(), all.len(), "a member is still out");
    slowest
}

#[test]
fn uplinks_that_are_half_full_recover_from_a_crash() {
    let slowest = slowest_after(|stage, oldest, ms| match ms {
        0 => stage.crash(oldest),
        100 => stage.start(oldest, Disk::Kept),
        _ => {}
    });
    assert!(slowest < 50 * MS, "{slowest} µs");
}

/// The oldest member's zone is cut off for so long.
fn cut<const MILLIS: u64>(stage: &mut Stage, oldest: usize, ms: u64) {
    let (near, far): (Vec<_>, Vec<_>) =
        stage.servers().partition(|it| it % ZONES == oldest % ZONES);
    if ms == 0 {
        stage.set_paths(&near, &far, Path::Cut);
    } else if ms == MILLIS {
        stage.heal();
    }
}

#[test]
fn uplinks_that_are_half_full_recover_from_a_short_cut() {
    let slowest = slowest_after(cut::<60>);
    assert!(slowest < 50 * MS, "{slowest} µs");
}

/// The flush that admits the first of the six copies a backlog to each member, which is more than the uplinks carry.
#[test]
#[should_panic(expected = "a member is still out")]
// known issue: A returning zone fills the links between zones
fn known_issue_uplinks_that_are_half_full_recover_from_the_eviction_of_a_zone() {
    let slowest = slowest_after(cut::<500>);
    assert!(slowest < 50 * MS, "{slowest} µs");
}

#[test]
fn uplinks_that_are_half_full_recover_from_a_pause() {
    let slowest = slowest_after(|stage, oldest, ms| match ms {
        0 => stage.pause(oldest, false),
        1000 => stage.resume(oldest),
        _ => {}
    });
    assert!(slowest < 50 * MS, "{slowest} µs");
}

#[test]
fn a_view_that_becomes_slow_all_over_has_no_more_than_two_roots() {
    let (mut stage, ranks) = nearby::<14>();
    let senders = &ranks[4..];
    load(&mut stage, senders, 100, 200 * MS);
    stage.set_paths(&ranks, &ranks, Path::Slow(15 * MS));
    let before = posts(&stage, &ranks, senders);
    load(&mut stage, senders, 100, SECOND);
    assert!(stage.count(TURNED) <= senders.len() as u64, "{} turns", stage.count(TURNED));
    let after = posts(&stage, &ranks, senders);
    assert!(20 * (after[2] - before[2]) < after[0] + after[1] - before[0] - before[1]);
}

/// Its chunks are always on their way to some members, and those never hear from it.
#[test]
fn nothing_is_salvaged_for_a_late_member_whose_chunks_a_root_carries() {
    let (mut stage, ranks) = Stage::bearing_freezes::<14>();
    load(&mut stage, &ranks, 100, 200 * MS);
    stage.set_paths(&[ranks[5]], &ranks, Path::Slow(20 * MS));
    // So that one member has each wave well after those whom it asks.
    stage.set_path(ranks[13], ranks[7], Path::Slow(2 * MS));
    load(&mut stage, &ranks, 100, SECOND);
    let before = stage.count(SALVAGED);
    load(&mut stage, &ranks, 100, 2 * SECOND);
    assert_eq!(stage.count(SALVAGED), before);
}
