//! What is noticed only by looking at the data directory from time to time.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tracing::error;
use viewsync_proto::Name;
use viewsync_store::{RealDir, mark_outdated, small_file, states_set_aside};

use super::lock::Lock;
use super::{DataDir, ORDERS_FILE, lock, owner};

const LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct Seen {
    is_replaced: bool,
    /// Whether the states in the directory that has replaced it have been marked.
    has_marked: bool,
    set_aside: BTreeMap<Name, Vec<String>>,
}

impl DataDir {
    /// Runs until it is dropped.
    pub async fn watch(self, server: Name) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            self.look(&server).await;
        }
    }

    /// After an error, the next look tries again.
    pub async fn look(&self, server: &Name) {
        let (dir, server) = (self.clone(), server.clone());
        _ = tokio::task::spawn_blocking(move || dir.look_now(&server)).await;
    }

    fn look_now(&self, server: &Name) -> io::Result<()> {
        if !self.held.is_replaced()? {
            let found = states_set_aside(&*self.files)?.into_iter();
            let set_aside =
                found.filter_map(|(it, files)| Some((it.parse().ok()?, files))).collect();
            *lock(&self.seen) = Seen { set_aside, ..Seen::default() };
            return self.cluster.write(&*self.files);
        }
        if !std::mem::replace(&mut lock(&self.seen).is_replaced, true) {
            error!("{}", self.held.replaced());
        }
        if !lock(&self.seen).has_marked {
            self.mark_replacement(server)?;
            lock(&self.seen).has_marked = true;
        }
        Ok(())
    }

    /// A volume that was mounted late lacks all that this server has done since it started, and the next start
    /// could not tell.
    fn mark_replacement(&self, server: &Name) -> io::Result<()> {
        let (_lock, dir) = (Lock::take(&self.path)?, Arc::new(RealDir::new(&*self.path)));
        if owner::read(&*dir)?.as_ref() != Some(server) {
            return Ok(());
        }
        self.notes.taken().iter().try_for_each(|group| mark_outdated(dir.clone(), group))?;
        // As a copy of itself, its record of orders counts only once it has caught up.
        match small_file::read(&*dir, ORDERS_FILE, u64::MAX) {
            Err(it) if it.kind() == io::ErrorKind::NotFound => Ok(()),
            bytes => small_file::replace(&*dir, ORDERS_FILE, &bytes?),
        }
    }

    /// What is wrong with the directory as a whole.
    pub fn problem(&self) -> Option<String> {
        lock(&self.seen).is_replaced.then(|| self.held.replaced().to_string())
    }

    /// For each group, the names of the states that have been set aside.
    pub fn set_aside(&self) -> BTreeMap<Name, Vec<String>> {
        lock(&self.seen).set_aside.clone()
    }
}
