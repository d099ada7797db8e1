//! Why a peer may be late, as far as the link to it shows. There are three reasons, and each has its own remedy.
//!
//! - Its machine is [dead](super::kernel): a large view drops it at once.
//! - Its path is [lossy](super::loss): it leaves once, and returns when the path is well.
//! - It is [starved](crate::slowness): it gets more time, and less work.

use std::time::Duration;

use super::peer::Peer;
use super::quality::Quality;
use super::{Links, Machine};
use crate::name::Name;
use crate::time::Uptime;
use crate::timing::{LONGEST_ROUND_TRIP, SETTLES_IN, Timing};
use crate::wire::PathFault;

/// How long a peer that is behind a relay, or lately was, may take to answer: time to lose that and connect by a slow path.
const RELAYED_TIMEOUT: Duration = Duration::from_millis(1500);
/// A path that has lost nothing for this long has stopped.
const LOSS_STOPPED_AFTER: Duration = Duration::from_secs(2);
const FINDING_LASTS: Duration = Duration::from_secs(10);

/// One peer as of one moment. A server that is no peer has nothing wrong with it.
#[derive(Clone, Copy)]
pub(crate) struct Health<'a> {
    links: &'a Links,
    peer: Option<&'a Peer>,
    now: Uptime,
}

impl Links {
    pub fn health(&self, now: Uptime, server: &Name) -> Health<'_> {
        Health { links: self, peer: self.peers.get(server), now }
    }
}

/// Dead.
impl Health<'_> {
    /// The acknowledgements of a machine that has lately been slow may only be waiting in its queues.
    pub fn machine(self) -> Machine {
        let is_quick = |it: &&Peer| it.lateness.is_prompt(self.now);
        let is_trusted = self.links.inspections.are_trusted(self.now) && !self.is_starting();
        self.peer.filter(is_quick).filter(|_| is_trusted).map_or(Machine::Alive, |it| it.machine)
    }
}

/// Lossy.
impl Health<'_> {
    /// Whether the path is lossy, and has shown that since this time.
    pub fn is_lossy(self, since: Uptime) -> bool {
        self.peer.is_some_and(|it| {
            it.is_direct() && it.loss.quality == Quality::Lossy && it.loss.lost_at >= since
        })
    }

    /// Whether the path stands out and still loses packets, for all that is known. A thin one that a snapshot
    /// has overfilled stops at once, long before its estimate has fallen.
    pub fn is_losing(self) -> bool {
        self.peer.is_some_and(|peer| {
            let has_stopped = peer.is_direct()
                && self.now - peer.loss.lost_at >= LOSS_STOPPED_AFTER
                && peer.owed_for(self.now) < LONGEST_ROUND_TRIP;
            peer.loss.quality != Quality::Sound && !has_stopped
        })
    }

    /// What a server that asks to return is told. A relayed path is not tested, so its last finding lasts only so long.
    pub fn path_fault(self) -> Option<PathFault> {
        let is_fresh = self.now - self.peer?.loss.lost_at < FINDING_LASTS;
        let unproven = (self.is_relayed() || !self.is_cleared()).then_some(PathFault::Unproven);
        (is_fresh && self.is_losing()).then_some(PathFault::Lossy).or(unproven)
    }

    /// Whether the path is sound, and has had every test that was asked for.
    pub fn is_cleared(self) -> bool {
        self.peer.is_none_or(|it| it.loss.quality == Quality::Sound && it.loss.packets_due == 0)
    }
}

/// Starved, or with some other claim to more time.
impl Health<'_> {
    /// By its own word or by its pongs. For this server, it is its own.
    pub fn lateness(self) -> Duration {
        let own = || self.links.slowness.lateness(self.now);
        self.peer.map_or_else(own, |it| it.lateness.at(self.now))
    }

    /// Whether it is far later than most. This server may be so too.
    pub fn is_slow(self) -> bool {
        self.peer.map_or(self.links.comparison.am_slow, |it| it.lateness.is_slow)
    }

    /// Whether it says that it is stalled for about a tick or more, and this server is little better off.
    pub fn shares_stalls(self) -> bool {
        let alike = self.links.timing.tick * 9 / 10..4 * self.links.slowness.lateness(self.now);
        self.peer.is_some_and(|it| alike.contains(&it.lateness.said))
    }

    /// How long it may need to answer, however quick all the others are: it is late, or its silence may be a relay's.
    pub fn allowance(self, timing: Timing) -> Duration {
        let Some(peer) = self.peer else { return Duration::ZERO };
        let is_relayed =
            self.is_relayed() || peer.left_relay_at.is_some_and(|at| self.now - at < SETTLES_IN);
        // TCP, TLS, the hello and the question each take a round trip, and the loss must first be noticed.
        let to_reconnect = 5 * peer.connected_in.unwrap_or_default().min(LONGEST_ROUND_TRIP);
        let for_relay = if is_relayed { RELAYED_TIMEOUT.max(to_reconnect) } else { Duration::ZERO };
        timing.timeout(self.lateness(), Duration::ZERO).max(for_relay)
    }

    pub fn is_relayed(self) -> bool {
        self.peer.is_some_and(|it| it.via.is_some())
    }

    /// Whether its process, or this one, has only just started.
    pub fn is_starting(self) -> bool {
        self.peer.is_some_and(|it| it.is_starting(self.now))
    }

    pub fn steady_round_trip(self) -> Duration {
        self.peer.map_or(Duration::ZERO, Peer::steady_round_trip)
    }

    /// Whether a slow frame is crossing to or from it, so that an answer may only be waiting behind that.
    pub fn is_frame_moving(self) -> bool {
        self.peer.is_some_and(|it| it.frames.is_moving(self.now))
    }

    /// When such a frame last moved, if a ping that is so old is waiting too.
    pub fn slow_frame_moved_at(self, pinged_by: Uptime) -> Option<Uptime> {
        self.peer.filter(|it| it.owed_since.is_some_and(|at| at <= pinged_by))?.frames.moved_at
    }
}
