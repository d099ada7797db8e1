//! The commands for subscriptions and tracking, and what their clients are sent unasked.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use viewsync_engine::Command;
use viewsync_proto::Time;
use viewsync_replica::Touched;
use viewsync_resp::{Protocol, Value, split_command};

use super::{Connection, Context, Halt, Outcome, Stage, Words, fail, number};
use crate::ClientId;
use crate::feed::{Feeds, INVALIDATIONS, Kind, Push, Seen, Tracker};
use crate::limits::{MODEST_BYTES, TOPIC_BYTES, UNREAD_PUSH_BYTES};
use crate::net::GroupId;
use crate::work::{MOST_STEPS, STEPS_PER_ITEM, Work};

const MOST_PREFIXES: usize = 64;
const WHILE_SUBSCRIBED: [&str; 9] = [
    "subscribe",
    "psubscribe",
    "ssubscribe",
    "unsubscribe",
    "punsubscribe",
    "sunsubscribe",
    "ping",
    "quit",
    "reset",
];
const SUBSCRIBING: [(&[u8], Kind); 3] =
    [(b"subscribe", Kind::Channel), (b"psubscribe", Kind::Pattern), (b"ssubscribe", Kind::Shard)];
const TOPIC_TOO_LARGE: &str = "ERR a channel or a pattern is larger than 1 KiB";

#[derive(Default)]
pub struct Listening {
    /// Its subscriptions, and of those the sharded ones apart.
    counts: [usize; 2],
    /// What the feeds must have reached before the present command is answered.
    awaited_version: Option<u64>,
    /// The version of the feeds that has all its topics.
    subscribed_at: u64,
    has_new_topics: bool,
    tracking: Option<Tracking>,
    /// `CLIENT CACHING` has been sent for the next request.
    is_excepted: bool,
    /// The keys to track: for the next request, for those that are under way by their slots, and for those answered.
    next_reads: Vec<Bytes>,
    /// The first of those by their groups, once a command for several has begun to be sent.
    next_parts: BTreeMap<GroupId, Vec<Bytes>>,
    next_has_script: bool,
    reads: BTreeMap<(u64, GroupId), Reads>,
    answered_reads: Vec<(GroupId, Reads, Seen)>,
}

/// What one request has read in one group.
#[derive(Default)]
struct Reads {
    named: Vec<Bytes>,
    /// For a tracked script. It is empty until the reply comes.
    touched: Option<Touched>,
    /// It was sent before the group's feed had every key.
    is_uncovered: bool,
}

#[derive(Clone, Default, PartialEq)]
struct Tracking {
    mode: Mode,
    redirect: Option<ClientId>,
    prefixes: Vec<Bytes>,
    /// With `NOLOOP`: a random mark for its own changes.
    author: Option<u64>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Mode {
    #[default]
    EveryRead,
    OptIn,
    OptOut,
    Broadcast,
}

impl Listening {
    pub fn author(&self) -> Option<u64> {
        self.tracking.as_ref()?.author
    }

    pub fn has_subscriptions(&self) -> bool {
        self.counts != [0, 0]
    }

    pub fn is_tracking(&self) -> bool {
        self.tracking.is_some()
    }

    pub fn is_redirected(&self) -> bool {
        self.tracking.as_ref().is_some_and(|it| it.redirect.is_some())
    }

    pub fn is_active(&self) -> bool {
        self.has_subscriptions() || self.tracking.is_some()
    }

    pub fn begin_request(&mut self) {
        (self.next_reads, self.next_parts, self.next_has_script) = Default::default();
    }

    /// The next request is being sent to this group, which may not have had its keys when they were noted. If it
    /// `is_part` of a command for several groups, it reads only this group's.
    pub fn begin_reads(
        &mut self,
        cx: &mut Context,
        client: ClientId,
        (slot, id): (u64, GroupId),
        is_part: bool,
    ) {
        let mut named = std::mem::take(&mut self.next_reads);
        if is_part {
            for key in named {
                let group = cx.net.groups.place(&key).map_or(id, |it| it.group);
                self.next_parts.entry(group).or_default().push(key);
            }
            named = self.next_parts.remove(&id).unwrap_or_default();
        }
        let touched = std::mem::take(&mut self.next_has_script).then(Touched::default);
        if !named.is_empty() || touched.is_some() {
            cx.feeds.tracking.note_reads(client, &named);
            let is_uncovered = !cx.feeds.covers(client, id);
            self.reads.insert((slot, id), Reads { named, touched, is_uncovered });
        }
    }

