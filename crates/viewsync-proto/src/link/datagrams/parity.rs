//! The erasure code: any of a block's shards rebuild it, if they are as many as its own.

use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

use super::packet::{MOST_PARITY, Shape, Shard};

/// The share of blocks that parity may fail to mend. Each of those costs a round trip or two.
const UNMENDED: f32 = 1e-4;
/// Added to the measured loss, which may be of a quiet moment.
const MARGIN: f32 = 0.001;
const VALID: &str = "the code supports every shape";

/// Builds the code's tables, which takes 8 MiB and some tens of milliseconds, once in a process.
/// A driver calls it away from the node, before it [offers](crate::Node::offer_datagrams) datagrams.
pub fn prepare() {
    reed_solomon_simd::engine::DefaultEngine::new();
    reed_solomon_simd::engine::tables::get_log_walsh();
}

/// The shape of a block on a path that loses this share of its datagrams.
pub(super) fn shape(block_bytes: usize, most_shard_bytes: usize, loss: f32) -> Shape {
    let originals = block_bytes.div_ceil(most_shard_bytes);
    let loss = loss + MARGIN;
    // The chance that one more is lost than there is parity: `loss` to that power, times the ways to choose them.
    let (mut parity, mut unmended) = (0, originals as f32 * loss);
    while unmended > UNMENDED && parity < MOST_PARITY {
        parity += 1;
        unmended *= loss * (originals + parity) as f32 / (parity + 1) as f32;
    }
    Shape { block_bytes, shard_bytes: block_bytes.div_ceil(originals).next_multiple_of(2), parity }
}

/// Hands over each of a block's shards, in order.
pub(super) fn encode(block: &[u8], shape: Shape, mut emit: impl FnMut(&[u8])) {
    let (originals, size) = (shape.originals(), shape.shard_bytes);
    if originals == 1 {
        return (0..shape.shards()).for_each(|_| emit(block));
    }
    let mut encoder = ReedSolomonEncoder::new(originals, shape.parity, size).expect(VALID);
    for shard in block.chunks(size) {
        emit(shard);
        match shard.len() == size {
            true => encoder.add_original_shard(shard),
            false => encoder.add_original_shard([shard, &vec![0; size - shard.len()]].concat()),
        }
        .expect(VALID);
    }
    encoder.encode().expect(VALID).recovery_iter().for_each(emit);
}

/// The shards of one block that have arrived.
pub(super) struct Assembly {
    shape: Shape,
    /// A bit for each.
    arrived: u64,
    bytes: Vec<u8>,
}

impl Assembly {
    pub fn new(shape: Shape) -> Assembly {
        Assembly { shape, arrived: 0, bytes: vec![0; shape.shards() * shape.shard_bytes] }
    }

    pub fn capacity(&self) -> usize {
        self.shape.shards() * self.shape.shard_bytes
    }

    /// Returns the block if this shard completes it. The assembly is then spent.
    pub fn add(&mut self, shard: Shard<'_>) -> Option<Vec<u8>> {
        let (originals, size) = (self.shape.originals(), self.shape.shard_bytes);
        if shard.shape != self.shape {
            return None;
        }
        // The parity of a single shard is copies of it.
        let index = if originals == 1 { 0 } else { shard.index };
        self.bytes[index * size..][..size].copy_from_slice(shard.bytes);
        self.arrived |= 1 << index;
        if (self.arrived.count_ones() as usize) < originals {
            return None;
        }
        if (self.arrived.trailing_ones() as usize) < originals {
            self.mend();
        }
        self.bytes.truncate(self.shape.block_bytes);
        Some(std::mem::take(&mut self.bytes))
    }

    fn mend(&mut self) {
        let (originals, size) = (self.shape.originals(), self.shape.shard_bytes);
        let mut decoder = ReedSolomonDecoder::new(originals, self.shape.parity, size).expect(VALID);
        let shards = self.bytes.chunks(size).enumerate();
        for (index, shard) in shards.filter(|(index, _)| self.arrived >> index & 1 == 1) {
            match index.checked_sub(originals) {
                None => decoder.add_original_shard(index, shard),
                Some(index) => decoder.add_recovery_shard(index, shard),
            }
            .expect(VALID);
        }
        for (index, shard) in decoder.decode().expect(VALID).restored_original_iter() {
            self.bytes[index * size..][..size].copy_from_slice(shard);
        }
    }
}
