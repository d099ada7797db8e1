//! What this server knows of one group's saved file, and the requests that its driver has yet to answer.
//!
//! It outlives any join, since a server answers for the file whether or not an application is there.

use std::collections::VecDeque;

use bytes::Bytes;
use tracing::error;

use super::record::Head;
use crate::action::Action;
use crate::name::Name;
use crate::storage::FileRequest;
use crate::time::Time;
use crate::timing::FILE_RETRY_INTERVAL;

type Reply = Result<Vec<Bytes>, String>;

/// What follows from the answer to a request.
enum Purpose {
    /// A saver or a loader waits for it.
    Reply,
    /// Likewise, and the file then has this head.
    Replace(Box<Head>),
    /// The file is then no vote: it has been spent or set aside.
    Spend,
    Nothing,
}

pub(crate) struct SavedFile {
    group: Name,
    head: Option<Head>,
    /// Whether a restart would resume a place from it. That outlasts the head of a file that cannot be set aside.
    is_a_vote: bool,
    /// When to try again, if spending it has failed.
    spend_at: Option<Time>,
    unsent: VecDeque<FileRequest>,
    unanswered: VecDeque<Purpose>,
    reply: Option<Reply>,
}

impl SavedFile {
    pub fn new(group: Name, head: Option<Head>, is_spent: bool) -> SavedFile {
        let (spend_at, unsent, unanswered, reply) = Default::default();
        let is_a_vote = head.as_ref().is_some_and(|head| head.has_place) && !is_spent;
        SavedFile { group, head, is_a_vote, spend_at, unsent, unanswered, reply }
    }

    pub fn head(&self) -> Option<&Head> {
        self.head.as_ref()
    }

    pub fn is_a_vote(&self) -> bool {
        self.is_a_vote
    }

    pub fn cannot_be_spent(&self) -> bool {
        self.is_a_vote && self.spend_at.is_some()
    }

    fn ask(&mut self, request: FileRequest, purpose: Purpose) {
        self.unsent.push_back(request);
        self.unanswered.push_back(purpose);
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        let request = self.unsent.pop_front()?;
        Some(Action::File { group: self.group.clone(), request })
    }

    pub fn handle_reply(&mut self, now: Time, reply: Reply) {
        if let Err(error) = &reply {
            error!(group = %self.group, error, "cannot use the file of its saved state");
        }
        match self.unanswered.pop_front() {
            Some(Purpose::Replace(head)) if reply.is_ok() => {
                (self.is_a_vote, self.spend_at) = (head.has_place, None);
                (self.head, self.reply) = (Some(*head), Some(reply));
            }
            Some(Purpose::Reply | Purpose::Replace(_)) => self.reply = Some(reply),
            Some(Purpose::Spend) if reply.is_ok() => self.is_a_vote = false,
            Some(Purpose::Spend) => self.spend_at = Some(now + FILE_RETRY_INTERVAL),
            Some(Purpose::Nothing) | None => {}
        }
    }

    pub fn take_reply(&mut self) -> Option<Reply> {
        self.reply.take()
    }

    pub fn read(&mut self, is_first: bool, bytes: usize) {
        self.reply = None;
        self.ask(FileRequest::Read { is_first, bytes }, Purpose::Reply);
    }

    /// With the new file's `head`, these are its last records.
    pub fn write(&mut self, is_first: bool, records: Vec<Bytes>, head: Option<&Head>) {
        let purpose = head.map_or(Purpose::Reply, |head| Purpose::Replace(Box::new(head.clone())));
        self.reply = None;
        self.ask(FileRequest::Write { is_first, records, is_last: head.is_some() }, purpose);
    }

    /// Whether every request has been answered. Only then is the next reply that of the next request.
    pub fn is_idle(&self) -> bool {
        self.unanswered.is_empty()
    }

    pub fn cancel_write(&mut self) {
        self.ask(FileRequest::Cancel, Purpose::Nothing);
    }

    /// Returns whether no restart could resume a place from the file. Until then, call it again.
    pub fn spend(&mut self, now: Time) -> bool {
        let may_gain_a_place =
            |it: &Purpose| matches!(it, Purpose::Replace(head) if head.has_place);
        let has_asked = self.unanswered.iter().any(|it| matches!(it, Purpose::Spend));
        if self.is_a_vote && !has_asked && Some(now) >= self.spend_at {
            self.ask(FileRequest::Spend, Purpose::Spend);
        }
        !self.is_a_vote && !self.unanswered.iter().any(may_gain_a_place)
    }

    /// Its view is over for good, so it is no vote even if the disk keeps it.
    pub fn delete(&mut self) {
        self.is_a_vote = false;
        self.get_rid_of(FileRequest::Delete, Purpose::Nothing);
    }

    pub fn set_aside(&mut self) {
        self.get_rid_of(FileRequest::SetAside, Purpose::Spend);
    }

    fn get_rid_of(&mut self, how: FileRequest, purpose: Purpose) {
        if self.head.take().is_some() || !self.is_idle() {
            self.unanswered.iter_mut().for_each(|it| *it = Purpose::Nothing);
            self.reply = None;
            self.ask(how, purpose);
        }
    }
}
