//! The `[network]` and `[disk]` tables of a scenario file.

use serde::{Deserialize, Serialize};

use crate::Nanos;

/// As fleets are deployed.
pub const DEFAULT_ZONES: usize = 3;
/// There is a link from each zone to each.
pub const MAX_ZONES: usize = 64;
const MAX_SECONDS: f64 = 1e6;
const MAX_MS: f64 = 60_000.0;

/// What a fleet runs on.
#[derive(Debug, Clone, Default)]
pub struct Conditions {
    /// How many servers there are.
    pub servers: usize,
    /// Server N is in zone N mod this.
    pub zones: usize,
    /// Decides which packets are lost, and how long each request to a disk takes.
    pub seed: u64,
    /// Without it, packets take the machine's loopback.
    pub network: Option<Network>,
    /// Without it, syncs take what the machine's own disk does.
    pub disk: Option<Disk>,
}

/// The links between servers.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    /// What each server can send.
    pub(crate) nic_mbit: Option<f64>,
    /// A later one overrides the keys that it names.
    #[serde(default)]
    pub(crate) links: Vec<LinkRule>,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LinkRule {
    pub between: Between,
    pub rtt_ms: Option<f64>,
    pub jitter_ms: Option<f64>,
    pub loss_percent: Option<f64>,
    pub burst_ms: Option<f64>,
    pub mbit: Option<f64>,
    pub at_s: Option<f64>,
    pub for_s: Option<f64>,
}

#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub(crate) enum Between {
    Zones,
    Ends { from: End, to: End, both_ways: bool },
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum End {
    Any,
    Zone(usize),
    Server(usize),
}

impl TryFrom<String> for Between {
    type Error = String;

    fn try_from(text: String) -> Result<Between, String> {
        let end = |word: &str| match word.trim().split_at_checked(1)? {
            ("*", "") => Some(End::Any),
            ("z", number) => number.parse().ok().map(End::Zone),
            ("s", number) => number.parse().ok().map(End::Server),
            _ => None,
        };
        let ends = |(from, to)| {
            Some(Between::Ends { from: end(from)?, to: end(to)?, both_ways: text.contains(':') })
        };
        match text.as_str() {
            "all" => Some(Between::Ends { from: End::Any, to: End::Any, both_ways: true }),
            "zones" => Some(Between::Zones),
            pair => pair.split_once([':', '>']).and_then(ends),
        }
        .ok_or_else(|| {
            "`between` must be \"all\", \"zones\", \"A:B\" or, for one way, \"A>B\", \
             where A and B are like z0, s12 or *"
                .into()
        })
    }
}

