//! How far a consumer group has read, as a count of entries. Deletions can make that unknown.

use crate::data::stream::{Group, Id, Stream};

/// What the counts follow from.
pub struct Extent {
    len: u64,
    added: u64,
    /// Zero if the stream is empty.
    first: Id,
    last: Id,
    max_deleted: Id,
}

impl Extent {
    pub fn of(stream: Stream) -> Extent {
        Extent {
            len: stream.len() as u64,
            added: stream.entries_added(),
            first: stream.first_entry().map_or(Id::ZERO, Id::of),
            last: stream.last_id(),
            max_deleted: stream.head().max_deleted_id,
        }
    }

    /// The group, once it has been given this next entry.
    pub fn advance(&self, group: Group, id: Id) -> Group {
        let counted = self.trusted_count(group).filter(|_| group.last_delivered >= self.first);
        let entries_read = counted.map(|it| it + 1).or_else(|| self.added_up_to(id));
        Group { last_delivered: id, entries_read }
    }

    /// How many entries the group has yet to be given.
    pub fn lag(&self, group: Group) -> Option<i64> {
        if self.len == 0 || group.last_delivered.max(self.max_deleted) < self.first {
            return Some(self.len as i64);
        }
        let read = self.trusted_count(group).or_else(|| self.added_up_to(group.last_delivered))?;
        Some((self.added as i64).saturating_sub_unsigned(read))
    }

    /// Its own, if nothing has been deleted from its last entry on.
    fn trusted_count(&self, group: Group) -> Option<u64> {
        let is_whole = self.max_deleted == Id::ZERO || self.max_deleted < group.last_delivered;
        group.entries_read.filter(|_| is_whole)
    }

    /// For a stream that has entries, it is known only at the two ends.
    fn added_up_to(&self, id: Id) -> Option<u64> {
        if id != Id::ZERO && id < self.max_deleted {
            None
        } else if id == self.last {
            Some(self.added)
        } else if id <= self.first && self.max_deleted < self.first {
            Some(self.added - self.len + u64::from(id == self.first))
        } else {
            None
        }
    }
}
