//! Bounds the large payloads that wait for their groups, so that a stuck group cannot take it all.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Mutex;

use futures_util::FutureExt;
use viewsync::Name;

/// A queue may hold as much as it leaves free. So one gets half, and each next one half of the rest.
const MAX_BYTES: usize = 128 << 20;
/// A connection waits with one payload at a time, and one of this size counts as its own memory.
const SMALL_BYTES: usize = 16 << 10;

/// What a payload waits for. A group that is full of sends must still be able to give a snapshot.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Queue {
    Sends(Name),
    Snapshots(Name),
    Calls(Name),
}

#[derive(Default)]
pub struct Waiting(Mutex<HashMap<Queue, usize>>);

struct Place<'a> {
    waiting: &'a Waiting,
    queue: Queue,
    bytes: usize,
}

impl Waiting {
    /// Runs a future that holds a payload. `None` if it would have to wait, and the queue is full.
    pub async fn hold<T>(
        &self,
        queue: Queue,
        bytes: usize,
        wait: impl Future<Output = T>,
    ) -> Option<T> {
        let mut wait = pin!(wait);
        if bytes <= SMALL_BYTES {
            return Some(wait.await);
        }
        if let Some(done) = wait.as_mut().now_or_never() {
            return Some(done);
        }
        let _place = self.enter(queue, bytes)?;
        Some(wait.await)
    }

    fn enter(&self, queue: Queue, bytes: usize) -> Option<Place<'_>> {
        let mut queues = self.0.lock().unwrap();
        let free = MAX_BYTES - queues.values().sum::<usize>();
        if queues.get(&queue).unwrap_or(&0) + bytes > free {
            return None;
        }
        *queues.entry(queue.clone()).or_default() += bytes;
        Some(Place { waiting: self, queue, bytes })
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut queues = self.waiting.0.lock().unwrap();
        queues.entry(self.queue.clone()).and_modify(|held| *held -= self.bytes);
        queues.retain(|_, held| *held > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_full_queue_leaves_room_for_the_next() {
        const BYTES: usize = 256 << 10;
        let waiting = Waiting::default();
        let fill = |group: &str| -> Vec<_> {
            std::iter::from_fn(|| waiting.enter(Queue::Sends(group.parse().unwrap()), BYTES))
                .collect()
        };
        let full = ["a", "b", "c"].map(fill);
        assert_eq!(full.each_ref().map(Vec::len), [256, 128, 64]);
        drop(full);
        assert_eq!(fill("c").len(), 256);
    }
}
