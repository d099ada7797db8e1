//! Consumer groups, their consumers, and the changes to their pending entries.

use super::entries::put_head;
use super::{
    Subcommand, bad_subcommand, bound, id, ids, no_group, put, remove, stream, subcommand,
};
use crate::call::Call;
use crate::commands::Words;
use crate::commands::arguments::{End, take_option};
use crate::data::Kind;
use crate::data::stream::{Consumer, Group, Head, Id, Pending};
use crate::error::{Result, fail};
use crate::format::effects::NO_EVENT;
use crate::limits::{MAX_KEY_BYTES, MAX_WRITE_BYTES, NAME_TOO_LARGE};
use crate::text::number::{Short, integer};

/// A consumer that gets nothing is noted as seen only this often, so that to ask is seldom to write.
const SEEN_EVERY_MS: u64 = 1000;
/// In one request.
const MOST_REWOUND: usize = 10_000;

const SUBCOMMANDS: &[Subcommand] = &[
    ("create", -5, "key group id|$ [MKSTREAM] [ENTRIESREAD count]"),
    ("setid", -5, "key group id|$ [ENTRIESREAD count]"),
    ("destroy", 4, "key group"),
    ("createconsumer", 5, "key group consumer"),
    ("delconsumer", 5, "key group consumer"),
];

/// A consumer group that exists.
#[derive(Clone, Copy)]
pub(super) struct GroupAt<'a> {
    pub key: &'a [u8],
    pub name: &'a [u8],
}

impl GroupAt<'_> {
    pub fn put(self, call: &mut Call, group: Group) -> Result {
        put(call, self.key, &Group::name(self.name), &group.value())
    }

    /// Creates the consumer if need be, and says whether it did.
    pub fn enrol(self, call: &mut Call, consumer: &[u8]) -> Result<bool> {
        let is_new = stream(&call.keys, self.key)?.consumer(self.name, consumer).is_none();
        if is_new {
            check_name(call, consumer)?;
            call.announce("xgroup-createconsumer");
            let new = Consumer { seen_ms: call.now_ms(), active_ms: None };
            put(call, self.key, &Consumer::name(self.name, consumer), &new.value())?;
        }
        Ok(is_new)
    }

    /// Does a consumer's work, which says whether that got any entries. Its edits cause no event, and a full group has room for them.
    pub fn serve(
        self,
        call: &mut Call,
        consumer: &[u8],
        work: impl FnOnce(&mut Call) -> Result<bool>,
    ) -> Result {
        call.require_owner()?;
        let (bytes, version, now_ms) = (call.keys.bytes(), call.keys.version(), call.now_ms());
        self.enrol(call, consumer)?;
        call.announce(NO_EVENT);
        let is_active = work(call)?;
        let old =
            stream(&call.keys, self.key)?.consumer(self.name, consumer).expect("it is enrolled");
        let new =
            Consumer { seen_ms: now_ms, active_ms: is_active.then_some(now_ms).or(old.active_ms) };
        let is_due = call.keys.version() > version || old.seen_ms.abs_diff(now_ms) >= SEEN_EVERY_MS;
        if is_due && new.value() != old.value() {
            put(call, self.key, &Consumer::name(self.name, consumer), &new.value())?;
        }
        call.delivery_bytes += call.keys.bytes().saturating_sub(bytes);
        Ok(())
    }

    /// Makes an entry pending, in place of any that it was.
    pub fn assign(self, call: &mut Call, id: Id, new: Pending) -> Result {
        let owned = |consumer: &[u8]| Pending::name(self.name, Some(consumer), id);
        let old = self.consumer_of(call, id)?;
        if old.as_deref() != Some(new.consumer) {
            old.map(|it| remove(call, self.key, &owned(&it))).transpose()?;
            put(call, self.key, &owned(new.consumer), b"")?;
        }
        put(call, self.key, &Pending::name(self.name, None, id), &new.value())
    }

    /// Says whether the entry was pending.
    pub fn acknowledge(self, call: &mut Call, id: Id) -> Result<bool> {
        let Some(old) = remove(call, self.key, &Pending::name(self.name, None, id))? else {
            return Ok(false);
        };
        remove(call, self.key, &Pending::name(self.name, Some(Pending::of(&old).consumer), id))
            .map(|_| true)
    }

    fn consumer_of(self, call: &mut Call, id: Id) -> Result<Option<Short>> {
        call.budget.search(self.name)?;
        Ok(stream(&call.keys, self.key)?.pending(self.name, id).map(|it| it.consumer.into()))
    }

    fn destroy(self, call: &mut Call) -> Result {
        for ranks in stream(&call.keys, self.key)?.group_ranks(self.name) {
            call.remove_range(self.key, Kind::Stream, ranks)?;
        }
        remove(call, self.key, &Group::name(self.name)).map(drop)
    }

    /// Gives the number of its pending entries.
    fn remove_consumer(self, call: &mut Call, consumer: &[u8]) -> Result<usize> {
        let held = stream(&call.keys, self.key)?;
        let ranks = held.pending_ranks(self.name, Some(consumer), Id::ALL);
        let ids = Vec::from_iter(call.budget.visit_each(held.0.range(ranks.clone()))?.map(Id::of));
        call.remove_range(self.key, Kind::Stream, ranks)?;
        for &id in &ids {
            remove(call, self.key, &Pending::name(self.name, None, id))?;
        }
        remove(call, self.key, &Consumer::name(self.name, consumer))?;
        Ok(ids.len())
    }
}

