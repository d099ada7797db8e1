//! Writing a saved file or a checkpoint: the application's snapshot as it comes, and then what the protocol held.

use bytes::Bytes;

use crate::action::{SnapshotError, SnapshotId};
use crate::chunk::cost_of;
use crate::group::app::Inbox;
use crate::group::context::Context;
use crate::group::store::{Head, Kind, Position, Record};
use crate::settings::MAX_MESSAGE_BYTES;
use crate::storage::Unsaved;
use crate::time::Time;
use crate::timing::FILE_RETRY_INTERVAL;

/// A donor numbers its requests upwards from nothing, and a stop downwards from the top.
const FIRST_CHECKPOINT_ID: u64 = 1 << 40;

pub(crate) struct Saver {
    kind: Kind,
    /// The log must be synced this far before anything is written.
    mark: Position,
    /// Whether all but the last write is to be done.
    is_held: bool,
    head: Head,
    /// What follows the snapshot's parts.
    rest: Vec<Record>,
    /// `None` between a failed write and the next attempt.
    attempt: Option<Attempt>,
    failures: u64,
    /// When the application or the disk last got anywhere.
    progressed_at: Time,
    /// The events acknowledged, and the parts given, as of then.
    progress: (u64, u64),
}

struct Attempt {
    /// Until the application has finished it.
    snapshot: Option<SnapshotId>,
    is_refused: bool,
    parts: u64,
    /// The next write, which fills while the last is with the disk.
    batch: Vec<Bytes>,
    batch_bytes: usize,
    limit_bytes: usize,
    /// How much of `rest` has been batched.
    batched: usize,
    writes: u64,
    is_writing: bool,
    is_finishing: bool,
}

impl Attempt {
    fn push(&mut self, record: &Record) {
        let bytes = record.to_bytes();
        self.batch_bytes += cost_of(bytes.len());
        self.batch.push(bytes);
    }

    fn is_full(&self) -> bool {
        self.batch_bytes >= self.limit_bytes
    }
}

impl Saver {
    pub fn new(now: Time, head: Head, held: Vec<Record>) -> Saver {
        let rest = [Record::SnapshotEnd].into_iter().chain(held).collect();
        let (kind, (mark, is_held, attempt, failures, progress)) =
            (Kind::Saved, Default::default());
        Saver { kind, mark, is_held, head, rest, attempt, failures, progressed_at: now, progress }
    }

    /// Its snapshot is of the state that the application has now, so the request goes before all other
    /// events. For the same reason it cannot be tried again: poll it as superseded.
    pub fn checkpoint(
        cx: &mut Context,
        inbox: &mut Inbox,
        number: u64,
        head: Head,
        held: Vec<Record>,
    ) -> Saver {
        let mark = cx.file().begin_checkpoint(head.clone());
        let mut saver = Saver { kind: Kind::Log, mark, ..Saver::new(cx.now, head, held) };
        let id = SnapshotId(FIRST_CHECKPOINT_ID + number);
        inbox.checkpoint_request = Some(id);
        saver.begin_attempt(cx, id);
        saver
    }

    /// It writes everything, but leaves the file unfinished.
    pub fn hold(&mut self) {
        self.is_held = true;
    }

    pub fn is_held_unfinished(&self) -> bool {
        let is_written =
            |it: &Attempt| it.batched == self.rest.len() && it.batch.is_empty() && !it.is_writing;
        self.is_held && self.attempt.as_ref().is_some_and(is_written)
    }

    /// Ends the hold, once the log is synced up to `mark`.
    pub fn finish_after(&mut self, mark: Position) {
        (self.is_held, self.mark) = (false, mark);
    }

    pub fn is_asking_for(&self, id: SnapshotId) -> bool {
        self.attempt.as_ref().is_some_and(|it| it.snapshot == Some(id))
    }

    pub fn progressed_at(&self) -> Time {
        self.progressed_at
    }

    pub fn has_place(&self) -> bool {
        self.head.has_place
    }

    pub fn bytes(&self) -> usize {
        self.attempt.as_ref().map_or(0, |it| it.batch_bytes)
    }

    fn asking_for(&mut self, id: SnapshotId) -> Option<&mut Attempt> {
        self.attempt.as_mut().filter(|it| it.snapshot == Some(id))
    }

    pub fn write_snapshot(&mut self, id: SnapshotId, part: Bytes) -> Result<(), SnapshotError> {
        let attempt = self.asking_for(id).ok_or(SnapshotError::Cancelled)?;
        if part.len() > MAX_MESSAGE_BYTES {
            return Err(SnapshotError::TooLarge);
        } else if attempt.is_full() {
            return Err(SnapshotError::Full);
        }
        attempt.parts += 1;
        attempt.push(&Record::SnapshotPart(part));
        Ok(())
    }

