//! Faults that do not end. A majority that can talk goes on all the same, and a minority refuses.

use viewsync_proto::{Delivery, MAX_MESSAGE_BYTES, Phase};
use viewsync_sim::{Disk, Layout, Load, MS, Micros, NEVER, Path, SECOND};

use crate::stage::Stage;

const STEADY: Load = Load { gap: 10 * MS, burst: 1, bytes: 16 };

/// Stops these servers for `stall` and lets them `run`, again and again, for at most five seconds.
/// Returns whether `holds` came true meanwhile.
fn throttle_until(
    stage: &mut Stage,
    servers: &[usize],
    (stall, run): (Micros, Micros),
    mut holds: impl FnMut(&mut Stage) -> bool,
) -> bool {
    let deadline = stage.now() + 5 * SECOND;
    while stage.now() + stall + run <= deadline {
        servers.iter().for_each(|&server| stage.pause(server, false));
        stage.wait(stall);
        servers.iter().for_each(|&server| stage.resume(server));
        stage.wait(run);
        if holds(stage) {
            return true;
        }
    }
    false
}

const THROTTLES: [(Micros, Micros); 3] =
    [(85 * MS, 15 * MS), (150 * MS, 150 * MS), (120 * MS, 880 * MS)];

/// Stalls that the group bears, and that leave every server as patient as it can be.
fn stretch_timeouts(stage: &mut Stage, everyone: &[usize]) {
    for stall in [150, 230, 350, 450, 650, 800].map(|it| it * MS) {
        for &stalled in &everyone[..2] {
            stage.pause(stalled, false);
            everyone.iter().filter(|it| **it != stalled).for_each(|&it| _ = stage.send(it));
            stage.wait(stall);
            stage.resume(stalled);
            stage.wait(SECOND);
        }
    }
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_member_that_is_stalled_again_and_again_still_finds_another_silent() {
    for (throttle, load) in THROTTLES.into_iter().flat_map(|it| [(it, None), (it, Some(STEADY))]) {
        for both in [false, true] {
            let (mut stage, everyone @ [a, b, c]) = Stage::of();
            stretch_timeouts(&mut stage, &everyone);
            stage.set_load(load);
            stage.vanish(c);
            let stalled = if both { vec![a, b] } else { vec![b] };
            let has_view = |stage: &mut Stage| stage.views()[1..] == [[a, b]];
            assert!(
                throttle_until(&mut stage, &stalled, throttle, has_view),
                "no view with {stalled:?} throttled by {throttle:?} under {load:?}"
            );
        }
    }
}

#[test]
fn a_member_that_is_stalled_again_and_again_refuses_sends_once_it_is_cut_off() {
    for throttle in THROTTLES {
        let (mut stage, everyone @ [_, b, _]) = Stage::of();
        stretch_timeouts(&mut stage, &everyone);
        stage.isolate(b);
        let refuses = |stage: &mut Stage| stage.try_send(b, false).is_err();
        assert!(throttle_until(&mut stage, &[b], throttle, refuses), "{throttle:?}");
    }
}

#[test]
fn servers_that_are_stalled_again_and_again_go_around_a_dead_path() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.set_load(Some(STEADY));
    stage.set_paths(&[a], &[b], Path::Cut);
    let is_relayed = |stage: &mut Stage| stage.relay_between(a, b) == Some(c);
    assert!(throttle_until(&mut stage, &[a, b], (160 * MS, 20 * MS), is_relayed));
}

#[test]
fn a_long_shared_stall_is_excused_though_short_ones_came_just_before_it() {
    let (mut stage, everyone) = Stage::of::<3>();
    stage.set_load(Some(STEADY));
    for stall in [160 * MS, 160 * MS, 60 * SECOND, 160 * MS].repeat(5) {
        everyone.into_iter().for_each(|server| stage.pause(server, false));
        stage.wait(stall);
        everyone.into_iter().for_each(|server| stage.resume(server));
        stage.wait(3 * MS / 2);
    }
    stage.wait(SECOND);
    assert_eq!((stage.views().len(), stage.count("lost touch with members")), (1, 0));
}

/// The two that are returned are a majority of the next view, and all who held its cut have restarted.
fn with_a_cut_that_nobody_holds() -> (Stage, [usize; 2], usize) {
    let (mut stage, everyone @ [a, b, c, d, e]) =
        Stage::with_wiring(|wiring| wiring.buffer_bytes = 64 << 10);
    stage.set_paths(&everyone, &[b, c], Path::Slow(20 * MS));
    for _ in 0..100 {
        _ = stage.send_bytes(a, 60 << 10, false);
        stage.wait(3 * MS);
    }
    [d, e].into_iter().for_each(|server| stage.leave(server, 0));
    stage.until_anyone("decided");
    stage.wait(200 * MS);
    [a, d, e].into_iter().for_each(|server| stage.restart(server, Disk::LostSave));
    stage.heal();
    stage.wait(SECOND);
    assert_eq!(stage.epochs(), 1, "the two are waited for");
    (stage, [b, c], a)
}

#[test]
fn installers_that_are_stalled_again_and_again_give_up_a_cut_that_nobody_holds() {
    for throttle in THROTTLES {
        let (mut stage, installers, _) = with_a_cut_that_nobody_holds();
        let has_recovered = |stage: &mut Stage| stage.epochs() == 2;
        assert!(throttle_until(&mut stage, &installers, throttle, has_recovered), "{throttle:?}");
    }
}

#[test]
fn installers_whose_connections_come_and_go_give_up_a_cut_that_nobody_holds() {
    let (mut stage, installers, other) = with_a_cut_that_nobody_holds();
    for _ in 0..4 {
        installers.into_iter().for_each(|server| stage.reset(server, other));
        stage.wait(SECOND);
    }
    assert_eq!(stage.epochs(), 2);
}

