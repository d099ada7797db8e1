//! How a checkpoint shares the disk with commits. It is synced in slices, so that no commit queues behind much of it,
//! and it rests for as long as it has worked, so that it slows down as the disk fills up with other work.

use std::time::Duration;

/// A slice takes an ordinary cloud disk as long as one commit does.
const BYTES_A_SECOND: f64 = 128e6;
const LEAST_SLICE_BYTES: u64 = 128 << 10;
/// A disk that needs longer for one write is in trouble, and must not have its checkpoints take twice as long.
const LONGEST_REST: Duration = Duration::from_millis(50);

#[derive(Debug, Clone, Copy)]
pub(super) enum Pace {
    /// Nothing is being committed.
    FlatOut,
    /// A commit usually takes so long.
    Beside(Duration),
}

impl Pace {
    pub fn slice_bytes(self) -> u64 {
        match self {
            Pace::FlatOut => u64::MAX,
            Pace::Beside(commit) => {
                LEAST_SLICE_BYTES.max((commit.as_secs_f64() * BYTES_A_SECOND) as u64)
            }
        }
    }

    pub fn rest_after(self, worked: Duration) -> Option<Duration> {
        matches!(self, Pace::Beside(_)).then(|| worked.min(LONGEST_REST))
    }
}
