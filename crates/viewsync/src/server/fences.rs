//! The orders that this server has recorded, so that the servers which they passed over get no consent from it.

mod catch_up;
mod returns;

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use viewsync_proto::{AreRivals, Fence, Fences, Name, Node};
use viewsync_store::{Dir, small_file};

use super::kept::Kept;
use super::past_files::ROSTERS_FILE;
use crate::config::Fleet;
use crate::data_dir::{DataDir, ORDERS_FILE};
use crate::error::Error;
use crate::state::Hold;

/// Beyond this size, the file takes nothing from a peer about a group that this server has never heard of.
const MOST_UNCHECKED_BYTES: usize = 4 << 20;
const LOOK_FOR_DELETION_EVERY: Duration = Duration::from_millis(200);

#[derive(Default, Serialize, Deserialize)]
struct Contents {
    orders: Fences,
    /// The birth of the file that they were written to.
    born: Option<u64>,
}

#[derive(Clone)]
pub(super) struct FenceFile {
    kept: Arc<Kept<Contents>>,
    are_rivals: AreRivals,
    /// An order has been recorded.
    news: Arc<Notify>,
}

impl FenceFile {
    pub fn open(dir: Option<&DataDir>, are_rivals: AreRivals) -> Result<FenceFile, Error> {
        let kept =
            Kept::open_stamped(dir, ORDERS_FILE, |it: &mut Contents, born| it.born = Some(born))?;
        if !kept.is_unread() {
            let born = kept.list().born;
            let is_whole = |dir: &DataDir| {
                has_forgotten_nothing(&*dir.files, born)
                    .map_err(|it| Error::UnlistedDataDir(dir.path().into(), it))
            };
            if !dir.map_or(Ok(false), is_whole)? {
                kept.list().orders.open_gap();
                // Before any other file can show the directory to have been in use. A failure is in the status.
                _ = kept.save_now();
            } else if born.is_none() {
                kept.save_soon();
            }
        }
        Ok(FenceFile { kept, are_rivals, news: Arc::default() })
    }

    /// `None` while the file is unreadable.
    pub fn record(&self) -> Option<Fences> {
        (!self.kept.is_unread()).then(|| self.kept.list().orders.clone())
    }

    pub fn brief(&self, node: &mut Node) {
        node.set_fences(self.record());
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
        let is_news = |it: &Fence| self.kept.list().orders.add(it.clone(), &self.are_rivals);
        if fences.into_iter().filter(is_news).count() == 0 {
            return Ok(());
        }
        self.brief(&mut hold.lock().ok_or(Error::Stopped)?.node);
        hold.lock().ok_or(Error::Stopped)?.confirm_cluster();
        self.news.notify_one();
        let kept = self.kept.clone();
        let saved = tokio::task::spawn_blocking(move || kept.save_now());
        saved.await.map_err(|_| Error::Stopped)?.map_err(Error::NotRecorded)
    }

    /// For a change that would be made again if a crash undid it.
    fn publish(&self, hold: &Hold) -> Option<()> {
        self.brief(&mut hold.lock()?.node);
        self.kept.save_soon();
        Some(())
    }

    /// Keeps the record up to date, until the server has stopped.
    pub async fn tend(
        self,
        hold: Hold,
        me: Name,
        fleet: watch::Receiver<Arc<Fleet>>,
    ) -> Option<()> {
        while self.kept.is_unread() {
            tokio::time::sleep(LOOK_FOR_DELETION_EVERY).await;
            hold.lock()?;
        }
        self.brief(&mut hold.lock()?.node);
        tokio::select! {
            () = catch_up::run(&self, &hold, &me, fleet.clone()) => None,
            end = returns::watch(&self, &hold, &me, fleet) => end,
        }
    }
}

/// A directory that has been used, and has no such file, is from 0.2.0, or its operator has deleted the file on purpose.
fn has_forgotten_nothing(dir: &dyn Dir, born: Option<u64>) -> io::Result<bool> {
    match small_file::birth(dir, ORDERS_FILE) {
        Err(it) if it.kind() == ErrorKind::NotFound => {
            Ok(dir.list()?.iter().any(|it| it == ROSTERS_FILE))
        }
        birth => Ok(born == Some(birth?)),
    }
}
