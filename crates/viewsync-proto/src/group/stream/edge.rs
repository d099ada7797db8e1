//! What one member has sent to one neighbour in one view, and so what is still to be sent.
//!
//! Nothing is queued here. Frames are made from the streams when the connection has room, so a slow
//! or broken connection costs no memory, and resuming is only a matter of moving the cursors back.

use super::streams::Streams;
use crate::chunk::Chunk;
use crate::group::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::view::View;
use crate::wire::{Data, InView, Malformed, Message, Pieces, Progress, Wave};

pub(super) struct Edge {
    pub rank: Rank,
    /// The senders whose chunks go out along this edge.
    carries: Ranks,
    /// For each sender, the last chunk that the neighbour has or is being sent. Empty until it has
    /// said where to resume.
    sent: Vec<u64>,
    /// The counters that it has been told on this connection.
    told: Vec<Progress>,
    /// The sender that goes first in the next frame, so that none is starved when frames fill up.
    next_sender: Rank,
}

impl Edge {
    pub fn new(rank: Rank, carries: Ranks) -> Edge {
        Edge { rank, carries, sent: Vec::new(), told: Vec::new(), next_sender: 0 }
    }

    pub fn is_resumed(&self) -> bool {
        !self.sent.is_empty()
    }

    pub fn suspend(&mut self) {
        self.sent.clear();
    }

    pub fn resume(&mut self, held: &[u64]) {
        if !self.is_resumed() {
            self.sent = held.to_vec();
            self.told = vec![Progress::default(); held.len()];
        }
    }

    /// The senders whose chunks the neighbour is still to be sent.
    fn unsent(&self, streams: &Streams) -> impl Iterator<Item = Rank> {
        let carries = if self.is_resumed() { self.carries } else { Ranks::NONE };
        carries.iter().filter(|&sender| self.sent[sender] < streams.held(sender))
    }

    /// Whether these acknowledgements cover every chunk that has been sent.
    pub fn is_acknowledged(&self, acks: &[Progress]) -> bool {
        self.is_resumed()
            && self.carries.iter().all(|sender| {
                acks[sender].held >= self.sent[sender] || self.sent[sender] <= Streams::VIEW_CHUNK
            })
    }

    /// How many bytes are waiting, counted no further than `enough`.
    pub fn backlog(&self, streams: &Streams, enough: usize) -> usize {
        let mut bytes = 0;
        for sender in self.unsent(streams) {
            for number in self.sent[sender] + 1..=streams.held(sender) {
                bytes += streams.get(sender, number).map_or(1, Chunk::cost);
                if bytes >= enough {
                    return bytes;
                }
            }
        }
        bytes
    }

    /// Whether any of these senders' counters is news to the neighbour.
    pub fn has_news(
        &self,
        senders: Ranks,
        counters: &[Progress],
        matters: impl Fn(Progress, Progress) -> bool,
    ) -> bool {
        self.is_resumed()
            && senders.iter().any(|sender| matters(self.told[sender], counters[sender]))
    }

    /// Sends the counters that have changed and the chunks that are waiting. Returns whether all of
    /// it has gone.
    pub fn flush(
        &mut self,
        cx: &mut Context,
        view: &View,
        streams: &Streams,
        counters: &[Progress],
        wave: Wave,
    ) -> bool {
        let server = &view.members[self.rank].server;
        while self.is_resumed() && cx.links.has_room(server, cx.data_lane()) {
            let changed =
                (0..counters.len()).filter(|&sender| counters[sender] != self.told[sender]);
            let data = Data {
                wave,
                counters: changed.map(|sender| (sender as u8, counters[sender])).collect(),
            };
            self.told.copy_from_slice(counters);
            let mut frame = cx.frame(&Message::InView(view.id, InView::Data(data)));
            let early = Ranks::all(self.next_sender);
            for sender in (self.carries - early).iter().chain((self.carries & early).iter()) {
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
            }
            let more = frame.is_full() && self.unsent(streams).next().is_some();
            cx.links.send_bulk(server, cx.data_lane(), frame);
            if !more {
                return true;
            }
        }
        false
    }
}

/// Takes in the chunks of a frame, and returns how many messages were new.
pub(super) fn receive(streams: &mut Streams, me: Rank, pieces: Pieces) -> Result<usize, Malformed> {
    let mut messages = 0;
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
        messages += streams.receive(sender, piece.bytes)?;
    }
    Ok(messages)
}
