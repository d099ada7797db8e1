//! `viewsync create` and `viewsync retire`, in a managed fleet.

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Error, bail, ensure};
use viewsync::Name;
use viewsync::toml::Table;
use viewsync_ops::managed::group_table;

use super::keys;
use super::target::RunningFleet;
use super::text::{confirm_by, few, say};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The new groups. A cache's groups share a prefix only if they are created together
    #[arg(required = true)]
    groups: Vec<Name>,
    /// Their servers, which must all be running
    #[arg(long, value_delimiter = ',', required_unless_present_any = ["from", "replicas", "tag"], value_name = "SERVER")]
    roster: Vec<Name>,
    /// How many servers each is kept on, which the fleet chooses, and replaces if they die
    #[arg(long, conflicts_with_all = ["roster", "from"], value_name = "COUNT")]
    replicas: Option<u8>,
    /// A line of their table in a fleet file, such as 'app.prefix = "gala:"' (repeatable)
    #[arg(long = "set", value_name = "TOML")]
    settings: Vec<String>,
    /// Take each group's roster and settings from its [groups.NAME] table in this file
    #[arg(long, conflicts_with_all = ["roster", "settings"], value_name = "FILE")]
    from: Option<PathBuf>,
    /// Give this cache group the slot of this {tag}, with the keys that other groups have there, and their settings
    #[arg(long, value_parser = keys::slot_of_tag)]
    tag: Option<Range<u16>>,
    #[command(flatten, next_help_heading = "With --tag")]
    moving: keys::Options,
    /// How long to wait for applications to join them. They can still start afterwards
    #[arg(long, help_heading = None, default_value_t = 30, value_name = "SECONDS")]
    wait: u32,
    #[command(flatten, next_help_heading = None)]
    target: RunningFleet,
}

#[derive(Debug, clap::Args)]
pub struct RetireArgs {
    /// The servers, which must be stopped and on no group's roster
    #[arg(required = true)]
    servers: Vec<Name>,
    // Gains: frees a removed group's name and keys without these servers. Off because one that is only out of reach
    // goes on serving those keys. Turn it on once that is ruled out. See journal/2027-01-10-retiring-a-running-server.md.
    /// Your word that they are switched off, not just out of reach, and will never start with their
    /// files. Needed only if a group's removal waits for them
    #[arg(long)]
    erased: bool,
    // Gains: runs with no terminal. Off because the names can never be used again. Turn it on in a script that
    // means that. Nothing was measured. See journal/2027-01-10-a-managed-fleet.md.
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: RunningFleet,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let tables = args.tables()?;
    let mut fleet = args.target.directory().await?;
    if let Some(slot) = args.tag {
        let [group] = &args.groups[..] else { bail!("one tag can be given to only one group") };
        let table = tables[&**group].as_table().cloned().unwrap_or_default();
        keys::create_for(&mut fleet, (group.clone(), table), slot, args.moving).await?;
        return Ok(ExitCode::SUCCESS);
    }
    ensure!(!args.moving.dry_run && !args.moving.break_across_slots, "that option needs --tag");
    fleet.create_groups(tables, Duration::from_secs(args.wait.into())).await?;
    say(format_args!("created {}", few(&args.groups, 8)));
    Ok(ExitCode::SUCCESS)
}

impl Args {
    fn tables(&self) -> anyhow::Result<Table> {
        let Some(path) = &self.from else {
            let mut table = group_table(&self.roster, &self.settings.join("\n"))
                .map_err(Error::msg)
                .context("in --set")?;
            table.extend(self.replicas.map(|it| ("replicas".into(), it.into())));
            return Ok(self
                .groups
                .iter()
                .map(|it| (it.to_string(), table.clone().into()))
                .collect());
        };
        let shown = path.display();
        let text = std::fs::read(path).with_context(|| format!("cannot read {shown}"))?;
        let file = viewsync::app_table(&text).with_context(|| shown.to_string())?;
        let table_of = |name: &Name| {
            let table = file.get("groups").and_then(|it| it.get(&**name));
            Ok((
                name.to_string(),
                table.with_context(|| format!("{shown} has no [groups.{name}]"))?.clone(),
            ))
        };
        self.groups.iter().map(table_of).collect()
    }
}

pub async fn retire(args: RetireArgs) -> anyhow::Result<ExitCode> {
    let RetireArgs { servers, erased, yes, target } = args;
    let mut fleet = target.directory().await?;
    if !yes {
        say(format_args!("No server can ever again be called {}.", few(&servers, 8)));
        confirm_by("`retire`", "retire")?;
    }
    for server in &servers {
        fleet.retire(server, erased).await?;
        say(format_args!("retired {server}"));
    }
    Ok(ExitCode::SUCCESS)
}
