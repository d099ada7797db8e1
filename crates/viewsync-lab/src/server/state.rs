//! The application's state: a digest of every message applied, and bulk for joiners to fetch.

use fastrand::Rng;
use viewsync::{Bytes, SnapshotWriter};

use super::payload;
use crate::record::life::Digest;

const PART_BYTES: usize = 64 << 10;

pub struct State {
    pub digest: Digest,
    /// Shared with any snapshot being written, so that capturing one copies nothing.
    bulk: Vec<Bytes>,
    bulk_bytes: usize,
    seed: u64,
    /// Whether the first part of a snapshot, which is the digest, has come since the last reset.
    restoring: bool,
}

impl State {
    pub fn new(bulk_bytes: usize, seed: u64) -> State {
        State { digest: Digest::default(), bulk: Vec::new(), bulk_bytes, seed, restoring: false }
    }

    pub fn reset(&mut self) {
        *self = State::new(self.bulk_bytes, self.seed);
    }

    pub fn apply(&mut self, sum: u32) {
        self.digest.count += 1;
        self.digest.total = self.digest.total.wrapping_add(sum);
    }

    /// Makes the initial bulk, unless a snapshot has brought some.
    pub fn fill(&mut self) {
        let mut rng = Rng::with_seed(self.seed);
        while !self.restoring && !self.is_whole() {
            let (mut part, index) = (Vec::new(), self.bulk.len());
            let bytes = PART_BYTES.min(self.bulk_bytes - index * PART_BYTES);
            payload::make(&mut part, bytes, index as u64, Default::default(), &mut rng);
            self.bulk.push(part.into());
        }
    }

    pub fn is_whole(&self) -> bool {
        self.bulk.len() == self.bulk_bytes.div_ceil(PART_BYTES)
    }

    /// Takes the next part of a snapshot. False if it is damaged or out of place.
    pub fn restore(&mut self, part: &[u8]) -> bool {
        if !std::mem::replace(&mut self.restoring, true) {
            return postcard::from_bytes(part).map(|digest| self.digest = digest).is_ok();
        }
        let opened = payload::open(part);
        self.bulk.push(Bytes::copy_from_slice(part));
        opened.intact && opened.seq + 1 == self.bulk.len() as u64
    }

    /// The state as it is now, in parts.
    pub fn capture(&self) -> Vec<Bytes> {
        let digest = postcard::to_stdvec(&self.digest).expect("two integers can be written");
        std::iter::once(digest.into()).chain(self.bulk.iter().cloned()).collect()
    }
}

pub async fn donate(parts: Vec<Bytes>, mut writer: SnapshotWriter) {
    for part in parts {
        if writer.write(part).await.is_err() {
            return;
        }
    }
    writer.finish();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_joiner_gets_the_state_and_notices_a_missing_part() {
        let fresh = || State::new(2 * PART_BYTES + 1024, 1);
        let (mut donor, mut joiner, mut cheated) = (fresh(), fresh(), fresh());
        donor.fill();
        donor.apply(77);
        let parts = donor.capture();
        assert!(parts.iter().all(|part| joiner.restore(part)) && joiner.is_whole());
        assert_eq!(joiner.digest, Digest { count: 1, total: 77 });
        assert!(cheated.restore(&parts[0]) && !cheated.restore(&parts[2]));
        cheated.fill();
        assert!(!cheated.is_whole());
    }
}
