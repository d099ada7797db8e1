//! Streams: what their commands share.

pub mod claims;
pub mod entries;
pub mod groups;
pub mod info;
mod lag;
pub mod reading;

use std::ops::{Range, RangeInclusive};

use super::Words;
use super::arguments::{End, lower, name};
use crate::call::Call;
use crate::data::stream::{Id, Stream, entry_words};
use crate::data::{Keyspace, Kind, Member};
use crate::error::{Error, Result, quoted};
use crate::format::edit::Edit;
use crate::limits::Budget;
use crate::reply::Reply;
use crate::text::number::Short;

const INVALID_ID: Error = Error::new("ERR Invalid stream ID specified as stream command argument");

fn stream<'a>(keys: &'a Keyspace, key: &[u8]) -> Result<Stream<'a>> {
    keys.collection(key, Kind::Stream).map(Stream)
}

fn put(call: &mut Call, key: &[u8], name: &[u8], value: &[u8]) -> Result {
    call.edit(Edit::PutRecord { key, name, value })
}

/// Gives the record, if it was there. It is removed by rank, which spares every member a search.
fn remove(call: &mut Call, key: &[u8], name: &[u8]) -> Result<Option<Member>> {
    call.budget.search(name)?;
    let Some((rank, record)) = stream(&call.keys, key)?.0.find(name) else { return Ok(None) };
    let record = record.clone();
    call.edit(Edit::RemoveRange { key, rank, count: 1 }).map(|()| Some(record))
}

fn id_or(word: &[u8], missing_sequence: u64) -> Result<Id> {
    let number = |text: &str| text.parse().ok();
    let text = (word.len() < 128).then(|| str::from_utf8(word).ok()).flatten();
    let id = text.and_then(|text| match text.split_once('-') {
        Some((ms, sequence)) => Some(Id::new(number(ms)?, number(sequence)?)),
        None => Some(Id::new(number(text)?, missing_sequence)),
    });
    id.ok_or(INVALID_ID)
}

fn id(word: &[u8]) -> Result<Id> {
    id_or(word, 0)
}

fn ids(words: &Words) -> Result<Vec<Id>> {
    words.iter().map(|word| id(word)).collect()
}

/// One end of an interval. It may also be `-` or `+`, or be left out by a `(`.
fn bound(word: &[u8], end: End) -> Result<Id> {
    match (word, end) {
        (b"-", _) => Ok(Id::ZERO),
        (b"+", _) => Ok(Id::MAX),
        ([b'(', id @ ..], End::Front) => {
            id_or(id, 0)?.next().ok_or(Error::new("ERR invalid start ID for the interval"))
        }
        ([b'(', id @ ..], End::Back) => {
            id_or(id, u64::MAX)?.previous().ok_or(Error::new("ERR invalid end ID for the interval"))
        }
        (id, End::Front) => id_or(id, 0),
        (id, End::Back) => id_or(id, u64::MAX),
    }
}

fn interval(start: &[u8], end: &[u8]) -> Result<RangeInclusive<Id>> {
    Ok(bound(start, End::Front)?..=bound(end, End::Back)?)
}

/// An entry can have any number of fields, so its size is paid for as it is written.
fn write_entry(reply: &mut Reply, budget: &mut Budget, entry: &Member) -> Result {
    budget.spend(entry_words(entry).len())?;
    reply.array(2);
    reply.bulk(&Id::of(entry).text());
    reply.bulks(entry_words(entry));
    budget.time_item()
}

fn write_entries(call: &mut Call, key: &[u8], ranks: Range<usize>, from: End) -> Result {
    let held = stream(&call.keys, key)?;
    call.budget.visit(ranks.len())?;
    call.reply.array(ranks.len());
    let mut entries = held.0.range(from.walk(ranks));
    entries.try_for_each(|it| write_entry(&mut call.reply, &mut call.budget, it))
}

fn no_key_or_group(key: &[u8], group: &[u8], more: &str) -> Error {
    let (key, group) = (quoted(key), quoted(group));
    format!("NOGROUP No such key '{key}' or consumer group '{group}'{more}").into()
}

fn no_group(key: &[u8], group: &[u8]) -> Error {
    let (key, group) = (quoted(key), quoted(group));
    format!("NOGROUP No such consumer group '{group}' for key name '{key}'").into()
}

/// A subcommand's name, its arity as in the table, and its arguments.
type Subcommand = (&'static str, i64, &'static str);

/// Gives its name, or answers `HELP` and gives `None`.
fn subcommand(call: &mut Call, words: &Words, all: &[Subcommand]) -> Result<Option<Short>> {
    let (wanted, command) = (lower(words[1]), name(words));
    let Some(&(found, arity, _)) =
        all.iter().chain(&[("help", 2, "")]).find(|it| it.0.as_bytes() == &wanted[..])
    else {
        let (word, command) = (quoted(words[1]), command.to_uppercase());
        return Err(format!("ERR unknown subcommand '{word}'. Try {command} HELP.").into());
    };
    if !super::has_arity(words.len(), arity) {
        return Err(Error::arity(&format!("{command}|{found}")));
    } else if found != "help" {
        return Ok(Some(wanted));
    }
    call.reply.array(all.len());
    for (name, _, syntax) in all {
        call.reply.status(&format!("{} {syntax}", name.to_uppercase()));
    }
    Ok(None)
}

fn bad_subcommand(words: &Words) -> Error {
    let (word, command) = (quoted(words[1]), name(words).to_uppercase());
    format!("ERR unknown subcommand or wrong number of arguments for '{word}'. Try {command} HELP.")
        .into()
}
