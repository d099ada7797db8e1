//! A group's life in the record: it is started once (D4), and only a tombstone destroys its data (D5).

use std::collections::{BTreeMap, BTreeSet};

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use viewsync_proto::{Identity, Name};

/// What the record knows of one group, from its creation until its name is free again.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Life {
    /// Tells it from other groups of its name. It is 0 for a group from before the first adoption.
    #[n(0)]
    pub mark: u64,
    /// How far it has got.
    #[n(1)]
    pub stage: Stage,
    /// Its `app` table, as the application prepared that for its start. For a cache, this fixes its keys.
    #[n(2)]
    pub app: Option<ByteVec>,
    /// Every identity that it is known to have had. A `force` from nothing draws a new one.
    #[n(3)]
    pub identities: BTreeSet<Identity>,
    /// The count of the version that last gave an order for it.
    #[n(4)]
    pub ordered_at: u64,
}

/// How far a group has got.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub enum Stage {
    /// Only these processes may start it, all together. Any other could have forgotten that it has run.
    #[n(0)]
    Starting(#[n(0)] BTreeMap<Name, u64>),
    /// It has run.
    #[default]
    #[n(1)]
    Started,
    /// Its tombstone. These sites have yet to delete their files.
    #[n(2)]
    Removed(#[n(0)] BTreeSet<Name>),
}

impl Life {
    /// Whether its tombstone covers files of this identity. Those with none cannot be of a group that has run.
    pub fn covers(&self, identity: Option<Identity>) -> bool {
        identity.is_none_or(|it| self.identities.contains(&it))
    }
}
