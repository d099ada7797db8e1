//! Reading a log's batches.

use std::io::{self, ErrorKind, Read};

use super::layout::{Layout, Position, Start, segment_kind};
use crate::dir::{Cursor, PAGE_BYTES};
use crate::files::Files;
use crate::record::damage;

/// The kernel reads ahead only within a file, and segments are small.
const SEGMENTS_READ_AHEAD: u64 = 16;

/// Records that reached the disk together.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Batch {
    /// A checkpoint that keeps the log from here keeps this batch.
    pub from: Position,
    /// In the order in which they were appended.
    pub records: Vec<Vec<u8>>,
}

/// A log's batches, in order. Each is checked as it is read, and an error is the last item.
#[derive(Debug)]
pub struct Replay {
    files: Files,
    layout: Layout,
    /// Where the last good batch ended.
    end: Position,
    /// The next page to look at, and the first not to.
    at: Position,
    limit: Position,
    /// It is an error to end before this.
    committed: Position,
    /// The number and the bytes of the segment that was last read.
    segment: Option<(u64, Vec<u8>)>,
}

impl Replay {
    pub(super) fn new(files: &Files, start: Start, limit: Position) -> Replay {
        let Start { layout, from, committed } = start;
        Replay {
            files: files.clone(),
            layout,
            end: from,
            at: from,
            limit,
            committed,
            segment: None,
        }
    }

    pub(super) fn end(&self) -> Position {
        self.end
    }

    /// A batch is written only once the last is synced. So what cannot be read was torn if no batch
    /// follows it, and has been damaged if one does.
    fn find_next(&mut self) -> io::Result<Option<Batch>> {
        while self.at < self.limit {
            let (layout, at) = (self.layout, self.at);
            let Some((batch, bytes)) = latest_copy(layout, at, self.rest_of_segment()?) else {
                self.at = at.after(PAGE_BYTES);
                continue;
            };
            if batch.from != self.end {
                return Err(self.bad_batch());
            }
            self.end = at.after(bytes);
            self.at = self.end;
            return Ok(Some(batch));
        }
        if self.end < self.committed { Err(self.bad_batch()) } else { Ok(None) }
    }

    fn bad_batch(&self) -> io::Error {
        let (segment, offset) = (self.layout.segment_of(self.end), self.layout.offset_of(self.end));
        damage(format!("the batch after byte {offset} of segment {segment} cannot be read"))
    }

    fn rest_of_segment(&mut self) -> io::Result<&[u8]> {
        let number = self.layout.segment_of(self.at);
        let bytes = match self.segment.take() {
            Some((read, bytes)) if read == number => bytes,
            _ => self.read_segment(number).map_err(|error| match error.kind() {
                ErrorKind::NotFound => damage(format!("segment {number} is missing")),
                ErrorKind::UnexpectedEof => damage(format!("segment {number} is cut short")),
                _ => error,
            })?,
        };
        Ok(&self.segment.insert((number, bytes)).1[self.layout.offset_of(self.at) as usize..])
    }

    fn read_segment(&self, number: u64) -> io::Result<Vec<u8>> {
        let ahead = number + SEGMENTS_READ_AHEAD;
        if ahead < self.layout.segment_of(self.limit) {
            self.files.dir.read_ahead(&self.files.name(&segment_kind(ahead)));
        }
        let file = self.files.dir.open(&self.files.name(&segment_kind(number)))?;
        let mut bytes = vec![0; self.layout.segment_bytes as usize];
        Cursor::new(file).read_exact(&mut bytes).map(|()| bytes)
    }
}

/// The batch whose place these bytes begin at, and how many of them it takes.
fn latest_copy(layout: Layout, at: Position, bytes: &[u8]) -> Option<(Batch, usize)> {
    let first = parse(layout, at, bytes);
    let second = parse(layout, at, &bytes[PAGE_BYTES..]).map(|(it, _)| (it, 2 * PAGE_BYTES));
    first.into_iter().chain(second).max_by_key(|(batch, _)| batch.records.len())
}

/// The batch that these bytes begin with, and its length.
fn parse(layout: Layout, at: Position, bytes: &[u8]) -> Option<(Batch, usize)> {
    // Looked at first, or any page's first bytes would be taken for a length to allocate.
    bytes.strip_prefix(&(size_of::<Position>() as u32).to_le_bytes())?;
    let (mut run, mut rest) = (layout.run_at(at), bytes);
    let from = Position(u64::from_le_bytes(run.read(&mut rest).ok()??.try_into().ok()?));
    let records = std::iter::from_fn(|| run.read(&mut rest).transpose());
    let records = records.collect::<Result<_, _>>().ok()?;
    Some((Batch { from, records }, bytes.len() - rest.len()))
}

impl Iterator for Replay {
    type Item = io::Result<Batch>;

    fn next(&mut self) -> Option<Self::Item> {
        let found = self.find_next();
        if found.is_err() {
            (self.limit, self.committed) = (self.end, self.end);
        }
        found.transpose()
    }
}
