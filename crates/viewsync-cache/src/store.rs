//! A group's keys and values, as every member holds them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use bytes::Bytes;

use crate::layout::hash;
use crate::op::{Entry, MAX_KEY_BYTES, MAX_VALUE_BYTES};

/// Enough that copying or rehashing one bucket is too quick for a failure detector to notice.
const BUCKETS: usize = 1024;

/// What an entry takes beyond its key and value: table slots, slack and allocator headers.
const ENTRY_OVERHEAD_BYTES: usize = 200;

/// A group with less room than this refuses some writes.
pub const LARGEST_COST: usize = MAX_KEY_BYTES + MAX_VALUE_BYTES + ENTRY_OVERHEAD_BYTES;

type Bucket = Arc<HashMap<Bytes, Entry>>;

pub struct Store {
    /// Copied on write, so that a snapshot costs nothing up front and can be sent at leisure.
    buckets: Vec<Bucket>,
    by_expiry: BTreeSet<(i64, Bytes)>,
    keys: usize,
    bytes: usize,
}

/// What holding this counts against the memory limit.
pub fn cost(key: &[u8], entry: Option<&Entry>) -> usize {
    entry.map_or(0, |entry| key.len() + entry.value.len() + ENTRY_OVERHEAD_BYTES)
}

fn bucket_of(key: &[u8]) -> usize {
    hash(key, b"bucket") % BUCKETS
}

impl Default for Store {
    fn default() -> Store {
        Store {
            buckets: vec![Bucket::default(); BUCKETS],
            by_expiry: BTreeSet::new(),
            keys: 0,
            bytes: 0,
        }
    }
}

impl Store {
    pub fn get(&self, key: &[u8]) -> Option<&Entry> {
        self.buckets[bucket_of(key)].get(key)
    }

    pub fn put(&mut self, key: Bytes, entry: Option<Entry>) {
        let bucket = Arc::make_mut(&mut self.buckets[bucket_of(&key)]);
        let old = bucket.remove(&key);
        self.keys = self.keys + usize::from(entry.is_some()) - usize::from(old.is_some());
        self.bytes = self.bytes + cost(&key, entry.as_ref()) - cost(&key, old.as_ref());
        if let Some(at) = old.and_then(|old| old.expires_ms) {
            self.by_expiry.remove(&(at, key.clone()));
        }
        if let Some(entry) = entry {
            self.by_expiry.extend(entry.expires_ms.map(|at| (at, key.clone())));
            bucket.insert(key, entry);
        }
    }

    /// The keys whose time is up, longest overdue first.
    pub fn expired(&self, now_ms: i64) -> impl Iterator<Item = &Bytes> {
        self.by_expiry.iter().take_while(move |(at, _)| *at <= now_ms).map(|(_, key)| key)
    }

    /// Everything held now, unaffected by later changes.
    pub fn snapshot(&self) -> impl Iterator<Item = (Bytes, Entry)> + use<> {
        self.buckets.clone().into_iter().flat_map(Arc::unwrap_or_clone)
    }

    pub fn keys(&self) -> usize {
        self.keys
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(value: &'static str, expires_ms: Option<i64>) -> Entry {
        Entry { value: value.into(), expires_ms }
    }

    #[test]
    fn a_snapshot_does_not_see_later_changes() {
        let mut store = Store::default();
        store.put("a".into(), Some(entry("old", None)));
        let snapshot = store.snapshot();
        store.put("a".into(), Some(entry("new", None)));
        store.put("b".into(), Some(entry("new", None)));
        assert_eq!(snapshot.collect::<Vec<_>>(), [("a".into(), entry("old", None))]);
    }

    #[test]
    fn replacing_an_entry_forgets_its_size_and_its_expiry() {
        let mut store = Store::default();
        store.put("a".into(), Some(entry("longer", Some(5))));
        assert_eq!(store.expired(5).count(), 1);
        store.put("a".into(), Some(entry("short", None)));
        assert_eq!(store.expired(5).count(), 0);
        store.put("a".into(), None);
        assert_eq!((store.keys(), store.bytes()), (0, 0));
    }
}
