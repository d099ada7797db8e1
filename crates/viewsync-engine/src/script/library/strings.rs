//! The functions of the library `string` whose work is not bounded by the size of their arguments.

use mlua::{Lua, LuaString, MultiValue, Value};

use super::pattern::{Capture, Found, search};
use super::{Library, Meter, STEPS_PER_VALUE, raise};
use crate::limits::BYTES_PER_STEP;

pub fn install(lua: &Lua) -> mlua::Result<()> {
    let string = Library::named(lua, "string")?;
    string.add(
        "find",
        |lua, (text, pattern, start, is_plain): (LuaString, LuaString, Option<f64>, bool)| {
            let (text, pattern) = (text.as_bytes(), pattern.as_bytes());
            let is_plain = is_plain || !pattern.iter().any(|it| b"^$*+?.([%-".contains(it));
            first_match(lua, &text, &pattern, start, is_plain, |found| {
                let ends =
                    [found.whole.start + 1, found.whole.end].map(|it| Ok(Value::Number(it as f64)));
                ends.into_iter()
                    .chain(found.captures.iter().map(|it| captured(lua, &text, it)))
                    .collect()
            })
        },
    )?;
    string.add("match", |lua, (text, pattern, start): (LuaString, LuaString, Option<f64>)| {
        let text = text.as_bytes();
        first_match(lua, &text, &pattern.as_bytes(), start, false, |found| {
            all_captured(lua, &text, found)
        })
    })?;
    // sandbox.lua makes `gmatch` of this, so that its state is in Lua's heap.
    lua.globals().set("next_match", lua.create_function(next_match)?)?;
    string.add(
        "gsub",
        |lua, (text, pattern, with, limit): (LuaString, LuaString, Value, Option<f64>)| {
            let with = match with {
                Value::Function(_) | Value::Table(_) => with,
                other => Value::String(lua.unpack(other)?),
            };
            let limit = limit.map_or(usize::MAX, |it| it as usize);
            Meter::run(lua, |meter| {
                substitute(&text.as_bytes(), &pattern.as_bytes(), &with, limit, meter)
            })
        },
    )?;
    string.add("rep", |lua, (text, count): (LuaString, f64)| {
        let text = text.as_bytes();
        Meter::run(lua, |meter| {
            meter.allow_string(text.len().saturating_mul(count as usize))?;
            meter.tick(text.len() * count as usize / BYTES_PER_STEP)?;
            lua.create_string(text.repeat(count as usize))
        })
    })
}

fn search_from(
    text: &[u8],
    pattern: &[u8],
    start: usize,
    meter: &mut Meter,
) -> mlua::Result<Option<Found>> {
    match pattern.strip_prefix(b"^") {
        Some(anchored) => search(text, anchored, start..start + 1, meter),
        None => search(text, pattern, start..text.len() + 1, meter),
    }
}

/// Gives the `results` of the first match, or nil.
fn first_match(
    lua: &Lua,
    text: &[u8],
    pattern: &[u8],
    start: Option<f64>,
    is_plain: bool,
    results: impl FnOnce(&Found) -> mlua::Result<MultiValue>,
) -> mlua::Result<MultiValue> {
    let (start, len) = (start.unwrap_or(1.0) as i64, text.len() as i64);
    let start = (if start < 0 { start + len } else { start - 1 }).clamp(0, len) as usize;
    Meter::run(lua, |meter| {
        let found = if is_plain {
            let at = memchr::memmem::find(&text[start..], pattern).map(|it| start + it);
            meter.tick((at.unwrap_or(text.len()) - start + pattern.len()) / BYTES_PER_STEP)?;
            at.map(|at| Found { whole: at..at + pattern.len(), captures: Default::default() })
        } else {
            search_from(text, pattern, start, meter)?
        };
        found.as_ref().map_or_else(|| Ok(vec![Value::Nil].into()), results)
    })
}

