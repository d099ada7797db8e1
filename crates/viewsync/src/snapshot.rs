//! Handing the application's state to a server that is joining, or to the disk.

use std::collections::VecDeque;

use bytes::Bytes;
use viewsync_proto::{SnapshotError, SnapshotId};

use crate::group::Group;
use crate::large_parts;

/// Takes a snapshot to a joiner or to the disk, part by part. It can be moved to another task, so that the
/// group's events keep flowing while it is written. Dropping it unfinished makes a joiner start over, and
/// a server that is leaving save nothing.
#[derive(Debug)]
#[must_use = "a server cannot join, or save its state, until its snapshot has been written and finished"]
pub struct SnapshotWriter {
    group: Group,
    id: SnapshotId,
    finished: bool,
    is_inside_a_part: bool,
    /// Parts that go ahead of the application's.
    pub(crate) preface: VecDeque<Bytes>,
}

impl SnapshotWriter {
    pub(crate) fn new(group: Group, id: SnapshotId) -> SnapshotWriter {
        SnapshotWriter {
            group,
            id,
            finished: false,
            is_inside_a_part: false,
            preface: VecDeque::new(),
        }
    }

    /// Adds one part, of any size, which the joiner gets as one [`Event::SnapshotPart`](crate::Event::SnapshotPart).
    /// It waits while the joiner is behind, and fails only with [`SnapshotError::Cancelled`].
    ///
    /// If dropped early, it has written nothing. But if that is half way through a part of more than
    /// [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES), the snapshot is cancelled.
    pub async fn write(&mut self, part: impl Into<Bytes>) -> Result<(), SnapshotError> {
        let part = part.into();
        if self.is_inside_a_part {
            return Err(SnapshotError::Cancelled);
        }
        self.write_preface().await?;
        let Some(pieces) = large_parts::split(&part).map(Vec::from_iter) else {
            return self.write_part(part).await;
        };
        for piece in pieces {
            self.write_part(piece).await?;
            self.is_inside_a_part = true;
        }
        self.is_inside_a_part = false;
        Ok(())
    }

    async fn write_preface(&mut self) -> Result<(), SnapshotError> {
        while let Some(part) = self.preface.front() {
            self.write_part(part.clone()).await?;
            self.preface.pop_front();
        }
        Ok(())
    }

    async fn write_part(&self, part: Bytes) -> Result<(), SnapshotError> {
        let group = &self.group.0;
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

    /// Writes these parts and finishes, in a task of its own. That ends early only if the snapshot is no longer wanted.
    pub fn send(mut self, parts: Vec<Bytes>) {
        tokio::spawn(async move {
            for part in parts {
                self.write(part).await?;
            }
            self.finish();
            Ok::<_, SnapshotError>(())
        });
    }

    /// Says that the snapshot is complete.
    pub fn finish(mut self) {
        if self.preface.is_empty() {
            self.finished = !self.is_inside_a_part;
        } else if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move {
                if self.write_preface().await.is_ok() {
                    self.finish();
                }
            });
        }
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
