//! Picks the deliveries whose times are kept, for the judge to hold against the times at which
//! their senders were told "stable".
//!
//! It keeps the slowest delivery of each period, since that is the one most likely to have been
//! reported stable too soon. It reads no clock of its own.

use super::payload::Stamp;
use crate::clock::{MILLISECOND, Micros};
use crate::record::life::DeliveryTime;

const PERIOD: Micros = 50 * MILLISECOND;

/// A sample, and the rank of the message's sender.
pub type Pick = (usize, DeliveryTime);

#[derive(Default)]
pub struct Sampler {
    /// A time that had passed before the deliveries now being offered were made. Being early, it
    /// can hide a broken promise but never invent one.
    now: Micros,
    period_ends: Micros,
    slowest: Option<Pick>,
}

impl Sampler {
    /// Takes a new reading of the clock. Returns the last period's pick, if that period is over.
    pub fn advance(&mut self, now: Micros) -> Option<Pick> {
        self.now = now;
        if now < self.period_ends { None } else { self.end_period() }
    }

    pub fn end_period(&mut self) -> Option<Pick> {
        self.period_ends = self.now + PERIOD;
        self.slowest.take()
    }

    #[inline]
    pub fn offer(&mut self, sender: usize, seq: u64, due: Stamp) -> DeliveryTime {
        // The wait is negative if the sender's clock is ahead of this machine's.
        let sample =
            DeliveryTime { seq, at: self.now, waited: Micros::from(due.age(self.now) as i32) };
        if self.slowest.is_none_or(|(_, slowest)| sample.waited > slowest.waited) {
            self.slowest = Some((sender, sample));
        }
        sample
    }
}
