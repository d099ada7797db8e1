//! Replies, and how they are written and read.

use std::borrow::Cow;

use bytes::{Buf, Bytes, BytesMut};

use crate::wire::{self, ProtocolError, put_bulk, put_line};

const MAX_DEPTH: usize = 16;

/// The version of RESP that a connection speaks. It starts with 2, and `HELLO` changes it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Protocol {
    /// Has no maps, which go as flat arrays.
    #[default]
    Resp2 = 2,
    /// Has maps, and a null of its own.
    Resp3 = 3,
}

/// A reply.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Value {
    /// A short status, such as `OK`.
    Simple(Cow<'static, str>),
    /// An error. By custom its first word is a code in capitals, such as `ERR`.
    Error(Cow<'static, str>),
    /// A signed number.
    Integer(i64),
    /// Any bytes.
    Bulk(Bytes),
    /// Nothing.
    Null,
    /// Values in order.
    Array(Vec<Value>),
    /// Keys with their values.
    Map(Vec<(Value, Value)>),
}

impl Value {
    /// The status `OK`.
    pub const OK: Value = Value::simple("OK");

    /// A status.
    pub const fn simple(text: &'static str) -> Value {
        Value::Simple(Cow::Borrowed(text))
    }

    /// An error, which should start with its code: `Value::error("ERR syntax error")`.
    pub fn error(text: impl Into<Cow<'static, str>>) -> Value {
        Value::Error(text.into())
    }

    /// A bulk string.
    pub fn bulk(bytes: impl Into<Bytes>) -> Value {
        Value::Bulk(bytes.into())
    }

    /// An array.
    pub fn array(items: impl IntoIterator<Item = Value>) -> Value {
        Value::Array(items.into_iter().collect())
    }

    /// A map with fixed keys.
    pub fn map(fields: impl IntoIterator<Item = (&'static str, Value)>) -> Value {
        Value::Map(fields.into_iter().map(|(key, value)| (Value::bulk(key), value)).collect())
    }

    /// Appends this value as it goes on the wire.
    pub fn encode(&self, protocol: Protocol, out: &mut BytesMut) {
        self.encode_head(protocol, out);
        match self {
            Value::Array(items) => items.iter().for_each(|item| item.encode(protocol, out)),
            Value::Map(fields) => (fields.iter().flat_map(|(key, value)| [key, value]))
                .for_each(|item| item.encode(protocol, out)),
            _ => {}
        }
    }

    /// About how much memory this value holds.
    pub(crate) fn size(&self) -> usize {
        size_of::<Value>()
            + match self {
                Value::Simple(text) | Value::Error(text) => text.len(),
                Value::Bulk(bytes) => bytes.len(),
                Value::Integer(_) | Value::Null => 0,
                Value::Array(items) => items.iter().map(Value::size).sum(),
                Value::Map(fields) => fields.iter().map(|(k, v)| k.size() + v.size()).sum(),
            }
    }

    /// Appends all but the items of an array or a map.
    pub(crate) fn encode_head(&self, protocol: Protocol, out: &mut BytesMut) {
        match (self, protocol) {
            (Value::Simple(text), _) => put_line(out, '+', one_line(text)),
            (Value::Error(text), _) => put_line(out, '-', one_line(text)),
            (Value::Integer(number), _) => put_line(out, ':', number),
            (Value::Bulk(bytes), _) => put_bulk(out, bytes),
            (Value::Null, Protocol::Resp2) => out.extend_from_slice(b"$-1\r\n"),
            (Value::Null, Protocol::Resp3) => out.extend_from_slice(b"_\r\n"),
            (Value::Array(items), _) => put_line(out, '*', items.len()),
            (Value::Map(fields), Protocol::Resp2) => put_line(out, '*', 2 * fields.len()),
            (Value::Map(fields), Protocol::Resp3) => put_line(out, '%', fields.len()),
        }
    }

    /// Takes one reply, in either protocol, off the front of `input`; or takes nothing and gives
    /// `None` if it is not all there yet. Only the types that [`Value`] has are understood.
    ///
    /// # Errors
    ///
    /// If the bytes are not a reply, or the reply is longer than `max_bytes`.
    pub fn parse(input: &mut BytesMut, max_bytes: usize) -> Result<Option<Value>, ProtocolError> {
        let visible = input.len().min(max_bytes);
        let mut rest = &input[..visible];
        match parse_value(&mut rest, 0)? {
            None if visible == max_bytes => Err(ProtocolError("reply too long")),
            None => Ok(None),
            Some(value) => {
                let used = visible - rest.len();
                input.advance(used);
                Ok(Some(value))
            }
        }
    }
}

/// Errors quote what a client sent, which must not be able to end the line and forge a reply.
fn one_line(text: &str) -> Cow<'_, str> {
    if text.contains(['\r', '\n']) { text.replace(['\r', '\n'], " ").into() } else { text.into() }
}

fn parse_value(input: &mut &[u8], depth: usize) -> Result<Option<Value>, ProtocolError> {
    let Some((line, used)) = wire::line(input)? else { return Ok(None) };
    *input = &input[used..];
    let (&kind, body) = line.split_first().ok_or(ProtocolError("empty line"))?;
    let text = || String::from_utf8_lossy(body).into_owned().into();
    let length = || wire::number::<u32>(body).ok_or(ProtocolError("invalid length"));
    Ok(Some(match kind {
        b'+' => Value::Simple(text()),
        b'-' => Value::Error(text()),
        b':' => Value::Integer(wire::number(body).ok_or(ProtocolError("invalid integer"))?),
        b'_' => Value::Null,
        b'$' | b'*' if body == b"-1" => Value::Null,
        b'$' => {
            let Some((bytes, rest)) = input.split_at_checked(length()? as usize) else {
                return Ok(None);
            };
            match rest {
                [b'\r', b'\n', rest @ ..] => *input = rest,
                [] | [b'\r'] => return Ok(None),
                _ => return Err(ProtocolError("bulk string longer than declared")),
            }
            Value::Bulk(Bytes::copy_from_slice(bytes))
        }
        b'*' | b'%' if depth == MAX_DEPTH => return Err(ProtocolError("nested too deeply")),
        b'*' => {
            let items = (0..length()?).map(|_| parse_value(input, depth + 1));
            return Ok(items.collect::<Result<Option<_>, _>>()?.map(Value::Array));
        }
        b'%' => {
            let fields = (0..length()?).map(|_| {
                let Some(key) = parse_value(input, depth + 1)? else { return Ok(None) };
                Ok(parse_value(input, depth + 1)?.map(|value| (key, value)))
            });
            return Ok(fields.collect::<Result<Option<_>, _>>()?.map(Value::Map));
        }
        _ => return Err(ProtocolError("unknown type of reply")),
    }))
}
