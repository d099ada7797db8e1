//! One machine's share of a run, boiled down. A report is made from one of these or from many.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Serialize};

use super::life::{Life, Stay};
use super::timeline::Fault;
use crate::clock::{MILLISECOND, Micros, Window};
use crate::histogram::Histogram;

/// A part's file keeps this many stalls for each slot.
const STALLS_KEPT: usize = 24;
/// It keeps the times of stable reports to within this, and the deliveries that took twice as long.
const RESOLUTION: Micros = 50 * MILLISECOND;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Part {
    pub machine: usize,
    pub machines: usize,
    /// Of the scenario, so that parts of different runs are not merged.
    pub fingerprint: u64,
    pub tls: bool,
    pub window: Window,
    /// When traffic had drained. What happened later is shutdown.
    pub finished: Micros,
    /// Oldest first.
    pub lives: Vec<Life>,
    pub faults: Vec<Fault>,
    pub seconds: Vec<Second>,
    pub stalls: Vec<SlotStalls>,
    pub delivery_times: Histogram,
    pub remarks: Vec<String>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sends {
    pub offered: u64,
    pub stable: u64,
    pub refused: u64,
    pub in_doubt: u64,
    pub unanswered: u64,
    pub at_faulted: u64,
}

/// One measured second.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Second {
    /// The sends that were due in it.
    pub sends: Sends,
    /// How long they took to become stable, where no fault hit the sender meanwhile.
    pub latency: Histogram,
    /// How many never did, though no fault hit the sender.
    pub lost: u64,
    /// The same two for being committed.
    pub commit_latency: Histogram,
    pub uncommitted: u64,
    /// The sends that became stable in it, whenever they were due.
    pub made_stable: u64,
    pub delivered: u64,
    pub cpu: Micros,
    pub median_rss_kib: i64,
    pub max_rss_kib: i64,
}

impl Second {
    /// Adds all but the memory, which does not add.
    pub fn add(&mut self, other: &Second) {
        self.sends.offered += other.sends.offered;
        self.sends.stable += other.sends.stable;
        self.sends.refused += other.sends.refused;
        self.sends.in_doubt += other.sends.in_doubt;
        self.sends.unanswered += other.sends.unanswered;
        self.sends.at_faulted += other.sends.at_faulted;
        self.latency.add(&other.latency);
        self.lost += other.lost;
        self.commit_latency.add(&other.commit_latency);
        self.uncommitted += other.uncommitted;
        self.made_stable += other.made_stable;
        self.delivered += other.delivered;
        self.cpu += other.cpu;
    }
}

/// A time during which a member had a send waiting and saw none become stable.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub from: Micros,
    pub length: Micros,
}

/// The longest stall that began in each second, for one server in one group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SlotStalls {
    pub server: usize,
    pub group: usize,
    pub stalls: Vec<Stall>,
}

impl Part {
    /// Writes it small, for a thousand of them have to be fetched.
    pub fn save(mut self, path: &Path) -> Result<()> {
        for slot in &mut self.stalls {
            slot.stalls.sort_by_key(|stall| -stall.length);
            slot.stalls.truncate(STALLS_KEPT);
        }
        let stays = self.lives.iter_mut().flat_map(|life| &mut life.stays);
        stays.for_each(|stay| thin_times(stay, self.window));
        let bytes = miniz_oxide::deflate::compress_to_vec_zlib(&postcard::to_stdvec(&self)?, 9);
        std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Part> {
        let read = || -> Result<Part> {
            let bytes = miniz_oxide::inflate::decompress_to_vec_zlib(&std::fs::read(path)?);
            Ok(postcard::from_bytes(&bytes.map_err(|error| anyhow!("{error}"))?)?)
        };
        read().with_context(|| format!("cannot read the part {}", path.display()))
    }
}

/// Two machines' clocks can show only a report that is very early, as those of the warm-up's
/// hold-ups would be. The other times would make up most of a part.
fn thin_times(stay: &mut Stay, window: Window) {
    let reports = &mut stay.sends.stable_at;
    reports.retain(|&(_, at)| at < window.start);
    reports.dedup_by(|later, kept| {
        let is_near = later.1 / RESOLUTION == kept.1 / RESOLUTION;
        if is_near {
            *kept = *later;
        }
        is_near
    });
    for tally in stay.views.iter_mut().flat_map(|view| view.delivered.iter_mut().flatten()) {
        tally.samples.retain(|sample| sample.at < window.start && sample.waited >= 2 * RESOLUTION);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;
    use crate::judge::tests::Run;

    #[test]
    fn thinning_never_makes_a_stable_report_look_earlier() {
        let mut run = Run::good();
        let stay = run.stay(0);
        let times = [1, 49, 50, 99, 1000].map(|ms| ms * MILLISECOND);
        stay.sends.stable_at = (1..).zip(times).collect();
        thin_times(stay, Window { warmup: 0, start: SECOND, end: 2 * SECOND });
        let ms = |seq| stay.sends.stable_by(seq).map(|at| at / MILLISECOND);
        assert_eq!([1, 2, 3, 4, 5].map(ms), [Some(49), Some(49), Some(99), Some(99), None]);
    }
}
