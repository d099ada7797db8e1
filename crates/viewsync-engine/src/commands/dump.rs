//! `DUMP` and `RESTORE`, with which clients copy a key to another slot, or from Redis.

use super::Words;
use super::arguments::{take, take_option};
use super::expiry::{MILLISECONDS, UNIX_MILLISECONDS, set_deadline, store_expired};
use crate::call::Call;
use crate::data::Entry;
use crate::error::{NOT_AN_INTEGER, Result, SYNTAX, fail};
use crate::format::edit::Edit;
use crate::limits::{MAX_REPLY_BYTES, MAX_WRITE_BYTES, REPLY_TOO_LARGE};
use crate::rdb::{self, Restored};
use crate::text::number::integer;

pub fn dump(call: &mut Call, words: &Words) -> Result {
    let entry = call.keys.get(words[1]);
    if entry.and_then(Entry::collection).is_some_and(|it| it.member_bytes() > MAX_REPLY_BYTES) {
        return Err(call.budget.refuse(REPLY_TOO_LARGE));
    }
    let payload = entry.map(|it| rdb::write(it.value(), &mut call.budget));
    call.reply.bulk_or_null(payload.transpose()?.as_deref());
    Ok(())
}

pub fn dumppage(call: &mut Call, words: &Words) -> Result {
    let rank = usize::try_from(integer(words[2])?).or(Err(NOT_AN_INTEGER))?;
    let page = call.keys.get(words[1]).map(|it| rdb::dumped::page(it, rank, &mut call.budget));
    call.reply.bulk_or_null(page.transpose()?.as_deref());
    Ok(())
}

pub fn restore(call: &mut Call, words: &Words) -> Result {
    let (key, mut rest) = (words[1], &words[4..]);
    let (mut replaces, mut unit, mut usage) = (false, MILLISECONDS, None);
    while let Some(option) = take_option(&mut rest) {
        match &option[..] {
            b"replace" => replaces = true,
            b"absttl" => unit = UNIX_MILLISECONDS,
            // Nothing is evicted, so these two are only checked. They exclude each other.
            b"idletime" | b"freq" if *usage.get_or_insert(option[0]) == option[0] => {
                match (&option[..], integer(take(&mut rest)?)?) {
                    (b"freq", 0..=255) | (b"idletime", 0..) => {}
                    (b"freq", _) => return fail("ERR Invalid FREQ value, must be >= 0 and <= 255"),
                    _ => return fail("ERR Invalid IDLETIME value, must be >= 0"),
                }
            }
            _ => return Err(SYNTAX),
        }
    }
    if !replaces && call.keys.get(key).is_some() {
        return fail("BUSYKEY Target key name already exists.");
    }
    let deadline = match integer(words[2])? {
        ..0 => return fail("ERR Invalid TTL value, must be >= 0"),
        0 => None,
        _ => Some(unit.positive_deadline(call, words, words[2])?),
    };
    let restored = rdb::read(words[3], MAX_WRITE_BYTES, &mut call.budget)?;
    call.reply.ok();
    if deadline.is_some_and(|it| it.has_passed) {
        return store_expired(call, key);
    }
    call.announce("restore");
    call.delete(key)?;
    match restored {
        Restored::String(value) => {
            call.edit(Edit::Set { key, value: &value, deadline_ms: None })?
        }
        Restored::Collection(kind, members) => {
            for (rank, it) in members.iter().enumerate() {
                call.edit(it.adding(key, kind, rank))?;
            }
        }
    }
    deadline.map_or(Ok(()), |deadline| set_deadline(call, key, deadline))
}
