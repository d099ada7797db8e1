//! How an owner makes sure that its group is full, before it refuses a write with `OOM`.
//!
//! At committed, an owner may have yet to hear of deletes that other owners have answered. So it calls for a
//! count, and every member replies. A member's broadcasts arrive in order, so with the last reply the
//! caller has every decision that had been made before the call.

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

/// Members are given by rank. It changes no state.
#[derive(Serialize, Deserialize)]
pub enum Count {
    Call { caller: usize, number: u64 },
    Reply { caller: usize, number: u64, from: usize },
}

/// One member's calls in one view.
#[derive(Default)]
pub struct HeadCount {
    latest: u64,
    /// By rank, the latest call that each member has replied to.
    replied: Vec<u64>,
    /// Each waits for a call with at least this number, and is then told how much room there is.
    waiting: Vec<(u64, oneshot::Sender<isize>)>,
}

impl HeadCount {
    pub fn new(members: usize) -> HeadCount {
        HeadCount { replied: vec![0; members], ..HeadCount::default() }
    }

    /// A call that is already under way will not do, since it may be older than the request.
    pub fn wait(&mut self) -> oneshot::Receiver<isize> {
        let (waiter, room) = oneshot::channel();
        self.waiting.push((self.latest + 1, waiter));
        room
    }

    fn completed(&self) -> u64 {
        self.replied.iter().copied().min().unwrap_or_default()
    }

    pub fn is_under_way(&self) -> bool {
        self.completed() < self.latest
    }

    /// The number of a new call, if anyone waits for one.
    pub fn next_call(&mut self) -> Option<u64> {
        self.waiting.retain(|(_, waiter)| !waiter.is_closed());
        self.waiting.first()?;
        self.latest += 1;
        Some(self.latest)
    }

    /// Returns those whose wait is over.
    pub fn handle_reply(&mut self, from: usize, number: u64) -> Vec<oneshot::Sender<isize>> {
        if let Some(replied) = self.replied.get_mut(from) {
            *replied = number.min(self.latest).max(*replied);
        }
        let completed = self.completed();
        let over = self.waiting.partition_point(|(number, _)| *number <= completed);
        self.waiting.drain(..over).map(|(_, waiter)| waiter).collect()
    }

    pub fn abandon(&mut self) {
        self.waiting.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_ends_only_when_every_member_has_replied_to_a_later_call() {
        let mut count = HeadCount::new(2);
        let _early = count.wait();
        assert_eq!(count.next_call(), Some(1));
        let _late = count.wait();
        assert_eq!([(0, 1), (1, 1)].map(|(from, it)| count.handle_reply(from, it).len()), [0, 1]);
        assert_eq!((count.is_under_way(), count.next_call()), (false, Some(2)));
        // A member's reply was refused, so the call is made again.
        assert_eq!((count.handle_reply(0, 2).len(), count.next_call()), (0, Some(3)));
        assert_eq!((count.handle_reply(1, 3).len(), count.next_call()), (1, None));
    }
}
