//! A stream is a collection of *records*, in the order of their names. So it is copied, counted, swept and undone like any other.
//!
//! | record | its name, after one byte for its kind | its value |
//! | --- | --- | --- |
//! | the head, which keeps the key alive | | [`Head`] |
//! | a consumer group | group | [`Group`] |
//! | a consumer | group, consumer | [`Consumer`] |
//! | a pending entry | group, ID | [`Pending`] |
//! | the same, by its consumer | group, consumer, ID | |
//! | an entry | ID | its fields and values, as an array in CBOR |
//!
//! Numbers are big-endian. A group's or a consumer's name follows its length, unless it comes last. All this is stored.
//! Each record [is checked](is_record) as it is put, but no reader may rely on one record to agree with another.

use std::ops::{Range, RangeInclusive};

use minicbor::{Decoder, Encoder};
use smallvec::SmallVec;

use super::{Collection, Member};
use crate::limits::MAX_ENTRY_BYTES;

const HEAD: u8 = 0;
const GROUP: u8 = 1;
const CONSUMER: u8 = 2;
const PENDING: u8 = 3;
const OWNED: u8 = 4;
const ENTRY: u8 = 5;
const ID_BYTES: usize = 16;

/// A record's name or value.
pub type Bytes = SmallVec<[u8; 128]>;

/// An entry's time in milliseconds, and then its sequence number.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Id(pub u128);

impl Id {
    pub const ZERO: Id = Id(0);
    pub const MAX: Id = Id(u128::MAX);
    pub const ALL: RangeInclusive<Id> = Id::ZERO..=Id::MAX;

    pub fn new(ms: u64, sequence: u64) -> Id {
        Id(u128::from(ms) << 64 | u128::from(sequence))
    }

    pub fn ms(self) -> u64 {
        (self.0 >> 64) as u64
    }

    pub fn sequence(self) -> u64 {
        self.0 as u64
    }

    pub fn next(self) -> Option<Id> {
        self.0.checked_add(1).map(Id)
    }

    pub fn previous(self) -> Option<Id> {
        self.0.checked_sub(1).map(Id)
    }

    /// That of an entry or a pending entry.
    pub fn of(record: &Member) -> Id {
        Id(record.name().last_chunk().map_or(0, |it| u128::from_be_bytes(*it)))
    }

    pub fn text(self) -> Bytes {
        let mut text = Bytes::from_slice(itoa::Buffer::new().format(self.ms()).as_bytes());
        text.push(b'-');
        text.extend_from_slice(itoa::Buffer::new().format(self.sequence()).as_bytes());
        text
    }
}

/// Adding an entry does not change it.
#[derive(Clone, Copy, Default)]
pub struct Head {
    /// The stream's last ID is this, unless an entry has a later one.
    pub last_id: Id,
    pub max_deleted_id: Id,
    /// How many entries have been deleted or trimmed.
    pub removed: u64,
}

#[derive(Clone, Copy)]
pub struct Group {
    pub last_delivered: Id,
    /// How many entries the stream had had by that one, if that is known.
    pub entries_read: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Consumer {
    /// When it last asked for entries, and when it last got some.
    pub seen_ms: i64,
    pub active_ms: Option<i64>,
}

/// An entry that has been delivered, and not acknowledged.
#[derive(Clone, Copy)]
pub struct Pending<'a> {
    pub delivered_ms: i64,
    pub deliveries: u64,
    pub consumer: &'a [u8],
}

fn encode<const N: usize>(numbers: [u64; N]) -> Bytes {
    Bytes::from_slice(numbers.map(u64::to_be_bytes).as_flattened())
}

fn decode<const N: usize>(record: &Member) -> [u64; N] {
    std::array::from_fn(|at| u64::from_be_bytes(record.value().as_chunks().0[at]))
}

impl Head {
    pub const NAME: &[u8] = &[HEAD];

    pub fn value(self) -> Bytes {
        let (last, deleted) = (self.last_id, self.max_deleted_id);
        encode([last.ms(), last.sequence(), deleted.ms(), deleted.sequence(), self.removed])
    }
}

impl Group {
    pub fn name(group: &[u8]) -> Bytes {
        name(GROUP, &[], group)
    }

    pub fn value(self) -> Bytes {
        let last = self.last_delivered;
        encode([last.ms(), last.sequence(), self.entries_read.unwrap_or(u64::MAX)])
    }

    fn of(record: &Member) -> Group {
        let [ms, sequence, read] = decode(record);
        Group {
            last_delivered: Id::new(ms, sequence),
            entries_read: (read < u64::MAX).then_some(read),
        }
    }
}

