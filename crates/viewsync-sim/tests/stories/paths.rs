//! A path that is dead or slow is gone around, and costs nobody a place.

use viewsync_proto::{Delivery, Why};
use viewsync_sim::{Disk, Layout, Load, MS, Path, SECOND};

use crate::stage::Stage;

const STEADY: Load = Load { gap: 5 * MS, burst: 1, bytes: 16 };

#[test]
fn a_bad_path_is_gone_around_and_is_used_again_once_it_is_mended() {
    for bad in [Path::Cut, Path::Rejecting, Path::Slow(200 * MS), Path::Narrow] {
        for back in [bad, Path::Open] {
            let (mut stage, [a, b, c]) = Stage::backing_off();
            stage.set_path(a, b, bad);
            stage.set_path(b, a, back);
            let began = stage.now();
            stage.send_until_stable(a);
            assert!(stage.now() - began < 150 * MS, "{bad:?} and {back:?}");
            stage.wait(10 * SECOND);
            assert_eq!([stage.relay_between(a, b), stage.relay_between(b, a)], [Some(c); 2]);
            assert!(stage.reached()["began to relay a connection"] <= 2, "it came and went");

            stage.heal();
            stage.wait(3 * SECOND / 2);
            assert_eq!([stage.relay_between(a, b), stage.relay_between(b, a)], [None; 2]);
            stage.send_until_stable(b);
            assert_eq!(stage.views().len(), 1);
        }
    }
}

