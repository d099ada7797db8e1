//! Finding the groups that this server's file lacks, for clients that mean every group.
//!
//! Every server that is not absent is told as a group starts. This one may have been absent, so others are asked which
//! groups they know, and there is an [inquiry](super::inquiry) after each that the file lacks. So an old file at
//! another server brings back no removed group.
//!
//! Any one server may be the only one left that was told. So a process is *informed* only once it has heard from every
//! server of its file, or from one that is informed. It stays so, since it is itself told of any later group.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use viewsync_proto::{MAX_MEMBERS, Name, Origin, Time, View};
use viewsync_replica::Serial;

use super::{Asked, GroupId, Net, Purpose, Way};
use crate::limits::NEIGHBOURS;
use crate::timing::{ASK_ANOTHER, BELIEVE_CUT_OFF, CENSUS_EVERY, LOOKUP_WAIT};
use crate::wire::{Question, Reply};

/// Whom a census is of. It needs answers from half of them, which makes a majority with this server.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    /// A few other servers, which may all have been absent.
    Sample,
    /// Every other server in the file. That finds any group whose start most of the fleet was told of.
    Fleet,
    /// Those that have never answered this process. It follows a round of the fleet, until this process is informed.
    Unheard,
}

#[derive(Default)]
pub struct Census {
    by_extent: [Rounds; 3],
    /// The servers that have answered any round.
    heard: BTreeSet<Name>,
    /// It will be informed once it has inquired after the groups that they have named.
    has_heard_enough: bool,
    is_informed: bool,
    /// A server of 0.3.0 has answered. Those never say that they are informed, so nobody may be about to.
    has_met_an_old_build: bool,
    /// Until then it asks unbidden: when next, and after what pause.
    asks_at: Time,
    pause: Duration,
    /// The groups whose start the whole fleet has been told of.
    announced: BTreeSet<GroupId>,
}

#[derive(Default)]
struct Rounds {
    under_way: Option<Round>,
    /// When the last whole round began, and when it ended.
    as_of: Option<Time>,
    ended: Option<Time>,
    /// Too few answered that round.
    has_failed: bool,
    /// In this round or an earlier one.
    being_asked: BTreeSet<Name>,
}

#[derive(Default)]
struct Round {
    began: Time,
    unasked: Vec<Name>,
    awaited: BTreeSet<Name>,
    missing_answers: usize,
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

    /// Call it again and again, for as long as a client listens to every group. A round of the whole fleet is
    /// rarer by as much as it is larger.
    pub fn watch_for_groups(&mut self) {
        self.repeat_census(Extent::Sample, CENSUS_EVERY);
        let samples = self.paths.other_servers.div_ceil(NEIGHBOURS).max(1);
        self.repeat_census(Extent::Fleet, CENSUS_EVERY * samples as u32);
    }

    /// Begins a round, if the last ended that long ago.
    pub fn repeat_census(&mut self, extent: Extent, pause: Duration) {
        if self.rounds(extent).ended.is_none_or(|it| self.clock.has_reached(it + pause)) {
            self.has_census(extent, self.clock.running);
        }
    }

    /// Whether those servers have been asked since then which groups there are. If not, that is seen to.
    pub fn has_census(&mut self, extent: Extent, since: Time) -> bool {
        if extent == Extent::Unheard && !self.is_uninformed() {
            return true;
        }
        if self.rounds(extent).as_of < Some(since) && self.rounds(extent).under_way.is_none() {
            self.begin_census(self.enough_for(extent));
            self.poll_census();
        }
        self.rounds(extent).as_of >= Some(since)
    }

    /// Whether too few servers have answered, although some keys are left for a group that it does not know.
    pub fn may_lack_a_group(&self) -> bool {
        self.is_uninformed() || self.rounds(Extent::Fleet).has_failed && self.has_keys_left
    }

    fn is_uninformed(&self) -> bool {
        self.has_keys_left && !self.census.is_informed
    }

    /// One of those that keep this process from being informed.
    pub fn unheard_server(&self) -> Option<Name> {
        self.is_uninformed().then(|| self.unheard_servers().into_iter().next())?
    }

    /// Call it when the file has changed, or a server has answered.
    pub(super) fn count_the_heard(&mut self) {
        self.census.has_heard_enough = self.census.has_heard_enough
            || self.census.heard.len() >= self.paths.other_servers
                && self.unheard_servers().is_empty();
    }

    /// A process asks from its start, since a server may have died by the time that a client needs its answer.
    /// Only the file's first server asks the whole fleet, and the others hear from it, or from those that have.
    fn become_informed(&mut self) {
        // Even if no key is left for another group, a [rival](super::rivals) may have been started or passed over.
        if self.census.is_informed {
        } else if self.census.has_heard_enough {
            self.census.is_informed = !self.is_inquiring_after_a_new_name();
            self.has_news |= self.census.is_informed;
        } else if self.clock.has_reached(self.census.asks_at) {
            self.census.pause = (2 * self.census.pause).clamp(ASK_ANOTHER, CENSUS_EVERY);
            self.census.asks_at = self.clock.running + self.clock.paced(self.census.pause);
            self.clock.wake_in(self.census.pause);
            let mut round = Round { unasked: self.paths.sample.clone(), ..Round::default() };
            let is_first = self.servers.names().first() == Some(&&self.config.server);
            if is_first || self.census.has_met_an_old_build {
                round.unasked.append(&mut self.unheard_servers());
            }
            self.ask_for_groups(Extent::Unheard, &mut round, usize::MAX);
        }
    }

    fn rounds(&self, extent: Extent) -> &Rounds {
        &self.census.by_extent[self.enough_for(extent) as usize]
    }

