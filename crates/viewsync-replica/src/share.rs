//! Which group holds a key.
//!
//! The fleet file gives each group a prefix. From all of those comes each group's [`Share`] of the
//! keys, which is written into the group's configuration when it first starts and never changes.

use std::collections::BTreeMap;
use std::ops::Range;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Deserializer, Serialize, de};
use viewsync_engine::{Piece, SLOTS, slot};
use viewsync_proto::{Name, Scope};

/// Far more groups than any fleet has. It keeps the sums of a share that came from a peer in range.
const MOST_PARTS: usize = 1 << 24;

/// The keys that one group holds. The default is all of them.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Share {
    /// Each of its keys starts with this.
    #[n(0)]
    pub prefix: String,
    /// Longer prefixes, whose keys other groups hold.
    #[n(1)]
    except: Vec<String>,
    /// Groups with the same prefix divide its keys by slot. This many come before this group in
    /// the order of their names, and this many after.
    #[serde(deserialize_with = "count_of_groups")]
    #[n(2)]
    before: usize,
    #[serde(deserialize_with = "count_of_groups")]
    #[n(3)]
    after: usize,
}

fn count_of_groups<'de, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
    let count = Some(usize::deserialize(deserializer)?).filter(|count| *count < MOST_PARTS);
    count.ok_or_else(|| de::Error::custom("no fleet has a share like that"))
}

impl Share {
    /// That of a group which gets all its keys by moves.
    pub fn none() -> Share {
        Share { except: vec![String::new()], ..Share::default() }
    }

    /// Whether it is [that](Share::none).
    pub fn is_none(&self) -> bool {
        self.except.first().is_some_and(String::is_empty)
    }

    /// The piece that this group begins with, if it has a share.
    pub fn first_piece(&self, group: &str) -> Option<Piece> {
        (!self.is_none()).then(|| self.piece(group))
    }

    /// The share of one of these groups, which are given with their prefixes.
    pub fn of(group: &Name, prefixes: &BTreeMap<Name, String>) -> Share {
        Share::of_all(prefixes).remove(group).expect("it is one of them")
    }

    /// The share of each of them.
    pub fn of_all(prefixes: &BTreeMap<Name, String>) -> BTreeMap<Name, Share> {
        let (mut by_prefix, mut shares) = (BTreeMap::<&str, Vec<&Name>>::new(), BTreeMap::new());
        prefixes.iter().for_each(|(group, it)| by_prefix.entry(it).or_default().push(group));
        for (&prefix, alike) in &by_prefix {
            let later = by_prefix.range(prefix..).skip(1).map(|(it, _)| *it);
            let longer = later.take_while(|it| it.starts_with(prefix));
            let mut except = Vec::from_iter(longer.map(String::from));
            except.dedup_by(|next, kept| next.starts_with(kept.as_str()));
            for (before, &group) in alike.iter().enumerate() {
                let (except, after) = (except.clone(), alike.len() - 1 - before);
                shares
                    .insert(group.clone(), Share { prefix: prefix.into(), except, before, after });
            }
        }
        shares
    }

    pub(crate) fn is_possible(&self) -> bool {
        self.before.max(self.after) < MOST_PARTS
    }

    /// Whether the group holds this key. Groups with one prefix have equal ranges of Redis's slots.
    pub fn contains(&self, key: &[u8]) -> bool {
        let part = || slot(key) as usize * self.parts() / SLOTS as usize;
        self.covers(key) && (self.parts() == 1 || part() == self.before)
    }

    /// The slots in which it holds the keys of its prefix.
    pub fn slots(&self) -> Range<u16> {
        let first_of = |part: usize| (part * usize::from(SLOTS)).div_ceil(self.parts()) as u16;
        first_of(self.before)..first_of(self.before + 1)
    }

    /// The same keys, as the one piece that this group begins with.
    pub fn piece(&self, group: &str) -> Piece {
        let (prefix, except) = (self.prefix.clone(), self.except.clone());
        Piece { origin: group.into(), prefix, except, slots: self.slots() }
    }

    /// Whether the key belongs to this group or to another with the same prefix.
    fn covers(&self, key: &[u8]) -> bool {
        // Comparing no bytes can take `memcmp` longer than comparing many.
        let has = |prefix: &String| prefix.is_empty() || key.starts_with(prefix.as_bytes());
        has(&self.prefix) && !self.except.iter().any(has)
    }

    /// Whether it is the same as the other, but perhaps for longer prefixes that only the other leaves out.
    pub fn includes(&self, other: &Share) -> bool {
        (&self.prefix, self.before, self.after) == (&other.prefix, other.before, other.after)
            && self.except.iter().all(|it| !other.covers(it.as_bytes()))
    }

    /// Whether some key may be in both.
    pub fn overlaps(&self, other: &Share) -> bool {
        if self.is_none() || other.is_none() {
            false
        } else if self.prefix == other.prefix {
            self.parts() != other.parts() || self.before == other.before
        } else {
            self.covers(other.prefix.as_bytes()) || other.covers(self.prefix.as_bytes())
        }
    }

