//! The orders that this server has recorded, so that the servers which they passed over get no consent from it.

use std::sync::Arc;

use viewsync_proto::{AreRivals, Fence, Fences, Node};

use super::kept::Kept;
use crate::data_dir::DataDir;
use crate::error::Error;
use crate::state::Hold;

/// Beyond this size, the file takes nothing from a peer about a group that this server has never heard of.
const MOST_UNCHECKED_BYTES: usize = 4 << 20;

#[derive(Clone)]
pub(super) struct FenceFile {
    kept: Arc<Kept<Fences>>,
    are_rivals: AreRivals,
}

impl FenceFile {
    pub fn open(dir: Option<&DataDir>, are_rivals: AreRivals) -> Result<FenceFile, Error> {
        Ok(FenceFile { kept: Kept::open(dir, "known-orders.json")?, are_rivals })
    }

    pub fn brief(&self, node: &mut Node) {
        node.set_fences((!self.kept.is_unread()).then(|| self.kept.list().clone()));
    }

    pub fn problem(&self) -> Option<String> {
        self.kept.problem()
    }

    pub fn has_room_for(&self, unchecked: &[u8]) -> bool {
        let kept = serde_json::to_vec(&*self.kept.list()).expect("a fence is plain data");
        kept.len() + unchecked.len() <= MOST_UNCHECKED_BYTES
    }

    /// Returns once they are on disk, if this server has one.
    pub async fn add(&self, hold: &Hold, fences: Vec<Fence>) -> Result<(), Error> {
        let is_news = |it: &Fence| self.kept.list().add(it.clone(), &self.are_rivals);
        if fences.into_iter().filter(is_news).count() == 0 {
            return Ok(());
        }
        self.brief(&mut hold.lock().ok_or(Error::Stopped)?.node);
        let kept = self.kept.clone();
        let saved = tokio::task::spawn_blocking(move || kept.save_now());
        saved.await.map_err(|_| Error::Stopped)?.map_err(Error::NotRecorded)
    }
}
