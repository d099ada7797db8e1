//! Memory that is set aside for a connection which others wait for, so that it never waits for them.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use crate::limits::Limits;

/// What a connection borrows from in place of the shared memory: see
/// [`Session::reserve`](crate::Session::reserve). Clones share it.
#[derive(Debug, Clone)]
pub struct Reserve {
    bytes: Arc<Semaphore>,
    /// How many commands are waiting for some of it.
    waiting: watch::Sender<usize>,
}

struct Waiter<'a>(&'a Reserve);

impl Reserve {
    /// As much as one connection may borrow under these limits.
    pub fn new(limits: &Limits) -> Reserve {
        Reserve {
            bytes: Semaphore::new(limits.pipeline_bytes).into(),
            waiting: watch::Sender::new(0),
        }
    }

    /// The same memory, for a connection that may have another reserve already. Whichever of them it
    /// runs out of, both are then [`exhausted`](Reserve::exhausted).
    pub fn beside(&self, other: Option<Reserve>) -> Reserve {
        let waiting = other.map_or_else(|| watch::Sender::new(0), |other| other.waiting);
        Reserve { bytes: self.bytes.clone(), waiting }
    }

    /// Completes when the connection is not being read from, for want of memory. A reply that may be
    /// waiting for a later command must then give way.
    pub async fn exhausted(&self) {
        let _ = self.waiting.subscribe().wait_for(|&waiting| waiting > 0).await;
    }

    pub(crate) async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        tokio::task::consume_budget().await;
        // Unconstrained, so that only a lack of memory makes it wait.
        let mut permit = pin!(tokio::task::unconstrained(acquire(self.bytes.clone(), bytes)));
        if let Some(permit) = if_ready(permit.as_mut()).await {
            return permit;
        }
        self.waiting.send_modify(|waiting| *waiting += 1);
        let _waiter = Waiter(self);
        permit.await
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiting.send_modify(|waiting| *waiting -= 1);
    }
}

/// Polls once. It uses the task's own waker, since a socket may remember only the latest.
pub(crate) async fn if_ready<T>(future: impl Future<Output = T>) -> Option<T> {
    let mut future = pin!(future);
    match poll_fn(|cx| Poll::Ready(future.as_mut().poll(cx))).await {
        Poll::Ready(output) => Some(output),
        Poll::Pending => None,
    }
}

pub(crate) async fn acquire(from: Arc<Semaphore>, bytes: usize) -> OwnedSemaphorePermit {
    if let Ok(permit) = from.clone().try_acquire_many_owned(bytes as u32) {
        return permit;
    }
    from.acquire_many_owned(bytes as u32).await.expect("the semaphores are never closed")
}
