//! Finding a group's owner, or that it has none, and answering other servers that are doing so.
//!
//! A server asks only when it has a reason to. It asks those that should have the group, whoever they refer it
//! to, and a fixed few others, one after another and without waiting for a slow one. So what a search costs
//! does not grow with the fleet.

use std::collections::VecDeque;

use bytes::Bytes;
use viewsync_proto::{MAX_MEMBERS, Name, Time};
use viewsync_replica::{Route, Term};

use super::{Asked, Expense, GroupId, Net, Purpose, Reach, Way};
use crate::Action;
use crate::limits::UNFILED_NAMES;
use crate::timing::*;
use crate::wire::{Lead, Question, Reply};

/// A correct server refers to a roster from its file and an agreed one.
const MOST_REFERRALS: usize = 2 * MAX_MEMBERS;
pub(super) const MOST_CANDIDATES: usize = 2 * MOST_REFERRALS;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Goal {
    /// It goes on for as long as it is wanted. The others are *lookups*, which ask each server once.
    Owner(GroupId),
    /// For the group of a key, which is guessed to be this one.
    Key(Option<GroupId>),
    /// For what a member's file lacks.
    Roster(GroupId),
}

pub struct Search {
    key: Option<Bytes>,
    /// The next to be asked comes first.
    candidates: VecDeque<Candidate>,
    began: Time,
    wanted_at: Time,
    /// When a member last gave a view, or else when it began.
    vouched_at: Time,
    /// When it first asked, since a member last gave a view or the owner answered anything.
    unanswered_since: Option<Time>,
    asked_at: Time,
    next_at: Time,
    is_overdue: bool,
    has_asked_neighbours: bool,
}

struct Candidate {
    server: Name,
    is_being_asked: bool,
    /// A relay has that question, and it has yet to be asked without one.
    is_behind_relay: bool,
    /// What its latest answer would mean.
    said: Option<Reach>,
    /// It is asked only for referrals.
    is_neighbour: bool,
}

impl Search {
    fn new(servers: Vec<Name>, key: Option<Bytes>, now: Time) -> Search {
        let (began, wanted_at, vouched_at, next_at) = (now, now, now, now);
        let (candidates, is_overdue, has_asked_neighbours) = Default::default();
        let mut search = Search {
            key,
            candidates,
            began,
            wanted_at,
            vouched_at,
            unanswered_since: None,
            asked_at: now,
            next_at,
            is_overdue,
            has_asked_neighbours,
        };
        search.add(servers, false);
        search
    }

    /// Those that are new go first, unless they are mere neighbours.
    fn add(&mut self, servers: Vec<Name>, is_neighbour: bool) {
        for server in servers.into_iter().rev() {
            let is_new = self.candidates.iter().all(|it| it.server != server);
            if is_new && self.candidates.len() < MOST_CANDIDATES {
                let place = if is_neighbour { self.candidates.len() } else { 0 };
                let (is_being_asked, is_behind_relay, said) = Default::default();
                let candidate =
                    Candidate { server, is_being_asked, is_behind_relay, said, is_neighbour };
                self.candidates.insert(place, candidate);
            }
        }
    }

    fn untried(&self) -> Option<usize> {
        self.candidates.iter().position(|it| !it.is_being_asked && it.said.is_none())
    }

    /// A member whose silence may be only its relay's. That must not be held against the group.
    fn behind_a_silent_relay(&self, clock: &Clock) -> Option<usize> {
        let is_silent = clock.running - self.unanswered_since? >= clock.paced(BELIEVE_CUT_OFF / 4);
        let is_hidden = |it: &Candidate| it.is_behind_relay && !it.is_neighbour;
        let is_untried = |it: &Candidate| !it.is_being_asked && it.said.is_none();
        let are_all_tried = self.candidates.iter().all(|it| it.is_neighbour || !is_untried(it));
        self.candidates.iter().position(is_hidden).filter(|_| is_silent && are_all_tried)
    }

    fn whose_turn(&self, may_repeat: bool) -> Option<usize> {
        let idle = || self.candidates.iter().position(|it| may_repeat && !it.is_being_asked);
        self.untried().or_else(idle)
    }

