//! The report, as it is written in JSON. docs/lab.md says what each key means.

use serde::Serialize;
use viewsync::Settings;

use crate::plan::scenario::Kind;
use crate::record::life::Violation;
use crate::record::part::Sends;

#[derive(Serialize)]
pub struct Report {
    pub name: String,
    pub seed: u64,
    pub machines: usize,
    pub servers: usize,
    pub groups: usize,
    pub tls: bool,
    pub settings: Settings,
    pub started_unix_s: f64,
    pub duration_s: f64,
    pub sends: Sends,
    pub stable_ms: Quantiles,
    pub all_sends_ms: Quantiles,
    pub deliver_ms: Quantiles,
    pub stable_per_s: f64,
    pub deliveries_per_s: f64,
    pub worst_second: Option<f64>,
    pub longest_stall_ms: f64,
    pub views: Views,
    pub cpu_cores: f64,
    pub rss_mib: Memory,
    pub faults: Vec<FaultLine>,
    pub violations: Vec<Violation>,
    pub remarks: Vec<String>,
    pub view_changes: Vec<ViewLine>,
    pub seconds: Vec<SecondLine>,
}

/// Each is `None` if it is infinite, or if nothing was timed.
#[derive(Default, Serialize)]
pub struct Quantiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

#[derive(Default, Serialize)]
pub struct Views {
    pub installed: usize,
    pub healthy_evicted: usize,
    pub slowest_recovery_ms: f64,
    pub slowest_rejoin_ms: f64,
    pub missing_at_end: usize,
}

#[derive(Default, Serialize)]
pub struct Memory {
    pub median: f64,
    pub max: f64,
}

#[derive(Serialize)]
pub struct FaultLine {
    pub at_s: f64,
    pub undone_at_s: Option<f64>,
    pub kind: Kind,
    pub servers: Vec<String>,
    pub in_flush: bool,
    /// Until the view that answered it, if it was the last of its burst.
    pub recovery_ms: Option<f64>,
    pub rejoin_ms: Option<f64>,
    /// The longest stall, in its servers' groups, that it may have caused; and that its undo may.
    pub stall_ms: Option<f64>,
    pub undo_stall_ms: Option<f64>,
}

#[derive(Serialize)]
pub struct ViewLine {
    pub at_s: f64,
    pub group: String,
    pub epoch: String,
    pub view: u64,
    pub size: usize,
}

#[derive(Serialize)]
pub struct SecondLine {
    pub at_s: usize,
    pub offered_per_s: f64,
    pub stable_per_s: f64,
    /// Of the sends that were due in this second.
    pub stable_ms: Quantiles,
    pub lost: u64,
    pub cpu_cores: f64,
    pub rss_mib: Memory,
}
