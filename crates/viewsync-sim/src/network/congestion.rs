//! What lost packets do to one direction of a TCP connection: retransmissions, and a shrinking window.
//!
//! A segment meets its fate when it is due to arrive, so a path that heals is soon quick again.

use crate::agenda::{MS, Micros, SECOND};
use crate::dice::Dice;

pub(super) const SEGMENT_BYTES: usize = 1_448;
/// The least retransmission timeout that the library asks of Linux.
const LEAST_TIMEOUT: Micros = 20 * MS;
/// Linux backs off for longer, but by then the protocol has dialled again.
pub(super) const LONGEST_TIMEOUT: Micros = 2 * SECOND;
/// How long a dial waits after its first packet was lost.
pub(super) const SYN_TIMEOUT: Micros = SECOND;
const FIRST_WINDOW: f64 = 10.0;
/// What CUBIC keeps of its window after a loss.
const KEPT: f64 = 0.7;

/// What a kernel counts for a socket, as `TCP_INFO` reports it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct TcpCounts {
    /// Segments of data sent, including those sent again.
    pub segments: u64,
    /// Segments sent again.
    pub retransmissions: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Route {
    pub round_trip: Micros,
    pub lost_per_mille: u64,
    pub acks_lost_per_mille: u64,
}

impl Route {
    pub fn is_lossless(self) -> bool {
        self.lost_per_mille + self.acks_lost_per_mille == 0
    }
}

pub(super) struct Congestion {
    pub counts: TcpCounts,
    /// Segments in a round trip.
    window: f64,
    /// Below this, the window doubles in each round trip.
    threshold: f64,
    round_ends: Micros,
    sent_in_round: f64,
    /// How often in a row the first waiting segment has been lost.
    losses: u32,
}

impl Default for Congestion {
    fn default() -> Congestion {
        Congestion {
            counts: TcpCounts::default(),
            window: FIRST_WINDOW,
            threshold: f64::INFINITY,
            round_ends: 0,
            sent_in_round: 0.0,
            losses: 0,
        }
    }
}

impl Congestion {
    /// Sends the bytes that are waiting. Unless all arrive now, returns how many do, and when the
    /// rest are next tried.
    pub fn send(
        &mut self,
        bytes: usize,
        route: Route,
        now: Micros,
        dice: &mut Dice,
    ) -> Option<(usize, Micros)> {
        let segments = bytes.div_ceil(SEGMENT_BYTES);
        if route.is_lossless() {
            let counts =
                TcpCounts { segments: self.counts.segments + segments as u64, ..self.counts };
            *self = Congestion { counts, ..Congestion::default() };
            return None;
        }
        if now >= self.round_ends {
            (self.round_ends, self.sent_in_round) = (now + route.round_trip, 0.0);
        }
        let timeout = LEAST_TIMEOUT + route.round_trip;
        for segment in 0..segments {
            if self.is_full() {
                return Some((segment * SEGMENT_BYTES, self.round_ends));
            }
            self.sent_in_round += 1.0;
            self.counts.segments += 1;
            self.counts.retransmissions += u64::from(self.losses > 0);
            let is_last = segment + 1 == segments || self.is_full();
            if dice.per_mille(route.lost_per_mille) {
                self.threshold = (self.window * KEPT).max(2.0);
                // Only a later segment's arrival can show the loss before the timeout does.
                (self.window, self.round_ends) = if is_last || self.losses > 0 {
                    let backed_off = timeout << self.losses.saturating_sub(1).min(10);
                    (1.0, now + backed_off.min(LONGEST_TIMEOUT))
                } else {
                    (self.threshold, now + route.round_trip)
                };
                self.losses += 1;
                return Some((segment * SEGMENT_BYTES, self.round_ends));
            }
            self.losses = 0;
            // A later acknowledgement covers a lost one, so only the last matters.
            if is_last && dice.per_mille(route.acks_lost_per_mille) {
                self.counts.segments += 1;
                self.counts.retransmissions += 1;
                if self.is_full() {
                    (self.window, self.round_ends) = (1.0, now + timeout);
                }
            } else if self.is_full() {
                let doubled = (2.0 * self.window).min(self.threshold);
                self.window = doubled.max(self.window + 1.0);
                // The wider window is for the next round trip.
                self.sent_in_round = self.window;
            }
        }
        None
    }

    pub fn is_retransmitting(&self) -> bool {
        self.losses > 1
    }

    fn is_full(&self) -> bool {
        self.sent_in_round + 1.0 > self.window
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long 10 MB take over a round trip of 1 ms, and the share of segments sent again.
    fn transfer(lost_per_mille: u64) -> (Micros, f64) {
        let route = Route { round_trip: MS, lost_per_mille, acks_lost_per_mille: lost_per_mille };
        let (mut flow, mut dice) = (Congestion::default(), Dice::new(1));
        let (mut left, mut now) = (10_000_000, 0);
        while let Some((passed, until)) = flow.send(left, route, now, &mut dice) {
            assert!(until > now);
            (left, now) = (left - passed, until);
        }
        (now, flow.counts.retransmissions as f64 / flow.counts.segments as f64)
    }

    #[test]
    fn throughput_collapses_and_retransmissions_follow_the_loss() {
        let [none, light, heavy] = [0, 10, 200].map(transfer);
        assert_eq!(none, (0, 0.0));
        assert!((300 * MS..2 * SECOND).contains(&light.0) && (0.005..0.02).contains(&light.1));
        assert!(heavy.0 > 20 * SECOND && (0.18..0.35).contains(&heavy.1), "{heavy:?}");
    }
}
