//! Bounds the time that a router spends on its clients' patterns and messages. While it works, its server is silent.

use std::time::Duration;

use viewsync_engine::{Pay, TOO_MUCH_WORK, matches_pattern};
use viewsync_proto::Time;

use crate::timing::{Clock, Stopwatch};

/// A step is one comparison of a pattern's byte. It takes a few nanoseconds, so the rest of this is left for others.
const NANOSECONDS_PER_STEP: u64 = 8;
const BURST: Duration = Duration::from_millis(20);
const LEAST_SLICE: Duration = Duration::from_millis(1);
/// Any longer was a pause of the server.
const LONGEST_SLICE: Duration = Duration::from_millis(100);
/// The most for one message, one command or one reply to a follower.
pub const MOST_STEPS: usize = 8 << 20;
/// Beyond the most, a pattern still gets this many, so that a plain one does not suffer for a costly one.
const SPARE_STEPS: usize = 128;
/// To come to a pattern, an event or a client.
pub const STEPS_PER_ITEM: usize = 20;

/// The steps of one task.
pub struct Work {
    pub steps: usize,
    most: usize,
}

impl Work {
    pub fn up_to(most: usize) -> Work {
        Work { steps: 0, most }
    }

    pub fn is_spent(&self) -> bool {
        self.steps >= self.most
    }

    /// `None` if that takes too long to tell.
    pub fn matches(&mut self, pattern: &[u8], name: &[u8]) -> Option<bool> {
        let allowed = self.most.saturating_sub(self.steps).max(SPARE_STEPS);
        let mut left = allowed;
        let is_match = matches_pattern(pattern, name, &mut left);
        self.steps += STEPS_PER_ITEM + allowed - left;
        is_match
    }

    /// For one check against a user's rules, which fails if it takes too long.
    pub fn paying(&mut self) -> impl Pay {
        self.paying_at_least(SPARE_STEPS)
    }

    /// The same, with so many steps even if the task has none left.
    pub fn paying_at_least(&mut self, spare: usize) -> impl Pay {
        let most = self.most.max(self.steps + spare);
        move |steps| {
            self.steps += steps;
            if self.steps <= most { Ok(()) } else { Err(TOO_MUCH_WORK) }
        }
    }
}

/// What so many steps are charged.
pub fn time_of(steps: usize) -> Duration {
    Duration::from_nanos(steps as u64 * NANOSECONDS_PER_STEP)
}

/// One stretch of work for a crowd. It is charged twice the time that it really takes, or by its steps if that is more.
pub struct Slice {
    pub steps: usize,
    stopwatch: Option<(Stopwatch, Time)>,
    allowed: Duration,
}

impl Slice {
    pub fn has_time(&self) -> bool {
        self.cost() < self.allowed
    }

    fn cost(&self) -> Duration {
        let took = self.stopwatch.map_or(Duration::ZERO, |(read, began)| read() - began);
        time_of(self.steps).max(2 * took.min(LONGEST_SLICE))
    }
}

/// One kind of task's share of the whole server's time.
#[derive(Default)]
pub struct Ration {
    paid_at: Time,
    /// What is owed beyond that, which is less than its microsecond.
    nanoseconds: u64,
}

impl Ration {
    /// If not, the router is polled when it is.
    pub fn is_open(&self, clock: &mut Clock) -> bool {
        clock.has_reached(self.opens_at())
    }

    pub fn opens_at(&self) -> Time {
        self.paid_at - BURST
    }

    pub fn pay(&mut self, clock: &Clock, steps: usize) {
        self.charge(clock, time_of(steps));
    }

    /// All that may be done now, which may be nothing.
    pub fn begin(&self, clock: &Clock) -> Slice {
        let allowed = clock.running + BURST - self.paid_at.max(clock.running);
        Slice { steps: 0, stopwatch: clock.stopwatch.map(|read| (read, read())), allowed }
    }

    /// If its time ran out, the router is polled when there is more.
    pub fn end(&mut self, clock: &mut Clock, slice: Slice) {
        let cost = slice.cost();
        if !slice.allowed.is_zero() {
            self.charge(clock, cost);
        }
        if cost >= slice.allowed {
            clock.wake_exactly_at(clock.now + (self.opens_at() + LEAST_SLICE - clock.running));
        }
    }

    fn charge(&mut self, clock: &Clock, cost: Duration) {
        let owed = self.nanoseconds + cost.as_nanos() as u64;
        self.nanoseconds = owed % 1000;
        self.paid_at = self.paid_at.max(clock.running) + Duration::from_micros(owed / 1000);
    }
}
