//! The bodies of requests to the operator port.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use viewsync::{Name, Plan, Server, Standing};

use crate::census::Census;

/// A plan for a new epoch, on its way to its founder.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Founding {
    pub group: Name,
    pub plan: Plan,
}

/// The groups in which a server is asked where it stands.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Inquiry {
    pub groups: Vec<Name>,
}

impl Inquiry {
    pub fn put_to(&self, server: &Server) -> Result<BTreeMap<Name, Standing>, viewsync::Error> {
        self.groups.iter().map(|group| Ok((group.clone(), server.standing(group)?))).collect()
    }
}

/// The group to remove.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Removal {
    pub group: Name,
}

/// The text of a fleet file, for a server to judge without taking it up.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct DryRun {
    pub fleet: String,
    /// Without it the server judges by its own groups alone.
    pub census: Option<Census>,
}
