//! One key with what it holds, and the changes that are made to it in place.

use std::hint::black_box;

use triomphe::{Arc, ThinArc};

use super::sweep::{Block, Sweep};
use super::{Collection, Kind, Member, joined};

/// What a key counts against the memory limit beyond its name and value: its header, its slots among the
/// keys and the deadlines, and the allocator's rounding.
const ENTRY_OVERHEAD_BYTES: usize = 200;
/// Likewise for the roots of a collection's indexes.
const COLLECTION_OVERHEAD_BYTES: usize = 200;

/// What an edit's encoding adds to its key and value.
const EDIT_OVERHEAD_BYTES: usize = 10;
const MAX_REPEATED_KEY_BYTES: usize = 64;
const CACHE_LINE_BYTES: usize = 64;

/// A string of up to this size is kept with its key.
const MAX_INLINE_BYTES: usize = 1 << 10;

/// Spares each entry the eight bytes of an `Option`.
const NEVER: u64 = u64::MAX;

/// One pointer, to a header, the key, and a short string if that is the value. So a usual write allocates once,
/// and a usual read fetches one place. A clone shares all its memory until one of the two is changed.
#[derive(Clone)]
pub struct Entry(ThinArc<Header, u8>);

#[derive(Clone)]
struct Header {
    deadline_ms: u64,
    version: u64,
    key_bytes: usize,
    /// `None` if the value follows the key.
    body: Option<Arc<Body>>,
}

#[derive(Clone)]
enum Body {
    String(Vec<u8>),
    /// Never empty, between edits.
    Collection(Collection),
}

pub enum Value<'a> {
    String(&'a [u8]),
    Collection(&'a Collection),
}

/// A change whose cost does not depend on the size of the value.
#[derive(Clone)]
pub enum Change {
    Deadline(Option<u64>),
    /// Gives a string this length, padded with zeros, and then overwrites a part of it.
    Patch {
        len: usize,
        offset: usize,
        bytes: Box<[u8]>,
    },
    Put(Member),
    Remove(Member),
    InsertAt(usize, Member),
    RemoveAt(usize),
    /// From a rank on. These two take time for each member, but less than the two above.
    InsertRun(usize, Vec<Member>),
    RemoveRun(usize, usize),
}

impl Entry {
    fn new(
        key: &[u8],
        inline: &[u8],
        body: Option<Body>,
        deadline_ms: Option<u64>,
        version: u64,
    ) -> Entry {
        let (deadline_ms, body) = (deadline_ms.unwrap_or(NEVER), body.map(Arc::new));
        Entry(joined(Header { deadline_ms, version, key_bytes: key.len(), body }, key, inline))
    }

    pub fn string(key: &[u8], value: &[u8], deadline_ms: Option<u64>, version: u64) -> Entry {
        match value.len() {
            ..=MAX_INLINE_BYTES => Entry::new(key, value, None, deadline_ms, version),
            _ => Entry::new(key, b"", Some(Body::String(value.into())), deadline_ms, version),
        }
    }

    pub fn empty(key: &[u8], kind: Kind, version: u64) -> Entry {
        Entry::new(key, b"", Some(Body::Collection(Collection::new(kind))), None, version)
    }

    pub fn copied_to(&self, key: &[u8], version: u64) -> Entry {
        Entry(joined(
            Header { version, key_bytes: key.len(), ..self.header().clone() },
            key,
            self.inline(),
        ))
    }

    fn header(&self) -> &Header {
        &self.0.header.header
    }

    fn inline(&self) -> &[u8] {
        &self.0.slice[self.header().key_bytes..]
    }

    pub fn key(&self) -> &[u8] {
        &self.0.slice[..self.header().key_bytes]
    }

    pub fn value(&self) -> Value<'_> {
        match self.header().body.as_deref() {
            None => Value::String(self.inline()),
            Some(Body::String(bytes)) => Value::String(bytes),
            Some(Body::Collection(collection)) => Value::Collection(collection),
        }
    }

    pub fn collection(&self) -> Option<&Collection> {
        match self.value() {
            Value::String(_) => None,
            Value::Collection(collection) => Some(collection),
        }
    }

    /// The number of the last edit that changed it.
    pub fn version(&self) -> u64 {
        self.header().version
    }

    /// The last millisecond of Unix time in which the key exists.
    pub fn deadline_ms(&self) -> Option<u64> {
        Some(self.header().deadline_ms).filter(|&at| at != NEVER)
    }

    pub fn is_due(&self, now_ms: u64) -> bool {
        self.header().deadline_ms < now_ms
    }

    pub fn cost(&self) -> usize {
        match self.value() {
            Value::String(bytes) => Entry::cost_of(self.key().len() + bytes.len(), None),
            Value::Collection(it) => Entry::cost_of(self.key().len(), Some(it.cost())),
        }
    }

    /// `bytes` are those of the key, and of its value if that is a string.
    pub fn cost_of(bytes: usize, members_cost: Option<usize>) -> usize {
        bytes + ENTRY_OVERHEAD_BYTES + members_cost.map_or(0, |it| it + COLLECTION_OVERHEAD_BYTES)
    }

    /// Whether a snapshot names it only once. A shorter key takes less than a member is counted for.
    pub fn has_long_key(&self) -> bool {
        self.key().len() > MAX_REPEATED_KEY_BYTES
    }

    /// About what it takes in a snapshot.
    pub fn stored_bytes(&self) -> usize {
        let edit_bytes = self.key().len() + EDIT_OVERHEAD_BYTES;
        match self.value() {
            Value::String(bytes) => edit_bytes + bytes.len(),
            Value::Collection(it) if self.has_long_key() => {
                self.key().len() + it.len() * EDIT_OVERHEAD_BYTES + it.member_bytes()
            }
            Value::Collection(it) => it.len() * edit_bytes + it.member_bytes(),
        }
    }

    /// Reads the start of its memory, so that several can be fetched side by side.
    fn touch(&self) -> u64 {
        self.header().version
    }

    /// Likewise for the rest, whose length is known only from the start.
    fn touch_rest(&self) -> u64 {
        self.0.slice.rchunks(CACHE_LINE_BYTES).fold(0, |all, it| all ^ u64::from(it[it.len() - 1]))
    }

    /// As `TYPE` gives it.
    pub fn type_name(&self) -> &'static str {
        self.collection().map_or("string", |it| it.kind().name())
    }

    /// Makes a change that is known to fit this entry. Gives the arguments that would undo it.
    pub fn change(&mut self, change: Change, version: u64) -> (Change, u64) {
        if matches!(change, Change::Patch { .. }) && self.header().body.is_none() {
            let body = Body::String(self.inline().into());
            *self = Entry::new(self.key(), b"", Some(body), self.deadline_ms(), self.version());
        } else if ThinArc::strong_count(&self.0) > 1 {
            *self = self.copied_to(self.key(), self.version());
        }
        self.0.with_arc_mut(|arc| {
            let header = Arc::get_mut(arc).expect("it is not shared").header_mut();
            (header.change(change), std::mem::replace(&mut header.version, version))
        })
    }
}

