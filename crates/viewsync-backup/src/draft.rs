//! Where a backup is written until it is whole.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rustix::fs::{FlockOperation, flock};
use tempfile::NamedTempFile;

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

/// Makes a hidden file that is to become `path`, and deletes those that killed runs have left.
/// A run holds a lock on its own.
pub fn begin(dir: &Path, path: &Path) -> io::Result<NamedTempFile> {
    let prefix = format!(".{:.50}.", path.file_name().unwrap_or_default().to_string_lossy());
    let lock = |file: &File| flock(file, FlockOperation::NonBlockingLockExclusive).is_ok();
    // No backup fails for want of tidying, as where there are no locks or the files are another user's.
    for entry in dir.read_dir().into_iter().flatten().flatten() {
        let is_draft = |name: &str| name.starts_with(&prefix) && name.ends_with(SUFFIX);
        if entry.file_name().to_str().is_some_and(is_draft)
            && File::options().read(true).write(true).open(entry.path()).is_ok_and(|it| lock(&it))
        {
            let _ = std::fs::remove_file(entry.path());
        }
    }
    let draft = tempfile::Builder::new().prefix(&prefix).suffix(SUFFIX).tempfile_in(dir)?;
    lock(draft.as_file());
    Ok(draft)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_draft_of_a_killed_run_is_deleted_but_not_that_of_a_running_one() {
        let dir = tempfile::tempdir().unwrap();
        let draft = || begin(dir.path(), Path::new("seats.backup")).unwrap();
        let running = draft();
        let (file, abandoned) = draft().keep().unwrap();
        drop(file);
        draft();
        assert!(running.path().exists() && !abandoned.exists());
    }
}
