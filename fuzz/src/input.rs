//! The fuzzer's bytes, read as a series of choices.

pub struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    /// Zero once the bytes have run out.
    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        usize::from(self.byte()) % bound
    }

    pub fn take(&mut self, most: usize) -> &'a [u8] {
        self.0.split_off(..most.min(self.0.len())).unwrap_or_default()
    }

    /// Mostly small, as real counters are, and otherwise at the edge of some type or limit.
    pub fn number(&mut self) -> u64 {
        const EDGES: [u64; 8] = [64, 128, 256, 1 << 16, 1 << 32, 1 << 40, 1 << 63, 0];
        match self.byte() {
            small @ 0..160 => u64::from(small % 8),
            medium @ 160..224 => u64::from(medium % 32),
            edge => EDGES[usize::from(edge % 8)].wrapping_sub(u64::from(edge / 8 % 4)),
        }
    }
}
