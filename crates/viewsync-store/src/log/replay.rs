//! Reading a log's batches.

use std::io::{self, ErrorKind, Read};
use std::ops::Range;

use super::end_mark::Reach;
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
    /// Where the latest copy of the last good batch begins.
    last_copy: Position,
    /// Whether something was written after that copy, and cannot be read.
    is_torn: bool,
    /// How far the last good batch had grown.
    reach: Reach,
    /// What the end mark says.
    marked: Option<Reach>,
    /// Whether the log has yet to come by there.
    is_short: bool,
    /// How many records have come since it did.
    past_mark: Option<u64>,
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
            last_copy: from,
            is_torn: false,
            reach: Reach::to(from),
            marked: None,
            is_short: false,
            past_mark: None,
        }
    }

    pub(super) fn expecting(self, marked: Option<Reach>) -> Replay {
        let past_mark = (marked == Some(self.reach)).then_some(0);
        Replay { marked, is_short: marked > Some(self.reach), past_mark, ..self }
    }

    /// What the end mark says, if it stands at the last good batch. Nothing after that was committed.
    pub(super) fn mark_at_end(&self) -> Option<Reach> {
        self.marked.filter(|it| [self.reach, Reach::to(self.end)].contains(it))
    }

    /// How many records follow the end mark, unless the log never came by there.
    pub(super) fn records_past_mark(&self) -> Option<u64> {
        self.past_mark
    }

    pub(super) fn last_copy(&self) -> Position {
        self.last_copy
    }

    /// Call it at the end.
    pub(super) fn may_lack_a_commit(&self) -> bool {
        self.is_short || self.is_torn && self.mark_at_end().is_none()
    }

    pub(super) fn end(&self) -> Position {
        self.end
    }

    /// A batch is written only once the last is synced. So what cannot be read may have been torn if no batch
    /// follows it, and has been damaged if one does.
    fn find_next(&mut self) -> io::Result<Option<Batch>> {
        while self.at < self.limit {
            let (layout, at) = (self.layout, self.at);
            let (end, rest) = (self.end, self.rest_of_segment()?);
            let places = [rest, &rest[PAGE_BYTES..]];
            let copies = places.map(|it| parse(layout, at, it));
            let has_bad_copy = (places.iter().zip(&copies))
                .any(|(bytes, copy)| copy.is_none() && begins_like_a_batch(layout, at, end, bytes));
            let Some((batch, bytes)) = latest_copy(copies) else {
                self.is_torn |= has_bad_copy;
                self.at = at.after(PAGE_BYTES);
                continue;
            };
            if batch.from != self.end {
                return Err(self.bad_batch());
            }
            (self.last_copy, self.end) = (at.after(bytes.start), at.after(bytes.end));
            self.is_torn = has_bad_copy;
            self.reach = Reach::within(at, batch.records.len());
            let grown = Reach::within(at, 1)..=self.reach;
            self.past_mark = match self.marked {
                Some(it) if grown.contains(&it) => Some(it.records_before(self.reach)),
                Some(it) if it == Reach::to(self.end) => Some(0),
                _ => self.past_mark.map(|it| it + batch.records.len() as u64),
            };
            self.is_short &= self.past_mark.is_none();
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

/// Of those at a batch's own page and at the next, with the bytes that it takes.
fn latest_copy([first, second]: [Option<(Batch, usize)>; 2]) -> Option<(Batch, Range<usize>)> {
    let first = first.map(|(it, bytes)| (it, 0..bytes));
    let second = second.map(|(it, _)| (it, PAGE_BYTES..2 * PAGE_BYTES));
    first.into_iter().chain(second).max_by_key(|(batch, _)| batch.records.len())
}

/// Whether they begin with the first record of a batch that follows `end`, but for one byte at most.
fn begins_like_a_batch(layout: Layout, at: Position, end: Position, bytes: &[u8]) -> bool {
    let mut first = Vec::new();
    layout.run_at(at).write(&mut first, &end.0.to_le_bytes()).expect("a vector takes any write");
    first.iter().zip(bytes).filter(|(expected, found)| expected == found).count() + 1 >= first.len()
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
