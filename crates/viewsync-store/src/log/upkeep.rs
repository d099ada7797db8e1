//! The slow work of a log: segments, checkpoints, and the room for both.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use super::doubt;
use super::layout::{self, CHECKPOINT, DRAFT, Layout, Position, Start, segment_kind};
use super::writer::SPARED_BY_SENDS;
use super::{Replay, Shared};
use crate::copies;
use crate::dir::{File, is_full};
use crate::files::Files;
use crate::record_file::{Draft, Records};

const FREED_AT_ONCE_BYTES: u64 = 8 << 20;
/// New segments are made so many times as fast as the log uses them, with up to so many filled side by side.
const FILLS_AHEAD: u64 = 4;
pub(super) const MOST_FILLED_AT_ONCE: u64 = 8;

/// What a log should have taken on the disk before it needs it.
#[derive(Debug, Clone, Copy)]
pub struct Room {
    /// The most that the next checkpoint may take. A larger one fails only if the disk is full.
    pub checkpoint_bytes: u64,
    /// What may be appended before room is next made. A commit takes a multiple of 4 KiB.
    pub log_bytes: u64,
}

/// The half of a log that does not hold up commits.
#[derive(Debug)]
pub struct Upkeep {
    pub(super) shared: Arc<Shared>,
    start: Start,
    /// Those before the start's are spare.
    segments: BTreeSet<u64>,
    checkpoint: Option<(Start, Draft)>,
    pub(super) is_outdated: bool,
}

impl Upkeep {
    pub(super) fn new(shared: Arc<Shared>, start: Start, segments: BTreeSet<u64>) -> Upkeep {
        Upkeep { shared, start, segments, checkpoint: None, is_outdated: false }
    }

    /// Whether the log may lack records whose commit succeeded. That lasts until the next checkpoint.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    /// The checkpoint's records, and the batches that have been committed from its position on.
    /// Read them before finishing another checkpoint.
    pub fn read(&self) -> io::Result<(Records, Replay)> {
        self.shared.secure()?;
        let (files, committed) = (&self.shared.files, self.shared.committed());
        // A batch that is still growing begins there.
        let limit = committed.after(1);
        Ok((Start::read(files)?.1, Replay::new(files, Start { committed, ..self.start }, limit)))
    }

    /// The size of the checkpoint's file.
    pub fn checkpoint_bytes(&self) -> io::Result<u64> {
        self.shared.files.dir.open(&self.shared.files.name(CHECKPOINT))?.size()
    }

    /// How much of the log a start would have to replay, which says when a checkpoint is due.
    pub fn replay_bytes(&self) -> u64 {
        self.shared.committed().0 - self.start.from.0
    }

    /// As [`Writer::room_bytes`](super::Writer::room_bytes).
    pub fn room_bytes(&self) -> u64 {
        self.shared.room_bytes()
    }

    /// What all of the log's files take, with the room that is reserved.
    pub fn disk_bytes(&self) -> u64 {
        let segments = self.segments.len() as u64 * self.shared.layout.segment_bytes;
        self.size_of(CHECKPOINT) + self.reserved_bytes() + segments
    }

    /// The room in the segments that the log has finished with. It can use those again without filling them.
    pub fn spare_bytes(&self) -> u64 {
        let layout = self.shared.layout;
        let spares = self.segments.range(..layout.segment_of(self.start.from)).count();
        spares as u64 * layout.segment_bytes
    }

    /// The room that has been taken for the next checkpoint.
    pub fn reserved_bytes(&self) -> u64 {
        self.size_of(DRAFT)
    }

    fn size_of(&self, kind: &str) -> u64 {
        let files = &self.shared.files;
        files.dir.open(&files.name(kind)).and_then(|it| it.size()).unwrap_or(0)
    }

    /// Whether a step has failed after which the log must be opened afresh.
    pub fn has_failed(&self) -> bool {
        self.shared.check().is_err()
    }

    /// Fails the log if a start would no longer find its checkpoint, its end mark or one of its segments.
    pub fn check_files(&self) -> io::Result<()> {
        let found = BTreeSet::from_iter(self.shared.files.kinds()?);
        let first = self.shared.layout.segment_of(self.start.from);
        let segments = (first..self.shared.segments_end.load(SeqCst)).map(segment_kind);
        let missing = segments.chain([CHECKPOINT.to_owned()]).find(|it| !found.contains(it));
        // A commit that is moving the mark will find out by itself.
        let mark = self.shared.end_mark.try_lock().map_or(Ok(None), |it| it.missing_kind())?;
        match missing.or(mark) {
            None => Ok(()),
            Some(kind) => self.shared.or_fail(|| {
                Err(io::Error::other(format!("{} has gone", self.shared.files.name(&kind))))
            }),
        }
    }

    /// Takes the room that commits may need on a full disk, if it can at present. Call it from time to time.
    pub fn take_ballast(&self) {
        _ = self.shared.end_mark().take_ballast(self.shared.layout.segment_bytes);
    }

