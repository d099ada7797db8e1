//! How many packets the path to each peer loses, by the kernel's own counts.
//!
//! TCP hides loss: a peer behind a bad cable answers everything, only slowly, just as one that is short of CPU
//! does. But that one's kernel acknowledges every packet. So the driver reports what each connection has had to
//! send again, and the peer does the same for the other direction, in its pongs.
//!
//! A path is judged against this server's other paths, since loss that is everywhere is nobody's fault. One that
//! stands out is **tested** with a few large pings, so a verdict needs no other traffic. Then it is **watched** with
//! bare ones until it is sound. Those cannot overfill a queue, and so cause the loss that they find.

mod tally;

use std::time::Duration;

pub(super) use self::tally::{Tally, Totals};
use super::Links;
use super::peer::Peer;
use super::quality::{Loss, Quality};
use crate::action::ConnectionId;
use crate::name::Name;
use crate::time::Uptime;

/// The least time between samples, beyond two round trips, and between the pings of a test.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// The least time between the pings that watch paths.
const WATCH_INTERVAL: Duration = Duration::from_millis(5);
const LONGEST_REST: Duration = Duration::from_secs(1);
/// How many packets a large ping fills, and how many a test has.
pub(super) const TEST_PACKETS: usize = 8;
const PACKETS_IN_A_TEST: u8 = 128;
/// A path that stands out gets large pings for so long, and then none for so long. They may be what it loses.
const LARGE_FOR: Duration = Duration::from_secs(2);
const GENTLE_FOR: Duration = Duration::from_secs(30);
/// A server may send so many large pings at once, and earns one more in this time. Past that its tests are as gentle as
/// its watching, or the paths that share a link would keep each other lossy. A short queue drops packets without
/// making anybody late, so this holds in calm too. Under pressure they also draw on the budget for repairs.
const MOST_LARGE_PINGS: u32 = 96;
const LARGE_PING_EARNED_IN: Duration = Duration::from_millis(500);
/// A path is sound below this share of loss, or below one and a half times that of the median path.
/// It is lossy from twice as much. The gap keeps a member from coming and going.
const BORNE_LOSS: f32 = 0.04;

/// What the kernel knows of one connection. Its running totals may wrap.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct TcpCounts {
    /// Segments of data that this end has sent, retransmissions included.
    pub sent: u32,
    /// The retransmissions among them.
    pub retransmitted: u32,
    /// Segments that the peer has reported as having come twice.
    pub duplicates: u32,
    /// Segments that have been sent and not yet acknowledged.
    pub in_flight: u32,
    /// How long ago the peer's kernel last acknowledged anything.
    pub last_acknowledged: Duration,
    /// Whether the oldest segment in flight has timed out, and been sent again.
    pub is_retransmitting: bool,
}

/// What all of a server's paths share.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    /// They share the rate of one.
    watched_paths: u32,
    may_test: bool,
}

/// For a wake-up, which does no harm by being early.
const FULL_PACE: Pace = Pace { watched_paths: 1, may_test: true };

fn is_due_a_large_ping(peer: &Peer, pace: Pace) -> bool {
    peer.loss.packets_due > 0 && pace.may_test && !peer.loss.gentle.contains(&peer.pinged_at)
}

/// When the path is next tested or watched. A ping that is out has to be answered first.
fn next_test(peer: &Peer, pace: Pace) -> Uptime {
    let Loss { quality, packets_due, .. } = peer.loss;
    match quality {
        _ if !is_compared(peer) || peer.owed_since.is_some() => Uptime::NEVER,
        _ if is_due_a_large_ping(peer, pace) => peer.pinged_at + SAMPLE_INTERVAL,
        Quality::Sound if packets_due == 0 => Uptime::NEVER,
        _ => {
            // Time spent in a queue shows a thin path before it overflows.
            let queued = peer.steady_round_trip().saturating_sub(peer.fastest.unwrap_or_default());
            let shared = WATCH_INTERVAL * pace.watched_paths.max(1);
            peer.pinged_at + shared.max(4 * queued).min(LONGEST_REST)
        }
    }
}

/// A relayed connection shows only its first leg, which is the path to another server.
fn is_compared(peer: &Peer) -> bool {
    peer.is_direct() && !peer.is_guest
}

