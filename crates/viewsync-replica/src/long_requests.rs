//! Shares an owner between requests that take long, such as runaway scripts, and all the rest.
//!
//! While one request runs, nothing else moves on its server, and an answer takes many moves. So a long one is followed
//! by a *rest* of half as long, in which any other that is not brief is put off. Its router sends it again at once.

use std::collections::VecDeque;
use std::time::Duration;

use viewsync_proto::Time;

/// Only one long request makes a batch take this long.
const LONG_BATCH: Duration = Duration::from_millis(20);
const LONGEST_REST: Duration = Duration::from_millis(40);
const MOST_IN_LINE: usize = 256;

#[derive(Default)]
pub struct LongRequests {
    rests_until: Time,
    /// Then the next turn is kept for the first in line, or the nearest router would have them all.
    kept_until: Time,
    /// Sessions that have had a request put off.
    line: VecDeque<u64>,
}

impl LongRequests {
    pub fn may_run(&self, now: Time, session: u64) -> bool {
        let is_next = self.line.front().is_none_or(|it| *it == session);
        now >= if is_next { self.rests_until } else { self.kept_until }
    }

    pub fn note_batch(&mut self, began: Time, session: u64, took: Duration, has_put_off: bool) {
        if took >= LONG_BATCH {
            let rest = (took / 2).min(LONGEST_REST);
            (self.rests_until, self.kept_until) = (began + took + rest, began + took + 2 * rest);
            self.line.pop_front();
        }
        if has_put_off && self.line.len() < MOST_IN_LINE && !self.line.contains(&session) {
            self.line.push_back(session);
        }
    }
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

/// It waits in the same line, behind a whole run of each.
#[test]
#[should_panic(expected = "it waits for every runaway")]
fn known_issue_a_script_of_a_few_milliseconds_goes_ahead_of_runaway_ones() {
    let (mut long, mut now, mut runaways) = <(LongRequests, Time, u32)>::default();
    let modest = 8;
    for session in (0..=modest).cycle() {
        let may_run = long.may_run(now, session);
        if may_run && session == modest {
            break;
        }
        runaways += u32::from(may_run);
        assert!(runaways <= 2, "it waits for every runaway");
        let took = Duration::from_millis(if may_run { 80 } else { 1 });
        long.note_batch(now, session, took, !may_run);
        now = now + took;
    }
}
