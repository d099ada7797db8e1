//! One group's requests for its saved file and its log, but for appends. Every call blocks on the disk.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tracing::warn;
use viewsync_proto::{FileRequest, Name};
use viewsync_store::{SavedFile, Saving};

use super::lock;
use super::log::GroupLog;
use super::notes::Notes;
use super::pace::Pace;
use super::reading::Reading;
use crate::state::Store;

/// What was read, if anything.
pub(super) type Outcome = io::Result<Vec<Bytes>>;

pub(super) struct Worker {
    group: Name,
    file: SavedFile,
    log: Arc<GroupLog>,
    notes: Arc<Notes>,
    saving: Option<Saving>,
    reading: Option<Reading>,
}

impl Worker {
    pub fn new(group: Name, file: SavedFile, log: Arc<GroupLog>, notes: Arc<Notes>) -> Worker {
        Worker { group, file, log, notes, saving: None, reading: None }
    }

    /// After a failure, the rest of that file's writes or reads fail too.
    pub fn carry_out(&mut self, store: Store, request: FileRequest, pace: Pace) -> Outcome {
        let reading = self.reading.take();
        let outcome = match request {
            FileRequest::Read { is_first, bytes } => {
                let reading = if is_first { self.open(store) } else { reading.ok_or_else(gap) };
                let read =
                    reading.and_then(|mut it| it.next(bytes).inspect(|_| self.reading = Some(it)));
                lock(&self.log.meter).note_read(&read);
                read
            }
            request => {
                self.reading = reading.filter(|it| !it.is_ended_by(store, &request));
                self.change(store, request, pace).map(|()| Vec::new())
            }
        };
        lock(&self.log.meter).totals.load = self.reading.as_ref().and_then(|it| it.load);
        outcome
    }

    fn open(&self, store: Store) -> io::Result<Reading> {
        if store == Store::Log {
            return self.log.read();
        }
        let records = self.file.read()?;
        records.file_bytes().map(|bytes| Reading::new(store, records, bytes))
    }

    fn change(&mut self, store: Store, request: FileRequest, pace: Pace) -> io::Result<()> {
        let mut kept_as = None;
        if matches!(request, FileRequest::Write { is_last: true, .. }) {
            self.notes.secure(&self.group)?;
        }
        if !matches!(request, FileRequest::Spend | FileRequest::Cancel) {
            lock(&self.log.meter).read_failure = None;
        }
        match (store, request) {
            (Store::Saved, FileRequest::Write { is_first, records, is_last }) => {
                self.save(is_first, &records, is_last)?
            }
            (Store::Saved, FileRequest::Cancel) => self.saving = None,
            (Store::Saved, FileRequest::Spend) => self.file.spend()?,
            (Store::Saved, FileRequest::Delete) => {
                self.saving = None;
                self.file.delete()?;
            }
            (Store::Saved, FileRequest::SetAside) => {
                self.saving = None;
                kept_as = self.file.set_aside()?;
            }
            (Store::Log, FileRequest::Write { is_first, records, is_last }) => {
                self.log.write(is_first, &records, is_last, pace.slice_bytes)?
            }
            (Store::Log, FileRequest::Cancel) => self.log.cancel(),
            (Store::Log, FileRequest::Delete) => _ = self.log.discard(false)?,
            (Store::Log, FileRequest::SetAside) => kept_as = self.log.discard(true)?,
            (Store::Log, FileRequest::Spend) | (_, FileRequest::Read { .. }) => {}
        }
        kept_as.inspect(
            |kept_as| warn!(group = %self.group, kept_as, "the saved state has been set aside"),
        );
        Ok(())
    }

    fn save(&mut self, is_first: bool, records: &[Bytes], is_last: bool) -> io::Result<()> {
        if is_first {
            self.saving = None;
            self.saving = Some(self.file.begin()?);
        }
        let mut saving = self.saving.take().ok_or_else(gap)?;
        records.iter().try_for_each(|record| saving.append(record))?;
        match is_last {
            // The node will not know of a file that is in place although this has failed.
            true => saving.finish().inspect_err(|_| drop(self.file.spend()))?,
            false => self.saving = Some(saving),
        }
        Ok(())
    }
}

fn gap() -> io::Error {
    io::Error::other("an earlier part failed")
}
