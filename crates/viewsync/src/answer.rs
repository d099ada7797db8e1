//! A value that is given later and awaited by many.

use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::task::{Context, Poll, Waker};

/// The answer to one question, shared by everyone who asked it. It may be given provisionally
/// before it is settled. As a future it is ready with the latest answer of either kind.
#[derive(Debug, Clone)]
pub(crate) struct Answer<T> {
    cell: Arc<Cell<T>>,
    /// Where this handle last put its waker, so that polling again does not add another.
    place: usize,
}

#[derive(Debug)]
struct Cell<T> {
    provisional: OnceLock<T>,
    settled: OnceLock<T>,
    waiters: Mutex<Vec<Waker>>,
}

impl<T: Copy> Answer<T> {
    pub fn new() -> Answer<T> {
        let cell = Cell {
            provisional: OnceLock::new(),
            settled: OnceLock::new(),
            waiters: Mutex::default(),
        };
        Answer { cell: Arc::new(cell), place: 0 }
    }

    pub fn suggest(&self, value: T) {
        self.give(&self.cell.provisional, value);
    }

    pub fn settle(&self, value: T) {
        self.give(&self.cell.settled, value);
    }

    fn give(&self, kind: &OnceLock<T>, value: T) {
        kind.get_or_init(|| value);
        let waiters = std::mem::take(&mut *self.waiters());
        waiters.into_iter().for_each(Waker::wake);
    }

    pub fn latest(&self) -> Option<T> {
        self.cell.settled.get().or_else(|| self.cell.provisional.get()).copied()
    }

    /// Waits past any provisional answer.
    pub async fn settled(mut self) -> T {
        std::future::poll_fn(|cx| self.poll_for(cx, |this| this.cell.settled.get().copied())).await
    }

    fn poll_for(&mut self, cx: &Context<'_>, read: impl Fn(&Self) -> Option<T>) -> Poll<T> {
        if let Some(value) = read(self) {
            return Poll::Ready(value);
        }
        let mut waiters = self.waiters();
        // Again under the lock, in case it was given and its waiters woken in between.
        if let Some(value) = read(self) {
            return Poll::Ready(value);
        }
        let mut likely = waiters.get(self.place).into_iter().chain(waiters.last());
        if !likely.any(|waker| waker.will_wake(cx.waker())) {
            let place = waiters.len();
            waiters.push(cx.waker().clone());
            drop(waiters);
            self.place = place;
        }
        Poll::Pending
    }

    fn waiters(&self) -> MutexGuard<'_, Vec<Waker>> {
        self.cell.waiters.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T: Copy> Future for Answer<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<T> {
        self.poll_for(cx, Answer::latest)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;

    #[tokio::test]
    async fn a_provisional_answer_is_replaced_and_polling_again_adds_no_waker() {
        let answer = Answer::new();
        let mut settled = pin!(answer.clone().settled());
        answer.suggest("in doubt");
        assert_eq!(answer.clone().await, "in doubt");
        for _ in 0..10 {
            std::future::poll_fn(|cx| {
                assert!(settled.as_mut().poll(cx).is_pending());
                Poll::Ready(())
            })
            .await;
        }
        assert_eq!(answer.waiters().len(), 1);
        answer.settle("stable");
        assert_eq!(settled.await, "stable");
        assert_eq!(answer.latest(), Some("stable"));
    }
}
