//! What a program tells operators of its requests and its data.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use viewsync::Name;

/// One server's figures. A program gives its counts since it started.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Usage {
    /// What its own clients have asked, of any group.
    pub requests: Requests,
    /// For each group that it holds a copy of.
    pub groups: BTreeMap<Name, GroupUsage>,
}

/// One server's copy of a group.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct GroupUsage {
    /// It has yet to load the group's state, so its sizes say nothing of the group.
    #[serde(default)]
    pub is_loading: bool,
    /// How many keys it has.
    pub keys: u64,
    /// What they take.
    pub bytes: u64,
    /// The most that they may take.
    pub limit_bytes: u64,
    /// Whether it makes room by itself, so that being full is no concern.
    #[serde(default)]
    pub evicts: bool,
    /// What it has carried out here, for any server's clients.
    pub requests: Requests,
}

/// Counts of requests that were answered.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Requests {
    /// A histogram, by each bucket's upper bound in microseconds.
    pub by_latency: BTreeMap<u32, u64>,
    /// Those that failed through no fault of the client's, by the error's name.
    pub failed: BTreeMap<String, u64>,
}

impl Usage {
    /// Leaves only the requests that have been answered since then.
    pub(crate) fn subtract(&mut self, earlier: &Usage) {
        self.requests.subtract(&earlier.requests);
        for (group, usage) in &mut self.groups {
            earlier.groups.get(group).inspect(|it| usage.requests.subtract(&it.requests));
        }
    }
}

impl Requests {
    /// Counts those too.
    pub fn add(&mut self, more: &Requests) {
        combine(&mut self.by_latency, &more.by_latency, u64::saturating_add);
        combine(&mut self.failed, &more.failed, u64::saturating_add);
    }

    fn subtract(&mut self, earlier: &Requests) {
        combine(&mut self.by_latency, &earlier.by_latency, u64::saturating_sub);
        combine(&mut self.failed, &earlier.failed, u64::saturating_sub);
    }

    pub(crate) fn count(&self) -> f64 {
        self.by_latency.values().map(|it| *it as f64).sum()
    }

    /// The milliseconds within which this share of them were answered, if there were any.
    pub(crate) fn quantile_ms(&self, share: f64) -> Option<f64> {
        let mut left = share * self.count();
        let (micros, _) = self.by_latency.iter().find(|(_, count)| {
            left -= **count as f64;
            left <= 0.0
        })?;
        Some(f64::from(*micros) / 1e3)
    }
}

fn combine<K: Ord + Clone>(
    into: &mut BTreeMap<K, u64>,
    from: &BTreeMap<K, u64>,
    by: fn(u64, u64) -> u64,
) {
    for (key, count) in from {
        let total = into.entry(key.clone()).or_default();
        *total = by(*total, *count);
    }
    into.retain(|_, count| *count > 0);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_hour_of_quick_answers_does_not_hide_the_slow_ones_since() {
        let of = |counts: &[(u32, u64)]| Requests {
            by_latency: counts.iter().copied().collect(),
            ..Requests::default()
        };
        let mut now = of(&[(1000, 1_000_098), (128_000, 2)]);
        assert_eq!(now.quantile_ms(0.99), Some(1.0));
        now.subtract(&of(&[(1000, 1_000_000)]));
        assert_eq!([0.5, 0.99].map(|it| now.quantile_ms(it)), [Some(1.0), Some(128.0)]);
        now.subtract(&now.clone());
        assert_eq!(now.quantile_ms(0.5), None);
    }
}
