//! Findings that count against a member only once they have been made for seconds on end.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::group::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::time::{Time, Uptime};
use crate::timing::Timing;
use crate::view::View;

#[derive(Default)]
struct Streak {
    /// When the finding was last made, and by when it must be made again.
    last: Time,
    lapses_at: Uptime,
    /// For how long it has been made without overload.
    counted: Duration,
    /// Whether it is from the view before, and the finding has yet to be made in this one.
    is_inherited: bool,
    spans_views: bool,
}

#[derive(Default)]
pub(super) struct Streaks(BTreeMap<Rank, Streak>);

impl Streaks {
    /// The finding holds for those `found`, and not for those `cleared`. Returns those whose streak is long enough.
    ///
    /// It counts against nobody if it holds for most, or `is_shared` by the rest. If the rest `is_close` to it, a streak
    /// from an earlier view does not grow.
    pub fn review(
        &mut self,
        cx: &Context,
        view: &View,
        [found, cleared]: [Ranks; 2],
        is_shared: bool,
        is_close: bool,
    ) -> Ranks {
        let is_overloaded = is_shared || view.members.len() - found.len() < view.majority();
        self.0.retain(|&rank, _| !cleared.contains(rank));
        // Otherwise too few have been heard to tell, as when this server has just woken.
        if is_overloaded || cleared.len() >= view.majority() {
            let is_close = is_close && self.0.values().any(|it| it.spans_views);
            self.observe(cx, found, is_overloaded || is_close);
        }
        if is_overloaded { Ranks::NONE } else { self.complete(cx) }
    }

    /// While the group `is_overloaded`, a streak goes on but does not grow.
    ///
    /// A streak outlasts a short gap, since a throttled server may have no fresh health reports when it
    /// wakes. It outlasts a stall too, but a long one adds no more than a short gap would, since
    /// everyone may have shared it.
    fn observe(&mut self, cx: &Context, found: Ranks, is_overloaded: bool) {
        let short_gap = cx.timing().health_report_lasts(Duration::ZERO);
        self.0.retain(|_, it| cx.uptime() < it.lapses_at);
        for rank in found.iter() {
            let streak = self.0.entry(rank).or_insert(Streak { last: cx.now, ..Streak::default() });
            let gap = (cx.now - streak.last).min(short_gap);
            (streak.last, streak.is_inherited) = (cx.now, false);
            streak.lapses_at = cx.uptime() + cx.timing().health_report_lasts(cx.lateness());
            streak.counted += if is_overloaded { Duration::ZERO } else { gap };
        }
    }

    /// The streaks of those who are in the `next` view, under their ranks there. They count again
    /// once the finding is made in that, which has to wait for a majority to install it.
    pub fn bequeath(self, view: &View, next: &View, timing: Timing) -> Streaks {
        let inherit = |(rank, streak): (Rank, Streak)| {
            let lapses_at = streak.lapses_at + timing.long_wait();
            Some((
                next.rank_of(&view.members[rank])?,
                Streak { lapses_at, is_inherited: true, spans_views: true, ..streak },
            ))
        };
        Streaks(self.0.into_iter().filter_map(inherit).collect())
    }

    pub fn counted(&self, rank: Rank) -> Duration {
        self.0.get(&rank).map_or(Duration::ZERO, |it| it.counted)
    }

    fn complete(&self, cx: &Context) -> Ranks {
        let is_complete = |it: &Streak| {
            !it.is_inherited
                && cx.now - it.last < cx.timing().health_report_lasts(Duration::ZERO)
                && it.counted >= cx.timing().streak_borne()
        };
        self.0.iter().filter(|(_, streak)| is_complete(streak)).map(|(&rank, _)| rank).collect()
    }
}
