//! `viewsync apply`: editing a managed fleet's record.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, bail};
use viewsync::directory::{
    Edit, GroupEntry, Item, Key, Record, Summary, Version, is_directory_group,
};
use viewsync::{Fleet, Name};
use viewsync_ops::managed::{Command, ManagedFleet, edit_of, fleet_of, local_settings, to_text};
use viewsync_ops::{Goal, differences};

use super::status::say_waiting_items;
use super::target::{RunningFleet, TROUBLE};
use super::text::{count, few, say, say_problems};

/// The rest of a plan is only counted.
const MOST_SHOWN: usize = 20;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// What `show` printed, with your changes, or any part of a fleet file
    file: PathBuf,
    // Gains: a part needs no version line. Off because an old file would then undo other people's edits. Turn it on
    // for a file that has only what you mean to set. Nothing was measured. See journal/2027-01-10-a-managed-fleet.md.
    /// Set what the file has, even where the record has changed since the file's version
    #[arg(long)]
    overwrite: bool,
    /// How long to wait for groups that are moving. They go on afterwards
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    wait: u32,
    // It is off for the same reason as that of `reload`.
    /// Succeed as soon as most servers have the edit
    #[arg(long, conflicts_with = "wait")]
    no_wait: bool,
    #[command(flatten)]
    target: RunningFleet,
}

fn read(path: &Path) -> anyhow::Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// What this file would change. Whatever no record has must be as in the file that the command reaches the fleet by.
pub fn edit_in(path: &Path, target: &RunningFleet, record: &Record) -> anyhow::Result<Edit> {
    let (text, local) = (read(path)?, Fleet::load_local(&target.file.fleet)?);
    let in_file = |why| Error::msg(why).context(path.display().to_string());
    let ours = local_settings(&read(&target.file.fleet)?).map_err(Error::msg)?;
    let edit = edit_of(&local, record, &text).map_err(in_file)?;
    let theirs = local_settings(&text).map_err(in_file)?;
    let plain = |table| Fleet::from_toml(&to_text(&local, table, record).ok()?).ok();
    let mut both = ours.clone();
    both.extend(theirs);
    if both != ours && plain(both) != plain(ours) {
        bail!(
            "`tls`, `auth`, `users` and `insecure` are not in the record: change them in each server's own file, \
             and run `viewsync reload`"
        );
    }
    Ok(edit)
}

pub fn say_plan(local: &Fleet, record: &Record, edit: &Edit) -> anyhow::Result<()> {
    let (old, mut new) = (record.description(), record.description().clone());
    let items = edit.changes_to(old);
    items.iter().for_each(|it| new.set(it.clone()));
    let (before, after) =
        (fleet_of(local, old).map_err(Error::msg)?, fleet_of(local, &new).map_err(Error::msg)?);
    for item in items.iter().take(MOST_SHOWN) {
        let change = match item {
            Item::Setting(_, value) => format!("set it to {value}"),
            Item::Server(name, _) if old.servers.contains_key(name) => "change it".into(),
            Item::Server(_, server) => format!("add it, at {}", server.address),
            Item::Group(name, group)
                if old.groups.get(name).is_some_and(|it| it.replicas != group.replicas) =>
            {
                match group.replicas {
                    Some(replicas) => format!("keep it on {}", count(replicas.into(), "server")),
                    None => {
                        format!("keep it on {}, and replace none of them", few(&group.roster, 8))
                    }
                }
            }
            Item::Group(name, _) => match before.configuration(name).zip(after.configuration(name))
            {
                Some((before, after)) if before != after => differences(&before, &after).join("; "),
                _ => "change it".into(),
            },
        };
        say(format_args!("{}: {change}", item.key()));
    }
    if items.len() > MOST_SHOWN {
        say(format_args!("and {} more", items.len() - MOST_SHOWN));
    }
    Ok(())
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut fleet = args.target.directory().await?;
    let record = fleet.record().clone();
    let mut edit = edit_in(&args.file, &args.target, &record)?;
    if args.overwrite {
        edit.based_on = Some(record.version());
    }
    // The edit has only what differs from the record, which an earlier run may have changed already.
    let file = viewsync::app_table(read(&args.file)?.as_bytes())?;
    let is_named = |group: &Name| file.get("groups").is_some_and(|it| it.get(&**group).is_some());
    let keys = Vec::from_iter(edit.changes_to(record.description()).iter().map(Item::key));
    say_plan(&Fleet::load_local(&args.target.file.fleet)?, &record, &edit)?;
    let made_durable = made_durable(&record, &edit);
    let version = fleet.change(Command::Apply(edit)).await?;
    match few(&keys, 8) {
        keys if keys.is_empty() => say("the record has all of that already"),
        keys => say(format_args!("changed {keys}")),
    }
    if args.no_wait {
        return Ok(ExitCode::SUCCESS);
    }
    // A repeat waits for whatever an earlier run left moving.
    let changes_no_group = keys.iter().all(|it| !matches!(it, Key::Group(_)));
    let concerns = |group: &Name| {
        changes_no_group || is_named(group) || keys.contains(&Key::Group(group.clone()))
    };
    let (began, wait) = (Instant::now(), Duration::from_secs(args.wait.into()));
    if !follow(&mut fleet, version, concerns, wait).await {
        return Ok(TROUBLE.into());
    }
    let (record, summary) = (fleet.record(), fleet.summary().with_context(|| fleet.why_down())?);
    let groups = record.description().groups.keys().filter(|it| {
        !record.is_starting(it) && (is_named(it) || concerns(it) && !summary.stopped.contains(it))
    });
    let wait = wait.saturating_sub(began.elapsed());
    // Every other server has just been seen to follow this version.
    let goal = Goal::Wanted { unaware: Arc::new(summary.silent.iter().cloned().collect()) };
    let mut unfinished = fleet.complete(groups, goal, wait).await?.unfinished;
    let agreed = made_durable.iter().filter(|it| !unfinished.contains_key(*it));
    unfinished.extend(fleet.complete(Vec::from_iter(agreed), Goal::Logged, wait).await?.unfinished);
    // The controller does not call a group moving while a hold, or a lack of servers, keeps it as it is.
    for (name, group) in record.description().groups.iter().filter(|it| is_named(it.0)) {
        if let Some(replicas) = group
            .replicas
            .filter(|it| group.roster.len() != usize::from(*it) && !is_directory_group(name))
        {
            let why =
                if record.is_held() { "moves are on hold" } else { "no other server can take it" };
            unfinished.insert(
                name.clone(),
                format!(
                    "it is on {}, and not {replicas}, since {why}",
                    count(group.roster.len(), "server")
                ),
            );
        }
    }
    say_problems("not finished", &unfinished);
    Ok(if unfinished.is_empty() { ExitCode::SUCCESS } else { TROUBLE.into() })
}

