//! A snapshot, which a learner that has a state holds whole before its application is reset.
//!
//! The members of its donor's view may be the only other copies. If they crash, the learner has
//! either its old state or all that it needs to finish loading the new one.

use bytes::Bytes;
use tracing::warn;

use super::backlog::{Backlog, Overflow};
use crate::chunk::cost_of;
use crate::group::context::Context;
use crate::settings::Spill;

pub(crate) struct Stash {
    parts: Backlog,
    limit_bytes: usize,
    has_spill: bool,
    /// To try again would keep this server out for ever, so it takes its next snapshot as it comes.
    has_failed: bool,
}

impl Stash {
    pub fn new(limit_bytes: usize, spill: Option<Box<dyn Spill>>) -> Stash {
        let has_spill = spill.is_some();
        Stash { parts: Backlog::new(limit_bytes, spill), limit_bytes, has_spill, has_failed: false }
    }

    pub fn is_usable(&self) -> bool {
        !self.has_failed
    }

    pub fn push(&mut self, part: &[u8]) -> Result<(), Overflow> {
        if self.bytes() + cost_of(part.len() + 1) > self.limit_bytes {
            return Err(Overflow);
        }
        self.parts.push(0, part)
    }

    /// Whether the donor should pause, so that the disk can catch up.
    pub fn awaits_writes(&self) -> bool {
        self.has_spill && self.bytes() > self.limit_bytes / 4 * 3
    }

    /// `None` if there are no more, or the next is still on its way from the disk.
    pub fn pop(&mut self) -> Result<Option<Bytes>, Overflow> {
        Ok(self.parts.pop()?.map(|(_, part)| part))
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn fail(&mut self, cx: &Context) {
        warn!(
            group = %cx.group(),
            "has no room to hold a whole snapshot, and will give up its state as the next one begins"
        );
        self.has_failed = true;
    }

    /// An attempt to learn has ended.
    pub fn clear(&mut self) {
        self.parts.clear();
    }

    /// This server has been admitted.
    pub fn renew(&mut self) {
        self.has_failed = false;
    }

    pub fn bytes(&self) -> usize {
        self.parts.bytes()
    }
}
