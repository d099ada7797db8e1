//! A snapshot: the edits that would build the data from nothing, as one stream that is cut into parts.
//! A cut can fall inside an edit, so a value may be larger than a part.
//!
//! An edit that adds a member may follow [`SAME_KEY`]. Its key is then empty, and stands for the collection's.

use std::iter::Enumerate;

use minicbor::{Decode, Decoder, Encode};

use super::edit::Edit;
use super::{FormatError, VERSION, append, check_sequence, check_version};
use crate::data::{Entry, Keyspace, Kind, Leaf, Member, UndoLog, Value, fetch};
use crate::limits::MAX_VALUE_BYTES;

/// No part of a snapshot is larger. One takes well under a millisecond to make.
pub const MAX_PART_BYTES: usize = 64 << 10;
const STREAM_BYTES_PER_PART: usize = MAX_PART_BYTES - 64;
/// More than a key, a field and a value.
const MAX_EDIT_BYTES: usize = 3 * MAX_VALUE_BYTES;
/// CBOR's null.
const SAME_KEY: u8 = 0xf6;

#[derive(Encode, Decode)]
#[cbor(map)]
struct Part<'a> {
    #[n(0)]
    format: u32,
    /// How many edits the group had made when the snapshot was taken.
    #[n(1)]
    after: u64,
    #[n(2)]
    index: u64,
    #[n(3)]
    is_last: bool,
    #[cbor(b(4), with = "minicbor::bytes")]
    stream: &'a [u8],
}

type Items<T> = Box<dyn Iterator<Item = T> + Send>;

/// The parts of a snapshot, made on demand and on any thread. Later changes do not affect it. It shares its
/// memory with the engine, and keeps alive only what has since changed and has yet to be given out.
pub struct Snapshot {
    after: u64,
    /// `None` once the last part is out.
    next_index: Option<u64>,
    scripts: Items<std::sync::Arc<[u8]>>,
    leaves: Items<Leaf<Entry>>,
    /// The one that is being written, and how far. Its entries are only read, since the engine is using them.
    leaf: Leaf<Entry>,
    written: usize,
    /// A collection that is partly written, and the rest of its members.
    unfinished: Option<(Entry, Kind, Enumerate<Items<Member>>)>,
    stream: Vec<u8>,
}

impl Snapshot {
    pub(crate) fn of(keyspace: Keyspace) -> Snapshot {
        let after = keyspace.version();
        let (entries, scripts) = keyspace.into_parts();
        Snapshot {
            after,
            next_index: Some(0),
            scripts: Box::new(scripts.into_items().map(|(_, source)| source)),
            leaves: entries.into_leaves(),
            leaf: Leaf::new(),
            written: 0,
            unfinished: None,
            stream: Vec::new(),
        }
    }

    /// Adds at most one edit to the stream. Gives `None` at the end.
    fn advance(&mut self) -> Option<()> {
        if let Some((entry, kind, members)) = &mut self.unfinished {
            let (key, deadline_ms) = (entry.key(), entry.deadline_ms());
            if let Some((rank, it)) = members.next() {
                let is_omitted = rank > 0 && entry.has_long_key();
                self.stream.extend(is_omitted.then_some(SAME_KEY));
                let key = if is_omitted { b"" } else { key };
                let edit = match kind {
                    Kind::Hash => Edit::PutField { key, field: it.name(), value: it.value() },
                    Kind::Set => Edit::PutMember { key, member: it.name() },
                    Kind::Sorted => Edit::PutScore { key, member: it.name(), score: it.score() },
                    Kind::List => Edit::Insert { key, rank, element: it.name() },
                };
                append(edit, &mut self.stream);
            } else {
                if deadline_ms.is_some() {
                    append(Edit::Deadline { key, deadline_ms }, &mut self.stream);
                }
                self.unfinished = None;
            }
        } else if let Some((_, entry)) = self.leaf.get(self.written) {
            self.written += 1;
            match entry.value() {
                Value::String(value) => {
                    append(
                        Edit::Set { key: entry.key(), value, deadline_ms: entry.deadline_ms() },
                        &mut self.stream,
                    );
                }
                Value::Collection(it) => {
                    let (kind, members) = (it.kind(), it.to_members().enumerate());
                    self.unfinished = Some((entry.clone(), kind, members));
                }
            }
        } else if let Some(leaf) = self.leaves.next() {
            fetch(leaf.iter().map(|(_, entry)| entry));
            (self.leaf, self.written) = (leaf, 0);
        } else {
            append(Edit::LoadScript { source: &self.scripts.next()? }, &mut self.stream);
        }
        Some(())
    }
}

