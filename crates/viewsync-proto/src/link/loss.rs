//! How many packets the path to each peer loses, by the kernel's own counts.
//!
//! TCP hides loss: a peer behind a bad cable answers everything, only slowly, just as one that is short of CPU
//! does. But that one's kernel acknowledges every packet. So the driver reports what each connection has had to
//! send again, and the peer does the same for the other direction, in its pongs.
//!
//! A path is judged against this server's other paths, since loss that is everywhere is nobody's fault. One that
//! stands out is **tested** with large pings until it is found lossy or sound, so a verdict needs no other traffic.

use std::time::Duration;

use super::Links;
use super::peer::Peer;
use super::quality::{Loss, Quality};
use crate::action::ConnectionId;
use crate::name::Name;
use crate::time::Uptime;

/// The least time between samples, beyond two round trips, and between the pings of a test.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// After a test, a path is pinged until it is sound, with a rest of this long after each loss.
const REST_AFTER_LOSS: Duration = Duration::from_millis(200);
const LONGEST_REST: Duration = Duration::from_secs(1);
/// How many packets a test's ping fills, and how many pings it has.
pub(super) const TEST_PACKETS: usize = 8;
const PINGS_IN_A_TEST: u8 = 16;
/// A path is sound below this share of loss, or below one and a half times that of the median path.
/// It is lossy from twice as much. The gap keeps a member from coming and going.
const BORNE_LOSS: f32 = 0.04;

/// The kernel's running totals for one connection. They may wrap.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct TcpCounts {
    /// Segments of data that this end has sent, retransmissions included.
    pub sent: u32,
    /// Retransmissions, less those that the peer has reported as needless. So it may fall.
    pub lost: u32,
}

/// When the path is next tested. A ping that is out has to be answered first.
fn next_test(peer: &Peer) -> Uptime {
    let Loss { quality, lost_at, pings_due, .. } = peer.loss;
    let soonest = peer.pinged_at + SAMPLE_INTERVAL;
    match quality {
        _ if !is_compared(peer) || peer.owed_since.is_some() => Uptime::NEVER,
        _ if pings_due > 0 => soonest,
        Quality::Sound => Uptime::NEVER,
        // Longer on a slow path, or the pings of many servers could be what overfills it.
        Quality::Doubtful | Quality::Lossy => {
            soonest.max(lost_at + (4 * peer.round_trip).clamp(REST_AFTER_LOSS, LONGEST_REST))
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
        let sent = counts.sent.wrapping_sub(connection.counted.sent);
        // Only a new high counts, so a retransmission that proves needless pays for the next.
        let lost = counts.lost.wrapping_sub(connection.counted.lost).cast_signed().max(0) as u32;
        if sent > 0 {
            connection.counted =
                TcpCounts { sent: counts.sent, lost: connection.counted.lost.wrapping_add(lost) };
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
            peer.loss.pings_due = PINGS_IN_A_TEST;
        }
        self.deadline = self.deadline.min(next_test(peer));
        // The best path is tested meanwhile, or an idle one would pass for a sound one.
        if quality != Quality::Sound && peer.loss.pings_due > 0 {
            let merit = |peer: &Peer| ((peer.loss.share(now) * 100.0) as u8, peer.pinged_at);
            let best = self.other_paths(server).min_by_key(|it| merit(it.1)).map(|it| it.0.clone());
            best.into_iter().for_each(|best| self.ask_for_test(&best, 2));
        }
    }

    fn ask_for_test(&mut self, server: &Name, pings: u8) {
        if let Some(peer) = self.peers.get_mut(server) {
            peer.loss.pings_due = peer.loss.pings_due.max(pings);
            self.deadline = self.deadline.min(next_test(peer));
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

    /// Sends the next ping of a test, if that is due. Returns when it will be.
    pub(super) fn test_path(&mut self, now: Uptime, server: &Name) -> Uptime {
        let Some(peer) = self.peers.get_mut(server) else { return Uptime::NEVER };
        if now < next_test(peer) {
            return next_test(peer);
        }
        peer.loss.pings_due = peer.loss.pings_due.saturating_sub(1);
        self.ping_with(now, server, TEST_PACKETS);
        Uptime::NEVER
    }

    /// Another server finds its own path to this one lossy, so this one's is tested too.
    pub fn doubt_path(&mut self, server: &Name) {
        self.ask_for_test(server, PINGS_IN_A_TEST);
    }

    /// Whether the path is lossy, and has shown that since this time.
    pub fn is_lossy(&self, server: &Name, since: Uptime) -> bool {
        let is_lossy = |loss: &Loss| loss.quality == Quality::Lossy && loss.lost_at >= since;
        self.peers.get(server).is_some_and(|peer| peer.is_direct() && is_lossy(&peer.loss))
    }

    /// Whether the path stands out and still loses packets, for all that is known. A thin one that a snapshot
    /// has overfilled stops at once, long before its estimate has fallen.
    pub fn is_losing(&self, now: Uptime, server: &Name) -> bool {
        self.peers.get(server).is_some_and(|peer| {
            let has_stopped = peer.is_direct()
                && now - peer.loss.lost_at >= 2 * LONGEST_REST
                && peer.owed_for(now) < LONGEST_REST / 2;
            peer.loss.quality != Quality::Sound && !has_stopped
        })
    }

    /// Whether the path is sound, and has had every test that was asked for.
    pub fn is_cleared(&self, server: &Name) -> bool {
        self.quality(server) == Quality::Sound
            && self.peers.get(server).is_none_or(|peer| peer.loss.pings_due == 0)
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

        /// Adds so much to the totals of one path, and takes a sample.
        fn count(&mut self, path: usize, sent: u32, lost: i32) -> Quality {
            let (server, id, counts) = &mut self.ends[path];
            *counts = TcpCounts {
                sent: counts.sent.wrapping_add(sent),
                lost: counts.lost.wrapping_add_signed(lost),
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
    fn the_kernels_totals_may_wrap() {
        let mut paths = Paths::new();
        for _ in 0..5 {
            assert_eq!(paths.count(0, u32::MAX / 2, 1 << 20), Quality::Sound);
        }
        assert_eq!((0..10).map(|_| paths.count(0, 10, 2)).last(), Some(Quality::Lossy));
    }
}
