//! Which of this server's clients subscribe to what.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::keyspace::EventFilter;
use super::patterns::candidates;
use super::{Push, Sink};
use crate::ClientId;
use crate::work::{MOST_STEPS, STEPS_PER_ITEM, Work};

pub const INVALIDATIONS: &[u8] = b"__redis__:invalidate";
pub const SWITCH_MASTER: &[u8] = b"+switch-master";
/// Sentinel's clients also subscribe to these, of which only `+sdown` is used.
const OTHER_SENTINEL_CHANNELS: [&[u8]; 7] = [
    b"+replica-reconf-done",
    b"+slave-reconf-done",
    b"+sdown",
    b"-sdown",
    b"-odown",
    b"+slave",
    b"+sentinel",
];
/// Those of node-redis, which do not fit `+switch-master`. So it moves only when it hears that the owner is down.
const SENTINEL_PATTERNS: [&[u8]; 6] =
    [b"[-+]odown", b"[-+]sdown", b"switch-master", b"+slave", b"+sentinel", b"+slave-reconf-done"];
const OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Channel,
    Pattern,
    Shard,
}

/// Where a topic's messages come from.
#[derive(PartialEq)]
pub enum Origin {
    ThisServer,
    /// Keyspace events, as well as publishers.
    Keyspace,
    Publishers,
}

impl Origin {
    /// Clients believe what they hear on the server's own channels and patterns, so those carry nothing else.
    fn may_use(&self, kind: Kind, topic: &[u8]) -> bool {
        (*self == Origin::ThisServer) == (Origin::of(kind, topic) == Origin::ThisServer)
    }

    pub fn of(kind: Kind, topic: &[u8]) -> Origin {
        let is_own = || {
            [INVALIDATIONS, SWITCH_MASTER, Topics::OWNER_DOWN]
                .iter()
                .chain(&OTHER_SENTINEL_CHANNELS)
                .any(|it| *it == topic)
        };
        match kind {
            Kind::Channel if is_own() => Origin::ThisServer,
            Kind::Pattern if SENTINEL_PATTERNS.contains(&topic) => Origin::ThisServer,
            Kind::Channel | Kind::Pattern if viewsync_engine::is_for_events(topic) => {
                Origin::Keyspace
            }
            _ => Origin::Publishers,
        }
    }
}

/// Each with the number of the first news that it gets, once it has been told that it is subscribed.
type Subscribers = BTreeMap<ClientId, Option<u64>>;

#[derive(Default)]
pub struct Topics {
    /// For each kind and topic.
    subscribers: [BTreeMap<Bytes, Subscribers>; 3],
    /// How often news has come.
    news: u64,
    /// For each kind and client, its topics.
    topics: [BTreeMap<ClientId, BTreeSet<Bytes>>; 3],
    bytes: usize,
    copied_bytes: usize,
    pub event_filter: EventFilter,
}

/// What one client's channel, pattern or prefix counts against the server's limit.
pub(super) fn size(topic: &[u8]) -> usize {
    topic.len() + OVERHEAD_BYTES
}

/// The same, if every group is sent it.
pub(super) fn copied_size(kind: Kind, topic: &[u8]) -> usize {
    let is_copied = kind == Kind::Pattern || Origin::of(kind, topic) == Origin::Keyspace;
    if is_copied { size(topic) } else { 0 }
}

impl Topics {
    pub const OWNER_DOWN: &[u8] = b"+odown";

