//! What is waiting to go out on one connection.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::wire::{FRAME_TARGET_BYTES, Frame, GroupKey, Head, Hello, probe_bytes};

/// A peer that leaves this much of our control traffic unread loses its connection.
const MAX_URGENT_BYTES: usize = 1 << 20;
/// Each group that it shares with us adds this, since they may all ask for our standing at once.
const URGENT_BYTES_PER_GROUP: usize = 64 << 10;
/// Likewise for direct messages other than replies. Those are as many as the application had in hand.
const MAX_DIRECT_BYTES: usize = 16 << 20;
/// Beyond this many, requests in either direction wait. The rest is for replies that are already owed.
const DIRECT_BYTES_FOR_REQUESTS: usize = MAX_DIRECT_BYTES / 4;
/// What no message that can be dropped may take, so that there is always room to answer a request.
const DIRECT_BYTES_SPARE: usize = 1 << 20;
/// One frame of a lane can wait while the one before it is written. More would only delay the others.
const FRAMES_PER_LANE: usize = 2;

/// Bulk traffic that takes turns with the rest on a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Data(GroupKey),
    Repair(GroupKey),
    Feed(GroupKey),
}

#[derive(Default)]
pub(super) struct Output {
    /// Heartbeats and votes, which go ahead of all bulk.
    urgent: Vec<u8>,
    /// Blocks of [datagrams](super::datagrams) that go this way instead, ahead of any later wave.
    blocks: VecDeque<Frame>,
    bulk: VecDeque<(Lane, Frame)>,
    /// Whether the frames of [`Lane::Data`] are left for datagrams.
    pub is_diverted: bool,
    /// Each with whether it is a reply.
    direct: VecDeque<(Frame, bool)>,
    /// The memory that they all take, and that the replies among them do.
    direct_bytes: usize,
    reply_bytes: usize,
    /// Whether the driver has been told that there is something to write.
    pub announced: bool,
    /// Whether some lane is waiting for room.
    pub awaited: bool,
    /// The most that one of its packets carries, if the driver has said.
    pub segment_bytes: usize,
}

impl Output {
    pub fn push_hello(&mut self, hello: &Hello) {
        hello.encode_padded(probe_bytes(self.segment_bytes), &mut self.urgent);
    }

    /// Returns how many shared groups it takes to explain what is now waiting.
    pub fn push_urgent(&mut self, frame: Frame) -> usize {
        frame.finish(|bytes| self.urgent.extend_from_slice(&bytes));
        self.urgent.len().saturating_sub(MAX_URGENT_BYTES).div_ceil(URGENT_BYTES_PER_GROUP)
    }

    /// False if the peer has stopped reading.
    pub fn push_direct(&mut self, frame: Frame, is_reply: bool) -> bool {
        self.direct_bytes += frame.cost();
        self.reply_bytes += if is_reply { frame.cost() } else { 0 };
        self.direct.push_back((frame, is_reply));
        self.direct_bytes - self.reply_bytes <= MAX_DIRECT_BYTES
    }

    pub fn has_room_for_request(&self) -> bool {
        self.direct_bytes < DIRECT_BYTES_FOR_REQUESTS
    }

    pub fn has_room_for_message(&self, bytes: usize) -> bool {
        self.direct_bytes + bytes <= MAX_DIRECT_BYTES - DIRECT_BYTES_SPARE
    }

    pub fn has_room(&mut self, lane: Lane) -> bool {
        let room = self.bulk.iter().filter(|(other, _)| *other == lane).count() < FRAMES_PER_LANE;
        self.awaited |= !room;
        room
    }

    pub fn push_bulk(&mut self, lane: Lane, frame: Frame) {
        self.bulk.push_back((lane, frame));
    }

    pub fn push_block(&mut self, number: u64, bytes: &Bytes) {
        let mut frame = Frame::new(&Head::Block(number));
        frame.push(0, 0, bytes);
        self.blocks.push_back(frame);
    }

    pub fn has_blocks(&self) -> bool {
        !self.blocks.is_empty()
    }

    pub fn has_waves(&self) -> bool {
        self.bulk.iter().any(|(lane, _)| matches!(lane, Lane::Data(_)))
    }

    /// The bytes of the first frames of [`Lane::Data`].
    pub fn take_waves(&mut self) -> Bytes {
        let (mut segments, mut bytes) = (Vec::new(), 0);
        while bytes < FRAME_TARGET_BYTES
            && let Some(frame) = self.pop_bulk(|lane| matches!(lane, Lane::Data(_)))
        {
            bytes += frame.len();
            frame.finish(|segment| segments.push(segment));
        }
        if segments.len() == 1 { segments.remove(0) } else { segments.concat().into() }
    }

    fn pop_bulk(&mut self, is_wanted: impl Fn(Lane) -> bool) -> Option<Frame> {
        let first = self.bulk.iter().position(|(lane, _)| is_wanted(*lane))?;
        self.bulk.remove(first).map(|(_, frame)| frame)
    }

    /// Moves whole frames to `out`. Returns whether there were any.
    pub fn drain(&mut self, out: &mut VecDeque<Bytes>) -> bool {
        let mut bytes = self.urgent.len();
        if bytes > 0 {
            out.push_back(std::mem::take(&mut self.urgent).into());
        }
        let is_diverted = self.is_diverted;
        let is_for_tcp = |lane| !(is_diverted && matches!(lane, Lane::Data(_)));
        while bytes < FRAME_TARGET_BYTES
            && let Some(frame) = self.blocks.pop_front().or_else(|| self.pop_bulk(is_for_tcp))
        {
            bytes += frame.len();
            frame.finish(|segment| out.push_back(segment));
        }
        // These have a turn of their own, so that neither they nor the groups can starve the other.
        let before = self.direct_bytes;
        while before - self.direct_bytes < FRAME_TARGET_BYTES
            && let Some((frame, is_reply)) = self.direct.pop_front()
        {
            self.direct_bytes -= frame.cost();
            self.reply_bytes -= if is_reply { frame.cost() } else { 0 };
            frame.finish(|segment| out.push_back(segment));
        }
        bytes > 0 || before > 0
    }
}
