//! How much room a log takes before it needs it, and when it is due for a checkpoint.

use std::time::Duration;

use viewsync_store::log::Room;

/// Room for the largest record. An idle log has three.
pub(super) const SEGMENT_BYTES: u32 = 512 << 10;
const LEAST_AHEAD_BYTES: u64 = SEGMENT_BYTES as u64 / 2;
const MOST_AHEAD_BYTES: u64 = 16 << 20;
/// New segments are filled with zeros, and commits queue behind that. So a log that grows adds no more at a time.
pub(super) const FILLED_AT_ONCE_BYTES: u64 = 2 * SEGMENT_BYTES as u64;
/// A small state's log may be eight times its size, within these bounds, so that checkpoints cost little.
const SMALL_LOG_BYTES: [u64; 2] = [4 << 20, 32 << 20];
/// Once a checkpoint is due, the log may grow by this much, and by so many times the state.
const OVERDUE_BYTES: u64 = 24 << 20;
const OVERDUE_STATES: u64 = 4;
/// For this long after a checkpoint, a log may grow as large as the state. Otherwise a busy group's checkpoints would
/// write over three times as much as its sends do.
pub(super) const CHECKPOINTS_APART: Duration = Duration::from_secs(30);

/// That of a log's first turn. Members begin their logs together, and would otherwise always checkpoint together.
pub(super) fn first_long_log_percent() -> u64 {
    30 + getrandom::u64().expect("the operating system has randomness") % 71
}

/// Its first checkpoint, the room for the next, and its first segments.
pub(super) fn new_log_bytes(state_bytes: u64) -> u64 {
    state_bytes.saturating_mul(2).saturating_add(8 * u64::from(SEGMENT_BYTES))
}

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Sizes {
    pub checkpoint_bytes: u64,
    /// Of the records after the checkpoint. The state has seldom grown by more.
    pub appended_bytes: u64,
    /// What those take on the disk, as last seen, and the most that they have.
    replay_bytes: u64,
    longest_replay_bytes: u64,
    /// How far the latest checkpoint came, if the disk had no room for it.
    pub overflow_bytes: u64,
    /// The largest size that the application has given since the last checkpoint was begun.
    pub peak_snapshot_bytes: u64,
    /// The same before that. The application may have given a newer size than that of the snapshot that it then made.
    earlier_peak_bytes: u64,
    /// How much of that the last checkpoint may therefore hold, until the next is begun.
    held_peak_bytes: u64,
    /// How long the log may grow beyond the usual bound, as a share of the state. It is 0 unless the last checkpoint
    /// is [recent](CHECKPOINTS_APART), and the disk has room to spare.
    pub long_log_percent: u64,
}

impl Sizes {
    pub fn set_replay_bytes(&mut self, bytes: u64) {
        self.replay_bytes = bytes;
        self.longest_replay_bytes = self.longest_replay_bytes.max(bytes);
    }

    pub fn begin_checkpoint(&mut self, snapshot_bytes: u64) {
        self.earlier_peak_bytes = std::mem::replace(&mut self.peak_snapshot_bytes, snapshot_bytes);
        self.held_peak_bytes = 0;
    }

    pub fn finish_checkpoint(&mut self, written_bytes: u64) {
        (self.checkpoint_bytes, self.overflow_bytes) = (written_bytes, 0);
        self.held_peak_bytes = written_bytes.min(self.earlier_peak_bytes);
    }

    /// The log of a much larger state is no reason to keep room.
    pub fn forget_longest_replay(&mut self) {
        self.longest_replay_bytes =
            self.longest_replay_bytes.min(self.most_waste_bytes(self.checkpoint_bytes));
    }

    /// The room that the log keeps ahead of its end. A busy one has more on its way when the disk fills.
    pub fn ahead_bytes(self) -> u64 {
        (self.longest_replay_bytes / 4).clamp(LEAST_AHEAD_BYTES, MOST_AHEAD_BYTES)
    }

    pub fn logged_bytes(self) -> u64 {
        self.checkpoint_bytes + self.appended_bytes
    }

    /// Without this much, the member takes no sends.
    pub fn least_room(self) -> Room {
        let checkpoint_bytes = self.logged_bytes() + self.ahead_bytes();
        let checkpoint_bytes = checkpoint_bytes.max(self.overflow_bytes + self.overflow_bytes / 4);
        Room { checkpoint_bytes, log_bytes: self.ahead_bytes() }
    }

