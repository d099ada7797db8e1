//! Memory for small chunks, which arrive together and are discarded together.
//!
//! An allocation for each was a sixth of a member's work, nearly all of it cache misses. Copying
//! them one after another into a few recycled blocks touches few pages, and warm ones.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

const BLOCK_BYTES: usize = 32 << 10;

#[derive(Debug)]
pub(super) struct Blocks {
    current: BytesMut,
    begun: bool,
    /// The ends of earlier blocks, oldest first. One can be reused when no chunk refers to it.
    full: VecDeque<BytesMut>,
    /// One small chunk can keep a whole block alive, which no window would notice. So there is a limit.
    most: usize,
}

impl Blocks {
    pub fn new(limit_bytes: usize) -> Blocks {
        Blocks {
            current: BytesMut::new(),
            begun: false,
            full: VecDeque::new(),
            most: limit_bytes / BLOCK_BYTES,
        }
    }

    pub fn keep(&mut self, bytes: &[u8]) -> Bytes {
        if bytes.len() > BLOCK_BYTES / 4 || bytes.len() > self.current.capacity() && !self.renew() {
            return Bytes::copy_from_slice(bytes);
        }
        self.current.extend_from_slice(bytes);
        self.current.split().freeze()
    }

    fn renew(&mut self) -> bool {
        let mut free = None;
        while self.full.front_mut().is_some_and(|block| block.try_reclaim(BLOCK_BYTES)) {
            free = self.full.pop_front();
        }
        if free.is_none() && self.full.len() >= self.most {
            return false;
        }
        let next = free.unwrap_or_else(|| BytesMut::with_capacity(BLOCK_BYTES));
        let spent = std::mem::replace(&mut self.current, next);
        // The first is no block at all, and could never be reclaimed.
        if std::mem::replace(&mut self.begun, true) {
            self.full.push_back(spent);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_chunks_fill_a_block_and_a_larger_one_gets_memory_of_its_own() {
        let mut blocks = Blocks::new(4 * BLOCK_BYTES);
        assert!(blocks.keep(&[0; BLOCK_BYTES / 4 + 1]).is_unique());
        let quarters = [(); 4].map(|()| blocks.keep(&[0; BLOCK_BYTES / 4]));
        assert!(quarters.windows(2).all(|pair| pair[0].as_ptr_range().end == pair[1].as_ptr()));
    }

    #[test]
    fn a_block_is_reused_only_when_its_chunks_are_gone() {
        let mut blocks = Blocks::new(4 * BLOCK_BYTES);
        let kept: Vec<_> = (0..=255).map(|byte| blocks.keep(&[byte; 4000])).collect();
        assert!(kept.iter().zip(0..=255).all(|(chunk, byte)| **chunk == [byte; 4000]));
        assert_eq!(blocks.full.len(), 4, "beyond the limit, chunks get memory of their own");
        drop(kept);
        (0..100).for_each(|_| drop(blocks.keep(&[0; 4000])));
        assert_eq!(blocks.full.len(), 1);
    }
}
