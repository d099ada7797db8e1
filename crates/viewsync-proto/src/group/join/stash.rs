//! A snapshot, which a learner that has a state holds whole before its application is reset.
//!
//! The members of its donor's view may be the only other copies. If they crash, the learner has
//! either its old state or all that it needs to finish loading the new one. The snapshot goes to
//! disk or, failing that, stays in memory. If it fits in neither, the server stays out.

use std::time::Duration;

use bytes::Bytes;
use tracing::{debug, warn};

use super::backlog::{Backlog, Overflow};
use crate::chunk::cost_of;
use crate::group::context::Context;
use crate::settings::{MAX_HELD_SNAPSHOT_BYTES, Spill};
use crate::time::Time;

/// Each attempt costs a donor a snapshot, so one that found no room is repeated ever more seldom.
const FIRST_REST: Duration = Duration::from_secs(30);
const LONGEST_REST: Duration = Duration::from_secs(900);

pub(crate) struct Stash {
    disk: Option<Backlog>,
    memory: Backlog,
    /// For what is on its way to the disk, or back.
    limit_bytes: usize,
    /// The cost of the largest part so far.
    largest_bytes: usize,
    has_disk_failed: bool,
    /// When neither place last had room, and how long it rests after that.
    no_room: Option<(Time, Duration)>,
}

impl Stash {
    pub fn new(limit_bytes: usize, spill: Option<Box<dyn Spill>>) -> Stash {
        Stash {
            disk: spill.map(|spill| Backlog::new(limit_bytes, Some(spill))),
            memory: Backlog::new(MAX_HELD_SNAPSHOT_BYTES, None),
            limit_bytes,
            largest_bytes: 0,
            has_disk_failed: false,
            no_room: None,
        }
    }

    pub(super) fn uses_disk(&self) -> bool {
        self.disk.is_some() && !self.has_disk_failed
    }

    fn parts(&mut self) -> &mut Backlog {
        self.disk.as_mut().filter(|_| !self.has_disk_failed).unwrap_or(&mut self.memory)
    }

    pub fn push(&mut self, part: &[u8]) -> Result<(), Overflow> {
        let cost = cost_of(part.len() + 1);
        if self.largest_bytes == 0 && !self.uses_disk() {
            debug!("a learner holds a snapshot in memory");
        }
        self.largest_bytes = self.largest_bytes.max(cost);
        // What a donor may still send after it was last told to go on.
        let on_the_way = self.limit_bytes / 2 + self.largest_bytes;
        if self.uses_disk() && self.bytes() + cost > self.pause_bytes() + on_the_way {
            return Err(Overflow);
        }
        self.parts().push_or_spill(0, part)
    }

    /// Never less than is in memory once the disk has caught up: a quarter of the limit here, and
    /// an eighth and one part that the spill has read ahead.
    fn pause_bytes(&self) -> usize {
        (self.limit_bytes / 2).max(self.limit_bytes / 8 * 3 + self.largest_bytes)
    }

    /// Whether the donor should pause, so that the disk can catch up.
    pub fn awaits_writes(&self) -> bool {
        self.uses_disk() && self.bytes() > self.pause_bytes()
    }

    /// `None` if there are no more, or the next is still on its way from the disk.
    pub fn pop(&mut self) -> Result<Option<Bytes>, Overflow> {
        Ok(self.parts().pop()?.map(|(_, part)| part))
    }

    pub fn is_empty(&self) -> bool {
        self.memory.is_empty() && self.disk.as_ref().is_none_or(Backlog::is_empty)
    }

    /// The next attempt uses memory if this one used the disk. Otherwise it rests, and then begins with the disk.
    pub fn fail(&mut self, cx: &Context) {
        self.has_disk_failed = self.uses_disk();
        if self.has_disk_failed {
            warn!(group = %cx.group(), "its disk cannot hold a snapshot, so it will hold the next in memory");
            return;
        }
        let rest = self.no_room.map_or(FIRST_REST, |(_, last)| LONGEST_REST.min(2 * last));
        self.no_room = Some((cx.now, rest));
        warn!(
            group = %cx.group(),
            retry_in = ?rest,
            "keeps its state and stays out, since it has no room for a snapshot: give it a data_dir with room"
        );
    }

    /// When it may try again, if the last snapshot fitted nowhere.
    pub fn rests_until(&self) -> Option<Time> {
        self.no_room.map(|(at, rest)| at + rest)
    }

    /// An attempt to learn has ended.
    pub fn clear(&mut self) {
        self.disk.iter_mut().chain([&mut self.memory]).for_each(Backlog::clear);
        self.largest_bytes = 0;
    }

    /// This server is a member again.
    pub fn renew(&mut self) {
        (self.has_disk_failed, self.no_room) = (false, None);
    }

    pub fn bytes(&self) -> usize {
        self.memory.bytes() + self.disk.as_ref().map_or(0, Backlog::bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Mutex};
    use std::task::Poll;

    use super::*;
    use crate::settings::{MAX_MESSAGE_BYTES, Settings};

    /// What a spill has read ahead, and what it has yet to write.
    struct Disk {
        read_ahead_bytes: usize,
        front_bytes: usize,
        back_bytes: Arc<Mutex<usize>>,
    }

    impl Spill for Disk {
        fn push(&mut self, record: &[u8]) -> bool {
            match self.front_bytes < self.read_ahead_bytes {
                true => self.front_bytes += record.len(),
                false => *self.back_bytes.lock().unwrap() += record.len(),
            }
            true
        }

        fn pop(&mut self) -> Poll<Option<Bytes>> {
            Poll::Pending
        }

        fn clear(&mut self) {}

        fn memory_bytes(&self) -> usize {
            self.front_bytes + *self.back_bytes.lock().unwrap()
        }
    }

    #[test]
    fn a_disk_that_works_holds_any_snapshot_whatever_the_budget_and_the_parts() {
        for budget in [1, 2, 4, 8, 15, 64].map(|mib| mib << 20) {
            for size in [1000, 60_000, 200_000, MAX_MESSAGE_BYTES] {
                let limit = Settings { group_budget_bytes: budget }.stash_bytes();
                let (back_bytes, part) = (Arc::<Mutex<usize>>::default(), vec![0; size]);
                let disk = Disk {
                    read_ahead_bytes: budget / 64,
                    front_bytes: 0,
                    back_bytes: back_bytes.clone(),
                };
                let mut stash = Stash::new(limit, Some(Box::new(disk)));
                for _ in 0..20 {
                    // The donor sends all that it may, and the disk writes only when it must.
                    for _ in 0..(budget / 16).div_ceil(cost_of(size)) {
                        assert!(stash.push(&part).is_ok(), "parts of {size} in {budget}");
                    }
                    let most = if budget < 4 << 20 { limit + 2 * size } else { budget / 5 };
                    assert!(stash.bytes() <= most, "parts of {size} in {budget}");
                    if stash.awaits_writes() {
                        *back_bytes.lock().unwrap() = 0;
                    }
                    assert!(!stash.awaits_writes(), "parts of {size} in {budget}");
                }
            }
        }
    }
}
