//! Runs all of one thread's connections in one task, a slice of time at once.
//!
//! As tasks of the runtime, thousands of busy connections would each have a turn before a group's heartbeat had one.
//! Here the runtime's other tasks wait for one slice, however many connections there are.
//!
//! A connection is a *newcomer* until its costliest step is over. Newcomers get a share of the time, which is small while
//! the others are late, since to let more in would then only make more of them late. The newest goes first, because it
//! is the least likely to have been given up on.
//!
//! An *urgent* connection is one that a group waits for. Those go ahead of all others, for up to half of the time.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use tokio::task::coop;

/// With a quarter of this, a few deep pipelines made smaller batches, and lost a seventh of their rate.
pub(crate) const SLICE: Duration = Duration::from_millis(1);
/// A pause of the server counts as this long.
const LONGEST_STEP: Duration = Duration::from_millis(4);
/// A connection is late if it has waited this long for others.
const LATE: Duration = Duration::from_millis(40);
/// For each second that newcomers take, the others get one or, while they are late, this many.
const OTHERS_SHARE_WHEN_LATE: u32 = 4;
/// The oldest newcomer has a turn after so many of the newest, so that a flood locks nobody out.
const NEWEST_PER_OLDEST: usize = 9;

/// A connection's handle on its scheduler, and its waker.
#[derive(Default)]
pub(crate) struct Task {
    queues: Arc<Mutex<Queues>>,
    slot: usize,
    /// In the order of arrival.
    number: u64,
    is_queued: AtomicBool,
    has_settled_in: AtomicBool,
    is_late: AtomicBool,
    is_urgent: AtomicBool,
    /// When its present turn began.
    turn_began_at: Mutex<Option<Instant>>,
}

/// Those that have been woken, oldest first.
#[derive(Default)]
struct Queues {
    urgent: VecDeque<Woken>,
    regulars: VecDeque<Woken>,
    newcomers: BTreeMap<u64, Woken>,
    /// It runs only while some connection is waiting.
    clock: Duration,
    idle_scheduler: Option<Waker>,
}

struct Woken {
    task: Arc<Task>,
    at: Duration,
}

struct Scheduler<F> {
    queues: Arc<Mutex<Queues>>,
    /// By slot.
    connections: Vec<Option<Connection<F>>>,
    free_slots: Vec<usize>,
    accepted: u64,
    has_just_accepted: bool,
    /// Since the oldest newcomer last had a turn.
    newest_served: usize,
    /// The time that regulars get before newcomers have any more.
    owed: Duration,
    are_regulars_late: bool,
    /// The time that all others get before urgent ones have any more.
    owed_by_urgent: Duration,
    /// When the last slice ended, if that left work to do.
    gave_way_at: Option<Instant>,
}

struct Connection<F> {
    task: Arc<Task>,
    waker: Waker,
    future: Pin<Box<F>>,
}

impl Task {
    /// Whether it has had to wait long for its present turn.
    pub fn is_late(&self) -> bool {
        self.is_late.load(Relaxed)
    }

    /// Gives way to others, if it has had a whole slice since it first called this in its present turn.
    pub async fn yield_if_long(&self) {
        let now = Instant::now();
        if now - *self.turn_began_at().get_or_insert(now) >= SLICE {
            tokio::task::yield_now().await;
        }
    }

    fn turn_began_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.turn_began_at.lock().expect("nothing panics while holding this lock")
    }

    pub fn set_urgent(&self, is_urgent: bool) {
        self.is_urgent.store(is_urgent, Relaxed);
    }

    /// It is no longer a newcomer.
    pub fn settle_in(&self) {
        self.has_settled_in.store(true, Relaxed);
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut queues = lock(&self.queues);
        if !self.is_queued.swap(true, Relaxed) {
            let woken = Woken { task: self.clone(), at: queues.clock };
            match self.has_settled_in.load(Relaxed) {
                true if self.is_urgent.load(Relaxed) => queues.urgent.push_back(woken),
                true => queues.regulars.push_back(woken),
                false => _ = queues.newcomers.insert(self.number, woken),
            }
            let idle_scheduler = queues.idle_scheduler.take();
            drop(queues);
            idle_scheduler.into_iter().for_each(Waker::wake);
        }
    }
}

