//! How waves get past members and paths that have stalled.
//!
//! A root's relays are the members just before it in rank. In a view of fourteen, rank 13 has the relays 12, 11
//! and 10, and the first of those has 9, 6, 3 and 0 in its branch.

use viewsync_proto::Delivery;
use viewsync_sim::{Disk, Layout, MS, Mark, Micros, NEVER, Path, SECOND};

use crate::stage::Stage;
use crate::waves::{after_heavy_traffic, after_load, load};

const LATE: Mark = "stopped waiting for a late member";
const DETOUR: Mark = "tried another relay to a silent member";
const TURNED: Mark = "turned to another root, since none of its chunks was committed";

pub fn repairs(stage: &Stage) -> [u64; 3] {
    [LATE, DETOUR, TURNED].map(|mark| stage.count(mark))
}

/// Leaves everyone with so much company that its next send goes to the first in rank.
fn crowd(stage: &mut Stage, senders: &[usize]) {
    stage.chatter(senders, 30 * MS);
    stage.wait(20 * MS);
}

/// A group that evicts nobody within a story, so that no new view can come to the rescue.
pub fn patient<const N: usize>(delivery: Delivery) -> (Stage, [usize; N]) {
    Stage::from(Layout { timeouts: vec![10 * SECOND], ..Layout::plain(N, delivery) })
}

/// How long a send takes to be committed and to reach these servers.
fn time_to_reach(stage: &mut Stage, sender: usize, servers: &[usize]) -> Micros {
    let (sent_at, message) = (stage.now(), stage.send(sender));
    stage.until(|it| it.is_committed(0, message) && servers.iter().all(|&to| it.has(to, message)));
    stage.now() - sent_at
}

fn without(servers: &[usize], absent: &[usize]) -> Vec<usize> {
    servers.iter().copied().filter(|it| !absent.contains(it)).collect()
}

#[test]
fn a_root_that_is_paused_as_its_view_begins_holds_up_no_commit() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, ranks @ [root, .., last]) = patient::<14>(delivery);
        stage.crash(last);
        stage.until_it(root, "installed a view");
        stage.wait(MS / 2);
        stage.pause(root, false);
        let others = without(&ranks, &[root, last]);
        for &sender in &others {
            let took = time_to_reach(&mut stage, sender, &others);
            assert!(took < 100 * MS, "{took} µs");
        }
        stage.resume(root);
        assert!(stage.time_to_stable(others[0]) < 50 * MS);
    }
}

fn turns_at_once<const N: usize>(step: usize) {
    let (mut stage, ranks) = patient::<N>(Delivery::OnReceipt);
    for one in (1..N).step_by(step) {
        for other in (one + 1..N).step_by(step) {
            crowd(&mut stage, &ranks);
            stage.pause(ranks[0], false);
            let messages = [one, other].map(|it| stage.send(ranks[it]));
            stage.until_anyone(TURNED);
            stage.wait(2 * MS);
            stage.resume(ranks[0]);
            stage.until(|stage| messages.iter().all(|&it| stage.is_stable(it)));
            stage.wait(SECOND);
            let before = repairs(&stage);
            let took = stage.time_to_stable(ranks[(one + other) % N]);
            assert_eq!(
                repairs(&stage),
                before,
                "{took} µs after calls by {one} and {other} of {N}"
            );
            stage.wait(SECOND);
        }
    }
}

#[test]
fn turns_that_were_made_at_once_leave_no_disagreement_that_holds_up_a_send() {
    turns_at_once::<10>(1);
    turns_at_once::<13>(1);
    turns_at_once::<17>(2);
    turns_at_once::<40>(7);
}

