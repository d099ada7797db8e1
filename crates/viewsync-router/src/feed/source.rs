//! A member's side: it keeps the latest changes and, while it is the owner, gives them to the servers that follow it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use viewsync_engine::{Effect, NO_EVENT, Wait, effects};
use viewsync_proto::{Name, Time};
use viewsync_replica::{Changes, Position, Share};

use super::keyspace;
use super::patterns::candidates;
use crate::limits::{
    ALL_FOLLOWED_CHANGES_BYTES, BATCH_BYTES, FOLLOWED_CHANGES_BYTES, KEPT_CHANGES_BYTES,
    MAX_PEER_MESSAGE_BYTES,
};
use crate::net::{Asker, GroupId, Net};
use crate::timing::{FEED_HEARTBEAT, FEED_LOST};
use crate::wire::{Event, Follow, Interest, News, Reply};
use crate::work::{MOST_STEPS, Work};

/// A fraction of a millisecond, since one request can publish thousands of messages.
const COUNTING_STEPS: usize = 100_000;
/// Once a server keeps this much for followers, it answers those that it holds, to hear that they need none of it.
const CROWDED_BYTES: usize = 16 << 20;
const MOST_NEWS_BYTES: usize = MAX_PEER_MESSAGE_BYTES - (1 << 20);

/// The subscribers at the servers that follow one group, for its replica to answer `PUBLISH` with.
#[derive(Clone, Default)]
pub struct Audience(Arc<Mutex<BTreeMap<Name, Follower>>>);

struct Follower {
    version: u64,
    interest: Interest,
    asked_at: Time,
    /// Where it last asked from. It may do so again.
    has: Position,
    waiting: Option<(Asker, Position)>,
    pieces: Option<u64>,
}

/// Those of all this server's groups.
#[derive(Default)]
pub struct Sources {
    all: BTreeMap<GroupId, Source>,
    /// Those that have followers.
    followed: BTreeSet<GroupId>,
    /// What those keep only for their followers, as of the last poll.
    followed_bytes: usize,
}

#[derive(Default)]
struct Source {
    audience: Audience,
    /// Each with when it came.
    kept: VecDeque<(Changes, Time)>,
    kept_bytes: usize,
}

impl Audience {
    /// How many subscriptions a message to this channel reaches. Patterns count only while that is quick.
    pub fn subscribers(&self, channel: &[u8], is_sharded: bool) -> usize {
        let work = &mut Work::up_to(COUNTING_STEPS);
        self.followers().values().map(|it| it.interest.subscribers(channel, is_sharded, work)).sum()
    }

    fn followers(&self) -> MutexGuard<'_, BTreeMap<Name, Follower>> {
        self.0.lock().expect("nothing panics while holding this lock")
    }
}

/// It errs towards yes once the work is spent. The follower then finds out for itself, at its own pace.
fn may_fit(patterns: &BTreeMap<Bytes, u32>, channel: &[u8], work: &mut Work) -> bool {
    candidates(patterns, channel)
        .any(|(it, _)| work.is_spent() || work.matches(it, channel) != Some(false))
}

impl Interest {
    fn named(&self, channel: &[u8], is_sharded: bool) -> usize {
        let named = if is_sharded { &self.shard_channels } else { &self.channels };
        named.get(channel).map_or(0, |&count| count as usize)
    }

    fn subscribers(&self, channel: &[u8], is_sharded: bool, work: &mut Work) -> usize {
        let counts = candidates(&self.patterns, channel).map_while(|(it, &count)| {
            let fits = (!is_sharded && !work.is_spent()).then(|| work.matches(it, channel))??;
            Some(if fits { count as usize } else { 0 })
        });
        self.named(channel, is_sharded) + counts.sum::<usize>()
    }

    fn may_track(&self, key: &[u8], work: &mut Work) -> bool {
        self.prefixes.iter().any(|it| {
            work.steps += 1 + it.len() / 32;
            work.is_spent() || key.starts_with(it)
        })
    }

    fn is_awaited(&self, event: &str, key: &[u8]) -> bool {
        self.awaited.binary_search_by(|it| it[..].cmp(key)).is_ok() && Wait::may_end_on(event)
    }

    fn may_have_listeners(&self, event: &str, key: &[u8], work: &mut Work) -> bool {
        let is_wanted = |channel: &Vec<u8>| {
            self.event_channels.contains_key(&channel[..])
                || may_fit(&self.event_patterns, channel, work)
        };
        self.event_channels.len() + self.event_patterns.len() > 0
            && event != NO_EVENT
            && keyspace::channels(event, key).iter().any(is_wanted)
    }

