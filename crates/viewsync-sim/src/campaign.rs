//! Many seeds on many threads, and what they add up to.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;

use crate::agenda::{MS, Micros, SECOND};
use crate::marks::Mark;
use crate::run::{Options, Report, run};
use crate::violation::Violation;

/// The sum of many runs.
#[derive(Debug, Default)]
pub struct Campaign {
    /// How many seeds were run.
    pub runs: u64,
    /// The seeds that failed, with how many servers each had.
    pub failures: BTreeMap<u64, (usize, Violation)>,
    /// For each mark, how many runs reached it, and how often in all.
    pub reached: BTreeMap<Mark, (u64, u64)>,
    largest: usize,
    simulated: Micros,
    steps: u64,
    /// The longest recovery, and its seed.
    slowest: (Micros, u64),
}

impl Campaign {
    /// Runs the seeds in order, and begins no more once `max_failures` have failed.
    pub fn run(
        seeds: Range<u64>,
        threads: usize,
        max_failures: usize,
        options: Options,
    ) -> Campaign {
        let shared = Mutex::new((seeds, Campaign::default()));
        let trade = |finished: Option<(u64, Report)>| {
            let (seeds, campaign) = &mut *shared.lock().expect("runs catch their own panics");
            if let Some((seed, report)) = finished {
                campaign.add(seed, report);
            }
            seeds.next().filter(|_| campaign.failures.len() < max_failures)
        };
        std::thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(|| {
                    let mut finished = None;
                    while let Some(seed) = trade(finished) {
                        finished = Some((seed, run(seed, options)));
                    }
                });
            }
        });
        shared.into_inner().expect("runs catch their own panics").1
    }

    fn add(&mut self, seed: u64, report: Report) {
        self.runs += 1;
        self.largest = self.largest.max(report.servers);
        self.simulated += report.duration;
        self.steps += report.steps;
        self.slowest = self.slowest.max((report.recovery, seed));
        self.failures.extend(report.violation.map(|violation| (seed, (report.servers, violation))));
        for (mark, times) in report.reached {
            let (runs, total) = self.reached.entry(mark).or_default();
            (*runs, *total) = (*runs + 1, *total + times);
        }
    }
}

impl fmt::Display for Campaign {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut reached: Vec<_> = self.reached.iter().collect();
        reached.sort_by_key(|(_, counts)| std::cmp::Reverse(**counts));
        writeln!(f, "{:>9} {:>11}  branch", "runs", "times")?;
        for (mark, (runs, times)) in reached {
            writeln!(f, "{runs:9} {times:11}  {mark}")?;
        }
        for (seed, (servers, violation)) in &self.failures {
            writeln!(f, "FAILED seed {seed} ({servers} servers) {violation}")?;
        }
        let Campaign { runs, largest, steps, slowest: (slowest, seed), .. } = self;
        let (failed, seconds) = (self.failures.len(), self.simulated / SECOND);
        write!(
            f,
            "{runs} seeds, {failed} failed; up to {largest} servers, {seconds} simulated s, "
        )?;
        write!(f, "{steps} steps; slowest recovery {} ms (seed {seed})", slowest / MS)
    }
}