impl Consumer {
    pub fn name(group: &[u8], consumer: &[u8]) -> Bytes {
        name(CONSUMER, &[group], consumer)
    }

    pub fn value(self) -> Bytes {
        encode([self.seen_ms as u64, self.active_ms.unwrap_or(-1) as u64])
    }

    fn of(record: &Member) -> Consumer {
        let [seen_ms, active_ms] = decode(record).map(|it| it as i64);
        Consumer { seen_ms, active_ms: (active_ms != -1).then_some(active_ms) }
    }
}

impl<'a> Pending<'a> {
    /// Among the group's, or among this consumer's.
    pub fn name(group: &[u8], consumer: Option<&[u8]>, id: Id) -> Bytes {
        match consumer {
            None => name(PENDING, &[group], &id.0.to_be_bytes()),
            Some(consumer) => name(OWNED, &[group, consumer], &id.0.to_be_bytes()),
        }
    }

    pub fn value(self) -> Bytes {
        let mut value = encode([self.delivered_ms as u64, self.deliveries]);
        value.extend_from_slice(self.consumer);
        value
    }

    pub fn of(record: &'a Member) -> Pending<'a> {
        let [delivered_ms, deliveries] = decode(record);
        Pending { delivered_ms: delivered_ms as i64, deliveries, consumer: &record.value()[16..] }
    }
}

fn name(kind: u8, scopes: &[&[u8]], last: &[u8]) -> Bytes {
    let mut name = Bytes::from_slice(&[kind]);
    for scope in scopes {
        name.extend_from_slice(&(scope.len() as u32).to_be_bytes());
        name.extend_from_slice(scope);
    }
    name.extend_from_slice(last);
    name
}

pub fn entry_name(id: Id) -> Bytes {
    name(ENTRY, &[], &id.0.to_be_bytes())
}

/// Of fields and values in turn.
pub fn entry_value(words: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let room = words.iter().map(|it| it.as_ref().len() + 5).sum::<usize>() + 5;
    let mut encoder = Encoder::new(Vec::with_capacity(room));
    let written = encoder.array(words.len() as u64).map(drop);
    let written = written.and(words.iter().try_for_each(|it| encoder.bytes(it.as_ref()).map(drop)));
    written.expect("writing to a Vec cannot fail");
    encoder.into_writer()
}

/// An entry's fields and values in turn.
pub fn entry_words(entry: &Member) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
    let mut decoder = Decoder::new(entry.value());
    let count = decoder.array().ok().flatten().unwrap_or(0) as usize;
    (0..count).map(move |_| decoder.bytes().unwrap_or_default())
}

/// Whether readers can take it apart.
pub fn is_record(name: &[u8], value: &[u8]) -> bool {
    let Some((&kind, rest)) = name.split_first() else { return false };
    let unscoped_len = |scopes: usize| {
        let skip = |rest: Option<_>, _| {
            let (len, rest) = <[u8]>::split_first_chunk(rest?)?;
            rest.get(u32::from_be_bytes(*len) as usize..)
        };
        (0..scopes).fold(Some(rest), skip).map(<[u8]>::len)
    };
    name.len() + value.len() <= MAX_ENTRY_BYTES
        && match kind {
            HEAD => rest.is_empty() && value.len() == 40,
            GROUP => value.len() == 24,
            CONSUMER => unscoped_len(1).is_some() && value.len() == 16,
            PENDING => unscoped_len(1) == Some(ID_BYTES) && value.len() >= 16,
            OWNED => unscoped_len(2) == Some(ID_BYTES) && value.is_empty(),
            ENTRY => rest.len() == ID_BYTES && are_entry_words(value),
            _ => false,
        }
}

fn are_entry_words(value: &[u8]) -> bool {
    let mut decoder = Decoder::new(value);
    let count = decoder.array().ok().flatten().filter(|it| *it > 0 && it % 2 == 0);
    count.is_some_and(|count| (0..count).all(|_| decoder.bytes().is_ok()))
        && decoder.position() == value.len()
}

/// It never falls as the name rises, and tells most entries apart.
pub(super) fn order_of_record(name: &[u8]) -> u64 {
    let within_kind = match name.split_first().map(|(kind, id)| (*kind, id.try_into())) {
        Some((ENTRY, Ok(id))) => match Id(u128::from_be_bytes(id)) {
            id if id.ms() < 1 << 45 => id.ms() << 16 | id.sequence().min(0xffff),
            _ => (1 << 61) - 1,
        },
        _ => 0,
    };
    name.first().map_or(0, |&kind| u64::from(kind) << 61) | within_kind
}