#[test]
fn slow_paths_hold_up_no_send_once_they_have_been_found() {
    let (mut stage, ranks @ [a, b, c, ..]) = Stage::of::<14>();
    stage.set_load(Some(STEADY));
    stage.set_paths(&[a], &[b, c], Path::Slow(200 * MS));
    stage.wait(2 * SECOND);
    for sender in ranks {
        let began = stage.now();
        stage.send_until_stable(sender);
        assert!(stage.now() - began < 50 * MS);
    }
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_flush_and_a_join_go_around_the_coordinators_dead_paths() {
    let (mut stage, everyone @ [coordinator, b, .., other, last]) = Stage::of::<12>();
    stage.set_paths(&[coordinator], &[other, last], Path::Cut);
    stage.set_paths(&[b], &[last], Path::Cut);
    stage.crash(last);
    stage.until_view_of(&everyone[..11]);
    stage.start(last, Disk::Empty);
    stage.until_view_of(&everyone);
    assert_eq!(stage.views().len(), 3);
}

#[test]
fn a_group_is_recovered_around_a_dead_path() {
    let (mut stage, everyone @ [a, b, _]) = Stage::of();
    everyone.into_iter().for_each(|server| stage.crash(server));
    stage.set_paths(&[a], &[b], Path::Cut);
    let before = stage.view().id;
    everyone.into_iter().for_each(|server| stage.start(server, Disk::Kept));
    stage.until(|stage| stage.view().id != before);
    stage.until_view_of(&everyone);
}

#[test]
fn the_loss_of_a_relay_costs_only_the_relay() {
    let faults: [fn(&mut Stage, usize); 3] = [
        |stage, it| stage.crash(it),
        |stage, it| stage.vanish(it),
        |stage, it| stage.pause(it, false),
    ];
    for fault in faults {
        let (mut stage, everyone @ [a, b, ..]) = Stage::of::<5>();
        stage.set_load(Some(STEADY));
        stage.set_paths(&[a], &[b], Path::Cut);
        stage.wait(SECOND);
        let relay = stage.relay_between(a, b).unwrap();
        fault(&mut stage, relay);
        stage.wait(2 * SECOND);
        let rest: Vec<_> = everyone.into_iter().filter(|&server| server != relay).collect();
        assert_eq!(stage.views()[1..], [rest]);
        assert!(stage.relay_between(a, b).is_some_and(|other| other != relay));
    }
}

#[test]
fn a_firewall_that_was_gone_around_is_not_taken_for_a_crash_when_the_relay_dies() {
    for back in [Path::Open, Path::Rejecting] {
        let (mut stage, everyone @ [coordinator, b, ..]) = Stage::of::<5>();
        stage.set_load(Some(STEADY));
        stage.set_path(coordinator, b, Path::Rejecting);
        stage.set_path(b, coordinator, back);
        stage.wait(3 * SECOND);
        let relay = stage.relay_between(coordinator, b).unwrap();
        stage.crash(relay);
        stage.wait(2 * SECOND);
        let rest: Vec<_> = everyone.into_iter().filter(|&server| server != relay).collect();
        assert_eq!(stage.views()[1..], [rest]);
    }
}

/// As at an address that the server no longer has.
#[test]
fn a_refused_dial_beside_an_open_connection_is_no_crash() {
    let (mut stage, [a, b, paused]) = Stage::backing_off_with(10 * SECOND);
    stage.pause(paused, false);
    [a, b].into_iter().for_each(|it| stage.set_path(it, paused, Path::Rejecting));
    stage.chatter(&[a, b], 100 * MS);
    stage.wait(5 * SECOND);
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_refusal_by_a_relay_does_not_show_that_the_far_end_has_crashed() {
    let (mut stage, [a, b, relay]) = Stage::of();
    stage.set_paths(&[a], &[b], Path::Cut);
    stage.send(a);
    stage.send(b);
    stage.until_anyone("was offered a relay");
    stage.crash(relay);
    stage.wait(SECOND);
    for server in [a, b] {
        let waits = stage.status(server, 0).unwrap().waiting_for;
        let crashed = stage.named(&waits).into_iter().filter(|(_, why)| *why == Why::Crashed);
        assert_eq!(crashed.map(|(server, _)| server).collect::<Vec<_>>(), [relay]);
    }
}

#[test]
fn one_good_path_is_enough_but_a_member_that_needs_two_relays_goes() {
    let (mut stage, everyone @ [a, b, c, near, far]) = Stage::of();
    stage.set_load(Some(STEADY));
    stage.set_paths(&[far], &[a, b, c], Path::Cut);
    stage.wait(3 * SECOND);
    stage.send_until_stable(far);
    assert_eq!(stage.views(), [everyone]);

    stage.set_paths(&[near], &[b, c], Path::Cut);
    stage.until_view_of(&[a, b, c, near]);
    stage.wait(5 * SECOND);
    stage.send_until_stable(near);
    assert_eq!(stage.views().len(), 2);
}

#[test]
fn a_member_that_wakes_is_not_relayed_though_its_pong_comes_just_after_an_offer() {
    let (mut stage, [a, _, paused]) = Stage::of();
    stage.set_path(paused, a, Path::Slow(3 * MS));
    let dials = stage.dials();
    stage.send(a);
    stage.pause(paused, false);
    stage.wait(85 * MS);
    stage.resume(paused);
    stage.wait(SECOND);
    assert_eq!(stage.dials(), dials);
}

#[test]
fn a_group_that_is_spread_over_distant_sites_is_calm() {
    let (mut stage, everyone) = Stage::of::<5>();
    stage.set_paths(&everyone, &everyone, Path::Slow(40 * MS));
    everyone.iter().for_each(|&one| everyone.iter().for_each(|&other| stage.reset(one, other)));
    stage.wait(10 * SECOND);
    let noise = |stage: &Stage| (stage.dials(), stage.reached().get("raised the alarm").copied());
    let before = noise(&stage);
    stage.wait(20 * SECOND);
    assert_eq!((noise(&stage), stage.views().len()), (before, 1));
}

/// The first four servers are one group. The others, in a second group, leave out the fourth.
fn two_groups() -> (Stage, [usize; 4]) {
    let mut layout = Layout::plain(8, Delivery::OnReceipt);
    layout.groups[0].0 = (0..4).collect();
    layout.groups.push(((0..8).filter(|&it| it != 3).collect(), Delivery::OnReceipt));
    let (stage, _) = Stage::from::<4>(layout);
    (stage, [0, 1, 2, 3])
}

#[test]
fn a_server_outside_a_group_does_not_keep_a_member_in_it() {
    let (mut stage, [a, b, c, d]) = two_groups();
    let other_view = stage.status(b, 1).unwrap().view;
    stage.set_paths(&[a], &[b, c, d], Path::Cut);
    stage.until_view_of(&[b, c, d]);
    stage.wait(5 * SECOND);
    assert_eq!(stage.views().len(), 2);
    assert!(stage.try_send(a, false).is_err());
    assert_eq!(stage.status(a, 0).unwrap().waiting_for.len(), 3);
    assert_eq!(stage.status(a, 1).unwrap().view, other_view);
}

/// Every path is gone around here, so nobody finds anybody silent.
#[test]
fn a_member_that_all_the_others_reach_only_through_outsiders_is_dropped() {
    let mut layout = Layout::plain(7, Delivery::OnReceipt);
    layout.groups[0].0 = (0..3).collect();
    layout.groups.push(((0..7).collect(), Delivery::OnReceipt));
    let (mut stage, [a, b, apart]) = Stage::from(layout);
    let other_view = stage.status(a, 1).unwrap().view;
    stage.set_paths(&[apart], &[a, b], Path::Cut);
    stage.until_view_of(&[a, b]);
    assert!([a, b].into_iter().all(|it| stage.relay_between(it, apart).is_some()));
    stage.send_until_stable(a);
    assert_eq!(stage.status(apart, 1).unwrap().view, other_view);
}

#[test]
fn a_relay_is_chosen_that_is_in_every_group_of_the_two_ends() {
    for phase in 0..10 {
        let (mut stage, [a, b, c, _]) = two_groups();
        stage.wait(phase * 31 * MS);
        stage.set_paths(&[a], &[b], Path::Cut);
        stage.send_until_stable(a);
        stage.wait(2 * SECOND);
        assert_eq!(stage.relay_between(a, b), Some(c));
    }
}

#[test]
fn a_dead_path_between_two_hubs_costs_no_view_however_long_it_lasts() {
    for broken_for in [SECOND, 3 * SECOND] {
        let (mut stage, [hub, other, .., last]) = Stage::of::<16>();
        // A short silence has everyone ping everyone, as if each path were in use.
        stage.pause(last, false);
        stage.wait(140 * MS);
        stage.resume(last);
        stage.mute(hub, &[other]);
        stage.send_until_stable(last);
        stage.wait(broken_for);
        stage.heal();
        stage.wait(3 * SECOND);
        assert_eq!(stage.views().len(), 1);
    }
}

#[test]
fn a_last_message_becomes_stable_though_two_paths_stall_and_only_one_recovers() {
    let (mut stage, ranks) = Stage::of::<20>();
    let sender = ranks[19];
    for far in 2..19 {
        stage.send_until_stable(sender);
        stage.mute(ranks[0], &[ranks[1]]);
        stage.mute(sender, &[ranks[far]]);
        let message = stage.send(sender);
        stage.wait(55 * MS);
        stage.unmute(sender, &[ranks[far]]);
        stage.until(|stage| stage.is_stable(message));
        stage.heal();
        stage.wait(2 * SECOND);
    }
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn slow_paths_to_a_few_cost_nobody_a_place_however_soon_they_recover() {
    for slow_for in [400 * MS, 600 * MS, SECOND, 4 * SECOND] {
        let (mut stage, [a, b, c, _, _]) = Stage::of::<5>();
        let slowed_at = stage.now();
        stage.set_paths(&[a], &[b, c], Path::Slow(210 * MS));
        while stage.now() - slowed_at < slow_for {
            stage.send(b);
            stage.wait(5 * MS);
        }
        stage.heal();
        stage.wait(2 * SECOND);
        assert_eq!(stage.views().len(), 1, "slow for {slow_for} µs");
    }
}

#[test]
fn a_slow_path_that_no_stream_uses_costs_nobody_a_place() {
    let (mut stage, [.., sender, a, b]) = Stage::of::<14>();
    stage.set_paths(&[a], &[b], Path::Slow(200 * MS));
    for _ in 0..900 {
        stage.send(sender);
        stage.wait(5 * MS);
    }
    assert_eq!(stage.views().len(), 1);
}

/// The streams find another source within a few round trips, so no chunk is ever overdue.
#[test]
fn a_dead_path_is_found_though_the_streams_have_gone_around_it_unaided() {
    for evict_after in [200 * MS, 10 * SECOND] {
        for (back, phase) in (0..3).flat_map(|it| [(Path::Cut, it), (Path::Open, it)]) {
            let mut layout = Layout::plain(5, Delivery::OnReceipt);
            (layout.wiring.latency, layout.timeouts) = (MS / 10, vec![evict_after]);
            let (mut stage, everyone @ [a, _, c, ..]) = Stage::from::<5>(layout);
            stage.chatter(&everyone, (100 + 37 * phase) * MS);
            stage.set_path(a, c, Path::Cut);
            stage.set_path(c, a, back);
            stage.chatter(&everyone, 2 * SECOND);
            assert!(stage.relay_between(a, c).is_some(), "{evict_after} µs, {back:?}, {phase}");
            assert_eq!(stage.views().len(), 1);
        }
    }
}

/// A group of three among five servers. The path between its first two has only just been mended,
/// and an outsider still relays for them.
fn just_mended(phase: u64) -> (Stage, [usize; 3]) {
    let mut layout = Layout::plain(5, Delivery::OnReceipt);
    layout.groups[0].0 = (0..3).collect();
    layout.groups.push(((0..5).collect(), Delivery::OnReceipt));
    let (mut stage, ranks @ [a, b, c]) = Stage::from(layout);
    stage.set_paths(&[a], &[b], Path::Cut);
    // The third member would be the better relay, so it is kept from offering.
    stage.pause(c, false);
    stage.send(a);
    stage.until(|stage| stage.relay_between(a, b).is_some());
    stage.resume(c);
    stage.wait(2 * SECOND + phase * 53 * MS);
    assert!(stage.relay_between(a, b).is_some_and(|relay| relay != c));
    stage.heal();
    (stage, ranks)
}

#[test]
fn a_relay_that_is_left_over_from_a_mended_path_makes_no_minority() {
    let faults: [fn(&mut Stage, usize); 2] = [|stage, it| stage.crash(it), Stage::isolate];
    for (fault, phase) in (0..10).flat_map(|phase| faults.map(|it| (it, phase))) {
        let (mut stage, [a, b, c]) = just_mended(phase);
        fault(&mut stage, c);
        for _ in 0..100 {
            [a, b].into_iter().for_each(|sender| _ = stage.send(sender));
            stage.wait(10 * MS);
        }
        assert_eq!(stage.views()[1..], [[a, b]]);
    }
}

#[test]
fn a_relay_that_is_left_over_from_a_mended_path_costs_no_place_when_another_path_fails() {
    for phase in 0..20 {
        let (mut stage, everyone @ [a, _, c]) = just_mended(phase);
        stage.set_paths(&[a], &[c], Path::Slow(200 * MS));
        for _ in 0..200 {
            everyone.into_iter().for_each(|sender| _ = stage.send(sender));
            stage.wait(10 * MS);
        }
        assert_eq!(stage.views().len(), 1);
    }
}

/// The timeout is for a member that does not answer. This one does, and its paths are known to be dead.
#[test]
fn a_patient_group_does_not_wait_for_a_member_that_only_outsiders_can_reach() {
    for (back, phase) in (0..12).flat_map(|it| [(Path::Cut, it), (Path::Open, it)]) {
        let mut layout = Layout::plain(5, Delivery::OnReceipt);
        layout.groups[0].0 = (0..3).collect();
        layout.groups.push(((0..5).collect(), Delivery::OnReceipt));
        layout.timeouts = vec![10 * SECOND];
        let (mut stage, ranks) = Stage::from::<3>(layout);
        let [apart, a, b] = [0, 1, 2].map(|it| ranks[(it + phase as usize) % 3]);
        stage.wait(phase * 97 * MS);
        let began = stage.now();
        stage.set_paths(&[apart], &[a, b], back);
        [a, b].into_iter().for_each(|it| stage.mute(it, &[apart]));
        ranks.into_iter().for_each(|sender| _ = stage.send(sender));
        stage.until_view_of(&[a, b]);
        assert!(stage.now() - began < 4 * SECOND);
    }
}

/// A patient server looks for a relay late, so the slow pong arrives while the offer is settling.
#[test]
fn a_slow_path_is_gone_around_however_patient_stalls_have_made_the_servers() {
    let stalls = [150, 230, 350, 450, 650, 750].map(|it| it * MS);
    for (seen, back) in (0..=stalls.len()).flat_map(|it| [(it, 0), (it, 200 * MS)]) {
        let (mut stage, [a, b, c]) = Stage::of();
        for &stall in &stalls[..seen] {
            stage.pause(c, false);
            [a, b].into_iter().for_each(|sender| _ = stage.send(sender));
            stage.wait(stall);
            stage.resume(c);
            stage.wait(2 * SECOND);
        }
        stage.set_load(Some(STEADY));
        stage.set_path(a, b, Path::Slow(400 * MS - back));
        stage.set_path(b, a, Path::Slow(back));
        stage.wait(2 * SECOND);
        assert_eq!(stage.relay_between(a, b), Some(c), "{seen} stalls, {back} µs back");
        assert_eq!(stage.views().len(), 1, "{seen} stalls, {back} µs back");
    }
}

/// The last pong was seconds late, and no prompt one has come since to end that search for a relay.
#[test]
fn a_path_that_dies_just_after_a_long_cut_is_gone_around_as_soon() {
    for phase in 0..100 {
        let (mut stage, everyone @ [a, b, c]) = Stage::backing_off_with(10 * SECOND);
        let talk = |stage: &mut Stage, tenths| {
            for _ in 0..tenths {
                everyone.into_iter().for_each(|sender| _ = stage.send(sender));
                stage.wait(100 * MS);
            }
        };
        stage.wait(phase * 31 * MS);
        stage.mute(a, &[b, c]);
        talk(&mut stage, 40);
        stage.heal();
        talk(&mut stage, 2);
        stage.mute(a, &[b]);
        talk(&mut stage, 40);
        assert_eq!(stage.relay_between(a, b), Some(c), "the {phase}th");
    }
}

#[test]
fn the_alarm_has_a_mended_path_tried_at_once() {
    for phase in 0..20 {
        let (mut stage, [a, b, c]) = just_mended(phase);
        stage.pause(c, false);
        [a, b].into_iter().for_each(|sender| _ = stage.send(sender));
        stage.until_anyone("raised the alarm");
        stage.wait(130 * MS);
        assert_eq!(stage.relay_between(a, b), None, "the {phase}th");
    }
}

#[test]
fn a_lasting_alarm_has_a_dead_path_tried_only_ten_times_a_second_from_each_end() {
    let (mut stage, [a, b, _]) = just_mended(0);
    stage.set_paths(&[a], &[b], Path::Cut);
    stage.edit(&[a, b]);
    stage.wait(2 * SECOND);
    let dials = stage.dials();
    stage.wait(SECOND);
    assert!((10..=22).contains(&(stage.dials() - dials)), "{}", stage.dials() - dials);
}

/// Of two members neither can drop the other, so each has to notice by itself.
#[test]
fn a_majority_that_needs_an_outsider_is_given_half_a_second_and_one_that_has_crashed_no_time() {
    let mut layout = Layout::plain(3, Delivery::OnReceipt);
    layout.groups[0].0 = (0..2).collect();
    layout.groups.push(((0..3).collect(), Delivery::OnReceipt));
    let (mut stage, [a, b]) = Stage::from(layout);
    stage.set_paths(&[a], &[b], Path::Cut);
    stage.send(a);
    stage.until(|stage| stage.relay_between(a, b).is_some());
    stage.chatter(&[a], 490 * MS);
    stage.wait(20 * MS);
    for _ in 0..100 {
        assert!(stage.try_send(a, false).is_err());
        stage.wait(20 * MS);
    }

    stage.heal();
    stage.wait(SECOND);
    stage.send_until_stable(a);
    stage.crash(b);
    stage.wait(20 * MS);
    assert!(stage.try_send(a, false).is_err());
}
