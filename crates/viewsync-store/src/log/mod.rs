//! A group's log: a checkpoint, and the records that have been committed since.
//!
//! | file | what it is |
//! | --- | --- |
//! | `GROUP.checkpoint` | a file of records, like a saved one. It says where in the log to go on |
//! | `GROUP.checkpointing` | the room for the next checkpoint, and then its draft |
//! | `GROUP.log-N` | a segment. All have one size, and are written over, since that halves the time of a sync |
//! | `GROUP.log-new…` | segments that are being filled with zeros |
//! | `GROUP.end-…` | the end mark, which says how far the log is synced, and whether it is outdated |
//! | `GROUP.spare-name-…` | empty. It keeps a place in the directory for the mark's next name |
//! | `GROUP.outdated` | says that the log must count as a copy |
//! | `GROUP.void` | says that the others mean nothing, while they are made or deleted |
//!
//! An open log has two halves, for two threads: a [`Writer`], whose commits answers wait for, and an
//! [`Upkeep`], which does all that is slow. Its [`Intake`] commits through a [ring](crate::ring) instead.

mod batches;
mod doubt;
mod end_mark;
mod inherited;
mod intake;
mod last_batch;
mod layout;
mod replay;
mod upkeep;
mod writer;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub use intake::Intake;
pub use layout::Position;
pub use replay::{Batch, Replay};
pub use upkeep::{Room, Upkeep};
pub use writer::Writer;

use crate::copies::OUTDATED;
use crate::dir::{Dir, lock};
use crate::files::Files;
use crate::record::{damage, is_damage};
use crate::record_file::Records;
use crate::ring::{Rings, Undrained};
use crate::ticket::Ticket;
use batches::Batches;
use end_mark::{EndMark, Reach, SPARE_NAME, is_end_mark};
use inherited::Inherited;
use intake::Backlog;
use last_batch::LastBatch;
use layout::{CHECKPOINT, DRAFT, Layout, NEW_SEGMENT, Start, VOID, segment_number};

/// A group's log, which need not exist. Call nothing here while it is open.
#[derive(Debug, Clone)]
pub struct Log(Files, Rings);

/// What [`Log::open`] found.
#[derive(Debug)]
pub enum Opened {
    /// There is no log.
    Nothing,
    /// It has every record whose commit succeeded, and perhaps the first of those that came next, unless
    /// it is [outdated](Upkeep::is_outdated).
    Whole(Box<(Writer, Upkeep)>),
    /// It was damaged, so its files have been set aside, and now there is none.
    Damaged {
        /// What is wrong with it.
        why: String,
        /// The files' new names.
        kept_as: Vec<String>,
    },
}

/// The records that follow a checkpoint.
pub type Appended<'a> = &'a mut dyn Iterator<Item = Vec<u8>>;

/// What comes after the last batch that a log has.
struct Sequel {
    /// From its ring.
    records: Vec<Vec<u8>>,
    /// The batches that those make.
    pages: VecDeque<(Position, Vec<u8>)>,
    may_lack_a_commit: bool,
}

/// What the two halves know of each other.
#[derive(Debug)]
struct Shared {
    files: Files,
    layout: Layout,
    /// The [`Position`] up to which it is synced.
    committed: AtomicU64,
    /// The segments before this one are whole, and their names are synced.
    segments_end: AtomicU64,
    has_room_for_checkpoint: AtomicBool,
    has_failed: AtomicBool,
    inherited: Mutex<Option<Inherited>>,
    end_mark: Mutex<EndMark>,
    /// Never held while the disk works.
    backlog: Mutex<Backlog>,
}

impl Shared {
    fn end_mark(&self) -> MutexGuard<'_, EndMark> {
        self.end_mark.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Call it before records are handed out, and before anything is written.
    fn secure(&self) -> io::Result<()> {
        let mut inherited = self.inherited.lock().unwrap_or_else(PoisonError::into_inner);
        inherited
            .iter_mut()
            .try_for_each(|it| it.secure(&self.files, &mut self.end_mark()))
            .map(|()| *inherited = None)
    }