/// Never returns. `accept` gives what begins the next connection, and is told whether that may displace another.
/// If it has none even then, it must see that the task is woken when it has.
///
/// A slice also ends when tokio's count of calls does, unless the caller has turned that off.
pub(crate) async fn run<F, B>(mut accept: impl FnMut(bool) -> Option<B>)
where
    F: Future<Output = ()>,
    B: FnOnce(Arc<Task>) -> F,
{
    let mut scheduler = Scheduler {
        queues: Arc::default(),
        connections: Vec::new(),
        free_slots: Vec::new(),
        accepted: 0,
        has_just_accepted: false,
        newest_served: 0,
        owed: Duration::ZERO,
        are_regulars_late: false,
        owed_by_urgent: Duration::ZERO,
        gave_way_at: None,
    };
    poll_fn(|cx| scheduler.run_slice(cx, &mut accept)).await
}

impl<F: Future<Output = ()>> Scheduler<F> {
    fn run_slice<B: FnOnce(Arc<Task>) -> F>(
        &mut self,
        cx: &mut Context<'_>,
        accept: &mut impl FnMut(bool) -> Option<B>,
    ) -> Poll<()> {
        let began = Instant::now();
        let gap = self.gave_way_at.take().map(|at| (began - at).min(LONGEST_STEP));
        lock(&self.queues).clock += gap.unwrap_or_default();
        let (mut now, mut has_newcomers) = (began, true);
        while now - began < SLICE && coop::has_budget_remaining() {
            let is_newcomers_turn = has_newcomers && self.owed.is_zero();
            let mut queues = lock(&self.queues);
            if self.owed_by_urgent.is_zero()
                && let Some(woken) = queues.urgent.pop_front()
            {
                drop(queues);
                self.poll(woken);
                self.owed_by_urgent = lap(&mut now).min(2 * LONGEST_STEP);
                continue;
            }
            let before = now;
            let regular = if is_newcomers_turn { None } else { queues.regulars.pop_front() };
            drop(queues);
            if let Some(woken) = regular {
                self.are_regulars_late = self.poll(woken);
                self.owed = self.owed.saturating_sub(lap(&mut now));
            } else if has_newcomers {
                has_newcomers = self.serve_a_newcomer(accept);
                let share = if self.are_regulars_late { OTHERS_SHARE_WHEN_LATE } else { 1 };
                self.owed = share * lap(&mut now).min(2 * LONGEST_STEP);
            } else {
                let mut queues = lock(&self.queues);
                if queues.regulars.is_empty() && queues.newcomers.is_empty() {
                    self.owed_by_urgent = Duration::ZERO;
                    if !queues.urgent.is_empty() {
                        continue;
                    }
                    (self.owed, self.are_regulars_late) = Default::default();
                    queues.idle_scheduler = Some(cx.waker().clone());
                    return Poll::Pending;
                }
                has_newcomers = true;
            }
            self.owed_by_urgent = self.owed_by_urgent.saturating_sub(now - before);
        }
        lock(&self.queues).clock += (now - began).min(LONGEST_STEP);
        self.gave_way_at = Some(now);
        wake_after_others(cx);
        Poll::Pending
    }

    /// Returns whether there may be more to do. Accepting comes first, since the newest is at the end of the kernel's queue.
    fn serve_a_newcomer<B: FnOnce(Arc<Task>) -> F>(
        &mut self,
        accept: &mut impl FnMut(bool) -> Option<B>,
    ) -> bool {
        let may_displace = self.newest_served == 0 || lock(&self.queues).newcomers.is_empty();
        if let Some(begin) = accept(may_displace && !self.has_just_accepted) {
            self.add(begin);
            self.has_just_accepted = true;
            return true;
        }
        let (is_oldests_turn, mut queues) =
            (self.newest_served >= NEWEST_PER_OLDEST, lock(&self.queues));
        let next = if is_oldests_turn {
            queues.newcomers.pop_first()
        } else {
            queues.newcomers.pop_last()
        };
        drop(queues);
        let Some((_, woken)) = next else { return std::mem::take(&mut self.has_just_accepted) };
        let free_slots = self.free_slots.len();
        self.poll(woken);
        self.has_just_accepted = false;
        // Those that have gone cost little, so the oldest's turn goes on until it finds one that has not.
        if self.free_slots.len() == free_slots {
            self.newest_served = if is_oldests_turn { 0 } else { self.newest_served + 1 };
        }
        true
    }

