//! How much of each stream one peer has been sent.
//!
//! Nothing is queued. Frames are made from the streams when the connection has room, so a slow or
//! broken connection costs no memory, and to send something again is only to move a cursor back.

use std::ops::RangeInclusive;

use crate::chunk::Chunk;
use crate::group::context::Context;
use crate::group::stream::Streams;
use crate::link::Lane;
use crate::ranks::{Rank, Ranks};
use crate::view::View;
use crate::wire::{Data, InView, Message};

/// This much fills a frame. Nothing can be taken back from one, so on a thin path a larger one would hold up
/// acknowledgements with chunks that have gone another way.
pub(super) const FRAME_BYTES: usize = 64 << 10;

pub(super) struct Cursor {
    pub to: Rank,
    pub sent: Vec<u64>,
    /// The stream that goes first in the next frame, so that none is starved when frames fill up.
    next_sender: Rank,
}

/// The chunks of one frame.
#[derive(Default)]
pub(super) struct Load {
    runs: Vec<(Rank, RangeInclusive<u64>)>,
    pub bytes: usize,
    /// Whether others did not fit.
    pub has_more: bool,
}

impl Cursor {
    pub fn new(to: Rank, sent: Vec<u64>) -> Cursor {
        Cursor { to, sent, next_sender: 0 }
    }

    /// Moves past a frame's worth of these senders' chunks, up to the `last` of each.
    pub fn advance(
        &mut self,
        streams: &Streams,
        senders: Ranks,
        last: &[u64],
        frame_bytes: usize,
    ) -> Load {
        let mut load = Load { runs: Vec::with_capacity(senders.len()), ..Load::default() };
        let early = senders & Ranks::all(self.next_sender);
        for sender in (senders - early).iter().chain(early.iter()) {
            let (sent, last) = (&mut self.sent[sender], last[sender].min(streams.held(sender)));
            let had = if sender == self.to { last } else { streams.agreed(sender).stable };
            *sent = had.max(Streams::VIEW_CHUNK).max(*sent);
            let before = *sent;
            while *sent < last && load.bytes < frame_bytes {
                *sent += 1;
                load.bytes += streams.get(sender, *sent).map_or(0, Chunk::cost);
                self.next_sender = sender + 1;
            }
            if *sent > before {
                load.runs.push((sender, before + 1..=*sent));
            }
            load.has_more |= *sent < last;
        }
        load
    }
}

/// If not, the group is polled again when there may be.
pub(super) fn has_room(cx: &mut Context, view: &View, to: Rank) -> bool {
    cx.has_room(&view.members[to].server, Lane::Data)
}

pub(super) fn write(
    cx: &mut Context,
    view: &View,
    streams: &Streams,
    to: Rank,
    data: Data,
    load: Load,
) {
    let mut frame = cx.frame(&Message::InView(view.id, InView::Data(data)));
    frame.reserve(load.bytes.min(FRAME_BYTES));
    for (sender, numbers) in load.runs {
        for number in numbers {
            let chunk = streams.get(sender, number).expect("an unreleased chunk is kept");
            frame.push(sender as u8, number, chunk.bytes());
        }
    }
    cx.send_bulk(&view.members[to].server, Lane::Data, frame);
}
