//! An owner's decisions that it has not yet applied.
//!
//! Later decisions build on them, so batches from different servers do not wait for each other. They
//! are kept apart from the store because they may yet come to nothing.

use std::collections::VecDeque;

use bytes::Bytes;
use hashbrown::HashMap;
use viewsync::Uncommitted;
use viewsync::owners::Decision;

use crate::op::Entry;

pub struct Change {
    pub entry: Option<Entry>,
    pub decision: Decision,
    /// Unsettled decisions about this key, this one included.
    depth: usize,
}

#[derive(Default)]
pub struct Tentative {
    latest: HashMap<Bytes, Change>,
    in_order: VecDeque<(Bytes, Decision)>,
}

impl Tentative {
    pub fn get(&self, key: &[u8]) -> Option<&Change> {
        self.latest.get(key)
    }

    pub fn push(&mut self, key: Bytes, entry: Option<Entry>, decision: Decision) {
        let depth = self.get(&key).map_or(0, |earlier| earlier.depth) + 1;
        self.in_order.push_back((key.clone(), decision.clone()));
        self.latest.insert(key, Change { entry, decision, depth });
    }

    /// Drops the oldest decisions, for as long as they are in the store or never will be.
    pub fn settle(&mut self) {
        while let Some((key, decision)) = self.in_order.front()
            && matches!(decision.peek(), Some(Ok(()) | Err(Uncommitted::Refused(_))))
        {
            match self.latest.get_mut(key) {
                Some(latest) if latest.depth > 1 => latest.depth -= 1,
                _ => drop(self.latest.remove(key)),
            }
            self.in_order.pop_front();
        }
    }
}
