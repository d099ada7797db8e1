//! Adding records to a log.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::Shared;
use super::end_mark::Reach;
use super::layout::{BATCH_OVERHEAD_BYTES, Position, segment_kind};
use crate::dir::{File, PAGE_BYTES};
use crate::record::{FRAME_BYTES, MAX_RECORD_BYTES, Run, too_large};

/// The last segment is never written, so that a log which has lost its last ones can tell.
const SPARED_BY_VOTES: u64 = 1;
/// The one before it is kept for votes.
pub(super) const SPARED_BY_SENDS: u64 = 2;

/// The half of a log that commits. Append all that is waiting, and then commit it at one go.
#[derive(Debug)]
pub struct Writer {
    shared: Arc<Shared>,
    /// More than one only if they reach into another segment.
    waiting: Vec<Unwritten>,
    /// A batch that is synced and may yet grow, and where its latest copy is. Nothing waits beside it.
    growing: Option<(Unwritten, Position)>,
    /// The segment that was last written, and its number.
    segment: Option<(u64, Box<dyn File>)>,
}

/// A batch, but for its end.
#[derive(Debug)]
struct Unwritten {
    at: Position,
    run: Run,
    bytes: Vec<u8>,
    records: usize,
}

impl Unwritten {
    fn add(&mut self, record: &[u8]) -> io::Result<()> {
        self.run.write(&mut self.bytes, record).map(|()| self.records += 1)
    }

    fn fits_a_page_with(&self, records: &[impl AsRef<[u8]>]) -> bool {
        let more: usize = records.iter().map(|it| FRAME_BYTES + it.as_ref().len()).sum();
        self.bytes.len() + more + FRAME_BYTES <= PAGE_BYTES
    }
}

impl Writer {
    pub(super) fn new(shared: Arc<Shared>) -> Writer {
        Writer { shared, waiting: Vec::new(), growing: None, segment: None }
    }

    /// Syncs as many of these records as there is room for, as votes, and says how many. Unlike commits,
    /// small calls share a page, so that a busy log grows by little more than its records.
    pub fn sync(&mut self, records: &[impl AsRef<[u8]>]) -> io::Result<usize> {
        if let Some((mut batch, last)) =
            self.growing.take_if(|(it, _)| !records.is_empty() && it.fits_a_page_with(records))
        {
            records.iter().try_for_each(|it| batch.add(it.as_ref()))?;
            let to = if last == batch.at { batch.at.after(PAGE_BYTES) } else { batch.at };
            return self.write_growing(batch, to).map(|()| records.len());
        }
        let mut taken = 0;
        for record in records {
            match self.append_vote(record.as_ref()) {
                Err(error) if error.kind() == ErrorKind::StorageFull => break,
                appended => appended.map(|()| taken += 1)?,
            }
        }
        let may_grow = |it: &mut Unwritten| {
            it.fits_a_page_with(&records[..0]) && self.shared.layout.fits(it.at, 2 * PAGE_BYTES)
        };
        if self.waiting.len() == 1
            && let Some(batch @ Unwritten { at, .. }) = self.waiting.pop_if(may_grow)
        {
            return self.write_growing(batch, at).map(|()| taken);
        }
        self.commit().map(|_| taken)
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

    /// How much can be added before the room for votes is reached.
    pub fn room_bytes(&self) -> u64 {
        self.shared.room_bytes()
    }

    fn append_sparing(&mut self, segments: u64, record: &[u8]) -> io::Result<()> {
        self.shared.check()?;
        self.stop_growing();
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
            self.waiting.push(Unwritten { at, run, bytes, records: 0 });
        }
        self.waiting.last_mut().expect("one was just added").add(record)
    }

    /// Writes and syncs all that has been appended, and returns the log's end. Once this has succeeded,
    /// no power cut undoes it. Once it has failed, so does every later call.
    pub fn commit(&mut self) -> io::Result<Position> {
        self.shared.check()?;
        self.stop_growing();
        for mut batch in std::mem::take(&mut self.waiting) {
            let at = batch.at;
            let end = self.write(&mut batch, at)?;
            self.mark(Reach::to(end))?;
            self.shared.committed.store(end.0, SeqCst);
        }
        let end = self.shared.committed();
        // A checkpoint may begin here, and the batch before is then no longer read.
        self.mark(Reach::to(end)).map(|()| end)
    }

    fn mark(&self, reach: Reach) -> io::Result<()> {
        self.shared.or_fail(|| {
            self.shared.secure()?;
            self.shared.end_mark().set_reach(reach)
        })
    }

    fn write_growing(&mut self, mut batch: Unwritten, to: Position) -> io::Result<()> {
        self.write(&mut batch, to)?;
        self.mark(Reach::within(batch.at, batch.records)).map(|()| self.growing = Some((batch, to)))
    }

    fn stop_growing(&mut self) {
        if let Some((_, latest)) = self.growing.take() {
            self.shared.committed.store(latest.after(PAGE_BYTES).0, SeqCst);
        }
    }

    /// Returns where the copy ends.
    fn write(&mut self, batch: &mut Unwritten, to: Position) -> io::Result<Position> {
        let (Unwritten { run, bytes, .. }, Writer { shared, segment, .. }) = (batch, self);
        let (Shared { files, layout, .. }, unended) = (&**shared, bytes.len());
        run.end(bytes)?;
        bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
        let (number, offset) = (layout.segment_of(to), layout.offset_of(to));
        shared.or_fail(|| {
            shared.secure()?;
            let (_, file) = match segment {
                Some(open) if open.0 == number => open,
                other => {
                    other.insert((number, files.dir.edit(&files.name(&segment_kind(number)))?))
                }
            };
            file.write_at(bytes, offset)?;
            // After a failed sync the kernel's cache may still have the batch. The next process must not find it.
            file.sync().inspect_err(|_| drop(file.write_at(&[0; PAGE_BYTES], offset)))?;
            file.check_name()
        })?;
        let end = to.after(bytes.len());
        bytes.truncate(unended);
        Ok(end)
    }
}
