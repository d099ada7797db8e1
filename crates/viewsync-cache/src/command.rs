//! Redis's commands, as operations on single keys.

use bytes::Bytes;
use viewsync_resp::CommandSpec;

use crate::op::{NOT_AN_INTEGER, Op, parse_integer};

const SYNTAX_ERROR: &str = "ERR syntax error";
const BAD_EXPIRY: &str = "ERR invalid expire time";
/// Over a thousand years, and far from overflowing when added to the time.
const MAX_TTL_MS: i64 = 1 << 45;

type Text = &'static str;

const fn reads(name: Text, arity: i64, syntax: Text, summary: Text) -> CommandSpec {
    CommandSpec::new(name, arity, syntax, summary).flags(&["readonly"]).keys(1, 1, 1).refusable()
}

const fn writes(name: Text, arity: i64, syntax: Text, summary: Text) -> CommandSpec {
    reads(name, arity, syntax, summary).flags(&["write"])
}

pub const COMMANDS: &[CommandSpec] = &[
    reads("get", 2, "key", "Returns a key's value"),
    reads("mget", -2, "key [key ...]", "Returns each key's value").keys(1, -1, 1),
    reads("exists", -2, "key [key ...]", "Counts the keys that exist").keys(1, -1, 1),
    reads("ttl", 2, "key", "Returns the seconds until a key expires"),
    reads("pttl", 2, "key", "Returns the milliseconds until a key expires"),
    writes("set", -3, "key value [NX|XX] [GET] [EX seconds|PX milliseconds]", "Sets a key"),
    writes("setnx", 3, "key value", "Sets a key unless it exists"),
    writes("setex", 4, "key seconds value", "Sets a key and its expiry"),
    writes("psetex", 4, "key milliseconds value", "Sets a key and its expiry"),
    writes("del", -2, "key [key ...]", "Deletes keys, and counts them").keys(1, -1, 1),
    writes("incr", 2, "key", "Adds one to a number"),
    writes("incrby", 3, "key amount", "Adds to a number"),
    writes("decr", 2, "key", "Takes one from a number"),
    writes("decrby", 3, "key amount", "Takes from a number"),
    writes("expire", 3, "key seconds", "Sets a key's expiry"),
    writes("pexpire", 3, "key milliseconds", "Sets a key's expiry"),
    CommandSpec::new("info", -1, "", "Describes this server and its groups"),
    CommandSpec::new("config", -3, "GET name [name ...]", "Says that nothing is saved to disk"),
    CommandSpec::new("refill", -1, "group epoch", "Says which halt the writes that follow are for"),
    CommandSpec::new(
        "resume",
        -2,
        "group [operator-token] [EPOCH epoch]",
        "Lets a halted group serve again",
    ),
];

/// The keys of a command in [`COMMANDS`], and what to do to each; or the error to answer with.
pub fn parse<'a>(name: &str, args: &'a [Bytes]) -> Result<(&'a [Bytes], Op), Text> {
    let integer = |text: &Bytes| parse_integer(text).ok_or(NOT_AN_INTEGER);
    let word = Bytes::from_static;
    let op = match (name, &args[1..]) {
        ("get" | "mget", _) => Op::Get,
        ("exists", _) => Op::Exists,
        ("del", _) => Op::Del,
        ("ttl" | "pttl", _) => Op::Ttl { in_seconds: name == "ttl" },
        ("set", [value, options @ ..]) => set(value, options)?,
        ("setnx", [value]) => set(value, &[word(b"nx")])?,
        ("setex", [ttl, value]) => set(value, &[word(b"ex"), ttl.clone()])?,
        ("psetex", [ttl, value]) => set(value, &[word(b"px"), ttl.clone()])?,
        ("incr", _) => Op::Incr { by: 1 },
        ("decr", _) => Op::Incr { by: -1 },
        ("incrby", [by]) => Op::Incr { by: integer(by)? },
        ("decrby", [by]) => Op::Incr { by: integer(by)?.checked_neg().ok_or(NOT_AN_INTEGER)? },
        ("expire", [ttl]) => Op::Expire { ttl_ms: ttl_ms(ttl, 1000)? },
        ("pexpire", [ttl]) => Op::Expire { ttl_ms: ttl_ms(ttl, 1)? },
        _ => return Err(SYNTAX_ERROR),
    };
    let keys = if matches!(name, "mget" | "exists" | "del") { args } else { &args[..1] };
    keys.iter().try_for_each(|key| op.check_size(key))?;
    Ok((keys, op))
}

fn set(value: &Bytes, options: &[Bytes]) -> Result<Op, Text> {
    let (mut only_if_exists, mut ttl, mut return_old) = (None, None, false);
    let mut options = options.iter();
    while let Some(option) = options.next() {
        match &option.to_ascii_lowercase()[..] {
            b"nx" if only_if_exists != Some(true) => only_if_exists = Some(false),
            b"xx" if only_if_exists != Some(false) => only_if_exists = Some(true),
            b"get" => return_old = true,
            b"ex" if ttl.is_none() => {
                ttl = Some(ttl_ms(options.next().ok_or(SYNTAX_ERROR)?, 1000)?)
            }
            b"px" if ttl.is_none() => ttl = Some(ttl_ms(options.next().ok_or(SYNTAX_ERROR)?, 1)?),
            _ => return Err(SYNTAX_ERROR),
        }
    }
    if ttl.is_some_and(|ttl_ms| ttl_ms <= 0) {
        return Err(BAD_EXPIRY);
    }
    Ok(Op::Set { value: value.clone(), only_if_exists, ttl_ms: ttl, return_old })
}

fn ttl_ms(text: &[u8], unit_ms: i64) -> Result<i64, Text> {
    let ttl = parse_integer(text).ok_or(NOT_AN_INTEGER)?;
    ttl.checked_mul(unit_ms).filter(|&ms| ms <= MAX_TTL_MS).ok_or(BAD_EXPIRY)
}
