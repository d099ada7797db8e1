//! From the servers' standings to whether a new epoch may be founded, and by whom. Pure arithmetic.
//!
//! An epoch may begin only when no earlier one can go on. Members are always on their view's roster,
//! so that is certain once every server of the newest roster has given up its place. The difficulty
//! is to know which roster is the newest, when all who answer may have forgotten.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::orders::Mandate;
use crate::configuration::{Configuration, Identity, Note};
use crate::name::Name;
use crate::status::{Need, Wait, Why};
use crate::view::{Epoch, Member, Origin, View};
use crate::wire::{Standing, Witness};

pub(super) type Standings<'a> = BTreeMap<&'a Name, &'a Standing>;

#[derive(Debug, Clone, PartialEq)]
pub(super) struct Plan {
    pub founder: Name,
    /// Everyone who has to confirm, the founder included.
    pub participants: Vec<Name>,
    pub origin: Origin,
    /// `None` if nobody remembers one.
    pub identity: Option<Identity>,
    pub configuration: Arc<Configuration>,
    /// With no state to hand on, all the participants on the roster can start together.
    pub stateless: bool,
    pub forced: bool,
}

#[derive(Debug, Clone, PartialEq)]
pub(super) enum Finding {
    /// These servers must be heard or mended first, and an operator may have to act.
    Wait(Vec<Wait>, Option<Need>),
    Found(Plan),
}

/// How many of a view's members still answer as themselves.
pub(super) fn live_members<'a>(
    view: &View,
    standing_of: impl Fn(&Name) -> Option<&'a Standing>,
) -> usize {
    let lives = |member: &&Member| {
        standing_of(&member.server).is_some_and(|it| it.place.me.as_ref() == Some(*member))
    };
    view.members.iter().filter(lives).count()
}

/// `standings` includes the asker's own. `strangers` have said only that they know of the group.
pub(super) fn judge(
    me: &Name,
    mandate: &Mandate,
    standings: &Standings,
    strangers: &[&Name],
) -> Finding {
    let case = Case { me, mandate, standings, strangers };
    if let Some(note) = note_in_question(standings) {
        case.judge_recovery(note)
    } else if strangers.is_empty() {
        case.judge_first_start()
    } else {
        Finding::Wait(waits(strangers.iter().copied(), Why::FileDiffers), Some(Need::Admission))
    }
}

/// The roster that a new epoch would have.
pub(super) fn roster_in_question(me: &Name, standings: &Standings) -> Vec<Name> {
    let noted = note_in_question(standings).map(|note| note.configuration);
    noted.or(standings[me].wanted.clone()).map_or_else(Vec::new, |it| it.roster.clone())
}

/// The newest that anybody knows of the group, if anybody remembers it.
///
/// A group that was forced back from nothing has a new identity, and some disks may still have the
/// old one. State outranks a bare note, and many notes a few, so that all who ask choose alike.
fn note_in_question(standings: &Standings) -> Option<Note> {
    let notes = standings.values().filter_map(|it| Some((it.note.as_ref()?, it.state.is_some())));
    let (best, _) = notes.max_by_key(|(note, has_state)| {
        let holders = notes_of(note.identity, standings).count();
        (note.is_legible(), *has_state, holders, note.as_of)
    })?;
    newest(notes_of(best.identity, standings))
}

/// The newest that each server knows of the group with this identity.
fn notes_of<'a>(
    identity: Identity,
    standings: &'a Standings,
) -> impl Iterator<Item = (&'a Name, Note)> {
    standings.iter().filter_map(move |(&server, standing)| {
        let known =
            standing.note.clone().into_iter().chain(standing.place.view.as_deref().map(Note::of));
        Some((
            server,
            known.filter(|note| note.identity == identity).max_by_key(|note| note.as_of)?,
        ))
    })
}

fn newest<'a>(notes: impl Iterator<Item = (&'a Name, Note)>) -> Option<Note> {
    notes.map(|(_, note)| note).max_by_key(|note| note.as_of)
}

struct Case<'a> {
    me: &'a Name,
    mandate: &'a Mandate,
    standings: &'a Standings<'a>,
    strangers: &'a [&'a Name],
}

