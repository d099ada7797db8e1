//! Who keeps its place, and who loses it.

use std::time::Duration;

use viewsync_proto::{Configuration, Delivery, Outcome};
use viewsync_sim::{Disk, Layout, Load, MS, Micros, NEVER, Path, SECOND};

use crate::stage::Stage;

/// Makes all that goes to or from one server late, by up to 60 ms, for five seconds.
fn congest(stage: &mut Stage, server: usize) {
    let everyone: Vec<_> = stage.servers().collect();
    for delay in [10, 60, 20, 40].into_iter().cycle().take(50) {
        stage.set_paths(&[server], &everyone, Path::Slow(delay * MS));
        stage.wait(100 * MS);
    }
    stage.heal();
}

const BUSY: Load = Load { gap: MS, burst: 1, bytes: 16 };

fn pause_for(stage: &mut Stage, server: usize, span: Micros) {
    stage.pause(server, false);
    stage.wait(span);
    stage.resume(server);
}

/// From now until a send of this server's is stable.
fn stall(stage: &mut Stage, sender: usize) -> Micros {
    let began = stage.now();
    stage.send_until_stable(sender);
    stage.now() - began
}

fn assert_silence_is_judged_soon<const N: usize>() {
    let faults: [fn(&mut Stage, usize); 4] = [
        |stage, victim| stage.vanish(victim),
        |stage, victim| stage.pause(victim, false),
        |stage, victim| stage.servers().for_each(|other| stage.mute(other, &[victim])),
        |stage, victim| stage.servers().for_each(|other| stage.mute(victim, &[other])),
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        for (rank, load, limit) in [(0, None, 300), (N - 1, None, 300), (0, Some(BUSY), 270)] {
            let (mut stage, ranks) = Stage::of::<N>();
            stage.set_load(load);
            stage.wait((7 + 31 * number as Micros) * MS);
            fault(&mut stage, ranks[rank]);
            let stall = stall(&mut stage, ranks[1]);
            // One that is only deaf may go on sending, which earns it half a second.
            let limit = if number == 2 { limit + 300 } else { limit };
            assert!(stall <= limit * MS, "fault {number} at {rank} of {N}, {load:?}: {stall} µs");
            assert_eq!(stage.views().iter().map(Vec::len).collect::<Vec<_>>(), [N, N - 1]);
        }
    }
}

#[test]
fn a_member_that_is_gone_frozen_or_mute_stalls_a_send_for_300_ms_and_a_deaf_one_for_600() {
    assert_silence_is_judged_soon::<3>();
    assert_silence_is_judged_soon::<12>();
}

#[test]
fn a_group_that_has_long_been_idle_drops_a_silent_member_in_little_over_a_second() {
    for phase in 0..10 {
        let (mut stage, ranks @ [.., last]) = Stage::of::<5>();
        stage.wait(10 * SECOND + phase * 97 * MS);
        stage.vanish(last);
        stage.wait(1150 * MS);
        assert_eq!(stage.views()[1..], [&ranks[..4]]);
    }
}

/// In a cache only the owner sends, so nobody else has a chunk for it to hold up.
#[test]
fn a_silent_member_that_keeps_a_direct_message_waiting_is_dropped_within_300_ms() {
    for phase in 0..10 {
        let (mut stage, [owner, a, b]) = Stage::of();
        stage.wait(10 * SECOND + phase * 97 * MS);
        stage.vanish(owner);
        stage.wait(100 * MS);
        stage.call(a, owner);
        stage.wait(300 * MS);
        assert_eq!(stage.views()[1..], [[a, b]]);
    }
}

#[test]
fn an_owner_that_freezes_under_load_is_dropped_within_240_ms_but_not_for_180() {
    for (last_wait_ms, is_dropped) in [(118, true), (58, false)] {
        let (mut stage, [owner, a, b]) = Stage::of();
        stage.wait(10 * SECOND);
        stage.pause(owner, false);
        for wait_ms in [22, 100, last_wait_ms] {
            [a, b].into_iter().for_each(|it| stage.call(it, owner));
            stage.wait(wait_ms * MS);
        }
        if !is_dropped {
            stage.resume(owner);
            stage.wait(SECOND);
        }
        assert_eq!(stage.views().len(), 1 + usize::from(is_dropped));
    }
}

