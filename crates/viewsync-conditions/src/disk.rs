//! When a cloud volume would finish each request. Requests overlap, and queue for two budgets.

use std::f64::consts::TAU;
use std::net::Ipv4Addr;
use std::path::PathBuf;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::spec::{Disk, holds};
use crate::{NOT_YET, Nanos, from_ms};

/// A larger write counts as several requests, as on EBS.
const REQUEST_BYTES: u64 = 256 << 10;
/// How much of its budgets an idle volume saves up.
const BURST: Nanos = 10_000_000;
/// A commit of ext4's journal is two requests, one after the other.
const COMMIT_BYTES: [u64; 2] = [16 << 10, 4 << 10];

/// What the rig tells the library that it preloads into a server.
#[derive(Serialize, Deserialize)]
pub struct Guest {
    pub(crate) server: usize,
    pub(crate) servers: usize,
    pub(crate) seed: u64,
    pub(crate) disk: Option<Disk>,
    /// Appears when it is known when the measured time begins, and holds that moment.
    pub(crate) start_file: PathBuf,
    /// The address that the server's connections must come from, for the emulator to know them.
    pub source: Option<Ipv4Addr>,
}

impl Guest {
    /// The environment variable that holds one, as JSON.
    pub const VARIABLE: &str = "VIEWSYNC_GUEST";

    /// The server's disk, if that is simulated.
    pub fn volume(&self) -> Option<Volume> {
        let mut disk = self.disk.clone()?;
        disk.slow.retain(|slow| slow.server == self.server);
        Some(Volume {
            disk,
            turn: (self.server as i64, self.servers as i64),
            start_file: self.start_file.clone(),
            start: NOT_YET,
            rng: Rng::with_seed(Rng::with_seed(self.seed).u64(..) ^ self.server as u64),
            requests_free_at: 0,
            bytes_free_at: 0,
            commit: (0, 0),
        })
    }
}

/// One server's disk.
pub struct Volume {
    disk: Disk,
    /// Which turn to stall is this one's, and of how many.
    turn: (i64, i64),
    start_file: PathBuf,
    start: Nanos,
    rng: Rng,
    requests_free_at: Nanos,
    bytes_free_at: Nanos,
    /// When the journal's latest commit begins and ends.
    commit: (Nanos, Nanos),
}

impl Volume {
    /// When a sync that begins now ends. A file whose size has changed needs the journal too.
    pub fn sync(&mut self, now: Nanos, bytes: u64, needs_journal: bool) -> Nanos {
        let written = self.write(now, now, bytes);
        if needs_journal { self.commit(now, written) } else { written }
    }

    /// The same for a directory. Callers share a commit that has not begun, as they do in the kernel.
    pub fn sync_directory(&mut self, now: Nanos) -> Nanos {
        if self.commit.0 <= now {
            let begins = now.max(self.commit.1);
            self.commit = (begins, self.commit(now, begins));
        }
        self.commit.1
    }

    fn commit(&mut self, now: Nanos, begins: Nanos) -> Nanos {
        COMMIT_BYTES.into_iter().fold(begins, |at, bytes| self.write(now, at, bytes))
    }

    /// Takes its share of the budgets `now`, and begins no sooner than `at`.
    fn write(&mut self, now: Nanos, at: Nanos, bytes: u64) -> Nanos {
        let (median_ms, mut ends) = (self.disk.sync_ms * self.slowdown(now), at);
        for offset in (0..bytes).step_by(REQUEST_BYTES as usize) {
            let part = (bytes - offset).min(REQUEST_BYTES) as f64;
            let spend = |free_at: &mut Nanos, ms: Option<f64>| {
                *free_at = (*free_at).max(now - BURST) + from_ms(ms.unwrap_or(0.0));
                *free_at
            };
            let begins = at
                .max(spend(&mut self.requests_free_at, self.disk.iops.map(|it| 1e3 / it)))
                .max(spend(&mut self.bytes_free_at, self.disk.mb_per_s.map(|it| part / it / 1e3)));
            let normal = (-2.0 * (1.0 - self.rng.f64()).ln()).sqrt() * (TAU * self.rng.f64()).cos();
            let stall = self.disk.stalls.filter(|it| self.rng.f64() * 100.0 < it.percent);
            let ms = median_ms * (self.disk.spread * normal).exp() + stall.map_or(0.0, |it| it.ms);
            ends = ends.max(self.after_its_turn(begins) + from_ms(ms));
        }
        ends
    }