#[test]
fn a_learner_that_is_stalled_again_and_again_gives_up_a_donor_that_has_left() {
    for throttle in THROTTLES {
        // The second group keeps the link to the donor alive.
        let mut layout = Layout::plain(4, Delivery::OnReceipt);
        layout.groups.push((vec![0, 1, 2, 3], Delivery::OnReceipt));
        let (mut stage, [.., learner]) = Stage::from::<4>(layout);
        stage.restart(learner, Disk::Kept);
        stage.leave(learner, 0);
        stage.wait(2 * SECOND);
        stage.join(learner, 0);
        let donor = stage.until_anyone("began to feed a learner");
        stage.abandon(donor, 0);
        let feeds = stage.count("began to feed a learner");
        let has_another = |stage: &mut Stage| stage.count("began to feed a learner") > feeds;
        assert!(throttle_until(&mut stage, &[learner], throttle, has_another), "{throttle:?}");
    }
}

/// Every application takes this long over a message, and is idle for two fifths of the time.
fn at_work(pace: Micros) -> (Stage, [usize; 3]) {
    let (mut stage, everyone) = Stage::of();
    everyone.into_iter().for_each(|server| stage.set_pace(server, 0, pace));
    (stage, everyone)
}

fn send_every(stage: &mut Stage, sender: usize, gap: Micros, span: Micros) {
    for _ in 0..span / gap {
        stage.send(sender);
        stage.wait(gap);
    }
}

#[test]
fn a_hung_application_is_evicted_though_the_others_take_a_while_over_each_message() {
    for pace in [40, 60, 150, 300].map(|it| it * MS) {
        let (mut stage, [a, b, c]) = at_work(pace);
        send_every(&mut stage, a, pace * 5 / 3, 10 * SECOND);
        assert_eq!(stage.views().len(), 1);
        stage.set_pace(c, 0, NEVER);
        send_every(&mut stage, a, pace * 5 / 3, 5 * SECOND);
        assert_eq!(
            stage.status(a, 0).unwrap().view.map(|it| stage.servers_of(&it)),
            Some(vec![a, b])
        );
    }
}

#[test]
fn a_hung_application_is_evicted_though_the_other_servers_are_throttled() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.set_load(Some(STEADY));
    stage.set_pace(c, 0, NEVER);
    let has_view = |stage: &mut Stage| stage.views()[1..] == [[a, b]];
    assert!(throttle_until(&mut stage, &[a, b], THROTTLES[0], has_view));
}

/// Those that hardly run say that they lag, so the group seems overloaded. But their applications do move.
#[test]
fn a_hung_application_is_evicted_though_the_other_servers_hardly_run() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.set_load(Some(STEADY));
    let throttle = (140 * MS, 20 * MS);
    assert!(!throttle_until(&mut stage, &[a, b], throttle, |stage| stage.views().len() > 1));
    stage.set_pace(c, 0, NEVER);
    let has_view = |stage: &mut Stage| stage.views()[1..] == [[a, b]];
    assert!(throttle_until(&mut stage, &[a, b], throttle, has_view), "the hung application stays");
}

/// Each crash comes just before the hung application has had its two seconds.
#[test]
fn a_hung_application_is_evicted_though_the_view_keeps_changing() {
    let (mut stage, everyone @ [a, _, _, hung, ..]) = Stage::of::<7>();
    everyone.into_iter().for_each(|server| stage.set_pace(server, 0, 60 * MS));
    send_every(&mut stage, a, 100 * MS, SECOND);
    stage.set_pace(hung, 0, NEVER);
    for crashed in &everyone[5..] {
        send_every(&mut stage, a, 100 * MS, 2 * SECOND);
        stage.crash(*crashed);
    }
    send_every(&mut stage, a, 100 * MS, SECOND);
    assert!(!stage.views().last().unwrap().contains(&hung), "the hung application stays");
}

#[test]
fn a_hang_that_has_ended_is_not_held_against_a_member_in_the_next_view() {
    let (mut stage, everyone @ [a, b, .., crashed]) = Stage::of::<5>();
    everyone.into_iter().for_each(|server| stage.set_pace(server, 0, 60 * MS));
    send_every(&mut stage, a, 200 * MS, SECOND);
    for is_first in [true, false] {
        stage.set_pace(b, 0, NEVER);
        send_every(&mut stage, a, 100 * MS, 2 * SECOND);
        if is_first {
            stage.crash(crashed);
            stage.until_it(b, "installed a view");
        }
        stage.set_pace(b, 0, 0);
        send_every(&mut stage, a, 100 * MS, 200 * MS);
    }
    assert!(stage.views().iter().all(|view| view.contains(&b)));
}

#[test]
fn a_member_that_can_bear_its_load_keeps_its_place_though_the_others_are_quicker() {
    for burst in [1, 30] {
        let (mut stage, [a, _, c]) = at_work(60 * MS);
        stage.set_pace(c, 0, 66 * MS);
        for _ in 0..300 / burst {
            (0..burst).for_each(|_| _ = stage.send(a));
            stage.wait(burst * 67 * MS);
        }
        assert_eq!(stage.views().len(), 1, "in bursts of {burst}");
    }
}

#[test]
fn applications_that_hang_together_and_recover_one_by_one_keep_their_places() {
    let (mut stage, everyone @ [a, ..]) = at_work(NEVER);
    send_every(&mut stage, a, SECOND, 10 * SECOND);
    for server in everyone {
        stage.set_pace(server, 0, MS);
        stage.wait(150 * MS);
    }
    stage.send_until_stable(a);
    assert_eq!(stage.views().len(), 1);
}

/// The first three servers are one group. The first two and the fourth are another.
fn overlapping() -> (Stage, [usize; 4]) {
    let mut layout = Layout::plain(4, Delivery::OnReceipt);
    layout.groups[0].0 = vec![0, 1, 2];
    layout.groups.push((vec![0, 1, 3], Delivery::OnReceipt));
    (Stage::from::<3>(layout).0, [0, 1, 2, 3])
}

fn is_whole(stage: &Stage, group: usize) -> bool {
    stage.latest_view(group).is_some_and(|view| view.members.len() == 3)
}

