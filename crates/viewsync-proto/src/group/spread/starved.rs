//! The members that are starved of CPU, by their own word, while most of the view is not.
//!
//! Every other repair costs such a member more work. A new way to it leaves a gap, which is filled with chunks that
//! were only waiting in a socket. As a relay it would hold up its branch, and then forward what that no longer
//! needs. So a root writes to it directly, and keeps to that way.

use tracing::debug;

use crate::group::context::Context;
use crate::ranks::Ranks;
use crate::slowness::STARVED_LATENESS;
use crate::time::Time;
use crate::view::View;

#[derive(Default)]
pub(super) struct Starved {
    pub members: Ranks,
    review_at: Time,
}

impl Starved {
    /// A member must stand out from the median, and counts until it is back at half of that limit.
    pub fn review(&mut self, cx: &Context, view: &View) -> Ranks {
        if cx.now >= self.review_at {
            self.review_at = cx.now + cx.tick() / 2;
            let lateness = view.members.iter().map(|it| cx.health(&it.server).lateness());
            let mut ranked = Vec::from_iter(lateness.zip(0..));
            ranked.sort_unstable();
            let limit = STARVED_LATENESS + 2 * ranked[ranked.len() / 2].0;
            let limit_for = |rank| if self.members.contains(rank) { limit / 2 } else { limit };
            // A root cannot write to everyone itself.
            let worst = ranked.iter().rev().take(ranked.len() / 3);
            let found: Ranks = worst.filter(|it| it.0 >= limit_for(it.1)).map(|it| it.1).collect();
            if !(found - std::mem::replace(&mut self.members, found)).is_empty() {
                debug!(group = %cx.group(), "found members starved");
            }
        }
        self.members
    }
}
