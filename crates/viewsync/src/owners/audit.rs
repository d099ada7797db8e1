//! Keeps a group's logs within its budget.
//!
//! A logged entry has been acknowledged, so the group's window no longer holds its sender back. One that is
//! faulty could add entries that never settle. To drop any would make logs differ, so the member goes instead.

use viewsync_proto::{MAX_MEMBERS, MAX_MESSAGE_BYTES};

use super::log::Log;

/// Covers what a log keeps beside an entry's bytes.
const OVERHEAD_BYTES: usize = 64;

pub(super) struct Audit {
    limit_bytes: usize,
    /// What has been added since the logs were last measured.
    unmeasured_bytes: usize,
}

impl Audit {
    pub fn new(budget_bytes: usize) -> Audit {
        let limit_bytes = budget_bytes.saturating_add(MAX_MEMBERS * MAX_MESSAGE_BYTES);
        Audit { limit_bytes, unmeasured_bytes: 0 }
    }

    /// Call it after each entry. The logs are measured only now and then.
    pub fn finds_too_much(&mut self, entry_bytes: usize, logs: &[Log]) -> bool {
        self.unmeasured_bytes += entry_bytes + OVERHEAD_BYTES;
        if self.unmeasured_bytes < self.limit_bytes / 16 {
            return false;
        }
        self.unmeasured_bytes = 0;
        logs.iter().map(Log::bytes).sum::<usize>() > self.limit_bytes
    }
}
