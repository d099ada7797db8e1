//! Shares a server between requests that take long, such as runaway scripts, and all the rest.
//!
//! While one request runs, nothing else moves on its server, and an answer takes many moves. So a long one is followed
//! by a *rest* of half as long, in which any other that is not brief is put off. Its router sends it again at once.
//! Sessions then have their turns in order. One that comes too late for its turn has it when it comes.
//!
//! A request that is not brief may still be modest, so it first gets a *trial* of a few milliseconds. One that outlasts
//! it gets no other until it has had its turn. So each rest brings one more such request at most, and has a trial to spare.
//!
//! A member that answers by [marks](crate::marks) gives no turns. Once a request outlasts its trial there, the server
//! leaves all requests to their owners for a while.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use viewsync_proto::Time;

/// Only one long request makes a batch take this long.
const LONG_BATCH: Duration = Duration::from_millis(20);
const LONGEST_REST: Duration = Duration::from_millis(40);
const MOST_IN_LINE: usize = 256;
/// Together they take less than one long request.
const FAILED_TRIALS_PER_REST: u8 = 9;
const MISSED_TURN_LASTS: Duration = Duration::from_secs(2);
/// So failed trials take under a tenth of a member's time.
const LEFT_TO_OWNERS_FOR: Duration = Duration::from_millis(100);

/// Whose turn it is to run a long request. All of a server's groups run on one thread, so they share one.
#[derive(Clone, Default)]
pub struct SharedLongRequests(Arc<Mutex<LongRequests>>);

impl SharedLongRequests {
    pub(crate) fn lock(&self) -> MutexGuard<'_, LongRequests> {
        self.0.lock().expect("nothing panics while holding this lock")
    }
}

#[derive(Default)]
pub struct LongRequests {
    rests_until: Time,
    /// Then the next turn is kept for the first in line, or the nearest router would have them all.
    kept_until: Time,
    /// Sessions that have had a request put off.
    line: VecDeque<u64>,
    /// Those whose turn another has taken, and when.
    missed: Vec<(u64, Time)>,
    /// The digests of the requests that have outlasted a trial and await their turn, and how many have in this rest.
    known_long: VecDeque<u64>,
    failed_trials: u8,
    left_to_owners_until: Time,
}

impl LongRequests {
    pub fn may_run(&self, now: Time, session: u64) -> bool {
        let is_next = self.line.front().is_none_or(|it| *it == session);
        self.missed.iter().any(|it| it.0 == session)
            || now >= if is_next { self.rests_until } else { self.kept_until }
    }

    pub fn may_try(&self, digest: impl FnOnce() -> u64) -> bool {
        self.failed_trials < FAILED_TRIALS_PER_REST && !self.awaits_its_turn(digest())
    }

    pub fn awaits_its_turn(&self, digest: u64) -> bool {
        self.known_long.contains(&digest)
    }

    /// It is no part of the rest. With no digest, the request may be tried again.
    pub fn note_failed_trial(&mut self, took: Duration, digest: Option<u64>) {
        (self.rests_until, self.kept_until) = (self.rests_until + took, self.kept_until + took);
        self.failed_trials += 1;
        digest.into_iter().for_each(|it| self.known_long.push_front(it));
        self.known_long.truncate(MOST_IN_LINE);
    }

    pub fn leave_to_owners(&mut self, now: Time) {
        self.left_to_owners_until = now + LEFT_TO_OWNERS_FOR;
    }

    pub fn is_left_to_owners(&self, now: Time) -> bool {
        now < self.left_to_owners_until
    }

    pub fn note_turn(&mut self, digest: impl FnOnce() -> u64) {
        if !self.known_long.is_empty() {
            let digest = digest();
            self.known_long.retain(|it| *it != digest);
        }
    }

    /// Only a batch that had its turn begins a rest, or a request that is slow to put off would put itself off for ever.
    pub fn note_batch(&mut self, began: Time, session: u64, took: Duration, has_put_off: bool) {
        if took >= LONG_BATCH && self.may_run(began, session) {
            let rest = (took / 2).min(LONGEST_REST);
            self.failed_trials = 0;
            (self.rests_until, self.kept_until) = (began + took + rest, began + took + 2 * rest);
            if self.missed.iter().all(|it| it.0 != session) {
                self.missed.extend(self.line.pop_front().map(|next| (next, began)));
            }
            self.missed.retain(|it| it.0 != session && began - it.1 < MISSED_TURN_LASTS);
        }
        if has_put_off && self.line.len() < MOST_IN_LINE && !self.line.contains(&session) {
            self.line.push_back(session);
        }
    }
}

#[test]
fn a_request_that_is_slow_to_put_off_gets_its_turn() {
    let (mut long, mut now, mut turns) = <(LongRequests, Time, u32)>::default();
    for _ in 0..3 {
        let may_run = long.may_run(now, 0);
        long.note_batch(now, 0, 2 * LONG_BATCH, !may_run);
        (now, turns) = (now + 2 * LONG_BATCH, turns + u32::from(may_run));
    }
    assert_eq!(turns, 2);
}

/// A distant router's batch comes during each long run, and so is looked at when each rest begins.
#[test]
fn a_session_that_only_ever_asks_in_a_rest_gets_its_turn() {
    let (mut long, mut now) = <(LongRequests, Time)>::default();
    let has_its_turn = |_| {
        long.note_batch(now, 0, 2 * LONGEST_REST, false);
        now = now + 2 * LONGEST_REST;
        let may_run = long.may_run(now, 1);
        long.note_batch(now, 1, Duration::ZERO, !may_run);
        now = now + 2 * LONGEST_REST;
        may_run
    };
    assert_eq!([0, 1].map(has_its_turn), [false, true]);
}

#[test]
fn a_session_that_asks_seldom_gets_as_many_turns_as_one_that_asks_all_the_time() {
    let (mut long, mut now, mut turns) = <(LongRequests, Time, [u32; 2])>::default();
    for step in 0..10_000 {
        let session = u64::from(step % 10 == 0);
        let may_run = long.may_run(now, session);
        let took = Duration::from_millis(if may_run { 80 } else { 1 });
        long.note_batch(now, session, took, !may_run);
        turns[session as usize] += u32::from(may_run);
        now = now + took;
    }
    assert!(turns[0] > 50 && turns[0].abs_diff(turns[1]) <= 1, "{turns:?}");
}
