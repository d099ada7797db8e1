//! A value that is given later and awaited by many.

use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::task::{Context, Poll, Waker};

/// The answer to one question, shared by everyone who asked it. It may be given provisionally
/// before it is settled. As a future it is ready with the latest answer of either kind.
///
/// On the way it may pass one milestone, which wakes only those who asked to hear of it.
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
    passed: AtomicBool,
    /// By [`Interest`].
    waiters: Mutex<[Vec<Waker>; 2]>,
}

#[derive(Clone, Copy)]
enum Interest {
    Answer,
    MilestoneOrAnswer,
}

impl<T: Copy> Answer<T> {
    pub fn new() -> Answer<T> {
        let cell = Cell {
            provisional: OnceLock::new(),
            settled: OnceLock::new(),
            passed: AtomicBool::new(false),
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
        waiters.into_iter().flatten().for_each(Waker::wake);
    }

    pub fn pass_milestone(&self) {
        self.cell.passed.store(true, Ordering::Release);
        let waiters = std::mem::take(&mut self.waiters()[Interest::MilestoneOrAnswer as usize]);
        waiters.into_iter().for_each(Waker::wake);
    }

    pub fn has_passed_milestone(&self) -> bool {
        self.cell.passed.load(Ordering::Acquire)
    }

    /// Waits for the milestone, or gives the answer if one comes without it. A provisional answer
    /// is passed over if `patient`.
    pub async fn milestone(mut self, patient: bool) -> Result<(), T> {
        std::future::poll_fn(|cx| self.poll_milestone(cx, patient)).await
    }

    pub fn poll_milestone(&mut self, cx: &Context<'_>, patient: bool) -> Poll<Result<(), T>> {
        let read = |this: &Self| {
            // The answer is read first, so that a milestone which came before it is not missed.
            let answer = if patient { this.cell.settled.get().copied() } else { this.latest() };
            if this.has_passed_milestone() { Some(Ok(())) } else { answer.map(Err) }
        };
        self.poll_for(cx, Interest::MilestoneOrAnswer, read)
    }

    pub fn latest(&self) -> Option<T> {
        self.cell.settled.get().or_else(|| self.cell.provisional.get()).copied()
    }

    /// Waits past any provisional answer.
    pub async fn settled(mut self) -> T {
        std::future::poll_fn(|cx| self.poll_settled(cx)).await
    }

    pub fn poll_settled(&mut self, cx: &Context<'_>) -> Poll<T> {
        self.poll_for(cx, Interest::Answer, |this| this.cell.settled.get().copied())
    }

    fn poll_for<U>(
        &mut self,
        cx: &Context<'_>,
        interest: Interest,
        read: impl Fn(&Self) -> Option<U>,
    ) -> Poll<U> {
        if let Some(value) = read(self) {
            return Poll::Ready(value);
        }
        let mut locked = self.waiters();
        // Again under the lock, in case it was given and its waiters woken in between.
        if let Some(value) = read(self) {
            return Poll::Ready(value);
        }
        let waiters = &mut locked[interest as usize];
        let mut likely = waiters.get(self.place).into_iter().chain(waiters.last());
        if !likely.any(|waker| waker.will_wake(cx.waker())) {
            let place = waiters.len();
            waiters.push(cx.waker().clone());
            drop(locked);
            self.place = place;
        }
        Poll::Pending
    }

    fn waiters(&self) -> MutexGuard<'_, [Vec<Waker>; 2]> {
        self.cell.waiters.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T: Copy> Future for Answer<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<T> {
        self.poll_for(cx, Interest::Answer, Answer::latest)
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
        assert_eq!(answer.waiters()[Interest::Answer as usize].len(), 1);
        answer.settle("stable");
        assert_eq!(settled.await, "stable");
        assert_eq!(answer.latest(), Some("stable"));
    }

    #[tokio::test]
    async fn a_milestone_wakes_only_those_who_wait_for_it_and_outlasts_any_answer() {
        let answer = Answer::new();
        let waiting = tokio::spawn(answer.clone().milestone(true));
        tokio::spawn(answer.clone().settled());
        answer.suggest("in doubt");
        assert_eq!(answer.clone().milestone(false).await, Err("in doubt"));
        tokio::task::yield_now().await;
        assert_eq!(answer.waiters().each_ref().map(Vec::len), [1, 1]);

        answer.pass_milestone();
        assert_eq!(answer.waiters().each_ref().map(Vec::len), [1, 0]);
        assert_eq!(waiting.await.unwrap(), Ok(()));
        answer.settle("still in doubt");
        assert_eq!(answer.milestone(false).await, Ok(()));
    }
}
