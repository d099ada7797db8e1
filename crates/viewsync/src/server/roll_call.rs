//! Under `auto_init`, the question to the whole fleet that an operator's `init` would have asked.
//!
//! A group that nobody on its roster remembers may be running on any other server, so every server of
//! the file must answer before it starts. If each asked for itself, a large fleet would need a connection
//! between every two servers. So the first server of the file asks for them all. To need that one server
//! costs nothing, since it has to answer anyway. An asker calls only those that the first one's file lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use viewsync_proto::{Configuration, GroupId, Name, SavedNote};

use super::NotesAtStart;
use crate::channel::{Channel, Inbox};
use crate::config::Fleet;
use crate::state::Hold;

const CHANNEL: &str = "viewsync: roll call";
/// The two questions: one for every server, and one for the first.
const YOUR_GROUPS: &[u8] = b"your groups";
const EVERY_SERVERS_GROUPS: &[u8] = b"every server's groups";

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The least time between two calls. It doubles while a group stays unstarted, but stays well below
/// the time for which a start is permitted, so that the permits of a roster overlap.
const SHORTEST_REST: Duration = Duration::from_millis(100);
const LONGEST_REST: Duration = Duration::from_secs(2);
/// How long one call waits for the last of its answers.
const ANSWER_WITHIN: Duration = Duration::from_secs(30);
/// How long a server that gives no answer is left before it is asked again.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// How long the first server hands out a roll.
const ROLL_LASTS: Duration = Duration::from_secs(15);

/// Whether a group with the first configuration may not start beside another group with the second.
pub(super) type AreRivals = Arc<dyn Fn(&Configuration, &Configuration) -> bool + Send + Sync>;

/// A group that a server remembers or is about to join, and its configuration if that is known.
type Trace = (Name, Option<Configuration>);

/// The last roll that this server has called for others, encoded, and when it was complete.
type Latest = watch::Sender<Option<(Instant, Bytes)>>;

/// What the servers answered.
#[derive(Default, Serialize, Deserialize)]
struct Roll {
    asked: BTreeSet<Name>,
    present: BTreeSet<Name>,
    /// With the servers that have each.
    traces: Vec<(Trace, Vec<Name>)>,
}

impl Roll {
    /// The roll of this whole fleet. It is empty if the first server gives none.
    async fn of(fleet: &Fleet, channel: &Channel) -> Roll {
        let everyone: Vec<Name> = fleet.servers().iter().map(|spec| spec.name.clone()).collect();
        let answer = timeout(ANSWER_WITHIN, channel.ask(&everyone[0], EVERY_SERVERS_GROUPS));
        match answer.await.ok().and_then(|it| postcard::from_bytes::<Roll>(&it.ok()?).ok()) {
            Some(roll) => roll.call(channel, everyone).await,
            None => Roll::default(),
        }
    }

    /// Adds the answers of those among these servers that have not been asked.
    async fn call(mut self, channel: &Channel, servers: Vec<Name>) -> Roll {
        let mut questions = JoinSet::new();
        for server in servers.into_iter().filter(|it| self.asked.insert(it.clone())) {
            let channel = channel.clone();
            questions.spawn(async move {
                let answer = timeout(ANSWER_WITHIN, insist(&channel, &server)).await;
                Some((server, postcard::from_bytes(&answer.ok()?).ok()?))
            });
        }
        while let Some(answer) = questions.join_next().await {
            answer.ok().flatten().into_iter().for_each(|(server, traces)| self.add(server, traces));
        }
        self
    }

    fn add(&mut self, server: Name, traces: Vec<Trace>) {
        for trace in traces {
            match self.traces.iter_mut().find(|(known, _)| *known == trace) {
                Some((_, holders)) => holders.push(server.clone()),
                None => self.traces.push((trace, vec![server.clone()])),
            }
        }
        self.present.insert(server);
    }

    /// Why the group may not start. What its own roster has of it is for the protocol to judge.
    fn objection(
        &self,
        me: &Name,
        group: &Name,
        wanted: &Configuration,
        neighbours: &[Name],
        are_rivals: &AreRivals,
    ) -> Option<String> {
        if self.asked.is_empty() {
            return Some("the file's first server has given no roll yet".into());
        } else if let Some(server) = neighbours.iter().find(|it| !self.present.contains(*it)) {
            return Some(format!("{server} does not answer, or does not set auto_init"));
        }
        // Rolls are called one after another. So if each of two rivals is on the roll that it goes by,
        // the later roll has them both.
        let own = (group.clone(), Some(wanted.clone()));
        if !self.traces.iter().any(|(trace, holders)| *trace == own && holders.contains(me)) {
            return Some("the last roll is older than this server's file".into());
        }
        self.traces.iter().find_map(|((other, configuration), holders)| {
            if other == group {
                let holder = holders.iter().find(|it| !wanted.lists(it))?;
                return Some(format!("{holder} has a part in it, and is not on this roster"));
            }
            let is_rival = are_rivals(wanted, configuration.as_ref()?);
            is_rival.then(|| format!("the application does not allow it beside {other}"))
        })
    }
}

/// One server's part in roll calls. It does not keep the server from shutting down.
pub(super) struct RollCall {
    pub me: Name,
    pub hold: Hold,
    pub fleet: watch::Receiver<Arc<Fleet>>,
    pub notes_at_start: NotesAtStart,
    /// A group has been joined, or the fleet has changed.
    pub news: Arc<Notify>,
    pub are_rivals: AreRivals,
}

