//! What became of recent batches, so that a write outlives its connection, and its owner.
//!
//! A batch is tied to one term of one view. While that lasts, its owner knows whether it has seen the
//! batch, and can refuse it if it turns up later. Every member that moves on from the term has applied
//! the same updates of it, so afterwards any of them can say for certain whether the batch happened. The
//! records go into snapshots too, since a move can replace every member in a few milliseconds.
//!
//! An origin has one batch under way for each partition, so only the latest needs to be remembered.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Instant;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use viewsync::owners::Decision;
use viewsync::{Uncommitted, ViewId};

use crate::op::{Replies, Reply};
use crate::wire::PATIENCE;

/// Beyond this much, replies are dropped once they are older than [`PATIENCE`], and no client waits for them.
const LASTING_REPLY_BYTES: usize = 8 << 20;
/// Beyond this much, they are dropped however recent.
const MAX_REPLY_BYTES: usize = 256 << 20;
/// A batch's replies are large if they come to this much.
const LARGE_BYTES: usize = 16 << 10;
/// Beyond this many records, those from before the last few views are dropped.
const MAX_RECORDS: usize = 1 << 16;
const RECENT_VIEWS: usize = 8;

#[derive(Clone, Copy, Serialize, Deserialize, Encode, Decode)]
pub struct BatchId {
    /// Random for each queue of each process, which takes another while a batch is in doubt.
    #[n(0)]
    pub origin: u64,
    #[n(1)]
    pub partition: u8,
    /// Higher for each batch from an origin.
    #[n(2)]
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
#[derive(Encode, Decode)]
pub enum Page {
    #[n(0)]
    Views(#[n(0)] Option<(ViewId, ViewId)>),
    #[n(1)]
    Record(#[n(0)] BatchId, #[n(1)] Option<Replies>),
}

#[derive(Default)]
pub struct Ledger {
    /// The first view that the records cover from its start, and the current one.
    views: Option<(ViewId, ViewId)>,
    /// The last few views that this member has entered, each with the serial of the last record before it.
    recent: VecDeque<(ViewId, u64)>,
    serial: u64,
    kept: Kept,
    /// By origin and partition: the latest batch delivered.
    applied: HashMap<(u64, u8), Record>,
    /// Likewise, as an owner in this term: the highest number seen, and the latest update sent.
    seen: HashMap<(u64, u8), (u64, Option<Decision>)>,
}

struct Record {
    number: u64,
    /// Higher for each record that this ledger is given.
    serial: u64,
    /// When this ledger was given it, which is after its requests began to wait.
    given_at: Instant,
    /// Unless they were dropped.
    replies: Option<Replies>,
}

/// The records that still have their replies. Small and large are apart, so that a burst of large replies
/// does not push out a small one that is about to be asked for.
#[derive(Default)]
struct Kept {
    by_serial: [BTreeMap<u64, (u64, u8)>; 2],
    bytes: [usize; 2],
}

impl Kept {
    fn add(&mut self, lane: (u64, u8), record: &Record) {
        let bytes = size(&record.replies);
        let class = usize::from(bytes >= LARGE_BYTES);
        self.by_serial[class].extend(record.replies.as_ref().map(|_| (record.serial, lane)));
        self.bytes[class] += bytes;
    }

    fn remove(&mut self, record: &Record) {
        let bytes = size(&record.replies);
        let class = usize::from(bytes >= LARGE_BYTES);
        self.by_serial[class].remove(&record.serial);
        self.bytes[class] -= bytes;
    }

    fn total_bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    /// While there are many: the oldest of whichever kind takes more room.
    fn next_to_drop(&self) -> Option<(u64, u8)> {
        let [small, large] = self.bytes;
        let oldest = self.by_serial[usize::from(large > small)].values().next();
        oldest.copied().filter(|_| small + large > LASTING_REPLY_BYTES)
    }
}

fn size(replies: &Option<Replies>) -> usize {
    let each = |reply: &Option<Reply>| size_of_val(reply) + reply.as_ref().map_or(0, Reply::size);
    replies.iter().flatten().map(each).sum()
}

impl Ledger {
    pub fn enter(&mut self, view: ViewId) {
        self.seen.clear();
        self.views = Some((self.views.map_or(view, |(first, _)| first), view));
        self.recent.push_back((view, self.serial));
        if self.recent.len() == RECENT_VIEWS
            && let Some((oldest, serial)) = self.recent.pop_front()
            && self.applied.len() > MAX_RECORDS
        {
            // A batch with no record is called not applied, so earlier views can no longer be spoken for.
            self.views = Some((oldest, view));
            let dropped = self.applied.extract_if(|_, record| record.serial <= serial);
            dropped.for_each(|(_, record)| self.kept.remove(&record));
        }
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

    /// Oldest first, so that a joiner drops replies in the same order.
    pub fn pages(&self) -> Vec<Page> {
        let mut records = Vec::from_iter(&self.applied);
        records.sort_unstable_by_key(|(_, record)| record.serial);
        let pages = records.into_iter().map(|(&(origin, partition), record)| {
            let id = BatchId { origin, partition, number: record.number };
            Page::Record(id, record.replies.clone())
        });
        pages.chain([Page::Views(self.views)]).collect()
    }

    pub fn restore(&mut self, page: Page) {
        match page {
            Page::Views(views) => self.views = views,
            Page::Record(id, replies) => self.insert(id, replies),
        }
    }

    fn insert(&mut self, id: BatchId, replies: Option<Replies>) {
        self.serial += 1;
        let now = Instant::now();
        let record = Record { number: id.number, serial: self.serial, given_at: now, replies };
        self.kept.add(id.lane(), &record);
        if let Some(old) = self.applied.insert(id.lane(), record) {
            self.kept.remove(&old);
        }
        self.drop_replies(now);
    }

    /// Drops the replies that there is no room for, or no more need of.
    pub fn drop_replies(&mut self, now: Instant) {
        while let Some(record) = self.kept.next_to_drop().and_then(|it| self.applied.get_mut(&it))
            && (now >= record.given_at + PATIENCE || self.kept.total_bytes() > MAX_REPLY_BYTES)
        {
            self.kept.remove(record);
            record.replies = None;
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
            Some(Record { number, replies: Some(replies), .. }) if *number == id.number => {
                Fate::Applied(replies.clone())
            }
            Some(record) if record.number >= id.number => Fate::Forgotten,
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
        ledger.drop_replies(Instant::now() + PATIENCE);
        ledger.enter(view(2));
        let fate = |origin, number| ledger.fate_after(view(1), id(origin, number));
        assert!((1..100_000).all(|number| fate(0, number) == Fate::Forgotten));
        assert_eq!((fate(0, 100_000), fate(0, 100_001)), (Fate::Applied(ok()), Fate::NotApplied));
        assert!((1..=200).any(|origin| fate(origin, 1) == Fate::Forgotten));
        assert!((1..=200).all(|origin| fate(origin, 1) != Fate::NotApplied));
    }

    /// Whether the first reply is still there once each of so many lanes has had a large one.
    fn outlasts_large_replies(lanes: u64) -> bool {
        let mut ledger = Ledger::default();
        let large = vec![Some(Reply::Value(vec![0; 120_000].into()))];
        (0..lanes).for_each(|origin| ledger.record(id(origin, 1), large.clone()));
        ledger.look_up(id(0, 1)) == Fate::Applied(large)
    }

    #[test]
    fn a_reply_that_may_still_be_asked_for_outlasts_one_for_each_lane_of_the_largest_group() {
        assert!(outlasts_large_replies(40 * 40));
    }

    #[test]
    fn recent_replies_take_bounded_memory() {
        let mut ledger = Ledger::default();
        let large = vec![Some(Reply::Value(vec![0; 120_000].into()))];
        (0..10_000).for_each(|origin| ledger.record(id(origin, 1), large.clone()));
        let held: usize = ledger.applied.values().map(|it| size(&it.replies)).sum();
        assert!(held <= MAX_REPLY_BYTES);
        assert_eq!(ledger.look_up(id(0, 1)), Fate::Forgotten);
        assert!(ledger.look_up(id(9_999, 1)) == Fate::Applied(large));
    }

    #[test]
    #[should_panic(expected = "its client is left in doubt")]
    fn known_issue_a_recent_reply_outlasts_any_number_of_large_ones() {
        assert!(outlasts_large_replies(600 * 40), "its client is left in doubt");
    }

    #[test]
    fn the_newest_record_is_kept_whatever_its_size() {
        for (old, new) in [(100_000, 100_001), (100_000, 100), (100, 100_000), (100, 101)] {
            let mut ledger = Ledger::default();
            let of_size = |bytes| vec![Some(Reply::Value(vec![0; bytes].into()))];
            let origins = (2 * LASTING_REPLY_BYTES / old) as u64;
            (1..=origins).for_each(|origin| ledger.record(id(origin, 1), of_size(old)));
            ledger.record(id(0, 1), of_size(new));
            ledger.drop_replies(Instant::now() + PATIENCE);
            assert!(ledger.look_up(id(0, 1)) == Fate::Applied(of_size(new)), "{old} and {new}");
            assert_eq!(ledger.look_up(id(1, 1)), Fate::Forgotten);
            let held: usize = ledger.applied.values().map(|it| size(&it.replies)).sum();
            assert!(held <= LASTING_REPLY_BYTES);
        }
    }

    #[test]
    fn a_full_ledger_speaks_for_recent_views_and_never_for_one_whose_records_it_has_dropped() {
        let mut donor = Ledger::default();
        donor.enter(view(1));
        (0..=MAX_RECORDS as u64).for_each(|origin| donor.record(id(origin, 1), ok()));
        let mut joiner = Ledger::default();
        donor.pages().into_iter().for_each(|page| joiner.restore(page));
        for mut ledger in [donor, joiner] {
            for number in 2..=RECENT_VIEWS as u64 {
                ledger.enter(view(number));
                ledger.record(id(0, number), ok());
                assert_eq!(ledger.fate_after(view(1), id(1, 1)), Fate::Applied(ok()));
                assert_eq!(ledger.fate_after(view(1), id(u64::MAX, 1)), Fate::NotApplied);
            }
            let last = RECENT_VIEWS as u64;
            ledger.enter(view(last + 1));
            assert_eq!(ledger.applied.len(), 1);
            assert_eq!(ledger.fate_after(view(1), id(1, 1)), Fate::Forgotten);
            assert_eq!(ledger.fate_after(view(last), id(0, last)), Fate::Applied(ok()));
            assert_eq!(ledger.fate_after(view(last), id(1, 2)), Fate::NotApplied);
        }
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