    /// What to believe, once no member has given a view for long enough.
    fn verdict(&self, clock: &Clock) -> Option<Reach> {
        let members = || self.candidates.iter().filter(|it| !it.is_neighbour);
        let is_said = |reach: &Reach| members().any(|it| it.said.as_ref() == Some(reach));
        let (verdict, since, wait) = match [Reach::Minority, Reach::Loading]
            .into_iter()
            .find(is_said)
        {
            Some(said) => (said, self.vouched_at, BELIEVE_NO_VIEW),
            None => (Reach::CutOff, members().next().and(self.unanswered_since)?, BELIEVE_CUT_OFF),
        };
        (clock.running - since >= clock.paced(wait)).then_some(verdict)
    }
}

impl Net {
    /// Call it again and again, for as long as an owner is needed.
    pub fn seek_owner(&mut self, id: GroupId) {
        if self.groups[id].is_outside() {
            self.want_owner(id);
        }
    }

    /// Call it again and again, for as long as the owner has answered nothing since then. Its successor takes
    /// over if it has stalled, and any member tells an outsider when it has been replaced.
    pub fn note_waiting(&mut self, id: GroupId, since: Time) {
        let wait = match self.groups[id].placement().map(|it| it.successor()) {
            Some(Some(_)) => OVERDUE_AT_COMMITTED,
            Some(None) if self.groups[id].is_outside() => OVERDUE_AT_STABLE,
            _ => return self.seek_owner(id),
        };
        if self.clock.has_reached(since + self.clock.paced(wait)) {
            self.want_owner(id).is_overdue = true;
        }
    }

    /// Even a refusal shows that this server is not cut off from the group.
    pub(super) fn note_owners_reply(&mut self, id: GroupId) {
        self.searches.entry(Goal::Owner(id)).and_modify(|it| it.unanswered_since = None);
    }

    fn want_owner(&mut self, id: GroupId) -> &mut Search {
        let (goal, now) = (Goal::Owner(id), self.clock.running);
        if !self.searches.contains_key(&goal) {
            let group = &self.groups[id];
            let mut servers =
                Vec::from_iter(group.placement().and_then(|it| it.successor()).cloned());
            if group.is_outside() {
                for server in [self.informants(id), self.others_on_rosters(id)].concat() {
                    if !servers.contains(&server) {
                        servers.push(server);
                    }
                }
            }
            self.searches.insert(goal, Search::new(servers, None, now));
        }
        let search = self.searches.get_mut(&goal).expect("it has been begun");
        search.wanted_at = now;
        search
    }

    pub(super) fn others_on_rosters(&self, id: GroupId) -> Vec<Name> {
        let mut servers = self.groups[id].likely_members();
        servers.retain(|server| *server != self.config.server);
        servers
    }

    /// Looks for a key's group, unless that has just been done. Then it says whether that ran out of time.
    pub fn look_up_key(&mut self, key: &[u8], guess: Option<GroupId>) -> Option<bool> {
        let (goal, now) = (Goal::Key(guess), self.clock.running);
        if let Some(&(_, was_slow)) =
            self.looked_up.get(&goal).filter(|it| self.is_fresh(Some(it.0)))
        {
            return Some(was_slow);
        }
        if !self.searches.contains_key(&goal) {
            let filed = self.groups.all().filter_map(|it| it.filed.as_ref());
            let filed =
                filed.filter(|it| it.settings.share.contains(key)).flat_map(|it| &it.roster);
            let filed = filed.filter(|it| **it != self.config.server).cloned().collect();
            let guessed = guess.map(|id| self.others_on_rosters(id)).unwrap_or_default();
            let mut search = Search::new(guessed, Some(Bytes::copy_from_slice(key)), now);
            search.add(filed, false);
            self.searches.insert(goal, search);
        }
        None
    }

    pub fn look_up_roster(&mut self, id: GroupId, also: Vec<Name>) {
        let search =
            Search::new([self.others_on_rosters(id), also].concat(), None, self.clock.running);
        self.searches.entry(Goal::Roster(id)).or_insert(search);
    }

    /// The file may name servers that have not been asked.
    pub(super) fn widen_searches(&mut self) {
        for goal in Vec::from_iter(self.searches.keys().copied()) {
            if let Goal::Owner(id) = goal {
                let servers = self.others_on_rosters(id);
                self.searches.entry(goal).and_modify(|search| search.add(servers, false));
            }
        }
    }