impl<'a> Case<'a> {
    fn standing_of(&self, server: &Name) -> Option<&'a Standing> {
        self.standings.get(server).copied()
    }

    /// Those of `servers` that answer.
    fn present<'n>(&self, servers: impl IntoIterator<Item = &'n Name>) -> Standings<'a> {
        let found = servers.into_iter().filter_map(|server| self.standings.get_key_value(server));
        found.map(|(&server, &standing)| (server, standing)).collect()
    }

    /// Those of `servers` that neither answer nor have been named as gone.
    fn missing<'n>(&self, servers: impl IntoIterator<Item = &'n Name>) -> Vec<Wait> {
        let is_gone = |server| self.mandate.gone.as_ref().is_some_and(|it| it.contains(server));
        let absent = servers.into_iter().filter(|it| !self.standings.contains_key(it));
        waits(absent.filter(|&server| !is_gone(server)), Why::Silent)
    }

    /// Whether some chain of views looks able to go on. This spares a live group from being formed
    /// anew, but no promise rests on it.
    fn is_alive(&self) -> bool {
        let mut places = self.standings.values().map(|standing| &standing.place);
        // A view that only learners have heard of cannot go on: its members would never get its decision.
        let first_hand = places.clone().filter(|place| !place.hearsay);
        let mut newest_by_epoch = BTreeMap::<Epoch, &View>::new();
        for view in first_hand.filter_map(|place| place.view.as_deref()) {
            let newest = newest_by_epoch.entry(view.id.epoch).or_insert(view);
            *newest = if view.id > newest.id { view } else { newest };
        }
        let has_majority = |view| live_members(view, |it| self.standing_of(it)) >= view.majority();
        places.any(|place| place.primary) || newest_by_epoch.into_values().any(has_majority)
    }

    /// Nobody remembers the group. Either it has never run or it has lost everything, and only an
    /// operator can tell which.
    fn judge_first_start(&self) -> Finding {
        let Some(wanted) = &self.standings[self.me].wanted else {
            return Finding::Wait(Vec::new(), Some(Need::Admission));
        };
        let Mandate { init, starts_by_itself, ref gone } = *self.mandate;
        // An earlier attempt may have made a view that no application here lived to hear of.
        let attempts = self.standings.values().filter_map(|it| it.place.view.as_deref());
        let rosters = attempts.map(|view| &view.configuration).chain([wanted]);
        let needed: BTreeSet<&Name> = rosters.flat_map(|it| &it.roster).collect();
        let (participants, missing) = (self.present(needed.clone()), self.missing(needed));
        let (agreeing, differing): (Vec<_>, Vec<_>) = participants
            .iter()
            .filter(|(it, _)| wanted.lists(it))
            .partition(|(_, it)| it.wanted.as_ref() == Some(wanted));

        // Any two majorities share a server. If that has confirmed before, the absent may be running.
        let is_untried = participants.values().all(|standing| !standing.has_confirmed);
        let (founder, origin) = match agreeing.first() {
            _ if self.is_alive() || !wanted.lists(self.me) => (None, Origin::FirstStart),
            Some((first, _)) if gone.is_some() || starts_by_itself && !init => {
                let origin = if gone.is_some() { Origin::MayHaveLost } else { Origin::FirstStart };
                (Some(**first).filter(|_| missing.is_empty() && differing.is_empty()), origin)
            }
            _ => {
                let has_quorum =
                    agreeing.len() >= wanted.majority() && (is_untried || missing.is_empty());
                (Some(self.me).filter(|_| init && has_quorum), Origin::FirstStart)
            }
        };
        let Some(founder) = founder else {
            let differing = waits(differing.iter().map(|(server, _)| **server), Why::FileDiffers);
            let need = (!starts_by_itself).then_some(Need::Init);
            return Finding::Wait([missing, differing].concat(), need);
        };
        Finding::Found(Plan {
            founder: founder.clone(),
            participants: names(&participants),
            origin,
            identity: None,
            configuration: wanted.clone(),
            stateless: true,
            forced: gone.is_some(),
        })
    }

    /// The newest note, and the newest that any server on its roster holds. If those differ, that
    /// roster's servers may have forgotten it, and formed the group anew under the second.
    fn notes_in_force(&self, identity: Identity) -> impl Iterator<Item = Note> {
        let notes = || notes_of(identity, self.standings);
        let latest = newest(notes());
        let is_listed = |holder| latest.as_ref().is_some_and(|it| it.configuration.lists(holder));
        let theirs = newest(notes().filter(|(holder, _)| is_listed(holder)));
        latest.into_iter().chain(theirs)
    }

    /// Who has to answer before the group's whole roster can be said to have, and those whose files
    /// have added to that.
    ///
    /// A roster gains a server only if two or more files name it. If every disk here has forgotten
    /// that, those files are the only sign that the group may be running elsewhere. One file alone
    /// is more likely just wrong, and counts only if its server has nothing better to go by.
    fn whole_roster(&self, identity: Identity) -> (BTreeSet<Name>, Vec<&'a Name>) {
        let noted = self.standings.values().filter(|it| it.has_legible_note());
        let mut identities: Vec<_> = noted.filter_map(|it| it.identity()).collect();
        identities.push(identity);
        identities.dedup();
        let notes = identities.into_iter().flat_map(|it| self.notes_in_force(it));
        let agreed: BTreeSet<Name> = notes.flat_map(|it| it.configuration.roster.clone()).collect();
        let others = |standing: &'a Standing| {
            let named = standing.wanted.iter().flat_map(|wanted| &wanted.roster);
            named.filter(|server| !agreed.contains(*server))
        };
        let mut needed = agreed.clone();
        loop {
            let mut files = self.present(&needed);
            files.retain(|_, standing| others(standing).next().is_some());
            if files.len() < agreed.len().min(2) && self.mandate.gone.is_none() {
                files.retain(|_, standing| !standing.has_legible_note());
            }
            let before = needed.len();
            needed.extend(files.values().flat_map(|standing| others(standing)).cloned());
            if needed.len() == before {
                files.retain(|_, standing| !self.missing(others(standing)).is_empty());
                return (needed, files.into_keys().collect());
            }
        }
    }

    /// Somebody remembers the group.
    fn judge_recovery(&self, note: Note) -> Finding {
        let (roster, files) = self.whole_roster(note.identity);
        let missing = self.missing(&roster);
        let wait = |need| {
            let files = waits(files.iter().copied(), Why::FileDiffers);
            Finding::Wait([missing.clone(), files].concat(), need)
        };
        let (on_roster, identity) = (self.present(&roster), note.identity);
        // If its file has dropped this server and names strangers, its note is of an earlier group.
        let is_wanted = self.standings[self.me].wanted.as_ref().is_none_or(|it| it.lists(self.me));
        let is_listed =
            note.configuration.lists(self.me) && (is_wanted || self.strangers.is_empty());
        let off_roster = (!is_listed).then_some(Need::Admission);
        if self.is_alive() {
            return wait(off_roster);
        }

        let rivals = rivals_among(&on_roster, identity);
        if !rivals.is_empty() {
            return Finding::Wait(waits(rivals.into_iter(), Why::Diverged), Some(Need::Choice));
        }
        // Those who answer only as strangers belong to another group of this name, and will not help.
        let is_awaited = |it: &&Name| missing.iter().any(|wait| wait.server == **it);
        let strangers = waits(self.strangers.iter().copied().filter(is_awaited), Why::Diverged);
        if !strangers.is_empty() {
            let has_state = self.standings[self.me].state.is_some();
            let need = if has_state { Need::Choice } else { Need::Admission };
            return Finding::Wait(strangers, Some(need));
        }

        let views = self.standings.values().filter_map(|it| it.place.view.as_deref());
        let newest = views.filter(|view| view.identity == identity).max_by_key(|view| view.id);
        let members = || newest.iter().flat_map(|view| &view.members).map(|it| &it.server);
        let participants = match missing.is_empty() {
            true => on_roster,
            false if members().all(|it| self.standings.contains_key(it)) => self.present(members()),
            false => return wait(off_roster),
        };
        let listed = participants.iter().filter(|(it, _)| note.configuration.lists(it));
        let (aside, candidates): (Vec<_>, Vec<_>) = listed.partition(|(_, it)| it.stands_aside);
        let Some((&founder, best)) = candidates.into_iter().max_by_key(|(server, standing)| {
            let complete = witness_of(newest, standing).map(|witness| witness.complete);
            (standing.state, complete, standing.note.is_some(), Reverse(**server))
        }) else {
            let aside = waits(aside.into_iter().map(|(server, _)| *server), Why::FileDiffers);
            return Finding::Wait([missing, aside].concat(), off_roster);
        };

        // A note of anything later shows that the witnesses have been passed by.
        let is_last = newest.is_some_and(|view| view.id == note.as_of)
            && participants.values().all(|standing| {
                standing.split.is_none() && standing.identity().is_none_or(|it| it == identity)
            });
        let proof = last_view_proof(newest, best, &participants).filter(|_| is_last);
        // Those dropped from the view before are not asked, so their state must not be the better one.
        let level = best.state.zip(newest).is_some_and(|(state, it)| state.view.next() >= it.id);
        if !missing.is_empty() && (proof.is_none() || !level) {
            return wait(off_roster);
        } else if !self.is_remembered_well(&note, &participants) {
            return wait(Some(Need::Force));
        }
        let is_whole = proof.is_some_and(|founder| founder.complete) && best.state.is_some();
        Finding::Found(Plan {
            founder: founder.clone(),
            participants: names(&participants),
            origin: if is_whole { Origin::NothingLost } else { Origin::MayHaveLost },
            identity: note.is_legible().then_some(identity),
            configuration: last_of_two(founder, &note, &participants).unwrap_or(note.configuration),
            stateless: best.state.is_none(),
            forced: self.mandate.gone.is_some(),
        })
    }

    /// A few notes among many blank servers may be all that is left of a roster that was replaced
    /// while their owners were down, and whose other servers have been wiped since.
    fn is_remembered_well(&self, note: &Note, participants: &Standings) -> bool {
        let on_roster = participants.iter().filter(|(server, _)| note.configuration.lists(server));
        self.mandate.gone.is_some()
            || self.mandate.starts_by_itself
            || on_roster.clone().any(|(_, standing)| standing.place.view.is_some())
            || on_roster.filter(|(_, it)| it.has_legible_note()).count()
                >= note.configuration.majority()
    }
}

