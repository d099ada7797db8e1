//! One clock for all the processes of a run.

use std::time::{SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// A moment, in microseconds of Unix time, or a length of time.
pub type Micros = i64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;
/// Later than everything, with room to add to it.
pub const NEVER: Micros = Micros::MAX / 4;

pub fn from_seconds(seconds: f64) -> Micros {
    (seconds * 1e6).round() as Micros
}

pub fn to_seconds(time: Micros) -> f64 {
    time as f64 / 1e6
}

pub fn to_millis(time: Micros) -> f64 {
    time as f64 / 1e3
}

/// The machine's monotonic clock, set to Unix time once. Every copy gives the same reading, and
/// none jumps if the date is changed.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Clock {
    boot: Micros,
}

impl Clock {
    pub fn set_to_date() -> Clock {
        let date = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Clock { boot: date.as_micros() as Micros - Clock { boot: 0 }.now() }
    }

    #[cfg(test)]
    pub fn set_back(self, by: Micros) -> Clock {
        Clock { boot: self.boot - by }
    }

    pub fn now(self) -> Micros {
        let time = clock_gettime(ClockId::Monotonic);
        time.tv_sec * SECOND + time.tv_nsec / 1_000 + self.boot
    }
}

/// When a run's traffic flows, and which part of that is measured.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// The warm-up begins.
    pub warmup: Micros,
    /// Measuring begins. A scenario's times count from here.
    pub start: Micros,
    /// Measuring and traffic end.
    pub end: Micros,
}

impl Window {
    pub fn contains(&self, time: Micros) -> bool {
        (self.start..self.end).contains(&time)
    }

    /// How many seconds are measured, counting a last part of one.
    pub fn seconds(&self) -> usize {
        ((self.end - self.start + SECOND - 1) / SECOND) as usize
    }

    /// Which measured second a moment falls in, if any.
    pub fn second_of(&self, time: Micros) -> Option<usize> {
        self.contains(time).then(|| ((time - self.start) / SECOND) as usize)
    }

    /// When a measured second begins and ends.
    pub fn bounds_of(&self, second: usize) -> (Micros, Micros) {
        let from = self.start + second as Micros * SECOND;
        (from, (from + SECOND).min(self.end))
    }

    /// A moment as the scenario would write it.
    pub fn at_s(&self, time: Micros) -> f64 {
        to_seconds(time - self.start)
    }
}
