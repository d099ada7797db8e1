//! The replies to each session's latest batch that changed something, so that a batch which is sent again happens once.
//!
//! A record is part of the decision that has the batch's edits, and goes into snapshots. An owner has applied all that
//! earlier owners decided. So if it has no record of a batch, and has dropped none as recent, the batch did not happen.

use std::collections::BTreeMap;
use std::time::Duration;

use viewsync_proto::{Epoch, Time, ViewId};

use crate::batch::{Batch, Outcome, Process, Replies};
use crate::format::Record;

/// Beyond this much, replies are dropped once they are so old that no client waits for them. They are for a router
/// that was paused, or that is gone for good, and those come to be the oldest.
const LASTING_REPLY_BYTES: usize = 1 << 20;
const REPLIES_LAST: Duration = Duration::from_secs(10);
/// Beyond this much, large ones are dropped however recent. All the others together take no more.
const MAX_REPLY_BYTES: usize = 256 << 20;
const MAX_RECORDS: usize = 1 << 16;
const SMALL_REPLY_BYTES: usize = MAX_REPLY_BYTES / MAX_RECORDS;
const MAX_ANCESTORS: usize = 64;

#[derive(Debug, PartialEq)]
pub enum Fate {
    Happened(Outcome),
    DidNotHappen,
    Forgotten,
}

#[derive(Default)]
pub struct ReplyCache {
    /// No record has been dropped that is from this view or a later one.
    pub covers_from: Option<ViewId>,
    /// The epochs that the present one descends from with nothing lost, latest first. Their numbers cannot show that,
    /// since servers that have lost every disk number their epoch by the clock.
    pub ancestors: Vec<Epoch>,
    /// By a serial, which is higher for each.
    entries: BTreeMap<u64, Entry>,
    serial_of_session: BTreeMap<u64, u64>,
    serials: u64,
    /// The latest of each server that has forwarded a write.
    processes: BTreeMap<u64, Process>,
    /// Those with lower serials have lost their replies, or have if those were large.
    replies_from: u64,
    large_replies_from: u64,
    reply_bytes: usize,
}

struct Entry {
    view: ViewId,
    record: Record,
    given_at: Time,
}

impl ReplyCache {
    /// A new epoch has begun with all that this one decided.
    pub fn inherit(&mut self, epoch: Epoch) {
        self.ancestors.insert(0, epoch);
        self.ancestors.truncate(MAX_ANCESTORS);
    }

    /// Decisions from before this view may be missing.
    pub fn begin_at(&mut self, view: ViewId) {
        self.covers_from = Some(view);
        self.ancestors.clear();
    }

    /// The record is of a decision that was made in this view.
    pub fn insert(&mut self, view: ViewId, record: Record, now: Time) {
        record.process.into_iter().for_each(|it| self.note_process(it));
        self.serials += 1;
        self.reply_bytes += reply_bytes(&record);
        let replaced = self.serial_of_session.insert(record.session, self.serials);
        if let Some(old) = replaced.and_then(|serial| self.entries.remove(&serial)) {
            self.reply_bytes -= reply_bytes(&old.record);
        }
        self.entries.insert(self.serials, Entry { view, record, given_at: now });
        if self.entries.len() > MAX_RECORDS
            && let Some((_, Entry { view, record, .. })) = self.entries.pop_first()
        {
            self.serial_of_session.remove(&record.session);
            self.reply_bytes -= reply_bytes(&record);
            let next = ViewId { number: view.number.saturating_add(1), ..view };
            self.covers_from = self.covers_from.max(Some(next));
        }
        self.drop_replies(now);
    }

    /// Drops the replies to the server's last process, if that was another. The records stay, so no batch happens twice.
    fn note_process(&mut self, process: Process) {
        if let Some(dead) =
            self.processes.insert(process.server, process).filter(|it| *it != process)
        {
            for entry in self.entries.values_mut().filter(|it| it.record.process == Some(dead)) {
                self.reply_bytes -= entry.record.replies.take().map_or(0, |it| it.size());
            }
        }
        if self.processes.len() > MAX_RECORDS {
            self.processes.clear();
        }
    }

    /// Drops the replies that there is no room for, or no more need of.
    pub fn drop_replies(&mut self, now: Time) {
        while self.reply_bytes > LASTING_REPLY_BYTES
            && let Some((serial, entry)) = self.entries.range_mut(self.replies_from..).next()
            && now >= entry.given_at + REPLIES_LAST
        {
            self.reply_bytes -= reply_bytes(&entry.record);
            (entry.record.replies, self.replies_from) = (None, serial + 1);
        }
        while self.reply_bytes > MAX_REPLY_BYTES
            && let Some((serial, entry)) = self.entries.range_mut(self.large_replies_from..).next()
        {
            let large = entry.record.replies.take_if(|it| it.size() > SMALL_REPLY_BYTES);
            self.reply_bytes -= large.map_or(0, |it| it.size());
            self.large_replies_from = serial + 1;
        }
    }

