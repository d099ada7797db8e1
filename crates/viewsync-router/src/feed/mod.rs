//! Subscriptions and tracking, and the changes that owners send for them.
//!
//! A published message is an edit like any other, so it has its place in its group's history. A server whose
//! clients want to hear of a group *follows* it: it asks the owner for what comes after the last position that it
//! has seen. So it misses nothing when the owner changes, and knows when it has missed something.
//!
//! **A listener gets every change, or is told as soon as a feed that it needs breaks.** A feed breaks when it has a gap,
//! is lost, gives a piece away, or begins or ends because the fleet's groups have changed. Its subscribers are then closed, and its tracking
//! clients drop everything. While it is lost, each new subscriber that needs it is closed, and each tracked read of its
//! group is invalidated as soon as it is answered.
//!
//! News is passed on in two stages, each with its own share of the server's time. Changes go first, to near caches and
//! blocked commands, and the feed then asks for more. Messages follow as fast as their subscribers allow, so no number
//! of them holds up an invalidation.

mod keyspace;
mod mastered;
mod messages;
mod patterns;
mod read_order;
mod recent_reads;
mod source;
mod topics;
mod tracking;
mod waiters;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
pub use keyspace::EventFilter;
use mastered::{Maps, Mastered};
use messages::Messages;
pub use source::{Audience, Sources};
pub use topics::{INVALIDATIONS, Kind, Origin, SWITCH_MASTER, Topics};
use tracking::Tracking;
pub use tracking::{Seen, Tracker};
use viewsync_engine::Wait;
use viewsync_proto::Time;
use viewsync_replica::{Position, Serial, Term};
pub use waiters::Cue;
use waiters::Waiters;

use crate::ClientId;
use crate::limits::{ALL_TOPICS_BYTES, COPIED_TOPICS_BYTES};
use crate::net::{GroupId, Net, Purpose};
use crate::timing::{FEED_HEARTBEAT, FEED_LOST, INVALIDATION_WAIT, RESUBSCRIBING};
use crate::wire::{Event, Follow, Interest, Question, Reply};
use crate::work::{Ration, STEPS_PER_ITEM};

/// Something to tell a client unasked.
#[derive(Clone, Copy)]
pub enum Push<'a> {
    /// Its first words, and its last.
    Message(&'a [&'a [u8]], &'a Bytes),
    /// With no keys, it is for all.
    Invalidate(&'a [Bytes]),
    /// The connection that its invalidations go to has ended.
    RedirectBroken(ClientId),
    /// It is blocked, and has a new [`Cue`].
    Cue,
    /// It may have missed a message, and there is no other way to say so.
    Close,
}

/// It returns the steps that the client's rules took.
pub type Sink<'a> = &'a mut dyn FnMut(ClientId, Push) -> usize;

#[derive(Default)]
pub struct Feeds {
    pub topics: Topics,
    pub tracking: Tracking,
    pub waiters: Waiters,
    pub mastered: Mastered,
    feeds: BTreeMap<GroupId, Feed>,
    /// The feeds that have broken, each with whether it has a gap. Listeners are told of them together, before any news.
    losses: BTreeMap<GroupId, bool>,
    has_heard_of_a_move: bool,
    /// A feed asks for no more while it has news here.
    undelivered: VecDeque<Undelivered>,
    messages: Messages,
    /// For losses and changes.
    delivering: Ration,
    publishing: Ration,
    recalling: Ration,
    /// Near caches are not told before then that invalidations are still late.
    next_warning: Time,
    deaf: BTreeMap<ClientId, Deaf>,
    /// For working out what to ask owners for, which goes through every subscription.
    applying: Ration,
    /// For `PUBSUB CHANNELS`.
    pub listing: Ration,
    /// Rises whenever what clients want does, and then the version that the feeds have been given.
    version: u64,
    applied_version: u64,
    /// The directory's revision and groups that they have been given, and the version at which that was.
    revision: u64,
    holders: Vec<GroupId>,
    revised_at: u64,
    needs_every_group: bool,
}

