//! The entries, with the index of their deadlines and the count of their memory, which are kept in step.

use std::ops::Range;

use smallvec::SmallVec;

use super::entry::Change;
use super::sweep::{Pages, Sweep, SweepCursor};
use super::{Entry, PREFETCH_BATCH, Tree, fetch, order_of_name};

/// So few keys are probably in the processor's cache already.
const KEYS_IN_CACHE: usize = 2000;

/// All that `FLUSHDB` removes of one piece.
#[derive(Clone, Default)]
pub struct Contents {
    entries: Tree<Entry>,
    /// Ordered by deadline, and then by item. An item is the order of an entry that has that deadline.
    deadlines: Tree<u64>,
    bytes: usize,
    stored_bytes: usize,
}

/// Where a key is, or would be, until another is added or removed. Undoing those brings the place back.
#[derive(Clone, Copy)]
pub struct Place {
    pub order: u64,
    rank: usize,
}

impl Contents {
    pub fn entries(&self) -> &Tree<Entry> {
        &self.entries
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn stored_bytes(&self) -> usize {
        self.stored_bytes
    }

    pub fn find(&self, key: &[u8]) -> (Place, Option<&Entry>) {
        let order = order_of_name(key);
        match self.entries.find(order, |it| it.key().cmp(key)) {
            Ok((rank, entry)) => (Place { order, rank }, Some(entry)),
            Err(rank) => (Place { order, rank }, None),
        }
    }

    pub fn prefetch(&self, orders: impl Iterator<Item = u64>) {
        if self.entries.len() > KEYS_IN_CACHE {
            let found = SmallVec::<[_; PREFETCH_BATCH]>::from_iter(self.entries.prefetch(orders));
            fetch(found.iter().copied());
        }
    }

    pub fn deadline_count(&self) -> usize {
        self.deadlines.len()
    }

    pub fn next_deadline_ms(&self) -> Option<u64> {
        self.deadlines.first_order()
    }

    /// A few of the entries whose time is up, longest overdue first. A client can give any number the same order.
    pub fn longest_due(&self, now_ms: u64) -> Vec<Entry> {
        let earliest = self.deadlines.range(0..self.deadlines.len().min(PREFETCH_BATCH));
        let mut due = Vec::from_iter(earliest.take_while(|(at, _)| *at < now_ms));
        due.dedup();
        self.prefetch(due.iter().map(|(_, order)| *order));
        due.into_iter()
            .flat_map(|&(at, order)| self.entries_at(at, order))
            .take(PREFETCH_BATCH)
            .cloned()
            .collect()
    }

    /// The entry with this rank among those that have deadlines, of which the nearest is first.
    pub fn by_deadline(&self, rank: usize) -> Option<&Entry> {
        let ranks = rank.min(self.deadlines.len())..self.deadlines.len();
        let (at, order) = *self.deadlines.range(ranks).next()?;
        self.entries_at(at, order).nth(rank - self.deadlines.rank(at, |it| *it < order))
    }

    /// Those that one item of the index of deadlines stands for.
    fn entries_at(&self, at: u64, order: u64) -> impl Iterator<Item = &Entry> {
        let alike = self.entries.rank(order, |_| false)..self.entries.len();
        let alike = self.entries.range(alike).take_while(move |it| it.0 == order).map(|it| &it.1);
        alike.filter(move |entry| entry.deadline_ms() == Some(at))
    }

    pub fn insert(&mut self, place: Place, new: Entry) {
        self.account(place, Footprint::default(), footprint(&new));
        self.entries.insert(place.rank, place.order, new);
    }

    pub fn replace(&mut self, place: Place, new: Entry) -> Entry {
        self.update(place, |entry| std::mem::replace(entry, new))
    }

    pub fn change(&mut self, place: Place, change: Change, version: u64) -> (Change, u64) {
        self.update(place, |entry| entry.change(change, version))
    }

    pub fn remove(&mut self, place: Place) -> Entry {
        let old = self.entries.remove(place.rank);
        self.account(place, footprint(&old), Footprint::default());
        old
    }

    /// Moves some of the entries that have these orders to the end of `other`. Returns where they were.
    pub fn move_to(
        &mut self,
        other: &mut Contents,
        orders: Range<u64>,
        is_moved: impl Fn(&Entry) -> bool,
    ) -> Vec<Place> {
        let [first, end] = [orders.start, orders.end].map(|it| self.entries.rank(it, |_| false));
        let seen = Vec::from_iter(self.entries.range(first..end));
        fetch(seen.iter().map(|it| &it.1));
        let moved = seen.into_iter().zip(first..).filter(|(it, _)| is_moved(&it.1));
        let moved = Vec::from_iter(moved.enumerate().map(|(before, ((order, entry), rank))| {
            (Place { order: *order, rank: rank - before }, entry.deadline_ms())
        }));
        for batch in moved.chunks(PREFETCH_BATCH) {
            for index in [&self.deadlines, &other.deadlines] {
                drop(index.prefetch(batch.iter().filter_map(|it| it.1)));
            }
            for &(place, _) in batch {
                other.insert(Place { rank: other.entries.len(), ..place }, self.remove(place));
            }
        }
        moved.into_iter().map(|it| it.0).collect()
    }

    /// Undoes [`Contents::move_to`].
    pub fn take_back(&mut self, other: &mut Contents, places: Vec<Place>) {
        for place in places.into_iter().rev() {
            self.insert(place, other.remove(Place { rank: other.entries.len() - 1, ..place }));
        }
    }

    /// Returns whether the sweep is over.
    pub fn sweep(&mut self, cursor: &mut SweepCursor, pages: &mut dyn Pages) -> bool {
        let sweep = &mut Sweep::new(pages);
        if cursor.key.is_none() && cursor.deadline < self.deadlines.len() {
            if let Some(deadlines) = self.deadlines.swept_nodes(&mut cursor.deadline, sweep) {
                self.deadlines = deadlines;
            }
            return false;
        }
        let mut rank = cursor.key.as_ref().map_or(0, |key| self.find(key).0.rank);
        let visit = &mut |entry: &Entry, sweep: &mut Sweep| entry.swept(&mut cursor.member, sweep);
        let first = rank;
        if let Some(entries) = self.entries.swept(&mut rank, sweep, visit) {
            self.entries = entries;
        }
        // The last one visited may be unfinished.
        rank -= usize::from(rank > first && cursor.member > 0);
        cursor.key = (rank < self.entries.len()).then(|| self.entries.get(rank).key().into());
        cursor.key.is_none()
    }

    fn update<T>(&mut self, place: Place, update: impl FnOnce(&mut Entry) -> T) -> T {
        let entry = self.entries.get_mut(place.rank);
        let (before, outcome, after) = (footprint(entry), update(entry), footprint(entry));
        self.account(place, before, after);
        outcome
    }

    fn account(&mut self, place: Place, old: Footprint, new: Footprint) {
        self.bytes = self.bytes + new.cost - old.cost;
        self.stored_bytes = self.stored_bytes + new.stored_bytes - old.stored_bytes;
        let (from, to) = (old.deadline_ms, new.deadline_ms);
        let before = |order: &u64| *order < place.order;
        if let Some(at) = from.filter(|_| from != to) {
            self.deadlines.remove(self.deadlines.rank(at, before));
        }
        if let Some(at) = to.filter(|_| from != to) {
            self.deadlines.insert(self.deadlines.rank(at, before), at, place.order);
        }
    }
}

/// What is counted or indexed of an entry.
#[derive(Default)]
struct Footprint {
    cost: usize,
    stored_bytes: usize,
    deadline_ms: Option<u64>,
}

fn footprint(it: &Entry) -> Footprint {
    Footprint { cost: it.cost(), stored_bytes: it.stored_bytes(), deadline_ms: it.deadline_ms() }
}
