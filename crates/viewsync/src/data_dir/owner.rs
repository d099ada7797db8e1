//! The file that says whose data directory this is.
//!
//! Servers that shared one would overwrite each other's saved states, and one that started on another's
//! disk would set that state aside.

use std::io::{self, ErrorKind};

use viewsync_proto::Name;
use viewsync_store::{Dir, small_file};

const FILE: &str = "owner";
const MAX_FILE_BYTES: u64 = 1 << 10;

/// `None` if no file names one.
pub(super) fn read(dir: &dyn Dir) -> io::Result<Option<Name>> {
    match small_file::read(dir, FILE, MAX_FILE_BYTES) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => Ok(String::from_utf8_lossy(&bytes?).trim().parse().ok()),
    }
}

/// Takes the directory for this server, unless it is another's. Returns whose it is.
pub(super) fn claim(dir: &dyn Dir, server: &Name) -> io::Result<Name> {
    Ok(read(dir)?.unwrap_or_else(|| {
        // A disk that takes no writes is reported with the first note.
        _ = small_file::replace(dir, FILE, format!("{server}\n").as_bytes());
        server.clone()
    }))
}
