//! A server's one connection to the controller, which carries its reports there and offers back.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, sleep, sleep_until};
use viewsync::directory::{Findings, GroupReport, Key, Offer, REPORT_EVERY, Report, Stage};
use viewsync::{GroupStatus, Name, Phase};

use super::frames;
use super::keeper::{Keeper, Stopping, id_of};
use super::member::NOT_CONTROLLER;
use crate::client::RequestError;
use crate::client::directory::Port;
use crate::client::trust::WRONG_TOKEN;
use crate::survey::in_primary;

/// After any news, it looks at its groups this soon, and then ever more seldom.
const SHORTEST_REST: Duration = Duration::from_millis(5);
/// While there is no controller, every server calls the same few, so those of a large fleet call less often.
const REST_PER_SERVER: Duration = Duration::from_millis(2);
/// That grows with each search that fails, up to this, so that they cannot keep a busy controller from answering any.
const LONGEST_SPREAD: Duration = Duration::from_secs(4);
/// A stop waits this long for the next controller, since the last may have been moved to make way for it.
const HANDOVER: Duration = Duration::from_secs(1);
const MOST_BACK_OFF: u32 = 4;
const LONGEST_SEARCH_REST: Duration = Duration::from_secs(1);

pub(super) async fn run(keeper: Arc<Keeper>) {
    let keeper = &keeper;
    let (mut copies, mut progress) = (keeper.copy.subscribe(), keeper.progress.subscribe());
    let (mut rest, mut told) = (SHORTEST_REST, String::new());
    let (mut heard_at, mut failures) = (None, 0);
    while let Some(record) = keeper.record() {
        let (client, began) = (keeper.client(), Instant::now());
        for port in Port::of_directory(&record) {
            let mut outcome = client.open_reports(&port, keeper.server.name()).await;
            if has_wrong_token(&outcome)
                && let Some(client) = client.with_second_token()
            {
                outcome = client.open_reports(&port, keeper.server.name()).await;
            }
            keeper.note_call(has_wrong_token(&outcome), outcome.is_ok());
            match outcome {
                Ok(stream) => {
                    let (input, output) = tokio::io::split(stream);
                    tokio::select! {
                        _ = hear(keeper, input) => {}
                        _ = tell(keeper, output) => {}
                        () = until_revoked(keeper, port.server.as_ref()) => {}
                    }
                    (heard_at, failures) = (Some(Instant::now()), 0);
                    keeper.note_call(false, false);
                    break;
                }
                Err(RequestError::Refused(why)) if why != NOT_CONTROLLER && why != told => {
                    tracing::warn!("{} takes no reports from this server: {why}", port.address);
                    told = why;
                }
                Err(_) => {}
            }
        }
        keeper.unheard.notify_one();
        // With no controller, there is nothing for a stop to wait for.
        if heard_at.is_none_or(|it| it.elapsed() >= HANDOVER) {
            allow_stop(keeper);
        }
        rest = if began.elapsed() > 5 * REPORT_EVERY {
            SHORTEST_REST
        } else {
            LONGEST_SEARCH_REST.min(2 * rest)
        };
        let spread = REST_PER_SERVER * record.description().servers.len() as u32;
        failures = MOST_BACK_OFF.min(failures + 1);
        let spread = spread.max(LONGEST_SPREAD.min(spread * failures));
        tokio::select! {
            () = sleep(rest + spread.mul_f64(fastrand::f64())) => {}
            _ = copies.changed() => rest = SHORTEST_REST,
            () = async {
                drop(progress.wait_for(|it| it.stopping == Stopping::Waiting).await);
                sleep(SHORTEST_REST).await;
            } => {}
        }
    }
}

fn has_wrong_token<T>(outcome: &Result<T, RequestError>) -> bool {
    matches!(outcome, Err(RequestError::Refused(why)) if why.contains(WRONG_TOKEN))
}

async fn until_revoked(keeper: &Keeper, controller: Option<&Name>) {
    match keeper.server.credentials().zip(controller) {
        Some((ours, server)) => ours.revocations().until(|it| it.covers_name(server)).await,
        None => std::future::pending().await,
    }
}

fn allow_stop(keeper: &Keeper) {
    if keeper.progress.borrow().stopping == Stopping::Waiting {
        keeper.progress.send_modify(|it| it.stopping = Stopping::Allowed);
    }
}

