//! The chunks in a learner's state that may not be released yet.
//!
//! A learner can be ahead of a member, which would found the next epoch if the others crashed. That
//! founder must be able to fetch what it lacks, as it could from another member.

use std::collections::VecDeque;
use std::sync::Arc;

use tracing::debug;

use crate::chunk::{Chunk, cost_of};
use crate::group::flush::ClosedView;
use crate::group::store::{Record, StreamMarks};
use crate::group::stream::Streams;
use crate::ranks::Rank;
use crate::view::{View, ViewId};
use crate::wire::{Reach, Span};

/// What a view and its empty streams are reckoned to take, for each member.
const MEMBER_BYTES: usize = 256;

/// One for each view from the application's to the feed's, the oldest first.
#[derive(Default)]
pub(crate) struct Tails {
    views: VecDeque<Tail>,
    bytes: usize,
    /// The room for two views.
    room_bytes: usize,
    /// Each sender may overshoot a window by one chunk, as large as the largest so far.
    largest_bytes: usize,
    /// Whether the application has been reset for this attempt. Until then its state is another's.
    is_applied: bool,
    /// In a durable group, what has changed since the log was last told.
    records: Option<Vec<Record>>,
}

/// What a learner had of the view that its application is in.
pub(crate) struct Learnt {
    pub view: Arc<View>,
    pub streams: Streams,
    /// For each sender, the last chunk that it was fed. `None` if the feed went on into another view.
    pub fed: Option<Vec<u64>>,
}

/// Where the application of a dropped member stands, from which it may return without a snapshot.
pub(crate) struct ReturnPosition<'a> {
    pub view: &'a Arc<View>,
    /// For each sender, the last chunk that the application has taken.
    pub position: &'a [u64],
    /// What the member held of that view.
    pub streams: &'a Streams,
}

struct Tail {
    view: Arc<View>,
    /// For each sender, the chunks after `discarded`.
    logs: Vec<VecDeque<Chunk>>,
    discarded: Vec<u64>,
    /// Once a chunk has been given up for lack of room, no earlier one follows on.
    is_short: bool,
}

impl Tail {
    fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.logs.iter().flatten()
    }

    fn spans(&self) -> impl Iterator<Item = Span> {
        self.discarded.iter().zip(&self.logs).map(|(&discarded, log)| Span {
            discarded,
            held: discarded.saturating_add(log.len() as u64),
        })
    }

    fn marks(&self) -> impl Iterator<Item = StreamMarks> {
        self.spans().map(|it| StreamMarks {
            discarded: it.discarded,
            queued: it.held,
            committed: 0,
        })
    }

    fn overhead_bytes(&self) -> usize {
        cost_of(self.logs.len() * MEMBER_BYTES)
    }

    /// Adds whatever adjoins its own chunks, at either end.
    fn extend_from(&mut self, other: &Streams) {
        for (sender, (log, discarded)) in self.logs.iter_mut().zip(&mut self.discarded).enumerate()
        {
            while let Some(chunk) = other.get(sender, *discarded) {
                log.push_front(chunk.clone());
                *discarded -= 1;
            }
            let after = |log: &VecDeque<Chunk>| discarded.checked_add(log.len() as u64 + 1);
            while let Some(chunk) = after(log).and_then(|number| other.get(sender, number)) {
                log.push_back(chunk.clone());
            }
        }
    }

    /// Returns the cost of the sender's oldest chunk, which it forgets.
    fn discard(&mut self, sender: Rank) -> Option<usize> {
        let chunk = self.logs[sender].pop_front()?;
        self.discarded[sender] = self.discarded[sender].saturating_add(1);
        Some(chunk.cost())
    }
}

impl Tails {
    /// The feed has come to this place in a view.
    pub fn begin(&mut self, view: &Arc<View>, position: &[u64]) {
        let (logs, discarded) = (vec![VecDeque::new(); position.len()], position.to_vec());
        let tail = Tail { view: view.clone(), logs, discarded, is_short: false };
        self.bytes += tail.overhead_bytes();
        self.views.push_back(tail);
        self.records.iter_mut().for_each(|it| it.push(Record::Followed(view.clone())));
    }

