//! Which requests were the slowest, so that they can be laid beside the servers' logs.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use super::buyers::{Record, Wait};
use super::plan::Plan;

/// The first phase after the warm-up, for each size of group.
pub fn print_by_size(plan: &Plan, record: &Record) {
    let (rosters, waits) = (&plan.rosters[0], &record.phases[1].each);
    println!("\nsteady, by members  p50 ms      p99    p99.9      max");
    for size in BTreeSet::from_iter(rosters.iter().map(Vec::len)) {
        let of_size = waits.iter().filter(|it| rosters[it.event as usize].len() == size);
        let [p50, p99, p999, max] = quantiles_ms(of_size);
        println!("{size:17}{p50:9.1}{p99:9.1}{p999:9.1}{max:9.1}");
    }
}

/// Writes the slowest hundredth of each phase's requests.
pub fn write_slowest(record: &Record, path: &Path) -> io::Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    writeln!(file, "due_ms,event,waited_ms")?;
    for waits in &record.phases {
        let [_, p99, ..] = quantiles_ms(&waits.each);
        for wait in waits.each.iter().filter(|it| ms(it.micros) > p99) {
            writeln!(file, "{},{},{:.1}", wait.due_ms, wait.event, ms(wait.micros))?;
        }
    }
    file.flush()
}

/// The median, p99, p99.9 and the longest.
pub fn quantiles_ms<'a>(waits: impl IntoIterator<Item = &'a Wait>) -> [f64; 4] {
    let mut micros = Vec::from_iter(waits.into_iter().map(|it| it.micros));
    [0.5, 0.99, 0.999, 1.0].map(|share| ms(quantile(&mut micros, share)))
}

fn ms(micros: u32) -> f64 {
    f64::from(micros) / 1e3
}

pub fn quantile<T: Ord + Copy + Default>(values: &mut [T], share: f64) -> T {
    values.sort_unstable();
    let rank = (values.len() as f64 * share).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or_default()
}
