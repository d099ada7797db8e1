//! What a server keeps of the fleet files that it has had, for groups that hold data which no other may.
//!
//! An order hears of a silent group from the files of the servers that answer. A file can be put back, and
//! this makes sure that the group is not forgotten with it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tracing::warn;
use viewsync_proto::{Configuration, Name};

use super::roll_call::AreRivals;
use crate::config::Fleet;

const FILE_NAME: &str = "known-groups.json";
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Each `app` table that a group has had, with every server that was ever on its roster under that table.
/// Files are put back one edit at a time, so the last description need not be the one that it runs with.
type Groups = BTreeMap<Name, Vec<Configuration>>;

pub(super) struct PastFiles {
    are_rivals: AreRivals,
    dir: Option<PathBuf>,
    known: Mutex<Groups>,
    /// What the present file makes of them: [`PastFiles::dropped`] and [`PastFiles::digest`].
    summary: Mutex<(Groups, u32)>,
    /// Held while the disk is written, so that an older list never lands on top of a newer one.
    writing: Mutex<()>,
    /// Why the last attempt to write it failed, if it did.
    problem: Mutex<Option<String>>,
}

impl PastFiles {
    pub fn open(dir: Option<&Path>, are_rivals: AreRivals) -> Arc<PastFiles> {
        let known = dir.and_then(|dir| match read(dir) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                warn!(%error, "cannot read {FILE_NAME}, so the groups of earlier files are forgotten");
                None
            }
            read => read.ok(),
        });
        let (dir, known) = (dir.map(Path::to_owned), Mutex::new(known.unwrap_or_default()));
        let (summary, writing, problem) = Default::default();
        Arc::new(PastFiles { are_rivals, dir, known, summary, writing, problem })
    }

    /// It does not wait for the disk, since one that hangs must not hold up a reload.
    pub fn add(self: &Arc<Self>, fleet: &Fleet) {
        let names = fleet.groups().iter().map(|spec| &spec.name);
        let groups = names.filter_map(|name| Some((name.clone(), fleet.configuration(name)?)));
        // A group that could run beside a copy of itself has nothing that others must keep off.
        let present: BTreeMap<_, _> = groups.filter(|(_, it)| (self.are_rivals)(it, it)).collect();
        let (mut known, mut hash, mut has_news) =
            (lock(&self.known), crc32fast::Hasher::new(), false);
        for (name, it) in &present {
            has_news |= merge(known.entry(name.clone()).or_default(), it);
            hash.update(&it.app);
        }
        *lock(&self.summary) = (self.lacking_in(fleet, &present, known.clone()), hash.finalize());
        if has_news {
            let files = self.clone();
            if let Err(error) = std::thread::Builder::new().spawn(move || files.keep_saving()) {
                self.note_problem(&error);
            }
        }
    }

    fn lacking_in(
        &self,
        fleet: &Fleet,
        present: &BTreeMap<Name, Configuration>,
        mut known: Groups,
    ) -> Groups {
        let has_other_servers =
            |it: &Configuration| it.roster.iter().any(|server| fleet.server(server).is_none());
        for (name, now) in present {
            let has_other_data =
                |it: &Configuration| it.app != now.app && !(self.are_rivals)(it, now);
            known
                .entry(name.clone())
                .or_default()
                .retain(|it| has_other_data(it) || has_other_servers(it));
        }
        known.retain(|_, descriptions| !descriptions.is_empty());
        known
    }

    /// The groups that an earlier file had, and that the present one lacks, gives other data to, or
    /// lacks some servers of.
    pub fn dropped(&self) -> Groups {
        lock(&self.summary).0.clone()
    }

    /// A number that tells whether two servers' present files have the same `app` tables for such groups.
    pub fn digest(&self) -> u32 {
        lock(&self.summary).1
    }

    pub fn problem(&self) -> Option<String> {
        lock(&self.problem).clone()
    }

    fn note_problem(&self, error: &io::Error) {
        if lock(&self.problem).replace(format!("cannot write {FILE_NAME}: {error}")).is_none() {
            warn!(%error, "cannot write {FILE_NAME}");
        }
    }

    /// Tries until it succeeds, or the server has gone.
    fn keep_saving(self: Arc<Self>) {
        let (later, mut next) = (Arc::downgrade(&self), Some(self));
        while next.is_some_and(|files| !files.try_saving()) {
            std::thread::sleep(RETRY_AFTER);
            next = later.upgrade();
        }
    }

    fn try_saving(&self) -> bool {
        let _writing = lock(&self.writing);
        let saved = self.save();
        match &saved {
            Ok(()) => *lock(&self.problem) = None,
            Err(error) => self.note_problem(error),
        }
        saved.is_ok()
    }

    fn save(&self) -> io::Result<()> {
        let Some(dir) = &self.dir else { return Ok(()) };
        let json = serde_json::to_vec(&*lock(&self.known))?;
        std::fs::create_dir_all(dir)?;
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(&json)?;
        file.as_file().sync_all()?;
        file.persist(dir.join(FILE_NAME))?;
        File::open(dir)?.sync_all()
    }
}

/// Returns whether that has told anything new.
fn merge(known: &mut Vec<Configuration>, new: &Configuration) -> bool {
    match known.iter_mut().find(|it| it.app == new.app) {
        Some(same) if new.roster.iter().all(|server| same.lists(server)) => return false,
        Some(same) => *same = new.with_roster(same.roster.iter().chain(&new.roster).cloned()),
        None => known.push(new.clone()),
    }
    true
}

fn read(dir: &Path) -> io::Result<Groups> {
    Ok(serde_json::from_slice(&std::fs::read(dir.join(FILE_NAME))?)?)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
