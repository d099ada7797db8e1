//! One durable group's log at one server. It keeps whole records: the store's own tests tear their bytes.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use tracing::debug;
use viewsync_proto::{FileRequest, LogSummary, Name};

use crate::dice::Dice;
use crate::drive::Health;

/// How many appends a disk still takes once it is full.
const RESERVED_APPENDS: u32 = 40;

/// What outlives a process.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct LogFiles {
    checkpoint: Vec<Bytes>,
    appended: Vec<Bytes>,
}

#[derive(Default)]
pub(crate) struct Log {
    pub files: LogFiles,
    health: Health,
    reserve: u32,
    /// In `files.appended`.
    mark: usize,
    draft: Option<(usize, Vec<Bytes>)>,
    unread: VecDeque<Bytes>,
    /// With whether it is marked.
    append: Option<(Vec<Bytes>, bool)>,
    /// That of an append which has been carried out. A crash may come before the node hears it.
    answer: Option<Result<(), String>>,
}

impl Log {
    pub fn set_health(&mut self, health: Health) {
        (self.health, self.reserve) = (health, RESERVED_APPENDS);
    }

    pub fn has_state(&self) -> bool {
        !self.files.checkpoint.is_empty()
    }

    pub fn appended_records(&self) -> usize {
        self.files.appended.len()
    }

    /// Its last record can no longer be read.
    pub fn damage(&mut self) {
        self.files.appended.last_mut().expect("it has a record").clear();
    }

    pub fn summary(&self, server: &Name) -> Option<LogSummary> {
        let summary = LogSummary::of(server, self.files.checkpoint.first()?, &self.files.appended);
        Some(summary.expect("a whole log has the records that this server wrote"))
    }

    pub fn ask(&mut self, records: Vec<Bytes>, is_marked: bool) {
        assert!(self.is_idle(), "a node has one append under way at most");
        self.append = Some((records, is_marked));
    }

    pub fn is_idle(&self) -> bool {
        self.append.is_none() && self.answer.is_none()
    }

    pub fn awaits_room(&self) -> bool {
        self.health == Health::Full && self.reserve == 0 && self.answer.is_none()
    }

    /// Hands over an answer or, if there is none, carries out the append.
    pub fn step(&mut self, dice: &mut Dice) -> Option<Result<(), String>> {
        let Some((mut records, is_marked)) = self.append.take() else { return self.answer.take() };
        let outcome = self.try_to_write();
        if outcome.is_err() {
            records.truncate(dice.below(records.len() + 1));
        }
        debug!("synced a log");
        self.reserve = self.reserve.saturating_sub(1);
        self.files.appended.extend(records);
        if is_marked {
            self.mark = self.files.appended.len();
        }
        self.answer = Some(outcome.map_err(|error| error.to_string()));
        None
    }

    /// The process ends anywhere in the append in hand.
    pub fn interrupt(&mut self, dice: &mut Dice) {
        let Log { mut files, append, .. } = std::mem::take(self);
        if let Some((records, _)) = append.filter(|_| dice.one_in(2)) {
            files.appended.extend_from_slice(&records[..dice.below(records.len() + 1)]);
        }
        self.files = files;
    }

    fn try_to_write(&mut self) -> io::Result<()> {
        match self.health {
            Health::Sound | Health::Full | Health::Hung => return Ok(()),
            Health::Glitch(0) => self.health = Health::Sound,
            Health::Glitch(after) => {
                self.health = Health::Glitch(after - 1);
                return Ok(());
            }
            Health::ReadOnly | Health::Dead => {}
        }
        Err(io::Error::other("the simulated disk has failed"))
    }

    pub fn carry_out(&mut self, request: FileRequest) -> io::Result<Vec<Bytes>> {
        match request {
            FileRequest::Write { is_first, records, is_last } => {
                self.write(is_first, records, is_last)?
            }
            FileRequest::Read { is_first, bytes } => return self.read(is_first, bytes),
            FileRequest::Cancel => self.draft = None,
            FileRequest::Spend => unreachable!("a log is never spent"),
            FileRequest::Delete | FileRequest::SetAside => {
                assert!(self.is_idle(), "a node does not remove a log that it is appending to");
                self.try_to_write()?;
                self.files = LogFiles::default();
            }
        }
        Ok(Vec::new())
    }

    fn write(&mut self, is_first: bool, records: Vec<Bytes>, is_last: bool) -> io::Result<()> {
        let begun = if is_first { Some((self.mark, Vec::new())) } else { self.draft.take() };
        let (mark, mut draft) = begun.expect("a node adds only to a checkpoint that it has begun");
        self.try_to_write()?;
        draft.extend(records);
        if !is_last {
            self.draft = Some((mark, draft));
            return Ok(());
        }
        self.files.checkpoint = draft;
        self.files.appended.drain(..mark.min(self.files.appended.len()));
        // The directory's sync can fail with the new checkpoint in place.
        self.try_to_write()
    }

    fn read(&mut self, is_first: bool, mut bytes: usize) -> io::Result<Vec<Bytes>> {
        if is_first {
            self.unread =
                self.files.checkpoint.iter().chain(&self.files.appended).cloned().collect();
        }
        let mut batch = Vec::new();
        while (bytes > 0 || batch.is_empty())
            && let Some(record) = self.unread.pop_front()
        {
            bytes = bytes.saturating_sub(record.len());
            batch.push(record);
        }
        Ok(batch)
    }
}