/// A client that has subscribed to a feed that was lost.
struct Deaf {
    since: Time,
    closes_at: Time,
}

struct Undelivered {
    id: GroupId,
    decision: Position,
    changes: std::vec::IntoIter<Event>,
    /// From [`Topics::note_news`].
    number: u64,
    messages: Vec<Event>,
    /// Since when the owner has had the changes that did not fit.
    rest_since: Option<Time>,
}

/// One group that this server follows.
#[derive(Default)]
struct Feed {
    interest: Interest,
    version: u64,
    /// The version since which the interest has had every key.
    every_key_since: Option<u64>,
    /// The latest version that an owner has answered for, and which owner if it still knows it.
    answered: (u64, Option<Term>),
    position: Option<Position>,
    pieces: Option<u64>,
    /// The last move by which its owner has said that the group gained keys.
    gained: Option<Serial>,
    asked: Option<Asking>,
    heard_at: Time,
    is_lost: bool,
    has_undelivered: bool,
    /// Since when changes have waited, here or at the owner.
    behind_since: Option<Time>,
}

#[derive(Clone, Copy)]
struct Asking {
    ticket: u64,
    version: u64,
    term: Term,
    /// It carries no interest, so the owner holds it until there is news.
    is_held: bool,
}

impl Feeds {
    /// Returns a version to [wait for](Feeds::has_reached).
    pub fn subscribe(&mut self, client: ClientId, kind: Kind, topics: &[&[u8]]) -> u64 {
        topics.iter().for_each(|topic| self.topics.add(client, kind, topic));
        self.version += 1;
        self.version
    }

    /// Returns whether the client had been told that it was subscribed.
    pub fn unsubscribe(&mut self, client: ClientId, kind: Kind, topic: &[u8]) -> bool {
        self.version += 1;
        self.topics.remove(client, kind, topic) == Some(true)
    }

    /// Returns a version to [wait for](Feeds::has_reached).
    pub fn track(&mut self, client: ClientId, tracker: Option<Tracker>) -> u64 {
        self.version += u64::from(self.tracking.set(client, tracker));
        self.version
    }

    /// Returns whether there was room.
    pub fn add_waiter(&mut self, client: ClientId, wait: &Wait) -> bool {
        self.waiters.add(client, wait, &mut self.version)
    }

    pub fn filter_events(&mut self, filter: EventFilter) {
        (self.topics.event_filter, self.version) = (filter, self.version + 1);
    }

    pub fn forget(&mut self, client: ClientId) {
        self.track(client, None);
        self.deaf.remove(&client);
        self.mastered.remove(client);
        self.waiters.remove(client);
        for kind in [Kind::Channel, Kind::Pattern, Kind::Shard] {
            for topic in self.topics.of(client, kind) {
                self.unsubscribe(client, kind, &topic);
            }
        }
    }

    /// Whether a read that this client sent now would be followed by an invalidation. If not, that is seen to.
    pub fn covers(&mut self, client: ClientId, id: GroupId) -> bool {
        let Some(is_first) = self.tracking.note_group(client, id) else { return true };
        self.version += u64::from(is_first);
        let feed = self.feeds.get(&id);
        feed.is_some_and(|it| {
            it.every_key_since.is_some_and(|since| it.is_lost || it.answered.0 >= since)
        })
    }

    /// Whether every owner that can be reached knows what clients wanted at this version.
    pub fn has_reached(&self, version: u64) -> bool {
        let version = version.max(self.revised_at);
        let knows = |feed: &Feed| feed.is_lost || feed.answered.0 >= feed.version.min(version);
        self.applied_version >= version && self.losses.is_empty() && self.feeds.values().all(knows)
    }

    pub fn is_lost(&self, id: GroupId) -> bool {
        self.feeds.get(&id).is_some_and(|feed| feed.is_lost)
    }

