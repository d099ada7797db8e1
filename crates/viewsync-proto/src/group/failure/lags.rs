//! What a member knows of how applications keep up: its own, and who has been left behind for how long.
//!
//! Applications outlive views, so this does too. If each view began afresh, quick views would keep a hung
//! member in for ever, and a majority that has just been stalled would pass for one that keeps up.

use super::lag::LagMeter;
use super::streaks::Streaks;
use crate::group::context::Context;
use crate::view::View;

#[derive(Default)]
pub(crate) struct Lags {
    pub own: LagMeter,
    pub(super) outpaced: Streaks,
    pub(super) hung: Streaks,
}

impl Lags {
    pub(super) fn bequeath(mut self, cx: &Context, view: &View, next: &View) -> Lags {
        let timing = cx.timing();
        self.own.handle_view(cx.now, timing);
        let [outpaced, hung] = [self.outpaced, self.hung].map(|it| it.bequeath(view, next, timing));
        Lags { own: self.own, outpaced, hung }
    }
}
