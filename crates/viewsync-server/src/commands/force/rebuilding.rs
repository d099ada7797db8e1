//! Making the record anew from a saved fleet file, once no server that is left has one as new.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Error, ensure};
use viewsync::directory::{Adoption, Remains, is_directory_group};
use viewsync::{Configuration, Fleet, Name};
use viewsync_ops::managed::{ManagedFleet, PATIENCE, Proposal, remains_in};
use viewsync_ops::{Application, Census, Client};
use viewsync_plan::{Planner, settings};

use super::Args;
use crate::commands::adopt;
use crate::commands::text::{confirm_by, few, say};

/// Returns whether it has. With `names_the_silent`, the operator confirms them as gone, and need not have named them.
pub async fn rebuild_if_lost(
    args: &mut Args,
    client: &Client,
    managed: Option<&ManagedFleet>,
    names_the_silent: bool,
) -> anyhow::Result<bool> {
    let (file, seen) = (&args.target.file, args.target.file.seen()?);
    if managed.is_none() && seen.version.is_some() && !seen.has_remains {
        check_division(client.fleet())?;
    }
    if !seen.has_remains || managed.is_some_and(|it| !it.is_older_than_the_file()) {
        return Ok(false);
    }
    let fleet = Fleet::load(&file.fleet)?;
    let directories = fleet.groups().iter().map(|it| it.name.clone());
    let directories = Vec::from_iter(directories.filter(|it| is_directory_group(it)));
    let client = client.with_fleet(fleet.without_groups(&directories));
    let survey = client.survey().await;
    ensure!(!survey.answers.is_empty(), "no server answers: start those that are left");

    let silent = BTreeSet::from_iter(survey.unreachable.into_keys());
    if names_the_silent && args.gone.is_empty() {
        args.gone.extend(silent.iter().filter(|it| !args.absent.contains(it)).cloned());
    }
    let why = "no server that answers has a record as new as this file";
    let absent = few(silent.iter().filter(|it| args.absent.contains(it)), 8);
    let unnamed = few(silent.iter().filter(|it| !args.gone.contains(it)), 8);
    let cure = "Start them, or erase them and name them with --gone";
    ensure!(absent.is_empty(), "{absent} cannot be named as absent, since {why}. {cure}");
    ensure!(unnamed.is_empty(), "{why}, and {unnamed} may have. {cure}");

    let remains = remains_in(&std::fs::read_to_string(&file.fleet)?).map_err(Error::msg);
    let mut remains = remains.with_context(|| file.fleet.display().to_string())?;
    remains.retain(|group, _| client.fleet().group(group).is_some());
    let (apart, within) = caches_added_by_hand(client.fleet(), &remains)?;
    remains.extend(apart);
    if !within.is_empty() {
        let within = few(&within, 8);
        say(format_args!(
            "{within} is left out, since the file was saved while other groups had its keys. They get them."
        ));
    }
    let client = client.with_fleet(client.fleet().clone().without_groups(&within));
    let is_known =
        |it: &&Name| client.fleet().server(it).is_some() || seen.noted.servers.contains_key(*it);
    let gone = args.gone.iter().filter(is_known).cloned().collect();
    let orders = Adoption { gone, seen, remains: Some(remains), ..Adoption::default() };
    let proposal = Proposal::new(client, orders).await?;
    say(&proposal);
    if !silent.is_empty() {
        let gone = few(&silent, usize::MAX);
        say(format_args!("Gone for good: {gone}. They must be ERASED before they start again."));
    }
    if !args.yes {
        confirm_by("`rebuild`", "rebuild")?;
    }
    let mut fleet = adopt::carry_out(proposal).await?;
    let version = fleet.record().version();
    fleet.wait_until(PATIENCE, |_, it| it.have_followed(version)).await;
    Ok(true)
}

/// The record must have a cache group's first share, before the group can wait to be told its keys. It also gives the
/// groups that can have none, since they were given keys of a saved one.
fn caches_added_by_hand(
    fleet: &Fleet,
    remains: &BTreeMap<Name, Remains>,
) -> anyhow::Result<(BTreeMap<Name, Remains>, Vec<Name>)> {
    let apps = remains.iter().filter_map(|(group, it)| Some((group, it.app()?)));
    let began = |(group, app): (&Name, &[u8])| {
        let configuration = Configuration { app: app.to_vec().into(), ..Configuration::new([]) };
        (group.clone(), configuration.into())
    };
    let added = fleet.groups().iter().map(|it| &it.name).filter(|it| !remains.contains_key(*it));
    let census = Census { started: apps.map(began).collect(), ..Census::default() };
    if added.clone().next().is_none()
        || !census.started.iter().any(|it| settings::is_a_caches(&it.1.app))
    {
        return Ok(Default::default());
    }
    let fleet = Planner.prepare(fleet, &census).map_err(Error::msg)?;
    let saved = Vec::from_iter(census.started.iter().flat_map(|it| settings::agreed(&it.1)));
    let (mut apart, mut within) = (BTreeMap::new(), Vec::new());
    for (group, it) in added.filter_map(|it| Some((it.clone(), fleet.configuration(it)?))) {
        let share = settings::agreed(&it)?.share;
        match saved.iter().any(|it| it.share.overlaps(&share)) {
            true => within.push(group),
            false => _ = apart.insert(group, Remains::unseen(it.app.to_vec())),
        }
    }
    Ok((apart, within))
}

/// Release 0.4.0 saved no pieces, and gave a move's target no prefix. From such a file, the target would share the keys
/// of a group that may promise more.
fn check_division(fleet: &Fleet) -> anyhow::Result<()> {
    let caches = fleet.groups().iter().filter(|it| !is_directory_group(&it.name));
    let caches = caches.filter_map(|it| Some((&it.name, settings::wanted(fleet, it).ok()?)));
    let mut first = BTreeMap::new();
    for (group, it) in caches.filter(|(_, it)| !it.is_movable) {
        let promises = (it.on_loss, it.evicts());
        let (other, theirs) = *first.entry(it.prefix).or_insert((group, promises));
        ensure!(
            promises == theirs,
            "this file does not say which keys had moved, and would divide one prefix between {other} and {group}, which \
             promise different things. Give any group that a move created the `app.prefix` of its source, in every \
             file, and restart the servers. If they are meant to share it, delete the `# version` line"
        );
    }
    Ok(())
}