    /// Has the client closed in a moment, if one of these topics needs a group that cannot be followed.
    pub fn close_if_deaf(&mut self, net: &Net, client: ClientId, kind: Kind, topics: &[&[u8]]) {
        if self.feeds.values().any(|feed| feed.is_lost)
            && topics.iter().any(|topic| needs(net, kind, topic, |id| self.is_lost(*id)))
        {
            let since = net.clock.running;
            self.deaf.entry(client).or_insert(Deaf { since, closes_at: since + RESUBSCRIBING });
        }
    }

    /// Lets such a client finish restoring its subscriptions first.
    pub fn note_subscribing(&mut self, client: ClientId, now: Time) {
        if let Some(deaf) = self.deaf.get_mut(&client) {
            deaf.closes_at = (now + RESUBSCRIBING).min(deaf.since + FEED_LOST);
        }
    }

    /// Tracked prefixes count as patterns.
    pub fn has_room_for(
        &self,
        net: &Net,
        kind: Kind,
        topics: impl Iterator<Item = impl AsRef<[u8]>> + Clone,
    ) -> bool {
        let more = topics.clone().map(|it| topics::size(it.as_ref())).sum::<usize>();
        let more_copied = topics.map(|it| topics::copied_size(kind, it.as_ref())).sum::<usize>();
        let copied =
            self.topics.copied_bytes() + self.tracking.distinct_prefix_bytes() + more_copied;
        self.topics.bytes() + self.tracking.prefix_bytes() + more <= ALL_TOPICS_BYTES
            && (more_copied == 0 || copied * net.groups.holders().len() <= COPIED_TOPICS_BYTES)
    }

    pub fn handle_reply(&mut self, net: &mut Net, id: GroupId, ticket: u64, reply: Reply) {
        let Some(feed) = self.feeds.get_mut(&id) else { return };
        let Some(asked) = feed.asked.take_if(|it| it.ticket == ticket) else { return };
        let Reply::News(news) = reply else {
            feed.answered.1 = None;
            return net.note_turned_back(id);
        };
        // No client waits for a feed that is lost, so this news may leave out what one has been promised.
        let is_partial = feed.position.is_none() || asked.version != feed.version;
        let has_gap = news.has_gap || feed.is_lost && is_partial;
        net.has_news |= feed.answered.0 != asked.version;
        (feed.answered, feed.position) = ((asked.version, Some(asked.term)), Some(news.to));
        (feed.heard_at, feed.is_lost) = (net.clock.running, false);
        if let Some((_, claims)) = &news.pieces {
            let own = claims.iter().filter(|it| it.group == net.groups[id].name);
            let gained = own.map(|it| it.serial).max();
            self.has_heard_of_a_move |= feed.pieces.is_some() && gained > feed.gained;
            feed.gained = feed.gained.max(gained);
        }
        feed.pieces = news.pieces.as_ref().map(|it| it.0).or(feed.pieces);
        if has_gap || news.events.iter().any(|it| matches!(it, Event::Given)) {
            *self.losses.entry(id).or_default() |= has_gap;
        }
        news.pieces.inspect(|(_, claims)| net.hear_of_pieces(claims));
        let now = net.clock.running;
        let rest_since = news.behind_ms.map(|it| now - Duration::from_millis(it.into()));
        if news.events.is_empty() {
            feed.behind_since = rest_since;
            return;
        }
        (feed.has_undelivered, feed.behind_since) = (true, feed.behind_since.or(Some(now)));
        let is_message = |it: &Event| matches!(it, Event::Published { .. } | Event::Keyspace(..));
        let (messages, changes): (Vec<_>, Vec<_>) = news.events.into_iter().partition(is_message);
        self.undelivered.push_back(Undelivered {
            id,
            decision: news.to,
            changes: changes.into_iter(),
            number: self.topics.note_news(),
            messages,
            rest_since,
        });
    }

