//! Holds the buyers' records against the seat map, and reports what each phase cost.

use std::path::Path;
use std::time::Instant;

use anyhow::{anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::buyers::{Answer, Record, Seat};
use super::machine::Usage;
use super::outages::{self, Start};
use super::plan::{OVERLOAD, Plan};
use super::tail::{self, quantile, quantiles_ms};
use crate::front_end::FrontEnd;
use crate::sale::{Buyer, GIVE_UP_AFTER, RETRY_AFTER, Told, Verdict};

const SEATS_IN_A_READ: usize = 100;
const READS_AT_ONCE: usize = 64;

/// Prints a report, and fails if any buyer was misled or left without an answer.
pub async fn run(plan: &Plan, dir: &Path, reader: &FrontEnd) -> anyhow::Result<()> {
    let (mut record, usages, starts) = gather(plan, dir)?;
    print_phases(plan, &record, usages);
    tail::print_by_size(plan, &record);
    tail::write_slowest(&record, &dir.join("slowest.csv"))?;
    let mut sales_s = vec![Vec::new(); plan.rosters[0].len()];
    record.sales.sort_by(|one, other| one.1.total_cmp(&other.1));
    record.sales.iter().for_each(|&(event, at_s)| sales_s[event].push(at_s));
    outages::print(plan, starts, &sales_s);

    record.answers.sort_unstable_by_key(|answer| answer.seat);
    record.turned_away.sort_unstable();
    let by_seat = Vec::from_iter(record.answers.chunk_by(|one, next| one.seat == next.seat));
    let by_event = by_seat.chunk_by(|one, next| one[0].seat.event == next[0].seat.event);
    let mut reads = Vec::from_iter(by_event.flat_map(|seats| seats.chunks(SEATS_IN_A_READ)));
    // So that the groups are read side by side.
    fastrand::shuffle(&mut reads);
    let read = async |seats| anyhow::Ok((seats, holders(plan, reader, seats).await?));
    let mut reads = stream::iter(reads).map(read).buffer_unordered(READS_AT_ONCE);

    let (mut verdict, mut sales, mut sold_after_error) = (Verdict::default(), 0, 0);
    while let Some((seats, holders)) = reads.try_next().await? {
        ensure!(seats.len() == holders.len(), "MGET gave the wrong number of values");
        for (answers, holder) in seats.iter().zip(holders) {
            let told = told(answers);
            verdict.judge(&told, holder);
            sales += told.winners.len();
            let was_turned_away = |buyer| record.turned_away.binary_search(&buyer).is_ok();
            sold_after_error += u64::from(holder.is_some_and(was_turned_away));
        }
    }
    println!("\nfaults: {}; confirmed sales: {sales}", plan.faults.len());
    println!("never answered: {}; stale reads: {}", record.unanswered, record.stale_reads);
    verdict.print();
    if plan.options.overload.is_some() {
        let turned_away = record.turned_away.len();
        println!("buyers who got only errors: {turned_away}; who have a seat: {sold_after_error}");
    }
    ensure!(sales > 0, "the records have no sales");
    let wrongs = record.unanswered + record.stale_reads + sold_after_error;
    ensure!(verdict == Verdict::default() && wrongs == 0, "the on-sale went wrong");
    Ok(())
}

fn told(answers: &[Answer]) -> Told {
    let mut told = Told::default();
    for &Answer { buyer, holder, .. } in answers {
        if buyer == Some(holder) {
            told.winners.push(holder);
        } else {
            told.losers.extend(buyer);
            told.seen.push(holder);
        }
    }
    told
}

fn print_phases(plan: &Plan, record: &Record, usages: Vec<Usage>) {
    println!(
        "\n{:8}{:>8}{:>9}{:>9}{:>9}{:>9}{:>12}{:>7}  {USAGE_HEADINGS}",
        "phase", "rate", "p50 ms", "p99", "p99.9", "max", "p99 of all", "late"
    );
    for ((phase, waits), usage) in plan.phases.iter().zip(&record.phases).zip(usages) {
        let [p50, p99, p999, max] = quantiles_ms(&waits.each);
        let [_, all, ..] = quantiles_ms(waits.each.iter().chain(&waits.at_harmed));
        let (name, rate) = (phase.name, phase.rate);
        let (late, usage) = (waits.most_late_s * 1e3, describe(usage));
        println!(
            "{name:8}{rate:8}{p50:9.1}{p99:9.1}{p999:9.1}{max:9.1}{all:12.1}{late:7.1}  {usage}"
        );
        if let Some(ceiling) = plan.options.overload.filter(|_| name == OVERLOAD) {
            let rate = waits.answered_in_time as f64 / (phase.span.end - phase.span.start);
            let percent = 100.0 * rate / f64::from(ceiling);
            println!("  answered in time: {rate:.0} a second, or {percent:.0}% of the ceiling");
        }
        if !waits.failures.is_empty() {
            println!("  failed attempts at unharmed servers: {:?}", waits.failures);
        }
    }
}

/// Adds up the records of all the machines.
fn gather(plan: &Plan, dir: &Path) -> anyhow::Result<(Record, Vec<Usage>, Vec<Start>)> {
    let mut usages = Vec::from_iter(plan.phases.iter().map(|_| Usage::default()));
    let (mut all, mut starts) = (Record::new(plan.phases.len()), Vec::new());
    for file in std::fs::read_dir(dir.join("records"))? {
        let file = file?;
        let bytes = std::fs::read(file.path())?;
        if file.file_name().as_encoded_bytes().starts_with(b"machine-") {
            for line in serde_json::Deserializer::from_slice(&bytes).into_iter() {
                let (phase, usage): (usize, Usage) = line?;
                usages[phase].cores += usage.cores;
                usages[phase].own_cores += usage.own_cores;
                usages[phase].open_files.extend(usage.open_files);
                usages[phase].resident_mib.extend(usage.resident_mib);
            }
        } else if file.file_name().as_encoded_bytes().starts_with(b"starts-") {
            for start in serde_json::Deserializer::from_slice(&bytes).into_iter() {
                starts.push(start?);
            }
        } else {
            all.add(postcard::from_bytes(&bytes)?);
        }
    }
    Ok((all, usages, starts))
}

/// Who has each of some seats of one event.
async fn holders(
    plan: &Plan,
    reader: &FrontEnd,
    seats: &[&[Answer]],
) -> anyhow::Result<Vec<Option<Buyer>>> {
    let first: Seat = seats[0][0].seat;
    let (began, roster) = (Instant::now(), plan.roster_at(first.event, f64::MAX));
    let keys = Vec::from_iter(seats.iter().map(|answers| answers[0].seat.to_string()));
    let words = Vec::from_iter(["MGET"].into_iter().chain(keys.iter().map(String::as_str)));
    loop {
        match reader.call(roster[fastrand::usize(..roster.len())], &words).await {
            Ok(holders) => return Ok(holders),
            Err(_) if began.elapsed() < GIVE_UP_AFTER => tokio::time::sleep(RETRY_AFTER).await,
            Err(failure) => return Err(anyhow!("cannot read {first}: {failure:?}")),
        }
    }
}

const USAGE_HEADINGS: &str = " cores   own  open files: median, most  MiB: median, most";

fn describe(Usage { cores, own_cores, mut open_files, mut resident_mib }: Usage) -> String {
    let [files, most_files] = [0.5, 1.0].map(|it| quantile(&mut open_files, it));
    let [mib, most_mib] = [0.5, 1.0].map(|it| quantile(&mut resident_mib, it));
    format!("{cores:6.2}{own_cores:6.2}{files:20}{most_files:6}{mib:13}{most_mib:6}")
}
