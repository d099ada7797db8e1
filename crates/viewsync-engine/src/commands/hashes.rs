//! Hashes.

use super::Words;
use super::arguments::{at_least, lower, name, pairs};
use crate::call::Call;
use crate::data::Kind::Hash;
use crate::data::Member;
use crate::error::{Error, Result, fail};
use crate::format::edit::Edit;

pub fn hget(call: &mut Call, words: &Words) -> Result {
    let hash = call.keys.collection(words[1], Hash)?;
    for field in &words[2..] {
        call.budget.search(field)?;
        call.reply.bulk_or_null(hash.get(field).map(Member::value));
    }
    Ok(())
}

pub fn hmget(call: &mut Call, words: &Words) -> Result {
    call.reply.array(words.len() - 2);
    hget(call, words)
}

pub fn hgetdel(call: &mut Call, words: &Words) -> Result {
    let (key, fields) = (words[1], &words[4..]);
    call.keys.collection(key, Hash)?;
    if &lower(words[2])[..] != b"fields" {
        return fail("ERR Mandatory argument FIELDS is missing or not at the right position");
    }
    if at_least(1, words[3], "ERR Number of fields must be a positive integer")? != fields.len() {
        return fail("ERR The `numfields` parameter must match the number of arguments");
    }
    call.reply.array(fields.len());
    fields.iter().try_for_each(|field| {
        call.reply.bulk_or_null(call.keys.collection(key, Hash)?.get(field).map(Member::value));
        call.remove(key, Hash, field).map(drop)
    })
}

pub fn hstrlen(call: &mut Call, words: &Words) -> Result {
    let field = call.keys.collection(words[1], Hash)?.get(words[2]);
    call.reply.integer(field.map_or(0, |it| it.value().len()));
    Ok(())
}

pub fn list(call: &mut Call, words: &Words, part: fn(&Member) -> &[u8]) -> Result {
    let hash = call.keys.collection(words[1], Hash)?;
    call.budget.visit(hash.len())?;
    call.reply.bulks(call.budget.timed(hash.listed().into_iter()).map(part));
    Ok(())
}

pub fn hgetall(call: &mut Call, words: &Words) -> Result {
    let hash = call.keys.collection(words[1], Hash)?;
    call.budget.visit(hash.len())?;
    call.reply.map(hash.len());
    for field in call.budget.timed(hash.listed().into_iter()) {
        call.reply.bulk(field.name());
        call.reply.bulk(field.value());
    }
    Ok(())
}

/// Counts the new fields.
fn put_fields(call: &mut Call, words: &Words) -> Result<usize> {
    let (key, pairs) = (words[1], pairs(&words[2..]).ok_or_else(|| Error::arity(&name(words)))?);
    let before = call.keys.collection(key, Hash)?.len();
    for [field, value] in pairs {
        call.edit(Edit::PutField { key, field, value })?;
    }
    Ok(call.keys.collection(key, Hash)?.len() - before)
}

pub fn hset(call: &mut Call, words: &Words) -> Result {
    put_fields(call, words).map(|added| call.reply.integer(added))
}

pub fn hmset(call: &mut Call, words: &Words) -> Result {
    put_fields(call, words).map(|_| call.reply.ok())
}

pub fn hsetnx(call: &mut Call, words: &Words) -> Result {
    let (key, field, value) = (words[1], words[2], words[3]);
    let is_free = call.keys.collection(key, Hash)?.get(field).is_none();
    call.reply.flag(is_free);
    if is_free { call.edit(Edit::PutField { key, field, value }) } else { Ok(()) }
}
