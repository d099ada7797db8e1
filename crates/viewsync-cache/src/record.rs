//! A key, its expiry and its value in one allocation, which is also how updates and snapshots carry them.

use std::cmp::Ordering;

use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use triomphe::ThinArc;

use crate::op::Entry;

/// Spares the header the eight bytes of an `Option`.
const NEVER: i64 = i64::MAX;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Header {
    expires_ms: i64,
    key_bytes: usize,
}

/// One pointer, to a header, the key and then the value. Records compare as their keys do.
#[derive(Clone)]
pub struct Record(ThinArc<Header, u8>);

/// Lends a record's value to a [`Bytes`].
struct ValueOf(Record);

impl Record {
    pub fn new(key: &[u8], entry: &Entry) -> Record {
        let header = Header { expires_ms: entry.expires_ms.unwrap_or(NEVER), key_bytes: key.len() };
        Record(ThinArc::from_header_and_slice(header, &[key, &entry.value].concat()))
    }

    fn checked(header: Header, bytes: &[u8]) -> Result<Record, &'static str> {
        if header.key_bytes > bytes.len() {
            return Err("a record is shorter than its key");
        }
        Ok(Record(ThinArc::from_header_and_slice(header, bytes)))
    }

    pub fn key(&self) -> &[u8] {
        &self.0.slice[..self.header().key_bytes]
    }

    pub fn expires_ms(&self) -> Option<i64> {
        Some(self.header().expires_ms).filter(|at| *at != NEVER)
    }

    /// Its value shares this record's memory.
    pub fn entry(&self) -> Entry {
        Entry { value: Bytes::from_owner(ValueOf(self.clone())), expires_ms: self.expires_ms() }
    }

    /// The bytes of its key and its value.
    pub fn size(&self) -> usize {
        self.0.slice.len()
    }

    fn header(&self) -> Header {
        self.0.header.header
    }
}

impl AsRef<[u8]> for ValueOf {
    fn as_ref(&self) -> &[u8] {
        &self.0.0.slice[self.0.header().key_bytes..]
    }
}

/// Without this, serde would take a slice one byte at a time.
struct Raw<'a>(&'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.header(), Raw(&self.0.slice)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Record, D::Error> {
        let (header, bytes) = <(Header, &[u8])>::deserialize(deserializer)?;
        Record::checked(header, bytes).map_err(de::Error::custom)
    }
}

/// A record in a [snapshot](crate::snapshot).
#[derive(Encode, Decode)]
struct Stored<'a> {
    #[cbor(n(0), with = "minicbor::bytes")]
    key_and_value: &'a [u8],
    #[n(1)]
    key_bytes: usize,
    #[n(2)]
    expires_ms: Option<i64>,
}

impl<C> Encode<C> for Record {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        let (key_bytes, expires_ms) = (self.header().key_bytes, self.expires_ms());
        Stored { key_and_value: &self.0.slice, key_bytes, expires_ms }.encode(encoder, context)
    }
}

impl<C> Decode<'_, C> for Record {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Record, decode::Error> {
        let Stored { key_and_value, key_bytes, expires_ms } = decoder.decode()?;
        let header = Header { expires_ms: expires_ms.unwrap_or(NEVER), key_bytes };
        Record::checked(header, key_and_value).map_err(decode::Error::message)
    }
}

impl PartialEq for Record {
    fn eq(&self, other: &Record) -> bool {
        self.key() == other.key()
    }
}

impl Eq for Record {}

impl PartialOrd for Record {
    fn partial_cmp(&self, other: &Record) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Record {
    fn cmp(&self, other: &Record) -> Ordering {
        self.key().cmp(other.key())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::encode;

    #[test]
    fn a_record_survives_an_update_and_one_that_is_cut_short_is_refused() {
        let entry = Entry { value: "ann".into(), expires_ms: Some(-5) };
        let record = Record::new(b"seat", &entry);
        let copy: Record = postcard::from_bytes(&encode(&record)).unwrap();
        assert_eq!((copy.key(), copy.entry()), (&b"seat"[..], entry));
        let cut = encode(&(record.header(), Raw(b"sea")));
        assert!(postcard::from_bytes::<Record>(&cut).is_err());
    }
}
