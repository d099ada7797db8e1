//! `viewsync force`: it can lose data, and can make two primaries, so it shows its plan and asks.

use std::process::ExitCode;

use anyhow::{anyhow, bail, ensure};
use tokio::time::Instant;
use viewsync::{Fleet, Name, Order, Origin, Plan, UNVERIFIED_CALLER, Why};
use viewsync_ops::{
    GroupOverview, Overview, Survey, explain_obstacle, start_vetoes, veto_for_silence,
};

use super::order::{SECOND_LOOK_AFTER, check_names, say_plan};
use super::status::{say_remedy, say_servers};
use super::target::{RunningFleet, look};
use super::text::{confirm, few, say};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The group that has no primary
    group: Name,
    /// The servers that are gone for good: switched off, and not just out of reach
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "SERVER")]
    gone: Vec<Name>,
    /// Every other server that does not answer, as `status` lists them: your word that they have
    /// neither this group nor another with the same data
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "SERVER")]
    absent: Vec<Name>,
    // Gains: runs with no terminal. Off because a false order starts a second primary. Turn it on
    // only in a script that has made sure that the named servers are gone. Nothing was measured.
    // See journal/2027-01-05-w10-false-orders.md.
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: RunningFleet,
}

pub async fn run(
    Args { group: name, gone, absent, yes, target }: Args,
) -> anyhow::Result<ExitCode> {
    let client = target.client()?;
    let (fleet, order) = (client.fleet(), Order::Force { gone: gone.iter().cloned().collect() });
    let (group, survey) = look(&client, &name).await?;
    let second_look = Instant::now() + SECOND_LOOK_AFTER;
    say_servers(&Overview::of_groups(fleet, &survey, []), &group);
    check_names(&order, std::slice::from_ref(&name), fleet, &survey)?;
    let plan = plan(&group, fleet, &survey, &order)?;
    if let Some(why) = veto_for_silence(&survey, &name, &plan, &absent) {
        bail!("{name} cannot be forced: {why}");
    }
    say_plan(&name, &plan, &survey);
    let place = if gone.is_empty() { String::new() } else { format!("{}, or on ", few(&gone, 8)) };
    say(format_args!(
        "If {name} can still run on {place}servers that it has moved to since, there will be two \
         primaries, each taking sends. Make sure that they are switched off."
    ));
    say_the_silent(&name, &plan, &survey);
    if !yes {
        confirm(&name)?;
    }

    tokio::time::sleep_until(second_look).await;
    let (group, survey) = look(&client, &name).await?;
    ensure!(
        self::plan(&group, fleet, &survey, &order)? == plan,
        "a server has changed since the plan was made, so nothing was done: run this again"
    );
    let vetoes = start_vetoes(&client, &survey, &order, &absent, std::slice::from_ref(&name)).await;
    ensure!(vetoes.is_empty(), "{name} may not start: {}", vetoes[&name]);

    let (founder, origin) = (plan.founder.clone(), plan.origin);
    let reply = client.found([(name.clone(), plan)]).await.remove(&name);
    let (group, _) = look(&client, &name).await?;
    if let Some(Err(error)) = reply {
        say_remedy(&group, &target.file);
        bail!("{name} was not forced: {founder}: {error}");
    }
    say(match origin {
        Origin::NothingLost => format!("{name} has a primary; nothing was lost."),
        _ => format!("{name} has a primary; applications are told that data may have been lost."),
    });
    let gone: Vec<_> = gone.iter().filter(|it| &***it != UNVERIFIED_CALLER).collect();
    if !gone.is_empty() {
        say(format_args!(
            "Now take {} off the roster in every file, and reload. Until then, any later recovery \
             waits for them too.",
            few(&gone, 8)
        ));
    }
    Ok(ExitCode::SUCCESS)
}

/// No answer can show what a silent server runs, so the operator should see whom the order vouches for.
fn say_the_silent(group: &Name, plan: &Plan, survey: &Survey) {
    let silent = few(survey.unheard(group, plan), usize::MAX);
    if !silent.is_empty() {
        say(format_args!(
            "{silent} did not answer. This order is your word that they run neither {group} nor \
             another group with the same data. Nothing here can check that, so \
             be sure that this fleet file is the newest, or switch them off."
        ));
    }
}

/// The plan, unless what can be seen from here contradicts the operator.
fn plan(
    group: &GroupOverview,
    fleet: &Fleet,
    survey: &Survey,
    order: &Order,
) -> anyhow::Result<Plan> {
    let name = &group.group;
    ensure!(group.sides.len() < 2, "{name} has had two primaries: see `viewsync status {name}`");
    ensure!(!group.has_primary, "{name} has a primary, so there is nothing to force");
    if let Some(founder) = &group.hung_founder {
        bail!(
            "{name} has formed, and waits for the application at {founder}: see `viewsync status {name}`"
        );
    }
    let participants = survey.participants(name);
    if let Some(server) = order.excused().iter().find(|it| participants.of(it).is_some()) {
        bail!("{server} is not gone: it has just answered");
    }
    survey.judge(name, fleet, Some(order)).map_err(|obstacle| {
        let is_silent = obstacle.waiting_for.iter().any(|wait| wait.why == Why::Silent);
        let hint = if is_silent { " Name any that will never be back with --gone." } else { "" };
        anyhow!("{name} cannot be forced. {}{hint}", explain_obstacle(&obstacle))
    })
}
