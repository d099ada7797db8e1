//! The two proofs that a new epoch loses nothing: witnesses (rules 5 and 6), and a whole roster (rule 7).

use crate::mistake::Mistake;
use crate::options::Options;
use crate::set::Set;
use crate::state::{State, View, ViewId};

/// The answers of the servers that take part in recovery, of which some have a state.
pub struct Answers<'a> {
    state: &'a State,
    options: &'a Options,
    from: Set,
    /// The newest view that any of them has the state of.
    last: ViewId,
    /// The newest view that any of them knows of.
    noted: ViewId,
}

/// What a proof may take for granted.
#[derive(Clone, Copy, PartialEq)]
pub enum Trust {
    /// There is no order.
    Answers,
    /// It is forced, and every server answers.
    WholeFleet,
    /// It is forced without servers that may have known better.
    Nothing,
}

impl<'a> Answers<'a> {
    pub fn gather(state: &'a State, options: &'a Options, from: Set) -> Option<Answers<'a>> {
        let (last, noted) = (state.newest_state(from)?, state.newest_known(from)?);
        Some(Answers { state, options, from, last, noted })
    }

    /// Who may found an epoch that says "nothing lost".
    pub fn founders(&self, trust: Trust) -> Set {
        let may_have_run = trust == Trust::Nothing && !self.state.any_has_stayed(self.from);
        if self.whole_roster_answers() && !may_have_run {
            self.best()
        } else {
            self.best() & self.witnesses(trust)
        }
    }

    /// Those with the most advanced state.
    pub fn best(&self) -> Set {
        let there = self.in_last_view();
        if self.options.makes(Mistake::AnyFounder) { there } else { self.state.without_gap(there) }
    }

    /// Every server that the group may have run on. Files, which may name more, get no credit.
    pub fn named(&self) -> Set {
        let accepted = self.accepted().filter(|_| !self.options.makes(Mistake::SkipsSuccessor));
        accepted.fold(self.named_without_successors(), |all, view| all | view.roster)
    }

    fn named_without_successors(&self) -> Set {
        let makes = |mistake| self.options.makes(mistake);
        let last = Some(&self.state[self.last]).filter(|_| !makes(Mistake::OnlyNotedRoster));
        let confirmed = self.confirmed().filter(|_| !makes(Mistake::SkipsConfirmed));
        confirmed.chain(last).fold(self.state[self.noted].roster, |all, view| all | view.roster)
    }

    fn in_last_view(&self) -> Set {
        self.state.with_state_of(self.last, self.from)
    }

    /// The successors of the last view that any participant has accepted.
    fn accepted(&self) -> impl Iterator<Item = &View> {
        let there = self.in_last_view().iter();
        there.filter_map(|it| self.state.replica(it).accepted_value()).map(|id| &self.state[id])
    }

    /// The first views of later epochs that any participant has confirmed.
    fn confirmed(&self) -> impl Iterator<Item = &View> {
        let ids = self.from.iter().filter_map(|it| self.state.replica(it).confirmed);
        ids.map(|id| &self.state[id]).filter(|it| it.epoch > self.state[self.last].epoch)
    }

    /// Rule 7. Whatever a durable group commits or decides is on two disks, so one of them is here.
    fn whole_roster_answers(&self) -> bool {
        let makes = |mistake| self.options.makes(mistake);
        let sends_alone =
            |it: &View| !it.is_durable || it.is_established() && !self.never_ran_alone(it);
        let applies = self.state[self.last].is_durable
            && self.state[self.noted].is_durable
            && (!self.confirmed().any(sends_alone) || makes(Mistake::OverlooksLoneFounder))
            && (self.last == self.noted || !makes(Mistake::FounderInNotedView))
            && !makes(Mistake::NoRosterProof);
        let counted = if makes(Mistake::BlankSuccessor) {
            self.named_without_successors()
        } else {
            self.named()
        };
        let stateless = counted.filter(|it| {
            let replica = self.state.replica(it);
            replica.view.is_none() || replica.is_spent && !makes(Mistake::SpentCounts)
        });
        applies && self.from.covers(self.named()) && stateless.len() <= 1
    }

    /// Whether the founder of this roster of one is here, with a log that ends as a member of the view before.
    fn never_ran_alone(&self, first: &View) -> bool {
        let was_cut_short = |it| {
            let replica = self.state.replica(it);
            replica.confirmed.is_some_and(|id| self.state[id].epoch == first.epoch)
                && replica.view.is_some_and(|id| self.state[id].members.has(it))
        };
        first.roster.len() == 1
            && !first.admits_loss
            && (first.members & self.from).iter().any(was_cut_short)
    }

    /// The witnesses of the last view, if they prove that no later one has run, or else nobody.
    pub fn witnesses(&self, trust: Trust) -> Set {
        let Answers { state, options, from, last, noted } = *self;
        let (view, is_forced) = (&state[last], trust != Trust::Answers);
        if last != noted || !is_forced && !from.covers(view.members) {
            return Set::NONE;
        }
        let placed = self.able_to_testify(trust);
        if is_forced && options.makes(Mistake::ForceMajority) && placed.is_majority_of(view.members)
        {
            return placed;
        }
        let never_ran = |next: ViewId| {
            let ready = from.filter(|it| state.replica(it).ready_for == Some(next));
            let (outside, next) = (placed | ready, &state[next]);
            (is_forced || from.covers(self.named()))
                && (self.are_half(outside, next, trust)
                    || options.makes(Mistake::SavedStillborn)
                        && self.saved_suffice(outside, next, trust))
        };
        let witnesses =
            placed.filter(|it| state.replica(it).accepted_value().is_none_or(never_ran));
        let suffice =
            self.are_half(witnesses, view, trust) || self.saved_suffice(witnesses, view, trust);
        if suffice { witnesses & state.in_place(last) } else { Set::NONE }
    }

    /// A member that has confirmed a founder backs only that process, which has since founded.
    fn able_to_testify(&self, trust: Trust) -> Set {
        let Answers { state, options, from, last, .. } = *self;
        let skips_wait = trust == Trust::WholeFleet
            || trust == Trust::Nothing && options.makes(Mistake::ForceTrustsFiles)
            || options.makes(Mistake::WitnessSkipsWait);
        let placed = from & if skips_wait { state.in_place(last) } else { state.voters(last) };
        let founded_before = |it: &View| it.epoch > state[last].epoch && it.members == placed;
        if options.makes(Mistake::BacksResumedFounder) && state.views.iter().any(founded_before) {
            return self.in_last_view() & state[last].members;
        }
        placed
    }

    /// The half rule. It counts no member that has resumed, whatever an operator says (rule 5).
    fn are_half(&self, servers: Set, view: &View, trust: Trust) -> bool {
        let trusts_disks = trust != Trust::Answers && self.options.makes(Mistake::ForceVouches)
            || self.options.makes(Mistake::DiskWitness) && view.members.len() > 1;
        (if trusts_disks { servers } else { servers & view.unresumed }).is_half_of(view.members)
    }

    /// Rule 6. If one of these files is old, its server has been resumed in this view ever since it was
    /// written. So any quorum that it was part of had one of the other witnesses too. A log may have been
    /// copied at any moment, so those must meet every majority in two.
    fn saved_suffice(&self, servers: Set, view: &View, trust: Trust) -> bool {
        let makes = |mistake| self.options.makes(mistake);
        let saved = servers
            .filter(|it| !self.state.replica(it).entered_resumed || makes(Mistake::LateWitness));
        let are_enough = saved.is_majority_of(view.members)
            || makes(Mistake::SavedHalf) && saved.is_half_of(view.members);
        let spare = u32::from(!makes(Mistake::BareLogs));
        match view.is_durable {
            true => trust != Trust::Answers && 2 * saved.len() > view.members.len() + spare,
            false => view.members.len() > 1 && are_enough,
        }
    }
}
