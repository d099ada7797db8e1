//! `viewsync remove`: the only way to be rid of a group, since leaving it out of a file is not.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::ensure;
use viewsync::Name;
use viewsync::directory::{Record, is_directory_group};
use viewsync_ops::managed::ManagedFleet;
use viewsync_ops::{Client, GroupOverview, RequestError, Survey};
use viewsync_plan::pieces;

use super::target::{RunningFleet, TROUBLE, is_known};
use super::text::{confirm, few, say, say_problems};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The group. Unless the fleet is managed, its file must no longer have it
    group: Name,
    // Gains: runs with no terminal. Off because the group's state is then gone for good. Turn it
    // on only in a script that means that. Nothing was measured, and it has no journal entry.
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: RunningFleet,
}

pub async fn run(Args { group: name, yes, target }: Args) -> anyhow::Result<ExitCode> {
    let (client, managed) = target.reach().await?;
    // A group that the record lacks is removed as in any other fleet, once the directory has said so.
    if managed.is_some() {
        let fleet = target.directory().await?;
        if fleet.record().mark_of(&name).is_some() {
            return by_tombstone(fleet, &name, yes).await;
        }
    }
    let (mut group, mut survey) = look(&client, &name).await?;
    let mut holders = holders(&group, &survey)?;
    if !holders.is_empty() {
        let state = if group.has_primary { "is running" } else { "has no primary" };
        say(format_args!(
            "{name} {state}, and its roster is {}.\nThis makes {} drop it and forget that it has run. \
         All of its state will be lost, for good.",
            few(&group.roster, 8),
            few(&holders, 8),
        ));
        if !yes {
            confirm(&name)?;
            (group, survey) = look(&client, &name).await?;
            holders = self::holders(&group, &survey)?;
        }
    }

    let (mut removed, mut refused) = (Vec::new(), Vec::new());
    let mut missed: BTreeSet<_> = group.roster.into_iter().collect();
    // The notes that answer may be from before a move, so any silent server may still run it.
    missed.extend(client.fleet().servers().iter().map(|it| it.name.clone()));
    // So may one that the file has dropped, unless the group is seen to run without it.
    if !group.has_primary {
        missed.extend(survey.past_servers.get(&name).into_iter().flatten().cloned());
    }
    missed.retain(|server| !survey.answers.contains_key(server));
    for (server, reply) in client.remove(&holders, &name).await {
        match reply {
            Ok(()) => removed.push(server),
            Err(RequestError::Refused(why)) => refused.push((server, why)),
            Err(RequestError::Unreachable(_)) => _ = missed.insert(server),
        }
    }
    // The others may count it still, if their files have dropped its servers too.
    if refused.is_empty() {
        let others = survey.answers.keys().filter(|it| !holders.contains(it));
        let replies = client.remove(&Vec::from_iter(others.cloned()), &name).await;
        missed.extend(replies.into_iter().filter_map(|(server, reply)| {
            matches!(reply, Err(RequestError::Unreachable(_))).then_some(server)
        }));
    }
    if !removed.is_empty() {
        say(format_args!("removed {name} at {}", few(removed, 8)));
    }
    if holders.is_empty() && missed.is_empty() {
        say(format_args!("no server has {name} any longer"));
    }
    say_problems("refused by", refused.iter().map(|(server, why)| (server, why)));
    if !missed.is_empty() {
        let servers = few(&missed, 8);
        say(format_args!(
            "no answer from {servers}, where it may remain: repeat this when they are back"
        ));
    }
    let unlisted = few(
        missed.iter().filter(|it| client.fleet().servers().iter().all(|spec| spec.name != **it)),
        8,
    );
    if !unlisted.is_empty() {
        say(format_args!(
            "this file does not list {unlisted}: put them back, unless they have been erased"
        ));
    }
    Ok(match (refused.is_empty(), missed.is_empty()) {
        (true, true) => ExitCode::SUCCESS,
        (true, false) => TROUBLE.into(),
        (false, _) => ExitCode::FAILURE,
    })
}

async fn by_tombstone(mut fleet: ManagedFleet, name: &Name, yes: bool) -> anyhow::Result<ExitCode> {
    ensure!(!is_directory_group(name), "the directory cannot be removed");
    if let Some(why) = fleet.record().custody().get(name).and_then(|it| it.objection.as_ref()) {
        anyhow::bail!("{name} cannot be removed, since {why}");
    }
    let held = |record: &Record| {
        pieces::of_record(record).map(|mut it| it.remove(name).unwrap_or_default())
    };
    let shown = held(fleet.record())?;
    if !shown.is_empty() {
        say(format_args!(
            "It holds {}, which no group will then serve, even one with a shorter prefix. \
             To hand them to another, use `viewsync merge` instead.",
            few(&shown, 8)
        ));
    }
    match fleet.record().description().groups.get(name) {
        Some(group) => say(format_args!("{name} is on {}.", few(&group.roster, 8))),
        None => {
            say(format_args!("{name} has been removed, and some servers still have its files."))
        }
    }
    say("All of its state will be lost, for good.");
    if !yes {
        confirm(name)?;
    }
    let is_as_shown = |record: &Record| match held(record) {
        Ok(pieces) if pieces == shown => Ok(()),
        _ => Err(format!("the keys of {name} have changed meanwhile, so it stays")),
    };
    let awaited = few(fleet.remove_group_if(name, is_as_shown).await?, 8);
    say(format_args!("removed {name}"));
    if awaited.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    say(format_args!(
        "Its name and keys are free once {awaited} have deleted their files, or are retired."
    ));
    Ok(TROUBLE.into())
}

/// A group that no answer knows may yet be at the silent servers. If an earlier file had it, it has been removed already.
async fn look(client: &Client, name: &Name) -> anyhow::Result<(GroupOverview, Survey)> {
    let (fleet, survey) = (client.fleet(), client.survey_with(name).await);
    let any_is_silent = fleet.servers().iter().any(|it| !survey.answers.contains_key(&it.name));
    if !any_is_silent && !is_known(fleet, &survey, name) && !survey.past_servers.contains_key(name)
    {
        // A cache that has only heard of it does not say so, and fails listings until it is told.
        client.remove(&Vec::from_iter(survey.answers.keys().cloned()), name).await;
        anyhow::bail!("the fleet file has no group {name}, and no server knows it any longer");
    }
    Ok((GroupOverview::merge(name, fleet, &survey), survey))
}

/// The servers that run or remember the group, unless a file would bring it back.
fn holders(group: &GroupOverview, survey: &Survey) -> anyhow::Result<Vec<Name>> {
    let name = &group.group;
    ensure!(!group.in_file, "the fleet file still has group {name}: take it out, and reload");
    let wanting = (survey.statuses(name))
        .filter(|(server, status)| status.wanted.as_ref().is_some_and(|it| it.lists(server)));
    let wanting = few(wanting.map(|(server, _)| server), 8);
    ensure!(
        wanting.is_empty(),
        "the file at {wanting} still has group {name}: copy this one there, and reload"
    );
    let joined = survey.statuses(name).map(|(server, _)| server);
    let holders: BTreeSet<_> = joined.chain(survey.remembering(name)).collect();
    Ok(holders.into_iter().cloned().collect())
}
