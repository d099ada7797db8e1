//! View changes under rule 4, and the moves and changes of `durable` that they carry.
//!
//! The promises of one ballot are one step, with ballots in any order. Each acceptance and each
//! install is a step of its own.

use std::cmp::Reverse;
use std::fmt;

use crate::mistake::Mistake;
use crate::options::Options;
use crate::safety::Violation;
use crate::set::{ServerId, Set};
use crate::state::{Ballot, Harm, Holding, Replica, State, View, ViewId};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Propose { view: ViewId, round: u8, promisers: Set, value: Value },
    Accept { server: ServerId, ballot: usize },
    Install { server: ServerId, view: ViewId },
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Value {
    /// An earlier ballot may have decided it.
    Adopted(ViewId),
    Fresh(Change),
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Change {
    pub kept: Set,
    pub joiners: Set,
    pub roster: Set,
    pub is_durable: bool,
}

impl Step {
    pub fn tell(self, state: &State) -> String {
        match self {
            Step::Propose { round, promisers, .. } => {
                let value = state[state.ballots[state.ballots.len() - 1].value];
                format!("{promisers} promise round {round}, which proposes {value}")
            }
            Step::Accept { server, ballot } => {
                let Ballot { round, value, .. } = state.ballots[ballot];
                format!("{} accepts {} in round {round}", Set::only(server), state[value])
            }
            Step::Install { server, view } => {
                format!("{} installs {}", Set::only(server), state[view])
            }
        }
    }
}

impl fmt::Display for View {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let View { epoch, number, members, roster, .. } = self;
        let kind = if self.is_durable { "durable" } else { "no log" };
        write!(f, "view {epoch}.{number} of {members} (roster {roster}, {kind})")
    }
}

impl View {
    /// Rule 11: a resumed member may have forgotten any promise of the first rounds, so it acts as if it had made all.
    fn bars(&self, options: &Options, server: ServerId, round: u8) -> bool {
        self.outruns_disks(options)
            && round <= options.first_rounds
            && !self.unresumed.has(server)
            && !options.makes(Mistake::ResumedVotesFirst)
    }

    /// Rule 4: a majority that has not resumed, or else enough to meet every majority in two.
    pub fn is_quorum(&self, options: &Options, voters: Set, unresumed: Set) -> bool {
        if self.members.len() == 1 {
            let may_resume = self.roster.len() == 1 || options.makes(Mistake::LoneResumes);
            return voters == self.members && (may_resume || unresumed == self.members);
        }
        2 * voters.len() >= self.members.len() + 2
            || (voters & unresumed).is_majority_of(self.members)
                && !options.makes(Mistake::AlwaysLarge)
    }
}

/// What is possible.
impl State {
    pub(super) fn offer_flush(&self, options: &Options, mut offer: impl FnMut(Step)) {
        for server in options.fleet().iter() {
            for ballot in (0..self.ballots.len()).filter(|&it| self.may_accept(options, server, it))
            {
                offer(Step::Accept { server, ballot });
            }
            if let Some(view) = self.installable(options, server) {
                offer(Step::Install { server, view });
            }
        }
        if self.ballots.len() < options.ballots.into() {
            for view in self.view_ids() {
                (1..=options.rounds)
                    .for_each(|it| self.offer_ballots(options, view, it, &mut offer));
            }
        }
    }

    fn offer_ballots(
        &self,
        options: &Options,
        view: ViewId,
        round: u8,
        offer: &mut impl FnMut(Step),
    ) {
        let old = &self[view];
        let coordinators = match self.ballots.iter().find(|it| (it.view, it.round) == (view, round))
        {
            Some(used) => used.reusers.filter(|it| self.replica(it).promised < round),
            None => old.members,
        };
        let willing = self
            .voters(view)
            .filter(|it| self.replica(it).promised <= round && !old.bars(options, it, round));
        for promisers in willing.subsets().filter(|&it| !(it & coordinators).is_empty()) {
            let are_enough = old.is_quorum(options, promisers, old.unresumed)
                || options.makes(Mistake::BarePromise) && promisers.is_majority_of(old.members);
            let mut propose = |value| offer(Step::Propose { view, round, promisers, value });
            match self.adopted(promisers) {
                _ if !are_enough => {}
                Some(value) => propose(value),
                None => {
                    self.offer_changes(options, view, promisers, |it| propose(Value::Fresh(it)))
                }
            }
        }
    }

