//! Reads the strings and the members of a payload.

use super::packed::{self, Sink};
use super::{BAD_DATA, HASH, Input, LIST, SET, SORTED, STRING, require};
use crate::data::{Kind, Member};
use crate::error::{Error, Result};
use crate::limits::{Budget, MAX_VALUE_BYTES, STEPS_PER_SEARCH, VALUE_TOO_LARGE, WRITE_TOO_LARGE};
use crate::text::number::{float, format_float};

const INTSET: u8 = 11;
const SORTED_ZIPLIST: u8 = 12;
const HASH_ZIPLIST: u8 = 13;
const LIST_OF_ZIPLISTS: u8 = 14;
const HASH_LISTPACK: u8 = 16;
const SORTED_LISTPACK: u8 = 17;
const LIST_OF_LISTPACKS: u8 = 18;
const SET_LISTPACK: u8 = 20;
/// A hash keeps these once any field has had a deadline. Each field has one, which is 0 for none.
const TIMED_HASH: u8 = 24;
const TIMED_HASH_LISTPACK: u8 = 25;

const UNSUPPORTED: Error = Error::new(
    "ERR Bad data format: only strings, lists, sets, sorted sets, streams and hashes whose fields do not expire can be restored",
);

/// Decompression writes so much in one step of the budget.
const LZF_BYTES_PER_STEP: usize = 8;

pub struct Reader<'a> {
    pub budget: &'a mut Budget,
    /// Each name, followed by its value or the text of its score.
    pub words: Vec<Vec<u8>>,
    pub bytes: usize,
    pub most_bytes: usize,
}

impl Reader<'_> {
    /// Reads the words, and says what they make: `None` is a string.
    pub(super) fn value(&mut self, input: &mut Input, encoding: u8) -> Result<Option<Kind>> {
        match encoding {
            STRING => self.plain(input)?,
            LIST | SET => (0..length(input)?).try_for_each(|_| self.plain(input))?,
            HASH => (0..length(input)?)
                .try_for_each(|_| self.plain(input).and_then(|()| self.plain(input)))?,
            SORTED => (0..length(input)?).try_for_each(|_| {
                self.plain(input)?;
                self.add(format_float(f64::from_le_bytes(input.array()?)).to_vec())
            })?,
            INTSET => self.packed(input, packed::intset)?,
            SORTED_ZIPLIST | HASH_ZIPLIST => self.packed(input, packed::ziplist)?,
            HASH_LISTPACK | SORTED_LISTPACK | SET_LISTPACK => {
                self.packed(input, packed::listpack)?
            }
            LIST_OF_ZIPLISTS => {
                (0..length(input)?).try_for_each(|_| self.packed(input, packed::ziplist))?
            }
            LIST_OF_LISTPACKS => (0..length(input)?).try_for_each(|_| match length(input)? {
                1 => self.plain(input),
                2 => self.packed(input, packed::listpack),
                _ => Err(BAD_DATA),
            })?,
            TIMED_HASH => {
                let _earliest = input.take(8)?;
                (0..length(input)?).try_for_each(|_| match number(input)? {
                    0 => self.plain(input).and_then(|()| self.plain(input)),
                    _ => Err(UNSUPPORTED),
                })?
            }
            TIMED_HASH_LISTPACK => {
                let (_earliest, mut count) = (input.take(8)?, 0);
                packed::listpack(&self.string(input)?, &mut |word| {
                    count += 1;
                    match count % 3 {
                        0 => (word == b"0").then_some(()).ok_or(UNSUPPORTED),
                        _ => self.add(word),
                    }
                })?;
                require(count % 3 == 0)?
            }
            _ => return Err(UNSUPPORTED),
        }
        Ok(match encoding {
            STRING => None,
            LIST | LIST_OF_ZIPLISTS | LIST_OF_LISTPACKS => Some(Kind::List),
            SET | INTSET | SET_LISTPACK => Some(Kind::Set),
            HASH | HASH_ZIPLIST | HASH_LISTPACK | TIMED_HASH | TIMED_HASH_LISTPACK => {
                Some(Kind::Hash)
            }
            _ => Some(Kind::Sorted),
        })
    }

    pub fn members(self, kind: Kind) -> Result<Vec<Member>> {
        let width = if matches!(kind, Kind::List | Kind::Set) { 1 } else { 2 };
        let members =
            self.budget.timed(self.words.chunks(width)).map(|words| match (kind, words) {
                (Kind::List | Kind::Set, [name]) => Ok(Member::new(name, b"", 0.0)),
                (Kind::Hash, [name, value]) => Ok(Member::new(name, value, 0.0)),
                (Kind::Sorted, [name, score]) => {
                    Ok(Member::new(name, b"", float(score).or(Err(BAD_DATA))?))
                }
                _ => Err(BAD_DATA),
            });
        let members = members.collect();
        self.budget.refusal().and(members)
    }

    fn plain(&mut self, input: &mut Input) -> Result {
        self.string(input).and_then(|word| self.add(word))
    }

    pub(super) fn packed(
        &mut self,
        input: &mut Input,
        unpack: fn(&[u8], Sink) -> Result,
    ) -> Result {
        unpack(&self.string(input)?, &mut |word| self.add(word))
    }

    fn add(&mut self, word: Vec<u8>) -> Result {
        self.bytes += word.len();
        if word.len() > MAX_VALUE_BYTES {
            return Err(self.budget.refuse(VALUE_TOO_LARGE));
        } else if self.bytes > self.most_bytes {
            return Err(self.budget.refuse(WRITE_TOO_LARGE));
        }
        self.words.push(word);
        self.budget.spend(STEPS_PER_SEARCH)
    }

    pub(super) fn string(&mut self, input: &mut Input) -> Result<Vec<u8>> {
        let Some(&tag @ 0xc0..) = input.0.first() else {
            return length(input).and_then(|it| input.take(it)).map(Vec::from);
        };
        input.byte()?;
        match tag {
            0xc0..=0xc2 => input.digits(1 << (tag & 3)),
            0xc3 => {
                let (compressed, whole) = (length(input)?, length(input)?);
                // A list's node holds one large element at most.
                if whole > 2 * MAX_VALUE_BYTES {
                    return Err(self.budget.refuse(VALUE_TOO_LARGE));
                }
                self.budget.spend(STEPS_PER_SEARCH + whole / LZF_BYTES_PER_STEP)?;
                packed::decompress(input.take(compressed)?, whole)
            }
            _ => Err(BAD_DATA),
        }
    }
}

pub(super) fn length(input: &mut Input) -> Result<usize> {
    usize::try_from(number(input)?).or(Err(BAD_DATA))
}

pub(super) fn number(input: &mut Input) -> Result<u64> {
    match input.byte()? {
        short @ ..0x40 => Ok(short.into()),
        high @ 0x40..0x80 => Ok(u16::from_be_bytes([high & 0x3f, input.byte()?]).into()),
        0x80 => Ok(u32::from_be_bytes(input.array()?).into()),
        0x81 => input.array().map(u64::from_be_bytes),
        _ => Err(BAD_DATA),
    }
}