fn with_timeout<const N: usize>(evict_after: Micros) -> (Stage, [usize; N]) {
    let mut layout = Layout::plain(N, Delivery::OnReceipt);
    (layout.wiring.latency, layout.timeouts) = (MS / 5, vec![evict_after]);
    Stage::from(layout)
}

#[test]
fn a_short_timeout_makes_an_idle_group_no_dearer() {
    let [usual, short] = [200 * MS, 10 * MS].map(|evict_after| {
        let (mut stage, _) = with_timeout::<5>(evict_after);
        let before = stage.steps();
        stage.wait(30 * SECOND);
        stage.steps() - before
    });
    assert!(short <= usual * 11 / 10, "{short} steps in place of {usual}");
}

#[test]
fn a_silent_root_is_suspected_as_soon_as_any_other_member() {
    let [root, leaf] = [0, 5].map(|victim| {
        let (mut stage, ranks) = with_timeout::<12>(40 * MS);
        stage.set_load(Some(Load { bytes: 1000, ..BUSY }));
        stage.wait(200 * MS);
        let paused_at = stage.now();
        stage.pause(ranks[victim], false);
        stage.until_anyone("began a ballot");
        stage.now() - paused_at
    });
    assert!(root <= leaf.min(45 * MS), "{root} and {leaf} µs");
}

/// Its successor then learns of the silence only as the others turn to it, one after another.
#[test]
fn a_silent_root_is_suspected_in_time_although_its_successor_sends_nothing() {
    let (mut stage, ranks) = with_timeout::<12>(40 * MS);
    let mut senders = ranks[2..].iter().copied().cycle();
    let mut run_for = |stage: &mut Stage, span: Micros| {
        for sender in senders.by_ref().take((span / MS) as usize) {
            stage.send_bytes(sender, 6000, false).unwrap();
            stage.wait(MS);
        }
    };
    run_for(&mut stage, 300 * MS);
    stage.pause(ranks[0], false);
    run_for(&mut stage, 38 * MS);
    assert_eq!(stage.views().len(), 1);
    run_for(&mut stage, 7 * MS);
    assert_eq!(stage.views()[1..], [&ranks[1..]]);
}

#[test]
fn a_timeout_of_40_ms_bears_pauses_of_20_and_then_costs_under_60() {
    for victim in [0, 5, 11] {
        let (mut stage, ranks) = with_timeout::<12>(40 * MS);
        stage.set_load(Some(BUSY));
        for paused in [0, 3, 11] {
            pause_for(&mut stage, ranks[paused], 20 * MS);
            stage.wait(200 * MS);
        }
        stage.pause(ranks[victim], false);
        let stall = stall(&mut stage, ranks[1]);
        assert!(stall <= 60 * MS, "{stall} µs for rank {victim}");
        assert_eq!(stage.views().iter().map(Vec::len).collect::<Vec<_>>(), [12, 11]);
    }
}

#[test]
fn servers_that_are_all_short_of_cpu_neither_evict_nor_redial() {
    let (mut stage, ranks) = Stage::of::<12>();
    stage.set_load(Some(Load { gap: 20 * MS, ..BUSY }));
    let dials = stage.dials();
    ranks.into_iter().for_each(|server| stage.pause(server, false));
    // In the end each waits over 300 ms for its turn.
    for (turn, server) in (0..1200).zip(ranks.into_iter().cycle()) {
        stage.resume(server);
        stage.wait(2 * MS);
        stage.pause(server, false);
        stage.wait(turn * 20);
    }
    assert_eq!((stage.views().len(), stage.dials()), (1, dials));
}

#[test]
fn pauses_of_150_ms_cost_no_view_and_no_handshake() {
    for load in [None, Some(Load { gap: 5 * MS, ..BUSY })] {
        let (mut stage, ranks) = Stage::of::<12>();
        let dials = stage.dials();
        stage.set_load(load);
        for (server, length) in ranks.into_iter().cycle().zip((40..=150).rev().step_by(5)) {
            pause_for(&mut stage, server, length * MS);
            stage.wait(213 * MS);
        }
        assert_eq!((stage.views().len(), stage.dials()), (1, dials));
    }
}

