//! The one map of slots that Redis Cluster clients are shown.
//!
//! Each prefix divides the slots among its own groups, and Redis has only one map. So the prefix with the most
//! groups is shown, and keys of other prefixes are forwarded. A mistake here costs only a hop.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};

use viewsync_engine::SLOTS;

use super::GroupId;

/// Each range's first slot and its group, in order. Unless there is no group, every slot is in a range.
#[derive(Default)]
pub struct SlotMap(Vec<(u16, GroupId)>);

impl SlotMap {
    /// From each prefix's groups, with their first slots. The slots of a missing group go to its neighbour.
    pub fn new(prefixes: impl Iterator<Item = Vec<(u16, GroupId)>>) -> SlotMap {
        let mut ranges = prefixes.min_by_key(|it| Reverse(it.len())).unwrap_or_default();
        ranges.retain(|(first, _)| *first < SLOTS);
        ranges.sort();
        ranges.dedup_by_key(|(first, _)| *first);
        ranges.iter_mut().take(1).for_each(|(first, _)| *first = 0);
        SlotMap(ranges)
    }

    /// The range that has this slot, and its group.
    pub fn range_of(&self, slot: u16) -> Option<(Range<u16>, GroupId)> {
        let (before, after) = self.0.split_at(self.0.partition_point(|(first, _)| *first <= slot));
        before.last().map(|&(first, id)| (first..after.first().map_or(SLOTS, |it| it.0), id))
    }

    pub fn ranges(&self) -> impl Iterator<Item = (RangeInclusive<u16>, GroupId)> {
        let ends = self.0.iter().skip(1).map(|(first, _)| *first).chain([SLOTS]);
        self.0.iter().zip(ends).map(|(&(first, id), end)| (first..=end - 1, id))
    }
}