/// The poster is stopped when only some have heard from it since it turned to another root, and everyone else goes on.
fn poster_is_stopped<const N: usize>(delivery: Delivery, poster: usize) {
    let (mut stage, ranks) = patient::<N>(delivery);
    let (root, poster) = (ranks[0], ranks[poster]);
    let others = without(&ranks, &[poster]);
    for hearers in 0..3 {
        crowd(&mut stage, &ranks);
        stage.pause(root, false);
        stage.send(poster);
        stage.until_it(poster, TURNED);
        stage.resume(root);
        let hears = |rank: usize| hearers > 0 && rank % 2 == hearers % 2;
        let deaf: Vec<_> = (0..N).filter(|&it| !hears(it)).map(|it| ranks[it]).collect();
        stage.mute(poster, &deaf);
        stage.wait(MS + MS / 2);
        stage.pause(poster, false);
        for &sender in others.iter().step_by(N / 5) {
            let took = time_to_reach(&mut stage, sender, &others);
            assert!(took < 100 * MS, "{took} µs in a view of {N}");
            stage.begin_barrier(sender, 0).unwrap();
            let began = stage.now();
            stage.until(|stage| stage.app(sender, 0).unwrap().open_barriers() == 0);
            assert!(stage.now() - began < 100 * MS, "a barrier in a view of {N}");
        }
        stage.resume(poster);
        stage.heal();
        stage.wait(SECOND);
        let took = stage.time_to_stable(poster);
        assert!(took < 20 * MS, "{took} µs");
    }
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_poster_that_stops_when_only_some_have_heard_it_holds_up_no_commit_or_barrier() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        poster_is_stopped::<10>(delivery, 9);
        poster_is_stopped::<11>(delivery, 3);
        poster_is_stopped::<13>(delivery, 12);
        poster_is_stopped::<17>(delivery, 1);
    }
}

#[test]
fn a_poster_that_stops_holds_up_no_commit_in_the_largest_views() {
    poster_is_stopped::<40>(Delivery::Safe, 39);
    poster_is_stopped::<64>(Delivery::OnReceipt, 7);
}

#[test]
fn a_turn_ends_with_the_view_of_a_poster_that_dies_and_joins_again() {
    let (mut stage, ranks @ [root, .., poster]) = Stage::with::<11>(Delivery::Safe);
    crowd(&mut stage, &ranks);
    stage.pause(root, false);
    stage.send(poster);
    stage.until_it(poster, TURNED);
    stage.wait(2 * MS);
    stage.resume(root);
    stage.restart(poster, Disk::Kept);
    stage.chatter(&ranks[..10], 300 * MS);
    stage.until_view_of(&ranks);
    stage.wait(100 * MS);
    let before = repairs(&stage);
    ranks.into_iter().for_each(|it| _ = stage.send_until_stable(it));
    assert_eq!(repairs(&stage), before);
}

/// The longest that any of a run of sends takes to be committed and to reach all who are running.
fn slowest_send(stage: &mut Stage, sender: usize) -> Micros {
    let time = |_| {
        let (sent_at, message) = (stage.now(), stage.send(sender));
        stage.until(|stage| {
            let has_it = |it| !stage.is_running(it) || stage.has(it, message);
            stage.is_committed(0, message) && stage.servers().all(has_it)
        });
        stage.now() - sent_at
    };
    (0..20).map(time).max().unwrap()
}

fn goes_on_without(straggler: usize) {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, ranks) = patient::<14>(delivery);
        let (usual, stalls) = (slowest_send(&mut stage, ranks[13]), stage.count(TURNED));
        stage.pause(ranks[straggler], false);
        let slowest = slowest_send(&mut stage, ranks[13]);
        assert!(slowest < usual + 20 * MS, "{slowest} µs, and {usual} before");
        assert_eq!(stage.count(TURNED), stalls, "no root is to blame");
    }
}

#[test]
fn waves_go_on_without_a_straggler_whatever_its_place() {
    [4, 5, 11, 12].into_iter().for_each(goes_on_without);
}

