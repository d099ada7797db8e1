//! How soon a connection retransmits and acknowledges.
//!
//! Short timers mend a loss quickly. But where packets only queue, they send again what is not lost, and most
//! acknowledgements go in packets of their own. So a connection that is chronically late, and loses nothing, gets the
//! kernel's own timers.

use tokio::net::TcpStream;
use viewsync_proto::TcpCounts;

use super::socket::{acknowledge_at_once, retransmit_soon};

/// Rarer loss hardly shows in the slowest sends.
const MOST_SEGMENTS_FOR_A_LOSS: u64 = 10_000;
/// After so many segments, the older half of the counts is forgotten.
const SEGMENTS_REMEMBERED: u32 = 40_000;

#[derive(Default)]
pub(super) struct TcpTimers {
    is_patient: bool,
    /// Whether it has had to send a packet again. Until then, it saves the acknowledgements that replies can carry.
    has_lost: bool,
    /// The segments sent and lost that no longer count.
    forgotten: (u32, u32),
}

impl TcpTimers {
    pub fn handle_read(&self, socket: &TcpStream) {
        if self.is_patient || self.has_lost {
            acknowledge_at_once(socket, !self.is_patient);
        }
    }

    pub fn review(&mut self, socket: &TcpStream, counts: &TcpCounts, is_chronically_late: bool) {
        self.has_lost = counts.retransmitted != counts.duplicates;
        let is_patient = !self.is_losing(counts) && is_chronically_late;
        if std::mem::replace(&mut self.is_patient, is_patient) != is_patient {
            retransmit_soon(socket, !is_patient);
        }
    }

    /// A network that doubles packets may hide its losses, so that counts too.
    fn is_losing(&mut self, counts: &TcpCounts) -> bool {
        let (old_sent, old_lost) = self.forgotten;
        let sent = counts.sent.wrapping_sub(old_sent);
        let lost = counts.retransmitted.wrapping_sub(counts.duplicates).wrapping_sub(old_lost);
        let lost = lost.cast_signed();
        if sent >= SEGMENTS_REMEMBERED {
            self.forgotten =
                (old_sent.wrapping_add(sent / 2), old_lost.wrapping_add_signed(lost / 2));
        }
        u64::from(lost.unsigned_abs()) * MOST_SEGMENTS_FOR_A_LOSS > sent.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is losing after each of these runs of thousands of segments, with so many of each thousand sent again,
    /// and so many reported as needless.
    fn found<const N: usize>(runs: [(u32, u32, u32); N]) -> [bool; N] {
        let (mut timers, mut counts) = <(TcpTimers, TcpCounts)>::default();
        runs.map(|(thousands, again, needless)| {
            let sample = |_, _| {
                counts.sent = counts.sent.wrapping_add(1000);
                counts.retransmitted += again;
                counts.duplicates += needless;
                timers.is_losing(&counts)
            };
            (0..thousands).fold(false, sample)
        })
    }

    #[test]
    fn needless_retransmissions_are_no_loss() {
        assert_eq!(found([(1, 30, 30), (1, 1, 0), (1, 0, 1)]), [false, true, false]);
    }

    #[test]
    fn new_loss_shows_however_old_the_connection_is_and_is_forgotten() {
        assert_eq!(found([(5_000_000, 0, 0), (5, 1, 0), (60, 0, 0)]), [false, true, false]);
    }
}
