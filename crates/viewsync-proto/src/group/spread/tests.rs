//! One member's spreading, among others whose frames are made up. How whole views behave is told
//! in the simulator's stories.

use super::*;
use crate::group::rig::{A, Arrival, B, C, D, Rig, Sent, chunk};
use crate::wire::{Ack, Agreed, Answer, Branch, Gap, Header, Progress, Wave};

struct Scene {
    rig: Rig,
    streams: Streams,
    shares: Shares,
    spread: Spread,
    offer: Offer,
}

impl Scene {
    /// A member that has heard from everyone, and whose view is stable.
    fn of(size: usize, me: Rank) -> Scene {
        let mut rig = Rig::new(size, me);
        rig.wait(1_000);
        let (mut streams, view) = (rig.streams(&[]), rig.view.clone());
        streams.mark_view_delivered();
        streams.agree(me, Agreed::new(1, 1));
        let (shares, spread) =
            (Shares::new(rig.now, &streams, me), Spread::new(&rig.cx(), view, me));
        let offer = Offer { has_sends: false, waiting_bytes: 0, busy_since: None };
        let mut scene = Scene { rig, streams, shares, spread, offer };
        (0..size).for_each(|from| scene.hear(from, Data::Greeted, &[]).unwrap());
        assert!(scene.poll().is_empty() && scene.rig.timer().is_none(), "an idle view is silent");
        scene
    }

    fn hear(&mut self, from: Rank, data: Data, chunks: &[(Rank, u64)]) -> Result<(), Malformed> {
        let Scene { rig, streams, shares, spread, .. } = self;
        spread.handle_data(
            &mut rig.cx(),
            streams,
            shares,
            from,
            data,
            Arrival::of(chunks, 8).pieces(),
        )
    }

    /// Does what a membership does, and returns the frames that were written.
    fn poll(&mut self) -> Vec<Sent> {
        let mut cx = self.rig.cx();
        self.spread.gather(&cx, &mut self.streams);
        let pass = self.spread.begin_pass(&mut cx, &self.streams, self.offer);
        let seals = pass.takes_sends && std::mem::take(&mut self.offer.has_sends);
        if seals {
            self.streams.push(self.spread.me, chunk(8));
        }
        self.spread.transmit(&mut cx, &mut self.streams, pass, seals);
        self.rig.take_sent()
    }

    fn send(&mut self) -> Vec<Sent> {
        self.offer.has_sends = true;
        self.poll()
    }

    fn poll_after(&mut self, millis: u64) -> Vec<Sent> {
        self.rig.wait(millis);
        self.poll()
    }

    /// The first of these members answers for them all, about the stream of the root A.
    fn acknowledge(&mut self, members: &[Rank], held: u64) {
        let ack = Ack {
            members: members.iter().copied().collect(),
            stamp: self.spread.root.tree.header.stamp.max(1),
            senders: Ranks::only(A),
            progress: vec![Progress { held, delivered: 1 }],
        };
        self.hear(members[0], Data::Answer(Answer { acks: vec![ack], ..Answer::default() }), &[])
            .unwrap();
    }
}

/// The first wave of the root A.
fn wave(last: u64, branch: &[Rank], is_followed: bool) -> Data {
    Data::Wave(Wave {
        header: Header { stamp: 1, is_followed, ..Header::default() },
        branch: Branch { awaited: branch.iter().copied().collect(), ..Branch::default() },
        news: vec![News::new(A, last, Agreed::default(), 0)],
        ..Wave::default()
    })
}

/// The recipient, the sender and the number of each.
fn chunks_in(sent: &[Sent]) -> Vec<(Rank, Rank, u64)> {
    sent.iter().flat_map(|it| it.chunks.iter().map(|chunk| (it.to, chunk.0, chunk.1))).collect()
}

fn only_answer(sent: &[Sent]) -> &Answer {
    let [Sent { body: InView::Data(Data::Answer(answer)), .. }] = sent else { panic!() };
    answer
}

