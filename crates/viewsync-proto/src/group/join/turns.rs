//! Who may learn from a founder that is still alone in its view.
//!
//! A learner gives up its old state before it has all of the new one. If every survivor did so at
//! once, the founder would be the only copy. So a server that holds a state waits while any other
//! learner is at work. One with no state has nothing to lose, and never waits.

use std::collections::BTreeMap;

use crate::group::context::Context;
use crate::name::Name;
use crate::time::Time;

#[derive(Default)]
struct Turn {
    /// It outlasts a failed attempt, so that a learner which was reset can try again before another is.
    until: Time,
    /// Only the first keeps others waiting, or a server that never finishes would do so for ever.
    attempts_without_state: u32,
}

/// Only servers that the view admits get a turn, so there are no more than two rosters' worth.
#[derive(Default)]
pub(super) struct Turns(BTreeMap<Name, Turn>);

impl Turns {
    /// Returns whether this server may begin to learn.
    pub fn take(&mut self, cx: &Context, server: &Name, holds_state: bool) -> bool {
        if holds_state && self.0.iter().any(|(other, it)| other != server && cx.now < it.until) {
            return false;
        }
        let turn = self.0.entry(server.clone()).or_default();
        turn.attempts_without_state =
            if holds_state { 0 } else { turn.attempts_without_state.saturating_add(1) };
        // Merely to ask again is no progress.
        if !holds_state || cx.now >= turn.until {
            self.extend(cx, server);
        }
        true
    }

    /// This learner is not stuck.
    pub fn extend(&mut self, cx: &Context, server: &Name) {
        if let Some(turn) = self.0.get_mut(server).filter(|it| it.attempts_without_state <= 1) {
            turn.until = cx.now + cx.timing().turn_to_learn();
        }
    }
}
