//! `EVAL` and its kin.

use super::Words;
use super::arguments::{are_flush_options, lower};
use crate::call::Call;
use crate::data::{Digest, script_size};
use crate::error::{Error, Result, fail, quoted};
use crate::format::edit::Edit;
use crate::rules::{Category, Rules};
use crate::script::{self, Access};
use crate::text::number::integer;

const NO_SCRIPT: Error = Error::new("NOSCRIPT No matching script. Please use EVAL.");
/// Loaded scripts may take one part in so many of a group's memory.
const SHARE: usize = 16;
const LEAST_SHARE_BYTES: usize = 1 << 20;
const SHARE_IS_FULL: Error = Error::new(
    "OOM loaded scripts may take only a sixteenth of a group's memory: send SCRIPT FLUSH",
);

/// As `EVALSHA` takes it.
pub fn parse_digest(word: &[u8]) -> Option<Digest> {
    Digest::try_from(word).ok().map(|digest| digest.map(|it| it.to_ascii_lowercase()))
}

fn keys_and_arguments<'a, 'b>(words: &'b Words<'a>) -> Result<(&'b Words<'a>, &'b Words<'a>)> {
    let count =
        usize::try_from(integer(words[2])?).or(fail("ERR Number of keys can't be negative"))?;
    words[3..]
        .split_at_checked(count)
        .ok_or(Error::new("ERR Number of keys can't be greater than number of args"))
}

pub fn eval(call: &mut Call, words: &Words, access: Access) -> Result {
    let (keys, arguments) = keys_and_arguments(words)?;
    let digest = compile(call, words[1])?;
    // The owner must have it too, for a later `EVALSHA`. It may be a new owner, or have forgotten it.
    if call.keys.script(&digest).is_none() {
        call.require_owner()?;
    }
    script::run(call, &digest, keys, arguments, access)
}

pub fn evalsha(call: &mut Call, words: &Words, access: Access) -> Result {
    let digest = parse_digest(words[1]).ok_or(NO_SCRIPT)?;
    let (keys, arguments) = keys_and_arguments(words)?;
    if !call.scripting.has_compiled(&call.keys, &digest) {
        let Some(source) = call.keys.script(&digest).cloned() else {
            return call.require_owner().and(Err(NO_SCRIPT));
        };
        compile(call, &source)?;
    }
    script::run(call, &digest, keys, arguments, access)
}

fn compile(call: &mut Call, source: &[u8]) -> Result<Digest> {
    call.budget.spend(source.len() / 4)?;
    let digest = call.scripting.digest_of(source);
    if !call.scripting.has_compiled(&call.keys, &digest) {
        script::compile(call, &digest, source)?;
    }
    Ok(digest)
}

/// Whether a script that has been compiled goes into the data. If not, it is known as one from `EVAL` is.
fn may_keep(call: &Call, source: &[u8]) -> Result<bool> {
    let (limit, size) = (call.context.max_memory_bytes, script_size(source));
    let (share, scripts) = (limit / SHARE, call.keys.script_bytes() + size);
    if call.rules.as_ref().is_some_and(|it| !Rules(it).allows(Category::Write)) {
        // This user may cost no other a key, a write or a script.
        Ok(scripts <= share / 2 && call.keys.bytes() + size <= limit - share)
    } else if scripts <= share.max(LEAST_SHARE_BYTES) {
        Ok(true)
    } else {
        Err(SHARE_IS_FULL)
    }
}

pub fn script(call: &mut Call, words: &Words) -> Result {
    call.require_owner()?;
    match (&lower(words[1])[..], &words[2..]) {
        (b"load", [source]) => {
            let digest = compile(call, source)?;
            call.reply.bulk(&digest);
            if call.keys.script(&digest).is_none() && may_keep(call, source)? {
                call.edit(Edit::LoadScript { source })?;
            }
        }
        (b"exists", digests @ [_, ..]) => {
            let is_known = |it| {
                call.scripting.has_compiled(&call.keys, &it) || call.keys.script(&it).is_some()
            };
            call.reply.array(digests.len());
            digests
                .iter()
                .for_each(|word| call.reply.flag(parse_digest(word).is_some_and(is_known)));
        }
        // A server asks this on behalf of a group that lacks the script.
        (b"show", [digest]) => match parse_digest(digest).and_then(|it| call.keys.script(&it)) {
            Some(source) => call.reply.bulk(source),
            None => call.reply.null(),
        },
        (b"flush", options) if are_flush_options(options) => {
            call.reply.ok();
            call.edit(Edit::FlushScripts)?;
        }
        (b"flush", _) => return fail("ERR SCRIPT FLUSH only support SYNC|ASYNC option"),
        (b"kill", []) => return fail("NOTBUSY No scripts in execution right now."),
        (name @ (b"load" | b"exists" | b"kill"), _) => {
            return Err(Error::arity(&format!("script|{}", quoted(name))));
        }
        _ => return Err(format!("ERR unsupported subcommand '{}'", quoted(words[1])).into()),
    }
    Ok(())
}