    /// The feed goes on from the application's own state.
    pub fn begin_at(&mut self, ReturnPosition { view, position, streams }: &ReturnPosition) {
        self.begin(view, position);
        for (sender, &last) in position.iter().enumerate() {
            let earlier = (0..=last).rev().map_while(|number| streams.get(sender, number));
            earlier.for_each(|chunk| self.push_earlier(sender, chunk.clone()));
        }
        self.is_applied = true;
    }

    /// The application has taken a `Reset`.
    pub fn handle_reset(&mut self) {
        self.is_applied = !self.views.is_empty();
    }

    /// A joiner has the rest of the cut only in the closed view, which is about to be replaced.
    pub fn take_over(&mut self, closed: &ClosedView) {
        let tail = self.views.back_mut().filter(|it| it.view.id == closed.view().id);
        if let Some((tail, rest)) = tail.zip(closed.streams()) {
            self.bytes -= tail.chunks().map(Chunk::cost).sum::<usize>();
            tail.extend_from(rest);
            self.bytes += tail.chunks().map(Chunk::cost).sum::<usize>();
        }
    }

    /// How far the feed has come in the view that the application is in.
    pub fn learnt_spans(&self, view: ViewId) -> Option<Vec<Span>> {
        let tail = self.views.iter().find(|it| self.is_applied && it.view.id == view)?;
        Some(tail.spans().collect())
    }

    /// The sender's next chunk.
    pub fn push(&mut self, sender: Rank, chunk: Chunk) {
        if let Some(tail) = self.views.back_mut()
            && let Some(log) = tail.logs.get_mut(sender)
        {
            let number = tail.discarded[sender].saturating_add(log.len() as u64 + 1);
            self.records
                .iter_mut()
                .for_each(|it| it.push(Record::Fed(sender, number, chunk.clone())));
            self.bytes += chunk.cost();
            self.largest_bytes = self.largest_bytes.max(chunk.cost());
            log.push_back(chunk);
        }
        self.fit();
    }

    /// The chunk before the first that it has of this sender.
    pub fn push_earlier(&mut self, sender: Rank, chunk: Chunk) {
        if let Some(tail) = self.views.back_mut().filter(|tail| !tail.is_short)
            && tail.discarded.get(sender).is_some_and(|&number| number > Streams::VIEW_CHUNK)
        {
            self.bytes += chunk.cost();
            self.largest_bytes = self.largest_bytes.max(chunk.cost());
            tail.discarded[sender] -= 1;
            tail.logs[sender].push_front(chunk);
        }
        self.fit();
    }

    /// Every member has delivered the chunks up to these, so no founder that was one lacks them.
    pub fn release(&mut self, released: &[u64]) {
        let Some(tail) = self.views.back_mut() else { return };
        for (sender, &released) in released.iter().enumerate().take(tail.logs.len()) {
            while tail.discarded[sender] < released
                && let Some(cost) = tail.discard(sender)
            {
                self.bytes -= cost;
            }
        }
        let marks = self.records.is_some().then(|| self.marks());
        self.records.iter_mut().zip(marks).for_each(|(records, marks)| records.push(marks));
    }

    /// Forgets the views that the application has passed. It is then a better founder than their members.
    pub fn review(&mut self, state: Option<ViewId>, room_bytes: usize) {
        let is_passed = |id: ViewId| state.is_some_and(|it| it.epoch == id.epoch && it > id);
        while self.views.front().is_some_and(|tail| is_passed(tail.view.id)) {
            self.forget_oldest_view();
        }
        self.is_applied &= !self.views.is_empty();
        self.room_bytes = room_bytes;
        self.fit();
    }

    fn forget_oldest_view(&mut self) {
        let Some(tail) = self.views.pop_front() else { return };
        self.bytes -= tail.overhead_bytes() + tail.chunks().map(Chunk::cost).sum::<usize>();
    }

