//! The keys of a scenario file. docs/lab.md says what each means.

use std::fmt;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use viewsync::{Delivery, MessageOrder, Settings};
use viewsync_conditions::{self as conditions, Conditions};

use crate::clock::{Micros, Window, from_seconds};

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    #[serde(default)]
    pub warmup_s: f64,
    pub duration_s: f64,
    pub fleet: FleetShape,
    pub load: Load,
    #[serde(default)]
    pub settings: Settings,
    pub network: Option<conditions::Network>,
    pub disk: Option<conditions::Disk>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<FaultSpec>,
}

impl Scenario {
    pub fn window(&self, warmup: Micros) -> Window {
        let start = warmup + from_seconds(self.warmup_s);
        Window { warmup, start, end: start + from_seconds(self.duration_s) }
    }

    /// A fault that loses packets needs the emulator, even if the links are otherwise perfect.
    pub fn conditions(&self) -> Conditions {
        let loses = self.faults.iter().any(|fault| fault.kind == Kind::Lose);
        Conditions {
            servers: self.fleet.servers * self.fleet.copies,
            zones: self.fleet.zones,
            seed: self.seed,
            network: self.network.clone().or_else(|| loses.then(Default::default)),
            disk: self.disk.clone(),
        }
    }

    pub fn drops_packets(&self) -> bool {
        self.conditions().network.is_some()
            || self.faults.iter().any(|fault| matches!(fault.kind, Kind::Cut | Kind::Vanish))
    }
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FleetShape {
    pub servers: usize,
    pub groups: Vec<GroupShape>,
    #[serde(default)]
    pub state_kib: usize,
    #[serde(default = "one")]
    pub copies: usize,
    /// Server N is in zone N mod this.
    #[serde(default = "default_zones")]
    pub zones: usize,
    // As the lab's `--tls`, which says what it gains and why it is off.
    #[serde(default)]
    pub tls: bool,
}

impl FleetShape {
    pub fn groups_per_copy(&self) -> usize {
        self.groups.iter().map(|shape| shape.count).sum()
    }
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupShape {
    #[serde(default = "one")]
    pub count: usize,
    pub size: usize,
    #[serde(default)]
    pub delivery: Delivery,
    #[serde(default)]
    pub order: MessageOrder,
    // As `GroupSpec::durable`, which says what it gains and why it is off.
    #[serde(default)]
    pub durable: bool,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Load {
    /// Messages a second, or `None` for as many as flow control allows.
    #[serde(deserialize_with = "rate_or_max")]
    pub rate: Option<f64>,
    #[serde(default)]
    pub group_skew: f64,
    #[serde(default)]
    pub sender_skew: f64,
    pub payload: Vec<PayloadShare>,
    #[serde(default)]
    pub bursts: Vec<Burst>,
}

impl Load {
    pub fn mean_bytes(&self) -> f64 {
        let total = |of: fn(&PayloadShare) -> f64| self.payload.iter().map(of).sum::<f64>();
        total(|it| it.bytes as f64 * it.share) / total(|it| it.share)
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayloadShare {
    pub bytes: usize,
    pub share: f64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub at_s: f64,
    pub for_s: f64,
    pub factor: f64,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultSpec {
    pub at_s: f64,
    pub every_s: Option<f64>,
    pub when: Option<When>,
    #[serde(rename = "do")]
    pub kind: Kind,
    pub group: Option<usize>,
    /// Hits every server of this zone, in place of `pick` and `count`.
    pub zone: Option<usize>,
    #[serde(default)]
    pub pick: Pick,
    #[serde(default = "one")]
    pub count: usize,
    pub for_s: Option<f64>,
    pub disk: Option<Disk>,
    pub deliveries_per_s: Option<f64>,
    pub blocking: Option<bool>,
    pub direction: Option<Direction>,
    pub from_count: Option<usize>,
    pub percent: Option<f64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Kill,
    Stop,
    Vanish,
    Pause,
    Slow,
    Cut,
    Lose,
}

impl Kind {
    /// Whether it ends the process, and so is undone by a restart.
    pub fn is_deadly(self) -> bool {
        matches!(self, Kind::Kill | Kind::Stop | Kind::Vanish)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum When {
    Flush,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pick {
    #[default]
    Random,
    Coordinator,
    Busiest,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    #[default]
    Kept,
    Empty,
    Old,
}

/// Which packets a cut drops or a server loses, as the picked servers see it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    In,
    Out,
}

fn one() -> usize {
    1
}

fn default_zones() -> usize {
    conditions::DEFAULT_ZONES
}

fn rate_or_max<'de, D: Deserializer<'de>>(from: D) -> Result<Option<f64>, D::Error> {
    match toml::Value::deserialize(from)? {
        toml::Value::Integer(rate) => Ok(Some(rate as f64)),
        toml::Value::Float(rate) => Ok(Some(rate)),
        toml::Value::String(word) if word == "max" => Ok(None),
        _ => Err(D::Error::custom("`rate` must be a number or \"max\"")),
    }
}
