//! Applying an edit, and undoing it. The owner, its replicas and the loader of a snapshot all come through
//! here, so they cannot disagree about what an edit means.

use std::collections::VecDeque;
use std::sync::Arc;

use smallvec::SmallVec;

use super::entry::Change;
use super::holdings::{Cut, CutStep, Holdings, LAST_ORDER, Spot};
use super::keyspace::{Scripts, as_collection, script_size};
use super::stream::is_record;
use super::{Collection, Entry, Keyspace, Kind, Member, Value, digest};
use crate::format::FormatError;
use crate::format::edit::{Edit, PieceChange};
use crate::format::stream;
use crate::limits::MAX_VALUE_BYTES;
use crate::piece::Piece;

/// Oldest first.
pub type UndoLog = VecDeque<Undo>;

/// How to take back one step of an edit.
#[derive(Clone)]
pub enum Undo {
    Created(Spot),
    Replaced(Spot, Entry),
    Removed { spot: Spot, entry: Entry, earlier_removal: u64 },
    Changed { spot: Spot, inverse: Change, version: u64 },
    Holdings { holdings: Box<Holdings>, horizon: u64 },
    Cut(Box<CutStep>),
    Note(Option<Arc<[u8]>>),
    Scripts { scripts: Scripts, bytes: usize },
}

impl Undo {
    /// Whether dropping this may free many allocations.
    pub fn is_slow_to_drop(&self) -> bool {
        match self {
            Undo::Replaced(_, entry) | Undo::Removed { entry, .. } => {
                entry.collection().is_some_and(|it| it.len() > 64)
            }
            Undo::Changed { inverse: Change::InsertRun(_, run), .. } => run.len() > 64,
            Undo::Holdings { .. } | Undo::Scripts { .. } => true,
            Undo::Created(_) | Undo::Changed { .. } | Undo::Cut(_) | Undo::Note(_) => false,
        }
    }
}

