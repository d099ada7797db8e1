//! How congested a server is, judged by how late its pings are answered, and what patience that earns.
//!
//! On a saturated host, a healthy process or path goes silent for many times its usual delay. To evict
//! it only adds two flushes and a snapshot to the load. So each server tells its peers how congested
//! it is, and the worse of the two ends of a link sets how long silence on it is borne.

use std::time::Duration;

use crate::timing::Timing;
use crate::wire::Congestion;

/// How many usual delays a silence may last. Saturated hosts whose pings were 3 to 20 ms late went
/// silent for up to a second. On one busy machine pings are under 1 ms late, which earns nothing.
const DELAYS_BORNE: u32 = 150;
/// Roughly how many of the latest answers count.
const MEMORY: u32 = 8;

impl Congestion {
    /// One late answer alone earns no patience, so that a paused peer does not pass for congestion.
    pub fn record(&mut self, delay: Duration, timing: Timing) {
        let delay = delay.min(timing.longest_counted_delay());
        self.0 = ((MEMORY - 1) * self.0 + delay.as_micros() as u32) / MEMORY;
    }

    pub fn patience(self, timing: Timing) -> Duration {
        let earned = DELAYS_BORNE * Duration::from_micros(self.0.into());
        earned.clamp(timing.evict_after, timing.most_patience())
    }
}
