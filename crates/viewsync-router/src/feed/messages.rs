//! The messages and keyspace events that have reached this server, on their way to its subscribers.
//!
//! They leave in the order that they came, a *round* at a time. Each subscriber gets its whole part of a round at once,
//! so a burst costs it one write, and a round can be left off between any two subscribers.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::keyspace;
use super::mastered::{Maps, Mastered};
use super::topics::{Kind, Origin, Topics};
use super::{Push, Sink};
use crate::ClientId;
use crate::limits::{MODEST_BYTES, WAITING_MESSAGES_BYTES};
use crate::timing::FEED_LOST;
use crate::wire::{Event, encode};
use crate::work::{STEPS_PER_ITEM, time_of};

const OVERHEAD_BYTES: usize = 128;
const MATCHES_PER_ROUND: usize = 256;
/// To add one more message to a client's output.
const STEPS_PER_PUSH: usize = 5;
/// So one slice copies at most 20 MB, which fits between the two limits on unread output.
const BYTES_PER_STEP: usize = 8;

#[derive(Default)]
pub struct Messages {
    round: Round,
    /// The rest of the news that the round has come to.
    next: Option<(Arrival, std::vec::IntoIter<Event>)>,
    /// Later news is encoded, since a short message takes several times its size as an [`Event`].
    later: VecDeque<(Arrival, Bytes)>,
    later_bytes: usize,
    /// All the steps that patterns have taken.
    matching: usize,
}

/// When some news came: by [`Topics::note_news`], and by [`Messages::matching`].
#[derive(Clone, Copy)]
struct Arrival {
    number: u64,
    matching: usize,
}

#[derive(Default)]
struct Round {
    /// In the order of delivery.
    matches: Vec<Match>,
    bytes: usize,
    /// Each topic's places among those, while the round is being filled.
    filling: BTreeMap<(Kind, Bytes), Vec<usize>>,
    /// The same, afterwards.
    topics: Vec<Vec<usize>>,
    /// The subscriptions that are left, each with its place in `topics`. The last is the next.
    subscriptions: Vec<(ClientId, usize)>,
}

/// A message, and one topic that it fits.
struct Match {
    kind: Kind,
    topic: Bytes,
    message: Message,
}

#[derive(Clone)]
struct Message {
    channel: Bytes,
    text: Bytes,
    news: u64,
    /// Those whose subscribers hear it from another server.
    elsewhere: Maps,
}

impl Messages {
    /// `number` is from [`Topics::note_news`].
    pub fn add(&mut self, number: u64, events: Vec<Event>) {
        let arrival = Arrival { number, matching: self.matching };
        if events.is_empty() {
        } else if self.next.is_none() {
            self.next = Some((arrival, events.into_iter()));
        } else {
            let encoded = Bytes::copy_from_slice(&encode(&events));
            self.later_bytes += encoded.len() + OVERHEAD_BYTES;
            self.later.push_back((arrival, encoded));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.next.is_none() && self.round.matches.is_empty()
    }

    /// Whether they can be held up for a while without being lost.
    pub fn can_wait(&self) -> bool {
        self.later_bytes < WAITING_MESSAGES_BYTES / 2
    }

    pub fn are_too_many(&self) -> bool {
        self.later_bytes > WAITING_MESSAGES_BYTES
    }

    /// Whether the next has waited too long for earlier ones to be matched against patterns.
    pub fn are_held_up_by_patterns(&self) -> bool {
        self.next.as_ref().is_some_and(|(it, _)| time_of(self.matching - it.matching) >= FEED_LOST)
    }

    /// Those patterns have gone, and new ones are not to blame for the wait so far.
    pub fn forgive_patterns(&mut self) {
        let later = self.later.iter_mut().map(|it| &mut it.0);
        let all = self.next.iter_mut().map(|it| &mut it.0).chain(later);
        all.for_each(|it| it.matching = self.matching);
    }

    /// Matches one more event, or serves one more subscriber. Returns the steps that it took.
    pub fn step(&mut self, topics: &Topics, mastered: &Mastered, sink: Sink) -> usize {
        if self.round.subscriptions.is_empty() {
            let mut steps = STEPS_PER_ITEM;
            if let Some((news, event)) = self.take_next() {
                steps += self.round.add_event(news, event, topics, mastered, sink);
                self.matching += steps - STEPS_PER_ITEM;
            }
            if self.next.is_none() || self.round.is_full() {
                self.round.list_subscriptions(topics);
            }
            return steps;
        }
        let mut steps = self.round.serve_next(topics, mastered, sink);
        // One sink makes one copy of a large message, for all its subscribers.
        while self.round.ends_with_a_large_message() && !self.round.subscriptions.is_empty() {
            steps += self.round.serve_next(topics, mastered, sink);
        }
        if self.round.subscriptions.is_empty() {
            self.round = Round::default();
        }
        steps
    }

    fn take_next(&mut self) -> Option<(u64, Event)> {
        let (arrival, events) = self.next.as_mut()?;
        let taken = events.next().map(|event| (arrival.number, event));
        if events.len() == 0 {
            self.next = self.later.pop_front().map(|(arrival, encoded)| {
                self.later_bytes -= encoded.len() + OVERHEAD_BYTES;
                let events: Vec<Event> = minicbor::decode(&encoded).expect("it was encoded here");
                (arrival, events.into_iter())
            });
        }
        taken
    }
}

impl Round {
    fn is_full(&self) -> bool {
        self.matches.len() >= MATCHES_PER_ROUND || self.bytes >= MODEST_BYTES
    }

