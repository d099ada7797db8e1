//! Simulated time, and what is due when.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

/// Simulated microseconds: a span, or a moment since the run began.
pub type Micros = u64;

/// One millisecond.
pub const MS: Micros = 1_000;
/// One second.
pub const SECOND: Micros = 1_000_000;

/// Later than the end of any run, yet safe to add to.
pub const NEVER: Micros = 1 << 60;

/// Things to do, in order of time and then of insertion, so that a run replays exactly.
pub(crate) struct Agenda<T> {
    now: Micros,
    inserted: u64,
    entries: BinaryHeap<Entry<T>>,
}

struct Entry<T> {
    due: (Micros, u64),
    item: T,
}

impl<T> Agenda<T> {
    pub fn new() -> Agenda<T> {
        Agenda { now: 0, inserted: 0, entries: BinaryHeap::new() }
    }

    pub fn now(&self) -> Micros {
        self.now
    }

    pub fn at(&mut self, time: Micros, item: T) {
        self.inserted += 1;
        self.entries.push(Entry { due: (time.max(self.now), self.inserted), item });
    }

    pub fn after(&mut self, delay: Micros, item: T) {
        self.at(self.now + delay, item);
    }

    pub fn next_due(&self) -> Micros {
        self.entries.peek().map_or(NEVER, |entry| entry.due.0)
    }

    /// Moves the clock to `now`, and takes an item if one is due.
    pub fn pop(&mut self, now: Micros) -> Option<T> {
        self.now = now;
        if self.next_due() > now { None } else { self.entries.pop().map(|entry| entry.item) }
    }

    pub fn set_now(&mut self, now: Micros) {
        self.now = now;
    }
}

impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.due.cmp(&self.due)
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.due == other.due
    }
}

impl<T> Eq for Entry<T> {}
