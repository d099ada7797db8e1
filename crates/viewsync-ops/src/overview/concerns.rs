//! What is hurting clients, or soon will, although every group may have its primary.

use serde::{Deserialize, Serialize};
use viewsync::{AppState, Fleet, Name, ServerStatus};

use super::group::GroupOverview;
use crate::racks::critical_rack;
use crate::survey::Survey;
use crate::vitals::Vitals;
use crate::words::{duration, few, size};

const DAY_S: i64 = 24 * 60 * 60;
/// How long before a certificate expires `check` and `status` warn of it.
pub const RENEW_WITHIN_DAYS: u16 = 30;
const STALLED_SHARE: f64 = 0.2;
/// Several samples, so that one or two name no server that has just started.
const STALLED_MS: u64 = 1600;
const SLOW_SYNC_MS: u64 = 25;
const SLOW_ROUND_TRIP_MS: u64 = 40;
const SLOW_P99_MS: f64 = 250.0;
const NEARLY_FULL: f64 = 0.9;

/// One kind of trouble, and everywhere that it is found.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Concern {
    /// Which kind, such as `stalled` or `certificate`.
    pub kind: String,
    /// Whether clients feel it now. If not, it is a warning.
    pub hurts: bool,
    /// Whether `cases` are groups, and not servers.
    pub is_of_groups: bool,
    /// Each one's name, and what is wrong there.
    pub cases: Vec<(Name, String)>,
    /// What to do.
    pub advice: String,
}

enum Test {
    Server(fn(&ServerStatus, &Vitals) -> Option<String>),
    /// Of a server beside the file that the fleet is judged by.
    File(fn(&ServerStatus, &Fleet) -> Option<String>),
    Group(fn(&GroupOverview, &Fleet) -> Option<String>),
}

/// Causes come before their symptoms.
const HURTS: &[(&str, Test, &str)] = &[
    (
        "stalled",
        Test::Server(stalled),
        "Its groups wait for it. Look for a CPU quota, swap, a busy neighbour or a slow command.",
    ),
    (
        "slow_disk",
        Test::Server(slow_disk),
        "Durable groups wait for each sync. Look for other users of that disk.",
    ),
    ("distant", Test::Server(distant), "Its groups wait for it. Look at its network and its CPU."),
    (
        "refusing_clients",
        Test::Server(refusing_clients),
        "Spread clients over more servers, or shrink their pools. A cache's limit, and any under 2,048, comes from that on open files unless --max-clients is given.",
    ),
    (
        "failing_requests",
        Test::Server(failing_requests),
        "Look at the groups that are not ok, and at each group's latest views.",
    ),
    (
        "slow_requests",
        Test::Group(slow_requests),
        "Unless one of its members is named here, it is asked for more than its owner can do.",
    ),
];

const WARNINGS: &[(&str, Test, &str)] = &[
    ("degraded", Test::Server(degraded), "That is its application's own report."),
    (
        "certificate",
        Test::Server(certificate),
        "Run `viewsync certs --renew`, and copy the files to the servers. If that adds no time, change the authority.",
    ),
    (
        "renewal",
        Test::Server(|_, it| it.renewal_problem.clone()),
        "It keeps its old certificate, and may not start with this one. A new authority needs a reload.",
    ),
    (
        "reload_refused",
        Test::Server(|_, it| it.reload_refused.then(|| "refused its file".into())),
        "It may not start with that file. `viewsync reload SERVER` says why.",
    ),
    (
        "other_file",
        Test::File(other_file),
        "It may have missed a reload, and lack a group. Give every server the newest file, and reload.",
    ),
    (
        "nearly_out_of_places",
        Test::Server(nearly_out_of_places),
        "Spread clients over more servers, or shrink their pools.",
    ),
    ("disk_nearly_full", Test::Server(disk_nearly_full), "Make room there."),
    ("nearly_full", Test::Group(nearly_full), "Delete keys, or raise its limit and reload."),
    (
        "one_rack",
        Test::Group(one_rack),
        "One rack can stop it. Have fewer than half of its members in each.",
    ),
];

impl Concern {
    /// Of these groups and servers, with what hurts first.
    pub(super) fn all(
        fleet: &Fleet,
        survey: &Survey,
        groups: &[GroupOverview],
        servers: &[&Name],
    ) -> Vec<Concern> {
        let concern = |((kind, test, advice), hurts): (&(&str, Test, &str), bool)| {
            let cases =
                match test {
                    Test::Group(test) => Vec::from_iter(
                        groups.iter().filter_map(|it| Some((it.group.clone(), test(it, fleet)?))),
                    ),
                    Test::File(test) => Vec::from_iter(servers.iter().filter_map(|&it| {
                        Some((it.clone(), test(survey.answers.get(it)?, fleet)?))
                    })),
                    Test::Server(test) => Vec::from_iter(servers.iter().filter_map(|&it| {
                        Some((it.clone(), test(survey.answers.get(it)?, survey.vitals.get(it)?)?))
                    })),
                };
            let (kind, advice) = (kind.to_string(), advice.to_string());
            let is_of_groups = matches!(test, Test::Group(_));
            (!cases.is_empty()).then_some(Concern { kind, hurts, is_of_groups, cases, advice })
        };
        let rules = HURTS.iter().map(|it| (it, true)).chain(WARNINGS.iter().map(|it| (it, false)));
        rules.filter_map(concern).collect()
    }
}

