//! Whether a learner could keep a place. It is held to the same lag, and the same limit, as a member.
//!
//! One whose application has time to spare is believed at once. Any other must show it for a while, since lag
//! takes time to grow.

use crate::group::app::Inbox;
use crate::time::Time;
use crate::timing::Timing;

#[derive(Default)]
pub(super) struct Trial {
    /// When it will have been level, and within the limit, for long enough.
    ends_at: Time,
    /// The same for its disk alone, which has no time to spare while a sync is under way.
    disk_doubted_until: Time,
}

impl Trial {
    /// Returns whether the learner would lag as a member. Unless it `is_level`, its backlog hides some of its lag.
    pub fn review(&mut self, now: Time, timing: Timing, inbox: &Inbox, is_level: bool) -> bool {
        if !is_level || inbox.lag(now) >= timing.lag_limit() {
            self.ends_at = now + timing.trial_lasts();
        }
        if inbox.disk_busy_since.is_some_and(|since| now - since >= timing.lag_limit()) {
            self.disk_doubted_until = self.ends_at;
        }
        let is_busy =
            inbox.busy_since().is_some_and(|since| now - since >= timing.overloaded_lag());
        is_busy && now < self.ends_at || now < self.disk_doubted_until
    }
}