    /// A request has gone to a group that may not be followed, so its client must not keep what it reads.
    pub fn move_reads(&mut self, slot: u64, from: GroupId, to: GroupId) {
        let Some(old) = self.reads.remove(&(slot, from)) else { return };
        let new = self.reads.entry((slot, to)).or_default();
        new.named.extend(old.named);
        (new.touched, new.is_uncovered) = (old.touched, true);
    }

    /// Whether the owner should say which keys this connection's scripts touch.
    pub fn has_tracked_reads(&self) -> bool {
        self.reads.values().any(|it| !self.is_broadcast() || it.touched.is_some())
    }

    fn is_broadcast(&self) -> bool {
        self.tracking.as_ref().is_some_and(|it| it.mode == Mode::Broadcast)
    }

    fn has_prefix_of(&self, key: &[u8]) -> bool {
        self.tracking.iter().flat_map(|it| &it.prefixes).any(|it| key.starts_with(it))
    }

    /// Returns the reply for the client.
    pub fn end_reads<'a>(
        &mut self,
        id: GroupId,
        slot: u64,
        seen: Seen,
        reply: &'a [u8],
    ) -> &'a [u8] {
        let (touched, reply) = Touched::split(reply);
        let is_broadcast = self.is_broadcast();
        let of_any_key = || (is_broadcast && !reply.starts_with(b"-")).then(Reads::default);
        if let Some(reads) = self.reads.remove(&(slot, id)).or_else(of_any_key) {
            self.answered_reads.push((
                id,
                Reads { touched: reads.touched.and(touched), ..reads },
                seen,
            ));
        }
        reply
    }

    fn count(&mut self, kind: Kind) -> &mut usize {
        &mut self.counts[usize::from(kind == Kind::Shard)]
    }
}

/// Whether a write may answer with a value that it leaves in place, as `SET seat buyer NX GET` does.
fn may_give_present_value(command: &Command, words: &Words) -> bool {
    let has_get = || words.iter().skip(3).any(|it| it.eq_ignore_ascii_case(b"get"));
    command.name == "getex" || command.name == "set" && has_get()
}

fn bulk(word: &[u8]) -> Value {
    Value::Bulk(Bytes::copy_from_slice(word))
}

/// Subscriptions.
impl Connection {
    fn only_listens(&self) -> bool {
        self.listening.has_subscriptions() && self.handshake.protocol == Protocol::Resp2
    }

