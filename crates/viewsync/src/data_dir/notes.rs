//! Each group's note on disk: its identity, its last epoch, and its roster and settings.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::{info, warn};
use viewsync_proto::{Format, Name, Note, SavedNote};
use viewsync_store::{Dir, small_file};

use super::checked_json::{self, Stamped};
use super::lock;

const EXTENSION: &str = "note";
/// What earlier builds kept in place of a note. It shows only that the group has run.
const OLD_EXTENSION: &str = "epoch";

#[derive(Debug)]
pub(crate) struct Notes {
    path: Arc<Path>,
    dir: Arc<dyn Dir>,
    /// Those that were found at the start, or have been taken since.
    latest: Mutex<BTreeMap<Name, Latest>>,
    /// A group's is held while its file is changed, so that an older note never lands on top of a newer one.
    turns: Mutex<BTreeMap<Name, Arc<Mutex<()>>>>,
}

/// A note as this build writes it.
#[derive(Serialize)]
struct Stored<'a> {
    #[serde(flatten)]
    note: &'a Note,
    /// Set in format 6, which is otherwise [refused](Notes::is_unmigrated). An earlier build that writes the note drops it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_migrated: bool,
}

#[derive(Debug, Clone)]
struct Latest {
    note: Note,
    is_written: bool,
    /// Why the last attempt failed.
    problem: Option<String>,
}

impl Notes {
    pub(super) fn new(path: Arc<Path>, dir: Arc<dyn Dir>) -> Notes {
        Notes { path, dir, latest: Mutex::default(), turns: Mutex::default() }
    }

    /// What the directory holds of each group that it has any file of.
    pub fn all(&self) -> io::Result<BTreeMap<Name, SavedNote>> {
        self.files()?.into_iter().map(|(it, _)| Ok((it.clone(), self.recall(&it)?))).collect()
    }

    /// The format in a group's note, whatever else in that this build can read.
    pub fn format(&self, group: &Name) -> io::Result<Option<Format>> {
        let note = self.read::<serde_json::Value>(group)?.unwrap_or_default();
        Ok(note["configuration"]["format"].as_u64().and_then(|it| it.try_into().ok()).map(Format))
    }

    /// Whether an earlier build wrote the group's note, in format 6. A note of 0.1.0 names no format, and stands beside no state.
    pub fn is_unmigrated(&self, group: &Name) -> io::Result<bool> {
        let note = self.read::<serde_json::Value>(group)?.unwrap_or_default();
        Ok(note["configuration"]["format"] == Format::V6.0 && note["is_migrated"] != true)
    }

    /// Writes the note again as this build's. One with no stamp counts as a copy, unless it is said to be the original.
    pub fn migrate(&self, group: &Name, is_original: bool) -> io::Result<()> {
        let (stored, found) = (self.read::<Stamped<Note>>(group)?, self.read_note(group)?);
        let (Some(Stamped { contents, born }), Some(found)) = (stored, found) else {
            return Err(io::Error::other(format!("{} cannot be read", file_name(group))));
        };
        let note = match (is_original, born) {
            (true, None) => contents,
            (true, Some(_)) => found,
            (false, _) => Note { is_restored: Some(true), ..found },
        };
        self.store(group, &note)
    }

    fn store(&self, group: &Name, note: &Note) -> io::Result<()> {
        let stored = Stored { note, is_migrated: note.configuration.format == Format::V6 };
        checked_json::replace_stamped(&*self.dir, &file_name(group), &stored)
    }

    /// The files that some build has written, by group. Any others are the operator's own.
    fn files(&self) -> io::Result<Vec<(Name, String)>> {
        let owned = |name: String| match name.rsplit_once('.')? {
            (group, EXTENSION | OLD_EXTENSION) => Some((group.parse().ok()?, name)),
            _ => None,
        };
        Ok(self.dir.list()?.into_iter().filter_map(owned).collect())
    }

