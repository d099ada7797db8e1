//! Telling when a group has had two primaries, and which servers were in each.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use viewsync::{Epoch, GroupStatus, Name, Need, View};

use crate::survey::in_primary;

/// One of the epochs of a group that has had two primaries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    /// The epoch, as logs show it.
    pub epoch: String,
    /// The servers that hold its state.
    pub servers: Vec<Name>,
}

impl Side {
    /// Empty unless two epochs are live, or a server says that it has stopped because two were.
    pub(super) fn all(answers: &[(&Name, &GroupStatus)], live: &[&View]) -> Vec<Side> {
        let mut holders = BTreeMap::<Epoch, Vec<Name>>::new();
        if live.len() > 1 {
            for view in live {
                // A view may still list members that have since gone over to the other epoch.
                let has_left = |server: &Name| {
                    let theirs = answers.iter().find(|(at, _)| *at == server);
                    let theirs = theirs.and_then(|(_, status)| status.view.as_ref());
                    theirs.is_some_and(|theirs| theirs.id.epoch != view.id.epoch)
                };
                let members = view.members.iter().map(|member| member.server.clone());
                holders.insert(view.id.epoch, members.filter(|it| !has_left(it)).collect());
            }
        } else if answers.iter().any(|(_, status)| status.needs == Some(Need::Choice)) {
            for &(server, status) in answers {
                let Some(view) = status.state_as_of else { continue };
                holders.entry(view.epoch).or_default().push(server.clone());
            }
        }
        let side = |(epoch, mut servers): (Epoch, Vec<Name>)| {
            servers.sort();
            Side { epoch: epoch.to_string(), servers }
        };
        holders.into_iter().map(side).collect()
    }
}

/// The newest view of each epoch in which a majority of the members say that they are a primary. One
/// member's word is not enough: it may have been paused until a moment ago.
pub(super) fn live_epochs<'a>(answers: &[(&Name, &'a GroupStatus)]) -> Vec<&'a View> {
    let mut epochs = BTreeMap::<Epoch, Vec<(&Name, &View)>>::new();
    for &(server, status) in answers.iter().filter(|(_, status)| in_primary(status.phase)) {
        let Some(view) = &status.view else { continue };
        epochs.entry(view.id.epoch).or_default().push((server, view));
    }
    let newest_if_live = |claims: Vec<(&Name, &'a View)>| {
        let newest = claims.iter().map(|&(_, view)| view).max_by_key(|view| view.id)?;
        let claiming = newest.members.iter().filter(|it| claims.iter().any(|c| *c.0 == it.server));
        (claiming.count() >= newest.majority()).then_some(newest)
    };
    epochs.into_values().filter_map(newest_if_live).collect()
}
