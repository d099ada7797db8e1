//! A key, its expiry and its value in one allocation, which is also how updates and snapshots carry them.

use std::cmp::Ordering;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::op::{Entry, MAX_KEY_BYTES};

/// The expiry, and then the length of the key. The key and the value follow.
const HEADER_BYTES: usize = 10;
const NEVER: i64 = i64::MAX;

const _: () = assert!(MAX_KEY_BYTES <= u16::MAX as usize);

/// Records compare as their keys do.
#[derive(Clone)]
pub struct Record(Arc<[u8]>);

impl Record {
    pub fn new(key: &[u8], entry: &Entry) -> Record {
        let expires_ms = entry.expires_ms.unwrap_or(NEVER).to_le_bytes();
        let key_bytes = u16::try_from(key.len()).expect("owners refuse long keys").to_le_bytes();
        Record([&expires_ms[..], &key_bytes, key, &entry.value].concat().into())
    }

    pub fn key(&self) -> &[u8] {
        &self.0[HEADER_BYTES..self.start_of_value()]
    }

    pub fn expires_ms(&self) -> Option<i64> {
        self.0.first_chunk().map(|at| i64::from_le_bytes(*at)).filter(|at| *at != NEVER)
    }

    /// Its value shares this record's memory.
    pub fn entry(&self) -> Entry {
        let value = Bytes::from_owner(self.0.clone()).slice(self.start_of_value()..);
        Entry { value, expires_ms: self.expires_ms() }
    }

    /// The bytes of its key and its value.
    pub fn size(&self) -> usize {
        self.0.len() - HEADER_BYTES
    }

    fn start_of_value(&self) -> usize {
        HEADER_BYTES + usize::from(u16::from_le_bytes([self.0[8], self.0[9]]))
    }
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Record, D::Error> {
        let record = Record(<&[u8]>::deserialize(deserializer)?.into());
        let is_whole = record.0.len() >= HEADER_BYTES && record.0.len() >= record.start_of_value();
        if is_whole { Ok(record) } else { Err(de::Error::custom("a record is cut short")) }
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
    fn a_record_survives_a_snapshot_and_one_that_is_cut_short_is_refused() {
        let entry = Entry { value: "ann".into(), expires_ms: Some(-5) };
        let record = Record::new(b"seat", &entry);
        let copy: Record = postcard::from_bytes(&encode(&record)).unwrap();
        assert_eq!((copy.key(), copy.entry()), (&b"seat"[..], entry));
        for length in 0..HEADER_BYTES + b"seat".len() {
            let cut = encode(&Bytes::copy_from_slice(&record.0[..length]));
            assert!(postcard::from_bytes::<Record>(&cut).is_err());
        }
    }
}