    pub fn poll_searches(&mut self) {
        let mut searches = Vec::from_iter(std::mem::take(&mut self.searches));
        // They take turns with the allowance.
        searches.sort_by_key(|(_, search)| search.asked_at);
        for (goal, mut search) in searches {
            let goes_on = match goal {
                Goal::Owner(id) => self.poll_for_owner(id, &mut search),
                Goal::Key(_) | Goal::Roster(_) => self.poll_lookup(goal, &mut search),
            };
            self.searches.extend(goes_on.then_some((goal, search)));
        }
    }

    /// It also goes on while requests are refused. They are not sent, so none would show that the majority is back.
    fn poll_for_owner(&mut self, id: GroupId, search: &mut Search) -> bool {
        let is_outside = self.groups[id].is_outside();
        let is_refusing = is_outside && self.groups[id].is_refusing();
        let idle = self.clock.running - search.wanted_at;
        if idle > if is_refusing { REFUSAL_LASTS } else { 4 * TICK } {
            // Nobody is asked from now on, so the next request has to find out afresh.
            if is_refusing {
                self.set_reach(id, Reach::Loading);
            }
            return false;
        }
        self.clock.wake_in(TICK);
        if idle <= TICK || is_refusing {
            self.ask_next(Goal::Owner(id), search, is_outside);
        }
        if let Some(verdict) = search.verdict(&self.clock).filter(|_| is_outside) {
            self.set_reach(id, verdict);
        }
        true
    }

    fn poll_lookup(&mut self, goal: Goal, search: &mut Search) -> bool {
        self.ask_next(goal, search, true);
        let is_slow = self.clock.has_reached(search.began + self.clock.paced(LOOKUP_WAIT));
        let goes_on = !is_slow && search.candidates.iter().any(|it| it.said.is_none());
        if !goes_on {
            self.end_lookup(goal, is_slow);
        }
        goes_on
    }

    fn end_lookup(&mut self, goal: Goal, is_slow: bool) {
        self.looked_up.insert(goal, (self.clock.now, is_slow));
        self.has_news = true;
    }

    fn ask_next(&mut self, goal: Goal, search: &mut Search, may_widen: bool) {
        if !self.clock.has_reached(search.next_at) {
            return;
        }
        let (now, is_for_owner) = (self.clock.running, matches!(goal, Goal::Owner(_)));
        let is_lost = now - search.vouched_at >= self.clock.paced(LOOKUP_WAIT / 4);
        if may_widen
            && (is_lost || !is_for_owner)
            && !std::mem::replace(&mut search.has_asked_neighbours, true)
        {
            search.add(self.paths.neighbours.clone(), true);
        }
        let least = if search.is_overdue && !is_lost { OVERDUE_AT_COMMITTED } else { ASK_AGAIN };
        let pause = ((now - search.began) / 8).clamp(least, TICK);
        let is_waiting = search.candidates.iter().any(|it| it.is_being_asked);
        search.next_at = now + self.clock.paced(pause);
        self.clock.has_reached(search.next_at);
        // A second server may need a dial, so the first is given time to answer.
        if is_waiting && now - search.asked_at < self.clock.paced(ASK_ANOTHER) {
            return;
        }
        let is_doubt = matches!(goal, Goal::Owner(id) if self.groups[id].placement().and(self.groups[id].confirmed_at).is_some());
        if !self.allowance.spend(&self.clock, if is_doubt { Expense::Doubt } else { Expense::Need })
        {
            // Nobody's silence can be held against the group before somebody has been asked.
            if !is_waiting && search.candidates.iter().all(|it| it.said.is_none()) {
                search.vouched_at = now;
            }
            return;
        }
        search.asked_at = now;
        search.unanswered_since.get_or_insert(now);
        let hidden = search.behind_a_silent_relay(&self.clock);
        let hidden = hidden.filter(|_| self.allowance.spend(&self.clock, Expense::Detour));
        let turn = hidden.or_else(|| search.whose_turn(is_for_owner));
        let Some(mut candidate) = turn.and_then(|it| search.candidates.remove(it)) else { return };
        let question = match goal {
            Goal::Key(_) => Question::LocateKey(search.key.clone().unwrap_or_default()),
            Goal::Owner(id) | Goal::Roster(id) => Question::Locate {
                group: self.groups[id].name.clone(),
                known: self.groups[id].term().filter(|_| is_for_owner),
                is_overdue: search.is_overdue,
            },
        };
        // The relay may be the one that is cut off.
        let trusts_relay = now - search.vouched_at < self.clock.paced(BELIEVE_NO_VIEW);
        let way = match hidden {
            Some(_) => Way::Direct,
            None if trusts_relay => Way::Usual,
            None => Way::Aside,
        };
        let relay = self.paths.relay_to(&candidate.server, &way, self.clock.now);
        (candidate.is_being_asked, candidate.is_behind_relay) = (true, relay.is_some());
        self.ask(candidate.server.clone(), way, question, Purpose::Search(goal));
        search.candidates.push_back(candidate);
    }