impl Links {
    /// Bytes are about to be handled, so the connection moves. One that does not is a case for the pings.
    pub fn sample(
        &mut self,
        now: Uptime,
        id: ConnectionId,
        read: impl FnOnce() -> Option<TcpCounts>,
    ) {
        let Some(connection) = self.connections.get_mut(&id).filter(|it| now >= it.sample_at)
        else {
            return;
        };
        let Some(server) = connection.peer.clone() else { return };
        let Some(peer) = self.peers.get_mut(&server) else { return };
        connection.sample_at = now + SAMPLE_INTERVAL + 2 * peer.fastest.unwrap_or_default();
        let is_wanted = peer.current == Some(id) && is_compared(peer);
        let Some(counts) = is_wanted.then(read).flatten() else { return };
        let totals = connection.tally.add(counts);
        // Only a new high counts, so a retransmission that proves needless pays for the next.
        let (sent, lost) = totals.since(connection.counted);
        if sent > 0 {
            connection.counted =
                Totals { lost: connection.counted.lost.wrapping_add(lost), ..totals };
            peer.loss.count(now, sent, lost);
            self.judge_path(now, &server);
        }
    }

    /// A pong has come, and says so much of the packets that its author sends here.
    pub(super) fn hear_of_loss(&mut self, now: Uptime, server: &Name, per_mille: Option<u16>) {
        if let Some(peer) = self.peers.get_mut(server).filter(|it| is_compared(it)) {
            peer.loss.hear(now, per_mille.unwrap_or(0));
            self.judge_path(now, server);
        }
    }

    fn judge_path(&mut self, now: Uptime, server: &Name) {
        let share = self.peers[server].loss.share(now);
        let borne = match share < BORNE_LOSS {
            true => BORNE_LOSS,
            false => BORNE_LOSS.max(1.5 * self.median_loss_without(now, server)),
        };
        let Some(peer) = self.peers.get_mut(server) else { return };
        let quality = match share {
            _ if share < borne => Quality::Sound,
            _ if share < 2.0 * borne => Quality::Doubtful,
            _ => Quality::Lossy,
        };
        let was_sound = std::mem::replace(&mut peer.loss.quality, quality) == Quality::Sound;
        if was_sound && quality != Quality::Sound {
            peer.loss.packets_due = PACKETS_IN_A_TEST;
            if now >= peer.loss.gentle.end {
                peer.loss.gentle = now + LARGE_FOR..now + LARGE_FOR + GENTLE_FOR;
            }
        }
        self.deadline = self.deadline.min(next_test(peer, FULL_PACE));
        // The best path is tested meanwhile, or an idle one would pass for a sound one.
        if quality != Quality::Sound && peer.loss.packets_due > 0 {
            let merit = |peer: &Peer| ((peer.loss.share(now) * 100.0) as u8, peer.pinged_at);
            let best = self.other_paths(server).min_by_key(|it| merit(it.1)).map(|it| it.0.clone());
            best.into_iter().for_each(|best| self.ask_for_test(&best, 2 * TEST_PACKETS as u8));
        }
    }

    fn ask_for_test(&mut self, server: &Name, packets: u8) {
        if let Some(peer) = self.peers.get_mut(server) {
            peer.loss.packets_due = peer.loss.packets_due.max(packets);
            self.deadline = self.deadline.min(next_test(peer, FULL_PACE));
        }
    }

    fn other_paths(&self, server: &Name) -> impl Iterator<Item = (&Name, &Peer)> {
        self.peers.iter().filter(move |(name, peer)| *name != server && is_compared(peer))
    }

    /// A path that has no others to be compared with never stands out.
    fn median_loss_without(&self, now: Uptime, server: &Name) -> f32 {
        let mut shares = Vec::from_iter(self.other_paths(server).map(|it| it.1.loss.share(now)));
        let Some(last) = shares.len().checked_sub(1) else { return f32::INFINITY };
        *shares.select_nth_unstable_by(last / 2, f32::total_cmp).1
    }

    pub(super) fn pace_of_tests(&self, now: Uptime) -> Pace {
        let is_watched = |it: &&Peer| is_compared(it) && it.loss.quality != Quality::Sound;
        Pace {
            watched_paths: self.peers.values().filter(is_watched).count() as u32,
            may_test: self.tests_paid_at < now + MOST_LARGE_PINGS * LARGE_PING_EARNED_IN,
        }
    }

    /// Sends the next ping that tests or watches a path, if that is due. Returns when it will be.
    pub(super) fn test_path(&mut self, now: Uptime, server: &Name, pace: Pace) -> Uptime {
        let Some(peer) = self.peers.get(server) else { return Uptime::NEVER };
        let due_at = next_test(peer, pace);
        if now < due_at {
            return due_at;
        }
        let mut packets = 0;
        // The pong is as long.
        if is_due_a_large_ping(peer, pace)
            && self.may_repair(now, 2 * TEST_PACKETS * self.packet_bytes(server))
        {
            self.tests_paid_at = self.tests_paid_at.max(now) + LARGE_PING_EARNED_IN;
            packets = TEST_PACKETS;
        }
        let Some(peer) = self.peers.get_mut(server) else { return Uptime::NEVER };
        peer.loss.packets_due = peer.loss.packets_due.saturating_sub(packets.max(1) as u8);
        self.ping_with(now, server, packets);
        Uptime::NEVER
    }

