//! The library `cjson`. Decoding is `serde_json`'s. Encoding is not, since Lua's strings need not be UTF-8, and
//! what a script stores should be the same bytes as under Redis.

use mlua::{Lua, LuaString, Table, Value};
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};

use super::{Library, MAX_DEPTH, Meter, STEPS_PER_VALUE, number, raise};
use crate::script::running::Raised;

pub fn install(lua: &Lua) -> mlua::Result<()> {
    let cjson = Library::named(lua, "cjson")?;
    cjson.set("null", Value::NULL)?;
    cjson.add("encode", |lua, value: Value| {
        Meter::run(lua, |meter| {
            let mut encoder = Encoder { meter, out: Vec::new() };
            encoder.value(&value, 0)?;
            lua.create_string(encoder.out)
        })
    })?;
    cjson.add("decode", |lua, text: LuaString| {
        let text = text.as_bytes();
        let mut parser = serde_json::Deserializer::from_slice(&text);
        Meter::run(lua, |meter| {
            let value = Decoder(meter).deserialize(&mut parser);
            value
                .and_then(|value| parser.end().map(|()| value))
                .or_else(|why| raise(format!("invalid JSON: {why}")))
        })
    })
}

struct Encoder<'a, 'b> {
    meter: &'a mut Meter<'b>,
    out: Vec<u8>,
}

impl Encoder<'_, '_> {
    fn push(&mut self, bytes: &[u8]) -> mlua::Result<()> {
        self.meter.push(&mut self.out, bytes)
    }

    fn value(&mut self, value: &Value, depth: usize) -> mlua::Result<()> {
        self.meter.tick(STEPS_PER_VALUE)?;
        match (value, number(value)) {
            (Value::Nil | Value::LightUserData(_), _) => self.push(b"null"),
            (Value::Boolean(flag), _) => self.push(if *flag { b"true" } else { b"false" }),
            (Value::String(string), _) => self.string(&string.as_bytes()),
            (Value::Table(_), _) if depth == MAX_DEPTH => {
                raise(format!("Cannot serialise, excessive nesting ({})", depth + 1))
            }
            (Value::Table(table), _) => self.table(table, depth + 1),
            // Both cjson and Lua write 14 digits.
            (_, Some(number)) if number.is_finite() => {
                self.push(&self.meter.lua.convert::<LuaString>(number)?.as_bytes())
            }
            (_, Some(_)) => raise("Cannot serialise number: must not be NaN or Inf"),
            _ => raise(format!("Cannot serialise {}: type not supported", value.type_name())),
        }
    }

    fn string(&mut self, string: &[u8]) -> mlua::Result<()> {
        let needs_escape = |byte: &u8| matches!(byte, ..0x20 | b'"' | b'\\' | b'/' | 0x7f);
        self.push(b"\"")?;
        for run in string.split_inclusive(needs_escape) {
            self.meter.tick(4)?;
            let Some((last, plain)) = run.split_last().filter(|(last, _)| needs_escape(last))
            else {
                self.push(run)?;
                break;
            };
            self.push(plain)?;
            match b"\"\\/\x08\x0c\n\r\t".iter().position(|it| it == last) {
                Some(at) => self.push(&[b'\\', b"\"\\/bfnrt"[at]])?,
                None => self.push(format!("\\u{last:04x}").as_bytes())?,
            }
        }
        self.push(b"\"")
    }

    fn table(&mut self, table: &Table, depth: usize) -> mlua::Result<()> {
        match self.meter.measure(table)? {
            (0, _) => self.push(b"{}"),
            (count, Some(len)) if len > 10 && len > 2 * count => {
                raise("Cannot serialise table: excessively sparse array")
            }
            (_, Some(len)) => {
                for index in 1..=len {
                    self.push(if index == 1 { b"[" } else { b"," })?;
                    self.value(&table.raw_get(index)?, depth)?;
                }
                self.push(b"]")
            }
            (_, None) => {
                let mut before: &[u8] = b"{";
                table.for_each(|key: Value, value: Value| {
                    self.push(std::mem::replace(&mut before, b","))?;
                    let Some(key) = self.meter.lua.coerce_string(key)? else {
                        return raise(
                            "Cannot serialise table: table key must be a number or string",
                        );
                    };
                    self.string(&key.as_bytes())?;
                    self.push(b":")?;
                    self.value(&value, depth)
                })?;
                self.push(b"}")
            }
        }
    }
}

/// Builds Lua's values as they are parsed, so that all the memory is within the script's limit.
struct Decoder<'a, 'b>(&'a mut Meter<'b>);

/// A failure to allocate would be lost in serde's error, so it is noted first.
fn checked<T, E: de::Error>(lua: &Lua, outcome: mlua::Result<T>) -> Result<T, E> {
    outcome.map_err(|error| {
        let (Raised::Reply(text) | Raised::Message(text)) =
            Raised::read(lua, &Value::Error(Box::new(error)));
        E::custom(text)
    })
}

impl<'de> DeserializeSeed<'de> for Decoder<'_, '_> {
    type Value = Value;

    fn deserialize<D: de::Deserializer<'de>>(self, parser: D) -> Result<Value, D::Error> {
        checked(self.0.lua, self.0.tick(STEPS_PER_VALUE))?;
        parser.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Decoder<'_, '_> {
    type Value = Value;

    fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::NULL)
    }

    fn visit_bool<E>(self, flag: bool) -> Result<Value, E> {
        Ok(Value::Boolean(flag))
    }

    fn visit_i64<E>(self, number: i64) -> Result<Value, E> {
        Ok(Value::Number(number as f64))
    }

    fn visit_u64<E>(self, number: u64) -> Result<Value, E> {
        Ok(Value::Number(number as f64))
    }

    fn visit_f64<E>(self, number: f64) -> Result<Value, E> {
        Ok(Value::Number(number))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Value, E> {
        checked(self.0.lua, self.0.lua.create_string(text)).map(Value::String)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        let lua = self.0.lua;
        let table = checked(lua, lua.create_table())?;
        while let Some(item) = items.next_element_seed(Decoder(self.0))? {
            checked(lua, table.raw_push(item))?;
        }
        Ok(Value::Table(table))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Value, A::Error> {
        let lua = self.0.lua;
        let table = checked(lua, lua.create_table())?;
        while let Some(key) = fields.next_key_seed(Decoder(self.0))? {
            checked(lua, table.raw_set(key, fields.next_value_seed(Decoder(self.0))?))?;
        }
        Ok(Value::Table(table))
    }
}