    /// What became of the batch's earlier attempts, once every decision that may have one has been applied.
    pub fn fate(&self, batch: &Batch) -> Fate {
        let entry = self.serial_of_session.get(&batch.session).map(|it| &self.entries[it]);
        let is_whole = |epoch| epoch == batch.term.view.epoch || self.ancestors.contains(&epoch);
        // A founder's last decisions may have reached nobody, and the lost members may have sold the same seats.
        let precedes_a_loss = entry.is_some_and(|it| !is_whole(it.view.epoch));
        let is_covered = |view: ViewId| is_whole(view.epoch) && Some(view) >= self.covers_from;
        match entry.map(|it| &it.record) {
            Some(record) if record.number == batch.number && !precedes_a_loss => {
                record.outcome().map_or(Fate::Forgotten, Fate::Happened)
            }
            Some(record) if record.number >= batch.number => Fate::Forgotten,
            _ if batch.in_doubt_since.is_some_and(|it| !is_covered(it)) => Fate::Forgotten,
            _ => Fate::DidNotHappen,
        }
    }

    /// Oldest first, so that a joiner drops them in the same order.
    pub fn records(&self) -> Vec<(ViewId, Record)> {
        self.entries.values().map(|entry| (entry.view, entry.record.clone())).collect()
    }
}

pub fn reply_bytes(record: &Record) -> usize {
    record.replies.as_ref().map_or(0, Replies::size)
}

#[cfg(test)]
mod tests {
    use viewsync_owners::Term;

    use super::*;

    const START: Time = Time::from_micros(0);

    fn view(number: u64) -> ViewId {
        ViewId { number, ..ViewId::default() }
    }

    fn record(session: u64, number: u64, bytes: usize) -> Record {
        let replies = Replies { bytes: vec![0; bytes].into(), ..Replies::default() };
        Record { session, number, replies: Some(replies), local_attempt: None, process: None }
    }

    fn resent(session: u64, number: u64, since: u64) -> Batch {
        let term = Term { view: view(since), partition: 0, number: 0 };
        let mut batch = Batch::new(session, number, term, Vec::new());
        batch.doubt();
        batch
    }

    #[test]
    fn only_a_batch_that_is_later_than_its_sessions_record_is_said_not_to_have_happened() {
        let mut reply_cache = ReplyCache::default();
        reply_cache.insert(view(1), record(7, 5, 0), START);
        let fates = [4, 5, 6].map(|number| reply_cache.fate(&resent(7, number, 1)));
        assert_eq!(
            fates,
            [
                Fate::Forgotten,
                Fate::Happened(Outcome::Replies(Replies::default())),
                Fate::DidNotHappen
            ]
        );
    }

    #[test]
    fn recent_replies_are_kept_up_to_one_limit_and_old_ones_up_to_a_lower() {
        let mut reply_cache = ReplyCache::default();
        (0..300)
            .for_each(|session| reply_cache.insert(view(1), record(session, 1, 1 << 20), START));
        for (now, kept) in [(START, 256), (START + REPLIES_LAST, 1)] {
            reply_cache.drop_replies(now);
            assert_eq!(reply_cache.reply_bytes, (kept as usize) << 20);
            assert_eq!(reply_cache.fate(&resent(299 - kept, 1, 1)), Fate::Forgotten);
            assert!(matches!(reply_cache.fate(&resent(300 - kept, 1, 1)), Fate::Happened(_)));
        }
    }

    #[test]
    fn a_servers_next_process_displaces_the_replies_to_its_last_and_no_others() {
        let mut reply_cache = ReplyCache::default();
        for (session, server, seed) in [(0, "a", 1), (1, "b", 1), (2, "b", 1), (3, "a", 2)] {
            let process = Some(Process::new(server, seed));
            reply_cache.insert(view(1), Record { process, ..record(session, 1, 1000) }, START);
        }
        assert_eq!(reply_cache.reply_bytes, 3000);
        assert_eq!(reply_cache.fate(&resent(0, 1, 1)), Fate::Forgotten);
        assert!((1..4).all(|it| matches!(reply_cache.fate(&resent(it, 1, 1)), Fate::Happened(_))));
    }

    #[test]
    fn a_small_recent_reply_outlasts_any_number_of_large_ones() {
        let mut reply_cache = ReplyCache::default();
        reply_cache.insert(view(1), record(0, 1, SMALL_REPLY_BYTES), START);
        (1..1200)
            .for_each(|session| reply_cache.insert(view(1), record(session, 1, 1 << 20), START));
        assert!(matches!(reply_cache.fate(&resent(0, 1, 1)), Fate::Happened(_)));
        assert!(reply_cache.reply_bytes <= MAX_REPLY_BYTES);
    }

    #[test]
    #[should_panic(expected = "its client is left in doubt")]
    // known issue: Large replies displace a recent one
    fn known_issue_a_recent_reply_outlasts_any_number_of_large_ones() {
        let mut reply_cache = ReplyCache::default();
        (0..1200)
            .for_each(|session| reply_cache.insert(view(1), record(session, 1, 1 << 20), START));
        assert!(
            reply_cache.fate(&resent(0, 1, 1)) != Fate::Forgotten,
            "its client is left in doubt"
        );
    }

    #[test]
    fn made_up_sessions_do_not_grow_the_reply_cache_and_it_does_not_speak_for_what_they_displace() {
        let mut reply_cache = ReplyCache::default();
        reply_cache.insert(view(1), record(0, 1, 0), START);
        (1..=MAX_RECORDS as u64)
            .for_each(|it| reply_cache.insert(view(2), record(it, 1, 0), START));
        assert_eq!(reply_cache.records().len(), MAX_RECORDS);
        assert_eq!(reply_cache.fate(&resent(0, 1, 1)), Fate::Forgotten);
        assert_eq!(reply_cache.fate(&resent(0, 2, 2)), Fate::DidNotHappen);
    }
}