    /// Takes room on the disk. Call it first, after each checkpoint, and as the log grows.
    /// After [`ErrorKind::StorageFull`], a checkpoint or a later call may cure that.
    pub fn make_room(&mut self, room: Room) -> io::Result<()> {
        self.shared.check()?;
        self.shared.secure()?;
        let reserved = self.reserve(room.checkpoint_bytes).or_else(|_| {
            self.remove_spares(u64::MAX)?;
            self.reserve(room.checkpoint_bytes)
        });
        self.shared.has_room_for_checkpoint.store(reserved.is_ok(), SeqCst);
        reserved?;

        let bytes = self.shared.charged_end().saturating_add(room.log_bytes);
        let wanted = bytes.div_ceil(self.shared.layout.segment_bytes) + SPARED_BY_SENDS;
        let had = self.shared.segments_end.load(SeqCst);
        let mut end = had;
        let added = self.add_segments(&mut end, wanted);
        if end > had {
            self.shared.or_fail(|| self.shared.files.dir.sync())?;
            self.shared.segments_end.store(end, SeqCst);
        }
        added
    }

    /// Makes room for records that cannot be refused any more, if need be out of that for the next checkpoint.
    pub fn make_urgent_room(&mut self, log_bytes: u64) -> io::Result<()> {
        let room = Room { checkpoint_bytes: 0, log_bytes };
        match self.make_room(room) {
            Err(error) if is_full(&error) && self.checkpoint.is_none() => self.shared.secure()?,
            made => return made,
        }
        let needed = log_bytes + SPARED_BY_SENDS * self.shared.layout.segment_bytes;
        let mut reserve = layout::draft(&self.shared.files)?;
        reserve.truncate(reserve.size()?.saturating_sub(needed))?;
        self.make_room(room)
    }

    /// Deletes some of the spare segments, if they take more than this. Returns whether it is worth calling again.
    pub fn trim_spares(&mut self, most_bytes: u64) -> io::Result<bool> {
        let segment_bytes = self.shared.layout.segment_bytes;
        let extra =
            (self.spare_bytes() / segment_bytes).saturating_sub(most_bytes.div_ceil(segment_bytes));
        let at_once = FREED_AT_ONCE_BYTES.div_ceil(segment_bytes);
        self.remove_spares(extra.min(at_once)).map(|()| extra > at_once)
    }

    /// Begins a checkpoint, in place of any that is unfinished. It will stand for all that came before `from`.
    pub fn begin_checkpoint(&mut self, from: Position) -> io::Result<()> {
        self.shared.check()?;
        let committed = self.shared.committed();
        if !(self.start.from..=committed).contains(&from) {
            return Err(io::Error::new(ErrorKind::InvalidInput, "the log has no such position"));
        }
        self.shared.secure()?;
        self.cancel_checkpoint();
        let start = Start { from, committed, ..self.start };
        self.checkpoint = Some((
            start,
            start.begin_checkpoint(layout::draft(&self.shared.files)?, &self.shared.files)?,
        ));
        Ok(())
    }

    /// Adds a record to the checkpoint. An error cancels it.
    pub fn add_to_checkpoint(&mut self, record: &[u8]) -> io::Result<()> {
        let (start, mut draft) = self.take_checkpoint()?;
        draft.append(record)?;
        self.checkpoint = Some((start, draft));
        Ok(())
    }

    /// Has the unfinished checkpoint synced at least this often, so that commits wait behind no more of it.
    pub fn sync_checkpoint_every(&mut self, bytes: u64) {
        self.checkpoint.iter_mut().for_each(|(_, draft)| draft.sync_every(bytes));
    }

    /// Drops any unfinished checkpoint.
    pub fn cancel_checkpoint(&mut self) {
        self.checkpoint = None;
    }

    /// Puts the checkpoint in place of the last, and frees the segments that it stands for.
    /// Once this has succeeded, no power cut undoes it.
    pub fn finish_checkpoint(&mut self) -> io::Result<()> {
        let (start, draft) = self.take_checkpoint()?;
        // They have not been needed since the last checkpoint.
        self.remove_spares(u64::MAX)?;
        let (files, bytes) = (&self.shared.files, draft.written_bytes());
        let old = files.dir.edit(&files.name(CHECKPOINT)).ok();
        // The next is written over the old one. In room that is only allocated, each sync has metadata to write too.
        let is_kept = match old.as_ref().is_some_and(|it| !it.has_missed_keep_in_place()) {
            true => draft.exchange_with(CHECKPOINT)?,
            false => draft.finish_as(CHECKPOINT).map(|()| false)?,
        };
        self.shared.or_fail(|| self.shared.files.dir.sync())?;
        self.start = start;
        // After a failure, closing it frees the rest, or else the next checkpoint does.
        let _ = old.map(|file| free_by_steps(file, if is_kept { bytes } else { 0 }));
        if self.is_outdated {
            self.shared.or_fail(|| {
                doubt::dispel(&self.shared.files, self.shared.layout)?;
                self.shared.end_mark().set_outdated(false)
            })?;
            self.is_outdated = false;
        }
        Ok(())
    }

