//! `viewsync status`: why a group is stuck, in ten seconds.

mod directory;

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use viewsync::directory::is_directory_group;
use viewsync::{AppState, Name, Origin, Phase};
use viewsync_ops::{
    Concern, GroupOverview, Health, Move, Overview, Role, ServerInGroup, size, word,
};

use self::directory::Standing;
pub use self::directory::silent_roster;
pub use self::directory::{say_roll_call, say_waiting_items};
use super::target::{self, FleetFile, RunningFleet, TROUBLE};
use super::text::{Table, count, duration, few, say, say_problems, waits};

/// With no more groups than this, there is room for every member.
const FEW_GROUPS: usize = 3;
const FEW_REMEDIES: usize = 5;
const FEW_RACKS: usize = 10;
const FEW_CASES: usize = 4;

/// A path that has just been mended goes on failing until it is next dialled, so it gets a second look.
const REDIALLED_WITHIN: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Only these groups, with each of their servers
    groups: Vec<Name>,
    #[command(flatten)]
    target: RunningFleet,
    // This and `json` change only what is printed, and are off to keep that short for a person.
    // Turn this on to find a server, and `json` in scripts. Nothing was measured, and it has no
    // journal entry.
    /// List the servers of every group
    #[arg(long, short)]
    members: bool,
    /// Print everything, as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (client, managed) = args.target.glance().await?;
    let mut overview = target::overview(&client, &args.groups).await?;
    if !overview.failing_paths.is_empty() && overview.is_well_but_for_paths() {
        tokio::time::sleep(REDIALLED_WITHIN).await;
        overview = target::overview(&client, &args.groups).await?;
    }
    let mut directory = managed.as_ref().map(|it| Standing::of(it, &mut overview));
    if let Some(directory) = &mut directory {
        directory.ask_the_parked().await;
    }
    if let Some(directory) = directory.as_ref().filter(|_| args.json) {
        let mut all = serde_json::to_value(&overview)?;
        all["directory"] = directory.to_json();
        say(serde_json::to_string_pretty(&all)?);
    } else if args.json {
        say(serde_json::to_string_pretty(&overview)?);
    } else {
        // A directory that runs has a line of its own.
        let is_shown = |it: &GroupOverview| {
            !is_directory_group(&it.group) || !matches!(it.health, Health::Ok | Health::Degraded)
        };
        overview.groups.retain(|it| is_shown(it) || args.members || !args.groups.is_empty());
        say(groups_table(&overview));
        if args.members || !args.groups.is_empty() || overview.groups.len() <= FEW_GROUPS {
            overview.groups.iter().for_each(|group| say_servers(&overview, group));
        }
        // Last, because that is what is still on the screen after 150 groups.
        say_remedies(&overview, &args.target.file);
        if let Some(fleet) = &managed {
            super::keys::say_moves(&client, fleet, &overview.groups).await?;
        }
        say_summary(&overview, directory.as_ref());
    }
    let is_well =
        overview.is_well() && directory.is_none_or(|it| it.is_well() || !args.groups.is_empty());
    Ok(if is_well { ExitCode::SUCCESS } else { TROUBLE.into() })
}

fn groups_table(overview: &Overview) -> Table<7> {
    let row = |group: &GroupOverview| {
        let slowest = group.servers.iter().filter(|s| s.lag_ms > 0).max_by_key(|s| s.lag_ms);
        let waits = group.waiting_for.iter().map(|b| format!("{} ({})", b.server, word(b.why)));
        [
            group.group.to_string(),
            word(group.health),
            group.view.as_ref().map_or("-".into(), |view| view.number.to_string()),
            format!("{}/{}", group.members, group.roster.len()),
            slowest.map_or("-".into(), |s| format!("{} {}", duration(s.lag_ms), s.server)),
            if group.waiting_for.is_empty() { "-".into() } else { few(waits, 4) },
            group.figures.owner.as_ref().map_or("-".into(), Name::to_string),
        ]
    };
    let headings = ["GROUP", "STATE", "VIEW", "MEMBERS", "WORST LAG", "WAITING FOR", "OWNER"];
    Table::new(headings, overview.groups.iter().map(row))
}

