//! `INFO`. A figure has Redis's name only if it means what Redis's does, and one that is not kept is left out.
//!
//! Some clients send it as they connect, so it never goes through the connections.

use std::fmt::Write;

use viewsync_replica::Route;
use viewsync_resp::{Handshake, REDIS_VERSION};

use super::{Context, Words};
use crate::Stats;
use crate::feed::Kind;
use crate::net::Net;

/// Of the groups that this server is a member of.
#[derive(Default)]
pub struct Totals {
    keys: usize,
    expiring_keys: usize,
    memory_bytes: usize,
    pub max_memory_bytes: usize,
    evicted_keys: u64,
    evicts: bool,
}

impl Totals {
    pub fn of(net: &Net) -> Totals {
        let mut all = Totals::default();
        for it in net.groups.all().filter_map(|it| Some(&it.membership.as_ref()?.summary)) {
            all.keys += it.keys;
            all.expiring_keys += it.expiring_keys;
            all.memory_bytes += it.memory_bytes;
            all.max_memory_bytes = all.max_memory_bytes.saturating_add(it.max_memory_bytes);
            all.evicted_keys += it.evicted_keys;
            all.evicts |= it.evicts;
        }
        all
    }

    /// Redis's name for it. This server may have groups of both kinds, and then says that keys may be evicted.
    pub fn memory_policy(&self) -> &'static str {
        if self.evicts { "volatile-ttl" } else { "noeviction" }
    }
}

/// It has every section, whichever are asked for. But as in Redis, the long one on commands comes only if it is.
pub fn info(cx: &Context, handshake: &Handshake, asked: &Words) -> String {
    let (net, stats, totals) = (&*cx.net, &*cx.stats, Totals::of(cx.net));
    let ((groups, loading), (most_clients, refused)) = (groups(net), handshake.head_count());
    let uptime = stats.time_of_day.saturating_sub(stats.started_at.unwrap_or_default()).as_secs();
    let topics = |kind| cx.feeds.topics.all(kind).len();
    let mut out = String::with_capacity(1024 + groups.len());
    macro_rules! section {
        ($title:literal, $($name:ident: $value:expr),*) => {
            let _ = write!(out, concat!("# ", $title, "\r\n", $(stringify!($name), ":{}\r\n",)* "\r\n"), $($value),*);
        };
    }
    section!("Server", redis_version: REDIS_VERSION, redis_mode: handshake.mode(),
        viewsync_version: env!("CARGO_PKG_VERSION"), server_name: net.config.server,
        process_id: net.config.process_id, uptime_in_seconds: uptime, uptime_in_days: uptime / 86_400);
    section!("Clients", connected_clients: cx.others.len() + 1, maxclients: most_clients,
        blocked_clients: cx.feeds.waiters.count());
    section!("Persistence", loading: u8::from(loading));
    section!("Memory", used_memory: totals.memory_bytes, used_memory_rss: stats.resident_bytes,
        maxmemory: totals.max_memory_bytes, maxmemory_policy: totals.memory_policy());
    section!("Stats", total_connections_received: stats.connections_opened,
        total_commands_processed: stats.all_commands, rejected_connections: refused,
        evicted_keys: totals.evicted_keys, pubsub_channels: topics(Kind::Channel),
        pubsub_patterns: topics(Kind::Pattern), pubsubshard_channels: topics(Kind::Shard),
        total_error_replies: stats.errors().map(|it| it.1).sum::<u64>());
    section!("Replication", role: "master", connected_slaves: 0);
    let names = ["all", "everything", "commandstats"];
    if asked.iter().any(|word| names.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes()))) {
        write_commands(&mut out, stats);
    }
    out += "# Errorstats\r\n";
    for (code, count) in stats.errors().filter(|it| it.1 > 0) {
        let _ = write!(out, "errorstat_{code}:count={count}\r\n");
    }
    out += "\r\n";
    section!("Cluster", cluster_enabled: u8::from(handshake.is_cluster),
        last_clusterdown: stats.last_clusterdown);
    out += "# Keyspace\r\n";
    if totals.keys > 0 {
        let _ = write!(out, "db0:keys={},expires={}\r\n", totals.keys, totals.expiring_keys);
    }
    out + "\r\n# Groups\r\n" + &groups
}

fn write_commands(out: &mut String, stats: &Stats) {
    *out += "# Commandstats\r\n";
    for (name, it) in stats.commands() {
        let (calls, usec) = (it.started, it.total.as_micros());
        let each = usec as f64 / calls as f64;
        let _ = write!(out, "cmdstat_{name}:calls={calls},usec={usec},usec_per_call={each:.2}\r\n");
    }
    *out += "\r\n";
}

/// A line for each of this server's groups, and whether the server is loading.
fn groups(net: &Net) -> (String, bool) {
    let (mut lines, mut loading) = (String::new(), 0);
    for group in net.groups.all() {
        let Some(membership) = &group.membership else { continue };
        let summary = membership.summary;
        let (state, view, members) = match &membership.route {
            Route::Loading => ("loading", 0, 0),
            Route::Minority => ("minority", 0, 0),
            Route::Primary(placement) => {
                let state = if summary.is_halted { "halted" } else { "serving" };
                (state, placement.view().id.number, placement.view().members.len())
            }
        };
        let (keys, bytes, owns) = (summary.keys, summary.memory_bytes, u8::from(summary.is_owner));
        loading += usize::from(state == "loading");
        let _ = write!(
            lines,
            "group_{}:state={state},view={view},members={members},keys={keys},bytes={bytes},owns={owns}\r\n",
            group.name,
        );
    }
    // Some clients send nothing while this is set, so it must not be while any key can be served.
    (lines, loading > 0 && loading == net.groups.all().count())
}
