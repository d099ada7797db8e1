//! A timer with the kernel's precision. Tokio's own rounds up to a millisecond, which would be
//! half of the latency being measured.

use std::io;
use std::os::fd::OwnedFd;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::clock::{Clock, Micros, NEVER, SECOND};

pub struct Alarm {
    timer: AsyncFd<OwnedFd>,
    clock: Clock,
    set_for: Micros,
}

impl Alarm {
    pub fn new(clock: Clock) -> io::Result<Alarm> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` never closes or replaces its descriptor until dropped.
        #[allow(unsafe_code)]
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Alarm { timer, clock, set_for: NEVER })
    }

    /// Returns at this time or, now and then, before it. Cancel-safe.
    pub async fn ring_at(&mut self, time: Micros) {
        if time != self.set_for && time != NEVER {
            let wait = (time - self.clock.now()).max(1);
            let it_value = Timespec { tv_sec: wait / SECOND, tv_nsec: wait % SECOND * 1_000 };
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(self.timer.get_ref(), TimerfdTimerFlags::empty(), &once)
                .expect("a timer can be set");
            self.set_for = time;
        }
        // Each expiry is an edge of its own, so the timer need not be read.
        self.timer.readable().await.expect("the runtime is running").clear_ready();
        self.set_for = NEVER;
    }
}
