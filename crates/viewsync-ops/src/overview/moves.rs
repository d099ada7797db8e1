//! A group on its way from one configuration to another.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use viewsync::{Configuration, GroupStatus, Name, Wait};

use crate::words::{few, word};

/// A change of roster or settings that members' files ask for. The group works meanwhile.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Move {
    /// What is still to change, in words.
    pub changes: Vec<String>,
    /// The members whose files ask for it.
    pub wanted_by: Vec<Name>,
    /// The servers that it waits for.
    pub waiting_for: Vec<Wait>,
}

impl Move {
    /// The one that most of these members of one view ask for.
    pub(super) fn among(members: &[&GroupStatus]) -> Option<Move> {
        let agreed = &members.first()?.view.as_ref()?.configuration;
        let wanting = |target| members.iter().filter(move |it| it.wanted.as_ref() == Some(target));
        let wishes = members.iter().filter_map(|it| it.wanted.as_ref()).filter(|it| *it != agreed);
        let target = wishes.max_by_key(|&target| wanting(target).count())?;
        Some(Move {
            changes: differences(agreed, target),
            wanted_by: wanting(target)
                .filter_map(|it| Some(it.me.as_ref()?.server.clone()))
                .collect(),
            waiting_for: wanting(target).next()?.move_waits_for.clone(),
        })
    }
}

/// What a group would do to get from one configuration to another, such as "add x, y". Empty only if
/// they are the same.
pub fn differences(from: &Configuration, to: &Configuration) -> Vec<String> {
    let mut changes = Vec::new();
    for (verb, here, there) in [("add", to, from), ("take off", from, to)] {
        let servers = few(here.roster.iter().filter(|server| !there.lists(server)), 8);
        if !servers.is_empty() {
            changes.push(format!("{verb} {servers}"));
        }
    }
    if from.delivery != to.delivery {
        let (old, new) = (word(from.delivery), word(to.delivery));
        changes.push(format!("change delivery from {old} to {new}"));
    }
    if from.order != to.order {
        changes.push(format!("change order from {} to {}", word(from.order), word(to.order)));
    }
    if from.evict_after != to.evict_after {
        let (old, new) = (from.evict_after.as_millis(), to.evict_after.as_millis());
        changes.push(format!("change evict_after_ms from {old} to {new}"));
    }
    if from.format < to.format {
        changes.push(format!("take up format {}, for good", to.format));
    } else if from.format > to.format {
        changes.push(format!("go back from format {}, which no group can", from.format));
    }
    if from.durable != to.durable {
        changes.push(format!("change durable from {} to {}", from.durable, to.durable));
    }
    if from.app != to.app {
        let table = |it: &Configuration| viewsync::app_table(&it.app).unwrap_or_default();
        let (old, new) = (table(from), table(to));
        let keys: BTreeSet<_> = old.keys().chain(new.keys()).collect();
        let changed = keys.into_iter().filter(|key| old.get(*key) != new.get(*key));
        changes.push(match few(changed.map(|key| format!("app.{key}")), 8) {
            keys if keys.is_empty() => "change its `app` table".into(),
            keys => format!("change {keys}"),
        });
    }
    changes
}
