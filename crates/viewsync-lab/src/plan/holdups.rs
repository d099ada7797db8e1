//! In the warm-up, a few members of each group take their time over one message.
//!
//! Ordinarily an application finishes with a message within microseconds, so a library that did
//! not wait for it would look no different. A hold-up gives every run a moment at which it would.

use serde::{Deserialize, Serialize};

use super::layout::Layout;
use crate::clock::{MILLISECOND, Micros, Window};

/// When the first members of a roster take their turns, in hundredths of the warm-up. They must
/// not overlap, and the group should have forgotten them by the time that measuring begins.
const TURNS: [Micros; 3] = [10, 25, 40];
/// Several times what a send takes to become stable at full load.
const LENGTH: Micros = 25 * MILLISECOND;
/// The same, and more than the judge allows for the difference between two machines' clocks.
const LENGTH_ACROSS_MACHINES: Micros = 200 * MILLISECOND;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Holdup {
    turn: Micros,
    pub length: Micros,
}

impl Holdup {
    pub fn of(layout: &Layout, group: usize, server: usize) -> Option<Holdup> {
        let place = layout.groups[group].roster.iter().position(|&listed| listed == server)?;
        let length = if layout.machines == 1 { LENGTH } else { LENGTH_ACROSS_MACHINES };
        // It is no fault, so it must stay well short of what gets a member evicted.
        // A lagging application is borne for two and a half times `evict_after_ms` at the default.
        let evict_after = layout.scenario.settings.evict_after_ms as Micros * MILLISECOND;
        let harmless = (evict_after * 2 / 5).max(evict_after.min(LENGTH_ACROSS_MACHINES));
        Some(Holdup { turn: *TURNS.get(place)?, length: length.min(harmless) })
    }

    /// Whether a message that comes now is the one to hold up. None is, if the hold-up would reach
    /// into the last third of the warm-up.
    pub fn is_due(&self, window: Window, now: Micros) -> bool {
        let (elapsed, warmup) = (now - window.warmup, window.start - window.warmup);
        elapsed >= warmup * self.turn / 100 && elapsed + self.length < warmup * 2 / 3
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;

    #[test]
    fn no_holdup_comes_near_the_measured_time() {
        let holdup = Holdup { turn: 10, length: LENGTH };
        let window = Window { warmup: SECOND, start: 4 * SECOND, end: 9 * SECOND };
        let is_due = |ms| holdup.is_due(window, ms * MILLISECOND);
        assert_eq!([1299, 1300, 2974, 2975, 5000].map(is_due), [false, true, true, false, false]);
        assert!(!holdup.is_due(Window { start: SECOND, ..window }, SECOND));
    }
}
