//! What became of recent batches, so that a write outlives its connection, and its owner.
//!
//! A batch is tied to one term of one view. While that lasts, its owner knows whether it has seen the
//! batch, and can refuse it if it turns up later. Every member that moves on from the term has applied
//! the same updates of it, so afterwards any of them can say for certain whether the batch happened. The
//! records go into snapshots too, since a move can replace every member in a few milliseconds.
//!
//! An origin has one batch under way for each partition, so only the latest needs to be remembered.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use viewsync::owners::Decision;
use viewsync::{Uncommitted, ViewId};

use crate::op::{Replies, Reply};

const MAX_REPLY_BYTES: usize = 8 << 20;
const MAX_RECORDS: usize = 1 << 16;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BatchId {
    /// Random for each queue of each process, which takes another while a batch is in doubt.
    pub origin: u64,
    pub partition: u8,
    /// Higher for each batch from an origin.
    pub number: u64,
}

impl BatchId {
    pub fn lane(&self) -> (u64, u8) {
        (self.origin, self.partition)
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    Applied(Replies),
    /// It never will be either, so its requests can be made again.
    NotApplied,
    /// Another member may know, or this one later.
    Unknown,
    /// Its record has been dropped, as it will have been elsewhere.
    Forgotten,
}

/// A piece of a ledger, in a snapshot.
#[derive(Serialize, Deserialize)]
pub enum Page {
    Views(Option<(ViewId, ViewId)>),
    Record(BatchId, Option<Replies>),
}

#[derive(Default)]
pub struct Ledger {
    /// The first view that the records cover from its start, and the current one.
    views: Option<(ViewId, ViewId)>,
    /// By origin and partition: the latest batch delivered, and its replies unless they were dropped.
    applied: HashMap<(u64, u8), (u64, Option<Replies>)>,
    reply_bytes: usize,
    /// Likewise, as an owner in this term: the highest number seen, and the latest update sent.
    seen: HashMap<(u64, u8), (u64, Option<Decision>)>,
}

fn size(replies: &Option<Replies>) -> usize {
    let each = |reply: &Option<Reply>| size_of_val(reply) + reply.as_ref().map_or(0, Reply::size);
    replies.iter().flatten().map(each).sum()
}

impl Ledger {
    pub fn enter(&mut self, view: ViewId) {
        if self.applied.len() > MAX_RECORDS {
            *self = Ledger::default();
        }
        self.seen.clear();
        self.views = Some((self.views.map_or(view, |(first, _)| first), view));
    }

    pub fn end_term(&mut self, partition: u8) {
        self.seen.retain(|&(_, its), _| its != partition);
    }

    /// Whether an owner may act on this batch: not if its sender has since given up on it.
    pub fn admit(&mut self, id: BatchId) -> bool {
        // To make room would let in a batch that was called not applied. No real fleet has this many.
        if self.seen.len() >= MAX_RECORDS && !self.seen.contains_key(&id.lane()) {
            return false;
        }
        let (highest, _) = self.seen.entry(id.lane()).or_default();
        std::mem::replace(highest, id.number.max(*highest)) < id.number
    }

    pub fn note_sent(&mut self, id: BatchId, decision: Decision) {
        self.seen.entry(id.lane()).or_default().1 = Some(decision);
    }

    pub fn record(&mut self, id: BatchId, replies: Replies) {
        self.insert(id, Some(replies));
    }

    pub fn pages(&self) -> Vec<Page> {
        let records = self.applied.iter().map(|(&(origin, partition), (number, replies))| {
            Page::Record(BatchId { origin, partition, number: *number }, replies.clone())
        });
        records.chain([Page::Views(self.views)]).collect()
    }

    pub fn restore(&mut self, page: Page) {
        match page {
            Page::Views(views) => self.views = views,
            Page::Record(id, replies) => self.insert(id, replies),
        }
    }

    fn insert(&mut self, id: BatchId, replies: Option<Replies>) {
        self.reply_bytes += size(&replies);
        let old = self.applied.insert(id.lane(), (id.number, replies));
        self.reply_bytes -= old.map_or(0, |(_, replies)| size(&replies));
        while self.reply_bytes > MAX_REPLY_BYTES
            && let Some((_, largest)) = self.applied.values_mut().max_by_key(|(_, it)| size(it))
        {
            self.reply_bytes -= size(&largest.take());
        }
    }

