//! Groups that the application does not allow beside each other, such as two caches of the same keys.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::configuration::Configuration;
use crate::note::Records;
use crate::scope::{Scope, ScopeIndex};
use crate::wire::{GroupKey, Rivals};

/// Whether a group with the first configuration may not start beside another group with the second.
pub type AreRivals = Arc<dyn Fn(&Configuration, &Configuration) -> bool + Send + Sync>;

/// Groups whose scopes are apart are not rivals, and one with no scope is nobody's. That spares asking of each pair.
pub type ScopeOf = Arc<dyn Fn(&Configuration) -> Option<Scope> + Send + Sync>;

/// Every scope that each group's records have had.
pub(crate) struct GroupScopes {
    scope_of: ScopeOf,
    index: ScopeIndex<GroupKey>,
}

impl GroupScopes {
    pub fn new(scope_of: ScopeOf) -> GroupScopes {
        GroupScopes { scope_of, index: ScopeIndex::default() }
    }

    pub fn clear(&mut self) {
        self.index = ScopeIndex::default();
    }

    pub fn add(&mut self, group: GroupKey, Records { note, wanted }: &Records) {
        let both = note.legible().map(|it| &it.configuration).into_iter().chain(wanted);
        both.filter_map(|it| (self.scope_of)(it)).for_each(|it| self.index.insert(it, group));
    }

    /// The groups that may be rivals of this one.
    pub fn near(&self, group: &Configuration) -> BTreeSet<GroupKey> {
        let near = (self.scope_of)(group).map(|it| self.index.near(&it));
        near.into_iter().flatten().copied().collect()
    }
}

/// What a server with these records of other groups knows of this one's rivals, and those that it has a note of.
pub(crate) fn rivals_of(
    group: &Configuration,
    others: impl Iterator<Item = (GroupKey, Records)>,
    are_rivals: &AreRivals,
) -> (Rivals, Vec<GroupKey>) {
    let (mut rivals, mut noted) = (Rivals::default(), Vec::new());
    for (key, Records { note, wanted }) in others {
        if note.legible().is_some_and(|it| are_rivals(group, &it.configuration)) {
            rivals.is_noted = true;
            noted.push(key);
        }
        if let Some(wanted) = wanted.filter(|it| are_rivals(group, it)) {
            rivals.servers.extend(wanted.roster.iter().cloned());
        }
    }
    (rivals, noted)
}
