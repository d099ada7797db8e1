//! Strings.

use std::ops::Range;

use super::Words;
use super::arguments::{lower, name, take, take_option};
use super::expiry::{Deadline, Unit, clear_deadline, set_deadline, store_expired};
use crate::call::Call;
use crate::error::{Error, Result, SYNTAX, fail};
use crate::format::edit::Edit;
use crate::limits::{MAX_VALUE_BYTES, VALUE_TOO_LARGE};
use crate::text::number::integer;

pub fn get(call: &mut Call, words: &Words) -> Result {
    call.reply.bulk_or_null(call.keys.string(words[1])?);
    Ok(())
}

pub fn mget(call: &mut Call, words: &Words) -> Result {
    call.reply.array(words.len() - 1);
    for key in &words[1..] {
        call.reply.bulk_or_null(call.keys.string(key).unwrap_or(None));
    }
    Ok(())
}

pub fn strlen(call: &mut Call, words: &Words) -> Result {
    call.reply.integer(call.keys.string(words[1])?.unwrap_or_default().len());
    Ok(())
}

pub fn getrange(call: &mut Call, words: &Words) -> Result {
    let (start, end) = (integer(words[2])?, integer(words[3])?);
    let string = call.keys.string(words[1])?.unwrap_or_default();
    call.reply.bulk(&string[span(start, end, string.len())]);
    Ok(())
}

/// From `start` to `end`, both included, where -1 is the last. Unlike in a list, an end before the first means the first.
pub fn span(start: i64, end: i64, len: usize) -> Range<usize> {
    let place = |index: i64| (if index < 0 { index + len as i64 } else { index }).max(0) as usize;
    let span = place(start)..len.min(place(end) + 1);
    if span.is_empty() || (end < start && start < 0) { 0..0 } else { span }
}

fn digest_of(call: &mut Call, key: &[u8]) -> Result<Option<String>> {
    let Some(string) = call.keys.string(key)? else { return Ok(None) };
    call.budget.spend_on_bytes(string.len())?;
    Ok(Some(format!("{:016x}", xxhash_rust::xxh3::xxh3_64(string))))
}

fn has_digest(call: &mut Call, key: &[u8], wanted: &[u8]) -> Result<bool> {
    match digest_of(call, key)? {
        Some(its) if its.len() != wanted.len() => {
            fail("ERR must be exactly 16 hexadecimal characters")
        }
        its => Ok(its.is_some_and(|its| its.as_bytes().eq_ignore_ascii_case(wanted))),
    }
}

pub fn digest(call: &mut Call, words: &Words) -> Result {
    let digest = digest_of(call, words[1])?;
    call.reply.bulk_or_null(digest.as_ref().map(String::as_bytes));
    Ok(())
}

