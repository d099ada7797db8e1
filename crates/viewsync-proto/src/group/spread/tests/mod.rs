//! One member's spreading, among neighbours whose frames are made up. How whole views behave is told
//! in the simulator's stories.

mod routes;
mod waves;

use super::*;
use crate::group::rig::{self, A, Arrival, B, C, D, Rig, Sent, chunk};
use crate::timing::TICK_FOR_EACH_FRAME;
use crate::wire::{Ack, Agreed, FRAME_TARGET_BYTES, Progress, Reason, Stamps};

struct Scene {
    rig: Rig,
    me: Rank,
    streams: Streams,
    shares: Shares,
    spread: Spread,
    offer: Offer,
}

impl Scene {
    /// A member that has greeted its neighbours, and whose view is stable.
    fn of(size: usize, me: Rank) -> Scene {
        let mut rig = Rig::new(size, me);
        rig.wait(1_000);
        let mut streams = rig.streams(&[]);
        streams.mark_view_delivered();
        streams.agree(me, Agreed { committed: 1, stable: 1 });
        let (shares, spread) =
            (Shares::new(rig.now, &streams, me), Spread::new(rig.now, rig.view.clone(), me));
        let offer = Offer { has_sends: false, busy_since: None };
        let mut scene = Scene { rig, me, streams, shares, spread, offer };
        scene.poll();
        for from in Grid::new(size).neighbours_of(me).iter() {
            scene.hear(from, calling(A, 1, None), &[]).unwrap();
        }
        assert!(scene.poll().is_empty() || size > ONE_ROW_UP_TO, "only a change of route is told");
        scene.rig.wait(100);
        assert!(scene.poll().is_empty() && !scene.spread.is_unsettled());
        scene
    }

    /// The same, after another member has called for the rows.
    fn on_the_rows(size: usize, me: Rank) -> Scene {
        let mut scene = Scene::of(size, me);
        let neighbour = scene.spread.neighbours[0].rank;
        scene.hear(neighbour, calling(neighbour, 1, Some(Reason::Stall)), &[]).unwrap();
        scene.poll();
        scene.rig.wait(100);
        scene.send();
        scene.settle();
        scene.rig.wait(100);
        scene
    }

    fn hear(&mut self, from: Rank, data: Data, chunks: &[(Rank, u64)]) -> Result<(), Malformed> {
        let Scene { rig, streams, shares, spread, .. } = self;
        spread.handle_data(&rig.cx(), streams, shares, from, &data, Arrival::of(chunks, 8).pieces())
    }

