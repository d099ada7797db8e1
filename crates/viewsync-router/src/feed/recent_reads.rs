//! The keys that `BCAST` clients have read, so that those can be named after a missed change.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound;

use bytes::Bytes;

use crate::ClientId;
use crate::limits::BROADCAST_READ_BYTES;

const OVERHEAD_BYTES: usize = 192;

pub type Read = (ClientId, Bytes);

/// A key stays here when it changes, so a change costs nothing.
#[derive(Default)]
pub struct RecentReads {
    sorted: BTreeSet<Read>,
    by_age: VecDeque<Read>,
    bytes: usize,
}

impl RecentReads {
    pub fn add(&mut self, read: Read) {
        if self.sorted.insert(read.clone()) {
            self.bytes += read.1.len() + OVERHEAD_BYTES;
            self.by_age.push_back(read);
        }
    }

    /// The first in sorted order.
    pub fn first_from(&self, from: Bound<Read>) -> Option<&Read> {
        self.sorted.range((from, Bound::Unbounded)).next()
    }

    /// Forgets the oldest, if there are too many. Its client must be told to drop that key.
    pub fn pop_excess(&mut self) -> Option<Read> {
        let read = (self.bytes > BROADCAST_READ_BYTES).then(|| self.by_age.pop_front())??;
        self.bytes -= read.1.len() + OVERHEAD_BYTES;
        self.sorted.take(&read)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_read_makes_room_and_a_repeated_one_takes_none() {
        let (mut reads, key) =
            (RecentReads::default(), Bytes::from(vec![0; BROADCAST_READ_BYTES / 3]));
        [3, 2, 3].into_iter().for_each(|client| reads.add((client, key.clone())));
        assert!(reads.pop_excess().is_none());
        reads.add((1, key));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| reads.pop_excess()).map(|it| it.0)), [3]);
    }
}
