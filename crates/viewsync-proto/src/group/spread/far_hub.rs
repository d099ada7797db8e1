//! Whether the member above this one is far slower to reach than its other neighbours.
//!
//! Chunks by such a hub never stall, and yet each commit crosses the slow path four times. This goes by
//! the links' pings, which cross it on either route, so a view need not try the hubs to find out.

use std::time::Duration;

use tracing::debug;

use super::grid::Grid;
use crate::group::context::Context;
use crate::ranks::Rank;
use crate::time::Time;
use crate::timing::{SHORTEST_STALL, UNTESTED_IN_USE};
use crate::view::View;

#[derive(Default)]
pub(super) struct FarHub {
    /// Since when its round trip has stood out.
    since: Option<Time>,
    is_confirmed: bool,
    review_at: Time,
}

impl FarHub {
    /// It sets no timer, since every group is polled once a beat.
    pub fn poll(&mut self, cx: &mut Context, view: &View, grid: Grid, me: Rank) -> bool {
        if cx.now < self.review_at {
            return self.is_confirmed;
        }
        self.review_at = cx.now.next_multiple_of(cx.beat());
        if !stands_out(cx, view, grid, me) {
            (self.since, self.is_confirmed) = (None, false);
            return false;
        }
        // The hub may only have paused, or be near again. Or all may be slow, and the others' pongs are old.
        grid.neighbours_of(me).iter().for_each(|it| _ = cx.watch(&view.members[it].server));
        if cx.now - *self.since.get_or_insert(cx.now) >= cx.timing().far_hub_tested_for() {
            self.review_at = cx.now + UNTESTED_IN_USE;
            if !std::mem::replace(&mut self.is_confirmed, true) {
                debug!(group = %cx.group(), "called for the rows, since its hub is far away");
            }
        }
        self.is_confirmed
    }
}

fn stands_out(cx: &Context, view: &View, grid: Grid, me: Rank) -> bool {
    let round_trip = |rank: Rank| cx.round_trip(&view.members[rank].server);
    let Some(to_hub) = grid.parent_of(me).map(round_trip).filter(|&it| it > SHORTEST_STALL) else {
        return false;
    };
    let neighbours = grid.neighbours_of(me);
    // A round trip of zero has yet to be measured.
    let is_far_quicker = |&it: &Duration| !it.is_zero() && to_hub > SHORTEST_STALL + 4 * it;
    2 * neighbours.iter().map(round_trip).filter(is_far_quicker).count() >= neighbours.len()
}
