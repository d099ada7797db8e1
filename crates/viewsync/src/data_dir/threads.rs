//! How many of the runtime's blocking threads a data directory may have at once.
//!
//! The runtime wakes its idle threads by turns, so under any steady load it keeps all that it has ever needed.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;

use tokio::sync::{Semaphore, oneshot};
use tokio::task::spawn_blocking;

/// At two syncs each, so many use all that a cloud disk allows.
const URGENT_THREADS: usize = 8;
const UPKEEP_THREADS: usize = 4;

/// Beside these, the [ring](super::ring) has its writers and one thread that drains it, with passing help on a slow disk.
#[derive(Debug, Clone)]
pub(crate) struct Threads {
    /// For what answers and views wait for: notes, and appends that go straight to a log.
    pub urgent: Pool,
    /// For checkpoints, loads and room.
    pub upkeep: Pool,
}

#[derive(Debug, Clone)]
pub(crate) struct Pool(Arc<Semaphore>);

impl Default for Threads {
    fn default() -> Threads {
        let [urgent, upkeep] =
            [URGENT_THREADS, UPKEEP_THREADS].map(|it| Pool(Arc::new(Semaphore::new(it))));
        Threads { urgent, upkeep }
    }
}

impl Pool {
    /// Jobs begin in the order of their calls. `None` if the runtime is shutting down.
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let thread = self.0.clone().acquire_owned().await.ok()?;
        // The job keeps its thread even if its caller stops waiting.
        let (outcome, _thread) = spawn_blocking(move || (job(), thread)).await.ok()?;
        Some(outcome)
    }

    /// If all are busy, it takes a thread that ends with the job. That is for appends, of which a group has one at a time.
    /// Where there is no ring, every group's would otherwise wait for the syncs of all the others.
    pub async fn run_at_once<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        job: F,
    ) -> Option<T> {
        let ((give, given), (answer, outcome)) = (mpsc::channel::<F>(), oneshot::channel());
        let work = move || _ = given.recv().map(|job| answer.send(job()));
        if self.0.available_permits() > 0 || thread::Builder::new().spawn(work).is_err() {
            return self.run(job).await;
        }
        give.send(job).ok()?;
        outcome.await.ok()
    }
}

/// Does the job for every item, even after a failure, on this thread and on others that end with the call.
pub(super) fn share_out<T: Sync, E: Send + Sync>(
    items: &[T],
    threads: usize,
    job: impl Fn(&T) -> Result<(), E> + Sync,
) -> Result<(), E> {
    let (next, failure) = (AtomicUsize::new(0), OnceLock::new());
    let work = || {
        while let Some(item) = items.get(next.fetch_add(1, SeqCst)) {
            _ = job(item).map_err(|error| failure.set(error));
        }
    };
    thread::scope(|scope| {
        for _ in 1..threads.min(items.len()) {
            // The others do the share of one that cannot be started.
            _ = thread::Builder::new().spawn_scoped(scope, work);
        }
        work();
    });
    failure.into_inner().map_or(Ok(()), Err)
}
