//! Which group holds a key, who owns it, and the way to that server.

mod allowance;
mod census;
mod directory;
mod group;
mod inquiry;
mod passes;
mod paths;
mod pieces;
mod referrals;
mod rivals;
mod search;
mod slots;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use allowance::{Allowance, Expense};
use census::Census;
pub use census::Extent;
pub use directory::{Directory, GroupId, Scanned};
pub use group::{Membership, Reach};
use inquiry::Inquiries;
use passes::Passes;
use paths::{Paths, Way};
use rivals::{Pair, Rivals};
pub use search::Goal;
use search::Search;
use viewsync_proto::{Configuration, Name, Time};
use viewsync_replica::{Answer, Batch, Claim, Placement, Process, Route, Term};

use crate::timing::{ASK_AGAIN, Clock, DEAD_PATH_IS_TRIED_EVERY, NEWS_LASTS};
use crate::wire::{Question, Reply, Sender, encode};
use crate::work::Ration;
use crate::{Action, AskFailure, Config, FiledServers, Layout};

/// What a question was asked for.
#[derive(Clone, Copy)]
pub enum Purpose {
    Batch(GroupId),
    Feed(GroupId),
    /// A step of a move.
    Instruction(GroupId),
    /// To see that the way to the owner is open.
    Test(GroupId),
    Search(Goal),
    /// To hear of groups that the file lacks.
    Census(Extent),
    /// To see whether this one exists.
    Inquiry(GroupId),
    /// To see whether the second group serves keys of the first.
    Rival(Pair),
    /// Only to tell.
    Notice,
    Referral(GroupId),
    /// To see whether what has failed is back: the usual way to this group's owner, or else a relay.
    Trial(Option<GroupId>),
}

/// A question that is under way.
pub struct Asked {
    pub purpose: Purpose,
    pub at: Time,
    to: Name,
    way: Way,
    first_hop: Name,
}

/// Where a reply goes.
#[derive(Clone, Copy)]
pub enum Asker {
    /// With this router's own ticket.
    Local(u64),
    /// With the driver's.
    Remote(u64),
}

pub struct Net {
    pub config: Config,
    pub clock: Clock,
    pub random: fastrand::Rng,
    pub groups: Directory,
    pub servers: Box<dyn FiledServers>,
    /// The addresses of servers that the file lacks.
    introduced: BTreeMap<Name, String>,
    paths: Paths,
    pub passes: Passes,
    /// For choosing which changes each follower is sent.
    pub filtering: Ration,
    /// For costly checks of commands against their user's rules, by user.
    pub checking: BTreeMap<String, Ration>,
    /// The latest moment with any of those, and their steps in it.
    pub checked: (Time, usize),
    allowance: Allowance,
    searches: BTreeMap<Goal, Search>,
    /// When each lookup last ended, and whether for lack of time.
    looked_up: BTreeMap<Goal, (Time, bool)>,
    census: Census,
    /// Every group in the file has a prefix. One with none leaves no keys for a later group.
    has_keys_left: bool,
    inquiries: Inquiries,
    rivals: Rivals,
    asked: BTreeMap<u64, Asked>,
    tickets: u64,
    pub actions: VecDeque<Action>,
    /// What this router has asked itself, and replied.
    pub own_questions: VecDeque<(u64, Question)>,
    pub own_replies: VecDeque<(u64, Reply)>,
    /// Something has been learnt that a client or a feed may be waiting for.
    pub has_news: bool,
}

impl Net {
    pub fn new(config: Config) -> Net {
        let (clock, groups, servers, introduced, paths, searches, looked_up) = Default::default();
        let (asked, tickets, actions, own_questions, own_replies, has_news) = Default::default();
        let random = fastrand::Rng::with_seed(config.seed);
        Net {
            config,
            clock,
            random,
            groups,
            servers,
            introduced,
            paths,
            passes: Passes::default(),
            filtering: Ration::default(),
            checking: BTreeMap::new(),
            checked: Default::default(),
            allowance: Allowance::default(),
            searches,
            looked_up,
            census: Census::default(),
            has_keys_left: true,
            inquiries: Inquiries::default(),
            rivals: Rivals::default(),
            asked,
            tickets,
            actions,
            own_questions,
            own_replies,
            has_news,
        }
    }