fn lately(vitals: &Vitals) -> String {
    format!("the last {} s", (vitals.span_ms.saturating_add(500) / 1000).max(1))
}

fn stalled(_: &ServerStatus, vitals: &Vitals) -> Option<String> {
    let share = vitals.stalled_share();
    (share >= STALLED_SHARE && vitals.stalled_ms >= STALLED_MS)
        .then(|| format!("stalled for {:.0}% of {}", 100.0 * share, lately(vitals)))
}

fn slow_disk(status: &ServerStatus, _: &Vitals) -> Option<String> {
    let ms = status.disks.values().map(|it| it.recent_sync_micros / 1000).max()?;
    (ms >= SLOW_SYNC_MS).then(|| format!("its disk takes {} to sync", duration(ms)))
}

/// Even its nearest peer is far, so the fault is not at the other end.
fn distant(status: &ServerStatus, vitals: &Vitals) -> Option<String> {
    let ms = status.peers.iter().filter(|it| it.connected).map(|it| it.round_trip_ms).min()?;
    (ms >= SLOW_ROUND_TRIP_MS && stalled(status, vitals).is_none())
        .then(|| format!("a round trip to its nearest peer takes {}", duration(ms)))
}

fn refusing_clients(_: &ServerStatus, vitals: &Vitals) -> Option<String> {
    let clients = vitals.clients.filter(|it| it.refused > 0)?;
    let (refused, limit) = (clients.refused, clients.limit);
    Some(format!("turned away {refused} in {}, at its limit of {limit} clients", lately(vitals)))
}

fn other_file(status: &ServerStatus, fleet: &Fleet) -> Option<String> {
    // A build that gives no digest counts as 0.
    (status.layout_digest != 0 && status.layout_digest != fleet.layout_digest())
        .then(|| "its file has other servers, groups or rosters".into())
}

fn nearly_out_of_places(_: &ServerStatus, vitals: &Vitals) -> Option<String> {
    let it = vitals.clients?;
    (it.refused == 0 && it.connected as f64 >= NEARLY_FULL * it.limit as f64)
        .then(|| format!("has {} clients, and takes {}", it.connected, it.limit))
}

fn failing_requests(_: &ServerStatus, vitals: &Vitals) -> Option<String> {
    let failed = &vitals.usage.as_ref()?.requests.failed;
    let errors = few(failed.iter().map(|(it, count)| format!("{count} {}", it.escape_debug())), 4);
    (!failed.is_empty()).then(|| format!("answered {errors} in {}", lately(vitals)))
}

fn slow_requests(group: &GroupOverview, _: &Fleet) -> Option<String> {
    let ms = group.figures.traffic?.p99_ms.filter(|it| *it >= SLOW_P99_MS)?;
    Some(format!("its p99 is up to {}", duration(ms as u64)))
}

fn degraded(status: &ServerStatus, _: &Vitals) -> Option<String> {
    status.app_states.iter().find_map(|(group, state)| match state {
        AppState::Degraded(reason) => Some(format!("in {group}: {reason}")),
        _ => None,
    })
}

fn certificate(_: &ServerStatus, vitals: &Vitals) -> Option<String> {
    let left_s =
        vitals.certificate_lasts_s.filter(|it| *it < i64::from(RENEW_WITHIN_DAYS) * DAY_S)?;
    Some(match u64::try_from(left_s) {
        Err(_) => "its certificate, or the authority's, has expired".into(),
        Ok(_) if left_s >= 2 * DAY_S => {
            format!("its certificate expires in {} days", left_s / DAY_S)
        }
        Ok(left_s) => format!("its certificate expires in {}", duration(1000 * left_s)),
    })
}

fn disk_nearly_full(status: &ServerStatus, _: &Vitals) -> Option<String> {
    /// More than one log grows by between checkpoints.
    const LEAST_FREE_BYTES: u64 = 128 << 20;
    let logs = || status.disks.values().filter(|it| it.used_bytes > 0);
    let free = logs().map(|it| it.free_bytes).min()?;
    let used = logs().map(|it| it.used_bytes).fold(0, u64::saturating_add);
    (free < LEAST_FREE_BYTES.max(used / 4)).then(|| format!("its disk has {} free", size(free)))
}

fn nearly_full(group: &GroupOverview, _: &Fleet) -> Option<String> {
    let (bytes, limit) = (group.figures.bytes?, group.figures.limit_bytes?);
    (bytes as f64 >= NEARLY_FULL * limit as f64 && !group.figures.evicts)
        .then(|| format!("holds {} of {}", size(bytes), size(limit)))
}

/// A majority is of the view, so a roster that is well spread can still come to this.
fn one_rack(group: &GroupOverview, fleet: &Fleet) -> Option<String> {
    let members = &group.view.as_ref().filter(|_| group.has_primary)?.members;
    let (rack, there) = critical_rack(fleet, members)?;
    Some(format!("rack \"{rack}\" has {there} of its {} members", members.len()))
}
