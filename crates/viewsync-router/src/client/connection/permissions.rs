//! Holds a named user to its [`Rules`]. Other connections have none, and may do anything.

use bytes::{Bytes, BytesMut};
use viewsync_engine::{Category, Command, NO_CHANNEL, Pay, Route, Rules, key_of_event};
use viewsync_proto::Format;
use viewsync_replica::request;
use viewsync_resp::{Handshake, Value};

use super::dispatch::Span;
use super::{Connection, Context, Outcome, Stage, Words, fail};
use crate::feed::{Kind, Origin};
use crate::net::{GroupId, Net};
use crate::timing::TICK;
use crate::work::{MOST_STEPS, Work};

/// A command's check needs no turn if it takes only so many steps, beyond the [plain](plain_steps) ones of each word.
const FREE_STEPS: usize = 1024;
/// The most for one command. It takes about as long as a request may run.
const MOST_CHECKING_STEPS: usize = 3 * MOST_STEPS;

type Checked<T> = Result<T, viewsync_engine::Error>;

/// The most that one name takes, if the patterns are plain prefixes. No other client's check can take that away.
fn plain_steps(rules: Rules) -> usize {
    rules.0.len() + 64
}

fn passes_on<T>(checked: Checked<T>) -> Outcome<T> {
    checked.or_else(|error| fail(error.text()))
}

/// An owner of release 0.3.0 cannot be given rules.
pub(super) fn takes_rules(net: &Net, id: GroupId) -> bool {
    net.groups[id].agreed.as_ref().is_some_and(|it| it.0.format >= Format::V8)
}

