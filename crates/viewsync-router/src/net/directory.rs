//! Which group holds a key. A mistake here is harmless, since an owner checks each key against its own state.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use viewsync_engine::{SlottedKey, slot};
use viewsync_proto::{Name, ScopeIndex};
use viewsync_replica::{Claim, Piece, Serial, Share};

use super::group::Group;
use super::pieces::PieceMap;
use super::slots::SlotMap;
use crate::FiledGroup;
use crate::limits::UNFILED_NAMES;

/// Stands for one group for as long as the process runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupId(usize);

#[derive(Clone, Copy)]
pub struct Place {
    pub group: GroupId,
    /// The group has been seen with this share, and the fleet file agrees.
    pub is_certain: bool,
    /// Where shares overlap, the lowest has the key.
    rank: u8,
}

/// A piece of this group's or, with `None`, its whole share.
pub type Scanned = (GroupId, Option<Arc<Piece>>);

/// Every group that this process has heard of.
#[derive(Default)]
pub struct Directory {
    groups: Vec<Group>,
    by_name: BTreeMap<Name, GroupId>,
    /// Movable groups have pieces, and the others have their shares.
    pieces: PieceMap,
    /// The movable groups of the record. They have only what they claim, even if nobody claims their shares.
    recorded: BTreeSet<GroupId>,
    by_prefix: BTreeMap<Vec<u8>, Vec<(Arc<Piece>, Place)>>,
    /// For each share that a group has begun with, where its keys are now. They are in the order of those groups' names.
    shares: Vec<Vec<Scanned>>,
    prefix_lengths: Vec<usize>,
    slots: SlotMap,
    holders: Vec<GroupId>,
    unfiled: Vec<GroupId>,
    revision: u64,
    moves: u64,
    has_file: bool,
}

impl Directory {
    pub fn add(&mut self, name: &Name) -> GroupId {
        self.named(name.as_bytes()).unwrap_or_else(|| {
            let id = GroupId(self.groups.len());
            self.groups.push(Group::new(name.clone()));
            self.by_name.insert(name.clone(), id);
            id
        })
    }

    /// The same, for a group that another server has spoken of.
    pub fn add_if_room(&mut self, name: &Name) -> Option<GroupId> {
        self.named(name.as_bytes()).or_else(|| {
            let unfiled = self.groups.iter().filter(|it| it.filed.is_none()).count();
            (unfiled < UNFILED_NAMES).then(|| self.add(name))
        })
    }

    pub fn named(&self, name: &[u8]) -> Option<GroupId> {
        self.by_name.get(str::from_utf8(name).ok()?).copied()
    }

    /// In the order of their names.
    pub fn all(&self) -> impl Iterator<Item = &Group> {
        self.by_name.values().map(|id| &self[*id])
    }

    /// The groups that may hold keys, in the order of their names.
    pub fn holders(&self) -> &[GroupId] {
        &self.holders
    }

    pub fn slots(&self) -> &SlotMap {
        &self.slots
    }

    /// The groups that the file lacks, and that are not known to have been removed.
    pub fn unfiled(&self) -> &[GroupId] {
        &self.unfiled
    }

    /// Rises whenever a key or a channel may have come to belong to another group.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Rises whenever a piece has changed groups, or a group has been removed.
    pub fn moves(&self) -> u64 {
        self.moves
    }

    /// This group no longer runs.
    pub fn forget(&mut self, id: GroupId) {
        self[id].agreed = None;
        self[id].heard_on.clear();
        self.moves += u64::from(!self[id].may_hold_keys());
        self.sort_keys();
    }

    /// This group may have been started on these servers.
    pub fn hear_of(&mut self, id: GroupId, roster: Vec<Name>) {
        if !self[id].may_hold_keys() {
            self[id].heard_on = roster;
            self.sort_keys();
        }
    }

    /// Returns the groups that have got other pieces than they were known to have.
    pub fn hear_of_pieces(&mut self, claims: &[Claim]) -> Vec<GroupId> {
        let mut changed = Vec::new();
        for Claim { group, serial, pieces } in claims {
            let id = self.add_if_room(group);
            changed.extend(id.filter(|id| self.pieces.hear(*id, *serial, pieces)));
        }
        if !changed.is_empty() {
            self.moves += 1;
            self.sort_keys();
        }
        changed
    }