    pub(super) fn copied_bytes(&self) -> usize {
        self.copied_bytes
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The client is sent nothing until it is [confirmed](Topics::confirm).
    pub(super) fn add(&mut self, client: ClientId, kind: Kind, topic: &[u8]) {
        let topic = Bytes::copy_from_slice(topic);
        if self.topics[kind as usize].entry(client).or_default().insert(topic.clone()) {
            self.bytes += size(&topic);
            if !self.all(kind).contains_key(&topic) {
                self.copied_bytes += copied_size(kind, &topic);
            }
            self.subscribers[kind as usize].entry(topic).or_default().insert(client, None);
        }
    }

    /// Returns whether the subscription is new.
    pub fn confirm(&mut self, client: ClientId, kind: Kind, topic: &[u8]) -> bool {
        let state =
            self.subscribers[kind as usize].get_mut(topic).and_then(|it| it.get_mut(&client));
        state.filter(|it| it.is_none()).map(|it| *it = Some(self.news)).is_some()
    }

    /// Numbers the news that has just come. Its messages are not for later subscribers, however long they wait here.
    pub(super) fn note_news(&mut self) -> u64 {
        self.news += 1;
        self.news - 1
    }

    pub(super) fn first_news(&self, client: ClientId, kind: Kind, topic: &[u8]) -> Option<u64> {
        *self.all(kind).get(topic)?.get(&client)?
    }

    /// Returns whether the client had been told that it was subscribed.
    pub(super) fn remove(&mut self, client: ClientId, kind: Kind, topic: &[u8]) -> Option<bool> {
        let (subscribers, topics) =
            (&mut self.subscribers[kind as usize], &mut self.topics[kind as usize]);
        let was_confirmed = subscribers.get_mut(topic)?.remove(&client)?.is_some();
        topics.get_mut(&client)?.remove(topic);
        self.bytes -= size(topic);
        if subscribers[topic].is_empty() {
            subscribers.remove(topic);
            self.copied_bytes -= copied_size(kind, topic);
        }
        if topics[&client].is_empty() {
            topics.remove(&client);
        }
        Some(was_confirmed)
    }

    pub fn has(&self, client: ClientId, kind: Kind, topic: &[u8]) -> bool {
        self.topics[kind as usize].get(&client).is_some_and(|it| it.contains(topic))
    }

    pub fn of(&self, client: ClientId, kind: Kind) -> Vec<Bytes> {
        self.topics[kind as usize].get(&client).into_iter().flatten().cloned().collect()
    }

    /// For each kind.
    pub fn counts_of(&self, client: ClientId) -> [usize; 3] {
        self.topics.each_ref().map(|it| it.get(&client).map_or(0, BTreeSet::len))
    }

    pub fn all(&self, kind: Kind) -> &BTreeMap<Bytes, Subscribers> {
        &self.subscribers[kind as usize]
    }

    /// `*` does not bring every write in the fleet unasked.
    pub(super) fn may_hear(&self, pattern: &[u8], origin: &Origin) -> bool {
        let is_asked_for = || {
            Origin::of(Kind::Pattern, pattern) == Origin::Keyspace || self.event_filter.is_asked_for
        };
        origin.may_use(Kind::Pattern, pattern) && (*origin != Origin::Keyspace || is_asked_for())
    }

    /// One of the server's own messages, which goes at once.
    pub fn announce(&self, channel: &[u8], text: &[u8], sink: Sink) {
        let (text, mut found) = (Bytes::copy_from_slice(text), Vec::new());
        self.find(Origin::ThisServer, channel, false, sink, |kind, it| found.push((kind, it)));
        for (kind, topic) in found {
            let words: &[&[u8]] = match kind {
                Kind::Pattern => &[b"pmessage", topic, channel],
                _ => &[b"message", channel],
            };
            send(&self.all(kind)[topic], Push::Message(words, &text), sink);
        }
    }

    /// Each topic that a message fits. Returns the steps that patterns took. One that takes too many has its
    /// subscribers closed.
    pub(super) fn find<'a>(
        &'a self,
        origin: Origin,
        channel: &[u8],
        is_sharded: bool,
        sink: Sink,
        mut found: impl FnMut(Kind, &'a Bytes),
    ) -> usize {
        if !origin.may_use(Kind::Channel, channel) {
            return 0;
        }
        let kind = if is_sharded { Kind::Shard } else { Kind::Channel };
        self.all(kind).get_key_value(channel).into_iter().for_each(|it| found(kind, it.0));
        if is_sharded {
            return 0;
        }
        let mut work = Work::up_to(MOST_STEPS);
        for (pattern, clients) in candidates(self.all(Kind::Pattern), channel) {
            match self.may_hear(pattern, &origin).then(|| work.matches(pattern, channel)) {
                Some(Some(true)) => found(Kind::Pattern, pattern),
                Some(Some(false)) => {}
                Some(None) => send(clients, Push::Close, sink),
                None => work.steps += STEPS_PER_ITEM,
            }
        }
        work.steps
    }

    /// The confirmed subscriptions to some topics. Never to the server's own, which depend on no feed.
    pub(super) fn subscriptions(
        &self,
        is_wanted: impl Fn(Kind, &[u8]) -> bool,
    ) -> Vec<(ClientId, Kind, Bytes)> {
        let mut found = Vec::new();
        for kind in [Kind::Channel, Kind::Pattern, Kind::Shard] {
            for (topic, clients) in self.all(kind) {
                if Origin::of(kind, topic) != Origin::ThisServer && is_wanted(kind, topic) {
                    found.extend(confirmed(clients).map(|it| (it, kind, topic.clone())));
                }
            }
        }
        found
    }
}

fn confirmed(clients: &Subscribers) -> impl Iterator<Item = ClientId> {
    clients.iter().filter(|it| it.1.is_some()).map(|it| *it.0)
}

fn send(clients: &Subscribers, push: Push, sink: Sink) {
    confirmed(clients).for_each(|client| _ = sink(client, push));
}
