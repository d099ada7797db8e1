//! The payloads of `DUMP` and `RESTORE`: one value in Redis's RDB format, a version and a checksum.
//!
//! Only the plain encodings are written, which every Redis since 5.0 reads. The compact ones are read too.

mod packed;
mod read;

use crc::{CRC_64_REDIS, Crc, Table};
pub use read::{Restored, read};

use crate::data::{Kind, Value};
use crate::error::{Error, Result};
use crate::limits::{Budget, MAX_REPLY_BYTES, REPLY_TOO_LARGE};

const VERSION: u16 = 9;
static CHECKSUM: Crc<u64, Table<16>> = Crc::<u64, Table<16>>::new(&CRC_64_REDIS);
const BAD_DATA: Error = Error::new("ERR Bad data format");

const STRING: u8 = 0;
const LIST: u8 = 1;
const SET: u8 = 2;
const HASH: u8 = 4;
const SORTED: u8 = 5;

pub fn write(value: Value, budget: &mut Budget) -> Result<Vec<u8>> {
    let mut out = Vec::new();
    match value {
        Value::String(bytes) => {
            out.push(STRING);
            put_string(&mut out, bytes);
        }
        Value::Collection(all) => {
            if all.member_bytes() > MAX_REPLY_BYTES {
                return Err(budget.refuse(REPLY_TOO_LARGE));
            }
            budget.visit(all.len())?;
            out.push(match all.kind() {
                Kind::List => LIST,
                Kind::Set => SET,
                Kind::Hash => HASH,
                Kind::Sorted => SORTED,
            });
            put_length(&mut out, all.len());
            for member in budget.timed(all.listed().into_iter()) {
                put_string(&mut out, member.name());
                match all.kind() {
                    Kind::Hash => put_string(&mut out, member.value()),
                    Kind::Sorted => out.extend(member.score().to_le_bytes()),
                    Kind::List | Kind::Set => {}
                }
            }
        }
    }
    budget.spend_on_bytes(out.len())?;
    out.extend(VERSION.to_le_bytes());
    out.extend(CHECKSUM.checksum(&out).to_le_bytes());
    Ok(out)
}

fn put_length(out: &mut Vec<u8>, length: usize) {
    match length {
        ..0x40 => out.push(length as u8),
        0x40..0x4000 => out.extend((0x4000 | length as u16).to_be_bytes()),
        _ => out.extend([0x80].into_iter().chain((length as u32).to_be_bytes())),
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
