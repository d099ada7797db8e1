//! What an operator can see of this server's clients: `SLOWLOG`, `CLIENT LIST` and `HOTTAGS`.
//!
//! Only commands on keys are logged or sampled. Those that carry a token are the connection's own, and never are.

use std::fmt::Write;

use bytes::Bytes;
use viewsync_engine::Category;
use viewsync_proto::Time;
use viewsync_replica::request;
use viewsync_resp::Value;

use super::backlog::{Backlog, Kind};
use super::{Connection, Context, Outcome, Words, fail, number};
use crate::Stats;
use crate::slow_log::{Entry, shortened};

/// `SLOWLOG GET` and `HOTTAGS` give so many, unless they are told.
const USUAL_COUNT: usize = 10;
/// To write one line of `CLIENT LIST`, and to pass over a connection.
const STEPS_PER_LINE: usize = 240;
const STEPS_PER_CONNECTION: usize = 20;
/// The server is silent for about 40 ms while it lists so many.
const MOST_LINES: usize = 20_000;

impl Connection {
    /// Call it before the first request of this backlog ends.
    #[inline]
    pub(super) fn note_if_slow(&self, stats: &mut Stats, now: Time, backlog: &Backlog) {
        if let Some(first) = backlog.requests.front()
            && let Kind::Command(_) | Kind::Watch = first.kind
            && let Some(id) = stats.slow_log.admit(first.started, now)
        {
            stats.slow_log.add(Entry {
                id,
                unix_seconds: stats.time_of_day.as_secs(),
                took: now - first.started,
                words: shortened(&request::words(&backlog.encoded)),
                address: self.address(),
                client_name: Bytes::copy_from_slice(self.handshake.name()),
                rules: self.rules().map(|it| it.0.into()),
            });
        }
    }

    fn address(&self) -> String {
        self.handshake.address.map_or("unix:0".into(), |it| it.to_string())
    }

    pub(super) fn slowlog(&self, cx: &mut Context, verb: &[u8], args: &Words) -> Outcome<Value> {
        // As in Redis, it has this connection's earlier commands.
        self.once_settled()?;
        let (entries, lower) = (&mut cx.stats.slow_log.entries, verb.to_ascii_lowercase());
        let verb = String::from_utf8_lossy(&verb[..verb.len().min(128)]);
        let count = match (&lower[..], args) {
            (b"get", []) => USUAL_COUNT,
            (b"get", [count]) => match number::<i64>(count) {
                Ok(count @ -1..) => usize::try_from(count).unwrap_or(usize::MAX),
                _ => return fail("ERR count should be greater than or equal to -1"),
            },
            (b"len", []) => return Ok(Value::Integer(entries.len() as i64)),
            (b"reset", []) => {
                entries.clear();
                return Ok(Value::OK);
            }
            (b"len" | b"reset", _) => {
                return fail(format!(
                    "ERR wrong number of arguments for 'slowlog|{}' command",
                    lower.escape_ascii()
                ));
            }
            (b"get", _) => {
                return fail(format!(
                    "ERR unknown subcommand or wrong number of arguments for '{verb}'. Try SLOWLOG HELP."
                ));
            }
            (b"help", []) => {
                return Ok(Value::array(["GET [count]", "LEN", "RESET"].map(Value::simple)));
            }
            _ => return fail(format!("ERR unknown subcommand '{verb}'. Try SLOWLOG HELP.")),
        };
        Ok(Value::array(entries.iter().take(count).map(|it| self.describe_slow(it))))
    }

    /// A named user is told no more than the command's name, unless it can read, and sent that under its present rules.
    fn describe_slow(&self, entry: &Entry) -> Value {
        let is_shown = self
            .rules()
            .is_none_or(|it| it.allows(Category::Read) && Some(it.0) == entry.rules.as_deref());
        let (words, address, name) = match is_shown {
            true => (&entry.words[..], entry.address.clone(), entry.client_name.clone()),
            false => (&entry.words[..entry.words.len().min(1)], String::new(), Bytes::new()),
        };
        let words = words.iter().cloned().chain((!is_shown).then(|| "(redacted)".into()));
        Value::array([
            Value::Integer(entry.id),
            Value::Integer(entry.unix_seconds as i64),
            Value::Integer(entry.took.as_micros() as i64),
            Value::array(words.map(Value::Bulk)),
            Value::bulk(address),
            Value::Bulk(name),
        ])
    }

