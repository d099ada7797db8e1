//! The short poll, for a group in which nothing is happening but its messages.
//!
//! A server that has just woken runs all code cold, so even steps that find nothing to do are dear. See
//! journal/2027-01-08-cheaper-waves.md.

use super::{Context, Group, Role};
use crate::time::Time;
use crate::timing::Timing;

/// A full poll has found no work but the streams', and nothing has come since but data, sends and acknowledgements.
#[derive(Clone, Copy)]
pub(super) struct Steady {
    pub timing: Timing,
    until: Time,
}

impl Group {
    /// Makes the next poll a full one.
    pub fn unsettle(&mut self) {
        self.steady = None;
    }

    /// Call at the end of a full poll.
    pub(super) fn review_steadiness(&mut self, cx: &Context) {
        let is_steady = self.membership().is_some_and(|it| it.is_steady())
            && self.departure.asked_at().is_none()
            && self.donor.is_idle(cx.now)
            && self.long_fetches.is_empty()
            && self.tails.bytes() == 0
            && self.history.closed().is_none_or(|it| !it.is_serving());
        self.steady =
            is_steady.then(|| Steady { timing: self.timing(), until: cx.now + cx.tick() });
    }

    /// Returns whether that was enough.
    pub(super) fn poll_briefly(&mut self, cx: &mut Context) -> bool {
        let is_steady = self.steady.is_some_and(|it| cx.now < it.until);
        let (true, Role::Member(member)) = (is_steady, &mut self.role) else { return false };
        while let Some(done) = self.app.inbox.next_done() {
            member.handle_done(done);
        }
        member.poll_streams(cx, &mut self.app, &mut self.donor)
            && !self.step_budget(cx)
            && !(self.logging.is_on() && self.step_log(cx))
    }
}
