//! This server's two clocks. Nothing else in the cache reads the time of day, and only the
//! group's time is believed.

use std::time::{Duration, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

use viewsync_replica::Moment;

/// If reading both clocks took longer, the thread was interrupted in between, which would look like a jump.
const LONGEST_READING_US: i64 = 200;

/// A time daemon that slews the wall clock slews `CLOCK_MONOTONIC` with it.
#[cfg(target_os = "linux")]
const STEADY: ClockId = ClockId::MonotonicRaw;
#[cfg(not(target_os = "linux"))]
const STEADY: ClockId = ClockId::Monotonic;

pub fn read() -> Moment {
    loop {
        let before_us = steady_us();
        let now = Moment { wall_us: wall_us(), steady_us: steady_us() };
        if now.steady_us - before_us <= LONGEST_READING_US {
            return now;
        }
    }
}

pub fn time_of_day() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn wall_us() -> i64 {
    time_of_day().as_micros() as i64
}

pub fn steady_us() -> i64 {
    let time = clock_gettime(STEADY);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}

/// What this thread has had.
pub fn processor_time() -> Option<Duration> {
    clock_gettime(ClockId::ThreadCPUTime).try_into().ok()
}

/// The time for the router.
pub fn now() -> viewsync_router::Time {
    viewsync_router::Time::from_micros(steady_us() as u64)
}
