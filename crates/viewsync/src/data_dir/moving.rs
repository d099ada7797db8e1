//! `GROUP.moving`: the servers that this one may have asked a group to add, and that its note lacks.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use viewsync_proto::Name;
use viewsync_store::{Dir, small_file};

use super::checked_json;

const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Contents {
    version: u32,
    newcomers: BTreeSet<Name>,
}

pub(crate) fn path(dir: &Path, group: &Name) -> PathBuf {
    dir.join(file_name(group))
}

fn file_name(group: &Name) -> String {
    format!("{group}.moving")
}

/// Empty if there is no such file.
pub(crate) fn read(dir: &dyn Dir, group: &Name) -> io::Result<BTreeSet<Name>> {
    let contents = match checked_json::read::<Contents>(dir, &file_name(group)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(BTreeSet::new()),
        contents => contents?,
    };
    (contents.filter(|it| it.version == VERSION).map(|it| it.newcomers))
        .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "the file is corrupt, or too new"))
}

/// Blocks until the disk has it. With no newcomers, the file is deleted.
pub(crate) fn write(dir: &dyn Dir, group: &Name, newcomers: BTreeSet<Name>) -> io::Result<()> {
    if newcomers.is_empty() {
        return small_file::delete(dir, &file_name(group));
    }
    checked_json::replace(dir, &file_name(group), &Contents { version: VERSION, newcomers })
}

#[cfg(test)]
mod tests {
    use viewsync_store::RealDir;

    use super::checked_json::with_checksum;
    use super::*;

    /// Servers have such bytes on disk, so never edit them.
    #[test]
    fn version_1_is_written_and_read_as_its_sample_and_a_later_one_is_refused() {
        const SAMPLE: &str = "{\"version\":1,\"newcomers\":[\"x\",\"y\"]}\n24ee320a\n";
        let (temp, group) = (tempfile::tempdir().unwrap(), "g".parse().unwrap());
        let (dir, servers) =
            (&RealDir::new(temp.path()), BTreeSet::from(["x", "y"].map(|it| it.parse().unwrap())));
        write(dir, &group, servers.clone()).unwrap();
        assert_eq!(std::fs::read_to_string(path(temp.path(), &group)).unwrap(), SAMPLE);
        assert_eq!(read(dir, &group).unwrap(), servers);

        let later = with_checksum(r#"{"version":2,"newcomers":["x"]}"#);
        std::fs::write(path(temp.path(), &group), later).unwrap();
        assert!(read(dir, &group).unwrap_err().to_string().contains("too new"));
    }

    #[test]
    fn no_damage_passes_for_other_servers_or_for_none() {
        let (temp, group) = (tempfile::tempdir().unwrap(), "g".parse().unwrap());
        let (dir, servers) = (&RealDir::new(temp.path()), BTreeSet::from(["x".parse().unwrap()]));
        write(dir, &group, servers.clone()).unwrap();
        assert_eq!(read(dir, &group).unwrap(), servers);

        let good = std::fs::read(path(temp.path(), &group)).unwrap();
        for at in 0..good.len() {
            let mut flipped = good.clone();
            flipped[at] ^= 1;
            for damaged in [&flipped[..], &good[..at]] {
                std::fs::write(path(temp.path(), &group), damaged).unwrap();
                assert!(read(dir, &group).is_err());
            }
        }
        write(dir, &group, BTreeSet::new()).unwrap();
        assert!(!path(temp.path(), &group).exists() && read(dir, &group).unwrap().is_empty());
    }
}
