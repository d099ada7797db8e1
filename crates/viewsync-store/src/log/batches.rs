//! Laying records out in batches, without touching the disk.

use std::io::{self, ErrorKind};

use super::layout::{BATCH_OVERHEAD_BYTES, Layout, Position};
use crate::dir::PAGE_BYTES;
use crate::record::{FRAME_BYTES, MAX_RECORD_BYTES, Run, too_large};

#[derive(Debug, Default)]
pub(super) struct Batches {
    /// More than one only if they reach into another segment.
    pub all: Vec<Unwritten>,
    /// Of the records that are about to be added, so that a batch is not copied as it grows.
    expected_bytes: usize,
}

/// A batch that may yet be added to.
#[derive(Debug)]
pub(super) struct Unwritten {
    pub at: Position,
    pub records: usize,
    /// How many of those an earlier copy had.
    pub written_records: usize,
    run: Run,
    bytes: Vec<u8>,
    /// Of the bytes before its end and its padding.
    length: usize,
}

impl Unwritten {
    pub fn add(&mut self, record: &[u8]) -> io::Result<()> {
        self.bytes.truncate(self.length);
        self.run.write(&mut self.bytes, record)?;
        (self.records, self.length) = (self.records + 1, self.bytes.len());
        Ok(())
    }

    pub fn fits_a_page_with(&self, records: &[impl AsRef<[u8]>]) -> bool {
        let more: usize = records.iter().map(|it| FRAME_BYTES + it.as_ref().len()).sum();
        self.length + more + FRAME_BYTES <= PAGE_BYTES
    }

    /// As it would be if it ended here.
    pub fn pages(&mut self) -> io::Result<&[u8]> {
        self.bytes.truncate(self.length);
        self.run.end(&mut self.bytes)?;
        self.bytes.resize(self.bytes.len().next_multiple_of(PAGE_BYTES), 0);
        Ok(&self.bytes)
    }
}

impl Batches {
    pub fn expect(&mut self, records: &[impl AsRef<[u8]>]) {
        self.expected_bytes = records.iter().map(|it| FRAME_BYTES + it.as_ref().len()).sum();
    }

    /// Adds a record to a log that is `committed` so far, and may not use the segment `limit`. A refusal changes nothing.
    pub fn add(
        &mut self,
        layout: Layout,
        committed: Position,
        limit: u64,
        record: &[u8],
    ) -> io::Result<()> {
        let most = layout.segment_bytes as usize - BATCH_OVERHEAD_BYTES - FRAME_BYTES;
        if record.len() > most.min(MAX_RECORD_BYTES) {
            return Err(too_large(record.len(), most.min(MAX_RECORD_BYTES)));
        }
        let framed = FRAME_BYTES + record.len();
        self.with_room(layout, committed, limit, framed)?.add(record)?;
        self.expected_bytes = self.expected_bytes.saturating_sub(framed);
        Ok(())
    }

    /// The last batch, or a new one if that could not take so many more bytes.
    pub fn with_room(
        &mut self,
        layout: Layout,
        committed: Position,
        limit: u64,
        framed: usize,
    ) -> io::Result<&mut Unwritten> {
        let last = self.all.last().map(|it| (it.at, it.length + FRAME_BYTES));
        let end = last.map_or(committed, |(at, bytes)| at.after(bytes));
        let at = match last {
            Some((at, bytes)) if layout.fits(at, bytes + framed) => at,
            _ if layout.fits(end, BATCH_OVERHEAD_BYTES + framed) => end,
            _ => layout.start_of(layout.segment_of(end) + 1),
        };
        if layout.segment_of(at) >= limit {
            return Err(io::Error::new(ErrorKind::StorageFull, "there is no room in the log"));
        }

        if self.all.last().is_none_or(|last| last.at != at) {
            let room = (layout.segment_bytes - layout.offset_of(at)) as usize;
            let expected =
                (BATCH_OVERHEAD_BYTES + self.expected_bytes).next_multiple_of(PAGE_BYTES);
            let (mut run, mut bytes) = (layout.run_at(at), Vec::with_capacity(expected.min(room)));
            run.write(&mut bytes, &end.0.to_le_bytes())?;
            let length = bytes.len();
            self.all.push(Unwritten { at, records: 0, written_records: 0, run, bytes, length });
        }
        Ok(self.all.last_mut().expect("one was just added"))
    }
}
