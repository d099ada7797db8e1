//! `viewsync init`: the first start of groups that have never run.
//!
//! That is the one claim that nobody can check, since a group that has lost every disk looks just the
//! same. So it is never routine: once a fleet knows of any group, the operator has to name the new ones.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use viewsync::directory::{Adoption, is_directory_group};
use viewsync::{Cause, Configuration, Fleet, Name, Order, Plan};
use viewsync_ops::managed::{Proposal, RollFile};
use viewsync_ops::{
    Client, Goal, SECOND_LOOK_AFTER, Survey, differences, explain_obstacle, start_vetoes,
    veto_for_silence,
};

use super::order::{await_disks, check_names, say_plan};
use super::target::{self, LOOK_EVERY, RunningFleet};
use super::text::{few, say, say_problems};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The groups that are new. Without any: every group, in a fleet that has never run one
    groups: Vec<Name>,
    /// Every server that does not answer: your word that they have no group with this name or data.
    /// Those on a roster must be stopped, and stay so until this command ends
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "SERVER")]
    absent: Vec<Name>,
    /// How long to wait for servers that are still starting
    #[arg(long, default_value_t = 10, value_name = "SECONDS")]
    wait: u32,
    #[command(flatten)]
    target: RunningFleet,
}

enum Finding {
    Running,
    Ready(Plan),
    /// Servers that are starting may change this.
    NotYet(String),
    Refused(String),
}

/// What has become of each group so far.
#[derive(Default)]
struct Outcome {
    running: Vec<Name>,
    /// With the end of the first look that led to each.
    plans: BTreeMap<Name, (Plan, Instant)>,
    failed: BTreeMap<Name, String>,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (client, managed) = args.target.reach().await?;
    if managed.is_some() {
        return in_a_managed_fleet(&client, &args.groups).await;
    }
    check_placement(client.fleet())?;
    let order = Order::Init { absent: args.absent.iter().cloned().collect() };
    let (Outcome { running, mut plans, mut failed }, survey) =
        prepare(&client, &args, &order).await?;
    let planned: Vec<Name> = plans.keys().cloned().collect();
    failed.extend(start_vetoes(&client, &survey, &order, &[], &planned).await);
    plans.retain(|group, _| !failed.contains_key(group));

    let mut started = Vec::new();
    let orders = plans.iter().map(|(group, (plan, _))| (group.clone(), plan.clone()));
    for (group, reply) in client.order(&survey, orders).await {
        match reply {
            Ok(()) => started.push(group),
            Err(error) => {
                let founder = &plans[&group].0.founder;
                failed.insert(group, format!("{founder}: {error}"));
            }
        }
    }
    say_problems("no answer from", &survey.unreachable);
    for (label, groups) in [("already running:", &running), ("started", &started)] {
        if !groups.is_empty() {
            say(format_args!("{label} {}", few(groups, 8)));
        }
    }
    say_problems("not started", &failed);
    if args.groups.is_empty() && !started.is_empty() && !failed.is_empty() {
        let rest = failed.keys().map(|group| &**group).collect::<Vec<_>>().join(" ");
        let command = args.target.file.complete(&format!("viewsync init {rest}"));
        say(format_args!("The fleet has now run, so the rest must be named:\n    {command}"));
    }
    if !failed.is_empty() {
        return Ok(ExitCode::FAILURE);
    }
    let is_new = args.groups.is_empty() && !started.is_empty();
    // A group that ran already is waited for too, since an earlier `init` may only just have started it.
    let code = await_disks(&client, Goal::Running, running.into_iter().chain(started)).await;
    if is_new {
        let roll = RollFile::beside(&args.target.file.fleet);
        roll.begin_anew(client.fleet().cluster())
            .context("cannot write the fleet file's .roll file")?;
    }
    if client.fleet().is_managed() {
        start_the_directory(client, &args)
            .await
            .context("the fleet is not managed yet: repeat `init` once that is put right")?;
    }
    Ok(code)
}

/// What would keep the directory from starting, or a group from having its replicas, is refused before anything starts.
fn check_placement(fleet: &Fleet) -> anyhow::Result<()> {
    if let Some(it) = fleet.servers().iter().find(|it| fleet.is_managed() && it.http.is_none()) {
        bail!("{} has no `http` address, which every server of a managed fleet needs", it.name);
    }
    match fleet
        .groups()
        .iter()
        .find(|it| it.replicas.is_some_and(|count| fleet.servers().len() < count.into()))
    {
        Some(it) => bail!("{} asks for more replicas than the file has servers", it.name),
        None => Ok(()),
    }
}

async fn start_the_directory(client: Client, args: &Args) -> anyhow::Result<()> {
    let absent = args.absent.iter().filter(|it| client.fleet().server(it).is_some());
    let (absent, seen) = (absent.cloned().collect(), args.target.file.seen()?);
    let orders = Adoption { absent, seen, ..Adoption::default() };
    Proposal::new(client, orders).await?.carry_out().await?;
    say("The fleet is managed: from now on, change it with `viewsync apply`.");
    Ok(())
}

/// Only `create` starts a group there. A script that runs `init` at every start goes on working.
async fn in_a_managed_fleet(client: &Client, named: &[Name]) -> anyhow::Result<ExitCode> {
    let (survey, mut groups) = (client.survey().await, named.to_vec());
    if named.is_empty() {
        groups = target::groups(client.fleet(), &[])?;
        groups.retain(|it| !is_directory_group(it));
    }
    match few(groups.iter().filter(|it| survey.primaries(it).is_empty()), 8) {
        idle if idle.is_empty() => say(format_args!("already running: {}", few(&groups, 8))),
        idle => bail!(
            "this fleet is managed, so nothing was started. Not running: {idle}. A new group takes \
             `viewsync create`. For any other, see `viewsync status`"
        ),
    }
    Ok(await_disks(client, Goal::Running, groups).await)
}

