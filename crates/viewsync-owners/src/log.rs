//! One partition's decisions in one view, from when they are delivered until they are applied.
//!
//! Terms have different senders, so their messages interleave differently at each member. The log that
//! comes of them depends only on which were delivered.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::stored::{self, Early, Entry};
use crate::wire::{Kind, Place};

#[derive(Default)]
pub(super) struct Log {
    /// The present term, and the index of its opening. Term 0 has none.
    pub term: u32,
    pub opened_at: u64,
    pub settled: u64,
    pub applied: u64,
    /// The last entry that was to be applied on delivery, and so may not be settled in truth. It is not stored,
    /// since only a member needs it, and a member's log began empty.
    pub on_delivery: u64,
    /// From the index after `applied`.
    entries: VecDeque<Entry>,
    /// Their cost. It is exact only in a log that began empty, as every member's did.
    unapplied_bytes: usize,
    /// Of later terms. They wait until the log reaches the place where the next one opens.
    early: Vec<(u32, Place, Bytes)>,
    /// The indexes at which the next term opens, and at which one opens that skips it, if those are among
    /// them. They can be too many to search.
    next_opens_at: Option<u64>,
    skip_opens_at: Option<u64>,
}

fn cost(entry: &Entry) -> usize {
    size_of_val(entry) + entry.payload.len()
}

impl Log {
    pub fn to_stored(&self) -> stored::Log {
        let &Log { term, opened_at, settled, applied, .. } = self;
        let entries = self.entries.iter().cloned().collect();
        let early = self.early.iter().map(|it| Early(it.0, it.1, it.2.clone())).collect();
        stored::Log { term, opened_at, settled, applied, entries, early }
    }

    /// `None` if no member could have had it.
    pub fn from_stored(stored: stored::Log) -> Option<Log> {
        let stored::Log { term, opened_at, settled, applied, entries, early } = stored;
        let entries = entries.into();
        let mut log = Log { term, opened_at, settled, applied, entries, ..Log::default() };
        early.into_iter().for_each(|Early(term, place, entry)| log.keep(term, place, entry));
        log.is_possible().then_some(log)
    }

    /// The last index.
    pub fn len(&self) -> u64 {
        self.applied + self.entries.len() as u64
    }

    pub fn unapplied(&self) -> impl DoubleEndedIterator<Item = &Bytes> {
        self.entries.iter().filter(|entry| entry.pieces > 0).map(|entry| &entry.payload)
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
        self.append_or_keep(term, place, payload);
        while let Some((term, index)) = self.reached_opening() {
            self.entries.truncate(index.saturating_sub(self.applied + 1) as usize);
            self.unapplied_bytes = self.entries.iter().map(cost).sum();
            (self.term, self.opened_at) = (term, index);
            (self.next_opens_at, self.skip_opens_at) = (None, None);
            for (term, place, payload) in std::mem::take(&mut self.early) {
                self.append_or_keep(term, place, payload);
            }
        }
    }

    /// A skip is never further along than the opening that it skips, so either may be taken first.
    fn reached_opening(&self) -> Option<(u32, u64)> {
        [(1, self.next_opens_at), (2, self.skip_opens_at)].into_iter().find_map(|(ahead, index)| {
            index.filter(|&index| index <= self.len() + 1).map(|index| (self.term + ahead, index))
        })
    }

    /// A term has one opening.
    fn keep(&mut self, term: u32, place: Place, payload: Bytes) {
        match (place.kind, term.saturating_sub(self.term)) {
            (Kind::Opening | Kind::Skip, 1) => _ = self.next_opens_at.get_or_insert(place.index),
            (Kind::Skip, 2) => _ = self.skip_opens_at.get_or_insert(place.index),
            _ => {}
        }
        self.early.push((term, place, payload));
    }

    /// An entry that is out of place was built on one that was refused.
    fn append_or_keep(&mut self, term: u32, place: Place, payload: Bytes) {
        if term > self.term {
            self.keep(term, place, payload);
        } else if term == self.term && place.index == self.len() + 1 {
            self.settled = self.settled.max(place.settled);
            if place.settled >= place.index {
                self.on_delivery = place.index;
            }
            let entry = Entry { payload, pieces: place.pieces };
            self.unapplied_bytes += cost(&entry);
            self.entries.push_back(entry);
        }
    }

    /// The next decision that is settled. The caller must apply it. Pieces that belong to no whole one are dropped.
    pub fn take_settled(&mut self) -> Option<Bytes> {
        let settled = usize::try_from(self.settled.saturating_sub(self.applied)).ok()?;
        let count = self.entries.iter().take(settled).position(|entry| entry.pieces > 0)? + 1;
        let pieces = count.min(self.entries[count - 1].pieces as usize);
        self.applied += count as u64;
        let bytes = self.entries.range(..count).map(cost).sum();
        self.unapplied_bytes = self.unapplied_bytes.saturating_sub(bytes);
        let mut taken = self.entries.drain(..count).skip(count - pieces).map(|entry| entry.payload);
        if pieces == 1 { taken.next() } else { Some(Vec::from_iter(taken).concat().into()) }
    }

