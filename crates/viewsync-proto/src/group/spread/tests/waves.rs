//! Who writes when, by the hubs. In a view of twelve the root is A, and the hub B has ranks 5 and 9 below it.

use super::*;

/// This member reads what it was sent, and acknowledges the root's chunks so far.
fn acknowledge(scene: &mut Scene, sent: &[Sent], member: Rank) {
    let frame = sent.iter().find(|it| it.to == member).unwrap();
    let stamps = Stamps { now: 0, echo: Some((said(frame).stamps.now, 0)) };
    let data = Data { stamps, ..acks(A, &[member], scene.streams.held(A)) };
    scene.hear(member, data, &[]).unwrap();
}

/// The hub B, and the frames in which it has passed on a wave.
fn hub_in_a_wave() -> (Scene, Vec<Sent>) {
    let mut scene = Scene::of(12, B);
    scene.hear(A, rig::data(), &[(A, 2)]).unwrap();
    scene.offer.busy_since = Some(scene.rig.now);
    let sent = scene.poll();
    scene.offer.busy_since = None;
    (scene, sent)
}

#[test]
fn a_hub_passes_a_wave_on_at_once_and_answers_for_its_column_in_one_frame() {
    let (mut scene, sent) = hub_in_a_wave();
    assert_eq!((recipients(&sent), chunks_in(&sent)), (vec![5, 9], vec![(5, A, 2), (9, A, 2)]));
    acknowledge(&mut scene, &sent, 5);
    assert!(scene.poll_after(1).is_empty());
    acknowledge(&mut scene, &sent, 9);
    let answer = scene.poll();
    assert_eq!((answer.len(), acks_in(&answer)), (1, vec![(A, A, B), (A, A, 5), (A, A, 9)]));
}

#[test]
fn a_hubs_answer_waits_for_a_busy_application_but_not_for_one_that_is_never_idle() {
    let (mut scene, sent) = hub_in_a_wave();
    [5, 9].into_iter().for_each(|it| acknowledge(&mut scene, &sent, it));
    let is_held_back = |_: &u32| {
        scene.offer.busy_since = Some(scene.rig.now);
        let sent = scene.poll();
        scene.rig.wait(1);
        sent.is_empty()
    };
    assert_eq!((0..100).take_while(is_held_back).count(), 2);
}

#[test]
fn a_hub_waits_briefly_for_a_straggler_and_not_again_until_it_has_answered() {
    let (mut scene, sent) = hub_in_a_wave();
    acknowledge(&mut scene, &sent, 5);
    assert!(scene.poll().is_empty());
    assert_eq!(scene.rig.timer(), Some(2));
    assert_eq!(acks_in(&scene.poll_after(2)), [(A, A, B), (A, A, 5)]);

    scene.hear(A, rig::data(), &[(A, 3)]).unwrap();
    let sent = scene.poll();
    assert_eq!(recipients(&sent), [5, 9]);
    acknowledge(&mut scene, &sent, 5);
    assert_eq!(recipients(&scene.poll()), [A]);
}

#[test]
fn a_hub_that_is_behind_with_its_answer_gives_it_with_the_next_wave() {
    let (mut scene, _) = hub_in_a_wave();
    scene.rig.wait(2);
    scene.hear(A, rig::data(), &[(A, 3)]).unwrap();
    assert_eq!(recipients(&scene.poll()), [A, 5, 9]);
}

#[test]
fn in_a_busy_view_what_a_hub_has_for_its_column_waits_for_the_next_wave_but_not_for_long() {
    for is_word_from_above in [false, true] {
        let mut scene = Scene::of(12, B);
        scene.hear(A, rig::data(), &[(A, 2), (A, 3), (A, 4)]).unwrap();
        let sent = scene.poll();
        [5, 9].into_iter().for_each(|it| acknowledge(&mut scene, &sent, it));
        scene.hear(5, rig::data(), &[(5, 2)]).unwrap();
        assert_eq!(chunks_in(&scene.poll()), [(A, 5, 2)]);
        assert!(scene.poll_after(1).is_empty());
        if is_word_from_above {
            scene.hear(A, rig::data(), &[]).unwrap();
        } else {
            scene.rig.wait(1);
        }
        assert_eq!(chunks_in(&scene.poll()), [(9, 5, 2)]);
    }
}

#[test]
fn in_a_busy_view_a_members_chunks_go_with_its_answer_to_the_next_wave() {
    for (wave, is_held) in [(&[(A, 2), (A, 3)][..], false), (&[(A, 2), (A, 3), (A, 4)], true)] {
        let mut scene = Scene::of(12, 5);
        scene.hear(B, rig::data(), wave).unwrap();
        assert_eq!(recipients(&scene.poll()), [B]);
        assert_eq!(scene.send().is_empty(), is_held);
        if is_held {
            assert!(scene.poll_after(1).is_empty());
            assert_eq!(chunks_in(&scene.poll_after(1)), [(B, 5, 2)], "no wave has come");
        }
    }
}

