//! Keeps a spill's disk away from the node's lock.
//!
//! The node calls its spill under the lock that every group shares, so those calls touch only two
//! queues in memory. A thread moves records from one to the disk, and from the disk to the other.
//! The node bounds the first, by taking no more from its donor while that is long.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tracing::warn;
use viewsync_proto::Spill;

/// How long the disk may take over one record before the join starts over.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// What a record's place in a queue and its allocation take.
const OVERHEAD_BYTES: usize = 64;

/// A queue on a disk. Any call may block, and so may dropping it.
pub(super) trait Store {
    /// If not, the record waits in memory until others have been popped.
    fn has_room_for(&mut self, _record: &[u8]) -> bool {
        true
    }
    fn push(&mut self, record: &[u8]) -> io::Result<()>;
    /// Only called when there is a record.
    fn pop(&mut self) -> io::Result<Bytes>;
}

/// Opens an empty store.
type Open = dyn Fn() -> io::Result<Box<dyn Store>> + Send + Sync;

pub(super) struct WriteBehind {
    shared: Arc<Shared>,
    open_for_snapshots: Arc<Open>,
    /// `None` for a snapshot, which may be the group's only state. The node knows when to give that up.
    read_timeout: Option<Duration>,
}

struct Shared {
    open: Arc<Open>,
    /// How much of the front of the queue is kept in memory. It is all that the reader gets for each
    /// time that the thread is scheduled, which on a busy machine is not often.
    read_ahead_bytes: usize,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    queue: Queue,
    /// Rises when the queue is cleared, so that the thread can tell that its store is out of date.
    generation: u64,
    /// There is one thread at most, however many joins start over while it is stuck.
    has_thread: bool,
}

/// Records are in `front`, then on the disk, then in `back`, from oldest to newest.
#[derive(Default)]
struct Queue {
    front: VecDeque<Bytes>,
    front_bytes: usize,
    /// Includes one that the thread is reading or writing.
    stored: usize,
    back: VecDeque<Bytes>,
    /// Includes one that the thread is writing.
    back_bytes: usize,
    awaited_since: Option<Instant>,
    broken: bool,
}

fn cost(record: &[u8]) -> usize {
    record.len() + OVERHEAD_BYTES
}

impl Queue {
    fn read_ahead(&mut self, record: Bytes) {
        self.front_bytes += cost(&record);
        self.front.push_back(record);
    }

    /// Records skip the disk while nothing on it is ahead of them, so a reader can catch up.
    fn bypass_disk(&mut self, read_ahead_bytes: usize) {
        while self.stored == 0
            && self.front_bytes < read_ahead_bytes
            && let Some(record) = self.back.pop_front()
        {
            self.back_bytes -= cost(&record);
            self.read_ahead(record);
        }
    }

    /// The store had no room for the record that the thread took to write.
    fn put_back(&mut self, record: Bytes, read_ahead_bytes: usize) {
        self.stored -= 1;
        self.back.push_front(record);
        self.bypass_disk(read_ahead_bytes);
    }

    fn fail(&mut self, error: &io::Error) {
        warn!(%error, "cannot spill to disk; the join will start over");
        *self = Queue { broken: true, ..Queue::default() };
    }
}

impl WriteBehind {
    pub fn new(
        read_ahead_bytes: usize,
        open: impl Fn() -> io::Result<Box<dyn Store>> + Send + Sync + 'static,
    ) -> Self {
        let (open, state, changed) = (Arc::new(open), Mutex::default(), Condvar::new());
        let shared = Arc::new(Shared { open: open.clone(), read_ahead_bytes, state, changed });
        WriteBehind { shared, open_for_snapshots: open, read_timeout: Some(READ_TIMEOUT) }
    }

    pub fn with_snapshots_in(
        mut self,
        open: impl Fn() -> io::Result<Box<dyn Store>> + Send + Sync + 'static,
    ) -> Self {
        self.open_for_snapshots = Arc::new(open);
        self
    }

    fn snapshot_queue(&self) -> WriteBehind {
        let open = self.open_for_snapshots.clone();
        let mut queue = WriteBehind::new(self.shared.read_ahead_bytes / 4, move || open());
        queue.read_timeout = None;
        queue
    }
}

impl Spill for WriteBehind {
    fn push(&mut self, record: &[u8]) -> bool {
        let mut state = self.shared.lock();
        if state.queue.broken {
            return false;
        }
        state.queue.back_bytes += cost(record);
        state.queue.back.push_back(Bytes::copy_from_slice(record));
        state.queue.bypass_disk(self.shared.read_ahead_bytes);
        if !state.has_thread && !state.queue.back.is_empty() {
            let shared = self.shared.clone();
            match std::thread::Builder::new().name("spill".into()).spawn(move || shared.work()) {
                Ok(_) => state.has_thread = true,
                Err(error) => state.queue.fail(&error),
            }
        }
        self.shared.changed.notify_one();
        !state.queue.broken
    }