    pub(super) fn check_allowed_while_subscribed(&self, name: &[u8]) -> Outcome {
        if !self.only_listens()
            || WHILE_SUBSCRIBED.iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes()))
        {
            return Ok(());
        }
        fail(format!(
            "ERR Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context",
            name[..name.len().min(64)].to_ascii_lowercase().escape_ascii()
        ))
    }

    pub(super) fn ping(&mut self, cx: &mut Context, words: &Words) -> Outcome {
        if !self.only_listens() || words.len() > 2 {
            return self.greet(cx, words);
        }
        self.outbox.discharge();
        self.push_values([Value::bulk("pong"), bulk(&words[1..].concat())]);
        Ok(())
    }

    /// It is answered once the owners know of it, so whatever is published afterwards reaches it.
    pub(super) fn subscribe(
        &mut self,
        cx: &mut Context,
        name: &'static str,
        kind: Kind,
        topics: &Words,
    ) -> Outcome {
        let client = self.id();
        self.once_settled()?;
        self.add_topics(cx, kind, topics)?;
        cx.feeds.note_subscribing(client, cx.net.clock.running);
        if !cx.feeds.has_reached(self.listening.subscribed_at) {
            return Err(Halt::Later);
        }
        self.outbox.discharge();
        for topic in topics {
            *self.listening.count(kind) +=
                usize::from(cx.feeds.topics.confirm(client, kind, topic));
            self.confirm(name, kind, bulk(topic));
        }
        // An error would not do. A library that reconnects may restore only the subscriptions that were confirmed.
        cx.feeds.close_if_deaf(cx.net, client, kind, topics);
        Ok(())
    }

    fn add_topics(&mut self, cx: &mut Context, kind: Kind, topics: &Words) -> Outcome {
        self.check_may_subscribe(cx, kind, topics)?;
        let new = Vec::from_iter(
            topics.iter().copied().filter(|it| !cx.feeds.topics.has(self.id(), kind, it)),
        );
        if new.iter().any(|it| it.len() > TOPIC_BYTES) {
            return fail(TOPIC_TOO_LARGE);
        } else if new.is_empty() {
        } else if cx.feeds.has_room_for(cx.net, kind, new.iter()) {
            self.listening.subscribed_at = cx.feeds.subscribe(self.id(), kind, &new);
            self.listening.has_new_topics = true;
        } else {
            return fail("ERR this server has no room for more subscriptions");
        }
        Ok(())
    }

    /// Subscriptions that are pipelined behind one that has begun to wait share its round trip.
    pub(super) fn subscribe_ahead(&mut self, cx: &mut Context, mut input: &[u8]) {
        let mut words = Vec::new();
        while self.listening.has_new_topics
            && split_command(&mut input, &mut words).is_some()
            && let Some((_, kind)) =
                SUBSCRIBING.iter().find(|it| words[0].eq_ignore_ascii_case(it.0))
            && self.add_topics(cx, *kind, &words[1..]).is_ok()
        {}
        self.listening.has_new_topics = false;
    }

    pub(super) fn unsubscribe(
        &mut self,
        cx: &mut Context,
        name: &'static str,
        kind: Kind,
        topics: &Words,
    ) -> Outcome {
        let all = if topics.is_empty() { cx.feeds.topics.of(self.id(), kind) } else { Vec::new() };
        self.outbox.discharge();
        if topics.is_empty() && all.is_empty() {
            self.confirm(name, kind, Value::Null);
        }
        for topic in topics.iter().copied().chain(all.iter().map(|it| &it[..])) {
            *self.listening.count(kind) -=
                usize::from(cx.feeds.unsubscribe(self.id(), kind, topic));
            self.confirm(name, kind, bulk(topic));
        }
        Ok(())
    }

    fn confirm(&mut self, name: &'static str, kind: Kind, topic: Value) {
        let count = Value::Integer(*self.listening.count(kind) as i64);
        self.push_values([Value::bulk(name), topic, count]);
    }

    /// `begin` is called only at the command's first try.
    fn await_feeds(
        &mut self,
        cx: &mut Context,
        begin: impl FnOnce(&mut Context) -> u64,
    ) -> Outcome {
        self.listening.awaited_version.get_or_insert_with(|| begin(cx));
        let reached = self.listening.awaited_version.take_if(|it| cx.feeds.has_reached(*it));
        reached.map(drop).ok_or(Halt::Later)
    }
}

impl Connection {
    fn list_channels(&self, cx: &mut Context, kind: Kind, pattern: &[u8]) -> Outcome<Value> {
        if pattern.len() > TOPIC_BYTES {
            return fail(TOPIC_TOO_LARGE);
        } else if !cx.feeds.listing.is_open(&mut cx.net.clock) {
            return self.await_turn(cx);
        }
        let (mut work, mut listed) = (Work::up_to(MOST_STEPS), Vec::new());
        let outcome = cx.feeds.topics.all(kind).keys().try_for_each(|it| {
            if work.matches(pattern, it)?
                && self.may_know_of_channel(it, &mut work.paying()).ok()?
            {
                listed.push(it.clone());
            }
            Some(())
        });
        let reply_steps = listed.iter().map(|it| STEPS_PER_ITEM + it.len()).sum::<usize>();
        cx.feeds.listing.pay(&cx.net.clock, work.steps + reply_steps);
        match outcome {
            Some(()) => Ok(Value::array(listed.into_iter().map(Value::Bulk))),
            None => fail("ERR request takes too long: use a simpler pattern"),
        }
    }

