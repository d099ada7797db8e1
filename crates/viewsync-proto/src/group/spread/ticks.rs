//! The clock of the rows: a member writes once in each *tick*.
//!
//! Everyone is a relay there, and each frame that arrives would cause several more. The tick follows the
//! median round trip, which grows when machines are short of CPU. It waits for no member.

use std::time::Duration;

use crate::time::Time;
use crate::timing::{LONGEST_TICK, TICK_FOR_EACH_FRAME};

#[derive(Default)]
pub(super) struct Ticks {
    tick: Duration,
    last_at: Option<Time>,
    /// Whether that pass followed the one before it closely.
    is_busy: bool,
    /// No pass begins before this.
    next_at: Option<Time>,
}

impl Ticks {
    pub fn tick(&self) -> Duration {
        self.tick
    }

    pub fn next_at(&self) -> Option<Time> {
        self.next_at
    }

    /// A pass has written this many frames.
    pub fn finish(&mut self, now: Time, frames: usize, round_trip: Duration) {
        // The round trip includes the tick. So a tick of seven eighths of it comes to seven times the
        // delay of the path and the machines.
        let least = TICK_FOR_EACH_FRAME * frames as u32;
        self.tick = (round_trip * 7 / 8).max(least).min(LONGEST_TICK);
        // The first passes after a lull hold nothing back, so that a lone message pays no tick at any hop.
        // It causes three at a relay: for the chunk, and for two kinds of acknowledgement.
        let is_busy = self.last_at.replace(now).is_some_and(|last| now - last < 2 * self.tick);
        let was_busy = std::mem::replace(&mut self.is_busy, is_busy);
        self.next_at = (was_busy && is_busy).then(|| now + self.tick);
    }

    /// While passes follow each other closely, there is no use in reading before the next is due. If
    /// that turns out to have nothing to write, one more tick shows whether the lull lasts.
    pub fn next_read(&self, now: Time) -> Option<Time> {
        [self.next_at?, self.next_at? + self.tick].into_iter().find(|&at| at > now)
    }
}
