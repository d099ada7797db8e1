//! An owner's side of its term: its decisions and reads, from when they are made until they may be answered.

use std::collections::VecDeque;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use viewsync_proto::{Refusal, SendError, Time, Uncommitted};

use crate::assignment::{Membership, Panel, Stage, Term};
use crate::decision::{Apply, Decision};
use crate::log::Log;
use crate::network::Receipt;
use crate::wire::{Header, Kind, MAX_DECISION_BYTES, Notice, Outlet, Place};

/// An owner that has sent nothing for this long sends an empty decision, if the others have yet to hear
/// that its last is settled, or if a confirmation may have been lost. It repeats a read's question as often.
const REMIND_AFTER: Duration = Duration::from_millis(100);
/// For so long after a mark is asked for, nothing is applied on delivery. A member could not read past such an entry.
const READERS_LAST: Duration = Duration::from_secs(1);

/// A decision, which takes one entry of the log for each message that it spans.
struct Sent {
    /// That of its last entry.
    index: u64,
    payload: Bytes,
    apply: Apply,
    /// For the entries that have gone out.
    receipts: Vec<Box<dyn Receipt>>,
    decision: Decision,
}

impl Sent {
    fn pieces(&self) -> usize {
        pieces(&self.payload)
    }

    fn has_reached(&mut self, stage: Stage, waker: &Waker) -> bool {
        self.receipts.len() == self.pieces()
            && self.receipts.iter_mut().all(|it| it.has_reached(stage, waker))
    }
}

/// That of a piece which was refused at once.
impl Receipt for Refusal {
    fn has_reached(&mut self, _: Stage, _: &Waker) -> bool {
        false
    }

    fn refusal(&self) -> Option<Refusal> {
        Some(*self)
    }
}

fn pieces(payload: &[u8]) -> usize {
    payload.len().div_ceil(MAX_DECISION_BYTES).max(1)
}

/// It may be answered once the entries that it rests on are settled, and both the view and the term are known to
/// have been current after it was made.
struct Read {
    after: u64,
    barrier: Box<dyn Receipt>,
    /// The number of its question to the followers.
    check: u64,
    decision: Decision,
}

pub(super) struct Tenure {
    term: Term,
    membership: Membership,
    panel: Panel,
    /// All until they may be answered. Marks wait for fewer entries than the owner's own reads, so they queue apart.
    sent: VecDeque<Sent>,
    reads: VecDeque<Read>,
    marks: VecDeque<Read>,
    /// The last entry that has gone out, and when.
    last_index: u64,
    sent_at: Time,
    /// The log's own mark is further on, if entries are applied on delivery.
    settled: u64,
    /// The longest log that a follower has confirmed.
    confirmed: u64,
    /// The latest question to the followers, when it was last put, and the latest that one of them has answered.
    checks: u64,
    asked_at: Time,
    checked: u64,
    /// The ranks that have the term's opening, one bit each.
    opened_for: u128,
    /// The last entry that must not be applied before it is settled.
    held_back: u64,
    /// The last entry that is to be applied on delivery, and until when there will be no more.
    on_delivery: u64,
    has_readers_until: Time,
    /// The last index settled that the others need to apply too, the last that they need at once, and the last
    /// that they were told to.
    worth_telling: u64,
    urgent: u64,
    told: u64,
}

impl Tenure {
    pub fn new(term: Term, log: &Log, membership: Membership, panel: Panel, now: Time) -> Tenure {
        let unasked = if panel.followers.is_some() { 0 } else { u64::MAX };
        Tenure {
            term,
            membership,
            panel,
            sent: VecDeque::new(),
            reads: VecDeque::new(),
            marks: VecDeque::new(),
            last_index: log.opened_at,
            sent_at: now,
            settled: 0,
            confirmed: unasked,
            checks: 0,
            asked_at: now,
            checked: unasked,
            opened_for: 0,
            held_back: 0,
            on_delivery: 0,
            has_readers_until: Time::default(),
            worth_telling: log.opened_at,
            urgent: 0,
            told: 0,
        }
    }

    /// It fails if not even the first piece can be sent. The rest follow as there is room.
    pub fn decide(
        &mut self,
        out: &mut impl Outlet,
        payload: Bytes,
        apply: Apply,
        now: Time,
    ) -> Result<Decision, SendError> {
        // At stable, a first entry that is stable shows that the views before are too.
        let is_proven = self.membership.settle_at == Stage::Committed || self.last_index > 0;
        if payload.is_empty() && is_proven {
            let (read, decision) = self.begin_read(out, self.end(), now);
            self.reads.push_back(read);
            return Ok(decision);
        }
        self.append(out, payload, apply, now)
    }

