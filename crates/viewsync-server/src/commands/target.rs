//! Which fleet a command is about, and how to reach it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use viewsync::directory::{Behind, Certainty, Seen};
use viewsync::{ConfigError, Fleet, Name};
use viewsync_ops::managed::{ManagedFleet, PATIENCE, RollFile};
use viewsync_ops::{Client, GroupOverview, Overview, Survey};

/// The exit code for a command that worked and found trouble. 1 is for a command that failed, and
/// 2 for one that was mistyped.
pub const TROUBLE: u8 = 3;
/// How often a command that is waiting asks again.
pub const LOOK_EVERY: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
pub struct FleetFile {
    /// The fleet file
    #[arg(long, short, env = "VIEWSYNC_FLEET", default_value = "fleet.toml", value_name = "FILE")]
    pub fleet: PathBuf,
}

impl FleetFile {
    pub fn load(&self) -> Result<Fleet, ConfigError> {
        Fleet::load(&self.fleet)
    }

    pub fn seen(&self) -> anyhow::Result<Seen> {
        Ok(RollFile::beside(&self.fleet).seen()?)
    }

    /// A command as it must be typed to be about this same file.
    pub fn complete(&self, command: &str) -> String {
        let default = std::env::var_os("VIEWSYNC_FLEET").unwrap_or("fleet.toml".into());
        match self.fleet.as_os_str() == default {
            true => command.to_owned(),
            false => format!("{command} --fleet {}", self.fleet.display()),
        }
    }
}

#[derive(Debug, clap::Args)]
pub struct RunningFleet {
    #[command(flatten)]
    pub file: FleetFile,
    /// The operator port of any server of a managed fleet, in place of those in the file
    #[arg(long = "seed", env = "VIEWSYNC_SEED", value_delimiter = ',', value_name = "HOST:PORT")]
    seeds: Vec<String>,
    /// How long each server gets to answer
    #[arg(long, default_value_t = 2000, value_name = "MS")]
    timeout_ms: u64,
}

impl RunningFleet {
    /// A client for a managed fleet's record, or else for the file. It fails if that record is older than the file.
    pub async fn reach(&self) -> anyhow::Result<(Client, Option<ManagedFleet>)> {
        Ok(ManagedFleet::reach(self.path()?, &self.seeds, self.timeout()).await?)
    }

    /// The same with any record, for a command that only looks.
    pub async fn glance(&self) -> anyhow::Result<(Client, Option<ManagedFleet>)> {
        Ok(ManagedFleet::glance(self.path()?, &self.seeds, self.timeout()).await?)
    }

    fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms)
    }

    fn path(&self) -> anyhow::Result<&Path> {
        let path = &self.file.fleet;
        anyhow::ensure!(
            path.try_exists().unwrap_or(true),
            "{}: cannot be read, since it does not exist: name the fleet file with --fleet or VIEWSYNC_FLEET",
            path.display()
        );
        Ok(path)
    }

    pub async fn client(&self) -> anyhow::Result<Client> {
        Ok(self.reach().await?.0)
    }

    /// As [`RunningFleet::glance`], but it fails for a fleet that is not managed.
    pub async fn managed(&self) -> anyhow::Result<ManagedFleet> {
        match self.glance().await? {
            (_, Some(fleet)) => Ok(fleet),
            (client, None) => Err(ManagedFleet::why_not_found(&client, &[]).await.into()),
        }
    }

    /// A managed fleet whose controller has answered, and so will judge each change.
    pub async fn directory(&self) -> anyhow::Result<ManagedFleet> {
        let mut fleet = self.managed().await?;
        let is_up = fleet.summary().is_some() || fleet.wait_until(PATIENCE, |_, _| true).await;
        // The change may be to add the file's other servers.
        if let Certainty::Behind(why @ Behind { version: Some(_), .. }) = fleet.certainty() {
            anyhow::bail!(why);
        }
        anyhow::ensure!(is_up, fleet.why_down());
        Ok(fleet)
    }
}

/// Of these groups, or of all if none is named.
pub async fn overview(client: &Client, groups: &[Name]) -> anyhow::Result<Overview> {
    let (fleet, survey) = (client.fleet(), client.survey().await);
    groups.iter().try_for_each(|group| check_known(fleet, &survey, group))?;
    Ok(match groups {
        [] => Overview::of(fleet, &survey),
        named => Overview::of_groups(fleet, &survey, named),
    })
}

/// One group, and the answers that it was merged from.
pub async fn look(client: &Client, group: &Name) -> anyhow::Result<(GroupOverview, Survey)> {
    let survey = client.survey_with(group).await;
    check_known(client.fleet(), &survey, group)?;
    Ok((GroupOverview::merge(group, client.fleet(), &survey), survey))
}

pub fn is_known(fleet: &Fleet, survey: &Survey, group: &Name) -> bool {
    fleet.group(group).is_some()
        || survey.statuses(group).next().is_some()
        || !survey.remembering(group).is_empty()
}

fn check_known(fleet: &Fleet, survey: &Survey, group: &Name) -> anyhow::Result<()> {
    anyhow::ensure!(
        is_known(fleet, survey, group),
        "the fleet file has no group {group}, and no server that answers knows it"
    );
    Ok(())
}

/// These servers, or all if none is named.
pub fn servers(fleet: &Fleet, named: &[Name]) -> anyhow::Result<Vec<Name>> {
    match named.iter().find(|name| fleet.server(name).is_none()) {
        Some(name) => anyhow::bail!("the fleet file has no server {name}"),
        None if named.is_empty() => Ok(fleet.servers().iter().map(|s| s.name.clone()).collect()),
        None => Ok(named.to_vec()),
    }
}

/// These groups, or all if none is named.
pub fn groups(fleet: &Fleet, named: &[Name]) -> anyhow::Result<Vec<Name>> {
    if let Some(name) = named.iter().find(|name| fleet.group(name).is_none()) {
        anyhow::bail!("the fleet file has no group {name}");
    }
    let all = fleet.groups().iter().map(|spec| spec.name.clone());
    Ok(all.filter(|group| named.is_empty() || named.contains(group)).collect())
}
