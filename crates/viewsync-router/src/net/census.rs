//! Finding the groups that this server's file lacks, for clients that mean every group.
//!
//! Every server is told as a group starts. It may have missed that, so a few servers across the fleet are also asked which
//! groups they know, and there is an [inquiry](super::inquiry) after each that the file lacks. So an old file at
//! another server brings back no removed group.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use viewsync_proto::{MAX_MEMBERS, Name, Origin, Time, View};

use super::{Asked, GroupId, Net, Purpose, Way};
use crate::timing::{BELIEVE_CUT_OFF, CENSUS_EVERY, LOOKUP_WAIT};
use crate::wire::{Question, Reply};

#[derive(Default)]
pub struct Census {
    round: Option<Round>,
    /// When the last whole round began, and when listeners need the next.
    as_of: Option<Time>,
    due: Time,
    /// Too few answered that round.
    has_failed: bool,
    being_asked: BTreeSet<Name>,
    /// The groups whose start the whole fleet has been told of.
    announced: BTreeSet<GroupId>,
}

struct Round {
    began: Time,
    /// With this server, that many make a majority. So a slow one holds nothing up.
    missing_answers: usize,
    declined: usize,
    inquiries: BTreeSet<GroupId>,
}

/// Another build may hash differently, which only costs it a longer reply.
fn digest(names: &[&Name]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(names)
}

impl Net {
    pub fn hear_of(&mut self, group: &Name, mut roster: Vec<Name>) {
        let Some(id) = self.groups.add_if_room(group) else { return };
        roster.truncate(2 * MAX_MEMBERS);
        roster.shrink_to_fit();
        self.groups.hear_of(id, roster);
        self.census.announced.insert(id);
    }

    /// An operator's order tells every server. If there was none, as under `auto_init`, the founder does.
    pub fn tell_of_first_start(&mut self, id: GroupId, view: &View) {
        let is_founder = view.members.first().is_some_and(|it| it.server == self.config.server);
        let is_first = view.origin == Origin::FirstStart && view.id.number == 1;
        if is_founder && is_first && self.census.announced.insert(id) {
            let others =
                self.servers.names().into_iter().filter(|it| !view.configuration.lists(it));
            for server in Vec::from_iter(others.cloned()) {
                let news = Question::Started(
                    self.groups[id].name.clone(),
                    view.configuration.roster.clone(),
                );
                self.ask(server, Way::Usual, news, Purpose::Notice);
            }
        }
    }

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

    /// Whether too few servers answered the last time, although some keys are left for a group that it does not know.
    pub fn may_lack_a_group(&self) -> bool {
        self.census.has_failed && self.has_keys_left()
    }

    /// A group with no prefix leaves none for a later one.
    fn has_keys_left(&self) -> bool {
        let mut filed = self.groups.all().filter_map(|it| it.filed.as_ref());
        !filed.any(|it| it.settings.share.prefix.is_empty())
    }

    fn begin_census(&mut self) {
        let (own, missing_answers) =
            (digest(&self.known_groups()), self.paths.sample.len().div_ceil(2));
        for server in self.paths.sample.clone() {
            if self.census.being_asked.insert(server.clone()) {
                self.ask(server, Way::Usual, Question::Groups(Some(own)), Purpose::Census);
            }
        }
        let inquiries = BTreeSet::from_iter(self.doubted_groups());
        inquiries.iter().for_each(|id| self.inquire(*id, None));
        self.census.round =
            Some(Round { began: self.clock.running, missing_answers, declined: 0, inquiries });
    }

    pub fn poll_census(&mut self) {
        let Some(mut round) = self.census.round.take() else { return };
        let wait = if self.has_keys_left() { BELIEVE_CUT_OFF } else { LOOKUP_WAIT };
        let has_heard = round.missing_answers == 0
            || self.census.being_asked.is_empty()
            || self.clock.has_reached(round.began + self.clock.paced(wait));
        round.inquiries.retain(|id| self.is_inquiring_after(*id));
        if has_heard && round.inquiries.is_empty() {
            (self.census.as_of, self.census.has_failed) =
                (Some(round.began), round.missing_answers > round.declined);
            self.census.due = self.clock.running + CENSUS_EVERY;
            self.has_news = true;
        } else {
            self.census.round = Some(round);
        }
    }

    pub(super) fn handle_census_reply(&mut self, asked: &Asked, reply: Reply) {
        self.census.being_asked.remove(&asked.to);
        // Release 0.2.0 declines, and is not held against the round, but nor does it end it early.
        let (is_answer, is_declined) =
            (matches!(reply, Reply::Groups(_)), matches!(reply, Reply::Declined));
        let names = if let Reply::Groups(Some(names)) = reply { names } else { Vec::new() };
        let mut new =
            BTreeSet::from_iter(names.iter().filter_map(|it| self.groups.add_if_room(it)));
        new.retain(|id| !self.groups[*id].may_hold_keys());
        new.iter().for_each(|id| self.inquire(*id, Some(asked.to.clone())));
        if let Some(round) = &mut self.census.round {
            round.missing_answers = round.missing_answers.saturating_sub(usize::from(is_answer));
            round.declined += usize::from(is_declined);
            round.inquiries.append(&mut new);
        }
    }

    /// Answers another server's census.
    pub fn name_groups(&self, known: Option<u64>) -> Reply {
        let names = self.known_groups();
        Reply::Groups((known != Some(digest(&names))).then(|| names.into_iter().cloned().collect()))
    }

    fn known_groups(&self) -> Vec<&Name> {
        self.groups.all().filter(|it| it.may_hold_keys()).map(|it| &it.name).collect()
    }
}
