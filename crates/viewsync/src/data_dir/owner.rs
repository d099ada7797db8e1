//! The file that says whose data directory this is.
//!
//! Servers that shared one would overwrite each other's saved states, and one that started on another's
//! disk would set that state aside.

use std::io::{self, Write};
use std::path::Path;

use viewsync_proto::Name;
use viewsync_store::RealDir;

use crate::error::Error;

const FILE: &str = "owner";

/// Takes the directory for this server, unless it is another's.
pub(super) fn claim(dir: &Path, server: &Name) -> Result<(), Error> {
    // It fails if there is an owner. A disk that takes no writes is reported with the first note.
    _ = write_unless_present(dir, server);
    let owner = std::fs::read_to_string(dir.join(FILE)).ok().and_then(|it| it.trim().parse().ok());
    match owner {
        Some(owner) if owner != *server => Err(Error::ForeignDataDir(dir.to_path_buf(), owner)),
        _ => Ok(()),
    }
}

fn write_unless_present(dir: &Path, server: &Name) -> io::Result<()> {
    RealDir::make(dir)?;
    let mut file = tempfile::NamedTempFile::new_in(dir)?;
    writeln!(file, "{server}")?;
    file.as_file().sync_all()?;
    file.persist_noclobber(dir.join(FILE))?;
    Ok(())
}