#[test]
fn a_frame_about_no_member_is_malformed() {
    let mut scene = Scene::of(12, B);
    let acking = |ack| Data::Answer(Answer { acks: vec![ack], ..Answer::default() });
    for (data, chunks) in [
        (acking(Ack { members: Ranks::only(12), ..Ack::default() }), &[][..]),
        (acking(Ack { senders: Ranks::only(A), ..Ack::default() }), &[]),
        (Data::Answer(Answer { root: 12, ..Answer::default() }), &[]),
        (
            Data::Answer(Answer { gap: Some(Gap { frame: 1, held: vec![] }), ..Answer::default() }),
            &[],
        ),
        (Data::Outcome(News::new(12, 2, Agreed::default(), 0)), &[]),
        (Data::Wave(Wave { root: B as u8, ..Wave::default() }), &[]),
        (wave(1, &[12], false), &[]),
        (Data::Salvage { roots: Ranks::only(12), held: vec![1; 12] }, &[]),
        (Data::Salvage { roots: Ranks::only(C), held: vec![] }, &[]),
        (Data::Salvaged { news: vec![], unfinished: Ranks::only(12) }, &[]),
        (Data::Greeted, &[(12, 2)]),
        (Data::Greeted, &[(B, 2)]),
    ] {
        assert!(scene.hear(A, data.clone(), chunks).is_err(), "{data:?} with {chunks:?}");
    }
}

#[test]
fn chunks_are_taken_only_in_order_and_only_within_their_senders_share() {
    let mut scene = Scene::of(4, A);
    scene.hear(C, Data::Greeted, &[(B, 0), (B, 3), (B, 2), (B, 2), (B, 4)]).unwrap();
    assert_eq!(scene.streams.held(B), 2);

    let room = scene.shares.allowed(B) - scene.streams.unreleased_bytes(B);
    scene.streams.push(B, chunk(room - chunk(0).cost()));
    assert!(scene.hear(B, Data::Greeted, &[(B, 4)]).is_err());
}

#[test]
fn an_acknowledgement_or_an_outcome_of_a_chunk_that_was_never_sent_is_ignored() {
    let mut scene = Scene::of(4, A);
    scene.send();
    scene.acknowledge(&[B, C, D], u64::MAX);
    scene.hear(B, Data::Outcome(News::new(A, 9, Agreed::new(9, 9), 9)), &[]).unwrap();
    scene.acknowledge(&[B], 2);
    scene.poll();
    assert_eq!([B, C].map(|it| scene.spread.held_by(&scene.streams, it)), [2, 1]);
    assert_eq!(scene.streams.agreed(A).committed, 1);
}

#[test]
fn a_relay_passes_a_wave_on_at_once_and_answers_for_its_branch_with_one_acknowledgement() {
    let mut scene = Scene::of(12, B);
    scene.hear(A, wave(2, &[5, 9], false), &[(A, 2)]).unwrap();
    assert_eq!(chunks_in(&scene.poll()), [(5, A, 2), (9, A, 2)]);
    scene.acknowledge(&[5], 2);
    assert!(scene.poll().is_empty() && scene.rig.timer().is_none());
    scene.acknowledge(&[9], 2);
    let members: Vec<_> = only_answer(&scene.poll()).acks.iter().map(|it| it.members).collect();
    assert_eq!(members, [Ranks::from_iter([B, 5, 9])]);
}

#[test]
fn in_heavy_traffic_everyone_answers_the_root_and_tells_only_a_gap_to_a_relay() {
    let heavy = |last, branch| {
        let Data::Wave(mut wave) = wave(last, branch, true) else { unreachable!() };
        wave.branch.answers_root = true;
        Data::Wave(wave)
    };
    let recipients = |sent: Vec<Sent>| Ranks::from_iter(sent.iter().map(|it| it.to));
    let (mut relay, mut leaf) = (Scene::of(12, B), Scene::of(12, 5));
    relay.hear(A, heavy(2, &[5, 9]), &[(A, 2)]).unwrap();
    assert_eq!(recipients(relay.poll()), Ranks::from_iter([A, 5, 9]));
    for (last, told) in [(2, A), (4, B)] {
        leaf.hear(B, heavy(last, &[]), &[(A, last)]).unwrap();
        assert_eq!(recipients(leaf.poll()), Ranks::only(told));
    }
}

#[test]
fn a_durable_relay_passes_a_wave_on_before_its_sync_and_answers_after_it() {
    let mut scene = Scene::of(12, B);
    scene.streams.mark_synced(&[1; 12]);
    scene.hear(A, wave(2, &[5], false), &[(A, 2)]).unwrap();
    assert_eq!(chunks_in(&scene.poll()), [(5, A, 2)]);
    scene.acknowledge(&[5], 2);
    for held in [1, 2] {
        let own = only_answer(&scene.poll()).acks.iter().find(|it| it.members.contains(B)).cloned();
        assert_eq!(own.unwrap().progress[0].held, held);
        scene.streams.mark_synced(&scene.streams.all_held());
    }
}