/// Has a group read its last entries again, as far as they are pending and have had no delivery. An entry that another
/// has been read after stays pending, or that one would be delivered twice.
pub fn rewind(call: &mut Call, key: &[u8], name: &[u8]) -> Result {
    let (at, held) = (GroupAt { key, name }, stream(&call.keys, key)?);
    let Some(old) = held.group(name) else { return Ok(()) };
    let read = held.0.range(held.entry_ranks(Id::ZERO..=old.last_delivered).rev()).map(Id::of);
    let is_back = |id: &Id| held.pending(name, *id).is_some_and(|it| it.deliveries == 0);
    let (ids, mut group) = (Vec::from_iter(read.take(MOST_REWOUND).take_while(is_back)), old);
    call.announce(NO_EVENT);
    for id in ids {
        if call.written_bytes() < MAX_WRITE_BYTES / 4 * 3 {
            at.acknowledge(call, id)?;
            let entries_read = group.entries_read.and_then(|it| it.checked_sub(1));
            group = Group { last_delivered: id.previous().unwrap_or_default(), entries_read };
        }
    }
    call.announce("xgroup-setid");
    if group.last_delivered == old.last_delivered { Ok(()) } else { at.put(call, group) }
}

/// Each pending entry repeats it.
fn check_name(call: &mut Call, name: &[u8]) -> Result {
    if name.len() > MAX_KEY_BYTES { Err(call.budget.refuse(NAME_TOO_LARGE)) } else { Ok(()) }
}

pub fn xgroup(call: &mut Call, words: &Words) -> Result {
    let Some(verb) = subcommand(call, words, SUBCOMMANDS)? else { return Ok(()) };
    let (at, mut rest) =
        (GroupAt { key: words[2], name: words[3] }, words.get(5..).unwrap_or_default());
    let (mut makes_stream, mut entries_read) = (false, None);
    while let Some(option) = take_option(&mut rest) {
        match (&option[..], rest) {
            (b"mkstream", _) if &verb[..] == b"create" => makes_stream = true,
            (b"entriesread", [count, more @ ..]) => match integer(count)? {
                ..-1 => return fail("ERR value for ENTRIESREAD must be positive or -1"),
                count => (entries_read, rest) = (u64::try_from(count).ok(), more),
            },
            _ => return Err(bad_subcommand(words)),
        }
    }
    let held = stream(&call.keys, at.key)?;
    if !held.exists() && !makes_stream {
        return fail(
            "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use \
             the MKSTREAM option to create an empty stream automatically.",
        );
    }
    let entries_read = entries_read.map(|it| it.min(held.entries_added()));
    let starting_at = |parse: fn(&[u8]) -> Result<Id>| {
        let id = if words[4] == b"$" { Ok(held.last_id()) } else { parse(words[4]) };
        id.map(|last_delivered| Group { last_delivered, entries_read })
    };
    let exists = held.group(at.name).is_some();
    match &verb[..] {
        b"create" if words.len() <= 8 => {
            let (group, has_stream) = (starting_at(id)?, held.exists());
            if exists {
                return fail("BUSYGROUP Consumer Group name already exists");
            }
            check_name(call, at.name)?;
            call.announce("xgroup-create");
            if !has_stream {
                put_head(call, at.key, Head::default())?;
            }
            call.reply.ok();
            at.put(call, group)
        }
        b"destroy" => {
            call.announce("xgroup-destroy");
            call.reply.flag(exists);
            at.destroy(call)
        }
        b"setid" | b"createconsumer" | b"delconsumer" if !exists => Err(no_group(at.key, at.name)),
        b"setid" if words.len() <= 7 => {
            let group =
                starting_at(
                    |word| if word.len() == 1 { bound(word, End::Front) } else { id(word) },
                )?;
            call.announce("xgroup-setid");
            call.reply.ok();
            at.put(call, group)
        }
        b"createconsumer" => at.enrol(call, words[4]).map(|is_new| call.reply.flag(is_new)),
        b"delconsumer" => {
            call.announce("xgroup-delconsumer");
            at.remove_consumer(call, words[4]).map(|count| call.reply.integer(count))
        }
        _ => Err(bad_subcommand(words)),
    }
}

pub fn xack(call: &mut Call, words: &Words) -> Result {
    let (at, mut count) = (GroupAt { key: words[1], name: words[2] }, 0);
    if stream(&call.keys, at.key)?.group(at.name).is_some() {
        for id in ids(&words[3..])? {
            count += usize::from(at.acknowledge(call, id)?);
        }
    }
    call.reply.integer(count);
    Ok(())
}