/// The volume that each server has to itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Disk {
    /// The median time of one request.
    pub(crate) sync_ms: f64,
    /// The standard deviation of that time's logarithm.
    #[serde(default)]
    pub(crate) spread: f64,
    pub(crate) iops: Option<f64>,
    pub(crate) mb_per_s: Option<f64>,
    pub(crate) stalls: Option<Stalls>,
    pub(crate) stalls_in_turn: Option<Turns>,
    #[serde(default)]
    pub(crate) slow: Vec<SlowDisk>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Stalls {
    pub percent: f64,
    pub ms: f64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Turns {
    pub every_ms: f64,
    pub for_ms: f64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SlowDisk {
    pub server: usize,
    pub times: f64,
    pub at_s: Option<f64>,
    pub for_s: Option<f64>,
}

/// Whether a condition holds, so long after the measured time began. One with no times always does.
pub(crate) fn holds(at_s: Option<f64>, for_s: Option<f64>, elapsed: Nanos) -> bool {
    let elapsed_s = elapsed as f64 / 1e9;
    at_s.is_none_or(|at_s| elapsed_s >= at_s && for_s.is_none_or(|for_s| elapsed_s < at_s + for_s))
}

/// What is wrong with one key of a scenario.
#[derive(Debug)]
pub struct BadKey {
    /// A dotted path, such as `network.links.0.rtt_ms`.
    pub key: String,
    /// The rest of a sentence that begins with the key.
    pub problem: String,
}

/// Fails unless something holds.
pub fn require(
    holds: bool,
    key: impl Into<String>,
    problem: impl Into<String>,
) -> Result<(), BadKey> {
    if holds { Ok(()) } else { Err(BadKey { key: key.into(), problem: problem.into() }) }
}

/// Fails unless a value is in range.
pub fn between(value: f64, least: f64, most: f64, key: impl Into<String>) -> Result<(), BadKey> {
    require((least..=most).contains(&value), key, format!("must be from {least} to {most}"))
}

/// Each key is optional, and comes with its least and greatest values.
fn check_ranges(table: &str, keys: &[(&str, Option<f64>, f64, f64)]) -> Result<(), BadKey> {
    keys.iter().try_for_each(|&(key, value, least, most)| {
        between(value.unwrap_or(least), least, most, format!("{table}.{key}"))
    })
}

fn check_times(table: &str, at_s: Option<f64>, for_s: Option<f64>) -> Result<(), BadKey> {
    require(at_s.is_some() || for_s.is_none(), format!("{table}.for_s"), "needs `at_s`")?;
    check_ranges(table, &[("at_s", at_s, 0.0, MAX_SECONDS), ("for_s", for_s, 0.0, MAX_SECONDS)])
}

impl Conditions {
    /// Finds the first key that makes no sense.
    pub fn check(&self) -> Result<(), BadKey> {
        self.network.iter().try_for_each(|network| self.check_network(network))?;
        self.disk.iter().try_for_each(|disk| self.check_disk(disk))
    }

    fn check_network(&self, network: &Network) -> Result<(), BadKey> {
        check_ranges("network", &[("nic_mbit", network.nic_mbit, 0.1, 1e6)])?;
        for (index, link) in network.links.iter().enumerate() {
            let table = format!("network.links.{index}");
            let keys = [
                ("rtt_ms", link.rtt_ms, 0.0, MAX_MS),
                ("jitter_ms", link.jitter_ms, 0.0, MAX_MS),
                ("loss_percent", link.loss_percent, 0.0, 100.0),
                ("burst_ms", link.burst_ms, 0.0, MAX_MS),
                ("mbit", link.mbit, 0.1, 1e6),
            ];
            check_ranges(&table, &keys)?;
            check_times(&table, link.at_s, link.for_s)?;
            let exists = |end| match end {
                End::Any => true,
                End::Zone(zone) => zone < self.zones,
                End::Server(server) => server < self.servers,
            };
            let (is_known, problem) = match link.between {
                Between::Zones => (self.zones > 1, "needs more than one zone".into()),
                Between::Ends { from, to, .. } => (
                    exists(from) && exists(to),
                    format!(
                        "can name only z0 to z{} and s0 to s{}",
                        self.zones - 1,
                        self.servers - 1
                    ),
                ),
            };
            require(is_known, format!("{table}.between"), problem)?;
        }
        Ok(())
    }

    fn check_disk(&self, disk: &Disk) -> Result<(), BadKey> {
        let (stalls, turns) = (disk.stalls, disk.stalls_in_turn);
        let turn_ms = turns.map(|it| it.every_ms);
        let keys = [
            ("sync_ms", Some(disk.sync_ms), 0.0, MAX_MS),
            ("spread", Some(disk.spread), 0.0, 2.0),
            ("iops", disk.iops, 1.0, 1e7),
            ("mb_per_s", disk.mb_per_s, 0.1, 1e6),
            ("stalls.percent", stalls.map(|it| it.percent), 0.0, 100.0),
            ("stalls.ms", stalls.map(|it| it.ms), 0.0, MAX_MS),
            ("stalls_in_turn.every_ms", turn_ms, 1.0, MAX_MS),
            ("stalls_in_turn.for_ms", turns.map(|it| it.for_ms), 0.0, turn_ms.unwrap_or(0.0)),
        ];
        check_ranges("disk", &keys)?;
        for (index, slow) in disk.slow.iter().enumerate() {
            let table = format!("disk.slow.{index}");
            let server = ("server", Some(slow.server as f64), 0.0, (self.servers - 1) as f64);
            check_ranges(&table, &[server, ("times", Some(slow.times), 1.0, 1e4)])?;
            check_times(&table, slow.at_s, slow.for_s)?;
        }
        Ok(())
    }
}
