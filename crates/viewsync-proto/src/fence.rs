//! What keeps the servers that an order passed over from going on by themselves when they are switched on again.
//!
//! Every server that answers an `init` or a `force` first syncs a [`Fence`]. A server that would go on from its files
//! alone needs the consent of a [`Quorum`], and silence is never consent. A recorded order is irrevocable: no disk can
//! show that it was not carried out, so one that was cut short holds like any other.
//!
//! Three things make a server doubt that a view is the latest: a fence, a *gap* in its record, which may have held
//! any fence, and its note of a rival. One rule ends each doubt: **it holds against every epoch but those that are
//! known to be later.** Those are its *passes*: the epochs of the orders that were recorded since, and those that were
//! [seen running](Sighting) since. An epoch is named by its nonce, and inherits the passes of those that it follows.
//! No clock is compared for that.
//!
//! The same record keeps [views of other servers' groups](KnownView), since the same answers carry them.

mod false_order;
mod known_view;
mod quorum;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

pub use self::false_order::FalseOrder;
pub use self::quorum::Quorum;
pub(crate) use self::quorum::shuffled_rank;
use crate::configuration::Configuration;
use crate::name::Name;
use crate::rivals::AreRivals;
use crate::view::{Epoch, View, ViewId};
pub use crate::wire::KnownView;
use crate::wire::{self, GroupKey, RecordedOrder, Rivals, Stage, Standing};

/// The record of an order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Fence {
    /// The group that it starts. The fence holds against that group's rivals too.
    #[n(0)]
    pub group: Name,
    /// What it starts the group with.
    #[cbor(n(1), with = "crate::tagged::arc")]
    pub configuration: Arc<Configuration>,
    /// The plan's [`mark`](crate::Plan::mark).
    #[n(2)]
    pub mark: u64,
    /// The servers that had no say in it.
    #[n(3)]
    pub silent: BTreeSet<Name>,
    /// The plan's founder. Only 0.3.0 reads it.
    #[n(4)]
    #[serde(default)]
    pub founder: Option<Name>,
    /// In a managed fleet, the version of the record that the plan rested on.
    #[n(5)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub based_on: Option<String>,
}

impl Fence {
    fn concerns(&self, group: GroupKey, its: &Configuration, are_rivals: &AreRivals) -> bool {
        wire::digest([&*self.group]) == group || are_rivals(its, &self.configuration)
    }
}

/// An epoch that a majority of one of its views were running in.
#[derive(Debug, Clone)]
pub struct Sighting {
    group: Name,
    configuration: Arc<Configuration>,
    epoch: u64,
}

impl Sighting {
    /// What these standings show, of which each server has given one. One member may only think that it has a primary.
    pub fn of(group: &Name, standings: &[Standing]) -> Option<Sighting> {
        let view = running_views(standings).next()?;
        let (group, configuration) = (group.clone(), view.configuration.clone());
        Some(Sighting { group, configuration, epoch: view.id.epoch.nonce })
    }
}

/// The views that a majority of their members are running in.
fn running_views(standings: &[Standing]) -> impl Iterator<Item = &Arc<View>> {
    let views = standings.iter().filter(|it| it.is_running()).flat_map(|it| &it.place.view);
    views
        .clone()
        .filter(move |view| views.clone().filter(|it| it.id == view.id).count() >= view.majority())
}

/// How many orders for one group a record tells apart.
const MOST_ORDERS: usize = 8;
const MOST_PASSES: usize = 16;

/// A fence, and what its keeper has learnt of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    fence: Fence,
    /// The servers of its roster that answered. The fence's silent also include those of earlier orders.
    #[serde(default)]
    chosen: BTreeSet<Name>,
    /// Its own mark passes in any case, and is here only once that epoch has been seen.
    #[serde(default)]
    passes: Vec<u64>,
    /// The silent servers whose files of a group have been seen to be later than the order.
    #[serde(default)]
    returned: BTreeSet<(GroupKey, Name)>,
    /// When the operator gave it to this very server, in milliseconds since the Unix epoch.
    #[serde(default)]
    given_at_ms: Option<u64>,
    /// The servers that this order itself passed over.
    #[serde(default)]
    named: BTreeSet<Name>,
}

impl Entry {
    fn awaits(&self, group: GroupKey, server: &Name) -> bool {
        self.fence.silent.contains(server) && !self.returned.contains(&(group, server.clone()))
    }

    fn is_passed_by(&self, its: &Standing) -> bool {
        its.lineage().any(|it| it == self.fence.mark || self.passes.contains(&it))
    }

    /// Under other settings, the group may have had other rivals.
    fn is_like(&self, other: &Fence) -> bool {
        self.fence.group == other.group && self.fence.configuration.app == other.configuration.app
    }
}

