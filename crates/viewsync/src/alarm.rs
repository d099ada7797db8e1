//! Waking the driver at the node's deadlines.

use std::pin::{Pin, pin};
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep};

/// tokio's timers fire up to two milliseconds late, which matters only for waits below this.
#[cfg(target_os = "linux")]
const PRECISE_BELOW: Duration = Duration::from_millis(6);

pub(crate) struct Alarm {
    coarse: Pin<Box<Sleep>>,
    /// Costs a system call each time that it is set.
    #[cfg(target_os = "linux")]
    precise: Option<tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>>,
}

impl Alarm {
    #[allow(deprecated, reason = "an OwnedFd cannot change under it")]
    pub fn new() -> Alarm {
        Alarm {
            coarse: Box::pin(tokio::time::sleep(Duration::ZERO)),
            #[cfg(target_os = "linux")]
            precise: {
                use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
                let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
                let timer = timerfd_create(TimerfdClockId::Monotonic, flags).ok();
                let interest = tokio::io::Interest::READABLE;
                timer.and_then(|fd| tokio::io::unix::AsyncFd::with_interest(fd, interest).ok())
            },
        }
    }

    /// Wakes the task at `at`, which is `wait` from now.
    pub fn set(&mut self, cx: &mut Context<'_>, at: Instant, wait: Duration) {
        #[cfg(target_os = "linux")]
        if wait < PRECISE_BELOW && self.set_precisely(cx, wait).is_some() {
            return;
        }
        self.coarse.set(tokio::time::sleep_until(at));
        if pin!(tokio::task::unconstrained(&mut self.coarse)).poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
    }

    #[cfg(target_os = "linux")]
    fn set_precisely(&self, cx: &mut Context<'_>, wait: Duration) -> Option<()> {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, timerfd_settime};
        let timer = self.precise.as_ref()?;
        // Setting the timer clears it in the kernel, so it never needs to be read.
        while let std::task::Poll::Ready(ready) = timer.poll_read_ready(cx) {
            ready.ok()?.clear_ready();
        }
        let once = Itimerspec { it_interval: Default::default(), it_value: wait.try_into().ok()? };
        timerfd_settime(timer, TimerfdTimerFlags::empty(), &once).ok().map(drop)
    }
}