#[test]
fn a_majority_that_is_joined_by_an_outsider_turns_to_a_relay_on_its_roster() {
    for away in [100 * MS, SECOND, 20 * SECOND] {
        let (mut stage, [a, b, c, outsider]) = overlapping();
        stage.set_load(Some(STEADY));
        stage.set_paths(&[a], &[b], Path::Cut);
        stage.wait(SECOND);
        stage.crash(c);
        stage.until(|stage| stage.relay_between(a, b) == Some(outsider));
        stage.wait(away);
        stage.start(c, Disk::Kept);
        stage.wait(2 * SECOND);
        stage.until_view_of(&[a, b, c]);
        stage.send_until_stable(a);
    }
}

#[track_caller]
fn assert_keeps_serving(stage: &mut Stage, servers: &[usize]) {
    stage.wait(5 * SECOND);
    stage.until_view_of(servers);
    for _ in 0..2_000 {
        for &server in servers {
            assert_eq!(stage.status(server, 0).unwrap().phase, Phase::Primary);
        }
        stage.wait(10 * MS);
    }
    stage.send_until_stable(servers[0]);
}

#[test]
fn a_majority_keeps_a_slow_link_although_an_outsider_could_relay() {
    for (delay, is_cut) in [20, 50, 120, 240].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut stage, [a, b, c, _]) = overlapping();
        stage.set_load(Some(STEADY));
        stage.crash(c);
        stage.until_view_of(&[a, b]);
        if is_cut {
            stage.set_paths(&[a], &[b], Path::Cut);
            stage.wait(300 * MS);
        }
        stage.set_paths(&[a], &[b], Path::Slow(delay * MS));
        assert_keeps_serving(&mut stage, &[a, b]);
    }
}

#[test]
fn a_member_with_slow_links_keeps_its_place_although_an_outsider_could_relay() {
    let mut layout = Layout::plain(4, Delivery::OnReceipt);
    layout.groups.push(layout.groups[0].clone());
    layout.groups[0].0 = vec![0, 1, 2];
    let (mut stage, [a, b, c]) = Stage::from(layout);
    stage.set_load(Some(STEADY));
    stage.set_paths(&[a], &[b, c], Path::Slow(50 * MS));
    assert_keeps_serving(&mut stage, &[a, b, c]);
    stage.set_paths(&[b], &[c], Path::Slow(50 * MS));
    assert_keeps_serving(&mut stage, &[a, b, c]);
}

/// The other's latest answer is fresh, and it is no longer reached through an outsider, nor at all.
#[test]
fn losing_an_outsiders_relay_ends_no_minority() {
    let (mut stage, [a, b, c, outsider]) = overlapping();
    stage.crash(c);
    stage.set_paths(&[a], &[b], Path::Cut);
    stage.until(|stage| stage.relay_between(a, b) == Some(outsider));
    stage.wait(2 * SECOND);
    stage.crash(outsider);
    for _ in 0..1_000 {
        assert_eq!(stage.status(a, 0).unwrap().phase, Phase::Minority);
        stage.wait(MS);
    }
}

/// It is asked again before each of its pongs has come.
#[test]
fn a_distant_server_of_the_roster_still_offers_to_relay() {
    let (mut stage, [a, b, c, outsider]) = overlapping();
    stage.crash(c);
    stage.set_paths(&[a], &[b], Path::Cut);
    stage.until(|stage| stage.relay_between(a, b) == Some(outsider));
    stage.wait(2 * SECOND);
    stage.set_paths(&[c], &[a, b], Path::Slow(150 * MS));
    stage.start(c, Disk::Kept);
    stage.until(|stage| stage.relay_between(a, b) == Some(c));
}

#[test]
fn two_groups_that_need_different_relays_for_one_pair_both_become_whole() {
    let (mut stage, [a, b, c, d]) = overlapping();
    [c, d].into_iter().for_each(|server| stage.crash(server));
    stage.until(|stage| !is_whole(stage, 0) && !is_whole(stage, 1));
    stage.set_paths(&[a], &[b], Path::Cut);
    stage.wait(2 * SECOND);
    [c, d].into_iter().for_each(|server| stage.start(server, Disk::Kept));
    stage.until(|stage| is_whole(stage, 0) && is_whole(stage, 1));

    stage.wait(2 * SECOND);
    let splices = stage.count("began to relay a connection");
    stage.wait(10 * SECOND);
    assert_eq!(stage.count("began to relay a connection"), splices, "the relay came and went");
}

#[test]
fn the_dead_are_dropped_though_more_are_cut_off_than_the_view_can_spare() {
    for turn in 0..6 {
        let (mut stage, ranks) = Stage::of::<6>();
        let [a, b, c, d, e, f] = std::array::from_fn(|it| ranks[(it + turn) % 6]);
        stage.set_load(Some(STEADY));
        stage.set_paths(&[a, b], &[d, e, f], Path::Cut);
        stage.set_paths(&[c], &[e, f], Path::Cut);
        stage.wait(5 * SECOND);
        assert_eq!(stage.views().len(), 1, "a flush would mend nothing");
        stage.crash(f);
        stage.send_until_stable(c);
    }
}

#[test]
fn the_dead_are_dropped_from_a_ring_in_which_every_member_is_cut_off() {
    let (mut stage, ranks) = Stage::of::<7>();
    stage.set_load(Some(STEADY));
    for (one, step) in (0..7).flat_map(|it| [(it, 2), (it, 3)]) {
        stage.set_paths(&[ranks[one]], &[ranks[(one + step) % 7]], Path::Cut);
    }
    stage.wait(5 * SECOND);
    stage.crash(ranks[0]);
    stage.send_until_stable(ranks[3]);
    assert!(stage.views().len() > 1);
}

