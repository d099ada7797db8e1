//! One connection's unanswered requests for one group, and the ways in which each can end.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};
use viewsync_engine::Command;
use viewsync_proto::{Epoch, Time};
use viewsync_replica::{Batch, Caller, Run, RunReplies, Serial, Watch};
use viewsync_resp::Protocol;

use super::Connection;
use crate::Stats;
use crate::net::{GroupId, Net};

pub const IN_DOUBT: &[u8] = b"-INDOUBT the write may or may not have happened\r\n";
const ORDER_IN_DOUBT: &[u8] = b"-INDOUBT the command may have taken effect, or may yet: \
                                do not refill the group again, but repeat this command\r\n";

#[derive(Default)]
pub struct Backlog {
    /// Each as the owner takes it.
    pub encoded: BytesMut,
    pub requests: VecDeque<Request>,
    /// Its runs that are in batches, oldest first. They end in that order, and every call is about the first.
    sent: VecDeque<Sent>,
    /// A run has ended with requests unanswered. Those after it have made no edit, and their replies do not count.
    has_gap: bool,
    /// How many moves had been heard of when it was last seen that these requests are for this group.
    pub(super) moves: u64,
}

/// How many of a run's requests have been given up on, and how many are left.
#[derive(Clone, Copy, Default)]
struct Sent {
    given_up: usize,
    left: usize,
}

#[derive(Clone, Copy)]
pub struct Request {
    pub kind: Kind,
    pub slot: u64,
    pub part: u16,
    pub encoded_bytes: u32,
    /// The least that the client can have sent for it.
    pub sent_bytes: u32,
    /// The earliest that it may have reached the socket, and when it was read.
    pub arrived: Time,
    pub started: Time,
    pub writes: bool,
    /// It is not worth trying at any other member.
    pub needs_owner: bool,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Command(&'static Command),
    Watch,
    /// `KEYSTAMP`.
    Stamp,
    /// `RESUME` or `HALT`.
    Order,
    /// A step in giving a group a script. No client asked for it, so it has no slot.
    Fetch,
}

/// What a confirmation rests on: its group's epoch, and the last gain of pieces that its batch named.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Warrant {
    pub epoch: Option<Epoch>,
    pub gained: Option<Serial>,
}

impl Warrant {
    pub fn of(batch: &Batch) -> Warrant {
        Warrant { epoch: Some(batch.term.view.epoch), gained: batch.gained }
    }

    /// For what this server's own member has just answered.
    pub fn local(net: &Net, id: GroupId) -> Warrant {
        let epoch = net.groups[id].term().map(|it| it.view.epoch);
        Warrant { epoch, gained: net.groups.gained(id) }
    }
}

impl Request {
    pub fn memory_bytes(&self) -> usize {
        self.encoded_bytes as usize + size_of::<Request>()
    }
}

impl Backlog {
    pub fn placed_at(moves: u64) -> Backlog {
        Backlog { moves, ..Backlog::default() }
    }

    /// Takes out the requests that are in no batch.
    pub(super) fn take_unsent(&mut self) -> Vec<(Request, BytesMut)> {
        let unsent = self.requests.split_off(self.sent_requests());
        let mut encoded =
            self.encoded.split_off(self.requests.iter().map(|it| it.encoded_bytes as usize).sum());
        unsent.into_iter().map(|it| (it, encoded.split_to(it.encoded_bytes as usize))).collect()
    }

    /// Whether it has a run in a batch, none of whose requests has been given up on.
    pub fn awaits_whole_run(&self) -> bool {
        self.sent.front().is_some_and(|it| it.given_up == 0)
    }

    fn sent_requests(&self) -> usize {
        self.sent.iter().map(|it| it.left).sum()
    }

    /// The requests that could go in a run behind those that are under way.
    pub fn followers(&self) -> impl Iterator<Item = &Request> + Clone {
        let has_order = self.requests.front().is_some_and(|it| matches!(it.kind, Kind::Order));
        let from =
            if self.has_gap || has_order { self.requests.len() } else { self.sent_requests() };
        self.requests.range(from..).take_while(|it| !matches!(it.kind, Kind::Order))
    }

    /// For a backlog whose first run has ended. Gives nothing while a later one is under way.
    pub(super) fn withdraw_last(&mut self) -> Option<Request> {
        if self.sent.len() > 1 {
            return None;
        }
        let request = self.requests.pop_back()?;
        self.encoded.truncate(self.encoded.len() - request.encoded_bytes as usize);
        Some(request)
    }

