//! What can be asked of one key, and what Redis would make of it. Nothing here is distributed.

use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Serialize};

use crate::group_time::Now;

pub const MAX_KEY_BYTES: usize = 8 << 10;
pub const MAX_VALUE_BYTES: usize = 120 << 10;

pub const NOT_AN_INTEGER: &str = "ERR value is not an integer or out of range";

/// What a key holds.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub value: Bytes,
    /// In Unix time. Only the key's owner ever compares this with the [group's time](crate::group_time).
    pub expires_ms: Option<i64>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Op {
    Get,
    Exists,
    Ttl { in_seconds: bool },
    Set { value: Bytes, only_if_exists: Option<bool>, ttl_ms: Option<i64>, return_old: bool },
    Del,
    Incr { by: i64 },
    Expire { ttl_ms: i64 },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum Reply {
    #[n(0)]
    Ok,
    #[n(1)]
    Nil,
    #[n(2)]
    Integer(#[n(0)] i64),
    #[n(3)]
    Value(#[cbor(n(0), encode_with = "encode_value", decode_with = "decode_value")] Bytes),
    #[n(4)]
    Error(#[n(0)] String),
}

fn encode_value<C, W: encode::Write>(
    value: &[u8],
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), encode::Error<W::Error>> {
    encoder.bytes(value)?.ok()
}

fn decode_value<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Bytes, decode::Error> {
    decoder.bytes().map(Bytes::copy_from_slice)
}

/// For each request of a batch, its reply; or none, if it had no effect and should be made again.
/// Those beyond the end have none.
pub type Replies = Vec<Option<Reply>>;

impl Reply {
    /// The bytes of its value or text.
    pub fn size(&self) -> usize {
        match self {
            Reply::Value(value) => value.len(),
            Reply::Error(text) => text.len(),
            Reply::Ok | Reply::Nil | Reply::Integer(_) => 0,
        }
    }
}

impl Op {
    /// Whether carrying this out twice is as good as once.
    pub fn is_read(&self) -> bool {
        matches!(self, Op::Get | Op::Exists | Op::Ttl { .. })
    }

    pub fn check_size(&self, key: &[u8]) -> Result<(), &'static str> {
        match self {
            _ if key.len() > MAX_KEY_BYTES => Err("ERR key is larger than 8 KiB"),
            Op::Set { value, .. } if value.len() > MAX_VALUE_BYTES => {
                Err("ERR value is larger than 120 KiB")
            }
            _ => Ok(()),
        }
    }

    /// Whether what it [comes to](Op::decide) depends on the time.
    pub fn needs_time(&self, held: Option<&Entry>) -> bool {
        held.is_some_and(|entry| entry.expires_ms.is_some())
            || matches!(self, Op::Expire { .. } | Op::Set { ttl_ms: Some(_), .. })
    }

    /// The reply, and what the key holds afterwards. Even a read removes an expired entry, so that
    /// a later owner with a slower clock cannot bring it back.
    pub fn decide(&self, held: Option<&Entry>, now: Now) -> (Reply, Option<Entry>) {
        let live =
            held.filter(|entry| entry.expires_ms.is_none_or(|at| !now.has_reached(at))).cloned();
        let value = live.as_ref().map_or(Reply::Nil, |entry| Reply::Value(entry.value.clone()));
        let found = Reply::Integer(live.is_some().into());
        let expires_ms = live.as_ref().and_then(|entry| entry.expires_ms);
        let after = |ttl_ms| now.deadline_after(ttl_ms);
        match *self {
            Op::Get => (value, live),
            Op::Exists => (found, live),
            Op::Del => (found, None),
            Op::Ttl { in_seconds } => {
                let unit_ms = if in_seconds { 1000 } else { 1 };
                let ttl = expires_ms
                    .map_or(-1, |at| now.ms_until(at).saturating_add(unit_ms / 2) / unit_ms);
                (Reply::Integer(if live.is_some() { ttl } else { -2 }), live)
            }
            Op::Set { only_if_exists, return_old, .. }
                if only_if_exists.is_some_and(|exists| exists != live.is_some()) =>
            {
                (if return_old { value } else { Reply::Nil }, live)
            }
            Op::Set { value: ref new, ttl_ms, return_old, .. } => {
                let entry = Entry { value: new.clone(), expires_ms: ttl_ms.map(after) };
                (if return_old { value } else { Reply::Ok }, Some(entry))
            }
            Op::Expire { ttl_ms } => {
                let kept = live.filter(|_| ttl_ms > 0);
                (found, kept.map(|entry| Entry { expires_ms: Some(after(ttl_ms)), ..entry }))
            }
            Op::Incr { by } => {
                let old = live.as_ref().map_or(Some(0), |entry| parse_integer(&entry.value));
                match old.map(|old| old.checked_add(by)) {
                    Some(Some(new)) => {
                        let entry = Entry { value: new.to_string().into(), expires_ms };
                        (Reply::Integer(new), Some(entry))
                    }
                    Some(None) => (error("ERR increment or decrement would overflow"), live),
                    None => (error(NOT_AN_INTEGER), live),
                }
            }
        }
    }
}

pub fn error(text: impl Into<String>) -> Reply {
    Reply::Error(text.into())
}

/// As strict as Redis: no sign on a positive number, no leading zeros, no spaces.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    let number: i64 = str::from_utf8(text).ok()?.parse().ok()?;
    (number.to_string().as_bytes() == text).then_some(number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_finds_an_entry_expired_removes_it() {
        let entry = Entry { value: "ann".into(), expires_ms: Some(100) };
        let at = |earliest_ms| Now { earliest_ms, latest_ms: 200 };
        assert_eq!(
            Op::Exists.decide(Some(&entry), at(99)),
            (Reply::Integer(1), Some(entry.clone()))
        );
        assert_eq!(Op::Exists.decide(Some(&entry), at(100)), (Reply::Integer(0), None));
    }
}