    fn enough_for(&self, extent: Extent) -> Extent {
        let are_more_of_use = self.has_keys_left && self.paths.other_servers > NEIGHBOURS;
        if are_more_of_use || extent == Extent::Unheard { extent } else { Extent::Sample }
    }

    fn begin_census(&mut self, extent: Extent) {
        let mut unasked = match extent {
            Extent::Sample => self.paths.sample.clone(),
            Extent::Fleet => self.servers.names().into_iter().cloned().collect(),
            Extent::Unheard => self.unheard_servers(),
        };
        unasked.retain(|it| *it != self.config.server);
        let (inquiries, spared) = match extent {
            Extent::Unheard => (BTreeSet::new(), 0),
            _ => (BTreeSet::from_iter(self.doubted_groups()), unasked.len() / 2),
        };
        inquiries.iter().for_each(|id| self.inquire(*id, None));
        let (began, missing_answers) = (self.clock.running, unasked.len() - spared);
        self.census.by_extent[extent as usize].under_way =
            Some(Round { began, unasked, missing_answers, inquiries, ..Round::default() });
    }

    fn unheard_servers(&self) -> Vec<Name> {
        let others = self.servers.names().into_iter().filter(|it| **it != self.config.server);
        others.filter(|it| !self.census.heard.contains(*it)).cloned().collect()
    }

    pub fn poll_census(&mut self) {
        self.become_informed();
        for extent in [Extent::Sample, Extent::Fleet, Extent::Unheard] {
            let under_way = self.census.by_extent[extent as usize].under_way.take();
            let Some(mut round) = under_way else { continue };
            let is_over = self.poll_round(extent, &mut round);
            let rounds = &mut self.census.by_extent[extent as usize];
            if is_over {
                (rounds.as_of, rounds.ended) = (Some(round.began), Some(self.clock.running));
                (rounds.has_failed, self.has_news) = (round.missing_answers > 0, true);
            } else {
                rounds.under_way = Some(round);
            }
        }
    }

    /// Returns whether it is over.
    fn poll_round(&mut self, extent: Extent, round: &mut Round) -> bool {
        let would_fail =
            extent != Extent::Unheard && self.has_keys_left && round.missing_answers > 0;
        let wait = if would_fail { BELIEVE_CUT_OFF } else { LOOKUP_WAIT };
        if extent == Extent::Unheard && self.census.has_heard_enough {
            return !self.is_uninformed();
        }
        let has_heard = round.missing_answers == 0
            || round.unasked.is_empty() && round.awaited.is_empty()
            || self.clock.has_reached(round.began + self.clock.paced(wait));
        if !has_heard {
            // A few more than it needs, so that a slow one holds nothing up, and all the rest if they are too few.
            let room = match self.clock.has_reached(round.began + self.clock.paced(ASK_ANOTHER)) {
                true => usize::MAX,
                false => (round.missing_answers + NEIGHBOURS).saturating_sub(round.awaited.len()),
            };
            self.ask_for_groups(extent, round, room);
        }
        round.inquiries.retain(|id| self.is_inquiring_after(*id));
        has_heard && round.inquiries.is_empty()
    }

    fn ask_for_groups(&mut self, extent: Extent, round: &mut Round, room: usize) {
        let being_asked = &mut self.census.by_extent[extent as usize].being_asked;
        let next = round.unasked.extract_if(.., |it| being_asked.insert(it.clone())).take(room);
        let mut own = None;
        for server in Vec::from_iter(next) {
            own = own.or_else(|| Some(digest(&self.known_groups())));
            round.awaited.insert(server.clone());
            self.ask(
                server,
                Way::Usual,
                Question::Groups(own, Some(self.groups.version_of_record())),
                Purpose::Census(extent),
            );
        }
    }

    pub(super) fn handle_census_reply(&mut self, extent: Extent, asked: &Asked, reply: Reply) {
        let is_answer = matches!(reply, Reply::Groups(..));
        self.census.has_heard_enough |= matches!(reply, Reply::Groups(_, Some(true), _));
        self.census.has_met_an_old_build |= matches!(reply, Reply::Groups(_, None, _));
        // A group's name does not show that it has been given keys, perhaps by one that has come and gone.
        if let Reply::Groups(.., Some(claims)) = &reply {
            self.hear_of_pieces(claims);
        }
        let names = if let Reply::Groups(Some(names), ..) = reply { names } else { Vec::new() };
        let mut new =
            BTreeSet::from_iter(names.iter().filter_map(|it| self.groups.add_if_room(it)));
        new.retain(|id| !self.groups[*id].may_hold_keys());
        new.iter().for_each(|id| self.inquire(*id, Some(asked.to.clone())));
        self.census.heard.extend(is_answer.then(|| asked.to.clone()));
        self.count_the_heard();
        let rounds = &mut self.census.by_extent[extent as usize];
        rounds.being_asked.remove(&asked.to);
        let Some(round) = &mut rounds.under_way else { return };
        round.inquiries.append(&mut new);
        // An answer to an earlier round may be older than the group.
        if round.awaited.remove(&asked.to) {
            round.missing_answers = round.missing_answers.saturating_sub(usize::from(is_answer));
        }
    }

    /// Answers another server's census.
    pub fn name_groups(&self, known: Option<u64>, version: Option<Serial>) -> Reply {
        let names = self.known_groups();
        let names = (known != Some(digest(&names))).then(|| names.into_iter().cloned().collect());
        let is_behind = version.is_some_and(|it| it < self.groups.version_of_record());
        let claims = is_behind.then(|| self.groups.claims_to_pieces().collect());
        Reply::Groups(names, Some(self.census.is_informed), claims)
    }

    fn known_groups(&self) -> Vec<&Name> {
        self.groups.all().filter(|it| it.may_hold_keys()).map(|it| &it.name).collect()
    }
}