/// Gives where to look next, and then the captures; or nothing.
fn next_match(
    lua: &Lua,
    (text, pattern, start): (LuaString, LuaString, usize),
) -> mlua::Result<MultiValue> {
    let text = text.as_bytes();
    Meter::run(lua, |meter| {
        let Some(found) = search(&text, &pattern.as_bytes(), start..text.len() + 1, meter)? else {
            return Ok(MultiValue::new());
        };
        let mut results = all_captured(lua, &text, &found)?;
        results.push_front(Value::Number(next_start(&found) as f64));
        Ok(results)
    })
}

fn next_start(found: &Found) -> usize {
    found.whole.end + usize::from(found.whole.is_empty())
}

fn captured(lua: &Lua, text: &[u8], capture: &Capture) -> mlua::Result<Value> {
    match capture {
        Capture::Open(_) => raise("unfinished capture"),
        Capture::Text(range) => lua.create_string(&text[range.clone()]).map(Value::String),
        Capture::Position(at) => Ok(Value::Number((at + 1) as f64)),
    }
}

/// Counts from 0. A pattern with no captures has the whole match as its one.
fn nth_captured(lua: &Lua, text: &[u8], found: &Found, index: usize) -> mlua::Result<Value> {
    match found.captures.get(index) {
        Some(capture) => captured(lua, text, capture),
        None if index == 0 => captured(lua, text, &Capture::Text(found.whole.clone())),
        None => raise("invalid capture index"),
    }
}

fn all_captured(lua: &Lua, text: &[u8], found: &Found) -> mlua::Result<MultiValue> {
    (0..found.captures.len().max(1)).map(|index| nth_captured(lua, text, found, index)).collect()
}

fn substitute(
    text: &[u8],
    pattern: &[u8],
    with: &Value,
    limit: usize,
    meter: &mut Meter,
) -> mlua::Result<(LuaString, usize)> {
    let limit = if pattern.starts_with(b"^") { limit.min(1) } else { limit };
    let (mut out, mut copied, mut start, mut count) = (Vec::new(), 0, 0, 0);
    while count < limit
        && let Some(found) = search_from(text, pattern, start, meter)?
    {
        meter.tick(STEPS_PER_VALUE)?;
        meter.push(&mut out, &text[copied..found.whole.start])?;
        replace(text, &found, with, meter, &mut out)?;
        (copied, start, count) = (found.whole.end, next_start(&found), count + 1);
    }
    meter.push(&mut out, &text[copied..])?;
    Ok((meter.lua.create_string(out)?, count))
}

fn replace(
    text: &[u8],
    found: &Found,
    with: &Value,
    meter: &mut Meter,
    out: &mut Vec<u8>,
) -> mlua::Result<()> {
    let (lua, whole) = (meter.lua, &text[found.whole.clone()]);
    let as_text = |value: Value| match (value.type_name(), lua.coerce_string(value)?) {
        (_, Some(string)) => Ok(string.as_bytes()),
        (name, None) => raise(format!("invalid replacement value (a {name})")),
    };
    let replacement: Value = match with {
        Value::Function(function) => function.call(all_captured(lua, text, found)?)?,
        Value::Table(table) => table.get(nth_captured(lua, text, found, 0)?)?,
        template => {
            let template = as_text(template.clone())?;
            let mut rest = &template[..];
            while let Some(at) = memchr::memchr(b'%', rest) {
                meter.tick(STEPS_PER_VALUE)?;
                meter.push(out, &rest[..at])?;
                match rest.get(at + 1).copied().unwrap_or(0) {
                    b'0' => meter.push(out, whole)?,
                    digit @ b'1'..=b'9' => meter.push(
                        out,
                        &as_text(nth_captured(lua, text, found, usize::from(digit - b'1'))?)?,
                    )?,
                    other => meter.push(out, &[other])?,
                }
                rest = rest.get(at + 2..).unwrap_or_default();
            }
            return meter.push(out, rest);
        }
    };
    match replacement {
        Value::Nil | Value::Boolean(false) => meter.push(out, whole),
        other => meter.push(out, &as_text(other)?),
    }
}
