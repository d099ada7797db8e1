//! The **end mark**: a file whose name says how far the log is synced.
//!
//! Batches alone cannot show that the last of them has been damaged, or undone by a copy. So no write counts until
//! the mark has followed it. A name changes whole or not at all, and outlasts whatever is written over
//! the log's files. It has a stamp, in case an older mark takes its place.
//!
//! ```text
//! GROUP.end-LOG-REACH-STAMP[-outdated|-RINGLANE-COUNT]
//! ```
//!
//! It names its log, so that the mark of an earlier one does not count. While the log is in a [ring](crate::ring), it
//! also names that, and says how many of its lane's records lie before the reach. The ring has the rest.
//!
//! A rename adds the new name before it drops the old, which on a full disk needs room. So an empty file keeps a place
//! in the directory, and the mark's contents are ballast, in case the directory must grow even so.

use std::io;

use super::layout::{DRAFT, Layout, Position};
use crate::copies;
use crate::dir::{Dir, PAGE_BYTES, is_full};
use crate::files::{ASIDE, Files};
use crate::ticket::Ticket;

const PREFIX: &str = "end-";
/// As long as any mark's.
pub(super) const SPARE_NAME: &str =
    "spare-name-keeps-room-in-this-directory-for-the-next-name-of-the-end-mark";
/// The usual number, and those that give the same mark other names.
const REACH_DIGITS: [usize; 9] = [20, 19, 18, 17, 16, 15, 14, 13, 12];
const OUTDATED: &str = "-outdated";
/// Release 0.3.0 wrote it for a log whose last batch cannot be read.
const TORN: &str = "-torn";

/// How far a log has come: to the end of a batch, or some way into one that may grow.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reach(u64);

impl Reach {
    pub fn to(end: Position) -> Reach {
        Reach(end.0)
    }

    /// A record takes several bytes, so this lies before the batch's end.
    pub fn within(batch: Position, records: usize) -> Reach {
        Reach(batch.0 + records as u64)
    }

    /// Both must lie within one batch.
    pub fn records_before(self, later: Reach) -> u64 {
        later.0 - self.0
    }
}

#[derive(Debug)]
pub(super) struct EndMark {
    files: Files,
    log_prefix: String,
    /// `None` if it is lost, or in a log of 0.2.0.
    file: Option<MarkFile>,
    reach: Reach,
    is_outdated: bool,
    ticket: Option<Ticket>,
    has_spare_name: bool,
}

#[derive(Debug)]
struct MarkFile {
    kind: String,
    stamp: String,
    /// Whether a power cut would leave it that name.
    is_synced: bool,
}

impl MarkFile {
    fn open(files: &Files, kind: &str) -> io::Result<MarkFile> {
        let stamp = copies::stamp_in_words(&*files.dir.open(&files.name(kind))?)?;
        Ok(MarkFile { kind: kind.to_owned(), stamp, is_synced: true })
    }

    fn make(files: &Files) -> io::Result<MarkFile> {
        match files.dir.create(&files.name(PREFIX)) {
            // On a full XFS disk, not even an empty file can be made.
            Err(error) if is_full(&error) && files.has(DRAFT)? => {
                files.dir.rename(&files.name(DRAFT), &files.name(PREFIX))?;
                files.dir.edit(&files.name(PREFIX))?.truncate(0)?;
            }
            made => drop(made?),
        }
        MarkFile::open(files, PREFIX)
    }
}

/// Gives the mark one of these kinds, and returns it. A large directory has a place for only some names, by their hash.
fn rename_on_a_full_disk(files: &Files, from: &str, kinds: &[String]) -> io::Result<String> {
    _ = files.dir.remove(&files.name(SPARE_NAME));
    for kind in kinds {
        match files.dir.rename(from, &files.name(kind)) {
            Err(error) if is_full(&error) => {}
            renamed => return renamed.map(|()| kind.clone()),
        }
    }
    rename_with_ballast(&*files.dir, from, &files.name(&kinds[0])).map(|()| kinds[0].clone())
}

/// It lends the ballast's room, and takes back what is left. Another program may be quicker.
fn rename_with_ballast(dir: &dyn Dir, from: &str, to: &str) -> io::Result<()> {
    let mut file = dir.edit(from)?;
    let bytes = file.size()?;
    file.truncate(0)?;
    // Some file systems free room only once that has been synced.
    let renamed = dir.rename(from, to).or_else(|_| file.sync().and_then(|()| dir.rename(from, to)));
    _ = (1..=bytes).rev().step_by(PAGE_BYTES).any(|it| file.allocate(it).is_ok());
    renamed
}

pub(super) fn is_end_mark(kind: &str) -> bool {
    kind.starts_with(PREFIX) && !kind.contains(ASIDE)
}

