//! How many of one connection's retransmissions stand for lost packets.
//!
//! A machine that stalls acknowledges late, and then reports what came twice. Such a report cancels a retransmission.
//! But a peer also reports the packets that the network has doubled, and those must hide no loss.
//! Until there have been clearly more reports than retransmissions, any may be of a copy that was overtaken.

use super::TcpCounts;

/// A duplicate that no retransmission explains is the network's. So are then the next few, for all that is known.
const DISBELIEVED_FOR_EACH: f32 = 16.0;
const MOST_DISBELIEVED: f32 = 64.0;
const DISBELIEF_HALVES_IN_SEGMENTS: f32 = 256.0;
/// The kernel itself counts a few reports too many, so an explained one makes up for part of an unexplained one.
const SURPLUS_OF_DOUBLING: f32 = 8.0;
const EXPLAINED_FOR_EACH: f32 = 4.0;
/// The doubling is over once reports have long been rarer than this, which is too few to hide a lossy path.
const HARMLESS_SHARE: f32 = 0.03;
/// Or old losses would explain any number of reports.
const MOST_OPEN: u32 = 256;

/// Running totals, which may wrap.
#[derive(Debug, Clone, Copy, Default)]
pub(in crate::link) struct Totals {
    pub sent: u32,
    /// It falls when a retransmission proves needless.
    pub lost: u32,
    pub in_flight: u32,
}

impl Totals {
    /// How many more segments have been sent since, and lost.
    pub fn since(self, before: Totals) -> (u32, u32) {
        let lost = self.lost.wrapping_sub(before.lost).cast_signed().max(0).cast_unsigned();
        (self.sent.wrapping_sub(before.sent), lost)
    }
}

#[derive(Default)]
pub(in crate::link) struct Tally {
    last: TcpCounts,
    lost: u32,
    /// Retransmissions that the peer may yet report. Where packets are doubled, it is taken to have reported the older
    /// ones once it has acknowledged more new segments than had been sent when they became the older.
    older: u32,
    older_until: u32,
    newer: u32,
    /// So many reports cancel nothing.
    disbelief: f32,
    /// Unexplained reports. From [`SURPLUS_OF_DOUBLING`] the network is known to double packets, and every report counts.
    surplus: f32,
}

impl Tally {
    /// The kernel's total at the last sample.
    pub fn retransmitted(&self) -> u32 {
        self.last.retransmitted
    }