    /// Shares whose scopes are apart do not [overlap](Share::overlaps).
    pub fn scope(&self) -> Scope {
        let (parts, part) = (self.parts() as u32, self.before as u32);
        Scope { prefix: self.prefix.clone().into(), parts, part }
    }

    /// Whether the two might hold a key in common, whatever other groups there were when they started.
    pub fn is_related_to(&self, prefix: &str) -> bool {
        !self.is_none() && (self.prefix.starts_with(prefix) || prefix.starts_with(&self.prefix))
    }

    fn parts(&self) -> usize {
        self.before + 1 + self.after
    }
}

impl std::fmt::Display for Share {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &*self.prefix {
            "" => write!(f, "every key")?,
            prefix => write!(f, "every key that begins with {prefix:?}")?,
        }
        if self.parts() > 1 {
            write!(f, " in slots {} to {}", self.slots().start, self.slots().end - 1)?;
        }
        if !self.except.is_empty() {
            write!(f, ", except those that begin with one of {:?}", self.except)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PREFIXES: [&str; 5] = ["", "a", "ab", "abc", "b"];

    /// Every way to give prefixes to up to three groups.
    fn layouts() -> impl Iterator<Item = Vec<Share>> {
        (0..6usize.pow(3)).map(|choice| {
            let groups = ["g", "h", "i"].into_iter().zip([choice % 6, choice / 6 % 6, choice / 36]);
            let prefixes: BTreeMap<Name, String> = groups
                .filter_map(|(name, it)| Some((name.parse().ok()?, PREFIXES.get(it)?.to_string())))
                .collect();
            prefixes.keys().map(|group| Share::of(group, &prefixes)).collect()
        })
    }

    fn keys() -> Vec<String> {
        PREFIXES.iter().flat_map(|prefix| (0..40).map(move |it| format!("{prefix}{it}"))).collect()
    }

    #[test]
    fn shares_that_overlap_have_scopes_that_are_not_apart() {
        let shares = Vec::from_iter(layouts().flatten());
        for (one, other) in shares.iter().flat_map(|one| shares.iter().map(move |it| (one, it))) {
            assert!(!(one.overlaps(other) && one.scope().is_apart_from(&other.scope())));
        }
    }

    #[test]
    fn one_layout_gives_a_key_to_one_group_with_the_longest_prefix() {
        for shares in layouts() {
            for key in keys() {
                let matching = shares.iter().filter(|it| key.starts_with(&it.prefix));
                let longest = matching.map(|it| it.prefix.len()).max();
                let holders = shares.iter().filter(|it| it.contains(key.as_bytes()));
                assert!(holders.map(|it| it.prefix.len()).eq(longest), "{key} in {shares:?}");
            }
            for (place, share) in shares.iter().enumerate() {
                assert!(!shares[..place].iter().any(|other| other.overlaps(share)), "{shares:?}");
                assert!(
                    !shares[..place].iter().any(|it| it.piece("g").overlaps(&share.piece("h")))
                );
            }
        }
    }

    #[test]
    fn a_share_and_its_piece_have_the_same_keys() {
        let keys = Vec::from_iter((0..100_000).map(|it: u32| it.to_string().into_bytes()));
        for (before, after) in [(0, 0), (0, 2), (1, 1), (2, 0), (6, 3), (70, 79)] {
            let share = Share { before, after, ..Share::default() };
            let piece = share.piece("g");
            assert!(keys.iter().all(|it| share.contains(it) == piece.contains(it)));
        }
    }

    #[test]
    fn a_share_contains_all_of_a_prefix_only_if_it_has_each_key_that_begins_so() {
        let tagged =
            PREFIXES.iter().flat_map(|it| ["", "{t", "{}", "{t}"].map(|tag| format!("{it}{tag}")));
        let (starts, ends) = (Vec::from_iter(tagged), keys());
        for share in layouts().flatten() {
            for start in &starts {
                let has = |end: &String| {
                    ["", "c", "bc"]
                        .iter()
                        .all(|it| share.contains(format!("{start}{it}{end}").as_bytes()))
                };
                assert_eq!(
                    share.piece("g").contains_all(start.as_bytes()),
                    ends.iter().all(has),
                    "{start} in {share:?}"
                );
            }
        }
    }

    #[test]
    fn shares_from_any_two_layouts_overlap_if_they_have_a_key_in_common() {
        let (keys, mut shares) = (keys(), Vec::new());
        for share in layouts().flatten() {
            if !shares.contains(&share) {
                shares.push(share);
            }
        }
        for (one, other) in shares.iter().flat_map(|one| shares.iter().map(move |it| (one, it))) {
            let is_in_both = |key: &[u8]| one.contains(key) && other.contains(key);
            let have_a_key = keys.iter().any(|key| is_in_both(key.as_bytes()));
            assert!(one.piece("g").overlaps(&other.piece("h")) || !have_a_key);
            assert!(one.overlaps(other) || !have_a_key, "{one:?} and {other:?}");
        }
    }
}
