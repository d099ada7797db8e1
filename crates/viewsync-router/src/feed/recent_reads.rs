//! The keys that `BCAST` clients have read, so that those can be named after a missed change.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;

use crate::ClientId;
use crate::limits::BROADCAST_READ_BYTES;

const OVERHEAD_BYTES: usize = 192;
/// Bounds one invalidation.
const KEYS_PER_READ: usize = 128;

/// Keys that one request has read. They are filed, and later named, all at once.
pub type Read = (ClientId, Arc<[Bytes]>);

fn size((_, keys): &Read) -> usize {
    keys.iter().map(|key| key.len() + OVERHEAD_BYTES).sum()
}

/// A key stays here when it changes, so a change costs nothing.
#[derive(Default)]
pub struct RecentReads {
    /// Each with its place in the next.
    sorted: BTreeMap<Read, u64>,
    by_age: BTreeMap<u64, Read>,
    reads: u64,
    bytes: usize,
}

impl RecentReads {
    pub fn add(&mut self, client: ClientId, keys: &[Bytes]) {
        for read in keys.chunks(KEYS_PER_READ).map(|it| (client, Arc::from(it))) {
            if let Entry::Vacant(new) = self.sorted.entry(read.clone()) {
                (self.bytes, self.reads) = (self.bytes + size(&read), self.reads + 1);
                self.by_age.insert(*new.insert(self.reads), read);
            }
        }
    }

    /// The first in sorted order.
    pub fn first_from(&self, from: Bound<Read>) -> Option<&Read> {
        self.sorted.range((from, Bound::Unbounded)).next().map(|it| it.0)
    }

    pub fn are_too_many(&self) -> bool {
        self.bytes > BROADCAST_READ_BYTES
    }

    /// Forgets the oldest, if there are too many. Its client must be told to drop those keys.
    pub fn pop_excess(&mut self) -> Option<Read> {
        let (_, oldest) = self.by_age.first_key_value().filter(|_| self.are_too_many())?;
        self.remove(&oldest.clone())
    }

    /// Forgets one of this client's, if it has any.
    pub fn pop_of(&mut self, client: ClientId) -> Option<Read> {
        let first = self.first_from(Bound::Included((client, Arc::default())));
        self.remove(&first.filter(|it| it.0 == client)?.clone())
    }

    fn remove(&mut self, read: &Read) -> Option<Read> {
        let age = self.sorted.remove(read)?;
        self.bytes -= size(read);
        self.by_age.remove(&age)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_read_makes_room_and_a_repeated_one_takes_none() {
        let (mut reads, keys) =
            (RecentReads::default(), [Bytes::from(vec![0; BROADCAST_READ_BYTES / 3])]);
        [3, 2, 3].into_iter().for_each(|client| reads.add(client, &keys));
        assert!(reads.pop_excess().is_none());
        reads.add(1, &keys);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| reads.pop_excess()).map(|it| it.0)), [3]);
    }

    #[test]
    fn a_long_request_is_filed_in_a_few_parts_that_have_all_its_keys() {
        let keys = Vec::from_iter((0..1000).map(|it| Bytes::from(format!("{it:03}"))));
        let mut reads = RecentReads::default();
        reads.add(1, &keys);
        assert_eq!(reads.sorted.len(), 8);
        assert!(reads.sorted.keys().flat_map(|it| it.1.iter()).eq(&keys));
    }
}
