//! What the members of a group say to each other about its partitions.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use viewsync_proto::SendError;

use super::assignment::Term;
use crate::receipt::Receipt;

/// Covers any [`Header`].
pub(super) const HEADER_BYTES: usize = 64;

/// Begins each broadcast. The application's bytes follow, if there are any.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum Header {
    /// For a partition's log.
    Entry(Term, Place),
    /// From the successor: confirm nothing more of this term. It may be one that has yet to open.
    Fence(Term),
    /// From the owner or the witness, which has stopped. Its log was this long.
    Fenced(Term, u64),
    /// The application's own, and in no log.
    Announcement,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize, Encode, Decode)]
pub(super) struct Place {
    #[n(0)]
    pub index: u64,
    /// The log may be applied up to here.
    #[n(1)]
    pub settled: u64,
    #[n(2)]
    pub kind: Kind,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub(super) enum Kind {
    #[n(0)]
    Decision,
    /// It opens its term, and so ends the last one at the index before.
    #[n(1)]
    Opening,
    /// An opening that ends the last term but one. Nothing of the term between counts, if there is any.
    #[n(2)]
    Skip,
}

/// A direct message, about one term. Any may be lost.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum Note {
    /// The author's log is this long, and it has not been fenced.
    Confirm(u64),
    Ping,
    Pong,
    /// In place of a pong, from an owner whose application has long had a backlog.
    Behind,
}

/// The way out of a partition, to the members of its view.
pub(super) trait Outlet {
    /// Tied to the view.
    fn broadcast(&mut self, header: Header, payload: &[u8]) -> Result<Receipt, SendError>;
    fn tell(&mut self, rank: usize, term: Term, note: Note);
    /// The round trip that the path to a member needs.
    fn distance(&self, rank: usize) -> std::time::Duration;
}

pub(super) fn encode(head: &impl Serialize, payload: &[u8]) -> Bytes {
    let bytes = Vec::with_capacity(HEADER_BYTES + payload.len());
    let mut bytes = postcard::to_extend(head, bytes).expect("writing to a Vec cannot fail");
    bytes.extend_from_slice(payload);
    bytes.into()
}
