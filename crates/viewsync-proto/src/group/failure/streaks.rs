//! Findings that count against a member only once they have been made for seconds on end.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::group::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;

/// For each member, when the finding was last made, and for how long it has counted.
#[derive(Default)]
pub(super) struct Streaks(BTreeMap<Rank, (Time, Duration)>);

impl Streaks {
    /// Returns those of `found` whose streak is long enough. While the group `is_overloaded`, a streak
    /// goes on but does not grow, and counts against nobody.
    ///
    /// A streak outlasts a short gap, since a throttled server forgets all opinions each time that it
    /// wakes. A longer stall ends it, since everyone may have shared that.
    pub fn observe(&mut self, cx: &Context, found: Ranks, is_overloaded: bool) -> Ranks {
        self.0.retain(|_, (last, _)| cx.now - *last < cx.timing().opinion_lasts());
        let has_lasted = |&rank: &Rank| {
            let (last, counted) = self.0.entry(rank).or_insert((cx.now, Duration::ZERO));
            let gap = cx.now - std::mem::replace(last, cx.now);
            *counted += if is_overloaded { Duration::ZERO } else { gap };
            !is_overloaded && *counted >= cx.timing().streak_borne()
        };
        found.iter().filter(has_lasted).collect()
    }
}
