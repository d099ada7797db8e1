//! Adding records to a log.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::Shared;
use super::layout::{BATCH_OVERHEAD_BYTES, Position, segment_kind};
use crate::dir::{File, PAGE_BYTES};
use crate::record::{FRAME_BYTES, MAX_RECORD_BYTES, Run, too_large};

/// The last segment is never written, so that a log which has lost its last ones can tell.
const SPARED_BY_VOTES: u64 = 1;
/// The one before it is kept for votes.
pub(super) const SPARED_BY_SENDS: u64 = 2;

/// The half of a log that commits. Append all that is waiting, and then commit it with one sync.
#[derive(Debug)]
pub struct Writer {
    shared: Arc<Shared>,
    /// More than one only if they reach into another segment.
    waiting: Vec<Unwritten>,
    /// The segment that was last written, and its number.
    segment: Option<(u64, Box<dyn File>)>,
}

/// A batch, but for its end.
#[derive(Debug)]
struct Unwritten {
    at: Position,
    run: Run,
    bytes: Vec<u8>,
}

impl Writer {
    pub(super) fn new(shared: Arc<Shared>) -> Writer {
        Writer { shared, waiting: Vec::new(), segment: None }
    }

    /// Adds a record to the next commit. It does not touch the disk.
    ///
    /// It is refused with [`ErrorKind::StorageFull`] unless there will still be [room](super::Room) for a
    /// checkpoint, and a segment for votes. A refusal changes nothing.
    pub fn append(&mut self, record: &[u8]) -> io::Result<()> {
        if !self.shared.has_room_for_checkpoint.load(SeqCst) {
            return Err(io::Error::new(
                ErrorKind::StorageFull,
                "there is no room for a checkpoint",
            ));
        }
        self.append_sparing(SPARED_BY_SENDS, record)
    }

    /// Like [`Writer::append`], for a record without which a group on full disks could not change its view.
    pub fn append_vote(&mut self, record: &[u8]) -> io::Result<()> {
        self.append_sparing(SPARED_BY_VOTES, record)
    }

    fn append_sparing(&mut self, segments: u64, record: &[u8]) -> io::Result<()> {
        self.shared.check()?;
        let (layout, framed) = (self.shared.layout, FRAME_BYTES + record.len());
        let limit = layout.segment_bytes as usize - BATCH_OVERHEAD_BYTES - FRAME_BYTES;
        if record.len() > limit.min(MAX_RECORD_BYTES) {
            return Err(too_large(record.len(), limit.min(MAX_RECORD_BYTES)));
        }

        let last = self.waiting.last().map(|it| (it.at, it.bytes.len() + FRAME_BYTES));
        let end = last.map_or(self.shared.committed(), |(at, bytes)| at.after(bytes));
        let at = match last {
            Some((at, bytes)) if layout.fits(at, bytes + framed) => at,
            _ if layout.fits(end, BATCH_OVERHEAD_BYTES + framed) => end,
            _ => layout.start_of(layout.segment_of(end) + 1),
        };
        if layout.segment_of(at) + segments >= self.shared.segments_end.load(SeqCst) {
            return Err(io::Error::new(ErrorKind::StorageFull, "there is no room in the log"));
        }

        if self.waiting.last().is_none_or(|last| last.at != at) {
            let (mut run, mut bytes) = (layout.run_at(at), Vec::with_capacity(PAGE_BYTES));
            run.write(&mut bytes, &end.0.to_le_bytes())?;
            self.waiting.push(Unwritten { at, run, bytes });
        }
        let Unwritten { run, bytes, .. } = self.waiting.last_mut().expect("one was just added");
        run.write(bytes, record)
    }

    /// Writes and syncs all that has been appended, and returns the log's end. Once this has succeeded,
    /// no power cut undoes it. Once it has failed, so does every later call.
    pub fn commit(&mut self) -> io::Result<Position> {
        let (shared, waiting) = (self.shared.clone(), std::mem::take(&mut self.waiting));
        shared.or_fail(|| waiting.into_iter().try_for_each(|batch| self.write(batch)))?;
        Ok(shared.committed())
    }

    fn write(&mut self, Unwritten { at, run, mut bytes }: Unwritten) -> io::Result<()> {
        let Shared { files, layout, committed, .. } = &*self.shared;
        run.end(&mut bytes)?;
        bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
        let (number, offset) = (layout.segment_of(at), layout.offset_of(at));
        let (_, file) = match &mut self.segment {
            Some(open) if open.0 == number => open,
            other => other.insert((number, files.dir.edit(&files.name(&segment_kind(number)))?)),
        };
        file.write_at(&bytes, offset)?;
        // After a failed sync the kernel's cache may still have the batch. The next process must not find it.
        file.sync().inspect_err(|_| drop(file.write_at(&[0; PAGE_BYTES], offset)))?;
        committed.store(at.after(bytes.len()).0, SeqCst);
        Ok(())
    }
}
