//! The small changes that commands are turned into.

use minicbor::{Decode, Encode};

/// A result, and never a command: applying one needs no clock, no randomness and no script.
#[derive(Debug, Clone, Copy, PartialEq, Encode, Decode)]
#[cbor(map)]
#[rustfmt::skip]
#[allow(missing_docs, reason = "each variant says what its fields are")]
pub enum Edit<'a> {
    /// Makes the key a string, whatever it was.
    #[n(0)] Set {
        #[cbor(b(0), with = "minicbor::bytes")] key: &'a [u8],
        #[cbor(b(1), with = "minicbor::bytes")] value: &'a [u8],
        #[n(2)] deadline_ms: Option<u64>,
    },
    /// Overwrites part of a string, which is padded with zeros if it is too short.
    #[n(1)] Patch {
        #[cbor(b(0), with = "minicbor::bytes")] key: &'a [u8],
        #[n(1)] offset: usize,
        #[cbor(b(2), with = "minicbor::bytes")] bytes: &'a [u8],
    },
    /// Also stands for the removal of a collection's last member.
    #[n(2)] Delete {
        #[cbor(b(0), with = "minicbor::bytes")] key: &'a [u8],
    },
    /// Deletes a key because the owner found that its time was up.
    #[n(3)] Expire {
        #[cbor(b(0), with = "minicbor::bytes")] key: &'a [u8],
    },
    /// Sets or clears the last millisecond of Unix time in which the key exists.
    #[n(4)] Deadline {
        #[cbor(b(0), with = "minicbor::bytes")] key: &'a [u8],
        #[n(1)] deadline_ms: Option<u64>,
    },
    /// Copies a value and its deadline.
    #[n(5)] Copy {
        #[cbor(b(0), with = "minicbor::bytes")] from: &'a [u8],
        #[cbor(b(1), with = "minicbor::bytes")] to: &'a [u8],
    },
    /// Moves a value and its deadline.
    #[n(6)] Rename {
        #[cbor(b(0), with = "minicbor::bytes")] from: &'a [u8],
        #[cbor(b(1), with = "minicbor::bytes")] to: &'a [u8],
    },
    /// Sets a field of a hash. Like the next three, it creates the key if need be.
    #[n(7)] PutField {
        #[cbor(b(0), with = "minicbor::bytes")] key: &'a [u8],
        #[cbor(b(1), with = "minicbor::bytes")] field: &'a [u8],
        #[cbor(b(2), with = "minicbor::bytes")] value: &'a [u8],
    },
    /// Adds to a set.
    #[n(8)] PutMember {
        #[cbor(b(0), with = "minicbor::bytes")] key: &'a [u8],
        #[cbor(b(1), with = "minicbor::bytes")] member: &'a [u8],
    },
    /// Adds to a sorted set, or changes a score.
    #[n(9)] PutScore {
        #[cbor(b(0), with = "minicbor::bytes")] key: &'a [u8],
        #[cbor(b(1), with = "minicbor::bytes")] member: &'a [u8],
        #[n(2)] score: f64,
    },
    /// Adds to a list.
    #[n(10)] Insert {
        #[cbor(b(0), with = "minicbor::bytes")] key: &'a [u8],
        #[n(1)] rank: usize,
        #[cbor(b(2), with = "minicbor::bytes")] element: &'a [u8],
    },
    /// Takes from a hash, a set or a sorted set, and leaves something there.
    #[n(11)] Remove {
        #[cbor(b(0), with = "minicbor::bytes")] key: &'a [u8],
        #[cbor(b(1), with = "minicbor::bytes")] member: &'a [u8],
    },
    /// Takes from a list, a sorted set or a stream, and leaves something there.
    #[n(12)] RemoveRange {
        #[cbor(b(0), with = "minicbor::bytes")] key: &'a [u8],
        #[n(1)] rank: usize,
        #[n(2)] count: usize,
    },
    /// Deletes every key that is served.
    #[n(13)] Flush,
    /// Changes nothing, but reaches every member in order with the changes.
    #[n(14)] Publish {
        #[cbor(b(0), with = "minicbor::bytes")] channel: &'a [u8],
        #[cbor(b(1), with = "minicbor::bytes")] message: &'a [u8],
        #[n(2)] is_sharded: bool,
    },
    /// Keeps a script for any later owner. A replica does not compile it.
    #[n(15)] LoadScript {
        #[cbor(b(0), with = "minicbor::bytes")] source: &'a [u8],
    },
    /// Forgets every script.
    #[n(16)] FlushScripts,
    /// Changes which pieces are held. Like the next two, it is only for groups in format 8.
    #[n(17)] Piece {
        #[n(0)] change: PieceChange,
        #[cbor(b(1), with = "minicbor::bytes")] piece: &'a [u8],
    },
    /// Edits to hidden keys, end to end. They count as one, and cause no events.
    #[n(18)] Hidden {
        #[cbor(b(0), with = "minicbor::bytes")] edits: &'a [u8],
    },
    /// Replaces the [caller's own record](crate::Engine::note). From then on the group holds only named pieces.
    #[n(19)] Note {
        #[cbor(b(0), with = "minicbor::bytes")] note: &'a [u8],
    },
    /// Sets one of the records that make up a stream, and creates the key if need be. It is only for groups in format 8.
    #[n(23)] PutRecord {
        #[cbor(b(0), with = "minicbor::bytes")] key: &'a [u8],
        #[cbor(b(1), with = "minicbor::bytes")] name: &'a [u8],
        #[cbor(b(2), with = "minicbor::bytes")] value: &'a [u8],
    },
    /// One step in cutting a piece in two, before this slot. It sorts the keys whose order is below that.
    #[n(30)] Cut {
        #[cbor(b(0), with = "minicbor::bytes")] piece: &'a [u8],
        #[n(1)] at: u16,
        #[n(2)] below: u64,
    },
}

/// What becomes of [a piece](crate::Piece::encode).
#[derive(Debug, Clone, Copy, PartialEq, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub enum PieceChange {
    /// It is what the group has held so far.
    #[n(0)] Name,
    /// It is held from now on, empty and hidden. It must overlap no other.
    #[n(1)] Add,
    /// Its keys are served.
    #[n(2)] Show,
    /// Its keys are only kept.
    #[n(3)] Hide,
    /// It is no longer held, and its keys are gone.
    #[n(4)] Erase,
    /// Its keys are deleted.
    #[n(5)] Flush,
}

impl<'a> Edit<'a> {
    /// The key that it writes.
    pub fn key(&self) -> Option<&'a [u8]> {
        match *self {
            Edit::Set { key, .. }
            | Edit::Patch { key, .. }
            | Edit::Delete { key }
            | Edit::Expire { key }
            | Edit::Deadline { key, .. }
            | Edit::Copy { to: key, .. }
            | Edit::Rename { to: key, .. }
            | Edit::PutField { key, .. }
            | Edit::PutMember { key, .. }
            | Edit::PutScore { key, .. }
            | Edit::Insert { key, .. }
            | Edit::PutRecord { key, .. }
            | Edit::Remove { key, .. }
            | Edit::RemoveRange { key, .. } => Some(key),
            Edit::Flush
            | Edit::Publish { .. }
            | Edit::LoadScript { .. }
            | Edit::FlushScripts
            | Edit::Piece { .. }
            | Edit::Cut { .. }
            | Edit::Hidden { .. }
            | Edit::Note { .. } => None,
        }
    }
}