    pub(super) fn pop(&mut self) -> Option<Request> {
        let request = self.requests.pop_front()?;
        self.encoded.advance(request.encoded_bytes as usize);
        Some(request)
    }
}

/// What the client is told of an owner's reply to `KEYSTAMP`, unless that is an error.
fn stamp_reply(reply: &[u8]) -> Option<Vec<u8>> {
    Watch::from_reply(reply)
        .map(|_| [format!("${}\r\n", reply.len()).as_bytes(), reply, b"\r\n"].concat())
}

impl Connection {
    /// Also says whether any of them writes. They stay in the backlog until they are answered.
    pub fn take_run(
        &mut self,
        net: &Net,
        id: GroupId,
        most_bytes: usize,
        most_requests: usize,
    ) -> Option<(Run, bool)> {
        let (returning, wants_receipts) =
            (self.putting_back(), self.may_hold_a_pop().then_some(true));
        let backlog = self.backlogs.get_mut(&id)?;
        let (mut count, mut bytes, mut has_writes) = (0, 0, false);
        let (mut puts_back, mut wants_stamps) = (None, None);
        let sent = backlog.sent_requests();
        for request in backlog.requests.range(sent..).take(most_requests) {
            // Nothing follows a command that puts something back, and it is alone in its run.
            let receipt = returning.filter(|it| it.0 == request.slot).map(|it| it.1);
            if count > 0
                && (receipt.is_some() || bytes + request.encoded_bytes as usize > most_bytes)
            {
                break;
            }
            puts_back = receipt;
            wants_stamps = wants_stamps.or(matches!(request.kind, Kind::Stamp).then_some(true));
            (count, bytes) = (count + 1, bytes + request.encoded_bytes as usize);
            has_writes |= request.writes;
        }
        backlog.sent.push_back(Sent { given_up: 0, left: count });
        let from: usize = backlog.requests.range(..sent).map(|it| it.encoded_bytes as usize).sum();
        let requests = Bytes::copy_from_slice(&backlog.encoded[from..][..bytes]);
        // An order is the operator's, whoever is logged in. It is always alone in its run.
        let is_order = backlog.requests.front().is_some_and(|it| matches!(it.kind, Kind::Order));
        let operator =
            (is_order || self.handshake.is_operator()).then(|| self.orders.describe(net, id));
        let caller = Caller {
            speaks_resp3: self.handshake.protocol == Protocol::Resp3,
            operator,
            author: self.listening.author(),
            wants_touched_keys: self.listening.has_tracked_reads().then_some(true),
            wants_receipts,
            puts_back,
            wants_stamps,
        };
        Some((Run { caller, requests }, has_writes))
    }

    /// Returns the size of the requests that were answered.
    pub fn answer(
        &mut self,
        net: &Net,
        stats: &mut Stats,
        id: GroupId,
        warrant: Warrant,
        replies: RunReplies,
    ) -> usize {
        let Some(mut backlog) = self.backlogs.remove(&id) else { return 0 };
        let run = backlog.sent.front().filter(|_| !backlog.has_gap).copied();
        let (Sent { given_up, left }, before) = (run.unwrap_or_default(), backlog.encoded.len());
        let mut writes = 0;
        for reply in replies.iter().skip(given_up).take(left) {
            self.note_if_slow(stats, net.clock.now, &backlog);
            self.note_confirmation(&net.clock, (id, warrant), &backlog, reply);
            let request = backlog.pop().expect("what was sent is still there");
            backlog.sent[0].left -= 1;
            writes += usize::from(request.writes);
            let error = self.check_listing(net, id, &request);
            self.finish(net, stats, id, request, error.unwrap_or(reply));
        }
        let edits = replies.edits.unwrap_or(writes);
        self.place.note_replies(replies.lengths.len(), edits);
        self.habits.note_replies(replies.lengths.len(), writes, edits);
        let answered = before - backlog.encoded.len();
        self.backlogs.insert(id, backlog);
        answered
    }

    pub fn note_unconfirmed(&mut self, id: GroupId, replies: RunReplies) {
        let Some(backlog) = self.backlogs.get(&id).filter(|it| !it.has_gap) else { return };
        let Sent { given_up, left } = backlog.sent.front().copied().unwrap_or_default();
        let answered = replies.iter().skip(given_up).take(left).zip(&backlog.requests);
        if let Some(((reply, request), waiting)) = answered.last().zip(self.waiting.as_mut()) {
            waiting.note_unconfirmed(request.slot, reply);
        }
    }

