//! What a server does with no primary: look for one to join, or help to found one.

use std::sync::Arc;
use std::time::Duration;

use tracing::{debug, warn};

use super::anew::{Finding, Founder, Founding, Order, Pledge, Stage, Step, judge, live_members};
use super::context::Context;
use super::join::Learner;
use super::{Group, Role};
use crate::action::ForceError;
use crate::event::Event;
use crate::link::Source;
use crate::name::Name;
use crate::view::{Epoch, MAX_MEMBERS, Member, View};
use crate::wire::{Anew, InView, Malformed, Place, Shape, Standing, Witness};

/// How long an operator's word holds.
const FORCE_LASTS: Duration = Duration::from_secs(10);
/// In beats: a member that has been able to fetch nothing for this long no longer counts as alive.
const HOPELESS_BEATS: u32 = 20;

impl Group {
    pub(super) fn has_primary(&self) -> bool {
        matches!(self.role, Role::Member(_) | Role::Installing(_)) && !self.app.is_minority()
    }

    fn standing(&self, cx: &Context) -> Standing {
        let me = match &self.role {
            Role::Member(member) => Some(&member.view.members[member.me]),
            Role::Installing(installing)
                if cx.now - installing.hopeful_at < HOPELESS_BEATS * cx.beat() =>
            {
                self.known.as_ref().map(|next| &next.members[installing.me])
            }
            Role::Learning(learner) => learner.committed_in().map(|_| &learner.me),
            Role::Seeking => self.founding.confirmed().map(|pledge| &pledge.candidate),
            Role::Installing(_) | Role::Left => None,
        };
        let witness = match (&self.role, me) {
            (Role::Member(member), Some(me)) => member.acceptor.accepted().is_none().then(|| {
                let complete = self.app.inbox.has_reached(member.view.id);
                Witness { member: me.clone(), complete, backed: None }
            }),
            _ => self.founding.witness.clone(),
        };
        let primary = self.has_primary() && matches!(self.role, Role::Member(_));
        let hearsay = self.known.as_ref().map(|view| view.id) != self.first_hand;
        let state = self.app.inbox.state();
        let epochs = [
            self.known.as_ref().map(|view| view.id.epoch),
            self.app.remembered,
            state.map(|s| s.view.epoch),
        ];
        Standing {
            roster_digest: cx.charter.roster_digest(),
            place: Place { view: self.known.clone(), hearsay, me: me.cloned(), primary, witness },
            state,
            remembers: self.app.remembered.is_some(),
            highest_round: epochs
                .into_iter()
                .flatten()
                .fold(self.founding.promised, Epoch::max)
                .round,
            window_bytes: cx.host.settings.window_bytes(),
        }
    }

    pub(super) fn finding(&self, cx: &Context) -> Finding {
        let (own, mut standings) = (self.standing(cx), self.survey.standings());
        standings.insert(&cx.host.server, &own);
        judge(&cx.charter.roster, own.roster_digest, &self.founding.gone(cx.now), &standings)
    }

    pub(super) fn handle_anew(
        &mut self,
        cx: &mut Context,
        source: &Source,
        body: Anew,
    ) -> Result<(), Malformed> {
        let from = &source.server;
        let in_view = self.known.as_ref().is_some_and(|view| view.rank_of_server(from).is_some());
        if !(in_view || cx.charter.roster.contains(from)) || matches!(self.role, Role::Left) {
            return Ok(());
        }
        match body {
            Anew::Standing(standing) | Anew::Answer { standing, .. }
                if standing.place.view.as_ref().is_some_and(|view| !view.is_well_formed()) =>
            {
                return Err(Malformed("a standing holds an impossible view"));
            }
            Anew::Inquire => {
                self.donor.expect_learners(cx);
                cx.send_anew(from, Anew::Standing(Box::new(self.standing(cx))));
            }
            Anew::Standing(standing) => {
                if let Some(view) = &standing.place.view {
                    self.enter_first_view(cx, view);
                    if let Some(mine) = self.unfinished_view().filter(|mine| mine.next() == view.id)
                    {
                        cx.send_in(mine, from, InView::Behind);
                    }
                }
                self.survey.record(cx.now, source, *standing);
            }
            Anew::Canvass(ballot) => self.handle_canvass(cx, from, ballot),
            Anew::Answer { ballot, candidate, standing } => {
                if let Some(founder) = &mut self.founding.founder {
                    founder.handle_answer(from, ballot, candidate, *standing);
                }
            }
            Anew::Confirm { ballot, candidate, founder } => {
                self.handle_confirm(cx, ballot, &candidate, founder)
            }
            Anew::Confirmed(ballot) => {
                self.founding.founder.iter_mut().for_each(|f| f.handle_confirmed(from, ballot))
            }
            Anew::Force(gone) if gone.len() <= MAX_MEMBERS && !self.has_primary() => {
                self.founding.hear_order(cx, gone);
            }
            Anew::Force(_) => {}
        }
        Ok(())
    }

