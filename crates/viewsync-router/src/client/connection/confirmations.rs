//! The replies to writes that wait in the outbox for an earlier one.
//!
//! No confirmation is passed on after a pause of this server unless its group has vouched for it since. The group may
//! have lost the write, been refilled, and sold the same seat. A lane sees to that until it has handed the reply over.
//! From then on it is kept here, and after a pause it stays in its slot until the lane has asked.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use viewsync_proto::Time;
use viewsync_replica::request;

use super::Connection;
use super::backlog::{Backlog, IN_DOUBT, Warrant};
use crate::limits::STALE_CONFIRMATIONS;
use crate::net::GroupId;
use crate::timing::{Clock, TIMEOUT};
use crate::{ClientId, Stats};

/// Of a longer request only the keys are kept. A shorter one is copied, which costs less than finding them.
const WHOLE_REQUEST_BYTES: usize = 256;

/// A request's slot, and its group.
type Key = (u64, GroupId);

/// A confirmation that has been held through a pause, with so many reads of its keys.
pub struct Doubt {
    pub client: ClientId,
    pub slot: u64,
    pub warrant: Warrant,
    pub reads: Bytes,
    pub count: usize,
    pub began: Time,
}

#[derive(Default)]
pub struct Confirmations {
    held: BTreeMap<Key, Confirmation>,
    /// The memory that those take.
    pub bytes: usize,
    /// Those that their groups have yet to vouch for, and those of them that no lane knows of.
    doubted: BTreeSet<Key>,
    unasked: Vec<Key>,
    /// The end of the latest pause that has been heeded.
    woke_at: Time,
}

struct Confirmation {
    warrant: Warrant,
    /// Requests that name the keys of the write.
    requests: Vec<u8>,
    received_at: Time,
    /// How often its group has vouched for it, only for that to wait out another pause.
    stale_answers: u8,
}

impl Confirmations {
    fn remove(&mut self, key: Key) {
        self.bytes -=
            self.held.remove(&key).map_or(0, |it| size_of::<Confirmation>() + it.requests.len());
    }
}

impl Connection {
    /// This is about to be the reply to the backlog's first request.
    pub(super) fn note_confirmation(
        &mut self,
        clock: &Clock,
        (id, warrant): (GroupId, Warrant),
        backlog: &Backlog,
        reply: &[u8],
    ) {
        let request = &backlog.requests[0];
        // An operator's writes are a refill, whose group answers nobody else. A renewal grants nothing new.
        if !request.writes
            || !self.outbox.would_hold(request.slot)
            || reply.starts_with(b"-")
            || self.handshake.is_operator()
            || self.renewals.has(request.slot)
        {
            return;
        }
        self.heed_pause(clock);
        self.outbox.keep_apart(request.slot);
        let (whole, mut requests) = (&backlog.encoded[..request.encoded_bytes as usize], vec![]);
        match whole.len() <= WHOLE_REQUEST_BYTES {
            true => requests.extend_from_slice(whole),
            false => _ = request::reads_for(&mut requests, whole),
        }
        let all = &mut self.confirmations;
        all.bytes += size_of::<Confirmation>() + requests.len();
        let new = Confirmation { warrant, requests, received_at: clock.now, stale_answers: 0 };
        let held = all.held.entry((request.slot, id));
        // The parts of one command that one group has answered stand or fall together.
        held.and_modify(|it| {
            it.requests.extend_from_slice(&new.requests);
            all.bytes -= size_of::<Confirmation>();
        })
        .or_insert(new);
    }

    /// It must precede whatever could let a reply out of its slot.
    pub fn heed_pause(&mut self, clock: &Clock) {
        let all = &mut self.confirmations;
        while let Some(key) =
            all.held.keys().next().copied().filter(|it| self.outbox.has_left(it.0))
        {
            all.remove(key);
        }
        if std::mem::replace(&mut all.woke_at, clock.woke_at) < clock.woke_at {
            all.unasked.extend(all.held.keys().filter(|it| all.doubted.insert(**it)));
            self.outbox.hold_from(all.doubted.first().map(|it| it.0));
        }
    }

    /// What to ask of each group.
    pub fn take_doubts(&mut self, clock: &Clock, doubts: &mut Vec<(GroupId, Doubt)>) {
        for key in std::mem::take(&mut self.confirmations.unasked) {
            let held = self.confirmations.held.get(&key);
            let (warrant, requests) =
                held.map_or_else(Default::default, |it| (it.warrant, &it.requests[..]));
            let (mut reads, client, began) = (Vec::new(), self.id(), clock.running);
            let (count, slot) = (request::reads_for(&mut reads, requests), key.0);
            doubts
                .push((key.1, Doubt { client, slot, warrant, reads: reads.into(), count, began }));
        }
    }

    /// Its group has vouched for it in answer to a question of that time, or will not.
    pub fn resolve_doubt(
        &mut self,
        clock: &Clock,
        stats: &mut Stats,
        key: Key,
        mut vouched_at: Option<Time>,
    ) {
        self.heed_pause(clock);
        let all = &mut self.confirmations;
        if let Some(held) = all.held.get_mut(&key) {
            if vouched_at.take_if(|it| clock.has_paused_since(*it)).is_some() {
                held.stale_answers = held.stale_answers.saturating_add(1);
                if held.stale_answers < STALE_CONFIRMATIONS
                    || clock.now - held.received_at < TIMEOUT
                {
                    return all.unasked.push(key);
                }
            }
            if vouched_at.is_none() {
                all.remove(key);
                stats.note_reply(IN_DOUBT);
                self.outbox.retract(key.0, IN_DOUBT);
                self.retract_pop(key.0, IN_DOUBT);
            }
        }
        self.confirmations.doubted.remove(&key);
        self.outbox.hold_from(self.confirmations.doubted.first().map(|it| it.0));
    }
}
