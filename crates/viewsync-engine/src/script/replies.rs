//! Replies as Lua's values, and Lua's values as replies, by Redis's rules.

use mlua::{IntoLua, Lua, Value};

use super::library::{MAX_DEPTH, Meter, STEPS_PER_VALUE, number};
use super::running::running;
use crate::error::Error;
use crate::limits::{Budget, REPLY_TOO_LARGE};
use crate::reply::{Protocol, Reply};

/// A table with one field, which is how Lua holds a reply of a type that it lacks.
pub fn tagged(lua: &Lua, tag: &str, value: impl IntoLua) -> mlua::Result<Value> {
    lua.create_table_from([(tag, value)]).map(Value::Table)
}

/// Takes one reply, which the engine has itself written, off the front of `input`.
pub fn read(lua: &Lua, input: &mut &[u8], budget: &mut Budget) -> mlua::Result<Value> {
    // Lua hashes only 32 bytes of a string, so to make one can mean comparing it with all the others.
    budget.time_item()?;
    let end = memchr::memchr(b'\r', input).expect("a reply begins with a line");
    let (kind, body) = (input[0], &input[1..end]);
    *input = &input[end + 2..];
    let number = || String::from_utf8_lossy(body).parse::<f64>().expect("the line is a number");
    Ok(match kind {
        b'+' => tagged(lua, "ok", lua.create_string(body)?)?,
        b'-' => tagged(lua, "err", lua.create_string(body)?)?,
        b':' => Value::Number(number()),
        b',' => tagged(lua, "double", number())?,
        b'_' => Value::Nil,
        b'$' | b'*' if body == b"-1" => Value::Boolean(false),
        b'$' => {
            let (bytes, rest) = input.split_at(number() as usize);
            *input = &rest[2..];
            Value::String(lua.create_string(bytes)?)
        }
        b'*' => {
            let array = lua.create_table_with_capacity(number() as usize, 0)?;
            for index in 1..=number() as usize {
                array.raw_seti(index, read(lua, input, budget)?)?;
            }
            Value::Table(array)
        }
        b'%' | b'~' => {
            let table = lua.create_table()?;
            for _ in 0..number() as usize {
                let key = read(lua, input, budget)?;
                table.raw_set(
                    key,
                    if kind == b'%' { read(lua, input, budget)? } else { Value::Boolean(true) },
                )?;
            }
            tagged(lua, if kind == b'%' { "map" } else { "set" }, table)?
        }
        _ => unreachable!("no command gives another type of reply"),
    })
}

/// Writes what a script returned.
pub fn write(lua: &Lua, value: &Value) -> mlua::Result<()> {
    match value {
        Value::Table(_) => Meter::run(lua, |meter| write_nested(value, 0, meter)),
        _ => write_plain(lua, value),
    }
}

fn write_with(lua: &Lua, write: impl FnOnce(&mut Reply)) -> mlua::Result<()> {
    let call = &mut running(lua).call;
    write(&mut call.reply);
    if call.reply.is_too_large() { Err(call.budget.refuse(REPLY_TOO_LARGE).into()) } else { Ok(()) }
}

fn write_plain(lua: &Lua, value: &Value) -> mlua::Result<()> {
    let has_booleans = value.is_boolean() && running(lua).protocol == Protocol::Resp3;
    write_with(lua, |reply| match (value, number(value)) {
        (Value::String(string), _) => reply.bulk(&string.as_bytes()),
        (&Value::Boolean(flag), _) if has_booleans && reply.is_resp3() => {
            reply.line(b'#', if flag { b"t" } else { b"f" })
        }
        (&Value::Boolean(flag), _) if has_booleans || flag => reply.flag(flag),
        (_, Some(number)) => reply.integer(number as i64),
        _ => reply.null(),
    })
}

fn write_nested(value: &Value, depth: usize, meter: &mut Meter) -> mlua::Result<()> {
    const TOO_DEEP: Error =
        Error::new("ERR reply is nested too deeply, so the request had no effect");
    meter.tick(STEPS_PER_VALUE)?;
    let lua = meter.lua;
    let Value::Table(table) = value else { return write_plain(lua, value) };
    if depth == MAX_DEPTH {
        Err(running(lua).call.budget.refuse(TOO_DEEP).into())
    } else if let Value::String(text) = table.raw_get("err")? {
        write_with(lua, |reply| reply.line(b'-', &text.as_bytes()))
    } else if let Value::String(text) = table.raw_get("ok")? {
        write_with(lua, |reply| reply.line(b'+', &text.as_bytes()))
    } else if let Some(double) = number(&table.raw_get("double")?) {
        write_with(lua, |reply| reply.double(double))
    } else if let Value::Table(map) = table.raw_get("map")? {
        let (len, _) = meter.measure(&map)?;
        write_with(lua, |reply| reply.map(len))?;
        map.for_each(|key, value| {
            [key, value].iter().try_for_each(|it| write_nested(it, depth + 1, meter))
        })
    } else if let Value::Table(set) = table.raw_get("set")? {
        let (len, _) = meter.measure(&set)?;
        write_with(lua, |reply| reply.set(len))?;
        set.for_each(|member, _: Value| write_nested(&member, depth + 1, meter))
    } else {
        let len = table.sequence_values::<Value>().count();
        write_with(lua, |reply| reply.array(len))?;
        table.sequence_values().try_for_each(|item| write_nested(&item?, depth + 1, meter))
    }
}
