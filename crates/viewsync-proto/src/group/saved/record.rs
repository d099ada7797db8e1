//! The records of a saved file.
//!
//! A file is a head, the application's snapshot, and then what the protocol held beyond that snapshot.
//! The latter is in postfix order: a view and its chunks come before the record that says whose they are.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::chunk::Chunk;
use crate::event::Messages;
use crate::name::Name;
use crate::ranks::Rank;
use crate::storage::BadRecord;
use crate::view::{View, ViewId};
use crate::wire::{Ballot, HeldState, Proposal, Split};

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
    /// A sender's next chunk in those.
    #[n(7)]
    Chunk(#[n(0)] Rank, #[n(1)] Chunk),
    /// The view ended by this decision. Any streams are its cut.
    #[n(8)]
    Closed(#[n(0)] Box<Proposal>),
    /// The streams were kept for a founder.
    #[n(9)]
    Remains(#[n(0)] RemainsMarks),
    /// The last view that was queued for the application.
    #[n(10)]
    Installed(#[n(0)] ViewId),
    /// The server stopped as a member of the view, with those streams.
    #[n(11)]
    Member(#[n(0)] Box<Votes>),
    /// It stopped while it was fetching the cut of the closed view.
    #[n(12)]
    Installer,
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
    #[n(3)]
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
}

impl Head {
    /// Raised only by a change that an earlier build would misread.
    pub const VERSION: u32 = 1;

    pub fn parse(bytes: &[u8], server: &Name) -> Result<Head, BadRecord> {
        match Record::parse(bytes)? {
            Record::Head(head) if head.version > Head::VERSION => {
                Err(BadRecord(format!("version {} is that of a later build", head.version)))
            }
            Record::Head(head) if head.server != *server => {
                Err(BadRecord(format!("it was saved by server {}", head.server)))
            }
            Record::Head(head) if head.view.is_well_formed() => Ok(*head),
            _ => Err(BadRecord("the file does not begin with a head".to_owned())),
        }
    }
}

/// How far one sender's stream had got.
#[derive(Debug, Clone, Copy, Encode, Decode)]
#[cbor(map)]
pub(crate) struct StreamMarks {
    #[n(0)]
    pub discarded: u64,
    #[n(1)]
    pub queued: u64,
    #[n(2)]
    pub committed: u64,
}

/// The fields of [`Remains`](crate::group::recovery::Remains) that outlast an attempt to found.
#[derive(Debug, Clone, Encode, Decode)]
#[cbor(map)]
pub(crate) struct RemainsMarks {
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
    pub fn to_bytes(&self) -> Bytes {
        minicbor::to_vec(self).expect("a vector takes any write").into()
    }

    pub fn parse(bytes: &[u8]) -> Result<Record, BadRecord> {
        minicbor::decode(bytes).map_err(|error| BadRecord(error.to_string()))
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
