//! The state of the directory's group, which is the same at each member.

use std::collections::VecDeque;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use viewsync_proto::tagged;

use crate::entry::{Change, Entry};
use crate::message::Offer;
use crate::record::Record;
use crate::version::Version;

/// A server that is further behind than this many changes gets the whole record.
const RECENT_CHANGES: usize = 8192;

/// The record, as the group's messages have made it. Its bytes are the group's snapshot.
#[derive(Debug, Clone, Encode, Decode)]
pub struct Directory {
    #[n(0)]
    #[cbor(with = "tagged::arc")]
    record: Arc<Record>,
    /// Release 0.4.0 reads this as a possible loss, and stops. It is also set during a doubt, which that would end early.
    #[n(1)]
    stops_old_builds: bool,
    /// Release 0.4.0 has only the other.
    #[n(2)]
    may_have_lost: Option<bool>,
    #[cbor(skip)]
    recent: VecDeque<Entry>,
}

impl Directory {
    /// The state that a new group starts with, from the record that its adoption made.
    pub fn new(record: Arc<Record>) -> Directory {
        let stops_old_builds = record.is_in_doubt();
        Directory { record, stops_old_builds, may_have_lost: Some(false), recent: VecDeque::new() }
    }

    /// The newest version.
    pub fn record(&self) -> &Arc<Record> {
        &self.record
    }

    /// Takes one message of the group, in total order. Returns false, and does nothing, if another entry got there first.
    pub fn handle_entry(&mut self, entry: Entry) -> bool {
        if self.may_have_lost() || !Arc::make_mut(&mut self.record).apply(&entry) {
            return false;
        }
        (self.stops_old_builds, self.may_have_lost) = (self.record.is_in_doubt(), Some(false));
        self.recent.push_back(entry);
        let mut changes = 0;
        let kept = self.recent.iter().rev().take_while(|it| {
            changes += it.changes.len();
            changes <= RECENT_CHANGES
        });
        self.recent.drain(..self.recent.len() - kept.count());
        true
    }

    /// Call when the group begins an epoch that may have lost messages. The directory then stops for good (D3).
    pub fn handle_possible_loss(&mut self) {
        (self.stops_old_builds, self.may_have_lost) = (true, Some(true));
    }

    pub(crate) fn may_have_lost(&self) -> bool {
        self.may_have_lost.unwrap_or(self.stops_old_builds)
    }

    /// Whether this entry begins a doubt, or is made during one. No member of release 0.4.0 may then read it (D10).
    pub fn is_for_the_roll_call(&self, entry: &Entry) -> bool {
        self.record.is_in_doubt() || entry.changes.contains(&Change::SetDoubt(true))
    }

    /// It is empty if the copy is up to date, or cannot go there.
    pub(crate) fn offer(&self, copy: Option<Version>) -> Offer {
        let history = &self.record.history;
        if copy.is_some_and(|it| it == history.newest || !history.supersedes(it)) {
            return Offer::default();
        }
        match self.recent.iter().rposition(|it| Some(it.parent) == copy) {
            Some(at) => {
                Offer { entries: self.recent.range(at..).cloned().collect(), ..Offer::default() }
            }
            None => Offer { whole: Some(self.record.clone()), ..Offer::default() },
        }
    }
}
