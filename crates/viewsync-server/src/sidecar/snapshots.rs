//! Snapshots that a member has been asked for, and that any connection may supply.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, Mutex};

use bytes::Bytes;
use viewsync::{MAX_MEMBERS, MAX_MESSAGE_BYTES, SnapshotWriter};
use viewsync_resp::Value;

use super::replies;
use super::request::SnapshotStep;

/// The only part of a sidecar's snapshot, which no client must take for a state.
pub const NO_STATE: &[u8] = b"\0viewsync-channel-has-no-state\0";

/// Never reused, so that a late part or reply cannot be taken for a later member's. A client can outlive
/// this process, so ids begin at a random number. They stay below 2^53, which JavaScript can hold.
static NEXT_ID: LazyLock<AtomicU64> = LazyLock::new(|| {
    AtomicU64::new(getrandom::u64().expect("the operating system has randomness") >> 12)
});

pub fn next_id() -> u64 {
    NEXT_ID.fetch_add(1, Ordering::Relaxed)
}

#[derive(Default)]
pub struct Snapshots {
    open: Mutex<BTreeMap<u64, Arc<tokio::sync::Mutex<Progress>>>>,
}

struct Progress {
    /// `None` once the snapshot is over. Dropping it unfinished aborts the snapshot.
    writer: Option<SnapshotWriter>,
    parts: u64,
}

impl Snapshots {
    pub fn open(&self, writer: SnapshotWriter) -> u64 {
        let id = next_id();
        let mut open = self.open.lock().unwrap();
        open.insert(id, Arc::new(Progress { writer: Some(writer), parts: 0 }.into()));
        // There cannot be this many learners, so the oldest is one that the client ignored.
        if open.len() > MAX_MEMBERS {
            open.pop_first();
        }
        id
    }

    /// Waits while the learner is too far behind to take another part.
    pub async fn step(&self, id: u64, step: SnapshotStep) -> Result<(), Value> {
        let progress = self.open.lock().unwrap().get(&id).cloned().ok_or_else(cancelled)?;
        let mut progress = progress.lock().await;
        let result = progress.step(step).await;
        if progress.writer.is_none() {
            self.open.lock().unwrap().remove(&id);
        }
        result
    }
}

impl Progress {
    async fn step(&mut self, step: SnapshotStep) -> Result<(), Value> {
        if let SnapshotStep::Part(part) = step {
            return self.add(part).await;
        }
        let writer = self.writer.take().ok_or_else(cancelled)?;
        match step {
            SnapshotStep::End { parts } if parts == self.parts => writer.finish(),
            // A part that was rejected in a pipeline, or sent twice by a client's retry, must not
            // become a joiner's state.
            SnapshotStep::End { parts } => {
                let problem = format!("CANCELLED {} parts arrived, not {parts}", self.parts);
                return Err(Value::error(problem));
            }
            SnapshotStep::Abort | SnapshotStep::Part(_) => {}
        }
        Ok(())
    }

    /// The snapshot goes on if the part is too large, or if its connection closes while it waits.
    async fn add(&mut self, part: Bytes) -> Result<(), Value> {
        if part == NO_STATE {
            return Err(Value::error("ERR this part is reserved for channels"));
        } else if part.len() > MAX_MESSAGE_BYTES {
            return Err(replies::too_large());
        }
        match self.writer.as_mut().ok_or_else(cancelled)?.write(part).await {
            Ok(()) => self.parts += 1,
            Err(_) => {
                self.writer = None;
                return Err(cancelled());
            }
        }
        Ok(())
    }
}

pub fn cancelled() -> Value {
    Value::error("CANCELLED this snapshot is not wanted any more")
}
