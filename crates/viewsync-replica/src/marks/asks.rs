//! The owner's side. All the members that have asked share one round of checks, so it pays nothing for each read.

use std::collections::BTreeMap;
use std::time::Duration;

use viewsync_owners::{Decision, Network, Term};
use viewsync_proto::{Name, Time};

use super::{Mark, Notice, Ticket};
use crate::deadlines::MarkTime;
use crate::owner::{Owner, Turn};
use crate::reserve::Consents;

/// A round costs the owner about three messages for each member, so in a view of so many, rounds are apart.
const LARGE_VIEW: usize = 10;
const GAP_PER_MEMBER: Duration = Duration::from_micros(100);

type Askers = BTreeMap<Name, Ticket>;

#[derive(Default)]
pub struct Asks {
    /// They came after the present round began, so it proves nothing to them.
    waiting: Askers,
    round: Option<Round>,
    next_round_at: Time,
}

struct Round {
    term: Term,
    askers: Askers,
    time: Option<MarkTime>,
    checks: Decision,
}

impl Asks {
    /// A member that asks again has given up on its last ticket.
    pub fn add(&mut self, from: &Name, ticket: Ticket) {
        self.waiting.insert(from.clone(), ticket);
    }

    /// Whether [`Asks::serve`] has a round to end.
    pub fn are_checked(&self) -> bool {
        self.round.as_ref().is_some_and(|it| it.checks.peek().is_some())
    }

    pub fn refuse_all(&mut self, network: &mut dyn Network) {
        let in_round = self.round.take().into_iter().flat_map(|it| it.askers);
        reply(network, in_round.chain(std::mem::take(&mut self.waiting)), None);
    }

    /// Returns when it has more to do, if nothing else happens.
    pub fn serve(&mut self, turn: &mut Turn, owner: &mut Owner, consents: &Consents) -> Time {
        let now = turn.now.steady();
        // It may be halted alone, and its members must then not answer what it would refuse.
        if turn.state.is_halted {
            self.refuse_all(turn.network);
        }
        if let Some(round) = self.round.take_if(|it| it.checks.peek().is_some()) {
            let has_passed = round.checks.peek() == Some(Ok(()));
            let index = turn.ownership.mark(round.term).filter(|_| has_passed);
            // A member of release 0.4.0 would answer a delete that finds nothing, and so leave its key's loan.
            let has_loans = turn.state.engine.has_loans();
            let is_old = |it: &(Name, _)| has_loans && !consents.include(&it.0, round.term.view);
            let (old, others): (Askers, _) = round.askers.into_iter().partition(is_old);
            reply(turn.network, old, None);
            reply(turn.network, others, index.map(|index| Mark { index, time: round.time }));
        }
        let term = owner.term;
        self.waiting.retain(|to, ticket| {
            let is_of_this_term = ticket.term == term;
            if !is_of_this_term {
                Notice::Reply(*ticket, None).tell(turn.network, to);
            }
            is_of_this_term
        });
        if self.round.is_some() || self.waiting.is_empty() {
            return Time::NEVER;
        } else if now < self.next_round_at {
            return self.next_round_at;
        }
        if let Some(time) = owner.time_for_mark(turn)
            && let Some(checks) = turn.ownership.begin_mark(turn.network, now, term)
        {
            let members = turn.ownership.assignment().map_or(0, |it| it.view().members.len());
            let gaps = if members < LARGE_VIEW { 0 } else { members as u32 };
            self.next_round_at = now + GAP_PER_MEMBER * gaps;
            self.round =
                Some(Round { term, askers: std::mem::take(&mut self.waiting), time, checks });
        }
        Time::NEVER
    }
}

fn reply(
    network: &mut dyn Network,
    askers: impl IntoIterator<Item = (Name, Ticket)>,
    mark: Option<Mark>,
) {
    askers.into_iter().for_each(|(to, ticket)| Notice::Reply(ticket, mark).tell(network, &to));
}