    fn add_events(
        &self,
        to: &mut Vec<Event>,
        effect: Effect,
        changes: &Changes,
        share: Option<&Share>,
        work: &mut Work,
    ) {
        let is_foreign =
            |channel| self.foreign_channels && share.is_none_or(|it| !it.contains(channel));
        let keep = |part| changes.edits.slice_ref(part);
        match effect {
            Effect::Changed { key, event, author } => {
                let is_told = matches!(to.last(), Some(Event::Changed(it, by)) if (&it[..], *by) == (key, author));
                if !is_told && (self.is_awaited(event, key) || self.may_track(key, work)) {
                    to.push(Event::Changed(keep(key), author));
                }
                if self.may_have_listeners(event, key, work) {
                    to.push(Event::Keyspace(event.into(), keep(key)));
                }
            }
            Effect::Given => to.push(Event::Given),
            Effect::Flushed if !self.prefixes.is_empty() => to.push(Event::Flushed),
            Effect::Published { channel, message, is_sharded }
                if self.named(channel, is_sharded) > 0
                    || !is_sharded
                        && (is_foreign(channel) || may_fit(&self.patterns, channel, work)) =>
            {
                to.push(Event::Published {
                    channel: keep(channel),
                    message: keep(message),
                    is_sharded,
                })
            }
            _ => {}
        }
    }
}

fn size(changes: &Changes) -> usize {
    size_of::<Changes>() + changes.edits.len()
}

/// No less than it takes on the wire.
fn event_bytes(event: &Event) -> usize {
    16 + match event {
        Event::Decision(_) | Event::Flushed | Event::Given => size_of::<Position>(),
        Event::Changed(key, author) => key.len() + size_of_val(author),
        Event::Keyspace(name, key) => name.len() + key.len(),
        Event::Published { channel, message, .. } => channel.len() + message.len(),
    }
}

impl Sources {
    pub fn audience(&mut self, id: GroupId) -> Audience {
        self.all.entry(id).or_default().audience.clone()
    }

    pub fn handle_changes(&mut self, id: GroupId, changes: Changes, now: Time) {
        let source = self.all.entry(id).or_default();
        source.add(changes, now);
        if !self.followed.contains(&id) {
            source.trim();
        }
    }

    pub fn forget(&mut self, id: GroupId) {
        self.all.entry(id).and_modify(Source::forget);
    }

    pub fn handle_follow(
        &mut self,
        net: &mut Net,
        id: GroupId,
        server: Name,
        asker: Asker,
        follow: Follow,
    ) {
        self.followed.insert(id);
        self.all.entry(id).or_default().handle_follow(net, id, server, asker, follow);
    }

    pub fn poll(&mut self, net: &mut Net) {
        let is_crowded = std::mem::take(&mut self.followed_bytes) >= CROWDED_BYTES;
        self.followed.retain(|id| {
            let Some(source) = self.all.get_mut(id) else { return false };
            let is_followed = source.poll(net, *id, is_crowded);
            source.trim();
            self.followed_bytes += source.followed_bytes();
            is_followed
        });
        while self.followed_bytes > ALL_FOLLOWED_CHANGES_BYTES
            && let keeping = self.all.values_mut().filter(|it| it.followed_bytes() > 0)
            && let Some(oldest) = keeping.min_by_key(|it| it.kept[0].1)
        {
            self.followed_bytes -= oldest.followed_bytes();
            oldest.drop_oldest();
            self.followed_bytes += oldest.followed_bytes();
        }
    }
}

impl Source {
    fn add(&mut self, mut changes: Changes, now: Time) {
        // They are a slice of their decision, which also holds replies that are not counted here.
        changes.edits = Bytes::copy_from_slice(&changes.edits);
        if self.kept.back().is_some_and(|(last, _)| last.to != changes.from) {
            self.forget();
        }
        self.kept_bytes += size(&changes);
        self.kept.push_back((changes, now));
    }

    fn forget(&mut self) {
        (self.kept, self.kept_bytes) = Default::default();
    }

    fn followed_bytes(&self) -> usize {
        self.kept_bytes.saturating_sub(KEPT_CHANGES_BYTES)
    }

    fn drop_oldest(&mut self) {
        self.kept_bytes -= self.kept.pop_front().map_or(0, |(it, _)| size(&it));
    }

    /// Beyond what every member keeps, a change stays only until every follower has it.
    fn trim(&mut self) {
        if self.followed_bytes() == 0 {
            return;
        }
        let all_have = self.audience.followers().values().map(|it| it.has.edits).min();
        while self.followed_bytes() > 0
            && (self.kept_bytes > FOLLOWED_CHANGES_BYTES
                || all_have.is_none_or(|edits| self.kept[0].0.from.edits < edits))
        {
            self.drop_oldest();
        }
        if self.kept.capacity() > 4 * self.kept.len().max(16) {
            self.kept.shrink_to(2 * self.kept.len());
        }
    }