    /// Another server finds its own path to this one lossy. So this path is tested.
    pub fn doubt_path(&mut self, server: &Name) {
        self.ask_for_test(server, PACKETS_IN_A_TEST);
    }

    /// As last found, if the server is relayed or has no connection now.
    pub(super) fn quality(&self, server: &Name) -> Quality {
        self.peers.get(server).map_or(Quality::Sound, |peer| peer.loss.quality)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::Config;

    /// A server with direct connections to two peers, whose kernel counts what a test says.
    struct Paths {
        links: Links,
        now: Uptime,
        ends: [(Name, ConnectionId, TcpCounts); 2],
    }

    impl Paths {
        fn new() -> Paths {
            let [me, b, c] = ["a", "b", "c"].map(|name| name.parse::<Name>().unwrap());
            let mut links = Links::new(&Config::of(me), 1, fastrand::Rng::with_seed(1));
            let now = Uptime::default();
            links.set_peers(now, vec![[b.clone(), c.clone()].into()]);
            let ends = [b, c].map(|server| {
                let id = links.handle_accepted(now, Some(server.clone()));
                links.peers.get_mut(&server).unwrap().current = Some(id);
                (server, id, TcpCounts::default())
            });
            Paths { links, now, ends }
        }

        /// Adds so much to the totals of one path, and takes a sample. Less than no loss is a report of duplicates.
        fn count(&mut self, path: usize, sent: u32, lost: i32) -> Quality {
            let (server, id, counts) = &mut self.ends[path];
            *counts = TcpCounts {
                sent: counts.sent.wrapping_add(sent),
                retransmitted: counts.retransmitted + lost.max(0).unsigned_abs(),
                duplicates: counts.duplicates + lost.min(0).unsigned_abs(),
                ..*counts
            };
            self.now = self.now + SAMPLE_INTERVAL;
            self.links.sample(self.now, *id, || Some(*counts));
            self.links.quality(server)
        }
    }

    #[test]
    fn a_fifth_lost_shows_within_a_hundred_segments_and_is_forgotten_within_three_hundred() {
        let mut paths = Paths::new();
        assert_eq!((0..10).map(|_| paths.count(0, 10, 2)).last(), Some(Quality::Lossy));
        (0..100).for_each(|_| _ = paths.count(0, 10, 2));
        assert_eq!((0..30).map(|_| paths.count(0, 10, 0)).last(), Some(Quality::Sound));
    }

    #[test]
    fn a_cut_that_loses_a_whole_window_is_no_loss_of_note() {
        let mut paths = Paths::new();
        let samples = [(500, 1), (100, 100), (200, 200), (300, 199), (100, 0)];
        assert_eq!(samples.map(|(sent, lost)| paths.count(0, sent, lost)), [Quality::Sound; 5]);
    }

    #[test]
    fn retransmissions_that_prove_needless_never_add_up() {
        let mut paths = Paths::new();
        for _ in 0..100 {
            assert_eq!([paths.count(0, 6, 3), paths.count(0, 2, -3)], [Quality::Sound; 2]);
        }
    }

    #[test]
    fn a_path_that_is_no_worse_than_the_other_is_sound() {
        let mut paths = Paths::new();
        for _ in 0..100 {
            assert_eq!([paths.count(0, 10, 2), paths.count(1, 10, 2)], [Quality::Sound; 2]);
        }
    }

    #[test]
    fn under_pressure_a_test_has_large_pings_only_while_the_budget_lasts() {
        let packets_of_a_ping = [false, true].map(|is_spent| {
            let Paths { mut links, mut now, ends: [(server, ..), _] } = Paths::new();
            for _ in 0..5 {
                now = now + Duration::from_millis(100);
                links.slowness.record_timer(now, Duration::from_millis(40));
            }
            assert!(links.may_repair(now, usize::from(is_spent) << 20));
            links.peers.get_mut(&server).unwrap().owed_since = None;
            links.doubt_path(&server);
            links.test_path(now, &server, FULL_PACE);
            usize::from(PACKETS_IN_A_TEST - links.peers[&server].loss.packets_due)
        });
        assert_eq!(packets_of_a_ping, [TEST_PACKETS, 1]);
    }

    #[test]
    fn the_kernels_totals_may_wrap() {
        let mut paths = Paths::new();
        for _ in 0..5 {
            assert_eq!(paths.count(0, u32::MAX / 2, 1 << 20), Quality::Sound);
        }
        assert_eq!((0..10).map(|_| paths.count(0, 10, 2)).last(), Some(Quality::Lossy));
    }
}