impl Connection {
    pub(super) fn rules(&self) -> Option<Rules<'_>> {
        self.handshake.user().map(|it| Rules(&it.rules))
    }

    /// Takes up what a reload has done to its user. Returns whether the connection can go on: it cannot if the
    /// user is gone, or if it has subscriptions, a near cache or a transaction that the old rules allowed.
    pub(super) fn follow_user(&mut self) -> bool {
        let goes_on = !self.handshake.refresh_user()
            || self.rules().is_some_and(|it| !it.0.is_empty())
                && !self.listening.is_active()
                && !self.transaction.is_open();
        if !goes_on {
            self.flush_redirected();
        }
        goes_on
    }

    /// The same, before a command, which gets an error if not.
    pub(super) fn follow_user_or_end(&mut self) -> Outcome {
        if self.follow_user() {
            return Ok(());
        }
        self.stage = Stage::Finishing;
        fail("NOPERM this connection's user has been changed or removed: connect again")
    }

    /// For every command of the engine's, before it is sent or queued.
    pub(super) fn check_permitted(
        &mut self,
        cx: &mut Context,
        command: &Command,
        words: &Words,
    ) -> Outcome {
        self.sends_rules &= self.transaction.is_open();
        self.check_in_turn(cx, words, |_, rules, work| {
            rules.check(command, words, &mut work.paying())
        })?;
        if self.rules().is_some_and(|it| it.are_needed_for(command, words)) {
            self.check_owners_take_rules(cx, command, words)?;
            self.sends_rules = true;
        }
        Ok(())
    }

    /// Each user's costly checks have a part of the server's time. A connection waits after one, and not before, so
    /// its next comes after those of the user's other connections.
    fn check_in_turn(
        &mut self,
        cx: &mut Context,
        words: &Words,
        check: impl Fn(&Connection, Rules, &mut Work) -> Checked<()>,
    ) -> Outcome {
        let Some(rules) = self.rules() else { return Ok(()) };
        let free = (FREE_STEPS + plain_steps(rules) * words.len()).min(MOST_STEPS);
        let now = cx.net.clock.running;
        // Many connections can be ready at once, and the server must speak between them.
        let so_far = if cx.net.checked.0 == now { cx.net.checked.1 } else { 0 };
        // The oldest come first, so some room is kept for those that have been passed over.
        let is_overdue =
            self.held_since.is_some_and(|it| now - it.max(self.may_check_at) >= 2 * TICK);
        let has_turn = now >= self.may_check_at && so_far < MOST_STEPS << u8::from(is_overdue);
        let mut work = Work::up_to(if has_turn { MOST_CHECKING_STEPS } else { free });
        let checked = check(self, rules, &mut work);
        if work.steps > free {
            if !has_turn {
                return self.await_turn(cx);
            }
            let ration = cx.net.checking.entry(self.handshake.user_name().into()).or_default();
            ration.pay(&cx.net.clock, work.steps);
            (self.may_check_at, cx.net.checked) = (ration.opens_at(), (now, so_far + work.steps));
        }
        passes_on(checked)
    }

    fn check_owners_take_rules(
        &mut self,
        cx: &mut Context,
        command: &Command,
        words: &Words,
    ) -> Outcome {
        let mut groups = match self.span_of(cx, command.keys(words))? {
            Span::Any if command.route == Route::EveryGroup || self.transaction.is_open() => {
                cx.net.groups.holders().to_vec()
            }
            Span::One(id) if takes_rules(cx.net, id) => return Ok(()),
            span => vec![span.group(cx)?],
        };
        groups.retain(|id| !takes_rules(cx.net, *id));
        self.confirm_owners(cx, &groups)?;
        match groups.first().map(|id| &cx.net.groups[*id]) {
            None => Ok(()),
            Some(group) if group.placement().is_none() => fail(group.unavailable()),
            Some(group) => fail(format!(
                "NOPERM a named user cannot run '{}' until group {} is in format 8",
                command.name, group.name
            )),
        }
    }

    /// Begins the request that is being sent, if the owner has to check it.
    pub(super) fn encode_rules(handshake: &Handshake, out: &mut BytesMut) {
        handshake.user().into_iter().for_each(|user| request::as_user(out, &user.rules));
    }

    /// The owner logs it too, but knows only the users of scripts.
    pub(super) fn log_any_flush(&self, command: &Command, words: &Words) {
        if command.flushes(words) {
            let (user, client) = (self.handshake.user_name(), self.id());
            tracing::warn!(user, client, command = command.name, "a client asks for a flush");
        }
    }

    /// For the commands that this server answers itself.
    pub(super) fn check_own_permitted(&self, name: &str, args: &Words) -> Outcome {
        let Some(rules) = self.rules() else { return Ok(()) };
        passes_on(match name {
            "config" if args[0].eq_ignore_ascii_case(b"set") => {
                rules.require(Category::Config, "config|set")
            }
            "slowlog" if args[0].eq_ignore_ascii_case(b"reset") => {
                rules.require(Category::Config, "slowlog|reset")
            }
            "hottags" => rules.require_all_keys(name),
            "pubsub" => rules.require(Category::PubSub, name),
            _ => Ok(()),
        })
    }

    /// Anybody may hear what Sentinel and tracking say. Keyspace events are filtered by their keys as they come.
    pub(super) fn check_may_subscribe(
        &mut self,
        cx: &mut Context,
        kind: Kind,
        topics: &Words,
    ) -> Outcome {
        let name = match kind {
            Kind::Channel => "subscribe",
            Kind::Pattern => "psubscribe",
            Kind::Shard => "ssubscribe",
        };
        self.check_in_turn(cx, topics, |me, rules, work| {
            let pay = &mut work.paying();
            topics.iter().try_for_each(|topic| {
                let origin = Origin::of(kind, topic);
                if origin == Origin::ThisServer {
                    return Ok(());
                }
                rules.require(Category::PubSub, name)?;
                let is_allowed = match (origin, kind) {
                    (Origin::Keyspace, Kind::Channel) => me.may_know_of_channel(topic, pay)?,
                    (Origin::Keyspace, _) => rules.allows(Category::Read),
                    (_, Kind::Pattern) => rules.has_channel_pattern(topic),
                    _ => rules.has_channel(topic, pay)?,
                };
                if is_allowed { Ok(()) } else { Err(NO_CHANNEL) }
            })
        })
    }

    fn may_read(&self, key: &[u8], pay: &mut impl Pay) -> Checked<bool> {
        let Some(rules) = self.rules() else { return Ok(true) };
        Ok(rules.allows(Category::Read) && rules.has_key(key, pay)?)
    }

    /// The name of a keyspace event's channel may hold a key.
    pub(super) fn may_know_of_channel(&self, channel: &[u8], pay: &mut impl Pay) -> Checked<bool> {
        self.rules().map_or(Ok(true), |rules| match key_of_event(channel, b"") {
            Some(b"") => Ok(rules.allows(Category::Read)),
            Some(key) => self.may_read(key, pay),
            None => rules.has_channel(channel, pay),
        })
    }

    /// `words` end with the channel. A pattern can match more than the user may hear.
    pub(super) fn may_hear(&self, words: &Words, message: &[u8], work: &mut Work) -> Checked<bool> {
        let (Some(rules), [verb, .., channel]) = (self.rules(), words) else { return Ok(true) };
        match key_of_event(channel, message).filter(|_| *verb != b"smessage") {
            Some(key) => self.may_read(key, &mut work.paying_at_least(plain_steps(rules))),
            None if Origin::of(Kind::Channel, channel) == Origin::ThisServer => Ok(true),
            None => rules.has_channel(channel, &mut work.paying_at_least(plain_steps(rules))),
        }
    }

    /// The keys of an invalidation that it may hear of, unless it has no rules.
    pub(super) fn readable_part(
        &self,
        keys: &[Bytes],
        work: &mut Work,
    ) -> Checked<Option<Vec<Bytes>>> {
        let Some(rules) = self.rules().filter(|_| !keys.is_empty()) else { return Ok(None) };
        let mut part = Vec::new();
        for key in keys {
            part.extend(
                self.may_read(key, &mut work.paying_at_least(plain_steps(rules)))?
                    .then(|| key.clone()),
            );
        }
        Ok(Some(part))
    }

    /// A named user can list only its own connections, and send its invalidations only to them.
    pub(super) fn may_know_of(&self, other: &Connection) -> bool {
        self.rules().is_none() || self.handshake.user_name() == other.handshake.user_name()
    }

    pub(super) fn acl(&self, args: &Words) -> Outcome<Value> {
        match args {
            [verb] if verb.eq_ignore_ascii_case(b"whoami") => {
                Ok(Value::bulk(self.handshake.user_name().to_owned()))
            }
            _ => fail("ERR ACL takes only WHOAMI: users are changed in the fleet file"),
        }
    }
}