    /// `PUBSUB`, which speaks only of this server's clients.
    pub(super) fn describe_topics(
        &self,
        cx: &mut Context,
        verb: &[u8],
        args: &Words,
    ) -> Outcome<Value> {
        let verb = verb.to_ascii_lowercase();
        let kind = if verb.starts_with(b"shard") { Kind::Shard } else { Kind::Channel };
        let topics = cx.feeds.topics.all(kind);
        let count =
            |topic: &[u8]| Value::Integer(topics.get(topic).map_or(0, |it| it.len() as i64));
        Ok(match (&verb[..], args) {
            (b"channels" | b"shardchannels", [] | [_]) => {
                self.list_channels(cx, kind, args.first().copied().unwrap_or(b"*"))?
            }
            (b"numsub" | b"shardnumsub", _) => {
                Value::array(args.iter().flat_map(|it| [bulk(it), count(it)]))
            }
            (b"numpat", []) => Value::Integer(cx.feeds.topics.all(Kind::Pattern).len() as i64),
            _ => return fail("ERR syntax error"),
        })
    }
}

impl Tracking {
    fn parse(mut options: &Words, author: u64) -> Outcome<Tracking> {
        let mut tracking = Tracking::default();
        while let [option, rest @ ..] = options {
            options = rest;
            match (&option.to_ascii_lowercase()[..], rest, tracking.mode) {
                (b"redirect", [id, rest @ ..], _) => {
                    (tracking.redirect, options) = (Some(number(id)?), rest)
                }
                (b"prefix", [prefix, rest @ ..], _) if prefix.len() <= TOPIC_BYTES => {
                    tracking.prefixes.push(Bytes::copy_from_slice(prefix));
                    options = rest;
                }
                (b"bcast", _, Mode::EveryRead) => tracking.mode = Mode::Broadcast,
                (b"optin", _, Mode::EveryRead) => tracking.mode = Mode::OptIn,
                (b"optout", _, Mode::EveryRead) => tracking.mode = Mode::OptOut,
                (b"noloop", ..) => tracking.author = Some(author),
                _ => return fail("ERR syntax error"),
            }
        }
        match (tracking.mode, tracking.prefixes.len()) {
            (Mode::Broadcast, 0) => tracking.prefixes.push(Bytes::new()),
            (Mode::Broadcast, _) | (_, 0) => {}
            _ => return fail("ERR PREFIX option requires BCAST mode to be enabled"),
        }
        Ok(tracking)
    }
}

/// Tracking.
impl Connection {
    /// The subcommands of `CLIENT` that concern it.
    pub(super) fn control_tracking(
        &mut self,
        cx: &mut Context,
        verb: &[u8],
        args: &Words,
    ) -> Option<Outcome<Value>> {
        let (first, tracking) =
            (args.first().map(|it| it.to_ascii_lowercase()), self.listening.tracking.as_ref());
        Some(match (verb, first.as_deref(), tracking.map(|it| it.mode)) {
            (b"tracking", Some(b"on"), _) => self.begin_tracking(cx, &args[1..]),
            (b"tracking", Some(b"off"), _) => {
                self.listening.tracking = None;
                cx.feeds.track(self.id(), None);
                Ok(Value::OK)
            }
            (b"tracking", ..) => fail("ERR syntax error"),
            (b"caching", Some(b"yes"), Some(Mode::OptIn))
            | (b"caching", Some(b"no"), Some(Mode::OptOut)) => {
                self.listening.is_excepted = true;
                Ok(Value::OK)
            }
            (b"caching", ..) => fail(
                "ERR CLIENT CACHING takes YES when tracking is OPTIN, and NO when it is OPTOUT",
            ),
            (b"getredir", None, _) => {
                Ok(Value::Integer(tracking.map_or(-1, |it| it.redirect.unwrap_or(0) as i64)))
            }
            (b"trackinginfo", None, _) => Ok(self.describe_tracking()),
            _ => return None,
        })
    }

