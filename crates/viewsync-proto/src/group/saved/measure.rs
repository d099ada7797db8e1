//! Finding the size of a state, by a snapshot whose parts are counted and dropped.

use crate::action::SnapshotId;
use crate::group::app::Inbox;
use crate::view::ViewId;

/// Between those of checkpoints and those of a stop.
const FIRST_ID: u64 = 1 << 50;

#[derive(Default)]
pub(crate) struct Measure {
    attempts: u64,
    /// The view in which the unfinished one began, and its bytes so far.
    running: Option<(ViewId, u64)>,
    pub result: Option<u64>,
}

impl Measure {
    /// Does nothing if one is under way in this view.
    pub fn begin(&mut self, inbox: &mut Inbox, view: ViewId) {
        let is_free = self.running.is_none_or(|(began_in, _)| began_in != view);
        if is_free && inbox.state().is_some() && inbox.checkpoint_request.is_none() {
            self.attempts += 1;
            (self.running, self.result) = (Some((view, 0)), None);
            inbox.checkpoint_request = Some(SnapshotId(FIRST_ID + self.attempts));
        }
    }

    pub fn is_asking_for(&self, id: SnapshotId) -> bool {
        self.running.is_some() && id == SnapshotId(FIRST_ID + self.attempts)
    }

    pub fn count(&mut self, part: &[u8]) {
        self.running.iter_mut().for_each(|(_, bytes)| *bytes += part.len() as u64);
    }

    pub fn end(&mut self, is_whole: bool) {
        self.result = self.running.take().filter(|_| is_whole).map(|(_, bytes)| bytes);
    }
}
