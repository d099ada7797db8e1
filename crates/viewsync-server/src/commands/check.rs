//! `viewsync check`: what is wrong with a fleet file, and what it would change, before it is used.

mod findings;
mod program;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use viewsync::directory::is_directory_group;
use viewsync_ops::Client;
use viewsync_ops::managed::Command;

use self::findings::Findings;
use self::program::Program;
use super::apply;
use super::plan::Plan;
use super::target::{RunningFleet, TROUBLE};
use super::text::{count, say, say_problems};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The fleet file, as another way to give --fleet
    file: Option<PathBuf>,
    #[command(flatten)]
    target: RunningFleet,
    // Gains: needs no running fleet. Off because only the servers can say that an edit would lose
    // data. Turn it on before a fleet's first start, or where it cannot be reached. Nothing was
    // measured. See journal/2027-01-04-operator-commands.md.
    /// Look only at the file, and ask no server
    #[arg(long)]
    offline: bool,
    // Gains: a warning stops a script. Off because a file with warnings can be meant as it is.
    // Turn it on in a pipeline that ships files. Nothing was measured, and it has no journal
    // entry.
    /// Exit with 3 if there are warnings
    #[arg(long)]
    strict: bool,
    /// Which program will run the file [default: told from the groups' `app` tables]
    #[arg(long = "for", value_enum)]
    program: Option<Program>,
}

pub async fn run(mut args: Args) -> anyhow::Result<ExitCode> {
    args.target.file.fleet = args.file.unwrap_or(args.target.file.fleet);
    let (path, fleet) = (&args.target.file.fleet, args.target.file.load()?);
    let directories =
        fleet.groups().iter().map(|it| it.name.clone()).filter(|it| is_directory_group(it));
    let fleet = fleet.clone().without_groups(&Vec::from_iter(directories));
    let Findings { errors, warnings } = Findings::of(&fleet, args.program);
    errors.iter().for_each(|error| say(format_args!("error: {error}")));
    warnings.iter().for_each(|warning| say(format_args!("warning: {warning}")));
    anyhow::ensure!(errors.is_empty(), "servers would not start with {}", path.display());
    if !args.offline {
        match args.target.glance().await {
            Ok((client, Some(mut fleet))) => {
                let edit = apply::edit_in(path, &args.target, fleet.record())?;
                apply::say_plan(client.fleet(), fleet.record(), &edit)?;
                let refused = || format!("`apply` would refuse {}", path.display());
                fleet.change(Command::Check(edit)).await.with_context(refused)?;
            }
            Ok((client, None)) => anyhow::ensure!(
                try_on_servers(&client).await,
                "a reload of {} would be refused",
                path.display()
            ),
            Err(error) => say(format_args!("no server was asked what would change: {error}")),
        }
    }
    say(format_args!(
        "{} is valid: {}, {}, {}",
        path.display(),
        count(fleet.servers().len(), "server"),
        count(fleet.groups().len(), "group"),
        count(warnings.len(), "warning"),
    ));
    Ok(if args.strict && !warnings.is_empty() { TROUBLE.into() } else { ExitCode::SUCCESS })
}

/// Says what a reload would do. Returns false if anything would be refused.
async fn try_on_servers(client: &Client) -> bool {
    let plan = Plan::make(client).await;
    plan.say();
    say_problems("refused by", &plan.refusals);
    say_problems("no answer from", &plan.unreachable);
    if plan.unreachable.len() == client.fleet().servers().len() {
        say(
            "no server answers, so only the file was checked. If its groups are running on servers \
             that it no longer has, nobody can tell them: put them back under [servers] until the \
             groups have moved",
        );
    } else if !plan.targets.values().any(|it| it.is_change) && !plan.is_refused_whole() {
        say("no group will change its roster or settings");
    }
    plan.refusals.is_empty() && !plan.is_refused_whole()
}
