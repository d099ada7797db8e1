//! Who keeps its place, and who loses it.

use viewsync_sim::{Load, MS, Micros, Path, SECOND};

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
fn patience_ends_with_the_congestion() {
    let (mut stage, [a, b, c]) = Stage::of();
    congest(&mut stage, c);
    stage.wait(10 * SECOND);
    stage.pause(c, false);
    stage.wait(700 * MS);
    assert_eq!(stage.views(), [vec![a, b, c], vec![a, b]]);
}

#[test]
fn a_member_behind_a_slow_link_goes_but_not_if_every_link_is_slow() {
    let (mut stage, ranks @ [root, ..]) = Stage::of::<11>();
    stage.set_load(Some(Load { gap: 20 * MS, burst: 1, bytes: 16 }));
    stage.set_paths(&ranks, &ranks, Path::Slow(100 * MS));
    stage.wait(3 * SECOND);
    stage.set_paths(&ranks, &ranks, Path::Slow(200 * MS));
    stage.wait(5 * SECOND);
    stage.heal();
    stage.wait(2 * SECOND);
    assert_eq!(stage.views().len(), 1);

    stage.set_paths(&[root], &ranks, Path::Slow(200 * MS));
    stage.until_view_of(&ranks[1..]);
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
    let (mut stage, [.., last]) = Stage::backing_off::<3>();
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

#[test]
fn a_member_with_slow_links_to_a_few_goes_but_one_long_hiccup_costs_nothing() {
    for (slow_for, size) in [(SECOND, 5), (4 * SECOND, 4)] {
        let (mut stage, [a, b, c, d, _]) = Stage::of::<5>();
        let slowed_at = stage.now();
        stage.set_paths(&[a], &[b, c], Path::Slow(200 * MS));
        while stage.now() - slowed_at < slow_for {
            stage.send(b);
            stage.wait(50 * MS);
        }
        stage.heal();
        stage.wait(2 * SECOND);
        let smallest = stage.views().into_iter().min_by_key(Vec::len).unwrap();
        assert_eq!(smallest.len(), size);
        assert!([b, c, d].iter().all(|server| smallest.contains(server)));
    }
}

#[test]
fn an_accusation_is_taken_back_from_the_member_that_would_have_acted_on_it() {
    let (mut stage, [a, b, c, _, _]) = Stage::of::<5>();

    // The oldest member answers an alert late, so the third accuses it to the next in line.
    stage.set_paths(&[a], &[b, c], Path::Slow(210 * MS));
    let began = stage.now();
    while !stage.reached().contains_key("lost touch with members") {
        assert!(stage.now() - began < SECOND, "nobody was accused");
        stage.send(b);
        stage.wait(5 * MS);
    }

    // The answer comes a beat later. The accuser's next broadcast would be just too late to say so.
    stage.wait(5 * MS);
    stage.set_path(c, b, Path::Slow(10 * MS));
    stage.wait(400 * MS);
    stage.heal();
    stage.wait(2 * SECOND);
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_slow_link_is_found_before_any_layout_needs_it() {
    let (mut stage, [.., sender, a, b]) = Stage::of::<14>();
    stage.set_paths(&[a], &[b], Path::Slow(200 * MS));
    for _ in 0..900 {
        stage.send(sender);
        stage.wait(5 * MS);
    }
    assert!(stage.views().iter().any(|view| view.len() == 13));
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
