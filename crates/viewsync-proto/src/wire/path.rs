//! What a member finds of its path to one server, and when such findings keep that server out of a view.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// One member's word on its path to one server.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum PathFault {
    /// It loses far more packets than the member's other paths.
    #[n(0)]
    Lossy,
    /// It is silent, relayed or untested, as one that loses many packets often is.
    #[n(1)]
    Unproven,
}

impl PathFault {
    /// Whether a majority of a view of this size has no sound path to the server, and some member a lossy one.
    /// It is evicted when this holds, and does not return until it has ceased to.
    pub fn bar_from_view(faults: impl Iterator<Item = PathFault> + Clone, size: usize) -> bool {
        faults.clone().any(|it| it == PathFault::Lossy) && faults.count() > size / 2
    }
}
