//! Which of a server's members have something to do. The busy go first, so that a thousand quiet ones, which all
//! look at the clock at the same moment, hold up no request.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Wake, Waker};

use futures_util::task::AtomicWaker;
use viewsync::Name;

#[derive(Default)]
pub struct RunQueue {
    lines: Mutex<Lines>,
    poller: AtomicWaker,
}

#[derive(Default)]
struct Lines {
    busy: VecDeque<Arc<Runnable>>,
    quiet: VecDeque<Arc<Runnable>>,
}

/// One member's waker.
pub struct Runnable {
    pub group: Name,
    queue: Arc<RunQueue>,
    is_busy: AtomicBool,
    /// Whether it is in the quiet line, and in the busy one. They change only under the queue's lock.
    is_queued: [AtomicBool; 2],
}

impl RunQueue {
    /// It is queued at once.
    pub fn add(self: &Arc<Self>, group: Name) -> Arc<Runnable> {
        let (is_busy, is_queued) = Default::default();
        let runnable = Arc::new(Runnable { group, queue: self.clone(), is_busy, is_queued });
        runnable.wake_by_ref();
        runnable
    }

    pub fn set_poller(&self, poller: &Waker) {
        self.poller.register(poller);
    }

    /// How many wait in one line.
    pub fn len(&self, is_busy: bool) -> usize {
        self.lines().of(is_busy).len()
    }

    pub fn pop(&self, is_busy: bool) -> Option<Arc<Runnable>> {
        let mut lines = self.lines();
        let next = lines.of(is_busy).pop_front();
        next.inspect(|it| it.is_queued[usize::from(is_busy)].store(false, Relaxed))
    }

    fn lines(&self) -> MutexGuard<'_, Lines> {
        self.lines.lock().expect("a panic ends the process")
    }
}

impl Lines {
    fn of(&mut self, is_busy: bool) -> &mut VecDeque<Arc<Runnable>> {
        if is_busy { &mut self.busy } else { &mut self.quiet }
    }
}

impl Runnable {
    pub fn set_busy(&self, is_busy: bool) {
        self.is_busy.store(is_busy, Relaxed);
    }

    /// For the poller itself, which has given the member something. It wakes nobody.
    pub fn queue_as_busy(self: &Arc<Self>) {
        self.set_busy(true);
        self.queue();
    }

    fn queue(self: &Arc<Self>) {
        let (mut lines, is_busy) = (self.queue.lines(), self.is_busy.load(Relaxed));
        if !self.is_queued[usize::from(is_busy)].swap(true, Relaxed) {
            lines.of(is_busy).push_back(self.clone());
        }
    }
}

impl Wake for Runnable {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.queue();
        self.queue.poller.wake();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_woken_are_queued_and_a_request_does_not_wait_behind_the_quiet() {
        let queue = Arc::new(RunQueue::default());
        let all = Vec::from_iter((0..1000).map(|it| queue.add(format!("g{it}").parse().unwrap())));
        all[999].queue_as_busy();
        all.iter().for_each(Runnable::wake_by_ref);
        assert_eq!([queue.len(true), queue.len(false)], [1, 1000]);
        assert_eq!(queue.pop(true).unwrap().group, all[999].group);
        while queue.pop(false).is_some() {}
        all[7].wake_by_ref();
        assert_eq!([queue.len(true), queue.len(false)], [0, 1]);
    }
}
