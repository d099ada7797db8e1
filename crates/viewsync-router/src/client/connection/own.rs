//! The commands that this server answers itself.

use std::sync::LazyLock;
use std::time::Duration;

use viewsync_engine::{COMMANDS, Command};
use viewsync_replica::Stage;
use viewsync_resp::{CommandSpec, Handshake, Protocol, Value};

use super::info::{Totals, info};
use super::{Connection, Context, Outcome, Words, fail, number};
use crate::feed::{EventFilter, Kind};
use crate::limits::MODEST_BYTES;
use crate::net::{GroupId, Net};
use crate::slow_log;
use crate::work::{MOST_STEPS, Work};

/// Each has its name, its arity as Redis counts it, its syntax and its summary.
const OWN: &[(&str, i64, &str, &str)] = &[
    ("subscribe", -2, "channel [channel ...]", "Listens to channels"),
    ("psubscribe", -2, "pattern [pattern ...]", "Listens to the channels that match"),
    ("ssubscribe", -2, "channel [channel ...]", "Listens to sharded channels"),
    ("unsubscribe", -1, "[channel ...]", "Stops listening to channels"),
    ("punsubscribe", -1, "[pattern ...]", "Stops listening to patterns"),
    ("sunsubscribe", -1, "[channel ...]", "Stops listening to sharded channels"),
    (
        "pubsub",
        -2,
        "CHANNELS|NUMSUB|NUMPAT|SHARDCHANNELS|SHARDNUMSUB ...",
        "Describes this server's subscribers",
    ),
    ("sentinel", -2, "GET-MASTER-ADDR-BY-NAME group|MASTERS|...", "Says who owns a group"),
    ("info", -1, "", "Describes this server and its groups"),
    ("slowlog", -2, "GET [count]|LEN|RESET", "Gives the requests that waited long at this server"),
    ("hottags", -1, "[count]", "Gives the tags that this server's clients use most"),
    ("latency", -2, "LATEST|HISTOGRAM", "Gives nothing, like a Redis that does not track it"),
    ("config", -2, "GET name [name ...]", "Gives the settings that libraries ask for"),
    ("acl", -2, "WHOAMI", "Names the connection's user"),
    ("role", 1, "", "Says master, since every server takes every command"),
    ("cluster", -2, "SLOTS|SHARDS|NODES|INFO|MYID|KEYSLOT key", "Says who owns each slot"),
    ("readonly", 1, "", "Has this server take every read, on the cluster port"),
    ("readwrite", 1, "", "Undoes READONLY"),
    ("asking", 1, "", "Does nothing"),
    ("reset", 1, "", "Ends any transaction, subscription and tracking"),
    ("wait", 3, "replicas timeout", "Counts the other members that have the last write"),
    ("waitaof", 4, "local replicas timeout", "Says that there is no append-only file"),
    ("keystamp", 2, "key", "Names the present in a key's history, for viewsync-cache import"),
    ("watchfrom", 3, "key stamp", "Watches a key as from that moment"),
    ("refill", -1, "group epoch", "Says which halt the writes that follow are for"),
    ("resume", -2, "group [operator-token] [EPOCH epoch]", "Lets a halted group serve again"),
    ("halt", -2, "group [operator-token] [EPOCH epoch]", "Halts an empty group, for a refill"),
];

/// What `CONFIG GET` says. Libraries and `redis-benchmark` ask for these.
const SETTINGS: [(&str, &str); 4] =
    [("save", ""), ("appendonly", "no"), ("databases", "1"), ("timeout", "0")];

const SLOW_SETTING: &str = "slowlog-log-slower-than";
const EVENTS_SETTING: &str = "notify-keyspace-events";

pub fn specs() -> &'static [CommandSpec] {
    static SPECS: LazyLock<Vec<CommandSpec>> = LazyLock::new(|| {
        let of_engine =
            COMMANDS.iter().filter(|it| !Handshake::takes(it.name.as_bytes())).map(|it| {
                let [first, last, step] = it.fixed_keys;
                CommandSpec::new(it.name, it.arity, it.syntax, it.summary)
                    .flags(it.flags())
                    .keys(first, last, step)
            });
        let own = OWN
            .iter()
            .map(|&(name, arity, syntax, summary)| CommandSpec::new(name, arity, syntax, summary));
        of_engine.chain(own).collect()
    });
    &SPECS
}

fn place_in_own(name: &[u8]) -> Option<usize> {
    OWN.iter().position(|it| name.eq_ignore_ascii_case(it.0.as_bytes()))
}

