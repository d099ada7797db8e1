//! One connection's keys in flight: bounds them, and keeps each key's commands in order.
//!
//! Order is kept only within a queue, so a read follows a write of its key into that one, and a write
//! waits for a read of its key in the other.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::layout::hash;

/// On a starved machine a round trip takes 100 ms or more, and this bounds what each one clears.
const KEYS_IN_FLIGHT: usize = 1024;

/// Which of a group's two queues a request takes.
#[derive(Clone, Copy, PartialEq)]
pub enum Traffic {
    /// These need only a majority, and so should not wait behind writes, which need every member.
    Reads,
    Mixed,
}

pub struct Pipeline {
    places: Arc<Semaphore>,
    /// For each queue, the latest keys' numbers and hashes. They finish in the order of their numbers.
    in_flight: [VecDeque<(u64, usize)>; 2],
    admitted: u64,
    /// A write has had to wait for a read. So that the next need not, reads go with the writes until
    /// the connection is idle.
    all_mixed: bool,
}

impl Pipeline {
    pub fn new() -> Pipeline {
        let places = Arc::new(Semaphore::new(KEYS_IN_FLIGHT));
        Pipeline { places, in_flight: Default::default(), admitted: 0, all_mixed: false }
    }

    /// Waits until a command may start. It is in flight until the permit is dropped.
    pub async fn admit(
        &mut self,
        keys: &[Bytes],
        is_read: bool,
    ) -> (Traffic, OwnedSemaphorePermit) {
        self.all_mixed &= self.places.available_permits() < KEYS_IN_FLIGHT;
        let own = keys.len().min(KEYS_IN_FLIGHT);
        let permit = self.places.clone().acquire_many_owned(own as u32).await;
        let earlier = KEYS_IN_FLIGHT - own - self.places.available_permits();
        let finished = self.admitted - earlier as u64;
        for queue in &mut self.in_flight {
            queue.drain(..queue.partition_point(|&(number, _)| number < finished));
        }

        let hashes = || keys.iter().map(|key| hash(key, b"order"));
        let follows = |traffic: Traffic| {
            let queue = &self.in_flight[traffic as usize];
            hashes().any(|key| queue.iter().any(|&(_, earlier)| earlier == key))
        };
        let is_mixed = !is_read || self.all_mixed || follows(Traffic::Mixed);
        if is_mixed && follows(Traffic::Reads) {
            drop(self.places.acquire_many((KEYS_IN_FLIGHT - own) as u32).await);
            self.all_mixed = true;
        }
        let traffic = if is_mixed { Traffic::Mixed } else { Traffic::Reads };
        self.in_flight[traffic as usize].extend((self.admitted..).zip(hashes().take(own)));
        self.admitted += own as u64;
        (traffic, permit.expect("the semaphore is never closed"))
    }
}
