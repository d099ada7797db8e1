//! Under `auto_init`, the question to the whole fleet that an operator's order would have asked.
//!
//! A group that would otherwise wait for `init` or `force` may be running on any other server, so every
//! server of the file must answer before it starts. If each asked for itself, a large fleet would need a
//! connection between every two servers. So the first server of the file asks for them all. To need that one
//! server costs nothing, since it has to answer anyway. An asker calls only those that the first one's file lacks.
//!
//! A member that would resume from a saved file must hear from the whole fleet too, with or without `auto_init`.
//! In a large one, a roll tells it which few servers it has to ask itself.
//!
//! The first server sends each roll to all who are waiting. If they came to fetch it, hundreds would give
//! up on it and dial again whenever it was busy, and so keep it busy.

mod roll;
mod stamp;
mod traces;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use viewsync_proto::{AreRivals, Configuration, Name, Node, SavedNote, ScopeOf, Time};

use self::roll::{Answer, File, MOST_AT_ONCE, Message, ROLL_LASTS, Roll, encode};
use self::stamp::{Candidate, Question};
pub(super) use self::stamp::{Stamp, draw};
use self::traces::{Trace, Traces};
use super::fences::FenceFile;
use crate::channel::{Channel, Inbox};
use crate::config::Fleet;
use crate::state::Hold;

const CHANNEL: &str = "viewsync: roll call";

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// For groups that have run, and have lost too much to recover unasked.
const LOOK_FOR_LOSSES_EVERY: Duration = Duration::from_millis(500);
/// The least time between two calls. It doubles while a group stays unstarted, but stays well below
/// the time for which a start is permitted, so that the permits of a roster overlap.
const SHORTEST_REST: Duration = Duration::from_millis(100);
const LONGEST_REST: Duration = Duration::from_secs(2);
/// One wish brings everybody a roll, so in a large fleet one that has been heard is repeated less often.
const REST_PER_SERVER: Duration = Duration::from_millis(40);
/// A group with saved states nearly always resumes. Until it has had time to, its servers in a large fleet do not
/// also ask to start it anew, which would take a roll for each change in who answers.
const RESUMING_TAKES: Duration = Duration::from_secs(10);

/// The last roll that this server has been sent, and when.
type Latest = Option<(Instant, Roll)>;

/// One server's part in roll calls. It does not keep the server from shutting down.
pub(super) struct RollCall {
    pub me: Name,
    pub hold: Hold,
    pub fleet: watch::Receiver<Arc<Fleet>>,
    /// A group has been joined, or the fleet has changed.
    pub news: Arc<Notify>,
    pub are_rivals: AreRivals,
    pub scope_of: ScopeOf,
    pub fences: FenceFile,
    pub stamp: Stamp,
    pub process: u64,
}

impl RollCall {
    /// Runs until the server has stopped.
    pub async fn run(self) {
        let (channel, inbox) = Channel::open(self.hold.clone(), self.me.clone(), CHANNEL);
        let (latest, is_wanted) = (watch::Sender::new(None), Notify::new());
        tokio::select! {
            () = self.answer(inbox, &latest, &is_wanted) => {}
            () = self.call_for_others(&channel, &is_wanted) => {}
            () = self.ask_for_own_groups(&channel, latest.subscribe()) => {}
        }
    }

    fn fleet(&self) -> Arc<Fleet> {
        self.fleet.borrow().clone()
    }

    fn notes(&self) -> BTreeMap<Name, SavedNote> {
        let state = self.hold.lock();
        state.map_or_else(BTreeMap::new, |state| state.notes.clone())
    }

    async fn answer(&self, mut inbox: Inbox, latest: &watch::Sender<Latest>, is_wanted: &Notify) {
        while let Some(request) = inbox.next().await {
            let fleet = self.fleet();
            let is_from_first = request.from == fleet.servers()[0].name;
            match minicbor::decode(&request.payload) {
                Ok(Message::CallTheRoll) => {
                    is_wanted.notify_one();
                    request.reply(Bytes::new());
                }
                Ok(Message::YourGroups) => {
                    if fleet.auto_init() {
                        self.fences.expect_new_epochs();
                    }
                    request.reply(encode(&self.own_answer(&fleet, is_from_first)))
                }
                Ok(Message::Roll(roll)) if is_from_first => {
                    latest.send_replace(Some((Instant::now(), roll)));
                    request.reply(Bytes::new());
                }
                _ => {}
            }
        }
    }

