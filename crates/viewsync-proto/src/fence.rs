//! What keeps the servers that an order passed over from going on by themselves when they are switched on again.
//!
//! Every server that answers an `init` or a `force` first syncs a [`Fence`]. The order's epoch carries the
//! fence's mark in its views, and so do later epochs. A server that would go on from its files alone needs
//! the consent of a [`Quorum`], and gets none from a server with a fence that its view lacks the mark of.
//! No clock is compared, and silence is never consent. A server whose record is new or a copy has a *gap*, and counts
//! towards no quorum until it has caught up from the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::configuration::Configuration;
use crate::format::Format;
use crate::name::Name;
use crate::rivals::AreRivals;
use crate::wire::{self, GroupKey, Rivals, Standing};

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
}

impl Fence {
    fn concerns(&self, group: GroupKey, its: &Configuration, are_rivals: &AreRivals) -> bool {
        wire::digest([&*self.group]) == group || are_rivals(its, &self.configuration)
    }
}

/// How many earlier orders a record tells apart.
const MOST_MARKS: usize = 8;

/// A fence, and what its keeper has learnt of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    fence: Fence,
    /// The marks of the fences that it has taken over from.
    follows: Vec<u64>,
    returns: BTreeSet<Return>,
}

/// A silent server has since been a member of a running group.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Return {
    group: GroupKey,
    server: Name,
    /// If that view lacked the fence's mark, the order had failed, or a later one had undone it.
    has_mark: bool,
}

impl Entry {
    fn has_returned(&self, group: GroupKey, server: &Name, has_mark: bool) -> bool {
        self.returns.contains(&Return { group, server: server.clone(), has_mark })
    }

    fn holds_against(&self, group: GroupKey, server: &Name) -> bool {
        self.fence.silent.contains(server) && !self.has_returned(group, server, false)
    }

    fn awaits(&self, group: GroupKey, server: &Name) -> bool {
        self.holds_against(group, server) && !self.has_returned(group, server, true)
    }
}

/// One server's record of orders.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fences {
    entries: Vec<Entry>,
    /// If it may have forgotten some: the marks of those that it has recorded since, by group.
    since_gap: Option<BTreeMap<Name, Vec<u64>>>,
}

impl Fences {
    /// Says that this record is new or a copy, and so may lack an order that its server once recorded.
    pub fn open_gap(&mut self) {
        self.since_gap = Some(BTreeMap::new());
    }

    /// Whether that is still so.
    pub fn has_gap(&self) -> bool {
        self.since_gap.is_some()
    }

