//! Each group's note on disk: its identity, its last epoch, and its roster and settings.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use tracing::{info, warn};
use viewsync_proto::{BadRecord, Format, Name, Note, SavedNote};
use viewsync_store::RealDir;

use super::lock;

const EXTENSION: &str = "note";
/// What earlier builds kept in place of a note. It shows only that the group has run.
const OLD_EXTENSION: &str = "epoch";
/// Several times what the longest roster takes.
const MAX_FILE_BYTES: u64 = 128 << 10;

#[derive(Debug)]
pub(crate) struct Notes {
    dir: Arc<Path>,
    unwritten: Mutex<BTreeMap<Name, Unwritten>>,
    /// Held while the disk is written, so that an older note never lands on top of a newer one.
    writing: Mutex<()>,
}

#[derive(Debug)]
struct Unwritten {
    note: Note,
    /// Why the last attempt failed.
    problem: Option<String>,
}

impl Notes {
    pub(super) fn new(dir: Arc<Path>) -> Notes {
        Notes { dir, unwritten: Mutex::default(), writing: Mutex::default() }
    }

    /// What the directory holds of each group that it has any file of.
    pub fn all(&self) -> io::Result<BTreeMap<Name, SavedNote>> {
        let groups = self.files()?.into_iter().map(|(group, _)| group);
        Ok(groups.map(|group| (group.clone(), self.recall(&group))).collect())
    }

    /// Whether this build has the format in a group's note, whatever else in that it can read.
    pub fn check_format(&self, group: &Name) -> Result<(), BadRecord> {
        let note = read_json::<serde_json::Value>(&self.path(group)).unwrap_or_default();
        let format = note["configuration"]["format"].as_u64().and_then(|it| it.try_into().ok());
        format.map(Format).map_or(Ok(()), BadRecord::check)
    }

