//! Asking the fleet: whether a member that has loaded its place may resume it, or a founder go on with no witness.
//!
//! While all of a group's servers were down, an operator may have forced it onto others, or started a rival
//! in its place. Their files cannot tell. So it takes the word of a server that was never down, or else that
//! of the whole fleet. A durable group must restart beside dead servers, so it needs only a [`Quorum`], and
//! most of each roster that the answers name. A server that may have forgotten an order counts towards no quorum.
//! It waits for those however long they are silent.
//!
//! If every member of a large fleet asked all of it, they would need a connection between every two servers.
//! So there the driver first finds, by one roll call for all groups, which servers have nothing to tell.

use std::collections::{BTreeMap, BTreeSet};

use super::answers::Answers;
use super::survey::Survey;
use crate::fence::{KnownView, Quorum};
use crate::group::context::Context;
use crate::name::Name;
use crate::note::{Note, SavedNote};
use crate::status::{Wait, Why};
use crate::time::Time;
use crate::timing::ROLL_WAIT;
use crate::view::{View, ViewId};
use crate::wire::{RecordedOrder, Recovery as Message, Rivals, Standing};

/// How many servers it asks at a time, if it needs them all. Each takes a connection.
const MOST_ASKED: usize = 32;
const REST_PER_LATENESS: u32 = 8;

#[derive(Default)]
pub(crate) struct Clearance {
    /// The view that it would go on from, as of the last poll.
    subject: Option<Note>,
    /// That view's epoch, and the epochs and orders behind it.
    lineage: Vec<u64>,
    /// The servers that have answered, and know of nothing that may have followed the view.
    cleared_by: BTreeSet<Name>,
    /// Those that have answered otherwise.
    objectors: BTreeSet<Name>,
    /// For each server that has said, whether it gives reason to fear that a rival has run.
    fears_rival: BTreeMap<Name, bool>,
    /// What each has recorded against this roster.
    orders: BTreeMap<Name, Vec<RecordedOrder>>,
    /// The marks of those that some answer shows to be earlier than the view.
    harmless: BTreeSet<u64>,
    /// Those that may have forgotten an order, with their passes.
    gaps: BTreeMap<Name, Vec<u64>>,
    has_met_a_gap: bool,
    /// What each has been told of the group's views.
    known_views: BTreeMap<Name, KnownView>,
    /// Those whose files put most of the group on servers that this one cannot ask.
    point_elsewhere: BTreeSet<Name>,
    /// The rosters that answers' files give the group, or its rivals. It needs a majority of each.
    leads: BTreeSet<Vec<Name>>,
    /// A roll call does not tell of fences, so these are asked whatever it finds.
    always_asked: Vec<Name>,
    /// If one will do, with how much of it is asked. That grows for as long as too few consent.
    quorum: Option<(Quorum, usize)>,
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

    /// The mark of an order that is said to have passed this server over.
    pub fn missed_order(&self) -> Option<u64> {
        self.orders.keys().flat_map(|it| self.fences_at(it)).map(|it| it.mark).next()
    }

    /// Whether a server that has answered may have forgotten an order, and the others are no quorum.
    pub fn has_met_a_gap(&self) -> bool {
        self.has_met_a_gap
    }

    /// Whether some server knows that the group went on from the view.
    pub fn is_outrun(&self) -> bool {
        self.known_views.keys().any(|it| self.knows_a_later_view(it))
    }

    fn knows_a_later_view(&self, server: &Name) -> bool {
        let both = self.known_views.get(server).zip(self.subject.as_ref());
        both.is_some_and(|(known, subject)| known.follows(subject.as_of))
    }

    pub fn pass_over(&mut self, strangers: impl Iterator<Item = Name>) {
        for server in
            strangers.filter(|it| !self.objectors.contains(it) && !self.always_asked.contains(it))
        {
            self.fears_rival.entry(server.clone()).or_insert(false);
            self.cleared_by.insert(server);
        }
        (self.awaits_roll, self.has_had_roll) = (false, true);
    }

