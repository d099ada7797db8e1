//! The replies to recent writes, so that a write outlives the owner that it was handed to.
//!
//! A write is tied to one view. Every member that moves on from that view has delivered the same
//! updates in it, so any of them can say for certain whether the write happened.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use viewsync::ViewId;

use crate::op::Reply;

const GENERATION_BYTES: usize = 1 << 20;
const RECORD_OVERHEAD_BYTES: usize = 64;
const MAX_ORIGINS: usize = 1 << 16;

/// Names one client request, however often it is handed to an owner.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// Random for each process.
    pub origin: u64,
    pub number: u64,
}

/// What became of a write in a view that has ended.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    Applied(Reply),
    /// It never will be either, so it can be tried again.
    NotApplied,
    /// Another member may know.
    Unknown,
}

/// Covers one stay in the group.
#[derive(Default)]
pub struct Ledger {
    /// The first view that this member saw from its start, and the current one.
    views: Option<(ViewId, ViewId)>,
    young: HashMap<RequestId, Reply>,
    young_bytes: usize,
    old: HashMap<RequestId, Reply>,
    /// The highest number dropped from each origin. Up to there, having no record proves nothing.
    forgotten: HashMap<u64, u64>,
}

impl Ledger {
    pub fn enter(&mut self, view: ViewId) {
        if self.forgotten.len() > MAX_ORIGINS {
            *self = Ledger::default();
        }
        self.views = Some((self.views.map_or(view, |(first, _)| first), view));
    }

    pub fn record(&mut self, id: RequestId, reply: Reply) {
        let value_bytes = if let Reply::Value(value) = &reply { value.len() } else { 0 };
        self.young_bytes += RECORD_OVERHEAD_BYTES + value_bytes;
        if self.young_bytes > GENERATION_BYTES {
            for (dropped, _) in self.old.drain() {
                let highest = self.forgotten.entry(dropped.origin).or_default();
                *highest = dropped.number.max(*highest);
            }
            std::mem::swap(&mut self.old, &mut self.young);
            self.young_bytes = 0;
        }
        self.young.insert(id, reply);
    }

    pub fn fate(&self, view: ViewId, id: RequestId) -> Fate {
        if !self.views.is_some_and(|(first, current)| (first..current).contains(&view)) {
            return Fate::Unknown;
        }
        let forgotten = self.forgotten.get(&id.origin).is_some_and(|&up_to| id.number <= up_to);
        match self.young.get(&id).or_else(|| self.old.get(&id)) {
            Some(reply) => Fate::Applied(reply.clone()),
            None if forgotten => Fate::Unknown,
            None => Fate::NotApplied,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn view(number: u64) -> ViewId {
        ViewId { number, ..ViewId::default() }
    }

    fn id(number: u64) -> RequestId {
        RequestId { origin: 7, number }
    }

    #[test]
    fn only_a_view_seen_from_start_to_end_is_spoken_for() {
        let mut ledger = Ledger::default();
        ledger.enter(view(2));
        ledger.record(id(1), Reply::Ok);
        assert_eq!(ledger.fate(view(2), id(1)), Fate::Unknown);
        ledger.enter(view(3));
        assert_eq!(ledger.fate(view(2), id(1)), Fate::Applied(Reply::Ok));
        assert_eq!(ledger.fate(view(2), id(2)), Fate::NotApplied);
        assert_eq!(ledger.fate(view(1), id(2)), Fate::Unknown);
    }

    #[test]
    fn a_forgotten_write_is_never_called_not_applied() {
        let mut ledger = Ledger::default();
        ledger.enter(view(1));
        (0..100_000).for_each(|number| ledger.record(id(number), Reply::Ok));
        ledger.enter(view(2));
        assert_eq!(ledger.fate(view(1), id(0)), Fate::Unknown);
        assert!((0..100_000).all(|number| ledger.fate(view(1), id(number)) != Fate::NotApplied));
        assert_eq!(ledger.fate(view(1), id(100_000)), Fate::NotApplied);
    }
}