/// What a server has of a group that has stopped: the epoch of its note, and the view of its saved state.
/// The group cannot run there again and leave both the same.
type Remains = (Epoch, Option<ViewId>);

/// One server's record of orders.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fences {
    entries: Vec<Entry>,
    /// If it may have forgotten some: each group's passes.
    since_gap: Option<BTreeMap<Name, Vec<u64>>>,
    /// The passes for this server's notes of stopped groups.
    #[serde(default)]
    since_notes: BTreeMap<Name, (Remains, Vec<u64>)>,
    /// The latest that it has been told of, for each of some groups that run elsewhere.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    views: BTreeMap<Name, KnownView>,
}

/// Gaps.
impl Fences {
    /// Says that this record is new or a copy, and so may lack an order that its server once recorded.
    pub fn open_gap(&mut self) {
        self.since_gap = Some(BTreeMap::new());
        self.since_notes.clear();
    }

    /// Whether that is still so.
    pub fn has_gap(&self) -> bool {
        self.since_gap.is_some()
    }

    /// Whether it has a gap, and knows of no epoch of this group that is later.
    pub fn has_gap_for(&self, group: &Name) -> bool {
        self.since_gap.as_ref().is_some_and(|it| !it.contains_key(group))
    }

    /// Forgets the epochs that it knows to be later than its gap, since another group is taking this name.
    pub fn reopen_gap_for(&mut self, group: &Name) -> bool {
        self.since_gap.as_mut().is_some_and(|it| it.remove(group).is_some())
    }

    /// All that these servers of a fleet have recorded. That includes whatever any other has forgotten, if
    /// they are four fifths of the fleet with no gap, or the whole of it. If not, it has a gap with these passes.
    pub fn pool<'a>(
        records: impl Iterator<Item = &'a Fences> + Clone,
        fleet_size: usize,
        sightings: &[Sighting],
    ) -> Fences {
        let whole = records.clone().filter(|it| !it.has_gap()).count();
        let has_gap = 5 * whole < 4 * fleet_size && records.clone().count() < fleet_size;
        let passes = sightings.iter().map(|it| (it.group.clone(), vec![it.epoch]));
        let mut pool = Fences { since_gap: has_gap.then(|| passes.collect()), ..Fences::default() };
        records.for_each(|it| pool.hear_of(&it.entries));
        pool
    }

    /// Whether this pool would close its gap, or give it a new pass.
    pub fn gains_by(&self, pool: &Fences) -> bool {
        let Some(own) = &self.since_gap else { return false };
        let is_new = |(group, passes): (&Name, &Vec<u64>)| {
            own.get(group).is_none_or(|own| passes.iter().any(|it| !own.contains(it)))
        };
        pool.since_gap.as_ref().is_none_or(|it| it.iter().any(is_new))
    }

    /// Takes in a [pool](Fences::pool) of records and sightings that are all later than the gap.
    pub fn catch_up(&mut self, pool: &Fences) {
        self.hear_of(&pool.entries);
        match self.since_gap.as_mut().zip(pool.since_gap.as_ref()) {
            None => self.since_gap = None,
            Some((own, seen)) => {
                for (group, passes) in seen {
                    let own = own.entry(group.clone()).or_default();
                    passes.iter().for_each(|it| keep_pass(own, *it));
                }
            }
        }
    }

    fn hear_of(&mut self, entries: &[Entry]) {
        for new in entries {
            let is_same =
                |it: &&mut Entry| it.fence.mark == new.fence.mark && it.is_like(&new.fence);
            match self.entries.iter_mut().find(is_same) {
                Some(own) => {
                    own.fence.silent.extend(new.fence.silent.iter().cloned());
                    own.returned.extend(new.returned.iter().cloned());
                    new.passes.iter().for_each(|it| keep_pass(&mut own.passes, *it));
                }
                None => self.entries.push(Entry { given_at_ms: None, ..new.clone() }),
            }
        }
    }
}

/// What it learns.
impl Fences {
    /// Records an order that this server has answered. `given_at_ms` is its wall clock, unless a peer passed the order on.
    pub fn add(&mut self, mut fence: Fence, given_at_ms: Option<u64>, are_rivals: &AreRivals) {
        if self
            .entries
            .iter()
            .any(|it| it.fence.mark == fence.mark && it.fence.group == fence.group)
        {
            return;
        }
        self.give_pass(&fence.group, &fence.configuration, fence.mark, are_rivals);
        let chosen = fence.configuration.roster.iter().filter(|it| !fence.silent.contains(*it));
        let (chosen, named) = (chosen.cloned().collect(), fence.silent.clone());
        // A server that has been deleted from the fleet is named by no later order.
        let (group, its) = (wire::digest([&*fence.group]), fence.configuration.clone());
        for earlier in self.entries.iter().filter(|it| it.fence.concerns(group, &its, are_rivals)) {
            let silent = earlier.fence.silent.iter().filter(|it| earlier.awaits(group, it));
            fence.silent.extend(silent.cloned());
        }
        if !fence.silent.is_empty() {
            self.make_room_for(&fence);
            let (passes, returned) = Default::default();
            self.entries.push(Entry { fence, chosen, passes, returned, given_at_ms, named });
        }
    }

