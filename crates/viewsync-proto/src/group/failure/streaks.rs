//! Findings that count against a member only once they have been made for seconds on end.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::group::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::stall::Stall;
use crate::time::Time;
use crate::timing::Timing;
use crate::view::View;

#[derive(Default)]
struct Streak {
    /// When the finding was last made, and for how long this server has been stalled since.
    last: Time,
    stalled: Duration,
    /// For how long it has been made, and how much of that was without overload.
    length: Duration,
    counted: Duration,
    /// Whether it is from the view before, and the finding has yet to be made in this one.
    is_inherited: bool,
    spans_views: bool,
}

#[derive(Default)]
pub(super) struct Streaks(BTreeMap<Rank, Streak>);

impl Streaks {
    /// While the group `is_overloaded`, a streak goes on but does not grow.
    ///
    /// A streak outlasts a short gap, since a throttled server may have no fresh opinions when it
    /// wakes. It outlasts a stall too, but a long one adds no more than a short gap would, since
    /// everyone may have shared it.
    pub fn observe(&mut self, cx: &Context, found: Ranks, is_overloaded: bool) {
        let short_gap = cx.timing().opinion_lasts();
        self.0.retain(|_, it| cx.now - it.last < short_gap + it.stalled);
        for rank in found.iter() {
            let streak = self.0.entry(rank).or_insert(Streak { last: cx.now, ..Streak::default() });
            let gap = (cx.now - streak.last).min(short_gap);
            (streak.last, streak.stalled, streak.is_inherited) = (cx.now, Duration::ZERO, false);
            streak.length += gap;
            streak.counted += if is_overloaded { Duration::ZERO } else { gap };
        }
    }

    /// These members have said that the finding no longer holds.
    pub fn end(&mut self, cleared: Ranks) {
        self.0.retain(|&rank, _| !cleared.contains(rank));
    }

    /// The streaks of those who are in the `next` view, under their ranks there. They count again
    /// once the finding is made in that, which has to wait for a majority to install it.
    pub fn bequeath(self, view: &View, next: &View, timing: Timing) -> Streaks {
        let inherit = |(rank, streak): (Rank, Streak)| {
            let stalled = streak.stalled + timing.long_wait();
            Some((
                next.rank_of(&view.members[rank])?,
                Streak { stalled, is_inherited: true, spans_views: true, ..streak },
            ))
        };
        Streaks(self.0.into_iter().filter_map(inherit).collect())
    }

    /// Whether any streak began in an earlier view.
    pub fn spans_views(&self) -> bool {
        self.0.values().any(|it| it.spans_views)
    }

    pub fn handle_stall(&mut self, stall: Stall) {
        self.0.values_mut().for_each(|it| it.stalled += stall.length);
    }

    /// Those whose streak is long enough.
    pub fn complete(&self, cx: &Context) -> Ranks {
        self.current(cx, |streak| streak.counted >= cx.timing().streak_borne())
    }

    /// Those whose streak has gone on for `span`, overload or not.
    pub fn lasting(&self, cx: &Context, span: Duration) -> Ranks {
        self.current(cx, |streak| streak.length >= span)
    }

    fn current(&self, cx: &Context, holds: impl Fn(&Streak) -> bool) -> Ranks {
        let counts = |it: &Streak| cx.now - it.last < cx.timing().opinion_lasts() && holds(it);
        let current = self.0.iter().filter(|(_, streak)| !streak.is_inherited && counts(streak));
        current.map(|(&rank, _)| rank).collect()
    }
}
