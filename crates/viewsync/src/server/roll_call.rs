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

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use viewsync_proto::{
    AreRivals, Configuration, Epoch, GroupId, MAX_MESSAGE_BYTES, Name, Node, Note, ResumeQuestion,
    SavedNote, StartQuestion, Time,
};

use super::NotesAtStart;
use crate::channel::{Channel, Inbox};
use crate::config::Fleet;
use crate::state::Hold;

const CHANNEL: &str = "viewsync: roll call";

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// For groups that have run, and have lost too much to form anew unasked.
const LOOK_FOR_LOSSES_EVERY: Duration = Duration::from_millis(500);
/// The least time between two calls. It doubles while a group stays unstarted, but stays well below
/// the time for which a start is permitted, so that the permits of a roster overlap.
const SHORTEST_REST: Duration = Duration::from_millis(100);
const LONGEST_REST: Duration = Duration::from_secs(2);
/// One wish brings everybody a roll, so in a large fleet one that has been heard is repeated less often.
const REST_PER_SERVER: Duration = Duration::from_millis(40);
/// Every open question pings its server, and hundreds of them would leave no time for the answers.
const MOST_AT_ONCE: usize = 16;
/// How long one call waits for the last of its answers.
const ANSWER_WITHIN: Duration = Duration::from_secs(30);
/// How long a server that gives no answer is left before it is asked again.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// A group with saved states nearly always resumes. Until it has had time to, its servers in a large fleet do not
/// also ask to start it anew, which would take a roll for each change in who answers.
const RESUMING_TAKES: Duration = Duration::from_secs(10);
/// How long a server goes by a roll that it has been sent.
const ROLL_LASTS: Duration = Duration::from_secs(15);

/// A group that a server remembers or is about to join, and its configuration if that is known.
type Trace = (Name, Option<Configuration>);

/// The last roll that this server has been sent, and when.
type Latest = Option<(Instant, Roll)>;

#[derive(Encode, Decode)]
enum Message {
    /// To the first server.
    #[n(0)]
    CallTheRoll,
    /// From it.
    #[n(1)]
    YourGroups,
    #[n(2)]
    Roll(#[n(0)] Roll),
}

#[derive(Encode, Decode)]
#[cbor(map)]
struct Answer {
    /// See [`Stamp`].
    #[n(0)]
    stamp: u64,
    #[n(1)]
    traces: Vec<Trace>,
    /// A server takes a roll only from the first server of its own file.
    #[n(2)]
    wants_the_roll: bool,
    /// A number that is drawn once for each process.
    #[n(3)]
    process: u64,
    #[n(4)]
    file: File,
}

/// What a roll says of a server's fleet file.
#[derive(Clone, Copy, PartialEq, Encode, Decode)]
#[cbor(map)]
struct File {
    #[n(0)]
    auto_init: bool,
    #[n(1)]
    layout_digest: u32,
}

/// A number that is drawn afresh at every start and every reload. From a server's answer on, its wish
/// keeps rivals from starting. That ends with its process or its file, and so must the worth of the roll.
/// So too when a group that has run comes to a stop: since any earlier roll it may have moved to others.
/// And it may have run unseen, if a server that would start it has restarted, and so may have forgotten that.
#[derive(Default)]
pub(super) struct Stamp(Mutex<Option<Drawn>>);

struct Drawn {
    number: u64,
    fleet: Arc<Fleet>,
    waiting: BTreeMap<Name, Occasion>,
    /// The processes of those whom this server has to call itself, as they last answered.
    called: BTreeMap<Name, u64>,
}

/// What a group was last seen waiting with: the epoch in its note, and its participants' processes.
type Occasion = (Option<Epoch>, BTreeMap<Name, u64>);

impl Stamp {
    /// `called` have answered this server after its roll, and so count only if they were running before it.
    fn of(&self, fleet: &Arc<Fleet>, ready: &[Candidate], called: &BTreeMap<Name, u64>) -> u64 {
        let mut last = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        last.take_if(|drawn| !Arc::ptr_eq(&drawn.fleet, fleet));
        let drawn = last.get_or_insert_with(|| Drawn {
            number: draw(),
            fleet: fleet.clone(),
            waiting: BTreeMap::new(),
            called: BTreeMap::new(),
        });
        for (server, &process) in called {
            if drawn.called.insert(server.clone(), process) != Some(process) {
                drawn.number = draw();
            }
        }
        for Candidate { group, question, .. } in ready {
            let occasion @ (epoch, _) = question.occasion();
            let before = drawn.waiting.insert(group.clone(), occasion.clone());
            // The first start of a fleet is spared a roll. With no note, each of the roster needs its own.
            if before.map_or(epoch.is_some(), |before| before != occasion) {
                drawn.number = draw();
            }
        }
        drawn.number
    }
}

pub(super) fn draw() -> u64 {
    RandomState::new().hash_one(())
}

/// A group that waits for nothing but a roll call.
struct Candidate {
    id: GroupId,
    group: Name,
    question: Question,
}

enum Question {
    /// With what this server has in its note, if that is legible.
    Start(StartQuestion, Option<Note>),
    Resume(ResumeQuestion),
}

impl Question {
    fn occasion(&self) -> Occasion {
        match self {
            Question::Start(it, noted) => {
                (noted.as_ref().map(|note| note.as_of.epoch), it.participants.clone())
            }
            Question::Resume(ResumeQuestion { member, note }) => {
                (Some(note.as_of.epoch), [(member.server.clone(), member.stay.into())].into())
            }
        }
    }
}

/// What the servers answered.
#[derive(Clone, Default, Encode, Decode)]
#[cbor(map)]
struct Roll {
    #[n(0)]
    asked: BTreeSet<Name>,
    /// With their stamps.
    #[n(1)]
    present: BTreeMap<Name, (u64, File)>,
    #[n(2)]
    waiting: Vec<Name>,
    /// With the servers that have each.
    #[n(3)]
    traces: Vec<(Trace, Vec<Name>)>,
    /// Of those who have answered this server itself.
    #[cbor(skip)]
    processes: BTreeMap<Name, u64>,
}

impl Roll {
    /// Adds the answers of those among this fleet that have not been asked.
    async fn call(mut self, channel: &Channel, fleet: &Fleet) -> Roll {
        let servers = fleet.servers().iter().map(|spec| spec.name.clone());
        let servers = servers.filter(|it| self.asked.insert(it.clone())).collect();
        for (server, answer) in
            ask_each(channel, servers, &Message::YourGroups, ANSWER_WITHIN).await
        {
            minicbor::decode(&answer).into_iter().for_each(|it| self.add(server.clone(), it));
        }
        self
    }

