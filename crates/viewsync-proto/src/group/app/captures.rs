//! The time that the application has spent capturing snapshots. The group asked for those, so it is not lag.

use std::collections::VecDeque;
use std::time::Duration;

use crate::time::Time;
use crate::timing::Timing;

#[derive(Default)]
pub(super) struct Captures {
    /// For each request in hand, the count of acknowledged events at which it is done, and its time so far.
    in_hand: VecDeque<(u64, Duration)>,
    observed_at: Time,
    total: Duration,
}

impl Captures {
    /// The application has taken a request, as its `count`th event.
    pub fn begin(&mut self, count: u64) {
        self.in_hand.push_back((count, Duration::ZERO));
    }

    #[inline]
    pub fn observe(&mut self, now: Time, timing: Timing, acknowledged: u64) {
        let passed = now - std::mem::replace(&mut self.observed_at, now);
        let Some((_, spent)) = self.in_hand.front_mut() else { return };
        let excused = passed.min(timing.capture_borne().saturating_sub(*spent));
        *spent += excused;
        self.total += excused;
        self.in_hand
            .retain(|&(count, spent)| count > acknowledged && spent < timing.capture_borne());
    }

    pub fn total(&self) -> Duration {
        self.total
    }
}
