//! The threads and the clock of the server's [ring](viewsync_store::ring).
//!
//! It is made once a group can use it, and deleted at a stop or after a failure. Until there is one, or if the disk
//! cannot spare the room, appends go straight to their logs.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tokio::sync::{Notify, oneshot};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout_at};
use tracing::{debug, warn};
use viewsync_proto::Name;
use viewsync_store::Dir;
use viewsync_store::ring::{Ring, Rings};

use super::lock;
use super::log::GroupLog;
use super::slices::with_short_slices;
use super::threads::share_out;

/// It is freed each time that a quarter has been written. The tests of every disk call keep hundreds in memory.
const RING_BYTES: u64 = if cfg!(test) { 256 << 10 } else { 8 << 20 };
/// The logs' own reserves come first.
const LEAST_FREE_BYTES: u64 = 4 * RING_BYTES;
/// With a third, syncs of 1 ms would take all of a cloud disk's 3,000 operations a second.
const WRITERS: usize = 2;
/// A disk that is slower than this seldom overlaps two writes.
const SLOW_WRITE: Duration = Duration::from_millis(20);
/// One write counts towards the usual time for at most twice that, and this much.
const LEAST_COUNTED_WRITE: Duration = Duration::from_micros(200);
/// How long a writer keeps its thread for the next append. The runtime would give each append to another of its idle
/// threads, so that under a steady load none would ever end.
const WRITER_LINGERS: Duration = Duration::from_millis(200);
const FREE_EVERY: Duration = Duration::from_secs(1);
/// A copy of this age must not pass after a power cut. So the end mark is synced in good time, and if there is no
/// time left for that, as after a rest, no write is answered before it.
const OLDEST_COPY: Duration = Duration::from_secs(1);
const LEAST_TIME_FOR_A_SYNC: Duration = Duration::from_millis(100);
const SYNC_MARK_AT: Duration = Duration::from_millis(700);
/// On a slower disk each commit would need two syncs for that, and a view would come near five seconds.
const SLOWEST_TIMELY_WRITE: Duration = Duration::from_millis(350);
/// A commit's rename can wait for the directory's sync, so on a busy disk a free comes once in so many writes' time,
/// and so does the mark's sync on one that is slower than that.
const WRITES_BETWEEN_SYNCS: u32 = 20;
const WRITES_IN_OLDEST_MARK: u32 = 30;
/// A free should take no longer than this, or than so many writes, or a flood fills the ring meanwhile.
const FREE_WITHIN: Duration = Duration::from_millis(100);
const WRITES_IN_A_FREE: u32 = 4;
const MOST_SETTLERS: usize = 64;
const RETRY_AFTER: Duration = Duration::from_secs(5);

pub(super) type Logs = Arc<Mutex<BTreeMap<Name, Arc<GroupLog>>>>;

#[derive(Debug)]
pub(super) struct RingDriver {
    dir: Arc<dyn Dir>,
    rings: Rings,
    logs: Logs,
    writers: Mutex<Writers>,
    has_a_call: Condvar,
    is_wanted: Notify,
    needs_draining: Notify,
    has_written: Notify,
}

#[derive(Debug, Default)]
struct Writers {
    ring: Option<Arc<Ring>>,
    /// The threads at work, and those of them that are in a write.
    threads: usize,
    writing: usize,
    /// The threads that [linger](WRITER_LINGERS), and how many of them have been called back to work.
    lingering: usize,
    calls: usize,
    last_began: Option<Instant>,
    usual_write: Duration,
    last_write: Duration,
    /// The last few writes' times, the latest last.
    recent_writes: VecDeque<Duration>,
}

/// The task that makes, drains and deletes rings. To drop this stops it.
#[derive(Debug)]
pub(super) struct RingTask {
    stop: oneshot::Sender<()>,
    task: JoinHandle<Option<()>>,
}

impl RingTask {
    /// Waits until all that the ring has is in the logs, and the ring has gone.
    pub async fn finish(self) {
        drop(self.stop);
        _ = self.task.await;
    }
}

impl Writers {
    fn limit(&self) -> usize {
        if self.last_write > SLOW_WRITE { 1 } else { WRITERS }
    }

    fn can_spare_a_sync(&self, since_the_last: Duration) -> bool {
        let is_idle = self.writing == 0
            && self.last_began.is_none_or(|it| it.elapsed() > 3 * self.last_write);
        is_idle || since_the_last >= WRITES_BETWEEN_SYNCS * self.last_write
    }