impl RollCall {
    /// Runs until the server has stopped.
    pub async fn run(self) {
        let (channel, inbox) = Channel::open(self.hold.clone(), self.me.clone(), CHANNEL);
        let (latest, is_wanted) = (watch::Sender::new(None), Notify::new());
        tokio::select! {
            () = self.answer(inbox, &latest, &is_wanted) => {}
            () = self.call_for_others(&channel, &latest, &is_wanted) => {}
            () = self.ask_for_own_groups(&channel) => {}
        }
    }

    fn fleet(&self) -> Arc<Fleet> {
        self.fleet.borrow().clone()
    }

    fn notes(&self) -> BTreeMap<Name, SavedNote> {
        let state = self.hold.lock();
        state.map_or_else(BTreeMap::new, |state| super::notes_in(&self.notes_at_start, &state))
    }

    /// A server whose file does not set `auto_init` gives no answer, and so no group starts by itself.
    async fn answer(&self, mut inbox: Inbox, latest: &Latest, is_wanted: &Notify) {
        while let Some(request) = inbox.next().await {
            match &request.payload[..] {
                _ if !self.fleet().auto_init() => {}
                YOUR_GROUPS => request.reply(encode(&self.traces())),
                // Nobody is kept waiting for the next roll, since hundreds of waiting askers would
                // take all of this server's time with their pings.
                EVERY_SERVERS_GROUPS => {
                    is_wanted.notify_one();
                    let latest = latest.borrow().clone();
                    if let Some((_, roll)) = latest.filter(|(at, _)| at.elapsed() < ROLL_LASTS) {
                        request.reply(roll);
                    }
                }
                _ => {}
            }
        }
    }

    /// Groups that have yet to start count too, or two files could start rivals at the same moment.
    fn traces(&self) -> Vec<Trace> {
        let (fleet, notes) = (self.fleet(), self.notes());
        let wanted = fleet.groups_of(&self.me).map(|spec| &spec.name);
        let trace = |group: &Name| {
            let noted = notes.get(group).and_then(SavedNote::legible);
            let noted = noted.map(|note| Configuration::clone(&note.configuration));
            (group.clone(), noted.or_else(|| fleet.configuration(group)))
        };
        notes.keys().chain(wanted).collect::<BTreeSet<_>>().into_iter().map(trace).collect()
    }

    async fn call_for_others(&self, channel: &Channel, latest: &Latest, is_wanted: &Notify) {
        loop {
            is_wanted.notified().await;
            let everyone = self.fleet().servers().iter().map(|spec| spec.name.clone()).collect();
            let roll = encode(&Roll::default().call(channel, everyone).await);
            latest.send_replace(Some((Instant::now(), roll)));
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    async fn ask_for_own_groups(&self, channel: &Channel) {
        let (mut rest, mut objections) = (SHORTEST_REST, BTreeMap::new());
        loop {
            let fleet = self.fleet();
            let ready = self.groups_that_are_ready();
            if !ready.is_empty() {
                self.judge(&fleet, &Roll::of(&fleet, channel).await, ready, &mut objections);
                let _ = timeout(rest, self.news.notified()).await;
                rest = LONGEST_REST.min(2 * rest);
            } else if fleet.auto_init() && self.has_a_group_without_a_note() {
                sleep(LOOK_EVERY).await;
            } else {
                rest = SHORTEST_REST;
                self.news.notified().await;
            }
        }
    }

    fn has_a_group_without_a_note(&self) -> bool {
        let (notes, joined) = (self.notes(), self.hold.lock().map(|state| state.joined()));
        joined.iter().flatten().any(|(_, it)| notes.get(it).and_then(SavedNote::legible).is_none())
    }

    /// Each with its neighbours.
    fn groups_that_are_ready(&self) -> Vec<(GroupId, Name, Vec<Name>)> {
        let Some(mut state) = self.hold.lock() else { return Vec::new() };
        let groups = state.joined().into_iter();
        let groups =
            groups.map(|(id, name)| (id, name, state.node.neighbours_to_ask(self.hold.now(), id)));
        groups.filter(|(.., neighbours)| !neighbours.is_empty()).collect()
    }

    /// `objections` are the last that were logged.
    fn judge(
        &self,
        fleet: &Arc<Fleet>,
        roll: &Roll,
        ready: Vec<(GroupId, Name, Vec<Name>)>,
        objections: &mut BTreeMap<Name, String>,
    ) {
        for (id, group, neighbours) in ready {
            let Some(wanted) = fleet.configuration(&group) else { continue };
            match roll.objection(&self.me, &group, &wanted, &neighbours, &self.are_rivals) {
                Some(why) if objections.get(&group) == Some(&why) => {}
                Some(why) => {
                    tracing::info!(%group, "the group cannot start by itself: {why}");
                    objections.insert(group, why);
                }
                None => self.permit(fleet, id),
            }
        }
    }

    fn permit(&self, judged: &Arc<Fleet>, group: GroupId) {
        // Compared under the lock, so that a reload cannot come in between.
        if let Some(mut state) = self.hold.lock().filter(|_| Arc::ptr_eq(judged, &self.fleet())) {
            state.node.permit_start(self.hold.now(), group);
        }
    }
}

/// In a large fleet that is starting, some server is nearly always late. That must not void the whole call.
async fn insist(channel: &Channel, server: &Name) -> Bytes {
    loop {
        match channel.ask(server, YOUR_GROUPS).await {
            Ok(answer) => return answer,
            Err(_) => sleep(ASK_AGAIN_AFTER).await,
        }
    }
}

fn encode(answer: &impl Serialize) -> Bytes {
    postcard::to_stdvec(answer).expect("names and configurations can be encoded").into()
}
