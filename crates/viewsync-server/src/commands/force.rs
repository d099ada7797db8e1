//! `viewsync force`: it can lose data, and can make two primaries, so it argues.

use std::process::ExitCode;

use anyhow::{bail, ensure};
use viewsync::{Name, Origin};
use viewsync_ops::{Client, Forced, GroupOverview, Overview, Survey, start_vetoes};

use super::status::{say_remedy, say_servers};
use super::target::{RunningFleet, look};
use super::text::{confirm, few, say, say_problems};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The group that has no primary
    group: Name,
    /// The servers that are gone for good: switched off, and not just out of reach
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "SERVER")]
    gone: Vec<Name>,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: RunningFleet,
}

pub async fn run(Args { group: name, gone, yes, target }: Args) -> anyhow::Result<ExitCode> {
    let client = target.client()?;
    let (mut group, mut survey) = look(&client, &name).await?;
    say_group(&client, &group, &survey);
    let mut survivors = survivors(&client, &group, &survey, &gone)?;
    say_risks(&group, &gone, &survivors);
    if !yes {
        confirm(&name)?;
        // The operator may have thought about it for some time.
        let believed = group.roster;
        (group, survey) = look(&client, &name).await?;
        ensure!(group.roster == believed, "a server has come back with another roster: look again");
        survivors = self::survivors(&client, &group, &survey, &gone)?;
    }

    let vetoes = start_vetoes(&client, &survey, std::slice::from_ref(&name), &gone).await;
    ensure!(vetoes.is_empty(), "{name} may not start: {}", vetoes[&name]);

    // The servers would reject a name that only the operator's file has, or a retired server's note.
    let needed = group.needed_to_force(&survey);
    let known = gone.iter().filter(|server| needed.contains(*server)).cloned().collect();
    // One that hears late refuses, because the rest have formed the group: only the outcome counts.
    let replies = client.force(&survivors, &Forced { group: name.clone(), gone: known }).await;
    let (group, survey) = look(&client, &name).await?;
    let Some(view) = group.view.as_ref().filter(|_| group.has_primary) else {
        say_group(&client, &group, &survey);
        say_problems(
            "at",
            replies.iter().filter_map(|(at, reply)| Some((at, reply.as_ref().err()?))),
        );
        say_remedy(&group, &target.file);
        bail!("{name} has not formed");
    };
    let loss = match view.origin {
        Origin::MayHaveLost => "applications are told that data may have been lost",
        Origin::FirstStart => "it was started meanwhile, as a new group",
        Origin::NothingLost => "nothing was lost",
    };
    say(format_args!("{name} has a primary in epoch {}; {loss}.", view.epoch));
    if !gone.is_empty() {
        say(format_args!("Now replace {} in the fleet file, and reload.", few(&gone, 8)));
    }
    say_remedy(&group, &target.file);
    Ok(ExitCode::SUCCESS)
}

fn say_group(client: &Client, group: &GroupOverview, survey: &Survey) {
    say_servers(&Overview::of_groups(client.fleet(), survey, []), group);
}

/// Those who will form the group, unless what can be seen from here contradicts the operator.
fn survivors(
    client: &Client,
    group: &GroupOverview,
    survey: &Survey,
    gone: &[Name],
) -> anyhow::Result<Vec<Name>> {
    let name = &group.group;
    ensure!(group.sides.len() < 2, "{name} has had two primaries: see `viewsync status {name}`");
    ensure!(!group.has_primary, "{name} has a primary, so there is nothing to force");
    if let Some(founder) = &group.hung_founder {
        bail!(
            "{name} has formed, and waits for the application at {founder}: see `viewsync status {name}`"
        );
    }
    let absent = group.absent(client.fleet(), survey);
    for server in gone {
        ensure!(
            survey.status(server, name).is_none() && !survey.is_bystander(server, name),
            "{server} is not gone: it has just answered"
        );
        ensure!(absent.contains(server), "{server} is not one of the servers of {name}");
    }
    if let Some(server) = absent.iter().find(|server| !gone.contains(server)) {
        let role = if survey.answers.contains_key(server) { "not_joined" } else { "unreachable" };
        bail!("{server} is {role}: bring it back, or name it as gone");
    }
    let survivors: Vec<_> = survey.statuses(name).map(|(server, _)| server.clone()).collect();
    ensure!(!survivors.is_empty(), "no server of {name} would be left");
    Ok(survivors)
}

fn say_risks(group: &GroupOverview, gone: &[Name], survivors: &[Name]) {
    let name = &group.group;
    let [roster, gone, survivors] = [&group.roster, gone, survivors].map(|it| few(it, usize::MAX));
    say(match group.agreed {
        Some(_) => format!("\nThe newest roster of {name} that any server remembers is {roster}."),
        None => format!("\nNo server remembers the roster of {name}. The file says {roster}."),
    });
    let without = if gone.is_empty() { String::new() } else { format!(", without {gone}") };
    say(format_args!("This forms {name} anew from {survivors}{without}.\nWhat may be lost:"));
    if !gone.is_empty() {
        say(format_args!("  - Whatever only {gone} had, even if it was reported stable."));
    }
    say(match group.servers.iter().any(|server| server.state_as_of.is_some()) {
        true => {
            "  - The state of every survivor but the most advanced, from which the others start again."
        }
        false => "  - Everything: no survivor has any state, so the group starts empty.",
    });
    let place = if gone.is_empty() { String::new() } else { format!("{gone}, or on ") };
    say(format_args!(
        "If {name} can still run on {place}servers that it has moved to since, there will be two \
         primaries, each taking sends. Make sure that they are switched off."
    ));
}
