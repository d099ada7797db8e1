//! Writes a move down before this server asks for it, and forgets it once a note shows how it ended.
//!
//! The node approves only the newcomers that are on the disk. So if a loss of power takes the notes of a
//! move, the restarted server still knows where the group may have gone.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::watch;
use tracing::warn;
use viewsync_proto::{MAX_MEMBERS, Name, Note, SavedNote};

use super::kept::lock;
use crate::config::Fleet;
use crate::data_dir::{DataDir, moving};
use crate::error::Error;
use crate::state::Hold;

/// How soon to look again, after a write that failed or while there is something to forget.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

type Servers = BTreeSet<Name>;

/// What is known of each `GROUP.moving` that may exist.
#[derive(Default)]
pub(super) struct Moves(Mutex<BTreeMap<Name, Record>>);

#[derive(Clone, Default)]
struct Record {
    /// The servers that are sure to stay on the disk, and that the node may ask for.
    allowed: Servers,
    /// The servers that it may have asked for, in this life or an earlier one.
    asked: Servers,
    /// Whether the file may hold anything but `asked`.
    is_dirty: bool,
    /// Why the last write failed.
    problem: Option<String>,
}

impl Moves {
    /// Reads the moves that were under way when the server last ran, and adds each to its group's note.
    pub fn recall(
        me: &Name,
        dir: &DataDir,
        notes: &mut BTreeMap<Name, SavedNote>,
    ) -> Result<Moves, Error> {
        let mut records = BTreeMap::new();
        for (group, saved) in notes {
            let asked = match moving::read(&*dir.files, group) {
                Ok(asked) if asked.is_empty() => continue,
                Ok(asked) => asked,
                Err(error) if error.kind() != ErrorKind::InvalidData => {
                    return Err(Error::UnlistedDataDir(moving::path(dir.path(), group), error));
                }
                Err(error) => {
                    warn!(%error, "cannot read {group}.moving, so the group's note counts as illegible");
                    *saved = SavedNote::Illegible;
                    Servers::new()
                }
            };
            if let Some(note) = saved.legible().filter(|it| it.configuration.lists(me)).cloned() {
                let newcomers = Vec::from_iter(missing_from(&note, &asked));
                *saved = match newcomers.len() {
                    0 => SavedNote::Legible(note),
                    1..=MAX_MEMBERS => SavedNote::Moving { note, newcomers },
                    _ => SavedNote::Illegible,
                };
            }
            records.insert(group.clone(), Record { asked, is_dirty: true, ..Record::default() });
        }
        Ok(Moves(Mutex::new(records)))
    }

    /// The newcomers that a group may ask for. Call it under the node's lock.
    pub fn allowed(&self, group: &Name) -> Servers {
        self.of(group).allowed
    }

    /// For each group whose file cannot be written, why not.
    pub fn problems(&self) -> BTreeMap<Name, String> {
        let records = lock(&self.0);
        records
            .iter()
            .filter_map(|(group, it)| Some((group.clone(), it.problem.clone()?)))
            .collect()
    }

    fn of(&self, group: &Name) -> Record {
        lock(&self.0).get(group).cloned().unwrap_or_default()
    }
}

fn missing_from<'a>(note: &Note, servers: impl IntoIterator<Item = &'a Name>) -> Servers {
    servers.into_iter().filter(|it| !note.configuration.lists(it)).cloned().collect()
}

/// The task that keeps the files.
pub(super) struct MoveWriter {
    pub me: Name,
    pub hold: Hold,
    pub dir: DataDir,
    pub fleet: watch::Receiver<Arc<Fleet>>,
    pub moves: Arc<Moves>,
}

/// What a group's file must hold, as of one moment.
struct Need {
    /// The group's latest note.
    note: Option<Note>,
    /// The servers that this server's fleet adds to that.
    wanted: Servers,
    /// Those, and any that an earlier wish may yet add. They are enough once the note is on the disk.
    at_stake: Servers,
}

impl MoveWriter {
    /// Runs until the server stops.
    pub async fn run(mut self) -> Option<()> {
        let (mut noted, mut cursor) = (self.hold.lock()?.noted.signal.subscribe(), None);
        loop {
            let mut is_done = true;
            for group in self.groups(&mut cursor)? {
                is_done &= self.review(&group).await?;
            }
            tokio::select! {
                news = noted.changed() => news.ok()?,
                Ok(()) = self.fleet.changed() => cursor = None,
                () = tokio::time::sleep(LOOK_AGAIN_AFTER), if !is_done => {}
            }
        }
    }