    pub fn waiting_for(&self) -> Vec<Wait> {
        let why = |it| match self.fears_rival.get(it) {
            Some(true) => Why::KnowsRival,
            _ if self.knows_a_later_view(it) => Why::Remembers,
            _ if self.objectors.contains(it) || self.is_fenced_by(it) => Why::Remembers,
            _ if self.point_elsewhere.contains(it) => Why::FileDiffers,
            _ => Why::Silent,
        };
        self.asked
            .iter()
            .filter(|it| !self.consents(it))
            .map(|it| Wait { server: it.clone(), why: why(it) })
            .collect()
    }

    pub fn handle_connected(&self, cx: &mut Context, server: &Name) {
        if self.asked.contains(server) {
            self.ask(cx, server);
        }
    }

    pub fn handle(&mut self, cx: &Context, own: &Standing, from: &Name, message: &Message) {
        match message {
            _ if !self.asked.contains(from) => {}
            Message::Rivals(rivals) => self.record_rivals(cx, from, rivals),
            Message::Standing(answer) => self.record(cx, own, answer),
            _ => {}
        }
    }

    /// A rival that is only in a file may never have run. Its own servers will say, if this one can ask them.
    fn record_rivals(&mut self, cx: &Context, from: &Name, rivals: &Rivals) {
        let are_all_asked = rivals.servers.iter().all(|it| cx.is_in_fleet(it));
        let is_noted = rivals.is_noted && !self.has_pass(rivals.since_notes.iter().flatten());
        self.fears_rival.insert(from.clone(), is_noted || !are_all_asked);
        self.leads.insert(rivals.servers.iter().cloned().collect());
        self.keep_record(from, rivals);
    }

    fn keep_record(&mut self, from: &Name, rivals: &Rivals) {
        let orders = rivals.orders.clone().filter(|it| !it.is_empty());
        self.orders.extend(orders.map(|it| (from.clone(), it)));
        let gap = rivals.since_gap.clone().or(rivals.orders.is_none().then(Vec::new));
        self.known_views.extend(rivals.known_view.clone().map(|it| (from.clone(), it)));
        self.gaps.remove(from);
        self.gaps.extend(gap.map(|passes| (from.clone(), passes)));
    }