fn assert_a_member_that_loses_large_packets_goes<const N: usize>() {
    for (inward, outward) in [(true, true), (true, false), (false, true)] {
        for victim in [0, N - 1] {
            let (mut stage, ranks) = Stage::of::<N>();
            let (victim, healthy) = (ranks[victim], ranks[1]);
            for other in ranks {
                stage.set_path(other, victim, if inward { Path::Narrow } else { Path::Open });
                stage.set_path(victim, other, if outward { Path::Narrow } else { Path::Open });
            }
            stage.send_bytes(if inward { healthy } else { victim }, 20_000, false).unwrap();
            let message = stage.send(healthy);
            let rest: Vec<_> = ranks.into_iter().filter(|&it| it != victim).collect();
            stage.until(|stage| stage.views().len() > 1 && stage.is_stable(message));
            assert_eq!(stage.views()[1], rest);
        }
    }
}

#[test]
fn a_member_that_answers_questions_but_passes_no_data_is_evicted() {
    assert_a_member_that_loses_large_packets_goes::<3>();
    assert_a_member_that_loses_large_packets_goes::<12>();
    assert_a_member_that_loses_large_packets_goes::<20>();
}

/// Each such stall may have been shared by the blamed member, and so only part of it counts.
#[test]
fn a_member_that_passes_no_data_is_evicted_though_the_others_often_stall_for_long() {
    let (mut stage, ranks @ [_, sender, .., victim]) = Stage::of::<12>();
    stage.set_paths(&[victim], &ranks, Path::Narrow);
    let message = stage.send_bytes(sender, 20_000, false).unwrap();
    let is_stable = |stage: &mut Stage| stage.is_stable(message);
    let has_gone_on = throttle_until(&mut stage, &ranks[..11], (350 * MS, 650 * MS), is_stable);
    assert!(has_gone_on, "no send becomes stable");
}

/// The one that runs blames itself in each stall, and its complaints are the first that the others read.
#[test]
fn a_sender_keeps_its_place_though_all_the_others_often_stall_for_long() {
    let (mut stage, [a, b, _]) = Stage::of();
    stage.set_load(Some(STEADY));
    for _ in 0..10 {
        let has_evicted = |stage: &mut Stage| stage.views().len() > 1;
        assert!(!throttle_until(&mut stage, &[a, b], (1200 * MS, 300 * MS), has_evicted));
    }
}

/// They say that they lag for as long as they hardly run, so this overload does not pass.
fn is_a_member_that_passes_no_data_evicted(stall: Micros, within: Micros) -> bool {
    let (mut stage, ranks @ [_, sender, .., victim]) = Stage::of::<12>();
    let (others, throttle) = (&ranks[..11], (stall, 30 * MS));
    assert!(!throttle_until(&mut stage, others, throttle, |stage| stage.views().len() > 1));
    stage.set_paths(&[victim], &ranks, Path::Narrow);
    stage.send_bytes(sender, 20_000, false).unwrap();
    let has_view = |stage: &mut Stage| stage.views()[1..] == [others];
    (0..within / (5 * SECOND)).any(|_| throttle_until(&mut stage, others, throttle, has_view))
}

#[test]
fn a_member_that_passes_no_data_is_evicted_in_the_end_though_the_others_hardly_run() {
    assert!(is_a_member_that_passes_no_data_evicted(200 * MS, 15 * SECOND));
}

#[test]
fn a_member_that_passes_no_data_is_evicted_in_time_though_the_others_hardly_run() {
    let is_in_time = is_a_member_that_passes_no_data_evicted(200 * MS, 5 * SECOND);
    assert!(is_in_time, "there is no view in time");
}

#[test]
fn a_member_that_passes_no_data_is_evicted_in_time_beside_stalls_of_half_a_second() {
    let is_in_time = is_a_member_that_passes_no_data_evicted(500 * MS, 5 * SECOND);
    assert!(is_in_time, "there is no view in time");
}

/// Every path carries 320 KB a second, so a chunk takes seconds to reach the members that are farthest.
/// Only whole chunks are acknowledged, so to a sender that looks just like a member that gets nothing.
#[test]
fn a_network_that_is_thin_all_over_costs_nobody_a_place() {
    let (mut stage, ranks @ [_, b, c, ..]) =
        Stage::with_wiring::<12>(|wiring| wiring.buffer_bytes = 16 << 10);
    stage.set_paths(&ranks, &ranks, Path::Slow(50 * MS));
    stage.wait(3 * SECOND);
    for _ in 0..100 {
        [b, c].into_iter().for_each(|it| _ = stage.send_bytes(it, MAX_MESSAGE_BYTES, false));
        stage.wait(200 * MS);
    }
    assert_eq!(stage.views().len(), 1, "healthy members were evicted");
}

/// How long a largest message takes to become stable in a view of twelve, if the paths of these ranks
/// carry 160 KB a second. It gives up after twenty seconds.
fn time_to_stable_over_thin_paths(thin: std::ops::Range<usize>) -> Micros {
    time_to_stable_over::<12>(thin, 8 << 10, 50 * MS)
}

/// The same in any view, if those paths carry so many `bytes` in each `delay`.
fn time_to_stable_over<const N: usize>(
    thin: std::ops::Range<usize>,
    bytes: usize,
    delay: Micros,
) -> Micros {
    let mut layout = Layout::plain(N, Delivery::OnReceipt);
    layout.wiring.buffer_bytes = bytes;
    let (mut stage, ranks) = Stage::from::<N>(layout);
    stage.set_paths(&ranks[thin], &ranks, Path::Slow(delay));
    stage.wait(3 * SECOND);
    let since = stage.now();
    let message = stage.send_bytes(ranks[0], MAX_MESSAGE_BYTES, false).unwrap();
    while !stage.is_stable(message) && stage.now() < since + 20 * SECOND {
        stage.wait(100 * MS);
    }
    stage.now() - since
}

/// At 20 KB a second its frames trickle in for longer than a thin path is an excuse.
#[test]
fn a_member_that_no_frame_ever_finishes_reaching_holds_up_its_group_only_for_a_while() {
    for thin in [1, 11] {
        assert!(time_to_stable_over_thin_paths(thin..thin + 1) < 15 * SECOND);
    }
    assert!(time_to_stable_over::<12>(11..12, 1 << 10, 50 * MS) < 13 * SECOND);
}

