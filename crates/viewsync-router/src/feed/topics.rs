//! Which of this server's clients subscribe to what.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use viewsync_engine::matches_pattern;

use super::keyspace::{self, EventFilter};
use super::{Push, Sink};
use crate::ClientId;

pub const INVALIDATIONS: &[u8] = b"__redis__:invalidate";
pub const SWITCH_MASTER: &[u8] = b"+switch-master";
/// Sentinel's clients also subscribe to these, on which nothing is ever sent.
const OTHER_SENTINEL_CHANNELS: [&[u8]; 4] =
    [b"+replica-reconf-done", b"+slave-reconf-done", b"+sdown", b"-sdown"];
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
    pub fn of(kind: Kind, topic: &[u8]) -> Origin {
        let is_own = || {
            [INVALIDATIONS, SWITCH_MASTER]
                .iter()
                .chain(&OTHER_SENTINEL_CHANNELS)
                .any(|it| *it == topic)
        };
        match kind {
            Kind::Channel if is_own() => Origin::ThisServer,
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
    pub event_filter: EventFilter,
}

/// What one client's channel, pattern or prefix counts against the server's limit.
pub(super) fn size(topic: &[u8]) -> usize {
    topic.len() + OVERHEAD_BYTES
}

impl Topics {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The client is sent nothing until it is [confirmed](Topics::confirm).
    pub(super) fn add(&mut self, client: ClientId, kind: Kind, topic: &[u8]) {
        let topic = Bytes::copy_from_slice(topic);
        if self.topics[kind as usize].entry(client).or_default().insert(topic.clone()) {
            self.bytes += size(&topic);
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
        }
        if topics[&client].is_empty() {
            topics.remove(&client);
        }
        Some(was_confirmed)
    }

    pub fn of(&self, client: ClientId, kind: Kind) -> Vec<Bytes> {
        self.topics[kind as usize].get(&client).into_iter().flatten().cloned().collect()
    }

    pub fn all(&self, kind: Kind) -> &BTreeMap<Bytes, BTreeMap<ClientId, bool>> {
        &self.subscribers[kind as usize]
    }

    /// `*` does not bring every write in the fleet unasked.
    pub(super) fn may_hear(&self, pattern: &[u8], origin: &Origin) -> bool {
        match origin {
            Origin::ThisServer => false,
            Origin::Keyspace => {
                Origin::of(Kind::Pattern, pattern) == Origin::Keyspace
                    || self.event_filter.is_asked_for
            }
            Origin::Publishers => true,
        }
    }

    pub fn publish(&self, origin: Origin, channel: &[u8], message: &[u8], sink: Sink) {
        send(self.all(Kind::Channel).get(channel), &[b"message", channel, message], sink);
        for (pattern, clients) in self.all(Kind::Pattern) {
            if self.may_hear(pattern, &origin) && matches_pattern(pattern, channel) {
                send(Some(clients), &[b"pmessage", pattern, channel, message], sink);
            }
        }
    }

    pub(super) fn publish_sharded(&self, channel: &[u8], message: &[u8], sink: Sink) {
        send(self.all(Kind::Shard).get(channel), &[b"smessage", channel, message], sink);
    }

    pub(super) fn publish_event(&self, event: &str, key: &[u8], sink: Sink) {
        let both = keyspace::channels(event, key).into_iter().zip([event.as_bytes(), key]);
        for ((channel, message), _) in both.zip(self.event_filter.passes(event)).filter(|it| it.1) {
            self.publish(Origin::Keyspace, &channel, message, sink);
        }
    }
}

fn send(clients: Option<&BTreeMap<ClientId, bool>>, words: &[&[u8]], sink: Sink) {
    for (&client, _) in clients.into_iter().flatten().filter(|(_, is_confirmed)| **is_confirmed) {
        sink(client, Push::Message(words));
    }
}
