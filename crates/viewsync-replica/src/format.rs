//! Decisions, announcements and snapshots. They go to other members and to disk, from where a later build may load them.
//!
//! Each is two CBOR items: the [`VERSION`], and the thing itself. Fields have numbers, which are never reused. A new
//! field must be optional, and older builds skip it. A change that they must not overlook needs a new version.

use bytes::Bytes;
use minicbor::decode::Error;
use minicbor::{Decode, Decoder, Encode, Encoder};
use viewsync_owners::{MAX_SPANNING_BYTES, Term};
use viewsync_proto::{Epoch, MAX_MESSAGE_BYTES, ViewId};

use crate::batch::{Outcome, Process, Replies};
use crate::era::EraAge;
use crate::share::Share;
use crate::skipped::Skipped;

const VERSION: u32 = 2;

/// All that one round changes. It has results and not commands, so that applying it needs no clock and no judgement.
#[derive(Default, Encode, Decode)]
#[cbor(map)]
pub struct Decision<'a> {
    /// As the engine sealed them.
    #[cbor(b(0), with = "minicbor::bytes")]
    pub edits: Option<&'a [u8]>,
    #[n(1)]
    pub records: Vec<Record>,
    /// It takes effect after the edits.
    #[n(2)]
    pub order: Option<Order>,
    /// The state's [`exclusive_halt`](crate::state::State::exclusive_halt) after that.
    #[n(3)]
    pub exclusive_halt: Option<u64>,
    /// While any key has a deadline.
    #[n(8)]
    pub stamp: Option<Stamp>,
    #[n(9)]
    pub loans: Option<SignedLoans>,
}

/// What has become of the engine's [loans](crate::lending), and in which term.
#[derive(Clone, Encode, Decode)]
pub struct SignedLoans {
    #[n(0)]
    pub term: Term,
    #[cbor(n(1), with = "viewsync_proto::tagged::bytes")]
    pub changes: Bytes,
}

/// The time by which an owner was setting deadlines.
#[derive(Clone, Copy, Encode, Decode)]
#[cbor(map)]
pub struct Stamp {
    #[n(0)]
    pub at_ms: i64,
    /// It had no second clock.
    #[n(1)]
    pub is_alone: bool,
    /// Its replica's [seed](crate::Config::seed).
    #[n(2)]
    pub by: u64,
}

/// A batch that changed something.
#[derive(Clone, Encode, Decode)]
#[cbor(map)]
pub struct Record {
    #[n(0)]
    pub session: u64,
    #[n(1)]
    pub number: u64,
    /// As far as each run's last change, since the requests after that can be made again.
    #[n(2)]
    pub replies: Option<Replies>,
    /// In place of those: the attempt that happened, whose replies are in its router's [`LocalReplies`](crate::LocalReplies).
    #[n(3)]
    pub local_attempt: Option<u32>,
    /// Whose batch it was, if that was forwarded.
    #[n(8)]
    pub process: Option<Process>,
}

impl Record {
    /// `None` if there was no room for its replies.
    pub(crate) fn outcome(&self) -> Option<Outcome> {
        self.replies.clone().map(Outcome::Replies).or(self.local_attempt.map(Outcome::Local))
    }
}

/// An operator's.
#[derive(Clone, Copy, PartialEq, Encode, Decode)]
#[cbor(index_only)]
pub enum Order {
    #[n(0)]
    Resume,
    #[n(1)]
    Halt,
}

/// The [digest](Skipped::digest) of the member with this rank. One that has skipped nothing says nothing.
#[derive(Encode, Decode)]
#[cbor(map)]
pub struct Announcement {
    #[n(0)]
    pub rank: usize,
    #[n(1)]
    pub digest: u64,
}

/// A snapshot is a header, the reply cache's records from the oldest on, and the engine's parts.
#[derive(Encode, Decode)]
#[cbor(map)]
pub enum Part<'a> {
    #[n(0)]
    Header {
        #[n(0)]
        share: Option<Share>,
        #[n(1)]
        epoch: Option<Epoch>,
        #[n(2)]
        is_halted: bool,
        #[n(3)]
        era: EraAge,
        #[n(4)]
        skipped: Skipped,
        #[n(5)]
        reply_cache_covers_from: Option<ViewId>,
        #[n(6)]
        ancestors: Option<Vec<Epoch>>,
        #[n(7)]
        exclusive_halt: Option<u64>,
        /// Set in a halted state whose era is known to count every `HALT`, as that of release 0.2.0 does not.
        #[n(13)]
        counts_halts: Option<bool>,
        #[n(12)]
        stamp: Option<Stamp>,
        /// Only in a managed group, and so from format 8 on.
        #[n(14)]
        unsure_since: Option<Epoch>,
        /// Set in a state that has skipped something, unless it [may lack sales](crate::state::State::may_lack_sales).
        #[n(15)]
        has_no_better_copy: Option<bool>,
        #[n(20)]
        loans: Option<SignedLoans>,
    },
    #[n(1)]
    Record(#[n(0)] ViewId, #[n(1)] Record),
    #[n(2)]
    Data(#[cbor(b(0), with = "minicbor::bytes")] &'a [u8]),
}

/// `bytes` is about how long it will be.
pub fn encode(value: &impl Encode<()>, bytes: usize) -> Bytes {
    let mut encoder = Encoder::new(Vec::with_capacity(bytes + 64));
    encoder.u32(VERSION).and_then(|it| it.encode(value)).expect("writing to a Vec cannot fail");
    encoder.into_writer().into()
}

pub fn decode<'a, T: Decode<'a, ()>>(bytes: &'a [u8]) -> Result<T, Error> {
    let mut decoder = Decoder::new(bytes);
    let version = decoder.u32()?;
    if version != VERSION {
        let why = format!("its format is version {version}, and this build's is {VERSION}");
        return Err(Error::message(why));
    }
    let value = decoder.decode()?;
    let is_whole = decoder.position() == bytes.len();
    is_whole.then_some(value).ok_or_else(|| Error::message("it has bytes after its end"))
}

/// Cuts a part to fit messages. Only its last piece is shorter than one.
pub fn pieces(mut part: Bytes) -> impl Iterator<Item = Bytes> {
    (0..=part.len() / MAX_MESSAGE_BYTES)
        .map(move |_| part.split_to(part.len().min(MAX_MESSAGE_BYTES)))
}

/// Gives the part once this is its last piece.
pub fn join_pieces(so_far: &mut Vec<u8>, piece: &[u8]) -> Result<Option<Vec<u8>>, Error> {
    if so_far.len() > MAX_SPANNING_BYTES {
        return Err(Error::message("a part is larger than any decision"));
    }
    so_far.extend_from_slice(piece);
    Ok((piece.len() < MAX_MESSAGE_BYTES).then(|| std::mem::take(so_far)))
}