    /// `are_catching_up` says that clients have too much unread, and may be about to read it.
    pub fn poll(&mut self, net: &mut Net, are_catching_up: bool, sink: Sink) {
        if self.revision != net.groups.revision() {
            self.revise(net, sink);
            self.follow_masters(net, sink);
        }
        if self.needs_every_group {
            net.watch_for_groups();
        }
        // The source's feed will close them too, but the target's later messages may be here before its last.
        if std::mem::take(&mut self.has_heard_of_a_move) {
            let of_every_group = |kind, topic: &[u8]| needs(net, kind, topic, |_| false);
            self.close_subscribers(self.topics.subscriptions(of_every_group), sink);
        }
        self.find_losses(net);
        self.deliver_changes(net, sink);
        self.warn_of_late_changes(net, sink);
        if self.losses.is_empty() {
            self.apply_interests(net);
            if !(are_catching_up && self.messages.can_wait()) {
                self.deliver_messages(net, sink);
            }
            self.feeds.retain(|&id, feed| {
                let is_known = feed.is_lost || feed.answered.0 == feed.version;
                let stays = !is_known || feed.interest != Interest::default();
                if stays && !feed.has_undelivered {
                    feed.ask(net, id);
                }
                stays || feed.has_undelivered
            });
        }
        self.tracking.make_room(sink);
        if self.tracking.has_chores() {
            let mut slice = self.recalling.begin(&net.clock);
            while slice.has_time() && self.tracking.has_chores() {
                slice.steps += self.tracking.do_next_chore(sink);
            }
            self.recalling.end(&mut net.clock, slice);
        }
        while let Some(version) = self.waiters.next_uncovered().filter(|it| self.has_reached(*it)) {
            self.waiters.cover(version);
        }
        self.version += u64::from(self.waiters.poll(&mut net.clock, sink));
        self.deaf.retain(|&client, deaf| {
            let is_due = net.clock.has_reached(deaf.closes_at);
            if is_due {
                sink(client, Push::Close);
            }
            !is_due
        });
    }

    fn find_losses(&mut self, net: &mut Net) {
        let patience = FEED_HEARTBEAT + net.clock.paced(FEED_LOST - FEED_HEARTBEAT);
        for (&id, feed) in &mut self.feeds {
            // Its owner is not silent, since it has not been asked.
            if feed.has_undelivered {
                feed.heard_at = net.clock.running;
            }
            let is_late = net.clock.has_reached(feed.heard_at + patience);
            if !feed.is_lost && (is_late || net.groups[id].is_refusing()) {
                (feed.is_lost, feed.behind_since, net.has_news) = (true, None, true);
                self.losses.entry(id).or_default();
            }
        }
    }

    /// Passes losses on, and then changes in the order that they came, for as long as the server can spare.
    fn deliver_changes(&mut self, net: &mut Net, sink: Sink) {
        if self.losses.is_empty() && self.undelivered.is_empty() {
            return;
        }
        let mut slice = self.delivering.begin(&net.clock);
        while slice.has_time() && (!self.losses.is_empty() || !self.undelivered.is_empty()) {
            let mut pushing = 0;
            let sink = &mut |client, push: Push| {
                pushing += 2 * STEPS_PER_ITEM + sink(client, push);
                0
            };
            let steps = match self.losses.is_empty() {
                true => self.deliver_next_change(net.clock.running, sink),
                false => self.tell_of_losses(net, sink),
            };
            slice.steps += STEPS_PER_ITEM + steps + pushing;
        }
        self.delivering.end(&mut net.clock, slice);
    }