#[derive(Clone, Copy)]
enum Condition<'a> {
    Missing,
    Exists,
    Equals(&'a [u8]),
    Differs(&'a [u8]),
    HasDigest(&'a [u8]),
    LacksDigest(&'a [u8]),
}

impl<'a> Condition<'a> {
    /// The one that an option names, if it is one that compares with the next word.
    fn comparison(option: &[u8]) -> Option<fn(&'a [u8]) -> Condition<'a>> {
        match option {
            b"ifeq" => Some(Condition::Equals),
            b"ifne" => Some(Condition::Differs),
            b"ifdeq" => Some(Condition::HasDigest),
            b"ifdne" => Some(Condition::LacksDigest),
            _ => None,
        }
    }

    fn holds(self, call: &mut Call, key: &[u8]) -> Result<bool> {
        Ok(match self {
            Condition::Missing => call.keys.get(key).is_none(),
            Condition::Exists => call.keys.get(key).is_some(),
            Condition::Equals(value) => call.keys.string(key)? == Some(value),
            Condition::Differs(value) => call.keys.string(key)? != Some(value),
            Condition::HasDigest(digest) => has_digest(call, key, digest)?,
            Condition::LacksDigest(digest) => !has_digest(call, key, digest)?,
        })
    }
}

/// Whether an option of `SET` names a [`Condition`].
pub fn is_condition(option: &[u8]) -> bool {
    let start = option.get(..2).unwrap_or_default();
    [b"nx", b"xx", b"if"].iter().any(|it| start.eq_ignore_ascii_case(*it))
}

/// Those of `SET`, `MSETEX` and `GETEX`.
#[derive(Default)]
struct Options<'a> {
    condition: Option<Condition<'a>>,
    returns_old: bool,
    expiry: Option<(Unit, &'a [u8])>,
    /// `KEEPTTL` for `SET`, and `PERSIST` for `GETEX`.
    has_other_expiry: bool,
}

impl<'a> Options<'a> {
    /// An option may be repeated, but not be joined by a rival.
    fn parse(mut rest: &Words<'a>, is_set: bool) -> Result<Options<'a>> {
        let mut options = Options::default();
        while let Some(option) = take_option(&mut rest) {
            if let Some(comparison) = Condition::comparison(&option).filter(|_| is_set) {
                options.require(comparison(take(&mut rest)?))?;
                continue;
            }
            match (&option[..], is_set) {
                (b"nx", true) => options.require(Condition::Missing)?,
                (b"xx", true) => options.require(Condition::Exists)?,
                (b"get", true) => options.returns_old = true,
                (b"keepttl", true) | (b"persist", false) => options.has_other_expiry = true,
                _ => {
                    let unit = Unit::of_option(&option).ok_or(SYNTAX)?;
                    if options
                        .expiry
                        .replace((unit, take(&mut rest)?))
                        .is_some_and(|old| old.0 != unit)
                    {
                        return Err(SYNTAX);
                    }
                }
            }
        }
        if options.has_other_expiry && options.expiry.is_some() { Err(SYNTAX) } else { Ok(options) }
    }

    fn require(&mut self, new: Condition<'a>) -> Result {
        let is_rival = |old| std::mem::discriminant(&old) != std::mem::discriminant(&new);
        if self.condition.replace(new).is_some_and(is_rival) { Err(SYNTAX) } else { Ok(()) }
    }

    fn deadline(&self, call: &Call, words: &Words) -> Result<Option<Deadline>> {
        self.expiry.map(|(unit, amount)| unit.positive_deadline(call, words, amount)).transpose()
    }

    fn store(
        &self,
        call: &mut Call,
        [key, value]: [&[u8]; 2],
        deadline: Option<Deadline>,
    ) -> Result {
        match self.has_other_expiry {
            true => {
                call.announce("set");
                store_keeping_deadline(call, key, value)
            }
            false => store(call, key, value, deadline),
        }
    }
}

fn store(call: &mut Call, key: &[u8], value: &[u8], deadline: Option<Deadline>) -> Result {
    if deadline.is_some_and(|it| it.has_passed) {
        return store_expired(call, key);
    }
    call.edit(Edit::Set { key, value, deadline_ms: deadline.map(|it| it.unix_ms as u64) })
}

pub fn store_keeping_deadline(call: &mut Call, key: &[u8], value: &[u8]) -> Result {
    call.edit(Edit::Set { key, value, deadline_ms: call.keys.deadline_ms(key) })
}

pub fn set(call: &mut Call, words: &Words) -> Result {
    let (key, value) = (words[1], words[2]);
    let options = Options::parse(&words[3..], true)?;
    let deadline = options.deadline(call, words)?;
    let is_allowed = options.condition.map_or(Ok(true), |it| it.holds(call, key))?;
    match (options.returns_old, is_allowed) {
        (true, _) => get(call, words)?,
        (false, true) => call.reply.ok(),
        (false, false) => call.reply.null(),
    }
    if is_allowed { options.store(call, [key, value], deadline) } else { Ok(()) }
}

pub fn msetex(call: &mut Call, words: &Words) -> Result {
    let count = integer(words[1]).ok().filter(|count| (1..=i32::MAX.into()).contains(count));
    let count = count.ok_or(Error::new("ERR invalid numkeys value"))? as usize;
    let parts = words[2..].split_at_checked(2 * count);
    let (pairs, rest) = parts.ok_or(Error::new("ERR wrong number of key-value pairs"))?;
    let (pairs, options) = (pairs.as_chunks().0, Options::parse(rest, true)?);
    let exists = |[key, _]: &[&[u8]; 2]| call.keys.get(key).is_some();
    let is_allowed = match (options.condition, options.returns_old) {
        (None, false) => true,
        (Some(Condition::Missing), false) => !pairs.iter().any(exists),
        (Some(Condition::Exists), false) => pairs.iter().all(exists),
        _ => return Err(SYNTAX),
    };
    let deadline = options.deadline(call, words)?;
    call.reply.flag(is_allowed);
    pairs.iter().filter(|_| is_allowed).try_for_each(|&pair| options.store(call, pair, deadline))
}

pub fn setex(call: &mut Call, words: &Words, unit: Unit) -> Result {
    let deadline = unit.positive_deadline(call, words, words[2])?;
    call.reply.ok();
    store(call, words[1], words[3], Some(deadline))
}

fn pairs<'a, 'b>(words: &'b Words<'a>) -> Result<&'b [[&'a [u8]; 2]]> {
    super::arguments::pairs(&words[1..]).ok_or_else(|| Error::arity(&name(words)))
}

pub fn mset(call: &mut Call, words: &Words) -> Result {
    call.reply.ok();
    pairs(words)?.iter().try_for_each(|[key, value]| store(call, key, value, None))
}

pub fn msetnx(call: &mut Call, words: &Words) -> Result {
    let pairs = pairs(words)?;
    let are_free = pairs.iter().all(|[key, _]| call.keys.get(key).is_none());
    if are_free {
        pairs.iter().try_for_each(|[key, value]| store(call, key, value, None))?;
    }
    call.reply.flag(are_free);
    Ok(())
}

pub fn getset(call: &mut Call, words: &Words) -> Result {
    get(call, words)?;
    store(call, words[1], words[2], None)
}

pub fn getdel(call: &mut Call, words: &Words) -> Result {
    get(call, words)?;
    call.delete(words[1]).map(drop)
}

pub fn getex(call: &mut Call, words: &Words) -> Result {
    let options = Options::parse(&words[2..], false)?;
    get(call, words)?;
    if call.keys.get(words[1]).is_none() {
        return Ok(());
    }
    match options.deadline(call, words)? {
        Some(deadline) => set_deadline(call, words[1], deadline),
        None if options.has_other_expiry => clear_deadline(call, words[1]).map(drop),
        None => Ok(()),
    }
}

pub fn delex(call: &mut Call, words: &Words) -> Result {
    let key = words[1];
    let is_allowed = match (&words[2..], call.keys.string(key)) {
        ([], _) | ([_, _], Ok(None)) => true,
        ([_, _], Err(_)) => {
            return fail("ERR Key should be of string type if conditions are specified");
        }
        ([option, value], Ok(Some(_))) => match Condition::comparison(&lower(option)) {
            Some(comparison) => comparison(value).holds(call, key)?,
            None => return fail("ERR Invalid condition. Use IFEQ, IFNE, IFDEQ, or IFDNE"),
        },
        _ => return Err(Error::arity("delex")),
    };
    let is_deleted = is_allowed && call.delete(key)?;
    call.reply.flag(is_deleted);
    Ok(())
}

pub fn append(call: &mut Call, words: &Words) -> Result {
    match call.keys.string(words[1])? {
        None => store(call, words[1], words[2], None)?,
        Some(old) => patch(call, words[1], old.len(), words[2])?,
    }
    strlen(call, words)
}

pub fn setrange(call: &mut Call, words: &Words) -> Result {
    let offset = usize::try_from(integer(words[2])?).or(fail("ERR offset is out of range"))?;
    if !words[3].is_empty() {
        patch(call, words[1], offset, words[3])?;
    }
    strlen(call, words)
}

pub fn patch(call: &mut Call, key: &[u8], offset: usize, bytes: &[u8]) -> Result {
    let (old_len, end) = (call.keys.string(key)?.map(<[u8]>::len), offset + bytes.len());
    if end > MAX_VALUE_BYTES {
        return Err(call.budget.refuse(VALUE_TOO_LARGE));
    }
    // The edit is small, but the whole string may have to be padded, or be copied because it is shared.
    call.budget.spend_on_bytes(end.max(old_len.unwrap_or(0)))?;
    if old_len.is_none() {
        store(call, key, b"", None)?;
    }
    call.edit(Edit::Patch { key, offset, bytes })
}
