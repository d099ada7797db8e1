//! The library `redis`, through which a script runs commands.

use mlua::{FromLua, Lua, Value, Variadic};
use smallvec::SmallVec;

use super::library::{Library, number, raise};
use super::running::{Running, running, spend};
use super::{Access, replies};
use crate::commands::{Command, Route, prefix_of_keys};
use crate::data::digest;
use crate::error::{CROSS_SLOT, Error, Result, fail};
use crate::text::glob;
use crate::text::number::{Short, format_float, integer};
use crate::{Protocol, Rules};

const REPLICATE_ALL: f64 = 3.0;
const SEVERAL_GROUPS: Error = Error::new(
    "CROSSSLOT a script cannot list, count or flush the keys of several groups: send that command by itself",
);
const WRONG_ARITY: Error = Error::new("ERR Wrong number of args calling Redis command from script");

/// An argument of a command, unless it was neither a string nor a number. It is copied out at once, since
/// mlua can refer to only a few thousand values at a time.
struct Word(Option<Short>);

impl FromLua for Word {
    fn from_lua(value: Value, lua: &Lua) -> mlua::Result<Word> {
        let Value::String(string) = value else {
            // The sum makes 0 of -0.
            return Ok(Word(number(&value).map(|it| format_float(it + 0.0))));
        };
        let word = Short::from_slice(&string.as_bytes());
        if word.spilled() {
            // One string may be passed many times, so this also bounds the memory of the copies.
            running(lua).call.budget.spend(word.len() / 4)?;
        }
        Ok(Word(Some(word)))
    }
}

pub fn install(lua: &Lua) -> mlua::Result<()> {
    let redis = Library::named(lua, "redis")?;
    redis.add("call", |lua, words| call(lua, words, true))?;
    redis.add("pcall", |lua, words| call(lua, words, false))?;
    redis.add("status_reply", |lua, text: Value| match text {
        Value::String(text) => replies::tagged(lua, "ok", text),
        _ => error_table(lua, b"ERR wrong number or type of arguments"),
    })?;
    redis.add("error_reply", |lua, text: Value| match text {
        Value::String(text) => error_table(lua, &text.as_bytes()),
        _ => error_table(lua, b"ERR wrong number or type of arguments"),
    })?;
    redis.add("sha1hex", |lua, values: Variadic<Value>| {
        let [value] = &values[..] else {
            return Err(Error::new("ERR wrong number of arguments").into());
        };
        // Redis hashes only 14 digits of a number. But stored keys may be named after these digests.
        let (digits, text) =
            (number(value).map(format_float), value.as_string().map(|it| it.as_bytes()));
        let bytes = digits.as_deref().or(text.as_deref()).unwrap_or_default();
        spend(lua, bytes.len() / 4)?;
        lua.create_string(digest(bytes))
    })?;
    redis.add("setresp", |lua, version: f64| {
        running(lua).protocol = match version {
            2.0 => Protocol::Resp2,
            3.0 => Protocol::Resp3,
            _ => return raise("RESP version must be 2 or 3."),
        };
        Ok(())
    })?;
    redis.set("REDIS_VERSION", "7.4.0")?;
    redis.set("REDIS_VERSION_NUM", 0x07_04_00)?;
    // A script's effects are always what is replicated, and the engine has no log to write to.
    redis.add("replicate_commands", |_, ()| Ok(true))?;
    redis.set("REPL_ALL", REPLICATE_ALL)?;
    redis.add("set_repl", |_, what: Value| match number(&what) {
        Some(REPLICATE_ALL) => Ok(()),
        _ => raise("Every write is replicated, so only redis.REPL_ALL can be set."),
    })?;
    redis.add("log", |_, ()| Ok(()))?;
    for (level, name) in
        ["LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"].into_iter().enumerate()
    {
        redis.set(name, level)?;
    }
    Ok(())
}

/// A text of one word is given the code `ERR`.
fn error_table(lua: &Lua, text: &[u8]) -> mlua::Result<Value> {
    let text = text.strip_prefix(b"-").unwrap_or(text);
    let code: &[u8] = if text.contains(&b' ') { b"" } else { b"ERR " };
    replies::tagged(lua, "err", lua.create_string([code, text].concat())?)
}

fn call(lua: &Lua, words: Variadic<Word>, raises: bool) -> mlua::Result<Value> {
    let mut guard = running(lua);
    let running = &mut *guard;
    // The command's reply is written after the client's, and taken away again.
    let start = running.call.reply.bytes.len();
    let clients = std::mem::replace(&mut running.call.reply.protocol, running.protocol);
    let outcome = run(running, &words);
    let call = &mut running.call;
    call.reply.protocol = clients;
    call.budget.refusal()?;
    outcome.unwrap_or_else(|error| call.reply.error(&error));
    let is_long = call.reply.bytes.len() - start > 4096;
    let value = match &call.reply.bytes[start..] {
        [b'-', text @ .., b'\r', b'\n'] if raises => {
            Err(Error::from(String::from_utf8_lossy(text).into_owned()).into())
        }
        mut reply => replies::read(lua, &mut reply, &mut call.budget),
    };
    call.reply.bytes.truncate(start);
    drop(guard);
    if is_long {
        spend(lua, 0)?;
    }
    value
}

fn run(running: &mut Running, words: &[Word]) -> Result {
    let words =
        words.iter().map(|word| word.0.as_deref()).collect::<Option<SmallVec<[&[u8]; 16]>>>();
    let words = words
        .ok_or(Error::new("ERR Lua redis lib command arguments must be strings or integers"))?;
    let name = words
        .first()
        .ok_or(Error::new("ERR Please specify at least one argument for this redis lib call"))?;
    if name.eq_ignore_ascii_case(b"select") {
        return select(&words[1..]).map(|()| running.call.reply.ok());
    }
    let command =
        Command::named(name).ok_or(Error::new("ERR Unknown Redis command called from script"))?;
    if !command.takes(words.len()) {
        return Err(WRONG_ARITY);
    }
    if command.is_scripting || command.route == Route::Connection {
        return fail("ERR This Redis command is not allowed from script");
    }
    if command.writes && running.access == Access::OnlyReads {
        return fail("ERR Write commands are not allowed from read-only scripts.");
    }
    let call = &mut running.call;
    if let Some(rules) = &call.rules {
        call.budget.spend(rules.len() / 4)?;
        Rules(rules).check(command, &words, &mut glob::paying(&mut call.budget)).map_err(
            |why| {
                format!("ERR ACL failure in script: {}", why.text().trim_start_matches("NOPERM "))
            },
        )?;
    }
    command.check_sizes(&words).map_err(|why| call.budget.refuse(why))?;
    for key in command.keys(&words) {
        call.budget.spend_on_bytes(key.len())?;
        if !call.host.serves(key) {
            call.require_owner()?;
            return Err(call.budget.refuse(CROSS_SLOT));
        }
    }
    if command.route == Route::EveryGroup {
        // Only the owner keeps asking whether the fleet has got another group.
        call.require_owner()?;
        if !call.host.serves_all(&prefix_of_keys(command, &words)) {
            return Err(call.budget.refuse(SEVERAL_GROUPS));
        }
    }
    call.run(command, &words)
}

/// Outside a script, the connection answers it.
fn select(arguments: &[&[u8]]) -> Result {
    let [index] = arguments else { return Err(WRONG_ARITY) };
    if integer(index)? == 0 { Ok(()) } else { fail("ERR DB index is out of range") }
}
