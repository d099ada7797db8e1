//! Finding out whether a group that the file lacks still exists.
//!
//! **A group that this server has heard of counts until most of its servers disown it.** It may have been heard of from an
//! earlier file, an operator's order or another server. A server disowns a group that it has not joined, and that its own
//! file lacks. Silence counts as that only from a server that has left the fleet, and only if nobody vouches for the group.
//!
//! A server that this file lacks may instead be newer than the file, and **files can be put back**. So one that is known
//! to have been in the fleet has left only by the word of the record, or of an operator who removes the group. Any
//! other has left if every server of this file has answered, and none has it in its own.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use viewsync_proto::{Name, Time};
use viewsync_replica::Route;

use super::search::MOST_CANDIDATES;
use super::{Asked, GroupId, Net, Purpose, Reach, Way};
use crate::FiledServers;
use crate::timing::{ASK_AGAIN, LOOKUP_WAIT, NEWS_LASTS};
use crate::wire::{Question, Reply};

#[derive(Default)]
pub struct Inquiries {
    under_way: BTreeMap<GroupId, Inquiry>,
    next_at: Time,
    /// The servers that an earlier file, an order or an earlier process knew of.
    former: BTreeSet<Name>,
    /// The groups that an operator has removed.
    removed: BTreeSet<GroupId>,
    remembered: (u64, usize, Vec<Vec<Name>>),
}

/// It asks one server after another, and ends early if one has a view of the group.
#[derive(Default)]
struct Inquiry {
    /// Every server that is said to be on one of the group's rosters.
    roster: BTreeSet<Name>,
    unasked: VecDeque<Name>,
    /// Whether each vouches for the group, once it has answered.
    answers: BTreeMap<Name, Option<bool>>,
    /// The servers that are in another's file.
    filed_elsewhere: BTreeSet<Name>,
    tickets: BTreeSet<u64>,
    asked_at: Time,
}

impl Inquiry {
    fn add(&mut self, servers: impl IntoIterator<Item = Name>) {
        for server in servers {
            if !self.answers.contains_key(&server) {
                self.answers.insert(server.clone(), None);
                self.unasked.push_back(server);
            }
        }
    }

    fn shows_removal(&self, has_left: impl Fn(&Name) -> bool) -> bool {
        let is_vouched_for = self.answers.values().any(|it| *it == Some(true));
        let disowns = |server: &&Name| match self.answers[*server] {
            Some(vouches) => !vouches,
            None => has_left(server) && !is_vouched_for,
        };
        self.roster.is_empty() || 2 * self.roster.iter().filter(disowns).count() > self.roster.len()
    }

    fn has_answer_from(&self, server: &Name) -> bool {
        self.answers.get(server).is_some_and(Option::is_some)
    }
}

impl Net {
    /// `informant` has named the group, and can say who its servers are.
    pub(super) fn inquire(&mut self, id: GroupId, informant: Option<Name>) {
        let mut inquiry = self.inquiries.under_way.remove(&id).unwrap_or_default();
        self.add_to_roster(&mut inquiry, self.groups[id].likely_members());
        inquiry.add(informant);
        self.inquiries.under_way.insert(id, inquiry);
    }

    /// Call it before the next file takes effect.
    pub(super) fn note_dropped_servers(&mut self, next: &dyn FiledServers) {
        let dropped = self.servers.names().into_iter().filter(|it| next.get(it).is_none());
        self.inquiries.former.extend(dropped.cloned());
        self.inquiries.removed.retain(|id| self.groups[*id].filed.is_none());
    }

    /// An operator is starting this group, or an earlier process counted it.
    pub fn hear_at_first_hand(&mut self, group: &Name, roster: Vec<Name>) {
        self.inquiries.removed.retain(|id| self.groups[*id].name != *group);
        self.inquiries.former.extend(roster.iter().cloned());
        self.hear_of(group, roster);
    }

    pub fn hear_of_removal(&mut self, group: &Name) {
        self.inquiries.removed.extend(self.groups.add_if_room(group));
    }

    /// The groups that the next process must count, whatever file it is given.
    pub fn groups_to_remember(&self) -> impl Iterator<Item = GroupId> {
        let filed = self.groups.holders().iter().filter(|_| !self.servers.are_recorded());
        let all = self.groups.unfiled().iter().chain(filed).copied();
        all.filter(|id| !self.inquiries.removed.contains(id))
    }

    /// Whether those, or their servers, may have changed since the last call. It looks only at those that the file lacks.
    pub fn take_news_to_remember(&mut self) -> bool {
        let rosters = self.groups.unfiled().iter().map(|id| self.groups[*id].likely_members());
        let now = (self.groups.revision(), self.inquiries.removed.len(), rosters.collect());
        std::mem::replace(&mut self.inquiries.remembered, now) != self.inquiries.remembered
    }

    pub(super) fn is_inquiring_after(&self, id: GroupId) -> bool {
        self.inquiries.under_way.contains_key(&id)
    }

