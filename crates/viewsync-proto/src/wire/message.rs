//! The messages of the group protocol, but for those of [`recovery`](super::recovery).
//!
//! Any of them may be lost or repeated. They are [tagged](crate::tagged).

use std::sync::Arc;

use minicbor::{Decode, Encode};

use super::data::{Data, ShareRequest};
use super::recovery::Recovery;
use crate::configuration::{Configuration, MAX_MEMBERS};
use crate::format::Format;
use crate::name::Name;
use crate::ranks::{Rank, Ranks};
use crate::status::Change;
use crate::view::{Member, View, ViewId};

#[derive(Debug, Clone, Encode, Decode)]
pub(crate) enum Message {
    #[n(0)]
    InView(#[n(0)] ViewId, #[n(1)] InView),
    /// About one state transfer, which goes by a number that the learner draws.
    #[n(1)]
    Transfer(#[n(0)] u64, #[n(1)] Transfer),
    /// With the group's identity, if the author knows it, to show that it is no stranger.
    #[n(2)]
    Recovery(#[n(0)] Recovery),
}

impl Message {
    /// The newest format that it shows the group to have, or to be about to. What a file asks for does not count.
    pub fn group_format(&self) -> Option<Format> {
        let proposal = match self {
            Message::InView(_, InView::Accept(_, proposal) | InView::Decided(proposal)) => proposal,
            Message::InView(_, InView::Relay(_, Request::Accept(_, proposal))) => proposal,
            Message::InView(_, InView::Promise(_, promise)) => &promise.accepted.as_ref()?.1,
            Message::Recovery(
                Recovery::Standing(standing) | Recovery::Promise { standing, .. },
            ) => {
                return standing.notes().map(|note| note.configuration.format).max();
            }
            _ => return None,
        };
        Some(proposal.next.configuration.format)
    }
}

/// Between the members of one view.
#[derive(Debug, Clone, Encode, Decode)]
pub(crate) enum InView {
    #[n(0)]
    Data(#[cbor(n(0), with = "super::frame::lean")] Data),
    #[n(1)]
    ShareRequest(#[n(0)] ShareRequest),
    #[n(2)]
    HealthReport(#[n(0)] HealthReport, #[n(1)] ProbeKind),
    /// "Are you still in this view, and not wedged?"
    #[n(3)]
    Check(#[n(0)] u64),
    #[n(4)]
    Checked(#[n(0)] u64),
    #[n(5)]
    Prepare(#[n(0)] Ballot),
    #[n(6)]
    Promise(#[n(0)] Ballot, #[n(1)] Box<Promise>),
    #[n(7)]
    Accept(#[n(0)] Ballot, #[n(1)] Box<Proposal>),
    #[n(8)]
    Accepted {
        #[n(0)]
        ballot: Ballot,
        #[n(1)]
        has_resumed: bool,
    },
    /// "I have promised this higher ballot."
    #[n(9)]
    Outbid(#[n(0)] Ballot),
    #[n(10)]
    Decided(#[n(0)] Box<Proposal>),
    /// "I am still in this view. Is it over?"
    #[n(11)]
    Behind,
    /// "The view after this one is over too", so whoever is still in this one is out.
    #[n(12)]
    Superseded,
    /// "I am not the member that this view lists." Only one that resumes from a file takes that back.
    #[n(13)]
    Gone,
    #[n(14)]
    Fetch(#[n(0)] Vec<Want>),
    /// Answers `Fetch`, or forestalls it, with chunks as the frame's pieces.
    #[n(15)]
    Repair,
    /// Answers the [`ShareRequest`] of this number, with the bytes that are granted.
    #[n(16)]
    ShareGranted(#[n(0)] u64, #[n(1)] u64),
    /// What the author's file asks for, if that is not the view's own configuration.
    #[n(17)]
    DesiredConfig(#[cbor(n(0), with = "crate::tagged::optional_arc")] Option<Arc<Configuration>>),
    /// "My disk is full."
    #[n(18)]
    DiskFull,
    /// A coordinator's request, which the recipient passes on to these members. An `Accept`
    /// may have chunks of the cut as its pieces.
    #[n(19)]
    Relay(#[n(0)] Ranks, #[n(1)] Request),
    /// "The proposal of this ballot has been decided."
    #[n(20)]
    Chosen(#[n(0)] Ballot),
}

/// The messages that may be relayed.
#[derive(Debug, Clone, Encode, Decode)]
pub(crate) enum Request {
    #[n(0)]
    Prepare(#[n(0)] Ballot),
    #[n(1)]
    Accept(#[n(0)] Ballot, #[n(1)] Box<Proposal>),
    #[n(2)]
    Chosen(#[n(0)] Ballot),
}

impl From<Request> for InView {
    fn from(request: Request) -> InView {
        match request {
            Request::Prepare(ballot) => InView::Prepare(ballot),
            Request::Accept(ballot, proposal) => InView::Accept(ballot, proposal),
            Request::Chosen(ballot) => InView::Chosen(ballot),
        }
    }
}

impl InView {
    /// Whether it is acted on even if its author is not a member of the view. Joiners fetch and serve
    /// a cut, and anyone who has heard of a decision passes it on.
    pub fn is_open_to_non_members(&self) -> bool {
        matches!(
            self,
            InView::Decided(_)
                | InView::Chosen(_)
                | InView::Superseded
                | InView::Fetch(_)
                | InView::Repair
        )
    }

    /// Whether its author keeps sending it until answered. Only these are told that they are out of
    /// date, so that the stragglers of an ordinary flush cause no more traffic.
    pub fn expects_answer(&self) -> bool {
        matches!(
            self,
            InView::Data(Data::Greeting { .. })
                | InView::HealthReport(_, ProbeKind::Asking(_) | ProbeKind::Alarmed(..))
                | InView::Prepare(_)
                | InView::Accept(..)
                | InView::Behind
                | InView::Fetch(_)
        )
    }
}

/// What one member thinks of the others and of itself.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct HealthReport {
    #[n(0)]
    pub crashed: Ranks,
    #[n(1)]
    pub silent: Ranks,
    /// Those whom the author reaches only through a relay.
    #[n(2)]
    pub relayed: Ranks,
    /// Those of them whose relay is not on the roster. It was chosen for the sake of another group.
    #[n(3)]
    pub bridged: Ranks,
    /// Those who for ten seconds have acknowledged none of the author's chunks, while a majority has.
    #[n(4)]
    pub unreached: Ranks,
    #[n(5)]
    pub lag: Lag,
    #[n(6)]
    pub wedged: bool,
    /// It wants to leave, or has a learner to bring in.
    #[n(7)]
    pub wants_change: bool,
    /// It has come back from a file, perhaps in another process than the view lists.
    #[n(8)]
    pub has_resumed: bool,
    /// It has a vote that is waiting for its disk.
    #[cbor(n(9), skip_if = "std::ops::Not::not")]
    pub is_syncing_vote: bool,
    /// It wants no place in the next view, and is in a flush or waits for a third member.
    #[cbor(n(10), skip_if = "std::ops::Not::not")]
    pub is_leaving: bool,
    /// Its application has gone without leaving, so its leave counts as a failure.
    #[cbor(n(11), skip_if = "std::ops::Not::not")]
    pub is_abandoned: bool,
    /// Those whose direct path from or to the author loses far more packets than its other paths do.
    #[cbor(n(12), default, skip_if = "Ranks::is_none")]
    pub lossy: Ranks,
}

/// How the author's application is doing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum Lag {
    #[default]
    #[n(0)]
    KeepingUp,
    /// Not behind, but lately too close to it to show that the load is bearable.
    #[n(1)]
    Strained,
    #[n(2)]
    Behind,
    /// Behind for so long that it should go, unless most others are behind too.
    #[n(3)]
    Lagging,
    /// Lagging, and in all that time it has acknowledged nothing.
    #[n(4)]
    Hung,
}

/// What a health report asks of its recipient. The number is the time on the clock of whoever asked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub(crate) enum ProbeKind {
    /// Nothing.
    #[n(0)]
    Telling,
    /// To answer with its own.
    #[n(1)]
    Asking(#[n(0)] u64),
    /// To answer, and to ask these members, whose answers are overdue.
    #[n(2)]
    Alarmed(#[n(0)] u64, #[n(1)] Ranks),
    /// Nothing: it answers a probe.
    #[n(3)]
    Answering(#[n(0)] u64),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Ballot {
    #[n(0)]
    pub round: u64,
    #[n(1)]
    pub coordinator: Rank,
    /// Tells apart the lives of a coordinator, which may have resumed from a file that lacks its last ballot.
    #[n(2)]
    pub incarnation: u64,
}

impl Ballot {
    /// In a view that [outruns its disks](View::outruns_disks), promises up to this one are not synced. So a member
    /// that has resumed there may have forgotten any of them, and acts as if it had made this.
    pub const LAST_UNSYNCED: Ballot = Ballot { round: 1, coordinator: MAX_MEMBERS, incarnation: 0 };
}

#[derive(Debug, Clone, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Promise {
    /// For each sender, the last chunk that the author holds.
    #[n(0)]
    pub held: Vec<u64>,
    /// For each sender, the last chunk that the author no longer keeps.
    #[n(1)]
    pub discarded: Vec<u64>,
    #[n(2)]
    pub accepted: Option<(Ballot, Proposal)>,
    #[n(3)]
    pub learners: Vec<Sponsored>,
    #[n(4)]
    pub leaving: bool,
    /// Whether the author's application has taken this view.
    #[n(5)]
    pub has_taken_view: bool,
    /// What the author's file asks for, if that is not the view's own configuration.
    #[cbor(n(6), with = "crate::tagged::optional_arc")]
    pub desired: Option<Arc<Configuration>>,
    #[n(7)]
    pub window_bytes: u64,
    /// If the author has come back from a file, its name in the next view.
    #[n(8)]
    pub resumed_as: Option<Member>,
    /// The number of a view before which the author's application owes no acknowledgement. From the second format.
    #[n(9)]
    pub delivered_before: Option<u64>,
    /// If the promise is not on disk: for each sender, the last chunk that is. From format 8.
    #[n(10)]
    pub synced: Option<Vec<u64>>,
    /// Whether at most half a window waits for the author's application. Release 0.4.0 does not say.
    #[n(11)]
    pub has_short_queue: Option<bool>,
}

impl Promise {
    /// Whether its author will hold at most a window for its application when the next view begins. A view that it has
    /// not taken adds only half of one, since no sender gets more than an equal share before all have.
    pub fn has_room(&self) -> bool {
        self.has_taken_view || self.has_short_queue == Some(true)
    }

    /// Whether it has the shape of a promise made in this view.
    pub fn fits(&self, view: &View) -> bool {
        let size = view.members.len();
        self.held.len() == size
            && self.discarded.len() == size
            && self.synced.as_ref().is_none_or(|it| it.len() == size)
            && self.desired.as_ref().is_none_or(|desired| desired.is_well_formed())
            && self.learners.iter().all(|learner| learner.position.len() == size)
            && self.accepted.as_ref().is_none_or(|(_, proposal)| proposal.follows(view))
    }
}

/// A learner that its donor puts forward.
#[derive(Debug, Clone, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Sponsored {
    #[n(0)]
    pub member: Member,
    /// For each sender, the last chunk that it has.
    #[n(1)]
    pub position: Vec<u64>,
    #[n(2)]
    pub window_bytes: u64,
}

/// The value that a view change decides.
#[derive(Debug, Clone, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Proposal {
    #[cbor(n(0), with = "crate::tagged::arc")]
    pub next: Arc<View>,
    /// For each sender, its last chunk in the old view.
    #[n(1)]
    pub cut: Vec<u64>,
    /// For each sender, a chunk that every member of `next` has, a lone joiner aside. A joiner keeps all
    /// that follow it, so that anyone who has installed `next` can help anyone who has not.
    #[n(2)]
    pub base: Vec<u64>,
    /// For each sender, whom to ask first for missing chunks. Only a hint: it may differ by ballot.
    #[n(3)]
    pub holders: Vec<Rank>,
    #[n(4)]
    pub changes: Vec<(Name, Change)>,
    /// Whether every kept member [has room](Promise::has_room) for the next view's equal shares.
    #[n(5)]
    pub all_have_room: bool,
    #[n(6)]
    pub delivered: Option<Delivered>,
}

/// The least [`Promise::delivered_before`] of the members that a flush keeps, and of those that it drops.
#[derive(Debug, Clone, Copy, Default, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Delivered {
    #[n(0)]
    pub by_kept: u64,
    #[n(1)]
    pub by_dropped: u64,
}

impl Proposal {
    pub fn joiners(&self) -> impl Iterator<Item = &Name> {
        self.changes
            .iter()
            .filter(|(_, change)| *change == Change::Joined)
            .map(|(server, _)| server)
    }

    /// Whether it has the shape of a successor to this view.
    pub fn follows(&self, view: &View) -> bool {
        let size = view.members.len();
        self.next.id == view.id.next()
            && self.next.identity == view.identity
            && self.next.is_well_formed()
            && self.cut.len() == size
            && self.base.len() == size
            && self.holders.len() == size
            && self.holders.iter().all(|&holder| holder < size)
            && self.changes.len() <= size + self.next.members.len()
    }
}

#[derive(Debug, Clone, Copy, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Want {
    #[n(0)]
    pub sender: Rank,
    #[n(1)]
    pub first: u64,
    #[n(2)]
    pub last: u64,
}

impl Want {
    /// What one who holds this much lacks of a cut.
    pub fn between(held: &[u64], cut: &[u64]) -> impl Iterator<Item = Want> + Clone {
        let streams = held.iter().zip(cut).enumerate().filter(|(_, (held, last))| held < last);
        streams.map(|(sender, (&held, &last))| Want { sender, first: held + 1, last })
    }
}

/// Between a learner and its donor.
#[derive(Debug, Clone, Encode, Decode)]
pub(crate) enum Transfer {
    #[n(0)]
    Learn(#[n(0)] Learn),
    /// The feed's items are the frame's pieces.
    #[n(1)]
    Feed,
    #[n(2)]
    Report(#[n(0)] Report),
    #[n(3)]
    Withdraw,
    /// "I am not feeding you." If a view is named, also: "and I will not sponsor you in it."
    #[n(4)]
    Decline(#[n(0)] Option<ViewId>),
    /// "The group has left you too far behind." A `Decline` follows, if it is needed.
    #[n(5)]
    Outrun,
}

/// A view, and the last chunk of each sender there that a state has.
pub(crate) type Position = (ViewId, Vec<u64>);

#[derive(Debug, Clone, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Learn {
    #[n(0)]
    pub member: Member,
    #[n(1)]
    pub window_bytes: u64,
    /// Where its application stands, if that can go on without a snapshot.
    #[n(2)]
    pub position: Option<Position>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Report {
    /// Items of the feed that have arrived.
    #[n(0)]
    pub received: u64,
    /// Parts of the snapshot that the application has applied.
    #[n(1)]
    pub applied_parts: u64,
    /// The cost of those that its application has been through, which may be long after they were stored.
    #[n(2)]
    pub loaded_bytes: u64,
    /// Of the items that follow the snapshot: the cost of all that it has ever had room for, and of those
    /// that it has queued for its application.
    #[n(3)]
    pub granted_bytes: u64,
    #[n(4)]
    pub replayed_bytes: u64,
    /// Whether it would be ready if it were level.
    #[n(5)]
    pub is_eligible: bool,
    /// Whether its application is slow to take what it is given.
    #[n(6)]
    pub strained: bool,
    /// If it is ready to be admitted: in which view, and its last chunk of each sender there.
    #[n(7)]
    pub ready: Option<Position>,
}
