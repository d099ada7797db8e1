//! What the members of a group say to each other about its partitions.
//!
//! Broadcasts reach the disk, from where a later build may load them, so they have a version, as
//! [the logs](crate::stored) have. Notices do not reach it.

use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode};
use viewsync_proto::{MAX_MESSAGE_BYTES, SendError, View, tagged};

use crate::assignment::Term;
use crate::network::{Network, Receipt};

const VERSION: u32 = 1;

/// Covers any [`Header`].
pub(super) const HEADER_BYTES: usize = 80;

/// The most that a decision or an announcement may hold.
pub const MAX_DECISION_BYTES: usize = MAX_MESSAGE_BYTES - HEADER_BYTES;

/// The first byte of each of this crate's notices. An application's own notices begin with another.
pub const NOTICE_TAG: u8 = 0;

/// Begins each broadcast, in a pair with the version. The application's bytes follow, if there are any.
#[derive(Debug, Clone, Copy, Encode, Decode)]
pub(super) enum Header {
    /// For a partition's log.
    #[n(0)]
    Entry(#[n(0)] Term, #[n(1)] Place),
    /// From the successor: confirm nothing more of this term. It may be one that has yet to open.
    #[n(1)]
    Fence(#[n(0)] Term),
    /// From the owner or the arbiter, which has stopped. Its log was this long.
    #[n(2)]
    Fenced(#[n(0)] Term, #[n(1)] u64),
    /// The application's own, and in no log.
    #[n(3)]
    Announcement,
}

impl Header {
    pub fn encode_with(self, payload: &[u8]) -> Vec<u8> {
        let mut message = Vec::with_capacity(HEADER_BYTES + payload.len());
        minicbor::encode((VERSION, self), &mut message).expect("writing to a Vec cannot fail");
        message.extend_from_slice(payload);
        message
    }

    pub fn split(message: &[u8]) -> Option<(Header, &[u8])> {
        let mut decoder = Decoder::new(message);
        let (version, header): (u32, Header) = decoder.decode().ok()?;
        (version == VERSION).then(|| (header, &message[decoder.position()..]))
    }
}

#[derive(Debug, Clone, Copy, Encode, Decode)]
pub(super) struct Place {
    #[n(0)]
    pub index: u64,
    /// The log may be applied up to here.
    #[n(1)]
    pub settled: u64,
    #[n(2)]
    pub kind: Kind,
    /// It ends a decision that is made of this many entries. With 0, more of its decision follows.
    #[n(3)]
    pub pieces: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Encode, Decode)]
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
#[derive(Debug, Clone, Copy, Encode, Decode)]
pub(super) enum Notice {
    /// The author's log is this long, and it has not been fenced.
    #[n(0)]
    Confirm(#[n(0)] u64),
    #[n(1)]
    Ping,
    #[n(2)]
    Pong,
    /// In place of a pong, from an owner whose application or disk has long had a backlog.
    #[n(3)]
    Behind,
    /// From an owner that has read, to its followers.
    #[n(4)]
    Check(#[n(0)] u64),
    /// The reply, from one that has not been fenced.
    #[n(5)]
    Checked(#[n(0)] u64),
}

impl Notice {
    pub fn encode(self, term: Term) -> Bytes {
        let mut notice = Vec::with_capacity(HEADER_BYTES);
        notice.push(NOTICE_TAG);
        tagged::append(notice, &(term, self)).into()
    }

    pub fn decode(notice: &[u8]) -> Option<(Term, Notice)> {
        minicbor::decode(notice.strip_prefix(&[NOTICE_TAG])?).ok()
    }
}

/// The way out of a partition, to the members of its view.
pub(super) trait Outlet {
    /// Tied to the view.
    fn broadcast(&mut self, header: Header, payload: &[u8]) -> Result<Box<dyn Receipt>, SendError>;
    fn barrier(&mut self) -> Box<dyn Receipt>;
    fn tell(&mut self, rank: usize, term: Term, notice: Notice);
    /// The round trip that the path to a member needs, with both ends as late as they have been.
    fn distance(&self, rank: usize) -> Duration;
    fn waker(&self) -> &Waker {
        Waker::noop()
    }
}

pub(super) struct Members<'a> {
    pub network: &'a mut dyn Network,
    pub view: &'a View,
}

impl Outlet for Members<'_> {
    fn broadcast(&mut self, header: Header, payload: &[u8]) -> Result<Box<dyn Receipt>, SendError> {
        let message = header.encode_with(payload);
        match payload {
            // Or a group whose disks are full could not open a term, and so could not even be read.
            [] => self.network.broadcast_from_reserve(self.view.id, &message),
            _ => self.network.broadcast(self.view.id, &message),
        }
    }

    fn barrier(&mut self) -> Box<dyn Receipt> {
        self.network.barrier(self.view.id)
    }

    fn tell(&mut self, rank: usize, term: Term, notice: Notice) {
        self.network.tell(&self.view.members[rank].server, notice.encode(term));
    }

    fn distance(&self, rank: usize) -> Duration {
        self.network.distance(&self.view.members[rank].server) + 2 * self.network.lateness()
    }

    fn waker(&self) -> &Waker {
        self.network.waker()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Released builds send these, so never edit them.
    #[test]
    fn notes_are_written_and_read_as_their_samples() {
        let term = Term { view: Default::default(), partition: 1, number: 2 };
        let samples: [(Notice, &[u8]); 6] = [
            (Notice::Confirm(7), b"\0\x81\x07"),
            (Notice::Ping, b"\x01\x80"),
            (Notice::Pong, b"\x02\x80"),
            (Notice::Behind, b"\x03\x80"),
            (Notice::Check(7), b"\x04\x81\x07"),
            (Notice::Checked(7), b"\x05\x81\x07"),
        ];
        for (notice, end) in samples {
            let sample = [b"\0\x82\x83\xa2\0\xa2\0\0\x01\0\x01\0\x01\x02\x82", end].concat();
            assert_eq!(notice.encode(term), sample);
            assert_eq!(
                format!("{:?}", Notice::decode(&sample)),
                format!("{:?}", Some((term, notice)))
            );
        }
    }
}