    /// All that these servers of a fleet have recorded, if that must include whatever any other has forgotten.
    /// It takes four fifths of the fleet with no gap, or else the whole of it.
    pub fn pool<'a>(
        records: impl Iterator<Item = &'a Fences> + Clone,
        fleet_size: usize,
    ) -> Option<Fences> {
        let whole = records.clone().filter(|it| !it.has_gap()).count();
        (5 * whole >= 4 * fleet_size || records.clone().count() >= fleet_size).then(|| {
            let mut pool = Fences::default();
            records.for_each(|it| pool.close_gap(it));
            pool
        })
    }

    /// Takes in a [pool](Fences::pool) of records that were all read since the gap.
    pub fn close_gap(&mut self, pool: &Fences) {
        for new in &pool.entries {
            match self
                .entries
                .iter_mut()
                .find(|it| (&it.fence.group, it.fence.mark) == (&new.fence.group, new.fence.mark))
            {
                Some(own) => {
                    own.fence.silent.extend(new.fence.silent.iter().cloned());
                    own.returns.extend(new.returns.iter().cloned());
                    new.follows.iter().for_each(|it| keep_mark(&mut own.follows, *it));
                }
                None => self.entries.push(new.clone()),
            }
        }
        self.since_gap = None;
    }

    /// Adds a fence, which takes over from earlier ones. Returns whether the record has changed.
    pub fn add(&mut self, mut fence: Fence, are_rivals: &AreRivals) -> bool {
        if let Some(since) = &mut self.since_gap {
            keep_mark(since.entry(fence.group.clone()).or_default(), fence.mark);
        }
        let (group, mut follows) = (wire::digest([&*fence.group]), Vec::new());
        for earlier in self.concerning(group, &fence.configuration, are_rivals) {
            let silent = earlier.fence.silent.iter().filter(|it| earlier.holds_against(group, it));
            fence.silent.extend(silent.cloned());
            let marks = earlier.follows.iter().chain([&earlier.fence.mark]);
            marks.filter(|it| **it != fence.mark).for_each(|it| keep_mark(&mut follows, *it));
        }
        if fence.silent.is_empty() {
            return self.has_gap();
        }
        // Under other settings, the group may have had other rivals.
        let is_alike =
            |it: &Fence| it.group == fence.group && it.configuration.app == fence.configuration.app;
        self.entries.retain(|it| !is_alike(&it.fence));
        self.entries.push(Entry { fence, follows, returns: BTreeSet::new() });
        true
    }

    /// The servers of this roster that some fence holds against. They are worth a [welcome](Fences::welcome).
    pub fn fenced_on(
        &self,
        group: &Name,
        its: &Configuration,
        are_rivals: &AreRivals,
    ) -> Vec<Name> {
        let group = wire::digest([&**group]);
        let is_fenced = |it: &&Name| self.against(it, (group, its), are_rivals).next().is_some();
        its.roster.iter().filter(is_fenced).cloned().collect()
    }

    /// Takes note of a standing that was asked for after this record last changed. If it shows the group running,
    /// its server's files are newer than any order here. Returns whether the record has changed.
    pub fn welcome(&mut self, group: &Name, its: &Standing, are_rivals: &AreRivals) -> bool {
        let Some(view) = its.place.view.as_ref().filter(|_| its.is_running()) else { return false };
        let (group, server, mut is_news) = (wire::digest([&**group]), &its.server, false);
        for Entry { fence, returns, .. } in &mut self.entries {
            if fence.silent.contains(server)
                && fence.concerns(group, &view.configuration, are_rivals)
            {
                let has_mark = view.marks().any(|it| it == fence.mark);
                is_news |= returns.insert(Return { group, server: server.clone(), has_mark });
            }
        }
        is_news
    }

    /// The fences, each with only those of its silent servers that have not been seen back in its group.
    pub fn outstanding(&self) -> Vec<Fence> {
        let narrowed = self.entries.iter().map(|entry| {
            let (mut fence, group) = (entry.fence.clone(), wire::digest([&*entry.fence.group]));
            fence.silent.retain(|it| entry.awaits(group, it));
            fence
        });
        narrowed.filter(|it| !it.silent.is_empty()).collect()
    }

    /// Adds to the answer for a server that would resume this group, and speaks this format.
    pub(crate) fn complete(
        &self,
        mut answer: Rivals,
        (server, format): (&Name, Format),
        (group, its): (GroupKey, &Configuration),
        are_rivals: &AreRivals,
    ) -> Rivals {
        let against = Vec::from_iter(self.against(server, (group, its), are_rivals));
        // Release 0.2.0 knows of no fences, but does stop for a rival.
        answer.is_noted |=
            format < Format::SECOND && against.iter().any(|it| it.awaits(group, server));
        let since_gap = self.since_gap.as_ref().map(|since| {
            let own = since.iter().find(|(name, _)| wire::digest([&***name]) == group);
            own.map_or(Vec::new(), |(_, marks)| marks.clone())
        });
        let of_fellows =
            its.roster.iter().flat_map(|it| self.against(it, (group, its), are_rivals));
        let of_fellows = of_fellows.filter(|it| !it.fence.silent.contains(server));
        Rivals {
            fences: marks_of(against),
            fences_of_fellows: marks_of(of_fellows),
            since_gap,
            ..answer
        }
    }

    /// Reads another server's answer in the light of this record.
    pub(crate) fn interpret(&self, answer: &mut Rivals) {
        // This server answered those orders. If it has forgotten one, its disk is older than that, and it
        // must not resume and then vouch for the gone.
        let is_known = |mark: &u64| {
            self.entries.iter().any(|it| it.fence.mark == *mark || it.follows.contains(mark))
        };
        let forgotten = answer.fences_of_fellows.iter().flatten().filter(|it| !is_known(it));
        answer.fences.get_or_insert_default().extend(forgotten);
    }

    /// The latest orders that passed over this server, and started this group or a rival.
    fn against<'a>(
        &'a self,
        server: &'a Name,
        (group, its): (GroupKey, &'a Configuration),
        are_rivals: &'a AreRivals,
    ) -> impl Iterator<Item = &'a Entry> {
        let named = self.entries.iter().filter(move |it| it.fence.silent.contains(server));
        let all = named.filter(move |it| it.fence.concerns(group, its, are_rivals));
        all.clone().filter(move |it| {
            it.holds_against(group, server)
                && all.clone().all(|later| !later.follows.contains(&it.fence.mark))
        })
    }

    fn concerning(
        &self,
        group: GroupKey,
        its: &Configuration,
        are_rivals: &AreRivals,
    ) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(move |it| it.fence.concerns(group, its, are_rivals))
    }
}

