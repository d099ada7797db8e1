//! What `init` and `force` share: an order becomes a plan, which is shown and then given to its founder.

use std::process::ExitCode;
use std::time::Duration;

use viewsync::directory::Record;
use viewsync::{Fleet, Name, Order, Plan, UNVERIFIED_CALLER};
use viewsync_ops::{Client, Goal, Survey, explain_disks, explain_loss};

use super::target::TROUBLE;
use super::text::{few, say, say_problems};

/// How long groups that have started get to write their first checkpoints.
const ON_DISK_WITHIN: Duration = Duration::from_secs(120);

/// An order has succeeded only once a power cut would not undo it.
pub async fn await_disks(
    client: &Client,
    goal: Goal,
    groups: impl IntoIterator<Item = Name>,
) -> ExitCode {
    let goals = groups.into_iter().map(|it| (it, goal.clone()));
    let unfinished = client.complete(goals, ON_DISK_WITHIN).await.unfinished;
    say_problems("not finished", &unfinished);
    if unfinished.is_empty() { ExitCode::SUCCESS } else { TROUBLE.into() }
}

/// Refuses a name that nothing here knows, since it is probably mistyped.
pub fn check_names(
    order: &Order,
    groups: &[Name],
    fleet: &Fleet,
    survey: &Survey,
    record: Option<&Record>,
) -> anyhow::Result<()> {
    for server in order.excused().iter().filter(|server| fleet.server(server).is_none()) {
        let is_known = |group: &Name| {
            !survey.primaries(group).is_empty()
                || survey.unlisted.contains_key(server)
                || survey.unreachable.contains_key(server)
                || survey.past_servers.get(group).is_some_and(|it| it.contains(server))
                || survey.participants(group).iter().any(|it| it.names(server))
                || survey.missing(group, fleet).iter().any(|it| it.server == *server)
        };
        anyhow::ensure!(
            &**server == UNVERIFIED_CALLER
                || record.is_some_and(|it| it.is_on_the_roll(server))
                || groups.iter().any(is_known),
            "{server} is not one of the servers of {}",
            few(groups, 8)
        );
    }
    Ok(())
}

/// No plan counts them, although one may be whole, and the only copy.
fn say_states_set_aside(group: &Name, survey: &Survey) {
    let places = Vec::from_iter(survey.answers.iter().filter_map(|(server, status)| {
        Some(format!("{} at {server}", few(status.set_aside.get(group)?, 4)))
    }));
    if !places.is_empty() {
        say(format_args!(
            "  Set aside:    {}. This plan uses none of that. Unless the server's log says that it is \
             damaged, you can use it instead: stop the server, take `-aside-N` off that name and off \
             those of the logs that were set aside with it, make an empty {group}.outdated, since \
             the group may have run without that state, make an empty {group}.note if there is none, \
             and start the server.",
            places.join("; ")
        ));
    }
}

pub fn say_plan(group: &Name, plan: &Plan, survey: &Survey) {
    let answers = survey.participants(group);
    let participants = plan.participants.iter().map(|(it, process)| format!("{it} ({process:x})"));
    say(format_args!("\nThe plan for {group}:"));
    say(format_args!("  Roster:       {}", few(&plan.configuration.roster, usize::MAX)));
    say(format_args!("  Founder:      {}", plan.founder));
    say(format_args!("  Participants: {}", few(participants, usize::MAX)));
    for server in plan.order.iter().flat_map(Order::excused) {
        match few(answers.iter().filter(|it| it.names(server)).map(|it| it.server()), 8) {
            namers if namers.is_empty() => say(format_args!("  Without:      {server}")),
            namers => say(format_args!("  Without:      {server}, which is named by {namers}")),
        }
    }
    say(format_args!("  State:        {}", explain_loss(plan, &answers)));
    say_states_set_aside(group, survey);
    let disks = explain_disks(group, plan, survey);
    if !disks.is_empty() {
        say(format_args!("  Disks:        {disks}"));
    }
    if plan.doubt_is_ordered {
        say(
            "  Settings:     The fleet's record is lost, so they may be out of date. Applications are told so, and a cache halts.",
        );
    } else if plan.app_settings_in_doubt {
        say(
            "  Settings:     A file's `app` table differs from the note's. Applications are told so.",
        );
    }
}
