//! A chunk: a run of one sender's messages that travels, is acknowledged and is cut as a unit.
//!
//! All bookkeeping is per chunk, so the busier a group is, the less each message costs.

use bytes::Bytes;

use crate::ranks::Rank;
use crate::settings::MAX_MESSAGE_BYTES;

const PREFIX_BYTES: usize = size_of::<u32>();
/// What the queue entries and allocations that refer to a chunk take, so that a flood of empty
/// messages fills a window too.
const OVERHEAD_BYTES: usize = 192;
pub(crate) const MAX_CHUNK_BYTES: usize = MAX_MESSAGE_BYTES + PREFIX_BYTES;
/// No message is this long. An ordering begins with it, and goes on with pairs of a rank and a chunk's number.
const ORDERING_PREFIX: [u8; PREFIX_BYTES] = [u8::MAX; PREFIX_BYTES];
const ORDERING_ENTRY_BYTES: usize = 1 + size_of::<u64>();

/// Messages, each behind its length. Or a sequencer's ordering, which has none: see `group/app/order.rs`.
#[derive(Debug, Clone, Default)]
pub(crate) struct Chunk {
    bytes: Bytes,
    count: usize,
}

impl Chunk {
    /// Checks what came off the wire, and has `keep` copy it. A slice of the read buffer would be
    /// cheaper, but could keep far more memory alive than the budget has counted.
    pub fn parse(bytes: &[u8], keep: impl FnOnce(&[u8]) -> Bytes) -> Option<Chunk> {
        if bytes.len() > MAX_CHUNK_BYTES {
            return None;
        }
        let (mut rest, mut count) =
            (if bytes.starts_with(&ORDERING_PREFIX) { &[] } else { bytes }, 0);
        while !rest.is_empty() {
            (_, rest) = split_message(rest)?;
            count += 1;
        }
        Some(Chunk { bytes: keep(bytes), count })
    }

    /// An ordering that covers these senders' chunks, up to these numbers.
    pub fn ordering(covers: impl Iterator<Item = (Rank, u64)>) -> Chunk {
        let mut bytes = ORDERING_PREFIX.to_vec();
        for (sender, last) in covers {
            bytes.push(sender as u8);
            bytes.extend_from_slice(&last.to_le_bytes());
        }
        OpenChunk { bytes, count: 0 }.close()
    }

    /// Nothing, unless it is an ordering.
    pub fn covers(&self) -> impl Iterator<Item = (Rank, u64)> {
        let entries = self.bytes.strip_prefix(&ORDERING_PREFIX).unwrap_or_default();
        let entries = entries.as_chunks::<ORDERING_ENTRY_BYTES>().0.iter();
        entries.map(|&[sender, last @ ..]| (sender.into(), u64::from_le_bytes(last)))
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// The size of its messages, without their lengths.
    pub fn payload_bytes(&self) -> usize {
        self.bytes.len() - self.count * PREFIX_BYTES
    }

    /// What it counts for against a window or a budget.
    pub fn cost(&self) -> usize {
        cost_of(self.bytes.len())
    }

    /// The message at `offset`, which is moved past it.
    #[inline]
    pub fn read(&self, offset: &mut usize) -> Option<&[u8]> {
        let (message, _) = split_message(&self.bytes[*offset..])?;
        *offset += PREFIX_BYTES + message.len();
        Some(message)
    }
}

pub(crate) fn cost_of(bytes: usize) -> usize {
    bytes + OVERHEAD_BYTES
}

#[inline]
fn split_message(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (prefix, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked(u32::from_le_bytes(*prefix) as usize)
}

/// A chunk that still takes messages.
#[derive(Debug)]
pub(crate) struct OpenChunk {
    bytes: Vec<u8>,
    count: usize,
}

impl OpenChunk {
    pub fn with_capacity(bytes: usize) -> OpenChunk {
        OpenChunk { bytes: Vec::with_capacity(bytes), count: 0 }
    }

    pub fn fits(&self, message: &[u8], limit: usize) -> bool {
        self.bytes.len() + PREFIX_BYTES + message.len() <= limit
    }

    /// Returns how much the chunk grew.
    #[inline]
    pub fn push(&mut self, message: &[u8]) -> usize {
        self.bytes.extend_from_slice(&(message.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(message);
        self.count += 1;
        PREFIX_BYTES + message.len()
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Gives back the room that was set aside for more messages.
    pub fn trim(&mut self) {
        self.bytes.shrink_to_fit();
    }

    pub fn close(self) -> Chunk {
        Chunk { bytes: self.bytes.into_boxed_slice().into(), count: self.count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_come_out_as_they_went_in() {
        let mut open = OpenChunk::with_capacity(0);
        let messages: [&[u8]; 3] = [b"seat 4", b"", b"seat 5"];
        for message in messages {
            open.push(message);
        }
        let chunk = Chunk::parse(open.close().bytes(), Bytes::copy_from_slice).unwrap();
        let mut offset = 0;
        assert_eq!(std::iter::from_fn(|| chunk.read(&mut offset)).collect::<Vec<_>>(), messages);
        assert_eq!(chunk.count(), 3);
    }

    #[test]
    fn a_length_that_runs_past_the_end_is_refused() {
        assert!(Chunk::parse(&[9, 0, 0, 0, 1, 2], Bytes::copy_from_slice).is_none());
        assert!(Chunk::parse(&[0, 0], Bytes::copy_from_slice).is_none());
    }
}
