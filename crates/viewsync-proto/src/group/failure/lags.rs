//! What a member knows of how applications keep up: its own, and who has been left behind for how long.
//!
//! Applications outlive views, so this does too. If each view began afresh, quick views would keep a hung
//! member in for ever, and a majority that has just been stalled would pass for one that keeps up.

use tracing::info;

use super::lag::LagMeter;
use super::streaks::Streaks;
use crate::group::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::view::View;
use crate::wire::{HealthReport, Lag};

/// The fresh health report of each member that has one.
type Reports = [Option<HealthReport>];

#[derive(Default)]
pub(crate) struct Lags {
    pub own: LagMeter,
    outpaced: Streaks,
    hung: Streaks,
}

impl Lags {
    pub(super) fn bequeath(mut self, cx: &Context, view: &View, next: &View) -> Lags {
        let timing = cx.timing();
        self.own.handle_view(cx.now, timing);
        let [outpaced, hung] = [self.outpaced, self.hung].map(|it| it.bequeath(view, next, timing));
        Lags { own: self.own, outpaced, hung }
    }

    /// Those who for seconds have lagged, or stood still, while a majority has not.
    ///
    /// A majority that is busy or throttled never counts as keeping up. But if it does catch up, and a laggard never
    /// does, then that is neither overload nor the end of a stall that all have shared. And flow control lets a
    /// majority that lags catch up, but not one that hardly runs.
    pub(super) fn review(&mut self, cx: &Context, view: &View, reports: &Reports) -> Ranks {
        let split_at = |least: Lag| [who(reports, |it| it >= least), who(reports, |it| it < least)];
        let [laggards, others] = split_at(Lag::Lagging);
        // Of servers that are starved alike, the one with the most timers is only the first to say so.
        let is_shared =
            laggards.iter().any(|it| cx.health(&view.members[it].server).shares_stalls());
        // A new view pardons those who are a little behind, so after one they prove nothing.
        let is_close = who(reports, |it| it < Lag::Behind).len() < view.majority();
        self.outpaced.review(cx, view, [laggards, others], is_shared, is_close)
            | self.hung.review(cx, view, split_at(Lag::Hung), false, false)
    }

    /// Tells an operator why these are to go. Each has logged what it found of itself.
    pub(super) fn explain(&self, cx: &Context, view: &View, reports: &Reports, laggards: Ranks) {
        for rank in laggards.iter() {
            info!(
                group = %cx.group(),
                server = %view.members[rank].server,
                says = ?reports[rank].map(|it| it.lag),
                outpaced_for_ms = self.outpaced.counted(rank).max(self.hung.counted(rank)).as_millis(),
                keeping_up = who(reports, |it| it == Lag::KeepingUp).len(),
                of = reports.len(),
                "found a member lagging"
            );
        }
    }
}

fn who(reports: &Reports, holds: impl Fn(Lag) -> bool) -> Ranks {
    let says_so = |&rank: &Rank| reports[rank].is_some_and(|it| holds(it.lag));
    (0..reports.len()).filter(says_so).collect()
}