    /// Those that have a file, or need one.
    fn groups(&self, cursor: &mut Option<u64>) -> Option<BTreeSet<Name>> {
        let state = self.hold.lock()?;
        let mut groups = state.changed_notes(cursor);
        groups.retain(|group| {
            let note = state.notes.get(group).and_then(SavedNote::legible);
            note.is_some_and(|it| !self.wanted(group, it).is_empty())
        });
        groups.extend(lock(&self.moves.0).keys().cloned());
        Some(groups)
    }

    fn wanted(&self, group: &Name, note: &Note) -> Servers {
        let fleet = self.fleet.borrow();
        let spec = fleet.group(group).filter(|_| note.configuration.lists(&self.me));
        missing_from(note, spec.iter().flat_map(|it| &it.roster))
    }

    /// Returns whether the group's file now has just what is wanted, or `None` if the server has stopped.
    async fn review(&self, group: &Name) -> Option<bool> {
        let Need { note, wanted, at_stake } = self.assess(group)?;
        let (dir, name, mut record) = (self.dir.clone(), group.clone(), self.moves.of(group));
        if !record.is_dirty && record.asked == at_stake && record.allowed == wanted {
            return Some(at_stake == wanted);
        }
        let write = move || {
            let may_forget = note.is_none_or(|note| dir.notes.is_on_disk(&name, &note));
            let servers = if may_forget { at_stake } else { &at_stake | &record.asked };
            let written = match record.is_dirty || servers != record.asked {
                true => moving::write(&*dir.files, &name, servers.clone()),
                false => Ok(()),
            };
            if let Err(error) = written {
                let path = moving::path(dir.path(), &name);
                let problem = format!("cannot write {}: {error}", path.display());
                if record.problem.replace(problem.clone()).is_none() {
                    warn!(group = %name, "{problem}; until that works, this server approves no new servers");
                }
                return (Record { is_dirty: true, ..record }, false);
            }
            let is_done = servers == wanted;
            (Record { allowed: wanted, asked: servers, is_dirty: false, problem: None }, is_done)
        };
        let (record, is_done) = tokio::task::spawn_blocking(write).await.ok()?;

        let mut state = self.hold.lock()?;
        if let Some(id) = state.find_even_if_leaving(group) {
            state.node.allow_newcomers(self.hold.now(), id, record.allowed.clone());
        }
        // A later join begins from this.
        if let Some(SavedNote::Moving { note, newcomers }) = state.notes.get_mut(group) {
            newcomers.retain(|server| record.asked.contains(server));
            if newcomers.is_empty() {
                let settled = SavedNote::Legible(note.clone());
                state.notes.insert(group.clone(), settled);
            }
        }
        match record.asked.is_empty() && !record.is_dirty {
            true => lock(&self.moves.0).remove(group),
            false => lock(&self.moves.0).insert(group.clone(), record),
        };
        Some(is_done)
    }

    /// Also takes back the leave to ask for servers that are no longer wanted, so that it stays true.
    fn assess(&self, group: &Name) -> Option<Need> {
        let mut state = self.hold.lock()?;
        let saved = state.latest_note(group).cloned();
        let note = saved.as_ref().and_then(SavedNote::legible).cloned();
        let wanted = note.as_ref().map(|it| self.wanted(group, it)).unwrap_or_default();

        let mut records = lock(&self.moves.0);
        let record = records.entry(group.clone()).or_default();
        record.allowed.retain(|server| wanted.contains(server));
        let id = state.find_even_if_leaving(group);
        if let Some(id) = id {
            state.node.allow_newcomers(self.hold.now(), id, record.allowed.clone());
        }
        let is_decided = id.is_some_and(|id| state.node.has_no_wish_at_stake(id));
        let undecided = match &note {
            Some(note) if is_decided || !note.configuration.lists(&self.me) => Servers::new(),
            Some(note) => missing_from(note, &record.asked),
            None if saved.is_some() => record.asked.clone(),
            // The group has been removed.
            None => Servers::new(),
        };
        Some(Need { note, at_stake: &wanted | &undecided, wanted })
    }
}
