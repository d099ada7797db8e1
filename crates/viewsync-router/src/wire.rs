//! What one router can ask another, or itself.
//!
//! These are [tagged], and a question that this build lacks is [declined](Reply::Declined).

use std::collections::BTreeMap;

use bytes::Bytes;
use minicbor::bytes::ByteSlice;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};
use viewsync_proto::{Name, tagged};
use viewsync_replica::{Answer, Batch, Claim, Position, Route, Serial, Term};

use crate::AskFailure;

/// Each names its group.
#[derive(Encode, Decode)]
pub enum Question {
    #[n(0)]
    Execute(#[n(0)] Name, #[n(1)] Batch, #[n(2)] Option<Sender>),
    /// Say who owns the group, unless it is still this term's owner.
    #[n(1)]
    Locate {
        #[n(0)]
        group: Name,
        #[n(1)]
        known: Option<Term>,
        #[n(2)]
        is_overdue: bool,
    },
    /// Say who owns the group that holds this key.
    #[n(2)]
    LocateKey(#[cbor(n(0), with = "tagged::bytes")] Bytes),
    /// The second name is the follower, since it may come through a relay.
    #[n(3)]
    Follow(#[n(0)] Name, #[n(1)] Name, #[n(2)] Follow),
    /// Ask that server this encoded question, and pass its reply back as it is.
    #[n(4)]
    Relay(#[n(0)] Name, #[cbor(n(1), with = "tagged::bytes")] Bytes),
    /// Name the groups that you know of, unless their names have this digest. Also say where the pieces are, if you
    /// have a later version of the fleet's record than this.
    #[n(5)]
    Groups(#[n(0)] Option<u64>, #[n(1)] Option<Serial>),
    /// This group has just started on these servers. The reply says nothing.
    #[n(6)]
    Started(#[n(0)] Name, #[n(1)] Vec<Name>),
    /// Sentinel clients are being sent to you.
    #[n(7)]
    Referred(#[n(0)] Name),
    /// This group, on these servers, may serve some keys of one that you own. The reply says nothing.
    #[n(8)]
    Rival(#[n(0)] Name, #[n(1)] Vec<Name>),
}

#[derive(Encode, Decode)]
pub enum Reply {
    #[n(0)]
    Answer(#[n(0)] Answer),
    #[n(1)]
    Lead(#[n(0)] Lead),
    #[n(2)]
    SameTerm,
    #[n(3)]
    News(#[n(0)] News),
    /// Nothing was done, and nothing will be.
    #[n(4)]
    Declined,
    /// From a relay, or from the asker's own driver.
    #[n(5)]
    Failed(#[n(0)] AskFailure),
    /// To a batch's first attempt, whose requests have seen every change up to there.
    #[n(6)]
    AnswerAfter(#[n(0)] Answer, #[n(1)] Position),
    /// Nothing was done, since the batch's [`Sender`] did not show this pass.
    #[n(7)]
    ShowPass(#[n(0)] u64),
    /// The second says whether this process must have heard of every group that has started. Release 0.3.0 omits it.
    #[n(8)]
    Groups(#[n(0)] Option<Vec<Name>>, #[n(1)] Option<bool>, #[n(2)] Option<Vec<Claim>>),
    #[n(9)]
    Noted,
    /// An answer that leaves out requests for pieces that have moved, with all that its router has heard of pieces.
    #[n(12)]
    TurnedBack(#[n(0)] Answer, #[n(1)] Option<Position>, #[n(2)] Vec<Claim>),
}

impl Reply {
    /// Whether it says that a batch was carried out.
    pub fn confirms(&self) -> bool {
        let (Reply::Answer(answer) | Reply::AnswerAfter(answer, _) | Reply::TurnedBack(answer, ..)) =
            self
        else {
            return false;
        };
        matches!(answer, Answer::Replies(..) | Answer::Happened(..))
    }
}

/// The server that a batch is from, since it may come through a relay.
#[derive(Encode, Decode)]
pub struct Sender {
    #[n(0)]
    pub server: Name,
    /// The last that the receiver has given to this process.
    #[n(1)]
    pub pass: Option<u64>,
}

/// What one server knows of where a group is.
#[derive(Encode, Decode)]
#[cbor(map)]
pub struct Lead {
    #[n(0)]
    pub group: Name,
    /// Only a member gives a view, so that an old one is not passed from server to server.
    #[n(1)]
    pub route: Route,
    /// Those that it would ask itself, with their addresses.
    #[n(2)]
    pub servers: Vec<(Name, String)>,
    /// It has joined the group, or its file has it.
    #[n(3)]
    pub is_vouched_for: Option<bool>,
    /// Those of `servers` that its file has, unless it vouches for the group.
    #[n(4)]
    pub filed: Option<Vec<Name>>,
}

/// Asks an owner for the next changes that are of interest. It is held until there are some.
#[derive(Encode, Decode)]
#[cbor(map)]
pub struct Follow {
    /// `None` to begin with the next change.
    #[n(0)]
    pub from: Option<Position>,
    #[n(1)]
    pub version: u64,
    /// Left out once this owner has answered for this version.
    #[n(2)]
    pub interest: Option<Interest>,
    /// The stamp of the last [`News::pieces`].
    #[n(8)]
    pub pieces: Option<u64>,
}

/// What one server's clients want to hear of one group. Each topic has its number of subscribers.
#[derive(Clone, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct Interest {
    #[cbor(n(0), with = "topics")]
    pub channels: BTreeMap<Bytes, u32>,
    #[cbor(n(1), with = "topics")]
    pub shard_channels: BTreeMap<Bytes, u32>,
    #[cbor(n(2), with = "topics")]
    pub patterns: BTreeMap<Bytes, u32>,
    /// A script or a transaction can publish to another group's channel.
    #[n(3)]
    pub foreign_channels: bool,
    /// The channels of keyspace events, and their patterns.
    #[cbor(n(6), default, with = "topics")]
    pub event_channels: BTreeMap<Bytes, u32>,
    #[cbor(n(7), default, with = "topics")]
    pub event_patterns: BTreeMap<Bytes, u32>,
    /// Every change to a key with one of these.
    #[cbor(n(5), with = "byte_strings")]
    pub prefixes: Vec<Bytes>,
    /// The keys that blocked commands wait for, in order. It is left out if there are none.
    #[cbor(n(8), default, skip_if = "Vec::is_empty", with = "byte_strings")]
    pub awaited: Vec<Bytes>,
}

#[derive(Encode, Decode)]
#[cbor(map)]
pub struct News {
    /// The owner no longer has the changes that came next.
    #[n(0)]
    pub has_gap: bool,
    #[n(1)]
    pub events: Vec<Event>,
    #[n(2)]
    pub to: Position,
    /// All that a movable group's owner has heard of pieces, with a stamp, unless the follower has that.
    #[n(8)]
    pub pieces: Option<(u64, Vec<Claim>)>,
    /// If later changes did not fit: how long the first of those has waited.
    #[n(9)]
    pub behind_ms: Option<u32>,
}

/// A [`viewsync_engine::Effect`].
#[derive(Encode, Decode)]
pub enum Event {
    /// Those that follow are of the decision that ends here.
    #[n(0)]
    Decision(#[n(0)] Position),
    /// A tracked key, and the author of the change.
    #[n(1)]
    Changed(#[cbor(n(0), with = "tagged::bytes")] Bytes, #[n(1)] Option<u64>),
    /// A keyspace event's name, and its key.
    #[n(6)]
    Keyspace(#[n(0)] String, #[cbor(n(1), with = "tagged::bytes")] Bytes),
    #[n(4)]
    Flushed,
    #[n(12)]
    Given,
    #[n(5)]
    Published {
        #[cbor(n(0), with = "tagged::bytes")]
        channel: Bytes,
        #[cbor(n(1), with = "tagged::bytes")]
        message: Bytes,
        #[n(2)]
        is_sharded: bool,
    },
}

/// Whether a reply says that the other server did nothing, as it does when it has too much in hand.
pub fn is_declined(reply: &[u8]) -> bool {
    matches!(minicbor::decode(reply), Ok(Reply::Declined))
}

/// The group of a [`Question::Execute`] that begins with these bytes.
pub fn group_to_execute(start: &[u8]) -> Option<&str> {
    let mut decoder = Decoder::new(start);
    decoder.array().ok()?;
    (decoder.u32().ok()? == 0).then(|| decoder.array().ok())??;
    decoder.str().ok()
}

/// It is measured first, so that a large batch is copied once.
pub fn encode(message: &impl Encode<()>) -> Bytes {
    let mut size = Size(0);
    minicbor::encode(message, &mut size).expect("counting cannot fail");
    tagged::append(Vec::with_capacity(size.0), message).into()
}

struct Size(usize);

impl Write for Size {
    type Error = std::convert::Infallible;

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> Result<(), Self::Error> {
        self.0 += bytes.len();
        Ok(())
    }
}

type Written<W> = Result<(), minicbor::encode::Error<<W as Write>::Error>>;
type Read<T> = Result<T, minicbor::decode::Error>;

mod topics {
    use super::*;

    pub fn encode<C, W: Write>(
        it: &BTreeMap<Bytes, u32>,
        out: &mut Encoder<W>,
        _: &mut C,
    ) -> Written<W> {
        out.map(it.len() as u64)?;
        it.iter().try_for_each(|(topic, count)| out.bytes(topic)?.u32(*count)?.ok())
    }

    pub fn decode<C>(input: &mut Decoder, _: &mut C) -> Read<BTreeMap<Bytes, u32>> {
        let copy = |(topic, count): (&ByteSlice, u32)| (Bytes::copy_from_slice(topic), count);
        input.map_iter()?.map(|it| it.map(copy)).collect()
    }
}

mod byte_strings {
    use super::*;

    pub fn encode<C, W: Write>(all: &[Bytes], out: &mut Encoder<W>, _: &mut C) -> Written<W> {
        out.array(all.len() as u64)?;
        all.iter().try_for_each(|it| out.bytes(it)?.ok())
    }

    pub fn decode<C>(input: &mut Decoder, _: &mut C) -> Read<Vec<Bytes>> {
        input.array_iter::<&ByteSlice>()?.map(|it| Ok(Bytes::copy_from_slice(it?))).collect()
    }
}