#[test]
fn an_answer_waits_for_a_busy_application_but_not_for_long() {
    let mut scene = Scene::of(3, B);
    scene.offer.busy_since = Some(scene.rig.now);
    scene.hear(A, wave(2, &[], false), &[(A, 2)]).unwrap();
    assert_eq!([0, 1].map(|millis| scene.poll_after(millis).len()), [0, 1]);
}

#[test]
fn a_gap_is_reported_at_once_and_filled_only_once() {
    let mut leaf = Scene::of(2, B);
    leaf.hear(A, wave(3, &[], false), &[(A, 3)]).unwrap();
    assert_eq!(only_answer(&leaf.poll()).gap.as_ref().unwrap().held, [1, 1]);

    let mut root = Scene::of(2, A);
    root.send();
    for expected in [vec![(B, A, 2)], vec![]] {
        let gap = Some(Gap { frame: 1, held: vec![1, 1] });
        root.hear(B, Data::Answer(Answer { gap, ..Answer::default() }), &[]).unwrap();
        assert_eq!(chunks_in(&root.poll()), expected);
    }
}

#[test]
fn in_a_crowd_a_send_is_posted_unless_another_wave_is_promised() {
    for (is_followed, posted) in [(false, vec![(A, 5, 2)]), (true, vec![])] {
        let mut scene = Scene::of(12, 5);
        scene.hear(B, wave(2, &[], is_followed), &[A, B, C, D].map(|it| (it, 2))).unwrap();
        scene.poll();
        assert_eq!(chunks_in(&scene.send()), posted);
    }
}

#[test]
fn much_data_goes_at_once_in_full_frames() {
    let mut scene = Scene::of(2, A);
    scene.send();
    assert!(scene.send().is_empty(), "a small send waits for the answer");
    scene.offer.has_sends = false;
    (0..4).for_each(|_| _ = scene.streams.push(A, chunk(40 << 10)));
    assert_eq!(Vec::from_iter(scene.poll().iter().map(|it| it.chunks.len())), [2, 2]);
}

#[test]
fn only_its_own_progress_ends_the_wait_for_a_member() {
    let mut scene = Scene::of(3, A);
    scene.send();
    let sent_at = scene.rig.now;
    scene.rig.wait(1);
    let progress = vec![Progress { held: 2, delivered: 2 }];
    let ack = Ack { members: Ranks::only(B), stamp: 0, senders: Ranks::only(A), progress };
    scene.hear(B, Data::Answer(Answer { acks: vec![ack], ..Answer::default() }), &[]).unwrap();
    scene.poll();
    assert_eq!(
        scene.spread.awaited().since(sent_at),
        Ranks::from_iter([A, C]),
        "its own application too"
    );
}

#[test]
fn a_member_is_greeted_on_a_new_connection_and_again_until_it_is_heard() {
    let mut scene = Scene::of(4, A);
    scene.spread.handle_reconnect(&scene.streams, C);
    assert_eq!([0, 1, 1_000].map(|millis| scene.poll_after(millis).len()), [1, 0, 1]);
    assert!(scene.spread.is_unsettled());
    scene.hear(C, Data::Greeted, &[]).unwrap();
    assert!(scene.poll_after(1_000).is_empty());
}

#[test]
fn a_relay_that_was_a_leaf_is_told_of_a_gap_and_not_sent_its_own_post() {
    let mut scene = Scene::of(12, B);
    scene.hear(A, wave(1, &[C], true), &[]).unwrap();
    let news = vec![News::new(C, 2, Agreed::default(), 0)];
    scene.hear(C, Data::Answer(Answer { news, ..Answer::default() }), &[(C, 2)]).unwrap();

    let Data::Wave(mut next) = wave(2, &[], true) else { unreachable!() };
    (next.header.stamp, next.branch.answers_root) = (2, true);
    scene.hear(C, Data::Wave(next), &[]).unwrap();
    let sent = Vec::from_iter(scene.poll().into_iter().filter(|it| it.to == C));
    assert!(only_answer(&sent).gap.is_some());
    assert_eq!(chunks_in(&sent), []);
}
