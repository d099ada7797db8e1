//! One server's state as Prometheus metrics.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;
use viewsync::{AppState, DiskStatus, GroupStatus, Name, Need, Origin, ServerStatus, Wait};

use crate::part::Part;
use crate::vitals::Clients;
use crate::words::word;

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// How long each group has waited for each server, by reason. Most waits begin and end between two
/// scrapes, so a gauge alone would miss them.
#[derive(Debug, Clone, Default)]
pub(crate) struct Waited(BTreeMap<(Name, Name, String), Duration>);

impl Waited {
    /// Counts whoever is being waited for now as having been waited for throughout `period`.
    pub(crate) fn sample(&mut self, groups: &[GroupStatus], period: Duration) {
        let by_name = BTreeMap::from_iter(groups.iter().map(|it| (&it.group, it)));
        self.0.retain(|(group, server, _), _| {
            by_name.get(group).is_some_and(|status| status.roster().contains(server))
        });
        for status in groups {
            for wait in &status.waiting_for {
                let key = (status.group.clone(), wait.server.clone(), word(wait.why));
                *self.0.entry(key).or_default() += period;
            }
        }
    }
}

/// Everything that one scrape reports.
#[derive(Debug)]
pub(crate) struct Scrape {
    pub(crate) status: ServerStatus,
    pub(crate) parts: Vec<Part>,
    pub(crate) waited: Waited,
    pub(crate) reload_refused: bool,
    pub(crate) stalled: Duration,
    pub(crate) clients: Option<Clients>,
    pub(crate) lost_log_lines: usize,
    pub(crate) certificate_expires: Option<SystemTime>,
}

impl Scrape {
    /// The application's own metrics follow the server's.
    pub(crate) fn encode(self, app: &Registry) -> Result<String, fmt::Error> {
        let mut registry = Registry::with_prefix("viewsync");
        registry.register_collector(Box::new(self));
        let mut body = String::new();
        text::encode_registry(&mut body, &registry)?;
        text::encode(&mut body, app)?;
        Ok(body)
    }
}

type Reading = fn(&GroupStatus) -> f64;

/// The metrics that have one value for each joined group.
const PER_GROUP: &[(&str, MetricType, &str, Reading)] = &[
    ("group_epoch", Gauge, "The round of the epoch. It rises when the group is formed anew", |g| {
        g.view.as_ref().map_or(0, |view| view.id.epoch.round) as f64
    }),
    ("group_epoch_nonce", Gauge, "Tells apart two epochs that have the same round", |g| {
        g.view.as_ref().map_or(0, |view| view.id.epoch.nonce as u32).into()
    }),
    ("group_view", Gauge, "The number of the view in its epoch", |g| {
        g.view.as_ref().map_or(0, |view| view.id.number) as f64
    }),
    ("group_members", Gauge, "Members of the view", |g| {
        g.view.as_ref().map_or(0, |view| view.members.len()) as f64
    }),
    ("group_roster_servers", Gauge, "Servers on the agreed roster", |g| g.roster().len() as f64),
    (
        "group_file_differs",
        Gauge,
        "1 if this server's file does not say what the group has agreed",
        |g| (g.configuration.is_some() && g.wanted != g.configuration).into(),
    ),
    (
        "group_two_primaries",
        Gauge,
        "1 if this server has stopped because there were two primaries",
        |g| (g.needs == Some(Need::Choice)).into(),
    ),
    ("group_may_have_lost", Gauge, "1 if data may have been lost when this epoch began", |g| {
        g.view.as_ref().is_some_and(|view| view.origin == Origin::MayHaveLost).into()
    }),
    ("group_lag_seconds", Gauge, "Age of the oldest event the application has not finished", |g| {
        g.lag_ms as f64 / 1e3
    }),
    ("group_oldest_unstable_seconds", Gauge, "Age of this server's oldest unstable send", |g| {
        g.oldest_unstable_ms as f64 / 1e3
    }),
    ("group_memory_bytes", Gauge, "Message and snapshot bytes held", |g| g.memory_bytes as f64),
    ("sends", Counter, "Sends taken in", |g| g.counters.sent as f64),
    ("sends_committed", Counter, "Sends reported committed", |g| g.counters.committed as f64),
    ("sends_stable", Counter, "Sends reported stable", |g| g.counters.stable as f64),
    ("sends_refused", Counter, "Sends refused, at once or later", |g| g.counters.refused as f64),
    ("sends_in_doubt", Counter, "Sends reported in doubt", |g| g.counters.in_doubt as f64),
    ("delivered", Counter, "Messages handed to the application", |g| g.counters.delivered as f64),
    ("views", Counter, "Views installed", |g| g.counters.views as f64),
    ("flush_seconds", Counter, "Time spent wedged in view changes", |g| {
        g.counters.flush_micros as f64 / 1e6
    }),
];