    fn pop(&mut self) -> Poll<Option<Bytes>> {
        let queue = &mut self.shared.lock().queue;
        if let Some(record) = queue.front.pop_front() {
            queue.front_bytes -= cost(&record);
            queue.awaited_since = None;
            queue.bypass_disk(self.shared.read_ahead_bytes);
            self.shared.changed.notify_one();
            return Poll::Ready(Some(record));
        }
        if queue.stored > 0
            && let Some(timeout) = self.read_timeout
            && queue.awaited_since.get_or_insert_with(Instant::now).elapsed() > timeout
        {
            queue.fail(&io::ErrorKind::TimedOut.into());
        }
        if queue.stored > 0 { Poll::Pending } else { Poll::Ready(None) }
    }

    fn clear(&mut self) {
        let mut state = self.shared.lock();
        (state.queue, state.generation) = (Queue::default(), state.generation + 1);
        self.shared.changed.notify_one();
    }

    fn memory_bytes(&self) -> usize {
        let queue = &self.shared.lock().queue;
        queue.front_bytes + queue.back_bytes
    }

    fn for_snapshots(&self) -> Option<Box<dyn Spill>> {
        Some(Box::new(self.snapshot_queue()))
    }
}

impl Drop for WriteBehind {
    fn drop(&mut self) {
        self.clear();
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The thread. It serves one store after another, until nothing is waiting to be written.
    fn work(&self) {
        loop {
            let mut state = self.lock();
            state.has_thread = !state.queue.back.is_empty();
            if !state.has_thread {
                return;
            }
            let generation = state.generation;
            drop(state);
            let served = (self.open)().and_then(|mut store| self.serve(&mut *store, generation));
            if let (Err(error), Some(mut state)) = (served, self.lock_if_current(generation)) {
                state.queue.fail(&error);
            }
        }
    }

    fn lock_if_current(&self, generation: u64) -> Option<MutexGuard<'_, State>> {
        Some(self.lock()).filter(|state| state.generation == generation && !state.queue.broken)
    }

