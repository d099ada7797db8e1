//! All of a group's keys, with their deadlines, their versions and the memory that they take.

use std::sync::{Arc, LazyLock};

use super::contents::{Contents, Place};
use super::holdings::Holdings;
use super::{Collection, Entry, Kind, Pages, SweepCursor, Tree, Value, order_of_name};
use crate::error::{Error, WRONG_TYPE};

/// Keys that no longer exist share this many versions.
const REMOVAL_BUCKETS: usize = 1 << 14;

/// A script's SHA-1, in lower-case hexadecimal.
pub type Digest = [u8; 40];

/// That of this script.
pub fn digest(source: &[u8]) -> Digest {
    let bytes = sha1_smol::Sha1::from(source).digest().bytes();
    std::array::from_fn(|at| {
        b"0123456789abcdef"[usize::from(bytes[at / 2] >> (4 - at % 2 * 4) & 15)]
    })
}

pub type Scripts = Tree<(Digest, Arc<[u8]>)>;

/// What a loaded script counts against the limit on memory.
pub fn script_size(source: &[u8]) -> usize {
    const OVERHEAD_BYTES: usize = 200;
    source.len() + OVERHEAD_BYTES
}

#[derive(Clone, Default)]
pub struct Keyspace {
    pub holdings: Holdings,
    /// What [`Edit::Note`](crate::Edit::Note) last said.
    pub(super) note: Option<Arc<[u8]>>,
    /// Those that were given to `SCRIPT LOAD`.
    pub(super) scripts: Scripts,
    pub(super) script_bytes: usize,
    /// How often this copy has had them flushed, even if that was undone.
    pub(super) script_flushes: u64,
    /// How many edits the group has ever made.
    pub(super) version: u64,
    /// Orders the members of hashes and sets by arrival. Servers agree on that order, but not on this count.
    pub(super) arrivals: u64,
    /// Any key may have changed in an edit up to this one, which was a flush or ended a snapshot.
    pub(super) horizon: u64,
    /// For each bucket, the last edit that removed one of its keys. Empty until there is one.
    removals: Vec<u64>,
}

impl Keyspace {
    /// Those of each piece that is served.
    pub fn entries(&self) -> impl Iterator<Item = &Tree<Entry>> {
        self.holdings.served().map(Contents::entries)
    }

    pub fn key_count(&self) -> usize {
        self.entries().map(Tree::len).sum()
    }

    pub fn bytes(&self) -> usize {
        self.sum(Contents::bytes) + self.script_bytes
    }

    pub fn script_bytes(&self) -> usize {
        self.script_bytes
    }

    pub fn stored_bytes(&self) -> usize {
        self.sum(Contents::stored_bytes) + self.script_bytes
    }

    fn sum(&self, figure: impl Fn(&Contents) -> usize) -> usize {
        self.holdings.all().iter().map(|it| figure(&it.contents)).sum()
    }

    pub fn note(&self) -> Option<&[u8]> {
        self.note.as_deref()
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn horizon(&self) -> u64 {
        self.horizon
    }

    pub fn get(&self, key: &[u8]) -> Option<&Entry> {
        self.holdings.find(key)?.1
    }

    pub fn deadline_ms(&self, key: &[u8]) -> Option<u64> {
        self.get(key)?.deadline_ms()
    }

    pub fn string(&self, key: &[u8]) -> Result<Option<&[u8]>, Error> {
        match self.get(key).map(Entry::value) {
            None => Ok(None),
            Some(Value::String(bytes)) => Ok(Some(bytes)),
            Some(Value::Collection(_)) => Err(WRONG_TYPE),
        }
    }

    /// A key that does not exist is an empty collection.
    pub fn collection(&self, key: &[u8], kind: Kind) -> Result<&Collection, Error> {
        as_collection(self.get(key), kind)
    }

    pub fn script(&self, digest: &Digest) -> Option<&Arc<[u8]>> {
        self.scripts.find(0, |it| it.0.cmp(digest)).ok().map(|(_, it)| &it.1)
    }

    pub fn script_flushes(&self) -> u64 {
        self.script_flushes
    }

    pub fn next_deadline_ms(&self) -> Option<u64> {
        self.holdings.served().filter_map(Contents::next_deadline_ms).min()
    }

    pub fn has_due(&self, now_ms: u64) -> bool {
        self.next_deadline_ms().is_some_and(|at| at < now_ms)
    }

    pub fn longest_due(&self, now_ms: u64) -> Vec<Entry> {
        let due = self.holdings.served().filter_map(|it| Some((it.next_deadline_ms()?, it)));
        due.min_by_key(|it| it.0).map_or(Vec::new(), |it| it.1.longest_due(now_ms))
    }

    pub fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        self.holdings.prefetch(keys);
    }

    pub fn sweep(&mut self, cursor: &mut SweepCursor, pages: &mut dyn Pages) -> bool {
        self.holdings.sweep(cursor, pages)
    }

    /// It errs only towards yes.
    pub fn may_have_changed(&self, key: &[u8], since: u64) -> bool {
        let bucket = order_of_name(key) as usize % REMOVAL_BUCKETS;
        let removed = || self.removals.get(bucket).copied().unwrap_or(0);
        let changed = self.get(key).map_or_else(removed, Entry::version);
        !(changed.max(self.horizon)..=self.version).contains(&since)
    }

    pub(super) fn last_removal(&mut self, place: Place) -> &mut u64 {
        self.removals.resize(REMOVAL_BUCKETS, 0);
        &mut self.removals[place.order as usize % REMOVAL_BUCKETS]
    }

    /// An empty one, to be filled from a snapshot that was taken after this many edits.
    pub fn at_version(version: u64) -> Keyspace {
        Keyspace { version, horizon: version, ..Keyspace::default() }
    }

    pub fn scripts(&self) -> &Scripts {
        &self.scripts
    }
}

pub(super) fn as_collection(entry: Option<&Entry>, kind: Kind) -> Result<&Collection, Error> {
    static EMPTY: LazyLock<Collection> = LazyLock::new(|| Collection::new(Kind::Set));
    match entry {
        None => Ok(&EMPTY),
        Some(entry) => entry.collection().filter(|it| it.kind() == kind).ok_or(WRONG_TYPE),
    }
}
