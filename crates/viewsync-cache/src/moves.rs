//! In a managed fleet: tells the router where the record has each piece, and runs the [`Mover`] beside the controller.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use viewsync::directory::{Record, Stage, Version};
use viewsync_moves::{Facts, Ledger, Mover, Step};
use viewsync_ops::managed::{Command, Custodian};
use viewsync_plan::pieces;

use crate::clients::{Exchange, SharedRouter};
use crate::clock;

/// A step that has failed is found again after this long.
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Never returns.
pub async fn run(custodian: Custodian, router: SharedRouter) {
    let (mover, reports) = mpsc::unbounded_channel();
    router.lock().mover = Some(mover);
    tokio::join!(tell_router(&custodian, &router), move_keys(&custodian, &router, reports));
}

async fn tell_router(custodian: &Custodian, router: &SharedRouter) {
    let (mut known, mut told) = (None, (BTreeMap::new(), false));
    loop {
        let record = custodian.record_after(known).await;
        known = Some(record.version());
        // A removed group's pieces stay in the record until the last of its servers has deleted its files.
        let mut custody = record.custody().clone();
        custody.retain(|it, _| {
            !record.lives().get(it).is_some_and(|it| matches!(it.stage, Stage::Removed(_)))
        });
        if (&custody, record.is_in_doubt()) == (&told.0, told.1) {
            continue;
        }
        told = (custody, record.is_in_doubt());
        // A record in doubt may be older than any group's word, whatever its generation.
        let version = if record.is_in_doubt() { Version::default() } else { record.version() };
        match Ledger::read(&told.0) {
            Ok(it) => {
                router.tell(|router| router.hear_of_record(clock::now(), version, &it.claims()))
            }
            Err(error) => tracing::error!("cannot read the record's pieces: {error}"),
        }
    }
}

async fn move_keys(
    custodian: &Custodian,
    router: &SharedRouter,
    mut reports: mpsc::UnboundedReceiver<Exchange>,
) {
    let mut mover = Mover::default();
    loop {
        if !custodian.is_controller() {
            mover = Mover::default();
        }
        let record = custodian.mandate_after(None).await;
        let read = record.clone();
        let facts = match spawn_blocking(move || pieces::facts(&read)).await {
            Ok(Ok(facts)) => facts,
            failure => {
                tracing::error!(?failure, "no keys can move");
                custodian.mandate_after(Some(record.version())).await;
                continue;
            }
        };
        while custodian.version_to_act_on() == Some(facts.version) {
            let rest = step(custodian, router, &mut mover, &record, &facts).await;
            tokio::select! {
                Some((group, exchange)) = reports.recv() => {
                    mover.handle_report(&group, &exchange.0, exchange.1);
                    // A step reads every group's last report.
                    sleep(Duration::from_micros(10) * facts.groups.len() as u32).await;
                }
                _ = custodian.mandate_after(Some(facts.version)) => {}
                () = sleep(rest) => {}
            }
            while let Ok((group, exchange)) = reports.try_recv() {
                mover.handle_report(&group, &exchange.0, exchange.1);
            }
        }
    }
}

/// Returns how long to wait for news.
async fn step(
    custodian: &Custodian,
    router: &SharedRouter,
    mover: &mut Mover,
    record: &Record,
    facts: &Facts,
) -> Duration {
    let outcome = match (pieces::lapsed_enrolment(record, facts), mover.poll(clock::now(), facts)) {
        (Some(edit), _) => custodian.command(Command::Apply(edit)).await,
        (_, (Step::Record(ledger), _)) => {
            custodian.entrust(facts.version, ledger.next_changes(record.custody())).await
        }
        (_, (Step::Settle(ledger), _)) => {
            let (custody, is_last) = ledger.first_changes(record.custody());
            let outcome = custodian
                .command(Command::Settle { based_on: facts.version, custody, is_last })
                .await;
            outcome.inspect(|()| {
                tracing::info!(is_last, "the directory has checked the pieces of every group")
            })
        }
        (_, (Step::Doubt, _)) => custodian.command(Command::Doubt(facts.version)).await,
        (_, (Step::Instruct(all), rest)) => {
            for (group, instruction) in all {
                router.tell(|it| it.instruct(clock::now(), &group, instruction));
            }
            return rest;
        }
        (_, (Step::Yield(generation), rest)) => {
            custodian.yield_to(generation).await;
            return rest;
        }
    };
    if let Err(why) = outcome {
        tracing::debug!(why, "a step of a move is not recorded");
        sleep(RETRY_AFTER).await;
    }
    Duration::ZERO
}