    /// Once it is `Ok`, [`Tenure::mark`] covers whatever any member had answered or applied before this call.
    pub fn begin_mark(&mut self, out: &mut impl Outlet, now: Time) -> Decision {
        self.has_readers_until = now + READERS_LAST;
        let first = u64::from(self.membership.settle_at == Stage::Stable);
        let (read, decision) = self.begin_read(out, self.on_delivery.max(first), now);
        self.marks.push_back(read);
        decision
    }

    pub fn mark(&self) -> u64 {
        self.settled
    }

    fn begin_read(&mut self, out: &mut impl Outlet, after: u64, now: Time) -> (Read, Decision) {
        self.checks += 1;
        self.ask_followers(out, now);
        let (barrier, check, decision) = (out.barrier(), self.checks, Decision::pending());
        (Read { after, barrier, check, decision: decision.clone() }, decision)
    }

    /// The last index, once every piece has gone out.
    fn end(&self) -> u64 {
        self.sent.back().map_or(0, |last| last.index).max(self.last_index)
    }

    fn ask_followers(&mut self, out: &mut impl Outlet, now: Time) {
        self.asked_at = now;
        for rank in self.panel.followers.into_iter().flat_map(<[_; 2]>::from) {
            out.tell(rank, self.term, Notice::Check(self.checks));
        }
    }

    fn append(
        &mut self,
        out: &mut impl Outlet,
        payload: Bytes,
        apply: Apply,
        now: Time,
    ) -> Result<Decision, SendError> {
        self.send_pieces(out, now)?;
        let (index, decision) = (self.last_index + pieces(&payload) as u64, Decision::pending());
        let sent = Sent { index, payload, apply, receipts: Vec::new(), decision: decision.clone() };
        self.sent.push_back(sent);
        let before = self.last_index;
        match self.send_pieces(out, now) {
            Err(error) if self.last_index == before => {
                self.sent.pop_back();
                Err(error)
            }
            _ => Ok(decision),
        }
    }

    fn send_pieces(&mut self, out: &mut impl Outlet, now: Time) -> Result<(), SendError> {
        let Some(last) = self.sent.back_mut() else { return Ok(()) };
        while last.receipts.len() < last.pieces() {
            let (index, start) = (self.last_index + 1, last.receipts.len() * MAX_DECISION_BYTES);
            let is_held_back = self.membership.settle_at == Stage::Committed
                || last.apply != Apply::OnDelivery
                || self.held_back > self.settled
                || now < self.has_readers_until;
            let settled = if is_held_back { self.settled } else { index };
            let pieces = if index == last.index { last.pieces() as u32 } else { 0 };
            let place = Place { index, settled, kind: Kind::Decision, pieces };
            let piece = &last.payload[start..last.payload.len().min(start + MAX_DECISION_BYTES)];
            last.receipts.push(match out.broadcast(Header::Entry(self.term, place), piece) {
                // Disks may stay full, and every read would wait for the rest of this decision.
                Err(SendError::Refused(why @ Refusal::DiskFull)) if start > 0 => Box::new(why),
                sent => sent?,
            });
            (self.last_index, self.sent_at, self.told) = (index, now, self.told.max(settled));
            if last.apply != Apply::OnDelivery {
                self.held_back = index;
            }
            if !is_held_back {
                self.on_delivery = index;
            }
        }
        Ok(())
    }

    /// Those that have not yet come back to a log of this length.
    pub fn beyond(&self, length: u64) -> impl DoubleEndedIterator<Item = &Bytes> {
        self.sent.iter().filter(move |sent| sent.index > length).map(|sent| &sent.payload)
    }

    pub fn handle_confirm(&mut self, from: usize, length: u64) {
        self.opened_for |= 1 << from;
        if self.panel.has_follower(from) {
            self.confirmed = self.confirmed.max(length);
        }
    }

    pub fn handle_checked(&mut self, check: u64) {
        self.checked = self.checked.max(check);
    }

    /// Moves the log's settled mark as far as it may go.
    pub fn settle(&mut self, waker: &Waker, log: &mut Log) {
        self.drop_refused();
        // What this term inherited may be held by too few to outlive the view, until a majority has it.
        // And until a follower has, the last owner may skip this term.
        if log.settled < log.opened_at
            && ((self.opened_for.count_ones() as usize) < self.membership.members / 2
                || self.confirmed < log.opened_at)
        {
            return;
        }
        self.settled = self.settled.max(log.opened_at);
        for sent in &mut self.sent {
            // Being committed also proves that no later view had been decided when it was sent.
            let has_spread = sent.has_reached(self.membership.settle_at, waker);
            if !has_spread || sent.index > self.confirmed.min(log.len()) {
                break;
            }
            self.settled = sent.index;
        }
        log.settled = log.settled.max(self.settled);
        self.answer(waker, log);
    }