type DiskReading = fn(&DiskStatus) -> f64;

/// Those that have one for each group with a log.
const PER_LOG: &[(&str, MetricType, &str, DiskReading)] = &[
    ("disk_used_bytes", Gauge, "What the log and checkpoint take, with their reserve", |it| {
        it.used_bytes as f64
    }),
    ("disk_free_bytes", Gauge, "What is left on the log's disk", |it| it.free_bytes as f64),
    ("disk_syncs", Counter, "Syncs of the log", |it| it.syncs as f64),
    ("disk_sync_seconds", Counter, "Time spent syncing the log", |it| it.sync_micros as f64 / 1e6),
    ("disk_recent_sync_seconds", Gauge, "The latest syncs' mean, or a longer one's age", |it| {
        it.recent_sync_micros as f64 / 1e6
    }),
    ("disk_checkpoints", Counter, "Checkpoints written", |it| it.checkpoints as f64),
];

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let out = &mut encoder;
        let groups = &self.status.groups;

        let help = "1 if this server is caught up and in the group's primary";
        let rows = self.parts.iter().map(|part| ([("group", &*part.group)], part.in_primary));
        family(out, "group_primary", Gauge, help, rows)?;
        let rows = (self.parts.iter())
            .map(|part| ([("group", &*part.group), ("phase", part.phase.as_str())], true));
        family(out, "group_phase", Gauge, "What this server is doing in the group", rows)?;

        for (name, kind, help, read) in PER_GROUP {
            let rows = groups.iter().map(|g| ([("group", &*g.group)], read(g)));
            family(out, name, *kind, help, rows)?;
        }

        let is_unwritten = |group| self.status.disk_problems.contains_key(group);
        let rows = groups.iter().map(|g| ([("group", &*g.group)], is_unwritten(&g.group)));
        let help =
            "1 if the group's note, log or saved state cannot be written to the data directory";
        family(out, "group_note_unwritten", Gauge, help, rows)?;

        let disks = || self.status.disks.iter().map(|(group, it)| ([("group", &**group)], it));
        for (name, kind, help, read) in PER_LOG {
            let logs = disks().filter(|(_, it)| it.used_bytes > 0);
            family(out, name, *kind, help, logs.map(|(labels, it)| (labels, read(it))))?;
        }
        let rows = disks().filter_map(|(labels, it)| Some((labels, it.load?.share())));
        family(
            out,
            "group_load_ratio",
            Gauge,
            "How much of the state has been loaded so far",
            rows,
        )?;

        let needs: Vec<_> =
            groups.iter().filter_map(|g| Some((&*g.group, word(g.needs?)))).collect();
        let rows =
            needs.iter().map(|(group, need)| ([("group", *group), ("need", need.as_str())], true));
        family(out, "group_needs", Gauge, "What an operator may have to do for this server", rows)?;

        let apps = || {
            groups.iter().map(|g| ([("group", &*g.group)], self.status.app_states.get(&g.group)))
        };
        let rows = apps().map(|(labels, app)| (labels, matches!(app, Some(AppState::Halted(_)))));
        family(out, "group_halted", Gauge, "1 if the application refuses to serve", rows)?;
        let rows = apps().map(|(labels, app)| (labels, matches!(app, Some(AppState::Failing(_)))));
        family(out, "group_app_failing", Gauge, "1 if the application fails some requests", rows)?;
        let rows = apps().map(|(labels, app)| (labels, matches!(app, Some(AppState::Degraded(_)))));
        family(
            out,
            "group_app_degraded",
            Gauge,
            "1 if the application serves, but reports trouble",
            rows,
        )?;

        let help = "A server that is holding the group up";
        waits(out, "group_waiting_for", help, groups, |g| &g.waiting_for)?;
        let help = "A server that keeps the group from reaching what this server's file asks for";
        waits(out, "group_move_waiting_for", help, groups, |g| &g.move_waits_for)?;
        let rows = (self.waited.0.iter())
            .map(|((group, peer, why), time)| (blaming(group, peer, why), time.as_secs_f64()));
        family(out, "group_waited_seconds", Counter, "Time held up by a server, sampled", rows)?;

        let rows = self.status.peers.iter().map(|peer| ([("peer", &*peer.server)], peer.connected));
        family(out, "peer_connected", Gauge, "1 if there is a connection to this peer", rows)?;
        let rows = self.status.peers.iter().map(|it| ([("peer", &*it.server)], it.undeliverable));
        let help = "1 if the application's messages to this peer do not get through";
        family(out, "peer_undeliverable", Gauge, help, rows)?;

        let peers = self.status.peers.iter().filter(|it| it.connected);
        let rows = peers.map(|it| ([("peer", &*it.server)], it.round_trip_ms as f64 / 1e3));
        family(out, "peer_round_trip_seconds", Gauge, "The quicker of the last two pings", rows)?;

        let peers = self.status.peers.iter().filter(|it| it.connected);
        let rows = peers.map(|it| ([("peer", &*it.server)], f64::from(it.loss_percent) / 100.0));
        let help = "The share of packets that the direct path has lately lost";
        family(out, "peer_loss_ratio", Gauge, help, rows)?;

        let build = self.status.build.replace(['"', '\\', '\n'], "_");
        let (cluster, server) = (&*self.status.cluster, &*self.status.server);
        let labels = [("cluster", cluster), ("server", server), ("version", &*build)];
        family(out, "server_info", Gauge, "Which server this is", [(labels, true)])?;
        if let Some(expires) = self.certificate_expires {
            let help = "When this server's certificate runs out, in Unix time.";
            let seconds = expires.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
            out.encode_descriptor("certificate_expiry_timestamp_seconds", help, None, Gauge)?
                .encode_gauge(&seconds)?;
        }
        let help = "Time in which this server was not getting to its tasks, sampled.";
        out.encode_descriptor("stalled_seconds", help, None, Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&self.stalled.as_secs_f64(), None)?;
        out.encode_descriptor("resident_bytes", "Memory that the process holds.", None, Gauge)?
            .encode_gauge(&(crate::memory::resident_bytes() as i64))?;
        if let Some(Clients { connected, limit, refused }) = self.clients {
            out.encode_descriptor("clients", "Clients that have a place.", None, Gauge)?
                .encode_gauge(&(connected as i64))?;
            out.encode_descriptor("clients_limit", "Places for clients.", None, Gauge)?
                .encode_gauge(&(limit as i64))?;
            out.encode_descriptor(
                "clients_refused",
                "Clients that found no place.",
                None,
                Counter,
            )?
            .encode_counter::<NoLabelSet, _, u64>(&refused, None)?;
        }
        let help = "Log lines that were dropped because standard error did not take them.";
        out.encode_descriptor("log_lines_dropped", help, None, Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&(self.lost_log_lines as u64), None)?;
        let help = "1 if the latest reload of the fleet file was refused.";
        out.encode_descriptor("reload_refused", help, None, Gauge)?
            .encode_gauge(&i64::from(self.reload_refused))
    }
}