#[test]
fn stalls_that_members_came_back_from_lengthen_the_timeout_for_ten_seconds() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.set_load(Some(Load { gap: 5 * MS, ..BUSY }));
    for pause in [190, 330, 550] {
        pause_for(&mut stage, c, pause * MS);
        stage.wait(SECOND);
    }
    assert_eq!(stage.views().len(), 1);

    stage.set_load(None);
    stage.wait(10 * SECOND);
    stage.pause(c, false);
    assert!(stall(&mut stage, a) <= 300 * MS);
    assert_eq!(stage.views()[1], [a, b]);
}

#[test]
fn a_server_that_has_just_started_may_stall_for_longer_and_that_teaches_nothing() {
    let (mut stage, everyone @ [a, _, c]) = Stage::of();
    stage.restart(c, Disk::Kept);
    stage.wait(SECOND);
    stage.until_view_of(&everyone);
    stage.send(a);
    pause_for(&mut stage, c, 800 * MS);
    stage.wait(3 * SECOND);
    assert_eq!(stage.views().len(), 3);
    stage.pause(c, false);
    assert!(stall(&mut stage, a) <= 300 * MS);
}

#[test]
fn a_flush_does_not_begin_while_a_member_is_paused() {
    for is_crash in [true, false] {
        let (mut stage, [a, b, c, paused, going]) = Stage::of();
        let wedges = stage.reached().get("wedged").copied();
        stage.pause(paused, false);
        stage.wait(15 * MS);
        if is_crash {
            stage.crash(going)
        } else {
            stage.leave(going, 0)
        }
        stage.wait(100 * MS);
        let message = stage.send(b);
        stage.wait(20 * MS);
        assert!(stage.has(c, message) && stage.reached().get("wedged").copied() == wedges);
        stage.resume(paused);
        stage.wait(20 * MS);
        assert_eq!(stage.views()[1..], [[a, b, c, paused]]);
        assert_eq!(stage.outcome(message), Some(Outcome::Stable));
    }
}

#[test]
fn a_member_that_was_only_paused_is_not_kept_out_as_if_it_had_lagged() {
    // It is a race whether it reads that it is out before or after its application moves again.
    for phase in 0..20 {
        let (mut stage, everyone @ [a, _, c]) = Stage::of();
        stage.set_pace(c, 0, 5 * MS);
        stage.set_load(Some(Load { gap: 30 * MS, ..BUSY }));
        stage.wait(SECOND + phase * 11 * MS);
        (0..3).for_each(|_| _ = (stage.send(a), stage.wait(5 * MS / 2)));
        pause_for(&mut stage, c, SECOND);
        stage.wait(SECOND);
        assert_eq!(stage.views().len(), 3);
        stage.until_view_of(&everyone);
    }
}

#[test]
fn a_congested_member_may_be_silent_for_longer_but_not_for_ever() {
    for (congested, silent_for, views) in
        [(false, SECOND, 3), (true, SECOND, 1), (true, 2 * SECOND, 3)]
    {
        let (mut stage, [.., last]) = Stage::of::<5>();
        if congested {
            congest(&mut stage, last);
        }
        stage.pause(last, false);
        stage.wait(silent_for);
        stage.resume(last);
        stage.wait(3 * SECOND);
        assert_eq!(stage.views().len(), views, "{congested} {silent_for}");
    }
}

#[test]
fn long_timeouts_end_with_the_congestion() {
    let (mut stage, [a, b, c]) = Stage::of();
    congest(&mut stage, c);
    stage.wait(10 * SECOND);
    stage.pause(c, false);
    stage.wait(700 * MS);
    assert_eq!(stage.views(), [vec![a, b, c], vec![a, b]]);
}

#[test]
fn a_member_that_is_far_from_everyone_goes() {
    let (mut stage, ranks @ [root, ..]) = Stage::of::<11>();
    stage.set_load(Some(Load { gap: 20 * MS, burst: 1, bytes: 16 }));
    stage.set_paths(&[root], &ranks, Path::Slow(200 * MS));
    stage.until_view_of(&ranks[1..]);
}