    /// Any majority may be kept, and the files may want anything.
    fn offer_changes(
        &self,
        options: &Options,
        view: ViewId,
        promisers: Set,
        mut offer: impl FnMut(Change),
    ) {
        let old = &self[view];
        let may_move = options.moves && old.is_established();
        let sound =
            if options.makes(Mistake::KeepsGap) { promisers } else { self.without_gap(promisers) };
        let outsiders = if may_move { options.fleet() } else { old.roster } - old.members;
        let learners = outsiders
            .filter(|it| self.rank(self.newest_known(Set::only(it))) <= self.rank(Some(view)));
        for kept in sound.subsets().filter(|it| it.is_majority_of(old.members)) {
            for joiners in learners.subsets().filter(|it| it.len() < kept.len().max(2)) {
                let spare = if may_move { old.roster - kept - joiners } else { Set::NONE };
                for roster in spare.subsets().map(|retired| (old.roster | joiners) - retired) {
                    offer(Change { kept, joiners, roster, is_durable: old.is_durable });
                    if options.switches && old.is_established() {
                        offer(Change { kept, joiners, roster, is_durable: !old.is_durable });
                    }
                }
            }
        }
    }

    pub fn adopted(&self, promisers: Set) -> Option<Value> {
        let votes = promisers.iter().filter_map(|it| self.replica(it).accepted);
        let (_, value) = votes.max_by_key(|&(round, value)| (round, Reverse(value)))?;
        Some(Value::Adopted(value))
    }

    pub fn may_accept(&self, options: &Options, server: ServerId, ballot: usize) -> bool {
        let (replica, ballot) = (self.replica(server), &self.ballots[ballot]);
        let has_voted = ballot.acceptors.has(server)
            && replica.accepted.is_some_and(|(round, _)| round == ballot.round);
        replica.view == Some(ballot.view)
            && replica.in_place
            && !self.servers[server].is_asking
            && replica.promised <= ballot.round
            && !self[ballot.view].bars(options, server, ballot.round)
            && !has_voted
            && self.can_fetch_cut(options, server, ballot.value)
    }

    pub fn installable(&self, options: &Options, server: ServerId) -> Option<ViewId> {
        let replica = self.replica(server);
        let next = self[replica.view?].successor?;
        let is_kept = replica.in_place && (self[next].members - self[next].joiners).has(server);
        let may = (is_kept || replica.ready_for == Some(next))
            && !self.servers[server].is_asking
            && self.can_fetch_cut(options, server, next);
        may.then_some(next)
    }

    fn can_fetch_cut(&self, options: &Options, server: ServerId, next: ViewId) -> bool {
        if !self[next].has_send || self.replica(server).holding != Holding::Nothing {
            true
        } else if self.send.is_freed {
            options.makes(Mistake::KeepsGap)
        } else {
            !self.holders(options.fleet()).is_empty()
        }
    }
}

