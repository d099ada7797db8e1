//! A file with a line of JSON and a line with its checksum, so that damage cannot pass for other contents.

use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use viewsync_store::{Dir, small_file};

/// Many times what the longest roster takes.
const MAX_FILE_BYTES: u64 = 1 << 20;

/// `None` if it was read, and is empty or corrupt.
pub(super) fn read<T: DeserializeOwned>(dir: &dyn Dir, name: &str) -> io::Result<Option<T>> {
    let text = String::from_utf8(small_file::read(dir, name, MAX_FILE_BYTES)?).unwrap_or_default();
    let json = text.lines().next().filter(|json| with_checksum(json) == text);
    Ok(json.and_then(|json| serde_json::from_str(json).ok()))
}

/// Blocks until the disk has it.
pub(super) fn replace(dir: &dyn Dir, name: &str, contents: &impl Serialize) -> io::Result<()> {
    small_file::replace(dir, name, with_checksum(&serde_json::to_string(contents)?).as_bytes())
}

/// Likewise, with the file's birth among the fields.
pub(super) fn replace_stamped(
    dir: &dyn Dir,
    name: &str,
    contents: &impl Serialize,
) -> io::Result<()> {
    small_file::replace_stamped(dir, name, |born| {
        Ok(with_checksum(&serde_json::to_string(&Stamped { contents, born: Some(born) })?).into())
    })
}

/// A file's contents, and the birth of the file that they were written to. Releases before 0.3.0 recorded none.
#[derive(Serialize, Deserialize)]
pub(super) struct Stamped<T> {
    #[serde(flatten)]
    pub contents: T,
    pub born: Option<u64>,
}

pub(super) fn with_checksum(json: &str) -> String {
    format!("{json}\n{:08x}\n", crc32fast::hash(json.as_bytes()))
}
