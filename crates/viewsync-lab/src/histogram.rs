//! Latency histograms, simple enough to count into shared memory and to ship by the second.

use serde::{Deserialize, Serialize};

use crate::clock::Micros;

/// Each doubling is split into 64 buckets, so a quantile is at most 1.6% too high.
const FINE_BITS: u32 = 6;
/// Enough for over an hour.
pub const BUCKETS: usize = bucket_of(u32::MAX as Micros) + 1;

pub const fn bucket_of(latency: Micros) -> usize {
    let latency = if latency < 0 { 0 } else { latency as u64 };
    let shift = (latency | 1 << FINE_BITS).ilog2() - FINE_BITS;
    ((shift as usize) << FINE_BITS) + (latency >> shift) as usize
}

/// The highest latency that falls in a bucket.
pub fn top_of(bucket: usize) -> Micros {
    let shift = (bucket >> FINE_BITS).saturating_sub(1);
    (((bucket - (shift << FINE_BITS)) as Micros + 1) << shift) - 1
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Histogram {
    /// The bucket that `counts` begins with.
    lowest: usize,
    counts: Vec<u64>,
    max: Micros,
}

impl Histogram {
    pub fn record(&mut self, latency: Micros, count: u64) {
        if count == 0 {
            return;
        }
        let bucket = bucket_of(latency);
        if self.counts.is_empty() {
            self.lowest = bucket;
        } else if bucket < self.lowest {
            self.counts.splice(..0, std::iter::repeat_n(0, self.lowest - bucket));
            self.lowest = bucket;
        }
        let place = bucket - self.lowest;
        if place >= self.counts.len() {
            self.counts.resize(place + 1, 0);
        }
        self.counts[place] += count;
        self.max = self.max.max(latency);
    }

    pub fn add(&mut self, other: &Histogram) {
        other.buckets().for_each(|(latency, count)| self.record(latency, count));
    }

    /// The latency that this share of sends did not pass, when `lost` more were infinitely late.
    /// `None` if that is infinite, or if there were no sends.
    pub fn quantile(&self, share: f64, lost: u64) -> Option<Micros> {
        let total = self.counts.iter().sum::<u64>() + lost;
        let rank = ((total as f64 * share).ceil() as u64).max(1);
        let mut seen = 0;
        self.buckets().find_map(|(latency, count)| {
            seen += count;
            (seen >= rank).then_some(latency)
        })
    }

    fn buckets(&self) -> impl Iterator<Item = (Micros, u64)> {
        (self.lowest..).zip(&self.counts).map(|(at, &count)| (top_of(at).min(self.max), count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_never_flatters_and_is_nearly_exact() {
        for latency in (0..100_000).chain([u32::MAX as Micros]) {
            let top = top_of(bucket_of(latency));
            assert!(top >= latency && top - latency <= latency / 64, "{latency} -> {top}");
        }
    }

    #[test]
    fn quantiles_survive_merging_and_count_lost_sends_as_infinite() {
        let (mut all, mut fast) = (Histogram::default(), Histogram::default());
        all.record(5_001, 2);
        fast.record(100, 998);
        all.add(&fast);
        assert_eq!(all.quantile(0.99, 0), Some(100));
        assert_eq!(all.quantile(0.999, 0), Some(5_001));
        assert_eq!(all.quantile(0.999, 2), None);
        assert_eq!(Histogram::default().quantile(0.5, 0), None);
    }
}