/// Reads a stream's records. With none, it is a key that does not exist.
#[derive(Clone, Copy)]
pub struct Stream<'a>(pub &'a Collection);

impl<'a> Stream<'a> {
    pub fn exists(self) -> bool {
        !self.0.is_empty()
    }

    pub fn len(self) -> usize {
        self.0.len() - self.rank(&[ENTRY], |_| false)
    }

    pub fn head(self) -> Head {
        let [last_ms, last, deleted_ms, deleted, removed] =
            self.0.get(Head::NAME).map_or([0; 5], decode);
        Head {
            last_id: Id::new(last_ms, last),
            max_deleted_id: Id::new(deleted_ms, deleted),
            removed,
        }
    }

    pub fn last_entry(self) -> Option<&'a Member> {
        Some(self.0.at(self.0.len().checked_sub(1)?)).filter(|it| it.name()[0] == ENTRY)
    }

    pub fn first_entry(self) -> Option<&'a Member> {
        Some(self.rank(&[ENTRY], |_| false)).filter(|it| *it < self.0.len()).map(|it| self.0.at(it))
    }

    pub fn last_id(self) -> Id {
        self.head().last_id.max(self.last_entry().map_or(Id::ZERO, Id::of))
    }

    pub fn entries_added(self) -> u64 {
        self.head().removed.saturating_add(self.len() as u64).min(i64::MAX as u64)
    }

    pub fn entry(self, id: Id) -> Option<&'a Member> {
        self.0.get(&entry_name(id))
    }

    pub fn entry_ranks(self, ids: RangeInclusive<Id>) -> Range<usize> {
        self.ranks(&entry_name(*ids.start()), &entry_name(*ids.end()))
    }

    pub fn entry_ranks_after(self, id: Id) -> Range<usize> {
        let name = entry_name(id);
        self.rank(&name, |it| it <= &name[..])..self.0.len()
    }

    pub fn group(self, group: &[u8]) -> Option<Group> {
        self.0.get(&Group::name(group)).map(Group::of)
    }

    pub fn groups(self) -> impl ExactSizeIterator<Item = (&'a [u8], Group)> {
        self.0.range(self.ranks(&[GROUP], &[GROUP])).map(|it| (&it.name()[1..], Group::of(it)))
    }

    pub fn consumer(self, group: &[u8], consumer: &[u8]) -> Option<Consumer> {
        self.0.get(&Consumer::name(group, consumer)).map(Consumer::of)
    }

    pub fn consumers(
        self,
        group: &[u8],
    ) -> impl ExactSizeIterator<Item = (&'a [u8], Consumer)> + use<'a> {
        let scope = Consumer::name(group, b"");
        let (ranks, skipped) = (self.ranks(&scope, &scope), scope.len());
        self.0.range(ranks).map(move |it| (&it.name()[skipped..], Consumer::of(it)))
    }

    pub fn pending(self, group: &[u8], id: Id) -> Option<Pending<'a>> {
        self.0.get(&Pending::name(group, None, id)).map(Pending::of)
    }

    /// Of the group's pending entries, or of this consumer's.
    pub fn pending_ranks(
        self,
        group: &[u8],
        consumer: Option<&[u8]>,
        ids: RangeInclusive<Id>,
    ) -> Range<usize> {
        let name = |id: &Id| Pending::name(group, consumer, *id);
        self.ranks(&name(ids.start()), &name(ids.end()))
    }

    /// The pending entries with those ranks.
    pub fn pending_at(
        self,
        group: &[u8],
        ranks: Range<usize>,
    ) -> impl Iterator<Item = (Id, Pending<'a>)> {
        self.0.range(ranks).filter_map(move |record| {
            let id = Id::of(record);
            let is_whole = record.name()[0] == PENDING;
            Some((id, if is_whole { Pending::of(record) } else { self.pending(group, id)? }))
        })
    }

    /// The ranks of all that belongs to a group, last first.
    pub fn group_ranks(self, group: &[u8]) -> [Range<usize>; 3] {
        [OWNED, PENDING, CONSUMER]
            .map(|kind| name(kind, &[group], b""))
            .map(|it| self.ranks(&it, &it))
    }

    /// From one name to the last that begins with the other.
    fn ranks(self, low: &[u8], high: &[u8]) -> Range<usize> {
        let start = self.rank(low, |it| it < low);
        start..self.rank(high, |it| it < high || it.starts_with(high)).max(start)
    }

    fn rank(self, near: &[u8], is_before: impl Fn(&[u8]) -> bool) -> usize {
        self.0.by_name().rank(order_of_record(near), |it| is_before(it.name()))
    }
}
