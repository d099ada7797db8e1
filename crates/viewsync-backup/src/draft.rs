//! Where a backup is written until it is whole.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rustix::fs::{FlockOperation, flock};
use tempfile::TempPath;

const SUFFIX: &str = ".unfinished-backup";

/// The file that writing to this path would make or replace. A link is followed even if its file is yet to be made.
pub fn follow_links(path: &Path) -> io::Result<PathBuf> {
    match path.canonicalize() {
        Err(error) if error.kind() == ErrorKind::NotFound => match path.read_link() {
            Ok(target) => follow_links(&path.with_file_name(target)),
            Err(_) => std::path::absolute(path),
        },
        outcome => outcome,
    }
}

/// A hidden file that is to become a backup. It is deleted if this is dropped first.
///
/// A network share may enforce a lock, refuse to rename or delete an open file, or keep it under another name. So a
/// run locks an empty file beside its draft, and nothing is renamed or deleted while it is open.
pub struct Draft {
    path: TempPath,
    _lock: (File, TempPath),
}

impl Draft {
    /// Also gives the file, for writing. It deletes the drafts for this path that killed runs have left.
    pub fn begin(dir: &Path, path: &Path) -> io::Result<(Draft, File)> {
        let prefix = format!(".{:.50}.", path.file_name().unwrap_or_default().to_string_lossy());
        let lock = |file: &File| flock(file, FlockOperation::NonBlockingLockExclusive).is_ok();
        // No backup fails for want of tidying, as where there are no locks or the files are another user's.
        for entry in dir.read_dir().into_iter().flatten().flatten() {
            let is_lock = |name: &str| name.starts_with(&prefix) && name.ends_with(SUFFIX);
            if entry.file_name().to_str().is_some_and(is_lock)
                && File::options()
                    .read(true)
                    .write(true)
                    .open(entry.path())
                    .is_ok_and(|it| lock(&it))
            {
                let _ = std::fs::remove_file(beside(&entry.path()));
                let _ = std::fs::remove_file(entry.path());
            }
        }
        let own = tempfile::Builder::new().prefix(&prefix).suffix(SUFFIX).tempfile_in(dir)?;
        lock(own.as_file());
        let name = beside(own.path());
        let name = name.file_name().unwrap_or_default();
        let (file, path) =
            tempfile::Builder::new().prefix(name).rand_bytes(0).tempfile_in(dir)?.into_parts();
        Ok((Draft { path, _lock: own.into_parts() }, file))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Renames it, for good. Its file must have been synced and closed.
    pub fn persist(self, dir: &Path, path: &Path) -> io::Result<()> {
        self.path.persist(path)?;
        match File::open(dir)?.sync_all() {
            // Many shares cannot sync a directory. Their servers record a rename before they answer.
            Err(error)
                if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) =>
            {
                Ok(())
            }
            outcome => outcome,
        }
    }
}

/// The draft that this lock is for.
fn beside(lock: &Path) -> PathBuf {
    lock.with_extension("draft")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_draft_of_a_killed_run_is_deleted_but_not_that_of_a_running_one() {
        let dir = tempfile::tempdir().unwrap();
        let draft = || Draft::begin(dir.path(), Path::new("seats.backup")).unwrap().0;
        let running = draft();
        let Draft { path, _lock: (file, lock) } = draft();
        let abandoned = [path, lock].map(|it| it.keep().unwrap());
        drop(file);
        draft();
        assert!(running.path().exists() && !abandoned.iter().any(|it| it.exists()));
        drop(running);
        assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    }
}
