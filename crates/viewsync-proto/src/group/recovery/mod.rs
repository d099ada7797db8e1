//! What a server does with no primary: ask the others where they stand and, if the group has never
//! run or its majority has died, found a new epoch with them.
//!
//! This runs beside whatever role the server has, since a member in a minority takes part too.

mod bystander;
mod founder;
mod orders;
mod plan;
mod survey;
mod voter;

use std::collections::VecDeque;
use std::sync::Arc;

use tracing::{error, warn};

pub(crate) use self::bystander::Bystander;
use self::founder::{Founder, Progress};
use self::orders::Orders;
use self::plan::{Finding, Standings, judge, roster_in_question};
pub(crate) use self::survey::Survey;
use self::voter::Voter;
use super::context::Context;
use crate::action::{ForceError, InitError};
use crate::configuration::Identity;
use crate::link::Source;
use crate::name::Name;
use crate::ranks::Rank;
use crate::settings::FirstStart;
use crate::status::{Need, Wait, Why};
use crate::time::Time;
use crate::view::{Epoch, View};
use crate::wire::{Force, Recovery as Message, Split, Standing};

/// What recovery needs the rest of the group to do.
pub(crate) enum Demand {
    /// Stop being a member or a learner for good, but keep the state.
    GiveUp,
    /// Install a new epoch's first view. Its founder also tells everyone of it.
    Enter { view: Arc<View>, me: Rank, as_founder: bool },
}

pub(crate) struct Recovery {
    survey: Survey,
    voter: Voter,
    founder: Option<Founder>,
    orders: Orders,
    split: Option<Split>,
    /// No new attempt to found begins before this.
    rest_until: Time,
    /// The founder is one of its own voters. These are their messages to each other.
    to_self: VecDeque<Message>,
}

impl Recovery {
    pub fn new(now: Time, first_start: FirstStart) -> Recovery {
        let (survey, voter, founder, split, rest_until, to_self) = Default::default();
        let orders = Orders::new(now, first_start);
        Recovery { survey, voter, founder, orders, split, rest_until, to_self }
    }

    pub fn survey(&self) -> &Survey {
        &self.survey
    }

    /// Something has changed, so the answers are out of date.
    pub fn ask_again(&mut self) {
        self.survey.hurry();
    }

    /// This server's file has changed. An `init` was about the roster in the old one.
    pub fn handle_reload(&mut self) {
        self.orders.withdraw_init();
        self.survey.hurry();
    }

    pub fn handle_connected(&mut self, cx: &mut Context, server: &Name) {
        self.survey.handle_connected(cx, server);
    }

    /// Its last answer no longer counts.
    pub fn forget(&mut self, server: &Name) {
        self.survey.forget(server);
    }

    /// Adds to a standing what this server has heard, and promised to founders.
    pub fn complete(&self, mut standing: Standing, is_seeker: bool) -> Standing {
        self.voter.complete(&mut standing, is_seeker);
        let notes = self
            .survey
            .answers()
            .filter_map(|(server, it)| Some((it.note.as_ref()?.as_of, server)));
        let informant = notes.max().map(|(_, server)| server.clone());
        Standing { split: self.split, informant, ..standing }
    }

    /// Whether this server has confirmed that epoch, and so may be listed in its first view.
    pub fn awaits(&self, epoch: Epoch) -> bool {
        self.voter.awaits(epoch)
    }

    pub fn has_given_up(&self) -> bool {
        self.voter.has_given_up()
    }

    /// This server has joined a chain of views, or begun to.
    pub fn conclude(&mut self) {
        self.voter.release();
        (self.founder, self.split) = (None, None);
        self.orders.withdraw_init();
        self.orders.forget_force();
    }

    /// This server has a primary, or has left.
    pub fn stand_by(&mut self, cx: &mut Context) {
        if self.survey.stop(cx) {
            self.founder = None;
            self.orders.forget_force();
            self.to_self.clear();
        }
    }

    /// Each server hears of a split once, and then tells everyone until it is in another epoch.
    pub fn handle_split(&mut self, cx: &Context, split: Split) -> Option<Demand> {
        self.split.is_none().then(|| {
            error!(
                group = %cx.group(), epochs = ?split.0,
                "the group has had two primaries, so both have stopped: an operator must discard one side"
            );
            self.split = Some(split);
            Demand::GiveUp
        })
    }

