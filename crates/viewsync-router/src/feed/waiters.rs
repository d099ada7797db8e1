//! Which of this server's clients wait for which keys, and when each should look again.
//!
//! Only speed depends on this. A waiter that nothing wakes still probes every [`PROBE_EVERY`].
//!
//! Rivals for one key stand in a line, in order of arrival. A change wakes the first that is not yet woken, and each
//! that leaves after it was woken wakes two more. So one element costs a few tries however many wait, and many
//! elements reach as many waiters in a few rounds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use viewsync_engine::Wait;
use viewsync_proto::Time;

use super::{Push, Sink, topics};
use crate::ClientId;
use crate::limits::WAITING_BYTES;
use crate::timing::Clock;
use crate::work::{Ration, STEPS_PER_ITEM};

/// A feed can be lost, and a waiter should learn if its group is out of reach.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A key stays in its owner's feed for about this long after its last waiter, since a worker soon waits again.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// For the request that follows a cue, which is made in the same poll.
const STEPS_PER_CUE: usize = 500;

/// What a waiter is to do next.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub enum Cue {
    #[default]
    Sleep,
    /// Ask whether there is anything for it.
    Probe,
    /// Send its command.
    Try,
}

#[derive(Default)]
pub struct Waiters {
    waiters: BTreeMap<ClientId, Waiter>,
    keys: BTreeMap<Bytes, Awaited>,
    /// Each with the version of the feeds that has its keys. It may have missed a change until that is reached.
    uncovered: BTreeSet<(u64, ClientId)>,
    alarms: BTreeSet<(Time, ClientId)>,
    /// Those whose connections have yet to be told of a cue.
    cued: VecDeque<ClientId>,
    cueing: Ration,
    arrivals: u64,
    bytes: usize,
    next_sweep: Time,
}

struct Waiter {
    arrival: u64,
    keys: Vec<Bytes>,
    rivals: Option<Bytes>,
    bytes: usize,
    cue: Cue,
    /// It may be the only one that has been told of an element.
    was_woken: bool,
    alarm: Time,
}

struct Awaited {
    since_version: u64,
    waiters: usize,
    /// By [`Wait::rivals`]. A woken waiter steps out until it has tried, so that no change comes to it twice.
    lines: BTreeMap<Option<Bytes>, Line>,
    /// It has had a waiter since the last sweep.
    is_wanted: bool,
}

/// By arrival.
type Line = BTreeMap<u64, ClientId>;

impl Waiters {
    pub fn has(&self, client: ClientId) -> bool {
        self.waiters.contains_key(&client)
    }