fn waits(
    out: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    groups: &[GroupStatus],
    of: fn(&GroupStatus) -> &[Wait],
) -> fmt::Result {
    let waits: Vec<_> = (groups.iter())
        .flat_map(|g| of(g).iter().map(|wait| (&g.group, &wait.server, word(wait.why))))
        .collect();
    let rows = waits.iter().map(|(group, peer, why)| (blaming(group, peer, why), true));
    family(out, name, Gauge, help, rows)
}

fn blaming<'a>(group: &'a str, peer: &'a str, why: &'a str) -> [(&'static str, &'a str); 3] {
    [("group", group), ("peer", peer), ("why", why)]
}

/// Label values need no escaping: they are names, whose alphabet is narrow, or words of our own.
fn family<'a, const LABELS: usize>(
    out: &mut DescriptorEncoder,
    name: &str,
    kind: MetricType,
    help: &str,
    rows: impl IntoIterator<Item = ([(&'static str, &'a str); LABELS], impl Into<f64>)>,
) -> fmt::Result {
    let help = format!("{help}.");
    let mut family = out.encode_descriptor(name, &help, None, kind)?;
    for (labels, value) in rows {
        let mut row = family.encode_family(&labels)?;
        match kind {
            Counter => row.encode_counter::<NoLabelSet, _, u64>(&value.into(), None)?,
            _ => row.encode_gauge(&value.into())?,
        }
    }
    Ok(())
}
