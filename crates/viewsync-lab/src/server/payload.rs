//! Random bytes that a receiver can check: a checksum of the rest, a number, a time, and noise.

use fastrand::Rng;
use xxhash_rust::xxh3::xxh3_64;

use crate::clock::Micros;

/// No payload is shorter than this.
const HEADER_BYTES: usize = 12;

/// The low 32 bits of when a send was due: enough to time anything shorter than an hour.
/// The lowest of them says instead whether a fault held the sender then.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stamp(u32);

impl Stamp {
    pub fn new(due: Micros, sender_was_held: bool) -> Stamp {
        Stamp(due as u32 & !1 | u32::from(sender_was_held))
    }

    pub fn age(self, now: Micros) -> Micros {
        Micros::from((now as u32).wrapping_sub(self.0 & !1))
    }

    pub fn sender_was_held(self) -> bool {
        self.0 & 1 == 1
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Opened {
    pub seq: u64,
    pub due: Stamp,
    /// Computed from the bytes received.
    pub sum: u32,
    /// Whether that is the checksum they were sent with.
    pub intact: bool,
}

/// Makes `payload` a fresh one of this size, and returns its checksum.
pub fn make(payload: &mut Vec<u8>, bytes: usize, seq: u64, due: Stamp, rng: &mut Rng) -> u32 {
    payload.resize(bytes.max(HEADER_BYTES), 0);
    payload[4..8].copy_from_slice(&(seq as u32).to_le_bytes());
    payload[8..12].copy_from_slice(&due.0.to_le_bytes());
    rng.fill(&mut payload[HEADER_BYTES..]);
    let sum = xxh3_64(&payload[4..]) as u32;
    payload[..4].copy_from_slice(&sum.to_le_bytes());
    sum
}

pub fn open(payload: &[u8]) -> Opened {
    let Some(&words) = payload.as_chunks().0.first_chunk() else {
        return Opened { seq: 0, due: Stamp(0), sum: 0, intact: false };
    };
    let [claimed, seq, due] = words.map(u32::from_le_bytes);
    let sum = xxh3_64(&payload[4..]) as u32;
    Opened { seq: seq.into(), due: Stamp(due), sum, intact: sum == claimed }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_or_lost_byte_shows() {
        let (mut payload, due) = (Vec::new(), (1 << 50) - 4);
        let sum = make(&mut payload, 64, 7, Stamp::new(due, true), &mut Rng::with_seed(1));
        let opened = open(&payload);
        assert_eq!(
            (opened.intact, opened.sum, opened.seq, opened.due.age(due + 9)),
            (true, sum, 7, 9)
        );
        for bit in 0..64 * 8 {
            let mut damaged = payload.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(!open(&damaged).intact && !open(&payload[..bit / 8]).intact);
        }
    }
}
