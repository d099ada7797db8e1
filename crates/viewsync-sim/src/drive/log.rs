//! One durable group's log at one server. It keeps whole records: the store's own tests tear their bytes.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use tracing::debug;
use viewsync_proto::{Append, FileRequest, LogSummary, Name};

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
    appends: VecDeque<Append>,
    /// How many of those had come when the present sync began.
    syncing: usize,
    /// Those of appends which have been carried out. A crash may come before the node hears them.
    answers: Vec<Result<(), String>>,
    /// Whether the latest append has failed.
    has_failed: bool,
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

    pub fn ask(&mut self, append: Append) {
        assert!(
            append.overlaps != self.is_idle(),
            "a node knows whether it has an append under way"
        );
        assert!(append.is_shared || !append.overlaps, "only appends for the ring overlap");
        self.syncing += usize::from(self.is_idle());
        self.appends.push_back(append);
    }

    pub fn is_idle(&self) -> bool {
        self.appends.is_empty() && self.answers.is_empty()
    }

    pub fn awaits_room(&self) -> bool {
        self.health == Health::Full && self.reserve == 0 && self.answers.is_empty()
    }

    /// Hands over the answers or, if there are none, carries out the appends of one sync.
    pub fn step(&mut self, dice: &mut Dice) -> Vec<Result<(), String>> {
        if !self.answers.is_empty() {
            self.syncing = self.appends.len();
            return std::mem::take(&mut self.answers);
        }
        debug!("synced a log");
        self.reserve = self.reserve.saturating_sub(1);
        let synced = Vec::from_iter(self.appends.drain(..std::mem::take(&mut self.syncing)));
        for Append { mut records, is_marked, overlaps, .. } in synced {
            if self.has_failed && overlaps {
                self.answers.push(Err("an earlier append has failed".into()));
                continue;
            }
            let outcome = self.try_to_write();
            self.has_failed = outcome.is_err();
            if self.has_failed {
                records.truncate(dice.below(records.len() + 1));
            }
            self.files.appended.extend(records);
            if is_marked {
                self.mark = self.files.appended.len();
            }
            self.answers.push(outcome.map_err(|error| error.to_string()));
        }
        Vec::new()
    }

    /// The process ends anywhere in the appends in hand.
    pub fn interrupt(&mut self, dice: &mut Dice) {
        let Log { mut files, appends, has_failed, .. } = std::mem::take(self);
        if appends.front().is_some_and(|it| !(has_failed && it.overlaps)) && dice.one_in(2) {
            let records = Vec::from_iter(appends.into_iter().flat_map(|it| it.records));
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
