//! Recovery, by itself or by `force`. Its two rounds are one step, on the strength of forming.pml.
//!
//! It may happen at any moment, so safety owes nothing to rule 8. Orders are true: a server that is
//! called gone has stopped.

use super::proofs::{Answers, Trust};
use crate::mistake::Mistake;
use crate::options::{Gone, Options};
use crate::set::{ServerId, Set};
use crate::state::{Replica, State, View};

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Plan {
    pub founder: ServerId,
    pub participants: Set,
    pub roster: Set,
    /// If it is forced, the servers that the order must name.
    pub gone: Option<Set>,
    pub nothing_lost: bool,
    /// The founder restarts before its first view is on its disk.
    pub is_abandoned: bool,
}

impl Plan {
    pub fn tell(self, state: &State) -> String {
        let order = match self.gone {
            None => "with no order".into(),
            Some(Set::NONE) => "by a bare force".into(),
            Some(gone) => format!("by force --gone {gone}"),
        };
        let origin = if self.nothing_lost { "nothing lost" } else { "may have lost" };
        let view = state.views[state.views.len() - 1];
        let verb = if self.is_abandoned { "confirm, in vain," } else { "found" };
        format!("{} {verb} {view} {order}: {origin}", self.participants)
    }
}

impl State {
    pub(super) fn offer_forming(&self, options: &Options, mut offer: impl FnMut(Plan)) {
        if self.epoch > options.epochs {
            return;
        }
        for participants in options.fleet().subsets().skip(1) {
            self.offer_unordered(options, participants, |plan| {
                offer(plan);
                if options.abandons {
                    offer(Plan { is_abandoned: true, ..plan });
                }
                let blank = plan.roster.filter(|it| self.newest_known(Set::only(it)).is_none());
                if options.stranded
                    && plan.roster.len() == 2
                    && blank.len() == 1
                    && participants == options.fleet()
                {
                    let moved = Plan { roster: options.fleet() - blank, ..plan };
                    offer(moved);
                    if options.abandons {
                        offer(Plan { is_abandoned: true, ..moved });
                    }
                }
                if options.to_one && plan.roster.len() == 2 && participants.covers(plan.roster) {
                    let alone = Plan { roster: Set::only(plan.founder), ..plan };
                    offer(alone);
                    if options.abandons {
                        offer(Plan { is_abandoned: true, ..alone });
                    }
                }
            });
            if options.force.is_some() {
                self.offer_forced(options, participants, &mut offer);
            }
        }
    }

    pub fn offer_unordered(
        &self,
        options: &Options,
        participants: Set,
        mut offer: impl FnMut(Plan),
    ) {
        let Some(answers) = Answers::gather(self, options, participants) else { return };
        let roster = self.noted_roster(participants);
        let is_barred = self.outsider_objects(self.newest_known(participants))
            && !options.makes(Mistake::FoundsAgainstOutsider);
        let has_consent = |it| {
            !options.asks
                || self.any_has_stayed(participants)
                || options.makes(Mistake::LogsFoundUnasked)
                || !is_barred
                    && self
                        .replica(it)
                        .view
                        .is_some_and(|id| self.has_consent(options, it, id, participants))
        };
        let proved = answers.founders(Trust::Answers);
        // Otherwise no note may be missing, which might have told of a move. And some state must have
        // stayed in memory, since a `force` elsewhere would have stopped its server. A note may be old,
        // so the whole fleet must answer.
        let may_guess = options.lossy
            && proved.is_empty()
            && participants.covers(answers.named())
            && (participants == options.fleet() || options.makes(Mistake::GuessesUnasked))
            && roster.iter().all(|it| self.servers[it].note.is_some())
            && roster.iter().any(|it| self.is_survivor(it));
        let founders = if may_guess { answers.best() } else { proved.filter(has_consent) };
        for founder in (founders & roster).iter() {
            offer(Plan {
                founder,
                participants,
                roster,
                nothing_lost: !may_guess,
                ..Plan::default()
            });
        }
    }