    /// For a step after whose failure nobody knows what the disk holds. No such step is ever tried again.
    fn or_fail<T>(&self, step: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.check()?;
        step().inspect_err(|_| self.has_failed.store(true, SeqCst))
    }

    fn check(&self) -> io::Result<()> {
        if self.has_failed.load(SeqCst) {
            return Err(io::Error::other("an earlier write to the log failed"));
        }
        Ok(())
    }

    fn committed(&self) -> Position {
        Position(self.committed.load(SeqCst))
    }

    fn room_bytes(&self) -> u64 {
        self.unwritten_bytes().saturating_sub(self.charged_bytes())
    }

    /// The room that is owed to records which wait to be drained.
    fn charged_bytes(&self) -> u64 {
        lock(&self.backlog).charged_bytes
    }

    /// Where the log may end once all that waits has been drained.
    fn charged_end(&self) -> u64 {
        self.committed().0 + self.charged_bytes()
    }

    fn unwritten_bytes(&self) -> u64 {
        let usable = self.segments_end.load(SeqCst).saturating_sub(writer::SPARED_BY_SENDS);
        self.layout.start_of(usable).0.saturating_sub(self.committed().0)
    }
}

impl Log {
    /// It does not touch the disk.
    pub fn new(dir: Arc<dyn Dir>, group: &str) -> Log {
        Log(Files::new(dir.clone(), group), Rings::new(dir))
    }

    /// Lets the logs of one directory share the reading of a ring.
    pub fn with_rings(self, rings: Rings) -> Log {
        Log(self.0, rings)
    }

    /// The groups that have any file of a log in a directory.
    pub fn groups(dir: &dyn Dir) -> io::Result<BTreeSet<String>> {
        let groups = Files::groups(dir, |kind| kind == VOID || is_ours(kind))?;
        Ok(groups.into_iter().filter(|it| !Rings::owns(it)).collect())
    }

    /// Whether this is among [those](Log::groups).
    pub fn has_files(&self) -> io::Result<bool> {
        Ok(self.0.kinds()?.iter().any(|kind| kind == VOID || is_ours(kind)))
    }

    /// Makes a log with an empty checkpoint, in place of any other. It has no [room](Upkeep::make_room) yet.
    ///
    /// The salt must be random, so that no user's bytes can pass for a batch. A segment's size is rounded
    /// up to 4 KiB, and a record must be 32 bytes smaller.
    pub fn create(&self, salt: u64, segment_bytes: u32) -> io::Result<(Writer, Upkeep)> {
        let start = Start::of_new_log(Layout::new(salt, segment_bytes));
        let mark = self.replace(|| {
            upkeep::fill_segment(&self.0, NEW_SEGMENT, start.layout)?;
            self.0.dir.rename(&self.0.name(NEW_SEGMENT), &self.0.name(&layout::segment_kind(0)))?;
            start
                .begin_checkpoint(self.0.dir.create(&self.0.name(DRAFT))?, &self.0)?
                .finish_as(CHECKPOINT)?;
            let mut mark = EndMark::find(&self.0, start.layout)?;
            mark.set_reach(Reach::to(start.from)).map(|()| mark)
        })?;
        self.halves(start, start.from, mark, None)
    }

    /// Deletes the log, if there is one. Once this has succeeded, no power cut undoes it.
    pub fn delete(&self) -> io::Result<()> {
        self.replace(|| self.0.dir.sync())
    }

    /// Keeps the log, if there is one, under names that nothing reads or deletes. Returns those.
    pub fn set_aside(&self) -> io::Result<Vec<String>> {
        // The checkpoint sorts first, so a log that is half set aside is still damaged.
        let kinds = self.0.kinds()?;
        kinds
            .iter()
            .filter(|it| holds_records(it) || is_end_mark(it))
            .map(|it| self.0.set_aside(it))
            .collect()
    }

