//! Which of this server's clients subscribe to what.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::keyspace::{self, EventFilter};
use super::patterns::candidates;
use super::{Push, Sink};
use crate::ClientId;
use crate::work::{MOST_STEPS, STEPS_PER_ITEM, Work};

pub const INVALIDATIONS: &[u8] = b"__redis__:invalidate";
pub const SWITCH_MASTER: &[u8] = b"+switch-master";
/// Sentinel's clients also subscribe to these, on which nothing is ever sent.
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
            Kind::Channel | Kind::Pattern if topic.starts_with(b"__key") => Origin::Keyspace,
            _ => Origin::Publishers,
        }
    }
}

#[derive(Default)]
pub struct Topics {
    /// For each kind and topic, its clients, and whether each has been told that it is subscribed.
    subscribers: [BTreeMap<Bytes, BTreeMap<ClientId, bool>>; 3],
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
            self.subscribers[kind as usize].entry(topic).or_default().insert(client, false);
        }
    }

    /// Returns whether the subscription is new.
    pub fn confirm(&mut self, client: ClientId, kind: Kind, topic: &[u8]) -> bool {
        let state =
            self.subscribers[kind as usize].get_mut(topic).and_then(|it| it.get_mut(&client));
        state.is_some_and(|is_confirmed| !std::mem::replace(is_confirmed, true))
    }

    /// Returns whether the client had been told that it was subscribed.
    pub(super) fn remove(&mut self, client: ClientId, kind: Kind, topic: &[u8]) -> Option<bool> {
        let (subscribers, topics) =
            (&mut self.subscribers[kind as usize], &mut self.topics[kind as usize]);
        let was_confirmed = subscribers.get_mut(topic)?.remove(&client)?;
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

    pub fn all(&self, kind: Kind) -> &BTreeMap<Bytes, BTreeMap<ClientId, bool>> {
        &self.subscribers[kind as usize]
    }

    /// `*` does not bring every write in the fleet unasked.
    pub(super) fn may_hear(&self, pattern: &[u8], origin: &Origin) -> bool {
        let is_asked_for = || {
            Origin::of(Kind::Pattern, pattern) == Origin::Keyspace || self.event_filter.is_asked_for
        };
        origin.may_use(Kind::Pattern, pattern) && (*origin != Origin::Keyspace || is_asked_for())
    }

    pub fn publish(&self, origin: Origin, channel: &[u8], message: &[u8], sink: Sink) {
        self.pass_on(origin, channel, &Bytes::copy_from_slice(message), sink);
    }

    /// Returns the steps that its patterns took. One that takes too many has its subscribers closed.
    pub(super) fn pass_on(
        &self,
        origin: Origin,
        channel: &[u8],
        message: &Bytes,
        sink: Sink,
    ) -> usize {
        if !origin.may_use(Kind::Channel, channel) {
            return 0;
        }
        send(
            self.all(Kind::Channel).get(channel),
            Push::Message(&[b"message", channel], message),
            sink,
        );
        let mut work = Work::up_to(MOST_STEPS);
        for (pattern, clients) in candidates(self.all(Kind::Pattern), channel) {
            match self.may_hear(pattern, &origin).then(|| work.matches(pattern, channel)) {
                Some(Some(true)) => send(
                    Some(clients),
                    Push::Message(&[b"pmessage", pattern, channel], message),
                    sink,
                ),
                Some(Some(false)) => {}
                Some(None) => send(Some(clients), Push::Close, sink),
                None => work.steps += STEPS_PER_ITEM,
            }
        }
        work.steps
    }

    pub(super) fn publish_sharded(&self, channel: &[u8], message: &Bytes, sink: Sink) {
        send(
            self.all(Kind::Shard)
                .get(channel)
                .filter(|_| Origin::Publishers.may_use(Kind::Channel, channel)),
            Push::Message(&[b"smessage", channel], message),
            sink,
        );
    }

    pub(super) fn publish_event(&self, event: String, key: Bytes, sink: Sink) -> usize {
        let (channels, passes) =
            (keyspace::channels(&event, &key), self.event_filter.passes(&event));
        let both = channels.into_iter().zip([event.into(), key]).zip(passes).filter(|it| it.1);
        both.map(|((channel, message), _)| self.pass_on(Origin::Keyspace, &channel, &message, sink))
            .sum()
    }
}

fn send(clients: Option<&BTreeMap<ClientId, bool>>, push: Push, sink: Sink) {
    for (&client, _) in clients.into_iter().flatten().filter(|(_, is_confirmed)| **is_confirmed) {
        sink(client, push);
    }
}
