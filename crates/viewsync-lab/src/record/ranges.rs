//! Sets of sequence numbers, which nearly always are one unbroken run.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Runs in rising order, no two touching.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranges(Vec<Range<u64>>);

impl Ranges {
    pub fn insert(&mut self, new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        let from = self.0.partition_point(|run| run.end < new.start);
        let to = self.0.partition_point(|run| run.start <= new.end);
        let joined = (self.0[from..to].iter())
            .fold(new, |all, run| all.start.min(run.start)..all.end.max(run.end));
        self.0.splice(from..to, [joined]);
    }

    pub fn add(&mut self, other: &Ranges) {
        other.0.iter().for_each(|run| self.insert(run.clone()));
    }

    pub fn without(&self, other: &Ranges) -> Ranges {
        let mut left = Ranges::default();
        for run in &self.0 {
            let mut from = run.start;
            for hole in other.0.iter().filter(|hole| hole.end > run.start && hole.start < run.end) {
                left.insert(from..hole.start);
                from = hole.end;
            }
            left.insert(from..run.end);
        }
        left
    }

    pub fn within(&self, other: &Ranges) -> Ranges {
        self.without(&self.without(other))
    }

    pub fn contains(&self, number: u64) -> bool {
        self.0.iter().any(|run| run.contains(&number))
    }

    /// One more than the highest number, or 0.
    pub fn end(&self) -> u64 {
        self.0.last().map_or(0, |run| run.end)
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|run| run.end - run.start).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl From<Range<u64>> for Ranges {
    fn from(run: Range<u64>) -> Ranges {
        let mut ranges = Ranges::default();
        ranges.insert(run);
        ranges
    }
}

impl fmt::Display for Ranges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let runs = self.0.iter().take(3).map(|run| format!("{}-{}", run.start, run.end - 1));
        let more = if self.0.len() > 3 { ", ..." } else { "" };
        write!(f, "[{}{more}]", runs.collect::<Vec<_>>().join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_agree_with_a_bit_set() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut random = || {
            (0..5).fold((Ranges::default(), 0_u64), |(mut ranges, bits), _| {
                let (start, length) = (rng.u64(..50), rng.u64(..9));
                ranges.insert(start..start + length);
                (ranges, bits | ((1 << length) - 1) << start)
            })
        };
        let from_bits = |bits: u64| {
            let mut ranges = Ranges::default();
            (0..64).filter(|at| bits >> at & 1 == 1).for_each(|at| ranges.insert(at..at + 1));
            ranges
        };
        for _ in 0..1000 {
            let ((a, a_bits), (b, b_bits)) = (random(), random());
            assert_eq!(a.without(&b), from_bits(a_bits & !b_bits));
            assert_eq!(a.within(&b), from_bits(a_bits & b_bits));
            assert_eq!(a.count(), u64::from(a_bits.count_ones()));
        }
    }
}
