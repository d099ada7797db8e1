//! `viewsync recover`: all that a fleet needs from an operator after a loss of servers, with one plan and one question.

mod caches;
mod homeless;

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;

use anyhow::ensure;
use viewsync::{Name, Plan};
use viewsync_ops::managed::Command;
use viewsync_ops::{Client, Goal, Health, Overview, Survey};

use super::adopt;
use super::force::{self, Forcing};
use super::order::await_disks;
use super::status::{asks_for_force, say_remedy, say_roll_call, silent_roster};
use super::target::{RunningFleet, TROUBLE};
use super::text::{confirm_by, few, say};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The servers that are gone for good: switched off, and not just out of reach [default, unless
    /// --yes: the silent servers that a stopped group waits for]
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "SERVER")]
    gone: Vec<Name>,
    /// Other silent servers: your word that they run no stopped group, nor one with its data [default,
    /// unless --yes: all that must be named]
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "SERVER")]
    absent: Vec<Name>,
    // As `force --erased`, which says what it gains and why it is off.
    /// With --yes, your word that no named server will ever start with its files. Needed only if the
    /// plan says CANNOT BE FENCED
    #[arg(long)]
    erased: bool,
    // Gains: runs with no terminal. Off for the same reason as that of `force`. Turn it on only in a script that
    // has made sure that the named servers are gone. Nothing was measured. See journal/2027-01-10-placement.md.
    /// Do not ask for confirmation. Every silent server that matters must then be named
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: RunningFleet,
}

pub async fn run(Args { gone, absent, erased, yes, target }: Args) -> anyhow::Result<ExitCode> {
    let mut orders = force::Args { group: None, all: true, gone, absent, erased, yes, target };
    let (client, managed) = orders.reach(!yes).await?;
    let is_managed = managed.is_some();
    let survey = client.survey().await;
    ensure!(!survey.answers.is_empty(), "no server answers: start those that are left");
    let running = few(orders.gone.iter().filter(|it| survey.answers.contains_key(*it)), 8);
    ensure!(running.is_empty(), "{running} has just answered, and so is not gone");
    let groups = Overview::of(client.fleet(), &survey).groups;
    let is_silent = |it: &Name| !survey.answers.contains_key(it);
    let roster_of = |it| silent_roster(managed.as_ref()?.record(), it, is_silent);
    let deserted = BTreeSet::from_iter(groups.iter().filter_map(roster_of).flatten().cloned());
    let stuck = Vec::from_iter(groups.into_iter().filter(asks_for_force).map(|it| it.group));
    let broken = managed.as_ref().filter(|it| !it.is_published());
    if !yes {
        name_the_silent(&mut orders, &client, &survey, &stuck, &deserted, broken.is_some());
    }

    let mut forced = BTreeMap::new();
    if !stuck.is_empty() {
        let forcing = Forcing::show(&orders, (client, managed)).await?;
        forced = force_all(forcing, &mut orders).await?;
    } else if let Some(fleet) = broken
        && let Some(adoption) = orders.adoption(fleet).await?
    {
        say(format_args!("The fleet's directory cannot publish, so it is replaced.\n{adoption}"));
        ask(&orders, "recover")?;
        adopt::carry_out(adoption).await?;
    }
    if orders.gone.iter().any(|it| deserted.contains(it)) {
        forced.extend(force_the_homeless(&mut orders).await?);
    }
    if is_managed && !orders.gone.is_empty() {
        drain_the_gone(&orders).await?;
    }
    let (client, mut managed) = orders.target.reach().await?;
    let code = await_disks(&client, Goal::Forced, forced.keys().cloned()).await;
    let (client, groups) = caches::settled(client, managed.as_mut(), &forced).await?;
    let stopped = Vec::from_iter(groups.iter().filter(|it| !it.has_primary || it.remedy.is_some()));
    stopped.iter().for_each(|it| say_remedy(it, &orders.target.file));
    let halted = Vec::from_iter(groups.iter().filter(|it| it.health == Health::Halted));
    caches::say_refills(&halted, client.fleet(), managed.as_ref())?;
    managed.iter().for_each(say_roll_call);
    if managed.is_some_and(|it| it.record().is_in_doubt())
        || !halted.is_empty()
        || !stopped.is_empty()
    {
        say("\nNot every group is serving: see `viewsync status`.");
        return Ok(TROUBLE.into());
    }
    say("Every group is serving.");
    Ok(code)
}

