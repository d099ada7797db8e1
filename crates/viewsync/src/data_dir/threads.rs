//! How many of the runtime's blocking threads a data directory may have at once.
//!
//! The runtime wakes its idle threads by turns, so under any steady load it keeps all that it has ever needed.

use std::sync::Arc;

use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

/// At two syncs each, so many use all that a cloud disk allows.
const URGENT_THREADS: usize = 8;
/// A group has one such append at a time. This leaves half of a default runtime's threads for the rest.
const RINGLESS_THREADS: usize = 256;
const UPKEEP_THREADS: usize = 4;

/// Beside these, the [ring](super::ring) has its writers and one thread that drains it, with passing help on a slow disk.
#[derive(Debug, Clone)]
pub(crate) struct Threads {
    /// For what answers and views wait for: notes.
    pub urgent: Pool,
    /// For appends that the ring cannot take. They may be all of a server's, so groups must not queue for each other.
    pub ringless: Pool,
    /// For checkpoints, loads and room.
    pub upkeep: Pool,
}

#[derive(Debug, Clone)]
pub(crate) struct Pool(Arc<Semaphore>);

impl Default for Threads {
    fn default() -> Threads {
        let [urgent, ringless, upkeep] = [URGENT_THREADS, RINGLESS_THREADS, UPKEEP_THREADS]
            .map(|it| Pool(Arc::new(Semaphore::new(it))));
        Threads { urgent, ringless, upkeep }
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
}