    fn describe_tracking(&self) -> Value {
        let tracking = self.listening.tracking.as_ref();
        let flags: &[_] = match (tracking.map(|it| it.mode), self.listening.is_excepted) {
            (None, _) => &["off"],
            (Some(Mode::EveryRead), _) => &["on"],
            (Some(Mode::Broadcast), _) => &["on", "bcast"],
            (Some(Mode::OptIn), false) => &["on", "optin"],
            (Some(Mode::OptIn), true) => &["on", "optin", "caching-yes"],
            (Some(Mode::OptOut), false) => &["on", "optout"],
            (Some(Mode::OptOut), true) => &["on", "optout", "caching-no"],
        };
        let noloop = self.listening.author().map(|_| "noloop");
        Value::map([
            ("flags", Value::array(flags.iter().copied().chain(noloop).map(Value::bulk))),
            ("redirect", Value::Integer(tracking.map_or(-1, |it| it.redirect.unwrap_or(0) as i64))),
            (
                "prefixes",
                Value::array(tracking.iter().flat_map(|it| it.prefixes.clone()).map(Value::Bulk)),
            ),
        ])
    }

    /// Follows each reply that is out of date already with its invalidation.
    pub fn judge_reads(&mut self, feeds: &mut Feeds) {
        let (client, work) = (self.id(), &mut Work::up_to(MOST_STEPS));
        for (id, reads, seen) in std::mem::take(&mut self.listening.answered_reads) {
            let (is_deaf, tracking) =
                (reads.is_uncovered || feeds.is_lost(id), &mut feeds.tracking);
            let (mut keys, mut unnamed) = (reads.named, reads.touched.unwrap_or_default());
            let is_broadcast = tracking.is_broadcast(client);
            keys.iter().for_each(|key| _ = unnamed.keys.remove(key));
            if is_broadcast {
                keys.retain(|_| is_deaf);
                // The walk that names keys after a missed change may be over, so these must not be kept at all.
                keys.extend(unnamed.keys.into_iter().filter(|it| self.listening.has_prefix_of(it)));
            } else {
                keys.retain(|key| tracking.note_reply(client, key, seen) || is_deaf);
                let is_stale =
                    |key: &Bytes| tracking.note_unnamed_read(client, id, key, seen) || is_deaf;
                keys.extend(unnamed.keys.into_iter().filter(is_stale));
            }
            if unnamed.has_more || is_deaf && is_broadcast {
                self.receive_push(Push::Invalidate(&[]), work);
            }
            if !keys.is_empty() {
                self.receive_push(Push::Invalidate(&keys), work);
            }
        }
    }

    fn begin_tracking(&mut self, cx: &mut Context, options: &Words) -> Outcome<Value> {
        let author = self.listening.author().unwrap_or_else(|| cx.net.random.u64(..));
        let (mut new, old, client) =
            (Tracking::parse(options, author)?, self.listening.tracking.clone(), self.id());
        new.prefixes.extend(old.iter().flat_map(|it| it.prefixes.clone()));
        new.prefixes.sort();
        new.prefixes.dedup_by(|next, kept| next.starts_with(kept));
        let is_own_user = |to| cx.others.get(&to).is_some_and(|it| self.may_know_of(it));
        if new.redirect.is_some_and(|to| to != client && !is_own_user(to)) {
            return fail("ERR The client ID you want redirect to does not exist");
        } else if old.as_ref().is_some_and(|old| old.mode != new.mode) {
            return fail("ERR turn tracking off before you switch its mode");
        } else if new.prefixes.len() > MOST_PREFIXES {
            return fail("ERR a connection can track 64 prefixes");
        }
        if new.mode == Mode::Broadcast {
            let is_new = |prefix: &&Bytes| old.iter().all(|it| !it.prefixes.contains(prefix));
            if self.listening.awaited_version.is_none()
                && !cx.feeds.has_room_for(cx.net, Kind::Pattern, new.prefixes.iter().filter(is_new))
            {
                return fail("ERR this server has no room for more prefixes");
            }
            self.await_feeds(cx, |cx| {
                cx.feeds.track(client, Some(Tracker::Broadcast(new.prefixes.clone())))
            })?;
        } else if old.is_none() {
            cx.feeds.track(client, Some(Tracker::Reads(Default::default())));
        }
        cx.feeds.tracking.authors.extend(new.author.map(|it| (client, it)));
        self.listening.tracking = Some(new);
        Ok(Value::OK)
    }

