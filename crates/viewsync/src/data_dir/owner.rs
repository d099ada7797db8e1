//! The files that say whose data directory this is.
//!
//! Servers that shared one would overwrite each other's saved states, and one that started on another's
//! disk would set that state aside. Another cluster's group of the same name would pass for a second history.

use std::io::{self, ErrorKind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use viewsync_proto::Name;
use viewsync_store::{Dir, small_file};

use super::{lock, seal};

pub(super) const FILE: &str = "owner";
const CLUSTER_FILE: &str = "cluster";
const MAX_FILE_BYTES: u64 = 1 << 10;

/// `None` if no file names one. A damaged file counts as missing.
pub(super) fn read(dir: &dyn Dir) -> io::Result<Option<Name>> {
    read_name(dir, FILE)
}

fn read_name(dir: &dyn Dir, file: &str) -> io::Result<Option<Name>> {
    Ok(name_in(&read_bytes(dir, file)?))
}

fn read_bytes(dir: &dyn Dir, file: &str) -> io::Result<Vec<u8>> {
    match small_file::read(dir, file, MAX_FILE_BYTES) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        bytes => bytes,
    }
}

fn name_in(bytes: &[u8]) -> Option<Name> {
    String::from_utf8_lossy(bytes).trim().parse().ok().filter(|_| !seal::is_broken(bytes))
}

/// Takes the directory for this server, if it has no owner. Returns whether it had none.
pub(super) fn claim(dir: &dyn Dir, server: &Name) -> io::Result<bool> {
    let is_new = read(dir)?.is_none();
    if is_new {
        // A disk that takes no writes is reported with the first note.
        _ = write_name(dir, FILE, server);
    }
    for file in [FILE, CLUSTER_FILE] {
        let bytes = read_bytes(dir, file)?;
        if let Some(name) = name_in(&bytes).filter(|_| !seal::has_seal(&bytes)) {
            _ = write_name(dir, file, &name);
        }
    }
    Ok(is_new)
}

fn write_name(dir: &dyn Dir, file: &str, name: &Name) -> io::Result<()> {
    small_file::replace(dir, file, &seal::sealed(name.as_bytes().to_vec()))
}

/// A fleet file may name the wrong cluster, so a directory is claimed only once its server has been part of that one.
#[derive(Debug, Default)]
pub(super) struct ClusterClaim {
    /// `None` if the directory has a cluster.
    unwritten: Mutex<Option<Name>>,
    is_confirmed: AtomicBool,
}

impl ClusterClaim {
    /// Returns the directory's cluster, which is to be this one if it has none.
    pub fn open(&self, dir: &dyn Dir, cluster: &Name) -> io::Result<Name> {
        let found = read_name(dir, CLUSTER_FILE)?;
        Ok(found.unwrap_or_else(|| lock(&self.unwritten).insert(cluster.clone()).clone()))
    }

    /// Call it once it is open.
    pub fn is_recorded(&self) -> bool {
        lock(&self.unwritten).is_none()
    }

    pub fn confirm(&self) {
        self.is_confirmed.store(true, SeqCst);
    }

    /// It does nothing unless the claim is confirmed, and not yet on the disk.
    pub fn write(&self, dir: &dyn Dir) -> io::Result<()> {
        let mut unwritten = lock(&self.unwritten);
        let Some(cluster) = unwritten.as_ref().filter(|_| self.is_confirmed.load(SeqCst)) else {
            return Ok(());
        };
        write_name(dir, CLUSTER_FILE, cluster).map(|()| *unwritten = None)
    }
}
