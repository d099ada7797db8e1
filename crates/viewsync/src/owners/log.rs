//! One partition's decisions in one view, from when they are delivered until they are applied.
//!
//! Terms have different senders, so their messages interleave differently at each member. The log that
//! comes of them depends only on which were delivered.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::wire::Place;

#[derive(Default, Serialize)]
pub(super) struct Log {
    /// The present term, and the index of its opening. Term 0 has none.
    pub term: u32,
    pub opened_at: u64,
    pub settled: u64,
    pub applied: u64,
    /// From the index after `applied`.
    entries: VecDeque<Bytes>,
    /// Their cost. It is exact only in a log that began empty, as every member's did.
    #[serde(skip)]
    unapplied_bytes: usize,
    /// Of later terms. They wait until the log reaches the place where the next one opens.
    early: Vec<(u32, Place, Bytes)>,
}

fn cost(entry: &Bytes) -> usize {
    size_of_val(entry) + entry.len()
}

/// Decodes the next value, and moves past it.
pub(super) fn take<'a, T: Deserialize<'a>>(encoded: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(encoded).ok()?;
    *encoded = rest;
    Some(value)
}

impl Log {
    /// Decodes a donor's log, and takes its [size](Log::bytes) from `room_bytes`. An empty entry is one byte in a
    /// snapshot and many in memory, so this gives up as soon as the room has run out.
    pub fn decode(encoded: &mut &[u8], room_bytes: &mut usize) -> Option<Log> {
        let (term, opened_at, settled, applied) = take(encoded)?;
        let mut log = Log { term, opened_at, settled, applied, ..Log::default() };
        for _ in 0..take::<usize>(encoded)? {
            let entry = take(encoded)?;
            *room_bytes = room_bytes.checked_sub(cost(&entry))?;
            log.entries.push_back(entry);
        }
        for _ in 0..take::<usize>(encoded)? {
            let early: (u32, Place, Bytes) = take(encoded)?;
            *room_bytes = room_bytes.checked_sub(size_of_val(&early) + early.2.len())?;
            log.early.push(early);
        }
        log.is_possible().then_some(log)
    }

    /// The last index.
    pub fn len(&self) -> u64 {
        self.applied + self.entries.len() as u64
    }

    pub fn unapplied(&self) -> impl DoubleEndedIterator<Item = &Bytes> {
        self.entries.iter()
    }

    pub fn unapplied_bytes(&self) -> usize {
        self.unapplied_bytes
    }

    /// Whether a donor could have come by it. Only then is its arithmetic in range.
    fn is_possible(&self) -> bool {
        self.applied < u64::MAX / 2 && self.early.iter().all(|(term, ..)| *term > self.term)
    }

    /// What it holds. This takes a walk over all of it.
    pub fn bytes(&self) -> usize {
        let early = self.early.iter().map(|it| size_of_val(it) + it.2.len());
        self.entries.iter().map(cost).chain(early).sum()
    }

    pub fn insert(&mut self, term: u32, place: Place, payload: Bytes) {
        // This keeps a long run of early entries from being searched again for each of them.
        let may_open = place.opens || term <= self.term;
        self.append_or_keep(term, place, payload);
        while may_open && let Some((term, opening)) = self.opening_within_reach() {
            self.entries.truncate(opening.index.saturating_sub(self.applied + 1) as usize);
            self.unapplied_bytes = self.entries.iter().map(cost).sum();
            (self.term, self.opened_at) = (term, opening.index);
            for (term, place, payload) in std::mem::take(&mut self.early) {
                self.append_or_keep(term, place, payload);
            }
        }
    }

    /// A term has one opening, which comes before its other entries.
    fn opening_within_reach(&self) -> Option<(u32, Place)> {
        let &(term, opening, _) =
            self.early.iter().find(|(term, place, _)| *term - 1 == self.term && place.opens)?;
        (opening.index <= self.len() + 1).then_some((term, opening))
    }

    /// An entry that is out of place was built on one that was refused.
    fn append_or_keep(&mut self, term: u32, place: Place, payload: Bytes) {
        if term > self.term {
            self.early.push((term, place, payload));
        } else if term == self.term && place.index == self.len() + 1 {
            self.settled = self.settled.max(place.settled);
            self.unapplied_bytes += cost(&payload);
            self.entries.push_back(payload);
        }
    }

    /// The next entry that is settled. The caller must apply it.
    pub fn take_settled(&mut self) -> Option<Bytes> {
        let entry = (self.applied < self.settled).then(|| self.entries.pop_front())??;
        self.applied += 1;
        self.unapplied_bytes = self.unapplied_bytes.saturating_sub(cost(&entry));
        Some(entry)
    }

    /// The view is over. All who survive it have this same log, so all of it stands.
    pub fn into_rest(self) -> VecDeque<Bytes> {
        self.entries
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    /// A founder is replayed one sender after another, so it may get a whole term before the one that it follows.
    #[test]
    fn a_long_term_that_comes_before_the_last_has_ended_does_not_freeze_its_member() {
        const EACH: u64 = 400_000;
        let (mut log, began) = (Log::default(), Instant::now());
        let later = (EACH + 1..=2 * EACH).map(|index| (1, index));
        for (term, index) in later.chain((1..=EACH).map(|index| (0, index))) {
            log.insert(term, Place { index, settled: 0, opens: index == EACH + 1 }, Bytes::new());
            // It needs a fraction of a second, unless each entry costs a search of all the others.
            assert!(began.elapsed() < Duration::from_secs(90), "it has only come to {index}");
        }
        assert_eq!((log.term, log.opened_at, log.len()), (1, EACH + 1, 2 * EACH));
    }
}
