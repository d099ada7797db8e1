//! Keeps a busy application from starving the protocol of its thread.
//!
//! tokio makes a task yield after 128 operations. For messages that is both too few (a write for
//! each 128 small ones) and too many (if each takes the application a millisecond). So a task's
//! budget is left alone until it has been busy for a [`TURN`], and is then spent all at once. Using
//! the budget, and not `yield_now`, makes the whole task yield even from inside a `select!`.

use std::cell::Cell;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use tokio::task::coop;

const TURN: Duration = Duration::from_micros(250);
const MESSAGES_PER_CLOCK_READ: u32 = 16;
const WHOLE_BUDGET: usize = 128;

thread_local! {
    static MESSAGES: Cell<u32> = const { Cell::new(0) };
    static BUSY_SINCE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Notes that the current task has sent or taken a message.
#[inline]
pub(crate) fn count_message() {
    let messages = MESSAGES.get().wrapping_add(1);
    MESSAGES.set(messages);
    if messages.is_multiple_of(MESSAGES_PER_CLOCK_READ) {
        end_turn_if_over();
    }
}

/// Notes that nobody is hogging this thread.
pub(crate) fn rest() {
    MESSAGES.set(0);
    BUSY_SINCE.set(None);
}

/// Pending, with a wake-up arranged, if the current task should let others run.
#[inline]
pub(crate) fn poll_turn(cx: &mut Context<'_>) -> Poll<()> {
    if coop::has_budget_remaining() { Poll::Ready(()) } else { coop::poll_proceed(cx).map(drop) }
}

fn end_turn_if_over() {
    let now = Instant::now();
    match BUSY_SINCE.get() {
        None => BUSY_SINCE.set(Some(now)),
        Some(since) if now - since < TURN => {}
        Some(_) => {
            BUSY_SINCE.set(Some(now));
            let mut cx = Context::from_waker(Waker::noop());
            // Bounded, since outside tokio the budget never runs out.
            for _ in 0..WHOLE_BUDGET {
                match coop::poll_proceed(&mut cx) {
                    Poll::Ready(unit) => unit.made_progress(),
                    Poll::Pending => break,
                }
            }
        }
    }
}