impl Standing {
    /// Whether it is in a primary, and its application has entered a view since it started.
    pub fn is_running(&self) -> bool {
        self.place.primary && self.has_state_in_memory()
    }
}

fn marks_of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Option<Vec<u64>> {
    let marks = BTreeSet::from_iter(entries.into_iter().map(|it| it.fence.mark));
    (!marks.is_empty()).then(|| marks.into_iter().collect())
}

fn keep_mark(marks: &mut Vec<u64>, mark: u64) {
    marks.retain(|it| *it != mark);
    marks.push(mark);
    marks.drain(..marks.len().saturating_sub(MOST_MARKS));
}

/// Whose consent a durable group needs, if none of its members stayed up.
///
/// Each group ranks the fleet in a fixed order of its own. A quorum is four fifths of the first fifteen servers,
/// or of any longer prefix. So a member of a large fleet mostly asks few, and no fifth of the fleet can hold it up.
pub struct Quorum(Vec<Name>);

impl Quorum {
    /// If an order is fenced, one of so many of the first servers has recorded it.
    pub const SHORTEST_PREFIX: usize = 15;

    /// The quorum of this group in a fleet of these servers, which include its own.
    pub fn new<'a>(group: &Name, fleet: impl IntoIterator<Item = &'a Name>) -> Quorum {
        let mut ranked = Vec::from_iter(fleet.into_iter().cloned());
        ranked.sort_by_cached_key(|server| shuffled_rank(group, server));
        Quorum(ranked)
    }

    /// So many of the first servers in its order.
    pub fn prefix(&self, length: usize) -> impl Iterator<Item = &Name> {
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
        let marks = |it| {
            Vec::from_iter(fences.against(&name(it), old, &are_rivals).map(|it| it.fence.mark))
        };
        assert_eq!([marks("a"), marks("b")], [vec![3], vec![]]);
    }

    #[test]
    fn a_fence_still_guards_its_keys_once_the_groups_name_has_gone_to_others() {
        let are_rivals: AreRivals = Arc::new(|one, other| one.app == other.app);
        let with = |keys: &'static str| Configuration {
            app: keys.into(),
            ..Configuration::clone(&configuration("de"))
        };
        let mut fences = Fences::default();
        for (mark, keys) in [(1, "seat"), (2, "hold")] {
            let (configuration, silent) = (with(keys).into(), [name("a")].into());
            fences.add(Fence { group: name("g"), configuration, mark, silent }, &are_rivals);
        }
        let rival = (wire::digest(["h"]), &with("seat"));
        assert_eq!(fences.against(&name("a"), rival, &are_rivals).count(), 1);
    }

    #[test]
    fn a_gap_is_closed_only_by_four_fifths_that_have_none_or_by_the_whole_fleet() {
        let (whole, mut new) = <(Fences, Fences)>::default();
        new.open_gap();
        let suffice = |without, with| {
            let records = [vec![&whole; without], vec![&new; with]].concat();
            Fences::pool(records.into_iter(), 10).is_some()
        };
        assert_eq!([suffice(8, 1), suffice(7, 2), suffice(0, 10)], [true, false, true]);
    }
}
