//! What an operator is shown of a group's files.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// One group's use of a server's disk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[non_exhaustive]
pub struct DiskStatus {
    /// What its log and checkpoint take, with the room reserved for them. It is 0 if there is no log.
    pub used_bytes: u64,
    /// What is left on the whole disk.
    pub free_bytes: u64,
    /// Whether the log lacks its reserve of room.
    pub is_full: bool,
    /// How often the log has been synced.
    pub syncs: u64,
    /// How long all those syncs took.
    pub sync_micros: u64,
    /// The mean of the latest few or, if that is longer, the age of one that has yet to end.
    pub recent_sync_micros: u64,
    /// How many checkpoints have been written.
    pub checkpoints: u64,
    /// Set while the state is being loaded, from a log or from a saved file.
    pub load: Option<Load>,
}

/// How far a load has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// What has been read.
    pub read_bytes: u64,
    /// About how much there is.
    pub total_bytes: u64,
}

impl Load {
    /// From 0 to 1.
    pub fn share(self) -> f64 {
        (self.read_bytes as f64 / self.total_bytes.max(1) as f64).min(1.0)
    }
}

#[derive(Debug, Default)]
pub(super) struct Meter {
    pub totals: DiskStatus,
    syncing_since: Option<Instant>,
    /// Why the latest append or checkpoint failed, until one succeeds.
    pub append_failure: Option<String>,
    pub checkpoint_failure: Option<String>,
    /// Why the latest load failed, until one ends or the state is replaced.
    pub read_failure: Option<String>,
    /// Why the log lacks its reserve of room.
    pub shortage: Option<String>,
}

impl Meter {
    pub fn note_read(&mut self, read: &io::Result<Vec<Bytes>>) {
        if read.as_ref().map_or(true, Vec::is_empty) {
            self.read_failure = read.as_ref().err().map(|it| it.to_string());
        }
    }

    pub fn begin_sync(&mut self) {
        self.syncing_since = Some(Instant::now());
    }

    pub fn end_sync(&mut self) {
        let micros = self.present_sync_micros();
        self.syncing_since = None;
        let DiskStatus { syncs, sync_micros, recent_sync_micros, .. } = &mut self.totals;
        (*syncs, *sync_micros) = (*syncs + 1, *sync_micros + micros);
        *recent_sync_micros = (7 * *recent_sync_micros + micros) / 8;
    }

    fn present_sync_micros(&self) -> u64 {
        self.syncing_since.map_or(Duration::ZERO, |it| it.elapsed()).as_micros() as u64
    }

    pub fn status(&self) -> DiskStatus {
        let recent_sync_micros = self.totals.recent_sync_micros.max(self.present_sync_micros());
        DiskStatus { recent_sync_micros, is_full: self.shortage.is_some(), ..self.totals }
    }

    pub fn problem(&self) -> Option<String> {
        let say = |what: &str, why: &Option<String>| why.as_ref().map(|it| format!("{what}: {it}"));
        say("cannot read its state, and is trying again", &self.read_failure)
            .or_else(|| say("has no room for its log", &self.shortage))
            .or_else(|| say("cannot write its log", &self.append_failure))
            .or_else(|| say("cannot write a checkpoint", &self.checkpoint_failure))
    }
}
