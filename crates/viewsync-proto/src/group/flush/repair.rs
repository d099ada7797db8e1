//! Fetching the chunks of a cut from whoever holds them. Their sender may well be dead.

use std::sync::Arc;

use tracing::debug;

use crate::chunk::{self, MAX_CHUNK_BYTES};
use crate::configuration::MAX_MEMBERS;
use crate::group::context::Context;
use crate::group::stream::Streams;
use crate::link::Lane;
use crate::name::Name;
use crate::ranks::Rank;
use crate::time::Time;
use crate::view::View;
use crate::wire::{
    FRAME_TARGET_BYTES, Frame, InView, Malformed, Message, Piece, Pieces, Proposal, Want,
};

/// A coordinator offers this much to everyone. More is better fetched from many holders at once.
pub(super) const OFFER_BYTES: usize = 48 << 10;
/// More than any offer, and less than a full frame.
const LONG_CUT_BYTES: usize = FRAME_TARGET_BYTES / 2;

pub(crate) struct Repair {
    cut: Vec<u64>,
    /// For each sender, the server to ask: the proposal's hint until somebody else has helped.
    sources: Vec<Result<Name, Rank>>,
    /// The proposed successor. Those who are kept for it hold their own chunks.
    next: Arc<View>,
    /// How much has come, until that shows the cut to be a long one.
    fetched_bytes: Option<usize>,
    /// Servers outside the view that may hold its chunks: its successor's joiners.
    joiners: Vec<Name>,
    /// The servers that owe an answer.
    asked: Vec<Name>,
    /// When a chunk last came. `None` before the first request.
    progressed_at: Option<Time>,
    search_at: Time,
    /// Until then, chunks from anyone but the hint are a coordinator's offer, and may be all it has.
    has_searched: bool,
}

impl Repair {
    pub fn new(proposal: &Proposal) -> Repair {
        Repair {
            cut: proposal.cut.clone(),
            sources: proposal.holders.iter().copied().map(Err).collect(),
            next: proposal.next.clone(),
            fetched_bytes: Some(0),
            joiners: proposal.joiners().cloned().collect(),
            asked: Vec::new(),
            progressed_at: None,
            search_at: Time::NEVER,
            has_searched: false,
        }
    }

    pub fn progressed_at(&self) -> Option<Time> {
        self.progressed_at
    }

    /// Asks for what is missing. Returns whether nothing is.
    pub fn poll(&mut self, cx: &mut Context, view: &View, streams: &Streams) -> bool {
        if streams.holds(&self.cut) {
            return true;
        }
        if self.progressed_at.is_none() {
            debug!("fetching chunks of a cut");
            self.note_progress(cx);
        }
        if self.fetched_bytes.take_if(|bytes| *bytes >= LONG_CUT_BYTES).is_some() {
            self.turn_to_senders(view);
        }
        let held = streams.all_held();
        let missing = Want::between(&held, &self.cut);
        let source = |want: &Want| {
            self.sources[want.sender].as_ref().unwrap_or_else(|&rank| &view.members[rank].server)
        };
        for server in missing.clone().map(|want| source(&want)) {
            if !self.asked.contains(server) {
                self.asked.push(server.clone());
                let wants = missing.clone().filter(|want| source(want) == server).collect();
                cx.send_in(view.id, server, InView::Fetch(wants));
            }
        }
        // The sources do not answer. Ask everyone for one chunk of each stream, and go on with
        // whoever has it.
        if cx.every(cx.tick(), &mut self.search_at) && !self.may_be_arriving(cx) {
            debug!("searching for another holder of a cut");
            self.has_searched = true;
            let wants: Vec<_> = missing.map(|want| Want { last: want.first, ..want }).collect();
            let message = Message::InView(view.id, InView::Fetch(wants));
            for server in view.members.iter().map(|member| &member.server).chain(&self.joiners) {
                cx.send(server, &message);
            }
        }
        false
    }

    /// Each copy that a search brought would then hold up the rest of the cut, and the votes.
    fn may_be_arriving(&self, cx: &Context) -> bool {
        self.asked.iter().all(|server| cx.health(server).is_frame_moving())
            && self.progressed_at.is_some_and(|at| cx.now - at < cx.timing().unreached_after())
    }

    /// A long cut is fetched from all its senders at once, since one connection may be too slow for it.
    fn turn_to_senders(&mut self, view: &View) {
        for (sender, member) in view.members.iter().enumerate() {
            if self.next.rank_of(member).is_some() && self.sources[sender].is_err() {
                self.sources[sender] = Err(sender);
            }
        }
    }

    fn note_progress(&mut self, cx: &Context) {
        self.progressed_at = Some(cx.now);
        self.search_at = cx.now + cx.tick();
    }

