//! What servers, the controller and `adopt` tell each other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use viewsync_proto::{Identity, Name, ViewId, tagged};

use crate::description::{GroupEntry, Key, ServerEntry};
use crate::entry::Entry;
use crate::record::Record;
use crate::version::{Generation, Version};

/// What a server's disk holds. It goes in each report, and is the answer to an adoption.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub struct Answer {
    /// It takes nothing from an earlier generation than this.
    #[n(0)]
    pub promise: Generation,
    /// Its copy's version.
    #[n(1)]
    pub version: Option<Version>,
    /// Whether that copy came from a peer, to an empty disk. It may then lack what the server once acknowledged.
    #[n(2)]
    pub is_borrowed: bool,
    /// Whether that copy is [in doubt](Record::is_in_doubt). Release 0.4.0, which has no roll call, does not say.
    #[n(3)]
    pub is_in_doubt: Option<bool>,
}

impl Answer {
    /// Call with the latest generation whose order any group at this server has obeyed, which then counts as promised.
    ///
    /// The survivors of a disaster may have missed a whole generation, so their adoption can pick an earlier one. Its
    /// serials would be below those that the groups have. This stops it before its doubt ends.
    #[must_use]
    pub fn having_obeyed(self, generation: Generation) -> Answer {
        Answer { promise: self.promise.max(generation), ..self }
    }

    /// Whether its copy is in a doubt that this record has not come through. Groups may have been forced there.
    pub fn casts_doubt_on(&self, record: &Record) -> bool {
        let is_apart = self.version.is_some_and(|it| !record.extends(it));
        self.is_in_doubt == Some(true) && is_apart && !record.is_in_doubt()
    }

    /// Whether the server's release has the roll call, and so may run the directory of a record in doubt.
    pub(crate) fn can_call_the_roll(&self) -> bool {
        self.is_in_doubt.is_some()
    }

    /// The version that counts in a quorum.
    pub(crate) fn vote(&self) -> Option<Version> {
        self.version.filter(|_| !self.is_borrowed)
    }
}

/// What a server tells the controller, every [`REPORT_EVERY`](crate::REPORT_EVERY) and on any change.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Report {
    /// Drawn at random as the server's process starts.
    #[n(0)]
    pub process: u64,
    /// What it has synced.
    #[n(1)]
    pub disk: Answer,
    /// Whether it has been told to stop.
    #[n(2)]
    pub is_stopping: bool,
    /// The groups in whose primary view it is.
    #[n(3)]
    pub groups: BTreeMap<Name, GroupReport>,
    /// The other groups that it remembers.
    #[n(4)]
    pub idle: BTreeMap<Name, Identity>,
    /// The groups that have tombstones in its copy, and whose files it has deleted since.
    #[n(5)]
    pub cleaned: BTreeSet<Name>,
    /// The version that it has put into effect.
    #[n(6)]
    pub followed: Option<Version>,
    /// The items and orders of that version that it has not, and why.
    #[n(7)]
    pub waiting: BTreeMap<Key, String>,
    /// The groups that it is catching up with.
    #[n(8)]
    pub learning: BTreeSet<Name>,
    /// Its answer to the roll call, while its copy is in doubt.
    #[n(9)]
    pub findings: Option<Findings>,
    /// For each group that it is catching up with, how often this process has begun to. Release 0.4.0 does not say.
    #[n(10)]
    pub catch_ups: Option<BTreeMap<Name, u64>>,
}

/// What a server knows, and its copy lacks (D10).
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Findings {
    /// The [forgotten](crate::LocalCopy::forgotten) servers.
    #[n(0)]
    pub servers: BTreeMap<Name, ServerEntry>,
    /// The groups that it has files of, and that its copy does not have as started. One may have the name of another.
    #[n(1)]
    pub groups: BTreeMap<Name, FoundGroup>,
    /// The settings of the groups that promise more than its copy says, with the stronger of each.
    #[n(2)]
    pub settings: BTreeMap<Name, String>,
    /// The servers that its copy lacks, and that it has seen on the roster of a group which that lacks too, each with
    /// one such group. Every release has kept those rosters, managed or not.
    #[n(3)]
    pub holders: Option<BTreeMap<Name, Name>>,
}

/// A group, as one server's files have it.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct FoundGroup {
    /// Its roster and settings.
    #[n(0)]
    pub entry: GroupEntry,
    /// Which group of that name it is.
    #[n(1)]
    pub identity: Identity,
    /// The agreed `app` table.
    #[n(2)]
    pub app: ByteVec,
    /// The view that had them.
    #[n(3)]
    pub as_of: ViewId,
}

impl Report {
    pub(crate) fn identity_in(&self, group: &Name) -> Option<Identity> {
        self.groups.get(group).and_then(|it| it.identity).or(self.idle.get(group).copied())
    }
}

/// One member's word on its group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct GroupReport {
    /// The roster in its view.
    #[n(0)]
    pub agreed: Vec<Name>,
    /// Whether it has put its copy's entry for the group into effect, and so asks for no other roster.
    #[n(1)]
    pub is_following: bool,
    /// Whether its view has the roster and settings that it asks for.
    #[n(2)]
    pub is_settled: bool,
    /// Which group of that name it is.
    #[n(3)]
    pub identity: Option<Identity>,
    /// The agreed `app` table, if its copy has none for the group.
    #[n(4)]
    pub app: Option<ByteVec>,
    /// The number of its view.
    #[n(5)]
    pub view: u64,
    /// The servers of the roster that its view lacks. Release 0.4.0 does not say.
    #[n(6)]
    pub absent: Option<Vec<Name>>,
}

/// The way from one server's copy to a later version.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Offer {
    /// The whole record, if the sender has no entries that lead from the copy.
    #[n(0)]
    #[cbor(with = "tagged::optional_arc")]
    pub(crate) whole: Option<Arc<Record>>,
    #[n(1)]
    pub(crate) entries: Vec<Entry>,
    /// The process that may count the result as a copy of its own, although it began with an empty disk.
    #[n(2)]
    pub(crate) given_to: Option<u64>,
    /// Whether the server has nothing more to wait for, if it is stopping.
    #[n(3)]
    pub may_stop: bool,
    /// The newest version that is known to be published, whose [orders](Record::orders_for) may be obeyed.
    #[n(4)]
    pub published: Option<Version>,
}

impl Offer {
    /// The whole of this record, which an empty disk only borrows.
    pub fn lending(record: Arc<Record>) -> Offer {
        Offer { whole: Some(record), ..Offer::default() }
    }

    /// Whether it leads to another version.
    pub fn has_version(&self) -> bool {
        self.whole.is_some() || !self.entries.is_empty()
    }
}