    /// These are all the movable groups in this version of the record.
    pub fn forget_other_pieces(&mut self, version: Serial, claims: &[Claim]) {
        let kept =
            BTreeSet::from_iter(claims.iter().flat_map(|it| self.named(it.group.as_bytes())));
        let has_dropped = self.pieces.keep_only(version, claims.iter().flat_map(|it| &it.pieces));
        if self.pieces.forget_all_but(version, |id| kept.contains(&id))
            || has_dropped
            || kept != self.recorded
        {
            self.recorded = kept;
            self.moves += 1;
            self.sort_keys();
        }
    }

    /// All that it has heard, for a router that has asked this group.
    pub fn claims(&self, asked: GroupId) -> Vec<Claim> {
        let own = |serial| Claim { group: self[asked].name.clone(), serial, pieces: Vec::new() };
        self.claims_to_pieces().chain(self.gained(asked).map(own)).collect()
    }

    pub fn claims_to_pieces(&self) -> impl Iterator<Item = Claim> {
        self.pieces.all().map(|it| Claim {
            group: self[it.group].name.clone(),
            serial: it.serial,
            pieces: vec![(*it.piece).clone()],
        })
    }

    pub fn version_of_record(&self) -> Serial {
        self.pieces.version_of_record()
    }

    /// The last move or assignment by which this group is known to have gained pieces.
    pub fn gained(&self, id: GroupId) -> Option<Serial> {
        self.pieces.gained(id)
    }

    pub fn is_movable(&self, id: GroupId) -> bool {
        self[id].is_movable() || self.gained(id).is_some()
    }

    /// In the order of `SCAN`, which neither a move nor a cut changes.
    pub fn shares(&self) -> &[Vec<Scanned>] {
        &self.shares
    }

    /// Where a script with no key runs.
    pub fn first_piece(&self) -> Option<&Scanned> {
        self.shares.first()?.first()
    }

    /// The parts of a piece, each with the group that has it now.
    pub fn parts_of(&self, whole: &Piece) -> Vec<(GroupId, Piece)> {
        let pieces = self.shares.iter().flatten().filter_map(|(id, it)| Some((*id, it.as_ref()?)));
        let parts = pieces.filter(|(_, it)| it.origin == whole.origin).map(|(id, it)| {
            let (one, other) = (&it.slots, &whole.slots);
            (id, whole.in_slots(one.start.max(other.start)..one.end.min(other.end)))
        });
        parts.filter(|(_, it)| !it.slots.is_empty()).collect()
    }

    pub fn place(&self, key: &[u8]) -> Option<Place> {
        let (alike, mut key) = (self.with_prefix_of(key).flatten(), SlottedKey::new(key));
        alike.filter(|(piece, _)| key.is_in(piece)).map(|it| it.1).min_by_key(|it| it.rank)
    }

    /// A channel goes where a key of its name would, or else by its slot among all groups.
    pub fn home_of_channel(&self, channel: &[u8]) -> Option<GroupId> {
        let by_slot = || self.holders.get(usize::from(slot(channel)) % self.holders.len().max(1));
        self.place(channel).map(|it| it.group).or_else(|| by_slot().copied())
    }

