//! The report, as it is written in JSON. The crate's README.md says what each key means.

use serde::Serialize;
use viewsync::Settings;
use viewsync_conditions::Figures;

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
    pub committed_ms: Quantiles,
    pub deliver_ms: Quantiles,
    pub stable_per_s: f64,
    pub deliveries_per_s: f64,
    pub worst_second: Option<f64>,
    pub longest_stall_ms: f64,
    pub views: Views,
    pub cpu_cores: f64,
    pub rss_mib: Memory,
    /// Only on an emulated network.
    pub network: Option<NetworkLine>,
    pub faults: Vec<FaultLine>,
    pub outages: Vec<OutageLine>,
    /// How many deliveries were held against the time at which their message was reported stable.
    pub stable_checked: usize,
    pub violations: Vec<Violation>,
    /// Senders whose backlog was still shrinking when the run ended. With any, it has no verdict.
    pub unjudged: Vec<String>,
    /// Faults that missed their coordinator. Any one makes the run void.
    pub misfires: Vec<String>,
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
    /// Before the warm-up began, and so not in `healthy_evicted`.
    pub healthy_evicted_starting: usize,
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
pub struct NetworkLine {
    /// The bytes that crossed between zones for each byte of payload that became stable.
    pub cross_zone_copies: Option<f64>,
    #[serde(flatten)]
    pub figures: Figures,
}

impl NetworkLine {
    pub fn new(figures: Figures, payload_bytes_per_s: f64) -> NetworkLine {
        let copies = figures.cross_zone_bytes_per_s as f64 / payload_bytes_per_s;
        NetworkLine { cross_zone_copies: copies.is_finite().then(|| super::round(copies)), figures }
    }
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

/// Machines that lost power together.
#[derive(Default, Serialize)]
pub struct OutageLine {
    pub machines: usize,
    /// These two are for the first machine and the last.
    pub at_s: [f64; 2],
    pub back_at_s: [Option<f64>; 2],
    pub kept_majority: Vec<KeptMajority>,
    pub lost_majority: Vec<LostMajority>,
    /// Groups with a slot on those machines, which was empty at the time.
    pub had_no_member_there: Vec<String>,
    pub views_while_down: usize,
    pub most_views_in_a_group: usize,
    pub views_on_return: usize,
}

#[derive(Serialize)]
pub struct KeptMajority {
    pub group: String,
    /// `None` if none came.
    pub new_view_ms: Option<f64>,
}

#[derive(Serialize)]
pub struct LostMajority {
    pub group: String,
    pub survivors: usize,
    /// Until the last survivor was told. `None` if one never was, or if there were none.
    pub refusing_ms: Option<f64>,
    pub refused: u64,
    /// From the return of its last machine until it had recovered. `None` if it never did.
    pub back_ms: Option<f64>,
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
