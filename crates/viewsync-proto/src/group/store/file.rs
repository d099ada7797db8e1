//! What this server knows of one group's state on disk, and the requests that its driver has yet to answer.
//!
//! That state is a saved file or a log. It outlives any join, since a server answers for it whether or not an
//! application is there.

use std::collections::VecDeque;

use bytes::Bytes;
use tracing::error;

use super::log::{Log, Position};
use super::record::{Head, Record};
use crate::action::Action;
use crate::configuration::Delivery;
use crate::format::Format;
use crate::name::Name;
use crate::storage::{FileError, FileRequest};
use crate::time::Time;
use crate::timing::FILE_RETRY_INTERVAL;
use crate::view::Epoch;
use crate::wire::{Backed, Backings};

type Reply = Result<Vec<Bytes>, FileError>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Saved,
    Log,
}

/// What follows from the answer to a request.
enum Purpose {
    /// A saver or a loader waits for it.
    Reply,
    /// Likewise, and the saved file then has this head.
    Replace(Box<Head>),
    /// Likewise, and the log then begins with the draft.
    Checkpoint,
    /// The file is then no vote: it has been spent or removed.
    Spend,
    Nothing,
}

/// How to see to it that no restart resumes a place.
#[derive(Clone, PartialEq)]
enum Spending {
    Request(Kind, FileRequest),
    Record,
}

pub(crate) struct SavedFile {
    group: Name,
    /// A log's has followed every record since its checkpoint, synced or not.
    head: Option<Head>,
    kind: Kind,
    /// Likewise, for the checkpoint that is being written.
    draft: Option<Head>,
    /// `None` if that is certain already, or will be once the log is synced.
    spending: Option<Spending>,
    /// When to try again, if spending it has failed.
    spend_at: Option<Time>,
    /// Whether there may be a log on disk, perhaps with no checkpoint.
    has_log: bool,
    pub log: Log,
    backings: Backings,
    /// An append has failed since the last checkpoint, so this process may hold chunks that the log lacks.
    has_lost_records: bool,
    unsent: VecDeque<(Kind, FileRequest)>,
    unanswered: VecDeque<Purpose>,
    reply: Option<Reply>,
}

impl SavedFile {
    pub fn none(group: Name) -> SavedFile {
        SavedFile {
            group,
            head: None,
            kind: Kind::Saved,
            draft: None,
            spending: None,
            spend_at: None,
            has_log: false,
            log: Log::default(),
            backings: Backings::default(),
            has_lost_records: false,
            unsent: VecDeque::new(),
            unanswered: VecDeque::new(),
            reply: None,
        }
    }

    pub fn know_saved(&mut self, head: Head, is_spent: bool) {
        let spending = Spending::Request(Kind::Saved, FileRequest::Spend);
        (self.spending, self.spend_at) = ((head.has_place && !is_spent).then_some(spending), None);
        (self.head, self.kind) = (Some(head), Kind::Saved);
    }

    pub fn know_log(&mut self, head: Head) {
        (self.backings, self.spending) = (head.backings.clone(), Some(Spending::Record));
        self.take_up_log(head);
    }

    fn is_in_doubt(&self) -> bool {
        self.head().is_some_and(|it| it.is_outdated)
    }

    pub fn is_log_whole(&self) -> bool {
        self.logged_head().is_some_and(|it| !it.is_broken_off)
    }

    pub fn want_checkpoint(&mut self) {
        self.log.wants_checkpoint |= !self.is_in_doubt();
    }

    /// A checkpoint ends a doubt, so a log that is in doubt wants one just when it may.
    pub fn let_doubt_end(&mut self, may_end: bool) {
        if self.is_in_doubt() {
            self.log.wants_checkpoint = may_end;
        }
    }

    /// No file is saved beside a log, so any that is there is older.
    fn take_up_log(&mut self, head: Head) {
        if self.head.replace(head).is_some() && self.kind == Kind::Saved {
            self.ask(Kind::Saved, FileRequest::Delete, Purpose::Nothing);
        }
        (self.kind, self.has_log, self.log.wants_checkpoint) = (Kind::Log, true, false);
        self.has_lost_records = false;
    }

    pub fn head(&self) -> Option<&Head> {
        self.head.as_ref()
    }

    /// The head, if the state on disk is a log's.
    pub fn logged_head(&self) -> Option<&Head> {
        self.head().filter(|_| self.kind == Kind::Log)
    }

