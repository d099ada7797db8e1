//! The driver's timer, which on Linux is the kernel's. Tokio's own rounds up to a whole millisecond, wakes
//! the thread twice for a time that is over 64 ms away, and has the kernel start a timer for every sleep.

#[cfg(target_os = "linux")]
pub(crate) use self::linux::Alarm;
#[cfg(not(target_os = "linux"))]
pub(crate) use self::portable::Alarm;

#[cfg(target_os = "linux")]
mod linux {
    use std::io;
    use std::os::fd::OwnedFd;
    use std::task::{Context, Poll};
    use std::time::Duration;

    use rustix::time::{
        self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec,
    };
    use tokio::io::Interest;
    use tokio::io::unix::AsyncFd;

    pub(crate) struct Alarm(AsyncFd<OwnedFd>);

    impl Alarm {
        pub fn new() -> io::Result<Alarm> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let timer = time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
            // SAFETY: the descriptor is owned, and is neither closed nor replaced until this is dropped.
            #[allow(unsafe_code)]
            Ok(Alarm(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?))
        }

        /// Wakes the task after this long, in place of any earlier request.
        pub fn set(&mut self, _: &mut Context<'_>, wait: Duration) {
            // Zero would turn it off.
            let it_value =
                Timespec::try_from(wait.max(Duration::from_nanos(1))).expect("a wait fits");
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            time::timerfd_settime(self.0.get_ref(), TimerfdTimerFlags::empty(), &once)
                .expect("a timer can be set");
        }

        /// Call in each poll of the task that is to be woken, before it reads the clock or sets the
        /// alarm. A ring that has come already is forgotten.
        pub fn watch(&mut self, cx: &mut Context<'_>) {
            // Each expiry is an edge of its own, so the timer need not be read.
            while let Poll::Ready(Ok(mut rung)) = self.0.poll_read_ready(cx) {
                rung.clear_ready();
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod portable {
    use std::io;
    use std::pin::Pin;
    use std::task::Context;
    use std::time::Duration;

    use tokio::time::{Sleep, sleep};

    pub(crate) struct Alarm(Pin<Box<Sleep>>);

    impl Alarm {
        pub fn new() -> io::Result<Alarm> {
            Ok(Alarm(Box::pin(sleep(Duration::ZERO))))
        }

        pub fn set(&mut self, cx: &mut Context<'_>, wait: Duration) {
            self.0.set(sleep(wait));
            if self.0.as_mut().poll(cx).is_ready() {
                cx.waker().wake_by_ref();
            }
        }

        pub fn watch(&mut self, cx: &mut Context<'_>) {
            let _ = self.0.as_mut().poll(cx);
        }
    }
}
