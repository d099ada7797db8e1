//! What a server keeps of the fleet files that it has had, for groups that hold data which no other may.
//!
//! An order hears of a silent group from the files of the servers that answer. A file can be put back, and
//! this makes sure that the group is not forgotten with it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tracing::warn;
use viewsync_proto::{Configuration, Name};

use super::roll_call::AreRivals;
use crate::config::Fleet;

const FILE_NAME: &str = "known-groups.json";

type Groups = BTreeMap<Name, Configuration>;

pub(super) struct PastFiles {
    are_rivals: AreRivals,
    dir: Option<PathBuf>,
    /// Each as the last file that had it described it.
    known: Mutex<Groups>,
    /// Held while the disk is written, so that an older list never lands on top of a newer one.
    writing: Mutex<()>,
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
        Arc::new(PastFiles { are_rivals, dir, known, writing: Mutex::default() })
    }

    /// It does not wait for the disk, since one that hangs must not hold up a reload.
    pub fn add(self: &Arc<Self>, fleet: &Fleet) {
        let names = fleet.groups().iter().map(|spec| &spec.name);
        let groups = names.filter_map(|name| Some((name.clone(), fleet.configuration(name)?)));
        let before = lock(&self.known).clone();
        // A group that could run beside a copy of itself has nothing that others must keep off.
        let is_news = |(name, it): &(Name, Configuration)| {
            before.get(name) != Some(it) && (self.are_rivals)(it, it)
        };
        let news: Groups = groups.filter(is_news).collect();
        if !news.is_empty() {
            lock(&self.known).extend(news);
            let files = self.clone();
            let save = move || files.save().unwrap_or_else(warn_unsaved);
            std::thread::Builder::new().spawn(save).map(drop).unwrap_or_else(warn_unsaved);
        }
    }

    /// The groups that an earlier file had, and this one lacks.
    pub fn dropped_by(&self, fleet: &Fleet) -> Groups {
        let known = lock(&self.known);
        let dropped = known.iter().filter(|(name, _)| fleet.group(name).is_none());
        dropped.map(|(name, it)| (name.clone(), it.clone())).collect()
    }

    /// A number that tells whether two servers have the same `app` tables for those groups.
    pub fn digest(&self) -> u32 {
        let mut hash = crc32fast::Hasher::new();
        lock(&self.known).values().for_each(|it| hash.update(&it.app));
        hash.finalize()
    }

    fn save(&self) -> io::Result<()> {
        let Some(dir) = &self.dir else { return Ok(()) };
        let _writing = lock(&self.writing);
        let json = serde_json::to_vec(&*lock(&self.known))?;
        std::fs::create_dir_all(dir)?;
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(&json)?;
        file.as_file().sync_all()?;
        file.persist(dir.join(FILE_NAME))?;
        File::open(dir)?.sync_all()
    }
}

fn read(dir: &Path) -> io::Result<Groups> {
    Ok(serde_json::from_slice(&std::fs::read(dir.join(FILE_NAME))?)?)
}

fn warn_unsaved(error: io::Error) {
    warn!(%error, "cannot write {FILE_NAME}; it is tried again at the next start or change of a group");
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
