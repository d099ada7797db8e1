//! Telling the file that a server wrote from an older one.
//!
//! A copy may lack what its server did afterwards, so it is a state, and never a vote or a proof. To give itself
//! away, each file of records has a **stamp**: the time of its own birth, which no copy inherits. Device and
//! inode numbers would not do, since some file systems change them at a mount, and others reuse them at once.
//!
//! ```text
//! stamp = nanoseconds:u64 checksum:u32 "was born"
//! ```
//!
//! It lies at the end of a segment, and at the end of a saved file's head, under that record's checksum. A checkpoint
//! has a shorter one in its first record. The files of 0.2.0 have none.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use crate::dir::{Cursor, Dir, File};
use crate::files::Files;

/// An empty file, which says that the group's other files may lack what their server did later.
pub(crate) const OUTDATED: &str = "outdated";
const UNKNOWN_BIRTH: [u8; 8] = [0; 8];
const SUFFIX: &[u8] = b"was born";
const STAMP_BYTES: usize = size_of::<u64>() + size_of::<u32>() + SUFFIX.len();

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Stamp {
    Own,
    /// The file is a copy.
    Foreign,
    /// The file is of 0.2.0.
    Missing,
    /// The file system keeps no birth times, or kept none when the file was written.
    Unknown,
}

impl Stamp {
    /// Either may be empty.
    pub fn compare(own: &[u8], found: &[u8]) -> Stamp {
        match (own, found) {
            ([], _) => Stamp::Unknown,
            (_, []) => Stamp::Missing,
            _ if own == found => Stamp::Own,
            _ => Stamp::Foreign,
        }
    }
}

/// Has the group's saved file and log count as copies do. Once this has succeeded, no power cut undoes it.
pub fn mark_outdated(dir: Arc<dyn Dir>, group: &str) -> io::Result<()> {
    Files::new(dir, group).mark(OUTDATED)
}

pub(crate) fn birth_of(file: &dyn File) -> io::Result<Option<[u8; 8]>> {
    let age = file.birth()?.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(age.map(|it| (it.as_nanos() as u64).to_le_bytes()))
}

fn stamp_for(birth: [u8; 8]) -> Vec<u8> {
    [&birth[..], &crc32fast::hash(&birth).to_le_bytes(), SUFFIX].concat()
}

fn stamp_of(file: &dyn File) -> io::Result<Option<Vec<u8>>> {
    Ok(birth_of(file)?.map(stamp_for))
}

/// For a saved file, which has one even if its birth is unknown, so that it is not later taken for a file of 0.2.0.
pub(crate) fn head_stamp_of(file: &dyn File) -> io::Result<Vec<u8>> {
    Ok(stamp_for(birth_of(file)?.unwrap_or(UNKNOWN_BIRTH)))
}

/// Less than a whole number, so that it stands out after those of a checkpoint's first record. It may be empty.
pub(crate) fn short_stamp_of(file: &dyn File) -> io::Result<Vec<u8>> {
    Ok(birth_of(file)?.map_or(Vec::new(), |it| it[..7].to_vec()))
}

/// Stamps a segment whose records end here. The caller syncs it.
pub(crate) fn stamp(file: &mut dyn File, end: u64) -> io::Result<()> {
    stamp_of(file)?.map_or(Ok(()), |stamp| file.write_at(&stamp, end))
}

/// Takes any stamp off the end of a saved file's head.
pub(crate) fn unstamp(head: &mut Vec<u8>, file: &dyn File) -> io::Result<Stamp> {
    let at = head.len().saturating_sub(STAMP_BYTES);
    let is_stamped = head[at..].first_chunk().is_some_and(|&birth| stamp_for(birth) == head[at..]);
    let found = if is_stamped { head.split_off(at) } else { Vec::new() };
    if found.starts_with(&UNKNOWN_BIRTH) {
        return Ok(Stamp::Unknown);
    }
    Ok(Stamp::compare(&stamp_of(file)?.unwrap_or_default(), &found))
}

pub(crate) fn segment_stamp(files: &Files, kind: &str) -> io::Result<Stamp> {
    let file = files.dir.open(&files.name(kind))?;
    let own = stamp_of(&*file)?.unwrap_or_default();
    let (offset, mut found) = (file.size()?.saturating_sub(own.len() as u64), Vec::new());
    Cursor { file, offset }.read_to_end(&mut found)?;
    Ok(Stamp::compare(&own, if found.ends_with(SUFFIX) { &found } else { &[] }))
}

/// For an empty file's name. It may be empty.
pub(crate) fn stamp_in_words(file: &dyn File) -> io::Result<String> {
    Ok(birth_of(file)?.map_or(String::new(), |it| format!("{:x}", u64::from_le_bytes(it))))
}
