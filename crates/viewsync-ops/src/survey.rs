//! What every server said of itself, when all were asked at once.

use std::collections::{BTreeMap, BTreeSet};

use viewsync::{GroupStatus, Name, ServerStatus};

/// The answers of a fleet's servers to a request for their status.
#[derive(Debug, Clone, Default)]
pub struct Survey {
    /// Those that answered.
    pub answers: BTreeMap<Name, ServerStatus>,
    /// Those that did not, and why.
    pub unreachable: BTreeMap<Name, String>,
}

impl Survey {
    /// A group as one server sees it, if that server answered and has joined the group.
    pub fn status(&self, server: &Name, group: &Name) -> Option<&GroupStatus> {
        self.answers.get(server)?.groups.iter().find(|status| status.group == *group)
    }

    /// A group as it is seen by each server that has joined it.
    pub fn statuses(&self, group: &Name) -> impl Iterator<Item = (&Name, &GroupStatus)> {
        self.answers.keys().filter_map(|server| Some((server, self.status(server, group)?)))
    }

    /// The servers that know that this group has run.
    pub fn remembering(&self, group: &Name) -> Vec<&Name> {
        let remembers = |server: &&Name| {
            self.answers[*server].notes.contains_key(group)
                || self.status(server, group).is_some_and(|status| status.identity.is_some())
        };
        self.answers.keys().filter(remembers).collect()
    }

    /// Every group that some server has joined or remembers.
    pub fn groups(&self) -> BTreeSet<&Name> {
        let joined = self.answers.values().flat_map(|it| &it.groups).map(|status| &status.group);
        joined.chain(self.answers.values().flat_map(|it| it.notes.keys())).collect()
    }
}
