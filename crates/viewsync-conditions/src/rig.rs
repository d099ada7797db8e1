//! Puts conditions into effect for the servers of one run.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

use crate::emulator::{Addressing, Emulator, Figures, Loss, address_of};
use crate::{Conditions, Guest, now};

const PRELOAD: &str = "libviewsync_preload.so";

/// A run's network and disks. Dropping it stops the emulator.
pub struct Rig {
    conditions: Conditions,
    emulator: Option<Emulator>,
    /// Whether servers must dial from their own addresses.
    binds: bool,
    /// The library that servers load, if they need it.
    preload: Option<PathBuf>,
    scratch: TempDir,
}

impl Rig {
    /// With a network, the process must be in a network namespace of its own. The emulator then
    /// takes a quarter of the cores, and the calling thread, and all that it starts, keep to the rest.
    pub fn start(conditions: Conditions, addressing: Addressing) -> Result<Rig> {
        let binds = conditions.network.is_some() && matches!(addressing, Addressing::ByAddress);
        let preload = (binds || conditions.disk.is_some()).then(find_preload).transpose()?;
        let start = |network| Emulator::start(&conditions, network, addressing);
        let emulator = conditions.network.as_ref().map(start).transpose()?;
        let scratch = TempDir::with_prefix("viewsync-rig-")?;
        Ok(Rig { conditions, emulator, binds, preload, scratch })
    }

    /// Has the process that this command starts be one of the servers.
    pub fn host(&self, server: usize, command: &mut Command) -> Result<()> {
        let Some(preload) = &self.preload else { return Ok(()) };
        let guest = Guest {
            server,
            servers: self.conditions.servers,
            seed: self.conditions.seed,
            disk: self.conditions.disk.clone(),
            start_file: self.start_file(),
            source: self.binds.then(|| address_of(server)),
        };
        command.env("LD_PRELOAD", preload).env(Guest::VARIABLE, serde_json::to_string(&guest)?);
        Ok(())
    }

    /// Says when the measured time begins, from which each `at_s` counts, and how long it is.
    pub fn measure(&self, begins_in: Duration, length: Duration) -> Result<()> {
        let start = now() + begins_in.as_nanos() as i64;
        self.emulator.iter().for_each(|emulator| emulator.measure(start, length));
        let draft = self.start_file().with_extension("draft");
        fs::write(&draft, start.to_string())?;
        Ok(fs::rename(draft, self.start_file())?)
    }

    /// Has a server lose packets on all its links, beyond what those lose anyway.
    pub fn set_loss(&self, server: usize, loss: Loss) {
        self.emulator.iter().for_each(|emulator| emulator.set_loss(server, loss));
    }

    /// What the emulator carried in the measured time, if there is one. Fails if it broke down.
    pub fn figures(&self) -> Result<Option<Figures>> {
        self.emulator.as_ref().map(Emulator::figures).transpose()
    }

    fn start_file(&self) -> PathBuf {
        self.scratch.path().join("start")
    }
}

fn find_preload() -> Result<PathBuf> {
    let path = env::current_exe().context("cannot find this program")?.with_file_name(PRELOAD);
    let shown = path.display().to_string();
    ensure!(
        path.exists(),
        "there is no {shown}: build the whole workspace, or `-p viewsync-preload`"
    );
    // The loader would split the path there, and run the server without the library.
    ensure!(!shown.contains([' ', ':']), "cannot preload {shown}, which has a space or a colon");
    Ok(path)
}
