//! Numbers, in strings and in the fields of hashes.

use super::Words;
use super::strings::store_keeping_deadline;
use crate::call::Call;
use crate::data::{Keyspace, Kind, Member};
use crate::error::{Error, Result, fail};
use crate::format::edit::Edit;
use crate::text::extended::Extended;
use crate::text::number::integer;

const OVERFLOW: Error = Error::new("ERR increment or decrement would overflow");

pub fn add(call: &mut Call, words: &Words, amount: i64) -> Result {
    let old = call.keys.string(words[1])?.map_or(Ok(0), integer)?;
    let new = old.checked_add(amount).ok_or(OVERFLOW)?;
    call.reply.integer(new);
    store_keeping_deadline(call, words[1], itoa::Buffer::new().format(new).as_bytes())
}

pub fn incrby(call: &mut Call, words: &Words) -> Result {
    add(call, words, integer(words[2])?)
}

pub fn decrby(call: &mut Call, words: &Words) -> Result {
    let amount = integer(words[2])?.checked_neg();
    add(call, words, amount.ok_or(Error::new("ERR decrement would overflow"))?)
}

pub fn incrbyfloat(call: &mut Call, words: &Words) -> Result {
    let old = Extended::parse(call.keys.string(words[1])?.unwrap_or(b"0"), &mut call.budget)?;
    let new = old.add_as_text(Extended::parse(words[2], &mut call.budget)?)?;
    call.reply.bulk(new.as_bytes());
    store_keeping_deadline(call, words[1], new.as_bytes())
}

fn field_or_zero<'a>(keys: &'a Keyspace, words: &Words) -> Result<&'a [u8]> {
    Ok(keys.collection(words[1], Kind::Hash)?.get(words[2]).map_or(b"0", Member::value))
}

pub fn hincrby(call: &mut Call, words: &Words) -> Result {
    let amount = integer(words[3])?;
    let old =
        integer(field_or_zero(&call.keys, words)?).or(fail("ERR hash value is not an integer"))?;
    let new = old.checked_add(amount).ok_or(OVERFLOW)?;
    call.reply.integer(new);
    call.edit(Edit::PutField {
        key: words[1],
        field: words[2],
        value: itoa::Buffer::new().format(new).as_bytes(),
    })
}

pub fn hincrbyfloat(call: &mut Call, words: &Words) -> Result {
    let amount = Extended::parse(words[3], &mut call.budget)?;
    if !amount.is_finite() {
        return fail("ERR value is NaN or Infinity");
    }
    let old = Extended::parse(field_or_zero(&call.keys, words)?, &mut call.budget);
    let new = old.or(fail("ERR hash value is not a float"))?.add_as_text(amount)?;
    call.reply.bulk(new.as_bytes());
    call.edit(Edit::PutField { key: words[1], field: words[2], value: new.as_bytes() })
}