async fn hear(keeper: &Arc<Keeper>, mut input: impl AsyncRead + Unpin) -> io::Result<()> {
    loop {
        let offer: Offer = frames::read(&mut input).await?;
        // An offer that has been overtaken is refused, and the next report brings another.
        let _ = keeper.take(&offer).await;
        let is_ours = |it: &_| keeper.record().is_some_and(|record| record.extends(*it));
        if let Some(version) = offer.published.filter(is_ours) {
            keeper.published.send_if_modified(|it| it.replace(version) != Some(version));
        }
        if offer.may_stop {
            allow_stop(keeper);
        }
    }
}

async fn tell(keeper: &Keeper, mut output: impl AsyncWrite + Unpin) -> io::Result<()> {
    let (mut copies, mut progress) = (keeper.copy.subscribe(), keeper.progress.subscribe());
    let mut agreements = keeper.server.watch_agreed();
    let (mut last, mut due, mut rest) = (None, Instant::now(), SHORTEST_REST);
    loop {
        let began = Instant::now();
        let report = own_report(keeper).ok_or(io::ErrorKind::NotFound)?;
        let cost = began.elapsed();
        if began >= due || last.as_ref() != Some(&report) {
            frames::write(&mut output, &report).await?;
            (last, due) = (Some(report), began + REPORT_EVERY);
        }
        // A look takes the groups' lock once for each, and there may be a thousand.
        sleep_until(due.min(began + 10 * cost)).await;
        rest = tokio::select! {
            () = sleep_until(due.min(began + rest)) => REPORT_EVERY.min(2 * rest),
            _ = copies.changed() => SHORTEST_REST,
            _ = progress.changed() => SHORTEST_REST,
            Ok(()) = agreements.changed() => SHORTEST_REST,
        };
    }
}

fn own_report(keeper: &Keeper) -> Option<Report> {
    // The copy is read last. Whatever the rest says of a group is then of one that the copy knows.
    let (statuses, notes) = (keeper.server.sample_groups(), keeper.server.notes());
    let (progress, copy) = (keeper.progress.borrow().clone(), keeper.copy().ok()?);
    let record = copy.record()?;
    let mut report = Report {
        process: keeper.process,
        disk: copy.answer(),
        is_stopping: progress.stopping != Stopping::No,
        followed: progress.followed,
        ..Report::default()
    };
    for GroupStatus { group, phase, view, wanted, counters, .. } in statuses {
        if phase == Phase::Learning {
            report.catch_ups.get_or_insert_default().insert(group.clone(), counters.catch_ups);
            report.learning.insert(group.clone());
        }
        let Some(view) = view.filter(|_| in_primary(phase)) else { continue };
        let agreed = &view.configuration;
        let lacks_app = record.lives().get(&group).is_none_or(|it| it.app.is_none());
        let entry = record.description().groups.get(&group);
        let asks_for = |roster: &[Name]| {
            wanted.as_ref().is_some_and(|it| {
                it.roster.len() == roster.len() && roster.iter().all(|server| it.lists(server))
            })
        };
        let is_absent = |server: &&Name| view.members.iter().all(|it| it.server != **server);
        let word = GroupReport {
            absent: Some(agreed.roster.iter().filter(is_absent).cloned().collect()),
            agreed: agreed.roster.clone(),
            is_following: entry.is_some_and(|it| asks_for(&it.roster))
                && !progress.waiting.contains_key(&Key::Group(group.clone())),
            is_settled: wanted
                .as_ref()
                .is_some_and(|it| it.with_at_least(agreed.format) == **agreed),
            identity: Some(view.identity),
            view: view.id.number,
            app: lacks_app.then(|| agreed.app.to_vec().into()),
        };
        report.groups.insert(group, word);
    }
    let idle = notes.into_iter().filter(|(it, _)| !report.groups.contains_key(it));
    report.idle = idle.filter_map(|(it, note)| Some((it, note.legible()?.identity))).collect();
    report.findings = record.is_in_doubt().then(|| {
        let servers = copy.forgotten().map(|(name, it)| (name.clone(), it.clone())).collect();
        Findings {
            servers,
            ..keeper.reloader.findings(record, |it| report.groups.contains_key(it))
        }
    });
    report.waiting = progress.waiting;
    for (group, (id, outcome)) in progress.orders {
        let life = record.lives().get(&group).filter(|it| id_of(record, it) == id);
        match (life.map(|it| &it.stage), outcome) {
            (Some(Stage::Removed(_)), Ok(())) => _ = report.cleaned.insert(group),
            (Some(Stage::Starting(_) | Stage::Removed(_)), Err(Some(why))) => {
                report.waiting.entry(Key::Group(group)).or_insert(why);
            }
            _ => {}
        }
    }
    Some(report)
}
