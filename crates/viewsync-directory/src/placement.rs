//! Choosing servers for rosters: across racks first, and then by the number of groups that each has.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use viewsync_proto::Name;

use crate::description::Description;
use crate::version::is_directory_group;

/// What tells one rack from another, which case and surrounding spaces do not.
pub fn rack_key(rack: &str) -> String {
    rack.trim().to_lowercase()
}

/// One step of a rebalancing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Swap {
    /// The group whose roster changes.
    pub group: Name,
    /// The server that leaves it.
    pub from: Name,
    /// The one that takes its place.
    pub to: Name,
}

/// Every server's rack and load. The directory's own group is no load.
#[derive(Debug, Default)]
pub struct Placement {
    /// A server with no rack shares one with nobody.
    racks: BTreeMap<Name, usize>,
    loads: BTreeMap<Name, usize>,
    /// The servers that may take a group, by rack, with the least loaded first.
    takers: BTreeMap<Option<usize>, BTreeSet<(usize, Name)>>,
    /// The first of each of those, with its rack.
    lightest: BTreeSet<((usize, Name), Option<usize>)>,
}

impl Placement {
    /// From each server with its rack, and each group with its roster.
    pub fn new<'a>(
        servers: impl Iterator<Item = (&'a Name, Option<&'a str>)>,
        groups: impl Iterator<Item = (&'a Name, &'a [Name])>,
        may_take: impl Fn(&Name) -> bool,
    ) -> Placement {
        let (mut placement, mut numbers) = (Placement::default(), BTreeMap::new());
        for server in groups.filter(|(it, _)| !is_directory_group(it)).flat_map(|it| it.1) {
            *placement.loads.entry(server.clone()).or_default() += 1;
        }
        for (server, rack) in servers {
            let next = numbers.len();
            let rack = rack.map(|it| *numbers.entry(rack_key(it)).or_insert(next));
            placement.racks.extend(rack.map(|it| (server.clone(), it)));
            if may_take(server) {
                let taker = (placement.load(server), server.clone());
                placement.takers.entry(rack).or_default().insert(taker);
            }
        }
        let firsts =
            placement.takers.iter().filter_map(|(rack, it)| Some((it.first()?.clone(), *rack)));
        placement.lightest = firsts.collect();
        placement
    }

    /// The same, for a whole fleet.
    pub fn of(fleet: &Description, may_take: impl Fn(&Name) -> bool) -> Placement {
        let servers = fleet.servers.iter().map(|(it, entry)| (it, entry.rack.as_deref()));
        Placement::new(
            servers,
            fleet.groups.iter().map(|(it, group)| (it, &group.roster[..])),
            may_take,
        )
    }

    fn load(&self, server: &Name) -> usize {
        self.loads.get(server).copied().unwrap_or(0)
    }

    /// How many others of these servers share its rack, and then its load. Less is better.
    fn cost<'a>(&self, server: &Name, beside: impl Iterator<Item = &'a Name>) -> (usize, usize) {
        let rack = self.racks.get(server);
        let sharers =
            beside.filter(|it| *it != server && rack.is_some() && self.racks.get(*it) == rack);
        (sharers.count(), self.load(server))
    }

    /// The best server to add to a roster, in the place of the one that is `leaving`, if any.
    pub(crate) fn newcomer(&self, roster: &[Name], leaving: Option<&Name>) -> Option<&Name> {
        let used = BTreeSet::from_iter(roster.iter().map(|it| self.racks.get(it).copied()));
        let beside = used
            .iter()
            .filter_map(|it| self.takers.get(it)?.iter().find(|it| !roster.contains(&it.1)));
        let apart = self.lightest.iter().find(|it| !used.contains(&it.1)).map(|it| &it.0);
        let staying = || roster.iter().filter(|it| Some(*it) != leaving);
        beside.chain(apart).map(|it| &it.1).min_by_key(|it| (self.cost(it, staying()), *it))
    }

    /// The roster's servers, beginning with the one that it can best do without.
    pub(crate) fn worst_first<'a>(&self, roster: &'a [Name]) -> Vec<&'a Name> {
        let mut servers = Vec::from_iter(roster);
        servers.sort_by_cached_key(|it| Reverse((self.cost(it, roster.iter()), *it)));
        servers
    }

    /// A roster of this many servers, or of all that may take a group if those are fewer.
    pub fn place(&mut self, group: &Name, replicas: usize) -> Vec<Name> {
        let mut roster = Vec::new();
        while let Some(next) = self.newcomer(&roster, None).filter(|_| roster.len() < replicas) {
            let next = next.clone();
            self.replace(group, &mut roster, None, Some(&next));
        }
        roster
    }

    /// Takes one server off a roster, or puts one on it, or both.
    pub(crate) fn replace(
        &mut self,
        group: &Name,
        roster: &mut Vec<Name>,
        from: Option<&Name>,
        to: Option<&Name>,
    ) {
        roster.retain(|it| Some(it) != from);
        roster.extend(to.cloned());
        for (server, change) in [(from, -1), (to, 1)] {
            let Some(server) = server.filter(|_| !is_directory_group(group)) else { continue };
            let (old, rack) = (self.load(server), self.racks.get(server).copied());
            let (new, takers) =
                (old.saturating_add_signed(change), self.takers.entry(rack).or_default());
            self.loads.insert(server.clone(), new);
            let first = takers.first().cloned();
            if let Some(first) = first.filter(|_| takers.remove(&(old, server.clone()))) {
                takers.insert((new, server.clone()));
                self.lightest.remove(&(first, rack));
                self.lightest.extend(takers.first().map(|it| (it.clone(), rack)));
            }
        }
    }

    /// A swap that leaves fewer pairs of the roster in one rack, or else makes two loads more even. So swaps come to an end.
    pub(crate) fn improvement(&self, group: &Name, roster: &[Name]) -> Option<Swap> {
        self.worst_first(roster).into_iter().find_map(|from| {
            let to = self.newcomer(roster, Some(from))?;
            let (old, new) = (
                self.cost(from, roster.iter()),
                self.cost(to, roster.iter().filter(|it| *it != from)),
            );
            let is_evener = new.0 == old.0 && new.1 + 1 < old.1 && !is_directory_group(group);
            (new.0 < old.0 || is_evener).then(|| Swap {
                group: group.clone(),
                from: from.clone(),
                to: to.clone(),
            })
        })
    }

    /// The swaps that would leave no group with `replicas` anything to improve.
    pub fn rebalancing(mut self, fleet: &Description) -> Vec<Swap> {
        let placed = fleet.groups.iter().filter(|(_, it)| it.replicas.is_some());
        let (mut rosters, mut swaps) =
            (Vec::from_iter(placed.map(|(it, group)| (it, group.roster.clone()))), Vec::new());
        loop {
            let before = swaps.len();
            for (group, roster) in &mut rosters {
                while let Some(swap) = self.improvement(group, roster) {
                    self.replace(group, roster, Some(&swap.from), Some(&swap.to));
                    swaps.push(swap);
                }
            }
            if swaps.len() == before {
                return swaps;
            }
        }
    }
}