    /// The disk holds two checkpoints, the log, and room for the second to have grown by the log's records.
    /// This keeps that at 2.6 times a large state, and leaves the rest of 3 for what comes during a checkpoint.
    ///
    /// A log whose records have only made the state grow is no larger than a checkpoint would be. That is known only
    /// if the application gives its `snapshot_bytes`.
    pub fn is_checkpoint_due(self, snapshot_bytes: u64) -> bool {
        let state_bytes = snapshot_bytes.clamp(self.checkpoint_bytes, self.logged_bytes());
        self.replay_bytes.max(self.appended_bytes) + self.appended_bytes
            >= self.most_waste_bytes(state_bytes) + 2 * (state_bytes - self.checkpoint_bytes)
    }

    /// The most that may have been appended before the checkpoint that is now due must be finished.
    pub fn most_appended_bytes(self, snapshot_bytes: u64) -> u64 {
        let state_bytes = snapshot_bytes.clamp(self.checkpoint_bytes, self.logged_bytes());
        self.appended_bytes + OVERDUE_BYTES + OVERDUE_STATES * state_bytes
    }

    /// Whether the state has lost so much that a checkpoint is due, however short the log is.
    pub fn has_shrunk_to(self, snapshot_bytes: u64) -> bool {
        self.peak_snapshot_bytes.max(self.held_peak_bytes).saturating_sub(snapshot_bytes)
            > snapshot_bytes.max(MOST_AHEAD_BYTES)
    }

    /// What a log that only overwrites the state needs, until its next checkpoint.
    pub fn most_spare_bytes(self) -> u64 {
        self.most_waste_bytes(self.checkpoint_bytes) / 2 + 2 * self.ahead_bytes()
    }

    /// Whether a checkpoint would free a segment.
    pub fn has_slack(self) -> bool {
        self.replay_bytes >= 2 * u64::from(SEGMENT_BYTES)
    }

    /// What the disk may hold beyond two copies of the state.
    fn most_waste_bytes(self, state_bytes: u64) -> u64 {
        let [least, most] = SMALL_LOG_BYTES;
        let of_large = (state_bytes / 5 * 3).max(2 * state_bytes * self.long_log_percent / 100);
        (8 * self.checkpoint_bytes).clamp(least, most).max(of_large)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Appends a gibibyte to a state of 100 MiB, which grows by this share of it. Returns the bytes of all checkpoints.
    fn checkpointed_mib(growth_percent: u64) -> u64 {
        let (mut state, mut written) = (100 << 20, 0);
        let mut sizes = Sizes { checkpoint_bytes: state, ..Sizes::default() };
        for _ in 0..1024 {
            sizes.appended_bytes += 1 << 20;
            state += (growth_percent << 20) / 100;
            let taken = sizes.checkpoint_bytes + sizes.appended_bytes;
            assert!(taken + sizes.least_room().checkpoint_bytes < state / 10 * 27);
            if sizes.is_checkpoint_due(state) {
                sizes = Sizes { checkpoint_bytes: state, ..Sizes::default() };
                written += state;
            }
        }
        written >> 20
    }

    #[test]
    fn a_checkpoint_of_the_state_before_it_shrank_is_followed_by_just_one_more() {
        let is_another_due = |written_mib: &[u64]| {
            let mut sizes = Sizes { peak_snapshot_bytes: 100 << 20, ..Sizes::default() };
            for mib in written_mib {
                sizes.begin_checkpoint(0);
                sizes.finish_checkpoint(mib << 20);
            }
            sizes.has_shrunk_to(0)
        };
        assert_eq!([&[1][..], &[100], &[100, 100]].map(is_another_due), [false, true, false]);
    }

    #[test]
    fn a_log_that_may_grow_long_is_due_once_it_is_as_large_as_the_state() {
        let is_due = |long_log_percent, log_mib: u64| {
            let (checkpoint_bytes, appended_bytes) = (100 << 20, log_mib << 20);
            Sizes { checkpoint_bytes, appended_bytes, long_log_percent, ..Sizes::default() }
                .is_checkpoint_due(0)
        };
        assert_eq!([29, 30].map(|it| is_due(0, it)), [false, true]);
        assert_eq!([99, 100].map(|it| is_due(100, it)), [false, true]);
    }

    #[test]
    fn only_what_has_been_overwritten_brings_a_checkpoint_nearer_and_the_disk_keeps_its_bound() {
        let [overwriting, mixed, growing] = [0, 50, 100].map(checkpointed_mib);
        assert!(overwriting > mixed && mixed > 0, "{overwriting} and {mixed}");
        assert_eq!(growing, 0);
    }
}