#[test]
fn a_last_message_or_its_answer_that_is_stuck_at_a_relay_goes_directly() {
    for passed_on in [0, MS + MS / 2] {
        let (mut stage, ranks @ [.., relay, sender]) = Stage::of::<14>();
        let message = stage.send(sender);
        stage.wait(passed_on);
        stage.pause(relay, false);
        stage.wait(5 * MS);
        assert!(stage.is_committed(0, message), "the other branches are a majority");
        stage.until_it(sender, LATE);
        stage.wait(5 * MS);
        assert!(without(&ranks, &[relay]).iter().all(|&it| stage.has(it, message)));
        stage.resume(relay);
        stage.wait(16 * MS);
        assert!(stage.is_stable(message));
    }
}

fn commits_past_a_stuck_root_within(limit: Micros) {
    let (mut stage, ranks @ [root, .., sender]) = Stage::of::<14>();
    crowd(&mut stage, &ranks);
    stage.pause(root, false);
    let message = stage.send(sender);
    stage.until_it(sender, TURNED);
    assert!(!stage.is_committed(0, message));
    stage.wait(limit);
    assert!(stage.is_committed(0, message), "the commit is late");

    stage.resume(root);
    stage.wait(16 * MS);
    assert!(stage.is_stable(message));
}

#[test]
fn a_last_message_that_is_stuck_at_a_shared_root_goes_by_the_next() {
    commits_past_a_stuck_root_within(8 * MS);
}

#[test]
fn a_turn_from_a_stuck_root_commits_within_five_hops() {
    commits_past_a_stuck_root_within(5 * MS);
}

#[test]
fn a_long_stall_costs_few_retries_however_many_senders_wait() {
    for senders in [1, 13] {
        let (mut stage, ranks @ [.., paused]) = patient::<14>(Delivery::OnReceipt);
        crowd(&mut stage, &ranks[..senders]);
        let before = stage.count(DETOUR);
        stage.pause(paused, false);
        for &sender in &ranks[..senders] {
            stage.send(sender);
            stage.wait(7 * MS);
        }
        stage.wait(2 * SECOND);
        let retries = stage.count(DETOUR) - before;
        assert!((5..20).contains(&retries), "{retries}");
    }
}

#[test]
fn a_stuck_application_is_not_blamed_on_the_route() {
    let (mut stage, [.., stuck, sender]) = patient::<14>(Delivery::OnReceipt);
    let before = repairs(&stage);
    stage.chatter(&[sender], 200 * MS);
    stage.set_pace(stuck, 0, NEVER);
    let message = stage.send(sender);
    stage.chatter(&[sender], 600 * MS);
    assert!(!stage.is_stable(message));
    assert_eq!(repairs(&stage), before);
}

#[test]
fn a_member_that_is_cut_off_from_its_relay_in_either_direction_is_reached_directly() {
    for outward in [false, true] {
        let (mut stage, [member, .., relay, sender]) = Stage::of::<14>();
        let (from, to) = if outward { (relay, member) } else { (member, relay) };
        for gap in (0..40).step_by(4) {
            stage.mute(from, &[to]);
            stage.send(sender);
            stage.wait(gap * MS);
            let took = stage.time_to_stable(sender);
            assert!(took < 30 * MS, "{took} µs, {gap} ms after the first");
            stage.heal();
            stage.wait(20 * MS);
        }
        assert!(stage.time_to_stable(sender) < 8 * MS);
    }
}

/// Otherwise a member that is catching up would ask one relay after another for the same chunks.
#[test]
fn a_way_that_is_slow_but_keeps_giving_is_kept() {
    let (mut stage, ranks @ [sender, member, _]) = Stage::of();
    let detours = stage.count(DETOUR);
    for delay in 1..=12 {
        stage.set_path(sender, member, Path::Slow(delay * MS));
        stage.chatter(&ranks, 10 * MS);
    }
    assert_eq!(stage.count(DETOUR), detours);
}