    fn take_checkpoint(&mut self) -> io::Result<(Start, Draft)> {
        self.shared.check()?;
        self.checkpoint.take().ok_or_else(|| io::Error::other("no checkpoint is being written"))
    }

    fn reserve(&self, bytes: u64) -> io::Result<()> {
        let mut file = layout::draft(&self.shared.files)?;
        let size = file.size()?;
        if size >= bytes {
            return Ok(());
        }
        // A failure may have taken all the room that there was, and others need that.
        file.allocate(bytes).inspect_err(|_| drop(file.truncate(size)))
    }

    fn take_spare(&mut self) -> Option<String> {
        let first_in_use = self.shared.layout.segment_of(self.start.from);
        self.segments.first().filter(|&&number| number < first_in_use)?;
        self.segments.pop_first().map(segment_kind)
    }

    fn remove_spares(&mut self, most: u64) -> io::Result<()> {
        for _ in 0..most {
            let Some(kind) = self.take_spare() else { break };
            self.shared.files.dir.remove(&self.shared.files.name(&kind))?;
        }
        Ok(())
    }

    /// Adds segments from `end`, which it moves on, up to `wanted`.
    ///
    /// Commits wait behind each one that is filled, so that is done one at a time. But a fill takes several requests
    /// in series, so on a slow disk a busy log would outrun that. Then as many go together as it has lately needed.
    fn add_segments(&mut self, end: &mut u64, wanted: u64) -> io::Result<()> {
        let mut together = 1;
        while *end < wanted {
            let before = self.shared.charged_end();
            let kinds = match self.take_fit_spare()? {
                Some(spare) => vec![Ok(spare)],
                None => fill_segments(&self.shared, together.min(wanted - *end)),
            };
            let Shared { files, layout, .. } = &*self.shared;
            let (filled, failed): (Vec<_>, Vec<_>) = kinds.into_iter().partition(Result::is_ok);
            for kind in filled.into_iter().chain(failed) {
                let (old, new) = (files.name(&kind?), files.name(&segment_kind(*end)));
                self.shared.or_fail(|| files.dir.rename(&old, &new))?;
                self.segments.insert(*end);
                *end += 1;
            }
            let used_bytes = self.shared.charged_end().saturating_sub(before);
            together =
                (FILLS_AHEAD * used_bytes / layout.segment_bytes).clamp(1, MOST_FILLED_AT_ONCE);
        }
        Ok(())
    }

    /// A start does not check the spares.
    fn take_fit_spare(&mut self) -> io::Result<Option<String>> {
        let (spare, Shared { files, layout, .. }) = (self.take_spare(), &*self.shared);
        match spare {
            Some(it) if !prepare_segment(files, &it, *layout)? => {
                files.dir.remove(&files.name(&it)).map(|()| None)
            }
            fit => Ok(fit),
        }
    }
}

/// Returns their kinds. One for which there is no thread is left out.
fn fill_segments(Shared { files, layout, .. }: &Shared, count: u64) -> Vec<io::Result<String>> {
    let fill = |index| {
        let kind = layout::new_segment_kind(index);
        fill_segment(files, &kind, *layout).map(|()| kind)
    };
    thread::scope(|scope| {
        let spawn = |index| thread::Builder::new().spawn_scoped(scope, move || fill(index)).ok();
        let others = Vec::from_iter((1..count).filter_map(spawn));
        let others = others.into_iter().map(|it| it.join().expect("a fill does not panic"));
        [fill(0)].into_iter().chain(others).collect()
    })
}

/// Stamps a segment that an earlier build has made. Returns whether it is fit for use.
pub(super) fn prepare_segment(files: &Files, kind: &str, layout: Layout) -> io::Result<bool> {
    let mut file = files.dir.edit(&files.name(kind))?;
    let size = file.size()?;
    if size == layout.segment_bytes {
        // On a full disk it must serve without one.
        _ = copies::stamp(&mut *file, size);
    }
    Ok(size >= layout.segment_bytes && !file.has_missed_keep_in_place())
}

/// To free a gibibyte at once holds up every sync on that disk.
fn free_by_steps(mut file: Box<dyn File>, kept_bytes: u64) -> io::Result<()> {
    let extra_bytes = file.size()?.saturating_sub(kept_bytes);
    (0..extra_bytes.div_ceil(FREED_AT_ONCE_BYTES)).rev().try_for_each(|left| {
        file.truncate(kept_bytes + left * FREED_AT_ONCE_BYTES)?;
        if left > 0 { file.sync() } else { Ok(()) }
    })
}

/// Zeros are written, and not just allocated, or each commit would have the file's metadata to sync too.
pub(super) fn fill_segment(files: &Files, kind: &str, layout: Layout) -> io::Result<()> {
    let name = files.name(kind);
    let mut file = files.dir.create(&name)?;
    file.keep_in_place();
    let filled = file
        .write_at(&vec![0; layout.segment_bytes as usize], 0)
        .and_then(|()| copies::stamp(&mut *file, layout.segment_bytes))
        .and_then(|()| file.sync());
    filled.inspect_err(|_| drop(files.dir.remove(&name)))
}