    /// Says which may be answered. Call it whenever more has been settled or applied.
    pub fn answer(&mut self, waker: &Waker, log: &Log) {
        let done = self.settled.min(log.applied);
        while self.sent.front().is_some_and(|sent| sent.index <= done)
            && let Some(sent) = self.sent.pop_front()
        {
            if !sent.payload.is_empty() {
                self.worth_telling = sent.index;
            }
            if sent.apply == Apply::PromptlyOnceSettled {
                self.urgent = sent.index;
            }
            sent.decision.give(Ok(()));
        }
        for reads in [&mut self.reads, &mut self.marks] {
            while let Some(read) = reads.front_mut()
                && read.barrier.has_reached(Stage::Committed, waker)
                && read.check <= self.checked
                && read.after <= done
            {
                read.decision.give(Ok(()));
                reads.pop_front();
            }
        }
    }

    /// Members ignore whatever follows a hole, so its index can be used again. They also ignore the pieces of a
    /// decision that lacks its last.
    fn drop_refused(&mut self) {
        let refusal = self.sent.iter().enumerate().find_map(|(at, sent)| {
            let mut entries = (sent.index + 1 - sent.pieces() as u64..).zip(&sent.receipts);
            entries.find_map(|(index, receipt)| Some((at, index, receipt.refusal()?)))
        });
        if let Some((at, index, why)) = refusal {
            (self.last_index, self.told) = (index - 1, 0);
            self.held_back = self.held_back.min(self.last_index);
            self.on_delivery = self.on_delivery.min(self.last_index);
            self.sent.drain(at..).for_each(|it| refuse(&it.decision, why));
        }
        for reads in [&mut self.reads, &mut self.marks] {
            reads.retain(|read| {
                let rests_on = refusal.filter(|&(_, index, _)| read.after >= index);
                let why = rests_on.map(|(.., why)| why).or_else(|| read.barrier.refusal());
                why.inspect(|&why| refuse(&read.decision, why)).is_none()
            });
        }
    }

    /// Sends what is left of a large decision, and whatever may have been lost. Returns when to call it again.
    pub fn remind(&mut self, out: &mut impl Outlet, log: &Log, now: Time) -> Option<Time> {
        let before = self.last_index;
        let _ = self.send_pieces(out, now);
        if self.last_index > before {
            self.drop_refused();
        }
        let mut latest = self.reads.back().into_iter().chain(self.marks.back());
        let is_unchecked = latest.any(|read| read.check > self.checked);
        if is_unchecked && now >= self.asked_at + REMIND_AFTER {
            self.ask_followers(out, now);
        }
        let ask_at = is_unchecked.then_some(self.asked_at + REMIND_AFTER);
        let is_unconfirmed = log.settled < log.opened_at
            || self.sent.back().is_some_and(|last| last.index > self.confirmed);
        // The pieces of a refused decision are settled only by a later entry.
        let has_loose_end = self.sent.is_empty() && self.settled < self.last_index;
        if !is_unconfirmed && !has_loose_end && self.told >= self.worth_telling {
            return ask_at;
        }
        let is_urgent = self.told < self.urgent;
        if is_urgent || now >= self.sent_at + REMIND_AFTER {
            self.sent_at = now;
            // If the last has not even been committed, another would only queue behind it.
            let last = self.sent.back_mut();
            if last.is_none_or(|last| last.has_reached(Stage::Committed, out.waker())) {
                let _ = self.append(out, Bytes::new(), Apply::OnDelivery, now);
            }
        }
        ask_at.into_iter().chain([self.sent_at + REMIND_AFTER]).min()
    }

    /// Those who wait are told, though the decisions may yet be settled.
    pub fn doubt(&mut self) {
        self.drop_refused();
        let reads = self.reads.iter().chain(&self.marks).map(|read| &read.decision);
        for decision in self.sent.iter().map(|sent| &sent.decision).chain(reads) {
            decision.give(Err(Uncommitted::InDoubt));
        }
    }
}

fn refuse(decision: &Decision, why: Refusal) {
    decision.give(Err(Uncommitted::Refused(why)));
}

impl Drop for Tenure {
    fn drop(&mut self) {
        self.doubt();
    }
}
