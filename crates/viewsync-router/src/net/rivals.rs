//! Halting two groups that serve the same keys, as they can after a false order.
//!
//! Whoever finds a group running beside another with some of its keys tells their owners. That is only a hint. **An
//! owner halts its own group, and only on what it has found out itself:**
//!
//! 1. Two of the rival's members, asked directly, give a view whose share overlaps. So no one server can make a rival up.
//! 2. The owner of that view says through a round of its group that it is open. So the word is not stale.
//! 3. [Later](RIVAL_LASTS) it still runs. It may have halted by then, since it goes by the same steps.
//!
//! Movable groups are left to the record, since their shares say only what they began with.

use std::collections::{BTreeMap, BTreeSet};

use viewsync_proto::{Name, Time};
use viewsync_replica::{
    Answer, Batch, Caller, Instruction, Operator, Placement, Report, Route, Run, Term, request,
};

use super::search::MOST_CANDIDATES;
use super::{Asked, GroupId, Net, Purpose, Way};
use crate::timing::{NEWS_LASTS, RIVAL_LASTS, TICK, TIMEOUT};
use crate::wire::{Question, Reply};

const WITNESSES: usize = 2;
const MOST_ASKED: usize = 5;

/// A group, and its rival.
pub type Pair = (GroupId, GroupId);

#[derive(Default)]
pub struct Rivals {
    told_at: BTreeMap<Pair, Time>,
    cases: BTreeMap<Pair, Case>,
}

/// About a group that this server owns.
struct Case {
    own_term: Term,
    began: Time,
    /// The servers that have shown the rival's share, and in which of its terms.
    witnesses: (BTreeSet<Name>, Option<Term>),
    /// When the rival had shown itself to be open.
    open_at: Option<Time>,
    ticket: Option<u64>,
    next_at: Time,
}

impl Net {
    /// Call it when another server has said that this group is running.
    pub(super) fn look_for_rivals(&mut self, found: GroupId) {
        for other in self.groups.overlapping(found) {
            self.tell_of_rival((found, other));
            self.tell_of_rival((other, found));
            if let Some(own_term) = self.open_term_of_own(other) {
                let (began, next_at) = (self.clock.running, self.clock.running);
                let (witnesses, open_at, ticket) = Default::default();
                let case = Case { own_term, began, witnesses, open_at, ticket, next_at };
                self.rivals.cases.entry((other, found)).or_insert(case);
            }
        }
    }

    fn tell_of_rival(&mut self, (id, rival): Pair) {
        let is_other = |it: &Placement| *it.owner() != self.config.server;
        if self.groups[id].placement().is_some_and(is_other)
            && !self.is_fresh(self.rivals.told_at.get(&(id, rival)).copied())
        {
            self.rivals.told_at.insert((id, rival), self.clock.now);
            let rival = &self.groups[rival];
            let hint = Question::Rival(rival.name.clone(), rival.likely_members());
            self.ask_owner(id, hint, Purpose::Notice);
        }
    }

    /// The group does not count for listings unless it is found running.
    pub fn hear_of_rival(&mut self, group: &Name, mut roster: Vec<Name>) {
        roster.truncate(MOST_CANDIDATES);
        self.groups.add_if_room(group).into_iter().for_each(|id| {
            self.look_up_roster(id, std::mem::take(&mut roster));
        });
    }

    fn open_term_of_own(&self, id: GroupId) -> Option<Term> {
        let summary = &self.groups[id].membership.as_ref()?.summary;
        let is_open = summary.is_owner && !summary.is_halted && !self.groups.is_movable(id);
        self.groups[id].term().filter(|_| is_open)
    }

