//! The file that holds a server's copy of a managed fleet's record, and then its checksum.

use std::io::{self, ErrorKind};
use std::path::Path;

use viewsync_directory::{LocalCopy, Unsynced, decode};
use viewsync_store::small_file;

use super::Server;

const FILE: &str = "fleet.record";

/// Reads the copy in a data directory, if there is one. It blocks on the disk.
///
/// One that is damaged counts as none, like an empty disk's. The server then has no vote until it is given another.
pub fn read_copy(dir: &Path) -> io::Result<Option<LocalCopy>> {
    let bytes = match std::fs::read(dir.join(FILE)) {
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(None);
        }
        read => read.map_err(|it| io::Error::new(it.kind(), format!("{FILE}: {it}")))?,
    };
    match bytes.split_last_chunk().filter(|(it, sum)| crc32fast::hash(it).to_be_bytes() == **sum) {
        Some((bytes, _)) => {
            decode(bytes).map(Some).map_err(|it| io::Error::other(format!("{FILE}: {it}")))
        }
        None => {
            tracing::warn!(
                "{FILE} is damaged, so this server waits for another copy of the record"
            );
            Ok(None)
        }
    }
}

impl Server {
    /// Its [data directory](super::ServerBuilder::data_dir), if it has one.
    pub fn data_dir(&self) -> Option<&Path> {
        self.0.data_dir.as_ref().map(|it| it.path())
    }

    /// Syncs the next state of this server's copy. Wait for each call before the next.
    pub async fn sync_copy(&self, next: Unsynced) -> io::Result<LocalCopy> {
        let dir =
            self.0.data_dir.as_ref().ok_or_else(|| io::Error::other("it has no data directory"))?;
        let files = dir.files.clone();
        let write = move || {
            let mut bytes = next.bytes();
            bytes.extend(crc32fast::hash(&bytes).to_be_bytes());
            small_file::replace(&*files, FILE, &bytes).map(|()| next.synced())
        };
        tokio::task::spawn_blocking(write).await?
    }
}