/// If half of a view will never accept a successor, it has none: it was the last. Returns the
/// founder as one of those witnesses.
fn last_view_proof<'a>(
    view: Option<&View>,
    founder: &'a Standing,
    participants: &Standings,
) -> Option<&'a Witness> {
    let founder = witness_of(view, founder)?;
    let backs = |witness: &Witness| witness.backed.as_ref().is_none_or(|it| *it == founder.member);
    let witnesses = participants.values().filter_map(|standing| witness_of(view, standing));
    (backs(founder) && 2 * witnesses.filter(|it| backs(it)).count() >= view?.members.len())
        .then_some(founder)
}

fn witness_of<'a>(view: Option<&View>, standing: &'a Standing) -> Option<&'a Witness> {
    let theirs = standing.place.view.as_ref()?;
    standing.place.witness.as_ref().filter(|_| view.is_some_and(|view| view.id == theirs.id))
}

/// If these servers hold the states of two histories, neither of which follows from the other: all
/// who hold one.
fn rivals_among<'a>(standings: &Standings<'a>, identity: Identity) -> Vec<&'a Name> {
    let holders = || standings.iter().filter(|(_, it)| it.state.is_some());
    let is_foreign = |it: &Standing| it.has_legible_note() && it.identity() != Some(identity);
    let is_held =
        |epoch| holders().any(|(_, it)| it.state.is_some_and(|it| it.view.epoch == epoch));
    let mut splits = standings.values().filter_map(|standing| standing.split);
    let are_rivals = holders().any(|(_, it)| is_foreign(it))
        || splits.any(|split| split.0.into_iter().all(is_held));
    holders().filter(|_| are_rivals).map(|(&server, _)| server).collect()
}

/// A view of two cannot drop a member, so the last step to a roster of one is a new epoch.
fn last_of_two(
    founder: &Name,
    note: &Note,
    participants: &Standings,
) -> Option<Arc<Configuration>> {
    let wanted = participants[founder].wanted.as_ref()?;
    let agrees =
        |it: &Name| participants.get(it).is_some_and(|it| it.wanted.as_ref() == Some(wanted));
    let roster = &note.configuration.roster;
    (roster.len() == 2 && wanted.roster == [founder.clone()] && roster.iter().all(agrees))
        .then(|| wanted.clone())
}

fn names(standings: &Standings) -> Vec<Name> {
    standings.keys().copied().cloned().collect()
}

fn waits<'a>(servers: impl Iterator<Item = &'a Name>, why: Why) -> Vec<Wait> {
    servers.map(|server| Wait { server: server.clone(), why }).collect()
}