    pub fn poll_rivals(&mut self) {
        for (pair @ (own, rival), mut case) in std::mem::take(&mut self.rivals.cases) {
            if self.open_term_of_own(own) != Some(case.own_term)
                || self.clock.running - case.began >= TIMEOUT
            {
                continue;
            }
            self.clock.wake_in(TICK);
            if self.clock.running >= case.next_at {
                case.next_at = self.clock.running + NEWS_LASTS;
                match case.witnesses {
                    (ref names, Some(term)) if names.len() >= WITNESSES => {
                        let mut requests = Vec::new();
                        request::instruction(
                            &mut requests,
                            &Instruction::Report(Default::default()),
                        );
                        case.ticket = self.send_alone(pair, rival, term, None, requests);
                    }
                    _ => self.ask_witnesses(pair),
                }
            }
            self.rivals.cases.insert(pair, case);
        }
    }

    fn ask_witnesses(&mut self, pair @ (_, rival): Pair) {
        let group = self.groups[rival].name.clone();
        let members = self.groups[rival].placement().into_iter().flat_map(|it| &it.view().members);
        for server in Vec::from_iter(members.take(MOST_ASKED).map(|it| it.server.clone())) {
            let question =
                Question::Locate { group: group.clone(), known: None, is_overdue: false };
            self.ask(server, Way::Direct, question, Purpose::Rival(pair));
        }
    }

    /// Both of its requests are safe to lose and to repeat.
    fn send_alone(
        &mut self,
        pair: Pair,
        to: GroupId,
        term: Term,
        operator: Option<Operator>,
        requests: Vec<u8>,
    ) -> Option<u64> {
        self.groups[to].placement()?;
        let caller = Caller { operator, ..Caller::default() };
        let runs = vec![Run { caller, requests: requests.into() }];
        let batch = Batch::new(self.random.u64(..), 1, term, runs);
        Some(self.send_batch_for(to, batch, Purpose::Rival(pair)))
    }

    fn shows_overlap(&self, own: GroupId, placement: &Placement) -> bool {
        let theirs = (self.config.read_settings)(&placement.view().configuration);
        let shares = theirs.ok().map(|it| it.share).zip(self.groups[own].agreed_share());
        shares.is_some_and(|(theirs, own)| theirs.overlaps(own))
    }

    pub(super) fn handle_rival_reply(
        &mut self,
        pair: Pair,
        ticket: u64,
        asked: Asked,
        reply: Reply,
    ) {
        let Some(mut case) = self.rivals.cases.remove(&pair) else { return };
        let ((own, rival), now) = (pair, self.clock.running);
        match reply {
            Reply::Lead(lead) if case.ticket.is_none() && lead.group == self.groups[rival].name => {
                if let Route::Primary(placement) = lead.route
                    && self.shows_overlap(own, &placement)
                {
                    let (names, term) = &mut case.witnesses;
                    if term.replace(placement.term()) != Some(placement.term()) {
                        names.clear();
                    }
                    names.insert(asked.to);
                    case.next_at = if names.len() >= WITNESSES { now } else { case.next_at };
                    self.hear(rival, placement, asked.at);
                }
            }
            _ if case.ticket != Some(ticket) => {}
            Reply::ShowPass(_) => case.next_at = now,
            Reply::Answer(Answer::Replies(replies, _)) => {
                match (Report::from_reply(replies.bytes()), case.open_at) {
                    (Some(report), _) if report.is_movable => return,
                    (Some(_), Some(at)) if now - at >= RIVAL_LASTS => {
                        return self.halt_beside(pair, case.own_term);
                    }
                    (Some(report), None) if !report.is_halted => {
                        (case.open_at, case.next_at) = (Some(now), now + RIVAL_LASTS);
                        case.ticket = None;
                    }
                    _ => return,
                }
            }
            // It may have another owner by now.
            _ => (case.witnesses, case.ticket) = Default::default(),
        }
        self.rivals.cases.insert(pair, case);
    }

    fn halt_beside(&mut self, pair @ (own, rival): Pair, term: Term) {
        let (group, rival) = (&self.groups[own].name, &self.groups[rival].name);
        tracing::error!(%group, %rival, "another group serves some of the same keys: halting");
        let mut requests = Vec::new();
        request::halt(&mut requests, term.view.epoch);
        self.send_alone(pair, own, term, Some(Operator::beside_a_rival()), requests);
    }
}
