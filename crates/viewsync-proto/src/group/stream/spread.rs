//! Who carries the bytes: every sender writes straight to every other member.
//!
//! Nothing here bears on safety. It may lose, repeat or delay whatever it likes, as long as the
//! counters that it reports are true.

use std::sync::Arc;

use super::streams::Streams;
use crate::chunk::Chunk;
use crate::group::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;
use crate::view::View;
use crate::wire::{Data, InView, Malformed, Message, Pieces, Progress};

#[derive(Default, Clone)]
struct Neighbour {
    /// The last of our chunks that it has or is being sent. `None` until it has said where to resume.
    sent: Option<u64>,
    /// Its progress in our stream.
    ack: Progress,
    told_ack: Progress,
    told_agreed: Progress,
}

pub(crate) struct Spread {
    view: Arc<View>,
    me: Rank,
    neighbours: Vec<Neighbour>,
    ask_at: Time,
}

impl Spread {
    pub fn new(view: Arc<View>, me: Rank) -> Spread {
        let neighbours = vec![Neighbour::default(); view.members.len()];
        Spread { view, me, neighbours, ask_at: Time::default() }
    }

    /// The members that this one exchanges data with, and so must keep an eye on.
    pub fn neighbours(&self) -> Ranks {
        Ranks::all(self.neighbours.len()) - Ranks::only(self.me)
    }

    /// The neighbours that have not yet said where to resume.
    pub fn unresumed(&self) -> Ranks {
        self.neighbours().iter().filter(|&rank| self.neighbours[rank].sent.is_none()).collect()
    }

    pub fn handle_reconnect(&mut self, rank: Rank) {
        self.neighbours[rank].sent = None;
        self.ask_at = Time::default();
    }

    pub fn handle_resume(
        &mut self,
        cx: &mut Context,
        streams: &Streams,
        from: Rank,
        held: &[u64],
        answer: bool,
    ) {
        let neighbour = &mut self.neighbours[from];
        if neighbour.sent.is_none() {
            *neighbour =
                Neighbour { sent: Some(held[self.me]), ack: neighbour.ack, ..Neighbour::default() };
        }
        if !answer {
            cx.send_to_rank(
                &self.view,
                from,
                InView::Resume { held: streams.all_held(), answer: true },
            );
        }
    }

    pub fn handle_data(
        &mut self,
        streams: &mut Streams,
        from: Rank,
        data: Data,
        pieces: Pieces,
    ) -> Result<(), Malformed> {
        self.neighbours[from].ack = self.neighbours[from].ack.most(data.ack);
        streams.agree(from, data.agreed);
        for piece in pieces {
            let piece = piece?;
            if piece.number <= streams.held(from) {
                continue;
            }
            if piece.number != streams.held(from) + 1 || !streams.is_within_share(from) {
                return Err(Malformed("a chunk is out of order or beyond the window"));
            }
            streams
                .push(from, Chunk::parse(piece.bytes).ok_or(Malformed("a chunk does not parse"))?);
        }
        Ok(())
    }

    /// Works out what every member has reached.
    pub fn agree(&mut self, streams: &mut Streams) {
        let acks = self.neighbours().iter().map(|rank| self.neighbours[rank].ack);
        streams.agree(self.me, acks.fold(streams.progress(self.me), Progress::least));
    }

    /// Whether a chunk that is not full should go now: only when the last one has come back stable.
    pub fn is_ready_for_more(&self, streams: &Streams) -> bool {
        streams.agreed(self.me).delivered == streams.held(self.me)
            || streams.held(self.me) == Streams::VIEW_CHUNK
    }

    pub fn transmit(&mut self, cx: &mut Context, streams: &Streams) {
        let unresumed = self.unresumed();
        if !unresumed.is_empty() && cx.every(cx.beat(), &mut self.ask_at) {
            cx.send_to_ranks(
                &self.view,
                unresumed,
                InView::Resume { held: streams.all_held(), answer: false },
            );
        }
        let safe = cx.charter.delivery == crate::settings::Delivery::Safe;
        let (held, agreed) = (streams.held(self.me), streams.agreed(self.me));
        for rank in self.neighbours().iter() {
            let (neighbour, server) = (&mut self.neighbours[rank], &self.view.members[rank].server);
            let Some(sent) = &mut neighbour.sent else { continue };
            let ack = streams.progress(rank);
            let mut news = ack.delivered > neighbour.told_ack.delivered
                || ack.held > neighbour.told_ack.held && (safe || ack.delivered == 0)
                || agreed.held > neighbour.told_agreed.held && safe;
            while (news || *sent < held) && cx.links.has_room(server, cx.data_lane()) {
                let mut frame =
                    cx.frame(&Message::InView(self.view.id, InView::Data(Data { ack, agreed })));
                *sent = agreed.held.max(*sent);
                while !frame.is_full()
                    && let Some(chunk) = streams.get(self.me, sent.saturating_add(1))
                {
                    *sent += 1;
                    frame.push(self.me as u8, *sent, chunk.bytes());
                }
                cx.links.send_bulk(server, cx.data_lane(), frame);
                (neighbour.told_ack, neighbour.told_agreed, news) = (ack, agreed, false);
            }
        }
    }
}