#[test]
fn a_detour_that_works_is_kept_for_a_while_and_then_given_up() {
    let (mut stage, [sender, member, _]) = Stage::of();
    stage.mute(sender, &[member]);
    stage.chatter(&[sender], 20 * MS);
    assert!(time_to_reach(&mut stage, sender, &[member]) < 9 * MS);
    stage.heal();
    stage.chatter(&[sender], 2 * SECOND);
    stage.wait(20 * MS);
    assert!(stage.time_to_stable(sender) < 3 * MS);
}

#[test]
fn each_relay_is_tried_until_one_gets_through() {
    for last in 2..5 {
        let (mut stage, ranks @ [sender, member, ..]) = Stage::of::<5>();
        stage.mute(sender, &[member]);
        let message = stage.send(sender);
        // It hears all of them, and only one hears it ask.
        let deaf: Vec<_> = ranks[2..].iter().copied().filter(|&it| it != ranks[last]).collect();
        stage.mute(member, &deaf);
        stage.chatter(&ranks[2..], 60 * MS);
        assert!(stage.has(member, message), "from {last}");
    }
}

#[test]
fn two_members_share_a_detour_and_a_send_is_stable_once_even_that_has_failed_and_mended() {
    let (mut stage, [sender, between, one, other]) = Stage::of();
    stage.mute(sender, &[one, other]);
    let first = stage.send(sender);
    stage.chatter(&[between, one, other], 23 * MS);
    assert!(stage.has(one, first) && stage.has(other, first));
    stage.set_paths(&[between], &[one], Path::Cut);
    stage.mute(between, &[other]);
    let last = stage.send(sender);
    stage.chatter(&[between, one, other], 46 * MS);
    stage.heal();
    stage.chatter(&[between, one, other], 300 * MS);
    assert!(stage.is_stable(last));
}

#[test]
fn a_member_that_installs_a_view_late_is_sent_again_what_it_had_to_drop() {
    let (mut stage, [a, b, c, d]) = Stage::of();
    stage.crash(d);
    assert_eq!(stage.until_anyone("decided"), a);
    let turns = stage.count(DETOUR);
    stage.mute(a, &[c]);
    stage.mute(c, &[b]);
    let message = stage.send(b);
    stage.wait(5 * MS);
    stage.heal();
    stage.wait(15 * MS);
    assert!(stage.is_stable(message));
    assert_eq!(stage.count(DETOUR), turns);
}

/// A frame takes longer than a tick to cross, so the member greets again before it has had an answer.
#[test]
fn what_a_broken_connection_has_lost_is_sent_again_only_once() {
    let mut layout = Layout::plain(2, Delivery::OnReceipt);
    (layout.wiring.buffer_bytes, layout.timeouts) = (2 << 10, vec![10 * SECOND]);
    let (mut stage, [sender, member]) = Stage::from(layout);
    let mut time_to_rest = |breaks: bool| {
        let began = stage.now();
        (0..5).for_each(|_| _ = stage.send_bytes(sender, 50_000, false).unwrap());
        if breaks {
            stage.wait(5 * MS);
            stage.sever(sender, member);
        }
        // The second is behind whatever was repeated while the first was on its way.
        (0..2).for_each(|_| _ = stage.send_until_stable(sender));
        stage.now() - began
    };
    let (whole, broken) = (time_to_rest(false), time_to_rest(true));
    assert!(broken < whole * 3 / 2, "{broken} µs, and {whole} without the break");
}

#[test]
fn a_large_view_goes_around_any_one_stalled_link() {
    let (mut stage, ranks) = after_load(Delivery::OnReceipt);
    for to in &ranks[..13] {
        stage.mute(ranks[13], &[*to]);
        let messages = [stage.send(ranks[1]), stage.send(ranks[13])];
        load(&mut stage, ranks[1], 150 * MS);
        assert_eq!(messages.map(|it| stage.is_stable(it)), [true; 2], "while it is stalled");
        stage.heal();
        load(&mut stage, ranks[1], 100 * MS);
    }
    assert!(stage.count(DETOUR) > 0);
    stage.send_until_stable(ranks[13]);
    assert_eq!(stage.views().len(), 1);
}

