//! Applying an edit, and undoing it. The owner, its replicas and the loader of a snapshot all come through
//! here, so they cannot disagree about what an edit means.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::contents::{Contents, Place};
use super::entry::Change;
use super::keyspace::{Scripts, as_collection};
use super::{Collection, Entry, Keyspace, Kind, Member, Value, digest};
use crate::format::FormatError;
use crate::format::edit::Edit;
use crate::limits::MAX_VALUE_BYTES;

const SCRIPT_OVERHEAD_BYTES: usize = 200;

/// Oldest first.
pub type UndoLog = VecDeque<Undo>;

/// How to take back one step of an edit.
#[derive(Clone)]
pub enum Undo {
    Created(Place),
    Replaced(Place, Entry),
    Removed { place: Place, entry: Entry, earlier_removal: u64 },
    Changed { place: Place, inverse: Change, version: u64 },
    Flushed { contents: Box<Contents>, horizon: u64 },
    Scripts { scripts: Scripts, bytes: usize },
}

impl Undo {
    /// Whether dropping this may free many allocations.
    pub fn is_slow_to_drop(&self) -> bool {
        match self {
            Undo::Replaced(_, entry) | Undo::Removed { entry, .. } => {
                entry.collection().is_some_and(|it| it.len() > 64)
            }
            Undo::Flushed { .. } | Undo::Scripts { .. } => true,
            Undo::Created(_) | Undo::Changed { .. } => false,
        }
    }
}

impl Keyspace {
    /// Applies the group's next edit. One that does not fit what is held changes nothing.
    pub fn apply(&mut self, edit: Edit, log: &mut UndoLog) -> Result<(), FormatError> {
        self.version = self.version.checked_add(1).ok_or(FormatError::Misfit)?;
        self.restore(edit, log).inspect_err(|_| self.version -= 1)
    }

    /// Applies an edit without counting it, as for those that make up a snapshot.
    pub fn restore(&mut self, edit: Edit, log: &mut UndoLog) -> Result<(), FormatError> {
        self.try_edit(edit, log).ok_or(FormatError::Misfit)
    }

    fn try_edit(&mut self, edit: Edit, log: &mut UndoLog) -> Option<()> {
        let require = |holds: bool| holds.then_some(());
        let is_time = |ms: Option<u64>| ms.is_none_or(|ms| i64::try_from(ms).is_ok());
        match edit {
            Edit::Set { key, value, deadline_ms } => {
                require(is_time(deadline_ms))?;
                self.put(Entry::string(key, value, deadline_ms, self.version), log);
            }
            Edit::Patch { key, offset, bytes } => {
                let end = offset.checked_add(bytes.len()).filter(|&end| end <= MAX_VALUE_BYTES)?;
                let (place, entry) = self.contents.find(key);
                let Value::String(old) = entry?.value() else { return None };
                self.change(
                    place,
                    Change::Patch { len: old.len().max(end), offset, bytes: bytes.into() },
                    log,
                );
            }
            Edit::Delete { key } | Edit::Expire { key } => self.remove(key, log)?,
            Edit::Deadline { key, deadline_ms } => {
                let (place, entry) = self.contents.find(key);
                require(is_time(deadline_ms) && entry.is_some())?;
                self.change(place, Change::Deadline(deadline_ms), log);
            }
            Edit::Copy { from, to } | Edit::Rename { from, to } => {
                require(from != to)?;
                self.put(self.get(from)?.copied_to(to, self.version), log);
                if matches!(edit, Edit::Rename { .. }) {
                    self.remove(from, log)?;
                }
            }
            Edit::PutField { key, field, value } => {
                self.add_unsorted(key, Kind::Hash, field, value, log)?
            }
            Edit::PutMember { key, member } => {
                self.add_unsorted(key, Kind::Set, member, b"", log)?
            }
            Edit::PutScore { key, member, score } => self.add(key, Kind::Sorted, log, |_| {
                // The sum makes 0 of -0.
                (!score.is_nan()).then(|| Change::Put(Member::new(member, b"", score + 0.0)))
            })?,
            Edit::Insert { key, rank, element } => self.add(key, Kind::List, log, |list| {
                (rank <= list.len()).then(|| Change::InsertAt(rank, Member::new(element, b"", 0.0)))
            })?,
            Edit::Remove { key, member } => {
                let (place, entry) = self.contents.find(key);
                let old = entry?.collection().filter(|it| it.len() > 1)?.get(member)?;
                self.change(place, Change::Remove(old.clone()), log);
            }
            Edit::RemoveRange { key, rank, count } => {
                let (place, entry) = self.contents.find(key);
                let held = entry?
                    .collection()
                    .filter(|it| count < it.len() && rank <= it.len() - count)?;
                let changes: SmallVec<[Change; 1]> = match held.kind() {
                    Kind::List => (0..count).map(|_| Change::RemoveAt(rank)).collect(),
                    Kind::Sorted => {
                        held.range(rank..rank + count).cloned().map(Change::Remove).collect()
                    }
                    Kind::Hash | Kind::Set => return None,
                };
                changes.into_iter().for_each(|change| self.change(place, change, log));
            }
            Edit::Flush => log.push_back(Undo::Flushed {
                contents: Box::new(std::mem::take(&mut self.contents)),
                horizon: std::mem::replace(&mut self.horizon, self.version),
            }),
            Edit::Publish { .. } => {}
            Edit::LoadScript { source } => {
                let digest = digest(source);
                let rank = self.scripts.find(0, |it| it.0.cmp(&digest)).err()?;
                log.push_back(Undo::Scripts {
                    scripts: self.scripts.clone(),
                    bytes: self.script_bytes,
                });
                self.scripts.insert(rank, 0, (digest, source.into()));
                self.script_bytes += source.len() + SCRIPT_OVERHEAD_BYTES;
            }
            Edit::FlushScripts => {
                self.script_flushes += 1;
                log.push_back(Undo::Scripts {
                    scripts: std::mem::take(&mut self.scripts),
                    bytes: std::mem::take(&mut self.script_bytes),
                });
            }
        }
        Some(())
    }

