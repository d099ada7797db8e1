//! The items that a learner cannot apply yet: in memory while they fit, and then in the spill.

use std::collections::VecDeque;
use std::task::Poll;

use bytes::Bytes;
use tracing::debug;

use crate::chunk::cost_of;
use crate::settings::{MAX_MESSAGE_BYTES, Spill};

/// The spill is full, broken, too slow or missing.
pub(crate) struct Overflow;

pub(crate) struct Backlog {
    /// Each record is an item's tag and then its bytes. These are older than any in the spill.
    memory: VecDeque<Bytes>,
    bytes: usize,
    limit_bytes: usize,
    /// The cost of the largest item since the memory was last empty.
    largest_bytes: usize,
    /// For what the spill holds in memory while its disk catches up.
    spill_limit_bytes: usize,
    spill: Option<Box<dyn Spill>>,
    spilled: usize,
    awaits_disk: bool,
}

impl Backlog {
    pub fn new(limit_bytes: usize, spill: Option<Box<dyn Spill>>) -> Backlog {
        let spill_share = if spill.is_some() { limit_bytes / 4 * 3 } else { 0 };
        Backlog {
            memory: VecDeque::new(),
            bytes: 0,
            limit_bytes: limit_bytes - spill_share,
            largest_bytes: 0,
            spill_limit_bytes: spill_share + MAX_MESSAGE_BYTES,
            spill,
            spilled: 0,
            awaits_disk: false,
        }
    }

    pub fn push(&mut self, tag: u8, item: &[u8]) -> Result<(), Overflow> {
        // One item may overshoot, and it need not be the last. Small ones often follow it in the same read.
        let largest = if self.memory.is_empty() { 0 } else { self.largest_bytes };
        let cost = cost_of(item.len() + 1);
        self.largest_bytes = largest.max(cost);
        let is_needed = self.spill.is_none() && self.bytes + cost < self.limit_bytes + largest;
        self.append(tag, item, self.bytes < self.limit_bytes || is_needed)
    }

    /// The same, but an item that would overshoot the share of memory goes to the spill, if there is one.
    pub fn push_or_spill(&mut self, tag: u8, item: &[u8]) -> Result<(), Overflow> {
        self.append(tag, item, self.bytes + cost_of(item.len() + 1) <= self.limit_bytes)
    }

    fn append(&mut self, tag: u8, item: &[u8], fits: bool) -> Result<(), Overflow> {
        let record = [&[tag], item].concat();
        if self.spilled == 0 && fits {
            self.bytes += cost_of(record.len());
            self.memory.push_back(record.into());
        } else if let Some(spill) = &mut self.spill
            && spill.memory_bytes() < self.spill_limit_bytes
            && spill.push(&record)
        {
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
            let read = self.spill.as_mut().ok_or(Overflow)?.pop();
            self.awaits_disk = read.is_pending();
            let Poll::Ready(record) = read else { return Ok(None) };
            self.spilled -= 1;
            record.ok_or(Overflow)?
        } else {
            return Ok(None);
        };
        Ok(Some((*record.first().ok_or(Overflow)?, record.slice(1..))))
    }

    pub fn clear(&mut self) {
        (self.memory, self.bytes, self.spilled, self.awaits_disk) = Default::default();
        self.spill.iter_mut().for_each(|spill| spill.clear());
    }

    /// Whether its next item is on the way from the disk.
    pub fn awaits_disk(&self) -> bool {
        self.awaits_disk
    }

    pub fn is_empty(&self) -> bool {
        self.memory.is_empty() && self.spilled == 0
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.spill.as_ref().map_or(0, |spill| spill.memory_bytes())
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// Takes every record, and never gets one to its disk.
    pub struct Stuck(pub usize);

    impl Spill for Stuck {
        fn push(&mut self, record: &[u8]) -> bool {
            self.0 += record.len();
            true
        }

        fn pop(&mut self) -> Poll<Option<Bytes>> {
            Poll::Pending
        }

        fn clear(&mut self) {}

        fn memory_bytes(&self) -> usize {
            self.0
        }
    }

    #[test]
    fn a_disk_that_cannot_keep_up_overflows_the_backlog_and_not_the_budget() {
        let limit = 4 << 20;
        let mut backlog = Backlog::new(limit, Some(Box::new(Stuck(0))));
        assert!((0..10_000).any(|_| backlog.push(0, &[0; 1000]).is_err()));
        assert!((limit..limit + 2 * MAX_MESSAGE_BYTES).contains(&backlog.bytes()));
        while let Ok(Some(_)) = backlog.pop() {}
        assert!(backlog.awaits_disk() && !backlog.is_empty());
    }
}
