//! What a router gives a group's owner, and what it gets back.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use viewsync_engine::Receipt;
use viewsync_owners::Term;
use viewsync_proto::ViewId;
use xxhash_rust::xxh3::xxh3_64;

use crate::era::{EraAge, Operator};
use crate::moves::Serial;

/// Requests from one router, for a group's owner.
///
/// To have them happen exactly once, a router sends the same batch to whoever owns the group, until it is
/// answered. It keeps to four rules:
///
/// 1. A session has one batch under way at a time. A router may have several sessions with a group, and reuses them.
/// 2. A batch is sent again only after [`Batch::retry_in`], and with the same runs or [none](Batch::withdraw).
/// 3. Only the answer to the latest attempt counts.
/// 4. A batch that [follows](Batch::follows) others is sent again only once they have ended, and with no runs. If one of
///    them is sent again, the answer to its own first attempt does not count.
///
/// A router may give up on a batch. Once a later one of its session has been answered, it can no longer happen.
#[derive(Debug, Clone, Encode, Decode)]
pub struct Batch {
    /// Random, and never used by another process.
    #[n(0)]
    pub session: u64,
    /// Higher for each batch of the session, from 1.
    #[n(1)]
    pub number: u64,
    /// How often it has been sent before.
    #[n(2)]
    pub attempt: u32,
    /// This attempt is carried out in this term or not at all.
    #[n(3)]
    pub term: Term,
    /// The view of the earliest attempt that may have been carried out, other than this one.
    #[n(4)]
    pub in_doubt_since: Option<ViewId>,
    /// At most one for each connection.
    #[n(5)]
    pub runs: Vec<Run>,
    /// Batches that are still under way, and come before it. It is passed over unless this owner has carried out all of
    /// each one's first attempt. Only a batch that has this list, even an empty one, may be followed. It needs format 8.
    #[n(6)]
    pub follows: Option<Vec<BatchId>>,
    /// Whose it is, if it is forwarded. Release 0.3.0 does not say.
    #[n(8)]
    pub process: Option<Process>,
    /// The last move or assignment that its router had heard of the group gaining by, when it made the batch. After any
    /// later one it is turned back. Or else a write that was given up on could land once its piece had been away.
    #[n(9)]
    pub gained: Option<Serial>,
    /// Its router has been paused since it made the batch. The keys may meanwhile have moved to a group that lost them,
    /// so only a group that has kept them [stands by](Replies::are_void) its replies. Release 0.4.0 does not say, which counts as yes.
    #[n(10)]
    pub spans_a_pause: Option<bool>,
    /// How long the owner's own router kept it back for a round, after the last of its requests had come.
    #[cbor(skip)]
    pub kept_back: Duration,
    /// It is not encoded, so only an owner in the router's own process gets it.
    #[cbor(skip)]
    pub local_replies: Option<LocalReplies>,
}

/// One run of one server. Once a later one has been heard from, nobody will ask for this one's replies.
#[derive(Debug, Clone, Copy, PartialEq, Encode, Decode)]
pub struct Process {
    #[n(0)]
    pub(crate) server: u64,
    #[n(1)]
    run: u32,
}

impl Process {
    /// The seed is random for each run.
    pub fn new(server: &str, seed: u64) -> Process {
        Process { server: xxh3_64(server.as_bytes()), run: xxh3_64(&seed.to_le_bytes()) as u32 }
    }
}

/// Names a [`Batch`].
#[derive(Debug, Clone, Copy, PartialEq, Encode, Decode)]
pub struct BatchId {
    /// Its session.
    #[n(0)]
    pub session: u64,
    /// Its number there.
    #[n(1)]
    pub number: u64,
}

/// Where an owner leaves the replies to a batch from its own server's router, so that it need not broadcast them.
///
/// Only that router can send the batch again, and it dies with the owner. So if it asks again it still has these, and
/// needs to be told only [which attempt happened](Answer::Happened).
#[derive(Debug, Clone, Default)]
pub struct LocalReplies(Arc<Mutex<BTreeMap<u32, Replies>>>);

impl LocalReplies {
    /// The replies to this attempt, as far as each run's last change.
    pub fn take(&self, attempt: u32) -> Option<Replies> {
        self.by_attempt().remove(&attempt)
    }

    pub(crate) fn put(&self, attempt: u32, replies: Replies) {
        self.by_attempt().insert(attempt, replies);
    }

    fn by_attempt(&self) -> MutexGuard<'_, BTreeMap<u32, Replies>> {
        self.0.lock().expect("nothing panics while holding this lock")
    }
}

