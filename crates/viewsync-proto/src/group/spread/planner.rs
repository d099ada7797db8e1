//! The root's choice of layout. Changing it takes no view change and loses nothing, only a round trip.
//!
//! - **Around a stalled edge.** One connection that is waiting out a retransmission holds up the whole
//!   tree. So when waves stop coming back, the members are dealt new places.
//! - **Wide or narrow.** When traffic is light, hops are what takes the time, and a wide tree has few.
//!   When it is heavy for the machines, copying it to each child is, and a narrow tree shares that out.

use std::time::Duration;

use tracing::debug;

use crate::group::context::Context;
use crate::time::Time;
use crate::wire::Layout;

const WIDE: u8 = 6;
const MIDDLING: u8 = 4;
const NARROW: u8 = 3;
/// In bytes a second: more than even a fast root can copy to six children.
const FLOOD: f64 = 96e6;
/// A slow root, which shows in a slow round, has trouble with far less.
const HEAVY: f64 = 6e6;
const SLOW_ROUND: Duration = Duration::from_millis(3);
const WEIGHING_PERIOD: Duration = Duration::from_secs(1);
/// Above a busy host's hiccups, and well below TCP's shortest retransmission timeout.
const SHORTEST_STALL: Duration = Duration::from_millis(25);
/// In beats: how long a view's first wave is given. All the quick tries must fit well inside the
/// five seconds in which a group recovers.
const FIRST_WAVE_BEATS: u32 = 3;
/// How many layouts are tried in quick succession, and how many beats each later one is given.
const QUICK_TRIES: u32 = 3;
const LAST_RESORT_BEATS: u32 = 50;

pub(super) const FIRST_LAYOUT: Layout = Layout { number: 0, fan_out: WIDE };

/// The latest wave that the root has started, and the latest that everyone has answered.
#[derive(Debug, Clone, Copy)]
pub(super) struct Waves {
    pub started: u64,
    pub answered: u64,
}

#[derive(Default)]
pub(super) struct Planner {
    /// The wave that is being timed, and when it started.
    timed: Option<(u64, Time)>,
    /// How long a wave usually takes to come back.
    round: Option<Duration>,
    /// How many layouts have been tried since a wave last came back.
    tries: u32,
    weighing_since: Option<Time>,
    bytes: usize,
}

impl Planner {
    pub fn count_bytes(&mut self, bytes: usize) {
        self.bytes = self.bytes.saturating_add(bytes);
    }

    pub fn round_trip(&self) -> Duration {
        self.round.unwrap_or_default()
    }

    /// Whether waves have stalled in spite of new layouts, so that some member must be at fault.
    pub fn is_baffled(&self) -> bool {
        self.tries > 1
    }

    /// Returns the layout to change to, if any.
    pub fn poll(&mut self, cx: &mut Context, layout: Layout, waves: Waves) -> Option<Layout> {
        let fan_out = self.weigh(cx.now, layout.fan_out);
        if self.has_stalled(cx, waves) {
            debug!(group = %cx.charter.name, "laid the tree out anew, since waves had stalled");
        } else if fan_out != layout.fan_out {
            debug!(group = %cx.charter.name, fan_out, "changed the width of the tree");
        } else {
            return None;
        }
        self.timed = None;
        Some(Layout { number: layout.number + 1, fan_out })
    }

    fn has_stalled(&mut self, cx: &mut Context, waves: Waves) -> bool {
        if let Some((_, since)) = self.timed.take_if(|(wave, _)| *wave <= waves.answered) {
            let took = cx.now - since;
            self.round = Some(self.round.map_or(took, |round| (7 * round + took) / 8));
            self.tries = 0;
        }
        let stalled = self.stalls_at(cx).is_some_and(|time| time <= cx.now);
        self.tries = self.tries.saturating_add(stalled.into());
        stalled
    }

    /// Call when a wave may have started.
    pub fn time(&mut self, cx: &mut Context, waves: Waves) {
        if waves.answered < waves.started {
            self.timed.get_or_insert((waves.started, cx.now));
        }
        if let Some(time) = self.stalls_at(cx) {
            cx.is_due(time);
        }
    }

    fn stalls_at(&self, cx: &Context) -> Option<Time> {
        let usual = self
            .round
            .map_or(FIRST_WAVE_BEATS * cx.beat(), |round| (3 * round).max(SHORTEST_STALL));
        // A new layout has its handshakes to do first, and may not be the cure at all.
        // After a few, it is a member that is slow, and each would only undo that member's progress.
        let wait = if self.tries < QUICK_TRIES {
            usual * (1 << self.tries)
        } else {
            LAST_RESORT_BEATS * cx.beat()
        };
        self.timed.map(|(_, since)| since + wait.max(usual))
    }

    fn weigh(&mut self, now: Time, fan_out: u8) -> u8 {
        let period = now - *self.weighing_since.get_or_insert(now);
        if period < WEIGHING_PERIOD {
            return fan_out;
        }
        self.weighing_since = Some(now);
        let rate = std::mem::take(&mut self.bytes) as f64 / period.as_secs_f64();
        width_for(rate, self.round_trip(), fan_out)
    }
}

/// A width is kept until its reason has halved, so that the tree does not flap.
fn width_for(rate: f64, round: Duration, present: u8) -> u8 {
    let slack = |width| if present <= width { 2.0 } else { 1.0 };
    if rate * slack(NARROW) >= FLOOD {
        NARROW
    } else if rate * slack(MIDDLING) >= HEAVY && round.mul_f64(slack(MIDDLING)) >= SLOW_ROUND {
        MIDDLING
    } else {
        WIDE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tree_that_a_hiccup_has_narrowed_widens_again() {
        let (peak, ms) = (16e6, Duration::from_millis);
        assert_eq!(width_for(peak, ms(2), WIDE), WIDE);
        assert_eq!(width_for(peak, ms(9), WIDE), MIDDLING);
        assert_eq!(width_for(peak, ms(2), MIDDLING), MIDDLING);
        assert_eq!(width_for(peak, ms(1), MIDDLING), WIDE);
        assert_eq!(width_for(peak / 10.0, ms(9), MIDDLING), WIDE);
        assert_eq!(width_for(peak * 10.0, ms(1), WIDE), NARROW);
    }
}
