//! `viewsync views`: what changed, why, and how long it took.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::process::ExitCode;

use viewsync::{Name, ViewChange};
use viewsync_ops::word;

use super::target::{self, RunningFleet, TROUBLE};
use super::text::{Table, duration, few, say, say_problems};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Only these groups
    groups: Vec<Name>,
    #[command(flatten)]
    target: RunningFleet,
    /// How many of the latest views the table shows
    #[arg(long, short = 'n', default_value_t = 40)]
    last: usize,
    // Changes only what is printed, and is off since people read that. Turn it on in scripts.
    // Nothing was measured, and it has no journal entry.
    /// Print each group's views, as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let overview = target::overview(&args.target.glance().await?.0, &args.groups).await?;
    let groups: BTreeMap<_, _> =
        overview.groups.iter().map(|group| (&group.group, &group.recent_views)).collect();
    if args.json {
        say(serde_json::to_string_pretty(&groups)?);
    } else {
        let mut views = Vec::new();
        for (group, changes) in groups {
            // Servers answer at different moments, so ages alone could put a group's views out of order.
            let mut age_ms = u64::MAX;
            views.extend(changes.iter().map(|change| {
                age_ms = age_ms.min(change.age_ms);
                (age_ms, group, change)
            }));
        }
        views.sort_by_key(|(age_ms, ..)| Reverse(*age_ms));
        let rows = views[views.len().saturating_sub(args.last)..].iter().map(row);
        say(Table::new(["AGE", "GROUP", "EPOCH", "VIEW", "MEMBERS", "FLUSH", "WHY"], rows));
        say_problems("no status from", &overview.unreachable);
    }
    let nobody_answered = overview.servers > 0 && overview.unreachable.len() == overview.servers;
    Ok(if nobody_answered { TROUBLE.into() } else { ExitCode::SUCCESS })
}

fn row(&(age_ms, group, change): &(u64, &Name, &ViewChange)) -> [String; 7] {
    let why = match &change.changes[..] {
        _ if change.id.number == 1 => "formed".into(),
        [] => "no change of members".into(),
        changes => few(changes.iter().map(|(server, how)| format!("{server} {}", word(how))), 6),
    };
    [
        duration(age_ms),
        group.to_string(),
        change.id.epoch.round.to_string(),
        change.id.number.to_string(),
        change.size.to_string(),
        format!("{:.1}ms", change.flush_micros as f64 / 1e3),
        why,
    ]
}
