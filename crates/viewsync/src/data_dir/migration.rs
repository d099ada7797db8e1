//! Taking over a directory whose groups are in format 6.
//!
//! The files of 0.2.0 have no stamps, no end marks and no cluster's name, so nothing in them tells the original from an
//! old copy, or from another cluster's. A server therefore refuses them until the operator has said which they are.
//!
//! Each group's note is replaced last, and is what a server goes by. So a migration that was cut short is repeated.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use viewsync_proto::{Name, SavedNote};
use viewsync_store::log::{Log, Opened};
use viewsync_store::{Found, RealDir, SavedFile, mark_outdated};

use super::tripwire::{self, Tripwire};
use super::{DataDir, owner};
use crate::config::Fleet;
use crate::error::Error;

/// The operator's word on a directory that is [migrated](migrate).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Provenance {
    /// These are the files that the server last wrote, and it has not run on any others since.
    Original,
    /// They may be older, as from a backup.
    Copy,
}

/// What a [migration](migrate) found of one group.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Migrated {
    /// A state that has all that the server confirmed.
    Whole,
    /// A state that may lack something. It has no vote, so the group needs others' states, or `force`.
    WithoutVote,
    /// A damaged state, which has been set aside, and what is wrong with it.
    Damaged(String),
    /// No state, as after a crash in a group that is not durable.
    NoState,
}

/// Makes a stopped server's data directory usable, if it has groups in format 6. Returns those that it has migrated.
///
/// It blocks on the disk. It is safe to interrupt and to repeat, and leaves any other directory unchanged.
/// Afterwards 0.2.0 must not be started on the directory.
pub fn migrate(
    fleet: &Fleet,
    server: &str,
    dir: &Path,
    provenance: Provenance,
) -> Result<BTreeMap<Name, Migrated>, Error> {
    let server = &fleet.server(server).ok_or_else(|| Error::UnknownServer(server.into()))?.name;
    let failed = |error| Error::NotMigrated(dir.into(), error);
    check_user(dir).map_err(failed)?;
    let data_dir = DataDir::new(dir.into());
    let notes = data_dir.take(fleet, server)?;
    if RealDir::new(dir).has_writer().map_err(failed)? {
        return Err(Error::DataDirInUse(dir.into()));
    }
    data_dir.migrate(server, &notes, provenance).map_err(failed)
}

/// Files that another user wrote would be out of the server's reach.
fn check_user(dir: &Path) -> io::Result<()> {
    let user = match dir.join(owner::FILE).metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Err(io::Error::other(
                "no server of 0.2.0 or later has used it: check the path",
            ));
        }
        found => found?.uid(),
    };
    if user != rustix::process::geteuid().as_raw() {
        return Err(io::Error::other(format!(
            "its files belong to user {user}: run this as that user"
        )));
    }
    Ok(())
}

impl DataDir {
    /// The groups that keep this server from starting.
    pub(super) fn unmigrated(
        &self,
        server: &Name,
        notes: &BTreeMap<Name, SavedNote>,
    ) -> io::Result<Vec<Name>> {
        // Release 0.3.0 records no cluster at a server that is in no group, but it does lay the tripwire.
        let has_run_since =
            self.cluster.is_recorded() || tripwire::inspect(&*self.files)?.0 != Tripwire::Gone;
        let mut groups = Vec::new();
        for (group, note) in notes {
            // A server that left a group has not seen its format rise, and has no vote in it.
            let has_left = note.legible().is_some_and(|it| !it.configuration.lists(server));
            if self.notes.is_unmigrated(group)? && !(has_left && has_run_since) {
                groups.push(group.clone());
            }
        }
        Ok(groups)
    }

    fn migrate(
        &self,
        server: &Name,
        notes: &BTreeMap<Name, SavedNote>,
        provenance: Provenance,
    ) -> io::Result<BTreeMap<Name, Migrated>> {
        let mut migrated = BTreeMap::new();
        let groups = self.unmigrated(server, notes)?;
        for group in &groups {
            migrated.insert(group.clone(), self.migrate_state(group, provenance)?);
        }
        if !groups.is_empty() {
            self.cluster.confirm();
            self.cluster.write(&*self.files)?;
        }
        groups
            .iter()
            .try_for_each(|it| self.notes.migrate(it, provenance == Provenance::Original))?;
        Ok(migrated)
    }

    fn migrate_state(&self, group: &Name, provenance: Provenance) -> io::Result<Migrated> {
        let saved = SavedFile::new(self.files.clone(), group);
        match provenance {
            Provenance::Original => saved.migrate()?,
            Provenance::Copy => mark_outdated(self.files.clone(), group)?,
        }
        Ok(match (Log::new(self.files.clone(), group).migrate()?, saved.find()?) {
            (Opened::Whole(halves), _) if halves.1.is_outdated() => Migrated::WithoutVote,
            (Opened::Whole(_), _) | (_, Found::Whole { is_spent: false, .. }) => Migrated::Whole,
            (_, Found::Whole { .. }) => Migrated::WithoutVote,
            (Opened::Damaged { why, .. }, _) | (_, Found::Damaged { why, .. }) => {
                Migrated::Damaged(why)
            }
            (Opened::Nothing, Found::Nothing) => Migrated::NoState,
        })
    }
}
