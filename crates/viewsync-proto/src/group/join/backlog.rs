//! The items that a learner cannot apply yet: in memory while they fit, and then in the spill.

use std::collections::VecDeque;

use bytes::Bytes;
use tracing::debug;

use crate::chunk::cost_of;
use crate::settings::Spill;

/// The spill is full, broken or missing.
pub(crate) struct Overflow;

pub(crate) struct Backlog {
    /// Each record is an item's tag and then its bytes. These are older than any in the spill.
    memory: VecDeque<Bytes>,
    bytes: usize,
    limit_bytes: usize,
    spill: Option<Box<dyn Spill>>,
    spilled: usize,
}

impl Backlog {
    pub fn new(limit_bytes: usize, spill: Option<Box<dyn Spill>>) -> Backlog {
        Backlog { memory: VecDeque::new(), bytes: 0, limit_bytes, spill, spilled: 0 }
    }

    pub fn push(&mut self, tag: u8, item: &[u8]) -> Result<(), Overflow> {
        let record = [&[tag], item].concat();
        if self.spilled == 0 && self.bytes < self.limit_bytes {
            self.bytes += cost_of(record.len());
            self.memory.push_back(record.into());
        } else if self.spill.as_mut().is_some_and(|spill| spill.push(&record)) {
            if self.spilled == 0 {
                debug!("a learner's backlog spilled out of memory");
            }
            self.spilled += 1;
        } else {
            return Err(Overflow);
        }
        Ok(())
    }

    pub fn pop(&mut self) -> Result<Option<(u8, Bytes)>, Overflow> {
        let record = if let Some(record) = self.memory.pop_front() {
            self.bytes -= cost_of(record.len());
            record
        } else if self.spilled > 0 {
            self.spilled -= 1;
            self.spill.as_mut().and_then(|spill| spill.pop()).ok_or(Overflow)?
        } else {
            return Ok(None);
        };
        Ok(Some((*record.first().ok_or(Overflow)?, record.slice(1..))))
    }

    pub fn clear(&mut self) {
        (self.memory, self.bytes, self.spilled) = Default::default();
        self.spill.iter_mut().for_each(|spill| spill.clear());
    }

    pub fn is_empty(&self) -> bool {
        self.memory.is_empty() && self.spilled == 0
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
