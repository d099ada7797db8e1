//! Deadlines.

use super::Words;
use super::arguments::{lower, name};
use crate::call::Call;
use crate::error::{Error, Result, fail, quoted};
use crate::format::edit::Edit;
use crate::text::number::integer;

/// How a command gives a time.
#[derive(Clone, Copy, PartialEq)]
pub struct Unit {
    ms: i64,
    is_absolute: bool,
}

pub const SECONDS: Unit = Unit { ms: 1000, is_absolute: false };
pub const MILLISECONDS: Unit = Unit { ms: 1, is_absolute: false };
pub const UNIX_SECONDS: Unit = Unit { ms: 1000, is_absolute: true };
pub const UNIX_MILLISECONDS: Unit = Unit { ms: 1, is_absolute: true };

#[derive(Clone, Copy)]
pub struct Deadline {
    pub unix_ms: i64,
    /// The key is to be deleted now.
    pub has_passed: bool,
}

impl Unit {
    pub fn of_option(option: &[u8]) -> Option<Unit> {
        match option {
            b"ex" => Some(SECONDS),
            b"px" => Some(MILLISECONDS),
            b"exat" => Some(UNIX_SECONDS),
            b"pxat" => Some(UNIX_MILLISECONDS),
            _ => None,
        }
    }

    fn origin_ms(self, call: &Call) -> i64 {
        if self.is_absolute { 0 } else { call.now_ms() }
    }

    fn deadline(self, call: &Call, words: &Words, amount: i64) -> Result<Deadline> {
        let unix_ms =
            amount.checked_mul(self.ms).and_then(|ms| ms.checked_add(self.origin_ms(call)));
        let unix_ms = unix_ms.ok_or_else(|| invalid(words))?;
        Ok(Deadline {
            unix_ms,
            has_passed: amount <= 0 || unix_ms as u64 <= call.context.expired_before_ms,
        })
    }

    /// As `SET` and its kin take one, which is only if it is positive.
    pub fn positive_deadline(self, call: &Call, words: &Words, amount: &[u8]) -> Result<Deadline> {
        match integer(amount)? {
            ..=0 => Err(invalid(words)),
            amount => self.deadline(call, words, amount),
        }
    }
}

/// Whether a command may set a deadline, or tell the time. It errs only towards yes.
pub fn takes_the_time(words: &[&[u8]]) -> bool {
    let is_any = |word: &[u8], names: &[&str]| {
        names.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes()))
    };
    match words {
        [name, _, _, options @ ..] if is_any(name, &["set"]) => {
            options.iter().any(|it| is_any(it, &["ex", "px", "exat", "pxat"]))
        }
        [name, ..] => {
            is_any(name, &["setex", "psetex", "msetex", "getex", "restore", "time"])
                || is_any(name, &["expire", "pexpire", "expireat", "pexpireat"])
                || is_any(name, &["eval", "evalsha", "eval_ro", "evalsha_ro"])
                || is_any(name, &["xadd", "xreadgroup", "xclaim", "xautoclaim"])
        }
        [] => false,
    }
}

fn invalid(words: &Words) -> Error {
    format!("ERR invalid expire time in '{}' command", name(words)).into()
}

/// Stores a value whose deadline has passed. That may make no edit, but only the owner's time can say so.
pub fn store_expired(call: &mut Call, key: &[u8]) -> Result {
    call.require_owner()?;
    call.delete(key).map(drop)
}

/// For a key that exists.
pub fn set_deadline(call: &mut Call, key: &[u8], deadline: Deadline) -> Result {
    let deadline_ms = Some(deadline.unix_ms as u64);
    call.edit(if deadline.has_passed {
        Edit::Delete { key }
    } else {
        Edit::Deadline { key, deadline_ms }
    })
}

/// Says whether there was one.
pub fn clear_deadline(call: &mut Call, key: &[u8]) -> Result<bool> {
    let has_one = call.keys.deadline_ms(key).is_some();
    if has_one {
        call.edit(Edit::Deadline { key, deadline_ms: None })?;
    }
    Ok(has_one)
}

pub fn expire(call: &mut Call, words: &Words, unit: Unit) -> Result {
    let [mut nx, mut xx, mut gt, mut lt] = [false; 4];
    for option in &words[3..] {
        match &lower(option)[..] {
            b"nx" => nx = true,
            b"xx" => xx = true,
            b"gt" => gt = true,
            b"lt" => lt = true,
            _ => return Err(format!("ERR Unsupported option {}", quoted(option)).into()),
        }
    }
    if nx && (xx || gt || lt) {
        return fail("ERR NX and XX, GT or LT options at the same time are not compatible");
    }
    if gt && lt {
        return fail("ERR GT and LT options at the same time are not compatible");
    }
    if gt || lt {
        call.require_owner()?;
    }
    let new = unit.deadline(call, words, integer(words[2])?)?;
    let is_allowed = call.keys.get(words[1]).is_some_and(|entry| match entry.deadline_ms() {
        None => !xx && !gt,
        Some(old) => !nx && (!gt || new.unix_ms > old as i64) && (!lt || new.unix_ms < old as i64),
    });
    if is_allowed {
        set_deadline(call, words[1], new)?;
    }
    call.reply.flag(is_allowed);
    Ok(())
}

/// Unless two clocks are far apart, a new key is never said to have more time than it was given.
pub fn ttl(call: &mut Call, words: &Words, unit: Unit) -> Result {
    const FAR_APART_MS: u64 = 100;
    let origin_ms = (unit.origin_ms(call) as u64)
        .min(call.context.expired_before_ms.saturating_add(FAR_APART_MS));
    let rounded = |at: u64| {
        let ms = at.saturating_sub(origin_ms);
        ((ms + unit.ms as u64 / 2) / unit.ms as u64) as i64
    };
    let answer =
        call.keys.get(words[1]).map_or(-2, |entry| entry.deadline_ms().map_or(-1, rounded));
    call.reply.integer(answer);
    Ok(())
}

pub fn persist(call: &mut Call, words: &Words) -> Result {
    let had_one = clear_deadline(call, words[1])?;
    call.reply.flag(had_one);
    Ok(())
}
