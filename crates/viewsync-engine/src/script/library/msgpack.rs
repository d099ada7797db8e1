//! The library `cmsgpack`.

use mlua::{Lua, LuaString, MultiValue, Value};
use rmp::{Marker, decode, encode};

use super::{Library, MAX_DEPTH, MAX_RESULTS, Meter, STEPS_PER_VALUE, number, raise};

/// As in Redis, a table that is nested more deeply is packed as nil, which ends a cycle.
const MAX_PACKED_DEPTH: usize = 16;

pub fn install(lua: &Lua) -> mlua::Result<()> {
    let cmsgpack = Library::named(lua, "cmsgpack")?;
    cmsgpack.add("pack", |lua, values: MultiValue| {
        if values.is_empty() {
            return raise("MessagePack pack needs input.");
        }
        Meter::run(lua, |meter| {
            let mut out = Vec::new();
            values.into_iter().try_for_each(|value| pack(&value, 0, meter, &mut out))?;
            lua.create_string(out)
        })
    })?;
    cmsgpack.add("unpack", |lua, packed: LuaString| {
        let packed = packed.as_bytes();
        let (mut input, mut values) = (&packed[..], MultiValue::new());
        while !input.is_empty() {
            if values.len() == MAX_RESULTS {
                return raise("too many return values at once");
            }
            values.push_back(Meter::run(lua, |meter| unpack(&mut input, 0, meter))?);
        }
        Ok(values)
    })
}

fn pack(value: &Value, depth: usize, meter: &mut Meter, out: &mut Vec<u8>) -> mlua::Result<()> {
    meter.tick(STEPS_PER_VALUE)?;
    let failed = mlua::Error::external;
    match (value, number(value)) {
        (Value::Boolean(flag), _) => encode::write_bool(out, *flag)?,
        (Value::String(string), _) => {
            let bytes = string.as_bytes();
            encode::write_str_len(out, bytes.len() as u32).map_err(failed)?;
            meter.push(out, &bytes)?;
        }
        (Value::Table(table), _) if depth < MAX_PACKED_DEPTH => {
            let (count, highest) = meter.measure(table)?;
            if highest == Some(count) {
                encode::write_array_len(out, count as u32).map_err(failed)?;
                (1..=count)
                    .try_for_each(|index| pack(&table.raw_get(index)?, depth + 1, meter, out))?;
            } else {
                encode::write_map_len(out, count as u32).map_err(failed)?;
                table.for_each(|key, value| {
                    [key, value].iter().try_for_each(|it| pack(it, depth + 1, meter, out))
                })?;
            }
        }
        (_, Some(it)) if it as i64 as f64 == it => {
            encode::write_sint(out, it as i64).map(drop).map_err(failed)?
        }
        (_, Some(it)) if f64::from(it as f32) == it => {
            encode::write_f32(out, it as f32).map_err(failed)?
        }
        (_, Some(it)) => encode::write_f64(out, it).map_err(failed)?,
        _ => encode::write_nil(out)?,
    }
    Ok(())
}

fn missing<E>(_: E) -> mlua::Error {
    mlua::Error::runtime("Missing bytes in input.")
}

fn unpack(input: &mut &[u8], depth: usize, meter: &mut Meter) -> mlua::Result<Value> {
    meter.tick(STEPS_PER_VALUE)?;
    let lua = meter.lua;
    let string = |len: u32, input: &mut &[u8]| {
        lua.create_string(input.split_off(..len as usize).ok_or_else(|| missing(()))?)
            .map(Value::String)
    };
    Ok(match Marker::from_u8(*input.first().ok_or_else(|| missing(()))?) {
        _ if depth > MAX_DEPTH => return raise("MessagePack is nested too deeply."),
        Marker::Null => decode::read_nil(input).map(|()| Value::Nil).map_err(missing)?,
        Marker::True | Marker::False => Value::Boolean(decode::read_bool(input).map_err(missing)?),
        Marker::F32 => Value::Number(decode::read_f32(input).map_err(missing)?.into()),
        Marker::F64 => Value::Number(decode::read_f64(input).map_err(missing)?),
        Marker::FixStr(_) | Marker::Str8 | Marker::Str16 | Marker::Str32 => {
            string(decode::read_str_len(input).map_err(missing)?, input)?
        }
        Marker::Bin8 | Marker::Bin16 | Marker::Bin32 => {
            string(decode::read_bin_len(input).map_err(missing)?, input)?
        }
        Marker::FixArray(_) | Marker::Array16 | Marker::Array32 => {
            let table = lua.create_table()?;
            for index in 1..=decode::read_array_len(input).map_err(missing)? {
                table.raw_set(index, unpack(input, depth + 1, meter)?)?;
            }
            Value::Table(table)
        }
        Marker::FixMap(_) | Marker::Map16 | Marker::Map32 => {
            let table = lua.create_table()?;
            for _ in 0..decode::read_map_len(input).map_err(missing)? {
                table
                    .raw_set(unpack(input, depth + 1, meter)?, unpack(input, depth + 1, meter)?)?;
            }
            Value::Table(table)
        }
        _ => match decode::read_int(input) {
            Ok(whole) => Value::Number(whole),
            Err(decode::NumValueReadError::TypeMismatch(_)) => {
                return raise("Bad data format in input.");
            }
            Err(other) => return Err(missing(other)),
        },
    })
}