/// Two hops would take it 3.3 s.
#[test]
fn a_frame_that_takes_over_a_second_gets_across() {
    assert!(time_to_stable_over_thin_paths(0..12) < 20 * SECOND, "the send is never stable");
}

/// On near paths a connection is replaced before any frame has been seen to trickle.
#[test]
fn a_slow_frame_gets_across_paths_that_are_thinner_or_nearer() {
    assert!(time_to_stable_over::<12>(0..12, 4 << 10, 50 * MS) < 20 * SECOND);
    assert!(time_to_stable_over::<12>(0..12, 1 << 10, 5 * MS) < 20 * SECOND);
}

/// The sender's answers to a majority wait behind the frame, for longer than any timeout.
#[test]
fn a_sender_in_a_small_view_outlasts_its_slow_frame() {
    let took = time_to_stable_over::<5>(0..5, 4 << 10, 50 * MS);
    assert!(took < 20 * SECOND, "the send is never stable");
}

#[test]
fn one_path_that_loses_large_packets_costs_nobody_a_place() {
    let (mut stage, ranks @ [a, ..]) = Stage::of::<12>();
    for other in &ranks[1..] {
        stage.set_paths(&[a], &[*other], Path::Narrow);
        stage.send_bytes(a, 20_000, false).unwrap();
        stage.wait(4 * SECOND);
        stage.heal();
    }
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_majority_that_is_joined_only_by_a_slow_path_goes_on_when_its_relay_dies() {
    let faults: [fn(&mut Stage, usize); 2] =
        [|stage, it| stage.crash(it), |stage, it| stage.vanish(it)];
    // Without a lead, it is their first connection that has become slow.
    let paths = [(120 * MS, 2 * SECOND), (200 * MS, 2 * SECOND), (140 * MS, 0)];
    for (fault, (one_way, lead)) in faults.into_iter().flat_map(|it| paths.map(|path| (it, path))) {
        // The two have many near peers in another group, which say nothing of how far these are.
        let mut layout = Layout::plain(11, Delivery::OnReceipt);
        layout.groups[0].0 = vec![0, 1, 2];
        layout.groups.push((vec![0, 3, 4, 5, 6], Delivery::OnReceipt));
        layout.groups.push((vec![1, 7, 8, 9, 10], Delivery::OnReceipt));
        let (mut stage, [a, b, c]) = (Stage::from::<3>(layout).0, [0, 1, 2]);
        stage.set_load(Some(STEADY));
        stage.set_paths(&[a], &[b], Path::Slow(one_way));
        stage.wait(lead);
        assert_eq!(stage.relay_between(a, b), (lead > 0).then_some(c));
        fault(&mut stage, c);
        stage.until_view_of(&[a, b]);
        stage.wait(2 * SECOND);
        stage.send_until_stable(a);
    }
}

/// That is longer than a ballot is given, or an answer stays fresh, among servers that are near.
#[test]
fn a_majority_that_is_over_half_a_second_apart_goes_on() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.set_load(Some(STEADY));
    stage.set_paths(&[a], &[b], Path::Slow(300 * MS));
    stage.wait(3 * SECOND);
    stage.crash(c);
    stage.until_view_of(&[a, b]);
}

fn time_to_a_view_of_two_that_are_a_second_apart() -> Micros {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.set_load(Some(STEADY));
    stage.set_paths(&[a], &[b], Path::Slow(500 * MS));
    stage.wait(3 * SECOND);
    stage.vanish(c);
    let since = stage.now();
    while stage.views().len() == 1 && stage.now() < since + 20 * SECOND {
        stage.wait(10 * MS);
    }
    let took = stage.now() - since;
    stage.wait(2 * SECOND);
    stage.send_until_stable(a);
    took
}

#[test]
fn a_majority_that_is_a_second_apart_goes_on_in_the_end() {
    assert!(time_to_a_view_of_two_that_are_a_second_apart() < 10 * SECOND);
}

/// A new connection, the answers and the ballot take six round trips between them.
#[test]
#[should_panic(expected = "there is no view in time")]
// known issue: Distant survivors delay a view
fn known_issue_a_majority_that_is_a_second_apart_has_a_view_in_time() {
    let took = time_to_a_view_of_two_that_are_a_second_apart();
    assert!(took <= 5 * SECOND, "there is no view in time");
}

fn assert_no_storm_of_views_between_two_sites(one_way: Micros) {
    let (mut stage, [a, b, c, d, e]) = Stage::of();
    stage.set_load(Some(STEADY));
    stage.set_paths(&[a, b, c], &[d, e], Path::Slow(one_way));
    stage.wait(40 * SECOND);
    // Each of the two may go once, and come back.
    assert!(stage.views().len() <= 5, "there is a storm of views");
}

#[test]
fn two_sites_that_become_far_apart_set_off_no_storm_of_views() {
    assert_no_storm_of_views_between_two_sites(300 * MS);
}

/// If the flush dropped it, it would cause the next by coming back.
#[test]
fn a_flush_keeps_a_distant_member_and_is_in_time_all_the_same() {
    for (one_way, crashes) in [(300 * MS, true), (450 * MS, false)] {
        let mut stage = Stage::boot(Layout::plain(5, Delivery::OnReceipt));
        stage.until_view_of(&[0, 1, 2, 3, 4]);
        let ranks = stage.servers_of(&stage.view());
        stage.set_load(Some(STEADY));
        stage.set_paths(&ranks[4..], &ranks, Path::Slow(one_way));
        stage.wait(3 * SECOND);
        assert_eq!(stage.views().last(), Some(&ranks));
        let before = stage.views().len();
        if crashes {
            stage.crash(ranks[3])
        } else {
            stage.leave_without_waiting(ranks[3], 0)
        }
        stage.until(|stage| stage.views().len() > before);
        assert_eq!(stage.views()[before], [0, 1, 2, 4].map(|it| ranks[it]), "{one_way} µs away");
    }
}