/// Whether this command is the connection's own affair, and so touches no key.
pub(super) fn is_own(name: &[u8]) -> bool {
    place_in_own(name).is_some() || Handshake::takes(name)
}

impl Connection {
    /// `None` if it is not one of these.
    pub(super) fn start_own(&mut self, cx: &mut Context, words: &Words) -> Option<Outcome> {
        is_own(words[0]).then_some(())?;
        let own = place_in_own(words[0]).map(|place| &OWN[place]);
        let (name, count) = (words[0].to_ascii_lowercase(), words.len() as i64);
        Some(match own {
            _ if self.transaction.is_open() && !matches!(&name[..], b"quit" | b"reset") => {
                fail("ERR Command not allowed inside a transaction")
            }
            Some(&(name, arity, ..)) if count == arity || arity < 0 && count >= -arity => {
                self.run_own(cx, name, words)
            }
            Some((name, ..)) => fail(format!("ERR wrong number of arguments for '{name}' command")),
            None => self.run_greeting(cx, &name, words),
        })
    }

    fn run_own(&mut self, cx: &mut Context, name: &'static str, words: &Words) -> Outcome {
        let args = &words[1..];
        self.last_command = name;
        self.check_own_permitted(name, args)?;
        if self.handshake.is_cluster && matches!(name, "subscribe" | "psubscribe") {
            cx.feeds.mastered.add(cx.net, self.id(), self.may_read_at_replicas());
        }
        let reply = match name {
            "subscribe" => return self.subscribe(cx, name, Kind::Channel, args),
            "psubscribe" => return self.subscribe(cx, name, Kind::Pattern, args),
            "ssubscribe" => return self.subscribe(cx, name, Kind::Shard, args),
            "unsubscribe" => return self.unsubscribe(cx, name, Kind::Channel, args),
            "punsubscribe" => return self.unsubscribe(cx, name, Kind::Pattern, args),
            "sunsubscribe" => return self.unsubscribe(cx, name, Kind::Shard, args),
            "resume" => return self.order(cx, "RESUME", words),
            "halt" => return self.order(cx, "HALT", words),
            "keystamp" => return self.stamp(cx, args[0]),
            "watchfrom" => self.watch_from(cx, args[0], args[1])?,
            "refill" => self.refill(cx, args)?,
            "pubsub" => self.describe_topics(cx, args[0], &args[1..])?,
            "sentinel" => self.sentinel(cx, args[0], &args[1..])?,
            "info" => Value::bulk(info(cx, &self.handshake, args)),
            "slowlog" => self.slowlog(cx, args[0], &args[1..])?,
            "hottags" => self.hot_tags(cx, args)?,
            // redis_exporter asks for both, and would add two errors to each count that it reads.
            "latency" => match &args[0].to_ascii_lowercase()[..] {
                b"latest" => Value::array([]),
                b"histogram" => Value::map([]),
                _ => return fail("ERR LATENCY takes only LATEST and HISTOGRAM: see SLOWLOG"),
            },
            "config" => config(cx, &self.handshake, args[0], &args[1..])?,
            "acl" => self.acl(args)?,
            "role" => Value::array([Value::bulk("master"), Value::Integer(0), Value::array([])]),
            "cluster" => self.cluster(cx, args[0], &args[1..])?,
            "readonly" | "readwrite" => {
                self.redirects.iter_mut().for_each(|it| it.reads_anywhere = name == "readonly");
                Value::OK
            }
            "wait" => self
                .once_settled()
                .map(|()| Value::Integer(self.copies_elsewhere(cx.net).unwrap_or(0)))?,
            "waitaof" => Value::array([0, 0].map(Value::Integer)),
            "reset" => {
                self.once_settled()?;
                cx.feeds.forget(self.id());
                (self.transaction, self.listening, self.deadline_ms) = Default::default();
                self.redirects.iter_mut().for_each(|it| it.reads_anywhere = false);
                self.handshake.protocol = Protocol::Resp2;
                Value::simple("RESET")
            }
            _ => Value::OK,
        };
        self.say(cx, reply);
        Ok(())
    }