    pub fn file(&mut self, layout: Layout) {
        self.paths.file(&self.config.server, &layout);
        let mut shares = layout.groups.values().map(|it| &it.settings.share);
        self.has_keys_left = shares.all(|it| !it.prefix.is_empty() || it.is_none());
        self.groups.file(layout.groups);
        self.note_dropped_servers(&*layout.servers);
        (self.servers, self.has_news) = (layout.servers, true);
        self.looked_up.clear();
        self.count_the_heard();
        self.widen_searches();
    }

    /// Takes note of what a group has agreed on.
    pub fn learn(&mut self, id: GroupId, configuration: &Arc<Configuration>) {
        let (group, me) = (&mut self.groups[id], &self.config.server);
        let Ok(settings) = (self.config.read_settings)(configuration) else { return };
        // If every member asked for another share, as a wrong file would have it, the group would agree.
        if let Some(filed) = &group.filed
            && (filed.roster.contains(me) || configuration.lists(me))
            && filed.settings.share != settings.share
        {
            self.actions.push_back(Action::Correct(group.name.clone(), configuration.clone()));
        }
        let is_new = group.agreed_share() != Some(&settings.share)
            || group.is_movable() != settings.is_movable;
        group.agreed = Some((configuration.clone(), settings));
        if is_new {
            self.groups.note_share(id);
        }
    }

    /// Cluster clients are not sent to a piece's new group until every server has had time to hear of that.
    pub fn hear_of_pieces(&mut self, claims: &[Claim]) {
        for id in self.groups.hear_of_pieces(claims) {
            (self.groups[id].owner_since, self.has_news) = (self.clock.now, true);
        }
    }

    pub fn set_reach(&mut self, id: GroupId, reach: Reach) {
        if self.groups[id].reach != reach {
            if let Reach::Owner(placement) = &reach {
                self.learn(id, &placement.view().configuration);
                self.searches.remove(&Goal::Owner(id));
            }
            let group = &mut self.groups[id];
            if let Reach::Owner(placement) = &reach {
                group.note_owner(placement.owner(), self.clock.now);
            }
            group.lost_owner_at = group.placement().map(|_| self.clock.running);
            (group.reach, group.approach, self.has_news) = (reach, Default::default(), true);
            self.note_reach(id);
        }
    }

    /// Takes the word of this server's own replica.
    pub fn set_route(&mut self, id: GroupId, route: Route) {
        self.groups[id].membership.get_or_insert_default().route = route.clone();
        let reach = match route {
            Route::Loading => Reach::Loading,
            Route::Minority => Reach::Minority,
            Route::Primary(placement) => Reach::Owner(placement),
        };
        self.set_reach(id, reach);
    }

    /// Takes another server's word, if this one is not a member. A server on the roster that has been
    /// restarted forwards nothing, but waits until it has caught up.
    fn hear(&mut self, id: GroupId, heard: Placement, asked_at: Time) {
        let (group, configuration) = (&mut self.groups[id], &heard.view().configuration);
        let is_restarted = group.membership.as_ref().is_some_and(|it| !it.summary.has_caught_up);
        if !group.is_outside() {
        } else if is_restarted && configuration.lists(&self.config.server) {
            self.learn(id, configuration);
            self.set_reach(id, Reach::Loading);
        } else {
            (group.confirmed_at, self.has_news) = (Some(asked_at), true);
            if group.placement().is_none_or(|known| heard.is_news_after(known)) {
                self.set_reach(id, Reach::Owner(heard));
            }
        }
    }

    /// The term in which the group's owner may be asked something now. If there is none, that is seen to.
    ///
    /// A write that goes into a dead connection is in doubt, and after a loss it stays so. A server outside the
    /// group knows of no such loss, so it first tests a connection on which it has not lately been answered.
    pub fn open_term(&mut self, id: GroupId, is_for_writes: bool) -> Option<Term> {
        let group = &self.groups[id];
        let Some((term, owner)) = group.placement().map(|it| (it.term(), it.owner())) else {
            self.seek_owner(id);
            return None;
        };
        if group.approach.is_being_tested || !self.clock.has_reached(group.approach.not_before) {
            return None;
        }
        if is_for_writes && group.is_outside() {
            let relay = self.paths.relay_to(owner, &self.way_to(id), self.clock.now);
            if !self.is_fresh(self.paths.answered_at(relay.as_ref().unwrap_or(owner))) {
                let test = Question::Locate {
                    group: group.name.clone(),
                    known: Some(term),
                    is_overdue: false,
                };
                self.ask_owner(id, test, Purpose::Test(id));
                self.groups[id].approach.is_being_tested = true;
                return None;
            }
        }
        Some(term)
    }

