//! What the ends of earlier connections to a peer say about the next one.
//!
//! A new connection begins every unfinished frame again. If it were always treated like the first, a frame
//! that outlasts a ping's time would never arrive, and a relay that clogs would be taken again and again.

use std::time::Duration;

use tracing::debug;

use super::Links;
use crate::name::Name;
use crate::time::Time;
use crate::timing::{
    FIRST_RESPITE, FIRST_SHUNNING, LONGEST_RESPITE, LONGEST_SHUNNING, YOUNG_CONNECTION,
};

/// The first connection to fail may have been on the one bad path, so the second is as readily replaced.
const FAILURES_BEFORE_RESPITE: u32 = 2;
/// A peer names its relay itself, so there must be a limit.
const RELAYS_REMEMBERED: usize = 4;

#[derive(Default)]
pub(super) struct Setbacks {
    /// How many connections have ended with a ping overdue or a slow frame on its way, since one last worked.
    failures: u32,
    /// Whether the open connection has had a pong.
    has_answered: bool,
    /// When a slow frame last moved on it, in either direction.
    moved_at: Option<Time>,
    /// The relays of the latest connections that ended with a ping overdue.
    shunned: Vec<Shunned>,
}

struct Shunned {
    relay: Name,
    since: Time,
    span: Duration,
}

impl Setbacks {
    pub fn note_slow_frame(&mut self, now: Time) {
        self.moved_at = Some(now);
    }

    /// The first pong may be ahead of the frames that began again. A later one shows that they got across.
    /// Another path may then be tried, or a thin one would be kept for as long as it is busy.
    pub fn handle_pong(&mut self, now: Time) {
        self.forgive_relays(now);
        if std::mem::replace(&mut self.has_answered, true) {
            self.failures = self.failures.min(self.is_moving(now).into());
        }
    }

    fn is_moving(&self, now: Time) -> bool {
        self.moved_at.is_some_and(|at| now - at < LONGEST_RESPITE)
    }

    /// Until when a direct path that answers, however slowly, is better than this relay.
    pub fn shuns_until(&self, relay: &Name) -> Option<Time> {
        self.shunned.iter().find(|it| it.relay == *relay).map(|it| it.since + it.span)
    }

    /// This outlasts the shunning, since the relay is not taken again at once.
    pub fn has_relay_failed_lately(&self, now: Time) -> bool {
        self.shunned.iter().any(|it| now - it.since < 2 * it.span)
    }

    fn forgive_relays(&mut self, now: Time) {
        self.shunned.retain(|it| now - it.since < 2 * LONGEST_SHUNNING);
    }

    fn shun(&mut self, now: Time, relay: Name) {
        let earlier = self.shunned.extract_if(.., |it| it.relay == relay).next();
        let span = earlier.map_or(FIRST_SHUNNING, |it| (2 * it.span).min(LONGEST_SHUNNING));
        self.shunned.insert(0, Shunned { relay, since: now, span });
        self.shunned.truncate(RELAYS_REMEMBERED);
    }
}

impl Links {
    /// The open connection to this server, if there is one, is about to be lost or replaced.
    pub(super) fn note_end_of_connection(&mut self, now: Time, server: &Name) {
        let is_overdue = self.is_overdue(server);
        let leg_to = |relay: &Name| self.distance(relay).max(self.steady_round_trip(relay));
        let first_leg = self.relay_of(server).map_or(Duration::ZERO, leg_to);
        let Some(peer) = self.peers.get_mut(server).filter(|it| it.current.is_some()) else {
            return;
        };
        let setbacks = &mut peer.setbacks;
        if is_overdue || setbacks.is_moving(now) {
            setbacks.failures = setbacks.failures.saturating_add(1);
        }
        (setbacks.has_answered, setbacks.moved_at) = Default::default();
        let Some(relay) = peer.via.clone() else { return };
        peer.left_relay_at = Some(now);
        // No pong can come sooner than the way round allows. Until one has, the two legs are taken to be alike.
        let way_round = peer.fastest.unwrap_or(2 * first_leg);
        // Earned patience is left out, so that both ends come to the same opinion of the relay.
        if peer.owed_for(now) >= way_round + self.timing.overdue_after(self.timing.evict_after) {
            peer.search.offer.take_if(|(_, offer)| offer.server == relay);
            debug!(%server, %relay, "a relayed connection ended with a ping overdue");
            peer.setbacks.shun(now, relay);
        }
    }

    /// A dial through a relay is about to be given up. If its hello is overdue, the peer may have taken it,
    /// and the answer be stuck in the relay with all that followed. The peer then avoids that relay, and
    /// this end must too, or its next dial would displace the direct connection.
    pub(super) fn note_end_of_detour(&mut self, now: Time, server: &Name) {
        let Some(peer) = self.peers.get_mut(server) else { return };
        let Some(detour) = peer.detour.and_then(|it| self.connections.get(&it)) else { return };
        let (Some(relay), Some(greeted_at)) = (&detour.via, detour.greeted_at) else { return };
        if now - greeted_at >= self.timing.relayed_hello_overdue_after(peer.search.way_round()) {
            debug!(%server, %relay, "a relayed dial ended with its hello overdue");
            peer.left_relay_at = Some(now);
            peer.setbacks.shun(now, relay.clone());
        }
    }

    /// Until when the open connection is neither replaced nor gone around, since that has not helped.
    /// It lasts while a slow frame moves, and there is time for the first sign of one.
    pub(super) fn respite_until(&self, server: &Name) -> Option<Time> {
        let peer = self.peers.get(server).filter(|it| it.current.is_some())?;
        let doublings = peer.setbacks.failures.checked_sub(FAILURES_BEFORE_RESPITE)?;
        let respite = (FIRST_RESPITE * (1 << doublings.min(8))).min(LONGEST_RESPITE);
        let pinged_at = peer.owed_since.filter(|&at| at - peer.opened_at < YOUNG_CONNECTION);
        Some(pinged_at.max(peer.setbacks.moved_at).unwrap_or(peer.opened_at) + respite)
    }
}