#[test]
fn two_sites_that_become_over_a_second_apart_set_off_no_storm_of_views() {
    // Any one distance may escape by chance.
    (0..12).for_each(|it| assert_no_storm_of_views_between_two_sites(600 * MS + it * 100));
}

/// The last `distant` of five servers are `one_way` from the others before any connection opens.
fn on_two_sites_for_a_minute(distant: usize, one_way: Micros) -> Stage {
    let mut stage = Stage::boot(Layout::plain(5, Delivery::OnReceipt));
    let (near, far) = [0, 1, 2, 3, 4].split_at(5 - distant);
    stage.set_paths(near, far, Path::Slow(one_way));
    stage.set_load(Some(STEADY));
    stage.wait(60 * SECOND);
    stage
}

fn assert_distant_members_keep_their_places(distant: usize, one_way: Micros) {
    let views = on_two_sites_for_a_minute(distant, one_way).views();
    assert!(views.len() <= 5, "there is a storm of views, with {distant} at {one_way} µs");
    assert_eq!(views.last().map(Vec::len), Some(5));
}

#[test]
fn members_that_are_distant_from_the_start_keep_their_places() {
    for one_way in [110, 150, 260, 370] {
        (1..=2).for_each(|distant| assert_distant_members_keep_their_places(distant, one_way * MS));
    }
}

/// The others have grown more patient on their account, and the view starts at their pace.
#[test]
fn a_failure_beside_distant_members_is_got_over_within_five_seconds() {
    for (distant, one_way) in [1, 2].into_iter().flat_map(|it| [110, 240, 370].map(|ms| (it, ms))) {
        for (victim, crashes) in [(0, true), (0, false), (4, true), (4, false)] {
            let mut stage = on_two_sites_for_a_minute(distant, one_way * MS);
            let failed_at = stage.now();
            if crashes {
                stage.crash(victim)
            } else {
                stage.isolate(victim)
            }
            stage.until(|stage| stage.views().last().is_some_and(|it| !it.contains(&victim)));
            let took = stage.now() - failed_at;
            assert!(took <= 5 * SECOND, "{took} µs, with {distant} at {one_way} ms");
        }
    }
}

#[test]
fn a_member_that_is_very_distant_from_the_start_keeps_its_place() {
    assert_distant_members_keep_their_places(1, 400 * MS);
}

#[test]
fn a_group_starts_though_one_server_is_a_second_away() {
    let views = on_two_sites_for_a_minute(1, 500 * MS).views();
    assert!(!views.is_empty(), "the group has not started");
}

/// A view of two can evict neither, so only a third member ends the wait.
#[test]
fn a_learner_turns_from_a_hung_donor_that_cannot_be_evicted() {
    for load in [None, Some(STEADY)] {
        let (mut stage, [a, b, c]) = Stage::of();
        stage.set_load(load);
        stage.crash(c);
        stage.until_view_of(&[a, b]);
        stage.wait(SECOND);
        let ranks = stage.servers_of(&stage.view());
        stage.set_pace(ranks[1], 0, NEVER);
        stage.start(c, Disk::Kept);
        stage.until_it(ranks[1], "began to feed a learner");
        stage.until(|stage| stage.number_at(c).is_some());
        stage.send(c);
        stage.until_view_of(&[ranks[0], c]);
    }
}

#[test]
fn a_path_that_fails_just_before_a_flush_costs_nobody_a_place() {
    for (bad, is_patient) in
        [Path::Rejecting, Path::Cut].map(|it| [(it, false), (it, true)]).concat()
    {
        let (mut stage, everyone @ [coordinator, b, c, healthy, victim]) = Stage::of();
        if is_patient {
            stretch_timeouts(&mut stage, &[b, c, coordinator, healthy, victim]);
        }
        stage.crash(victim);
        stage.until_it(coordinator, "began a ballot");
        stage.set_paths(&[coordinator], &[healthy], bad);
        if bad == Path::Rejecting {
            stage.set_path(healthy, coordinator, Path::Open);
            stage.sever(healthy, coordinator);
        }
        stage.wait(3 * SECOND);
        assert_eq!(stage.views()[1..], [&everyone[..4]], "{bad:?}, patient: {is_patient}");
    }
}

/// Five servers are all `one_way` apart, and the path between the two oldest drops their large sends.
/// The youngest leaves or joins every two or three seconds.
fn change_views_beside_a_narrow_path(one_way: Micros, changes: u64) -> (Stage, [usize; 2]) {
    let mut layout = Layout::plain(5, Delivery::OnReceipt);
    layout.wiring.latency = one_way;
    let (mut stage, [a, b, .., youngest]) = Stage::from::<5>(layout);
    stage.set_paths(&[a], &[b], Path::Narrow);
    for change in 0..changes {
        for _ in 0..40 + change % 17 {
            [a, b].into_iter().for_each(|it| _ = stage.send_bytes(it, 3000, false));
            stage.wait(50 * MS + change * 7);
        }
        if change % 2 == 0 {
            stage.leave_without_waiting(youngest, 0);
        } else {
            stage.restart(youngest, Disk::Kept);
            if stage.app(youngest, 0).is_none() {
                stage.join(youngest, 0);
            }
        }
    }
    (stage, [a, b])
}

fn assert_a_narrow_path_costs_nobody_a_place(one_way: Micros, changes: u64) {
    let (stage, pair) = change_views_beside_a_narrow_path(one_way, changes);
    let views = stage.views();
    let have_stayed = views.iter().all(|view| pair.iter().all(|it| view.contains(it)));
    assert!(have_stayed, "a healthy member was dropped, {one_way} µs from the others");
    assert!(views.len() as u64 >= changes, "there were only {} views", views.len());
}