    /// Merges the oldest orders. They get a mark of their own, since the epoch of one does not pass the other.
    fn make_room_for(&mut self, fence: &Fence) {
        let alike = (0..self.entries.len()).filter(|it| self.entries[*it].is_like(fence));
        let alike = Vec::from_iter(alike);
        if alike.len() >= MOST_ORDERS {
            let oldest = self.entries.remove(alike[0]);
            let next = &mut self.entries[alike[1] - 1];
            next.passes.push(next.fence.mark);
            next.passes.retain(|it| oldest.passes.contains(it));
            next.fence.silent.extend(oldest.fence.silent);
            next.fence.mark ^= oldest.fence.mark.rotate_left(32);
            self.make_room_for(fence);
        }
    }

    /// Takes note of a sighting that was asked for after this record last changed.
    pub fn see(&mut self, it: &Sighting, are_rivals: &AreRivals) {
        self.give_pass(&it.group, &it.configuration, it.epoch, are_rivals);
    }

    /// Takes note of a managed fleet's creation of a group, which is an order that no server answers. `precedes` says whether a
    /// version of the record is from before it, since this server may hear of it only after a later order.
    pub fn hear_of_creation(
        &mut self,
        (group, its): (&Name, &Configuration),
        mark: u64,
        precedes: impl Fn(&str) -> bool,
        are_rivals: &AreRivals,
    ) {
        let key = wire::digest([&**group]);
        for Entry { fence, passes, .. } in &mut self.entries {
            if fence.based_on.as_deref().is_some_and(&precedes)
                && fence.concerns(key, its, are_rivals)
            {
                keep_pass(passes, mark);
            }
        }
    }

    fn give_pass(&mut self, group: &Name, its: &Configuration, epoch: u64, are_rivals: &AreRivals) {
        let key = wire::digest([&**group]);
        let fences = self.entries.iter_mut().filter(|it| it.fence.concerns(key, its, are_rivals));
        let gap = self.since_gap.as_mut().map(|it| it.entry(group.clone()).or_default());
        fences.map(|it| &mut it.passes).chain(gap).for_each(|it| keep_pass(it, epoch));
    }

    /// Takes note of a sighting that was asked for after this server had that standing in a rival.
    pub fn see_successor(&mut self, it: &Sighting, rival: &Name, own: &Standing) {
        let Some(remains) = own.remains() else { return };
        let known = self.since_notes.remove(rival).filter(|it| it.0 == remains);
        let mut passes = known.map_or(Vec::new(), |it| it.1);
        keep_pass(&mut passes, it.epoch);
        self.since_notes.insert(rival.clone(), (remains, passes));
    }

    /// Takes note of a group's view, and forgets those of groups that no longer `exist`. Returns whether it is news.
    pub fn know_view(
        &mut self,
        group: Name,
        view: KnownView,
        exists: impl Fn(&Name) -> bool,
    ) -> bool {
        let is_news = exists(&group)
            && self.views.get(&group).is_none_or(|it| *it != view && !it.supersedes(&view));
        if is_news {
            self.views.retain(|it, _| exists(it));
            self.views.insert(group, view);
        }
        is_news
    }

    /// Takes note of a silent server whose files have a pass.
    pub fn welcome(&mut self, group: &Name, its: &Standing) {
        // It may only have heard of that view.
        if its.state_as_of().map(|it| it.epoch) != its.place.view.as_ref().map(|it| it.id.epoch) {
            return;
        }
        for entry in &mut self.entries {
            if entry.fence.silent.contains(&its.server) && entry.is_passed_by(its) {
                entry.returned.insert((wire::digest([&**group]), its.server.clone()));
            }
        }
    }
}

