//! Whether a connection loses enough for datagrams to be worth their cost.

use std::time::Duration;

use crate::link::loss::Totals;
use crate::time::Uptime;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// Rarer loss hardly shows in the slowest sends, and TCP causes as much by looking for bandwidth.
const MOST_SEGMENTS_FOR_A_LOSS: u32 = 10_000;
/// Parity is no cure for a cut or a full queue. What is sent again for so long after one does not count.
const OUTAGE_LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Trigger {
    sample_at: Uptime,
    outage_until: Uptime,
    /// The totals in the last sample.
    last: Totals,
    /// And when a loss was last found in two samples running.
    confirmed: Totals,
}

impl Trigger {
    pub fn finds_loss(&mut self, now: Uptime, read: impl FnOnce() -> Option<Totals>) -> bool {
        let Some(counts) = (now >= self.sample_at).then(read).flatten() else { return false };
        self.sample_at = now + SAMPLE_INTERVAL;
        let (sent, lost) = counts.since(self.last);
        // A needless retransmission counts as a loss until the peer has said so, which it has once it acknowledges later data.
        if self.last.since(self.confirmed).1 > 0 && sent.saturating_sub(lost) < counts.in_flight {
            return false;
        }
        let last = std::mem::replace(&mut self.last, counts);
        // In an outage, little is sent but what was lost.
        if lost > 0 && (lost - 1).saturating_mul(4) >= sent.saturating_sub(lost) {
            self.outage_until = now + OUTAGE_LASTS;
        }
        if now < self.outage_until {
            self.confirmed = counts;
            return false;
        }
        let (sent, lost) = counts.since(self.confirmed);
        let lost @ 1.. = lost.min(last.since(self.confirmed).1) else { return false };
        self.confirmed = Totals { lost: self.confirmed.lost.wrapping_add(lost), ..counts };
        sent / lost <= MOST_SEGMENTS_FOR_A_LOSS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found<const N: usize>(totals: [(u32, u32); N]) -> [bool; N] {
        let (mut trigger, mut now) = (Trigger::default(), Uptime::default());
        totals.map(|(sent, lost)| {
            now = now + OUTAGE_LASTS * 2 / 3;
            trigger.finds_loss(now, || Some(Totals { sent, lost, ..Default::default() }))
        })
    }

    #[test]
    fn a_loss_counts_once_unless_it_was_needless_or_is_rare() {
        assert_eq!(found([(10, 0), (12, 1), (13, 1), (14, 1)]), [false, false, true, false]);
        assert_eq!(found([(100, 3), (200, 0), (300, 0)]), [false; 3]);
        let rare_and_then_not = [(50_000, 1), (50_010, 1), (51_000, 2), (51_010, 2)];
        assert_eq!(found(rare_and_then_not), [false, false, false, true]);
    }

    #[test]
    fn a_retransmission_is_no_loss_while_the_peers_word_on_it_may_be_in_a_queue() {
        let (mut trigger, mut now) = (Trigger::default(), Uptime::default());
        for (sent, lost, in_flight) in
            [(100, 0, 0), (110, 1, 9), (115, 1, 14), (120, 1, 11), (125, 0, 2)]
        {
            now = now + SAMPLE_INTERVAL;
            let counts = Totals { sent, lost, in_flight };
            assert!(!trigger.finds_loss(now, || Some(counts)));
        }
    }

    #[test]
    fn a_cut_does_not_count_and_a_later_loss_does() {
        let cut = [(100, 1), (101, 2), (130, 20), (200, 21), (300, 21), (400, 22), (500, 22)];
        assert_eq!(found(cut), [false, false, false, false, false, false, true]);
    }
}