    /// `own` is this server's standing. An `Inquire` has been answered already.
    pub fn handle(
        &mut self,
        cx: &mut Context,
        own: &Standing,
        source: &Source,
        message: Message,
    ) -> Option<Demand> {
        let from = &source.server;
        match message {
            Message::Inquire | Message::Claim(_) => self.survey.meet(cx, from),
            Message::Exists => self.survey.record_stranger(cx.now, from),
            Message::Standing(standing) => {
                let first = standing.place.view.clone();
                self.survey.record(cx, own, source, *standing);
                return first.and_then(|view| self.enter(view, false));
            }
            Message::Prepare(ballot) => {
                let answer = self.voter.handle_prepare(cx, own, from, ballot)?;
                if from != cx.server() {
                    self.rest(cx);
                }
                self.tell(cx, own, from, answer);
            }
            Message::Promise { ballot, candidate, standing } => {
                self.founder.as_mut()?.handle_promise(from, ballot, candidate, *standing);
            }
            Message::Confirm { ballot, candidate, founder } => {
                let gives_up = self.voter.handle_confirm(cx, own, ballot, &candidate, founder);
                return gives_up.then_some(Demand::GiveUp);
            }
            Message::Confirmed(ballot) => self.founder.as_mut()?.handle_confirmed(from, ballot),
            Message::Force(force) if !own.place.primary => self.orders.hear_force(cx, force),
            Message::Force(_) => {}
            Message::Split(split) => {
                let epoch = own.place.view.as_ref()?.id.epoch;
                return self.handle_split(cx, Some(split).filter(|it| it.0.contains(&epoch))?);
            }
        }
        None
    }

    fn enter(&self, view: Arc<View>, as_founder: bool) -> Option<Demand> {
        let me = self.voter.rank_in_first_view(&view)?;
        Some(Demand::Enter { view, me, as_founder })
    }

    fn tell(&mut self, cx: &mut Context, own: &Standing, to: &Name, message: Message) {
        if to == cx.server() {
            self.to_self.push_back(message);
        } else {
            cx.send_recovery(to, self.credential(own), message);
        }
    }

    /// What shows that this server is no stranger to the group. A newcomer learns it from the first
    /// member that answers, and needs it for those whose files do not name it.
    fn credential(&self, own: &Standing) -> Option<Identity> {
        own.identity().or_else(|| self.survey.answers().find_map(|(_, it)| it.identity()))
    }

    fn rest(&mut self, cx: &mut Context) {
        self.rest_until = cx.now + cx.beat() / 2 + cx.jitter(cx.beat());
    }

    /// The newest view that some answer shows to be a live primary, unless it is one side of a split.
    pub fn live_primary(&self) -> Option<&Arc<View>> {
        let view = self.survey.live_primary().filter(|_| self.founder.is_none())?;
        self.split.is_none_or(|split| !split.0.contains(&view.id.epoch)).then_some(view)
    }