    /// The first moment from `at` on at which it is not this disk's turn to stall.
    fn after_its_turn(&self, at: Nanos) -> Nanos {
        let Some(turns) = self.disk.stalls_in_turn else { return at };
        let ((own, of), every) = (self.turn, from_ms(turns.every_ms));
        if at / every % of == own { at.max(at - at % every + from_ms(turns.for_ms)) } else { at }
    }

    fn slowdown(&mut self, now: Nanos) -> f64 {
        if self.start == NOT_YET && !self.disk.slow.is_empty() {
            let text = std::fs::read_to_string(&self.start_file).unwrap_or_default();
            self.start = text.parse().unwrap_or(NOT_YET);
        }
        let slow = self.disk.slow.iter().rfind(|it| holds(it.at_s, it.for_s, now - self.start));
        slow.map_or(1.0, |it| it.times)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;

    const MS: Nanos = 1_000_000;
    const NOW: Nanos = 300 * SECOND;

    fn volume(keys: &str, server: usize) -> Volume {
        let disk = Some(toml::from_str(&format!("sync_ms = 1\n{keys}")).unwrap());
        let guest =
            Guest { server, servers: 3, seed: 1, disk, start_file: "".into(), source: None };
        Volume { start: NOW, ..guest.volume().unwrap() }
    }

    #[test]
    fn requests_overlap_until_a_budget_is_spent() {
        let last = |keys, count, bytes| {
            let mut volume = volume(keys, 0);
            ((0..count).map(|_| volume.sync(NOW, bytes, false)).max().unwrap() - NOW + MS / 2) / MS
        };
        assert_eq!(last("iops = 3000", 30, 4096), 1);
        assert_eq!(last("iops = 3000", 3000, 4096), 991);
        assert_eq!(last("iops = 1000", 1, 100 * REQUEST_BYTES), 91);
        assert_eq!(last("mb_per_s = 125", 1, 125_000_000), 991);
    }

    #[test]
    fn growth_costs_a_commit_and_directories_share_one() {
        let mut volume = volume("", 0);
        assert_eq!(volume.sync(NOW, 4096, true) - NOW, 3 * MS);
        let ends = [0, 1, 2].map(|later| (volume.sync_directory(NOW + later) - NOW) / MS);
        assert_eq!(ends, [2, 4, 4]);
    }

    #[test]
    fn times_have_the_median_and_the_stalls_that_were_asked_for() {
        let mut volume = volume("spread = 0.25\nstalls = { percent = 1, ms = 30 }", 0);
        let mut times = Vec::from_iter((0..10_000).map(|_| volume.sync(NOW, 1, false) - NOW));
        times.sort_unstable();
        let ms = |rank: usize| times[rank] as f64 / 1e6;
        assert!((0.98..1.03).contains(&ms(5_000)) && (1.25..1.35).contains(&ms(8_413)));
        assert!(ms(9_850) < 3.0 && ms(9_950) > 30.0);
    }

    #[test]
    fn only_the_named_disk_is_slow_and_only_for_its_time() {
        let slow = "slow = [{ server = 1, times = 10, at_s = 5, for_s = 2 }]";
        let takes = |(server, at_s): (usize, Nanos)| {
            let at = NOW + at_s * SECOND;
            (volume(slow, server).sync(at, 1, false) - at) / MS
        };
        assert_eq!([(1, 4), (1, 5), (1, 7), (0, 5)].map(takes), [1, 10, 1, 1]);
    }

    #[test]
    fn disks_stall_one_at_a_time() {
        let turns = "stalls_in_turn = { every_ms = 1000, for_ms = 200 }";
        for turn in 0..3 {
            let at = NOW + turn as Nanos * SECOND + 50 * MS;
            for server in 0..3 {
                let ms = (volume(turns, server).sync(at, 1, false) - at) / MS;
                assert_eq!(ms, if server == turn { 151 } else { 1 });
            }
        }
    }
}
