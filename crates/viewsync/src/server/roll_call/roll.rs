//! One roll: asking every server, and what follows from the answers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};
use viewsync_proto::{
    AreRivals, Configuration, Fence, MAX_MESSAGE_BYTES, Name, Note, StartQuestion,
};

use super::traces::{Trace, Traces};
use crate::channel::Channel;
use crate::config::Fleet;

/// Every open question pings its server, and hundreds of them would leave no time for the answers.
pub(super) const MOST_AT_ONCE: usize = 16;
/// How long a server goes by a roll that it has been sent.
pub(super) const ROLL_LASTS: Duration = Duration::from_secs(15);
/// How long one call waits for the last of its answers.
const ANSWER_WITHIN: Duration = Duration::from_secs(30);
/// How long a server that gives no answer is left before it is asked again.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(Encode, Decode)]
pub(super) enum Message {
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
pub(super) struct Answer {
    /// See [`Stamp`](super::Stamp).
    #[n(0)]
    pub stamp: u64,
    #[n(1)]
    pub traces: Vec<Trace>,
    /// A server takes a roll only from the first server of its own file.
    #[n(2)]
    pub wants_the_roll: bool,
    /// A number that is drawn once for each process.
    #[n(3)]
    pub process: u64,
    #[n(4)]
    pub file: File,
    #[n(5)]
    pub fences: Option<Vec<Fence>>,
}

/// What a roll says of a server's fleet file.
#[derive(Clone, Copy, PartialEq, Encode, Decode)]
#[cbor(map)]
pub(super) struct File {
    #[n(0)]
    pub auto_init: bool,
    #[n(1)]
    pub layout_digest: u32,
}

/// What the servers answered.
#[derive(Clone, Default, Encode, Decode)]
#[cbor(map)]
pub(super) struct Roll {
    #[n(0)]
    pub asked: BTreeSet<Name>,
    /// With their stamps.
    #[n(1)]
    pub present: BTreeMap<Name, (u64, File)>,
    #[n(2)]
    pub waiting: Vec<Name>,
    /// With the servers that have each.
    #[n(3)]
    pub traces: Vec<(Trace, Vec<Name>)>,
    #[n(4)]
    pub fences: Vec<Fence>,
    /// Of those who have answered this server itself.
    #[cbor(skip)]
    pub processes: BTreeMap<Name, u64>,
    /// Where each group is among the traces that this server has added.
    #[cbor(skip)]
    places: BTreeMap<Name, Vec<usize>>,
}

impl Roll {
    pub async fn of(channel: &Channel, fleet: &Fleet) -> Roll {
        Roll::default().call(channel, fleet).await
    }

    /// Adds the answers of those among this fleet that have not been asked.
    pub async fn call(mut self, channel: &Channel, fleet: &Fleet) -> Roll {
        let servers = fleet.servers().iter().map(|spec| spec.name.clone());
        let servers = servers.filter(|it| self.asked.insert(it.clone())).collect();
        for (server, answer) in
            ask_each(channel, servers, &Message::YourGroups, ANSWER_WITHIN).await
        {
            minicbor::decode(&answer).into_iter().for_each(|it| self.add(server.clone(), it));
        }
        self
    }

    pub fn add(&mut self, server: Name, answer: Answer) {
        for trace in answer.traces {
            let places = self.places.entry(trace.0.clone()).or_default();
            match places.iter().find(|&&it| self.traces[it].0 == trace) {
                Some(&known) => self.traces[known].1.push(server.clone()),
                None => {
                    places.push(self.traces.len());
                    self.traces.push((trace, vec![server.clone()]));
                }
            }
        }
        for fence in answer.fences.into_iter().flatten() {
            match self.fences.iter_mut().find(|it| it.mark == fence.mark) {
                Some(known) => known.silent.extend(fence.silent),
                None => self.fences.push(fence),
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
    pub fn put_off_newcomers(&mut self, last: &Roll) -> bool {
        let before = self.waiting.len();
        let is_steady = self.processes.iter().all(|(at, it)| last.processes.get(at) == Some(it));
        self.waiting.retain(|it| is_steady && self.present.get(it) == last.present.get(it));
        self.waiting.len() < before
    }

    pub async fn send_out(self, channel: Channel) {
        ask_each(&channel, self.waiting.clone(), &Message::Roll(self), ROLL_LASTS).await;
    }

    pub fn is_fresh_for(&self, (me, stamp): (&Name, u64)) -> bool {
        self.present.get(me).is_some_and(|it| it.0 == stamp)
    }

    /// Those that could tell a resuming member nothing. With the same file, they know of no servers that it lacks.
    pub fn strangers(
        &self,
        me: &Name,
        group: &Name,
        own: &Configuration,
        traces: &Traces,
        are_rivals: &AreRivals,
    ) -> BTreeSet<Name> {
        let layout = self.present[me].1.layout_digest;
        let alike = self.present.iter().filter(|(_, (_, file))| file.layout_digest == layout);
        let mut strangers = BTreeSet::from_iter(alike.map(|(server, _)| server.clone()));
        for ((other, theirs), holders) in traces.near(group, own) {
            if other == group || theirs.as_ref().is_none_or(|theirs| are_rivals(own, theirs)) {
                holders.iter().for_each(|it| _ = strangers.remove(it));
            }
        }
        strangers
    }

    /// Why the group may not start. What its own roster has of it is for the protocol to judge.
    pub fn objection(
        &self,
        me: (&Name, u64),
        (group, question, noted): (&Name, &StartQuestion, &Option<Note>),
        wanted: &Configuration,
        traces: &Traces,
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
        // The servers that an order chose would tell of the group themselves, but only if they are asked.
        let missed = self.fences.iter().filter(|it| {
            it.silent.contains(me.0)
                && (it.group == *group || are_rivals(wanted, &it.configuration))
        });
        let mut chosen = missed.flat_map(|it| &it.configuration.roster);
        if let Some(server) = chosen.find(|it| !self.present.contains_key(*it)) {
            return Some(format!(
                "an order gave it to {server} while this server was away, and {server} has not answered"
            ));
        }
        traces.near(group, wanted).find_map(|((other, configuration), holders)| {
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

/// The replies that come in time.
pub(super) async fn ask_each(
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
pub(super) async fn insist(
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

pub(super) fn encode(answer: &impl Encode<()>) -> Bytes {
    viewsync_proto::tagged::append(Vec::new(), answer).into()
}
