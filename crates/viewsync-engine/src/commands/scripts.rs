//! `EVAL` and its kin.

use super::Words;
use super::arguments::{are_flush_options, lower};
use crate::call::Call;
use crate::data::{Digest, digest};
use crate::error::{Error, Result, fail, quoted};
use crate::format::edit::Edit;
use crate::script::{self, Access};
use crate::text::number::integer;

const NO_SCRIPT: Error = Error::new("NOSCRIPT No matching script. Please use EVAL.");

fn parse_digest(word: &[u8]) -> Option<Digest> {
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
    let digest = digest(source);
    if !call.scripting.has_compiled(&call.keys, &digest) {
        script::compile(call, &digest, source)?;
    }
    Ok(digest)
}

pub fn script(call: &mut Call, words: &Words) -> Result {
    call.require_owner()?;
    match (&lower(words[1])[..], &words[2..]) {
        (b"load", [source]) => {
            let digest = compile(call, source)?;
            call.reply.bulk(&digest);
            if call.keys.script(&digest).is_none() {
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