    pub fn end_snapshot(&mut self, id: SnapshotId, is_whole: bool) {
        match self.asking_for(id) {
            Some(attempt) if is_whole => attempt.snapshot = None,
            Some(attempt) => attempt.is_refused = true,
            None => {}
        }
    }

    /// Returns the outcome, once there is one. `is_superseded` is whether a primary has gone on without
    /// this server. Until then its state may be the last copy, so it waits for a disk however long.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        inbox: &mut Inbox,
        has_application: bool,
        is_superseded: bool,
    ) -> Option<Result<(), Unsaved>> {
        if self.take_reply(cx) {
            return Some(Ok(()));
        }
        let acknowledged = if self.kind == Kind::Saved { inbox.acknowledged() } else { 0 };
        let progress = (acknowledged, self.attempt.as_ref().map_or(0, |it| it.parts));
        if std::mem::replace(&mut self.progress, progress) != progress || self.is_held_unfinished()
        {
            self.progressed_at = cx.now;
        }
        if let Some(why) = self.reason_to_end(cx, inbox, has_application, is_superseded) {
            cx.file().cancel_write(self.kind);
            return Some(Err(why));
        }
        let is_due = self.failures == 0 || cx.has_come(self.progressed_at + FILE_RETRY_INTERVAL);
        if self.attempt.is_none() && is_due {
            let id = SnapshotId(u64::MAX - self.failures);
            inbox.push_snapshot_request(cx.now, id);
            self.begin_attempt(cx, id);
        }
        self.write(cx);
        None
    }

    /// Returns whether the whole file is on disk.
    fn take_reply(&mut self, cx: &mut Context) -> bool {
        let Some(attempt) = self.attempt.as_mut().filter(|it| it.is_writing) else { return false };
        let Some(reply) = cx.file().take_reply() else { return false };
        (attempt.is_writing, self.progressed_at) = (false, cx.now);
        if reply.is_ok() {
            return attempt.is_finishing;
        }
        cx.file().cancel_write(self.kind);
        cx.offer_room();
        (self.attempt, self.failures) = (None, self.failures + 1);
        false
    }

    fn reason_to_end(
        &self,
        cx: &mut Context,
        inbox: &Inbox,
        has_application: bool,
        is_superseded: bool,
    ) -> Option<Unsaved> {
        let timeout = match self.kind {
            Kind::Log => cx.timing().snapshot_part_timeout(),
            Kind::Saved if is_superseded && inbox.snapshots_untaken() > 0 => {
                cx.timing().leave_timeout()
            }
            Kind::Saved => cx.timing().catching_up_believed(),
        };
        let is_stuck = cx.has_come(self.progressed_at + timeout);
        match &self.attempt {
            None if self.failures > 0 && is_superseded => Some(Unsaved::WriteFailed),
            None => (!has_application).then_some(Unsaved::NoSnapshot),
            Some(it) if it.is_refused => Some(Unsaved::NoSnapshot),
            Some(it)
                if it.snapshot.is_some() && (!has_application || is_stuck && !it.is_full()) =>
            {
                Some(Unsaved::NoSnapshot)
            }
            Some(_) => (is_stuck && is_superseded).then_some(Unsaved::WriteFailed),
        }
    }

    fn begin_attempt(&mut self, cx: &Context, id: SnapshotId) {
        self.progressed_at = cx.now;
        let attempt = self.attempt.insert(Attempt {
            snapshot: Some(id),
            is_refused: false,
            parts: 0,
            batch: Vec::new(),
            batch_bytes: 0,
            limit_bytes: cx.settings().file_batch_bytes(),
            batched: 0,
            writes: 0,
            is_writing: false,
            is_finishing: false,
        });
        attempt.push(&Record::Head(Box::new(self.head.clone())));
    }

    fn write(&mut self, cx: &mut Context) {
        let is_free = cx.file().is_idle() && cx.file().log.has_synced(self.mark);
        let Some(attempt) = self.attempt.as_mut().filter(|_| is_free) else { return };
        while attempt.snapshot.is_none()
            && !attempt.is_full()
            && let Some(record) = self.rest.get(attempt.batched)
        {
            attempt.push(record);
            attempt.batched += 1;
        }
        let has_all = attempt.batched == self.rest.len();
        let is_last = has_all && !self.is_held;
        if attempt.is_full() || is_last || has_all && !attempt.batch.is_empty() {
            let records = std::mem::take(&mut attempt.batch);
            cx.file().write(self.kind, attempt.writes == 0, records, is_last.then_some(&self.head));
            (attempt.batch_bytes, attempt.is_writing, attempt.is_finishing) = (0, true, is_last);
            attempt.writes += 1;
            cx.offer_room();
        }
    }
}
