//! The cache's own metrics, which the operator port serves beside the library's.

use std::fmt;
use std::sync::atomic::AtomicU64;

use viewsync::Name;
use viewsync_ops::prometheus_client::collector::Collector;
use viewsync_ops::prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use viewsync_ops::prometheus_client::metrics::MetricType;
use viewsync_ops::prometheus_client::metrics::counter::Counter;
use viewsync_ops::prometheus_client::metrics::family::Family;
use viewsync_ops::prometheus_client::metrics::gauge::Gauge;
use viewsync_ops::prometheus_client::registry::Registry;
use viewsync_replica::Summary;

use crate::clients::SharedRouter;
use crate::usage::{Meter, Published};

type Label = [(&'static str, String); 1];

#[derive(Clone, Default)]
pub struct Metrics {
    pub usage: Published,
    keys: Family<Label, Gauge>,
    memory: Family<Label, Gauge>,
    memory_limit: Family<Label, Gauge>,
    evicts: Family<Label, Gauge>,
    evicted_keys: Family<Label, Counter>,
    clock_skew: Family<Label, Gauge<f64, AtomicU64>>,
}

/// The gauges of one group that this server is a member of. They go when this is dropped.
pub struct GroupGauges {
    pub meter: Meter,
    metrics: Metrics,
    label: Label,
}

/// Reads the router's counts at each scrape.
struct OfClients(SharedRouter);

impl Metrics {
    pub fn register(registry: &mut Registry, router: SharedRouter) -> Metrics {
        let it = Metrics::default();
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
        registry.register("evicts", "1 if the group makes room by itself", it.evicts.clone());
        registry.register(
            "evicted_keys",
            "Keys deleted to make room, in a group that evicts",
            it.evicted_keys.clone(),
        );
        registry.register(
            "clock_skew_seconds",
            "How far this server's clock is ahead of the time that the group's keys expire by",
            it.clock_skew.clone(),
        );
        registry.register_collector(Box::new(OfClients(router)));
        it
    }

    pub fn group(&self, name: &Name) -> GroupGauges {
        GroupGauges {
            meter: self.usage.meter(name),
            metrics: self.clone(),
            label: [("group", name.to_string())],
        }
    }
}

impl GroupGauges {
    pub fn measure(&self, summary: &Summary) {
        self.meter.publish(summary);
        if !summary.is_loaded {
            return self.remove_sizes();
        }
        let limit = summary.max_memory_bytes.try_into().unwrap_or(i64::MAX);
        self.metrics.memory_limit.get_or_create(&self.label).set(limit);
        self.metrics.keys.get_or_create(&self.label).set(summary.keys as i64);
        self.metrics.memory.get_or_create(&self.label).set(summary.memory_bytes as i64);
        self.metrics.evicts.get_or_create(&self.label).set(summary.evicts.into());
        if summary.evicts {
            let counter = self.metrics.evicted_keys.get_or_create(&self.label);
            counter.inc_by(summary.evicted_keys.saturating_sub(counter.get()));
        } else {
            self.metrics.evicted_keys.remove(&self.label);
        }
    }

    fn remove_sizes(&self) {
        for family in [&self.metrics.keys, &self.metrics.memory, &self.metrics.memory_limit] {
            family.remove(&self.label);
        }
        self.metrics.evicts.remove(&self.label);
        self.metrics.evicted_keys.remove(&self.label);
    }

    pub fn set_clock_skew(&self, seconds: f64) {
        self.metrics.clock_skew.get_or_create(&self.label).set(seconds);
    }
}

impl Drop for GroupGauges {
    fn drop(&mut self) {
        self.remove_sizes();
        self.metrics.clock_skew.remove(&self.label);
    }
}

impl Collector for OfClients {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let driven = self.0.lock();
        let (stats, connections) =
            (driven.router.stats().clone(), driven.router.connections() as i64);
        drop(driven);

        let mut metric =
            out.encode_descriptor("commands", "Commands started", None, MetricType::Counter)?;
        for (name, it) in stats.commands() {
            metric
                .encode_family(&[("command", name)])?
                .encode_counter::<NoLabelSet, _, u64>(&it.started, None)?;
        }
        let help = "From a key command's start to its reply";
        let mut metric =
            out.encode_descriptor("command_seconds", help, None, MetricType::Histogram)?;
        for (name, it) in stats.commands() {
            let (sum, buckets) = (it.total.as_secs_f64(), it.buckets());
            let count = buckets.iter().map(|(_, count)| count).sum();
            metric
                .encode_family(&[("command", name)])?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
        let help = "Errors answered, by their first word";
        let mut metric = out.encode_descriptor("errors", help, None, MetricType::Counter)?;
        for (code, count) in stats.errors() {
            metric
                .encode_family(&[("code", code)])?
                .encode_counter::<NoLabelSet, _, u64>(&count, None)?;
        }
        let help = "Connections closed because they were too far behind";
        out.encode_descriptor("closed_for_overload", help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&stats.closed_for_overload, None)?;
        let help = "Requests that this server answered from its own copy, in place of an owner";
        out.encode_descriptor("answered_locally", help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&stats.answered_locally, None)?;
        let help = "Open connections to the client port";
        out.encode_descriptor("connections", help, None, MetricType::Gauge)?
            .encode_gauge(&connections)
    }
}

impl fmt::Debug for OfClients {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("OfClients")
    }
}