    fn add(&mut self, server: Name, answer: Answer) {
        for trace in answer.traces {
            match self.traces.iter_mut().find(|(known, _)| *known == trace) {
                Some((_, holders)) => holders.push(server.clone()),
                None => self.traces.push((trace, vec![server.clone()])),
            }
        }
        self.waiting.extend(answer.wants_the_roll.then(|| server.clone()));
        self.processes.insert(server.clone(), answer.process);
        self.present.insert(server, (answer.stamp, answer.file));
    }

    /// Leaves for the next roll those whose stamps the last one lacked, and returns whether there are any.
    /// Such a server may have got its file after a rival had answered. Meanwhile that one may have got its
    /// own, and be late likewise for the roll of another first server, so that neither would see the other.
    ///
    /// All are left if any answer is from a process that the last roll lacked. A group may have moved from that
    /// server to one that had answered already, and only the process that ran it is sure to remember.
    fn put_off_newcomers(&mut self, last: &Roll) -> bool {
        let before = self.waiting.len();
        let is_steady = self.processes.iter().all(|(at, it)| last.processes.get(at) == Some(it));
        self.waiting.retain(|it| is_steady && self.present.get(it) == last.present.get(it));
        self.waiting.len() < before
    }

    async fn send_out(self, channel: Channel) {
        ask_each(&channel, self.waiting.clone(), &Message::Roll(self), ROLL_LASTS).await;
    }

    fn is_fresh_for(&self, (me, stamp): (&Name, u64)) -> bool {
        self.present.get(me).is_some_and(|it| it.0 == stamp)
    }

    /// Those that could tell a resuming member nothing. With the same file, they know of no servers that it lacks.
    fn strangers(
        &self,
        me: &Name,
        group: &Name,
        own: &Configuration,
        are_rivals: &AreRivals,
    ) -> BTreeSet<Name> {
        let layout = self.present[me].1.layout_digest;
        let alike = self.present.iter().filter(|(_, (_, file))| file.layout_digest == layout);
        let mut strangers = BTreeSet::from_iter(alike.map(|(server, _)| server.clone()));
        for ((other, theirs), holders) in &self.traces {
            if other == group || theirs.as_ref().is_none_or(|theirs| are_rivals(own, theirs)) {
                holders.iter().for_each(|it| _ = strangers.remove(it));
            }
        }
        strangers
    }

