//! Lets connections in slowly while many clients are giving up on their requests.
//!
//! A client that hangs up at a timeout dials again at once. That costs several requests' time, which makes others time
//! out too. Closing its new connection would only make it dial sooner. But if the kernel's queue is short and full,
//! the kernel ignores it, and it waits a second at no cost. Those that are in are then answered in time, and stay.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

pub(crate) const BACKLOG: u32 = 4096;
/// A caller waits in this for only a small part of its patience.
const SHORT_BACKLOG: u32 = 3;
const GAP: Duration = Duration::from_millis(2);
/// So many may come at once after a lull.
const BURST: u32 = 16;
/// So many clients that give up within a second begin it, and fewer keep it going.
const TO_BEGIN: usize = 250;
const TO_GO_ON: usize = 100;
const SECOND: Duration = Duration::from_secs(1);
const LASTS: Duration = Duration::from_secs(2);

pub(crate) struct Throttle {
    /// How many had given up, and when, at the start of the present count.
    mark: (usize, Instant),
    /// While it is on.
    end: Option<Pin<Box<Sleep>>>,
    /// When the next may be accepted. With none, the long queue of before is still being emptied.
    next: Option<Pin<Box<Sleep>>>,
}

impl Throttle {
    pub fn new() -> Throttle {
        Throttle { mark: (0, Instant::now()), end: None, next: None }
    }

    /// `given_up` counts from the start. Returns the length for the kernel's queue, if that must change.
    pub fn update(&mut self, cx: &mut Context<'_>, given_up: usize) -> Option<u32> {
        let (was_on, now) = (self.end.is_some(), Instant::now());
        if now - self.mark.1 > SECOND {
            self.mark = (given_up, now);
        } else if given_up - self.mark.0 >= if was_on { TO_GO_ON } else { TO_BEGIN } {
            (self.mark, self.end) = ((given_up, now), Some(Box::pin(sleep_until(now + LASTS))));
        }
        if self.end.take_if(|end| end.as_mut().poll(cx).is_ready()).is_some() {
            self.next = None;
        }
        let is_on = self.end.is_some();
        (is_on != was_on).then_some(if is_on { SHORT_BACKLOG } else { BACKLOG })
    }

    pub fn poll_accept<T>(
        &mut self,
        cx: &mut Context<'_>,
        accept: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        if let Some(next) = self.next.as_mut().filter(|it| it.deadline() > Instant::now()) {
            ready!(next.as_mut().poll(cx));
        }
        let accepted = accept(cx);
        match &mut self.next {
            Some(next) if accepted.is_ready() => {
                let due = next.deadline().max(Instant::now() - BURST * GAP) + GAP;
                next.as_mut().reset(due);
            }
            None if self.end.is_some() && accepted.is_pending() => {
                self.next = Some(Box::pin(sleep_until(Instant::now())));
            }
            _ => {}
        }
        accepted
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_lets_500_in_a_second_for_as_long_as_clients_give_up() {
        let (mut it, cx) = (Throttle::new(), &mut Context::from_waker(Waker::noop()));
        assert_eq!([249, 250].map(|given_up| it.update(cx, given_up)), [None, Some(SHORT_BACKLOG)]);
        let accept = |it: &mut Throttle, cx: &mut Context| it.poll_accept(cx, |_| Poll::Ready(()));
        assert!((0..1000).all(|_| accept(&mut it, cx).is_ready()), "the old queue is stale");
        assert!(it.poll_accept(cx, |_| Poll::<()>::Pending).is_pending());
        let mut accepted = 0;
        for ms in 0..5000 {
            assert_eq!(it.update(cx, 250 + ms / 5), None);
            accepted += (0..100).take_while(|_| accept(&mut it, cx).is_ready()).count();
            advance(Duration::from_millis(1)).await;
        }
        assert_eq!(accepted, 2500);
        advance(LASTS).await;
        assert_eq!(it.update(cx, 1250), Some(BACKLOG));
        assert!((0..1000).all(|_| accept(&mut it, cx).is_ready()));
    }
}