    pub(super) fn handle_search_reply(&mut self, goal: Goal, asked: &Asked, reply: Reply) {
        let mut referrals = Vec::new();
        let said = match (reply, goal) {
            (Reply::SameTerm, Goal::Owner(id)) => {
                (self.groups[id].confirmed_at, self.has_news) = (Some(asked.at), true);
                None
            }
            (Reply::Lead(lead), _) => {
                let said = match lead.route {
                    Route::Primary(_) => None,
                    Route::Minority => Some(Reach::Minority),
                    Route::Loading => Some(Reach::Loading),
                };
                referrals = self.follow_lead(lead, asked.at);
                said
            }
            (Reply::Failed(_), _) => Some(Reach::CutOff),
            _ => Some(Reach::Loading),
        };
        if let (Some(Reach::Minority), Goal::Owner(id)) = (&said, goal) {
            self.groups[id].minority_at = asked.at.max(self.groups[id].minority_at);
        }
        let Some(search) = self.searches.get_mut(&goal) else { return };
        search.add(referrals, false);
        let place = search.candidates.iter().position(|it| it.server == asked.to);
        let Some(mut candidate) = place.and_then(|it| search.candidates.remove(it)) else { return };
        (candidate.is_being_asked, candidate.is_behind_relay, candidate.said) =
            (false, false, said);
        if candidate.said.is_some() {
            // Made-up servers fail at once, and each that has lately been called slows every turn of the links.
            if search.untried().is_some() && self.servers.get(&candidate.server).is_some() {
                (search.next_at, search.asked_at) = (self.clock.running, Time::default());
            }
            search.candidates.push_back(candidate);
        } else if let Goal::Owner(_) = goal {
            // It is asked again, since any other might need a dial.
            (search.vouched_at, search.unanswered_since) = (self.clock.running, None);
            search.candidates.iter_mut().for_each(|it| it.said = None);
            search.candidates.push_front(candidate);
        } else {
            self.searches.remove(&goal);
            self.end_lookup(goal, false);
        }
    }

    /// Returns the servers that it refers to.
    pub(super) fn follow_lead(
        &mut self,
        Lead { group, route, servers, .. }: Lead,
        asked_at: Time,
    ) -> Vec<Name> {
        let mut referrals = Vec::new();
        for (server, address) in servers.into_iter().take(MOST_REFERRALS) {
            if self.servers.get(&server).is_none() {
                if self.introduced.len() >= UNFILED_NAMES {
                    self.introduced.pop_first();
                }
                self.introduced.insert(server.clone(), address.clone());
                self.actions.push_back(Action::Introduce(server.clone(), address));
            }
            referrals.extend((server != self.config.server).then_some(server));
        }
        if let Route::Primary(placement) = route
            && let Some(id) = self.groups.add_if_room(&group)
        {
            self.hear(id, placement, asked_at);
            self.look_for_rivals(id);
            self.groups.supersede(id);
        }
        referrals
    }

    /// Answers another server's search.
    pub fn lead(&self, id: Option<GroupId>, known: Option<Term>) -> Reply {
        let Some(group) = id.map(|id| &self.groups[id]) else { return Reply::Declined };
        if known.is_some() && !group.is_outside() && known == group.term() {
            return Reply::SameTerm;
        }
        let with_address = |server: Name| {
            let filed = self.servers.get(&server).map(|it| it.address.to_owned());
            let address = filed.or_else(|| self.introduced.get(&server).cloned())?;
            Some((server, address))
        };
        let filed =
            |all: Vec<Name>| all.into_iter().filter(|it| self.servers.get(it).is_some()).collect();
        Reply::Lead(Lead {
            group: group.name.clone(),
            route: group.membership.as_ref().map(|it| it.route.clone()).unwrap_or_default(),
            servers: group.likely_members().into_iter().filter_map(with_address).collect(),
            is_vouched_for: Some(group.is_vouched_for()),
            filed: (!group.is_vouched_for()).then(|| filed(group.likely_members())),
        })
    }
}