    /// Why the group may not start. What its own roster has of it is for the protocol to judge.
    fn objection(
        &self,
        me: (&Name, u64),
        (group, question, noted): (&Name, &StartQuestion, &Option<Note>),
        wanted: &Configuration,
        are_rivals: &AreRivals,
    ) -> Option<String> {
        let mut neighbours = question.neighbours.iter();
        if self.asked.is_empty() {
            return Some("the file's first server has given no roll yet".into());
        } else if let Some(server) =
            neighbours.find(|it| self.present.get(*it).is_none_or(|it| !it.1.auto_init))
        {
            return Some(format!("{server} does not answer, or does not set auto_init"));
        }
        // A server is sent only a roll that began after its stamp was drawn. So of two rivals, the one
        // that got its file later goes by a roll that has them both.
        if !self.is_fresh_for(me) {
            return Some(
                "the last roll is older than this server's file, or than the group's stop".into(),
            );
        }
        self.traces.iter().find_map(|((other, configuration), holders)| {
            if other == group {
                // Whoever has noted the roster in this server's note or file tells of no other place.
                let both = configuration.as_ref().zip(noted.as_ref());
                let confirms = both.is_some_and(|(theirs, own)| {
                    [&own.configuration.roster, &wanted.roster].contains(&&theirs.roster)
                });
                let holder = holders.iter().find(|it| !confirms && !wanted.lists(it))?;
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
        state.map_or_else(BTreeMap::new, |state| super::notes_in(&self.notes_at_start, &state))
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
        let ready = self.groups_that_are_ready();
        Answer {
            stamp: self.stamp.of(fleet, &ready, &BTreeMap::new()),
            traces: self.traces(fleet),
            wants_the_roll: is_for_first
                && (self.wants_a_group_without_a_note(fleet) || !ready.is_empty()),
            process: self.process,
            file: File { auto_init: fleet.auto_init(), layout_digest: fleet.layout_digest() },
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
            let mut roll = Roll::default().call(channel, &self.fleet()).await;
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
        let me = (&self.me, stamp);
        let mut all_may_start = true;
        for Candidate { id, group, question } in ready {
            let (question, noted) = match question {
                Question::Start(question, noted) => (question, noted),
                Question::Resume(asked) if roll.is_fresh_for(me) => {
                    let strangers = roll.strangers(
                        &self.me,
                        &group,
                        &asked.note.configuration,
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
                roll.objection(me, (&group, &question, &noted), &wanted, &self.are_rivals);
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

/// The replies that come in time.
async fn ask_each(
    channel: &Channel,
    servers: Vec<Name>,
    message: &Message,
    within: Duration,
) -> Vec<(Name, Bytes)> {
    let (message, deadline) = (encode(message), Instant::now() + within);
    if message.len() > MAX_MESSAGE_BYTES {
        tracing::warn!("this fleet is too large for auto_init, so its groups need `init`");
        return Vec::new();
    }
    let (turns, mut questions) = (Arc::new(Semaphore::new(MOST_AT_ONCE)), JoinSet::new());
    for server in servers {
        let question = insist(channel.clone(), server, message.clone(), turns.clone());
        questions.spawn(timeout_at(deadline, question));
    }
    let mut replies = Vec::new();
    while let Some(reply) = questions.join_next().await {
        replies.extend(reply.ok().and_then(Result::ok));
    }
    replies
}

/// In a large fleet that is starting, some server is nearly always late. That must not void the whole call.
async fn insist(
    channel: Channel,
    server: Name,
    message: Bytes,
    turns: Arc<Semaphore>,
) -> (Name, Bytes) {
    let _turn = turns.acquire().await;
    loop {
        match channel.ask(&server, message.clone()).await {
            Ok(reply) => return (server, reply),
            Err(_) => sleep(ASK_AGAIN_AFTER).await,
        }
    }
}

fn encode(answer: &impl Encode<()>) -> Bytes {
    viewsync_proto::tagged::append(Vec::new(), answer).into()
}