    /// Sends a message, which may be for this very server.
    fn tell(&mut self, cx: &mut Context, to: &Name, body: Anew) {
        if *to == cx.host.server {
            let source = Source { server: to.clone(), process: cx.host.process };
            self.handle_anew(cx, &source, body).ok();
        } else {
            cx.send_anew(to, body);
        }
    }

    fn handle_canvass(&mut self, cx: &mut Context, from: &Name, ballot: Epoch) {
        let known = self.known.as_ref().map(|view| view.id.epoch);
        let latest = known.max(self.app.inbox.state().map(|state| state.view.epoch));
        if ballot > self.founding.promised && Some(ballot) > latest {
            debug!(%ballot, "answered a founder's first round");
            // Whatever it had confirmed is void from here on, and must not show in the answer.
            (self.founding.promised, self.founding.pledge) = (ballot, None);
            let (candidate, answered) = (cx.new_member(), self.standing(cx));
            self.founding.pledge = Some(Pledge {
                ballot,
                founder: from.clone(),
                candidate,
                answered,
                stage: Stage::Answered,
            });
        }
        if let Some(pledge) = self.founding.pledge.as_ref().filter(|pledge| pledge.ballot == ballot)
        {
            let (candidate, standing) =
                (pledge.candidate.clone(), Box::new(pledge.answered.clone()));
            self.tell(cx, from, Anew::Answer { ballot, candidate, standing });
        }
    }

    fn handle_confirm(
        &mut self,
        cx: &mut Context,
        ballot: Epoch,
        candidate: &Member,
        founder: Member,
    ) {
        let now = self.standing(cx);
        let ours = |pledge: &&mut Pledge| pledge.ballot == ballot && pledge.candidate == *candidate;
        let Some(pledge) = self.founding.pledge.as_mut().filter(ours) else { return };
        let then = &pledge.answered;
        if pledge.stage != Stage::Answered {
            let (to, confirmed) = (pledge.founder.clone(), pledge.stage == Stage::Confirmed);
            if confirmed {
                self.tell(cx, &to, Anew::Confirmed(ballot));
            }
        } else if (&now.place, now.state, now.roster_digest)
            != (&then.place, then.state, then.roster_digest)
        {
            debug!("would not confirm, having moved since the first round");
        } else {
            debug!(group = %cx.charter.name, "gave up the old chain for a new epoch");
            pledge.stage = Stage::GivenUp;
            self.give_up(cx);
            self.founding.witness = (now.place.witness)
                .filter(|witness| witness.backed.as_ref().is_none_or(|backed| *backed == founder))
                .map(|witness| Witness { backed: Some(founder), ..witness });
        }
    }

    /// Installs an epoch's first view, if this server is still pledged to it and listed in it.
    fn enter_first_view(&mut self, cx: &mut Context, view: &Arc<View>) -> bool {
        let pledge = self
            .founding
            .confirmed()
            .filter(|pledge| view.id.epoch == pledge.ballot && view.id.number == 1);
        let Some(me) = pledge.and_then(|pledge| view.rank_of(&pledge.candidate)) else {
            return false;
        };
        self.founding.close();
        if self.app.inbox.state().is_none() {
            self.app.inbox.push_event(cx.now, Event::Reset);
        }
        self.journal.record(cx, view, &[], Duration::ZERO);
        self.install(cx, view.clone(), me, Shape::Tree);
        true
    }

    /// Returns whether the role has changed, or has something new to do.
    pub(super) fn step_seeking(&mut self, cx: &mut Context) -> bool {
        if self.has_primary() || matches!(self.role, Role::Left) {
            self.survey.stop();
            let Founding { founder, forced, order, .. } = &mut self.founding;
            (*founder, *forced, *order) = Default::default();
            return false;
        }
        self.survey.poll(cx, self.known.as_deref());
        self.repeat_order(cx);
        if self.leaving_since.is_some() {
            return false;
        }
        if let Some(pledge) = &mut self.founding.pledge
            && pledge.stage == Stage::GivenUp
            && self.app.inbox.is_drained()
        {
            pledge.stage = Stage::Confirmed;
            let (founder, ballot) = (pledge.founder.clone(), pledge.ballot);
            self.tell(cx, &founder, Anew::Confirmed(ballot));
        }
        if self.founding.founder.is_some() {
            self.step_founder(cx)
        } else {
            cx.is_due(self.rest_until) && (self.follow_primary(cx) || self.begin_founding(cx))
        }
    }