    pub fn is_fresh(&self, asked_at: Option<Time>) -> bool {
        asked_at.is_some_and(|at| self.clock.now - at < self.clock.paced(NEWS_LASTS))
    }

    fn way_to(&self, id: GroupId) -> Way {
        self.groups[id].approach.detour.as_ref().map_or(Way::Usual, |it| it.0.clone())
    }

    fn end_trial(&mut self, group: Option<GroupId>, asked: &Asked, has_passed: bool) {
        let detour = group.map(|id| &mut self.groups[id].approach.detour);
        match (detour, has_passed) {
            (None, true) => self.paths.note_passed_trial(&asked.to),
            (Some(detour), true) => *detour = None,
            (Some(Some((_, due))), false) => *due = self.clock.now + DEAD_PATH_IS_TRIED_EVERY,
            (_, false) => {}
        }
    }

    /// Call it only with an [open term](Net::open_term). Returns the ticket.
    pub fn ask_owner(&mut self, id: GroupId, question: Question, purpose: Purpose) -> u64 {
        let owner = self.groups[id].placement().expect("a term is open").owner().clone();
        let group = &mut self.groups[id];
        if let Some((_, due)) = group.approach.detour.as_mut().filter(|it| it.1 <= self.clock.now) {
            *due = Time::NEVER;
            let (group, known) = (group.name.clone(), group.term());
            let trial = Question::Locate { group, known, is_overdue: false };
            self.ask(owner.clone(), Way::Usual, trial, Purpose::Trial(Some(id)));
        }
        self.ask(owner, self.way_to(id), question, purpose)
    }

    /// Likewise.
    pub fn send_batch(&mut self, id: GroupId, batch: Batch) -> u64 {
        self.send_batch_for(id, batch, Purpose::Batch(id))
    }

    pub fn send_batch_for(&mut self, id: GroupId, mut batch: Batch, purpose: Purpose) -> u64 {
        let (group, me) = (&self.groups[id], &self.config.server);
        let remote = group.placement().map(Placement::owner).filter(|owner| *owner != me);
        let sender = remote.map(|it| Sender { server: me.clone(), pass: self.passes.held_for(it) });
        batch.process = remote.map(|_| Process::new(me, self.config.seed));
        self.ask_owner(id, Question::Execute(group.name.clone(), batch, sender), purpose)
    }

    fn ask(&mut self, to: Name, way: Way, question: Question, purpose: Purpose) -> u64 {
        if let Some(relay) = self.paths.begin_trial(&to, self.clock.now) {
            self.ask(relay, Way::Direct, Question::Groups(None, None), Purpose::Trial(None));
        }
        let (ticket, mut first_hop) = (self.new_ticket(), to.clone());
        if to == self.config.server {
            self.own_questions.push_back((ticket, question));
        } else {
            let mut encoded = encode(&question);
            if let Some(relay) = self.paths.relay_to(&to, &way, self.clock.now) {
                (first_hop, encoded) = (relay, encode(&Question::Relay(to.clone(), encoded)));
            }
            self.actions.push_back(Action::Ask(ticket, first_hop.clone(), encoded));
        }
        self.asked.insert(ticket, Asked { purpose, at: self.clock.now, to, way, first_hop });
        ticket
    }

    pub fn new_ticket(&mut self) -> u64 {
        self.tickets += 1;
        self.tickets
    }

    pub fn reply(&mut self, asker: Asker, reply: Reply) {
        match asker {
            Asker::Local(ticket) => self.own_replies.push_back((ticket, reply)),
            Asker::Remote(ticket) => self.actions.push_back(Action::Reply(ticket, encode(&reply))),
        }
    }