impl Entry {
    /// Gives a replacement, if anything has moved. `position` is as for [`Collection::swept`].
    pub(super) fn swept(&self, position: &mut usize, sweep: &mut Sweep) -> Option<Entry> {
        let (is_new, old_body) = (*position == 0, self.header().body.as_ref());
        if self.collection().is_none() {
            // It may have been a collection at the last call.
            *position = 0;
        }
        let contents = old_body.and_then(|body| match &**body {
            Body::Collection(it) => it.swept(position, sweep).map(Body::Collection),
            Body::String(string) => {
                sweep.should_move(block_of(string)).then(|| Body::String(moved(string, sweep)))
            }
        });
        let body = old_body.and_then(|old| {
            let block = Block::of_arc(&**old);
            let is_asked = is_new && sweep.should_move(block);
            let new = Arc::new(contents.or_else(|| {
                is_asked.then(|| match &**old {
                    Body::String(string) => Body::String(moved(string, sweep)),
                    collection => collection.clone(),
                })
            })?);
            sweep.note_move(block, Block::of_arc(&*new));
            Some(new)
        });
        let block = Block::of_arc(&*self.0);
        (is_new && sweep.should_move(block) || body.is_some()).then(|| {
            let header = Header { body: body.or_else(|| old_body.cloned()), ..*self.header() };
            let copy = Entry(joined(header, self.key(), self.inline()));
            sweep.note_move(block, Block::of_arc(&*copy.0));
            copy
        })
    }
}

fn block_of(string: &Vec<u8>) -> Block {
    Block::around(string.as_slice(), string.capacity() - string.len())
}

fn moved(string: &Vec<u8>, sweep: &mut Sweep) -> Vec<u8> {
    let copy = string.clone();
    sweep.note_move(block_of(string), block_of(&copy));
    copy
}

/// Brings them into the processor's cache. They wait for memory together, and not each in its turn.
pub fn fetch<'a>(entries: impl Iterator<Item = &'a Entry> + Clone) {
    black_box(entries.clone().fold(0, |all, it| all ^ it.touch()));
    black_box(entries.fold(0, |all, it| all ^ it.touch_rest()));
}

impl Header {
    fn change(&mut self, change: Change) -> Change {
        if let Change::Deadline(new) = change {
            let old = std::mem::replace(&mut self.deadline_ms, new.unwrap_or(NEVER));
            return Change::Deadline(Some(old).filter(|&at| at != NEVER));
        }
        match (change, self.body.as_mut().map(Arc::make_mut)) {
            (Change::Patch { len, offset, bytes }, Some(Body::String(string))) => {
                let (old_len, end) = (string.len(), offset + bytes.len());
                let lost = offset.min(old_len)..end.min(old_len);
                let inverse =
                    Change::Patch { len: old_len, offset: lost.start, bytes: string[lost].into() };
                // Nothing counts the spare room, so there is little, even after a write has been undone.
                if len > string.capacity() {
                    string.reserve_exact(len + len / 8 - old_len);
                }
                string.resize(len, 0);
                string.shrink_to(len + len / 8);
                string[offset..end].copy_from_slice(&bytes);
                inverse
            }
            (Change::Put(new), Some(Body::Collection(it))) => {
                it.put(new.clone()).map_or(Change::Remove(new), Change::Put)
            }
            (Change::Remove(old), Some(Body::Collection(it))) => {
                it.remove(old.name());
                Change::Put(old)
            }
            (Change::InsertAt(rank, new), Some(Body::Collection(it))) => {
                it.insert_at(rank, new);
                Change::RemoveAt(rank)
            }
            (Change::RemoveAt(rank), Some(Body::Collection(it))) => {
                Change::InsertAt(rank, it.remove_at(rank))
            }
            (Change::InsertRun(rank, run), Some(Body::Collection(it))) => {
                let inverse = Change::RemoveRun(rank, run.len());
                (rank..).zip(run).for_each(|(rank, member)| it.insert_at(rank, member));
                inverse
            }
            (Change::RemoveRun(rank, count), Some(Body::Collection(it))) => {
                Change::InsertRun(rank, it.remove_run(rank, count))
            }
            _ => unreachable!("an edit is checked against the type of its key"),
        }
    }
}
