//! Asking before voting: whether a member that has loaded its place may resume it.
//!
//! While all of a group's servers were down, an operator may have forced it onto others, or started a rival
//! in its place. Their files cannot tell. So it takes the word of a server that was never down, or else that
//! of the whole fleet. A durable group must restart by itself, and quickly, so it asks only a few and those that
//! they name, and does not wait long for any. Beyond that it relies on the disks of the gone being erased.
//!
//! If every member of a large fleet asked all of it, they would need a connection between every two servers.
//! So there the driver first finds, by one roll call for all groups, which servers have nothing to tell.

use std::collections::{BTreeMap, BTreeSet};

use crate::group::context::Context;
use crate::group::recovery::Survey;
use crate::name::Name;
use crate::note::SavedNote;
use crate::status::{Wait, Why};
use crate::time::Time;
use crate::timing::{ROLL_WAIT, SAMPLE_WAIT};
use crate::view::View;
use crate::wire::{Recovery as Message, Rivals, Standing};

/// How many servers of the fleet it asks at a time. Each takes a connection.
const MOST_ASKED: usize = 32;
/// How many outsiders a member of a durable group begins with. Any one with a newer file leads to the rest.
const SAMPLE: usize = 8;

#[derive(Default)]
pub(crate) struct Clearance {
    /// The servers that have answered, and know of nothing that may have followed the view.
    cleared_by: BTreeSet<Name>,
    /// Those that have answered otherwise.
    objectors: BTreeSet<Name>,
    /// For each server that has said, whether it gives reason to fear that a rival has run.
    fears_rival: BTreeMap<Name, bool>,
    /// In a durable group, the only servers that it asks, and until when it waits for them.
    sample: Option<(BTreeSet<Name>, Time)>,
    asked: Vec<Name>,
    ask_at: Time,
    awaits_roll: bool,
    roll_due_at: Option<Time>,
    has_had_roll: bool,
}

impl Clearance {
    pub fn asked(&self) -> &[Name] {
        &self.asked
    }

    pub fn awaits_roll(&self) -> bool {
        self.awaits_roll
    }

    pub fn pass_over(&mut self, strangers: impl Iterator<Item = Name>) {
        for server in strangers.filter(|it| !self.objectors.contains(it)) {
            self.fears_rival.entry(server.clone()).or_insert(false);
            self.cleared_by.insert(server);
        }
        (self.awaits_roll, self.has_had_roll) = (false, true);
    }

    pub fn waiting_for(&self) -> Vec<Wait> {
        let why = |it| match self.fears_rival.get(it) {
            Some(true) => Why::KnowsRival,
            _ if self.objectors.contains(it) => Why::Remembers,
            _ => Why::Silent,
        };
        self.asked.iter().map(|it| Wait { server: it.clone(), why: why(it) }).collect()
    }

    pub fn handle_connected(&self, cx: &mut Context, view: &View, server: &Name) {
        if self.asked.contains(server) {
            ask(cx, view, server);
        }
    }

    /// A rival that is only in a file may never have run. Its own servers will say, if this one can ask them.
    pub fn record_rivals(&mut self, cx: &Context, from: &Name, rivals: &Rivals) {
        if self.asked.contains(from) {
            let are_all_asked = rivals.servers.iter().all(|it| cx.is_in_fleet(it));
            self.fears_rival.insert(from.clone(), rivals.is_noted || !are_all_asked);
            self.add_to_sample(&rivals.servers);
        }
    }

