//! Members, epochs and views: the story that a group agrees on.

mod forced;

use std::fmt;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

pub(crate) use self::forced::Forced;
use crate::configuration::{Configuration, Identity, MAX_MEMBERS};
use crate::format::Format;
use crate::name::Name;
use crate::ranks::Ranks;

/// One unbroken stay of a server in a group.
///
/// A restarted or excluded server comes back as a new member.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Member {
    /// The server's name.
    #[n(0)]
    pub server: Name,
    /// Drawn at random when the server's process starts.
    #[n(1)]
    pub process: u64,
    /// Tells apart the stays of one process.
    #[n(2)]
    pub stay: u32,
}

/// One unbroken chain of views. It changes only when a group is recovered.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[cbor(map)]
pub struct Epoch {
    /// Higher than that of every epoch which the founding servers knew of, and no lower than the
    /// founder's wall clock in milliseconds. So a later epoch ranks higher even if it knew of none.
    #[n(0)]
    pub round: u64,
    /// Random, so that servers which have forgotten everything cannot reuse an epoch.
    #[n(1)]
    pub nonce: u64,
}

/// Names one view of a group.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[cbor(map)]
pub struct ViewId {
    /// The chain that the view belongs to.
    #[n(0)]
    pub epoch: Epoch,
    /// 1 for an epoch's first view, and one more for each successor.
    #[n(1)]
    pub number: u64,
}

impl ViewId {
    /// It wraps, so that not even a made-up view has the same id as its successor.
    pub(crate) fn next(self) -> ViewId {
        ViewId { epoch: self.epoch, number: self.number.wrapping_add(1) }
    }
}

/// What became of earlier data when an epoch began.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[cbor(index_only)]
pub enum Origin {
    /// The group was told to start, and no server remembered an earlier epoch.
    #[n(0)]
    FirstStart,
    /// The founder provably belonged to the old epoch's last view, and had every stable message and
    /// every message of the views before that.
    #[n(1)]
    NothingLost,
    /// Messages that were reported stable in an earlier epoch, or delivered before its last view, may
    /// be missing.
    #[n(2)]
    MayHaveLost,
}

/// Who is in a group, as agreed by its members.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[non_exhaustive]
#[cbor(map)]
pub struct View {
    /// Which view this is.
    #[n(0)]
    pub id: ViewId,
    /// The members, oldest first, in the same order everywhere. The first one that is still alive
    /// leads the next flush.
    #[n(1)]
    pub members: Vec<Member>,
    /// How this view's epoch began.
    #[n(2)]
    pub origin: Origin,
    /// Which group this is.
    #[n(3)]
    pub identity: Identity,
    /// The roster and settings in force. The roster lists every member.
    #[cbor(n(4), with = "crate::tagged::arc")]
    pub configuration: Arc<Configuration>,
    /// Whether, when this epoch began, some server's file asked for other [`Configuration::app`]
    /// settings than the note that it was founded on. After a loss that note may be out of date, so an
    /// application should then not trust a setting that tells it to carry on.
    #[n(5)]
    pub app_settings_in_doubt: bool,
    /// What operators' `force` orders have left, if anything.
    #[cbor(n(6), with = "crate::tagged::optional_arc")]
    pub(crate) forced: Option<Arc<Forced>>,
    /// Unreleased bytes that all senders together may have out: what the smallest member can hold.
    #[n(7)]
    pub(crate) window_bytes: u64,
}

impl View {
    /// The fewest members that are more than half.
    pub fn majority(&self) -> usize {
        self.members.len() / 2 + 1
    }

    /// Whether these members would be a majority of the smallest next view, which leavers may fill up.
    pub(crate) fn can_outlast_leavers(&self, stayers: Ranks) -> bool {
        2 * stayers.len() > self.majority()
    }

    /// Whether these members can carry a phase of a flush, if those of `resumed` have come back from a file.
    ///
    /// One such file may be an old copy, which has forgotten its votes. So it takes a majority without
    /// them, or else so many that they meet every majority in two.
    pub(crate) fn is_quorum(&self, voters: Ranks, resumed: Ranks) -> bool {
        let has_no_rival = self.configuration.roster.len() == 1 && !voters.is_empty();
        (voters - resumed).len() >= self.majority()
            || 2 * voters.len() >= self.members.len() + 2
            || has_no_rival
    }

    /// Whether it is a durable founder's, which sends nothing until there is a second disk.
    pub fn awaits_second_disk(&self) -> bool {
        let is_all_there_is = self.configuration.roster.len() == 1 || self.has_sole_survivor();
        self.configuration.durable && self.members.len() == 1 && !is_all_there_is
    }

    /// Whether so many members are no majority of the roster, so that even a lossy one is worth having.
    pub(crate) fn needs_more_than(&self, members: usize) -> bool {
        2 * members <= self.configuration.roster.len()
    }

    pub(crate) fn commits_on_two_disks(&self) -> bool {
        self.configuration.durable && self.members.len() > 1 || self.awaits_second_disk()
    }

    /// Whether a member may deliver a committed chunk, and promise a ballot, before it has synced them, so that only
    /// a majority of the disks is waited for. In a smaller view that would gain little, and a stable send could be on only two.
    pub(crate) fn outruns_disks(&self) -> bool {
        let Configuration { durable, format, .. } = *self.configuration;
        durable && format >= Format::V8 && self.members.len() >= 5
    }

    /// How many bytes all senders together may have sent that some member has yet to deliver or sync. It is a quarter of the
    /// smallest budget among the members.
    pub fn window_bytes(&self) -> u64 {
        self.window_bytes
    }

    /// Where this member stands in [`View::members`].
    pub fn rank_of(&self, member: &Member) -> Option<usize> {
        self.members.iter().position(|listed| listed == member)
    }

    pub(crate) fn rank_of_server(&self, server: &Name) -> Option<usize> {
        self.members.iter().position(|listed| listed.server == *server)
    }

    /// Whether a view that came off the wire is one that the protocol could have made.
    pub(crate) fn is_well_formed(&self) -> bool {
        (1..=MAX_MEMBERS).contains(&self.members.len())
            && self.configuration.is_well_formed()
            && self.forced.as_ref().is_none_or(|forced| forced.is_well_formed())
            && self.members.iter().all(|member| self.configuration.lists(&member.server))
            && (self.members.iter().enumerate())
                .all(|(rank, member)| self.rank_of_server(&member.server) == Some(rank))
    }
}

impl fmt::Display for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:x}.{}", self.server, self.process, self.stay)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:x}", self.round, self.nonce)
    }
}

impl fmt::Display for ViewId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}#{}", self.epoch, self.number)
    }
}

macro_rules! debug_as_display {
    ($($name:ty),*) => {$(
        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    )*};
}
debug_as_display!(Member, Epoch, ViewId);

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Each letter is a server.
    pub fn configuration(roster: &str) -> Arc<Configuration> {
        Arc::new(Configuration::new(roster.chars().map(|it| it.to_string().parse().unwrap())))
    }

    pub fn view_of(members: &str, roster: &str) -> View {
        let member = |server: &Name| Member { server: server.clone(), process: 1, stay: 1 };
        View {
            id: ViewId::default(),
            members: configuration(members).roster.iter().map(member).collect(),
            origin: Origin::FirstStart,
            identity: Identity(1),
            configuration: configuration(roster),
            app_settings_in_doubt: false,
            forced: None,
            window_bytes: 0,
        }
    }
}
