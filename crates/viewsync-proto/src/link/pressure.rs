//! Whether this server is under pressure, which peers stand out as slow, and what repairs may cost meanwhile.
//!
//! A way that is slow is kept, and only one that is silent is replaced. Under pressure a repair may move load, and
//! may add only what the budget allows.

use std::time::Duration;

use tracing::info;

use super::Links;
use super::peer::Peer;
use crate::action::ConnectionId;
use crate::slowness::{Pressure, beyond_the_usual};
use crate::time::Uptime;
use crate::timing::BORNE_LATENESS;

/// How often the peers are compared. It causes no wake-up.
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
/// A path in use is tested twice in this time.
const PONG_LASTS: Duration = Duration::from_secs(2);

/// The outcome of the latest comparison, beyond what each peer's record holds.
#[derive(Default)]
pub(super) struct Comparison {
    again_at: Uptime,
    pub am_slow: bool,
    /// The delay that a quarter of the peers' latest pongs share.
    queue: Duration,
    /// As last logged.
    is_chronic: bool,
}

impl Links {
    /// What every timeout follows. Peers are told only the part that is remembered.
    pub fn lateness(&self, now: Uptime) -> Duration {
        self.slowness.lateness(now).max(self.comparison.queue)
    }

    pub fn pressure(&self, now: Uptime) -> Pressure {
        if self.lateness(now) <= BORNE_LATENESS {
            Pressure::Calm
        } else if self.slowness.has_late_timers(now) {
            Pressure::Own
        } else {
            Pressure::Common
        }
    }

    /// Whether pressure keeps coming back. This server then forgets it slowly, pings rarely, and leaves TCP alone.
    pub fn is_chronic(&self, now: Uptime) -> bool {
        self.slowness.is_chronic(now)
    }

    pub fn is_chronic_on(&self, id: ConnectionId) -> bool {
        self.peer_on(id)
            .and_then(|it| self.peers.get(it))
            .is_some_and(|it| it.lateness.is_chronic())
    }

    /// Whether so many bytes may be sent that a calm group would not send. If so, they are counted as spent.
    pub fn may_repair(&mut self, now: Uptime, bytes: usize) -> bool {
        self.pressure(now) == Pressure::Calm || self.budget.spend(now, bytes)
    }

    /// A queue may hold up only some paths, so that quick pongs come between the late ones. It is not
    /// remembered: it ends with the first quick pongs.
    fn common_queue(&self, now: Uptime) -> Duration {
        let tested =
            self.peers.values().filter(|it| !it.is_guest && now - it.pinged_at < PONG_LASTS);
        let mut delays = Vec::from_iter(tested.filter_map(Peer::queued_for));
        let Some(index) = delays.len().checked_sub(delays.len().div_ceil(4).max(2)) else {
            return Duration::ZERO;
        };
        beyond_the_usual(*delays.select_nth_unstable(index).1)
    }

    /// A server must stand out from the median, and counts as slow until it is back at half of that limit.
    pub(super) fn compare_peers(&mut self, now: Uptime) {
        if now < self.comparison.again_at {
            return;
        }
        self.comparison.again_at = now + REVIEW_INTERVAL;
        self.comparison.queue = self.common_queue(now);
        self.slowness.count(now, self.comparison.queue);
        match (
            std::mem::replace(&mut self.comparison.is_chronic, self.slowness.is_chronic(now)),
            self.is_chronic(now),
        ) {
            (false, true) => info!(
                "this server is late again and again, so it will be more patient and ping less"
            ),
            (true, false) => info!("this server is no longer late"),
            _ => {}
        }
        let own = self.slowness.lateness(now);
        let members = self.peers.values().filter(|it| !it.is_guest);
        let mut all = Vec::from_iter(members.map(|it| it.lateness.at(now)).chain([own]));
        let middle = all.len() / 2;
        let limit = BORNE_LATENESS + 2 * *all.select_nth_unstable(middle).1;
        let judge = |is_slow: &mut bool, late| {
            *is_slow = late >= if *is_slow { limit / 2 } else { limit };
        };
        judge(&mut self.comparison.am_slow, own);
        for peer in self.peers.values_mut() {
            let late = peer.lateness.at(now);
            judge(&mut peer.lateness.is_slow, late);
        }
    }
}