/// What follows.
impl State {
    pub fn take_flush(&mut self, options: &Options, step: Step) {
        match step {
            Step::Propose { view, round, promisers, value } => {
                let value = match value {
                    Value::Adopted(value) => value,
                    Value::Fresh(change) => self.add_proposal(options, view, promisers, change),
                };
                let is_unsynced = self[view].outruns_disks(options)
                    && (round <= options.first_rounds
                        || options.makes(Mistake::AnyPromiseUnsynced));
                for server in promisers.iter() {
                    match is_unsynced {
                        true => self.servers[server].replica.has_unsynced_promise = true,
                        false => self.servers[server].replica.sync(),
                    }
                    self.servers[server].replica.promised = round;
                    self.servers[server].is_active = false;
                }
                let reusers =
                    if options.makes(Mistake::ReusesBallot) { promisers } else { Set::NONE };
                let (acceptors, unresumed) = (Set::NONE, Set::NONE);
                self.ballots.push(Ballot { view, round, value, acceptors, unresumed, reusers });
            }
            Step::Accept { server, ballot } => self.accept(options, server, ballot),
            Step::Install { server, view } => self.install(options, server, view),
        }
    }

    /// A fresh proposal lists the present processes. Its joiners have just learnt the state.
    fn add_proposal(
        &mut self,
        options: &Options,
        view: ViewId,
        promisers: Set,
        change: Change,
    ) -> ViewId {
        let Change { kept, joiners, roster, is_durable } = change;
        let (old, has_send) = (self[view], !self.holders(promisers).is_empty());
        let next = self.add_view(View {
            number: old.number + 1,
            roster,
            members: kept | joiners,
            joiners,
            unresumed: kept | joiners,
            is_durable,
            has_sole_survivor: false,
            has_send,
            successor: None,
            ..old
        });
        // A learner has the least that it could be admitted with.
        let holding = Holding::delivered_if(old.has_send || has_send && self.is_released());
        let ready =
            Replica { view: Some(view), holding, ready_for: Some(next), ..Replica::default() };
        for server in joiners.iter() {
            self.replace_replica(options, server, ready);
            self.servers[server].is_turned_away = false;
        }
        next
    }

    fn accept(&mut self, options: &Options, server: ServerId, index: usize) {
        let Ballot { view, round, value, .. } = self.ballots[index];
        let (old, fetches) = (self[view], self[value].has_send && !self.send.is_freed);
        let it = &mut self.servers[server];
        it.is_active = false;
        it.replica.sync();
        // An acceptor keeps the first value that it was given under one ballot.
        if it.replica.accepted.is_none_or(|(last, _)| last != round) {
            (it.replica.promised, it.replica.accepted) = (round, Some((round, value)));
        }
        if fetches && it.replica.holding == Holding::Nothing {
            it.replica.holding = Holding::Fetched;
        }

        let ballot = &mut self.ballots[index];
        ballot.acceptors.insert(server);
        ballot.unresumed = ballot.unresumed | old.unresumed & Set::only(server);
        let is_decided = old.is_quorum(options, ballot.acceptors, ballot.unresumed)
            || options.makes(Mistake::BareAccept) && ballot.acceptors.is_majority_of(old.members);
        if is_decided {
            // It no longer matters who voted, and forgetting that merges states.
            (ballot.acceptors, ballot.unresumed) = (old.members, old.members);
            if self[view].successor.replace(value).is_some_and(|other| other != value) {
                self.report(options, Violation::TwoSuccessors);
            }
        }
    }

    fn install(&mut self, options: &Options, server: ServerId, id: ViewId) {
        match (self.replica(server).holding, self[id].has_send) {
            (Holding::Delivered | Holding::Unsynced, false) => {
                self.report(options, Violation::StatesDiffer)
            }
            (Holding::Nothing, true) if self.send.is_freed => {
                self.report(options, Violation::StableLost);
            }
            _ => {}
        }
        if options.makes(Mistake::MarkEnds) {
            self[id].unresumed.insert(server);
        }
        let view = self[id];
        let is_resumed = !view.unresumed.has(server);
        let entered_resumed = is_resumed && !view.is_durable;
        let replica = Replica { entered_resumed, ..Replica::member_of(id, view.has_send) };
        self.replace_replica(options, server, replica);
        self.servers[server].note = Some(id);
        self.servers[server].is_active = !is_resumed || options.makes(Mistake::Unwedges);
        if !is_resumed {
            self.servers[server].harm = Harm::None;
        }
    }
}
