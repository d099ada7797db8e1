//! Who is keeping this member waiting, and since when. The failure detector
//! asks those who take long whether they are there.

use crate::ranks::{Rank, Ranks};
use crate::time::Time;

pub(crate) struct Awaited {
    /// For each member: how far it is known to have got, and since when it has owed
    /// more. Each has its own time, so that word from the others buys a silent one no more.
    members: Vec<(u64, Time)>,
    owing: Ranks,
    earliest: Time,
}

impl Awaited {
    pub fn new(size: usize) -> Awaited {
        Awaited { members: vec![(0, Time::NEVER); size], owing: Ranks::NONE, earliest: Time::NEVER }
    }

    /// `progress` is a count that changes whenever a member does something, or nothing if it owes nothing.
    /// Only the `suspects` may have begun to.
    pub fn update(&mut self, now: Time, suspects: Ranks, progress: impl Fn(Rank) -> Option<u64>) {
        self.earliest = Time::NEVER;
        for member in (std::mem::take(&mut self.owing) | suspects).iter() {
            let (last, since) = &mut self.members[member];
            *since = match progress(member) {
                None => Time::NEVER,
                Some(count) if std::mem::replace(last, count) != count => now,
                Some(_) => now.min(*since),
            };
            if *since != Time::NEVER {
                self.owing.insert(member);
                self.earliest = self.earliest.min(*since);
            }
        }
    }

    /// The first members in rank, if they are awaited, have been at least since these times. The time of one
    /// that is not is forgotten.
    pub fn backdate(&mut self, times: &mut [Time]) {
        for ((_, since), time) in self.members.iter_mut().zip(times) {
            if *since == Time::NEVER {
                *time = Time::NEVER;
            }
            (*since, self.earliest) = ((*since).min(*time), self.earliest.min(*time));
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
