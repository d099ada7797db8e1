//! The records of a saved file, and of a log.
//!
//! A file is a head, the application's snapshot, and then what the protocol held beyond that snapshot.
//! The latter is in postfix order: a view and its chunks come before the record that says whose they are.
//!
//! A log's checkpoint is such a file. Each record that is appended takes it one step further, so the log may
//! end after any of them.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::encode::Write;
use minicbor::{Decode, Encode, Encoder};

use crate::chunk::{Chunk, cost_of};
use crate::event::Messages;
use crate::name::Name;
use crate::ranks::Rank;
use crate::storage::BadRecord;
use crate::view::{View, ViewId};
use crate::wire::{Backings, Ballot, HeldState, Proposal, Split, StateMark};

#[derive(Debug, Clone, Encode, Decode)]
pub(crate) enum Record {
    #[n(0)]
    Head(#[n(0)] Box<Head>),
    #[n(1)]
    SnapshotPart(#[cbor(n(0), with = "crate::tagged::bytes")] Bytes),
    #[n(2)]
    SnapshotEnd,
    /// The view that the records after it belong to.
    #[n(3)]
    View(#[cbor(n(0), with = "crate::tagged::arc")] Arc<View>),
    /// A sender's chunk that was queued for the application, which is given it as the file is loaded.
    #[n(4)]
    Replay(#[n(0)] Rank, #[n(1)] Chunk),
    /// One that the application is given only if this server founds an epoch.
    #[n(5)]
    Unread(#[n(0)] Rank, #[n(1)] Chunk),
    /// Begins the view's streams, with an entry for each sender.
    #[n(6)]
    Streams(#[n(0)] Vec<StreamMarks>),
    /// A sender's next chunk in those or, when appended, in the last streams.
    #[n(7)]
    Chunk(#[n(0)] Rank, #[n(1)] Chunk),
    /// The view ended by this decision. Any streams are its cut.
    #[n(8)]
    Closed(#[n(0)] Box<Proposal>),
    /// The streams were kept for a founder.
    #[n(9)]
    Leftovers(#[n(0)] LeftoversMarks),
    /// The last view that was queued for the application.
    #[n(10)]
    Installed(#[n(0)] ViewId),
    /// The server stopped as a member of the view, with those streams.
    #[n(11)]
    Member(#[n(0)] Box<Votes>),
    /// It stopped while it was fetching the cut of the closed view.
    #[n(12)]
    Installer,
    /// It was a learner in the view, and the streams are what it kept. Appended, it begins a quick return.
    #[n(13)]
    Learner,
    /// These senders' marks in the last streams have moved on.
    #[n(14)]
    Marks(#[n(0)] Vec<(Rank, StreamMarks)>),
    /// A learner was fed this sender's chunk of this number.
    #[n(15)]
    Fed(#[n(0)] Rank, #[n(1)] u64, #[n(2)] Chunk),
    /// A learner's feed went on into this view.
    #[n(16)]
    Followed(#[cbor(n(0), with = "crate::tagged::arc")] Arc<View>),
    #[n(17)]
    Voted(#[n(0)] Box<Votes>),
    /// A member learnt how its view ends.
    #[n(18)]
    Decided(#[n(0)] Box<Proposal>),
    /// It installed the closed view's successor, and had resumed already or not.
    #[n(19)]
    Entered(#[cbor(n(0), with = "crate::tagged::arc")] Arc<View>, #[n(1)] bool),
    /// It gave up its place for good.
    #[n(20)]
    GaveUp,
    /// Likewise, and the records after this one are for a later checkpoint, but for the next two kinds.
    #[n(21)]
    Break,
    #[n(22)]
    Backings(#[n(0)] Backings),
    #[n(23)]
    Split(#[n(0)] Option<Split>),
    /// The wall clock, in milliseconds since the Unix epoch.
    #[n(24)]
    Clock(#[n(0)] u64),
}

/// All that a server needs to answer for a saved state without loading it.
#[derive(Debug, Clone, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Head {
    #[n(0)]
    pub version: u32,
    /// The newest view that the server knew of.
    #[cbor(n(1), with = "crate::tagged::arc")]
    pub view: Arc<View>,
    #[n(2)]
    pub is_hearsay: bool,
    #[cbor(n(3), encode_with = "as_stored")]
    pub state: HeldState,
    /// By the wall clock, in milliseconds since the Unix epoch.
    #[n(4)]
    pub saved_at_ms: u64,
    #[n(5)]
    pub split: Option<Split>,
    /// Whether the file has a place in that view, and so a vote until it is spent.
    #[n(6)]
    pub has_place: bool,
    /// Whose file it is. A copy at another server would have votes that this one never gave.
    #[n(7)]
    pub server: Name,
    #[cbor(n(8), default)]
    pub backings: Backings,
    /// Whether it has followed a [`Record::Break`].
    #[cbor(skip)]
    pub is_broken_off: bool,
    /// Whether it is of a log that may lack what was synced to it. That is a state, and neither a vote nor a proof.
    #[cbor(skip)]
    pub is_outdated: bool,
}

/// How far a process has come with loading it is not stored.
fn as_stored<C, W: Write>(
    state: &HeldState,
    out: &mut Encoder<W>,
    context: &mut C,
) -> Result<(), minicbor::encode::Error<W::Error>> {
    HeldState { saved: None, ..state.clone() }.encode(out, context)
}

impl Head {
    /// A start looks only at a file's head. So this is raised in any file of which an earlier build would misread
    /// some record, unless the format of `view` says so already.
    pub const VERSION: u32 = 1;

    pub fn parse(bytes: &[u8], server: &Name) -> Result<Head, BadRecord> {
        match Record::parse(bytes)? {
            Record::Head(head) if head.version > Head::VERSION => Err(BadRecord::OfLaterBuild(
                format!("version {} is that of a later build", head.version),
            )),
            Record::Head(head) if head.server != *server => {
                Err(BadRecord::Useless(format!("it was saved by server {}", head.server)))
            }
            Record::Head(head) if head.view.is_well_formed() => Ok(*head),
            _ => Err(BadRecord::Useless("the file does not begin with a head".to_owned())),
        }
    }

    /// Takes in the next record of its log.
    pub fn follow(&mut self, record: &Record) {
        let mut enter = |view: &Arc<View>, as_member: bool| {
            (self.view, self.is_hearsay, self.has_place) = (view.clone(), !as_member, as_member);
            self.state.mark = StateMark { view: view.id, as_member };
        };
        match record {
            Record::Backings(backings) => self.backings = backings.clone(),
            Record::Split(split) => self.split = split.clone(),
            _ if self.is_broken_off => {}
            Record::Entered(view, _) => enter(view, true),
            Record::Followed(view) => enter(view, false),
            Record::Decided(decision) => {
                self.view = decision.next.clone();
                self.has_place &= self.view.rank_of_server(&self.server).is_some();
            }
            Record::Learner => self.state.mark.as_member = false,
            Record::GaveUp => self.has_place = false,
            Record::Break => (self.has_place, self.is_broken_off) = (false, true),
            Record::Clock(at_ms) => self.saved_at_ms = *at_ms,
            _ => {}
        }
    }
}

/// How far one sender's stream had got.
#[derive(Debug, Clone, Copy, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct StreamMarks {
    #[n(0)]
    pub discarded: u64,
    #[n(1)]
    pub queued: u64,
    #[n(2)]
    pub committed: u64,
}

/// The fields of [`Leftovers`](crate::group::recovery::Leftovers) that outlast an attempt to found.
#[derive(Debug, Clone, Encode, Decode)]
#[cbor(map)]
pub(crate) struct LeftoversMarks {
    #[n(0)]
    pub me: Option<Rank>,
    #[n(1)]
    pub cut: Option<Vec<u64>>,
    #[n(2)]
    pub is_reached: bool,
    #[n(3)]
    pub follows_unread: bool,
    #[n(4)]
    pub given: Vec<u64>,
    #[n(5)]
    pub accepted: Option<(Ballot, Vec<u64>)>,
}

/// What a member has undertaken in its view's flush.
#[derive(Debug, Clone, Default, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Votes {
    #[n(0)]
    pub promised: Option<Ballot>,
    #[n(1)]
    pub accepted: Option<(Ballot, Proposal)>,
    /// Whether it had resumed already when it installed the view. If its disk was an old copy, it may
    /// have been in the view before, and these are not all of its votes.
    #[n(2)]
    pub entered_resumed: bool,
}

impl Record {
    /// Whether a vote may rest on it, and so must wait until it is synced.
    pub fn is_binding(&self) -> bool {
        !matches!(self, Record::Chunk(..) | Record::Fed(..) | Record::Marks(_) | Record::Clock(_))
    }

    /// About how much it takes while it waits for the log.
    pub fn cost(&self) -> usize {
        match self {
            Record::Chunk(_, chunk) | Record::Fed(.., chunk) => chunk.cost(),
            _ => cost_of(0),
        }
    }

    pub fn to_bytes(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(self.cost());
        minicbor::encode(self, &mut bytes).expect("a vector takes any write");
        bytes.into()
    }

    /// The same for many, which share one buffer. A busy group logs tens of thousands a second.
    pub fn all_to_bytes(records: &[Record]) -> Vec<Bytes> {
        let mut bytes = Vec::with_capacity(records.iter().map(Record::cost).sum());
        let mut ends = Vec::with_capacity(records.len());
        for record in records {
            minicbor::encode(record, &mut bytes).expect("a vector takes any write");
            ends.push(bytes.len());
        }
        let (bytes, mut start) = (Bytes::from(bytes), 0);
        ends.into_iter().map(|end| bytes.slice(std::mem::replace(&mut start, end)..end)).collect()
    }

    /// The bytes have passed a checksum, so if they do not decode, that is not damage.
    pub fn parse(bytes: &[u8]) -> Result<Record, BadRecord> {
        let record: Record = minicbor::decode(bytes).map_err(|error| {
            BadRecord::OfLaterBuild(format!("a record does not decode: {error}"))
        })?;
        record.view().map_or(Ok(()), |view| BadRecord::check(view.configuration.format))?;
        Ok(record)
    }

    fn view(&self) -> Option<&View> {
        Some(match self {
            Record::Head(head) => &head.view,
            Record::View(view) | Record::Followed(view) | Record::Entered(view, _) => view,
            Record::Closed(decision) | Record::Decided(decision) => &decision.next,
            Record::Member(votes) | Record::Voted(votes) => &votes.accepted.as_ref()?.1.next,
            _ => return None,
        })
    }

    /// A record of this `kind` for each, after its view where that changes.
    pub fn of_messages<'a>(
        all: impl Iterator<Item = &'a Messages>,
        kind: fn(Rank, Chunk) -> Record,
    ) -> Vec<Record> {
        let (mut records, mut last_view) = (Vec::new(), None);
        for messages in all {
            if last_view.replace(messages.view().id) != Some(messages.view().id) {
                records.push(Record::View(messages.view().clone()));
            }
            let (sender, chunk) = messages.chunk();
            records.push(kind(sender, chunk.clone()));
        }
        records
    }
}

/// What a node needs to know of a log at its start. Finding that is slow, and needs no node.
#[derive(Debug, Clone)]
pub struct LogSummary(pub(crate) Head);

impl LogSummary {
    /// `first` is the checkpoint's first record, and `appended` are all those after the checkpoint's mark.
    /// A log whose checkpoint has no record holds nothing.
    pub fn of(
        server: &Name,
        first: &[u8],
        appended: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<LogSummary, BadRecord> {
        let mut head = Head::parse(first, server)?;
        for record in appended {
            head.follow(&Record::parse(record.as_ref())?);
        }
        let is_sound = head.view.is_well_formed();
        is_sound
            .then_some(LogSummary(head))
            .ok_or_else(|| BadRecord::Useless("its view is impossible".into()))
    }

    /// Says that the log is a copy, or is known to have been longer. It is then a state, and neither a vote nor a proof.
    pub fn outdated(self) -> LogSummary {
        LogSummary(Head { has_place: false, is_outdated: true, ..self.0 })
    }
}
