//! One key's value outside any engine, on its way between Redis and the cache.
//!
//! `DUMP` and `RESTORE` are held to the limits of one request, and a collection may be of any size. So the cache gives
//! one out in *pages*, with `DUMPPAGE`, and takes one in as ordinary commands.

use super::read::{Reader, length, number};
use super::{
    DISPUTED_WORD_BYTES, Input, Packing, Restored, kind_of, put_number, put_string, require,
    type_of,
};
use crate::data::stream::Stream;
use crate::data::{Collection, Entry, Kind, Member, Value};
use crate::error::Result;
use crate::limits::Budget;

/// A page, or a command that adds to a collection, ends at either.
const PART_MEMBERS: usize = 1000;
const PART_BYTES: usize = 256 << 10;

/// A value that the cache can hold.
pub struct Dumped(Restored);

/// What has come so far of one key's pages.
#[derive(Default)]
pub struct DumpPages {
    /// What every page begins with: the type, the deadline and the length.
    head: Vec<u8>,
    members: Vec<Member>,
}

/// The page that begins with the member of this rank.
pub fn page(entry: &Entry, rank: usize, budget: &mut Budget) -> Result<Vec<u8>> {
    let mut out = vec![type_of(entry.collection().map(Collection::kind))];
    put_number(&mut out, entry.deadline_ms().unwrap_or(0));
    put_number(&mut out, entry.collection().map_or(0, Collection::len) as u64);
    match entry.value() {
        Value::String(bytes) => out.extend_from_slice(bytes),
        Value::Collection(all) => {
            let ranks = rank.min(all.len())..rank.saturating_add(PART_MEMBERS).min(all.len());
            budget.visit(ranks.len())?;
            let members = match all.len() {
                ..=PART_MEMBERS => all.listed()[ranks].into(),
                _ => Vec::from_iter(all.range(ranks)),
            };
            for member in &members[..part_len(members.iter().copied())] {
                put_string(&mut out, member.name());
                put_string(&mut out, member.value());
                if all.kind() == Kind::Sorted {
                    out.extend(member.score().to_le_bytes());
                }
            }
        }
    }
    budget.spend_on_bytes(out.len()).map(|()| out)
}

/// How many of these make one part.
fn part_len<'a>(members: impl Iterator<Item = &'a Member>) -> usize {
    let mut bytes = 0;
    let has_room = |it: &&Member| {
        let had_room = bytes < PART_BYTES;
        bytes += it.name().len() + it.value().len();
        had_room
    };
    members.take(PART_MEMBERS).take_while(has_room).count()
}

impl DumpPages {
    /// What to ask `DUMPPAGE` for next.
    pub fn rank(&self) -> usize {
        self.members.len()
    }

    /// Gives the value and its deadline, if this page was the last.
    ///
    /// # Errors
    ///
    /// If the page does not follow from the others, as when the key has changed between them.
    pub fn add(&mut self, page: &[u8]) -> Result<Option<(Dumped, Option<u64>)>> {
        let mut input = Input(page);
        let (kind, deadline_ms, len) =
            (kind_of(input.byte()?)?, number(&mut input)?, length(&mut input)?);
        let deadline_ms = (deadline_ms > 0).then_some(deadline_ms);
        let head = &page[..page.len() - input.0.len()];
        require(self.members.is_empty() || self.head == head)?;
        let Some(kind) = kind else {
            return Ok(Some((Dumped(Restored::String(input.0.into())), deadline_ms)));
        };
        require(!input.0.is_empty())?;
        while !input.0.is_empty() {
            let name = length(&mut input).and_then(|it| input.take(it))?;
            let value = length(&mut input).and_then(|it| input.take(it))?;
            let score = if kind == Kind::Sorted { f64::from_le_bytes(input.array()?) } else { 0.0 };
            self.members.push(Member::new(name, value, score));
        }
        if self.members.len() < len {
            self.head = head.into();
            return Ok(None);
        }
        let members = std::mem::take(&mut self.members);
        Ok(Some((Dumped(Restored::collection(kind, members)?), deadline_ms)))
    }
}

impl Packing {
    /// That of the server which gave this `DUMP` of a stream. Its one value must be [`DISPUTED_WORD_BYTES`] letters.
    ///
    /// # Errors
    ///
    /// If it is no such payload.
    pub fn shown_by(payload: &[u8]) -> Result<Packing> {
        let budget = &mut Budget::unlimited();
        let mut reader = Reader { budget, words: Vec::new(), bytes: 0, most_bytes: usize::MAX };
        let mut input = Input(payload);
        let _head = (input.byte()?, length(&mut input)?, reader.string(&mut input)?);
        let pack = reader.string(&mut input)?;
        match pack.iter().rposition(u8::is_ascii_alphabetic).map(|last| &pack[last + 1..]) {
            Some([0, 0xff, 0xff, ..]) => Ok(Packing::Usual),
            Some([0x7f, 0xff, ..]) => Ok(Packing::Short),
            _ => Err(super::BAD_DATA),
        }
    }
}

