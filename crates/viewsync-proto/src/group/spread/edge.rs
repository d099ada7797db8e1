//! What one member has sent to one neighbour in one view, and so what is still to be sent.
//!
//! Nothing is queued here. Frames are made from the streams when the connection has room, so a slow
//! or broken connection costs no memory, and resuming is only a matter of moving the cursors back.

use std::time::Duration;

use crate::group::context::Context;
use crate::group::stream::{Changes, Streams};
use crate::link::Lane;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;
use crate::view::View;
use crate::wire::{Data, InView, Malformed, Message, Pieces, Progress, Wave};

/// Nobody waits longer than this for an acknowledgement before sending more. So on a long, lossy or
/// stuck path batches overlap, at a rate that even a small machine can take.
pub(super) const PATIENCE: Duration = Duration::from_millis(8);
/// This much is worth a write of its own, whoever's turn it is.
const WORTH_A_WRITE_BYTES: usize = 64 << 10;

/// Holds a write back until `moment`: sets the timer for it, and returns whether the wait is over.
pub(super) fn wait_until(cx: &mut Context, moment: Time) -> bool {
    cx.wake_at(moment);
    cx.now >= moment
}

/// How things stand with this member's application.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Offer {
    /// Whether there are sends that could be sealed.
    pub has_sends: bool,
    /// When the oldest event that it is still working on was queued.
    pub busy_since: Option<Time>,
}

pub(super) struct Edge {
    pub rank: Rank,
    /// The number of the layout that it belongs to.
    layout: u64,
    /// The senders whose chunks go out along this edge.
    carries: Ranks,
    /// For each sender, the last chunk that the neighbour has or is being sent. Empty until it has
    /// said where to resume.
    sent: Vec<u64>,
    /// The senders that have later chunks, and roughly how much.
    unsent: Ranks,
    unsent_bytes: usize,
    /// The counters that it has been told on this connection.
    told: Vec<Progress>,
    /// Whether something was left over when the connection filled up, or lost with it.
    owed: bool,
    /// The sender that goes first in the next frame, so that none is starved when frames fill up.
    next_sender: Rank,
}

impl Edge {
    pub fn new(rank: Rank, layout: u64, carries: Ranks) -> Edge {
        Edge {
            rank,
            layout,
            carries,
            sent: Vec::new(),
            unsent: Ranks::NONE,
            unsent_bytes: 0,
            told: Vec::new(),
            owed: false,
            next_sender: 0,
        }
    }

    pub fn carries(&self) -> Ranks {
        self.carries
    }

    fn is_resumed(&self) -> bool {
        !self.sent.is_empty()
    }

    pub fn suspend(&mut self) {
        self.owed |= self.is_resumed();
        self.sent.clear();
        self.told.clear();
    }

    pub fn resume(&mut self, streams: &Streams, held: &[u64]) {
        self.sent = held.to_vec();
        self.told = vec![Progress::default(); held.len()];
        self.unsent =
            self.carries.iter().filter(|&sender| held[sender] < streams.held(sender)).collect();
    }

    pub fn note(&mut self, changes: &Changes) {
        if !(changes.grown & self.carries).is_empty() {
            self.unsent = self.unsent | changes.grown & self.carries;
            self.unsent_bytes += changes.bytes;
        }
    }

    pub fn has_chunks(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Whether it should be flushed even though it is nobody's turn.
    pub fn is_pressing(&self) -> bool {
        self.owed || self.unsent_bytes >= WORTH_A_WRITE_BYTES
    }

    /// The last chunk of this sender that has been sent.
    pub fn sent(&self, sender: Rank) -> Option<u64> {
        self.sent.get(sender).copied()
    }

    /// The counter that the neighbour has been told for this sender.
    pub fn told(&self, sender: Rank) -> Option<Progress> {
        self.told.get(sender).copied()
    }

    /// Sends the counters that have changed and the chunks that are waiting. What the connection has
    /// no room for is owed, and pressing.
    pub fn flush(
        &mut self,
        cx: &mut Context,
        view: &View,
        streams: &Streams,
        counters: &[Progress],
        wave: Wave,
    ) {
        let server = &view.members[self.rank].server;
        self.owed = true;
        while self.owed && self.is_resumed() && cx.has_room(server, Lane::Data) {
            let mut data =
                Data { layout: self.layout, wave, counters: Vec::with_capacity(counters.len()) };
            for (sender, (&counter, told)) in counters.iter().zip(&mut self.told).enumerate() {
                if std::mem::replace(told, counter) != counter {
                    data.counters.push((sender as u8, counter));
                }
            }
            let mut frame = cx.frame(&Message::InView(view.id, InView::Data(data)));
            frame.reserve(self.unsent_bytes.min(WORTH_A_WRITE_BYTES));
            let early = self.unsent & Ranks::all(self.next_sender);
            for sender in (self.unsent - early).iter().chain(early.iter()) {
                let sent = &mut self.sent[sender];
                // After a reconnection, the cursor may point at chunks that are long gone.
                *sent = streams.agreed(sender).held.max(*sent);
                while !frame.is_full()
                    && let Some(chunk) = streams.get(sender, sent.saturating_add(1))
                {
                    *sent += 1;
                    frame.push(sender as u8, *sent, chunk.bytes());
                    self.next_sender = sender + 1;
                }
                if !frame.is_full() || *sent >= streams.held(sender) {
                    self.unsent.remove(sender);
                }
            }
            cx.send_bulk(server, Lane::Data, frame);
            (self.owed, self.unsent_bytes) = (self.has_chunks(), 0);
        }
    }
}

/// Takes in the chunks of a frame.
pub(super) fn receive(streams: &mut Streams, me: Rank, pieces: Pieces) -> Result<(), Malformed> {
    for piece in pieces {
        let piece = piece?;
        let sender = Rank::from(piece.tag);
        if sender >= streams.len() || sender == me {
            return Err(Malformed("a chunk names an impossible sender"));
        } else if piece.number <= streams.held(sender) {
            continue;
        } else if piece.number != streams.held(sender) + 1 || !streams.is_within_share(sender) {
            return Err(Malformed("a chunk is out of order or beyond the window"));
        }
        streams.receive(sender, piece.bytes)?;
    }
    Ok(())
}
