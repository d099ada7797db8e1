//! What must never happen.

use clap::ValueEnum;

use crate::options::Options;
use crate::state::{State, ViewId};

#[derive(Debug, Clone, Copy, PartialEq, Hash, ValueEnum)]
pub enum Violation {
    /// A view can pass a barrier although it has a successor, or a later epoch has begun.
    TwoPrimaries,
    /// Two different successors of one view were decided.
    TwoSuccessors,
    /// A member installed a view whose cut lacks a send that it had delivered.
    StatesDiffer,
    /// A sender gave two chunks one number.
    NumberReused,
    /// A primary lacks a stable send, and has not said so.
    StableLost,
    /// A primary lacks a send that was committed, or that a majority delivered, and has not said so.
    CommittedLost,
    /// A majority that has never restarted cannot flush by itself.
    FlushStalls,
    /// All the servers together come to no primary that has lost nothing.
    NeedsOperator,
}

impl Violation {
    fn counts(self, options: &Options) -> bool {
        !options.only_stable || self == Violation::StableLost
    }
}

impl State {
    pub fn report(&mut self, options: &Options, violation: Violation) {
        if violation.counts(options) {
            self.violation = Some(violation);
        }
    }

    pub fn safety_violation(&self, options: &Options) -> Option<Violation> {
        let mut primaries = self.view_ids().filter(|&id| self.is_primary(id));
        primaries.find_map(|id| self.judge_primary(options, id)).or(self.violation)
    }

    fn judge_primary(&self, options: &Options, id: ViewId) -> Option<Violation> {
        let view = &self[id];
        let follows_send =
            self.send.view != Some(id) && self.rank(Some(id)) >= self.rank(self.send.view);
        let hides_loss = follows_send && !view.has_send && !view.admits_loss;
        let findings = [
            (Violation::TwoPrimaries, view.successor.is_some() || view.epoch < self.epoch),
            (Violation::StableLost, hides_loss && self.is_stable()),
            (Violation::CommittedLost, hides_loss && self.is_delivered_by_majority()),
        ];
        findings
            .into_iter()
            .find_map(|(it, is_found)| (is_found && it.counts(options)).then_some(it))
    }
}