/// The slow links lengthen the timeout, but that has a ceiling, and lasts for only ten seconds.
#[test]
fn nobody_goes_if_every_link_is_slow_but_one_that_is_far_afterwards_does() {
    let load = Some(Load { gap: 20 * MS, burst: 1, bytes: 16 });
    for (rest, distance) in [(0, SECOND), (10 * SECOND, 200 * MS)] {
        let (mut stage, ranks @ [root, ..]) = Stage::of::<11>();
        stage.set_load(load);
        stage.set_paths(&ranks, &ranks, Path::Slow(100 * MS));
        stage.wait(3 * SECOND);
        stage.set_paths(&ranks, &ranks, Path::Slow(200 * MS));
        stage.wait(5 * SECOND);
        stage.heal();
        stage.wait(2 * SECOND);
        stage.set_load(None);
        stage.wait(rest);
        assert_eq!(stage.views().len(), 1);

        stage.set_load(load);
        stage.set_paths(&[root], &ranks, Path::Slow(distance));
        stage.until_view_of(&ranks[1..]);
    }
}

#[test]
fn a_group_whose_members_are_all_far_apart_works_with_the_default() {
    let (mut stage, everyone @ [a, ..]) = Stage::of::<3>();
    stage.set_paths(&everyone, &everyone, Path::Slow(150 * MS));
    everyone.iter().for_each(|&one| everyone.iter().for_each(|&other| stage.reset(one, other)));
    stage.wait(20 * SECOND);
    stage.send_until_stable(a);
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_survivor_waits_only_for_the_dead_though_they_were_far_away() {
    let (mut stage, [a, b]) = Stage::of();
    stage.set_paths(&[a], &[b], Path::Slow(200 * MS));
    stage.wait(3 * SECOND);
    stage.crash(b);
    stage.wait(3 * SECOND);
    assert_eq!(stage.status(a, 0).unwrap().waiting_for.len(), 1);
}

#[test]
fn a_short_cut_costs_nothing_though_the_old_connections_are_slow_to_notice_its_end() {
    for (evict_after, cut, sends) in [(500, 350, false), (200, 175, true)] {
        // A new group each time, since one that has seen a cut is more patient with the next.
        for phase in 0..200 {
            let (mut stage, [a, b, last]) = Stage::backing_off_with(evict_after * MS);
            stage.wait(phase * 7 * MS);
            stage.isolate(last);
            if sends {
                [a, b, last].into_iter().for_each(|sender| _ = stage.send(sender));
            }
            stage.wait(cut * MS);
            stage.heal();
            stage.wait(3 * SECOND);
            assert_eq!(stage.views().len(), 1, "a cut of {cut} ms, the {phase}th");
        }
    }
}

#[test]
fn short_cuts_cost_nothing_however_many_one_group_sees() {
    let (mut stage, [.., last]) = Stage::backing_off_with::<3>(500 * MS);
    for _ in 0..200 {
        stage.isolate(last);
        stage.wait(350 * MS);
        stage.heal();
        stage.wait(3 * SECOND);
    }
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn an_even_split_that_heals_link_by_link_costs_nobody_its_place() {
    let (mut stage, ranks) = Stage::backing_off::<16>();
    let (west, east) = ranks.split_at(8);
    for tenths in 20..40 {
        stage.set_paths(west, east, Path::Cut);
        stage.send(west[0]);
        stage.wait(tenths * 100 * MS);
        for server in east {
            stage.set_paths(west, &[*server], Path::Open);
            stage.wait(50 * MS);
        }
        stage.wait(3 * SECOND);
    }
    assert_eq!(stage.views().len(), 1);
}

/// Stalls these servers again and again for five seconds, while another sends 100 messages a second.
fn stutter(stage: &mut Stage, sender: usize, stalled: &[usize], stall: Micros, run: Micros) {
    let end = stage.now() + 5 * SECOND;
    while stage.now() < end {
        for _ in 0..stall / (10 * MS) {
            stage.try_send(sender, false).ok();
        }
        stalled.iter().for_each(|&server| stage.pause(server, false));
        stage.wait(stall);
        stalled.iter().for_each(|&server| stage.resume(server));
        stage.wait(run);
    }
}

/// A group of three whose last application has a backlog, and takes 2 ms over each batch of it.
fn with_backlog() -> (Stage, [usize; 3]) {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.set_pace(c, 0, 1_000 * SECOND);
    for _ in 0..50 {
        stage.send(a);
        stage.wait(3 * MS);
    }
    stage.set_pace(c, 0, 2 * MS);
    (stage, [a, b, c])
}

#[test]
fn a_member_that_stays_behind_is_evicted_however_often_it_is_stalled() {
    for stall in [130 * MS, 250 * MS, 290 * MS] {
        let (mut stage, [a, b, c]) = with_backlog();
        stutter(&mut stage, a, &[c], stall, 5 * MS);
        assert_eq!(stage.views().get(1), Some(&vec![a, b]), "stalls of {stall} µs");
    }
}

#[test]
fn a_member_that_catches_up_between_stalls_keeps_its_place() {
    let (mut stage, [a, _, c]) = with_backlog();
    stutter(&mut stage, a, &[c], 150 * MS, 150 * MS);
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn nobody_is_evicted_for_stalls_that_everyone_shares() {
    for (stall, run) in [(250 * MS, 5 * MS), (2 * SECOND, SECOND)] {
        let (mut stage, everyone @ [a, ..]) = with_backlog();
        stutter(&mut stage, a, &everyone, stall, run);
        stage.wait(SECOND);
        assert_eq!(stage.views().len(), 1, "stalls of {stall} µs");
    }
}

#[test]
fn an_evicted_member_cannot_sleep_through_its_probation() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.pause(c, false);
    stage.until_view_of(&[a, b]);
    stage.resume(c);
    stage.until_it(c, "a learner is ready to be admitted");
    stage.wait(10 * MS);
    stage.pause(c, false);
    stage.wait(SECOND);
    assert_eq!(stage.status(a, 0).unwrap().counters.views, 2);
    stage.resume(c);
    stage.until_view_of(&[a, b, c]);
}

#[test]
fn members_that_ran_while_the_majority_was_paused_are_not_dropped_for_what_they_said_then() {
    for pause in [300 * MS, 700 * MS, 2 * SECOND] {
        let (mut stage, [a, b, c, d, e]) = Stage::of();
        stage.set_load(Some(Load { gap: 5 * MS, ..BUSY }));
        [a, b, c].into_iter().for_each(|server| stage.pause(server, false));
        stage.wait(pause);
        [a, b, c].into_iter().for_each(|server| stage.resume(server));
        stage.wait(2 * SECOND);
        assert_eq!(stage.views(), [[a, b, c, d, e]]);
    }
}

#[test]
fn one_late_pong_is_not_congestion() {
    let (mut stage, [a, _, c]) = Stage::of();
    stage.set_load(Some(BUSY));
    pause_for(&mut stage, c, 100 * MS);
    stage.wait(10 * MS);
    stage.pause(c, false);
    assert!(stall(&mut stage, a) <= 270 * MS);
}

#[test]
fn a_wish_to_leave_that_is_lost_with_a_connection_is_soon_repeated() {
    let (mut stage, [a, b, leaver, d, e]) = Stage::of();
    stage.leave(leaver, 0);
    stage.wait(MS / 2);
    stage.sever(leaver, a);
    stage.wait(150 * MS);
    assert_eq!(stage.views()[1..], [[a, b, d, e]]);
}

#[test]
fn a_member_whose_data_keeps_coming_may_answer_later() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.set_load(Some(BUSY));
    stage.wait(SECOND);
    [a, b].into_iter().for_each(|server| stage.mute(server, &[c]));
    stage.wait(270 * MS);
    stage.heal();
    stage.wait(SECOND);
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_member_that_is_still_fetching_a_cut_is_not_taken_for_silent() {
    let (mut stage, everyone @ [a, b, c, d, slow, one, other]) =
        Stage::with_wiring(|wiring| wiring.buffer_bytes = 16 << 10);
    stage.set_paths(&everyone, &[slow], Path::Slow(5 * MS));
    for sender in [one, other] {
        (0..2).for_each(|_| _ = stage.send_bytes(sender, 240_000, false).unwrap());
    }
    stage.wait(45 * MS);
    [one, other].into_iter().for_each(|sender| stage.crash(sender));
    stage.wait(3 * SECOND);
    assert_eq!(stage.views()[1..], [[a, b, c, d, slow]]);
}

/// It answers every question in time, since its stalls have made the others patient, and its
/// application is never behind with what has reached it.
#[test]
fn a_server_that_hardly_runs_is_dropped_and_stays_out_until_it_runs_again() {
    for stall in [210 * MS, 400 * MS, 700 * MS] {
        let (mut stage, everyone @ [a, b, c]) = Stage::of();
        for borne in [150, 230, 350, 450, 650].map(|it| it * MS) {
            [a, b].into_iter().for_each(|sender| _ = stage.send(sender));
            pause_for(&mut stage, c, borne);
            stage.wait(SECOND);
        }
        let began = stage.now();
        while stage.now() - began < 12 * SECOND {
            stage.send(a);
            pause_for(&mut stage, c, stall);
            stage.wait(8 * MS);
            if stage.now() - began > 3 * SECOND {
                assert_eq!(stage.views()[1..], [[a, b]], "stalls of {stall} µs");
            }
        }
        stage.until_view_of(&everyone);
    }
}

#[test]
fn a_throttled_server_keeps_its_place_though_another_of_its_groups_is_less_patient() {
    let mut layout = Layout::plain(3, Delivery::OnReceipt);
    layout.groups.push((vec![0, 1, 2], Delivery::OnReceipt));
    let (mut stage, everyone @ [_, b, _]) = Stage::from(layout);
    let hasty = Configuration { evict_after: Duration::from_millis(50), ..stage.first_file(1) };
    everyone.into_iter().for_each(|server| stage.set_file(server, 1, Some(hasty.clone())));
    stage.wait(5 * SECOND);
    stage.set_load(Some(Load { gap: 10 * MS, burst: 1, bytes: 16 }));
    for _ in 0..100 {
        pause_for(&mut stage, b, 60 * MS);
        stage.wait(10 * MS);
    }
    assert_eq!(stage.views().len(), 1);
}

/// A wedge cannot be undone, so that costs a view.
#[test]
fn a_laggard_that_catches_up_as_the_ballot_begins_keeps_its_place() {
    let (mut stage, everyone @ [a, _, c]) = Stage::of();
    stage.set_load(Some(Load { gap: 10 * MS, burst: 1, bytes: 16 }));
    stage.set_pace(c, 0, NEVER);
    stage.until_it(a, "began a ballot");
    stage.set_pace(c, 0, 0);
    stage.wait(SECOND);
    assert_eq!(stage.views(), [everyone; 2]);
}

#[test]
fn a_server_that_is_only_throttled_keeps_its_place() {
    let (mut stage, [a, _, c]) = Stage::of();
    stutter(&mut stage, a, &[c], 80 * MS, 20 * MS);
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_group_in_which_every_server_hardly_runs_still_admits_one() {
    let (mut stage, everyone @ [a, b, c]) = Stage::of();
    stage.crash(c);
    stage.until_view_of(&[a, b]);
    stage.start(c, Disk::Kept);
    stage.isolate(c);
    stutter(&mut stage, a, &everyone, 210 * MS, 20 * MS);
    stage.heal();
    (0..2).for_each(|_| stutter(&mut stage, a, &everyone, 210 * MS, 20 * MS));
    assert_eq!(stage.views().last().map(Vec::len), Some(3));
}

/// One that is evicted for its application's lag must have become twice as quick. This one cannot.
#[test]
fn an_application_is_not_blamed_for_a_server_that_hardly_ran() {
    let (mut stage, everyone @ [a, b, c]) = Stage::of();
    for borne in [150, 230].map(|it| it * MS) {
        [a, b].into_iter().for_each(|sender| _ = stage.send(sender));
        pause_for(&mut stage, c, borne);
        stage.wait(SECOND);
    }
    stage.set_pace(c, 0, MS);
    stutter(&mut stage, a, &[c], 210 * MS, 20 * MS);
    assert_eq!(stage.views()[1..], [[a, b]]);
    stage.set_load(Some(Load { gap: 50 * MS, ..BUSY }));
    stage.until_view_of(&everyone);
}
