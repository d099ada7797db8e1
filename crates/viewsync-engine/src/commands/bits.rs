//! Strings as bitmaps. Bit 0 is the highest of the first byte.

use super::Words;
use super::arguments::lower;
use super::strings::{patch, span};
use crate::call::Call;
use crate::error::{Error, Result, SYNTAX, fail};
use crate::text::number::integer;

/// A bit's byte, and its mask there.
fn locate(word: &[u8]) -> Result<(usize, u8)> {
    let bit = integer(word).ok().and_then(|it| u32::try_from(it).ok());
    let bit = bit.ok_or(Error::new("ERR bit offset is not an integer or out of range"))?;
    Ok((bit as usize / 8, 0x80 >> (bit % 8)))
}

fn byte_at(call: &Call, key: &[u8], offset: usize) -> Result<Option<u8>> {
    Ok(call.keys.string(key)?.and_then(|string| string.get(offset)).copied())
}

pub fn getbit(call: &mut Call, words: &Words) -> Result {
    let (offset, mask) = locate(words[2])?;
    call.reply.flag(byte_at(call, words[1], offset)?.unwrap_or(0) & mask != 0);
    Ok(())
}

pub fn setbit(call: &mut Call, words: &Words) -> Result {
    let (offset, mask) = locate(words[2])?;
    let bit = match words[3] {
        b"0" => 0,
        b"1" => mask,
        _ => return fail("ERR bit is not an integer or out of range"),
    };
    let old = byte_at(call, words[1], offset)?;
    let new = old.unwrap_or(0) & !mask | bit;
    call.reply.flag(old.unwrap_or(0) & mask != 0);
    if old == Some(new) { Ok(()) } else { patch(call, words[1], offset, &[new]) }
}

pub fn bitcount(call: &mut Call, words: &Words) -> Result {
    let (start, end, unit) = match words[2..] {
        [] => (0, -1, lower(b"byte")),
        [start, end] => (integer(start)?, integer(end)?, lower(b"byte")),
        [start, end, unit] => (integer(start)?, integer(end)?, lower(unit)),
        _ => return Err(SYNTAX),
    };
    let width = match &unit[..] {
        b"byte" => 8,
        b"bit" => 1,
        _ => return Err(SYNTAX),
    };
    let string = call.keys.string(words[1])?.unwrap_or_default();
    let units = span(start, end, string.len() * 8 / width);
    let (first, after) = (units.start * width, units.end * width);

    let bytes = &string[first / 8..after / 8];
    call.budget.spend_on_bytes(bytes.len())?;
    let in_byte_before =
        |bit: usize| string.get(bit / 8).map_or(0, |it| (it & !(0xff >> (bit % 8))).count_ones());
    let ones: u32 = bytes.iter().map(|byte| byte.count_ones()).sum();
    call.reply.integer((ones + in_byte_before(after) - in_byte_before(first)) as usize);
    Ok(())
}