/// Only the servers know what the application makes of a table that does not say.
fn made_durable(record: &Record, edit: &Edit) -> Vec<Name> {
    let says = |it: &GroupEntry| {
        viewsync::app_table(it.settings.as_bytes()).ok()?.get("durable")?.as_bool()
    };
    let may_flip = |(group, new): &(&Name, &GroupEntry)| {
        let old = record.description().groups.get(*group).map(says);
        old.is_some_and(|old| {
            matches!((old, says(new)), (Some(false), None | Some(true)) | (None, Some(true)))
        })
    };
    edit.items.groups.iter().filter(may_flip).map(|it| it.0.clone()).collect()
}

/// Returns whether every running server has put the version into effect, and these groups have moved.
async fn follow(
    fleet: &mut ManagedFleet,
    version: Version,
    concerns: impl Fn(&Name) -> bool,
    wait: Duration,
) -> bool {
    let moving = |it: &Summary| Vec::from_iter(it.moving.iter().filter(|it| concerns(it)).cloned());
    // A server that is new to this controller has yet to tell it of any group.
    let has_ended = |_: &ManagedFleet, it: &Summary| {
        let is_held_up = |group: &Name| {
            it.waiting.values().any(|it| it.contains_key(&Key::Group(group.clone())))
        };
        it.can_publish && it.have_followed(version) && moving(it).iter().all(is_held_up)
    };
    fleet.wait_until(wait, has_ended).await;
    let Some(summary) = fleet.summary() else {
        say(fleet.why_down());
        return false;
    };
    let behind = summary.behind.iter().filter(|(_, count)| **count < version.count);
    let stopped = summary
        .stopped
        .iter()
        .filter(|it| concerns(it) && fleet.record().has_changed_since(it, version));
    let problems = [
        ("not yet in effect at", few(behind.map(|(server, _)| server), 8)),
        ("still moving, as `viewsync status` explains:", few(moving(summary), 8)),
        ("not running, and so not changed yet:", few(stopped, 8)),
    ];
    problems
        .iter()
        .filter(|(_, it)| !it.is_empty())
        .for_each(|(label, it)| say(format_args!("{label} {it}")));
    say_waiting_items(summary);
    let holds_up_a_group = summary
        .waiting
        .values()
        .flatten()
        .any(|(it, _)| matches!(it, Key::Group(it) if concerns(it)));
    problems.iter().all(|(_, it)| it.is_empty()) && !holds_up_a_group
}