impl Iterator for Snapshot {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        let index = self.next_index?;
        while self.stream.len() <= STREAM_BYTES_PER_PART && self.advance().is_some() {}
        let len = self.stream.len().min(STREAM_BYTES_PER_PART);
        let is_last = len == self.stream.len();
        let mut part = Vec::new();
        append(
            Part {
                format: VERSION,
                after: self.after,
                index,
                is_last,
                stream: &self.stream[..len],
            },
            &mut part,
        );
        self.stream.drain(..len);
        self.next_index = (!is_last).then_some(index + 1);
        Some(part)
    }
}

/// Takes the parts of a [`Snapshot`] in order, for [`Engine::install`](crate::Engine::install).
#[derive(Default)]
pub struct Loader {
    keyspace: Keyspace,
    parts: u64,
    progress: Progress,
    /// The start of an edit whose rest is in later parts.
    stream: Vec<u8>,
    /// That of the last member.
    key: Vec<u8>,
}

#[derive(Default, PartialEq)]
enum Progress {
    #[default]
    Loading,
    Whole,
    Failed,
}

impl Loader {
    /// Takes the next part.
    ///
    /// # Errors
    ///
    /// If it is damaged, or is not the next part of the same snapshot. The loader is of no further use.
    pub fn add(&mut self, part: &[u8]) -> Result<(), FormatError> {
        let mut log = UndoLog::new();
        self.read(part, |keyspace, edit| keyspace.restore(edit, &mut log).map(|()| log.clear()))
    }

    /// In place of [`Loader::add`], for a reader that keeps no data. A key's edits come together.
    ///
    /// # Errors
    ///
    /// The same.
    pub fn scan(&mut self, part: &[u8], mut visit: impl FnMut(Edit)) -> Result<(), FormatError> {
        self.read(part, |_, edit| {
            visit(edit);
            Ok(())
        })
    }

    fn read(
        &mut self,
        part: &[u8],
        mut take: impl FnMut(&mut Keyspace, Edit) -> Result<(), FormatError>,
    ) -> Result<(), FormatError> {
        if std::mem::replace(&mut self.progress, Progress::Failed) != Progress::Loading {
            return Err(FormatError::BadEnd);
        }
        let part: Part = minicbor::decode(part)?;
        check_version(part.format)?;
        check_sequence(self.parts, part.index)?;
        if part.index == 0 {
            self.keyspace = Keyspace::at_version(part.after);
        }
        check_sequence(self.keyspace.version(), part.after)?;
        self.parts += 1;
        self.stream.extend_from_slice(part.stream);

        let (mut decoder, mut used) = (Decoder::new(&self.stream), 0);
        loop {
            let is_omitted = self.stream.get(used) == Some(&SAME_KEY);
            decoder.set_position(used + usize::from(is_omitted));
            let mut edit = match decoder.decode() {
                Ok(edit) => edit,
                Err(error) if error.is_end_of_input() => break,
                Err(error) => return Err(error.into()),
            };
            match key_of_member(&mut edit) {
                Some(key) if is_omitted && key.is_empty() && !self.key.is_empty() => {
                    *key = &self.key
                }
                _ if is_omitted => return Err(FormatError::Misfit),
                Some(key) => (*key).clone_into(&mut self.key),
                None => self.key.clear(),
            }
            take(&mut self.keyspace, edit)?;
            used = decoder.position();
        }
        self.stream.drain(..used);
        if self.stream.len() > if part.is_last { 0 } else { MAX_EDIT_BYTES } {
            return Err(FormatError::BadEnd);
        }
        self.progress = if part.is_last { Progress::Whole } else { Progress::Loading };
        Ok(())
    }

    /// Whether it has had the last part.
    pub fn is_whole(&self) -> bool {
        self.progress == Progress::Whole
    }

    pub(crate) fn finish(self) -> Result<Keyspace, FormatError> {
        if self.is_whole() { Ok(self.keyspace) } else { Err(FormatError::BadEnd) }
    }
}

fn key_of_member<'a, 'b>(edit: &'b mut Edit<'a>) -> Option<&'b mut &'a [u8]> {
    match edit {
        Edit::PutField { key, .. }
        | Edit::PutMember { key, .. }
        | Edit::PutScore { key, .. }
        | Edit::Insert { key, .. } => Some(key),
        _ => None,
    }
}
