//! Holds the buyers' records against the seat map, and reports what each phase cost.

use std::collections::HashMap;
use std::path::Path;
use std::time::Instant;

use anyhow::{anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::buyers::{Record, Seat, Waits, key_of};
use super::machine::Usage;
use super::plan::Plan;
use crate::front_end::FrontEnd;
use crate::sale::{Buyer, GIVE_UP_AFTER, RETRY_AFTER, Told, Verdict};

/// Prints a report, and fails if any buyer was misled or left without an answer.
pub async fn run(plan: &Plan, dir: &Path, reader: &FrontEnd) -> anyhow::Result<()> {
    let (record, usages) = gather(plan, dir)?;
    println!(
        "\n{:8}{:>8}{:>9}{:>9}{:>9}{:>9}{:>12}  {USAGE_HEADINGS}",
        "phase", "rate", "p50 ms", "p99", "p99.9", "max", "p99 of all"
    );
    for ((phase, mut waits), usage) in plan.phases.iter().zip(record.phases).zip(usages) {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|it| ms(&mut waits.micros, it));
        waits.micros.append(&mut waits.at_harmed_micros);
        let (name, rate, all) = (phase.name, phase.rate, ms(&mut waits.micros, 0.99));
        let usage = describe(usage);
        println!("{name:8}{rate:8}{p50:9.1}{p99:9.1}{p999:9.1}{max:9.1}{all:12.1}  {usage}");
        if !waits.failures.is_empty() {
            println!("  failed attempts at unharmed servers: {:?}", waits.failures);
        }
    }

    let mut verdict = Verdict::default();
    let mut holders = stream::iter(&record.seats)
        .map(|(&seat, told)| async move { anyhow::Ok((told, holder(plan, reader, seat).await?)) })
        .buffer_unordered(2048);
    while let Some((told, holder)) = holders.try_next().await? {
        verdict.judge(told, holder);
    }
    let sales: usize = record.seats.values().map(|told| told.winners.len()).sum();
    println!("\nfaults: {}; confirmed sales: {sales}", plan.faults.len());
    println!("never answered: {}; stale reads: {}", record.unanswered, record.stale_reads);
    verdict.print();
    ensure!(sales > 0, "the records have no sales");
    let is_well = verdict == Verdict::default() && record.unanswered + record.stale_reads == 0;
    ensure!(is_well, "the on-sale went wrong");
    Ok(())
}

/// Adds up the records of all the machines.
fn gather(plan: &Plan, dir: &Path) -> anyhow::Result<(Record, Vec<Usage>)> {
    let (phases, mut usages): (Vec<Waits>, Vec<Usage>) =
        plan.phases.iter().map(|_| Default::default()).unzip();
    let mut all = Record { phases, seats: HashMap::new(), ..Record::default() };
    for file in std::fs::read_dir(dir.join("records"))? {
        let file = file?;
        let bytes = std::fs::read(file.path())?;
        if file.file_name().as_encoded_bytes().starts_with(b"machine-") {
            for line in serde_json::Deserializer::from_slice(&bytes).into_iter() {
                let (phase, usage): (usize, Usage) = line?;
                usages[phase].cores += usage.cores;
                usages[phase].open_files.extend(usage.open_files);
                usages[phase].resident_mib.extend(usage.resident_mib);
            }
            continue;
        }
        let record: Record = postcard::from_bytes(&bytes)?;
        all.stale_reads += record.stale_reads;
        all.unanswered += record.unanswered;
        for (seat, Told { winners, losers, seen }) in record.seats {
            let told = all.seats.entry(seat).or_default();
            told.winners.extend(winners);
            told.losers.extend(losers);
            told.seen.extend(seen);
        }
        for (all, waits) in all.phases.iter_mut().zip(record.phases) {
            all.micros.extend(waits.micros);
            all.at_harmed_micros.extend(waits.at_harmed_micros);
            for (kind, count) in waits.failures {
                *all.failures.entry(kind).or_default() += count;
            }
        }
    }
    Ok((all, usages))
}

async fn holder(plan: &Plan, reader: &FrontEnd, seat: Seat) -> anyhow::Result<Option<Buyer>> {
    let (began, roster) = (Instant::now(), plan.roster_at(seat.0, f64::MAX));
    loop {
        match reader.call(roster[fastrand::usize(..roster.len())], &["GET", &key_of(seat)]).await {
            Ok(holder) => return Ok(holder.map(|name| name.parse()).transpose()?),
            Err(_) if began.elapsed() < GIVE_UP_AFTER => tokio::time::sleep(RETRY_AFTER).await,
            Err(failure) => return Err(anyhow!("cannot read {}: {failure:?}", key_of(seat))),
        }
    }
}

const USAGE_HEADINGS: &str = " cores  open files: median, most  MiB: median, most";

fn describe(Usage { cores, mut open_files, mut resident_mib }: Usage) -> String {
    let [files, most_files] = [0.5, 1.0].map(|it| quantile(&mut open_files, it));
    let [mib, most_mib] = [0.5, 1.0].map(|it| quantile(&mut resident_mib, it));
    format!("{cores:6.2}{files:20}{most_files:6}{mib:13}{most_mib:6}")
}

fn ms(micros: &mut [u32], share: f64) -> f64 {
    f64::from(quantile(micros, share)) / 1e3
}

fn quantile<T: Ord + Copy + Default>(values: &mut [T], share: f64) -> T {
    values.sort_unstable();
    let rank = (values.len() as f64 * share).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or_default()
}