    fn handle_follow(
        &mut self,
        net: &mut Net,
        id: GroupId,
        server: Name,
        asker: Asker,
        follow: Follow,
    ) {
        let mut followers = self.audience.followers();
        let (mut old, Follow { from, version, interest, pieces }) =
            (followers.remove(&server), follow);
        if let Some((asker, _)) = old.as_mut().and_then(|it| it.waiting.take()) {
            net.reply(asker, Reply::Declined);
        }
        let (is_new, from) = (interest.is_some(), from.unwrap_or(self.position(net, id)));
        let interest = interest.or(old.filter(|it| it.version == version).map(|it| it.interest));
        let Some(interest) = interest.filter(|_| is_owner(net, id)) else {
            return net.reply(asker, Reply::Declined);
        };
        if is_new {
            let news = self.news(net, id, &interest, from, pieces);
            net.reply(asker, Reply::News(news));
        }
        let waiting = (!is_new).then_some((asker, from));
        followers.insert(
            server,
            Follower { version, interest, asked_at: net.clock.running, has: from, waiting, pieces },
        );
    }

    /// Returns whether it still has followers.
    fn poll(&mut self, net: &mut Net, id: GroupId, is_crowded: bool) -> bool {
        let middle = self.kept.get(self.kept.len() / 2).map(|it| it.0.from.edits);
        let hurried_until = middle.filter(|_| is_crowded && self.followed_bytes() > 0);
        self.audience.followers().retain(|_, follower| {
            let Some((asker, from)) = follower.waiting.take() else {
                return !net.clock.has_reached(follower.asked_at + FEED_LOST);
            };
            if !is_owner(net, id) {
                net.reply(asker, Reply::Declined);
                return false;
            }
            let news = self.news(net, id, &follower.interest, from, follower.pieces);
            if news.has_gap
                || news.pieces.is_some()
                || !news.events.is_empty()
                || hurried_until.is_some_and(|it| follower.has.edits <= it)
                    && follower.has != news.to
                || net.clock.has_reached(follower.asked_at + FEED_HEARTBEAT)
            {
                net.reply(asker, Reply::News(news));
            } else {
                follower.waiting = Some((asker, news.to));
            }
            true
        });
        !self.audience.followers().is_empty()
    }

    fn position(&self, net: &Net, id: GroupId) -> Position {
        let of_replica = net.groups[id].membership.as_ref().map(|it| it.summary.position);
        of_replica.unwrap_or_default()
    }

    fn news(
        &self,
        net: &mut Net,
        id: GroupId,
        interest: &Interest,
        from: Position,
        heard: Option<u64>,
    ) -> News {
        let (latest, is_movable) = (self.position(net, id), net.groups.is_movable(id));
        let share = net.groups[id].agreed_share().filter(|_| !is_movable);
        // A follower that sends no request would not otherwise hear that a channel has moved.
        let stamp = net.config.seed.wrapping_add(net.groups.moves());
        let pieces = (is_movable && heard != Some(stamp)).then(|| (stamp, net.groups.claims(id)));
        let mut news =
            News { has_gap: false, events: Vec::new(), to: from, pieces, behind_ms: None };
        // A new owner may have yet to apply what the last one has passed on.
        if from.epoch == latest.epoch && from.edits >= latest.edits {
            return news;
        }
        let first = self.kept.partition_point(|it| it.0.from.edits < from.edits);
        if self.kept.get(first).is_none_or(|it| it.0.from != from) {
            return News { has_gap: true, to: latest, ..news };
        }
        let mut bytes = 0;
        let mut work =
            Work::up_to(if net.filtering.is_open(&mut net.clock) { MOST_STEPS } else { 0 });
        for (changes, came_at) in self.kept.range(first..) {
            if bytes >= 4 * BATCH_BYTES && !news.events.is_empty() {
                news.behind_ms = Some((net.clock.now - *came_at).as_millis() as u32);
                break;
            }
            news.events.push(Event::Decision(changes.to));
            let add =
                |effect| interest.add_events(&mut news.events, effect, changes, share, &mut work);
            news.has_gap |= effects(&changes.edits, add).is_err();
            news.events.pop_if(|last| matches!(last, Event::Decision(_)));
            (news.to, bytes) = (changes.to, bytes + changes.edits.len());
        }
        net.filtering.pay(&net.clock, work.steps);
        // One edit can be three events, each with its key. News that cannot be sent would be asked for for ever.
        if news.events.iter().map(event_bytes).sum::<usize>() > MOST_NEWS_BYTES {
            return News { has_gap: true, events: Vec::new(), ..news };
        }
        news
    }
}

fn is_owner(net: &Net, id: GroupId) -> bool {
    net.groups[id].membership.as_ref().is_some_and(|it| it.summary.is_owner)
}

#[test]
fn the_changes_that_are_kept_hold_nothing_else_of_their_decision() {
    let (mut source, decision) = (Source::default(), Bytes::from(vec![0; 1 << 20]));
    let (from, to) = Default::default();
    source.add(Changes { from, to, edits: decision.slice(..10) }, Time::default());
    assert!(source.kept.len() == 1 && decision.is_unique());
}