    /// Reads and checks the whole log. A torn last batch is dropped.
    ///
    /// After an error the server must not go on as if it had no log, which may be readable at the next start.
    pub fn open(&self) -> io::Result<Opened> {
        self.open_scanning(|checkpoint, _| checkpoint.verify())
    }

    /// Likewise, but lets `scan` read the checkpoint, and the later records as they are checked. What it has seen
    /// counts only if the log turns out to be whole.
    ///
    /// The checkpoint is checked only as far as `scan` reads it. Damage beyond that is an error of [`Upkeep::read`].
    pub fn open_scanning(
        &self,
        scan: impl FnOnce(Records, Appended) -> io::Result<()>,
    ) -> io::Result<Opened> {
        self.open_with(true, scan)
    }

    /// Takes a log of 0.2.0, which has no end mark, for the original, and gives it one. It is outdated all the same if
    /// its last batch cannot be read, since that may have been committed. It opens any other log as usual.
    pub fn migrate(&self) -> io::Result<Opened> {
        let opened = self.open_with(false, |checkpoint, _| checkpoint.verify())?;
        if let Opened::Whole(halves) = &opened {
            halves.1.shared.secure()?;
        }
        Ok(opened)
    }

    fn open_with(
        &self,
        needs_end_mark: bool,
        scan: impl FnOnce(Records, Appended) -> io::Result<()>,
    ) -> io::Result<Opened> {
        // The last process may have been killed between a rename and its sync.
        self.0.dir.sync()?;
        if self.0.has(VOID)? {
            self.delete()?;
        }
        if !self.0.kinds()?.iter().any(|it| holds_records(it)) {
            return Ok(Opened::Nothing);
        }
        match self.verify(scan) {
            Ok((start, replay, mark, sequel)) => {
                let (end, marked) = (replay.end(), replay.mark_at_end());
                let lacks_end_mark =
                    mark.reach().is_none() && (needs_end_mark || doubt::has_a_stamp(&self.0)?);
                let is_outdated = lacks_end_mark
                    || mark.is_outdated()
                    || sequel.may_lack_a_commit
                    || doubt::is_outdated(&self.0)?;
                let last_batch = (end > start.committed && marked.is_none())
                    .then(|| LastBatch::read(&self.0, start.layout, replay.last_copy(), end))
                    .transpose()?;
                let drained_end = sequel.pages.back().map(|(at, pages)| at.after(pages.len()));
                let end = drained_end.unwrap_or(end);
                let reach = marked.filter(|_| drained_end.is_none()).unwrap_or(Reach::to(end));
                let undrained = sequel.pages;
                let inherited = Inherited { start, is_outdated, reach, last_batch, undrained };
                let (writer, mut upkeep) = self.halves(start, end, mark, Some(inherited))?;
                upkeep.is_outdated = is_outdated;
                Ok(Opened::Whole(Box::new((writer, upkeep))))
            }
            Err(error) if is_damage(&error) => {
                Ok(Opened::Damaged { why: error.to_string(), kept_as: self.set_aside()? })
            }
            Err(error) => Err(error),
        }
    }

    /// Returns where the log starts, a replay that has reached its end, its end mark, and what follows from a ring.
    fn verify(
        &self,
        scan: impl FnOnce(Records, Appended) -> io::Result<()>,
    ) -> io::Result<(Start, Replay, EndMark, Sequel)> {
        if !self.0.has(CHECKPOINT)? {
            return Err(damage("its checkpoint is missing"));
        }
        let (start, checkpoint) = Start::read(&self.0)?;
        LastBatch::mend(&self.0, start.layout)?;
        let segments_end = layout::first_gap(&layout::segments(&self.0)?, start);
        let mark = EndMark::find(&self.0, start.layout)?;
        let mut replay = Replay::new(&self.0, start, start.layout.start_of(segments_end))
            .expecting(mark.reach());
        let mut sequel = None;
        let mut batches = std::iter::from_fn(|| match sequel.is_none().then(|| replay.next())? {
            Some(Ok(batch)) => Some(batch.records),
            last => {
                let ended = last.transpose();
                let found =
                    ended.and_then(|_| self.sequel(&replay, &mark, start.layout, segments_end));
                sequel.insert(found).as_mut().ok().map(|it| std::mem::take(&mut it.records))
            }
        });
        scan(checkpoint, &mut batches.by_ref().flatten())?;
        batches.for_each(drop);
        let sequel = sequel.expect("the replay has ended")?;
        let end = replay.end();
        // No segment is written until the next exists, so the loss of the last ones shows.
        if *start.layout.segments_around(end).end() >= segments_end {
            return Err(damage("its end is missing"));
        }
        Ok((start, replay, mark, sequel))
    }

