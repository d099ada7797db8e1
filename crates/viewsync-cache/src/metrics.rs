//! The cache's own metrics, which the operator port serves beside the library's.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use viewsync::Name;
use viewsync_ops::prometheus_client::metrics::counter::Counter;
use viewsync_ops::prometheus_client::metrics::family::Family;
use viewsync_ops::prometheus_client::metrics::gauge::Gauge;
use viewsync_ops::prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use viewsync_ops::prometheus_client::registry::Registry;

use crate::store::Store;

type Label<T = String> = [(&'static str, T); 1];

/// Errors that an alert may watch for, which exist from the start so that the first one is a rise.
const EXPECTED_ERRORS: [&str; 6] = ["BUSY", "CLUSTERDOWN", "HALTED", "INDOUBT", "LOADING", "OOM"];

pub struct Metrics {
    keys: Family<Label, Gauge>,
    memory: Family<Label, Gauge>,
    memory_limit: Family<Label, Gauge>,
    clock_skew: Family<Label, Gauge<f64, AtomicU64>>,
    commands: Family<Label<&'static str>, Counter>,
    latency: Family<Label<&'static str>, Histogram>,
    errors: Family<Label, Counter>,
    pub connections: Gauge,
}

/// The gauges of one group that this server is a member of. They go when this is dropped.
pub struct GroupGauges<'a> {
    metrics: &'a Metrics,
    label: Label,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Metrics {
        let (keys, memory, memory_limit, clock_skew, commands, errors, connections) =
            Default::default();
        // From an eighth of a millisecond to 16 s, which is longer than any request is held.
        let latency: Family<_, Histogram> =
            Family::new_with_constructor(|| Histogram::new(exponential_buckets(125e-6, 2.0, 18)));
        let it = Metrics {
            keys,
            memory,
            memory_limit,
            clock_skew,
            commands,
            latency,
            errors,
            connections,
        };
        let registry = registry.sub_registry_with_prefix("viewsync_cache");
        registry.register("keys", "Keys in the group", it.keys.clone());
        registry.register(
            "memory_bytes",
            "What the keys count against the limit",
            it.memory.clone(),
        );
        registry.register(
            "memory_limit_bytes",
            "The group's max_memory_mib",
            it.memory_limit.clone(),
        );
        registry.register(
            "clock_skew_seconds",
            "How far this server's clock is ahead of the time that the group's keys expire by",
            it.clock_skew.clone(),
        );
        registry.register("commands", "Commands started", it.commands.clone());
        registry.register(
            "command_seconds",
            "From a key command's start to its reply",
            it.latency.clone(),
        );
        registry.register("errors", "Errors answered, by their first word", it.errors.clone());
        registry.register(
            "connections",
            "Open connections to the client port",
            it.connections.clone(),
        );
        EXPECTED_ERRORS.iter().for_each(|code| it.count_errors(code, 0));
        it
    }

    pub fn count_command(&self, name: &'static str) {
        self.commands.get_or_create(&[("command", name)]).inc();
    }

    pub fn observe_latency(&self, name: &'static str, took: Duration) {
        self.latency.get_or_create(&[("command", name)]).observe(took.as_secs_f64());
    }

    pub fn count_errors(&self, code: &str, count: usize) {
        self.errors.get_or_create(&[("code", code.to_owned())]).inc_by(count as u64);
    }

    pub fn group(&self, name: &Name) -> GroupGauges<'_> {
        GroupGauges { metrics: self, label: [("group", name.to_string())] }
    }
}

impl GroupGauges<'_> {
    pub fn measure(&self, store: &Store, max_memory_mib: usize) {
        let limit = max_memory_mib.saturating_mul(1 << 20).try_into().unwrap_or(i64::MAX);
        self.metrics.memory_limit.get_or_create(&self.label).set(limit);
        self.metrics.keys.get_or_create(&self.label).set(store.keys() as i64);
        self.metrics.memory.get_or_create(&self.label).set(store.bytes() as i64);
    }

    pub fn set_clock_skew(&self, seconds: f64) {
        self.metrics.clock_skew.get_or_create(&self.label).set(seconds);
    }
}

impl Drop for GroupGauges<'_> {
    fn drop(&mut self) {
        for family in [&self.metrics.keys, &self.metrics.memory, &self.metrics.memory_limit] {
            family.remove(&self.label);
        }
        self.metrics.clock_skew.remove(&self.label);
    }
}