    fn add_to_sample<'a>(&mut self, servers: impl IntoIterator<Item = &'a Name>) {
        if let Some((sample, _)) = &mut self.sample {
            sample.extend(servers.into_iter().cloned());
        }
    }

    fn is_waiting_for(&self, now: Time, server: &Name) -> bool {
        let has_objected =
            self.objectors.contains(server) || self.fears_rival.get(server) == Some(&true);
        let is_due = self
            .sample
            .as_ref()
            .is_none_or(|(sample, until)| now < *until && sample.contains(server));
        (is_due || has_objected) && !self.is_cleared_by(server)
    }

    fn is_cleared_by(&self, server: &Name) -> bool {
        self.cleared_by.contains(server) && self.fears_rival.get(server) == Some(&false)
    }

    pub fn record(&mut self, own: &Standing, view: &View, answer: &Standing) {
        // A wrong clock can give a later epoch a lower number.
        let is_earlier = |epoch| epoch == view.id.epoch || own.earlier_epochs().contains(&epoch);
        let is_sure = answer.note != SavedNote::Illegible
            && answer.notes().all(|note| is_earlier(note.as_of.epoch));
        let clears = !knows_of_the_end(answer, view) && (is_sure || view.configuration.durable);
        if self.asked.contains(&answer.server) {
            self.add_to_sample(
                answer
                    .wanted
                    .iter()
                    .flat_map(|it| &it.roster)
                    .filter(|it| !view.configuration.lists(it)),
            );
            let those = if clears { &mut self.cleared_by } else { &mut self.objectors };
            those.insert(answer.server.clone());
        }
    }

    /// Returns whether this server may vote in `view`.
    pub fn poll(&mut self, cx: &mut Context, own: &Standing, view: &View, survey: &Survey) -> bool {
        let is_barred = own.note.legible().is_none() && !view.configuration.durable
            || survey.answers().chain([own]).any(|it| knows_of_the_end(it, view));
        let is_vouched_for = survey.answers().any(|it| vouches_for(it, view));
        if view.configuration.durable {
            let (_, until) =
                self.sample.get_or_insert_with(|| (sample(cx, view), cx.now + SAMPLE_WAIT));
            cx.wake_at(*until);
        }
        let is_due = cx.every(cx.timing().inquiry_interval(), &mut self.ask_at);
        let unheard = cx.fleet().filter(|it| **it != own.server && self.is_waiting_for(cx.now, it));
        let unheard = Vec::from_iter(unheard.take_while(|_| !is_barred && !is_vouched_for));
        let is_cleared = !is_barred && unheard.is_empty();
        self.awaits_roll = self.sample.is_none()
            && !self.has_had_roll
            && unheard.len() > MOST_ASKED + view.configuration.roster.len();
        let roll_due_at = *self.roll_due_at.get_or_insert(cx.now + ROLL_WAIT);
        let asked: Vec<Name> = match self.awaits_roll {
            // Late and slowly, in case no roll comes. Every member of the fleet would call the same servers at once.
            true if !is_due || cx.now < roll_due_at => self.asked.clone(),
            true => unheard.into_iter().take(1).cloned().collect(),
            false => unheard.into_iter().take(MOST_ASKED).cloned().collect(),
        };
        for server in asked.iter().filter(|it| is_due || !self.asked.contains(it)) {
            ask(cx, view, server);
            cx.watch(server);
        }
        if asked != self.asked {
            self.asked = asked;
            cx.review_peers();
        }
        is_cleared
    }
}

fn sample(cx: &mut Context, view: &View) -> BTreeSet<Name> {
    let mut rng = fastrand::Rng::with_seed(cx.random());
    let mut outsiders = Vec::from_iter(cx.fleet().filter(|it| !view.configuration.lists(it)));
    rng.shuffle(&mut outsiders);
    outsiders.into_iter().take(SAMPLE).cloned().collect()
}

fn ask(cx: &mut Context, view: &View, server: &Name) {
    cx.send_recovery(server, Message::Inquire);
    cx.send_recovery(server, Message::AnyRivals(view.configuration.clone()));
}

/// The next view is not the end, since it may list this member, or need its vote to be known.
fn knows_of_the_end(it: &Standing, view: &View) -> bool {
    it.notes().any(|note| note.as_of > view.id.next())
        || it.split.as_ref().is_some_and(|split| split.epochs.contains(&view.id.epoch))
}

/// Any later epoch needed this server to be stopped, or to answer its founder.
fn vouches_for(it: &Standing, view: &View) -> bool {
    let votes = it.place.view.as_ref().is_some_and(|its| {
        its.id.epoch == view.id.epoch && its.members.iter().any(|member| it.votes_as(member))
    });
    let was_left_alone = it.has_state_in_memory() && it.highest_round <= view.id.epoch.round;
    view.configuration.lists(&it.server) && (votes || was_left_alone)
}
