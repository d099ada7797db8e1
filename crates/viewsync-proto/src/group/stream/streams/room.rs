//! Keeping a cut within the budget.
//!
//! A wedged member is no longer told what is released, so it may hold a large chunk that is, and fetch the next beside
//! it. But a sender seals a chunk only while less than its share is unreleased. So each chunk that arrives shows that
//! whatever is held beyond that share was released, and can be freed.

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
        stream.implied_released = stream.implied_released.max(self.agreed[sender].released);
        while stream.unreleased_bytes - stream.implied_bytes >= share
            && stream.implied_released < self.progress[sender].delivered
        {
            stream.implied_released += 1;
            stream.implied_bytes += stream.get(stream.implied_released).map_or(0, Chunk::cost);
        }
    }

    /// The sender has sealed a chunk in the next view. What it sealed in this one counted against its `share` there.
    pub fn note_sealed_later(&mut self, sender: Rank, share: usize) {
        if let Some(final_share) = self.final_shares.get_mut(sender) {
            *final_share = share;
            self.note_sealed(sender);
        }
    }

    /// Whether one more chunk of this cut fits. A joiner may have been promised the chunks that must be released,
    /// so they are freed only if there is no other room.
    pub fn make_room(&mut self, cut: &[u64], chunk_bytes: usize, largest_bytes: usize) -> bool {
        if self.bytes + chunk_bytes > self.most_bytes(largest_bytes) {
            for (sender, &last) in cut.iter().enumerate() {
                // Only a forged cut ends before what is released.
                let released = self.streams[sender].implied_released.min(last);
                self.record(sender, Agreed::new(released, released));
                (self.streams[sender].implied_released, self.streams[sender].implied_bytes) =
                    (0, 0);
            }
        }
        // A joiner may lack a whole window, and a history too.
        self.bytes + chunk_bytes <= 3 * self.window_bytes + self.len() * largest_bytes
    }
}