    fn own_answer(&self, fleet: &Arc<Fleet>, is_for_first: bool) -> Answer {
        let (ready, record) = (self.groups_that_are_ready(), self.fences.record());
        Answer {
            stamp: self.stamp.of(fleet, &ready, &BTreeMap::new()),
            traces: self.traces(fleet),
            wants_the_roll: is_for_first
                && (self.wants_a_group_without_a_note(fleet) || !ready.is_empty()),
            process: self.process,
            file: File { auto_init: fleet.auto_init(), layout_digest: fleet.layout_digest() },
            fences: (fleet.auto_init().then(|| record.outstanding())).filter(|it| !it.is_empty()),
        }
    }

    /// Groups that have yet to start count too, or two files could start rivals at the same moment.
    fn traces(&self, fleet: &Fleet) -> Vec<Trace> {
        let notes = self.notes();
        let wanted = fleet.groups_of(&self.me).map(|spec| &spec.name);
        let trace = |group: &Name| {
            let noted = notes.get(group).and_then(SavedNote::legible);
            let noted = noted.map(|note| Configuration::clone(&note.configuration));
            (group.clone(), noted.or_else(|| fleet.configuration(group)))
        };
        notes.keys().chain(wanted).collect::<BTreeSet<_>>().into_iter().map(trace).collect()
    }

    async fn call_for_others(&self, channel: &Channel, is_wanted: &Notify) {
        let (mut last, mut sending) = (Roll::default(), JoinSet::new());
        loop {
            is_wanted.notified().await;
            let mut roll = Roll::of(channel, &self.fleet()).await;
            if roll.put_off_newcomers(&last) {
                is_wanted.notify_one();
            }
            last = roll.clone();
            sending.shutdown().await;
            sending.spawn(roll.send_out(channel.clone()));
            // A server that has just stopped must not hold up the next roll for long.
            let _ = timeout(LONGEST_REST, sending.join_next()).await;
            sleep(SHORTEST_REST).await;
        }
    }

    async fn ask_for_own_groups(&self, channel: &Channel, mut latest: watch::Receiver<Latest>) {
        let (mut rest, mut wish_at) = (SHORTEST_REST, Instant::now());
        let (mut last_stamp, mut objections) = (None, BTreeMap::new());
        loop {
            let fleet = self.fleet();
            let ready = self.groups_that_are_ready();
            if !ready.is_empty() {
                let kept = latest.borrow_and_update().clone();
                let roll = match kept.filter(|(at, _)| at.elapsed() < ROLL_LASTS) {
                    Some((_, roll)) => roll.call(channel, &fleet).await,
                    None => Roll::default(),
                };
                let stamp = self.stamp.of(&fleet, &ready, &roll.processes);
                if self.judge(&fleet, &roll, stamp, ready, &mut objections) {
                    sleep(LOOK_EVERY).await;
                    continue;
                }
                // No roll that an earlier wish brings will do for a new stamp.
                if last_stamp.replace(stamp) != Some(stamp) || Instant::now() >= wish_at {
                    let wish = channel.ask(&fleet.servers()[0].name, encode(&Message::CallTheRoll));
                    let least = match timeout(LONGEST_REST, wish).await {
                        Ok(Ok(_)) => REST_PER_SERVER * fleet.servers().len() as u32,
                        _ => Duration::ZERO,
                    };
                    wish_at = Instant::now() + rest.max(least);
                    rest = LONGEST_REST.min(2 * rest);
                }
                tokio::select! {
                    () = sleep_until(wish_at.min(Instant::now() + LOOK_FOR_LOSSES_EVERY)) => {}
                    _ = latest.changed() => {}
                    () = self.news.notified() => wish_at = Instant::now(),
                }
            } else if fleet.auto_init() && self.has_a_group_without_a_note() || self.is_restarting()
            {
                sleep(LOOK_EVERY).await;
            } else {
                tokio::select! {
                    () = sleep(LOOK_FOR_LOSSES_EVERY), if fleet.auto_init() => {}
                    () = self.news.notified() => {}
                }
                (rest, wish_at) = (SHORTEST_REST, Instant::now());
            }
        }
    }

