//! The file that a server writes for a group when it stops.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use crate::copies::{OUTDATED, Stamp};
use crate::dir::Dir;
use crate::files::Files;
use crate::record::is_damage;
use crate::record_file::{Draft, Records};

pub(crate) const DRAFT: &str = "saving";
pub(crate) const SAVED: &str = "saved";
const SPENT: &str = "spent";
/// The order in which they are taken away, so that an older file never comes out from behind a newer.
const OLDEST_FIRST: [&str; 2] = [SPENT, SAVED];

/// A group's saved state: a first record, which is its head, and any number of others.
///
/// It is written as `GROUP.saving`, becomes `GROUP.saved` when it is whole and synced, and `GROUP.spent`
/// when the server is about to say something that the file does not know of. Do one thing to it at a time.
#[derive(Debug, Clone)]
pub struct SavedFile(Files);

/// What [`SavedFile::find`] found.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Found {
    /// There is no file.
    Nothing,
    /// Every record of the file is as it was written.
    Whole {
        /// Its first record.
        head: Vec<u8>,
        /// Whether it has been [spent](SavedFile::spend).
        is_spent: bool,
    },
    /// The file was damaged, so it has been [set aside](SavedFile::set_aside), and now there is none.
    Damaged {
        /// What is wrong with it.
        why: String,
        /// Its new name.
        kept_as: String,
    },
}

impl SavedFile {
    /// It does not touch the disk.
    pub fn new(dir: Arc<dyn Dir>, group: &str) -> SavedFile {
        SavedFile(Files::new(dir, group))
    }

    /// The groups that have such a file in a directory, or the draft of one.
    pub fn groups(dir: &dyn Dir) -> io::Result<BTreeSet<String>> {
        Files::groups(dir, |kind| [DRAFT, SAVED, SPENT].contains(&kind))
    }

    /// Reads and checks the whole file. Call it at a start, before anything else. A copy counts as spent.
    ///
    /// After an error the server must not go on as if it had no file: the file may be readable at the
    /// next start, and would then pass for the last thing that the server knew.
    pub fn find(&self) -> io::Result<Found> {
        // Only to free the room that a save took before it was cut short.
        let _ = self.0.dir.remove(&self.0.name(DRAFT));
        // The last process may have been killed between a rename and its sync.
        self.0.dir.sync()?;
        if self.0.has(SAVED)? && self.0.has(OUTDATED)? {
            self.spend()?;
        }
        let Some(kind) = self.newest()? else { return Ok(Found::Nothing) };
        let checked = Records::open_stamped(&self.0, kind).and_then(|(mut records, stamp)| {
            let head = records.require()?;
            let is_spent = kind == SPENT || matches!(stamp, Stamp::Foreign | Stamp::Missing);
            records.verify().map(|()| Found::Whole { head, is_spent })
        });
        match checked {
            Err(error) if is_damage(&error) => {
                let kept_as = self.set_aside()?.ok_or(ErrorKind::NotFound)?;
                Ok(Found::Damaged { why: error.to_string(), kept_as })
            }
            found => found,
        }
    }

    /// Takes an unspent file of 0.2.0 for the original, and writes it again with a stamp. It leaves any other as it is,
    /// and a damaged one for [`find`](SavedFile::find) to report.
    pub fn migrate(&self) -> io::Result<()> {
        if !self.0.has(SAVED)? {
            return Ok(());
        }
        let rewritten = Records::open_stamped(&self.0, SAVED).and_then(|(mut records, stamp)| {
            if stamp != Stamp::Missing {
                return Ok(());
            }
            let mut saving = self.begin()?;
            records.try_for_each(|record| saving.append(&record?))?;
            saving.finish()
        });
        rewritten.or_else(|error| if is_damage(&error) { Ok(()) } else { Err(error) })
    }

    /// The records, from the head on. They can be read while the file is spent.
    pub fn read(&self) -> io::Result<Records> {
        Ok(Records::open_stamped(&self.0, self.newest()?.ok_or(ErrorKind::NotFound)?)?.0)
    }

    /// Begins a new file. Any old one stays until the new one is finished.
    pub fn begin(&self) -> io::Result<Saving> {
        Ok(Saving { file: self.clone(), draft: Draft::stamped(&self.0, DRAFT)? })
    }

    /// Marks the file as spent, if there is one. Once this has succeeded, no power cut undoes it.
    pub fn spend(&self) -> io::Result<()> {
        if self.0.has(SAVED)? { self.0.rename_and_sync(SAVED, SPENT) } else { self.0.dir.sync() }
    }

    /// Deletes the file, if there is one. Once this has succeeded, no power cut undoes it.
    pub fn delete(&self) -> io::Result<()> {
        for kind in OLDEST_FIRST {
            if self.0.has(kind)? {
                self.0.dir.remove(&self.0.name(kind))?;
            }
            // Even if it was gone, since whatever removed it may not have synced.
            self.0.dir.sync()?;
        }
        Ok(())
    }

    /// Keeps the file, if there is one, under a name that nothing reads or deletes. Returns that name.
    pub fn set_aside(&self) -> io::Result<Option<String>> {
        let mut kept_as = None;
        for kind in OLDEST_FIRST {
            if self.0.has(kind)? {
                kept_as = Some(self.0.set_aside(kind)?);
            }
        }
        Ok(kept_as)
    }

    fn newest(&self) -> io::Result<Option<&'static str>> {
        let kinds = self.0.kinds()?;
        Ok(OLDEST_FIRST.into_iter().rfind(|kind| kinds.iter().any(|it| it == kind)))
    }
}

/// A save that is under way. Dropping it abandons the save.
#[derive(Debug)]
pub struct Saving {
    file: SavedFile,
    draft: Draft,
}

impl Saving {
    /// Adds a record. The first is the head. After an error the save can only be abandoned.
    pub fn append(&mut self, record: &[u8]) -> io::Result<()> {
        self.draft.append(record)
    }

    /// Puts the new file in place of any old one. Once this has succeeded, no power cut undoes it.
    ///
    /// After an error the new file may be in place all the same, so a server that goes on to say
    /// anything must [spend](SavedFile::spend) it first.
    pub fn finish(self) -> io::Result<()> {
        let Saving { file: SavedFile(files), draft } = self;
        draft.finish_as(SAVED)?;
        files.dir.sync()?;
        // Only to free its room, since the new file hides it.
        let _ = files.dir.remove(&files.name(SPENT));
        Ok(())
    }
}