/// The operator confirms these names with the plan.
fn name_the_silent(
    orders: &mut force::Args,
    client: &Client,
    survey: &Survey,
    stuck: &[Name],
    deserted: &BTreeSet<Name>,
    must_adopt: bool,
) {
    let (mut gone, mut absent) = (BTreeSet::new(), BTreeSet::from_iter(orders.absent.clone()));
    gone.extend(deserted.difference(&absent).cloned());
    for group in stuck {
        let order = survey.fullest_force(group, client.fleet());
        gone.extend(order.excused().iter().filter(|it| !orders.absent.contains(it)).cloned());
        if let Ok(plan) = survey.judge(group, client.fleet(), Some(&order)) {
            absent.extend(survey.unheard(group, &plan).into_iter().cloned());
        }
    }
    absent.extend(survey.unreachable.keys().filter(|_| must_adopt).cloned());
    if orders.gone.is_empty() {
        orders.gone.extend(gone);
    }
    orders.absent = absent.into_iter().filter(|it| !orders.gone.contains(it)).collect();
}

async fn force_the_homeless(orders: &mut force::Args) -> anyhow::Result<BTreeMap<Name, Plan>> {
    let mut fleet = orders.target.directory().await?;
    let edit = homeless::plan(&fleet, &orders.gone).await?;
    if edit.items.groups.is_empty() {
        return Ok(BTreeMap::new());
    }
    ask(orders, "recover")?;
    if !homeless::rehouse(&mut fleet, edit).await? {
        return Ok(BTreeMap::new());
    }
    let reached = orders.reach(false).await?;
    force_all(Forcing::show(orders, reached).await?, orders).await
}

async fn force_all(
    forcing: Forcing,
    orders: &mut force::Args,
) -> anyhow::Result<BTreeMap<Name, Plan>> {
    let fences = orders.check_fences(&forcing.plans, &forcing.survey);
    if orders.yes {
        fences?;
    } else if fences.is_err() {
        say(
            "\nSome CANNOT BE FENCED, as the plan says, so see that they never start with their files.",
        );
        ask(orders, "erased")?;
        orders.erased = true;
    } else {
        ask(orders, "recover")?;
    }
    forcing.carry_out(orders).await
}

fn ask(orders: &force::Args, word: &str) -> anyhow::Result<()> {
    if orders.yes {
        return Ok(());
    }
    if !orders.absent.is_empty() {
        let absent = few(&orders.absent, usize::MAX);
        say(format_args!("\nAbsent: {absent}. They must be stopped until this command ends."));
    }
    if !orders.gone.is_empty() {
        say(format_args!(
            "\nGone for good: {}. They must be SWITCHED OFF, and not just out of reach. Erase them before they start again.",
            few(&orders.gone, usize::MAX)
        ));
    }
    confirm_by(&format!("`{word}`"), word)
}

/// Groups that have outlived them need not wait to replace them, and no brake waits for their return.
async fn drain_the_gone(orders: &force::Args) -> anyhow::Result<()> {
    let mut fleet = orders.target.directory().await?;
    force::call_gone(&mut fleet, &orders.gone).await?;
    let record = fleet.record().clone();
    let is_listed =
        |it: &&Name| record.description().servers.contains_key(*it) && !record.is_retired(it);
    let gone = Vec::from_iter(orders.gone.iter().filter(is_listed).cloned());
    if !gone.is_empty() {
        fleet.change(Command::Drain(gone.clone(), true)).await?;
        say(format_args!("Draining {}.", few(gone, 8)));
    }
    Ok(())
}
