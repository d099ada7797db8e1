//! The lock that gives a data directory to one server. The kernel frees it when its process dies.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{FlockOperation, flock, renameat};
use viewsync_store::RealDir;

/// It is on the directory itself, so it needs no room, and no deletion of a file undoes it.
#[derive(Debug)]
pub(super) struct Lock {
    dir: File,
    inode: Inode,
}

impl Lock {
    /// Makes the directory if need be. Fails with [`ErrorKind::WouldBlock`] if another server has it.
    pub fn take(path: &Path) -> io::Result<Lock> {
        RealDir::make(path)?;
        let dir = File::open(path)?;
        flock(&dir, FlockOperation::NonBlockingLockExclusive)?;
        Ok(Lock { inode: Inode::of(&dir.metadata()?), dir })
    }

    pub fn is_at(&self, path: &Path) -> io::Result<bool> {
        Ok(Inode::at(path)? == Some(self.inode))
    }

    /// In this directory, wherever it now is.
    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(renameat(&self.dir, from, &self.dir, to)?)
    }

    pub fn is_deleted(&self) -> io::Result<bool> {
        Ok(self.dir.metadata()?.nlink() == 0)
    }
}

/// Tells a file from all others, for as long as it is open.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Inode {
    device: u64,
    number: u64,
}

impl Inode {
    fn of(metadata: &Metadata) -> Inode {
        Inode { device: metadata.dev(), number: metadata.ino() }
    }

    pub fn at(path: &Path) -> io::Result<Option<Inode>> {
        match fs::metadata(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => Ok(Some(Inode::of(&found?))),
        }
    }
}