/// Looks until every group is running, has failed, or has had the same plan for long enough. No order
/// is given meanwhile, so each one rests on the last survey, which is returned.
async fn prepare(client: &Client, args: &Args, order: &Order) -> anyhow::Result<(Outcome, Survey)> {
    let (fleet, mut outcome) = (client.fleet(), Outcome::default());
    let groups = target::groups(fleet, &args.groups)?;
    let mut pending = groups.clone();
    let deadline = Instant::now() + Duration::from_secs(args.wait.into());
    loop {
        let began = Instant::now();
        let (survey, is_late) = (client.survey().await, began >= deadline);
        check_names(order, &groups, fleet, &survey, None)?;
        // Groups that start by themselves may be caught half way.
        let is_starting = fleet.auto_init() && !is_late;
        if args.groups.is_empty() && !is_starting {
            check_that_the_fleet_is_new(&groups, &survey)?;
        }
        let mut is_settled = !(args.groups.is_empty() && is_starting);
        pending.retain(|group| {
            let before = outcome.plans.remove(group);
            let why = match (examine(group, fleet, &survey, order), before) {
                (Finding::Running, _) => {
                    outcome.running.push(group.clone());
                    return false;
                }
                (Finding::Ready(plan), Some((shown, _))) if is_late && plan != shown => {
                    "a server has changed since the plan was made".to_owned()
                }
                (Finding::Ready(plan), before) => {
                    let seen = before.filter(|(shown, _)| *shown == plan).unwrap_or_else(|| {
                        say_plan(group, &plan, &survey);
                        (plan, Instant::now())
                    });
                    is_settled &= began >= seen.1 + SECOND_LOOK_AFTER;
                    outcome.plans.insert(group.clone(), seen);
                    return true;
                }
                (Finding::NotYet(_), _) if !is_late => {
                    is_settled = false;
                    return true;
                }
                (Finding::NotYet(why) | Finding::Refused(why), _) => why,
            };
            outcome.failed.insert(group.clone(), why);
            false
        });
        if is_settled || pending.is_empty() {
            return Ok((outcome, survey));
        }
        // Where a look takes long, none is spent too early to count as the second.
        tokio::time::sleep(began.elapsed().clamp(LOOK_EVERY, SECOND_LOOK_AFTER)).await;
    }
}

/// It is no mistake to run `init` when there is nothing left to start.
fn check_that_the_fleet_is_new(groups: &[Name], survey: &Survey) -> anyhow::Result<()> {
    let noted = survey.answers.values().flat_map(|status| status.notes.keys());
    let mut known = groups.iter().chain(survey.groups()).chain(noted);
    let idle: Vec<_> = groups.iter().filter(|it| survey.primaries(it).is_empty()).collect();
    match known.find(|group| !survey.remembering(group).is_empty()) {
        Some(known) if !idle.is_empty() => bail!(
            "this fleet has run before: {known} is remembered by {}. So nothing was started. Not \
             running: {}. Name those that are new, as in `viewsync init GROUP`. For any that has \
             run, see `viewsync status`.{}",
            few(survey.remembering(known), 8),
            few(idle, 8),
            name_illegible_notes(known, survey),
        ),
        _ => Ok(()),
    }
}

/// No other command shows these, so an operator would not know what it is that remembers the group.
fn name_illegible_notes(group: &Name, survey: &Survey) -> String {
    let holders = survey
        .answers
        .values()
        .filter(|it| it.notes.get(group).is_some_and(|note| note.legible().is_none()));
    match few(holders.map(|it| &it.server), 8) {
        holders if holders.is_empty() => holders,
        holders => format!(
            " The data directory at {holders} has an illegible {group}.note, or a {group}.epoch."
        ),
    }
}

fn examine(group: &Name, fleet: &Fleet, survey: &Survey, order: &Order) -> Finding {
    if !survey.primaries(group).is_empty() {
        return Finding::Running;
    }
    if let Some(server) = order.excused().iter().find(|it| survey.status(it, group).is_some()) {
        return Finding::Refused(format!("{server} is not absent: it has joined the group"));
    }
    let plan = match survey.judge(group, fleet, Some(order)) {
        Ok(plan) => plan,
        Err(obstacle) if obstacle.cause == Cause::Absent => {
            let hint = "Servers that are stopped, and stay so, can be named with --absent, if a majority is left.";
            return Finding::NotYet(format!("{} {hint}", explain_obstacle(&obstacle)));
        }
        Err(obstacle) => {
            let (rule, files) = (explain_obstacle(&obstacle), name_illegible_notes(group, survey));
            let why = format!("{rule}{files} See `viewsync status {group}`.");
            let is_forming = obstacle.cause == Cause::Running || fleet.auto_init();
            return if is_forming { Finding::NotYet(why) } else { Finding::Refused(why) };
        }
    };
    // The servers' applications may add to the `app` table and have a default for `durable`.
    let ours = fleet.configuration(group).expect("only the file's groups are examined");
    let durable =
        fleet.group(group).and_then(|it| it.durable).unwrap_or(plan.configuration.durable);
    let ours = Configuration { app: plan.configuration.app.clone(), durable, ..ours };
    match differences(&plan.configuration, &ours).join("; ") {
        same if same.is_empty() => veto_for_silence(survey, group, &plan, &[])
            .map_or(Finding::Ready(plan), Finding::NotYet),
        changes => Finding::Refused(format!(
            "its servers have another file. This one would {changes}: copy it there, and reload"
        )),
    }
}