    /// One stall, which holds up every write that is under way, does not make a disk slow.
    fn is_timely(&self) -> bool {
        self.recent_writes.iter().min().is_none_or(|it| *it <= SLOWEST_TIMELY_WRITE)
    }

    fn oldest_mark(&self) -> Duration {
        match self.is_timely() {
            true => {
                OLDEST_COPY - self.last_write.clamp(LEAST_TIME_FOR_A_SYNC, SLOWEST_TIMELY_WRITE)
            }
            false => WRITES_IN_OLDEST_MARK * self.last_write,
        }
    }

    /// How long the sync of a mark of this age can wait, if it can.
    fn mark_can_wait(&self, age: Duration) -> Option<Duration> {
        match self.is_timely() {
            true => SYNC_MARK_AT.min(self.oldest_mark()).checked_sub(age),
            false => (!self.can_spare_a_sync(age)).then_some(SLOW_WRITE),
        }
    }

    /// How many threads should share so many logs' syncs. On a quick disk one will do, and it delays commits least.
    fn settlers_for(&self, logs: usize) -> usize {
        let each = FREE_WITHIN.as_micros() / self.last_write.as_micros().max(1);
        logs.div_ceil(each.max(WRITES_IN_A_FREE.into()) as usize).min(MOST_SETTLERS)
    }

    fn note_write(&mut self, took: Duration) {
        // So that one stall does not enlarge a checkpoint's slices.
        let counted = took.min(2 * self.usual_write + LEAST_COUNTED_WRITE);
        (self.usual_write, self.last_write) = ((7 * self.usual_write + counted) / 8, took);
        self.recent_writes.push_back(took);
        if self.recent_writes.len() > WRITERS + 1 {
            self.recent_writes.pop_front();
        }
    }
}

impl RingDriver {
    pub fn new(dir: Arc<dyn Dir>, rings: Rings, logs: Logs) -> RingDriver {
        let (writers, has_a_call, is_wanted, needs_draining, has_written) = Default::default();
        RingDriver { dir, rings, logs, writers, has_a_call, is_wanted, needs_draining, has_written }
    }

    pub fn start(self: &Arc<Self>) -> RingTask {
        let (stop, stopped) = oneshot::channel();
        RingTask { stop, task: tokio::spawn(self.clone().run(stopped)) }
    }

    /// The ring for a log to join. If there is none, one will be made.
    pub fn ring(&self) -> Option<Arc<Ring>> {
        let ring = lock(&self.writers).ring.clone();
        if ring.is_none() {
            self.is_wanted.notify_one();
        }
        ring
    }

    /// How much of this free room the next ring will take.
    pub fn will_take(&self, free_bytes: u64) -> u64 {
        if free_bytes >= LEAST_FREE_BYTES && lock(&self.writers).ring.is_none() {
            RING_BYTES
        } else {
            0
        }
    }

    /// How long a commit takes, if there have lately been any.
    pub fn usual_commit(&self) -> Option<Duration> {
        let writers = lock(&self.writers);
        writers.last_began.filter(|it| it.elapsed() < FREE_EVERY).map(|_| writers.usual_write)
    }

    /// What all of the server's checkpoints and logs hold.
    pub fn logged_bytes(&self) -> u64 {
        self.logs().iter().map(|it| it.logged_bytes()).sum()
    }

    pub fn wake_drain(&self) {
        self.needs_draining.notify_one();
    }

    /// Call it once the ring has taken an append.
    pub fn wake_writer(self: &Arc<Self>) {
        let mut writers = lock(&self.writers);
        // A thread that is between two writes will find it.
        if writers.threads == writers.writing && writers.threads < writers.limit() {
            writers.threads += 1;
            if writers.calls < writers.lingering {
                writers.calls += 1;
                drop(writers);
                return self.has_a_call.notify_one();
            }
            drop(writers);
            let this = self.clone();
            spawn_blocking(move || {
                with_short_slices(|| while this.linger(this.write_while_there_is_work()) {})
            });
        }
    }

    /// Returns whether it has been called back.
    fn linger(&self, mut writers: MutexGuard<'_, Writers>) -> bool {
        writers.lingering += 1;
        let waited =
            self.has_a_call.wait_timeout_while(writers, WRITER_LINGERS, |it| it.calls == 0);
        let (mut writers, _) = waited.unwrap_or_else(PoisonError::into_inner);
        let is_called = writers.calls > 0;
        writers.lingering -= 1;
        writers.calls -= usize::from(is_called);
        is_called
    }

