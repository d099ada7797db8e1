//! `viewsync check`: what is wrong with a fleet file, and what it would change, before it is used.

mod findings;
mod program;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use viewsync::Fleet;
use viewsync::directory::{Edit, is_directory_group};
use viewsync_ops::Client;
use viewsync_ops::managed::{Command, ManagedFleet, fleet_of};

use self::findings::Findings;
use self::program::Program;
use super::apply;
use super::plan::Plan;
use super::target::{RunningFleet, TROUBLE};
use super::text::{count, say, say_problems};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The fleet file, as another way to give --fleet. Or a part of one, as `apply` takes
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
    if let Some(part) = args.file.as_ref().filter(|it| !args.offline && is_a_part(it)) {
        return check_part(part, &args).await;
    }
    args.target.file.fleet = args.file.take().unwrap_or(args.target.file.fleet);
    let path = &args.target.file.fleet;
    let (fleet, warnings) = examine(args.target.file.load()?, path, args.program)?;
    if !args.offline {
        match args.target.glance().await {
            Ok((_, Some(mut fleet))) => {
                let edit = apply::edit_in(path, &args.target, fleet.record())?;
                try_on_the_directory(&mut fleet, edit, path).await?;
            }
            Ok((client, None)) => anyhow::ensure!(
                try_on_servers(&client).await,
                "a reload of {} would be refused",
                path.display()
            ),
            Err(error) => say(format_args!("no server was asked what would change: {error}")),
        }
    }
    Ok(conclude(path, &fleet, warnings, args.strict))
}

/// A whole file names its cluster and some server. One that cannot be read is judged as whole, which says why.
fn is_a_part(path: &Path) -> bool {
    let table = std::fs::read(path).ok().and_then(|it| viewsync::app_table(&it).ok());
    table.is_some_and(|it| !it.contains_key("cluster") || !it.contains_key("servers"))
}

/// It means something only beside a managed fleet's record, so what is examined is that record with the edit made.
async fn check_part(path: &Path, args: &Args) -> anyhow::Result<ExitCode> {
    let needs_a_record = || {
        format!(
            "{} lacks `cluster` or [servers], and only a managed fleet takes a part of a file",
            path.display()
        )
    };
    let mut managed = args.target.directory().await.with_context(needs_a_record)?;
    let edit = apply::edit_in(path, &args.target, managed.record())?;
    let mut result = managed.record().description().clone();
    edit.changes_to(managed.record().description()).into_iter().for_each(|it| result.set(it));
    let result = fleet_of(managed.client()?.fleet(), &result).map_err(anyhow::Error::msg)?;
    let (fleet, warnings) = examine(result, path, args.program)?;
    try_on_the_directory(&mut managed, edit, path).await?;
    Ok(conclude(path, &fleet, warnings, args.strict))
}

/// Says what is wrong. Gives the fleet without its directory, and the number of warnings.
fn examine(fleet: Fleet, path: &Path, program: Option<Program>) -> anyhow::Result<(Fleet, usize)> {
    let names = fleet.groups().iter().map(|it| it.name.clone());
    let directories = Vec::from_iter(names.filter(|it| is_directory_group(it)));
    let fleet = fleet.without_groups(&directories);
    let Findings { errors, warnings } = Findings::of(&fleet, program);
    errors.iter().for_each(|error| say(format_args!("error: {error}")));
    warnings.iter().for_each(|warning| say(format_args!("warning: {warning}")));
    anyhow::ensure!(errors.is_empty(), "servers would not start with {}", path.display());
    Ok((fleet, warnings.len()))
}

fn conclude(path: &Path, fleet: &Fleet, warnings: usize, is_strict: bool) -> ExitCode {
    say(format_args!(
        "{} is valid: {}, {}, {}",
        path.display(),
        count(fleet.servers().len(), "server"),
        count(fleet.groups().len(), "group"),
        count(warnings, "warning"),
    ));
    if is_strict && warnings > 0 { TROUBLE.into() } else { ExitCode::SUCCESS }
}

/// Says what `apply` would do.
async fn try_on_the_directory(
    fleet: &mut ManagedFleet,
    edit: Edit,
    path: &Path,
) -> anyhow::Result<()> {
    apply::say_plan(fleet.client()?.fleet(), fleet.record(), &edit)?;
    let refused = || format!("`apply` would refuse {}", path.display());
    fleet.change(Command::Check(edit)).await.map(drop).with_context(refused)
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