    /// Does what a membership does, and returns the frames that were written.
    fn poll(&mut self) -> Vec<Sent> {
        let mut cx = self.rig.cx();
        self.spread.gather(cx.now, &mut self.streams);
        let pass = self.spread.begin_pass(&mut cx, &self.streams, self.offer);
        if pass.is_some() && std::mem::take(&mut self.offer.has_sends) {
            self.streams.push(self.me, chunk(8));
            self.spread.gather(cx.now, &mut self.streams);
        }
        self.spread.transmit(&mut cx, &self.streams, pass);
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

    /// The recipients of these frames show that they have read them.
    fn answer(&mut self, sent: &[Sent]) {
        for frame in sent {
            let stamps = Stamps { now: 0, echo: Some((said(frame).stamps.now, 0)) };
            self.hear(frame.to, Data { stamps, ..rig::data() }, &[]).unwrap();
        }
    }

    /// All of this member's chunks become stable.
    fn settle(&mut self) {
        let held = self.streams.held(self.me);
        while self.streams.next_to_queue(self.me, held).is_some() {}
        self.streams.mark_delivered(self.me, held);
        self.streams.agree(self.me, Agreed { committed: held, stable: held });
        self.poll();
    }
}

fn said(frame: &Sent) -> &Data {
    let InView::Data(data) = &frame.body else { panic!("{:?}", frame.body) };
    data
}

/// The recipient, the sender and the number of each.
fn chunks_in(sent: &[Sent]) -> Vec<(Rank, Rank, u64)> {
    sent.iter().flat_map(|it| it.chunks.iter().map(|chunk| (it.to, chunk.0, chunk.1))).collect()
}

/// The recipient, the sender and the member of each.
fn acks_in(sent: &[Sent]) -> Vec<(Rank, Rank, Rank)> {
    let acks = sent.iter().flat_map(|it| said(it).acks.iter().map(|ack| (it.to, ack)));
    acks.map(|(to, ack)| (to, ack.sender.into(), ack.member.into())).collect()
}

fn recipients(sent: &[Sent]) -> Vec<Rank> {
    let mut recipients: Vec<_> = sent.iter().map(|it| it.to).collect();
    recipients.sort_unstable();
    recipients
}

fn news(sender: Rank, held: u64) -> Data {
    Data { news: vec![News::new(sender, held, Agreed::default(), Call::default())], ..rig::data() }
}

fn calling(member: Rank, number: u64, for_rows: Option<Reason>) -> Data {
    let call = Call { number, for_rows, is_alarm: false };
    Data { news: vec![News::new(member, 1, Agreed::default(), call)], ..rig::data() }
}

fn alarm(member: Rank, number: u64) -> Data {
    let call = Call { number, for_rows: None, is_alarm: true };
    Data { news: vec![News::new(member, 1, Agreed::default(), call)], ..rig::data() }
}

fn acks(sender: Rank, members: &[Rank], held: u64) -> Data {
    let ack = |&member: &Rank| Ack::new(sender, member, Progress { held, delivered: held });
    Data { acks: members.iter().map(ack).collect(), ..rig::data() }
}

#[test]
fn a_pass_waits_for_a_busy_application_but_not_for_one_that_is_never_idle() {
    for mut scene in [Scene::of(3, A), Scene::of(12, 5), Scene::on_the_rows(12, A)] {
        for _ in 0..2 {
            let is_held_back = |_: &u32| {
                scene.rig.now = scene.rig.now + Duration::from_micros(100);
                scene.offer.busy_since = Some(scene.rig.now);
                scene.send().is_empty()
            };
            let waited = (0..1_000).take_while(is_held_back).count();
            assert!((1..200).contains(&waited), "{waited} tenths of a millisecond");
            scene.offer.busy_since = None;
            scene.settle();
            scene.rig.wait(10);
        }
    }
}

#[test]
fn an_acknowledgement_of_a_chunk_that_was_never_sent_is_ignored() {
    let mut scene = Scene::of(4, A);
    scene.send();
    scene.hear(B, acks(A, &[B, C, D], u64::MAX), &[]).unwrap();
    scene.hear(B, acks(A, &[B], 2), &[]).unwrap();
    scene.poll();
    assert_eq!([B, C].map(|it| scene.spread.held_by(it)), [2, 0]);
    assert_eq!(scene.streams.agreed(A).committed, 1);
}

#[test]
fn a_frame_from_no_neighbour_or_about_no_member_is_malformed() {
    let mut scene = Scene::of(12, A);
    let asking = |sender| Data { wanted: Ranks::only(sender), ..rig::data() };
    for (from, data, chunks) in [
        (5, rig::data(), &[][..]),
        (B, acks(12, &[C], 1), &[]),
        (B, acks(C, &[12], 1), &[]),
        (B, news(12, 2), &[]),
        (B, asking(12), &[]),
        (B, asking(B), &[]),
        (B, rig::data(), &[(12, 2)]),
        (B, rig::data(), &[(A, 2)]),
    ] {
        assert!(scene.hear(from, data.clone(), chunks).is_err(), "{data:?} with {chunks:?}");
    }
}

#[test]
fn chunks_are_taken_only_in_order_and_only_within_their_senders_share() {
    let mut scene = Scene::of(4, A);
    scene.hear(C, rig::data(), &[(B, 0), (B, 3), (B, 2), (B, 2), (B, 4)]).unwrap();
    assert_eq!(scene.streams.held(B), 2);

    let room = scene.shares.allowed(B) - scene.streams.unstable_bytes(B);
    scene.streams.push(B, chunk(room - chunk(0).cost()));
    assert!(scene.hear(B, rig::data(), &[(B, 4)]).is_err());
}

#[test]
fn what_a_neighbour_says_of_this_members_own_stream_or_progress_is_ignored() {
    let mut scene = Scene::of(3, A);
    scene.send();
    let claim = News::new(A, 2, Agreed { committed: 2, stable: 2 }, Call::default());
    scene.hear(B, Data { news: vec![claim], ..acks(C, &[A], 9) }, &[]).unwrap();
    assert!(scene.poll().is_empty());
    assert_eq!(scene.streams.agreed(A).committed, 1);
}

#[test]
fn those_who_leave_a_chunk_unacknowledged_for_long_are_awaited() {
    let mut scene = Scene::of(4, A);
    scene.hear(B, acks(A, &[B, C, D], 1), &[]).unwrap();
    scene.poll();
    scene.send();
    scene.hear(B, acks(A, &[B], 2), &[]).unwrap();
    let sent_at = scene.rig.now;
    scene.poll();
    scene.poll_after(5);
    let awaited = |earlier| scene.spread.awaited().since(sent_at - Duration::from_micros(earlier));
    assert_eq!(awaited(1), Ranks::NONE);
    assert_eq!(awaited(0), [A, C, D].into_iter().collect(), "its own application too");
}

#[test]
fn only_its_own_progress_ends_the_wait_for_a_member() {
    let mut scene = Scene::of(3, A);
    [B, C].into_iter().for_each(|it| scene.hear(it, acks(A, &[it], 1), &[]).unwrap());
    scene.send();
    let sent_at = scene.rig.now;
    scene.rig.wait(10);
    scene.send();
    scene.settle();
    scene.hear(B, acks(A, &[B], 2), &[]).unwrap();
    scene.poll();
    let awaited = scene.spread.awaited();
    assert_eq!((awaited.earliest(), awaited.since(sent_at)), (sent_at, Ranks::only(C)));
    assert_eq!(awaited.since(scene.rig.now), [B, C].into_iter().collect());
}

#[test]
fn a_neighbour_is_greeted_on_a_new_connection_and_each_beat_until_it_is_heard() {
    let mut scene = Scene::of(4, A);
    scene.send();
    scene.hear(B, acks(A, &[B, C, D], 2), &[]).unwrap();
    scene.send();
    scene.spread.handle_reconnect(C);
    let greeted = |sent: Vec<Sent>| {
        sent.iter().filter(|it| said(it).is_greeting).map(|it| it.to).collect::<Vec<_>>()
    };
    let sent = scene.poll();
    assert_eq!(chunks_in(&sent), [(C, A, 2), (C, A, 3)], "all that it has not said that it holds");
    assert_eq!(greeted(sent), [C]);
    assert_eq!(greeted(scene.poll_after(1)), []);
    assert_eq!(greeted(scene.poll_after(1_000)), [C]);
    assert!(scene.spread.is_unsettled());
    scene.hear(C, rig::data(), &[]).unwrap();
    assert_eq!(greeted(scene.poll_after(1_000)), []);
}

#[test]
fn a_greeting_is_answered_with_all_news_and_acknowledgements_and_the_chunks_that_it_lacks() {
    let mut scene = Scene::of(3, A);
    (0..2).for_each(|_| _ = (scene.send(), scene.poll_after(10)));
    scene.hear(B, Data { is_greeting: true, ..news(A, 2) }, &[]).unwrap();
    let sent = scene.poll();
    assert_eq!(chunks_in(&sent), [(B, A, 3)]);
    assert_eq!((said(&sent[0]).news.len(), acks_in(&sent)), (3, vec![(B, B, A)]));
}

#[test]
fn a_later_greeting_is_answered_but_has_no_chunk_sent_again() {
    let mut scene = Scene::of(3, A);
    scene.send();
    for chunks in [vec![(B, A, 2)], vec![]] {
        scene.hear(B, Data { is_greeting: true, ..rig::data() }, &[]).unwrap();
        let sent = scene.poll();
        assert_eq!((recipients(&sent), chunks_in(&sent)), (vec![B], chunks));
    }
}

#[test]
fn in_a_single_row_more_chunks_go_to_whoever_has_answered_and_to_the_rest_a_little_later() {
    let mut scene = Scene::of(3, A);
    let first = scene.send();
    scene.rig.wait(1);
    assert!(scene.send().is_empty() && scene.spread.next_read(scene.rig.now).is_none());
    scene.answer(&first[..1]);
    assert_eq!(chunks_in(&scene.poll()), [(B, A, 3)]);
    let rest = scene.rig.timer().unwrap() as u64;
    assert!(scene.poll_after(rest - 1).is_empty());
    assert_eq!(chunks_in(&scene.poll_after(1)), [(C, A, 3)]);
}

#[test]
fn much_data_goes_without_a_pass_in_full_frames_that_starve_no_stream() {
    let mut scene = Scene::of(4, A);
    scene.hear(B, Data { wanted: Ranks::only(C), ..rig::data() }, &[]).unwrap();
    scene.poll_after(10);
    scene.offer.busy_since = Some(scene.rig.now);
    scene.streams.push(A, chunk(40 << 10));
    scene.streams.push(D, chunk(40 << 10));
    assert!(scene.poll().is_empty());
    scene.streams.push(A, chunk(40 << 10));
    assert_eq!(scene.poll().len(), 3);

    for sender in [A, A, A, C, C] {
        scene.streams.push(sender, chunk(FRAME_TARGET_BYTES));
    }
    let sent: Vec<_> = (0..3).flat_map(|_| scene.poll()).filter(|it| it.to == B).collect();
    let frames: Vec<_> = sent.into_iter().map(|it| it.chunks).collect();
    assert_eq!(frames, [[(C, 2)], [(A, 4)], [(C, 3)], [(A, 5)], [(A, 6)]]);
}

#[test]
fn a_frame_takes_no_more_chunks_once_it_is_worth_a_write() {
    let mut scene = Scene::of(2, A);
    (0..4).for_each(|_| _ = scene.streams.push(A, chunk(40 << 10)));
    let frames: Vec<_> = scene.poll().into_iter().map(|it| it.chunks.len()).collect();
    assert_eq!(frames, [2, 2]);
}

#[test]
fn a_neighbour_gets_another_senders_chunks_for_as_long_as_it_asks() {
    let mut scene = Scene::of(4, A);
    scene.hear(C, rig::data(), &[(C, 2), (C, 3)]).unwrap();
    let sent = scene.poll();
    assert_eq!((chunks_in(&sent), acks_in(&sent)), (vec![], vec![(C, C, A)]));

    scene.hear(B, Data { wanted: Ranks::only(C), ..news(C, 2) }, &[]).unwrap();
    assert_eq!(chunks_in(&scene.poll_after(10)), [(B, C, 3)]);
    scene.hear(B, Data { wanted: Ranks::only(C), ..acks(C, &[B], 3) }, &[]).unwrap();
    let sent = scene.poll_after(10);
    assert_eq!((sent.len(), acks_in(&sent)), (1, vec![(C, C, B)]));

    scene.hear(C, rig::data(), &[(C, 4)]).unwrap();
    scene.spread.gather(scene.rig.now, &mut scene.streams);
    scene.hear(B, rig::data(), &[]).unwrap();
    assert_eq!(scene.poll_after(10).iter().map(|it| it.to).collect::<Vec<_>>(), [C]);
}

#[test]
fn a_starved_member_asks_those_who_are_ahead_in_turn_until_the_usual_source_gives() {
    let mut scene = Scene::of(5, A);
    [B, D].into_iter().for_each(|from| scene.hear(from, news(C, 3), &[]).unwrap());
    assert!(scene.poll().is_empty());
    let patience = scene.rig.timer().unwrap() as u64;
    assert!(scene.poll_after(patience - 1).is_empty());
    let asked = |sent: Vec<Sent>| {
        sent.iter().map(|it| (it.to, said(it).wanted.contains(C))).collect::<Vec<_>>()
    };
    let sent = scene.poll_after(1);
    assert_eq!(acks_in(&sent), [(D, C, A)], "the old source may not have passed them on");
    assert_eq!(asked(sent), [(D, true)]);
    assert_eq!(asked(scene.poll_after(patience)), [(B, true), (D, false)]);

    scene.rig.wait(patience);
    scene.hear(D, rig::data(), &[(C, 2)]).unwrap();
    assert_eq!(asked(scene.poll()), [(B, true), (D, false)], "any progress counts, from anyone");
    scene.hear(C, rig::data(), &[(C, 3)]).unwrap();
    assert_eq!(asked(scene.poll()), [(B, false), (C, false)]);
    scene.hear(B, news(C, 3), &[]).unwrap();
    assert!(scene.poll().is_empty() && scene.rig.timer().is_none());
}

#[test]
fn a_source_that_has_long_owed_an_answer_is_left_at_once_but_only_for_one_that_has_not() {
    for (answered, asked) in [(&[B, C][..], None), (&[B], Some(B)), (&[], None)] {
        let mut scene = Scene::of(3, A);
        let mut sent = scene.send();
        sent.retain(|it| answered.contains(&it.to));
        scene.answer(&sent);
        scene.hear(B, news(C, 2), &[]).unwrap();
        scene.rig.wait(3);
        assert_eq!(
            scene.poll().iter().find(|it| !said(it).wanted.is_empty()).map(|it| it.to),
            asked
        );
    }
}

#[test]
fn a_source_is_not_silent_before_its_time_and_the_next_is_given_all_of_its_own() {
    let asked =
        |sent: Vec<Sent>| sent.iter().find(|it| !said(it).wanted.is_empty()).map(|it| it.to);
    let mut scene = Scene::of(4, A);
    let mut sent = scene.send();
    sent.retain(|it| it.to != C);
    scene.answer(&sent);
    scene.rig.wait(1);
    [B, D].into_iter().for_each(|from| scene.hear(from, news(C, 2), &[]).unwrap());
    assert_eq!(asked(scene.poll()), None);
    let turns = [1, 1, 1].map(|millis| asked(scene.poll_after(millis)));
    assert_eq!(turns, [Some(D), None, Some(B)]);
}

#[test]
fn a_starved_member_asks_a_silent_neighbour_if_no_other_is_ahead() {
    let mut scene = Scene::of(3, A);
    scene.send();
    scene.hear(B, news(C, 2), &[]).unwrap();
    scene.rig.wait(3);
    assert!(scene.poll().is_empty() && scene.poll_after(1).is_empty());
    assert!(scene.poll_after(1).iter().any(|it| it.to == B && said(it).wanted.contains(C)));
}

#[test]
fn an_alarm_is_passed_on_once_with_acknowledgements_only_if_the_source_may_not_be_reading() {
    for (silence, repeated) in [(0, vec![]), (100, vec![(B, B, A), (C, B, A)])] {
        let mut scene = Scene::of(3, A);
        scene.hear(B, rig::data(), &[(B, 2)]).unwrap();
        scene.streams.agree(C, Agreed { committed: 1, stable: 1 });
        let sent = scene.poll();
        scene.answer(&sent);
        scene.rig.wait(silence);
        scene.hear(C, alarm(B, 1), &[]).unwrap();
        let sent = scene.poll();
        assert_eq!((sent.len(), acks_in(&sent)), (2, repeated));
        assert!(sent.iter().all(|it| said(it).news[0].call.number == 1));
        scene.hear(B, alarm(B, 1), &[]).unwrap();
        assert!(scene.poll().is_empty());
    }
}

#[test]
fn an_alarm_repeats_the_acknowledgements_of_every_stream_that_is_not_stable() {
    let mut scene = Scene::of(4, A);
    scene.streams.agree(B, Agreed { committed: 1, stable: 1 });
    [C, D].into_iter().for_each(|it| scene.hear(it, rig::data(), &[(it, 2)]).unwrap());
    scene.poll();
    scene.rig.wait(100);
    scene.hear(B, alarm(B, 1), &[]).unwrap();
    assert_eq!(acks_in(&scene.poll()), [B, C, D].map(|to| [(to, C, A), (to, D, A)]).concat());
}

#[test]
fn only_under_safe_delivery_is_a_commit_worth_a_frame_and_stability_never_is() {
    for (delivery, frames) in [(Delivery::OnReceipt, 0), (Delivery::Safe, 2)] {
        let mut scene = Scene::of(3, A);
        Arc::make_mut(&mut Arc::make_mut(&mut scene.spread.view).configuration).delivery = delivery;
        scene.send();
        scene.hear(B, acks(A, &[B], 2), &[]).unwrap();
        assert_eq!(scene.poll_after(7).len(), frames);

        scene.streams.next_to_queue(A, 2);
        scene.streams.mark_delivered(A, 2);
        scene.hear(C, acks(A, &[C], 2), &[]).unwrap();
        assert!(scene.poll().is_empty());
        scene.hear(B, rig::data(), &[(B, 2)]).unwrap();
        let told = said(&scene.poll()[0]).news[0];
        assert_eq!((told.sender, told.agreed().stable), (0, 2));
    }
}

/// In rows of four, rank 1 is the hub of ranks 5 and 9.
#[test]
fn a_relay_serves_and_acknowledges_along_the_route_that_was_called_for_last() {
    let mut scene = Scene::of(12, 5);
    let acks_in = |sent| acks_in(sent).into_iter().filter(|it| it.1 == 4).collect::<Vec<_>>();
    scene.hear(B, news(4, 2), &[(4, 2)]).unwrap();
    let sent = scene.poll();
    assert_eq!((chunks_in(&sent), acks_in(&sent)), (vec![], vec![(B, 4, 5)]));

    scene.hear(4, calling(4, 2, Some(Reason::Stall)), &[]).unwrap();
    scene.hear(B, calling(4, 1, None), &[]).unwrap();
    let sent = scene.poll_after(10);
    assert_eq!((chunks_in(&sent), acks_in(&sent)), (vec![(9, 4, 2)], vec![(4, 4, 5)]));
    assert_eq!(
        recipients(&sent),
        [B, 4, 6, 7, 9],
        "each neighbour once, as the whole route has changed"
    );

    scene.hear(4, rig::data(), &[(4, 3)]).unwrap();
    scene.spread.gather(scene.rig.now, &mut scene.streams);
    scene.hear(B, calling(4, 3, None), &[]).unwrap();
    let sent = scene.poll_after(10);
    assert_eq!((chunks_in(&sent), acks_in(&sent)), (vec![], vec![(B, 4, 5)]));
}

#[test]
fn a_new_source_with_much_to_give_first_asks_what_its_neighbour_has() {
    let mut scene = Scene::of(12, 5);
    (0..2).for_each(|_| _ = scene.streams.push(4, chunk(8 << 10)));
    scene.poll();
    scene.hear(4, calling(4, 1, Some(Reason::Stall)), &[]).unwrap();
    let sent = scene.poll();
    assert!(chunks_in(&sent).is_empty());
    assert!(sent.iter().any(|it| it.to == 9 && said(it).is_greeting));
    scene.hear(9, news(4, 2), &[]).unwrap();
    assert_eq!(chunks_in(&scene.poll_after(10)), [(9, 4, 3)]);
}

/// The hub B is the root's usual source of its own stream on either route.
#[test]
fn a_change_of_route_takes_every_stream_back_to_its_usual_source() {
    let mut scene = Scene::on_the_rows(12, A);
    scene.hear(C, news(B, 2), &[]).unwrap();
    [0, 10].into_iter().for_each(|millis| _ = scene.poll_after(millis));
    scene.hear(C, rig::data(), &[(B, 2)]).unwrap();
    assert_eq!(scene.spread.sources.of(B), C);
    scene.hear(B, calling(B, 2, None), &[]).unwrap();
    assert_eq!(scene.spread.sources.of(B), B);
}

#[test]
fn busy_passes_are_a_little_under_a_round_trip_apart_and_nothing_is_read_in_between() {
    let mut scene = Scene::on_the_rows(12, A);
    learn_round_trip(&mut scene, 4);
    assert!(!scene.send().is_empty());
    let (now, read_at) = (scene.rig.now, scene.spread.next_read(scene.rig.now).unwrap());
    let tick = read_at - now;
    assert!((2_000..4_000).contains(&tick.as_micros()), "{tick:?}");
    assert_eq!(
        [read_at, read_at + tick].map(|it| scene.spread.next_read(it).is_some()),
        [true, false]
    );
    assert!(scene.send().is_empty());
    assert!(!scene.poll_after(4).is_empty());

    scene.settle();
    scene.rig.wait(20);
    assert!(!scene.send().is_empty() && !scene.send().is_empty(), "a lull is followed by no tick");
}

/// Sends once in each round trip, for long enough that its length is known.
fn learn_round_trip(scene: &mut Scene, millis: u64) {
    for _ in 0..100 {
        let sent = scene.send();
        scene.rig.wait(millis);
        scene.answer(&sent);
        scene.settle();
    }
}

#[test]
fn a_source_is_given_a_few_round_trips_and_one_late_answer_does_not_prolong_that() {
    let mut scene = Scene::of(3, A);
    learn_round_trip(&mut scene, 4);
    let patience = |scene: &Scene| scene.spread.passes.starvation().as_millis();
    assert!((8..=16).contains(&patience(&scene)), "{}", patience(&scene));
    let sent = scene.send();
    scene.rig.wait(1_000);
    scene.answer(&sent);
    scene.send();
    assert!((8..=20).contains(&patience(&scene)), "{}", patience(&scene));
}

#[test]
fn a_connection_without_room_causes_no_passes_and_is_caught_up_when_it_has_some() {
    let mut scene = Scene::of(2, A);
    let mut passes = 0;
    for _ in 0..10 {
        scene.rig.wait(10);
        let (mut cx, offer) = (scene.rig.cx(), Offer { has_sends: true, busy_since: None });
        let pass = scene.spread.begin_pass(&mut cx, &scene.streams, offer);
        if pass.is_some() {
            passes += 1;
            scene.streams.push(A, chunk(8));
            scene.spread.gather(cx.now, &mut scene.streams);
        }
        scene.spread.transmit(&mut cx, &scene.streams, pass);
    }
    let written = chunks_in(&scene.rig.take_sent()).len();
    assert_eq!((passes, chunks_in(&scene.poll()).len()), (written + 1, 1));
}

#[test]
fn a_member_that_is_alone_begins_a_pass_whenever_it_has_something_to_send() {
    let Scene { mut rig, mut spread, streams, .. } = Scene::of(1, A);
    for has_sends in [false, true] {
        let offer = Offer { has_sends, busy_since: None };
        assert_eq!(spread.begin_pass(&mut rig.cx(), &streams, offer).is_some(), has_sends);
    }
}

#[test]
fn the_round_trip_is_that_of_the_middle_neighbour_less_the_time_that_it_kept_the_frame() {
    let mut scene = Scene::of(6, A);
    for _ in 0..100 {
        let sent = scene.send();
        scene.rig.wait(100);
        for (frame, millis) in sent.iter().zip([90, 1, 2, 5, 80]) {
            let echo = Some((said(frame).stamps.now, (100 - millis) * 1_000));
            scene
                .hear(frame.to, Data { stamps: Stamps { now: 0, echo }, ..rig::data() }, &[])
                .unwrap();
        }
        scene.settle();
    }
    let round_trip = scene.spread.passes.round_trip();
    assert!((4_900..=5_000).contains(&round_trip.as_micros()), "{round_trip:?}");
}

#[test]
fn however_short_the_round_trip_a_relay_rests_for_longer_than_its_writes_took() {
    let mut scene = Scene::on_the_rows(12, A);
    let frames = scene.send().len() as u32;
    (0..2).for_each(|_| _ = scene.send());
    let rest = scene.spread.next_read(scene.rig.now).unwrap() - scene.rig.now;
    assert!(
        (1..4).contains(&(rest.as_micros() / (frames * TICK_FOR_EACH_FRAME).as_micros())),
        "{rest:?}"
    );
}

#[test]
fn a_round_trip_that_has_fallen_far_is_believed_within_a_few_passes() {
    let mut scene = Scene::of(12, A);
    learn_round_trip(&mut scene, 200);
    for _ in 0..3 {
        scene.rig.wait(20);
        let sent = scene.send();
        scene.rig.wait(1);
        scene.answer(&sent);
    }
    assert!(scene.spread.passes.round_trip() < Duration::from_millis(10));
}