    /// `None` if there is provably no such note. After an error it may yet be read.
    fn read<T: DeserializeOwned>(&self, group: &Name) -> io::Result<Option<T>> {
        match checked_json::read(&*self.dir, &file_name(group)) {
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::IsADirectory) => {
                Ok(None)
            }
            Err(it) => Err(io::Error::new(it.kind(), format!("{}: {it}", file_name(group)))),
            read => read,
        }
    }

    fn read_note(&self, group: &Name) -> io::Result<Option<Note>> {
        let Some(Stamped::<Note> { contents, born }) = self.read(group)? else { return Ok(None) };
        let is_copy =
            born.map_or(Ok(true), |it| small_file::is_copy(&*self.dir, &file_name(group), it))?;
        let is_restored = contents.is_restored.or(is_copy.then_some(true));
        Ok(Some(Note { is_restored, ..contents }))
    }

    fn recall(&self, group: &Name) -> io::Result<SavedNote> {
        let note = self.read_note(group)?.filter(|it| it.configuration.is_well_formed());
        Ok(note.map(SavedNote::Legible).unwrap_or_else(|| {
            warn!(path = %self.path(group).display(), "cannot read a note, which is empty or corrupt; the group's files show only that it has run");
            SavedNote::Illegible
        }))
    }

    /// Call it for each that is found at the start, so that it can be written again if its file goes.
    pub(super) fn adopt(&self, group: &Name, note: Note) {
        lock(&self.latest).insert(group.clone(), Latest { note, is_written: true, problem: None });
    }

    /// Makes this the note that [`Notes::write`] writes next.
    pub fn queue(&self, group: &Name, note: Note) {
        let mut latest = lock(&self.latest);
        let problem = latest.remove(group).and_then(|earlier| earlier.problem);
        latest.insert(group.clone(), Latest { note, is_written: false, problem });
    }

    fn latest(&self, group: &Name) -> Option<Latest> {
        lock(&self.latest).get(group).cloned()
    }

    fn in_turn<T>(&self, group: &Name, change: impl FnOnce() -> T) -> T {
        let turn = lock(&self.turns).entry(group.clone()).or_default().clone();
        let _turn = lock(&turn);
        change()
    }

    /// Blocks on the disk. Returns false if the group's latest note must be tried again.
    pub fn write(&self, group: &Name) -> bool {
        self.in_turn(group, || {
            self.latest(group)
                .is_none_or(|it| it.is_written || self.replace(group, &it.note).is_ok())
        })
    }

    /// Blocks until a restart would find the group's note, without which it sets a state aside. Call it before
    /// a state gets its name.
    ///
    /// If the latest cannot be written, an earlier note of the same group will do, since the state knows more than
    /// that. Otherwise a full disk would refuse the very checkpoint that makes room on it.
    pub(super) fn secure(&self, group: &Name) -> io::Result<()> {
        self.in_turn(group, || {
            let Some(Latest { note, is_written, .. }) = self.latest(group) else { return Ok(()) };
            let will_do = self.read::<Note>(group)?.is_some_and(|it| it.identity == note.identity);
            if is_written && will_do {
                return Ok(());
            }
            self.replace(group, &note).or_else(|it| if will_do { self.dir.sync() } else { Err(it) })
        })
    }

    fn replace(&self, group: &Name, note: &Note) -> io::Result<()> {
        let name = file_name(group);
        let written = self.store(group, note);
        // An empty file fits on a full disk, and says that the group has run.
        if written.is_err() && self.dir.list().is_ok_and(|names| !names.contains(&name)) {
            _ = self.dir.create(&name).and_then(|_| self.dir.sync());
        }
        let (mut latest, path) = (lock(&self.latest), self.path(group));
        let Some(entry) = latest.get_mut(group) else { return written };
        let problem =
            written.as_ref().err().map(|it| format!("cannot write {}: {it}", path.display()));
        match (std::mem::replace(&mut entry.problem, problem), &entry.problem) {
            (None, Some(problem)) => warn!(%group, "{problem}; this is tried again until it works"),
            (Some(_), None) => info!(%group, "the group's note has now been written"),
            _ => {}
        }
        entry.is_written = written.is_ok() && entry.note == *note;
        written
    }

    /// Blocks on the disk.
    ///
    /// Unless the directory is synced, a loss of power can bring a removed group back. That is so even
    /// if the files are gone already, since an earlier attempt may have failed at the sync.
    pub fn delete(&self, group: &Name) -> io::Result<()> {
        self.in_turn(group, || {
            lock(&self.latest).remove(group);
            let mut files = self.files()?.into_iter().filter(|(owner, _)| owner == group);
            files.try_for_each(|(_, name)| self.dir.remove(&name))?;
            self.dir.sync()
        })
    }

    /// Whether the disk has this very note, and has synced it. Blocks on the disk.
    pub fn is_on_disk(&self, group: &Name, note: &Note) -> bool {
        self.read_note(group).is_ok_and(|it| it.as_ref() == Some(note))
            && self.latest(group).is_none_or(|it| it.is_written)
    }

    /// The groups of which this process has a note.
    pub(super) fn taken(&self) -> Vec<Name> {
        lock(&self.latest).keys().cloned().collect()
    }

    /// The groups whose latest note has yet to reach the disk.
    pub fn unwritten(&self) -> Vec<Name> {
        let latest = lock(&self.latest);
        latest.iter().filter(|(_, it)| !it.is_written).map(|(group, _)| group.clone()).collect()
    }

    /// For each group whose note has yet to reach the disk, why it has not.
    pub fn problems(&self) -> BTreeMap<Name, String> {
        let latest = lock(&self.latest);
        latest.iter().filter_map(|(group, it)| Some((group.clone(), it.problem.clone()?))).collect()
    }

    fn path(&self, group: &Name) -> PathBuf {
        self.path.join(file_name(group))
    }
}