    pub fn count(&self) -> usize {
        self.waiters.len()
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.keys.keys()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Returns whether there was room. `version` is that of the feeds, and rises if a key is new.
    pub(super) fn add(&mut self, client: ClientId, wait: &Wait, version: &mut u64) -> bool {
        let bytes = wait.words.iter().map(|it| topics::size(it)).sum::<usize>();
        let keys = Vec::from_iter(wait.keys.iter().map(|it| Bytes::copy_from_slice(it)));
        let new_bytes: usize =
            keys.iter().filter(|it| !self.keys.contains_key(*it)).map(|it| topics::size(it)).sum();
        if self.bytes + bytes + new_bytes > WAITING_BYTES {
            return false;
        }
        *version += u64::from(new_bytes > 0);
        (self.arrivals, self.bytes) = (self.arrivals + 1, self.bytes + bytes);
        let (rivals, mut needed) = (wait.rivals.as_deref().map(Bytes::copy_from_slice), 0);
        for key in &keys {
            let awaited = self.keys.entry(key.clone()).or_insert_with(|| {
                self.bytes += topics::size(key);
                let (waiters, lines) = Default::default();
                Awaited { since_version: *version, waiters, lines, is_wanted: true }
            });
            awaited.waiters += 1;
            awaited.lines.entry(rivals.clone()).or_default().insert(self.arrivals, client);
            (awaited.is_wanted, needed) = (true, needed.max(awaited.since_version));
        }
        self.uncovered.insert((needed, client));
        let (cue, was_woken, alarm) = Default::default();
        let waiter = Waiter { arrival: self.arrivals, keys, rivals, bytes, cue, was_woken, alarm };
        self.waiters.insert(client, waiter);
        true
    }

    pub fn remove(&mut self, client: ClientId) {
        let Some(waiter) = self.waiters.remove(&client) else { return };
        self.alarms.remove(&(waiter.alarm, client));
        self.bytes -= waiter.bytes;
        for key in &waiter.keys {
            let Some(awaited) = self.keys.get_mut(key) else { continue };
            awaited.waiters -= 1;
            let Some(line) = awaited.lines.get_mut(&waiter.rivals) else { continue };
            line.remove(&waiter.arrival);
            if waiter.was_woken && waiter.rivals.is_some() {
                wake(line, 2, &mut self.waiters, &mut self.cued);
            }
            if line.is_empty() {
                awaited.lines.remove(&waiter.rivals);
            }
        }
    }

    /// Returns the steps that it took.
    pub(super) fn note_change(&mut self, key: &[u8]) -> usize {
        let (Some(awaited), before) = (self.keys.get_mut(key), self.cued.len()) else { return 0 };
        awaited.lines.retain(|rivals, line| {
            let count = if rivals.is_some() { 1 } else { line.len() };
            wake(line, count, &mut self.waiters, &mut self.cued);
            !line.is_empty()
        });
        STEPS_PER_ITEM * (self.cued.len() - before)
    }

    pub fn cue(&self, client: ClientId) -> Cue {
        self.waiters.get(&client).map_or(Cue::Sleep, |it| it.cue)
    }

    /// It has sent a request, which will see every change that it has been told of.
    pub fn clear_cue(&mut self, client: ClientId) {
        let Some(waiter) = self.waiters.get_mut(&client) else { return };
        if std::mem::take(&mut waiter.cue) == Cue::Try {
            for key in &waiter.keys {
                let Some(Awaited { lines, .. }) = self.keys.get_mut(key) else { continue };
                lines.entry(waiter.rivals.clone()).or_default().insert(waiter.arrival, client);
            }
        }
    }

    /// It has found nothing. Its connection is told again by `ends_at`.
    pub fn sleep(&mut self, client: ClientId, now: Time, ends_at: Time) {
        let Some(waiter) = self.waiters.get_mut(&client) else { return };
        waiter.was_woken = false;
        if waiter.alarm <= now {
            self.alarms.remove(&(waiter.alarm, client));
            waiter.alarm = ends_at.min(now + PROBE_EVERY);
            self.alarms.insert((waiter.alarm, client));
        }
    }

    /// Any of them may have missed a change, until the feeds have reached this version.
    pub(super) fn uncover_all(&mut self, version: u64) {
        self.uncovered = self.waiters.keys().map(|client| (version, *client)).collect();
    }

    /// The version of the feeds that the next waiter needs.
    pub(super) fn next_uncovered(&self) -> Option<u64> {
        self.uncovered.first().map(|it| it.0)
    }

    /// That version has been reached.
    pub(super) fn cover(&mut self, version: u64) {
        while let Some(&(_, client)) = self.uncovered.first().filter(|it| it.0 <= version) {
            self.uncovered.pop_first();
            self.cue_probe(client);
        }
    }

    fn cue_probe(&mut self, client: ClientId) {
        if let Some(waiter) = self.waiters.get_mut(&client).filter(|it| it.cue == Cue::Sleep) {
            waiter.cue = Cue::Probe;
            self.cued.push_back(client);
        }
    }

    /// Returns whether any key is no longer wanted.
    pub(super) fn poll(&mut self, clock: &mut Clock, sink: Sink) -> bool {
        while let Some(&(_, client)) = self.alarms.first().filter(|it| clock.has_reached(it.0)) {
            self.alarms.pop_first();
            self.cue_probe(client);
        }
        if !self.cued.is_empty() {
            let mut slice = self.cueing.begin(clock);
            while slice.has_time()
                && let Some(client) = self.cued.pop_front()
            {
                slice.steps += STEPS_PER_CUE + sink(client, Push::Cue);
            }
            self.cueing.end(clock, slice);
        }
        let before = self.keys.len();
        if before > 0 && clock.has_reached(self.next_sweep) {
            self.next_sweep = clock.running + KEPT_FOR;
            self.keys.retain(|key, it| {
                let stays = std::mem::replace(&mut it.is_wanted, it.waiters > 0);
                self.bytes -= if stays { 0 } else { topics::size(key) };
                stays
            });
        }
        self.keys.len() < before
    }
}

/// The first so many that have not been already, by another key. They all step out of the line.
fn wake(
    line: &mut Line,
    mut count: usize,
    waiters: &mut BTreeMap<ClientId, Waiter>,
    cued: &mut VecDeque<ClientId>,
) {
    while count > 0
        && let Some((_, client)) = line.pop_first()
    {
        if let Some(waiter) = waiters.get_mut(&client).filter(|it| it.cue < Cue::Try) {
            (waiter.cue, waiter.was_woken, count) = (Cue::Try, true, count - 1);
            cued.push_back(client);
        }
    }
}
