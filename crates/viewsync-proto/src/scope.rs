//! Finding, among thousands of groups, the few whose keys may overlap those of another.

use std::collections::{BTreeMap, BTreeSet};

/// A bound on the keys that a group holds: one of so many parts of all that have a prefix. The default is all keys.
///
/// Two scopes are apart if neither prefix begins with the other, or if they are different parts of the same division.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Scope {
    /// Each key begins with this.
    pub prefix: Vec<u8>,
    /// How many parts those keys are divided into.
    pub parts: u32,
    /// Which of them this is.
    pub part: u32,
}

impl Scope {
    /// Whether no key can be in both.
    pub fn is_apart_from(&self, other: &Scope) -> bool {
        match self.prefix == other.prefix {
            true => self.parts == other.parts && self.part != other.part,
            false => {
                !self.prefix.starts_with(&other.prefix) && !other.prefix.starts_with(&self.prefix)
            }
        }
    }
}

/// Items by their [`Scope`].
#[derive(Debug, Clone)]
pub struct ScopeIndex<T> {
    items: BTreeMap<Scope, BTreeSet<T>>,
    prefix_lengths: BTreeSet<usize>,
}

impl<T> Default for ScopeIndex<T> {
    fn default() -> Self {
        ScopeIndex { items: BTreeMap::new(), prefix_lengths: BTreeSet::new() }
    }
}

impl<T: Ord> ScopeIndex<T> {
    /// An item may have several scopes.
    pub fn insert(&mut self, scope: Scope, item: T) {
        self.prefix_lengths.insert(scope.prefix.len());
        self.items.entry(scope).or_default().insert(item);
    }

    /// The items that have a scope which is not apart from this one.
    pub fn near(&self, scope: &Scope) -> BTreeSet<&T> {
        let from = |prefix: &[u8], parts| {
            self.items.range(Scope { prefix: prefix.to_vec(), parts, part: 0 }..)
        };
        let own = &scope.prefix[..];
        let shorter = self.prefix_lengths.range(..own.len()).flat_map(|&length| {
            from(&own[..length], 0).take_while(move |(it, _)| it.prefix == own[..length])
        });
        let coarser = from(own, 0).take_while(|(it, _)| it.prefix == own && it.parts < scope.parts);
        let last_part = Scope { part: u32::MAX, ..scope.clone() };
        let finer = self.items.range(&last_part..).skip_while(|(it, _)| **it == last_part);
        let finer = finer.take_while(|(it, _)| it.prefix.starts_with(own));
        let all = shorter.chain(coarser).chain(self.items.get_key_value(scope)).chain(finer);
        all.flat_map(|(_, items)| items).collect()
    }
}

impl<T: Ord> FromIterator<(Scope, T)> for ScopeIndex<T> {
    fn from_iter<I: IntoIterator<Item = (Scope, T)>>(items: I) -> Self {
        let mut index = ScopeIndex::default();
        items.into_iter().for_each(|(scope, item)| index.insert(scope, item));
        index
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_index_finds_just_the_scopes_that_are_not_apart() {
        let divisions = [(0, 0), (1, 0), (2, 0), (2, 1), (3, 1), (3, u32::MAX), (u32::MAX, 7)];
        let all = ["", "a", "aa", "ab", "abc", "b", "ba"].into_iter().flat_map(|prefix| {
            divisions.map(|(parts, part)| Scope { prefix: prefix.into(), parts, part })
        });
        let (all, mut rng) = (Vec::from_iter(all), fastrand::Rng::with_seed(1));
        for _ in 0..100 {
            let some = Vec::from_iter(all.iter().filter(|_| rng.bool()));
            let index = ScopeIndex::from_iter(some.iter().map(|&it| (it.clone(), it)));
            for scope in &all {
                let expected = some.iter().filter(|it| !it.is_apart_from(scope));
                assert_eq!(index.near(scope), expected.collect(), "{scope:?}");
            }
        }
    }
}