fn file_name(group: &Name) -> String {
    format!("{group}.{EXTENSION}")
}

#[cfg(test)]
mod tests {
    use viewsync_proto::Configuration;
    use viewsync_store::{MemoryDir, RealDir};

    use super::checked_json::with_checksum;
    use super::*;

    fn notes_in(path: &Path) -> Notes {
        Notes::new(path.into(), Arc::new(RealDir::new(path)))
    }

    fn notes_on(disk: &MemoryDir) -> Notes {
        Notes::new(Path::new("").into(), Arc::new(disk.clone()))
    }

    fn note(server: &str) -> Note {
        let configuration = Configuration::new([server.parse().unwrap()]).into();
        let identity = serde_json::from_str("1").unwrap();
        Note { identity, as_of: Default::default(), configuration, is_restored: None, orders: None }
    }

    #[test]
    fn any_damage_to_a_note_leaves_it_illegible_but_still_there() {
        let temp = tempfile::tempdir().unwrap();
        let (notes, group) = (notes_in(&temp.path().join("made/later")), "g.h".parse().unwrap());
        assert!(notes.all().unwrap().is_empty());

        notes.queue(&group, note("a"));
        assert!(notes.write(&group));
        assert_eq!(notes.recall(&group).unwrap(), SavedNote::Legible(note("a")));
        assert!(notes.all().unwrap().keys().eq([&group]));

        let good = std::fs::read(notes.path(&group)).unwrap();
        for at in 0..good.len() {
            let mut flipped = good.clone();
            flipped[at] ^= 1;
            for damaged in [&flipped[..], &good[..at]] {
                std::fs::write(notes.path(&group), damaged).unwrap();
                assert_eq!(notes.recall(&group).unwrap(), SavedNote::Illegible);
            }
        }
    }

    #[test]
    fn an_earlier_note_that_is_put_back_counts_as_restored() {
        let temp = tempfile::tempdir().unwrap();
        let (notes, group) = (notes_in(temp.path()), "g".parse().unwrap());
        let write = |note| {
            notes.queue(&group, note);
            assert!(notes.write(&group));
            std::fs::read(notes.path(&group)).unwrap()
        };
        let earlier = write(note("a"));
        // A file's birth is known only to the kernel's tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        write(note("b"));
        std::fs::write(notes.path(&group), earlier).unwrap();
        let has_births = notes.path(&group).metadata().unwrap().created().is_ok();
        let restored = Note { is_restored: has_births.then_some(true), ..note("a") };
        assert_eq!(notes.recall(&group).unwrap().legible(), Some(&restored));

        write(restored.clone());
        assert_eq!(notes.recall(&group).unwrap().legible(), Some(&restored));
    }