    /// Its run is no longer in a batch. Returns whether it has more to send, and no other run under way.
    pub fn unsend(&mut self, id: GroupId) -> bool {
        let Some(backlog) = self.backlogs.get_mut(&id) else { return false };
        let unanswered = backlog.sent.pop_front().unwrap_or_default().left;
        if let Some(next) = backlog.sent.front_mut() {
            next.left += unanswered;
            backlog.has_gap |= unanswered > 0;
            return false;
        }
        backlog.has_gap = false;
        !backlog.requests.is_empty() || self.backlogs.remove(&id).is_none()
    }

    /// Fails what has waited too long. Returns whether anything is left of its run or, if it has none, at all.
    pub fn expire(&mut self, net: &Net, stats: &mut Stats, id: GroupId) -> bool {
        let timeout = net.groups[id].timeout(&net.clock);
        let is_due = |it: &Request| net.clock.running - it.arrived >= timeout;
        while self.backlogs.get(&id).and_then(|it| it.requests.front()).is_some_and(is_due) {
            self.fail_first(net, stats, id);
        }
        match self.backlogs.get(&id).and_then(|it| it.sent.front()) {
            Some(run) => run.left > 0,
            None => self.unsend(id),
        }
    }

    /// Nobody will ever know what became of its run, and no read of that may come after a later run's write. Whatever
    /// follows the last write can be sent again.
    pub fn abandon(&mut self, net: &Net, stats: &mut Stats, id: GroupId) {
        let Some(backlog) = self.backlogs.get(&id) else { return };
        let last_write =
            backlog.requests.range(..backlog.sent_requests()).rposition(|it| it.writes);
        (0..last_write.map_or(0, |it| it + 1)).for_each(|_| self.fail_first(net, stats, id));
    }

    fn fail_first(&mut self, net: &Net, stats: &mut Stats, id: GroupId) {
        self.backlogs.get(&id).inspect(|it| self.note_if_slow(stats, net.clock.now, it));
        let Some(backlog) = self.backlogs.get_mut(&id) else { return };
        let Some(request) = backlog.pop() else { return };
        let run = backlog.sent.iter_mut().find(|it| it.left > 0);
        let was_sent =
            run.map(|it| *it = Sent { given_up: it.given_up + 1, left: it.left - 1 }).is_some();
        let reply = match request.kind {
            Kind::Order if was_sent => ORDER_IN_DOUBT.into(),
            _ if was_sent && request.writes => IN_DOUBT.into(),
            _ => format!("-{}\r\n", net.groups[id].unavailable()).into_bytes(),
        };
        self.finish(net, stats, id, request, &reply);
    }

    pub(super) fn finish(
        &mut self,
        net: &Net,
        stats: &mut Stats,
        id: GroupId,
        request: Request,
        reply: &[u8],
    ) {
        self.heed_pause(&net.clock);
        self.queued_bytes -= request.memory_bytes();
        self.unanswered_bytes -= request.sent_bytes as usize;
        self.unanswered_writes -= usize::from(request.writes);
        if let Kind::Fetch = request.kind {
            return self.scripts.fetching.note_reply(id, &request, reply);
        }
        let seen = net.groups[id].answer_is_after.map(|it| (id, it));
        let mut reply = self.listening.end_reads(id, request.slot, seen, reply);
        if request.writes && matches!(request.kind, Kind::Command(_)) {
            self.orders.gaps.note_reply_to_write(&self.handshake, id, reply);
        }
        let stamp;
        if matches!(request.kind, Kind::Command(it) if it.name == "script") {
            self.note_script_reply(net, id, reply);
        }
        match request.kind {
            Kind::Command(command) if request.part == 0 => {
                stats.of(command).observe(net.clock.now - request.started)
            }
            Kind::Command(_) | Kind::Fetch => {}
            Kind::Watch => reply = self.transaction.handle_watch_reply(reply),
            Kind::Stamp => {
                stamp = stamp_reply(reply);
                reply = stamp.as_deref().unwrap_or(reply);
            }
            Kind::Order => reply = self.orders.handle_reply(net, id, reply),
        }
        reply = self.handle_blocked_reply(request.slot, reply);
        stats.note_reply(reply);
        let told = stats.keep_reason(reply);
        if !self.renewals.take_reply(&request, told) {
            self.outbox.fill(request.slot, request.part, told);
        }
        self.count_refusals(net, id, reply);
    }
}