    /// Returns the steps that prefixes took.
    fn deliver_next_change(&mut self, now: Time, sink: Sink) -> usize {
        let Some(news) = self.undelivered.front_mut() else { return 0 };
        // Its group may have been removed since.
        let mut none = Feed::default();
        let feed = self.feeds.get_mut(&news.id).unwrap_or(&mut none);
        match news.changes.next() {
            Some(Event::Decision(next)) => {
                news.decision = next;
                // To catch up, the rest of this news is broadcast as if it were one decision.
                if feed.behind_since.is_none_or(|it| now - it < INVALIDATION_WAIT) {
                    return self.tracking.broadcast(sink);
                }
            }
            Some(Event::Changed(key, author)) => {
                let steps = self.waiters.note_change(&key);
                return steps
                    + self.tracking.note_change(news.id, &key, author, news.decision, sink);
            }
            Some(Event::Flushed) => self.tracking.invalidate(|it| *it == news.id, sink),
            Some(_) => {}
            None => {
                (feed.has_undelivered, feed.heard_at) = (false, now);
                feed.behind_since = news.rest_since.filter(|_| !feed.is_lost);
                self.messages.add(news.number, std::mem::take(&mut news.messages));
                self.undelivered.pop_front();
                if self.messages.are_too_many() {
                    self.messages = Messages::default();
                    self.close_subscribers(self.topics.subscriptions(|_, _| true), sink);
                }
                return self.tracking.broadcast(sink);
            }
        }
        0
    }

    /// For as long as a group's changes are late, its near caches are emptied again and again.
    fn warn_of_late_changes(&mut self, net: &mut Net, sink: Sink) {
        let mut is_late =
            |since: Time| net.clock.has_reached((since + INVALIDATION_WAIT).max(self.next_warning));
        let late = self.feeds.iter().filter(|it| it.1.behind_since.is_some_and(&mut is_late));
        let late = BTreeSet::from_iter(late.map(|it| *it.0));
        if !late.is_empty() {
            self.tracking.invalidate(|it| late.contains(it), sink);
            self.next_warning = net.clock.running + INVALIDATION_WAIT;
        }
    }

    fn deliver_messages(&mut self, net: &mut Net, sink: Sink) {
        if self.messages.is_empty() {
            return;
        }
        let mut slice = self.publishing.begin(&net.clock);
        while slice.has_time() && !self.messages.is_empty() {
            slice.steps += self.messages.step(&self.topics, &self.mastered, sink);
            if self.messages.are_held_up_by_patterns() {
                let patterns = self.topics.subscriptions(|kind, _| kind == Kind::Pattern);
                self.close_subscribers(patterns, sink);
                self.messages.forgive_patterns();
            }
        }
        self.publishing.end(&mut net.clock, slice);
    }

    /// A group is followed only from when it is first asked, so whoever needs a new one may have missed something.
    fn revise(&mut self, net: &Net, sink: Sink) {
        let (old, new) = (std::mem::take(&mut self.holders), net.groups.holders());
        let (old_set, new_set) = (BTreeSet::from_iter(&old), BTreeSet::from_iter(new));
        for id in old_set.symmetric_difference(&new_set) {
            self.losses.insert(**id, true);
        }
        let moved = self.topics.subscriptions(|kind, topic| {
            let home = net.groups.home_of_channel(topic).and_then(|id| self.feeds.get(&id));
            match kind {
                Kind::Pattern => false,
                Kind::Channel => home.is_none_or(|it| !it.interest.channels.contains_key(topic)),
                Kind::Shard => {
                    home.is_none_or(|it| !it.interest.shard_channels.contains_key(topic))
                }
            }
        });
        self.close_subscribers(moved, sink);
        self.feeds.retain(|id, _| net.groups[*id].may_hold_keys());
        self.version += 1;
        self.waiters.uncover_all(self.version);
        (self.revision, self.holders, self.revised_at) =
            (net.groups.revision(), new.into(), self.version);
    }

