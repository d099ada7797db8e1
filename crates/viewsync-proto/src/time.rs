//! Time as the protocol sees it: a number that the caller hands in.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A moment on a monotonic clock of the caller's choosing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(u64);

impl Time {
    /// Later than every other moment.
    pub const NEVER: Time = Time(u64::MAX);

    /// The moment this many microseconds after the clock's start.
    pub const fn from_micros(micros: u64) -> Time {
        Time(micros)
    }

    /// Microseconds since the clock's start.
    pub const fn as_micros(self) -> u64 {
        self.0
    }

    /// The first later moment that is a whole number of periods from the clock's start. Timers that
    /// are rounded like this fire together, and so cost one wake-up.
    pub(crate) fn next_multiple_of(self, period: Duration) -> Time {
        let period = (period.as_micros() as u64).max(1);
        Time((self.0 / period + 1).saturating_mul(period))
    }
}

/// A moment on the [clock](crate::clock) that leaves out most of this server's own stalls.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Uptime(pub u64);

impl Uptime {
    pub const NEVER: Uptime = Uptime(u64::MAX);
}

macro_rules! count_microseconds {
    ($($moment:ident),*) => {$(
        impl Add<Duration> for $moment {
            type Output = $moment;

            fn add(self, span: Duration) -> $moment {
                $moment(self.0.saturating_add(span.as_micros().try_into().unwrap_or(u64::MAX)))
            }
        }

        impl Sub<Duration> for $moment {
            type Output = $moment;

            fn sub(self, span: Duration) -> $moment {
                $moment(self.0.saturating_sub(span.as_micros().try_into().unwrap_or(u64::MAX)))
            }
        }

        impl Sub for $moment {
            type Output = Duration;

            /// Zero if `earlier` is in fact later.
            fn sub(self, earlier: $moment) -> Duration {
                Duration::from_micros(self.0.saturating_sub(earlier.0))
            }
        }
    )*};
}

count_microseconds!(Time, Uptime);
