//! Takes the network, the disks and the zones from one of the lab's scenario files.

use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use serde::Deserialize;
use viewsync_conditions::{Conditions, DEFAULT_ZONES, Disk, MAX_ZONES, Network, between};

use super::plan::Options;

/// The file's other keys are the lab's.
#[derive(Deserialize)]
struct Scenario {
    #[serde(default)]
    fleet: Shape,
    network: Option<Network>,
    disk: Option<Disk>,
}

#[derive(Default, Deserialize)]
struct Shape {
    zones: Option<usize>,
}

pub fn load(path: &Path, options: &Options) -> anyhow::Result<Conditions> {
    let read = || {
        let Scenario { fleet, network, disk } = toml::from_str(&std::fs::read_to_string(path)?)?;
        ensure!(network.is_some() || disk.is_some(), "it has no `[network]` and no `[disk]`");
        let (servers, zones) = (options.servers as usize, fleet.zones.unwrap_or(DEFAULT_ZONES));
        let conditions = Conditions { servers, zones, seed: options.seed, network, disk };
        between(zones as f64, 1.0, MAX_ZONES as f64, "fleet.zones")
            .and_then(|()| conditions.check())
            .map_err(|bad| anyhow!("`{}` {}", bad.key, bad.problem))?;
        Ok(conditions)
    };
    read().with_context(|| format!("--conditions {}", path.display()))
}
