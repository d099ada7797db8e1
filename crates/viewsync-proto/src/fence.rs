//! What keeps the servers that an order passed over from going on by themselves when they are switched on again.
//!
//! Every server that answers an `init` or a `force` first syncs a [`Fence`]. The order's epoch carries the
//! fence's mark in its views, and so do later epochs. A server that would go on from its files alone needs
//! the consent of a [`Quorum`], and gets none from a server with a fence that its view lacks the mark of.
//! No clock is compared, and silence is never consent.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::configuration::Configuration;
use crate::name::Name;
use crate::rivals::AreRivals;
use crate::wire::{self, GroupKey};

/// The record of an order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// The group that it starts. The fence holds against that group's rivals too.
    pub group: Name,
    /// What it starts the group with.
    pub configuration: Arc<Configuration>,
    /// The plan's [`mark`](crate::Plan::mark).
    pub mark: u64,
    /// The servers that had no say in it.
    pub silent: BTreeSet<Name>,
}

impl Fence {
    fn concerns(&self, group: GroupKey, its: &Configuration, are_rivals: &AreRivals) -> bool {
        wire::digest([&*self.group]) == group || are_rivals(its, &self.configuration)
    }
}

/// One server's fences: the latest for each group, oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fences(Vec<Fence>);

impl Fences {
    /// Adds a fence, which takes over from earlier ones. Returns false if there is nobody for it to keep out.
    pub fn add(&mut self, mut new: Fence, are_rivals: &AreRivals) -> bool {
        let group = wire::digest([&*new.group]);
        let earlier = self.0.iter().filter(|it| it.concerns(group, &new.configuration, are_rivals));
        new.silent.extend(earlier.flat_map(|it| it.silent.iter().cloned()));
        if new.silent.is_empty() {
            return false;
        }
        self.0.retain(|it| it.group != new.group);
        self.0.push(new);
        true
    }

    /// The mark of the latest order that passed over this server, and started this group or a rival.
    pub(crate) fn mark_against(
        &self,
        server: &Name,
        (group, its): (GroupKey, &Configuration),
        are_rivals: &AreRivals,
    ) -> Option<u64> {
        let mut against = self.0.iter().filter(|it| it.silent.contains(server));
        against.rfind(|it| it.concerns(group, its, are_rivals)).map(|it| it.mark)
    }
}

/// Whose consent a durable group needs, if none of its members stayed up.
///
/// Each group ranks the fleet in a fixed order of its own. A quorum is four fifths of the first fifteen servers,
/// or of any longer prefix. So a member of a large fleet mostly asks few, and no fifth of the fleet can hold it up.
pub struct Quorum(Vec<Name>);

impl Quorum {
    pub(crate) const SHORTEST_PREFIX: usize = 15;

    /// The quorum of this group in a fleet of these servers, which include its own.
    pub fn new<'a>(group: &Name, fleet: impl IntoIterator<Item = &'a Name>) -> Quorum {
        let mut ranked = Vec::from_iter(fleet.into_iter().cloned());
        ranked.sort_by_cached_key(|server| shuffled_rank(group, server));
        Quorum(ranked)
    }

    pub(crate) fn prefix(&self, length: usize) -> impl Iterator<Item = &Name> {
        self.0.iter().take(length)
    }

    /// Whether the servers that pass this test are enough.
    pub fn is_met_by(&self, consents: impl Fn(&Name) -> bool) -> bool {
        let (shortest, mut others) = (self.0.len().min(Self::SHORTEST_PREFIX), 0);
        self.0.is_empty()
            || (1..).zip(&self.0).any(|(length, server)| {
                others += usize::from(!consents(server));
                length >= shortest && 5 * others <= length
            })
    }
}

/// Sorts servers in an order that differs from group to group, and is the same everywhere.
pub(crate) fn shuffled_rank(group: &Name, server: &Name) -> u64 {
    fastrand::Rng::with_seed(wire::digest([&**group, &**server])).u64(..)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::view::tests::configuration;

    fn name(text: impl ToString) -> Name {
        text.to_string().parse().unwrap()
    }

    #[test]
    fn a_small_fleet_can_do_without_a_fifth_of_its_servers_and_no_more() {
        for size in 1..=15 {
            let fleet = Vec::from_iter((0..size).map(name));
            let quorum = Quorum::new(&name("g"), &fleet);
            assert!(quorum.is_met_by(|it| !fleet[..size / 5].contains(it)));
            assert!(!quorum.is_met_by(|it| !fleet[..=size / 5].contains(it)));
        }
    }

    #[test]
    fn no_twentieth_of_a_large_fleet_holds_a_group_up_and_no_rack_is_a_quorum() {
        let fleet = Vec::from_iter((0..600).map(name));
        for group in 0..150 {
            let quorum = Quorum::new(&name(group), &fleet);
            let worst = Vec::from_iter(quorum.prefix(30));
            assert!(quorum.is_met_by(|it| !worst.contains(&it)));
            assert!(fleet.chunks(60).all(|rack| !quorum.is_met_by(|it| rack.contains(it))));
        }
    }

    #[test]
    fn a_later_order_keeps_out_those_that_an_earlier_one_for_a_rival_did() {
        let are_rivals: AreRivals = Arc::new(|_, _| true);
        let fence = |group, mark, silent: &str| Fence {
            group: name(group),
            configuration: configuration("de"),
            mark,
            silent: silent.chars().map(name).collect(),
        };
        let mut fences = Fences::default();
        assert!(!fences.add(fence("g", 1, ""), &are_rivals));
        assert!(fences.add(fence("g", 2, "a"), &are_rivals));
        assert!(fences.add(fence("h", 3, ""), &are_rivals));
        let old = (wire::digest(["g"]), &*configuration("ab"));
        assert_eq!(fences.mark_against(&name("a"), old, &are_rivals), Some(3));
        assert_eq!(fences.mark_against(&name("b"), old, &are_rivals), None);
    }
}
