//! Who is keeping this member's own chunks from becoming stable, and since when. The failure detector
//! asks those who take long whether they are there.

use crate::ranks::{Rank, Ranks};
use crate::time::Time;

pub(crate) struct Awaited {
    /// For each member: the last chunk that it is known to have delivered, and since when it has owed the
    /// next. Each has its own time, so that word from the others buys a silent one no more.
    members: Vec<(u64, Time)>,
    earliest: Time,
}

impl Awaited {
    pub fn new(size: usize) -> Awaited {
        Awaited { members: vec![(0, Time::NEVER); size], earliest: Time::NEVER }
    }

    /// This member has `sent` more, or others have `delivered` more of it.
    pub fn update(&mut self, now: Time, sent: u64, delivered: impl Fn(Rank) -> u64) {
        self.earliest = Time::NEVER;
        for (member, (last, since)) in self.members.iter_mut().enumerate() {
            let before = std::mem::replace(last, delivered(member));
            *since = match *last {
                last if last >= sent => Time::NEVER,
                last if last > before => now,
                _ => now.min(*since),
            };
            self.earliest = self.earliest.min(*since);
        }
    }

    /// Since when the longest wait has lasted. It is [`Time::NEVER`] if there is none.
    pub fn earliest(&self) -> Time {
        self.earliest
    }

    /// The members that have been awaited since this time.
    pub fn since(&self, time: Time) -> Ranks {
        (0..self.members.len()).filter(|&it| self.members[it].1 <= time).collect()
    }
}
