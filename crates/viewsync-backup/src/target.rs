//! Which fleet a command is about.

use std::path::PathBuf;
use std::time::Duration;

use viewsync::Fleet;
use viewsync_ops::Client;

#[derive(Debug, clap::Args)]
pub struct Target {
    /// The fleet file
    #[arg(long, short, env = "VIEWSYNC_FLEET", default_value = "fleet.toml", value_name = "FILE")]
    fleet: PathBuf,
    /// How long each server gets to say how it is doing
    #[arg(long, default_value_t = 2000, value_name = "MS")]
    timeout_ms: u64,
}

impl Target {
    pub fn client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(Fleet::load(&self.fleet)?, Duration::from_millis(self.timeout_ms))?)
    }
}
