//! Finding the groups that this server's file lacks, for clients that mean every group.
//!
//! A key can be looked up, but a group that nobody has named cannot. So a few servers across the fleet are asked which
//! groups they know, and each new name is looked up. It counts only if it is found running, so an old file at another
//! server brings back no removed group.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use viewsync_proto::{Name, Time};

use super::{Asked, Goal, GroupId, Net, Purpose, Way};
use crate::timing::{CENSUS_EVERY, LOOKUP_WAIT};
use crate::wire::{Question, Reply};

#[derive(Default)]
pub struct Census {
    round: Option<Round>,
    /// When the last whole round began, and when listeners need the next.
    as_of: Option<Time>,
    due: Time,
    being_asked: BTreeSet<Name>,
}

struct Round {
    began: Time,
    /// With this server, that many make a majority. So a slow one holds nothing up.
    missing_answers: usize,
    lookups: BTreeSet<GroupId>,
}

/// Another build may hash differently, which only costs it a longer reply.
fn digest(names: &[&Name]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(names)
}

impl Net {
    /// Call it again and again, for as long as a new group would matter.
    pub fn keep_census_fresh(&mut self) {
        if self.clock.has_reached(self.census.due) {
            self.knows_every_group(self.clock.running);
        }
    }

    /// Whether other servers have been asked since then which groups there are. If not, that is seen to.
    pub fn knows_every_group(&mut self, since: Time) -> bool {
        if self.census.as_of >= Some(since) {
            return true;
        }
        if self.census.round.is_none() {
            self.begin_census();
        }
        self.poll_census();
        self.census.round.is_none()
    }

    fn begin_census(&mut self) {
        let (own, missing_answers) =
            (digest(&self.vouched_for()), self.paths.sample.len().div_ceil(2));
        for server in self.paths.sample.clone() {
            if self.census.being_asked.insert(server.clone()) {
                self.ask(server, Way::Usual, Question::Groups(Some(own)), Purpose::Census);
            }
        }
        self.census.round =
            Some(Round { began: self.clock.running, missing_answers, lookups: BTreeSet::new() });
    }

    pub fn poll_census(&mut self) {
        let Some(round) = &mut self.census.round else { return };
        let has_heard = round.missing_answers == 0
            || self.census.being_asked.is_empty()
            || self.clock.has_reached(round.began + self.clock.paced(LOOKUP_WAIT));
        round.lookups.retain(|id| self.searches.contains_key(&Goal::Roster(*id)));
        if has_heard && round.lookups.is_empty() {
            self.census.as_of = Some(round.began);
            self.census.due = self.clock.running + CENSUS_EVERY;
            (self.census.round, self.has_news) = (None, true);
        }
    }

    pub(super) fn handle_census_reply(&mut self, asked: &Asked, reply: Reply) {
        self.census.being_asked.remove(&asked.to);
        let is_answer = matches!(reply, Reply::Groups(_));
        let names = if let Reply::Groups(Some(names)) = reply { names } else { Vec::new() };
        let mut new =
            BTreeSet::from_iter(names.iter().filter_map(|it| self.groups.add_if_room(it)));
        new.retain(|id| !self.groups[*id].may_hold_keys());
        new.iter().for_each(|id| self.look_up_roster(*id, vec![asked.to.clone()]));
        if let Some(round) = &mut self.census.round {
            round.missing_answers = round.missing_answers.saturating_sub(usize::from(is_answer));
            round.lookups.append(&mut new);
        }
    }

    /// Answers another server's census.
    pub fn name_groups(&self, known: Option<u64>) -> Reply {
        let names = self.vouched_for();
        Reply::Groups((known != Some(digest(&names))).then(|| names.into_iter().cloned().collect()))
    }

    fn vouched_for(&self) -> Vec<&Name> {
        self.groups.all().filter(|it| it.is_vouched_for()).map(|it| &it.name).collect()
    }
}