#[test]
fn a_path_that_loses_large_packets_is_not_returned_to_until_it_is_mended() {
    let (mut stage, [a, b]) = change_views_beside_a_narrow_path(30 * MS, 30);
    assert_eq!(stage.count("returned to the direct path"), 0);
    stage.until(|stage| stage.relay_between(a, b).is_some());
    stage.heal();
    stage.wait(2 * SECOND);
    assert_eq!(stage.relay_between(a, b), None);
}

#[test]
fn a_path_that_loses_large_packets_costs_nobody_a_place_at_a_flush() {
    for one_way in [30, 40, 50] {
        assert_a_narrow_path_costs_nobody_a_place(one_way * MS, 200);
    }
}

#[test]
fn a_path_that_loses_large_packets_between_regions_costs_nobody_a_place_at_a_flush() {
    for one_way in [100, 80, 60] {
        assert_a_narrow_path_costs_nobody_a_place(one_way * MS, 300);
    }
}

/// Both of the sender's connections clog at once, and it must reach the slow path before it is evicted.
#[test]
fn a_relay_that_loses_large_packets_is_given_up_for_a_slow_path() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.set_paths(&[a], &[b], Path::Slow(80 * MS));
    stage.chatter(&[a], SECOND);
    stage.set_paths(&[c], &[a, b], Path::Narrow);
    let message = stage.send_bytes(a, 20_000, false).unwrap();
    stage.wait(5 * SECOND);
    assert!(stage.has(b, message), "the slow path is not used");
}

/// Only the last member has a quick path to the second, and `later` it begins to lose large packets.
/// Returns whether eight large sends each arrive within five seconds, and their sender keeps its place.
fn do_large_sends_go_on<const N: usize>(one_way: Micros, later: Micros) -> bool {
    do_large_sends_go_on_beside::<N>(1, one_way, later)
}

/// The same with so many such `relays`.
fn do_large_sends_go_on_beside<const N: usize>(
    relays: usize,
    one_way: Micros,
    later: Micros,
) -> bool {
    let (mut stage, ranks) = Stage::of::<N>();
    let (a, b, (healthy, narrow)) = (ranks[0], ranks[1], ranks.split_at(N - relays));
    stage.set_paths(&[b], healthy, Path::Slow(one_way));
    stage.chatter(&[a], SECOND + later);
    assert!(stage.relay_between(a, b).is_some_and(|it| narrow.contains(&it)));
    stage.set_paths(narrow, &ranks, Path::Narrow);
    (0..8).all(|_| {
        let message = stage.send_bytes(a, 20_000, false);
        stage.wait(5 * SECOND);
        message.is_ok_and(|it| stage.has(b, it)) && stage.views().iter().all(|it| it.contains(&a))
    })
}

/// Whichever member relays, and whether or not it is a neighbour of the two, large sends go on.
#[test]
fn large_sends_go_on_beside_a_relay_that_loses_them() {
    let near = [50, 80].into_iter().flat_map(|it| [(it, 0), (it, 70), (it, 210)]);
    for (one_way, later) in near.chain([(150, 0), (150, 42), (150, 63)]) {
        let plays =
            [do_large_sends_go_on::<3>, do_large_sends_go_on::<5>, do_large_sends_go_on::<12>];
        let go_on = plays.map(|play| play(one_way * MS, later * MS));
        assert_eq!(
            go_on, [true; 3],
            "in views of 3, 5 and 12, {one_way} ms apart, {later} ms later"
        );
    }
}

/// The distant member's dial through the relay is taken, but the answer is stuck behind a large send.
#[test]
fn a_relay_that_swallows_the_answer_to_a_hello_is_avoided_too() {
    for later in [238, 378, 553] {
        assert!(do_large_sends_go_on::<12>(150 * MS, later * MS), "{later} ms later");
    }
}

/// Fewer than one moment in a hundred is awkward.
#[test]
fn a_larger_view_bears_a_relay_that_loses_large_packets_between_regions() {
    for later in (136..1000).map(|it| it * 7 * MS) {
        let go_on = do_large_sends_go_on::<5>(150 * MS, later);
        assert!(go_on, "a healthy sender was held up or evicted");
    }
}

#[test]
fn a_view_of_three_bears_a_relay_that_loses_large_packets_between_continents() {
    for later in (0..30).map(|it| it * 7 * MS) {
        let go_on = do_large_sends_go_on::<3>(200 * MS, later);
        assert!(go_on, "a healthy sender was held up or evicted");
    }
}

#[test]
fn large_sends_go_on_beside_two_relays_that_lose_them() {
    for later in (0..30).map(|it| it * 7 * MS) {
        let go_on = do_large_sends_go_on_beside::<5>(2, 150 * MS, later);
        assert!(go_on, "a healthy sender was held up or evicted");
    }
}

/// The flush that drops the relay begins before the slow path has connected.
#[test]
fn a_flush_waits_for_a_member_whose_relay_has_just_failed() {
    for later in (0..5).map(|it| it * 61 * MS) {
        let (mut stage, ranks @ [.., far, relay]) = Stage::of::<5>();
        stage.set_load(Some(STEADY));
        stage.set_paths(&[far], &ranks[..3], Path::Slow(100 * MS));
        stage.wait(2 * SECOND + later);
        stage.crash(relay);
        stage.until(|stage| stage.views().len() > 1);
        assert_eq!(stage.views()[1], ranks[..4], "{later} µs later");
    }
}

/// Nothing refuses a dial, so the relay is given up only for its silence.
#[test]
fn a_flush_waits_for_a_more_distant_member_whose_relay_has_just_vanished() {
    for later in (0..5).map(|it| it * 61 * MS) {
        let (mut stage, ranks @ [.., far, relay]) = Stage::of::<5>();
        stage.set_load(Some(STEADY));
        stage.set_paths(&[far], &ranks[..3], Path::Slow(150 * MS));
        stage.wait(2 * SECOND + later);
        stage.vanish(relay);
        stage.until(|stage| stage.views().len() > 1);
        assert_eq!(stage.views()[1], ranks[..4], "{later} µs later");
    }
}

