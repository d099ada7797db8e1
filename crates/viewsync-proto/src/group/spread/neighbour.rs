//! What this member and one neighbour have told each other in one view, and what is still to be sent.
//!
//! Nothing is queued here. Frames are made from the streams when the connection has room, so a slow or
//! broken connection costs no memory, and to begin again is only to forget what was sent.

use std::time::Duration;

use crate::chunk::Chunk;
use crate::group::stream::Streams;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;
use crate::wire::{Data, Frame, Stamps};

/// This much is worth a write of its own, whether or not a pass is due. It also fills a frame. Nothing can be taken
/// back from a frame, so on a thin path a larger one would hold up acknowledgements with chunks that have gone another way.
const WORTH_A_WRITE_BYTES: usize = 64 << 10;
/// So little is sent to a neighbour that may have it already, since that is quicker than to ask.
const NOT_WORTH_ASKING_BYTES: usize = 4 << 10;

pub(super) struct Neighbour {
    pub rank: Rank,
    /// The streams for which this member is its usual source, and the others that it has asked for.
    pub usual: Ranks,
    asked: Ranks,
    /// The streams that this member takes from it, and those of them that it must be asked for.
    pub taken: Ranks,
    pub wanted: Ranks,
    /// For each sender, the last chunk that it has said that it holds, and the last that it was sent.
    held: Vec<u64>,
    sent: Vec<u64>,
    /// The streams with chunks that it has not been sent, and roughly how much those hold.
    unsent: Ranks,
    unsent_bytes: usize,
    /// The streams that join those with its next frame, which says how much of them it has had elsewhere.
    unsure: Ranks,
    /// The stream that goes first in the next frame, so that none is starved when frames fill up.
    next_sender: Rank,
    /// The streams whose latest news it has not had. That goes with the next frame, but causes none.
    pub untold: Ranks,
    /// The streams for which the next frame repeats every acknowledgement that this member knows of.
    pub repeat_acks: Ranks,
    /// Whether it is to be written to in the next pass, even if there are no chunks for it.
    pub is_owed: bool,
    /// Whether a frame was due when the connection had no room.
    pub is_blocked: bool,
    /// Whether the next frame is a greeting, and whether anything has come since the last one was due.
    pub must_greet: bool,
    pub is_heard: bool,
    /// Whether it has greeted this member in this view, over any connection.
    has_greeted: bool,
    /// The time on its clock in its latest frame, and when that came.
    stamp: Option<(u64, Time)>,
    /// When this member wrote the latest frame that it is known to have read.
    read_up_to: Option<Time>,
    unanswered: Option<Unanswered>,
    /// The latest round trip, less the time for which it kept the answer back.
    pub round_trip: Option<Duration>,
    /// The whole of the time that it last took to answer chunks.
    pub answered_after: Option<Duration>,
}

/// When a neighbour was sent the chunks that it is not yet known to have read.
#[derive(Debug, Clone, Copy)]
pub(super) struct Unanswered {
    /// It may be a frame too early, if several are on their way.
    pub oldest: Time,
    pub latest: Time,
}

impl Neighbour {
    pub fn new(rank: Rank, size: usize, usual: Ranks, taken: Ranks) -> Neighbour {
        Neighbour {
            rank,
            usual,
            asked: Ranks::NONE,
            taken,
            wanted: Ranks::NONE,
            held: vec![Streams::VIEW_CHUNK; size],
            sent: vec![Streams::VIEW_CHUNK; size],
            unsent: Ranks::NONE,
            unsent_bytes: 0,
            unsure: Ranks::NONE,
            next_sender: 0,
            untold: Ranks::NONE,
            repeat_acks: Ranks::NONE,
            is_owed: false,
            is_blocked: false,
            must_greet: true,
            is_heard: false,
            has_greeted: false,
            stamp: None,
            read_up_to: None,
            unanswered: None,
            round_trip: None,
            answered_after: None,
        }
    }

    /// The streams whose chunks this member passes on to it.
    pub fn served(&self) -> Ranks {
        self.usual | self.asked
    }

    /// The view has taken a route in which this member is, or is not, its usual source of this stream.
    /// Most of the stream's `unstable_bytes` have probably reached it the old way, without a word to this member.
    pub fn set_usual(&mut self, sender: Rank, is_usual: bool, unstable_bytes: usize) {
        let is_new = is_usual && !self.served().contains(sender);
        if is_new && unstable_bytes <= NOT_WORTH_ASKING_BYTES {
            self.unsent.insert(sender);
        } else if is_new {
            // A greeting is always answered.
            self.unsure.insert(sender);
            self.must_greet = true;
        }
        let only = Ranks::only(sender);
        self.usual = if is_usual { self.usual | only } else { self.usual - only };
        self.unsent = self.unsent & self.served();
    }