pub fn say_servers(overview: &Overview, group: &GroupOverview) {
    let place = group.view.as_ref().map_or("no server is in a view".into(), |view| {
        let origin = match view.origin {
            Origin::MayHaveLost => ", which began with possible loss of data",
            Origin::FirstStart | Origin::NothingLost => "",
        };
        let kind =
            if group.agreed.as_ref().is_some_and(|it| it.durable) { "durable, " } else { "" };
        format!("{kind}view {} of epoch {}{origin}", view.number, view.epoch)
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
            build_of(overview, &server.server),
            notes(overview, group, server),
        ]
    };
    let headings = ["SERVER", "ROLE", "IN VIEW", "LAG", "MEMORY", "BUILD", "NOTES"];
    let table = Table::new(headings, group.servers.iter().map(row));
    say(format_args!("\n{}: {place}{}\n{table}", group.group, figures(overview, group)));
}

fn build_of(overview: &Overview, server: &Name) -> String {
    let index = overview.by_server.binary_search_by_key(&server, |it| &it.server).ok();
    let build = index.and_then(|it| overview.by_server[it].build.as_deref());
    build.unwrap_or("-").escape_debug().to_string()
}

fn say_builds(overview: &Overview) {
    let builds = overview.by_server.iter().filter_map(|it| {
        let (build, format) = (it.build.as_ref()?.escape_debug(), it.newest_format?);
        Some((&it.server, format!("{build}, with formats up to {format}")))
    });
    say_problems("build at", builds);
    if let Some(it) = overview.unused_format {
        say(format_args!(
            "every server has format {it}: to take it up for good, set `format = {it}` and reload"
        ));
    }
}

fn figures(overview: &Overview, group: &GroupOverview) -> String {
    let GroupOverview { figures, agreed, .. } = group;
    let mut parts = Vec::from_iter(agreed.iter().map(|it| format!("format {}", it.format)));
    parts.extend(figures.owner.iter().map(|it| format!("owner {it}")));
    if let (Some(keys), Some(bytes), Some(limit)) =
        (figures.keys, figures.bytes, figures.limit_bytes)
    {
        parts.push(format!(
            "{} in {} of {}",
            count(keys as usize, "key"),
            size(bytes),
            size(limit)
        ));
    } else if figures.is_size_unknown {
        parts.push("its keys are not loaded, so their number is not known".into());
    }
    let held = overview.by_server.iter().filter(|it| group.roster.contains(&it.server));
    if let Some((bytes, server)) =
        held.filter_map(|it| Some((it.resident_bytes?, &it.server))).max()
    {
        parts.push(format!("the largest process is {server}'s, of {}", size(bytes)));
    }
    if let Some(traffic) = figures.traffic {
        parts.push(format!("{:.0} requests/s", traffic.per_s));
        parts.extend(traffic.p99_ms.map(|ms| format!("p99 within {ms}ms")));
    }
    if parts.is_empty() { String::new() } else { format!("\n{}", parts.join(", ")) }
}

fn say_concern(Concern { hurts, cases, advice, .. }: &Concern) {
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    cases.iter().for_each(|(name, what)| alike.entry(what).or_default().push(name));
    let shown = alike.iter().take(FEW_CASES).map(|(what, at)| format!("{} ({what})", few(at, 8)));
    let mut cases = Vec::from_iter(shown);
    let rest = few(alike.values().skip(FEW_CASES).flatten(), 8);
    cases.extend((!rest.is_empty()).then(|| format!("also {rest}")));
    let label = if *hurts { "hurting clients" } else { "warning" };
    say(format_args!("{label}: {}. {advice}", cases.join("; ")));
}

