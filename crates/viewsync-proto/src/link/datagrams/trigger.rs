//! Whether a connection loses enough for datagrams to be worth their cost.

use std::time::Duration;

use crate::link::TcpCounts;
use crate::time::Uptime;

/// A needless retransmission counts as a loss until the peer has said that it was needless. That takes less than this.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// Rarer loss hardly shows in the slowest sends, and TCP causes as much by looking for bandwidth.
const MOST_SEGMENTS_FOR_A_LOSS: u32 = 10_000;

#[derive(Default)]
pub(super) struct Trigger {
    sample_at: Uptime,
    /// The losses in the last sample.
    lost: u32,
    /// The totals when a loss was last found in two samples running.
    confirmed: TcpCounts,
}

impl Trigger {
    pub fn finds_loss(&mut self, now: Uptime, read: impl FnOnce() -> Option<TcpCounts>) -> bool {
        let Some(TcpCounts { sent, lost }) = (now >= self.sample_at).then(read).flatten() else {
            return false;
        };
        self.sample_at = now + SAMPLE_INTERVAL;
        let both = [std::mem::replace(&mut self.lost, lost), lost];
        let [earlier, later] = both.map(|it| it.wrapping_sub(self.confirmed.lost).cast_signed());
        let Ok(new @ 1..) = u32::try_from(earlier.min(later)) else { return false };
        let segments = sent.wrapping_sub(self.confirmed.sent);
        self.confirmed = TcpCounts { sent, lost: self.confirmed.lost.wrapping_add(new) };
        segments / new <= MOST_SEGMENTS_FOR_A_LOSS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loss_that_is_neither_needless_nor_rare_counts() {
        let (mut trigger, mut now) = (Trigger::default(), Uptime::default());
        let samples =
            [(10, 3), (20, 0), (50_000, 1), (50_010, 1), (51_000, 2), (51_010, 2), (51_020, 2)];
        let found = samples.map(|(sent, lost)| {
            now = now + SAMPLE_INTERVAL;
            trigger.finds_loss(now, || Some(TcpCounts { sent, lost }))
        });
        assert_eq!(found, [false, false, false, false, false, true, false]);
    }
}