    pub fn handle_repair(
        &mut self,
        cx: &Context,
        streams: &mut Streams,
        from: &Name,
        pieces: Pieces,
    ) -> Result<(), Malformed> {
        for piece in pieces {
            let piece = piece?;
            let sender = Rank::from(piece.tag);
            if self.cut.get(sender).is_some_and(|&last| piece.number <= last)
                && take_of_cut(streams, &self.cut, piece)?
            {
                if self.has_searched {
                    self.sources[sender] = Ok(from.clone());
                }
                self.fetched_bytes = self.fetched_bytes.map(|bytes| bytes + piece.bytes.len());
                self.note_progress(cx);
            }
        }
        self.asked.retain(|server| server != from);
        Ok(())
    }
}

const TOO_LARGE: Malformed = Malformed("a cut is larger than any window");

fn is_next(streams: &Streams, piece: &Piece) -> bool {
    let sender = Rank::from(piece.tag);
    sender < streams.len() && piece.number.checked_sub(1) == Some(streams.held(sender))
}

/// Returns whether the piece was its sender's next chunk.
fn take(streams: &mut Streams, piece: Piece) -> Result<bool, Malformed> {
    if !is_next(streams, &piece) {
        return Ok(false);
    } else if !streams.is_within_flush_limit(chunk::cost_of(MAX_CHUNK_BYTES)) {
        return Err(TOO_LARGE);
    }
    streams.note_sealed(piece.tag.into());
    streams.receive(piece.tag.into(), piece.bytes).map(|()| true)
}

/// As [`take`], within the budget.
fn take_of_cut(streams: &mut Streams, cut: &[u64], piece: Piece) -> Result<bool, Malformed> {
    if is_next(streams, &piece) {
        streams.note_sealed(piece.tag.into());
        let [cost, largest] = [piece.bytes.len(), MAX_CHUNK_BYTES].map(chunk::cost_of);
        if !streams.make_room(cut, cost, largest) {
            return Err(TOO_LARGE);
        }
    }
    take(streams, piece)
}

/// Sends chunks that a member is about to need, along with a vote. That usually spares it a fetch
/// from each of their many holders, which was the longest step of a flush.
pub(crate) fn offer(cx: &mut Context, view: &View, streams: &Streams, to: Rank, wants: &[Want]) {
    send_frame(cx, view, streams, &view.members[to].server, &mut wants.to_vec(), OFFER_BYTES);
}

/// Only for a member that is wedged, and so neither delivers nor acknowledges what it takes.
/// Nobody asked for it, so it gets only the room of one view. Whatever the cut needs beyond that is fetched.
pub(crate) fn take_offer(streams: &mut Streams, me: Rank, pieces: Pieces) -> Result<(), Malformed> {
    for piece in pieces {
        let piece = piece?;
        if Rank::from(piece.tag) != me
            && streams.has_room_for_offers(chunk::cost_of(MAX_CHUNK_BYTES))
        {
            take(streams, piece)?;
        }
    }
    Ok(())
}

/// Takes chunks that were asked for, up to `last` of each sender. A founder may need a window beyond its own.
pub(crate) fn take_fetched<'a>(
    streams: &mut Streams,
    last: &[u64],
    pieces: impl IntoIterator<Item = Result<Piece<'a>, Malformed>>,
) -> Result<(), Malformed> {
    for piece in pieces {
        let piece = piece?;
        if last.get(Rank::from(piece.tag)).is_some_and(|&last| piece.number <= last) {
            take(streams, piece)?;
        }
    }
    Ok(())
}

/// Answers with as much as fits in a frame. The fetcher asks again for the rest.
pub(crate) fn serve_fetch(
    cx: &mut Context,
    view: &View,
    streams: &Streams,
    to: &Name,
    wants: &[Want],
) {
    send_frame(cx, view, streams, to, &mut wants.to_vec(), FRAME_TARGET_BYTES);
}

/// Sends the first of these chunks, and takes them out of `wants`. False if none was sent.
pub(super) fn send_frame(
    cx: &mut Context,
    view: &View,
    streams: &Streams,
    to: &Name,
    wants: &mut [Want],
    enough_bytes: usize,
) -> bool {
    let mut frame = cx.frame(&Message::InView(view.id, InView::Repair));
    let empty = frame.len();
    fill(&mut frame, streams, wants, enough_bytes);
    let is_sent = frame.len() > empty && cx.has_room(to, Lane::Repair);
    if is_sent {
        cx.send_bulk(to, Lane::Repair, frame);
    }
    is_sent
}

pub(super) fn fill(frame: &mut Frame, streams: &Streams, wants: &mut [Want], enough_bytes: usize) {
    for want in wants.iter_mut().take(MAX_MEMBERS) {
        for number in want.first..=want.last {
            let chunk = streams.get(want.sender, number).filter(|_| frame.len() < enough_bytes);
            let Some(chunk) = chunk else { break };
            frame.push(want.sender as u8, number, chunk.bytes());
            want.first = number.saturating_add(1);
        }
    }
}