    /// Only for a server with no primary. `has_heard` is whether its application has caught up with
    /// its events.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        own: &Standing,
        has_heard: bool,
        is_leaving: bool,
    ) -> Option<Demand> {
        let neighbours = if own.note.is_none() { self.orders.neighbours() } else { &[] };
        if self.survey.poll(cx, own, self.credential(own), neighbours) {
            self.repeat_news(cx, own);
        }
        if is_leaving {
            return None;
        }
        if let Some((founder, confirmed)) = self.voter.poll(cx, has_heard) {
            self.tell(cx, own, &founder, confirmed);
        }
        if let Some(view) = self.live_primary() {
            return self.meet_primary(cx, own, view.clone());
        }
        if self.founder.is_none()
            && cx.is_due(self.rest_until)
            && let Finding::Found(plan) = self.finding(cx, own, &Standings::new())
            && plan.founder == *cx.server()
        {
            let others = self.survey.answers().map(|(_, it)| it.highest_round);
            self.founder = Some(Founder::begin(cx, plan, others.fold(own.highest_round, u64::max)));
        }
        self.drive_founder(cx, own)
    }

    /// A message that this server has sent to itself, to be handled like any other.
    pub fn take_own_message(&mut self) -> Option<Message> {
        self.to_self.pop_front()
    }

    fn repeat_news(&mut self, cx: &mut Context, own: &Standing) {
        let force = self.orders.force_to_repeat(cx.now).cloned().map(Message::Force);
        for news in self.split.map(Message::Split).into_iter().chain(force) {
            for server in self.survey.asked() {
                cx.send_recovery(server, self.credential(own), news.clone());
            }
        }
    }

    fn meet_primary(&mut self, cx: &Context, own: &Standing, view: Arc<View>) -> Option<Demand> {
        // The group was started or forced as if this server's state did not exist. To follow it
        // would throw away what may be the only copy.
        if let Some(state) = own.state.filter(|_| own.has_state_of_other_than(view.identity))
            && view.configuration.lists(cx.server())
        {
            self.split = None;
            return self.handle_split(cx, Split([state.view.epoch, view.id.epoch]));
        }
        let is_left_behind = own.place.view.as_ref()?.id.epoch != view.id.epoch;
        if is_left_behind && own.place.me.is_some() && !self.has_given_up() {
            warn!(group = %cx.group(), "the group has been formed anew without this server");
        }
        is_left_behind.then_some(Demand::GiveUp)
    }

    /// `firm` are the answers to a founder's first round, which override the survey's.
    fn finding(&self, cx: &Context, own: &Standing, firm: &Standings) -> Finding {
        let mut standings = self.standings(cx, own);
        standings.extend(firm);
        let mandate = self.orders.mandate(cx, &roster_in_question(cx.server(), &standings));
        judge(cx.server(), &mandate, &standings, &self.survey.strangers())
    }

    fn standings<'a>(&'a self, cx: &'a Context, own: &'a Standing) -> Standings<'a> {
        self.survey.answers().chain([(cx.server(), own)]).collect()
    }

    fn drive_founder(&mut self, cx: &mut Context, own: &Standing) -> Option<Demand> {
        let mut founder = self.founder.take()?;
        let progress = founder.poll(cx, |cx, firm| self.finding(cx, own, firm));
        let entry = match progress {
            Progress::Asking(questions) => {
                self.founder = Some(founder);
                questions.into_iter().for_each(|(to, question)| self.tell(cx, own, &to, question));
                return None;
            }
            // The founder checks itself last: it must still be pledged to its own ballot.
            Progress::Confirmed(view) => self.enter(view, true),
            Progress::Failed => None,
        };
        if entry.is_none() {
            self.survey.hurry();
            self.rest(cx);
        }
        entry
    }

    /// Whom this server waits for before there can be a primary that it is in, and what else it needs.
    pub fn obstacles(&self, cx: &Context, own: &Standing) -> (Vec<Wait>, Option<Need>) {
        // It is wanted in a group that was forced as if its state did not exist, and will not give that up.
        if let Some(view) = self.live_primary()
            && own.has_state_of_other_than(view.identity)
            && own.wanted.as_ref().is_some_and(|wanted| wanted.lists(cx.server()))
        {
            let rivals = view.members.iter().map(|member| member.server.clone());
            let waits = rivals.map(|server| Wait { server, why: Why::Diverged });
            return (waits.collect(), Some(Need::Choice));
        }
        let (mut waits, need) = match self.finding(cx, own, &Standings::new()) {
            Finding::Wait(waits, need) => (waits, need),
            Finding::Found(_) => Default::default(),
        };
        let unconfirmed = self.founder.iter().flat_map(Founder::unconfirmed);
        waits.extend(unconfirmed.map(|server| Wait { server: server.clone(), why: Why::Silent }));
        (waits, self.split.map(|_| Need::Choice).or(need))
    }

    pub fn init(&mut self, cx: &mut Context, own: &Standing) -> Result<(), InitError> {
        let noted = self.survey.answers().filter(|(_, it)| it.note.is_some()).map(|(it, _)| it);
        let own_note = own.note.as_ref().map(|_| cx.server());
        if let Some(server) =
            own_note.into_iter().chain(noted).chain(self.survey.strangers()).next()
        {
            return Err(InitError::Remembered(server.clone()));
        }
        self.orders.init(cx.now);
        Ok(())
    }

    pub fn force(
        &mut self,
        cx: &mut Context,
        own: &Standing,
        gone: Vec<Name>,
    ) -> Result<(), ForceError> {
        if self.survey.answers().any(|(_, standing)| standing.place.primary) {
            return Err(ForceError::HasPrimary);
        }
        for server in &gone {
            if server == cx.server()
                || self.survey.has_answer_from(server)
                || self.survey.strangers().contains(&server)
            {
                return Err(ForceError::StillAnswers(server.clone()));
            } else if !self.survey.asked().any(|asked| asked == server) {
                return Err(ForceError::NotOnRoster(server.clone()));
            }
        }
        warn!(group = %cx.group(), ?gone, "an operator has named servers as gone for good");
        let roster = roster_in_question(cx.server(), &self.standings(cx, own));
        self.orders.force(cx.now, Force { roster, gone });
        self.survey.hurry();
        Ok(())
    }
}
