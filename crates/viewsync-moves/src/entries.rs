//! Between the ledger and the record, whose entries must each fit in one message.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use viewsync_directory::{BadBytes, Custody, decode, encode};
use viewsync_proto::{MAX_MESSAGE_BYTES, Name};

use crate::ledger::Ledger;

/// What an entry has room for, besides its versions.
const ROOM_BYTES: usize = MAX_MESSAGE_BYTES - 256;
/// The first byte of a holding that is compressed. No plain one begins so.
const PACKED: u8 = 0xff;
/// Several times what 500 pieces and a plan for them take, each with the longest list of exceptions.
const MOST_UNPACKED_BYTES: usize = 32 << 20;
const COMPRESSION_LEVEL: u8 = 6;

type Changes = BTreeMap<Name, Custody>;

fn unpacked(custody: &Custody) -> Result<Cow<'_, [u8]>, BadBytes> {
    match custody.bytes.split_first() {
        Some((&PACKED, rest)) => decompress_to_vec_with_limit(rest, MOST_UNPACKED_BYTES)
            .map(Cow::Owned)
            .map_err(|it| BadBytes::Damaged(it.to_string())),
        _ => Ok(Cow::Borrowed(&custody.bytes)),
    }
}

/// The first of these steps, as many as one entry should have, and whether that is all.
///
/// Every piece repeats the prefixes that it leaves out, so one step can be megabytes. It is compressed only if it
/// would not fit otherwise, since release 0.4.0 cannot read that.
fn one_entry(steps: Vec<Changes>) -> (Changes, bool) {
    let mut bytes = 0;
    let fitting = steps.iter().take_while(|it| {
        bytes += encode(it).len();
        bytes <= ROOM_BYTES / 2
    });
    let count = fitting.count().max(1);
    let is_all = count >= steps.len();
    let mut changes = Changes::from_iter(steps.into_iter().take(count).flatten());
    if encode(&changes).len() > ROOM_BYTES {
        for Custody { bytes, .. } in changes.values_mut() {
            *bytes = [vec![PACKED], compress_to_vec(bytes, COMPRESSION_LEVEL)].concat().into();
        }
    }
    (changes, is_all)
}

impl Ledger {
    /// From [`Record::custody`](viewsync_directory::Record::custody).
    pub fn read(custody: &Changes) -> Result<Ledger, BadBytes> {
        let groups = custody.iter().map(|(group, it)| Ok((group.clone(), decode(&unpacked(it)?)?)));
        Ok(Ledger { groups: groups.collect::<Result<_, _>>()? })
    }

    fn differences<'a>(&'a self, old: &'a Changes) -> impl Iterator<Item = (Name, Custody)> {
        self.groups.iter().filter_map(|(group, holding)| {
            let new = Custody { bytes: encode(holding).into(), objection: self.objection(group) };
            let is_same = |old: &Custody| {
                old.objection == new.objection && unpacked(old).is_ok_and(|it| *it == **new.bytes)
            };
            (!old.get(group).is_some_and(is_same)).then(|| (group.clone(), new))
        })
    }

    /// What must be put into a record that has that, for it to have this.
    pub fn changes(&self, old: &Changes) -> Changes {
        one_entry(vec![self.differences(old).collect()]).0
    }

    /// As many of the mover's steps as one entry can hold. It finds the others again.
    ///
    /// A step is one group's, or that of both groups of a move. It includes the objections that it changes elsewhere.
    pub fn next_changes(&self, old: &Changes) -> Changes {
        let before = Ledger::read(old).unwrap_or_default();
        let sources = BTreeMap::from_iter(before.plans().map(|(from, plan)| (&plan.to, from)));
        let mut steps = BTreeMap::<&Name, Vec<&Name>>::new();
        for (group, _) in self.groups.iter().filter(|it| before.groups.get(it.0) != Some(it.1)) {
            steps.entry(sources.get(group).copied().unwrap_or(group)).or_default().push(group);
        }
        let mut steps = Vec::from_iter(steps.into_values());
        loop {
            let mut next = before.clone();
            let taken = steps.iter().flatten().map(|&it| (it.clone(), self.groups[it].clone()));
            next.groups.extend(taken);
            let changes = Changes::from_iter(next.differences(old));
            if steps.len() <= 1 || encode(&changes).len() <= ROOM_BYTES {
                return one_entry(vec![changes]).0;
            }
            steps.truncate(steps.len() / 2);
        }
    }

    /// As much of a roll call's result as one entry can hold, and whether that is all. Groups that lose pieces come
    /// last, so that the record lacks no piece if the roll call has to begin again.
    pub fn first_changes(&self, old: &Changes) -> (Changes, bool) {
        let (mut changes, before) =
            (Vec::from_iter(self.differences(old)), Ledger::read(old).unwrap_or_default());
        let given = self.pieces().filter(|(holder, it)| ***holder != it.origin);
        let givers = BTreeSet::from_iter(given.map(|it| &*it.1.origin));
        changes.sort_by_cached_key(|(group, _)| match before.groups.get(group) {
            Some(had) => had.pieces().any(|it| !it.without(self.groups[group].pieces()).is_empty()),
            None => givers.contains(&**group),
        });
        one_entry(changes.into_iter().map(|it| [it].into()).collect())
    }
}