    fn put(&mut self, new: Entry, log: &mut UndoLog) {
        log.push_back(match self.contents.find(new.key()) {
            (place, Some(_)) => Undo::Replaced(place, self.contents.replace(place, new)),
            (place, None) => {
                self.contents.insert(place, new);
                Undo::Created(place)
            }
        });
    }

    /// Adds to a collection, which is created if need be, unless `plan` finds that the edit does not fit it.
    fn add(
        &mut self,
        key: &[u8],
        kind: Kind,
        log: &mut UndoLog,
        plan: impl FnOnce(&Collection) -> Option<Change>,
    ) -> Option<()> {
        let (place, entry) = self.contents.find(key);
        let change = plan(as_collection(entry, kind).ok()?)?;
        if entry.is_none() {
            self.put(Entry::empty(key, kind, self.version), log);
        }
        self.change(place, change, log);
        Some(())
    }

    fn add_unsorted(
        &mut self,
        key: &[u8],
        kind: Kind,
        name: &[u8],
        value: &[u8],
        log: &mut UndoLog,
    ) -> Option<()> {
        self.arrivals += 1;
        let newest = self.arrivals as f64;
        self.add(key, kind, log, |held| {
            Some(Change::Put(Member::new(
                name,
                value,
                held.get(name).map_or(newest, Member::score),
            )))
        })
    }

    fn change(&mut self, place: Place, change: Change, log: &mut UndoLog) {
        let (inverse, version) = self.contents.change(place, change, self.version);
        log.push_back(Undo::Changed { place, inverse, version });
    }

    fn remove(&mut self, key: &[u8], log: &mut UndoLog) -> Option<()> {
        let (place, Some(_)) = self.contents.find(key) else { return None };
        let (entry, version) = (self.contents.remove(place), self.version);
        let earlier_removal = std::mem::replace(self.last_removal(place), version);
        log.push_back(Undo::Removed { place, entry, earlier_removal });
        Some(())
    }

    /// Goes back to `version`, given all that has been logged since.
    pub fn undo(&mut self, log: impl DoubleEndedIterator<Item = Undo>, version: u64) {
        self.version = version;
        for undo in log.rev() {
            match undo {
                Undo::Created(place) => drop(self.contents.remove(place)),
                Undo::Replaced(place, entry) => drop(self.contents.replace(place, entry)),
                Undo::Removed { place, entry, earlier_removal } => {
                    *self.last_removal(place) = earlier_removal;
                    self.contents.insert(place, entry);
                }
                Undo::Changed { place, inverse, version } => {
                    drop(self.contents.change(place, inverse, version))
                }
                Undo::Flushed { contents, horizon } => {
                    (self.contents, self.horizon) = (*contents, horizon)
                }
                Undo::Scripts { scripts, bytes } => {
                    (self.scripts, self.script_bytes) = (scripts, bytes)
                }
            }
        }
    }
}