    /// Learns what it can from a reply, and returns it unless it was for this part alone.
    pub fn handle_reply(
        &mut self,
        ticket: u64,
        reply: Result<Reply, AskFailure>,
    ) -> Option<(Asked, Reply)> {
        let asked = self.asked.remove(&ticket)?;
        let has_relay_failed =
            reply.is_err() && asked.first_hop != asked.to && !matches!(asked.way, Way::Through(_));
        match reply {
            // A relay says so in place of a confirmation if it has been paused, which it may well be again.
            Ok(Reply::Answer(Answer::InDoubt)) if asked.first_hop != asked.to => {
                self.avoid(&asked.first_hop)
            }
            Ok(_) => self.paths.note_answer(asked.first_hop.clone(), asked.at),
            Err(_) => self.avoid(&asked.first_hop),
        }
        let reply = reply.unwrap_or_else(Reply::Failed);
        if let Reply::Answer(Answer::Replies(..) | Answer::Happened(..)) | Reply::News(_) = reply {
            self.paths.note_batch(&asked.to, self.clock.now);
        }
        if let Reply::ShowPass(pass) = reply {
            self.passes.receive(asked.to.clone(), pass);
        }
        let id = match asked.purpose {
            Purpose::Batch(id)
            | Purpose::Instruction(id)
            | Purpose::Feed(id)
            | Purpose::Test(id) => id,
            Purpose::Notice => return None,
            Purpose::Trial(group) => {
                self.end_trial(group, &asked, !matches!(reply, Reply::Failed(_)));
                return None;
            }
            Purpose::Census(extent) => {
                self.handle_census_reply(extent, &asked, reply);
                return None;
            }
            Purpose::Inquiry(id) => {
                self.handle_inquiry_reply(id, ticket, asked, reply);
                return None;
            }
            Purpose::Rival(pair) => {
                self.handle_rival_reply(pair, ticket, asked, reply);
                return None;
            }
            Purpose::Referral(id) => {
                self.handle_referral_reply(id, &reply);
                return None;
            }
            Purpose::Search(goal) => {
                self.handle_search_reply(goal, &asked, reply);
                return None;
            }
        };
        // A relay may decline too.
        if !matches!(reply, Reply::Failed(_) | Reply::Declined) {
            self.note_owners_reply(id);
        }
        if matches!(reply, Reply::Failed(AskFailure::NotDelivered))
            && !has_relay_failed
            && self.groups[id].placement().is_some_and(|it| *it.owner() == asked.to)
        {
            self.take_next_way(id, &asked);
        }
        let Purpose::Test(_) = asked.purpose else { return Some((asked, reply)) };
        (self.groups[id].approach.is_being_tested, self.has_news) = (false, true);
        if !matches!(reply, Reply::SameTerm) {
            self.note_turned_back(id);
        }
        if let Reply::Lead(lead) = reply {
            self.follow_lead(lead, asked.at);
        }
        None
    }

    fn avoid(&mut self, server: &Name) {
        let may_turn = || self.allowance.spend(&self.clock, Expense::Detour);
        self.paths.note_failure(server, self.clock.now, may_turn);
    }

    /// The library goes around a dead path between two members, but not one from outside the group.
    fn take_next_way(&mut self, id: GroupId, failed: &Asked) {
        if !self.groups[id].is_outside() || failed.way != self.way_to(id) {
            return;
        }
        let others = self.informants(id);
        let next = match failed.way {
            Way::Usual if failed.first_hop != failed.to => Some(Way::Aside),
            Way::Usual | Way::Aside => self.random.choice(others).map(Way::Through),
            Way::Through(_) | Way::Direct => None,
        };
        self.groups[id].approach.detour =
            next.map(|way| (way, self.clock.now + DEAD_PATH_IS_TRIED_EVERY));
    }

    /// The members other than the owner, beginning with the one after it.
    fn informants(&self, id: GroupId) -> Vec<Name> {
        let Some(placement) = self.groups[id].placement() else { return Vec::new() };
        let members = placement.view().members.iter().map(|member| &member.server);
        let after = members.clone().cycle().skip_while(|it| *it != placement.owner()).skip(1);
        after.take(members.len() - 1).filter(|it| **it != self.config.server).cloned().collect()
    }

    /// The owner has not done what it was asked, so the next try waits, and another owner is looked for.
    pub fn note_turned_back(&mut self, id: GroupId) {
        let group = &mut self.groups[id];
        let pause =
            (group.approach.pause * 2).clamp(Duration::from_millis(1), self.clock.paced(ASK_AGAIN));
        (group.approach.pause, group.approach.not_before) = (pause, self.clock.running + pause);
        group.confirmed_at = None;
        self.seek_owner(id);
    }

    pub fn note_served(&mut self, id: GroupId, asked_at: Time) {
        let group = &mut self.groups[id];
        (group.approach.pause, group.confirmed_at) = (Duration::ZERO, Some(asked_at));
        if group.placement().is_some() {
            self.searches.remove(&Goal::Owner(id));
        }
    }
}