    fn has_pass<'a>(&self, mut passes: impl Iterator<Item = &'a u64>) -> bool {
        passes.any(|it| self.lineage.contains(it))
    }

    /// What one server knows of an order holds for every record of it.
    fn weigh_records(&mut self, cx: &Context) {
        if let Some(own) = self.subject.as_ref().map(|it| cx.own_record(&it.configuration)) {
            self.keep_record(cx.server(), &own);
            self.cleared_by.insert(cx.server().clone());
            self.fears_rival.insert(cx.server().clone(), false);
        }
        let records = self.orders.values().flatten();
        let harmless = records.filter(|it| self.has_pass(it.passes.iter().chain([&it.mark])));
        self.harmless = harmless.map(|it| it.mark).collect();
        let would_know = |it: &Name| self.fears_rival.contains_key(it) && self.remembers(it);
        self.has_met_a_gap = self.gaps.keys().any(|it| !self.remembers(it))
            && !Quorum::new(cx.group(), cx.fleet()).is_met_by(would_know);
    }

    /// Another may know the order to be earlier, so a server with a fence only does not consent.
    fn fences_at(&self, server: &Name) -> impl Iterator<Item = &RecordedOrder> + use<'_> {
        self.orders.get(server).into_iter().flatten().filter(|it| !self.harmless.contains(&it.mark))
    }

    fn is_fenced_by(&self, server: &Name) -> bool {
        self.fences_at(server).next().is_some()
    }

    fn record(&mut self, cx: &Context, own: &Standing, answer: &Standing) {
        let Some(Note { as_of, configuration, .. }) = &self.subject else { return };
        // A wrong clock can give a later epoch a lower number.
        let is_earlier = |epoch| epoch == as_of.epoch || own.earlier_epochs().contains(&epoch);
        let is_in_own_past =
            |id: ViewId| own.state_as_of().is_some_and(|own| own.epoch == id.epoch && own >= id);
        let is_sure = answer.note != SavedNote::Illegible
            && answer
                .notes()
                .all(|note| is_earlier(note.as_of.epoch) || is_in_own_past(note.as_of));
        let clears = !knows_of_the_end(answer, *as_of) && (is_sure || configuration.durable);
        self.leads.extend(answer.wanted.iter().map(|it| it.roster.clone()));
        let is_unknown = |it: &&Name| !cx.is_in_fleet(it) && !configuration.lists(it);
        match answer
            .wanted
            .iter()
            .any(|it| it.roster.iter().filter(is_unknown).count() >= it.majority())
        {
            true => self.point_elsewhere.insert(answer.server.clone()),
            false => self.point_elsewhere.remove(&answer.server),
        };
        let those = if clears { &mut self.cleared_by } else { &mut self.objectors };
        those.insert(answer.server.clone());
    }

    fn has_no_objection(&self, server: &Name) -> bool {
        // Without a record of orders, a file is the only sign of one.
        let has_record = self.remembers(server);
        self.cleared_by.contains(server)
            && !self.knows_a_later_view(server)
            && self.fears_rival.get(server) == Some(&false)
            && (has_record || !self.point_elsewhere.contains(server))
    }

    fn consents(&self, server: &Name) -> bool {
        self.has_no_objection(server) && !self.is_fenced_by(server)
    }

    /// Whether it would remember any order that it has answered since the view.
    fn remembers(&self, server: &Name) -> bool {
        self.gaps.get(server).is_none_or(|passes| self.has_pass(passes.iter()))
    }

    /// Returns whether this server may vote in `view`.
    pub fn poll(&mut self, cx: &mut Context, own: &Standing, view: &View, survey: &Survey) -> bool {
        (self.subject, self.lineage) = (Some(Note::of(view)), own.lineage().collect());
        self.weigh_records(cx);
        let is_barred = own.note.legible().is_none() && !view.configuration.durable
            || survey.answers().chain([own]).any(|it| knows_of_the_end(it, view.id));
        let is_vouched_for = survey.answers().any(|it| vouches_for(it, view));
        let is_due = self.is_due(cx);
        let mut unheard = match is_barred || is_vouched_for {
            true => Vec::new(),
            false => self.unheard(cx, view.configuration.durable, is_due),
        };
        let is_cleared = !is_barred && unheard.is_empty();
        self.awaits_roll = self.quorum.is_none()
            && !self.has_had_roll
            && unheard.len() > MOST_ASKED + view.configuration.roster.len();
        if self.awaits_roll && self.always_asked.is_empty() {
            let quorum = Quorum::new(cx.group(), cx.fleet());
            self.always_asked.extend(quorum.prefix(Quorum::SHORTEST_PREFIX).cloned());
        }
        let roll_due_at = *self.roll_due_at.get_or_insert(cx.now + ROLL_WAIT);
        match self.awaits_roll {
            // Late and slowly, in case no roll comes. Every member of the fleet would call the same servers at once.
            true if !is_due || cx.now < roll_due_at => unheard.clone_from(&self.asked),
            true => unheard.truncate(1),
            false => {}
        }
        self.ask_all(cx, unheard, is_due);
        is_cleared
    }

    /// Returns whether this server may found an epoch on these answers, whose own notes the rules have judged.
    pub(super) fn poll_as_founder(
        &mut self,
        cx: &mut Context,
        answers: &Answers,
        needs_all: bool,
    ) -> bool {
        let subject = answers.newest_note();
        if subject != self.subject {
            *self = Clearance { subject, asked: self.asked.clone(), ..Clearance::default() };
        }
        // The rules have judged the epoch of every state. A note alone may be later than its number says.
        let noted = self.subject.as_ref().map(|it| it.as_of.epoch.nonce);
        self.lineage = answers.iter().flat_map(Standing::lineage).chain(noted).collect();
        self.cleared_by.extend(answers.iter().map(|it| it.server.clone()));
        self.weigh_records(cx);
        let is_due = self.is_due(cx);
        let unheard = self.unheard(cx, !needs_all, is_due);
        self.ask_all(cx, unheard, is_due);
        self.asked.is_empty()
    }

    /// Each round asks one more server. In a fleet that is only overloaded, that would add to the load.
    fn is_due(&mut self, cx: &mut Context) -> bool {
        cx.every(
            cx.timing().inquiry_interval() + REST_PER_LATENESS * cx.lateness(),
            &mut self.ask_at,
        )
    }

    /// The servers whose consent it has yet to get. There are none once it has enough.
    fn unheard(&mut self, cx: &Context, quorum_will_do: bool, is_due: bool) -> Vec<Name> {
        if is_due || quorum_will_do != self.quorum.is_some() {
            let length = self.quorum.as_ref().map_or(Quorum::SHORTEST_PREFIX, |it| it.1 + 1);
            self.quorum = quorum_will_do.then(|| (Quorum::new(cx.group(), cx.fleet()), length));
        }
        let consents = |it: &Name| self.consents(it);
        let Some((quorum, length)) = &self.quorum else {
            return cx.fleet().filter(|it| !consents(it)).cloned().collect();
        };
        let fearful = self.fears_rival.iter().filter(|(_, fears)| **fears).map(|(it, _)| it);
        let is_own = |it: &Name| self.subject.iter().any(|note| note.configuration.lists(it));
        let is_in_doubt =
            |it: &&Name| !is_own(it) && cx.is_in_fleet(it) && !self.has_no_objection(it);
        let leads =
            self.leads.iter().filter(|it| 2 * it.iter().filter(is_in_doubt).count() >= it.len());
        let needed = leads.flatten().filter(is_in_doubt).chain(&self.objectors).chain(fearful);
        let needed = needed.chain(self.known_views.keys().filter(|it| self.knows_a_later_view(it)));
        let needed = needed.filter(|it| cx.is_in_fleet(it) && !self.has_no_objection(it));
        let counts = |it: &Name| consents(it) && self.remembers(it);
        // If all consent, no record of an order is left anywhere.
        let has_enough = quorum.is_met_by(counts) || cx.fleet().all(consents);
        let forgetful = self.gaps.keys().filter(|it| !self.remembers(it)).count();
        let wanted = quorum.prefix(if has_enough { 0 } else { length + forgetful });
        // The servers that an order chose know best what became of it.
        let fences = self.orders.keys().filter(|_| !has_enough).flat_map(|it| self.fences_at(it));
        let wanted = wanted.chain(fences.flat_map(|it| &it.chosen).filter(|it| cx.is_in_fleet(it)));
        let unheard = BTreeSet::from_iter(needed.chain(wanted).filter(|it| !counts(it)));
        unheard.into_iter().cloned().collect()
    }

    fn ask_all(&mut self, cx: &mut Context, mut servers: Vec<Name>, is_due: bool) {
        if self.quorum.is_none() {
            servers.truncate(MOST_ASKED);
        }
        let me = cx.server().clone();
        for server in
            servers.iter().filter(|it| **it != me).filter(|it| is_due || !self.asked.contains(it))
        {
            self.ask(cx, server);
            cx.watch(server);
        }
        if servers != self.asked {
            self.asked = servers;
            cx.review_peers();
        }
    }

    fn ask(&self, cx: &mut Context, server: &Name) {
        if let Some(subject) = &self.subject {
            cx.send_recovery(server, Message::Inquire);
            cx.send_recovery(server, Message::AnyRivals(subject.configuration.clone()));
        }
    }
}

/// The next view is not the end, since it may list this member, or need its vote to be known.
fn knows_of_the_end(it: &Standing, view: ViewId) -> bool {
    it.notes().any(|note| note.as_of > view.next())
        || it.split.as_ref().is_some_and(|split| split.epochs.contains(&view.epoch))
}

/// Any later epoch needed this server to be stopped, or to answer its founder.
fn vouches_for(it: &Standing, view: &View) -> bool {
    let votes = it.place.view.as_ref().is_some_and(|its| {
        its.id.epoch == view.id.epoch && its.members.iter().any(|member| it.votes_as(member))
    });
    let was_left_alone = it.has_state_in_memory() && it.highest_round <= view.id.epoch.round;
    view.configuration.lists(&it.server) && (votes || was_left_alone)
}