impl EndMark {
    /// A mark that is a copy makes the log outdated.
    pub fn find(files: &Files, layout: Layout) -> io::Result<EndMark> {
        let log_prefix = format!("{PREFIX}{:08x}-", layout.tag());
        let (file, reach, is_outdated, ticket, has_spare_name) = Default::default();
        let mut mark = EndMark {
            files: files.clone(),
            log_prefix,
            file,
            reach,
            is_outdated,
            ticket,
            has_spare_name,
        };
        for kind in files.kinds()? {
            let mut fields = kind.strip_prefix(&mark.log_prefix).unwrap_or_default().split('-');
            let Some(Ok(reach)) = fields.next().map(|it| it.parse().map(Reach)) else { continue };
            let (stamp, file) = (fields.next().unwrap_or_default(), MarkFile::open(files, &kind)?);
            let is_copy = !stamp.is_empty() && !file.stamp.is_empty() && stamp != file.stamp;
            mark.is_outdated |= is_copy || kind.ends_with(OUTDATED) || kind.ends_with(TORN);
            let ticket = Ticket::in_kind(&kind);
            // Nothing says which of the two is the later, and so whether a ring has more.
            mark.is_outdated |= mark.reach() == Some(reach) && ticket != mark.ticket;
            if reach >= mark.reach {
                (mark.file, mark.reach, mark.ticket) = (Some(file), reach, ticket);
            }
        }
        Ok(mark)
    }

    pub fn reach(&self) -> Option<Reach> {
        self.file.as_ref().map(|_| self.reach)
    }

    pub fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    pub fn ticket(&self) -> Option<Ticket> {
        self.ticket
    }

    /// The kind of its file, if that has gone.
    pub fn missing_kind(&self) -> io::Result<Option<String>> {
        let Some(MarkFile { kind, .. }) = &self.file else { return Ok(None) };
        match self.files.dir.open(&self.files.name(kind)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Some(kind.clone())),
            opened => opened.map(|_| None),
        }
    }

    pub fn take_ballast(&self, bytes: u64) -> io::Result<()> {
        let Some(MarkFile { kind, .. }) = &self.file else { return Ok(()) };
        let mut file = self.files.dir.edit(&self.files.name(kind))?;
        if file.size()? < bytes { file.allocate(bytes) } else { Ok(()) }
    }

    /// Call it once the log is synced so far. Once this has succeeded, no power cut undoes it.
    pub fn set_reach(&mut self, reach: Reach) -> io::Result<()> {
        self.advance(reach, None).and_then(|()| self.sync())
    }

    /// Renames it without a sync. An outdated log is in no ring.
    pub fn advance(&mut self, reach: Reach, ticket: Option<Ticket>) -> io::Result<()> {
        self.rename(reach, self.is_outdated, ticket)
    }

    /// Once this has succeeded, no power cut undoes its latest name.
    pub fn sync(&mut self) -> io::Result<()> {
        if let Some(file) = self.file.as_mut().filter(|it| !it.is_synced) {
            self.files.dir.sync()?;
            file.is_synced = true;
        }
        Ok(())
    }

    /// No power cut undoes this either. It makes the mark if there is none, and removes any other.
    pub fn set_outdated(&mut self, is_outdated: bool) -> io::Result<()> {
        self.rename(self.reach, is_outdated, self.ticket)?;
        self.sync()?;
        let (files, own) = (&self.files, self.file.as_ref().map(|it| &it.kind));
        let mut others = files.kinds()?.into_iter().filter(|it| is_end_mark(it) && Some(it) != own);
        others.try_for_each(|it| files.dir.remove(&files.name(&it)))
    }

    fn rename(
        &mut self,
        reach: Reach,
        is_outdated: bool,
        ticket: Option<Ticket>,
    ) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(MarkFile::make(&self.files)?),
        };
        let ticket = ticket.filter(|_| !is_outdated);
        let word = match ticket {
            Some(ticket) => ticket.to_string(),
            None if is_outdated => OUTDATED.to_owned(),
            None => String::new(),
        };
        // Of one length, so that each name fits where an earlier one was, even on a full disk.
        let kind_with =
            |digits| format!("{}{:0digits$}-{}{word}", self.log_prefix, reach.0, file.stamp);
        let (files, mut kind) = (&self.files, kind_with(REACH_DIGITS[0]));
        if kind != file.kind {
            let from = files.name(&file.kind);
            match files.dir.rename(&from, &files.name(&kind)) {
                Ok(()) if self.has_spare_name => {}
                Ok(()) => self.has_spare_name = files.dir.create(&files.name(SPARE_NAME)).is_ok(),
                Err(error) if is_full(&error) => {
                    self.has_spare_name = false;
                    kind = rename_on_a_full_disk(files, &from, &REACH_DIGITS.map(kind_with))?;
                }
                Err(error) => return Err(error),
            }
            (file.kind, file.is_synced) = (kind, false);
        }
        (self.reach, self.is_outdated, self.ticket) = (reach, is_outdated, ticket);
        Ok(())
    }
}