/// Nobody has a reason to write, so only the root's timer can start a repair.
#[test]
fn a_large_view_at_rest_goes_around_a_link_that_stalls_a_chunk_or_its_acknowledgement() {
    for (other, outward) in (0..13).flat_map(|other| [(other, false), (other, true)]) {
        let (mut stage, ranks) = Stage::of::<14>();
        let (from, to) = if outward { (13, other) } else { (other, 13) };
        stage.mute(ranks[from], &[ranks[to]]);
        let took = stage.time_to_stable(ranks[13]);
        assert!(took < 100 * MS, "{took} µs with nothing from {from} to {to}");
        assert_eq!(stage.views().len(), 1);
    }
}

/// How long a healthy sender's last send takes to be committed, after some seconds of sending.
fn time_to_commit_beside_a_slow_member(slow_rank: usize, delay: Micros) -> Micros {
    let (mut stage, ranks) = Stage::of::<12>();
    stage.set_paths(&[ranks[slow_rank]], &ranks, Path::Slow(delay));
    for _ in 0..2_000 {
        stage.send(ranks[1]);
        stage.wait(5 * MS);
    }
    let (sent_at, message) = (stage.now(), stage.send(ranks[1]));
    while !stage.is_committed(0, message) {
        stage.send(ranks[1]);
        stage.wait(5 * MS);
    }
    stage.now() - sent_at
}

#[test]
fn a_slow_relay_delays_no_commit() {
    const DELAY: Micros = 40 * MS;
    assert!(time_to_commit_beside_a_slow_member(11, DELAY) < DELAY, "the control");
    assert!(
        time_to_commit_beside_a_slow_member(0, DELAY) < 2 * DELAY,
        "a slow relay delays commits"
    );
}

#[test]
fn no_slow_member_delays_the_commits_of_any_other_however_seldom_it_sends() {
    for (slow, delay) in [(0, 10 * MS), (0, 80 * MS), (1, 10 * MS), (1, 40 * MS)] {
        let (mut stage, ranks) = Stage::bearing_freezes::<12>();
        stage.set_paths(&[ranks[slow]], &ranks, Path::Slow(delay));
        for sender in [2, 4, 5, 11].map(|it| ranks[it]) {
            for _ in 0..3 {
                stage.send(sender);
                stage.wait(SECOND);
            }
            let (sent_at, message) = (stage.now(), stage.send(sender));
            stage.until(|stage| stage.is_committed(0, message));
            assert!(stage.now() - sent_at < 10 * MS, "rank {slow} is {delay} µs away");
        }
        assert_eq!(stage.views().len(), 1);
    }
}

#[test]
fn senders_keep_away_from_a_distant_root_and_need_no_repair_once_it_is_near_again() {
    let (mut stage, ranks @ [root, .., sender]) = Stage::of::<12>();
    stage.set_paths(&[root], &ranks, Path::Slow(40 * MS));
    stage.chatter(&ranks[8..], SECOND);
    let turns = stage.count(TURNED);
    stage.chatter(&ranks[8..], 2 * SECOND);
    assert_eq!(stage.count(TURNED), turns);
    assert!(time_to_reach(&mut stage, sender, &[]) < 20 * MS);
    stage.heal();
    stage.chatter(&ranks[8..], 2 * SECOND);
    let before = repairs(&stage);
    assert!(stage.time_to_stable(sender) < 20 * MS);
    assert_eq!(repairs(&stage), before);
}

/// Three members send while their root pauses so many times, and then every path becomes long.
fn slow_all_over(pauses: usize) -> (Stage, [usize; 12]) {
    let (mut stage, ranks @ [root, ..]) = Stage::of::<12>();
    for _ in 0..pauses {
        stage.pause(root, false);
        stage.chatter(&ranks[9..], 150 * MS);
        stage.resume(root);
        stage.chatter(&ranks[9..], SECOND);
    }
    stage.set_paths(&ranks, &ranks, Path::Slow(40 * MS));
    (stage, ranks)
}

