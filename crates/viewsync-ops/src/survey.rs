//! What every server said of itself, when all were asked at once.

use std::collections::{BTreeMap, BTreeSet};

use viewsync::{GroupStatus, Name, Note, Phase, ServerStatus, View};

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

    /// The legible notes that servers hold of this group.
    pub fn notes(&self, group: &Name) -> impl Iterator<Item = &Note> {
        self.answers.values().filter_map(|status| status.notes.get(group)?.as_ref())
    }

    /// Every group that some server has joined, or remembers being on the roster of.
    pub fn groups(&self) -> BTreeSet<&Name> {
        let mut groups = BTreeSet::new();
        for ServerStatus { server, groups: joined, notes, .. } in self.answers.values() {
            let is_listed = |note: &Note| note.configuration.lists(server);
            let noted = notes.iter().filter(|(_, note)| note.as_ref().is_some_and(is_listed));
            groups.extend(joined.iter().map(|it| &it.group).chain(noted.map(|(group, _)| group)));
        }
        groups
    }

    /// Whether this server answers for a group that it has no part in.
    pub fn is_bystander(&self, server: &Name, group: &Name) -> bool {
        self.answers.get(server).is_some_and(|status| status.bystanding.contains(group))
    }
}

/// Whether a server in this phase has its state and takes sends.
pub(crate) fn in_primary(phase: Phase) -> bool {
    matches!(phase, Phase::Primary | Phase::Flushing)
}

/// The view that a server is a member of, as opposed to one that it follows or has left.
pub(crate) fn own_view(status: &GroupStatus) -> Option<&View> {
    status.view.as_ref().filter(|_| in_primary(status.phase) || status.phase == Phase::Minority)
}
