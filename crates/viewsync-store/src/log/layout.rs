//! Where things are in a log's files.
//!
//! The segments, end to end, are one range of bytes, in which a [`Position`] is an offset. A **batch** is a
//! run of records that lies within one segment and has its pages to itself, so a torn write damages no
//! other. Its position salts its checksums, so nothing that a reused segment held is a batch any more.
//! Its first record is the position at which the batch before it ended.
//!
//! A batch of one page may **grow**. Each longer copy goes to its own page and to the next by turns, so that
//! a torn write leaves the copy before. The longer copy counts, and the batch ends where that one does.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;

use crate::copies::{self, Stamp};
use crate::dir::{File, PAGE_BYTES};
use crate::files::Files;
use crate::record::{FRAME_BYTES, Run, damage};
use crate::record_file::{Draft, Records};

pub(super) const CHECKPOINT: &str = "checkpoint";
pub(super) const DRAFT: &str = "checkpointing";
pub(super) const NEW_SEGMENT: &str = "log-new";
pub(super) const VOID: &str = "void";

/// What a batch takes besides its records: the position that it follows, and its end.
pub(super) const BATCH_OVERHEAD_BYTES: usize = FRAME_BYTES + size_of::<Position>() + FRAME_BYTES;

/// A place in a log, between two batches. All before it is synced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(pub(super) u64);

impl Position {
    /// Where a batch of this length ends, if it begins here.
    pub(super) fn after(self, bytes: usize) -> Position {
        Position(self.0 + bytes.next_multiple_of(PAGE_BYTES) as u64)
    }
}

pub(super) fn segment_kind(number: u64) -> String {
    format!("log-{number}")
}

/// One of those that are being filled side by side.
pub(super) fn new_segment_kind(index: u64) -> String {
    if index == 0 { NEW_SEGMENT.into() } else { format!("{NEW_SEGMENT}-{index}") }
}

pub(super) fn segment_number(kind: &str) -> Option<u64> {
    kind.strip_prefix("log-")?.parse().ok().filter(|&number| segment_kind(number) == kind)
}

pub(super) fn segments(files: &Files) -> io::Result<BTreeSet<u64>> {
    Ok(files.kinds()?.iter().filter_map(|kind| segment_number(kind)).collect())
}

/// The room for the next checkpoint, which is made if there is none.
pub(super) fn draft(files: &Files) -> io::Result<Box<dyn File>> {
    match files.dir.edit(&files.name(DRAFT)) {
        Err(error) if error.kind() == ErrorKind::NotFound => files.dir.create(&files.name(DRAFT)),
        file => file,
    }
}

/// Segments are named many at a time, so a power cut can leave some beyond a gap. Those were never written.
pub(super) fn first_gap(segments: &BTreeSet<u64>, start: Start) -> u64 {
    let mut numbers = start.layout.segment_of(start.from)..;
    numbers.find(|it| !segments.contains(it)).expect("a directory is finite")
}

/// What is fixed for the life of a log.
#[derive(Debug, Clone, Copy)]
pub(super) struct Layout {
    salt: u64,
    pub segment_bytes: u64,
}

impl Layout {
    pub fn new(salt: u64, segment_bytes: u32) -> Layout {
        Layout { salt, segment_bytes: Position(0).after(segment_bytes.max(1) as usize).0 }
    }

    /// Tells it from other logs. The other half of the salt is enough to keep the checksums secret.
    pub fn tag(self) -> u32 {
        self.salt as u32
    }

    pub fn run_at(self, at: Position) -> Run {
        Run::new(crc32fast::hash([self.salt, at.0].map(u64::to_le_bytes).as_flattened()))
    }

    pub fn segment_of(self, at: Position) -> u64 {
        at.0 / self.segment_bytes
    }

    pub fn offset_of(self, at: Position) -> u64 {
        at.0 % self.segment_bytes
    }

    pub fn start_of(self, segment: u64) -> Position {
        Position(segment.saturating_mul(self.segment_bytes))
    }

    pub fn fits(self, at: Position, bytes: usize) -> bool {
        self.offset_of(at) + bytes as u64 <= self.segment_bytes
    }

    /// The last segment that a log which ends here has used, if any, and the first that it has not.
    pub fn segments_around(self, end: Position) -> RangeInclusive<u64> {
        let unused = end.0.div_ceil(self.segment_bytes);
        unused.saturating_sub(1)..=unused
    }
}

pub(super) fn checkpoint_stamp(files: &Files) -> io::Result<Stamp> {
    let own = copies::short_stamp_of(&*files.dir.open(&files.name(CHECKPOINT))?)?;
    let first = Records::open(files, CHECKPOINT)?.require()?;
    let (_, found) = first.as_chunks::<{ size_of::<u64>() }>();
    Ok(Stamp::compare(&own, found))
}

/// A checkpoint's first record, but for the stamp at its end.
#[derive(Debug, Clone, Copy)]
pub(super) struct Start {
    pub layout: Layout,
    /// Where a replay begins.
    pub from: Position,
    /// How far the log had come when the checkpoint was begun.
    pub committed: Position,
}

impl Start {
    pub fn of_new_log(layout: Layout) -> Start {
        Start { layout, from: Position(0), committed: Position(0) }
    }

    pub fn begin_checkpoint(self, file: Box<dyn File>, files: &Files) -> io::Result<Draft> {
        let numbers = [self.layout.salt, self.layout.segment_bytes, self.from.0, self.committed.0];
        let stamp = copies::short_stamp_of(&*file)?;
        let mut draft = Draft::over(file, files, DRAFT)?;
        draft.append(&[numbers.map(u64::to_le_bytes).as_flattened(), &stamp].concat())?;
        Ok(draft)
    }

    /// Also returns the rest of the checkpoint.
    pub fn read(files: &Files) -> io::Result<(Start, Records)> {
        let mut records = Records::open(files, CHECKPOINT)?;
        let first = records.require()?;
        let numbers: Vec<_> = first.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        let [salt, segment_bytes @ (1..), from, committed] = numbers[..] else {
            return Err(damage("its checkpoint is another kind of file"));
        };
        let layout = Layout { salt, segment_bytes };
        Ok((Start { layout, from: Position(from), committed: Position(committed) }, records))
    }
}