    /// The error for a key that has no place.
    pub fn homeless(&self, key: &[u8]) -> &'static str {
        match self.with_prefix_of(key).next() {
            Some(_) => {
                "CLUSTERDOWN this key's group is not in the fleet file, and cannot be found. If it has \
                 been removed, add a group with its prefix"
            }
            None => "ERR no group has a prefix that this key starts with",
        }
    }

    fn with_prefix_of(&self, key: &[u8]) -> impl Iterator<Item = &Vec<(Arc<Piece>, Place)>> {
        self.prefix_lengths.iter().filter_map(|&length| match length {
            0 => self.by_prefix.values().next(),
            _ => self.by_prefix.get(key.get(..length)?),
        })
    }

    pub fn file(&mut self, filed: BTreeMap<Name, FiledGroup>) {
        self.has_file = true;
        for group in &mut self.groups {
            if let Some(old) = group.filed.take().filter(|_| group.agreed.is_none()) {
                group.heard_on = old.roster;
            }
        }
        for (name, group) in filed {
            let id = self.add(&name);
            (self[id].filed, self[id].heard_on) = (Some(group), Vec::new());
        }
        self.sort_keys();
    }

    /// The others that have some of its keys, by what they were last seen with or else by the file. None is movable.
    pub fn overlapping(&self, id: GroupId) -> Vec<GroupId> {
        let Some(share) = self[id].agreed_share().filter(|_| !self.is_movable(id)) else {
            return Vec::new();
        };
        let overlaps = |other: &GroupId| {
            let filed = self[*other].filed.as_ref().map(|it| &it.settings.share);
            let theirs = self[*other].agreed_share().or(filed);
            *other != id && theirs.is_some_and(|it| it.overlaps(share)) && !self.is_movable(*other)
        };
        (0..self.groups.len()).map(GroupId).filter(overlaps).collect()
    }

    /// This group has just been found running. Shares do not overlap, so another that was once seen with
    /// some of its keys has been removed since. One answer does not overrule the file, though.
    pub fn supersede(&mut self, found: GroupId) {
        let share = self[found].agreed_share();
        let Some(share) = share.cloned() else { return };
        for id in (0..self.groups.len()).map(GroupId).filter(|id| *id != found) {
            let is_stale = |old: &Share| old.overlaps(&share) && !self.is_as_filed(id, old);
            if self[id].is_outside() && self[id].agreed_share().is_some_and(is_stale) {
                self.forget(id);
            }
        }
    }

    /// Call it when a group's share has been learnt. Nearly always the file was right, which is quick to note.
    pub fn note_share(&mut self, id: GroupId) {
        self[id].heard_on.clear();
        // The notes of a start come before its file, which sorts them all at once.
        if !self.has_file {
            return;
        }
        let Some((share, place)) = self.claim_of(id) else { return self.sort_keys() };
        let piece = share.piece(&self[id].name);
        let mut alike = self.by_prefix.get_mut(share.prefix.as_bytes()).into_iter().flatten();
        match alike.find(|(old, its)| its.group == id && **old == piece) {
            Some((_, old)) if self.holders.contains(&id) => *old = place,
            _ => self.sort_keys(),
        }
    }

    fn sort_keys(&mut self) {
        let claims = Vec::from_iter(self.by_name.values().filter_map(|id| self.claim_of(*id)));
        let scopes = ScopeIndex::from_iter(claims.iter().map(|it| it.0.scope()).zip(0..));
        let is_overruled = |(share, place): &&(Share, Place)| {
            let mut near = scopes.near(&share.scope()).into_iter().map(|&it: &usize| &claims[it]);
            // The file's share is only a guess, so an overlap does not show that its group holds nothing.
            self[place.group].agreed_share().is_some()
                && near.any(|(other, its)| its.rank < place.rank && other.overlaps(share))
        };
        let overruled = Vec::from_iter(claims.iter().filter(is_overruled).map(|it| it.1.group));
        self.holders =
            self.by_name.values().copied().filter(|id| self[*id].may_hold_keys()).collect();
        self.unfiled =
            self.holders.iter().copied().filter(|id| self[*id].filed.is_none()).collect();
        self.holders.retain(|id| !overruled.contains(id));
        self.revision += 1;
        self.by_prefix.clear();
        let mut placed =
            Vec::from_iter(self.pieces.all().map(|it| {
                (it.piece.clone(), Place { group: it.group, is_certain: true, rank: 0 })
            }));
        let mut shares = BTreeMap::<&str, Vec<Scanned>>::new();
        for (share, place) in claims.into_iter().filter(|it| !self.recorded.contains(&it.1.group)) {
            let name = &self[place.group].name;
            let claimed = self.pieces.of_origin(name).iter().map(|it| &*it.piece);
            let left = share.first_piece(name).map(|it| it.without(claimed)).unwrap_or_default();
            placed.extend(left.into_iter().map(|it| (Arc::new(it), place)));
        }
        let is_whole =
            |id| !self.is_movable(id) && self.pieces.of_origin(&self[id].name).is_empty();
        for &id in self.holders.iter().filter(|id| is_whole(**id)) {
            shares.insert(&self[id].name, vec![(id, None)]);
        }
        for (piece, place) in placed.iter().filter(|it| !is_whole(it.1.group)) {
            shares.entry(&piece.origin).or_default().push((place.group, Some(piece.clone())));
        }
        shares
            .values_mut()
            .for_each(|it| it.sort_by_key(|it| it.1.as_ref().map(|it| it.slots.start)));
        self.shares = shares.into_values().collect();
        for (piece, place) in placed {
            let alike = self.by_prefix.entry(piece.prefix.clone().into());
            alike.or_insert_with(|| Vec::with_capacity(1)).push((piece, place));
        }
        self.slots = SlotMap::new(self.by_prefix.values().map(|alike| {
            alike.iter().map(|(piece, place)| (piece.slots.start, place.group)).collect()
        }));
        self.prefix_lengths = self.by_prefix.keys().map(Vec::len).collect();
        self.prefix_lengths.sort_unstable();
        self.prefix_lengths.dedup();
    }

    /// What a group was seen to hold counts for more than the file, which may be wrong. A group that
    /// the file leaves out may have been removed, so it yields to one that is in the file and running.
    fn claim_of(&self, group: GroupId) -> Option<(Share, Place)> {
        let (share, rank) = match self[group].agreed_share() {
            Some(share) => (share, u8::from(!self.is_as_filed(group, share))),
            None => (&self[group].filed.as_ref()?.settings.share, 2),
        };
        Some((share.clone(), Place { group, is_certain: rank == 0, rank }))
    }

    /// Whether the file has this group with this prefix, and gives none of these keys to another.
    fn is_as_filed(&self, id: GroupId, share: &Share) -> bool {
        let others = self.groups.iter().filter(|it| it.name != self[id].name);
        let mut others = others.filter_map(|it| it.filed.as_ref());
        self[id].filed.as_ref().map(|it| &it.settings.share).is_some_and(|filed| {
            filed == share
                || filed.prefix == share.prefix
                    && !others.any(|it| it.settings.share.overlaps(share))
        })
    }
}

