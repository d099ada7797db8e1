//! Keeps in the data directory the groups that the next fleet file may lack, so that they still count after a restart.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::spawn_blocking;
use viewsync::Name;
use viewsync_store::{RealDir, small_file};

const FILE_NAME: &str = "other-groups.json";
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// Each group's servers.
pub type Rosters = BTreeMap<Name, Vec<Name>>;

/// Begins with what the file has. Whatever is sent is written there.
pub fn open(dir: &Path) -> watch::Sender<Rosters> {
    let dir = Arc::new(RealDir::new(dir));
    let rosters = read(&dir).unwrap_or_else(|error| {
        if error.kind() != ErrorKind::NotFound {
            tracing::warn!(%error, "cannot read {FILE_NAME}: other servers will be asked instead");
        }
        Rosters::new()
    });
    let (sender, receiver) = watch::channel(rosters);
    tokio::spawn(keep_writing(dir, receiver));
    sender
}

fn read(dir: &RealDir) -> io::Result<Rosters> {
    Ok(serde_json::from_slice(&small_file::read(dir, FILE_NAME, u64::MAX)?)?)
}

async fn keep_writing(dir: Arc<RealDir>, mut rosters: watch::Receiver<Rosters>) {
    while rosters.changed().await.is_ok() {
        let json = serde_json::to_vec(&*rosters.borrow_and_update()).expect("names are text");
        let dir = dir.clone();
        if let Ok(Err(error)) =
            spawn_blocking(move || small_file::replace(&*dir, FILE_NAME, &json)).await
        {
            tracing::warn!(%error, "cannot write {FILE_NAME}");
            tokio::time::sleep(RETRY_AFTER).await;
            rosters.mark_changed();
        }
    }
}