    pub fn add(&mut self, counts: TcpCounts) -> Totals {
        let TcpCounts { sent, retransmitted, duplicates, in_flight, .. } = counts;
        let last = std::mem::replace(&mut self.last, counts);
        let resent = retransmitted.wrapping_sub(last.retransmitted);
        let reported = duplicates.wrapping_sub(last.duplicates);
        self.newer = self.newer.saturating_add(resent);
        let of_older = reported.min(self.older);
        let of_newer = (reported - of_older).min(self.newer);
        (self.older, self.newer) = (self.older - of_older, self.newer - of_newer);

        let explained = of_older + of_newer;
        if self.surplus < SURPLUS_OF_DOUBLING {
            let excess = (reported - explained) as f32 - explained as f32 / EXPLAINED_FOR_EACH;
            self.surplus = (self.surplus + excess).max(0.0);
            self.newer = self.newer.min(MOST_OPEN.saturating_add(in_flight));
            self.lost = self.lost.wrapping_add(resent).wrapping_sub(explained);
            return Totals { sent, lost: self.lost, in_flight };
        }
        let segments = sent.wrapping_sub(last.sent) as f32;
        self.disbelief *= (-segments / DISBELIEF_HALVES_IN_SEGMENTS).exp2();
        self.disbelief += DISBELIEVED_FOR_EACH * (reported - explained) as f32;
        self.disbelief = self.disbelief.min(MOST_DISBELIEVED);
        let disbelieved = explained.min(self.disbelief as u32);
        self.disbelief -= disbelieved as f32;
        self.lost = self.lost.wrapping_add(resent).wrapping_sub(explained - disbelieved);

        let new = sent.wrapping_sub(retransmitted);
        let acknowledged = new.wrapping_sub(in_flight);
        if self.older == 0 || acknowledged.wrapping_sub(self.older_until).cast_signed() > 0 {
            (self.older, self.older_until) = (std::mem::take(&mut self.newer), new);
        }
        self.surplus += reported as f32 - HARMLESS_SHARE * segments;
        self.surplus = self.surplus.min(2.0 * SURPLUS_OF_DOUBLING);
        if self.surplus < SURPLUS_OF_DOUBLING {
            (self.surplus, self.disbelief) = (0.0, 0.0);
        }
        Totals { sent, lost: self.lost, in_flight }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a thousand segments, how many count as lost if so many are lost, sent again needlessly, and doubled.
    /// The peer's reports are `late` by so many samples of ten segments, and so are its acknowledgements.
    fn found(tally: &mut Tally, [lost, needless, doubled]: [u32; 3], late: usize) -> u32 {
        let (mut dice, mut counts, before) = (fastrand::Rng::with_seed(1), tally.last, tally.lost);
        let mut on_the_way = std::collections::VecDeque::from(vec![(0, 0); late]);
        for sample in 0..1000 + late {
            let segments = if sample < 1000 { 10 } else { 0 };
            let mut some =
                |share| (0..segments).filter(|_| dice.u32(..1000) < share).count() as u32;
            let (lost, needless, doubled) = (some(lost), some(needless), some(doubled));
            let new = segments - lost - needless;
            on_the_way.push_back((new, needless + doubled));
            let (acknowledged, reported) = on_the_way.pop_front().unwrap();
            counts.sent += segments;
            counts.retransmitted += lost + needless;
            counts.duplicates += reported;
            counts.in_flight = counts.in_flight + new - acknowledged;
            tally.add(counts);
        }
        (tally.lost - before) / 10
    }

    #[test]
    fn needless_retransmissions_are_no_loss_however_late_they_are_reported() {
        for late in [0, 1, 2, 50] {
            assert_eq!(found(&mut Tally::default(), [0, 200, 0], late), 0);
            assert!(
                found(&mut Tally::default(), [0, 200, 1], late) < 30,
                "it would be in doubt from 40"
            );
        }
    }

    #[test]
    fn doubled_packets_hide_little_loss_whether_they_began_with_it_or_long_before() {
        for doubled in [0, 10, 30, 60, 100, 130, 200, 500, 1000] {
            let mut warned = Tally::default();
            assert_eq!(found(&mut warned, [0, 0, doubled], 1), 0);
            // Reports that begin with the loss, and do not outnumber it, look just like those of overtaken copies.
            let unwarned = (!(60..=130).contains(&doubled)).then(Tally::default);
            for mut tally in unwarned.into_iter().chain([warned]) {
                let lost = found(&mut tally, [130, 0, doubled], 1);
                assert!((90..140).contains(&lost), "{lost} with {doubled} doubled");
            }
        }
    }

    #[test]
    fn a_report_cancels_its_retransmission_although_later_segments_were_acknowledged_first() {
        let mut once_doubled = Tally::default();
        found(&mut once_doubled, [0, 0, 300], 1);
        found(&mut once_doubled, [0, 10, 0], 1);
        once_doubled.lost = 0;
        for mut tally in [Tally::default(), once_doubled] {
            let mut counts = tally.last;
            let needless = |sample| u32::from((0..1000).contains(&sample)) * 2;
            for sample in 0..1005 {
                counts.sent += 10;
                counts.retransmitted += needless(sample);
                counts.duplicates += needless(sample - 5) + u32::from(sample % 50 == 0);
                assert!(tally.add(counts).lost <= 10);
            }
            assert_eq!(tally.lost, 0);
        }
    }

    #[test]
    fn reports_are_believed_again_once_the_network_has_stopped_doubling() {
        let mut tally = Tally::default();
        found(&mut tally, [0, 0, 500], 1);
        assert!(found(&mut tally, [0, 200, 0], 1) < 20);
        assert_eq!(found(&mut tally, [0, 200, 0], 1), 0);
    }
}