#[test]
fn nobody_is_late_for_long_in_a_view_that_is_slow_all_over() {
    for pauses in [0, 5] {
        let (mut stage, ranks) = slow_all_over(pauses);
        stage.chatter(&ranks[9..], 5 * SECOND);
        let before = repairs(&stage);
        stage.chatter(&ranks[9..], 2 * SECOND);
        assert_eq!(repairs(&stage), before);
    }
}

#[test]
#[should_panic(expected = "a healthy root is blamed")]
// known issue: A sudden slowdown reroutes broadcasts
fn known_issue_no_root_is_blamed_as_a_view_becomes_slow_all_over() {
    let (mut stage, ranks) = slow_all_over(5);
    let before = stage.count(TURNED);
    stage.chatter(&ranks[9..], 5 * SECOND);
    assert_eq!(stage.count(TURNED), before, "a healthy root is blamed");
}

/// Everyone posts to rank 0, whose first relay is the last in rank. Returns the repairs that a second send needs.
fn cut_off_in_a_busy_view(member: usize) -> [u64; 3] {
    let (mut stage, ranks @ [sender, .., relay]) = after_heavy_traffic::<16>(Delivery::OnReceipt);
    stage.chatter(&ranks, 20 * MS);
    stage.set_paths(&[relay], &[ranks[member]], Path::Cut);
    let first = stage.send(sender);
    stage.chatter(&ranks, 20 * MS);
    assert!(stage.has(ranks[member], first), "the detour is late for rank {member}");

    let before = repairs(&stage);
    let second = stage.send(sender);
    stage.chatter(&ranks, 20 * MS);
    assert!(stage.is_stable(second), "acknowledgements take the new way too");
    std::array::from_fn(|it| repairs(&stage)[it] - before[it])
}

#[test]
fn a_member_of_a_busy_view_that_is_cut_off_from_its_relay_is_reached_within_twenty_hops() {
    for member in 1..15 {
        let [_, detours, turns] = cut_off_in_a_busy_view(member);
        assert_eq!([detours, turns], [0, 0]);
    }
}

#[test]
fn a_member_that_is_cut_off_from_its_relay_is_waited_for_only_once() {
    let (mut stage, ranks @ [.., relay]) = after_heavy_traffic::<16>(Delivery::OnReceipt);
    // Light traffic would go around the relays.
    let heavy_for = |stage: &mut Stage, millis| {
        for &sender in ranks.iter().cycle().take(millis) {
            stage.send_bytes(sender, 40_000, false).unwrap();
            stage.wait(MS);
        }
    };
    heavy_for(&mut stage, 60);
    let before = repairs(&stage);
    heavy_for(&mut stage, 40);
    assert_eq!(repairs(&stage), before, "the traffic alone causes repairs");
    stage.set_paths(&[relay], &[ranks[3]], Path::Cut);
    heavy_for(&mut stage, 20);
    let before = repairs(&stage);
    heavy_for(&mut stage, 40);
    assert_eq!(repairs(&stage), before, "it is waited for again");
}

#[test]
fn a_greeting_is_answered_with_the_wave_that_came_too_early() {
    // Both fall between the sender's retries, and the first before it has tried a relay.
    [13 * MS / 2, 90 * MS].into_iter().for_each(greet_after);
}

fn greet_after(delay: Micros) {
    let (mut stage, [a, b, c, d]) = Stage::of();
    stage.crash(d);
    stage.until_it(a, "decided");
    stage.mute(a, &[c]);
    stage.mute(c, &[b]);
    stage.wait(2 * MS);
    let message = stage.send(b);
    stage.wait(delay);
    stage.heal();
    stage.wait(6 * MS);
    assert!(stage.has(c, message));
}