    /// The files that some build has written, by group. Any others are the operator's own.
    fn files(&self) -> io::Result<Vec<(Name, PathBuf)>> {
        let entries: Vec<_> = match std::fs::read_dir(&self.dir) {
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Vec::new()
            }
            listing => listing?.collect::<Result<_, _>>()?,
        };
        let counts = |path: &PathBuf| {
            path.extension().is_some_and(|it| it == EXTENSION || it == OLD_EXTENSION)
        };
        let paths = entries.iter().map(|it| it.path()).filter(counts);
        let owned = |path: PathBuf| Some((path.file_stem()?.to_str()?.parse().ok()?, path));
        Ok(paths.filter_map(owned).collect())
    }

    fn recall(&self, group: &Name) -> SavedNote {
        let path = self.path(group);
        read(&path).map(SavedNote::Legible).unwrap_or_else(|error| {
            warn!(path = %path.display(), %error, "cannot read a note; the group's files show only that it has run");
            SavedNote::Illegible
        })
    }

    /// Makes this the note that [`Notes::write`] writes next.
    pub fn queue(&self, group: &Name, note: Note) {
        let mut unwritten = lock(&self.unwritten);
        let problem = unwritten.remove(group).and_then(|earlier| earlier.problem);
        unwritten.insert(group.clone(), Unwritten { note, problem });
    }

    /// Blocks on the disk. Returns false if the group's latest note must be tried again.
    pub fn write(&self, group: &Name) -> bool {
        let _writing = lock(&self.writing);
        let Some(note) = lock(&self.unwritten).get(group).map(|it| it.note.clone()) else {
            return true;
        };
        let (path, written) = (self.path(group), self.replace(group, &note));
        let mut unwritten = lock(&self.unwritten);
        let Some(entry) = unwritten.get_mut(group) else { return true };
        let problem =
            written.as_ref().err().map(|it| format!("cannot write {}: {it}", path.display()));
        match (std::mem::replace(&mut entry.problem, problem), &entry.problem) {
            (None, Some(problem)) => warn!(%group, "{problem}; this is tried again until it works"),
            (Some(_), None) => info!(%group, "the group's note has now been written"),
            _ => {}
        }
        if written.is_ok() && entry.note == note {
            unwritten.remove(group);
        }
        written.is_ok()
    }

    fn replace(&self, group: &Name, note: &Note) -> io::Result<()> {
        let path = self.path(group);
        let write = || {
            RealDir::make(&self.dir)?;
            let mut file = tempfile::NamedTempFile::new_in(&self.dir)?;
            file.write_all(encode(note).as_bytes())?;
            // Named before it is synced: even an empty file says that the group has run.
            file.persist(&path)?.sync_all()?;
            File::open(&self.dir)?.sync_all()
        };
        // An empty file fits on a full disk, and is truer than no note or an old one.
        write().inspect_err(|_| drop(File::create(&path)))
    }

    /// Blocks on the disk.
    pub fn delete(&self, group: &Name) -> io::Result<()> {
        self.delete_and_sync(group, |dir| File::open(dir)?.sync_all())
    }

    /// Unless the directory is synced, a loss of power can bring a removed group back. That is so even
    /// if the files are gone already, since an earlier attempt may have failed at the sync.
    fn delete_and_sync(
        &self,
        group: &Name,
        sync: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let _writing = lock(&self.writing);
        lock(&self.unwritten).remove(group);
        let mut files = self.files()?.into_iter().filter(|(owner, _)| owner == group);
        files.try_for_each(|(_, path)| std::fs::remove_file(path))?;
        if self.dir.is_dir() { sync(&self.dir) } else { Ok(()) }
    }

    /// Whether the disk has this very note, and has synced it. Blocks on the disk.
    pub fn is_on_disk(&self, group: &Name, note: &Note) -> bool {
        read(&self.path(group)).is_ok_and(|it| it == *note)
            && !lock(&self.unwritten).contains_key(group)
    }

    /// The groups whose latest note has yet to reach the disk.
    pub fn unwritten(&self) -> Vec<Name> {
        lock(&self.unwritten).keys().cloned().collect()
    }

    /// For each group whose note has yet to reach the disk, why it has not.
    pub fn problems(&self) -> BTreeMap<Name, String> {
        let unwritten = lock(&self.unwritten);
        unwritten
            .iter()
            .filter_map(|(group, it)| Some((group.clone(), it.problem.clone()?)))
            .collect()
    }

    fn path(&self, group: &Name) -> PathBuf {
        self.dir.join(format!("{group}.{EXTENSION}"))
    }
}

/// A line of JSON and a line with its checksum, so that damage cannot pass for another roster.
fn encode(note: &Note) -> String {
    with_checksum(&serde_json::to_string(note).expect("a note has no maps"))
}

fn with_checksum(json: &str) -> String {
    format!("{json}\n{:08x}\n", crc32fast::hash(json.as_bytes()))
}

fn read(path: &Path) -> io::Result<Note> {
    Some(read_json::<Note>(path)?)
        .filter(|note| note.configuration.is_well_formed())
        .ok_or_else(corrupt)
}

fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> io::Result<T> {
    let mut text = String::new();
    File::open(path)?.take(MAX_FILE_BYTES).read_to_string(&mut text)?;
    let json = text.lines().next().filter(|json| with_checksum(json) == text);
    json.and_then(|json| serde_json::from_str(json).ok()).ok_or_else(corrupt)
}

fn corrupt() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "the file is empty or corrupt")
}

#[cfg(test)]
mod tests {
    use viewsync_proto::Configuration;

    use super::*;

    fn note(server: &str) -> Note {
        let configuration = Configuration::new([server.parse().unwrap()]).into();
        let identity = serde_json::from_str("1").unwrap();
        Note { identity, as_of: Default::default(), configuration }
    }

