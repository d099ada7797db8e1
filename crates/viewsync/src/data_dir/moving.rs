//! `GROUP.moving`: the servers that this one may have asked a group to add, and that its note lacks.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use viewsync_proto::Name;

const VERSION: u32 = 1;
const MAX_FILE_BYTES: u64 = 1 << 20;

/// Like a note, it is a line of JSON and a line with its checksum.
#[derive(Serialize, Deserialize)]
struct Contents {
    version: u32,
    newcomers: BTreeSet<Name>,
}

pub(crate) fn path(dir: &Path, group: &Name) -> PathBuf {
    dir.join(format!("{group}.moving"))
}

/// Empty if there is no such file.
pub(crate) fn read(dir: &Path, group: &Name) -> io::Result<BTreeSet<Name>> {
    let mut text = String::new();
    match File::open(path(dir, group)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(BTreeSet::new()),
        file => file?.take(MAX_FILE_BYTES).read_to_string(&mut text)?,
    };
    let json = text.lines().next().filter(|json| with_checksum(json) == text);
    let contents = json.and_then(|json| serde_json::from_str::<Contents>(json).ok());
    (contents.filter(|it| it.version == VERSION).map(|it| it.newcomers))
        .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "the file is corrupt, or too new"))
}

/// Blocks until the disk has it. With no newcomers, the file is deleted.
pub(crate) fn write(dir: &Path, group: &Name, newcomers: BTreeSet<Name>) -> io::Result<()> {
    let path = path(dir, group);
    if !newcomers.is_empty() {
        let json = serde_json::to_string(&Contents { version: VERSION, newcomers })?;
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(with_checksum(&json).as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
    } else if path.try_exists()? {
        std::fs::remove_file(path)?;
    }
    File::open(dir)?.sync_all()
}

fn with_checksum(json: &str) -> String {
    format!("{json}\n{:08x}\n", crc32fast::hash(json.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Servers have such bytes on disk, so never edit them.
    #[test]
    fn version_1_is_written_and_read_as_its_sample_and_a_later_one_is_refused() {
        const SAMPLE: &str = "{\"version\":1,\"newcomers\":[\"x\",\"y\"]}\n24ee320a\n";
        let (temp, group) = (tempfile::tempdir().unwrap(), "g".parse().unwrap());
        let (dir, servers) =
            (temp.path(), BTreeSet::from(["x", "y"].map(|it| it.parse().unwrap())));
        write(dir, &group, servers.clone()).unwrap();
        assert_eq!(std::fs::read_to_string(path(dir, &group)).unwrap(), SAMPLE);
        assert_eq!(read(dir, &group).unwrap(), servers);

        let later = with_checksum(r#"{"version":2,"newcomers":["x"]}"#);
        std::fs::write(path(dir, &group), later).unwrap();
        assert!(read(dir, &group).unwrap_err().to_string().contains("too new"));
    }

    #[test]
    fn no_damage_passes_for_other_servers_or_for_none() {
        let (temp, group) = (tempfile::tempdir().unwrap(), "g".parse().unwrap());
        let (dir, servers) = (temp.path(), BTreeSet::from(["x".parse().unwrap()]));
        write(dir, &group, servers.clone()).unwrap();
        assert_eq!(read(dir, &group).unwrap(), servers);

        let good = std::fs::read(path(dir, &group)).unwrap();
        for at in 0..good.len() {
            let mut flipped = good.clone();
            flipped[at] ^= 1;
            for damaged in [&flipped[..], &good[..at]] {
                std::fs::write(path(dir, &group), damaged).unwrap();
                assert!(read(dir, &group).is_err());
            }
        }
        write(dir, &group, BTreeSet::new()).unwrap();
        assert!(!path(dir, &group).exists() && read(dir, &group).unwrap().is_empty());
    }
}