    /// A key is noted before it is read, and an invalidation waits behind the replies that are due. So a write
    /// that the read has missed is always told of afterwards.
    pub(super) fn track_reads(
        &mut self,
        cx: &mut Context,
        command: &Command,
        words: &Words,
    ) -> Outcome {
        let is_tracked = match self.listening.tracking.as_ref().map(|it| it.mode) {
            None => return Ok(()),
            Some(Mode::EveryRead | Mode::Broadcast) => true,
            Some(mode) => self.listening.is_excepted == (mode == Mode::OptIn),
        };
        if !self.transaction.is_open() || self.transaction.is_doomed() {
            self.listening.begin_request();
        }
        let (mut reads, mut are_covered) = (Vec::new(), true);
        let is_script = command.name.starts_with("eval");
        let is_broadcast = self.listening.is_broadcast();
        self.listening.next_has_script |= is_tracked && is_script;
        let is_read = !command.writes || is_broadcast && may_give_present_value(command, words);
        if is_tracked && (is_read || is_script) {
            for key in command.keys(words) {
                if is_broadcast && !self.listening.has_prefix_of(key) {
                    continue;
                }
                let id = self.group_of(cx, key)?;
                // It goes on, so that all its groups are asked side by side.
                are_covered &= cx.feeds.covers(self.id(), id);
                reads.push(key);
            }
        }
        are_covered.then_some(()).ok_or(Halt::Later)?;
        self.listening.next_reads.extend(reads.into_iter().map(Bytes::copy_from_slice));
        Ok(())
    }

    /// As in Redis, `CLIENT CACHING` lasts until a command other than `CLIENT` ends outside a transaction.
    pub(super) fn end_command(&mut self, name: &[u8]) {
        self.listening.is_excepted &=
            self.transaction.is_open() || name.eq_ignore_ascii_case(b"client");
    }
}

/// What is sent unasked.
impl Connection {
    /// If its rules take too long, a subscriber is closed, and a near cache is emptied.
    pub fn receive_push(&mut self, push: Push, work: &mut Work) {
        if !self.follow_user() {
            self.deliver(Push::Close);
        }
        match push {
            Push::Message(words, last) => match self.may_hear(words, last, work) {
                Ok(true) => self.deliver(push),
                Ok(false) => {}
                Err(_) => self.deliver(Push::Close),
            },
            Push::Invalidate(keys) => match self.readable_part(keys, work) {
                Ok(None) => self.deliver(push),
                Ok(Some(part)) if part.is_empty() => {}
                Ok(Some(part)) => self.deliver(Push::Invalidate(&part)),
                Err(_) => self.deliver(Push::Invalidate(&[])),
            },
            _ => self.deliver(push),
        }
    }

    /// It has logged in as a user with other rules, which would hide some of what it is owed.
    pub(super) fn change_user(&mut self) {
        self.deliver(Push::Invalidate(&[]));
        if self.listening.has_subscriptions() {
            self.deliver(Push::Close);
        }
    }

