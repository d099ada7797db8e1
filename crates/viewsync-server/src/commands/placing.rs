//! `viewsync drain`, `undrain`, `hold`, `release` and `rebalance`: steering where a managed fleet puts its groups.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use viewsync::Name;
use viewsync::directory::{Placement, Record, Summary, Swap};
use viewsync_ops::Goal;
use viewsync_ops::managed::{Command, ManagedFleet};

use super::target::{RunningFleet, TROUBLE};
use super::text::{confirm_by, count, few, say, say_problems};

/// The rest of a plan is only counted.
const MOST_SHOWN: usize = 20;
/// An obstacle may be only a server that is restarting.
const STUCK_AFTER: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct Servers {
    #[arg(required = true, value_delimiter = ',')]
    servers: Vec<Name>,
    #[command(flatten)]
    target: RunningFleet,
}

#[derive(Debug, clap::Args)]
pub struct Patience {
    /// How long to wait for the moves. They go on afterwards
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    wait: u32,
}

#[derive(Debug, clap::Args)]
pub struct DrainArgs {
    #[command(flatten)]
    named: Servers,
    #[command(flatten)]
    patience: Patience,
}

#[derive(Debug, clap::Args)]
pub struct RebalanceArgs {
    // Gains: runs with no terminal. Off because each move copies a group's whole state. Turn it on in a script
    // that has just added servers. Nothing was measured. See journal/2027-01-10-placement.md.
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    target: RunningFleet,
}

impl Patience {
    fn duration(&self) -> Duration {
        Duration::from_secs(self.wait.into())
    }
}

pub async fn drain(DrainArgs { named, patience }: DrainArgs) -> anyhow::Result<ExitCode> {
    let (mut fleet, servers) = (named.target.directory().await?, &named.servers);
    let version = fleet.change(Command::Drain(servers.clone(), true)).await?;
    let (began, mut moved_at) = (Instant::now(), Instant::now());
    let has_ended = |it: &ManagedFleet, summary: &Summary| {
        let is_stuck = |group: &Name| obstacle(it.record(), summary, group).is_some();
        let left = groups_at(it.record(), servers);
        if !left.iter().copied().all(is_stuck) {
            moved_at = Instant::now();
        }
        (left.is_empty() || moved_at.elapsed() >= STUCK_AFTER) && summary.have_followed(version)
    };
    fleet.wait_until(patience.duration(), has_ended).await;
    let left = groups_at(fleet.record(), servers);
    if left.is_empty() {
        let has_left =
            |group: &Name| servers.iter().any(|it| fleet.record().site(group, it).is_some());
        let done = format!("drained {}", few(servers, 8));
        return finish(
            &fleet,
            has_left,
            patience.duration().saturating_sub(began.elapsed()),
            &done,
        )
        .await;
    }
    let why = |group| {
        let found = fleet.summary().and_then(|it| obstacle(fleet.record(), it, group));
        (group, found.unwrap_or("it is still moving: see `viewsync status`"))
    };
    say_problems("not drained of", left.into_iter().map(why));
    say("The drain goes on until it ends, or you run `viewsync undrain`.");
    Ok(TROUBLE.into())
}

/// Succeeds once these groups' moves are on disk. One that has stopped since may have done so before they were.
async fn finish(
    fleet: &ManagedFleet,
    has_moved: impl Fn(&Name) -> bool,
    within: Duration,
    done: &str,
) -> anyhow::Result<ExitCode> {
    let groups = fleet.record().description().groups.keys().filter(|it| has_moved(it));
    let unfinished = fleet.complete(groups, Goal::Running, within).await?.unfinished;
    if unfinished.is_empty() {
        say(done);
        return Ok(ExitCode::SUCCESS);
    }
    say_problems("not finished", &unfinished);
    Ok(TROUBLE.into())
}

fn groups_at<'a>(record: &'a Record, servers: &'a [Name]) -> BTreeSet<&'a Name> {
    servers.iter().flat_map(|it| record.groups_at(it)).collect()
}

