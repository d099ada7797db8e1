//! What buyers were told. It only grows at its ends, so keeping it never holds the load up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::arrivals::{FIRST_HOT, Seat};
use crate::sale::Buyer;

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    pub answers: Vec<Answer>,
    /// Buyers who left after nothing but errors that promise no effect.
    pub turned_away: Vec<Buyer>,
    pub phases: Vec<Waits>,
    /// An event, and when a sale was confirmed: its first in each tenth of a second.
    pub sales: Vec<(usize, f64)>,
    /// Reads that found a seat free after its sale had been confirmed to this part of the load.
    pub stale_reads: u64,
    pub unanswered: u64,
}

/// An answer which said who has a seat.
#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub seat: Seat,
    /// `None` for a read.
    pub buyer: Option<Buyer>,
    pub holder: Buyer,
}

/// From when a request was due until its final answer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Wait {
    pub micros: u32,
    pub due_ms: u32,
    pub event: u32,
}

/// For the requests that were due in one phase.
#[derive(Default, Serialize, Deserialize)]
pub struct Waits {
    pub each: Vec<Wait>,
    /// Those that began at a server which was being harmed are kept apart.
    pub at_harmed: Vec<Wait>,
    /// Failed attempts at servers that were not being harmed, by kind.
    pub failures: BTreeMap<String, u64>,
    /// The longest that one waited for its first attempt to begin, which is no fault of a server's.
    pub most_late_s: f64,
    /// Answers that came during this phase while their buyers still waited, whenever they were due.
    pub answered_in_time: u64,
}

impl Record {
    pub fn new(phases: usize) -> Record {
        Record { phases: (0..phases).map(|_| Waits::default()).collect(), ..Record::default() }
    }

    pub fn add(&mut self, other: Record) {
        self.answers.extend(other.answers);
        self.turned_away.extend(other.turned_away);
        self.sales.extend(other.sales);
        self.stale_reads += other.stale_reads;
        self.unanswered += other.unanswered;
        for (all, waits) in self.phases.iter_mut().zip(other.phases) {
            all.each.extend(waits.each);
            all.at_harmed.extend(waits.at_harmed);
            all.most_late_s = all.most_late_s.max(waits.most_late_s);
            all.answered_in_time += waits.answered_in_time;
            for (kind, count) in waits.failures {
                *all.failures.entry(kind).or_default() += count;
            }
        }
    }
}

/// Whether each seat's sale has been confirmed: by event, for its ordinary seats and its hot ones.
pub struct Sold(Vec<[Vec<bool>; 2]>);

impl Sold {
    pub fn new(events: usize) -> Sold {
        Sold(vec![Default::default(); events])
    }

    pub fn of(&mut self, Seat { event, number }: Seat) -> &mut bool {
        let seats = &mut self.0[event][(number / FIRST_HOT) as usize];
        let at = (number % FIRST_HOT) as usize;
        seats.resize(seats.len().max(at + 1), false);
        &mut seats[at]
    }
}