    fn deliver(&mut self, push: Push) {
        let is_far_behind = self.outbox.unread_bytes() > UNREAD_PUSH_BYTES;
        let is_closing = self.stage == Stage::Finishing;
        match (push, self.listening.tracking.as_ref().map(|it| it.redirect)) {
            _ if self.stage == Stage::Aborted => {}
            (Push::Cue, _) | (Push::Invalidate(_), None) => {}
            // The end of a connection empties its near cache, but a stalled group can put that end off for seconds.
            (Push::Invalidate(_), Some(None)) if is_closing && self.outbox.is_settled() => {}
            (Push::Message(..) | Push::Close | Push::RedirectBroken(_), _) if is_closing => {}
            _ if is_far_behind => self.stage = Stage::Aborted,
            (Push::RedirectBroken(to), _) if self.handshake.protocol == Protocol::Resp3 => {
                self.push_values([Value::bulk("tracking-redir-broken"), Value::Integer(to as i64)])
            }
            (Push::Close | Push::RedirectBroken(_), _) => self.stage = Stage::Finishing,
            (Push::Message(words, last), _) => self.push_message(words, last),
            (Push::Invalidate(keys), Some(None)) => self.invalidate(keys),
            (Push::Invalidate(keys), Some(Some(to))) => self.outbox.push_redirect(to, keys.into()),
        }
    }

    /// Another connection's invalidation.
    pub fn receive_redirected(&mut self, keys: &[Bytes]) {
        if self.follow_user() { self.invalidate(keys) } else { self.deliver(Push::Close) }
    }

    /// Empties the near cache of whoever hears this connection's invalidations in its place.
    pub(super) fn flush_redirected(&mut self) {
        if let Some(to) = self.listening.tracking.as_ref().and_then(|it| it.redirect) {
            self.outbox.push_redirect(to, [].into());
        }
    }

    fn invalidate(&mut self, keys: &[Bytes]) {
        let keys = if keys.is_empty() {
            Value::Null
        } else {
            Value::array(keys.iter().cloned().map(Value::Bulk))
        };
        if self.outbox.writable_bytes > UNREAD_PUSH_BYTES {
            self.stage = Stage::Aborted;
        } else if self.handshake.protocol == Protocol::Resp3 {
            self.push_values([Value::bulk("invalidate"), keys]);
            self.outbox.note_invalidation();
        } else if self.only_listens() {
            self.push_values([Value::bulk("message"), Value::bulk(INVALIDATIONS), keys]);
        }
    }

    /// An invalidation waits behind earlier replies, and one stalled group can hold those up for seconds.
    pub fn warn_of_late_invalidation(&mut self, now: Time) -> bool {
        let is_late = self.outbox.take_late_invalidation(now);
        match self.listening.tracking.as_ref().and_then(|it| it.redirect) {
            _ if !is_late => {}
            Some(to) => self.outbox.redirects.push((to, Vec::new())),
            None if self.handshake.protocol == Protocol::Resp3 => {
                self.outbox.release(b">2\r\n$10\r\ninvalidate\r\n_\r\n")
            }
            None => {}
        }
        is_late
    }

    fn push_values(&mut self, values: impl IntoIterator<Item = Value>) {
        let mut encoded = BytesMut::new();
        Value::array(values).encode(self.handshake.protocol, &mut encoded);
        // In RESP3 a push is an array with another first byte.
        if self.handshake.protocol == Protocol::Resp3 {
            encoded[0] = b'>';
        }
        self.outbox.push(&encoded);
    }

    fn push_message(&mut self, words: &Words, last: &Bytes) {
        let is_shared = last.len() > MODEST_BYTES;
        let is_push = self.handshake.protocol == Protocol::Resp3;
        self.push_length(if is_push { b'>' } else { b'*' }, words.len() + 1);
        for word in words {
            self.push_length(b'$', word.len());
            self.outbox.push(word);
            self.outbox.push(b"\r\n");
        }
        self.push_length(b'$', last.len());
        if is_shared {
            self.outbox.push_shared(last.clone())
        } else {
            self.outbox.push(last)
        }
        self.outbox.push(b"\r\n");
    }

    /// With `write!`, formatting and allocation were most of a message's cost.
    fn push_length(&mut self, kind: u8, mut length: usize) {
        let (mut line, mut start) = (*b"00000000000000000000000\r\n", 23);
        while start == 23 || length > 0 {
            start -= 1;
            (line[start], length) = (b'0' + (length % 10) as u8, length / 10);
        }
        line[start - 1] = kind;
        self.outbox.push(&line[start - 1..]);
    }
}
