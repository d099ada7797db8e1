//! `viewsync force`: the one command that can lose data, and so the one that argues.

use std::io::{self, Write};
use std::process::ExitCode;
use std::slice;

use anyhow::{bail, ensure};
use viewsync::{Name, Origin};
use viewsync_ops::{Client, Forced, GroupOverview, Overview, Role, word};

use super::status::say_servers;
use super::target::{self, RunningFleet};
use super::text::{few, say, say_problems};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The group that has no primary
    group: Name,
    /// The servers that are gone for good: switched off, and not just out of reach
    #[arg(long, required = true, num_args = 1.., value_delimiter = ',', value_name = "SERVER")]
    gone: Vec<Name>,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: RunningFleet,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let client = args.target.client()?;
    let forced = Forced { group: args.group, gone: args.gone };
    let (overview, group) = look(&client, &forced).await?;
    say_servers(&overview, &group);
    let mut survivors = survivors(&group, &forced)?;
    say_what_may_be_lost(&forced, &survivors);
    if !args.yes {
        confirm(&forced.group)?;
        // The operator may have thought about it for some time.
        survivors = self::survivors(&look(&client, &forced).await?.1, &forced)?;
    }

    // One that hears late refuses, because the rest have formed the group: only the outcome counts.
    let replies = client.force(&survivors, &forced).await;
    let (overview, group) = look(&client, &forced).await?;
    let Some(view) = group.view.as_ref().filter(|_| group.has_primary) else {
        say_servers(&overview, &group);
        say_problems(
            "at",
            replies.iter().filter_map(|(at, reply)| Some((at, reply.as_ref().err()?))),
        );
        bail!("{} has not formed", group.group);
    };
    let loss = match view.origin {
        Origin::MayHaveLost => "applications are told that data may have been lost",
        Origin::FirstStart => "no server remembered an earlier one",
        Origin::NothingLost => "nothing was lost",
    };
    say(format_args!("{} has a primary in epoch {}; {loss}.", group.group, view.epoch));
    say(format_args!("Now replace {} in the fleet file.", few(&forced.gone, 8)));
    Ok(ExitCode::SUCCESS)
}

async fn look(client: &Client, forced: &Forced) -> anyhow::Result<(Overview, GroupOverview)> {
    let mut overview = target::overview(client, slice::from_ref(&forced.group)).await?;
    let group = overview.groups.remove(0);
    Ok((overview, group))
}

/// Those who will form the group, unless what can be seen from here contradicts the operator.
fn survivors(group: &GroupOverview, forced: &Forced) -> anyhow::Result<Vec<Name>> {
    let name = &group.group;
    ensure!(!group.has_primary, "{name} has a primary, so there is nothing to force");
    for gone in &forced.gone {
        let listed = group.servers.iter().any(|server| server.server == *gone);
        let awaited = group.waiting_for.iter().any(|blame| blame.server == *gone);
        ensure!(listed || awaited, "{gone} is not one of the servers of {name}");
    }
    let mut survivors = Vec::new();
    for server in &group.servers {
        let (server, role) = (&server.server, server.role);
        match (forced.gone.contains(server), role) {
            (true, Role::Joined(_)) => bail!("{server} is not gone: it has just answered"),
            (true, Role::Unreachable | Role::NotJoined) => {}
            (false, Role::Joined(_)) => survivors.push(server.clone()),
            (false, _) => bail!("{server} is {}: bring it back, or name it as gone", word(role)),
        }
    }
    ensure!(!survivors.is_empty(), "no server of {name} would be left");
    Ok(survivors)
}

fn say_what_may_be_lost(Forced { group, gone }: &Forced, survivors: &[Name]) {
    let (gone, survivors) = (few(gone, usize::MAX), few(survivors, usize::MAX));
    say(format_args!(
        "
This forms {group} anew from {survivors}, without {gone}.
What may be lost:
  - Whatever only {gone} had, even if it was reported stable.
  - The state of every survivor but the most advanced, from which the others start again.
If {gone} can still run, cut off from here, there may be two primaries, each taking sends.
Make sure that they are switched off."
    ));
}

fn confirm(group: &str) -> anyhow::Result<()> {
    write!(io::stdout(), "Type the group's name to go on: ")?;
    io::stdout().flush()?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == group, "not confirmed; nothing was changed");
    Ok(())
}
