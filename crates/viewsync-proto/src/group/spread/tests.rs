//! One member's spreading, among neighbours whose frames are made up. How whole views behave is told
//! in the simulator's stories.

use std::time::Duration;

use super::*;
use crate::group::rig::{self, A, Arrival, B, C, D, Rig, Sent, chunk};
use crate::wire::{Ack, Agreed, Progress};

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
            scene.hear(from, rig::data(), &[]).unwrap();
        }
        scene.rig.wait(100);
        assert!(scene.poll().is_empty() && !scene.spread.is_unsettled());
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
        let is_pass = self.spread.begins_pass(&mut cx, &self.streams, self.offer);
        if is_pass && std::mem::take(&mut self.offer.has_sends) {
            self.streams.push(self.me, chunk(8));
            self.spread.gather(cx.now, &mut self.streams);
        }
        self.spread.transmit(&mut cx, &self.streams, is_pass);
        self.rig.take_sent()
    }

    fn send(&mut self) -> Vec<Sent> {
        self.offer.has_sends = true;
        self.poll()
    }
}

fn acks(sender: Rank, members: &[Rank], held: u64) -> Data {
    let ack = |&member: &Rank| Ack::new(sender, member, Progress { held, delivered: held });
    Data { acks: members.iter().map(ack).collect(), ..rig::data() }
}

#[test]
fn a_pass_waits_for_a_busy_application_but_not_for_one_that_is_never_idle() {
    for size in [3, ONE_ROW_UP_TO + 1] {
        let mut scene = Scene::of(size, A);
        for _ in 0..2 {
            let is_held_back = |_: &u32| {
                scene.rig.now = scene.rig.now + Duration::from_micros(100);
                scene.offer.busy_since = Some(scene.rig.now);
                scene.send().is_empty()
            };
            let waited = (0..1_000).take_while(is_held_back).count();
            assert!((1..200).contains(&waited), "{waited} tenths of a millisecond");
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
