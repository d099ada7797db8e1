//! Adding records to a log.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::Shared;
use super::batches::{Batches, Unwritten};
use super::end_mark::Reach;
use super::intake::{Backlog, Intake, Slice};
use super::layout::{Position, segment_kind};
use crate::dir::{File, PAGE_BYTES, lock};
use crate::ring::{Lane, Ring};
use crate::ticket::Ticket;

/// The last segment is never written, so that a log which has lost its last ones can tell.
pub(super) const SPARED_BY_VOTES: u64 = 1;
/// The one before it is kept for votes.
pub(super) const SPARED_BY_SENDS: u64 = 2;

/// The half of a log that commits. Append all that is waiting, and then commit it at one go.
#[derive(Debug)]
pub struct Writer {
    shared: Arc<Shared>,
    waiting: Batches,
    /// A batch that is synced and may yet grow, and where its latest copy is. Nothing waits beside it.
    growing: Option<(Unwritten, Position)>,
    /// The segment that was last written, and its number.
    segment: Option<(u64, Box<dyn File>)>,
    /// How many records it has written.
    count: u64,
    /// What its next end mark will name.
    lane: Option<Lane>,
    /// A drain moves the end mark only once it is [settled](Writer::settle), since the ring vouches for its records.
    is_draining: bool,
    /// Where the end mark belongs, if a drain has left it behind.
    unmarked: Option<Reach>,
    drained_mark: Option<Position>,
}

impl Writer {
    pub(super) fn new(shared: Arc<Shared>) -> Writer {
        let (waiting, growing, segment, count, lane, is_draining, unmarked, drained_mark) =
            Default::default();
        Writer {
            shared,
            waiting,
            growing,
            segment,
            count,
            lane,
            is_draining,
            unmarked,
            drained_mark,
        }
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
        self.waiting.expect(records);
        for record in records {
            match self.append_vote(record.as_ref()) {
                Err(error) if error.kind() == ErrorKind::StorageFull => break,
                appended => appended.map(|()| taken += 1)?,
            }
        }
        let may_grow = |it: &mut Unwritten| {
            it.fits_a_page_with(&records[..0]) && self.shared.layout.fits(it.at, 2 * PAGE_BYTES)
        };
        if self.waiting.all.len() == 1
            && let Some(batch @ Unwritten { at, .. }) = self.waiting.all.pop_if(may_grow)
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
        let Shared { layout, segments_end, .. } = &*self.shared;
        let limit = segments_end.load(SeqCst).saturating_sub(segments);
        self.waiting.add(*layout, self.shared.committed(), limit, record)
    }

    /// Writes and syncs all that has been appended, and returns the log's end. Once this has succeeded,
    /// no power cut undoes it. Once it has failed, so does every later call.
    pub fn commit(&mut self) -> io::Result<Position> {
        self.shared.check()?;
        self.stop_growing();
        if self.waiting.all.is_empty()
            && self.reach().is_some_and(|it| it != Reach::to(self.shared.committed()))
        {
            // The copies of a batch that grew end in the same two places, so a mark at its end would not tell an
            // earlier one from the last. An empty batch after it does, if there is room.
            let limit = self.shared.segments_end.load(SeqCst).saturating_sub(SPARED_BY_VOTES);
            _ = self.waiting.with_room(self.shared.layout, self.shared.committed(), limit, 0);
        }
        for mut batch in std::mem::take(&mut self.waiting.all) {
            let at = batch.at;
            let end = self.write(&mut batch, at)?;
            // Without a ring, a tear that is not just past the mark would pass for damage.
            if self.shared.end_mark().ticket().is_none() {
                self.mark(Reach::to(end))?;
            }
            self.shared.committed.store(end.0, SeqCst);
        }
        let end = self.shared.committed();
        // A checkpoint may begin here, and the batch before is then no longer read.
        self.mark(Reach::to(end)).map(|()| end)
    }

    fn reach(&self) -> Option<Reach> {
        self.unmarked.or_else(|| self.shared.end_mark().reach())
    }

    fn mark(&mut self, reach: Reach) -> io::Result<()> {
        self.unmarked = Some(reach);
        if self.is_draining {
            return Ok(());
        }
        self.move_mark()?;
        self.shared.or_fail(|| self.shared.end_mark().sync()).map(|()| self.publish_lane())
    }

    fn move_mark(&mut self) -> io::Result<()> {
        let ticket = self.lane.as_ref().map(|it| Ticket { count: self.count, ..it.ticket });
        self.shared.or_fail(|| {
            self.shared.secure()?;
            let mut mark = self.shared.end_mark();
            let reach = self.unmarked.take().or(mark.reach()).expect("a secured log has a mark");
            mark.advance(reach, ticket)?;
            self.lane.take_if(|_| mark.ticket().is_none());
            Ok(())
        })
    }

