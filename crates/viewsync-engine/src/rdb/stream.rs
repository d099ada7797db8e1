//! A stream in RDB: its entries in listpacks, then its IDs and counts, and then its consumer groups.

use std::collections::BTreeMap;

use super::packed::{self, Listpack, Packing};
use super::read::{Reader, length, number};
use super::{BAD_DATA, Input, put_length, put_number, put_string, require};
use crate::data::Member;
use crate::data::stream::{
    Consumer, Group, Head, Id, Pending, Stream, entry_name, entry_value, entry_words, is_record,
};
use crate::error::Result;
use crate::limits::{
    Budget, ENTRY_TOO_LARGE, MAX_KEY_BYTES, MAX_WRITE_BYTES, NAME_TOO_LARGE, STEPS_PER_SEARCH,
    WRITE_TOO_LARGE,
};
use crate::text::number::integer;

/// Each of these types adds to the one before.
pub const FIRST: u8 = 15;
/// That of Redis 7.0, which is the one that is written.
pub const WITH_COUNTS: u8 = 19;
pub const WITH_ACTIVE_TIMES: u8 = 21;
pub const WITH_PRODUCERS: u8 = 26;
pub const WITH_RELEASED: u8 = 27;

const DELETED: i64 = 1;
const SAME_FIELDS: i64 = 2;
/// A listpack ends at either, as in Redis.
const NODE_ENTRIES: usize = 100;
const NODE_BYTES: usize = 4096;

pub fn write(out: &mut Vec<u8>, stream: Stream, packing: Packing, budget: &mut Budget) -> Result {
    let put_id = |out: &mut Vec<u8>, id: Id| [id.ms(), id.sequence()].map(|it| put_number(out, it));
    let (mut nodes, mut bytes) = (Vec::<Vec<&Member>>::new(), 0);
    for entry in budget.timed(stream.0.range(stream.entry_ranks(Id::ALL))) {
        bytes += entry.value().len();
        match nodes.last_mut().filter(|it| it.len() < NODE_ENTRIES && bytes < NODE_BYTES) {
            Some(node) => node.push(entry),
            None => {
                nodes.push(vec![entry]);
                bytes = entry.value().len();
            }
        }
    }
    put_length(out, nodes.len());
    for node in nodes {
        budget.spend(node.iter().map(|it| entry_words(it).len()).sum())?;
        put_string(out, &Id::of(node[0]).0.to_be_bytes());
        put_string(out, &pack(&node, packing));
    }
    put_length(out, stream.len());
    put_id(out, stream.last_id());
    put_id(out, stream.first_entry().map_or(Id::ZERO, Id::of));
    put_id(out, stream.head().max_deleted_id);
    put_number(out, stream.entries_added());
    put_length(out, stream.groups().len());
    for (name, group) in stream.groups() {
        budget.search(name)?;
        put_string(out, name);
        put_id(out, group.last_delivered);
        put_number(out, group.entries_read.map_or(u64::MAX, |it| it.min(stream.entries_added())));
        let ranks = stream.pending_ranks(name, None, Id::ALL);
        put_length(out, ranks.len());
        for (id, pending) in stream.pending_at(name, ranks) {
            out.extend(id.0.to_be_bytes());
            out.extend(pending.delivered_ms.to_le_bytes());
            put_number(out, pending.deliveries);
        }
        put_length(out, stream.consumers(name).len());
        for (consumer, times) in stream.consumers(name) {
            budget.search(consumer)?;
            put_string(out, consumer);
            out.extend(times.seen_ms.to_le_bytes());
            let ranks = stream.pending_ranks(name, Some(consumer), Id::ALL);
            put_length(out, ranks.len());
            stream.0.range(ranks).for_each(|it| out.extend(Id::of(it).0.to_be_bytes()));
        }
    }
    Ok(())
}

/// The first entry gives the node its ID and its usual fields.
fn pack(entries: &[&Member], packing: Packing) -> Vec<u8> {
    let (mut pack, first) = (Listpack::new(packing), Id::of(entries[0]));
    let usual = entry_words(entries[0]).step_by(2);
    [entries.len(), 0, usual.len()].into_iter().for_each(|it| pack.integer(it as i64));
    usual.clone().for_each(|field| pack.string(field));
    pack.integer(0);
    for entry in entries {
        let (id, words, before) = (Id::of(entry), entry_words(entry), pack.len());
        let is_usual = words.clone().step_by(2).eq(usual.clone());
        pack.integer(if is_usual { SAME_FIELDS } else { 0 });
        pack.integer(id.ms().wrapping_sub(first.ms()) as i64);
        pack.integer(id.sequence().wrapping_sub(first.sequence()) as i64);
        if is_usual {
            words.skip(1).step_by(2).for_each(|value| pack.string(value));
        } else {
            pack.integer(words.len() as i64 / 2);
            words.for_each(|word| pack.string(word));
        }
        pack.integer((pack.len() - before) as i64);
    }
    pack.finish()
}

/// The records that have been read so far.
struct Records<'a, 'b> {
    reader: &'a mut Reader<'b>,
    all: Vec<Member>,
    bytes: usize,
}

