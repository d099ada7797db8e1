//! Records that go to a [ring](crate::ring) first, and wait in memory to be drained to their log.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

use super::Shared;
use super::layout::{BATCH_OVERHEAD_BYTES, Layout};
use crate::dir::{PAGE_BYTES, lock};
use crate::record::FRAME_BYTES;
use crate::ring::{Done, Lane};
use crate::ticket::Ticket;

/// A drain syncs after about so much, so that commits on the same disk wait little. Each slice costs three wake-ups,
/// so it is nearly all that a cloud disk takes in one request.
const SLICE_BYTES: u64 = 240 << 10;
/// What a drain may lose by ending a batch.
const ROUNDING_BYTES: u64 = 2 * PAGE_BYTES as u64;

/// The part of a log that takes records in without waiting for the disk.
#[derive(Debug, Clone)]
pub struct Intake(pub(super) Arc<Shared>);

#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// As the log's end mark says.
    pub lane: Option<Lane>,
    /// It is about to say so, or may have failed as it did.
    pub is_joining: bool,
    /// The number of the next record.
    pub count: u64,
    /// `None` is a mark for the next checkpoint.
    items: VecDeque<Option<Bytes>>,
    /// The most room in the log that those can take, with the slice that is being drained.
    pub charged_bytes: u64,
}

/// What one step of a drain writes.
pub(super) struct Slice {
    pub records: Vec<Bytes>,
    pub is_marked: bool,
    pub charged_bytes: u64,
}

/// A record that does not fit in the rest of a segment leaves that unused.
fn charge(layout: Layout, record: &[u8]) -> u64 {
    let bytes = (FRAME_BYTES + record.len()) as u64;
    bytes + if bytes > layout.segment_bytes / 8 { bytes } else { bytes / 4 }
}

impl Backlog {
    pub fn has_a_mark(&self) -> bool {
        self.items.contains(&None)
    }

    pub fn take_slice(&mut self, layout: Layout, most_bytes: u64) -> Slice {
        let mut slice = Slice { records: Vec::new(), is_marked: false, charged_bytes: 0 };
        while !slice.is_marked
            && slice.charged_bytes < most_bytes
            && let Some(item) = self.items.pop_front()
        {
            slice.is_marked = item.is_none();
            slice.charged_bytes += item.as_ref().map_or(ROUNDING_BYTES, |it| charge(layout, it));
            slice.records.extend(item);
        }
        slice
    }

    /// In the terms of the charge.
    pub const SLICE: u64 = SLICE_BYTES + SLICE_BYTES / 4;
}

impl Intake {
    /// Queues records for the ring, and with `is_marked` the [next checkpoint's position](super::Writer::take_mark).
    /// Call it beside no [`Writer::use_ring`](super::Writer::use_ring).
    ///
    /// A refusal changes nothing. It comes if the log is in no ring, has a backlog, or lacks the room to drain these,
    /// or if the ring is full.
    /// Then, and if `done` is dropped, [`Writer::use_ring`](super::Writer::use_ring) makes all that was taken in durable.
    pub fn offer(&self, records: &[Bytes], is_marked: bool, done: Done) -> bool {
        let Intake(shared) = self;
        let (layout, marked_bytes) = (shared.layout, u64::from(is_marked) * ROUNDING_BYTES);
        let bytes = records.iter().map(|it| charge(layout, it)).sum::<u64>() + marked_bytes;
        let longest = records.iter().map(Bytes::len).max().unwrap_or(0);
        let backlog = &mut *lock(&shared.backlog);
        let Some(Lane { ring, ticket }) = &backlog.lane else { return false };
        let charged_bytes = backlog.charged_bytes + bytes;
        let is_taken = shared.check().is_ok()
            && (longest + FRAME_BYTES + BATCH_OVERHEAD_BYTES) as u64 <= layout.segment_bytes
            && charged_bytes + ROUNDING_BYTES <= shared.unwritten_bytes().min(ring.bytes() / 2)
            && ring.offer(Ticket { count: backlog.count, ..*ticket }, records, done);
        if is_taken {
            backlog.items.extend(records.iter().cloned().map(Some));
            backlog.items.extend(is_marked.then_some(None));
            (backlog.count, backlog.charged_bytes) =
                (backlog.count + records.len() as u64, charged_bytes);
        }
        is_taken
    }

    /// Whether its end mark may name a ring.
    pub fn is_in_a_ring(&self) -> bool {
        let backlog = lock(&self.0.backlog);
        backlog.lane.is_some() || backlog.is_joining
    }

    /// Whether anything waits to be drained.
    pub fn has_undrained(&self) -> bool {
        lock(&self.0.backlog).charged_bytes > 0
    }

    /// Whether enough has gathered to [drain a slice](super::Writer::drain_slice).
    pub fn has_a_slice(&self) -> bool {
        lock(&self.0.backlog).charged_bytes >= Backlog::SLICE
    }

    /// As [`Writer::room_bytes`](super::Writer::room_bytes).
    pub fn room_bytes(&self) -> u64 {
        self.0.room_bytes()
    }
}
