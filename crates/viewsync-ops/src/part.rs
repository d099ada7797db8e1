//! The groups that one server ought to be serving, which readiness and metrics are judged by.

use std::collections::BTreeSet;

use viewsync::{Name, Need, Phase, Server, ServerStatus};

use crate::survey::in_primary;
use crate::words::word;

/// A server's part in a group whose agreed roster lists it, or that it is on its way into.
#[derive(Debug)]
pub(crate) struct Part {
    pub group: Name,
    pub in_primary: bool,
    /// The word for its [`Phase`], or `not_joined`.
    pub phase: String,
}

impl Part {
    /// A server that has been taken off a roster has no part in that group, whatever its file says.
    pub fn all(server: &Server, status: &ServerStatus) -> Vec<Part> {
        let joined = status.groups.iter().map(|joined| joined.group.clone());
        let groups: BTreeSet<Name> = server.groups().into_iter().chain(joined).collect();
        let part = |group: Name| {
            let joined = status.groups.iter().find(|joined| joined.group == group);
            let phase = joined.map(|joined| joined.phase);
            let noted = || Some(&status.notes.get(&group)?.as_ref()?.configuration);
            let agreed = joined.and_then(|joined| joined.configuration.as_ref()).or_else(noted);
            let is_listed = agreed.is_none_or(|agreed| agreed.lists(server.name()));
            // Its note may also be of an earlier group of this name, which nobody will ever update.
            let is_retired = joined.is_some_and(|joined| {
                let is_dropped = joined.wanted.as_ref().is_some_and(|it| !it.lists(server.name()));
                is_dropped && joined.needs == Some(Need::Admission)
            });
            (is_listed && !is_retired || phase == Some(Phase::Learning)).then(|| Part {
                group,
                in_primary: phase.is_some_and(in_primary),
                phase: phase.map_or("not_joined".into(), word),
            })
        };
        groups.into_iter().filter_map(part).collect()
    }
}
