//! What one member holds of each sender in one view, and how far everyone else has got.
//!
//! Every stream begins with an imaginary chunk 1 that stands for the view itself. It is delivered
//! when the application acknowledges the view, and so everything before it.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

use crate::chunk::Chunk;
use crate::ranks::Rank;
use crate::view::View;
use crate::wire::{Malformed, Progress};

/// A larger share makes no sender faster, and pushes its chunks out of the processor's cache.
const MAX_SHARE_BYTES: u64 = 2 << 20;
const BLOCK_BYTES: usize = 8 << 10;

#[derive(Debug, Default)]
struct Stream {
    /// The chunks after `discarded`.
    log: VecDeque<Chunk>,
    discarded: u64,
    /// Small chunks are copied into this one after another, and discarded in the same order. That
    /// spares an allocation for each, which was a sixth of a member's work.
    block: BytesMut,
    /// The last chunk that has been queued for the application.
    queued: u64,
    delivered: u64,
    /// What every member is known to have reached. Its `delivered` is the last stable chunk.
    agreed: Progress,
    unstable_bytes: usize,
}

impl Stream {
    fn held(&self) -> u64 {
        self.discarded.saturating_add(self.log.len() as u64)
    }

    fn get(&self, number: u64) -> Option<&Chunk> {
        self.log.get(usize::try_from(number.checked_sub(self.discarded)?.checked_sub(1)?).ok()?)
    }
}

#[derive(Debug)]
pub(crate) struct Streams {
    streams: Vec<Stream>,
    window_bytes: usize,
    /// The senders of the stable chunks that are still kept, oldest first. A learner that is nearly
    /// level can be served from these by any member, so admitting one takes no preparation.
    history: VecDeque<Rank>,
    history_bytes: usize,
    /// Only while somebody may be learning. Otherwise chunks are freed while still in the cache.
    pub keeps_history: bool,
    bytes: usize,
}

impl Streams {
    pub const VIEW_CHUNK: u64 = 1;

    /// `limit_bytes` is this server's own window. A correct view never has a larger one.
    pub fn new(view: &View, limit_bytes: u64) -> Streams {
        let start = vec![Self::VIEW_CHUNK; view.members.len()];
        Streams::for_joiner(view, limit_bytes, &start, &start)
    }

    /// For one who has had the chunks up to `position`, and is to keep those after `base`.
    pub fn for_joiner(view: &View, limit_bytes: u64, position: &[u64], base: &[u64]) -> Streams {
        let stream = |(&queued, &base): (&u64, &u64)| Stream {
            discarded: queued.min(base),
            queued,
            ..Stream::default()
        };
        Streams {
            streams: position.iter().zip(base).map(stream).collect(),
            window_bytes: view.window_bytes.min(limit_bytes) as usize,
            history: VecDeque::new(),
            history_bytes: 0,
            keeps_history: false,
            bytes: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.streams.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// A sender seals nothing more while it has this much out.
    pub fn share_bytes(&self) -> usize {
        (self.window_bytes / self.len()).clamp(1, MAX_SHARE_BYTES as usize)
    }

    pub fn history_limit_bytes(&self) -> usize {
        self.window_bytes / 8
    }

    pub fn held(&self, sender: Rank) -> u64 {
        self.streams[sender].held()
    }

    pub fn all_held(&self) -> Vec<u64> {
        self.streams.iter().map(Stream::held).collect()
    }

    pub fn all_discarded(&self) -> Vec<u64> {
        self.streams.iter().map(|stream| stream.discarded).collect()
    }

    pub fn all_queued(&self) -> Vec<u64> {
        self.streams.iter().map(|stream| stream.queued).collect()
    }

    pub fn holds(&self, cut: &[u64]) -> bool {
        self.streams.iter().zip(cut).all(|(stream, &last)| stream.held() >= last)
    }

    pub fn get(&self, sender: Rank, number: u64) -> Option<&Chunk> {
        self.streams.get(sender)?.get(number)
    }

    /// This member's own progress.
    pub fn progress(&self, sender: Rank) -> Progress {
        let stream = &self.streams[sender];
        Progress { held: stream.held(), delivered: stream.delivered }
    }

    pub fn agreed(&self, sender: Rank) -> Progress {
        self.streams[sender].agreed
    }

    /// Whether the sender could rightly have sealed one more chunk.
    pub fn is_within_share(&self, sender: Rank) -> bool {
        self.streams[sender].unstable_bytes < self.share_bytes()
    }

    /// Whether a flush could rightly need one more chunk. What is held already and what is missing
    /// are each at most a window, a history and one large chunk for each sender.
    pub fn is_within_flush_limit(&self, largest_chunk_bytes: usize) -> bool {
        let once =
            self.window_bytes + self.history_limit_bytes() + self.len() * largest_chunk_bytes;
        self.bytes < 2 * once
    }

    /// Appends the sender's next chunk, and returns its number.
    pub fn push(&mut self, sender: Rank, chunk: Chunk) -> u64 {
        let stream = &mut self.streams[sender];
        stream.unstable_bytes += chunk.cost();
        self.bytes += chunk.cost();
        stream.log.push_back(chunk);
        stream.held()
    }

    /// Appends the sender's next chunk as it came off the wire, and returns its count of messages.
    pub fn receive(&mut self, sender: Rank, bytes: &[u8]) -> Result<usize, Malformed> {
        let block = &mut self.streams[sender].block;
        let keep = |bytes: &[u8]| {
            if bytes.len() > BLOCK_BYTES / 8 {
                return Bytes::copy_from_slice(bytes);
            } else if bytes.len() > block.capacity() {
                *block = BytesMut::with_capacity(BLOCK_BYTES);
            }
            block.extend_from_slice(bytes);
            block.split().freeze()
        };
        let chunk = Chunk::parse(bytes, keep).ok_or(Malformed("a chunk does not parse"))?;
        let messages = chunk.count();
        self.push(sender, chunk);
        Ok(messages)
    }

    /// The sender's next chunk for the application, if it is no later than `last`.
    pub fn next_to_queue(&mut self, sender: Rank, last: u64) -> Option<(u64, &Chunk)> {
        let stream = &mut self.streams[sender];
        if stream.queued >= last.min(stream.held()) {
            return None;
        }
        stream.queued += 1;
        Some((stream.queued, stream.get(stream.queued)?))
    }

    pub fn mark_delivered(&mut self, sender: Rank, number: u64) {
        self.streams[sender].delivered = number;
    }

    pub fn mark_view_delivered(&mut self) {
        self.streams.iter_mut().for_each(|stream| stream.delivered = Self::VIEW_CHUNK);
    }

    /// Records that every member has got this far.
    pub fn agree(&mut self, sender: Rank, progress: Progress) {
        let agreed = progress.least(self.progress(sender)).most(self.agreed(sender));
        let stream = &mut self.streams[sender];
        let before = std::mem::replace(&mut stream.agreed, agreed);
        for number in before.delivered.max(stream.discarded) + 1..=agreed.delivered {
            let cost = stream.get(number).map_or(0, Chunk::cost);
            stream.unstable_bytes -= cost;
            self.history_bytes += cost;
            self.history.push_back(sender);
        }
        let limit = if self.keeps_history { self.history_limit_bytes() } else { 0 };
        while self.history_bytes > limit
            && let Some(oldest) = self.history.pop_front()
        {
            let stream = &mut self.streams[oldest];
            let cost = stream.log.pop_front().map_or(0, |chunk| chunk.cost());
            stream.discarded += 1;
            self.history_bytes -= cost;
            self.bytes -= cost;
        }
    }
}
