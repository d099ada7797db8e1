//! Which servers were on each side, when a group has had two primaries.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use viewsync::{Epoch, Name};

use crate::survey::Survey;

/// One of the epochs of a group that has had two primaries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    /// The epoch, as logs show it.
    pub epoch: String,
    /// The servers that hold its state.
    pub servers: Vec<Name>,
}

impl Side {
    /// The servers that hold any state, by the epoch that it is from.
    pub(super) fn all(group: &Name, survey: &Survey) -> Vec<Side> {
        let mut holders = BTreeMap::<Epoch, Vec<Name>>::new();
        for (server, status) in survey.statuses(group) {
            let Some(view) = status.state_as_of else { continue };
            holders.entry(view.epoch).or_default().push(server.clone());
        }
        let side = |(epoch, servers): (Epoch, _)| Side { epoch: epoch.to_string(), servers };
        holders.into_iter().map(side).collect()
    }
}
