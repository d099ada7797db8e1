//! What the application is told, in one ordered stream for each group.

use std::sync::Arc;

use bytes::Bytes;

use crate::action::SnapshotId;
use crate::chunk::Chunk;
use crate::ranks::Rank;
use crate::view::{Member, View};

/// One entry of a group's stream.
#[derive(Debug)]
pub enum Event {
    /// A view begins. Everything before it has been acknowledged. It also ends a minority.
    View {
        /// The new view.
        view: Arc<View>,
        /// This member's rank in it.
        me: usize,
    },
    /// Messages of the current view, this member's own included.
    Messages(Messages),
    /// Messages that were sent before this member joined, and are not in its snapshot. The founder
    /// of a new epoch gets in this way what it had not been given of the last view.
    Replay(Messages),
    /// This member cannot reach a majority, and refuses sends.
    Minority,
    /// The majority is back in reach.
    Primary,
    /// This stay is over. The application keeps its state, which may found the next epoch.
    Excluded,
    /// A learner needs the state as it is at this place in the stream, or this server is saving it as it stops.
    SnapshotWanted(SnapshotId),
    /// Go back to the initial state. A snapshot follows, or an epoch's first view.
    Reset,
    /// One part of a snapshot, as the donor wrote it.
    SnapshotPart(Bytes),
    /// The snapshot is complete.
    SnapshotEnd,
    /// This server has left the group, or has been taken off its roster. Nothing follows.
    Left,
}

/// One or more consecutive messages of one sender.
#[derive(Debug)]
pub struct Messages {
    view: Arc<View>,
    sender: Rank,
    chunk: Chunk,
    offset: usize,
    remaining: usize,
}

impl Messages {
    pub(crate) fn new(view: Arc<View>, sender: Rank, chunk: Chunk) -> Messages {
        Messages { view, sender, remaining: chunk.count(), chunk, offset: 0 }
    }

    pub(crate) fn chunk(&self) -> (Rank, &Chunk) {
        (self.sender, &self.chunk)
    }

    /// Who sent them.
    pub fn sender(&self) -> &Member {
        &self.view.members[self.sender]
    }

    /// The view that they belong to.
    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    /// How many [`Messages::next_message`] has yet to return.
    #[inline]
    pub fn remaining(&self) -> usize {
        self.remaining
    }

    /// The next message, with its sender.
    #[inline]
    pub fn next_message(&mut self) -> Option<(&Member, &[u8])> {
        let payload = self.chunk.read(&mut self.offset)?;
        self.remaining -= 1;
        Some((&self.view.members[self.sender], payload))
    }
}
