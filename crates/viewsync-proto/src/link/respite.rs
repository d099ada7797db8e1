//! Letting a long frame finish on a thin path.
//!
//! A ping waits behind the frame, and a new connection begins the frame again. So once replacing the
//! connection has twice not helped, the next is left alone for as long as the frame moves.

use crate::time::Uptime;
use crate::timing::{FIRST_RESPITE, LONGEST_RESPITE, YOUNG_CONNECTION};

/// The first connection to fail may have been on the one bad path, so the second is as readily replaced.
const FAILURES_BEFORE_RESPITE: u32 = 2;

#[derive(Default)]
pub(super) struct Respite {
    /// How many connections have ended with a ping overdue or a slow frame on its way, since one last worked.
    failures: u32,
    /// Whether the open connection has had a pong.
    has_answered: bool,
    /// When a slow frame last moved on it, in either direction.
    pub moved_at: Option<Uptime>,
}

impl Respite {
    /// The first pong may be ahead of the frames that began again. A later one shows that they got across.
    /// Another path may then be tried, or a thin one would be kept for as long as it is busy.
    pub fn handle_pong(&mut self, now: Uptime) {
        if std::mem::replace(&mut self.has_answered, true) {
            self.failures = self.failures.min(self.is_moving(now).into());
        }
    }

    pub fn handle_end_of_connection(&mut self, now: Uptime, was_overdue: bool) {
        self.failures = self.failures.saturating_add((was_overdue || self.is_moving(now)).into());
        (self.has_answered, self.moved_at) = Default::default();
    }

    /// Until when the open connection is neither replaced nor gone around. There is time for the first sign of a frame.
    pub fn until(&self, opened_at: Uptime, owed_since: Option<Uptime>) -> Option<Uptime> {
        let doublings = self.failures.checked_sub(FAILURES_BEFORE_RESPITE)?;
        let respite = (FIRST_RESPITE * (1 << doublings.min(8))).min(LONGEST_RESPITE);
        let pinged_at = owed_since.filter(|&at| at - opened_at < YOUNG_CONNECTION);
        Some(pinged_at.max(self.moved_at).unwrap_or(opened_at) + respite)
    }

    pub fn is_moving(&self, now: Uptime) -> bool {
        self.moved_at.is_some_and(|at| now - at < LONGEST_RESPITE)
    }
}
