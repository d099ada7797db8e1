//! The payloads of `DUMP` and `RESTORE`: one value in Redis's RDB format, a version and a checksum.
//!
//! Only the plain encodings are written, which every Redis since 5.0 reads, or since 7.0 for a stream. The compact ones are read too.

pub mod dumped;
mod packed;
mod read;
mod stream;

use crc::{CRC_64_REDIS, Crc, Table};
use hashbrown::HashSet;
pub use packed::{DISPUTED_WORD_BYTES, Packing};
use read::Reader;

use crate::data::stream::Stream;
use crate::data::{Kind, Member, Value};
use crate::error::{Error, Result, fail};
use crate::limits::Budget;

const VERSION: u16 = 9;
const VERSION_OF_STREAMS: u16 = 10;
static CHECKSUM: Crc<u64, Table<16>> = Crc::<u64, Table<16>>::new(&CRC_64_REDIS);
const BAD_DATA: Error = Error::new("ERR Bad data format");

const STRING: u8 = 0;
const LIST: u8 = 1;
const SET: u8 = 2;
const HASH: u8 = 4;
const SORTED: u8 = 5;

pub enum Restored {
    String(Vec<u8>),
    /// It is not empty, and only a list repeats a name.
    Collection(Kind, Vec<Member>),
}

impl Restored {
    fn collection(kind: Kind, members: Vec<Member>) -> Result<Restored> {
        let names = || HashSet::<_>::from_iter(members.iter().map(Member::name));
        require(!members.is_empty() && (kind == Kind::List || names().len() == members.len()))?;
        Ok(Restored::Collection(kind, members))
    }
}

/// The type that is written for each kind. `None` is a string.
const TYPES: [(Option<Kind>, u8); 6] = [
    (None, STRING),
    (Some(Kind::List), LIST),
    (Some(Kind::Set), SET),
    (Some(Kind::Hash), HASH),
    (Some(Kind::Sorted), SORTED),
    (Some(Kind::Stream), stream::WITH_COUNTS),
];

fn type_of(kind: Option<Kind>) -> u8 {
    TYPES.iter().find(|it| it.0 == kind).expect("every kind is listed").1
}

fn kind_of(written: u8) -> Result<Option<Kind>> {
    TYPES.iter().find(|it| it.1 == written).map(|it| it.0).ok_or(BAD_DATA)
}

/// It is read whole, so that one which is bad changes nothing. Any version will do, since a type's number never changes its meaning.
pub fn read(payload: &[u8], most_bytes: usize, budget: &mut Budget) -> Result<Restored> {
    budget.spend_on_bytes(payload.len())?;
    let checked = payload.split_last_chunk().and_then(|(checked, sum)| {
        let (value, _version) = checked.split_last_chunk::<2>()?;
        (CHECKSUM.checksum(checked) == u64::from_le_bytes(*sum)).then_some(value)
    });
    let Some(mut input) = checked.map(Input) else {
        return fail("ERR DUMP payload version or checksum are wrong");
    };
    let mut reader = Reader { budget, words: Vec::new(), bytes: 0, most_bytes };
    let (kind, members) = match input.byte()? {
        encoding @ (stream::FIRST
        | stream::WITH_COUNTS
        | stream::WITH_ACTIVE_TIMES
        | stream::WITH_PRODUCERS
        | stream::WITH_RELEASED) => {
            (Kind::Stream, stream::read(&mut reader, &mut input, encoding)?)
        }
        encoding => match reader.value(&mut input, encoding)? {
            Some(kind) => (kind, reader.members(kind)?),
            None => return input.end().map(|()| Restored::String(reader.words.remove(0))),
        },
    };
    input.end()?;
    Restored::collection(kind, members)
}

pub fn write(value: Value, budget: &mut Budget) -> Result<Vec<u8>> {
    let mut out = Vec::new();
    match value {
        Value::String(bytes) => {
            out.push(STRING);
            put_string(&mut out, bytes);
        }
        Value::Collection(all) => {
            budget.visit(all.len())?;
            out.push(type_of(Some(all.kind())));
            match all.kind() {
                Kind::Stream => stream::write(&mut out, Stream(all), Packing::Usual, budget)?,
                kind => put_members(&mut out, kind, budget.timed(all.listed().into_iter())),
            }
        }
    }
    budget.spend_on_bytes(out.len())?;
    Ok(seal(out))
}

/// Adds the version and the checksum.
fn seal(mut out: Vec<u8>) -> Vec<u8> {
    let version = if out[0] == stream::WITH_COUNTS { VERSION_OF_STREAMS } else { VERSION };
    out.extend(version.to_le_bytes());
    out.extend(CHECKSUM.checksum(&out).to_le_bytes());
    out
}

fn put_members<'a>(out: &mut Vec<u8>, kind: Kind, all: impl ExactSizeIterator<Item = &'a Member>) {
    put_length(out, all.len());
    for member in all {
        put_string(out, member.name());
        match kind {
            Kind::Hash => put_string(out, member.value()),
            Kind::Sorted => out.extend(member.score().to_le_bytes()),
            _ => {}
        }
    }
}

fn put_length(out: &mut Vec<u8>, length: usize) {
    put_number(out, length as u64);
}

fn put_number(out: &mut Vec<u8>, number: u64) {
    match number {
        ..0x40 => out.push(number as u8),
        0x40..0x4000 => out.extend((0x4000 | number as u16).to_be_bytes()),
        0x4000..0x1_0000_0000 => {
            out.extend([0x80].into_iter().chain((number as u32).to_be_bytes()))
        }
        _ => out.extend([0x81].into_iter().chain(number.to_be_bytes())),
    }
}

fn put_string(out: &mut Vec<u8>, bytes: &[u8]) {
    put_length(out, bytes.len());
    out.extend_from_slice(bytes);
}

/// What is left to read of a payload, or of a string in it.
struct Input<'a>(&'a [u8]);

impl<'a> Input<'a> {
    fn take(&mut self, count: usize) -> Result<&'a [u8]> {
        self.0.split_off(..count).ok_or(BAD_DATA)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        self.take(N)?.try_into().or(Err(BAD_DATA))
    }

    fn byte(&mut self) -> Result<u8> {
        self.array().map(|[byte]| byte)
    }

    /// A signed, little-endian integer of 1 to 8 bytes, as the text that it stands for.
    fn digits(&mut self, width: usize) -> Result<Vec<u8>> {
        let mut bytes = [0; 8];
        bytes[8 - width..].copy_from_slice(self.take(width)?);
        Ok(digits(i64::from_le_bytes(bytes) >> (64 - 8 * width)))
    }

    fn end(&self) -> Result {
        require(self.0.is_empty())
    }
}

fn digits(number: i64) -> Vec<u8> {
    itoa::Buffer::new().format(number).into()
}

fn require(holds: bool) -> Result {
    holds.then_some(()).ok_or(BAD_DATA)
}