/// What it tells.
impl Fences {
    /// The servers of this roster that an order passed over, and whether each has yet to be seen back.
    pub fn passed_over_on(
        &self,
        group: &Name,
        its: &Configuration,
        are_rivals: &AreRivals,
    ) -> BTreeMap<Name, bool> {
        let (group, mut servers) = (wire::digest([&**group]), BTreeMap::new());
        // The application's test may be slow, so it comes last.
        let names_any =
            |it: &&Entry| its.roster.iter().any(|server| it.fence.silent.contains(server));
        let entries = self.entries.iter().filter(names_any);
        for entry in entries.filter(|it| it.fence.concerns(group, its, are_rivals)) {
            for server in its.roster.iter().filter(|it| entry.fence.silent.contains(*it)) {
                *servers.entry(server.clone()).or_default() |= entry.awaits(group, server);
            }
        }
        servers
    }

    /// The latest fences, each with only those of its silent servers that have not been seen back in its group.
    pub fn outstanding(&self) -> Vec<Fence> {
        let is_followed = |entry: &Entry| {
            self.entries.iter().any(|it| {
                it.is_like(&entry.fence)
                    && entry.passes.contains(&it.fence.mark)
                    && !it.passes.contains(&entry.fence.mark)
            })
        };
        let narrowed = self.entries.iter().filter(|it| !is_followed(it)).map(|entry| {
            let (mut fence, group) = (entry.fence.clone(), wire::digest([&*entry.fence.group]));
            fence.silent.retain(|it| entry.awaits(group, it));
            fence
        });
        narrowed.filter(|it| !it.silent.is_empty()).collect()
    }

    /// Adds to the answer for a server that would resume this group.
    pub(crate) fn complete(
        &self,
        answer: Rivals,
        server: &Name,
        (group, its): (GroupKey, &Configuration),
        are_rivals: &AreRivals,
    ) -> Rivals {
        let orders = Some(self.orders_against(server, (group, its), are_rivals));
        let since_gap = self.since_gap.as_ref().map(|since| {
            let own = since.iter().find(|(name, _)| wire::digest([&***name]) == group);
            own.map_or(Vec::new(), |(_, passes)| passes.clone())
        });
        let view = self.views.iter().find(|(name, _)| wire::digest([&***name]) == group);
        Rivals { orders, since_gap, known_view: view.map(|it| it.1.clone()), ..answer }
    }

    fn orders_against(
        &self,
        server: &Name,
        group: (GroupKey, &Configuration),
        are_rivals: &AreRivals,
    ) -> Vec<RecordedOrder> {
        let told = |Entry { fence, chosen, passes, .. }: &Entry| {
            let chosen = chosen.iter().cloned().collect();
            RecordedOrder { mark: fence.mark, passes: passes.clone(), chosen, is_revoked: false }
        };
        self.against(server, group, are_rivals).map(told).collect()
    }

    /// An order holds against the whole roster. One that answered it may have an old disk, and would vouch for the gone.
    fn against<'a>(
        &'a self,
        server: &'a Name,
        (group, its): (GroupKey, &'a Configuration),
        are_rivals: &'a AreRivals,
    ) -> impl Iterator<Item = &'a Entry> {
        self.entries.iter().filter(move |entry| {
            its.roster.iter().chain([server]).any(|it| entry.fence.silent.contains(it))
                && entry.fence.concerns(group, its, are_rivals)
        })
    }

    /// The epochs that are later than all that this server has of the rivals in which it has these standings.
    pub(crate) fn passes_for_notes(&self, rivals: &[Standing]) -> Vec<u64> {
        let of_each = rivals.iter().map(|own| {
            let known = self.since_notes.values().find(|it| Some(it.0) == own.remains());
            known.map_or(Vec::new(), |it| it.1.clone())
        });
        let shared =
            |all: Vec<u64>, its: Vec<u64>| all.into_iter().filter(|it| its.contains(it)).collect();
        of_each.reduce(shared).unwrap_or_default()
    }
}

impl Standing {
    /// Whether it is in a primary, and its application has entered a view since it started.
    pub fn is_running(&self) -> bool {
        self.place.primary && self.has_state_in_memory()
    }

    /// The epoch of its view, and the epochs and orders that are known to be behind that.
    pub(crate) fn lineage(&self) -> impl Iterator<Item = u64> {
        let own = self.place.view.iter().flat_map(|it| it.marks().chain([it.id.epoch.nonce]));
        own.chain(self.earlier_epochs().iter().map(|it| it.nonce))
    }

    fn remains(&self) -> Option<Remains> {
        let has_stopped = !self.has_state_in_memory() && !self.is_at(Stage::Resumed);
        Some((self.note.legible().filter(|_| has_stopped)?.as_of.epoch, self.state_as_of()))
    }
}

fn keep_pass(passes: &mut Vec<u64>, epoch: u64) {
    passes.retain(|it| *it != epoch);
    passes.push(epoch);
    passes.drain(..passes.len().saturating_sub(MOST_PASSES));
}