    #[test]
    fn any_damage_to_a_note_leaves_it_illegible_but_still_there() {
        let temp = tempfile::tempdir().unwrap();
        let (notes, group) =
            (Notes::new(temp.path().join("made/later").into()), "g.h".parse().unwrap());
        assert!(notes.all().unwrap().is_empty());

        notes.queue(&group, note("a"));
        assert!(notes.write(&group));
        assert_eq!(notes.recall(&group), SavedNote::Legible(note("a")));
        assert!(notes.all().unwrap().keys().eq([&group]));

        let good = encode(&note("a")).into_bytes();
        for at in 0..good.len() {
            let mut flipped = good.clone();
            flipped[at] ^= 1;
            for damaged in [&flipped[..], &good[..at]] {
                std::fs::write(notes.path(&group), damaged).unwrap();
                assert_eq!(notes.recall(&group), SavedNote::Illegible);
            }
        }
    }

    #[test]
    fn a_note_of_the_first_release_opens_whole_and_so_does_one_with_a_new_field() {
        let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/0.1.0/seats.note");
        let (note, text) = (read(&sample).unwrap(), std::fs::read_to_string(sample).unwrap());
        assert_eq!(note.configuration.roster, ["a", "b", "c"].map(|it| it.parse().unwrap()));
        assert_eq!(note.configuration.evict_after.as_millis(), 900);
        assert!(text.contains(&serde_json::to_string(&note.identity).unwrap()));
        assert!(String::from_utf8_lossy(&note.configuration.app).contains("seat:"));

        let later = tempfile::NamedTempFile::new().unwrap();
        let json = text.lines().next().unwrap().replacen('{', r#"{"new":1,"#, 1);
        std::fs::write(&later, with_checksum(&json)).unwrap();
        assert_eq!(read(later.path()).unwrap(), note);
    }

    #[test]
    fn an_earlier_builds_file_shows_that_it_has_run_until_the_group_is_removed() {
        let temp = tempfile::tempdir().unwrap();
        std::fs::write(temp.path().join("g.epoch"), "1").unwrap();
        let (notes, group) = (Notes::new(temp.path().into()), "g".parse::<Name>().unwrap());
        assert_eq!(notes.all().unwrap(), [(group.clone(), SavedNote::Illegible)].into());

        notes.delete(&group).unwrap();
        assert!(notes.all().unwrap().is_empty());
    }

    #[test]
    fn a_note_counts_as_deleted_only_once_its_directory_has_been_synced_without_it() {
        let temp = tempfile::tempdir().unwrap();
        let (notes, group) = (Notes::new(temp.path().into()), "g".parse::<Name>().unwrap());
        notes.queue(&group, note("a"));
        assert!(notes.write(&group));
        let failing_sync = |dir: &Path| {
            assert!(dir == temp.path() && !notes.path(&group).exists());
            Err(ErrorKind::StorageFull.into())
        };
        for _attempt in 0..2 {
            assert!(notes.delete_and_sync(&group, failing_sync).is_err());
        }
        notes.delete(&group).unwrap();
    }

    #[test]
    fn an_operators_own_file_is_neither_taken_for_a_note_nor_deleted() {
        let temp = tempfile::tempdir().unwrap();
        let own = temp.path().join("seats.csv");
        std::fs::write(&own, "1A").unwrap();
        let notes = Notes::new(temp.path().into());
        assert!(notes.all().unwrap().is_empty());

        notes.delete(&"seats".parse().unwrap()).unwrap();
        assert!(own.exists());
    }

    #[test]
    fn a_note_that_cannot_be_written_is_reported_until_the_latest_one_has_been() {
        let temp = tempfile::tempdir().unwrap();
        let obstacle = temp.path().join("data");
        std::fs::write(&obstacle, "a file where the directory should be").unwrap();
        let (notes, group) = (Notes::new(obstacle.clone().into()), "g".parse().unwrap());

        notes.queue(&group, note("a"));
        assert!(!notes.write(&group));
        notes.queue(&group, note("b"));
        assert!(notes.problems()[&group].contains("g.note"));

        std::fs::remove_file(obstacle).unwrap();
        assert!(notes.write(&group));
        assert_eq!(notes.recall(&group), SavedNote::Legible(note("b")));
        assert!(notes.problems().is_empty());
    }
}