    fn apply_interests(&mut self, net: &mut Net) {
        if self.applied_version == self.version || !self.applying.is_open(&mut net.clock) {
            return;
        }
        let mut slice = self.applying.begin(&net.clock);
        let (mut interests, needs_every_group) = self.interests(net);
        for id in self.feeds.keys() {
            interests.entry(*id).or_default();
        }
        for (id, interest) in interests {
            let new = || Feed { heard_at: net.clock.running, ..Feed::default() };
            let feed = self.feeds.entry(id).or_insert_with(new);
            if feed.interest != interest {
                let has_every_key = interest.prefixes.first().is_some_and(Bytes::is_empty);
                feed.every_key_since =
                    has_every_key.then(|| feed.every_key_since.unwrap_or(self.version));
                (feed.interest, feed.version) = (interest, self.version);
            }
        }
        (self.applied_version, self.needs_every_group) = (self.version, needs_every_group);
        net.has_news = true;
        let copied = self.topics.copied_bytes() + self.tracking.distinct_prefix_bytes();
        slice.steps = self.topics.bytes() + self.waiters.bytes() + copied * self.holders.len();
        self.applying.end(&mut net.clock, slice);
    }

    /// Also says whether a new group would be of interest.
    fn interests(&self, net: &Net) -> (BTreeMap<GroupId, Interest>, bool) {
        let mut everywhere = Interest { prefixes: self.tracking.prefixes(), ..Interest::default() };
        // They come in order, and a map is far quicker to build from all at once.
        let mut at_home = BTreeMap::<_, Vec<_>>::new();
        for kind in [Kind::Channel, Kind::Pattern, Kind::Shard] {
            for (topic, clients) in self.topics.all(kind) {
                let count = clients.len() as u32;
                if kind == Kind::Pattern && self.topics.may_hear(topic, &Origin::Keyspace) {
                    everywhere.event_patterns.insert(topic.clone(), count);
                }
                match (Origin::of(kind, topic), kind) {
                    (Origin::ThisServer, _) => {}
                    (_, Kind::Pattern) => {
                        everywhere.patterns.insert(topic.clone(), count);
                    }
                    (origin, _) => {
                        if origin == Origin::Keyspace {
                            everywhere.event_channels.insert(topic.clone(), count);
                        }
                        everywhere.foreign_channels |= kind == Kind::Channel;
                        if let Some(id) = net.groups.home_of_channel(topic) {
                            at_home.entry((id, kind)).or_default().push((topic.clone(), count));
                        }
                    }
                }
            }
        }
        let needs_every_group = everywhere != Interest::default();
        let holders = net.groups.holders().iter().filter(|_| needs_every_group);
        let mut interests = BTreeMap::from_iter(holders.map(|id| (*id, everywhere.clone())));
        let mut is_any_homeless = false;
        for ((id, kind), topics) in at_home {
            is_any_homeless |= !needs_every_group
                && topics.iter().any(|(topic, _)| net.groups.place(topic).is_none());
            let interest = interests.entry(id).or_default();
            match kind {
                Kind::Shard => interest.shard_channels = topics.into_iter().collect(),
                _ => interest.channels = topics.into_iter().collect(),
            }
        }
        for key in self.waiters.keys() {
            if let Some(place) = net.groups.place(key) {
                interests.entry(place.group).or_default().awaited.push(key.clone());
            }
        }
        for id in self.tracking.groups().filter(|id| net.groups[*id].may_hold_keys()) {
            interests.entry(id).or_default().prefixes = vec![Bytes::new()];
        }
        (interests, needs_every_group || is_any_homeless)
    }

