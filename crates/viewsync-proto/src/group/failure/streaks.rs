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
    /// While the group `is_overloaded`, a streak goes on but does not grow.
    ///
    /// A streak outlasts a short gap, since a throttled server may have no fresh opinions when it
    /// wakes. A longer stall ends it, since everyone may have shared that.
    pub fn observe(&mut self, cx: &Context, found: Ranks, is_overloaded: bool) {
        self.0.retain(|_, (last, _)| cx.now - *last < cx.timing().opinion_lasts());
        for rank in found.iter() {
            let (last, counted) = self.0.entry(rank).or_insert((cx.now, Duration::ZERO));
            let gap = cx.now - std::mem::replace(last, cx.now);
            *counted += if is_overloaded { Duration::ZERO } else { gap };
        }
    }

    /// Those whose streak is long enough.
    pub fn complete(&self, cx: &Context) -> Ranks {
        let is_complete = |&(last, counted): &(Time, Duration)| {
            cx.now - last < cx.timing().opinion_lasts() && counted >= cx.timing().streak_borne()
        };
        self.0.iter().filter(|(_, streak)| is_complete(streak)).map(|(&rank, _)| rank).collect()
    }
}
