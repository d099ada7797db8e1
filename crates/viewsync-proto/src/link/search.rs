//! What a server remembers while it looks for a [relay](super::relay) to one peer.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::action::Relay;
use crate::name::Name;
use crate::time::Uptime;
use crate::timing::{REDIAL_UNANSWERED, Timing};

/// The search for a way to one peer. It lasts until a ping is answered promptly.
#[derive(Default)]
pub(super) struct Search {
    /// Relays remember a seek, so it is repeated only once a ping has waited this long,
    pub longer_wait: Duration,
    /// or at this time.
    pub again_at: Uptime,
    /// How many seeks there have been, and when the last was.
    pub rounds: u32,
    pub sought_at: Uptime,
    /// The offer to take, and when. A peer that wakes answers everyone at once, and its own pong
    /// may come just after the first offer.
    pub offer: Option<(Uptime, Relay)>,
    /// When the latest seek was sent that has brought an offer, and how long the first took to come.
    pub way_round: Option<(Uptime, Duration)>,
}

impl Search {
    pub fn repeat_by(&mut self, time: Uptime) {
        self.again_at = self.again_at.min(time);
    }

    /// A pong has come, though late. The next ping may wait as long without a new seek, or a slow
    /// network would be full of them. But not for seconds: the last one may only have met a cut.
    pub fn handle_late_pong(&mut self) {
        let has_asked_all = self.rounds > 1;
        self.longer_wait = self.longer_wait.min(REDIAL_UNANSWERED * has_asked_all.into());
        self.repeat_by(self.sought_at + REDIAL_UNANSWERED);
    }

    /// How long the latest offer took to come.
    pub fn way_round(&self) -> Duration {
        self.way_round.map_or(Duration::ZERO, |(_, took)| took)
    }

    /// Whether a way round is known that would beat a pong with this round trip, had it been
    /// sought in good time.
    pub fn has_shortcut(&self, round_trip: Duration, timing: Timing) -> bool {
        self.way_round.is_some_and(|(_, way_round)| round_trip > timing.tick + 4 * way_round)
    }
}

/// The search for another relay than the one that serves, for a group that cannot count on that.
#[derive(Default)]
pub(super) struct Replacement {
    /// Those who have been asked, and whose offer would be taken.
    pub relays: BTreeSet<Name>,
    pub asked_at: Option<Uptime>,
    /// When a group last said that it needs another path.
    pub needed_at: Option<Uptime>,
}

impl Replacement {
    pub fn is_needed(&self, now: Uptime) -> bool {
        self.needed_at.is_some_and(|at| now - at < REDIAL_UNANSWERED)
    }

    /// A relay remembers a seek until the peer answers it, which may be long after the need has passed.
    pub fn takes(&self, now: Uptime, relay: &Name) -> bool {
        self.asked_at.is_some_and(|at| now - at < REDIAL_UNANSWERED) && self.relays.contains(relay)
    }
}
