//! The bodies of requests to the operator port.

use serde::{Deserialize, Serialize};
use viewsync::Name;

use crate::census::Census;

/// An operator's word that a group may form anew without servers that are gone for good, and however
/// few servers remember it.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Forced {
    /// The group.
    pub group: Name,
    /// The servers that will never come back with their state.
    #[serde(default)]
    pub gone: Vec<Name>,
}

/// The group to start or to remove.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Order {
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