impl Dumped {
    /// Reads what `DUMP` gave, in Redis 4 or later.
    ///
    /// # Errors
    ///
    /// If the cache has no such type, or a string, a member or an entry is too large for it.
    pub fn from_payload(payload: &[u8]) -> Result<Dumped> {
        super::read(payload, usize::MAX, &mut Budget::unlimited()).map(Dumped)
    }

    /// Whether its payload depends on the [`Packing`].
    pub fn is_disputed(&self) -> bool {
        let Restored::Collection(Kind::Stream, records) = &self.0 else { return false };
        let may_be = |it: &Member| it.value().len() >= DISPUTED_WORD_BYTES;
        records.iter().any(may_be)
            && self.payload_in(Packing::Usual) != self.payload_in(Packing::Short)
    }

    /// For `RESTORE`.
    pub fn payload(&self) -> Vec<u8> {
        self.payload_in(Packing::Usual)
    }

    /// The same, at a server that may pack otherwise.
    pub fn payload_in(&self, packing: Packing) -> Vec<u8> {
        let budget = &mut Budget::unlimited();
        let written = match &self.0 {
            Restored::String(bytes) => super::write(Value::String(bytes), budget),
            Restored::Collection(Kind::Stream, records) => {
                let mut stream = Collection::new(Kind::Stream);
                records.iter().for_each(|it| drop(stream.put(it.clone())));
                let mut out = vec![type_of(Some(Kind::Stream))];
                super::stream::write(&mut out, Stream(&stream), packing, budget)
                    .map(|()| super::seal(out))
            }
            Restored::Collection(kind, members) => {
                let mut out = vec![type_of(Some(*kind))];
                super::put_members(&mut out, *kind, members.iter());
                Ok(super::seal(out))
            }
        };
        written.expect("only a budget refuses a payload")
    }

    /// As `TYPE` gives it.
    pub fn type_name(&self) -> &'static str {
        match &self.0 {
            Restored::String(_) => "string",
            Restored::Collection(kind, _) => kind.name(),
        }
    }

    /// What it counts against a group's limit, under this key.
    pub fn memory_bytes(&self, key: &[u8]) -> usize {
        match &self.0 {
            Restored::String(bytes) => Entry::cost_of(key.len() + bytes.len(), None),
            Restored::Collection(_, members) => {
                Entry::cost_of(key.len(), Some(members.iter().map(Member::cost).sum()))
            }
        }
    }

    /// Whether the cache takes it quickly in one `RESTORE`.
    pub fn is_one_part(&self) -> bool {
        match &self.0 {
            Restored::String(_) => true,
            Restored::Collection(_, members) => part_len(members.iter()) == members.len(),
        }
    }

    /// The commands that build a collection in the cache, under a key that is free. A string has none.
    pub fn parts(&self, key: &[u8]) -> impl Iterator<Item = Vec<Vec<u8>>> {
        let (kind, mut rest) = match &self.0 {
            Restored::String(_) => (Kind::List, &[][..]),
            Restored::Collection(kind, members) => (*kind, &members[..]),
        };
        std::iter::from_fn(move || {
            let part = rest.split_off(..part_len(rest.iter())).filter(|it| !it.is_empty())?;
            let verb = match kind {
                Kind::Hash => "HSET",
                Kind::Set => "SADD",
                Kind::Sorted => "ZADD",
                Kind::List => "RPUSH",
                Kind::Stream => "XLOAD",
            };
            let mut words = vec![verb.into(), key.into()];
            for it in part {
                words.extend((kind == Kind::Sorted).then(|| format!("{:e}", it.score()).into()));
                words.push(it.name().into());
                words.extend(matches!(kind, Kind::Hash | Kind::Stream).then(|| it.value().into()));
            }
            Some(words)
        })
    }
}

/// Only a list's order counts. Streams are equal in what a payload has of them.
impl PartialEq for Dumped {
    fn eq(&self, other: &Dumped) -> bool {
        fn parts(it: &Member) -> (&[u8], &[u8], f64) {
            (it.name(), it.value(), it.score())
        }
        match (&self.0, &other.0) {
            (Restored::String(one), Restored::String(other)) => one == other,
            (Restored::Collection(kind, one), Restored::Collection(other_kind, others)) => {
                let in_order = || one.iter().map(parts).eq(others.iter().map(parts));
                kind == other_kind
                    && match kind {
                        Kind::List => in_order(),
                        _ if in_order() => true,
                        Kind::Stream => self.payload() == other.payload(),
                        _ => {
                            let by_name = hashbrown::HashMap::<_, _>::from_iter(
                                one.iter().map(|it| (it.name(), it)),
                            );
                            let is_there = |it: &Member| {
                                by_name.get(it.name()).is_some_and(|own| parts(own) == parts(it))
                            };
                            one.len() == others.len() && others.iter().all(is_there)
                        }
                    }
            }
            _ => false,
        }
    }
}