    pub(super) fn is_inquiring_after_a_new_name(&self) -> bool {
        self.inquiries.under_way.keys().any(|id| !self.groups[*id].may_hold_keys())
    }

    /// The groups that count although this server does not vouch for them.
    pub(super) fn doubted_groups(&self) -> Vec<GroupId> {
        let unfiled = self.groups.unfiled().iter().copied();
        unfiled.filter(|id| !self.groups[*id].is_vouched_for()).collect()
    }

    fn add_to_roster(&self, inquiry: &mut Inquiry, mut servers: Vec<Name>) {
        servers.retain(|it| !inquiry.roster.contains(it));
        servers.truncate(MOST_CANDIDATES - inquiry.roster.len());
        let has_stranger = servers.iter().any(|it| self.servers.get(it).is_none());
        inquiry.roster.extend(servers.iter().cloned());
        inquiry.add(servers);
        // Only other servers' files can tell whether it has left the fleet, or is newer than this file.
        if has_stranger {
            inquiry.add(self.paths.sample.iter().cloned());
        }
    }

    pub fn poll_inquiries(&mut self) {
        let doubted = self.doubted_groups();
        if !doubted.is_empty() && self.clock.has_reached(self.inquiries.next_at) {
            self.inquiries.next_at = self.clock.running + self.clock.paced(NEWS_LASTS);
            doubted.into_iter().for_each(|id| self.inquire(id, None));
        }
        for (id, mut inquiry) in std::mem::take(&mut self.inquiries.under_way) {
            if !self.groups[id].is_vouched_for() && self.poll_inquiry(id, &mut inquiry) {
                self.inquiries.under_way.insert(id, inquiry);
            }
        }
    }

    /// Returns whether it goes on.
    fn poll_inquiry(&mut self, id: GroupId, inquiry: &mut Inquiry) -> bool {
        loop {
            let wait =
                self.clock.paced(if inquiry.unasked.is_empty() { LOOKUP_WAIT } else { ASK_AGAIN });
            if !inquiry.tickets.is_empty() && !self.clock.has_reached(inquiry.asked_at + wait) {
                return true;
            }
            let Some(server) = inquiry.unasked.pop_front() else { break };
            let group = self.groups[id].name.clone();
            let question = Question::Locate { group, known: None, is_overdue: false };
            inquiry.tickets.insert(self.ask(server, Way::Usual, question, Purpose::Inquiry(id)));
            inquiry.asked_at = self.clock.running;
        }
        if inquiry.roster.is_empty() {
            // An informant that has fallen silent stands in for the servers that it would have named.
            let silent = inquiry.answers.iter().filter(|it| it.1.is_none());
            inquiry.roster.extend(silent.map(|it| it.0.clone()));
        }
        let fleet = self.servers.names();
        let is_unfiled = |server: &Name| self.servers.get(server).is_none();
        let have_all_answered = fleet.iter().all(|it| inquiry.has_answer_from(it));
        let is_removed = inquiry.shows_removal(|server| {
            let has_left = match self.inquiries.former.contains(server) {
                true => self.servers.are_recorded(),
                false => have_all_answered && !inquiry.filed_elsewhere.contains(server),
            };
            is_unfiled(server) && (has_left || self.inquiries.removed.contains(&id))
        });
        if !is_removed && inquiry.shows_removal(is_unfiled) {
            inquiry.add(fleet.into_iter().cloned());
        }
        if !inquiry.unasked.is_empty() {
            return self.poll_inquiry(id, inquiry);
        } else if !is_removed {
            self.groups.hear_of(id, inquiry.roster.iter().cloned().collect());
        } else if self.groups[id].may_hold_keys() {
            self.set_reach(id, Reach::Loading);
            self.groups.forget(id);
        }
        self.has_news = true;
        false
    }

    pub(super) fn handle_inquiry_reply(
        &mut self,
        id: GroupId,
        ticket: u64,
        asked: Asked,
        reply: Reply,
    ) {
        let (mut referrals, mut filed, mut is_running) = (Vec::new(), Vec::new(), false);
        let vouches = match reply {
            Reply::Lead(mut lead) => {
                filed = lead.filed.take().unwrap_or_default();
                let vouches = lead.is_vouched_for;
                is_running = matches!(lead.route, Route::Primary(_));
                let me = &self.config.server;
                referrals.extend(lead.servers.iter().any(|it| it.0 == *me).then(|| me.clone()));
                referrals.append(&mut self.follow_lead(lead, asked.at));
                vouches
            }
            Reply::Declined => Some(false),
            _ => None,
        };
        let Some(mut inquiry) = self.inquiries.under_way.remove(&id).filter(|_| !is_running) else {
            return;
        };
        if inquiry.tickets.remove(&ticket) {
            self.add_to_roster(&mut inquiry, referrals);
            filed.retain(|it| inquiry.roster.contains(it));
            inquiry.filed_elsewhere.extend(filed);
            inquiry.answers.insert(asked.to, vouches);
        }
        self.inquiries.under_way.insert(id, inquiry);
    }
}
