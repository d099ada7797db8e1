//! Letting a long frame finish on a thin path.
//!
//! A ping waits behind the frame, and a new connection begins the frame again. So once replacing the
//! connection has not helped, it is left alone for as long as the frame moves.

use crate::time::Uptime;
use crate::timing::{FIRST_RESPITE, LONGEST_RESPITE, YOUNG_CONNECTION};

/// The first connection to fail may have been on the one bad path, so it takes a second to show that all are thin.
const FAILURES_BEFORE_RESPITE: u32 = 2;

#[derive(Default)]
pub(super) struct Respite {
    /// How many connections have ended with a ping overdue or a slow frame on its way, since one last worked.
    failures: u32,
    /// When a slow frame last moved on it, in either direction.
    pub moved_at: Option<Uptime>,
}

impl Respite {
    /// A young connection's pongs may be ahead of the frames that begin again. A later one shows that they got across.
    /// Another path may then be tried, or a thin one would be kept for as long as it is busy.
    pub fn handle_pong(&mut self, now: Uptime, opened_at: Uptime) {
        if now - opened_at >= YOUNG_CONNECTION {
            self.failures = 0;
        }
    }

    pub fn handle_end_of_connection(&mut self, now: Uptime, was_overdue: bool) {
        self.failures = self.failures.saturating_add((was_overdue || self.is_moving(now)).into());
        self.moved_at = None;
    }

    /// Until when the open connection is neither replaced nor gone around. There is time for the first sign of a frame.
    pub fn until(&self, opened_at: Uptime, owed_since: Option<Uptime>) -> Option<Uptime> {
        let with_this_one = self.failures.saturating_add(self.moved_at.is_some().into());
        let doublings = with_this_one.checked_sub(FAILURES_BEFORE_RESPITE)?;
        let respite = (FIRST_RESPITE * (1 << doublings.min(8))).min(LONGEST_RESPITE);
        let pinged_at = owed_since.filter(|&at| at - opened_at < YOUNG_CONNECTION);
        Some(pinged_at.max(self.moved_at).unwrap_or(opened_at) + respite)
    }

    pub fn is_moving(&self, now: Uptime) -> bool {
        self.moved_at.is_some_and(|at| now - at < LONGEST_RESPITE)
    }
}
