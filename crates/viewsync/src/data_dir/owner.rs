//! The files that say whose data directory this is.
//!
//! Servers that shared one would overwrite each other's saved states, and one that started on another's
//! disk would set that state aside. Another cluster's group of the same name would pass for a second history.

use std::io::{self, ErrorKind};

use viewsync_proto::Name;
use viewsync_store::{Dir, small_file};

const FILE: &str = "owner";
const CLUSTER_FILE: &str = "cluster";
const MAX_FILE_BYTES: u64 = 1 << 10;

/// `None` if no file names one.
pub(super) fn read(dir: &dyn Dir) -> io::Result<Option<Name>> {
    read_name(dir, FILE)
}

fn read_name(dir: &dyn Dir, file: &str) -> io::Result<Option<Name>> {
    match small_file::read(dir, file, MAX_FILE_BYTES) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => Ok(String::from_utf8_lossy(&bytes?).trim().parse().ok()),
    }
}

/// Takes the directory for this server, unless it is another's. Returns whose it is.
pub(super) fn claim(dir: &dyn Dir, server: &Name) -> io::Result<Name> {
    claim_in(dir, FILE, server)
}

/// Likewise, for its cluster.
pub(super) fn claim_for_cluster(dir: &dyn Dir, cluster: &Name) -> io::Result<Name> {
    claim_in(dir, CLUSTER_FILE, cluster)
}

fn claim_in(dir: &dyn Dir, file: &str, name: &Name) -> io::Result<Name> {
    Ok(read_name(dir, file)?.unwrap_or_else(|| {
        // A disk that takes no writes is reported with the first note.
        _ = small_file::replace(dir, file, format!("{name}\n").as_bytes());
        name.clone()
    }))
}