    #[test]
    fn a_note_of_the_first_release_opens_whole_and_so_does_one_with_a_new_field() {
        let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/0.1.0");
        let read = |dir: &Path| {
            notes_in(dir).recall(&"seats".parse().unwrap()).unwrap().legible().cloned()
        };
        let note = read(&samples).unwrap();
        let text = std::fs::read_to_string(samples.join("seats.note")).unwrap();
        assert_eq!(note.configuration.roster, ["a", "b", "c"].map(|it| it.parse().unwrap()));
        assert_eq!(note.configuration.evict_after.as_millis(), 900);
        assert!(text.contains(&serde_json::to_string(&note.identity).unwrap()));
        assert!(String::from_utf8_lossy(&note.configuration.app).contains("seat:"));

        let later = tempfile::tempdir().unwrap();
        let json = text.lines().next().unwrap().replacen('{', r#"{"new":1,"#, 1);
        std::fs::write(later.path().join("seats.note"), with_checksum(&json)).unwrap();
        assert_eq!(read(later.path()).unwrap(), note);
    }

    #[test]
    fn an_earlier_builds_file_shows_that_it_has_run_until_the_group_is_removed() {
        let temp = tempfile::tempdir().unwrap();
        std::fs::write(temp.path().join("g.epoch"), "1").unwrap();
        let (notes, group) = (notes_in(temp.path()), "g".parse::<Name>().unwrap());
        assert_eq!(notes.all().unwrap(), [(group.clone(), SavedNote::Illegible)].into());

        notes.delete(&group).unwrap();
        assert!(notes.all().unwrap().is_empty());
    }

    #[test]
    fn a_note_counts_as_deleted_only_once_its_directory_has_been_synced_without_it() {
        let disk = MemoryDir::default();
        let (notes, group) = (notes_on(&disk), "g".parse::<Name>().unwrap());
        notes.queue(&group, note("a"));
        assert!(notes.write(&group));
        for sync in [1, 0] {
            disk.fail_steps(sync..sync + 1);
            assert!(notes.delete(&group).is_err() && disk.image().is_empty());
        }
        notes.delete(&group).unwrap();
    }

    #[test]
    fn a_note_is_replaced_whole_or_not_at_all() {
        for (step, seed) in (0..8).flat_map(|step| (0..40).map(move |seed| (step, seed))) {
            let disk = MemoryDir::default();
            let (notes, group) = (notes_on(&disk), "g".parse::<Name>().unwrap());
            notes.queue(&group, note("a"));
            assert!(notes.write(&group));
            if seed % 2 == 0 {
                disk.kill_at(step)
            } else {
                disk.fail_steps(step..step + 1)
            }
            notes.queue(&group, note("b"));
            let is_written = notes.write(&group);
            disk.cut_power(seed);
            let found = notes.recall(&group).unwrap().legible().cloned();
            assert!(found == Some(note("b")) || !is_written && found == Some(note("a")));
        }
    }

    #[test]
    fn an_operators_own_file_is_neither_taken_for_a_note_nor_deleted() {
        let temp = tempfile::tempdir().unwrap();
        let own = temp.path().join("seats.csv");
        std::fs::write(&own, "1A").unwrap();
        let notes = notes_in(temp.path());
        assert!(notes.all().unwrap().is_empty());

        notes.delete(&"seats".parse().unwrap()).unwrap();
        assert!(own.exists());
    }

    #[test]
    fn a_note_that_cannot_be_written_is_reported_until_the_latest_one_has_been() {
        let temp = tempfile::tempdir().unwrap();
        let obstacle = temp.path().join("data");
        std::fs::write(&obstacle, "a file where the directory should be").unwrap();
        let (notes, group) = (notes_in(&obstacle), "g".parse().unwrap());

        notes.queue(&group, note("a"));
        assert!(!notes.write(&group));
        notes.queue(&group, note("b"));
        assert!(notes.problems()[&group].contains("g.note"));

        std::fs::remove_file(obstacle).unwrap();
        assert!(notes.write(&group));
        assert_eq!(notes.recall(&group).unwrap(), SavedNote::Legible(note("b")));
        assert!(notes.problems().is_empty());
    }
}