/// How many waves the root begins in 120 ms, if each is answered in a millisecond and has this much.
fn waves_of(bytes: usize) -> usize {
    let mut scene = Scene::of(12, A);
    learn_round_trip(&mut scene, 1);
    let mut has_gone = true;
    let is_wave = |_: &u32| {
        if has_gone {
            scene.streams.push(A, chunk(bytes));
        }
        let sent = scene.poll();
        scene.rig.wait(1);
        scene.answer(&sent);
        if !sent.is_empty() {
            scene.settle();
        }
        has_gone = !chunks_in(&sent).is_empty();
        has_gone
    };
    (0..120).filter(is_wave).count()
}

#[test]
fn the_root_rests_for_longer_the_emptier_a_wave_was() {
    assert!((39..=42).contains(&waves_of(8)), "{}", waves_of(8));
    assert!((76..=84).contains(&waves_of(6 << 10)), "{}", waves_of(6 << 10));
    assert!(waves_of(12 << 10) >= 117, "{}", waves_of(12 << 10));
}

#[test]
fn word_of_a_rest_goes_down_with_the_wave_and_is_allowed_for() {
    let mut root = Scene::of(12, A);
    learn_round_trip(&mut root, 1);
    root.rig.wait(100);
    let announce = |_| {
        let sent = root.send();
        root.rig.wait(1);
        root.answer(&sent);
        said(&sent[0]).rest_micros.div_ceil(1_000)
    };
    assert_eq!([0; 4].map(announce), [0, 0, 1, 3]);

    let mut hub = Scene::of(12, B);
    hub.hear(A, Data { rest_micros: 5_000, ..rig::data() }, &[(A, 2)]).unwrap();
    assert_eq!(said(&hub.poll()[0]).rest_micros, 5_000);

    let mut leaf = Scene::of(12, 5);
    leaf.hear(B, Data { rest_micros: 5_000, ..rig::data() }, &[(A, 2), (A, 3), (A, 4)]).unwrap();
    leaf.poll();
    assert!(leaf.send().is_empty());
    assert_eq!(leaf.rig.timer(), Some(7), "it holds its chunk for the next wave");
    assert!(!leaf.poll_after(7).is_empty());
    assert_eq!(leaf.rig.timer(), Some(10), "and is that much slower to call a stall");
}

#[test]
fn after_a_lull_a_few_waves_follow_each_other_without_a_rest() {
    let mut scene = Scene::of(12, A);
    learn_round_trip(&mut scene, 1);
    scene.rig.wait(100);
    let is_wave = |_: &u32| {
        let sent = scene.send();
        scene.rig.wait(1);
        scene.answer(&sent);
        !sent.is_empty()
    };
    assert_eq!((0..10).take_while(is_wave).count(), 4);
}

#[test]
fn the_root_gives_a_hub_longer_than_a_hub_gives_its_column() {
    let mut scene = Scene::of(12, A);
    let sent = scene.send();
    assert_eq!(recipients(&sent), [B, C, D, 4, 8]);
    scene.answer(&sent[1..]);
    assert!(scene.send().is_empty() && scene.poll_after(2).is_empty());
    assert_eq!(recipients(&scene.poll_after(1)), [B, C, D, 4, 8]);
}

#[test]
fn a_hub_that_has_passed_on_a_wave_wakes_to_answer_it_although_nothing_more_comes() {
    let (mut scene, _) = hub_in_a_wave();
    assert_eq!(scene.rig.timer(), Some(2));
    assert_eq!(acks_in(&scene.poll_after(2)), [(A, A, B)]);
}

/// The root after many lone waves, each answered in this long, of which the children spent some waiting.
fn root_after_waves(millis: u64, kept_micros: u64) -> Scene {
    let mut scene = Scene::of(12, A);
    for _ in 0..100 {
        let sent = scene.send();
        scene.rig.wait(millis);
        for frame in &sent {
            let stamps = Stamps { now: 0, echo: Some((said(frame).stamps.now, kept_micros)) };
            scene.hear(frame.to, Data { stamps, ..rig::data() }, &[]).unwrap();
        }
        scene.settle();
        scene.rig.wait(20);
    }
    scene
}

#[test]
fn a_straggler_is_given_a_few_round_trips() {
    let mut scene = root_after_waves(1, 0);
    let sent = scene.send();
    scene.rig.wait(1);
    scene.answer(&sent[1..]);
    assert!(scene.send().is_empty() && scene.poll_after(3).is_empty());
    assert!(!scene.poll_after(1).is_empty());
}

#[test]
fn the_roots_round_trip_includes_the_time_for_which_hubs_keep_their_answers_back() {
    let round_trip = root_after_waves(4, 3_000).spread.passes.round_trip();
    assert!((3_900..=4_000).contains(&round_trip.as_micros()), "{round_trip:?}");
}
