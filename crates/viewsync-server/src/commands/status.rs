//! `viewsync status`: why a group is stuck, in ten seconds.

use std::collections::BTreeMap;
use std::process::ExitCode;

use viewsync::{AppState, Name, Origin, Phase};
use viewsync_ops::{GroupOverview, Health, Overview, Role, ServerInGroup, word};

use super::target::{self, RunningFleet, TROUBLE};
use super::text::{Table, count, duration, few, say, say_problems};

/// With no more groups than this, there is room for every member.
const FEW_GROUPS: usize = 3;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Only these groups, with each of their servers
    groups: Vec<Name>,
    #[command(flatten)]
    target: RunningFleet,
    /// List the servers of every group
    #[arg(long, short)]
    members: bool,
    /// Print everything, as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let overview = target::overview(&args.target.client()?, &args.groups).await?;
    if args.json {
        say(serde_json::to_string_pretty(&overview)?);
    } else {
        say(groups_table(&overview));
        if args.members || !args.groups.is_empty() || overview.groups.len() <= FEW_GROUPS {
            overview.groups.iter().for_each(|group| say_servers(&overview, group));
        }
        // Last, because that is what is still on the screen after 150 groups.
        say_summary(&overview);
    }
    let serves = |group: &GroupOverview| group.has_primary && group.health != Health::Halted;
    let is_well = overview.groups.iter().all(serves) && overview.duplicated.is_empty();
    Ok(if is_well { ExitCode::SUCCESS } else { TROUBLE.into() })
}

fn groups_table(overview: &Overview) -> Table<6> {
    let row = |group: &GroupOverview| {
        let slowest = group.servers.iter().filter(|s| s.lag_ms > 0).max_by_key(|s| s.lag_ms);
        let waits = group.waiting_for.iter().map(|b| format!("{} ({})", b.server, word(b.why)));
        [
            group.group.to_string(),
            word(group.health),
            group.view.as_ref().map_or("-".into(), |view| view.number.to_string()),
            format!("{}/{}", group.members, group.servers.len()),
            slowest.map_or("-".into(), |s| format!("{} {}", duration(s.lag_ms), s.server)),
            if group.waiting_for.is_empty() { "-".into() } else { few(waits, 4) },
        ]
    };
    let headings = ["GROUP", "STATE", "VIEW", "MEMBERS", "WORST LAG", "WAITING FOR"];
    Table::new(headings, overview.groups.iter().map(row))
}

pub fn say_servers(overview: &Overview, group: &GroupOverview) {
    let place = group.view.as_ref().map_or("no server is in a view".into(), |view| {
        let origin = match view.origin {
            Origin::MayHaveLost => ", which began with possible loss of data",
            Origin::FirstStart | Origin::NothingLost => "",
        };
        format!("view {} of epoch {}{origin}", view.number, view.epoch)
    });
    let row = |server: &ServerInGroup| {
        let joined = matches!(server.role, Role::Joined(_));
        let if_joined = |text| if joined { text } else { "-".into() };
        [
            server.server.to_string(),
            word(server.role),
            if server.in_view { "yes" } else { "no" }.into(),
            if_joined(duration(server.lag_ms)),
            if_joined(format!("{}KiB", server.memory_bytes.div_ceil(1024))),
            notes(overview, group, server),
        ]
    };
    let headings = ["SERVER", "ROLE", "IN VIEW", "LAG", "MEMORY", "NOTES"];
    let table = Table::new(headings, group.servers.iter().map(row));
    say(format_args!("\n{}: {place}\n{table}", group.group));
}

fn notes(overview: &Overview, group: &GroupOverview, server: &ServerInGroup) -> String {
    let mut notes = Vec::new();
    match &server.app {
        AppState::Serving => {}
        AppState::Degraded(reason) => notes.push(format!("degraded: {reason}")),
        AppState::Halted(reason) => notes.push(format!("halted: {reason}")),
    }
    if !server.waiting_for.is_empty() {
        let waits = server.waiting_for.iter().map(|w| format!("{} ({})", w.server, word(w.why)));
        notes.push(format!("waiting for {}", few(waits, 3)));
    }
    if let (Role::Joined(Phase::Seeking), Some(view)) = (server.role, &server.state_as_of) {
        notes.push(format!("has state as of {view}"));
    }
    if server.roster_differs {
        notes.push("runs another roster".into());
    }
    // A broken link to a server that is down is no news.
    let is_up = |peer: &Name| {
        group.servers.iter().any(|other| other.server == *peer && other.role != Role::Unreachable)
    };
    let problems = overview.peer_problems.get(&server.server).into_iter().flatten();
    let links = problems.filter(|(peer, _)| is_up(peer)).take(2);
    notes
        .extend(links.map(|(peer, problem)| format!("link to {peer}: {}", problem.escape_debug())));
    notes.join("; ")
}

fn say_halts(overview: &Overview) {
    let halted = overview.groups.iter().filter(|group| group.health == Health::Halted);
    let reasons = halted.filter_map(|group| {
        group.servers.iter().find_map(|server| match &server.app {
            AppState::Halted(reason) if server.in_view => Some((&group.group, reason)),
            _ => None,
        })
    });
    say_problems("halted", reasons);
}

fn say_summary(overview: &Overview) {
    say("");
    say_problems("no status from", &overview.unreachable);
    say_problems("warning at", &overview.warnings);
    say_halts(overview);
    for server in &overview.duplicated {
        say(format_args!("two processes are running as {server}: stop one of them"));
    }
    let mut healths = BTreeMap::<Health, usize>::new();
    let mut held = BTreeMap::<_, Vec<_>>::new();
    for group in &overview.groups {
        *healths.entry(group.health).or_default() += 1;
        for blame in &group.waiting_for {
            held.entry((&blame.server, word(blame.why))).or_default().push(&group.group);
        }
    }
    let mut held: Vec<_> = held.into_iter().collect();
    held.sort_by_key(|(_, groups)| std::cmp::Reverse(groups.len()));
    for ((server, why), groups) in held.into_iter().take(10) {
        say(format_args!("waiting for {server} ({why}): {}", few(groups, 6)));
    }
    let healths = healths.iter().map(|(health, number)| format!("{number} {}", word(health)));
    say(format_args!(
        "{}: {} ({}); {} of {} answered",
        overview.cluster,
        count(overview.groups.len(), "group"),
        few(healths, usize::MAX),
        overview.servers - overview.unreachable.len(),
        count(overview.servers, "server"),
    ));
}
