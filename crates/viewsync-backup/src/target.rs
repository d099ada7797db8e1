//! Which fleet a command is about.

use std::path::PathBuf;
use std::time::Duration;

use viewsync_ops::Client;
use viewsync_ops::managed::ManagedFleet;

#[derive(Debug, clap::Args)]
pub struct Target {
    /// The fleet file
    #[arg(long, short, env = "VIEWSYNC_FLEET", default_value = "fleet.toml", value_name = "FILE")]
    fleet: PathBuf,
    /// The operator port of any server of a managed fleet, in place of those in the file
    #[arg(long = "seed", env = "VIEWSYNC_SEED", value_delimiter = ',', value_name = "HOST:PORT")]
    seeds: Vec<String>,
    /// How long each server gets to say how it is doing
    #[arg(long, default_value_t = 2000, value_name = "MS")]
    timeout_ms: u64,
}

impl Target {
    /// With the record, if the fleet is managed. It fails if that is older than the file.
    pub async fn reach(&self) -> anyhow::Result<(Client, Option<ManagedFleet>)> {
        let timeout = Duration::from_millis(self.timeout_ms);
        Ok(ManagedFleet::reach(&self.fleet, &self.seeds, timeout).await?)
    }
}
