//! An owner's decisions that are not yet stable.
//!
//! Later decisions build on them, so batches from different servers do not wait for each other. They
//! are kept apart from the store because they may yet be refused.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use viewsync::{Outcome, Receipt};

use crate::op::Entry;

pub struct Decision {
    pub entry: Option<Entry>,
    pub receipt: Receipt,
    /// Unsettled decisions about this key, this one included.
    depth: usize,
}

#[derive(Default)]
pub struct Tentative {
    latest: HashMap<Bytes, Decision>,
    in_order: VecDeque<(Bytes, Receipt, usize)>,
    growth_bytes: usize,
}

impl Tentative {
    pub fn get(&self, key: &[u8]) -> Option<&Decision> {
        self.latest.get(key)
    }

    /// At most how much the store will grow by once all of these are delivered.
    pub fn growth_bytes(&self) -> usize {
        self.growth_bytes
    }

    pub fn push(&mut self, key: Bytes, entry: Option<Entry>, receipt: Receipt, growth: usize) {
        let depth = self.get(&key).map_or(0, |earlier| earlier.depth) + 1;
        self.growth_bytes += growth;
        self.in_order.push_back((key.clone(), receipt.clone(), growth));
        self.latest.insert(key, Decision { entry, receipt, depth });
    }

    /// Drops the oldest decisions, for as long as they are in the store (stable means that this
    /// member has delivered them too) or never will be.
    pub fn settle(&mut self) {
        while let Some((key, receipt, growth)) = self.in_order.front()
            && matches!(receipt.peek(), Some(Outcome::Stable | Outcome::Refused(_)))
        {
            match self.latest.get_mut(key) {
                Some(latest) if latest.depth > 1 => latest.depth -= 1,
                _ => drop(self.latest.remove(key)),
            }
            self.growth_bytes -= growth;
            self.in_order.pop_front();
        }
    }
}
