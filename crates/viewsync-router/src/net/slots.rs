//! The one map of slots that Redis Cluster clients are shown.
//!
//! Each prefix divides the slots among its own groups, and Redis has only one map. So the prefix with the most
//! groups is shown, and keys of other prefixes are forwarded. A mistake here costs only a hop.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};

use viewsync_engine::SLOTS;
use viewsync_proto::Name;

use super::group::Group;
use super::{GroupId, Net};
use crate::timing::STRANDED_AFTER;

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

impl Net {
    /// The host and the port that clients dial.
    pub fn cluster_port_of(&self, server: &Name) -> Option<(String, u16)> {
        let filed = self.servers.get(server)?;
        let (host, port) = filed.dialled(filed.cluster?)?;
        Some((host.into(), port.parse().ok()?))
    }

    /// The group's owner, as last heard. Failing that, a server that will forward.
    pub fn master_of(&self, id: GroupId) -> Option<Name> {
        let (group, has_port) = (&self.groups[id], |it: &&Name| self.cluster_port_of(it).is_some());
        let owner = group.placement().map(|it| it.owner());
        (owner.into_iter().chain(self.members_of(id)).find(has_port).cloned())
            .or_else(|| self.stand_in(id))
            .or_else(|| group.likely_members().iter().find(has_port).cloned())
            .or_else(|| self.servers.names().into_iter().find(has_port).cloned())
    }

    /// For a group that is down. If this server still reaches another, it names itself, since a dead master stops some
    /// libraries' work for every group. That takes a member's word: a group that is only silent may be serving its clients.
    /// If it reaches none, it is probably the one that is cut off, and names the others in turn.
    fn stand_in(&self, id: GroupId) -> Option<Name> {
        let group = &self.groups[id];
        let since = group.referrals.ownerless_since.filter(|_| self.is_down(id))?;
        let is_reached = |it: &Group| {
            it.placement().is_some() && (!it.is_outside() || it.confirmed_at > Some(since))
        };
        if self.groups.all().any(is_reached) {
            let has_word = !group.is_outside() || group.minority_at >= since;
            let can_stand_in = has_word && self.cluster_port_of(&self.config.server).is_some();
            return can_stand_in.then(|| self.config.server.clone());
        }
        let others = self.other_masters(id);
        let turn = (self.clock.now - since).as_secs() / STRANDED_AFTER.as_secs();
        others.get((turn as usize).checked_rem(others.len())?).cloned()
    }

    /// The group's other servers that have a cluster port.
    pub fn other_masters(&self, id: GroupId) -> Vec<Name> {
        let mut others = self.others_on_rosters(id);
        others.retain(|it| self.cluster_port_of(it).is_some());
        others
    }

    /// As last heard.
    pub fn members_of(&self, id: GroupId) -> impl Iterator<Item = &Name> {
        let placement = self.groups[id].placement();
        placement.into_iter().flat_map(|it| it.view().members.iter()).map(|it| &it.server)
    }
}
