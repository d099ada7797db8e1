//! `viewsync init`: the first start of groups that have never run.
//!
//! A founder checks only the servers that it hears from. This command asks every server in the file,
//! since a group may be running on others than the file's roster.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use viewsync::{Name, Phase};
use viewsync_ops::{Census, Client, Preview, RequestError, Survey, start_vetoes};

use super::target::{self, LOOK_EVERY, RunningFleet};
use super::text::{few, say, say_problems};

/// How long to hold out for every server, when a majority would do. One that is just starting may
/// remember the group.
const WAIT_FOR_ALL: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Only these groups
    groups: Vec<Name>,
    /// How long to wait for servers that are still starting
    #[arg(long, default_value_t = 10, value_name = "SECONDS")]
    wait: u32,
    #[command(flatten)]
    target: RunningFleet,
}

type Previews = BTreeMap<Name, Result<Preview, RequestError>>;

enum Finding {
    Running,
    /// This server can start it. `is_complete` if nobody else could be waited for.
    Ready {
        founder: Name,
        is_complete: bool,
    },
    /// Servers that are starting may change this.
    NotYet(String),
    Refused(String),
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let client = args.target.client()?;
    let mut pending = target::groups(client.fleet(), &args.groups)?;
    let (began, wait) = (Instant::now(), Duration::from_secs(args.wait.into()));
    let (mut running, mut failed, mut founders) = (Vec::new(), BTreeMap::new(), BTreeMap::new());

    // No order is given until the last look, so that every order rests on what is true now.
    let survey = loop {
        let waited = began.elapsed();
        let survey = client.survey().await;
        let previews = client.preview(survey.answers.keys(), &Census::of(&survey)).await;
        let mut is_settled = true;
        founders.clear();
        pending.retain(|group| {
            match examine(&client, &survey, &previews, group) {
                Finding::Running => running.push(group.clone()),
                Finding::Ready { founder, is_complete } => {
                    is_settled &= is_complete || waited >= WAIT_FOR_ALL.min(wait);
                    founders.insert(group.clone(), founder);
                    return true;
                }
                Finding::NotYet(_) if waited < wait => {
                    is_settled = false;
                    return true;
                }
                Finding::NotYet(why) | Finding::Refused(why) => {
                    _ = failed.insert(group.clone(), why)
                }
            }
            false
        });
        if is_settled {
            break survey;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    };

    failed.extend(start_vetoes(&client, &survey, &pending, &[]).await);
    founders.retain(|group, _| !failed.contains_key(group));

    // One order for each group, and no second try: two founders could each find a majority.
    let mut started = Vec::new();
    for (group, reply) in client.init(&founders).await {
        match reply {
            Ok(true) => started.push(group),
            Ok(false) => running.push(group),
            Err(error) => {
                _ = failed.insert(group.clone(), format!("{}: {error}", founders[&group]))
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
    Ok(if failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn examine(client: &Client, survey: &Survey, previews: &Previews, group: &Name) -> Finding {
    if survey.statuses(group).any(|(_, status)| status.phase == Phase::Primary) {
        return Finding::Running;
    }
    let remembering = survey.remembering(group);
    if !remembering.is_empty() {
        return Finding::NotYet(format!(
            "it has run before, and is remembered by {}: `viewsync status` says what it waits for",
            few(remembering, 8)
        ));
    }
    if let Some((server, Err(RequestError::Refused(why)))) =
        previews.iter().find(|(_, preview)| matches!(preview, Err(RequestError::Refused(_))))
    {
        return Finding::Refused(format!("{server} refuses: {why}"));
    }

    let roster = &client.fleet().group(group).expect("only the file's groups are examined").roster;
    let (mut ready, mut differing, mut not_joined, mut silent) = (vec![], vec![], vec![], vec![]);
    for server in roster {
        let preview = previews.get(server).and_then(|preview| preview.as_ref().ok());
        match (preview, survey.status(server, group)) {
            (None, _) => silent.push(server),
            (_, None) => not_joined.push(server),
            (Some(preview), Some(status)) => {
                let agrees = status.wanted.as_deref() == preview.configurations.get(group);
                if agrees { ready.push(server) } else { differing.push(server) }
            }
        }
    }
    if !differing.is_empty() {
        return Finding::Refused(format!(
            "the file at {} has another roster or other settings: copy this one there, and reload",
            few(differing, 8)
        ));
    }
    let majority = roster.len() / 2 + 1;
    // Always the same server, so that two operators at once give one order.
    if let Some(&founder) = ready.iter().min().filter(|_| ready.len() >= majority) {
        let is_complete = ready.len() == roster.len() && survey.unreachable.is_empty();
        return Finding::Ready { founder: founder.clone(), is_complete };
    }
    let mut why = format!("it needs {majority} of its {} servers", roster.len());
    if !silent.is_empty() {
        why += &format!("; no answer from {}", few(silent, 8));
    }
    if !not_joined.is_empty() {
        why += &format!(
            "; no application has joined it at {} (reload the file there, or have a sidecar's \
             client send JOIN)",
            few(not_joined, 8)
        );
    }
    Finding::NotYet(why)
}