    pub fn held(&self, sender: Rank) -> u64 {
        self.held[sender]
    }

    /// All that it was sent may have been lost, with a connection or before it had installed the view.
    pub fn begin_again(&mut self) {
        self.sent.copy_from_slice(&self.held);
        (self.unsent, self.untold) = (self.served(), Ranks::all(self.held.len()));
        (self.repeat_acks, self.unanswered) = (self.taken, None);
        self.is_blocked = true;
    }

    /// Only its first greeting means that it has dropped anything. From then on frames are lost only with a
    /// connection, which this member notices itself. It greets until an answer has come, and on a thin path
    /// that answer would be ever later if each greeting had every chunk sent again.
    pub fn handle_greeting(&mut self) {
        if !std::mem::replace(&mut self.has_greeted, true) {
            self.begin_again();
        }
        self.is_blocked = true;
    }

    /// The frame's ranks have been checked.
    pub fn handle_data(&mut self, now: Time, data: &Data) {
        for news in &data.news {
            let held = &mut self.held[usize::from(news.sender)];
            *held = news.held.max(*held);
        }
        let more = (data.wanted - self.asked) | std::mem::take(&mut self.unsure);
        self.unsent = (self.unsent | more) & (self.usual | data.wanted);
        (self.asked, self.is_heard, self.stamp) = (data.wanted, true, Some((data.stamps.now, now)));
        if let Some((stamp, kept_micros)) = data.stamps.echo {
            let written_at = Time::from_micros(stamp).min(now);
            self.read_up_to = self.read_up_to.max(Some(written_at));
            self.round_trip =
                Some((now - written_at).saturating_sub(Duration::from_micros(kept_micros)));
            if let Some(Unanswered { latest, .. }) =
                self.unanswered.filter(|it| it.oldest <= written_at)
            {
                self.answered_after = Some(now - written_at);
                self.unanswered =
                    (latest > written_at).then_some(Unanswered { oldest: written_at, latest });
            }
        }
    }

    /// These streams have gained chunks, which hold this much.
    pub fn handle_growth(&mut self, grown: Ranks, bytes: usize) {
        let served = grown & self.served();
        if !served.is_empty() {
            self.unsent = self.unsent | served;
            self.unsent_bytes += bytes * served.len() / grown.len();
        }
    }

    pub fn has_chunks_to_get(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Whether it should be written to at once, without waiting for a pass.
    pub fn is_pressing(&self) -> bool {
        self.must_greet || self.is_blocked || self.unsent_bytes >= WORTH_A_WRITE_BYTES
    }

    pub fn chunks_unanswered(&self) -> Option<Unanswered> {
        self.unanswered
    }

    /// Whether nothing has come from it since this time, although it had been sent chunks by then.
    pub fn is_silent_since(&self, time: Time) -> bool {
        self.unanswered.is_some_and(|it| it.oldest <= time)
            && self.stamp.is_none_or(|(_, came_at)| came_at <= time)
    }

    /// Whether it is known to have read a frame that was written at this time or later.
    pub fn has_read_since(&self, time: Time) -> bool {
        self.read_up_to >= Some(time)
    }

    pub fn stamps(&self, now: Time) -> Stamps {
        let echo = self.stamp.map(|(stamp, came_at)| (stamp, (now - came_at).as_micros() as u64));
        Stamps { now: now.as_micros(), echo }
    }

    /// Adds the chunks that it lacks, until the frame is full.
    pub fn fill(&mut self, now: Time, frame: &mut Frame, streams: &Streams) {
        frame.reserve(std::mem::take(&mut self.unsent_bytes).min(WORTH_A_WRITE_BYTES));
        let is_full = |frame: &Frame| frame.len() >= WORTH_A_WRITE_BYTES;
        let early = self.unsent & Ranks::all(self.next_sender);
        for sender in (self.unsent - early).iter().chain(early.iter()) {
            let sent = &mut self.sent[sender];
            // It may have had some from another source, and those may be long gone from here.
            *sent = self.held[sender].max(streams.agreed(sender).stable).max(*sent);
            while !is_full(frame)
                && let Some(chunk) = streams.get(sender, sent.saturating_add(1)).map(Chunk::bytes)
            {
                *sent += 1;
                frame.push(sender as u8, *sent, chunk);
                self.next_sender = sender + 1;
                let oldest = self.unanswered.map_or(now, |it| it.oldest);
                self.unanswered = Some(Unanswered { oldest, latest: now });
            }
            if !is_full(frame) || *sent >= streams.held(sender) {
                self.unsent.remove(sender);
            }
        }
    }
}
