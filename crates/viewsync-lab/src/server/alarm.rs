//! A timer with the kernel's precision. Tokio's own rounds up to a millisecond, which would be
//! half of the latency being measured.

use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::time::Duration;

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::clock::{Clock, Micros, NEVER};

pub struct Alarm {
    timer: AsyncFd<Timer>,
    clock: Clock,
    set_for: Micros,
}

struct Timer(TimerFd);

impl AsRawFd for Timer {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

impl Alarm {
    pub fn new(clock: Clock) -> io::Result<Alarm> {
        let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
        let timer = Timer(TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?);
        // SAFETY: `Timer` owns its descriptor, and never closes or replaces it until dropped.
        #[allow(unsafe_code)]
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Alarm { timer, clock, set_for: NEVER })
    }

    /// Returns at this time or, now and then, before it. Cancel-safe.
    pub async fn ring_at(&mut self, time: Micros) {
        if time != self.set_for && time != NEVER {
            let wait = Duration::from_micros((time - self.clock.now()).max(1) as u64);
            (self.timer.get_ref().0)
                .set(Expiration::OneShot(wait.into()), TimerSetTimeFlags::empty())
                .expect("a timer can be set");
            self.set_for = time;
        }
        // Each expiry is an edge of its own, so the timer need not be read.
        self.timer.readable().await.expect("the runtime is running").clear_ready();
        self.set_for = NEVER;
    }
}