    pub(super) fn rest(&mut self, cx: &mut Context) {
        self.rest_until = cx.now + cx.beat() / 2 + cx.jitter(cx.beat());
    }

    fn follow_primary(&mut self, cx: &mut Context) -> bool {
        let standings = self.survey.standings();
        let primaries =
            standings.values().map(|standing| &standing.place).filter(|place| place.primary);
        let views = primaries.clone().filter_map(|place| place.view.as_ref());
        let Some(view) = views
            .filter(|view| live_members(view, &standings) >= view.majority())
            .max_by_key(|view| view.id)
            .cloned()
        else {
            return false;
        };
        let known =
            self.known.as_ref().map(|known| known.id).filter(|known| known.epoch == view.id.epoch);
        if !matches!(self.role, Role::Seeking) {
            if known.is_none() {
                warn!(group = %cx.charter.name, "the group has been formed anew without this server");
                self.give_up(cx);
            }
            return known.is_none();
        }
        // There is no point in giving up a state for a snapshot that cannot lead to admission. This
        // also rules out a view that still lists this server, whose state may be the best there is.
        if known > Some(view.id)
            || !view.members.iter().all(|member| standings.contains_key(&member.server))
        {
            return false;
        }
        // The younger half has the least other work to do.
        let willing = primaries
            .filter_map(|place| place.me.as_ref())
            .filter_map(|member| view.rank_of(member));
        let half = view.members.len() / 2;
        let Some(donor) = willing.max_by_key(|&rank| (rank >= half, cx.host.rng.u32(..))) else {
            return false;
        };
        self.founding.close();
        self.app.remember(cx, view.id.epoch);
        self.role =
            Role::Learning(Box::new(Learner::begin(cx, view.clone(), view.members[donor].clone())));
        true
    }

    fn begin_founding(&mut self, cx: &mut Context) -> bool {
        match self.finding(cx) {
            Finding::Found(plan) if plan.founder == cx.host.server => {
                let others =
                    self.survey.standings().into_values().map(|standing| standing.highest_round);
                let highest_round = others.fold(self.standing(cx).highest_round, u64::max);
                self.founding.founder = Some(Founder::begin(cx, plan, highest_round));
                true
            }
            _ => false,
        }
    }

    fn step_founder(&mut self, cx: &mut Context) -> bool {
        let gone = self.founding.gone(cx.now);
        let Some(step) = self.founding.founder.as_mut().and_then(|founder| founder.poll(cx, &gone))
        else {
            return false;
        };
        match step {
            Step::Ask(questions) => {
                questions.into_iter().for_each(|(to, question)| self.tell(cx, &to, question))
            }
            // The founder checks itself last: it must still be pledged to its own ballot.
            Step::Found(view) if self.enter_first_view(cx, &view) => {
                let standing = Box::new(self.standing(cx));
                cx.charter
                    .roster
                    .iter()
                    .for_each(|server| cx.send_anew(server, Anew::Standing(standing.clone())));
            }
            Step::Found(_) | Step::Failed => {
                self.founding.founder = None;
                self.survey.hurry();
                self.rest(cx);
            }
        }
        true
    }

    pub fn force(&mut self, cx: &mut Context, gone: Vec<Name>) -> Result<(), ForceError> {
        let standings = self.survey.standings();
        if self.has_primary() || standings.values().any(|standing| standing.place.primary) {
            return Err(ForceError::HasPrimary);
        }
        let views = standings.values().filter_map(|standing| standing.place.view.as_ref());
        let listed = |server| views.clone().any(|view| view.rank_of_server(server).is_some());
        for server in &gone {
            if *server == cx.host.server || standings.contains_key(server) {
                return Err(ForceError::StillAnswers(server.clone()));
            } else if !cx.charter.roster.contains(server)
                && !self.peers().any(|peer| peer == server)
                && !listed(server)
            {
                return Err(ForceError::NotOnRoster(server.clone()));
            }
        }
        warn!(group = %cx.charter.name, ?gone, "an operator has named servers as gone for good");
        self.founding.order = Some(Order { gone, until: cx.now + FORCE_LASTS, repeat_at: cx.now });
        Ok(())
    }

    fn repeat_order(&mut self, cx: &mut Context) {
        if let Some(order) = self.founding.order.as_mut().filter(|order| cx.now < order.until)
            && cx.every(cx.beat(), &mut order.repeat_at)
        {
            let word = Anew::Force(order.gone.clone());
            cx.charter.roster.iter().for_each(|server| self.tell(cx, server, word.clone()));
        }
    }
}
