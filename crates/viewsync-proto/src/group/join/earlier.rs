//! The chunks inside a snapshot that were not released when it began, until they have been fed.
//!
//! They are fed even if they are released meanwhile. Another learner's snapshot may lack them, and
//! if every member crashes, whichever founds the next epoch must be able to fetch the other's.

use crate::chunk::Chunk;
use crate::group::stream::Streams;
use crate::ranks::Rank;

#[derive(Default)]
pub(super) struct Earlier {
    /// Each with its sender. The last is fed first.
    chunks: Vec<(Rank, Chunk)>,
    bytes: usize,
    /// [`Streams::released_bytes`], when the snapshot began.
    released_bytes_at_first: u64,
    retained_bytes: usize,
}

impl Earlier {
    pub fn of(streams: &Streams) -> Earlier {
        let mut chunks = Vec::new();
        for (sender, queued) in streams.all_queued().into_iter().enumerate().rev() {
            let numbers = streams.agreed(sender).released + 1..=queued;
            chunks
                .extend(numbers.filter_map(|it| Some((sender, streams.get(sender, it)?.clone()))));
        }
        let bytes = chunks.iter().map(|(_, chunk)| chunk.cost()).sum();
        Earlier {
            chunks,
            bytes,
            released_bytes_at_first: streams.released_bytes(),
            retained_bytes: 0,
        }
    }

    /// Each sender's come newest first.
    pub fn pop(&mut self) -> Option<(Rank, Chunk)> {
        self.chunks.pop().inspect(|(_, chunk)| self.bytes -= chunk.cost())
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn review(&mut self, streams: &Streams) {
        let freed = streams.released_bytes().saturating_sub(self.released_bytes_at_first);
        self.retained_bytes = freed.min(self.bytes as u64) as usize;
    }

    /// The most of them that the streams may have let go of. The rest take no memory of their own.
    pub fn retained_bytes(&self) -> usize {
        self.retained_bytes
    }
}
