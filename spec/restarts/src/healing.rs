//! Whether the group comes back once the faults end and every server runs, with no operator.
//!
//! This plays one fair schedule from a state. It shows that a way back exists, not that the code takes it.

use crate::mistake::Mistake;
use crate::options::Options;
use crate::safety::Violation;
use crate::state::{State, ViewId};
use crate::steps::asking::Outcome;
use crate::steps::flush::{Change, Step, Value};

/// Each is a ballot or a new epoch. `State` has room for so many beyond the search's own.
const ATTEMPTS: usize = 6;

/// Above any round of the search.
const FIRST_ROUND: u8 = 100;

impl State {
    pub fn heal(mut self, options: &Options) -> Result<(), Violation> {
        for _ in 0..ATTEMPTS {
            self.catch_up(options);
            self.safety_violation(options).map_or(Ok(()), Err)?;
            let id = self.newest_state(options.fleet()).ok_or(Violation::NeedsOperator)?;
            let (view, voters) = (self[id], self.voters(id));
            if self.active(id) == view.members {
                return Ok(());
            }
            let unresumed = voters & view.unresumed;
            if unresumed.is_majority_of(view.members)
                && !view.is_quorum(options, unresumed, unresumed)
            {
                return Err(Violation::FlushStalls);
            }
            let is_blocked =
                options.makes(Mistake::MajorityBlocks) && voters.is_majority_of(view.members);
            if !self.try_flush(options, id) && (is_blocked || !self.try_forming(options)) {
                break;
            }
        }
        Err(Violation::NeedsOperator)
    }

    fn catch_up(&mut self, options: &Options) {
        for server in options.fleet().iter() {
            if self.may_resume(options, server) {
                self.finish_asking(options, server, Outcome::Resume);
            }
            if let Some(view) =
                self.installable(options, server).filter(|&it| self.is_told(options, it))
            {
                self.take_flush(options, Step::Install { server, view });
            }
        }
    }

    /// Whether anybody can still tell of the decision for this view. Having accepted it is not enough.
    fn is_told(&self, options: &Options, id: ViewId) -> bool {
        let dropped = (options.fleet() - self[id].members)
            .filter(|it| self.servers[it].note == Some(id) && self.replica(it).view.is_some());
        let newest = self.newest_state(options.fleet());
        newest == Some(id)
            || self.rank(newest) < self.rank(Some(id))
                && !dropped.is_empty()
                && !options.makes(Mistake::ForgetsDecision)
    }

    /// Runs a whole ballot, and says whether that took anybody to a new view.
    fn try_flush(&mut self, options: &Options, id: ViewId) -> bool {
        let (old, kept) = (self[id], self.without_gap(self.voters(id)));
        if !old.is_quorum(options, kept, old.unresumed) {
            return false;
        }
        let change = Change {
            kept,
            joiners: Default::default(),
            roster: old.roster,
            is_durable: old.is_durable,
        };
        let value = self.adopted(kept).unwrap_or(Value::Fresh(change));
        let ballot = self.ballots.len();
        let round = FIRST_ROUND + ballot as u8;
        self.take_flush(options, Step::Propose { view: id, round, promisers: kept, value });
        for server in kept.iter() {
            if self.may_accept(options, server, ballot) {
                self.take_flush(options, Step::Accept { server, ballot });
            }
        }
        let mut has_moved = false;
        for server in self.with_state_of(id, options.fleet()).iter() {
            if let Some(view) = self.installable(options, server) {
                self.take_flush(options, Step::Install { server, view });
                has_moved = true;
            }
        }
        has_moved
    }

    fn try_forming(&mut self, options: &Options) -> bool {
        let mut plan = None;
        self.offer_unordered(options, options.fleet(), |it| plan = Some(it));
        plan.filter(|it| it.nothing_lost).map(|it| self.found(options, it)).is_some()
    }
}