pub(super) fn read(reader: &mut Reader, input: &mut Input, encoding: u8) -> Result<Vec<Member>> {
    let mut records = Records { reader, all: Vec::new(), bytes: 0 };
    for _ in 0..length(input)? {
        let first = Id(u128::from_be_bytes(Input(&records.reader.string(input)?).array()?));
        records.reader.packed(input, packed::listpack)?;
        let words = std::mem::take(&mut records.reader.words);
        records.unpack(first, &words)?;
    }
    let len = records.all.len() as u64;
    require(number(input)? == len && records.all.first().is_none_or(|it| Id::of(it) > Id::ZERO))?;
    let mut head = Head { last_id: id(input)?, ..Head::default() };
    if encoding >= WITH_COUNTS {
        let _first = id(input)?;
        head.max_deleted_id = id(input)?;
        head.removed = number(input)?.checked_sub(len).ok_or(BAD_DATA)?;
    }
    records.add(Head::NAME, &head.value())?;
    (0..length(input)?).try_for_each(|_| records.group(input, encoding))?;
    if encoding >= WITH_PRODUCERS {
        // What Redis keeps for `XADD IDMP`.
        let _limits = id(input)?;
        for _ in 0..length(input)? {
            records.name(input)?;
            (0..length(input)?).try_for_each(|_| records.name(input).and(id(input)).map(drop))?;
        }
        let _counts = id(input)?;
    }
    Ok(records.all)
}

fn id(input: &mut Input) -> Result<Id> {
    Ok(Id::new(number(input)?, number(input)?))
}

fn raw_id(input: &mut Input) -> Result<Id> {
    input.array().map(|it| Id(u128::from_be_bytes(it)))
}

fn time_ms(input: &mut Input) -> Result<i64> {
    input.array().map(i64::from_le_bytes)
}

impl Records<'_, '_> {
    fn add(&mut self, name: &[u8], value: &[u8]) -> Result {
        self.bytes += name.len() + value.len();
        if !is_record(name, value) {
            return Err(self.reader.budget.refuse(ENTRY_TOO_LARGE));
        } else if self.bytes > self.reader.most_bytes {
            return Err(self.reader.budget.refuse(WRITE_TOO_LARGE));
        }
        self.all.push(Member::new(name, value, 0.0));
        self.reader.budget.search(value)
    }

    fn name(&mut self, input: &mut Input) -> Result<Vec<u8>> {
        let name = self.reader.string(input)?;
        if name.len() > MAX_KEY_BYTES {
            return Err(self.reader.budget.refuse(NAME_TOO_LARGE));
        }
        self.reader.budget.search(&name).map(|()| name)
    }

    fn unpack(&mut self, first: Id, mut words: &[Vec<u8>]) -> Result {
        fn take<'a>(words: &mut &'a [Vec<u8>], count: i64) -> Result<&'a [Vec<u8>]> {
            words.split_off(..usize::try_from(count).or(Err(BAD_DATA))?).ok_or(BAD_DATA)
        }
        let next = |words: &mut &[Vec<u8>]| integer(&take(words, 1)?[0]).or(Err(BAD_DATA));
        let (_live, _deleted, count) = (next(&mut words)?, next(&mut words)?, next(&mut words)?);
        let usual = take(&mut words, count)?;
        require(next(&mut words)? == 0)?;
        while !words.is_empty() {
            let (flags, ms, sequence) = (next(&mut words)?, next(&mut words)?, next(&mut words)?);
            let entry = if flags & SAME_FIELDS == 0 {
                let count = next(&mut words)?.saturating_mul(2);
                Vec::from_iter(take(&mut words, count)?)
            } else {
                usual.iter().zip(take(&mut words, count)?).flat_map(<[_; 2]>::from).collect()
            };
            require(next(&mut words).is_ok() && !entry.is_empty())?;
            let id = Id::new(
                first.ms().wrapping_add_signed(ms),
                first.sequence().wrapping_add_signed(sequence),
            );
            if flags & DELETED != 0 {
                continue;
            } else if entry.iter().map(|it| it.len()).sum::<usize>() > MAX_WRITE_BYTES {
                return Err(self.reader.budget.refuse(ENTRY_TOO_LARGE));
            }
            self.add(&entry_name(id), &entry_value(&entry))?;
        }
        Ok(())
    }

    fn group(&mut self, input: &mut Input, encoding: u8) -> Result {
        let (name, last_delivered) = (self.name(input)?, id(input)?);
        let read = if encoding >= WITH_COUNTS { number(input)? } else { u64::MAX };
        let entries_read = i64::try_from(read).ok().map(|_| read);
        self.add(&Group::name(&name), &Group { last_delivered, entries_read }.value())?;
        let mut unowned = BTreeMap::new();
        for _ in 0..length(input)? {
            self.reader.budget.spend(STEPS_PER_SEARCH)?;
            unowned.insert(raw_id(input)?, (time_ms(input)?, number(input)?));
        }
        for _ in 0..length(input)? {
            let (consumer, seen_ms) = (&self.name(input)?[..], time_ms(input)?);
            let active_ms = if encoding >= WITH_ACTIVE_TIMES { time_ms(input)? } else { seen_ms };
            let times = Consumer { seen_ms, active_ms: (active_ms != -1).then_some(active_ms) };
            self.add(&Consumer::name(&name, consumer), &times.value())?;
            for _ in 0..length(input)? {
                let id = raw_id(input)?;
                let (delivered_ms, deliveries) = unowned.remove(&id).ok_or(BAD_DATA)?;
                let pending = Pending { delivered_ms, deliveries, consumer };
                self.add(&Pending::name(&name, None, id), &pending.value())?;
                self.add(&Pending::name(&name, Some(consumer), id), b"")?;
            }
        }
        // An entry that `XNACK` has released is pending for nobody, which cannot be kept.
        require(unowned.is_empty() && (encoding < WITH_RELEASED || length(input)? == 0))
    }
}
