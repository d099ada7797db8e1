//! The time of a run, which machines share by agreeing on when it starts.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// The wall clock is read only once, so a step in it cannot distort a latency.
#[derive(Clone, Copy)]
pub struct Clock {
    made: Instant,
    made_at_s: f64,
}

impl Clock {
    pub fn starting_at(unix_s: f64) -> Clock {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Clock::starting_in(unix_s - now.as_secs_f64())
    }

    pub fn starting_in(seconds: f64) -> Clock {
        Clock { made: Instant::now(), made_at_s: -seconds }
    }

    /// Seconds from the start, and so negative before it.
    pub fn now_s(self) -> f64 {
        self.made_at_s + self.made.elapsed().as_secs_f64()
    }

    pub fn sleep_until(self, at_s: f64) {
        std::thread::sleep(Duration::from_secs_f64((at_s - self.now_s()).max(0.0)));
    }
}
