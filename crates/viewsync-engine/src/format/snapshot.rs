//! A snapshot: the edits that would build the data from nothing, as one stream that is cut into parts.
//! A cut can fall inside an edit, so a value may be larger than a part.

use minicbor::{Decode, Encode};

use super::edit::{Edit, PieceChange};
use super::writer::Writer;
use super::{FormatError, VERSION, append, check_sequence, check_version, stream};
use crate::data::{Cut, Keyspace, UndoLog};
use crate::limits::MAX_VALUE_BYTES;

/// No part of a snapshot is larger. One takes well under a millisecond to make.
pub const MAX_PART_BYTES: usize = 64 << 10;
const STREAM_BYTES_PER_PART: usize = MAX_PART_BYTES - 64;
/// More than a key, a field and a value.
const MAX_EDIT_BYTES: usize = 3 * MAX_VALUE_BYTES;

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

/// The parts of a snapshot, made on demand and on any thread. Later changes do not affect it. It shares its
/// memory with the engine, and keeps alive only what has since changed and has yet to be given out.
pub struct Snapshot {
    after: u64,
    /// `None` once the last part is out.
    next_index: Option<u64>,
    writer: Writer,
    stream: Vec<u8>,
}

impl Snapshot {
    /// With its pieces, and their hidden keys.
    pub(crate) fn of_all(keys: &Keyspace) -> Snapshot {
        let (holdings, mut stream) = (keys.holdings.all(), Vec::new());
        for trees in holdings.chunk_by(|one, _| one.cut.is_some()) {
            let Some(piece) = trees[0].piece.as_ref().map(|it| it.encode()) else { continue };
            let piece = &piece;
            append(Edit::Piece { change: PieceChange::Add, piece }, &mut stream);
            if !trees[0].is_hidden {
                append(Edit::Piece { change: PieceChange::Show, piece }, &mut stream);
            }
            if let Some(Cut { at, below }) = trees[0].cut {
                append(Edit::Cut { piece, at, below }, &mut stream);
            }
        }
        keys.note().inspect(|note| append(Edit::Note { note }, &mut stream));
        let writer = Writer::new(holdings.iter().map(|it| it.contents.entries()), keys);
        Snapshot { after: keys.version(), next_index: Some(0), writer, stream }
    }

    pub(crate) fn of_served(keys: &Keyspace) -> Snapshot {
        let writer = Writer::new(keys.entries(), keys);
        Snapshot { after: keys.version(), next_index: Some(0), writer, stream: Vec::new() }
    }
}

impl Iterator for Snapshot {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        let index = self.next_index?;
        while self.stream.len() <= STREAM_BYTES_PER_PART
            && self.writer.advance(&mut self.stream).is_some()
        {}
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

        let used = stream::read(&self.stream, &mut self.key, |it| take(&mut self.keyspace, it))?;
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
