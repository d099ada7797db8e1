//! What the other servers have lately said about where they stand. Asking commits nobody to anything.
//!
//! This server's own note and file may both be out of date, so it also asks whomever the answers name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::plan::live_members;
use crate::configuration::Identity;
use crate::group::context::Context;
use crate::link::Source;
use crate::name::Name;
use crate::time::Time;
use crate::view::{MAX_MEMBERS, View};
use crate::wire::{Recovery as Message, Standing};

const INQUIRE_BEATS: u32 = 2;
const FRESH_BEATS: u32 = 5;
/// Room for an old roster, a new one, and a wrong file or two.
const MOST_ASKED: usize = 4 * MAX_MEMBERS;

#[derive(Default)]
pub(crate) struct Survey {
    asked: BTreeSet<Name>,
    /// With when each came, and from which process.
    answers: BTreeMap<Name, (Time, u64, Standing)>,
    /// Those who have said only that the group exists, and when.
    strangers: BTreeMap<Name, Time>,
    credential: Option<Identity>,
    inquire_at: Time,
    running: bool,
}

impl Survey {
    /// Returns whether it has just asked everyone.
    pub(super) fn poll(
        &mut self,
        cx: &mut Context,
        own: &Standing,
        credential: Option<Identity>,
        neighbours: &[Name],
    ) -> bool {
        (self.running, self.credential) = (true, credential);
        let is_fresh = |at: Time| cx.now - at < FRESH_BEATS * cx.beat();
        self.strangers.retain(|_, at| is_fresh(*at));
        self.answers.retain(|server, (at, process, _)| {
            is_fresh(*at) && cx.process_of(server).is_none_or(|now| now == *process)
        });
        if !cx.every(INQUIRE_BEATS * cx.beat(), &mut self.inquire_at) {
            return false;
        }
        let own_view = own.place.view.as_ref().map(|view| &view.configuration);
        let own_note = own.note.as_ref().map(|note| &note.configuration);
        let known = [own_view, own_note, own.wanted.as_ref()].into_iter().flatten();
        let heard = self.answers().flat_map(|(_, theirs)| leads(own, theirs));
        let mut asked = BTreeSet::new();
        let named = known.flat_map(|configuration| &configuration.roster).chain(heard);
        for server in named.chain(neighbours).chain(self.answers.keys()) {
            if asked.len() < MOST_ASKED && server != cx.server() && !asked.contains(server) {
                asked.insert(server.clone());
                cx.send_recovery(server, credential, Message::Inquire);
            }
        }
        if asked != self.asked {
            self.asked = asked;
            cx.review_peers();
        }
        true
    }

    /// Returns whether it was running.
    pub(super) fn stop(&mut self, cx: &mut Context) -> bool {
        let was_running = self.running;
        if was_running {
            *self = Survey::default();
            cx.review_peers();
        }
        was_running
    }

    pub(super) fn hurry(&mut self) {
        self.inquire_at = Time::default();
    }

    /// A server that this one does not know of has spoken first, and may know more.
    pub(super) fn meet(&mut self, cx: &mut Context, server: &Name) {
        if self.running && self.asked.len() < MOST_ASKED && self.asked.insert(server.clone()) {
            cx.send_recovery(server, self.credential, Message::Inquire);
            cx.review_peers();
        }
    }

    pub(super) fn handle_connected(&self, cx: &mut Context, server: &Name) {
        if self.asked.contains(server) {
            cx.send_recovery(server, self.credential, Message::Inquire);
        }
    }

    pub(super) fn record(&mut self, cx: &Context, own: &Standing, from: &Source, theirs: Standing) {
        let has_room = self.answers.len() < MOST_ASKED || self.answers.contains_key(&from.server);
        if !self.running || !has_room {
            return;
        }
        let is_new = |server: &Name| server != cx.server() && !self.asked.contains(server);
        if self.asked.len() < MOST_ASKED && leads(own, &theirs).any(is_new) {
            self.inquire_at = Time::default();
        }
        self.strangers.remove(&from.server);
        self.answers.insert(from.server.clone(), (cx.now, from.process, theirs));
    }

    pub(super) fn record_stranger(&mut self, now: Time, from: &Name) {
        if self.asked.contains(from) {
            self.strangers.insert(from.clone(), now);
        }
    }

    pub(super) fn forget(&mut self, server: &Name) {
        self.answers.remove(server);
        self.strangers.remove(server);
    }

    pub fn asked(&self) -> impl Iterator<Item = &Name> {
        self.asked.iter()
    }

    pub fn answers(&self) -> impl Iterator<Item = (&Name, &Standing)> + Clone {
        self.answers.iter().map(|(server, (_, _, standing))| (server, standing))
    }

    /// Whether this server answers, and takes part in the group.
    pub fn has_answer_from(&self, server: &Name) -> bool {
        self.answers.get(server).is_some_and(|(_, _, standing)| !standing.stands_aside)
    }

    pub(super) fn strangers(&self) -> Vec<&Name> {
        self.strangers.keys().collect()
    }

    /// The newest view that claims to be a primary, and has a majority that answers as its members.
    pub(super) fn live_primary(&self) -> Option<&Arc<View>> {
        let primaries = self.answers().filter(|(_, standing)| standing.place.primary);
        let mut views: Vec<_> = primaries.filter_map(|(_, it)| it.place.view.as_ref()).collect();
        views.sort_by_key(|view| view.id);
        views.dedup_by_key(|view| view.id);
        let standing_of = |server: &Name| self.answers.get(server).map(|(_, _, it)| it);
        views.into_iter().rfind(|view| live_members(view, standing_of) >= view.majority())
    }
}

/// The servers that an answer names, but for those of a roster that is known to have been replaced.
fn leads<'a>(own: &Standing, theirs: &'a Standing) -> impl Iterator<Item = &'a Name> {
    let noted = (theirs.note.as_ref())
        .filter(|note| own.note.as_ref().is_none_or(|own| !own.supersedes(note)))
        .map(|note| &note.configuration);
    // A first view that no application has heard of has left no note.
    let live = theirs.place.view.as_ref().filter(|_| theirs.place.primary || theirs.note.is_none());
    let rosters = [noted, live.map(|view| &view.configuration), theirs.wanted.as_ref()];
    rosters.into_iter().flatten().flat_map(|it| &it.roster).chain(&theirs.informant)
}