    /// The view is over. All who survive it have this same log, so each whole decision in it stands.
    pub fn into_rest(mut self) -> impl Iterator<Item = Bytes> {
        self.settled = self.len();
        std::iter::from_fn(move || self.take_settled())
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::logs::Logs;

    fn through_a_snapshot(log: Log) -> Log {
        let logs = Logs { by_partition: vec![log], ..Logs::default() };
        Logs::decode(&logs.encode(), 10_000).unwrap().by_partition.remove(0)
    }

    fn kind(opens: bool) -> Kind {
        if opens { Kind::Opening } else { Kind::Decision }
    }

    #[test]
    fn a_skip_gives_one_log_whenever_the_term_that_it_skips_arrives_also_through_a_snapshot() {
        let skipper = [
            (0, 1, Kind::Decision),
            (0, 2, Kind::Decision),
            (2, 2, Kind::Skip),
            (2, 3, Kind::Decision),
        ];
        for skipped_at in 0..=skipper.len() {
            let (mut log, mut order) = (Log::default(), skipper.to_vec());
            order.splice(skipped_at..skipped_at, [(1, 3, Kind::Opening), (1, 4, Kind::Decision)]);
            for (term, index, kind) in order {
                log.insert(
                    term.into(),
                    Place { index, settled: 0, kind, pieces: 1 },
                    vec![term].into(),
                );
                log = through_a_snapshot(log);
            }
            assert_eq!((log.term, log.opened_at, log.early.len()), (2, 2, 0));
            assert_eq!(
                Vec::from_iter(log.unapplied().cloned()),
                [[0], [2], [2]].map(|it| Bytes::copy_from_slice(&it))
            );
        }
    }

    /// A founder is replayed one sender after another, so it may get a whole term before the one that it follows.
    #[test]
    fn a_long_term_that_comes_before_the_last_has_ended_does_not_freeze_its_member() {
        const EACH: u64 = 400_000;
        let (mut log, began) = (Log::default(), Instant::now());
        let later = (EACH + 1..=2 * EACH).map(|index| (1, index));
        for (term, index) in later.chain((1..=EACH).map(|index| (0, index))) {
            log.insert(
                term,
                Place { index, settled: 0, kind: kind(index == EACH + 1), pieces: 1 },
                Bytes::new(),
            );
            // It needs a fraction of a second, unless each entry costs a search of all the others.
            assert!(began.elapsed() < Duration::from_secs(90), "it has only come to {index}");
        }
        assert_eq!((log.term, log.opened_at, log.len()), (1, EACH + 1, 2 * EACH));
    }

    /// The opening that the log is waiting for may be behind a whole later term, or not have come at all.
    #[test]
    fn nor_does_a_long_term_that_comes_before_the_two_that_it_follows() {
        const EACH: u64 = 400_000;
        let (mut log, began) = (Log::default(), Instant::now());
        for term in [2, 0, 1] {
            let first = u64::from(term) * EACH + 1;
            for index in first..first + EACH {
                let opens = term > 0 && index == first;
                log.insert(
                    term,
                    Place { index, settled: 0, kind: kind(opens), pieces: 1 },
                    Bytes::new(),
                );
                assert!(began.elapsed() < Duration::from_secs(90), "it has only come to {index}");
            }
        }
        assert_eq!((log.term, log.opened_at, log.len()), (2, 2 * EACH + 1, 3 * EACH));
    }

    #[test]
    fn a_joiner_opens_a_term_whose_opening_was_waiting_in_its_snapshot() {
        let place = |index, opens| Place { index, settled: 0, kind: kind(opens), pieces: 1 };
        let mut donors = Log::default();
        donors.insert(1, place(2, true), Bytes::new());
        let mut log = through_a_snapshot(donors);
        log.insert(0, place(1, false), Bytes::new());
        assert_eq!((log.term, log.opened_at, log.len()), (1, 2, 2));
    }

    /// Each term's entries. A term may open before the end of the last, or at a place that is never reached.
    fn random_terms(below: &mut impl FnMut(u64) -> u64) -> Vec<Vec<Place>> {
        let mut first = 1;
        let term = |term| {
            let count = 1 + below(5);
            let place = |index| Place {
                index,
                settled: 0,
                kind: kind(term > 0 && index == first),
                pieces: 1,
            };
            let places = (first..first + count).map(place).collect();
            first += 1 + below(count + 1);
            places
        };
        (0..5).map(term).collect()
    }

    fn label(term: usize, place: Place) -> Bytes {
        vec![term as u8, place.index as u8].into()
    }

    fn sorted(terms: &[Vec<Place>]) -> Vec<Bytes> {
        let mut entries = Vec::new();
        for (term, places) in terms.iter().enumerate() {
            let Some(opening) = places.first().filter(|it| it.index <= entries.len() as u64 + 1)
            else {
                break;
            };
            entries.truncate(opening.index as usize - 1);
            entries.extend(places.iter().map(|&place| label(term, place)));
        }
        entries
    }

    #[test]
    fn any_interleaving_of_terms_gives_the_log_that_sorting_them_does_also_through_a_snapshot() {
        let mut state = 1_u64;
        let mut below = |limit| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) % limit
        };
        for _ in 0..20_000 {
            let terms = random_terms(&mut below);
            let (mut log, mut delivered) = (Log::default(), vec![Vec::new(); terms.len()]);
            for _ in 0..40 {
                let term = below(terms.len() as u64) as usize;
                let Some(&place) = terms[term].get(delivered[term].len()) else { continue };
                delivered[term].push(place);
                log.insert(term as u32, place, label(term, place));
                assert_eq!(
                    Vec::from_iter(log.unapplied().cloned()),
                    sorted(&delivered),
                    "{delivered:?}"
                );
                if below(8) == 0 {
                    log = through_a_snapshot(log);
                }
            }
        }
    }
}