    /// For a batch that was sent to this member in the current term.
    pub fn fate_at_owner(&mut self, id: BatchId) -> Fate {
        // It may still be on its way, in a connection that only its sender knows to be broken.
        self.admit(id);
        match self.seen.get(&id.lane()).and_then(|(_, sent)| sent.as_ref()).map(Decision::peek) {
            None | Some(Some(Ok(()) | Err(Uncommitted::Refused(_)))) => self.look_up(id),
            Some(None | Some(Err(Uncommitted::InDoubt))) => Fate::Unknown,
        }
    }

    pub fn fate_after(&self, view: ViewId, id: BatchId) -> Fate {
        match self.views {
            Some((first, now)) if (first..now).contains(&view) => self.look_up(id),
            // Every member has the same beginning, from a snapshot if need be, so waiting would not help.
            Some((first, _)) if view < first => Fate::Forgotten,
            _ => Fate::Unknown,
        }
    }

    /// For a batch whose term is over.
    pub fn look_up(&self, id: BatchId) -> Fate {
        match self.applied.get(&id.lane()) {
            Some((number, Some(replies))) if *number == id.number => Fate::Applied(replies.clone()),
            Some((number, _)) if *number >= id.number => Fate::Forgotten,
            _ => Fate::NotApplied,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn view(number: u64) -> ViewId {
        ViewId { number, ..ViewId::default() }
    }

    fn id(origin: u64, number: u64) -> BatchId {
        BatchId { origin, partition: 0, number }
    }

    fn ok() -> Replies {
        vec![Some(Reply::Ok)]
    }

    #[test]
    fn only_a_view_seen_from_start_to_end_is_spoken_for() {
        let mut ledger = Ledger::default();
        ledger.enter(view(2));
        ledger.record(id(7, 1), ok());
        assert_eq!(ledger.fate_after(view(2), id(7, 1)), Fate::Unknown);
        ledger.enter(view(3));
        assert_eq!(ledger.fate_after(view(2), id(7, 1)), Fate::Applied(ok()));
        assert_eq!(ledger.fate_after(view(2), id(7, 2)), Fate::NotApplied);
        assert_eq!(ledger.fate_after(view(1), id(7, 2)), Fate::Forgotten);
    }

    #[test]
    fn a_forgotten_write_is_never_called_not_applied() {
        let mut ledger = Ledger::default();
        ledger.enter(view(1));
        let large = vec![Some(Reply::Value(vec![0; 100_000].into()))];
        (1..=100_000).for_each(|number| ledger.record(id(0, number), ok()));
        (1..=200).for_each(|origin| ledger.record(id(origin, 1), large.clone()));
        ledger.enter(view(2));
        let fate = |origin, number| ledger.fate_after(view(1), id(origin, number));
        assert!((1..100_000).all(|number| fate(0, number) == Fate::Forgotten));
        assert_eq!((fate(0, 100_000), fate(0, 100_001)), (Fate::Applied(ok()), Fate::NotApplied));
        assert!((1..=200).any(|origin| fate(origin, 1) == Fate::Forgotten));
        assert!((1..=200).all(|origin| fate(origin, 1) != Fate::NotApplied));
    }

    #[test]
    fn a_ledger_that_has_started_over_speaks_for_no_earlier_view() {
        let mut ledger = Ledger::default();
        ledger.enter(view(1));
        (0..=MAX_RECORDS as u64).for_each(|origin| ledger.record(id(origin, 1), ok()));
        ledger.enter(view(2));
        assert_eq!(ledger.fate_after(view(1), id(0, 1)), Fate::Forgotten);
    }

    #[test]
    fn an_owner_that_has_called_a_batch_not_applied_refuses_it() {
        let mut ledger = Ledger::default();
        ledger.enter(view(1));
        assert_eq!(ledger.fate_at_owner(id(7, 1)), Fate::NotApplied);
        assert!(!ledger.admit(id(7, 1)));
        assert!(ledger.admit(id(7, 2)));
    }

    /// A faulty server might make up an origin each time.
    #[test]
    fn made_up_origins_take_bounded_memory_and_displace_no_real_one() {
        let mut ledger = Ledger::default();
        ledger.enter(view(1));
        assert!(ledger.admit(id(0, 1)));
        for origin in 1..=2 * MAX_RECORDS as u64 {
            assert_eq!(ledger.fate_at_owner(id(origin, 1)), Fate::NotApplied);
            assert!(!ledger.admit(id(origin, 1)));
        }
        assert!(ledger.seen.len() <= MAX_RECORDS);
        assert!(!ledger.admit(id(0, 1)) && ledger.admit(id(0, 2)));
    }
}
