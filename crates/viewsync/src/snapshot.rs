//! Handing the application's state to a server that is joining.

use bytes::Bytes;
use viewsync_proto::{SnapshotError, SnapshotId};

use crate::group::Group;

/// Takes a snapshot to a joiner, part by part. It can be moved to another task, so that the group's
/// events keep flowing while it is written. Dropping it unfinished makes the joiner start over.
#[derive(Debug)]
#[must_use = "a server cannot join until its snapshot has been written and finished"]
pub struct SnapshotWriter {
    group: Group,
    id: SnapshotId,
    finished: bool,
}

impl SnapshotWriter {
    pub(crate) fn new(group: Group, id: SnapshotId) -> SnapshotWriter {
        SnapshotWriter { group, id, finished: false }
    }

    /// Adds one part, of at most [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES), which the joiner
    /// gets as one [`Event::SnapshotPart`](crate::Event::SnapshotPart). Waits while the joiner is
    /// behind, so it never says [`SnapshotError::Full`]. If dropped early, it has written nothing.
    pub async fn write(&mut self, part: impl Into<Bytes>) -> Result<(), SnapshotError> {
        let (group, part) = (&self.group.0, part.into());
        tokio::task::consume_budget().await;
        loop {
            let room = group.signals.room.notified();
            let written = (group.server.lock().ok_or(SnapshotError::Cancelled))
                .and_then(|mut state| state.node.write_snapshot(group.id, self.id, part.clone()));
            match written {
                Err(SnapshotError::Full) => room.await,
                done => return done,
            }
        }
    }

    /// Says that the snapshot is complete.
    pub fn finish(mut self) {
        self.finished = true;
    }
}

impl Drop for SnapshotWriter {
    fn drop(&mut self) {
        let group = &self.group.0;
        match group.server.lock() {
            Some(mut state) if self.finished => state.node.finish_snapshot(group.id, self.id),
            Some(mut state) => state.node.abort_snapshot(group.id, self.id),
            None => {}
        }
    }
}
