//! Redis Cluster's division of keys.

use crc::{CRC_16_XMODEM, Crc, Table};

/// It takes 16 bytes at a step. A request can name 16 MiB of keys, and is placed before its time is counted.
static CHECKSUM: Crc<u16, Table<16>> = Crc::<u16, Table<16>>::new(&CRC_16_XMODEM);

/// How many slots there are.
pub const SLOTS: u16 = 16_384;

/// The slot of a key or a channel. If it has a `{tag}` that is not empty, only the first tag counts.
///
/// ```
/// use viewsync_engine::slot;
///
/// assert_eq!(slot(b"123456789"), 0x31c3);
/// assert_eq!(slot(b"seat:{gala}:A1"), slot(b"gala"));
/// assert_eq!(slot(b"a{{b}}{c}"), slot(b"{b"));
/// assert_ne!(slot(b"a{}{gala}"), slot(b"gala"));
/// ```
pub fn slot(key: &[u8]) -> u16 {
    CHECKSUM.checksum(hash_tag(key).unwrap_or(key)) % SLOTS
}

/// The part of a key that alone decides its [`slot`], if there is one.
pub fn hash_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[memchr::memchr(b'{', key)? + 1..];
    Some(&rest[..memchr::memchr(b'}', rest).filter(|&len| len > 0)?])
}