    /// Call it once the replay has ended. While the log is in a ring, that has all that was committed past the end
    /// mark, so a drain that was torn does no harm.
    fn sequel(
        &self,
        replay: &Replay,
        mark: &EndMark,
        layout: Layout,
        segments_end: u64,
    ) -> io::Result<Sequel> {
        let Undrained { records, mut may_lack_a_commit } =
            match (mark.ticket(), replay.records_past_mark()) {
                (Some(it), Some(past)) => {
                    self.1.undrained(Ticket { count: it.count + past, ..it })?
                }
                (ticket, _) => Undrained {
                    records: Vec::new(),
                    may_lack_a_commit: ticket.is_some() || replay.may_lack_a_commit(),
                },
            };
        let (mut batches, limit) =
            (Batches::default(), segments_end.saturating_sub(writer::SPARED_BY_VOTES));
        let fitting =
            records.iter().take_while(|it| batches.add(layout, replay.end(), limit, it).is_ok());
        let fitting = Vec::from_iter(fitting.map(|it| it.to_vec()));
        may_lack_a_commit |= fitting.len() < records.len();
        let pages = batches.all.iter_mut().map(|it| Ok((it.at, it.pages()?.to_vec())));
        Ok(Sequel { records: fitting, pages: pages.collect::<io::Result<_>>()?, may_lack_a_commit })
    }

    fn halves(
        &self,
        start: Start,
        end: Position,
        end_mark: EndMark,
        inherited: Option<Inherited>,
    ) -> io::Result<(Writer, Upkeep)> {
        let segments = layout::segments(&self.0)?;
        let shared = Arc::new(Shared {
            files: self.0.clone(),
            layout: start.layout,
            committed: end.0.into(),
            segments_end: layout::first_gap(&segments, start).into(),
            has_room_for_checkpoint: false.into(),
            has_failed: false.into(),
            inherited: inherited.into(),
            end_mark: end_mark.into(),
            backlog: Mutex::default(),
        });
        // The first use of the log reports a failure, if that lasts.
        _ = shared.secure();
        Ok((Writer::new(shared.clone()), Upkeep::new(shared, start, segments)))
    }

    /// Removes every file of the log, and makes others. A power cut on the way leaves the old log, or none.
    /// `make` must end by syncing the directory.
    fn replace<T>(&self, make: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let Log(files @ Files { dir, .. }, _) = self;
        // On a full XFS disk, not even an empty file can be made.
        match files.kinds()?.iter().find(|it| is_ours(it)) {
            _ if files.has(VOID)? => {}
            Some(kind) => dir.rename(&files.name(kind), &files.name(VOID))?,
            None => drop(dir.create(&files.name(VOID))?),
        }
        dir.sync()?;
        files
            .kinds()?
            .iter()
            .filter(|it| is_ours(it))
            .try_for_each(|it| dir.remove(&files.name(it)))?;
        let made = make()?;
        dir.remove(&files.name(VOID))?;
        dir.sync().map(|()| made)
    }
}

pub(crate) fn is_ours(kind: &str) -> bool {
    holds_records(kind)
        || [DRAFT, OUTDATED, SPARE_NAME].contains(&kind)
        || (0..upkeep::MOST_FILLED_AT_ONCE).any(|it| layout::new_segment_kind(it) == kind)
        || is_end_mark(kind)
}

fn holds_records(kind: &str) -> bool {
    kind == CHECKPOINT || segment_number(kind).is_some()
}