    /// A view's unreleased chunks fit, with the start of the next. This bounds what a faulty donor can add.
    fn fit(&mut self) {
        let senders = self.views.iter().map(|tail| tail.logs.len()).max().unwrap_or(0);
        while self.bytes > self.room_bytes + (senders + 1) * self.largest_bytes {
            let is_last = self.views.len() == 1;
            let Some(tail) = self.views.front_mut() else { return };
            if !std::mem::replace(&mut tail.is_short, true) {
                debug!("a learner has no room for all the chunks that are not released");
            }
            let longest = (0..tail.logs.len()).max_by_key(|&sender| tail.logs[sender].len());
            match longest.and_then(|sender| tail.discard(sender)) {
                Some(cost) => self.bytes -= cost,
                None if is_last => return,
                None => self.forget_oldest_view(),
            }
        }
    }

    /// Ends an attempt or a stay, and returns the chunks of the view that the application is in.
    /// A joiner has the rest of that view in `closed`.
    pub fn end(
        &mut self,
        state: Option<ViewId>,
        closed: Option<&ClosedView>,
        window_bytes: u64,
    ) -> Option<Learnt> {
        let Tails { views, is_applied, .. } = std::mem::take(self);
        let last = views.back().filter(|_| is_applied)?.view.id;
        let mut tail = views.into_iter().find(|it| Some(it.view.id) == state)?;
        let closed = closed.filter(|it| it.view().id == tail.view.id);
        let fed = (last == tail.view.id).then(|| tail.spans().map(|it| it.held).collect());
        closed.and_then(ClosedView::streams).into_iter().for_each(|rest| tail.extend_from(rest));
        let mut streams =
            Streams::for_joiner(&tail.view, window_bytes, &tail.discarded, &tail.discarded);
        for (sender, log) in tail.logs.into_iter().enumerate() {
            log.into_iter().for_each(|chunk| _ = streams.push(sender, chunk));
        }
        Some(Learnt { view: tail.view, streams, fed })
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

/// For a durable group.
impl Tails {
    pub fn is_applied(&self) -> bool {
        self.is_applied
    }

    pub fn reach(&self, state: ViewId) -> Option<Reach> {
        let tail = self.views.iter().find(|it| self.is_applied && it.view.id == state)?;
        let is_reached = self.views.back()?.view.id == state;
        Some(Reach {
            view: tail.view.clone(),
            spans: tail.spans().collect(),
            is_reached,
            is_torn: None,
        })
    }

    /// How far the feed has come in its view.
    pub fn marks(&self) -> Record {
        Record::Marks(self.views.back().into_iter().flat_map(Tail::marks).enumerate().collect())
    }

    /// Returns a checkpoint's records, and keeps one for each later change.
    pub fn start_recording(&mut self) -> Vec<Record> {
        let Some(tail) = self.views.back() else { return Vec::new() };
        self.records.get_or_insert_default();
        let chunks = tail.logs.iter().enumerate();
        let chunks = chunks
            .flat_map(|(sender, log)| log.iter().map(move |it| Record::Chunk(sender, it.clone())));
        let start = [Record::View(tail.view.clone()), Record::Streams(tail.marks().collect())];
        start.into_iter().chain(chunks).chain([Record::Learner]).collect()
    }

    pub fn take_records(&mut self) -> impl Iterator<Item = Record> {
        self.records.iter_mut().flat_map(|it| it.drain(..))
    }

    pub fn stop_recording(&mut self) {
        self.records = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chunk::OpenChunk;
    use crate::group::rig::{A, Rig};
    use crate::settings::MAX_MESSAGE_BYTES;

    #[test]
    fn a_learner_with_the_smallest_budget_keeps_one_of_the_largest_messages_from_each_sender() {
        let (rig, mut tails) = (Rig::new(4, A), Tails::default());
        tails.review(None, (1 << 20) / 2);
        tails.begin(&rig.view, &[Streams::VIEW_CHUNK; 4]);
        tails.handle_reset();
        for sender in 0..4 {
            let mut chunk = OpenChunk::with_capacity(MAX_MESSAGE_BYTES);
            chunk.push(&vec![0; MAX_MESSAGE_BYTES]);
            tails.push(sender, chunk.close());
        }
        let kept = Span { discarded: Streams::VIEW_CHUNK, held: Streams::VIEW_CHUNK + 1 };
        assert_eq!(tails.learnt_spans(rig.view.id), Some(vec![kept; 4]));
    }
}
