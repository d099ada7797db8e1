//! The rule that keeps two groups from holding one key, whatever fleet files say.
//!
//! A new group serves nothing until it has been *opened*. That takes a majority of its view, each of
//! whom has seen the share of every other group in its file, and has found no group anywhere that
//! holds any of the same keys. Shares never change, so this is needed only once.

use std::path::PathBuf;

use viewsync::{Identity, Name};

use crate::layout::Share;
use crate::survey::Surveyor;

/// Asks the other servers, and returns why this group may not open yet.
pub async fn obstacle(
    surveyor: &Surveyor,
    group: &Name,
    identity: Identity,
    share: &Share,
) -> Option<String> {
    surveyor.survey().await;
    let (fleet, known) = (surveyor.server.fleet(), surveyor.atlas.groups(surveyor.server.name()));
    if let Some((rival, it)) = surveyor.atlas.rivals(group, Some(identity), share).first() {
        return Some(format!("group {rival}, at {}, holds some of its keys", it.server));
    }
    if let Some(other) = fleet.groups().iter().find(|it| !known.contains_key(&it.name)) {
        return Some(format!("it has not heard which keys group {} holds", other.name));
    }
    // It may be running a group that this server's file leaves out.
    let stranger = fleet.servers().iter().find(|it| surveyor.peers.is_refused_by(&it.name))?;
    Some(format!("server {} will not say what it holds, and may need a reload", stranger.name))
}

/// Empty files in the data directory that say which groups have been opened, so that one which loses
/// its memory can serve again while other groups are down. Without them it only has to ask again.
#[derive(Clone)]
pub struct OpenedFiles(pub PathBuf);

impl OpenedFiles {
    pub fn has(&self, group: &Name, identity: Identity) -> bool {
        self.path(group, identity).exists()
    }

    pub fn add(&self, group: &Name, identity: Identity) {
        let path = self.path(group, identity);
        tokio::task::spawn_blocking(move || {
            if let Err(error) = std::fs::write(&path, "") {
                tracing::warn!(path = %path.display(), %error, "cannot note that a group is open");
            }
        });
    }

    fn path(&self, group: &Name, identity: Identity) -> PathBuf {
        self.0.join(format!("{group}.{identity}.open"))
    }
}
