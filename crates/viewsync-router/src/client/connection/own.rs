//! The commands that this server answers itself.

use std::fmt::Write;
use std::sync::LazyLock;

use viewsync_engine::{COMMANDS, Command};
use viewsync_replica::{Route, Stage};
use viewsync_resp::{CommandSpec, Handshake, Protocol, REDIS_VERSION, Value};

use super::{Connection, Context, Outcome, Words, fail, number};
use crate::feed::{EventFilter, Feeds, Kind};
use crate::limits::MODEST_BYTES;
use crate::net::{GroupId, Net};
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
    ("refill", -1, "group epoch", "Says which halt the writes that follow are for"),
    ("resume", -2, "group [operator-token] [EPOCH epoch]", "Lets a halted group serve again"),
    ("halt", -2, "group [operator-token] [EPOCH epoch]", "Halts an empty group, for a refill"),
];

/// What `CONFIG GET` says. Libraries and `redis-benchmark` ask for these.
const SETTINGS: [(&str, &str); 4] =
    [("save", ""), ("appendonly", "no"), ("databases", "1"), ("timeout", "0")];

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
        self.check_own_permitted(name, args)?;
        let reply = match name {
            "subscribe" => return self.subscribe(cx, name, Kind::Channel, args),
            "psubscribe" => return self.subscribe(cx, name, Kind::Pattern, args),
            "ssubscribe" => return self.subscribe(cx, name, Kind::Shard, args),
            "unsubscribe" => return self.unsubscribe(cx, name, Kind::Channel, args),
            "punsubscribe" => return self.unsubscribe(cx, name, Kind::Pattern, args),
            "sunsubscribe" => return self.unsubscribe(cx, name, Kind::Shard, args),
            "resume" => return self.order(cx, "RESUME", words),
            "halt" => return self.order(cx, "HALT", words),
            "refill" => self.refill(cx, args)?,
            "pubsub" => self.describe_topics(cx, args[0], &args[1..])?,
            "sentinel" => self.sentinel(cx, args[0], &args[1..])?,
            "info" => Value::bulk(info(cx, &self.handshake)),
            "config" => config(cx.feeds, memory_policy(cx.net), args[0], &args[1..])?,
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

/// Redis's name for it. This server may have groups of both kinds, and then says that keys may be evicted.
fn memory_policy(net: &Net) -> &'static str {
    let mut memberships = net.groups.all().filter_map(|it| it.membership.as_ref());
    if memberships.any(|it| it.summary.evicts) { "volatile-ttl" } else { "noeviction" }
}

fn config(feeds: &mut Feeds, policy: &'static str, verb: &[u8], args: &Words) -> Outcome<Value> {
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
            let fixed = SETTINGS
                .into_iter()
                .chain([("maxmemory-policy", policy)])
                .map(|(name, value)| (name, Value::bulk(value)));
            let all =
                fixed.chain([(EVENTS_SETTING, Value::bulk(feeds.topics.event_filter.letters()))]);
            Ok(Value::map(all.filter(|(name, _)| is_asked(name))))
        }
        (b"set", [name, letters]) if name.eq_ignore_ascii_case(EVENTS_SETTING.as_bytes()) => {
            let Some(filter) = EventFilter::parse(letters) else {
                return fail("ERR Invalid event class character. Use 'Ag$lshzxeKEtmdn'.");
            };
            feeds.filter_events(filter);
            Ok(Value::OK)
        }
        _ => fail("ERR settings are changed in the fleet file"),
    }
}

fn info(cx: &Context, handshake: &Handshake) -> String {
    let (net, clients, last_clusterdown) =
        (&cx.net, cx.others.len() + 1, &cx.stats.last_clusterdown);
    let (mode, is_cluster) = (handshake.mode(), u8::from(handshake.is_cluster));
    let (mut groups, mut loading, mut used, mut limit) = (String::new(), 0, 0, 0_usize);
    let (policy, mut evicted) = (memory_policy(net), 0);
    for group in net.groups.all() {
        let Some(membership) = &group.membership else { continue };
        let summary = membership.summary;
        let (state, view, members) = match &membership.route {
            Route::Loading => ("loading", 0, 0),
            Route::Minority => ("minority", 0, 0),
            Route::Primary(placement) => {
                let state = if summary.is_halted { "halted" } else { "serving" };
                (state, placement.view().id.number, placement.view().members.len())
            }
        };
        let (keys, bytes, owns) = (summary.keys, summary.memory_bytes, u8::from(summary.is_owner));
        loading += usize::from(state == "loading");
        used += bytes;
        evicted += summary.evicted_keys;
        limit = limit.saturating_add(summary.max_memory_bytes);
        let _ = write!(
            groups,
            "group_{}:state={state},view={view},members={members},keys={keys},bytes={bytes},owns={owns}\r\n",
            group.name,
        );
    }
    // Some clients send nothing while this is set, so it must not be while any key can be served.
    let loading = loading > 0 && loading == net.groups.all().count();
    format!(
        "# Server\r\nredis_version:{REDIS_VERSION}\r\nredis_mode:{mode}\r\nviewsync_version:{}\r\n\
         server_name:{}\r\nprocess_id:{}\r\n\r\n# Clients\r\nconnected_clients:{clients}\r\n\r\n\
         # Persistence\r\nloading:{}\r\n\r\n# Memory\r\nused_memory:{used}\r\nused_memory_rss:{}\r\n\
         maxmemory:{limit}\r\nmaxmemory_policy:{policy}\r\n\r\n# Stats\r\nevicted_keys:{evicted}\r\n\r\n\
         # Replication\r\nrole:master\r\nconnected_slaves:0\r\n\r\n\
         # Cluster\r\ncluster_enabled:{is_cluster}\r\nlast_clusterdown:{last_clusterdown}\r\n\r\n\
         # Groups\r\n{groups}",
        env!("CARGO_PKG_VERSION"),
        net.config.server,
        net.config.process_id,
        u8::from(loading),
        cx.stats.resident_bytes,
    )
}