    fn write_while_there_is_work(&self) -> MutexGuard<'_, Writers> {
        let mut writers = lock(&self.writers);
        while let Some(ring) = writers.ring.clone().filter(|it| it.has_waiting())
            && writers.writing < writers.limit()
        {
            let Some(write) = ring.begin_write() else { break };
            let (began, oldest_mark) = (Instant::now(), writers.oldest_mark());
            (writers.writing, writers.last_began) = (writers.writing + 1, Some(began));
            drop(writers);
            let mark_took = write.finish(oldest_mark).unwrap_or_else(|error| {
                warn!(%error, "cannot write the ring, so commits go straight to the logs for now");
                Duration::ZERO
            });
            self.has_written.notify_one();
            if ring.is_filling() || ring.is_closed() {
                self.wake_drain();
            }
            writers = lock(&self.writers);
            writers.writing -= 1;
            writers.note_write(began.elapsed().saturating_sub(mark_took));
        }
        writers.threads -= 1;
        writers
    }

    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&RingDriver) -> T + Send + 'static,
    ) -> Option<T> {
        let this = self.clone();
        spawn_blocking(move || job(&this)).await.ok()
    }

    async fn run(self: Arc<Self>, mut stopped: oneshot::Receiver<()>) -> Option<()> {
        let mut rest = Duration::ZERO;
        loop {
            tokio::select! {
                biased;
                _ = &mut stopped => return self.blocking(|it| _ = it.rings.sweep(None)).await,
                () = async { sleep(rest).await; self.is_wanted.notified().await } => rest = RETRY_AFTER,
            }
            let Some(ring) = self.blocking(RingDriver::make).await? else { continue };
            lock(&self.writers).ring = Some(ring.clone());
            let is_stopped = tokio::select! {
                biased;
                is_stopped = self.keep(&ring, &mut stopped) => is_stopped?,
                None = self.keep_mark_synced(&ring) => return None,
            };
            lock(&self.writers).ring = None;
            self.blocking(move |it| it.retire(&ring)).await?;
            if is_stopped {
                return Some(());
            }
        }
    }

    fn make(&self) -> Option<Arc<Ring>> {
        _ = self.rings.sweep(None);
        self.dir.free_bytes().ok().filter(|&it| self.will_take(it) > 0)?;
        let id = getrandom::u32().expect("the operating system has randomness");
        let made = self.rings.create(id, RING_BYTES, WRITERS).inspect_err(|error| {
            debug!(%error, "cannot make a ring");
            _ = self.rings.sweep(None);
        });
        made.ok()
    }

    /// Drains and frees it until it is closed or the server stops. Returns whether it was the latter.
    async fn keep(
        self: &Arc<Self>,
        ring: &Arc<Ring>,
        stopped: &mut oneshot::Receiver<()>,
    ) -> Option<bool> {
        let (mut freed_at, mut look_at) = (Instant::now(), Instant::now() + FREE_EVERY);
        while !ring.is_closed() {
            tokio::select! {
                biased;
                _ = &mut *stopped => return Some(true),
                _ = timeout_at(look_at.into(), self.needs_draining.notified()) => {}
            }
            let (now, is_filling) = (Instant::now(), ring.is_filling());
            let is_due = now >= look_at && lock(&self.writers).can_spare_a_sync(now - freed_at);
            if now >= look_at || is_filling {
                look_at = now + FREE_EVERY;
            }
            if is_filling || is_due && !ring.is_at_rest() {
                freed_at = now;
                let ring = ring.clone();
                if let Err(error) = self.blocking(move |it| it.free(&ring)).await? {
                    warn!(%error, "cannot drain the ring, so commits go straight to the logs for now");
                }
                self.wake_writer();
            } else if self.logs().iter().any(|it| it.has_a_slice()) {
                self.blocking(|it| it.logs().iter().for_each(|log| log.drain_slice())).await?;
            } else {
                if ring.is_at_rest() {
                    freed_at = now;
                }
                continue;
            }
            self.wake_drain();
        }
        Some(false)
    }

    /// It is apart from the drain, which can take long. It ends only with the runtime.
    async fn keep_mark_synced(self: &Arc<Self>, ring: &Arc<Ring>) -> Option<Infallible> {
        loop {
            let Some(age) = ring.unsynced_mark_age().filter(|_| !ring.is_closed()) else {
                self.has_written.notified().await;
                continue;
            };
            let (ring, wait) = (ring.clone(), lock(&self.writers).mark_can_wait(age));
            if let Some(wait) = wait {
                sleep(wait).await;
            } else if let Err(error) = self.blocking(move |_| ring.sync_mark()).await? {
                warn!(%error, "cannot sync the ring's end mark, so commits go straight to the logs for now");
                self.wake_drain();
            }
        }
    }

    fn logs(&self) -> Vec<Arc<GroupLog>> {
        lock(&self.logs).values().cloned().collect()
    }

    fn free(&self, ring: &Ring) -> io::Result<()> {
        ring.free(|| self.settle_all())
    }

    /// Each log has its chance, even if another fails.
    fn settle_all(&self) -> io::Result<()> {
        let logs = self.logs();
        let undrained = logs.iter().filter(|it| it.has_undrained()).count();
        let settlers = lock(&self.writers).settlers_for(undrained);
        share_out(&logs, settlers, |log| log.settle())
    }

    /// A log that fails keeps the ring on the disk, for when it is next opened.
    fn retire(&self, ring: &Ring) {
        ring.close_and_wait();
        _ = self.settle_all();
        _ = self.rings.sweep(None);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use viewsync_proto::Append;
    use viewsync_store::MemoryDir;

    use super::*;

    #[test]
    fn one_stall_lets_no_older_copy_pass_but_a_slow_disk_does() {
        let (mut writers, stall) = (Writers::default(), Duration::from_millis(400));
        for took in [Duration::from_millis(1), stall, stall] {
            writers.note_write(took);
            assert!(writers.oldest_mark() < OLDEST_COPY);
            assert_eq!(writers.mark_can_wait(OLDEST_COPY), None);
        }
        writers.note_write(stall);
        assert_eq!(writers.oldest_mark(), WRITES_IN_OLDEST_MARK * stall);
    }

    /// The driver does not know of its log, so nothing drains that or frees the ring.
    struct Server {
        driver: Arc<RingDriver>,
        ring: Arc<Ring>,
        log: GroupLog,
    }

    impl Server {
        fn new() -> Server {
            let dir = Arc::new(MemoryDir::default());
            let rings = Rings::new(dir.clone());
            let log = GroupLog::new(dir.clone(), rings.clone(), &"g".parse().unwrap());
            let driver = Arc::new(RingDriver::new(dir, rings, Logs::default()));
            let ring = driver.make().unwrap();
            log.append(&[Bytes::from("first")], false, Some(&ring)).unwrap();
            lock(&driver.writers).ring = Some(ring.clone());
            Server { driver, ring, log }
        }

        async fn commit(&self) {
            let (done, landed) = oneshot::channel();
            let append = Append { records: vec![Bytes::from("seat")], ..Append::default() };
            self.log.offer(&append, Box::new(move || _ = done.send(()))).unwrap();
            self.driver.wake_writer();
            landed.await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_copy_that_is_a_second_old_is_given_away_before_a_write_is_answered() {
        for write_ms in [0, 50, 350] {
            let server = Server::new();
            lock(&server.driver.writers).note_write(Duration::from_millis(write_ms));
            sleep(Duration::from_secs(1)).await;
            server.commit().await;
            assert_eq!(server.ring.unsynced_mark_age(), None, "with writes of {write_ms} ms");
        }
    }

    #[test]
    fn a_busy_disk_begins_the_marks_sync_in_time_to_end_it_within_the_second() {
        for last_write in [0, 50, 300, 350].map(Duration::from_millis) {
            let writers = Writers { writing: 1, last_write, ..Writers::default() };
            let wait = writers.mark_can_wait(Duration::ZERO).unwrap();
            assert!(wait + last_write <= Duration::from_secs(1));
            assert_eq!(writers.mark_can_wait(wait + Duration::from_millis(1)), None);
        }
    }

    #[tokio::test]
    async fn a_younger_one_is_given_away_without_a_drain_or_another_write() {
        let server = Server::new();
        let commit_twice = tokio::time::timeout(Duration::from_secs(60), async {
            for _ in 0..2 {
                server.commit().await;
                server.commit().await;
                while server.ring.unsynced_mark_age().is_some() {
                    sleep(Duration::from_millis(10)).await;
                }
            }
        });
        tokio::select! {
            _ = server.driver.keep_mark_synced(&server.ring) => unreachable!(),
            ended = commit_twice => ended.unwrap(),
        }
    }
}