    fn ends_with_a_large_message(&self) -> bool {
        self.matches.last().is_some_and(|it| it.message.text.len() > MODEST_BYTES)
    }

    /// Returns the steps that patterns took.
    fn add_event(
        &mut self,
        news: u64,
        event: Event,
        topics: &Topics,
        mastered: &Mastered,
        sink: Sink,
    ) -> usize {
        let mut add = |origin, is_sharded, message: Message| {
            topics.find(origin, &message.channel, is_sharded, sink, |kind, topic| {
                self.filling.entry((kind, topic.clone())).or_default().push(self.matches.len());
                self.bytes += message.channel.len() + message.text.len();
                self.matches.push(Match { kind, topic: topic.clone(), message: message.clone() });
            })
        };
        match event {
            Event::Published { channel, message: text, is_sharded } => {
                let elsewhere = Maps::default();
                add(Origin::Publishers, is_sharded, Message { channel, text, news, elsewhere })
            }
            Event::Keyspace(event, key) => {
                let (channels, elsewhere) =
                    (keyspace::channels(&event, &key), mastered.placing_elsewhere(&key));
                let passes = topics.event_filter.passes(&event);
                let both = channels.into_iter().zip([event.into(), key]).zip(passes);
                let messages = both.filter(|it| it.1).map(|((channel, text), _)| Message {
                    channel: channel.into(),
                    text,
                    news,
                    elsewhere,
                });
                messages.map(|it| add(Origin::Keyspace, false, it)).sum()
            }
            _ => 0,
        }
    }

    fn list_subscriptions(&mut self, topics: &Topics) {
        for ((kind, topic), places) in std::mem::take(&mut self.filling) {
            let clients = topics.all(kind).get(&topic).into_iter().flat_map(BTreeMap::keys);
            self.subscriptions.extend(clients.rev().map(|client| (*client, self.topics.len())));
            self.topics.push(places);
        }
        self.subscriptions.sort_unstable_by(|a, b| b.cmp(a));
        if self.subscriptions.is_empty() {
            *self = Round::default();
        }
    }

    fn serve_next(&mut self, topics: &Topics, mastered: &Mastered, sink: Sink) -> usize {
        let Some(&(client, _)) = self.subscriptions.last() else { return 0 };
        let (mut places, mut steps) = (Vec::new(), 0);
        while let Some((_, at)) = self.subscriptions.pop_if(|it| it.0 == client) {
            let Match { kind, topic, .. } = &self.matches[self.topics[at][0]];
            let first = topics.first_news(client, *kind, topic).unwrap_or(u64::MAX);
            let is_due = |place: &usize| self.matches[*place].message.news >= first;
            places.extend(self.topics[at].iter().copied().filter(is_due));
            steps += 2 * STEPS_PER_ITEM;
        }
        places.sort_unstable();
        for Match { kind, topic, message } in places.into_iter().map(|it| &self.matches[it]) {
            let words: &[&[u8]] = match kind {
                Kind::Channel => &[b"message", &message.channel],
                Kind::Pattern => &[b"pmessage", topic, &message.channel],
                Kind::Shard => &[b"smessage", &message.channel],
            };
            if !mastered.goes_by(client, message.elsewhere) {
                let copied = Some(message.text.len()).filter(|it| *it <= MODEST_BYTES);
                steps += STEPS_PER_PUSH + copied.unwrap_or(0) / BYTES_PER_STEP;
                steps += sink(client, Push::Message(words, &message.text));
            }
        }
        steps
    }
}
