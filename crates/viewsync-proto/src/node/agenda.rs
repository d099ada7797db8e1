//! Which groups need the node's attention, so that it never has to look at the others.

use std::collections::BTreeSet;

use crate::action::GroupId;
use crate::time::Time;

/// A poll takes so many groups for their timers alone, and leaves the rest for the next. A server that is behind then
/// spends its time on what has arrived, and not on repeating itself for every group that waits.
const MOST_ALARMS_IN_A_POLL: usize = 16;

#[derive(Default)]
pub(super) struct Agenda {
    to_poll: Vec<GroupId>,
    to_review: Vec<GroupId>,
    alarms: BTreeSet<(Time, GroupId)>,
    #[cfg(test)]
    pub polls: usize,
}

/// Where one group stands on the agenda.
pub(super) struct Entry {
    id: GroupId,
    is_to_poll: bool,
    is_to_review: bool,
    alarm: Time,
}

impl Entry {
    pub fn new(id: GroupId) -> Entry {
        Entry { id, is_to_poll: false, is_to_review: false, alarm: Time::NEVER }
    }

    pub fn note_review(&mut self) {
        self.is_to_review = false;
    }
}

impl Agenda {
    /// Something has happened to the group.
    #[inline]
    pub fn touch(&mut self, entry: &mut Entry) {
        if !std::mem::replace(&mut entry.is_to_poll, true) {
            self.to_poll.push(entry.id);
        }
        self.review_later(entry);
    }

    #[inline]
    pub fn review_later(&mut self, entry: &mut Entry) {
        if !std::mem::replace(&mut entry.is_to_review, true) {
            self.to_review.push(entry.id);
        }
    }

    /// The groups to poll now, in the order in which they were joined. Some may have been forgotten.
    pub fn take_due(&mut self, now: Time, due: &mut Vec<GroupId>) {
        due.append(&mut self.to_poll);
        let ringing = self.alarms.iter().take_while(|(at, _)| *at <= now);
        due.extend(ringing.take(MOST_ALARMS_IN_A_POLL).map(|(_, id)| *id));
        due.sort_unstable();
        due.dedup();
    }

    pub fn note_poll(&mut self, entry: &mut Entry, deadline: Time) {
        #[cfg(test)]
        (self.polls += 1);
        entry.is_to_poll = false;
        self.review_later(entry);
        self.set_alarm(entry, deadline);
    }

    pub fn set_alarm(&mut self, entry: &mut Entry, at: Time) {
        if at != entry.alarm {
            self.alarms.remove(&(std::mem::replace(&mut entry.alarm, at), entry.id));
            self.alarms.extend((at != Time::NEVER).then_some((at, entry.id)));
        }
    }

    pub fn next_alarm(&self) -> Time {
        self.alarms.first().map_or(Time::NEVER, |(at, _)| *at)
    }

    /// A group whose peers or records may have changed since its last review.
    pub fn next_to_review(&mut self) -> Option<GroupId> {
        self.to_review.pop()
    }
}
