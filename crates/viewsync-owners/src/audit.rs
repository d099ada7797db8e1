//! Keeps a group's logs within its budget.
//!
//! A logged entry has been acknowledged, so the group's window no longer holds its sender back. One that is
//! faulty could add entries that never settle. To drop any would make logs differ, so the member goes instead.
//! A correct owner stops deciding well before that, however long its decisions take to settle.

use viewsync_proto::{MAX_MEMBERS, MAX_MESSAGE_BYTES, View};

use crate::log::Log;

/// Covers what a log keeps beside an entry's bytes.
const OVERHEAD_BYTES: usize = 64;
/// A small window may be less than one decision.
const SLACK_BYTES: u64 = 4 << 20;

/// Whether an owner may add to these logs. Decisions that settle promptly fill only about one window, and one
/// more may be on its way, which leaves the member with the smallest budget a window to spare.
pub(super) fn has_room(view: &View, logs: &[Log]) -> bool {
    let held: usize = logs.iter().map(Log::unapplied_bytes).sum();
    (held as u64) < view.window_bytes().saturating_mul(2).saturating_add(SLACK_BYTES)
}

pub(super) struct Audit {
    limit_bytes: usize,
    /// What has been added since the logs were last measured.
    unmeasured_bytes: usize,
    /// From a load until the next view. The server's own files may be the only copy, and may have been written
    /// under a larger budget.
    pub is_waived: bool,
}

impl Audit {
    pub fn new(budget_bytes: usize) -> Audit {
        let limit_bytes = budget_bytes.saturating_add(MAX_MEMBERS * MAX_MESSAGE_BYTES);
        Audit { limit_bytes, unmeasured_bytes: 0, is_waived: false }
    }

    fn limit_bytes(&self) -> usize {
        if self.is_waived { usize::MAX } else { self.limit_bytes }
    }

    /// Call it after each entry. The logs are measured only now and then.
    pub fn finds_too_much(&mut self, entry_bytes: usize, logs: &[Log]) -> bool {
        self.unmeasured_bytes += entry_bytes + OVERHEAD_BYTES;
        if self.unmeasured_bytes < self.limit_bytes() / 16 {
            return false;
        }
        self.unmeasured_bytes = 0;
        !self.allows(logs.iter().map(Log::bytes).sum())
    }

    /// What a donor's logs may come to. Its own audit may not have seen the last sixteenth.
    pub fn most_donated_bytes(&self) -> usize {
        self.limit_bytes().saturating_add(self.limit_bytes / 16)
    }

    pub fn allows(&self, log_bytes: usize) -> bool {
        log_bytes <= self.limit_bytes()
    }
}