impl Batch {
    /// The first attempt.
    pub fn new(session: u64, number: u64, term: Term, runs: Vec<Run>) -> Batch {
        let (attempt, in_doubt_since, kept_back, local_replies) = Default::default();
        Batch {
            session,
            number,
            attempt,
            term,
            in_doubt_since,
            runs,
            follows: None,
            process: None,
            gained: None,
            spans_a_pause: Some(false),
            kept_back,
            local_replies,
        }
    }

    /// What a batch that follows it calls it.
    pub fn id(&self) -> BatchId {
        BatchId { session: self.session, number: self.number }
    }

    /// Those that it [follows](Batch::follows).
    pub fn earlier(&self) -> &[BatchId] {
        self.follows.as_deref().unwrap_or_default()
    }

    /// Says that the latest attempt may have been carried out: it got [`Answer::InDoubt`], or no answer.
    pub fn doubt(&mut self) {
        self.in_doubt_since.get_or_insert(self.term.view);
    }

    /// Later attempts carry nothing out. They get the replies to an earlier one that has happened. If they get no
    /// replies, none has changed anything, and none can any longer.
    pub fn withdraw(&mut self) {
        self.runs.clear();
    }

    /// Whether this answer repeats replies without saying that it has heeded [the pause](Batch::spans_a_pause), as an
    /// owner of release 0.4.0 does. If the group's keys can move, its router must then check that they have not.
    pub fn is_answered_blindly(&self, answer: &Answer) -> bool {
        let is_unchecked =
            |it: &Replies| it.count() > 0 && it.edits.is_none() && it.is_checked.is_none();
        self.spans_a_pause == Some(true)
            && matches!(answer, Answer::Replies(it, _) if is_unchecked(it))
    }

    /// Makes this the next attempt.
    pub fn retry_in(&mut self, term: Term) {
        (self.attempt, self.term) = (self.attempt + 1, term);
    }
}

/// Consecutive requests of one connection. They take effect in order.
#[derive(Debug, Clone, Encode, Decode)]
pub struct Run {
    /// Who sent them.
    #[n(0)]
    pub caller: Caller,
    /// As [`request`](crate::request) encodes them.
    #[cbor(n(1), with = "viewsync_proto::tagged::bytes")]
    pub requests: Bytes,
}

/// What an owner needs to know of a connection.
#[derive(Debug, Clone, Copy, Default, PartialEq, Encode, Decode)]
pub struct Caller {
    /// Otherwise it speaks RESP2.
    #[n(0)]
    pub speaks_resp3: bool,
    /// For the user `operator` and for any order, from [`KnownEra::operator`](crate::KnownEra::operator).
    #[n(1)]
    pub operator: Option<Operator>,
    /// Marks its changes, if it is not to be told of them.
    #[n(2)]
    pub author: Option<u64>,
    /// Whether its replies should begin with [`Touched`](crate::Touched).
    #[n(3)]
    pub wants_touched_keys: Option<bool>,
    /// Whether the reply to a blocking pop should begin with a [`Receipt`]. Release 0.4.0 ignores this and the next two.
    #[n(4)]
    pub wants_receipts: Option<bool>,
    /// Its one command puts back what the pop with this receipt took.
    #[n(5)]
    pub puts_back: Option<Receipt>,
    /// Whether its watches are *stamps*. Those also fail after a change of owner, a flush of nothing or `VOIDSTAMPS`.
    #[n(6)]
    pub wants_stamps: Option<bool>,
}

impl Caller {
    /// Whether a server on the group's roster says that it is the operator.
    pub(crate) fn is_trusted_operator(&self) -> bool {
        self.operator.is_some_and(|it| it.is_from_outside != Some(true))
    }
}