impl Keyspace {
    /// Applies the group's next edit. If it does not fit what is held, undo what it has logged.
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
                self.put(Entry::string(key, value, deadline_ms, self.version), log)?;
            }
            Edit::Patch { key, offset, bytes } => {
                let end = offset.checked_add(bytes.len()).filter(|&end| end <= MAX_VALUE_BYTES)?;
                let (spot, entry) = self.holdings.find(key)?;
                let Value::String(old) = entry?.value() else { return None };
                self.change(
                    spot,
                    Change::Patch { len: old.len().max(end), offset, bytes: bytes.into() },
                    log,
                );
            }
            Edit::Delete { key } | Edit::Expire { key } => self.remove(key, log)?,
            Edit::Deadline { key, deadline_ms } => {
                let (spot, entry) = self.holdings.find(key)?;
                require(is_time(deadline_ms) && entry.is_some())?;
                self.change(spot, Change::Deadline(deadline_ms), log);
            }
            Edit::Copy { from, to } | Edit::Rename { from, to } => {
                require(from != to)?;
                self.put(self.get(from)?.copied_to(to, self.version), log)?;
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
            Edit::PutRecord { key, name, value } => self.add(key, Kind::Stream, log, |_| {
                is_record(name, value).then(|| Change::Put(Member::new(name, value, 0.0)))
            })?,
            Edit::Remove { key, member } => {
                let (spot, entry) = self.holdings.find(key)?;
                let old = entry?.collection().filter(|it| it.len() > 1)?.get(member)?;
                self.change(spot, Change::Remove(old.clone()), log);
            }
            Edit::RemoveRange { key, rank, count } => {
                let (spot, entry) = self.holdings.find(key)?;
                let held = entry?
                    .collection()
                    .filter(|it| count < it.len() && rank <= it.len() - count)?;
                let changes: SmallVec<[Change; 1]> = match held.kind() {
                    Kind::List | Kind::Stream if count == 1 => [Change::RemoveAt(rank)].into(),
                    Kind::List | Kind::Stream => [Change::RemoveRun(rank, count)].into(),
                    Kind::Sorted => {
                        held.range(rank..rank + count).cloned().map(Change::Remove).collect()
                    }
                    Kind::Hash | Kind::Set => return None,
                };
                changes.into_iter().for_each(|change| self.change(spot, change, log));
            }
            Edit::Flush => {
                self.log_holdings(log).flush(false);
                self.horizon = self.version;
            }
            Edit::Piece { change, piece } => {
                self.log_holdings(log).change(change, Piece::decode(piece)?)?;
                // A key that was watched here may have changed while its piece was away.
                if matches!(change, PieceChange::Show | PieceChange::Flush) {
                    self.horizon = self.version;
                }
            }
            Edit::Cut { piece, at, below } => {
                let piece = &Piece::decode(piece)?;
                if self.holdings.of_piece(piece).len() == 1 {
                    self.log_holdings(log).begin_cut(piece, at)?;
                }
                let step = self.holdings.advance_cut(piece, Cut { at, below })?;
                log.push_back(Undo::Cut(step.into()));
                if below >= LAST_ORDER {
                    self.log_holdings(log).end_cut(piece)?;
                }
            }
            Edit::Hidden { edits } => {
                let each = |edit: Edit| self.try_hidden(edit, log).ok_or(FormatError::Misfit);
                require(stream::read(edits, &mut Vec::new(), each).ok()? == edits.len())?;
            }
            Edit::Note { note } => {
                if self.holdings.are_unnamed() {
                    self.log_holdings(log).drop_unnamed()?;
                }
                log.push_back(Undo::Note(self.note.replace(note.into())));
            }
            Edit::Publish { .. } => {}
            Edit::LoadScript { source } => {
                let digest = digest(source);
                let rank = self.scripts.find(0, |it| it.0.cmp(&digest)).err()?;
                log.push_back(Undo::Scripts {
                    scripts: self.scripts.clone(),
                    bytes: self.script_bytes,
                });
                self.scripts.insert(rank, 0, (digest, source.into()));
                self.script_bytes += script_size(source);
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

    /// It comes from another group, so it is kept from every key that is served.
    fn try_hidden(&mut self, edit: Edit, log: &mut UndoLog) -> Option<()> {
        let is_hidden = |key| self.holdings.of_key(key).is_some_and(|it| it.is_hidden);
        match edit {
            Edit::Flush => {
                self.log_holdings(log).flush(true);
                Some(())
            }
            Edit::LoadScript { source } if self.script(&digest(source)).is_some() => Some(()),
            Edit::LoadScript { .. } | Edit::FlushScripts => self.try_edit(edit, log),
            Edit::Copy { from, .. } | Edit::Rename { from, .. } if !is_hidden(from) => None,
            _ if is_hidden(edit.key()?) => self.try_edit(edit, log),
            _ => None,
        }
    }

    /// Gives them to be changed in any way.
    fn log_holdings(&mut self, log: &mut UndoLog) -> &mut Holdings {
        let (holdings, horizon) = (Box::new(self.holdings.clone()), self.horizon);
        log.push_back(Undo::Holdings { holdings, horizon });
        &mut self.holdings
    }

    fn put(&mut self, new: Entry, log: &mut UndoLog) -> Option<()> {
        log.push_back(match self.holdings.find(new.key())? {
            (spot, Some(_)) => {
                Undo::Replaced(spot, self.holdings.at(spot).replace(spot.place, new))
            }
            (spot, None) => {
                self.holdings.at(spot).insert(spot.place, new);
                Undo::Created(spot)
            }
        });
        Some(())
    }

    /// Adds to a collection, which is created if need be, unless `plan` finds that the edit does not fit it.
    fn add(
        &mut self,
        key: &[u8],
        kind: Kind,
        log: &mut UndoLog,
        plan: impl FnOnce(&Collection) -> Option<Change>,
    ) -> Option<()> {
        let (spot, entry) = self.holdings.find(key)?;
        let change = plan(as_collection(entry, kind).ok()?)?;
        if entry.is_none() {
            self.put(Entry::empty(key, kind, self.version), log)?;
        }
        self.change(spot, change, log);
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

    fn change(&mut self, spot: Spot, change: Change, log: &mut UndoLog) {
        let (inverse, version) = self.holdings.at(spot).change(spot.place, change, self.version);
        log.push_back(Undo::Changed { spot, inverse, version });
    }

    fn remove(&mut self, key: &[u8], log: &mut UndoLog) -> Option<()> {
        let (spot, Some(_)) = self.holdings.find(key)? else { return None };
        let (entry, version) = (self.holdings.at(spot).remove(spot.place), self.version);
        let earlier_removal = std::mem::replace(self.last_removal(spot.place), version);
        log.push_back(Undo::Removed { spot, entry, earlier_removal });
        Some(())
    }

    /// Goes back to `version`, given all that has been logged since.
    pub fn undo(&mut self, log: impl DoubleEndedIterator<Item = Undo>, version: u64) {
        self.version = version;
        for undo in log.rev() {
            match undo {
                Undo::Created(spot) => drop(self.holdings.at(spot).remove(spot.place)),
                Undo::Replaced(spot, entry) => {
                    drop(self.holdings.at(spot).replace(spot.place, entry))
                }
                Undo::Removed { spot, entry, earlier_removal } => {
                    *self.last_removal(spot.place) = earlier_removal;
                    self.holdings.at(spot).insert(spot.place, entry);
                }
                Undo::Changed { spot, inverse, version } => {
                    drop(self.holdings.at(spot).change(spot.place, inverse, version))
                }
                Undo::Holdings { holdings, horizon } => {
                    (self.holdings, self.horizon) = (*holdings, horizon)
                }
                Undo::Cut(step) => self.holdings.undo_cut_step(*step),
                Undo::Note(note) => self.note = note,
                Undo::Scripts { scripts, bytes } => {
                    (self.scripts, self.script_bytes) = (scripts, bytes)
                }
            }
        }
    }
}