    /// While a group is only out of reach, the subscribers to other groups' channels stay. Whatever its scripts
    /// publish to those is delivered late, or else shows as a gap.
    fn tell_of_losses(&mut self, net: &mut Net, sink: Sink) -> usize {
        let losses = std::mem::take(&mut self.losses);
        self.tracking.note_loss(|it| losses.contains_key(it), sink);
        self.waiters.uncover_all(self.version);
        // A channel may have moved since, so both its present home and the feeds that had it count.
        let feeds = losses.keys().filter_map(|id| self.feeds.get(id)).map(|it| &it.interest);
        let had = feeds.flat_map(|it| it.channels.keys().chain(it.shard_channels.keys()));
        let (had, has_gap) =
            (BTreeSet::from_iter(had.map(|it| &it[..])), losses.values().any(|it| *it));
        let affected = self.topics.subscriptions(|kind, topic| {
            has_gap && kind == Kind::Channel
                || had.contains(topic)
                || needs(net, kind, topic, |it| losses.contains_key(it))
        });
        self.close_subscribers(affected, sink);
        net.has_news = true;
        self.topics.bytes() / 4 + STEPS_PER_ITEM * self.waiters.count()
    }

    /// Call it whenever an owner may have changed.
    pub fn follow_masters(&mut self, net: &Net, sink: Sink) {
        let changed = self.mastered.revise(net);
        if changed == Maps::default() {
            return;
        }
        let mut affected = self.topics.subscriptions(|kind, topic| match kind {
            Kind::Pattern => self.topics.may_hear(topic, &Origin::Keyspace),
            _ => Origin::of(kind, topic) == Origin::Keyspace,
        });
        affected.retain(|it| self.mastered.goes_by(it.0, changed));
        self.close_subscribers(affected, sink);
    }

    /// Those subscriptions end at once, since a client that does not read may take long to go.
    fn close_subscribers(&mut self, subscriptions: Vec<(ClientId, Kind, Bytes)>, sink: Sink) {
        for (client, kind, topic) in subscriptions {
            sink(client, Push::Close);
            self.unsubscribe(client, kind, &topic);
        }
    }
}

/// Whether a topic's subscribers cannot do without the feeds of some groups. Patterns and keyspace events need all.
fn needs(net: &Net, kind: Kind, topic: &[u8], is_one: impl Fn(&GroupId) -> bool) -> bool {
    match (Origin::of(kind, topic), kind) {
        (Origin::ThisServer, _) => false,
        (Origin::Keyspace, _) | (_, Kind::Pattern) => true,
        _ => net.groups.home_of_channel(topic).is_some_and(|it| is_one(&it)),
    }
}

impl Feed {
    fn ask(&mut self, net: &mut Net, id: GroupId) {
        // A question with an interest is answered at once. It is heard out, or new subscribers could starve the feed.
        self.asked.take_if(|it| {
            it.is_held && it.version != self.version || Some(it.term) != net.groups[id].term()
        });
        net.note_waiting(id, self.heard_at + 2 * FEED_HEARTBEAT);
        if self.asked.is_none()
            && let Some(term) = net.open_term(id, false)
        {
            let interest =
                (self.answered != (self.version, Some(term))).then(|| self.interest.clone());
            let is_held = interest.is_none();
            let follow = Follow {
                from: self.position,
                version: self.version,
                interest,
                pieces: self.pieces,
            };
            let question =
                Question::Follow(net.groups[id].name.clone(), net.config.server.clone(), follow);
            let ticket = net.ask_owner(id, question, Purpose::Feed(id));
            self.asked = Some(Asking { ticket, version: self.version, term, is_held });
        }
    }
}

#[test]
fn news_is_passed_on_although_its_group_has_been_removed() {
    let id = crate::net::Directory::default().add(&"removed".parse().unwrap());
    let (mut feeds, mut told) = (Feeds::default(), 0);
    feeds.track(1, Some(Tracker::Broadcast(vec![Bytes::new()])));
    let (decision, number, messages, rest_since) = Default::default();
    let changes = vec![Event::Decision(decision), Event::Changed("seat".into(), None)].into_iter();
    feeds.undelivered.push_back(Undelivered {
        id,
        decision,
        changes,
        number,
        messages,
        rest_since,
    });
    while !feeds.undelivered.is_empty() {
        feeds.deliver_next_change(Time::default(), &mut |_, _| {
            told += 1;
            0
        });
    }
    assert_eq!(told, 1);
}