/// What became of one attempt at a batch.
#[derive(Debug, Clone, Encode, Decode)]
pub enum Answer {
    /// These may go to the clients. The era is for [`KnownEra::hear`](crate::KnownEra::hear).
    #[n(0)]
    Replies(#[n(0)] Replies, #[n(1)] EraAge),
    /// This attempt did nothing and never will, since this server does not own the group in that term.
    #[n(1)]
    NotOwner,
    /// The owner lost its term or its majority too soon to know. The next attempt finds out.
    #[n(2)]
    InDoubt,
    /// Nobody will ever know whether an earlier attempt happened, or what its replies were. This one did nothing.
    #[n(3)]
    Forgotten,
    /// Like [`Answer::Replies`], with the replies that this earlier attempt left in the batch's [`LocalReplies`].
    #[n(4)]
    Happened(#[n(0)] u32, #[n(1)] EraAge),
}

/// What a batch that has been carried out is answered with, once that is settled.
#[derive(Debug, PartialEq)]
pub(crate) enum Outcome {
    Replies(Replies),
    /// Its router has this attempt's replies.
    Local(u32),
}

impl Outcome {
    pub fn checked(self, have_keys_stayed: bool) -> Outcome {
        match self {
            Outcome::Replies(it) => {
                Outcome::Replies(Replies { is_checked: Some(have_keys_stayed), ..it })
            }
            local => local,
        }
    }

    pub fn into_answer(self, era: EraAge) -> Answer {
        match self {
            Outcome::Replies(replies) => Answer::Replies(replies, era),
            Outcome::Local(attempt) => Answer::Happened(attempt, era),
        }
    }
}

/// The replies to the first so many requests of each run. The rest did not happen, and belong in a new batch.
#[derive(Debug, Clone, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct Replies {
    /// For each run. Those at the end that have no replies may be left out.
    #[n(0)]
    pub(crate) counts: Vec<u32>,
    /// For each reply.
    #[n(1)]
    pub(crate) lengths: Vec<u32>,
    #[cbor(n(2), with = "viewsync_proto::tagged::bytes")]
    pub(crate) bytes: Bytes,
    /// For each run, how many of its requests made an edit. Those at the end that made none may be left out.
    /// Only the owner's own answer has it: it is never broadcast or stored.
    #[n(3)]
    pub(crate) edits: Option<Vec<u32>>,
    /// Likewise. Some request got no reply because its router is out of date about pieces.
    #[n(8)]
    pub(crate) has_turned_back: Option<bool>,
    /// Likewise. They are repeated for a batch that [spans a pause](Batch::spans_a_pause), and this says whether its
    /// keys have stayed.
    #[n(9)]
    pub(crate) is_checked: Option<bool>,
}

/// The replies to one run.
#[derive(Debug, Clone, Copy, Default)]
pub struct RunReplies<'a> {
    /// The length of each.
    pub lengths: &'a [u32],
    /// All of them, as they go to the client.
    pub bytes: &'a [u8],
    /// How many of its requests made an edit, if that is known.
    pub edits: Option<usize>,
}

impl Replies {
    /// For each run in turn. It never ends, so zip it with the runs.
    pub fn runs(&self) -> impl Iterator<Item = RunReplies<'_>> {
        let (mut lengths, mut bytes) = (&self.lengths[..], &self.bytes[..]);
        let runs = self.counts.iter().enumerate().map_while(move |(at, &count)| {
            let lengths = lengths.split_off(..count as usize)?;
            let bytes = bytes.split_off(..lengths.iter().map(|&it| it as usize).sum::<usize>())?;
            let edits = self.edits.as_ref().map(|all| all.get(at).map_or(0, |&it| it as usize));
            Some(RunReplies { lengths, bytes, edits })
        });
        runs.chain(std::iter::repeat(RunReplies::default()))
    }

    /// Whether the router should hear where pieces are now.
    pub fn has_turned_back(&self) -> bool {
        self.has_turned_back == Some(true)
    }

    /// Whether they are for no client, since their keys may have moved to a group that lost them. They only tell the
    /// router what a pop took, so that it can be put back.
    pub fn are_void(&self) -> bool {
        self.is_checked == Some(false)
    }

    /// How many there are, in all runs.
    pub fn count(&self) -> u32 {
        self.lengths.len() as u32
    }

    /// Every reply, for [`Bytes::slice_ref`].
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// At least what they take, in memory or encoded.
    pub(crate) fn size(&self) -> usize {
        self.bytes.len() + 5 * (self.counts.len() + self.lengths.len())
    }

    /// The first so many of each run.
    pub(crate) fn cut_to(&self, counts: Vec<u32>) -> Replies {
        let (mut lengths, mut bytes) = (Vec::with_capacity(self.lengths.len()), Vec::new());
        for (run, &count) in self.runs().zip(&counts) {
            let kept = &run.lengths[..count as usize];
            lengths.extend_from_slice(kept);
            bytes.extend_from_slice(&run.bytes[..kept.iter().sum::<u32>() as usize]);
        }
        Replies { counts, lengths, bytes: bytes.into(), ..Replies::default() }
    }
}

impl<'a> RunReplies<'a> {
    /// One for each request that was carried out.
    pub fn iter(mut self) -> impl Iterator<Item = &'a [u8]> {
        self.lengths.iter().map_while(move |&length| self.bytes.split_off(..length as usize))
    }
}