    /// Returns when the store is no longer needed. Reads come first, since they empty it.
    fn serve(&self, store: &mut dyn Store, generation: u64) -> io::Result<()> {
        let mut is_full = false;
        while let Some(mut state) = self.lock_if_current(generation) {
            let queue = &mut state.queue;
            if queue.stored > 0 && queue.front_bytes < self.read_ahead_bytes {
                drop(state);
                let record = store.pop()?;
                is_full = false;
                if let Some(mut state) = self.lock_if_current(generation) {
                    state.queue.stored -= 1;
                    state.queue.read_ahead(record);
                    state.queue.bypass_disk(self.read_ahead_bytes);
                }
            } else if !is_full && let Some(record) = queue.back.pop_front() {
                queue.stored += 1;
                drop(state);
                is_full = !store.has_room_for(&record);
                if !is_full {
                    store.push(&record)?;
                }
                if let Some(mut state) = self.lock_if_current(generation) {
                    match is_full {
                        true => state.queue.put_back(record, self.read_ahead_bytes),
                        false => state.queue.back_bytes -= cost(&record),
                    }
                }
            } else if queue.stored == 0 && queue.front.is_empty() {
                break;
            } else {
                drop(self.changed.wait(state));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::data_dir::spill::SpillFile;

    const READ_AHEAD_BYTES: usize = 64 << 10;

    /// A disk that does nothing while somebody holds its lock.
    struct Stalling(VecDeque<Bytes>, Arc<Mutex<()>>);

    impl Store for Stalling {
        fn push(&mut self, record: &[u8]) -> io::Result<()> {
            let _turn = self.1.lock();
            self.0.push_back(Bytes::copy_from_slice(record));
            Ok(())
        }

        fn pop(&mut self) -> io::Result<Bytes> {
            let _turn = self.1.lock();
            Ok(self.0.pop_front().unwrap())
        }
    }

    impl Drop for Stalling {
        fn drop(&mut self) {
            drop(self.1.lock());
        }
    }

    fn spill_to(disk: &Arc<Mutex<()>>) -> WriteBehind {
        let disk = disk.clone();
        WriteBehind::new(READ_AHEAD_BYTES, move || {
            Ok(Box::new(Stalling(VecDeque::new(), disk.clone())))
        })
    }

    fn record(number: u8) -> Bytes {
        vec![number; READ_AHEAD_BYTES / 2].into()
    }

    fn next(spill: &mut WriteBehind) -> Option<Bytes> {
        loop {
            match spill.pop() {
                Poll::Ready(record) => return record,
                Poll::Pending => std::thread::yield_now(),
            }
        }
    }

    /// Pushes ten records, and waits until all but the first two are on the disk.
    fn fill(spill: &mut WriteBehind) {
        assert!((0..10).all(|number| spill.push(&record(number))));
        while spill.memory_bytes() > 2 * cost(&record(0)) {
            std::thread::yield_now();
        }
    }

    #[test]
    fn no_call_waits_for_a_disk_that_has_stopped() {
        let disk = Arc::default();
        let mut spill = spill_to(&disk);
        fill(&mut spill);
        let _stopped = disk.lock();
        let (finished, calls) = mpsc::channel();
        std::thread::spawn(move || {
            assert!((10..20).all(|number| spill.push(&record(number))));
            assert!(spill.memory_bytes() >= 12 * record(0).len());
            let popped = [spill.pop(), spill.pop(), spill.pop()];
            spill.clear();
            drop(spill);
            finished.send(popped).unwrap();
        });
        let ready = |number| Poll::Ready(Some(record(number)));
        let popped = calls.recv_timeout(Duration::from_secs(60)).unwrap();
        assert_eq!(popped, [ready(0), ready(1), Poll::Pending]);
    }

    #[test]
    fn a_read_that_never_ends_fails_the_spill() {
        let disk = Arc::default();
        let mut spill = spill_to(&disk);
        fill(&mut spill);
        let _stopped = disk.lock();
        while spill.pop().is_ready() {}
        spill.shared.lock().queue.awaited_since = Instant::now().checked_sub(2 * READ_TIMEOUT);
        assert_eq!(spill.pop(), Poll::Ready(None));
        assert!(!spill.push(b"record"));
    }

    #[test]
    fn a_snapshot_outlasts_a_read_however_long() {
        let disk = Arc::default();
        let mut spill = spill_to(&disk).snapshot_queue();
        assert!((0..10).all(|number| spill.push(&record(number))));
        while spill.memory_bytes() > cost(&record(0)) {
            std::thread::yield_now();
        }
        let stopped = disk.lock();
        assert_eq!(spill.pop(), Poll::Ready(Some(record(0))));
        spill.shared.lock().queue.awaited_since = Instant::now().checked_sub(2 * READ_TIMEOUT);
        assert_eq!(spill.pop(), Poll::Pending);
        drop(stopped);
        assert!((1..10).all(|number| next(&mut spill) == Some(record(number))));
    }

    #[test]
    fn it_is_a_queue_whatever_the_thread_is_doing() {
        let (mut spill, mut model) = (spill_to(&Arc::default()), VecDeque::<Bytes>::new());
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            match rng.u8(..200) {
                0 => {
                    spill.clear();
                    model.clear();
                }
                1..95 => assert_eq!(next(&mut spill), model.pop_front()),
                _ => {
                    model.push_back(vec![rng.u8(..); rng.usize(..READ_AHEAD_BYTES / 2)].into());
                    assert!(spill.push(&model[model.len() - 1]));
                }
            }
        }
    }

    #[test]
    fn records_that_a_full_store_cannot_take_wait_in_memory_and_keep_their_order() {
        let dir = tempfile::tempdir().unwrap();
        let room_for_three = move || SpillFile::create(dir.path(), 2 * READ_AHEAD_BYTES as u64);
        let mut spill = WriteBehind::new(READ_AHEAD_BYTES, move || Ok(Box::new(room_for_three()?)));
        assert!((0..10).all(|number| spill.push(&record(number))));
        while spill.memory_bytes() > 7 * cost(&record(0)) {
            std::thread::yield_now();
        }
        assert!((0..10).all(|number| next(&mut spill) == Some(record(number))));
    }

    #[test]
    fn the_queue_for_snapshots_shares_no_record_with_the_first() {
        let mut first = spill_to(&Arc::default());
        let mut second = first.for_snapshots().unwrap();
        fill(&mut first);
        assert!(second.push(&record(99)));
        first.clear();
        assert_eq!(second.pop(), Poll::Ready(Some(record(99))));
    }

    #[test]
    fn snapshots_go_to_a_store_of_their_own_kind() {
        let full = WriteBehind::new(READ_AHEAD_BYTES, || Err(io::ErrorKind::FileTooLarge.into()));
        let roomy = || Ok(Box::new(Stalling(VecDeque::new(), Arc::default())) as Box<dyn Store>);
        let mut spill = full.with_snapshots_in(roomy).for_snapshots().unwrap();
        assert!((0..10).all(|number| spill.push(&record(number))));
        while spill.memory_bytes() > cost(&record(0)) {
            std::thread::yield_now();
        }
        assert_eq!(spill.pop(), Poll::Ready(Some(record(0))));
    }

    #[test]
    fn a_store_that_cannot_be_opened_fails_the_spill_until_it_is_cleared() {
        let mut spill =
            WriteBehind::new(READ_AHEAD_BYTES, || Err(io::ErrorKind::PermissionDenied.into()));
        while spill.push(&record(0)) {
            std::thread::yield_now();
        }
        assert_eq!(spill.pop(), Poll::Ready(None));
        spill.clear();
        assert!(spill.push(&record(1)));
        assert_eq!(next(&mut spill), Some(record(1)));
    }
}
