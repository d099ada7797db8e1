//! What an application keeps in the record about a group's data, such as which keys a cache group holds.

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};

/// One group's. It lasts until the group's name is free again.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Custody {
    /// Only the application reads them.
    #[n(0)]
    pub bytes: ByteVec,
    /// Why the group may not be removed.
    #[n(1)]
    pub objection: Option<String>,
}
