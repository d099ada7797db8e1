//! The orders that this server has recorded, so that the servers which they passed over get no consent from it.

mod catch_up;
mod outsiders;
mod sightings;

use std::io;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use viewsync_proto::{AreRivals, Configuration, Fence, Fences, Name, Node, ScopeOf};
use viewsync_store::{Dir, small_file};

use super::kept::Kept;
use crate::config::Fleet;
use crate::data_dir::{DataDir, ORDERS_FILE};
use crate::error::Error;
use crate::state::Hold;

/// Beyond this size, the file takes nothing from a peer about a group that this server has never heard of.
const MOST_UNCHECKED_BYTES: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
struct Contents {
    orders: Fences,
    /// The birth of the file that they were written to.
    born: Option<u64>,
    /// The directory's [tenure](DataDir::tenure) at the time. Release 0.2.0 answers orders, and records none.
    #[serde(default)]
    tenure: u64,
}

/// A file that is missing or unreadable may have held anything.
impl Default for Contents {
    fn default() -> Contents {
        let mut orders = Fences::default();
        orders.open_gap();
        Contents { orders, born: None, tenure: 0 }
    }
}

#[derive(Clone)]
pub(super) struct FenceFile {
    kept: Arc<Kept<Contents>>,
    are_rivals: AreRivals,
    /// An order has been recorded, or an epoch may be about to begin without one.
    news: Arc<Notify>,
}

impl FenceFile {
    pub fn open(dir: Option<&DataDir>, are_rivals: AreRivals) -> Result<FenceFile, Error> {
        let kept =
            Kept::open_stamped(dir, ORDERS_FILE, |it: &mut Contents, born| it.born = Some(born))?;
        let born = kept.list().born;
        let is_whole = |dir: &DataDir| {
            is_original(&*dir.files, born)
                .map_err(|it| Error::UnlistedDataDir(dir.path().into(), it))
        };
        let tenure = dir.map_or(0, |it| it.tenure().id);
        let was_rolled_back = std::mem::replace(&mut kept.list().tenure, tenure) != tenure;
        if !dir.map_or(Ok(false), is_whole)? || was_rolled_back {
            kept.list().orders.open_gap();
            kept.save_soon();
        }
        Ok(FenceFile { kept, are_rivals, news: Arc::default() })
    }

    pub fn record(&self) -> Fences {
        self.kept.list().orders.clone()
    }

    pub fn has_gap(&self) -> bool {
        self.kept.list().orders.has_gap()
    }

    pub fn brief(&self, node: &mut Node) {
        node.set_fences(Some(self.record()));
    }

    pub fn problem(&self) -> Option<String> {
        self.kept.problem()
    }

    pub fn has_room_for(&self, unchecked: &[u8]) -> bool {
        let kept = serde_json::to_vec(&*self.kept.list()).expect("a fence is plain data");
        kept.len() + unchecked.len() <= MOST_UNCHECKED_BYTES
    }

    /// Returns once they are on disk, if this server has one. `given_at_ms` is for those that come from the operator.
    pub async fn add(
        &self,
        hold: &Hold,
        fences: Vec<Fence>,
        given_at_ms: Option<u64>,
    ) -> Result<(), Error> {
        let before = self.kept.list().orders.clone();
        for fence in &fences {
            self.kept.list().orders.add(fence.clone(), given_at_ms, &self.are_rivals);
            // Each is compared with all before it, and there may be hundreds.
            tokio::task::yield_now().await;
        }
        if self.kept.list().orders == before && fences.iter().all(|it| it.silent.is_empty()) {
            return Ok(());
        }
        self.brief(&mut hold.lock().ok_or(Error::Stopped)?.node);
        hold.lock().ok_or(Error::Stopped)?.confirm_cluster();
        self.news.notify_one();
        let kept = self.kept.clone();
        let saved = tokio::task::spawn_blocking(move || kept.save_now());
        saved.await.map_err(|_| Error::Stopped)?.map_err(Error::NotRecorded)
    }

    /// An epoch of `auto_init` may know of no earlier one, and then needs passes of its own.
    pub fn expect_new_epochs(&self) {
        self.news.notify_one();
    }

    pub fn expect_new_group(
        &self,
        hold: &Hold,
        (group, its): (&Name, &Configuration),
        mark: u64,
        precedes: impl Fn(&str) -> bool,
    ) {
        let mut contents = self.kept.list();
        let before = contents.orders.clone();
        contents.orders.reopen_gap_for(group);
        contents.orders.hear_of_creation((group, its), mark, precedes, &self.are_rivals);
        let has_changed = contents.orders != before;
        drop(contents);
        if has_changed {
            self.publish(hold);
        }
        self.expect_new_epochs();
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
        scope_of: ScopeOf,
    ) -> Option<()> {
        self.brief(&mut hold.lock()?.node);
        tokio::select! {
            () = catch_up::run(&self, &hold, &me, fleet.clone()) => None,
            end = outsiders::run(&self, &hold, &me, fleet.clone()) => end,
            end = sightings::watch(&self, &hold, &me, fleet, &scope_of) => end,
        }
    }
}

pub(super) fn wall_clock_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn is_original(dir: &dyn Dir, born: Option<u64>) -> io::Result<bool> {
    born.map_or(Ok(false), |born| Ok(!small_file::is_copy(dir, ORDERS_FILE, born)?))
}