/// The simulator has no TLS, so 600 ms here are like 400 between real servers.
#[test]
fn a_flush_waits_for_a_member_on_another_continent_whose_relay_has_just_failed() {
    for (one_way, later) in (0..20).flat_map(|it| [250, 300].map(|ms| (ms * MS, it * 61 * MS))) {
        let (mut stage, ranks @ [.., far, relay]) = Stage::of::<5>();
        stage.set_load(Some(STEADY));
        stage.set_paths(&[far], &ranks[..3], Path::Slow(one_way));
        stage.wait(2 * SECOND + later);
        stage.crash(relay);
        stage.until(|stage| stage.views().len() > 1);
        assert_eq!(stage.views()[1], ranks[..4], "the distant member was dropped");
    }
}

#[test]
fn a_relay_that_has_failed_once_is_soon_taken_again() {
    let mut layout = Layout::plain(3, Delivery::OnReceipt);
    layout.timeouts = vec![SECOND];
    let (mut stage, [a, b, c]) = Stage::from(layout);
    stage.set_load(Some(STEADY));
    stage.set_paths(&[a], &[b], Path::Slow(150 * MS));
    stage.until(|stage| stage.relay_between(a, b) == Some(c));
    stage.wait(SECOND);
    stage.pause(c, false);
    stage.until_anyone("returned to the direct path");
    stage.resume(c);
    stage.wait(3 * SECOND / 2);
    assert_eq!(stage.relay_between(a, b), Some(c));
}

#[test]
fn a_path_that_fails_at_a_flush_is_gone_around_through_a_relay_that_has_failed() {
    let (mut stage, [a, b, relay, d, victim]) = Stage::of();
    stage.set_load(Some(STEADY));
    stage.set_paths(&[b], &[a, d, victim], Path::Cut);
    stage.until(|stage| stage.relay_between(a, b) == Some(relay));
    stage.wait(SECOND);
    stage.pause(relay, false);
    stage.chatter(&[a, b], 150 * MS);
    stage.heal();
    stage.until(|stage| stage.relay_between(a, b).is_none());
    stage.resume(relay);
    stage.wait(1050 * MS);
    stage.crash(victim);
    stage.until_it(a, "began a ballot");
    stage.set_paths(&[b], &[a, d], Path::Cut);
    stage.until(|stage| stage.views().len() > 1);
    assert_eq!(stage.views()[1], [a, b, relay, d]);
}

/// Only a frame that the way round has failed too is let finish on such a path.
#[test]
fn one_thin_path_is_gone_around_however_busy_it_is() {
    let (mut stage, [a, b, _]) = Stage::with_wiring(|wiring| wiring.buffer_bytes = 16 << 10);
    stage.set_paths(&[a], &[b], Path::Slow(100 * MS));
    for _ in 0..100 {
        let (since, message) =
            (stage.now(), stage.send_bytes(a, MAX_MESSAGE_BYTES, false).unwrap());
        stage.until(|stage| stage.is_stable(message));
        assert!(stage.now() - since < SECOND / 2, "it took {} µs", stage.now() - since);
    }
    assert_eq!(stage.views().len(), 1);
}

/// A large send clogs the relay each time that it is taken, and the sender must then be heard on the slow path.
#[test]
fn large_sends_go_on_whenever_a_relay_begins_to_lose_them() {
    for later in 0..40 {
        let (mut stage, ranks @ [a, b, narrow]) = Stage::of();
        stage.set_paths(&[a], &[b], Path::Slow(150 * MS));
        stage.chatter(&[a], SECOND + later * 7 * MS);
        stage.set_paths(&[narrow], &ranks, Path::Narrow);
        for _ in 0..8 {
            let message = stage.send_bytes(a, 20_000, false);
            stage.wait(5 * SECOND);
            let has_arrived = message.is_ok_and(|it| stage.has(b, it));
            let has_stayed = stage.views().iter().all(|it| it.contains(&a));
            assert!(has_arrived && has_stayed, "a healthy sender was held up or evicted");
        }
    }
}

/// Congestion leaves every server so patient that no answer on these paths is ever overdue.
#[test]
fn slow_paths_are_gone_around_just_after_the_whole_network_was_slow() {
    for (congestion, delay) in [20, 60, 140].into_iter().flat_map(|it| [(it, 250), (it, 330)]) {
        let (mut stage, ranks @ [root, b, c, d, ..]) = Stage::of::<12>();
        stage.set_load(Some(STEADY));
        stage.set_paths(&ranks, &ranks, Path::Slow(congestion * MS));
        stage.wait(2 * SECOND);
        stage.heal();
        [b, c, d].into_iter().for_each(|it| stage.set_path(root, it, Path::Slow(delay * MS)));
        stage.wait(3 * SECOND);
        let slowest = ranks.map(|sender| stage.time_to_stable(sender)).into_iter().max().unwrap();
        let relays = [b, c, d].map(|it| stage.relay_between(root, it));
        assert!(
            slowest < delay * MS && relays.iter().all(Option::is_some),
            "{delay} ms after {congestion} ms: stable in {slowest} µs, through {relays:?}"
        );
        assert_eq!(stage.views().len(), 1);
    }
}

/// Every pong from the other site stands out, and yet no way round is any quicker.
#[test]
fn two_sites_that_are_far_apart_do_not_relay_for_each_other() {
    for one_way in [60, 120, 180].map(|it| it * MS) {
        let (mut stage, ranks) = Stage::of::<12>();
        stage.set_load(Some(Load { gap: 20 * MS, ..STEADY }));
        for step in 1..=10 {
            stage.set_paths(&ranks[..6], &ranks[6..], Path::Slow(one_way * step / 10));
            stage.wait(500 * MS);
        }
        let dials = stage.dials();
        stage.wait(10 * SECOND);
        assert_eq!((stage.dials() - dials, stage.views().len()), (0, 1), "{one_way} µs apart");
    }
}
