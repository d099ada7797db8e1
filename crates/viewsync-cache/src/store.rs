//! A group's keys and values, as every member holds them.
//!
//! Keys are hashed into buckets, which are the leaves of a tree that is copied on write. So a snapshot
//! costs nothing up front and can be sent at leisure, and a write meanwhile copies at most one branch
//! and one small bucket, of pointers. A key is in the same bucket on every member, for good.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use hashbrown::{HashTable, hash_table};

use crate::layout::hash;
use crate::op::{Entry, MAX_KEY_BYTES, MAX_VALUE_BYTES};
use crate::record::Record;

/// The root has this many branches, and each has this many buckets. With a million keys a bucket
/// takes 5 µs to copy. With a sixteenth as many buckets, writes during a snapshot cost seven times more.
const FAN_OUT: usize = 128;

/// The most that a small entry takes beyond its key and value: its header, its slots in a bucket and
/// among the expiries, and the allocator's rounding.
const ENTRY_OVERHEAD_BYTES: usize = 200;

/// A group with less room than this refuses some writes.
pub const LARGEST_COST: usize = MAX_KEY_BYTES + MAX_VALUE_BYTES + ENTRY_OVERHEAD_BYTES;

/// Each record is beside its hash. Buckets fill evenly, so they all grow at about the same time, and
/// to fetch every key from memory for that would take a ninth of a busy server's time.
type Bucket = Arc<HashTable<(u64, Record)>>;
type Branch = Arc<[Bucket]>;

pub struct Store {
    root: Vec<Branch>,
    hasher: RandomState,
    by_expiry: BTreeSet<(i64, Record)>,
    keys: usize,
    bytes: usize,
}

/// What holding this counts against the memory limit.
pub fn cost(key: &[u8], entry: Option<&Entry>) -> usize {
    entry.map_or(0, |entry| key.len() + entry.value.len() + ENTRY_OVERHEAD_BYTES)
}

/// The [`cost`] of the entry in this record.
pub fn cost_of(record: &Record) -> usize {
    record.size() + ENTRY_OVERHEAD_BYTES
}

/// The key's branch, and its bucket there.
fn place_of(key: &[u8]) -> (usize, usize) {
    let hash = hash(key, b"bucket");
    (hash / FAN_OUT % FAN_OUT, hash % FAN_OUT)
}

impl Default for Store {
    fn default() -> Store {
        let root = vec![Branch::from(vec![Bucket::default(); FAN_OUT]); FAN_OUT];
        Store { root, hasher: RandomState::new(), by_expiry: BTreeSet::new(), keys: 0, bytes: 0 }
    }
}

impl Store {
    pub fn get(&self, key: &[u8]) -> Option<Entry> {
        let (branch, bucket) = place_of(key);
        let found =
            self.root[branch][bucket].find(self.hasher.hash_one(key), |(_, it)| it.key() == key);
        found.map(|(_, record)| record.entry())
    }

    pub fn remove(&mut self, key: &[u8]) {
        let hash = self.hasher.hash_one(key);
        let old = self.bucket_mut(key).find_entry(hash, |(_, it)| it.key() == key);
        let old = old.ok().map(|slot| slot.remove().0.1);
        self.forget(old);
    }

    pub fn insert(&mut self, record: Record) {
        let expiry = record.expires_ms().map(|at| (at, record.clone()));
        (self.keys, self.bytes) =
            (self.keys + 1, self.bytes + record.size() + ENTRY_OVERHEAD_BYTES);
        let (key, hash) = (record.key(), self.hasher.hash_one(record.key()));
        let is_same = |(its, it): &(u64, Record)| *its == hash && it.key() == key;
        let old = match self.bucket_mut(key).entry(hash, is_same, |(hash, _)| *hash) {
            hash_table::Entry::Occupied(slot) => {
                Some(std::mem::replace(&mut slot.into_mut().1, record))
            }
            hash_table::Entry::Vacant(slot) => {
                slot.insert((hash, record));
                None
            }
        };
        // In this order, since the old record may have had the same expiry.
        self.forget(old);
        self.by_expiry.extend(expiry);
    }

    fn bucket_mut(&mut self, key: &[u8]) -> &mut HashTable<(u64, Record)> {
        let (branch, bucket) = place_of(key);
        Arc::make_mut(&mut Arc::make_mut(&mut self.root[branch])[bucket])
    }

    fn forget(&mut self, old: Option<Record>) {
        let Some(old) = old else { return };
        (self.keys, self.bytes) = (self.keys - 1, self.bytes - old.size() - ENTRY_OVERHEAD_BYTES);
        if let Some(at) = old.expires_ms() {
            self.by_expiry.remove(&(at, old));
        }
    }

    /// The keys whose time is up, longest overdue first.
    pub fn expired(&self, now_ms: i64) -> impl Iterator<Item = &[u8]> {
        self.by_expiry.iter().take_while(move |(at, _)| *at <= now_ms).map(|(_, it)| it.key())
    }

    pub fn next_deadline_ms(&self) -> Option<i64> {
        self.by_expiry.first().map(|(at, _)| *at)
    }

    /// Everything held now, unaffected by later changes. It lets go of each bucket as it passes it.
    pub fn snapshot(&self) -> impl Iterator<Item = Record> + use<> {
        let buckets = self.root.clone().into_iter().flat_map(|branch| Vec::from(&*branch));
        buckets.flat_map(Arc::unwrap_or_clone).map(|(_, record)| record)
    }

    pub fn records(&self) -> impl Iterator<Item = &Record> {
        let buckets = self.root.iter().flat_map(|branch| branch.iter());
        buckets.flat_map(|bucket| bucket.iter()).map(|(_, record)| record)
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
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_behaves_as_a_map_and_snapshots_do_not_see_later_changes() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut store, mut model) = (Store::default(), BTreeMap::<Vec<u8>, Entry>::new());
        let mut snapshots = Vec::new();
        for step in 0..60_000 {
            let key = random.u32(..20_000).to_string().into_bytes();
            assert_eq!(store.get(&key), model.get(&key).cloned());
            let value = vec![step as u8; random.usize(..9)].into();
            let entry = Entry { value, expires_ms: random.bool().then(|| random.i64(0..3)) };
            let entry = Some(entry).filter(|_| random.u8(..4) > 0);
            match &entry {
                Some(entry) => store.insert(Record::new(&key, entry)),
                None => store.remove(&key),
            }
            model.remove(&key);
            model.extend(entry.map(|entry| (key, entry)));
            if step % 10_000 == 0 {
                snapshots.push((store.snapshot(), model.clone()));
            }
        }
        for (snapshot, then) in snapshots {
            let mut held: Vec<_> = snapshot.map(|it| (it.key().to_vec(), it.entry())).collect();
            held.sort_by(|one, other| one.0.cmp(&other.0));
            assert!(held == Vec::from_iter(then));
        }
        let bytes = model.iter().map(|(key, entry)| cost(key, Some(entry))).sum();
        assert_eq!((store.keys(), store.bytes()), (model.len(), bytes));
        let due = |at| model.iter().filter(move |(_, entry)| entry.expires_ms == Some(at));
        assert!(store.expired(1).eq(due(0).chain(due(1)).map(|(key, _)| &key[..])));
    }
}