    pub fn is_a_vote(&self) -> bool {
        // A log that has no checkpoint yet leaves the head to a saved file, which has been spent.
        let is_unspent = self.spending.as_ref().is_some_and(|it| match it {
            Spending::Request(kind, _) => *kind == self.kind,
            Spending::Record => self.kind == Kind::Log,
        });
        is_unspent && self.head().is_some_and(|head| head.has_place)
    }

    pub fn is_failing(&self) -> bool {
        self.spending.is_some() && self.spend_at.is_some() || self.log.is_failing()
    }

    fn ask(&mut self, kind: Kind, request: FileRequest, purpose: Purpose) {
        self.unsent.push_back((kind, request));
        self.unanswered.push_back(purpose);
    }

    pub fn poll_action(&mut self, now: Time, batch_bytes: usize) -> Option<Action> {
        if let Some(append) = self.log.take_batch(now, batch_bytes) {
            return Some(Action::Append { group: self.group.clone(), append });
        }
        let removes_log = matches!(
            self.unsent.front()?,
            (Kind::Log, FileRequest::Delete | FileRequest::SetAside)
        );
        if removes_log && self.log.is_appending() {
            return None;
        }
        let group = self.group.clone();
        self.unsent.pop_front().map(|(kind, request)| match kind {
            Kind::Saved => Action::File { group, request },
            Kind::Log => Action::Log { group, request },
        })
    }

    pub fn handle_reply(&mut self, now: Time, reply: Reply) {
        if let Err(error) = &reply {
            error!(group = %self.group, %error, "cannot use the file of its saved state");
        }
        match self.unanswered.pop_front() {
            Some(Purpose::Replace(head)) if reply.is_ok() => self.know_saved(*head, false),
            Some(Purpose::Checkpoint) if reply.is_ok() => {
                self.draft.take().into_iter().for_each(|head| self.take_up_log(head))
            }
            Some(Purpose::Reply | Purpose::Replace(_) | Purpose::Checkpoint) => {}
            Some(Purpose::Spend) if reply.is_ok() => return self.spending = None,
            Some(Purpose::Spend) => return self.spend_at = Some(now + FILE_RETRY_INTERVAL),
            Some(Purpose::Nothing) | None => return,
        }
        self.reply = Some(reply);
    }

    pub fn take_reply(&mut self) -> Option<Reply> {
        self.reply.take()
    }

    pub fn read(&mut self, is_first: bool, bytes: usize) {
        self.reply = None;
        self.ask(self.kind, FileRequest::Read { is_first, bytes }, Purpose::Reply);
    }

    /// With the new file's `head`, these are its last records.
    pub fn write(&mut self, kind: Kind, is_first: bool, records: Vec<Bytes>, head: Option<&Head>) {
        let purpose = match (head, kind) {
            (None, _) => Purpose::Reply,
            (Some(head), Kind::Saved) => Purpose::Replace(Box::new(head.clone())),
            (Some(_), Kind::Log) => Purpose::Checkpoint,
        };
        self.reply = None;
        self.ask(kind, FileRequest::Write { is_first, records, is_last: head.is_some() }, purpose);
    }

    /// Whether every request has been answered. Only then is the next reply that of the next request.
    pub fn is_idle(&self) -> bool {
        self.unanswered.is_empty()
    }

    pub fn cancel_write(&mut self, kind: Kind) {
        self.ask(kind, FileRequest::Cancel, Purpose::Nothing);
    }

    /// Returns whether no restart could resume a place from the disk. Until then, call it again.
    pub fn spend(&mut self, now: Time) -> bool {
        let may_gain_a_place =
            |it: &Purpose| matches!(it, Purpose::Replace(head) if head.has_place);
        let has_asked = self.unanswered.iter().any(|it| matches!(it, Purpose::Spend));
        match self.spending.clone() {
            Some(Spending::Request(kind, request)) if !has_asked && Some(now) >= self.spend_at => {
                self.ask(kind, request, Purpose::Spend)
            }
            Some(Spending::Record) => self.append(Record::GaveUp),
            Some(Spending::Request(..)) | None => {}
        }
        self.spending.is_none()
            && self.log.has_synced_votes()
            && !self.unanswered.iter().any(may_gain_a_place)
    }

    /// A saved file's view is over for good, so it is no vote even if the disk keeps it.
    pub fn delete(&mut self) {
        self.spending.take_if(|it| matches!(it, Spending::Request(Kind::Saved, _)));
        self.get_rid_of(FileRequest::Delete, Purpose::Nothing);
    }

    pub fn set_aside(&mut self) {
        self.get_rid_of(FileRequest::SetAside, Purpose::Spend);
    }

