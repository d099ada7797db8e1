//! Keeping a cut within the budget.
//!
//! A wedged member is no longer told what is stable, so it may hold a large chunk that is, and fetch the next beside
//! it. But a sender seals a chunk only while less than its share is unstable. So each chunk that arrives shows that
//! whatever is held beyond that share was stable, and can be freed.

use super::Streams;
use crate::chunk::Chunk;
use crate::group::stream::Shares;
use crate::ranks::Rank;
use crate::wire::Agreed;

impl Streams {
    /// Call it once this member grants no more.
    pub fn set_final_shares(&mut self, shares: &Shares) {
        self.final_shares = (0..self.len()).map(|sender| shares.allowed(sender)).collect();
    }

    /// The sender's next chunk has come in a flush, and is about to be taken.
    pub fn note_sealed(&mut self, sender: Rank) {
        let Some(&share) = self.final_shares.get(sender) else { return };
        let stream = &mut self.streams[sender];
        stream.implied_stable = stream.implied_stable.max(self.agreed[sender].stable);
        while stream.unstable_bytes - stream.implied_bytes >= share
            && stream.implied_stable < self.progress[sender].delivered
        {
            stream.implied_stable += 1;
            stream.implied_bytes += stream.get(stream.implied_stable).map_or(0, Chunk::cost);
        }
    }

    /// The sender has sealed a chunk in the next view. What it sealed in this one counted against its `share` there.
    pub fn note_sealed_later(&mut self, sender: Rank, share: usize) {
        if let Some(final_share) = self.final_shares.get_mut(sender) {
            *final_share = share;
            self.note_sealed(sender);
        }
    }

    /// Whether one more chunk of this cut fits. A joiner may have been promised the chunks that must be stable,
    /// so they are freed only if there is no other room.
    pub fn make_room(&mut self, cut: &[u64], chunk_bytes: usize, largest_bytes: usize) -> bool {
        if self.bytes + chunk_bytes > self.most_bytes(largest_bytes) {
            for (sender, &last) in cut.iter().enumerate() {
                // Only a forged cut ends before what is stable.
                let stable = self.streams[sender].implied_stable.min(last);
                self.record(sender, Agreed { committed: stable, stable });
                (self.streams[sender].implied_stable, self.streams[sender].implied_bytes) = (0, 0);
            }
        }
        // A joiner may lack a whole window, and a history too.
        self.bytes + chunk_bytes <= 3 * self.window_bytes + self.len() * largest_bytes
    }
}