fn notes(overview: &Overview, group: &GroupOverview, server: &ServerInGroup) -> String {
    let mut notes = Vec::new();
    match &server.app {
        AppState::Serving => {}
        AppState::Degraded(reason) => notes.push(format!("degraded: {reason}")),
        AppState::Failing(reason) => notes.push(format!("failing: {reason}")),
        AppState::Halted(reason) => notes.push(format!("halted: {reason}")),
    }
    if !server.waiting_for.is_empty() {
        notes.push(format!("waiting for {}", waits(&server.waiting_for, 3)));
    }
    if let (Role::Joined(Phase::Seeking), Some(view)) = (server.role, &server.state_as_of) {
        notes.push(format!("has state as of {view}"));
    }
    notes.extend(server.saved_age_ms.map(|age| format!("saved its state {} ago", duration(age))));
    if let Some(load) = server.disk.and_then(|it| it.load) {
        notes.push(format!(
            "has loaded {:.0}% of {}",
            100.0 * load.share(),
            size(load.total_bytes)
        ));
    }
    if let Some(disk) = server.disk.filter(|it| it.used_bytes > 0) {
        let (used, free) = (size(disk.used_bytes), size(disk.free_bytes));
        let ms = disk.recent_sync_micros as f64 / 1e3;
        notes.push(format!("disk: {used} used, {free} free, {ms:.2}ms a sync"));
    }
    if !server.on_roster {
        notes.push("not on the roster".into());
    }
    if server.file_differs {
        notes.push("its file differs from what is agreed".into());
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

/// The worst groups come first, so those are the ones that there is room for.
fn say_remedies(overview: &Overview, file: &FleetFile) {
    let waiting: Vec<_> = overview.groups.iter().filter(|group| group.remedy.is_some()).collect();
    let (shown, rest) = waiting.split_at(waiting.len().min(FEW_REMEDIES));
    shown.iter().for_each(|group| say_remedy(group, file));
    if !rest.is_empty() {
        let groups = few(rest.iter().map(|group| &group.group), 6);
        say(format_args!("\nAlso waiting: {groups}. `viewsync status GROUP` says what to do."));
    }
    let (stuck, recover) =
        (waiting.iter().filter(|it| asks_for_force(it)).count(), file.complete("viewsync recover"));
    if stuck > 1 {
        let command = file.complete("viewsync force --all");
        say(format_args!("\n`{command}` takes them together, given every --gone and --absent."));
    }
    if stuck > 0 {
        say(format_args!("\n`{recover}` shows one plan for all of that, and asks before it acts."));
    }
}

pub fn asks_for_force(group: &GroupOverview) -> bool {
    group.remedy.iter().flat_map(|it| &it.command).any(|it| it.starts_with("viewsync force"))
}

pub fn say_remedy(group: &GroupOverview, file: &FleetFile) {
    let Some(remedy) = &group.remedy else { return };
    say(format_args!("\n{}: {}", group.group, remedy.advice));
    if let Some(command) = &remedy.command {
        say(format_args!("    {}", file.complete(command)));
    }
    if let Some(risk) = &remedy.risk {
        say(format_args!("  Risk: {risk}"));
    }
}

fn say_moves(overview: &Overview) {
    let moves = overview.groups.iter().filter_map(|group| {
        let Move { changes, wanted_by, waiting_for } = group.moving.as_ref()?;
        let mut text = format!("the file at {} asks to {}", few(wanted_by, 6), changes.join("; "));
        if !waiting_for.is_empty() {
            text += &format!(". That waits for {}", waits(waiting_for, 6));
        }
        Some((&group.group, text))
    });
    say_problems("moving", moves);
    let omitted = overview.groups.iter().filter(|group| !group.in_file);
    let why = "it stays until `viewsync remove` is run";
    say_problems("not in this file:", omitted.map(|group| (&group.group, why)));
}

/// One line for each server, since a full disk fails for every group there.
fn say_disk_problems(overview: &Overview) {
    let servers = overview.groups.iter().flat_map(|group| &group.servers);
    let problems = servers.filter_map(|it| Some((&it.server, it.disk_problem.as_ref()?)));
    say_problems("disk problem at", problems.collect::<BTreeMap<_, _>>());
}

fn say_app_troubles(overview: &Overview) {
    for health in [Health::Halted, Health::Failing] {
        let groups = overview.groups.iter().filter(|group| group.health == health);
        say_problems(&word(health), groups.filter_map(|it| Some((&it.group, it.app_trouble()?))));
    }
}

fn say_summary(overview: &Overview, directory: Option<&Standing>) {
    say("");
    directory.into_iter().for_each(Standing::say);
    say_builds(overview);
    say_problems("no status from", &overview.unreachable);
    for (rack, servers) in overview.down_racks.iter().take(FEW_RACKS) {
        say(format_args!("{rack} IS DOWN: none of its servers answers ({})", few(servers, 8)));
    }
    overview.concerns.iter().rev().for_each(say_concern);
    say_problems("warning at", &overview.warnings);
    let paths = overview.failing_paths.iter();
    say_problems(
        "failing path at",
        paths.map(|(server, peers)| {
            (server, format!("its requests do not reach {}", few(peers, 6)))
        }),
    );
    say_disk_problems(overview);
    say_moves(overview);
    say_app_troubles(overview);
    let split = overview.groups.iter().filter(|group| group.health == Health::TwoPrimaries);
    say_problems(
        "TWO PRIMARIES in",
        split.map(|group| (&group.group, "one side must be discarded")),
    );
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