    fn add(&mut self, begin: impl FnOnce(Arc<Task>) -> F) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.connections.push(None);
            self.connections.len() - 1
        });
        self.accepted += 1;
        let task = Arc::new(Task {
            queues: self.queues.clone(),
            slot,
            number: self.accepted,
            ..Task::default()
        });
        let (waker, future) = (Waker::from(task.clone()), Box::pin(begin(task.clone())));
        waker.wake_by_ref();
        self.connections[slot] = Some(Connection { task, waker, future });
    }

    /// Returns whether it was late.
    fn poll(&mut self, Woken { task, at }: Woken) -> bool {
        let queues = lock(&self.queues);
        let is_late = queues.clock - at >= LATE;
        // Under the lock, so that the turn sees whatever another thread did before a wake that found it queued.
        task.is_queued.store(false, Relaxed);
        drop(queues);
        let entry = &mut self.connections[task.slot];
        // A connection can be woken after it has ended.
        if let Some(connection) = entry.as_mut().filter(|it| Arc::ptr_eq(&it.task, &task)) {
            task.is_late.store(is_late, Relaxed);
            task.turn_began_at().take();
            let cx = &mut Context::from_waker(&connection.waker);
            if connection.future.as_mut().poll(cx).is_ready() {
                *entry = None;
                self.free_slots.push(task.slot);
            }
        }
        is_late
    }
}

/// The queues and the tasks in them refer to each other.
impl<F> Drop for Scheduler<F> {
    fn drop(&mut self) {
        self.connections.iter().flatten().for_each(|it| it.task.is_queued.store(true, Relaxed));
        drop(std::mem::take(&mut *lock(&self.queues)));
    }
}

/// Unlike a plain wake, this lets the runtime look at its sockets and timers first.
pub(crate) fn wake_after_others(cx: &mut Context<'_>) {
    let _ = pin!(tokio::task::yield_now()).poll(cx);
}

fn lap(since: &mut Instant) -> Duration {
    let before = std::mem::replace(since, Instant::now());
    *since - before
}

fn lock(queues: &Mutex<Queues>) -> MutexGuard<'_, Queues> {
    queues.lock().expect("nothing panics while holding this lock")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use tokio::task::yield_now;

    use super::*;

    /// Runs so many connections, which all arrive at once, until `is_done`. That is asked as often as the runtime can.
    async fn run_all<F: Future<Output = ()> + Send + 'static>(
        count: usize,
        begin: impl Fn(usize, Arc<Task>) -> F + Clone + Send + 'static,
        mut is_done: impl FnMut() -> bool,
    ) {
        let mut arrivals = 0..count;
        let scheduler = tokio::spawn(run(move |_| {
            let (number, begin) = (arrivals.next()?, begin.clone());
            Some(move |task| begin(number, task))
        }));
        while !is_done() {
            yield_now().await;
        }
        scheduler.abort();
    }

    #[tokio::test]
    async fn the_runtimes_other_tasks_wait_for_one_slice_however_many_connections_are_busy() {
        static TURNS: AtomicUsize = AtomicUsize::new(0);
        let busy = |_, task: Arc<Task>| {
            task.settle_in();
            poll_fn(|cx| {
                std::thread::sleep(SLICE / 4);
                TURNS.fetch_add(1, Relaxed);
                cx.waker().wake_by_ref();
                Poll::Pending
            })
        };
        let (mut before, mut most) = (0, 0);
        run_all(200, busy, || {
            most = most.max(TURNS.load(Relaxed) - before);
            before = TURNS.load(Relaxed);
            before >= 400
        })
        .await;
        assert!(most <= 5, "{most} turns in a row");
    }

    #[tokio::test]
    async fn an_urgent_connection_waits_for_no_crowd_and_starves_nobody() {
        static ORDER: Mutex<Vec<bool>> = Mutex::new(Vec::new());
        let busy = |number, task: Arc<Task>| {
            task.settle_in();
            task.set_urgent(number == 0);
            poll_fn(move |cx| {
                std::thread::sleep(SLICE / 10);
                ORDER.lock().unwrap().push(number == 0);
                cx.waker().wake_by_ref();
                Poll::Pending
            })
        };
        run_all(1000, busy, || ORDER.lock().unwrap().len() >= 2000).await;
        let urgent = ORDER.lock().unwrap()[..2000].iter().filter(|it| **it).count();
        assert!((10..=1000).contains(&urgent), "{urgent} turns, where a regular has two");
    }

    #[tokio::test]
    async fn the_newest_newcomer_goes_first_and_the_oldest_is_not_forgotten() {
        static ORDER: Mutex<Vec<usize>> = Mutex::new(Vec::new());
        let note = |number, _| async move {
            ORDER.lock().unwrap().push(number);
            // The three oldest have gone.
            if number >= 3 {
                std::future::pending().await
            }
        };
        run_all(100, note, || ORDER.lock().unwrap().len() == 100).await;
        assert_eq!(
            ORDER.lock().unwrap()[..14],
            [99, 98, 97, 96, 95, 94, 93, 92, 91, 0, 1, 2, 3, 90]
        );
    }
}
