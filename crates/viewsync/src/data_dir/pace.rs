//! How a checkpoint shares the disk with commits. It is synced in slices, so that no commit queues behind much of it,
//! and it rests for as long as it has worked, so that it slows down as the disk fills up with other work.

use std::time::Duration;

/// A slice takes an ordinary cloud disk as long as one commit does.
const BYTES_A_SECOND: f64 = 128e6;
const LEAST_SLICE_BYTES: u64 = 128 << 10;
/// A disk that needs longer for one write is in trouble, and must not have its checkpoints take twice as long.
const LONGEST_REST: Duration = Duration::from_millis(50);
/// A first checkpoint grows its file, which makes each sync three times as slow. Small slices would leave the disk idle.
const SLICES_IF_AWAITED: u64 = 8;

#[derive(Debug, Clone, Copy)]
pub(super) struct Pace {
    pub slice_bytes: u64,
    rests: bool,
}

impl Pace {
    /// For when nothing is being committed.
    pub const FLAT_OUT: Pace = Pace { slice_bytes: u64::MAX, rests: false };

    /// Beside commits that usually take so long.
    pub fn beside(commit: Duration, is_awaited: bool) -> Pace {
        let bytes = LEAST_SLICE_BYTES.max((commit.as_secs_f64() * BYTES_A_SECOND) as u64);
        let slices = if is_awaited { SLICES_IF_AWAITED } else { 1 };
        Pace { slice_bytes: slices * bytes, rests: !is_awaited }
    }

    pub fn rest_after(self, worked: Duration) -> Option<Duration> {
        self.rests.then(|| worked.min(LONGEST_REST))
    }
}