    /// A server that has only just started has yet to join them.
    fn wants_a_group_without_a_note(&self, fleet: &Fleet) -> bool {
        let notes = self.notes();
        fleet.auto_init()
            && fleet
                .groups_of(&self.me)
                .any(|it| notes.get(&it.name).and_then(SavedNote::legible).is_none())
    }

    fn has_a_group_without_a_note(&self) -> bool {
        let (notes, joined) = (self.notes(), self.hold.lock().map(|state| state.joined()));
        joined.iter().flatten().any(|(_, it)| notes.get(it).and_then(SavedNote::legible).is_none())
    }

    fn is_restarting(&self) -> bool {
        let Some(mut state) = self.hold.lock() else { return false };
        let mut groups = state.joined().into_iter();
        groups.any(|(id, _)| state.node.resume_question(self.hold.now(), id) != Poll::Ready(None))
    }

    fn groups_that_are_ready(&self) -> Vec<Candidate> {
        let notes = self.notes();
        let Some(mut state) = self.hold.lock() else { return Vec::new() };
        let groups = state.joined().into_iter().filter_map(|(id, group)| {
            if let Poll::Ready(Some(it)) = state.node.resume_question(self.hold.now(), id) {
                return Some(Candidate { id, group, question: Question::Resume(it) });
            }
            let question = state.node.start_question(self.hold.now(), id)?;
            let is_young = self.hold.now() < Time::default() + RESUMING_TAKES;
            if is_young && question.neighbours.len() > MOST_AT_ONCE && state.node.has_saved(&group)
            {
                return None;
            }
            let noted = notes.get(&group).and_then(SavedNote::legible).cloned();
            Some(Candidate { id, group, question: Question::Start(question, noted) })
        });
        groups.collect()
    }

    /// Returns whether all may start. `objections` are the last that were logged.
    fn judge(
        &self,
        fleet: &Arc<Fleet>,
        roll: &Roll,
        stamp: u64,
        ready: Vec<Candidate>,
        objections: &mut BTreeMap<Name, String>,
    ) -> bool {
        let (me, traces) = ((&self.me, stamp), Traces::new(&roll.traces, &self.scope_of));
        let mut all_may_start = true;
        for Candidate { id, group, question } in ready {
            let (question, noted) = match question {
                Question::Start(question, noted) => (question, noted),
                Question::Resume(asked) if roll.is_fresh_for(me) => {
                    let strangers = roll.strangers(
                        &self.me,
                        &group,
                        &asked.note.configuration,
                        &traces,
                        &self.are_rivals,
                    );
                    self.tell_node(fleet, |it| it.pass_over(id, &asked, strangers.into_iter()));
                    continue;
                }
                Question::Resume(_) => {
                    all_may_start = false;
                    continue;
                }
            };
            let Some(wanted) = fleet.configuration(&group) else { continue };
            let objection =
                roll.objection(me, (&group, &question, &noted), &wanted, &traces, &self.are_rivals);
            all_may_start &= objection.is_none();
            match objection {
                Some(why) if objections.get(&group) == Some(&why) => {}
                Some(why) => {
                    tracing::info!(%group, "the group cannot start by itself: {why}");
                    objections.insert(group, why);
                }
                None => self.tell_node(fleet, |it| it.permit_start(self.hold.now(), id, question)),
            }
        }
        all_may_start
    }

    fn tell_node(&self, judged: &Arc<Fleet>, verdict: impl FnOnce(&mut Node)) {
        // Compared under the lock, so that a reload cannot come in between.
        if let Some(mut state) = self.hold.lock().filter(|_| Arc::ptr_eq(judged, &self.fleet())) {
            verdict(&mut state.node);
        }
    }
}