    pub(super) fn hot_tags(&self, cx: &mut Context, args: &Words) -> Outcome<Value> {
        let count = match args {
            [] => USUAL_COUNT,
            [count] => number(count)?,
            _ => return fail("ERR wrong number of arguments for 'hottags' command"),
        };
        let report = cx.stats.hot_tags.report(cx.net.clock.now);
        let pair = |(name, count)| Value::array([Value::bulk(name), Value::Integer(count as i64)]);
        Ok(Value::map([
            ("milliseconds", Value::Integer(report.span.as_millis() as i64)),
            ("commands", Value::Integer(report.commands as i64)),
            ("tags", Value::array(report.tags.into_iter().take(count).map(pair))),
        ]))
    }

    /// A named user is shown only that user's connections.
    pub(super) fn list_clients(&self, cx: &mut Context, args: &Words) -> Outcome<Value> {
        let is = |word: &[u8], name: &str| word.eq_ignore_ascii_case(name.as_bytes());
        let (mut ids, mut subscribers) = (None, None);
        match args {
            [] => {}
            [option, kind] if is(option, "type") => match &kind.to_ascii_lowercase()[..] {
                kind @ (b"normal" | b"pubsub") => subscribers = Some(kind == b"pubsub"),
                b"master" | b"replica" | b"slave" => ids = Some(Vec::new()),
                _ => {
                    return fail(format!(
                        "ERR Unknown client type '{}'",
                        kind[..kind.len().min(128)].escape_ascii()
                    ));
                }
            },
            [option, listed @ ..] if is(option, "id") && !listed.is_empty() => {
                let id = |word: &&[u8]| {
                    number::<i64>(word)
                        .map(|it| it as u64)
                        .or_else(|_| fail("ERR Invalid client ID"))
                };
                ids = Some(listed.iter().map(id).collect::<Outcome<Vec<_>>>()?);
            }
            _ => return fail("ERR syntax error"),
        }
        if !cx.feeds.listing.is_open(&mut cx.net.clock) {
            return self.await_turn(cx);
        }
        let mut all = match ids {
            Some(ids) => Vec::from_iter(ids.iter().filter_map(|id| {
                cx.others.get(id).map(|it| &**it).or((*id == self.id()).then_some(self))
            })),
            None => Vec::from_iter(cx.others.values().map(|it| &**it).chain([self])),
        };
        let passed = all.len();
        all.retain(|it| {
            it.handshake.is_admitted()
                && self.may_know_of(it)
                && subscribers.is_none_or(|wanted| wanted == it.listening.has_subscriptions())
        });
        cx.feeds.listing.pay(&cx.net.clock, passed * STEPS_PER_CONNECTION);
        if all.len() > MOST_LINES {
            return fail(format!(
                "ERR CLIENT LIST gives at most {MOST_LINES} clients: name some with ID"
            ));
        }
        cx.feeds.listing.pay(&cx.net.clock, all.len() * STEPS_PER_LINE);
        all.sort_by_cached_key(|it| it.id());
        all.dedup_by_key(|it| it.id());
        let mut text = String::with_capacity(all.len() * 160);
        all.iter().for_each(|it| it.describe(cx, &mut text));
        Ok(Value::bulk(text))
    }

    /// One line, with those of Redis's fields that mean something here.
    pub(super) fn describe(&self, cx: &Context, out: &mut String) {
        let (now, usage) = (cx.net.clock.now, self.usage());
        let flags = [
            (self.listening.has_subscriptions(), 'P'),
            (self.transaction.is_open(), 'x'),
            (self.waiting.is_some(), 'b'),
            (self.listening.is_tracking(), 't'),
        ];
        let flags = String::from_iter(flags.iter().filter(|it| it.0).map(|it| it.1));
        let [channels, patterns, shards] = cx.feeds.topics.counts_of(self.id());
        let _ = writeln!(
            out,
            "id={} addr={} name={} age={} idle={} flags={} db=0 sub={channels} psub={patterns} ssub={shards} multi={} \
             qbuf={} omem={} tot-mem={} cmd={} user={} resp={} tot-cmds={}",
            self.id(),
            self.address(),
            str::from_utf8(self.handshake.name()).unwrap_or_default(),
            (now - self.opened_at).as_secs(),
            (now - self.active_at).as_secs(),
            if flags.is_empty() { "N" } else { &flags },
            self.transaction.queued_count().map_or(-1, |it| it as i64),
            usage.requests,
            usage.writable + usage.held,
            usage.requests + usage.writable + usage.held,
            self.last_command,
            self.handshake.user_name(),
            self.handshake.protocol as u8,
            self.commands,
        );
    }
}