impl Index<GroupId> for Directory {
    type Output = Group;

    fn index(&self, id: GroupId) -> &Group {
        &self.groups[id.0]
    }
}

impl IndexMut<GroupId> for Directory {
    fn index_mut(&mut self, id: GroupId) -> &mut Group {
        &mut self.groups[id.0]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_is_found_in_the_group_that_last_got_it_and_keeps_its_place_in_a_scan() {
        let names = ["a", "b", "c"].map(|it| it.parse::<Name>().unwrap());
        let shares = Share::of_all(&names.iter().map(|it| (it.clone(), String::new())).collect());
        let mut directory = Directory::default();
        let filed = |(name, share): (&Name, &Share)| {
            let mut group = FiledGroup::default();
            (group.settings.share, group.settings.is_movable) = (share.clone(), **name != *"b");
            (name.clone(), group)
        };
        directory.file(shares.iter().map(filed).collect());
        let [a, b, c] = names.each_ref().map(|it| directory.add(it));
        // The key's slot is 3300.
        let seen = |it: &Directory| {
            assert_eq!(it.slots().range_of(3300).map(|it| it.1), it.place(b"b").map(|it| it.group));
            let groups = |share: &Vec<Scanned>| Vec::from_iter(share.iter().map(|it| it.0));
            (it.place(b"b").unwrap().group, Vec::from_iter(it.shares().iter().map(groups)))
        };
        assert_eq!(seen(&directory), (a, vec![vec![a], vec![b], vec![c]]));

        let serial = |count| Serial { count, ..Serial::default() };
        let claim = |group: usize, count, slots| {
            let pieces = vec![shares[&names[0]].piece("a").in_slots(slots)];
            [Claim { group: names[group].clone(), serial: serial(count), pieces }]
        };
        directory.hear_of_pieces(&claim(2, 2, 3000..4000));
        directory.hear_of_pieces(&claim(0, 1, 0..5462));
        assert_eq!(seen(&directory), (c, vec![vec![a, c, a], vec![b], vec![c]]));
        directory.hear_of_pieces(&claim(0, 3, 0..5462));
        assert_eq!(seen(&directory), (a, vec![vec![a], vec![b], vec![c]]));

        // The piece goes to c, which is removed.
        directory.hear_of_pieces(&claim(2, 4, 0..5462));
        let empty = Claim { group: names[0].clone(), serial: serial(0), pieces: Vec::new() };
        directory.forget_other_pieces(serial(5), &[empty]);
        assert!(directory.place(b"b").is_none());
    }

    #[test]
    fn made_up_groups_take_bounded_memory() {
        let mut directory = Directory::default();
        for number in 0..UNFILED_NAMES + 10 {
            directory.add_if_room(&format!("made-up-{number}").parse().unwrap());
        }
        assert_eq!(directory.all().count(), UNFILED_NAMES);
    }
}
