//! Lets a cache's replica ride on an application. Its broadcasts travel inside the application's messages, and its
//! snapshots ahead of the application's. So every check of the protocol still applies.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::task::Waker;

use bytes::{Buf, BufMut, Bytes};
use viewsync_owners::Input;
use viewsync_proto::{
    BarrierId, Event, Member, Outcome, Refusal, SendError, SnapshotId, View, ViewId,
};

use super::{App, Stage, Surroundings};
use crate::agenda::{MS, Micros};
use crate::oracle::Oracle;
use crate::state::MessageId;
use crate::violation::Checked;

/// An event that the replica has yet to be given.
pub(crate) enum Tapped {
    View(Arc<View>, usize),
    Message(Member, Bytes),
    SnapshotPart(Bytes),
    SnapshotWanted(SnapshotId),
    Plain(Input<'static>),
}

#[derive(Default)]
pub(crate) struct Tap {
    /// It writes one part in a turn, so a large state in small parts would take it seconds.
    pub has_large_parts: bool,
    pub events: VecDeque<Tapped>,
    sends: Vec<(MessageId, Receipt)>,
    barriers: BTreeMap<BarrierId, Receipt>,
    /// Why the last send failed, and until when that is taken to hold. A replica tries again at each turn, and
    /// each try would make the node ask for another turn.
    failure: Option<(SendError, Micros)>,
}

/// The furthest stage that has been reached, or the refusal.
#[derive(Clone, Default)]
pub(crate) struct Receipt(Arc<Mutex<Option<Result<viewsync_owners::Stage, Refusal>>>>);

impl Receipt {
    fn set(&self, outcome: Result<viewsync_owners::Stage, Refusal>) {
        *self.0.lock().unwrap() = Some(outcome);
    }
}

impl viewsync_owners::Receipt for Receipt {
    fn has_reached(&mut self, stage: viewsync_owners::Stage, _: &Waker) -> bool {
        let reached = self.0.lock().unwrap().and_then(Result::ok);
        [Some(stage), Some(viewsync_owners::Stage::Stable)].contains(&reached)
    }

    fn refusal(&self) -> Option<Refusal> {
        self.0.lock().unwrap().and_then(Result::err)
    }
}

impl Tap {
    pub fn hear_message(&mut self, from: &Member, payload: &[u8]) {
        let cargo = MessageId::cargo_of(payload).map(Bytes::copy_from_slice);
        self.events.extend(cargo.map(|cargo| Tapped::Message(from.clone(), cargo)));
    }

    pub fn hear_barrier(&mut self, barrier: BarrierId, result: Result<(), Refusal>) {
        if let Some(receipt) = self.barriers.remove(&barrier) {
            receipt.set(result.map(|()| viewsync_owners::Stage::Stable));
        }
    }

    /// Copies to each receipt what the application has been told of its send.
    pub fn update_receipts(&mut self, oracle: &Oracle) {
        use viewsync_owners::Stage::{Committed, Stable};
        self.sends.retain(|(message, receipt)| {
            let outcome = match oracle.outcome(*message) {
                Some(Outcome::Stable) => Ok(Stable),
                Some(Outcome::Refused(why)) => Err(why),
                _ if oracle.is_committed(*message) => Ok(Committed),
                _ => return true,
            };
            receipt.set(outcome);
            outcome == Ok(Committed)
        });
    }
}

impl App {
    /// Call it before the application handles the event.
    pub(super) fn tap_event(&mut self, event: &Event) {
        let Some(Tap { events, .. }) = &mut self.tap else { return };
        if let (Event::SnapshotEnd, Stage::Loading(bytes)) = (event, &mut self.stage) {
            let mut rest = &bytes[..];
            while rest.get_u8() == 1 {
                let length = rest.get_u32() as usize;
                events.push_back(Tapped::SnapshotPart(rest.copy_to_bytes(length)));
            }
            *bytes = rest.to_vec();
        }
        events.push_back(match event {
            Event::View { view, me } => Tapped::View(view.clone(), *me),
            Event::SnapshotWanted(id) => Tapped::SnapshotWanted(*id),
            Event::Minority => Tapped::Plain(Input::Minority),
            Event::Primary => Tapped::Plain(Input::Primary),
            Event::Excluded => Tapped::Plain(Input::Excluded),
            Event::Reset => Tapped::Plain(Input::Reset),
            Event::SnapshotEnd => Tapped::Plain(Input::SnapshotEnd),
            Event::Messages(_) | Event::Replay(_) | Event::SnapshotPart(_) | Event::Left => return,
        });
    }

    /// Call it before the application next works, which is when it begins to write that snapshot.
    pub(crate) fn preface_snapshot(&mut self, id: SnapshotId, parts: impl Iterator<Item = Bytes>) {
        let mut preface = Vec::new();
        for part in parts {
            preface.put_u8(1);
            preface.put_u32(part.len() as u32);
            preface.put(part);
        }
        // A fault may already have aborted it.
        if let Some((_, own)) = self.snapshots.iter_mut().find(|it| it.0 == id) {
            *own = [&preface[..], &[0], own].concat().into();
        }
    }

    pub(crate) fn send_cargo(
        &mut self,
        at: &mut Surroundings<'_>,
        view: ViewId,
        cargo: &[u8],
    ) -> Checked<Result<Receipt, SendError>> {
        assert_eq!(self.view().map(|it| it.id), Some(view), "a replica sends only in its view");
        if let Some((why, _)) = self.tap.get_or_insert_default().failure.filter(|&(why, until)| {
            if why == SendError::Full { self.awaiting_room } else { at.now < until }
        }) {
            return Ok(Err(why));
        }
        let payload = at.oracle.next_message().with_cargo(cargo);
        let sent = self.send_payload(at, &payload, true)?;
        self.tap.get_or_insert_default().failure = sent.err().map(|why| (why, at.now + MS));
        Ok(sent.map(|message| {
            let receipt = Receipt::default();
            self.tap.get_or_insert_default().sends.push((message, receipt.clone()));
            receipt
        }))
    }

    pub(crate) fn begin_tapped_barrier(
        &mut self,
        at: &mut Surroundings<'_>,
        view: ViewId,
    ) -> Receipt {
        // The two calls share one barrier, so the application checks it too.
        self.begin_barrier(at);
        match at.node.barrier(self.group, view) {
            Ok(id) => self.tap.get_or_insert_default().barriers.entry(id).or_default().clone(),
            Err(why) => Receipt(Arc::new(Mutex::new(Some(Err(why))))),
        }
    }
}