    fn get_rid_of(&mut self, how: FileRequest, purpose: Purpose) {
        let is_saving = self.unanswered.iter().any(|it| matches!(it, Purpose::Replace(_)));
        if self.head.take_if(|_| self.kind == Kind::Saved).is_some() || is_saving {
            self.forget_requests();
            self.ask(Kind::Saved, how.clone(), purpose);
        }
        self.remove_log(how);
    }

    fn forget_requests(&mut self) {
        self.unanswered.iter_mut().for_each(|it| *it = Purpose::Nothing);
        self.reply = None;
    }
}

/// The log.
impl SavedFile {
    /// Whether a checkpoint may begin. A saved file must be spent first, and a log that is being removed be gone.
    pub fn may_begin_checkpoint(&mut self, now: Time) -> bool {
        (!matches!(self.spending, Some(Spending::Request(..))) || self.spend(now)) && self.is_idle()
    }

    /// The checkpoint can be written once the log is synced up to the position that is returned.
    pub fn begin_checkpoint(&mut self, head: Head) -> Position {
        (self.draft, self.has_log, self.spending) = (Some(head), true, Some(Spending::Record));
        self.log.mark(self.may_use_ring())
    }

    /// No build that knows of no ring opens a log with such a view in it. And a view of one has no second disk to make
    /// up for a ring's last writes, which a copy or a disk that lied can undo unnoticed.
    fn may_use_ring(&self) -> bool {
        let mut heads = self.logged_head().into_iter().chain(&self.draft);
        heads.clone().all(|it| it.view.configuration.format >= Format::V8)
            && heads.find(|it| !it.is_broken_off).is_some_and(|it| it.view.members.len() > 1)
    }

    /// It does nothing if there is no log.
    pub fn append(&mut self, record: Record) {
        if !self.has_log {
            return;
        }
        match record {
            Record::GaveUp | Record::Break => {
                _ = self.spending.take_if(|it| *it == Spending::Record)
            }
            Record::Entered(..) => self.spending = Some(Spending::Record),
            _ => {}
        }
        let was_shared = self.may_use_ring();
        let head = self.head.as_mut().filter(|_| self.kind == Kind::Log);
        head.into_iter().chain(&mut self.draft).for_each(|head| head.follow(&record));
        self.log.push(record, was_shared && self.may_use_ring());
    }

    /// After a failure nobody knows how much reached the disk, so nothing can follow on from it.
    pub fn handle_append(&mut self, now: Time, result: Result<(), String>) {
        let Err(error) = result else { return self.log.handle_success() };
        error!(group = %self.group, error, "cannot write its log");
        self.log.handle_failure(now);
        if !self.has_log {
            // It is being removed, so no later append could end the failure.
            return self.log.discard();
        }
        self.has_lost_records = true;
        self.append(Record::Break);
        self.log_backings();
        self.append(Record::Split(self.head().and_then(|head| head.split.clone())));
    }

    pub fn backings(&self) -> &Backings {
        &self.backings
    }

    /// This server is about to confirm a founder.
    pub fn back(&mut self, backed: Backed) {
        self.backings.add(backed);
        self.log_backings();
    }

    /// This epoch has passed a barrier with this server in it, which gave up its place for each founder that it
    /// confirmed. So none of those founded an epoch that follows this one, or ever will.
    pub fn outlive_backings(&mut self, epoch: Epoch) {
        if self.backings.forget_after(epoch) {
            self.log_backings();
        }
    }

    /// A founder may have replayed chunks that this log lacks. A later epoch must have those too under safe delivery,
    /// or if the founder needs no second disk to answer from them. The log then proves nothing once this process has gone.
    fn log_backings(&mut self) {
        let must_keep = self
            .head()
            .map(|it| &it.view.configuration)
            .is_some_and(|it| it.delivery == Delivery::Safe || it.roster.len() == 1);
        self.append(Record::Backings(match must_keep && self.has_lost_records {
            true => self.backings.without_keepers(),
            false => self.backings.clone(),
        }));
    }

    /// Whether the whole roster is this server, and its log will prove nothing until the next checkpoint.
    pub fn owes_a_checkpoint(&self) -> bool {
        self.has_lost_records
            && self.backings.highest().is_some()
            && self.logged_head().is_some_and(|it| it.view.configuration.roster.len() == 1)
    }

    /// It counts as a vote until the disk says that it has gone.
    pub fn remove_log(&mut self, how: FileRequest) {
        if std::mem::take(&mut self.has_log) {
            self.log.discard();
            self.draft = None;
            self.head.take_if(|_| self.kind == Kind::Log);
            self.spending = Some(Spending::Request(Kind::Log, how.clone()));
            self.forget_requests();
            self.ask(Kind::Log, how, Purpose::Spend);
        }
    }
}
