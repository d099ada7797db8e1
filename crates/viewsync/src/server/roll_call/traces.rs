//! Finding the few traces of a roll that can matter to one group.

use std::collections::{BTreeMap, BTreeSet};

use viewsync_proto::{Configuration, Name, ScopeIndex, ScopeOf};

/// A group that a server remembers or is about to join, and its configuration if that is known.
pub(super) type Trace = (Name, Option<Configuration>);

/// With the servers that have it.
type Held = (Trace, Vec<Name>);

pub(super) struct Traces<'a> {
    all: &'a [Held],
    scope_of: &'a ScopeOf,
    by_group: BTreeMap<&'a Name, Vec<usize>>,
    by_scope: ScopeIndex<usize>,
    undescribed: Vec<usize>,
}

impl<'a> Traces<'a> {
    pub fn new(all: &'a [Held], scope_of: &'a ScopeOf) -> Traces<'a> {
        let (by_group, by_scope, undescribed) = Default::default();
        let mut traces = Traces { all, scope_of, by_group, by_scope, undescribed };
        for (index, ((group, configuration), _)) in all.iter().enumerate() {
            traces.by_group.entry(group).or_default().push(index);
            match configuration.as_ref().map(|it| scope_of(it)) {
                Some(Some(scope)) => traces.by_scope.insert(scope, index),
                Some(None) => {}
                None => traces.undescribed.push(index),
            }
        }
        traces
    }

    /// Those of the group itself, and of all that may be its rivals, in the roll's order.
    pub fn near(&self, group: &Name, its: &Configuration) -> impl Iterator<Item = &'a Held> {
        let near = (self.scope_of)(its).map(|it| self.by_scope.near(&it)).into_iter().flatten();
        let own = self.by_group.get(group).into_iter().flatten();
        let indices = BTreeSet::from_iter(near.chain(own).chain(&self.undescribed).copied());
        indices.into_iter().map(|it| &self.all[it])
    }
}
