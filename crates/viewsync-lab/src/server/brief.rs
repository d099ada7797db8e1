//! What the lab tells a server process: a brief as it starts, and then orders on its stdin.

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::clock::{Clock, Window};
use crate::plan::arrivals::Traffic;
use crate::plan::holdups::Holdup;

#[derive(Serialize, Deserialize)]
pub struct Brief {
    pub name: String,
    pub clock: Clock,
    /// If this is not known yet, an order will bring it.
    pub window: Option<Window>,
    /// The library's configuration, in TOML.
    pub fleet: String,
    pub data_dir: PathBuf,
    pub history: Option<PathBuf>,
    pub log_filter: String,
    pub state_kib: usize,
    #[serde(rename = "seats")]
    pub slots: Vec<SlotBrief>,
}

#[derive(Serialize, Deserialize)]
pub struct SlotBrief {
    pub group: usize,
    /// Gives the group's initial state.
    pub state_seed: u64,
    pub traffic: Traffic,
    pub holdup: Option<Holdup>,
}

impl Brief {
    pub fn save(&self, folder: &Path) -> Result<()> {
        Ok(std::fs::write(folder.join("brief.json"), serde_json::to_vec(self)?)?)
    }

    pub fn load(folder: &Path) -> Result<Brief> {
        Ok(serde_json::from_slice(&std::fs::read(folder.join("brief.json"))?)?)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Everybody is running: form the groups. One that knows its window does not wait for this.
    Form,
    /// Send on schedule.
    Go(Window),
    /// Write the last notes, and wait to be ended.
    Finish,
}