    fn run_greeting(&mut self, cx: &mut Context, name: &[u8], words: &Words) -> Outcome {
        let verb = words.get(1).filter(|_| name == b"client").map(|it| it.to_ascii_lowercase());
        let reply = match (verb.as_deref(), words.get(2..).unwrap_or_default()) {
            (Some(b"deadline"), [milliseconds]) => {
                self.deadline_ms = Some(number(milliseconds)?);
                Some(Value::OK)
            }
            (Some(b"list"), args) => {
                self.last_command = "client|list";
                Some(self.list_clients(cx, args)?)
            }
            (Some(b"info"), []) => {
                let mut line = String::new();
                self.last_command = "client|info";
                self.describe(cx, &mut line);
                Some(Value::bulk(line))
            }
            (Some(b"info"), _) => {
                return fail("ERR wrong number of arguments for 'client|info' command");
            }
            (Some(b"no-evict" | b"no-touch"), [_]) => Some(Value::OK),
            (Some(verb), args) => self.control_tracking(cx, verb, args).transpose()?,
            // The owner is told who the client is, and what it speaks, only when a request is sent.
            (None, _) if matches!(name, b"auth" | b"hello") => {
                self.once_settled().map(|()| None)?
            }
            (None, asked @ [_, ..])
                if name == b"command" && words[1].eq_ignore_ascii_case(b"getkeys") =>
            {
                Some(keys_of(asked)?)
            }
            (None, _) => None,
        };
        let Some(reply) = reply else { return self.greet(cx, words) };
        self.say(cx, reply);
        Ok(())
    }

    /// A write is answered only once they have it, so there is nothing to wait for.
    fn copies_elsewhere(&self, net: &Net) -> Option<i64> {
        let written = self.written_groups.keys().filter(|id| net.groups[**id].may_hold_keys());
        let fewest = written.map(|id| copies_in(net, *id)).min();
        fewest.unwrap_or_else(|| copies_in(net, self.last_group?))
    }
}

/// Cluster clients ask this of commands whose keys have no fixed place.
fn keys_of(words: &Words) -> Outcome<Value> {
    let command = Command::resolve(words).or_else(|error| fail(error.text()))?;
    let keys = Vec::from_iter(command.keys(words).map(|key| Value::bulk(key.to_vec())));
    if keys.is_empty() {
        fail("ERR The command has no key arguments")
    } else {
        Ok(Value::array(keys))
    }
}

/// How many members other than the owner have each write that this group has answered.
fn copies_in(net: &Net, id: GroupId) -> Option<i64> {
    let group = &net.groups[id];
    let members = group.placement()?.view().members.len() as i64;
    Some(if group.agreed.as_ref()?.1.answer_at == Stage::Stable {
        members - 1
    } else {
        members / 2
    })
}

fn config(cx: &mut Context, handshake: &Handshake, verb: &[u8], args: &Words) -> Outcome<Value> {
    match (&verb.to_ascii_lowercase()[..], args) {
        (b"get", [_, ..]) => {
            if args.iter().map(|it| it.len() + 1).sum::<usize>() > MODEST_BYTES {
                return fail("ERR the patterns of CONFIG GET are larger than 16 KiB");
            }
            let mut work = Work::up_to(MOST_STEPS);
            let mut is_asked = |name: &str| {
                args.iter()
                    .any(|it| work.matches(&it.to_ascii_lowercase(), name.as_bytes()) == Some(true))
            };
            let (totals, threshold) = (Totals::of(cx.net), cx.stats.slow_log.threshold);
            let all = SETTINGS.into_iter().map(|(name, value)| (name, value.into())).chain([
                ("maxmemory-policy", totals.memory_policy().into()),
                ("maxmemory", totals.max_memory_bytes.to_string()),
                ("maxclients", handshake.head_count().0.to_string()),
                ("slowlog-max-len", slow_log::ENTRIES.to_string()),
                (SLOW_SETTING, threshold.map_or(-1, |it| it.as_micros() as i64).to_string()),
            ]);
            let all = all.map(|(name, value): (_, String)| (name, Value::bulk(value)));
            let all =
                all.chain([(EVENTS_SETTING, Value::bulk(cx.feeds.topics.event_filter.letters()))]);
            Ok(Value::map(all.filter(|(name, _)| is_asked(name))))
        }
        (b"set", [name, letters]) if name.eq_ignore_ascii_case(EVENTS_SETTING.as_bytes()) => {
            let Some(filter) = EventFilter::parse(letters) else {
                return fail("ERR Invalid event class character. Use 'Ag$lshzxeKEtmdn'.");
            };
            cx.feeds.filter_events(filter);
            Ok(Value::OK)
        }
        (b"set", [name, micros]) if name.eq_ignore_ascii_case(SLOW_SETTING.as_bytes()) => {
            let micros = u64::try_from(number::<i64>(micros)?).ok();
            cx.stats.slow_log.threshold = micros.map(Duration::from_micros);
            Ok(Value::OK)
        }
        _ => fail("ERR settings are changed in the fleet file"),
    }
}