    fn offer_forced(&self, options: &Options, participants: Set, offer: &mut impl FnMut(Plan)) {
        let answers = Answers::gather(self, options, participants);
        let trust =
            if participants == options.fleet() { Trust::WholeFleet } else { Trust::Nothing };
        let proved = answers.as_ref().map_or(Set::NONE, |it| it.founders(trust));
        let is_barred = self.outsider_objects(self.newest_known(participants))
            && !options.makes(Mistake::ForcesAgainstOutsider);
        let proved = proved.filter(|_| !is_barred);
        let nothing_lost = !proved.is_empty();
        let founders = match &answers {
            _ if nothing_lost || !options.lossy => proved,
            Some(answers) => answers.best(),
            None => participants,
        };
        // Files prove nothing about a `force` that was given while their servers were down.
        let spares_fleet = |it: &Answers| {
            !it.witnesses(Trust::Answers).is_empty()
                || nothing_lost && options.makes(Mistake::ForceTrustsFiles)
        };
        let awaited = answers.filter(spares_fleet).map_or(options.fleet(), |it| it.named());
        let (gone, roster) = (Some(awaited - participants), self.noted_roster(participants));
        for founder in founders.iter() {
            let plan =
                Plan { founder, participants, roster, gone, nothing_lost, is_abandoned: false };
            if roster.has(founder) {
                offer(plan);
            } else if options.elsewhere && (founders & roster).is_empty() {
                offer(Plan { roster: participants - roster, ..plan });
            }
        }
    }

    pub fn found(&mut self, options: &Options, plan: Plan) {
        self.epoch += 1;
        let id = self.add_view(self.first_view(options, plan));
        for server in plan.participants.iter() {
            self.give_up_place(options, server);
            let replica = &mut self.servers[server].replica;
            *replica = Replica {
                accepted: None,
                confirmed: replica.view.and(Some(id)),
                ..replica.without_vote()
            };
        }
        let is_fenced = plan.gone.is_some() && self.record_order(options, plan.participants);
        for server in plan.gone.unwrap_or_default().iter() {
            match options.force == Some(Gone::Erased) || !is_fenced && self.logs(server) {
                true => self.erase(options, server),
                false => self.restart(options, server),
            }
            self.servers[server].is_turned_away = options.force == Some(Gone::TurnedAway);
        }
        if plan.is_abandoned {
            self.restart(options, plan.founder);
        } else {
            self.replace_replica(options, plan.founder, Replica::member_of(id, self[id].has_send));
            self.servers[plan.founder].note = Some(id);
            self.servers[plan.founder].is_active = true;
        }
    }

    fn first_view(&self, options: &Options, plan: Plan) -> View {
        let (last, members) = (self.replica(plan.founder).view, Set::only(plan.founder));
        let fetchable = last.filter(|_| !self.send.is_freed);
        let sources = fetchable.map_or(members, |id| self.with_state_of(id, plan.participants));
        let noted = self.newest_known(plan.participants);
        View {
            epoch: self.epoch,
            number: 1,
            roster: plan.roster,
            members,
            unresumed: members,
            is_durable: noted.map_or(!options.no_log, |id| self[id].is_durable),
            has_sole_survivor: plan.gone.is_some() && plan.participants & plan.roster == members,
            has_send: !self.holders(sources).is_empty(),
            admits_loss: !plan.nothing_lost || last.is_some_and(|id| self[id].admits_loss),
            ..View::default()
        }
    }

    /// Rule 9. Returns whether that keeps the others from a quorum.
    fn record_order(&mut self, options: &Options, keepers: Set) -> bool {
        let (silent, order) = (options.fleet() - keepers, 1 << self.epoch);
        if options.asks && !options.makes(Mistake::NoFence) {
            keepers.iter().for_each(|it| self.servers[it].recorded_orders |= order);
            silent.iter().for_each(|it| self.servers[it].missed_orders |= order);
        }
        !options.is_quorum(silent) || options.makes(Mistake::HidesOpenFence)
    }

    fn noted_roster(&self, servers: Set) -> Set {
        self.newest_known(servers).map_or(Set::NONE, |id| self[id].roster)
    }

    /// Whether one of these is on their roster, and has either kept its state in memory or been let vote again.
    pub(super) fn any_has_stayed(&self, servers: Set) -> bool {
        let votes = |it: ServerId| self.replica(it).in_place && !self.servers[it].is_asking;
        (servers & self.noted_roster(servers)).iter().any(|it| self.is_survivor(it) || votes(it))
    }

    /// Whether its state has stayed in memory.
    fn is_survivor(&self, server: ServerId) -> bool {
        let replica = self.replica(server);
        replica.ready_for.or(replica.view).is_some_and(|id| self[id].unresumed.has(server))
    }
}