/// Why waiting will not take this group off a drained server.
fn obstacle(record: &Record, summary: &Summary, group: &Name) -> Option<&'static str> {
    let wanted = record.description().groups.get(group)?;
    if summary.stopped.contains(group) && summary.behind.is_empty() || record.is_starting(group) {
        Some("it is not running: see `viewsync status`")
    } else if !wanted.roster.iter().any(|it| record.is_drained(it)) {
        None
    } else if wanted.replicas.is_none() {
        Some("its roster is your own: change that with `apply`, or give it `replicas`")
    } else if record.is_held() {
        Some("moves are on hold: run `viewsync release`")
    } else {
        summary
            .unplaced
            .contains(group)
            .then_some("no other server can take it: add one, or lower its `replicas`")
    }
}

pub async fn undrain(Servers { servers, target }: Servers) -> anyhow::Result<ExitCode> {
    target.directory().await?.change(Command::Drain(servers.clone(), false)).await?;
    say(format_args!(
        "{} can have groups again. `viewsync rebalance` moves some there.",
        few(servers, 8)
    ));
    Ok(ExitCode::SUCCESS)
}

pub async fn hold(target: RunningFleet, is_held: bool) -> anyhow::Result<ExitCode> {
    target.directory().await?.change(Command::Hold(is_held)).await?;
    say(match is_held {
        true => {
            "No move will begin, and no dead server will be replaced, until `viewsync release`."
        }
        false => "Moves may begin again.",
    });
    Ok(ExitCode::SUCCESS)
}

pub async fn rebalance(
    RebalanceArgs { yes, patience, target }: RebalanceArgs,
) -> anyhow::Result<ExitCode> {
    let mut fleet = target.directory().await?;
    let swaps = plan(&fleet);
    if swaps.is_empty() {
        let done = "no move would spread the groups better";
        return finish(&fleet, |it| is_placed(&fleet, it), patience.duration(), done).await;
    }
    for Swap { group, from, to } in swaps.iter().take(MOST_SHOWN) {
        say(format_args!("{group}: from {from} to {to}"));
    }
    say(format_args!(
        "{} in all, each of which copies a group's state. The plan follows the fleet as that changes, and `viewsync hold` ends it.",
        count(swaps.len(), "move")
    ));
    if !yes {
        confirm_by("`rebalance`", "rebalance")?;
    }
    fleet.change(Command::Rebalance).await?;
    let began = Instant::now();
    fleet.wait_until(patience.duration(), |it, _| !it.record().is_rebalancing()).await;
    match few(BTreeSet::from_iter(plan(&fleet).into_iter().map(|it| it.group)), 8) {
        _ if fleet.record().is_rebalancing() => say("still rebalancing: see `viewsync status`"),
        left if !left.is_empty() => {
            say(format_args!("not rebalanced: {left}. See `viewsync status`"))
        }
        _ => {
            let within = patience.duration().saturating_sub(began.elapsed());
            return finish(&fleet, |it| is_placed(&fleet, it), within, "rebalanced").await;
        }
    }
    Ok(TROUBLE.into())
}

/// Whether a rebalancing may have moved this group, which takes one that runs and has `replicas`.
fn is_placed(fleet: &ManagedFleet, group: &Name) -> bool {
    let record = fleet.record();
    record.description().groups.get(group).is_some_and(|it| it.replicas.is_some())
        && !record.is_starting(group)
        && fleet.summary().is_none_or(|it| !it.stopped.contains(group))
}

fn plan(fleet: &ManagedFleet) -> Vec<Swap> {
    let (record, silent) = (
        fleet.record(),
        BTreeSet::from_iter(fleet.summary().into_iter().flat_map(|it| &it.silent)),
    );
    let may_take =
        |it: &Name| !record.is_drained(it) && !record.is_parked(it) && !silent.contains(it);
    Placement::of(record.description(), may_take).rebalancing(record.description())
}