    fn publish_lane(&self) {
        lock(&self.shared.backlog).lane.clone_from(&self.lane);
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
        let (Writer { shared, segment, .. }, added) =
            (&mut *self, batch.records - batch.written_records);
        batch.written_records = batch.records;
        let (Shared { files, layout, .. }, bytes) = (&**shared, batch.pages()?);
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
        self.count += added as u64;
        Ok(to.after(bytes.len()))
    }
}

/// Its part in a [ring](crate::ring).
impl Writer {
    /// The part of the log that takes records in for its ring.
    pub fn intake(&self) -> Intake {
        Intake(self.shared.clone())
    }

    /// Like [`Writer::sync`], after all that was taken in. From then on the log is in this ring, or in none.
    /// While it is in one, write to it only so.
    pub fn use_ring(
        &mut self,
        ring: Option<&Arc<Ring>>,
        records: &[impl AsRef<[u8]>],
    ) -> io::Result<usize> {
        while self.drain(u64::MAX)? > 0 {}
        // Before the ticket is issued, so that whoever closes the ring finds this log.
        lock(&self.shared.backlog).is_joining = ring.is_some();
        let kept = self.lane.take().inspect(|it| it.ring.forget(it.ticket.lane));
        self.lane = ring.filter(|it| !it.is_closed()).and_then(|ring| {
            kept.filter(|it| Arc::ptr_eq(&it.ring, ring))
                .or_else(|| Some(Lane { ring: ring.clone(), ticket: ring.issue_ticket()? }))
        });
        let synced = self.sync(records)?;
        let mut backlog = lock(&self.shared.backlog);
        (backlog.count, backlog.is_joining) = (self.count, false);
        Ok(synced)
    }

    /// Writes and syncs the first of what was taken in. Returns whether there was any.
    pub fn drain_slice(&mut self) -> io::Result<bool> {
        self.drain_some().map(|bytes| bytes > 0)
    }

    /// Half of what waits, so that a disk which falls behind with small writes gets larger ones.
    fn drain_some(&mut self) -> io::Result<u64> {
        self.drain(Backlog::SLICE.max(self.shared.charged_bytes() / 2))
    }

    /// Returns what those records had been charged.
    fn drain(&mut self, most_bytes: u64) -> io::Result<u64> {
        self.shared.check()?;
        let slice = lock(&self.shared.backlog).take_slice(self.shared.layout, most_bytes);
        let Slice { records, is_marked, charged_bytes } = slice;
        if charged_bytes == 0 {
            return Ok(0);
        }
        self.is_draining = true;
        let synced = self.sync(&records);
        self.is_draining = false;
        self.shared.or_fail(|| match synced? < records.len() {
            true => {
                Err(io::Error::new(ErrorKind::StorageFull, "there is no room to drain the ring"))
            }
            false => Ok(()),
        })?;
        if is_marked {
            self.drained_mark = Some(self.commit()?);
        }
        lock(&self.shared.backlog).charged_bytes -= charged_bytes;
        Ok(charged_bytes)
    }

    /// Drains all that was taken in before the call.
    pub fn drain_all(&mut self) -> io::Result<()> {
        let mut left = lock(&self.shared.backlog).charged_bytes;
        while left > 0 {
            left = left.saturating_sub(self.drain_some()?);
        }
        Ok(())
    }

    /// Drains up to the latest mark that was taken in, and returns that, unless it has been returned before.
    pub fn take_mark(&mut self) -> io::Result<Option<Position>> {
        while lock(&self.shared.backlog).has_a_mark() {
            self.drain_slice()?;
        }
        self.shared.check().map(|()| self.drained_mark.take())
    }

    /// Drains, and moves the end mark, but leaves the directory's sync to [`Ring::free`]. It leaves a ring that is closed.
    pub fn settle(&mut self) -> io::Result<()> {
        let Some(Lane { ring, .. }) = &self.lane else { return self.check_lane() };
        // Before the drain, so that nothing can be taken in after it.
        let leaves = ring.is_closed();
        self.drain_all()?;
        self.shared.check()?;
        self.lane.take_if(|_| leaves);
        if leaves || self.unmarked.is_some() {
            self.move_mark().map(|()| self.publish_lane())?;
        }
        Ok(())
    }

    /// A log that failed as it left a ring may still name it.
    fn check_lane(&self) -> io::Result<()> {
        if lock(&self.shared.backlog).lane.is_some() { self.shared.check() } else { Ok(()) }
    }

    fn rings(&self) -> impl Iterator<Item = Arc<Ring>> + use<> {
        let lanes = [self.lane.clone(), lock(&self.shared.backlog).lane.clone()];
        lanes.into_iter().flatten().map(|it| it.ring)
    }

    /// Call it before the log is opened again. It closes any ring that the log is still in, since that will be read.
    pub fn close(self) {
        self.rings().for_each(|it| it.close_and_wait());
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.rings().for_each(|it| it.close());
    }
}
