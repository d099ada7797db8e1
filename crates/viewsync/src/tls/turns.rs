//! Handshakes take turns with the groups' own work.
//!
//! Each step of one is short, but strangers can have hundreds of steps fall due at the same moment.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

/// After this long, a thread's handshakes all wait until its other tasks have run.
const LONGEST_TURN: Duration = Duration::from_millis(10);

thread_local! {
    /// The number of the handshakes' present turn on this thread, and how much of it they have used.
    static TURN: Cell<(u64, Duration)> = const { Cell::new((0, Duration::ZERO)) };
}

pub(super) async fn in_turns<T>(handshake: impl Future<Output = T>) -> T {
    let mut handshake = pin!(handshake);
    let mut put_off_in = None;
    poll_fn(|cx| {
        let (mut turn, mut used) = TURN.get();
        // This one has been to the back of the queue, so whatever else was ready has run.
        if put_off_in.take() == Some(turn) {
            (turn, used) = (turn + 1, Duration::ZERO);
        }
        if used >= LONGEST_TURN {
            put_off_in = Some(turn);
            // Unlike a plain wake, this lets the runtime look at its sockets and timers first.
            let _ = pin!(tokio::task::yield_now()).poll(cx);
            return Poll::Pending;
        }
        let began = Instant::now();
        let step = handshake.as_mut().poll(cx);
        TURN.set((turn, used + began.elapsed()));
        step
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn other_tasks_run_between_steps_that_are_all_due_at_once() {
        const STEPS: usize = 40;
        let done = Arc::new(AtomicUsize::new(0));
        for done in std::iter::repeat_n(done.clone(), STEPS) {
            tokio::spawn(in_turns(async move {
                std::thread::sleep(LONGEST_TURN / 2);
                done.fetch_add(1, Relaxed);
            }));
        }
        let bystander = tokio::spawn(async move {
            let mut seen = 0;
            while seen < STEPS {
                let before = std::mem::replace(&mut seen, done.load(Relaxed));
                assert!(seen - before <= 4, "{} steps in a row", seen - before);
                tokio::task::yield_now().await;
            }
        });
        bystander.await.unwrap();
    }

    /// The groups have 20 ms of work, in steps of 1 ms.
    #[tokio::test]
    #[should_panic(expected = "handshakes took most of the thread")]
    // known issue: A flood of handshakes slows the groups
    async fn known_issue_a_flood_of_handshakes_leaves_the_groups_most_of_their_thread() {
        const STEP: Duration = Duration::from_millis(1);
        let began = Instant::now();
        for _ in 0..256 {
            tokio::spawn(in_turns(async { std::thread::sleep(STEP) }));
        }
        let groups = tokio::spawn(async {
            let mut worked = Duration::ZERO;
            for _ in 0..20 {
                let began = Instant::now();
                std::thread::sleep(STEP);
                worked += began.elapsed().min(2 * STEP);
                tokio::task::yield_now().await;
            }
            worked
        });
        assert!(2 * groups.await.unwrap() > began.elapsed(), "handshakes took most of the thread");
    }
}
