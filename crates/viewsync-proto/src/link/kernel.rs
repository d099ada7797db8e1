//! Whether the peer's kernel still acknowledges, which tells a dead machine from a slow process.
//!
//! A process that is paused or starved has a kernel that acknowledges every packet. A machine without power has
//! none. Nor has one that is frozen or cut off for a moment, and only its return tells it apart. So after any such
//! return, this server takes no machine for dead for a long time.

use std::collections::BTreeSet;
use std::time::Duration;

use tracing::debug;

use super::peer::{Machine, Peer};
use super::{Links, Notice, TcpCounts};
use crate::action::{Action, ConnectionId};
use crate::name::Name;
use crate::time::Uptime;

/// A smaller view cannot spare a member whose machine was only frozen.
pub(crate) const SPARES_A_MEMBER_FROM: usize = 10;
/// How long a ping may be unacknowledged, beyond two round trips, before a machine is in doubt. After twice that it is dead.
const DOUBTED_AFTER: Duration = Duration::from_millis(15);
/// How often the kernel is asked while the ping stays so.
const INSPECTED_EVERY: Duration = Duration::from_millis(5);
/// A kernel may hold back an acknowledgement for 40 ms and a tick, though not that of a retransmission.
const MORE_WITHOUT_RETRANSMISSION: Duration = Duration::from_millis(25);
/// So a fleet that freezes often pays for one needless eviction in this time, at most.
const FREEZE_REMEMBERED_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Inspections {
    /// The connections with a ping out, and when the kernel is next asked of each. Never, while its answer is awaited.
    due: Vec<(Uptime, ConnectionId)>,
    trusted_from: Uptime,
}

impl Inspections {
    pub fn next_at(&self) -> Uptime {
        self.due.iter().map(|it| it.0).min().unwrap_or(Uptime::NEVER)
    }

    pub fn are_trusted(&self, now: Uptime) -> bool {
        now >= self.trusted_from
    }

    pub fn end(&mut self, id: ConnectionId) {
        self.due.retain(|it| it.1 != id);
    }

    /// Something has come from this peer. One that has only just started may have been another process then.
    pub fn revive(&mut self, now: Uptime, peer: &mut Peer) {
        if std::mem::take(&mut peer.machine) == Machine::Dead && !peer.is_starting(now) {
            debug!("a machine that seemed dead was only frozen or cut off");
            self.trusted_from = now + FREEZE_REMEMBERED_FOR;
        }
    }
}

impl Links {
    /// This server has just been pinged. A relay's kernel would say nothing of it.
    pub(super) fn begin_inspection(&mut self, now: Uptime, server: &Name) {
        let could_be_spared = |(peers, _): &(BTreeSet<Name>, usize)| {
            peers.len() + 1 >= SPARES_A_MEMBER_FROM && peers.contains(server)
        };
        if self.relaying.groups.iter().any(could_be_spared)
            && let Some(peer @ &Peer { current: Some(id), via: None, .. }) = self.peers.get(server)
            && let Some(connection) = self.connections.get_mut(&id)
        {
            connection.retransmitted_before_ping = connection.tally.retransmitted();
            self.inspections.due.push((now + DOUBTED_AFTER + 2 * peer.steady_round_trip(), id));
        }
    }

    /// A driver offers the kernel's counts before it writes.
    pub(super) fn ask_kernel(&mut self, now: Uptime) {
        for (at, id) in self.inspections.due.iter_mut().filter(|it| it.0 <= now) {
            *at = Uptime::NEVER;
            self.actions.push_back(Action::Transmit(*id));
        }
    }

    pub fn is_inspection_due(&self, id: ConnectionId) -> bool {
        self.inspections.due.contains(&(Uptime::NEVER, id))
    }

    pub(super) fn inspect(&mut self, now: Uptime, id: ConnectionId, counts: Option<TcpCounts>) {
        self.inspections.end(id);
        let Some(connection) = self.connections.get(&id) else { return };
        let Some(peer) = connection.peer.as_ref().and_then(|it| self.peers.get_mut(it)) else {
            return;
        };
        let before = std::mem::take(&mut peer.machine);
        let Some(counts) = counts.filter(|it| it.in_flight > 0) else { return };
        let mut excused = 2 * peer.steady_round_trip();
        // A probe for a lost tail is a retransmission too. On a quiet connection it comes long before the first timeout.
        if !counts.is_retransmitting && counts.retransmitted == connection.retransmitted_before_ping
        {
            excused += MORE_WITHOUT_RETRANSMISSION;
        }
        // One that still acknowledges is only behind a queue, and would be asked about for as long as that lasts.
        if counts.last_acknowledged + 2 * DOUBTED_AFTER < peer.owed_for(now) {
            return;
        }
        let silence = counts.last_acknowledged.min(peer.silent_for(now)).saturating_sub(excused);
        let found = match silence {
            _ if silence >= 2 * DOUBTED_AFTER => Machine::Dead,
            _ if silence >= DOUBTED_AFTER => Machine::Doubted,
            _ => Machine::Alive,
        };
        if found != Machine::Dead {
            self.inspections.due.push((now + INSPECTED_EVERY, id));
        }
        peer.machine = found;
        if found > before && self.inspections.are_trusted(now) {
            self.notices.push_back(Notice::Unacknowledged);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::Config;

    /// When a peer that is pinged and acknowledges nothing is found dead, if the ping is sent again after so long.
    fn dead_after(resent_after: u64) -> Option<u64> {
        let mut links =
            Links::new(&Config::of("a".parse().unwrap()), 1, fastrand::Rng::with_seed(1));
        let peers = BTreeSet::from_iter((0..9).map(|it| format!("s{it}").parse::<Name>().unwrap()));
        let (server, start) = (peers.first().unwrap().clone(), Uptime::default());
        links.set_peers(start, vec![peers]);
        let id = links.handle_accepted(start, Some(server.clone()));
        let peer = links.peers.get_mut(&server).unwrap();
        (peer.current, peer.owed_since) = (Some(id), None);
        let earlier = TcpCounts { sent: 100, retransmitted: 3, ..Default::default() };
        links.sample(start, id, || Some(earlier));
        links.ping(start, &server);
        (0..200).find(|&millis| {
            let last_acknowledged = Duration::from_millis(millis);
            let retransmitted = earlier.retransmitted + u32::from(millis >= resent_after);
            let counts = TcpCounts { retransmitted, in_flight: 1, last_acknowledged, ..earlier };
            links.ask_kernel(start + last_acknowledged);
            links.look_for_loss(start + last_acknowledged, id, || Some(counts));
            links.peers[&server].machine == Machine::Dead
        })
    }

    #[test]
    fn only_an_acknowledgement_of_a_first_copy_is_given_time_to_be_delayed() {
        assert_eq!([18, 38, 200].map(dead_after), [30, 40, 55].map(Some));
    }
}
