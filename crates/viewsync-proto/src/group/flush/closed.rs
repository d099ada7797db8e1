//! A view whose end has been decided, kept for the sake of whoever is still in it.

use std::sync::Arc;

use super::repair::serve_fetch;
use crate::chunk::{self, MAX_CHUNK_BYTES};
use crate::group::context::Context;
use crate::group::store::Record;
use crate::group::stream::Streams;
use crate::name::Name;
use crate::time::Time;
use crate::view::View;
use crate::wire::{InView, Proposal};

/// One is enough: nobody is kept in N+2 without having installed N+1.
pub(crate) struct ClosedView {
    view: Arc<View>,
    decision: Proposal,
    /// Dropped once every member of the successor has installed it.
    streams: Option<Streams>,
    release_at: Option<Time>,
}

impl ClosedView {
    pub fn new(view: Arc<View>, decision: Proposal, streams: Streams) -> ClosedView {
        ClosedView::restore(view, decision, Some(streams))
    }

    pub fn restore(view: Arc<View>, decision: Proposal, streams: Option<Streams>) -> ClosedView {
        ClosedView { view, decision, streams, release_at: None }
    }

    pub fn records(&self) -> Vec<Record> {
        let mut records = match &self.streams {
            Some(streams) => streams.records(&self.view, []),
            None => vec![Record::View(self.view.clone())],
        };
        records.push(Record::Closed(Box::new(self.decision.clone())));
        records
    }

    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    pub fn decision(&self) -> &Proposal {
        &self.decision
    }

    /// Whether it still has the chunks.
    pub fn is_serving(&self) -> bool {
        self.streams.is_some()
    }

    pub fn has_queued_past_the_cut(&self) -> bool {
        let queued = self.streams.iter().flat_map(Streams::all_queued);
        queued.zip(&self.decision.cut).any(|(queued, &last)| queued > last)
    }

    pub fn bytes(&self) -> usize {
        self.streams.as_ref().map_or(0, Streams::bytes)
    }

    pub fn streams(&self) -> Option<&Streams> {
        self.streams.as_ref()
    }

    pub fn parts_mut(&mut self) -> Option<(&Arc<View>, &Proposal, &mut Streams)> {
        Some((&self.view, &self.decision, self.streams.as_mut()?))
    }

    /// Call once nobody needs the chunks. Freeing them takes long enough to hold up a wave, and this
    /// one carries the news that the flush's sends are stable. So each member waits for its own tick,
    /// unless it needs the room.
    pub fn release(&mut self, cx: &mut Context) {
        if let Some(streams) = &self.streams {
            let at = *self.release_at.get_or_insert_with(|| cx.now.next_multiple_of(cx.tick()));
            cx.wake_at(at);
            if cx.now >= at || streams.overshoots() {
                self.streams = None;
                cx.review_peers();
            }
        }
    }

    pub fn release_at_once(&mut self) {
        self.streams = None;
    }

    /// Until the next view is stable, each sender has only its `base_bytes` there. So its first chunk in
    /// that view shows which of those that it sent in this one were released, and need not be kept beside it.
    pub fn make_room(&mut self, next: &Streams, base_bytes: usize) {
        let Some(streams) = self.streams.as_mut().filter(|it| it.overshoots()) else { return };
        let members = self.decision.next.members.iter().enumerate();
        let senders = members.filter(|&(rank, _)| next.held(rank) > Streams::VIEW_CHUNK);
        for sender in senders.filter_map(|(_, member)| self.view.rank_of(member)) {
            streams.note_sealed_later(sender, base_bytes);
        }
        streams.make_room(&self.decision.cut, next.bytes(), chunk::cost_of(MAX_CHUNK_BYTES));
    }

    pub fn answer(&self, cx: &mut Context, from: &Name, body: &InView) {
        match (body, &self.streams) {
            (InView::Fetch(wants), Some(streams)) => {
                serve_fetch(cx, &self.view, streams, from, wants)
            }
            (InView::Fetch(_), None) => {}
            _ if body.expects_answer() => {
                cx.send_in(self.view.id, from, InView::Decided(Box::new(self.decision.clone())));
            }
            _ => {}
        }
    }
}
