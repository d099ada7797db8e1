//! What a member retains after another is dropped, so that the other can return without a snapshot.
//!
//! Nothing is released without a member, so the view that drops it still has all that it lacks. The retained log
//! is those chunks, and then all that a feed would carry. A group that has dropped nobody keeps none.

use std::collections::VecDeque;

use tracing::debug;

use super::item::{Encoded, Item};
use crate::chunk::cost_of;
use crate::configuration::MessageOrder;
use crate::group::app::order;
use crate::group::context::Context;
use crate::group::flush::ClosedView;
use crate::group::stream::Streams;
use crate::status::Change;
use crate::time::Time;
use crate::timing::RETAINED_LOG_LASTS;
use crate::view::{Member, View, ViewId};
use crate::wire::{Position, Proposal};

/// Consecutive views, up to the present one.
#[derive(Default)]
pub(super) struct RetainedLog(VecDeque<Segment>);

struct Segment {
    view: ViewId,
    window_bytes: u64,
    /// For each sender, the last chunk that is not among the items.
    start: Vec<u64>,
    items: Vec<Encoded>,
    bytes: usize,
    /// Empty until the view has ended.
    cut: Vec<u64>,
    /// The dropped members that may need the retained log from here on, each with how long it is waited for.
    awaited: Vec<(Member, Time)>,
}

impl Segment {
    fn new(view: &View, start: Vec<u64>) -> Segment {
        let (items, bytes, cut, awaited) = Default::default();
        Segment {
            view: view.id,
            window_bytes: view.window_bytes,
            start,
            items,
            bytes,
            cut,
            awaited,
        }
    }

    /// What `streams` still has up to `lasts`. As in a delivery, senders take turns unless the order is total.
    fn of(view: &View, streams: &Streams, lasts: &[u64]) -> Segment {
        let mut segment = Segment::new(view, streams.all_discarded());
        let mut chunks = order::chunks(streams, &segment.start, lasts);
        if view.configuration.order == MessageOrder::Sender {
            chunks.sort_by_key(|&(sender, number)| number - segment.start[sender]);
        }
        for (sender, number) in chunks {
            let Some(chunk) = streams.get(sender, number) else { continue };
            segment.push(Item::Chunk(sender, chunk.clone()).encode());
        }
        segment
    }

    fn push(&mut self, item: Encoded) {
        self.bytes += cost_of(item.1.len());
        self.items.push(item);
    }

    fn end(&mut self, decision: &Proposal) {
        self.push(Item::Decided(Box::new(decision.clone())).encode());
        self.cut = decision.cut.clone();
    }
}

/// The members that a decision drops although their processes may be running, and until when to await them.
fn evicted(cx: &Context, view: &View, decision: &Proposal) -> Vec<(Member, Time)> {
    let changes = decision.changes.iter();
    let alive =
        changes.filter(|(_, why)| matches!(why, Change::Silent | Change::Lagging | Change::Lossy));
    let ranks = alive.filter_map(|(server, _)| view.rank_of_server(server));
    ranks.map(|rank| (view.members[rank].clone(), cx.now + RETAINED_LOG_LASTS)).collect()
}

impl RetainedLog {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, item: &Encoded) {
        self.0.back_mut().into_iter().for_each(|segment| segment.push(item.clone()));
    }

    /// Begins with `before`, if `closed` follows that and drops a member which may never have left it.
    pub fn recall(&mut self, cx: &Context, before: &ClosedView, closed: &ClosedView) {
        let awaited = evicted(cx, closed.view(), closed.decision());
        let is_due = self.is_empty() && !awaited.is_empty();
        if let Some((old, streams)) = before.streams().zip(closed.streams()).filter(|_| is_due)
            && before.decision().next.id == closed.view().id
        {
            let mut first = Segment::of(before.view(), old, &before.decision().cut);
            first.end(before.decision());
            let second = Segment::of(closed.view(), streams, &streams.all_queued());
            self.0.extend([Segment { awaited, ..first }, second]);
        }
    }

    /// A view has ended, and all its chunks have been queued. `streams` has those that are not released.
    pub fn handle_decision(
        &mut self,
        cx: &Context,
        view: &View,
        decision: &Proposal,
        streams: &Streams,
    ) {
        let (awaited, next) = (evicted(cx, view, decision), &decision.next);
        let mut last = match self.0.pop_back() {
            Some(last) => last,
            None if awaited.is_empty() => return,
            None => Segment::of(view, streams, &decision.cut),
        };
        assert!(last.view == view.id, "a trail follows its member through every view");
        last.end(decision);
        self.0.back_mut().into_iter().for_each(|before| before.awaited.extend(awaited.clone()));
        for segment in &mut self.0 {
            segment.awaited.retain(|(member, _)| next.rank_of_server(&member.server).is_none());
        }
        let start = vec![Streams::VIEW_CHUNK; next.members.len()];
        self.0.extend([Segment { awaited, ..last }, Segment::new(next, start)]);
    }

    /// Lets go of the views that nobody is awaited in, or that there is no room for.
    pub fn poll(&mut self, cx: &mut Context, room_bytes: usize) {
        while let Some(first) = self.0.front_mut() {
            first.awaited.retain(|(member, until)| !cx.has_crashed(member) && !cx.has_come(*until));
            if !first.awaited.is_empty() {
                if self.bytes() <= room_bytes {
                    return;
                }
                debug!("has no room for all that a dropped member has missed");
            }
            self.0.pop_front();
        }
    }

    /// All that follows a state, if that has nothing outside its view's cut and lacks nothing before the retained log.
    pub fn after(&self, (view, position): &Position, window_bytes: u64) -> Option<Vec<Encoded>> {
        let mut segments = self.0.iter().skip_while(|segment| segment.view != *view);
        let fits = segments.clone().all(|segment| segment.window_bytes <= window_bytes);
        let first = segments.next().filter(|it| fits && it.cut.len() == position.len())?;
        if position.iter().zip(&first.cut).any(|(has, last)| has > last) {
            debug!("a dropped member has applied a message outside the cut");
            return None;
        }
        let to_skip = position.iter().zip(&first.start).map(|(has, start)| has.checked_sub(*start));
        let mut to_skip: Vec<u64> = to_skip.collect::<Option<_>>()?;
        let rest = first.items.iter().filter(|(tag, _)| match to_skip.get_mut(usize::from(*tag)) {
            Some(count @ 1..) => {
                *count -= 1;
                false
            }
            _ => true,
        });
        Some(rest.chain(segments.flat_map(|segment| &segment.items)).cloned().collect())
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|segment| segment.bytes).sum()
    }
}
