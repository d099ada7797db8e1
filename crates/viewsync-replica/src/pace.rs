//! When an owner begins a round that is not full.
//!
//! A round wakes every member, and costs about as much with one request as with hundreds. If each began as soon as it
//! could, groups that share processors would fill them at any load, and every hop would wait its turn. So while this
//! server runs late, rounds are fewer and larger. Requests then wait longer for their round, but less in it.

use std::time::Duration;

use viewsync_proto::Time;

/// In a view of up to this many members, several rounds may be under way. A larger one has one at a time.
const SMALL_VIEW: usize = 5;
const SMALL_VIEWS_ROUNDS: usize = 4;
/// In a view of at least this many, rounds are apart even on an idle machine.
const LARGE_VIEW: usize = 10;
const GAP_PER_MEMBER: Duration = Duration::from_micros(250);
const GAP_PER_LATENESS: u32 = 16;
/// These bound what load can cost a client that sends one request at a time.
const MOST_ROUNDS_IN_A_GAP: u32 = 4;
const LONGEST_REST: Duration = Duration::from_millis(15);
/// With so many requests, a round spends most of its time on them.
const REQUESTS_WORTH_A_ROUND: usize = 512;
/// Other servers' batches are waited for, for a small part of a round.
const GATHERINGS_IN_A_ROUND: u32 = 12;
const LONGEST_GATHERING: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Pace {
    most_rounds: usize,
    least_gap: Duration,
    /// Of the latest round that has been settled.
    took: Duration,
    ended_at: Time,
    next_at: Time,
    /// The next round waits for one more turn, in which this server's router has its say.
    is_gathering: bool,
}

impl Pace {
    pub fn new(members: usize) -> Pace {
        Pace {
            most_rounds: if members <= SMALL_VIEW { SMALL_VIEWS_ROUNDS } else { 1 },
            least_gap: GAP_PER_MEMBER * if members < LARGE_VIEW { 0 } else { members as u32 },
            ..Pace::default()
        }
    }

    /// No round begins before this.
    pub fn next_at(&self) -> Time {
        self.next_at
    }

    /// When to ask again, if a round may not begin now.
    pub fn put_off(&mut self, now: Time, under_way: usize) -> Option<Time> {
        if under_way >= self.most_rounds {
            return Some(Time::NEVER);
        }
        let is_early = std::mem::take(&mut self.is_gathering) || now < self.next_at;
        is_early.then(|| now.max(self.next_at))
    }

    pub fn begin_round(&mut self, now: Time, requests: usize, lateness: Duration) {
        let longest = (MOST_ROUNDS_IN_A_GAP * self.took).min(self.took + LONGEST_REST);
        if requests < REQUESTS_WORTH_A_ROUND {
            self.next_at = now + (GAP_PER_LATENESS * lateness).min(longest).max(self.least_gap);
        }
    }

    /// `batches` were in it or are waiting. The connections that it has answered have more to ask by now, and if the
    /// next round left with the first of several batches, the rest would be in only every other one.
    pub fn end_round(&mut self, began: Time, now: Time, batches: usize) {
        (self.took, self.ended_at) = (now - began, now);
        self.is_gathering = batches > 1 && self.most_rounds == 1;
        if self.is_gathering {
            // In whole milliseconds, since a timer would round anything less up.
            let wait = (self.took / GATHERINGS_IN_A_ROUND).min(LONGEST_GATHERING).as_millis();
            self.next_at = self.next_at.max(now + Duration::from_millis(wait as u64));
        }
    }

    /// The owner's turn is over, and some batches have yet to be run.
    pub fn expect_more(&mut self, now: Time) {
        self.is_gathering = now < self.ended_at.max(self.next_at) + self.took / 4;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const START: Time = Time::from_micros(0);

    /// The milliseconds from one round's start to the next one's.
    fn gap(members: usize, requests: usize, took_ms: u32, lateness_ms: u32) -> u128 {
        let (mut pace, now) = (Pace::new(members), START + took_ms * MS);
        pace.end_round(START, now, 1);
        pace.begin_round(now, requests, lateness_ms * MS);
        (pace.next_at() - now).as_millis()
    }

    #[test]
    fn a_slow_disk_alone_puts_no_rounds_apart() {
        assert_eq!([gap(3, 1, 50, 0), gap(9, 1, 50, 0), gap(40, 1, 50, 0)], [0, 0, 10]);
    }

    #[test]
    fn lateness_puts_rounds_apart_within_bounds_unless_they_are_large() {
        assert_eq!([gap(3, 1, 5, 1), gap(3, 1, 1, 400), gap(3, 1, 50, 400)], [16, 4, 65]);
        assert_eq!(gap(40, 1000, 5, 400), 0);
    }

    #[test]
    fn a_round_waits_a_little_for_the_connections_of_the_last_if_they_came_in_several_batches() {
        for (took_ms, batches, wait_ms) in [(40, 1, None), (40, 2, Some(2)), (5, 2, Some(0))] {
            let (mut pace, now) = (Pace::new(9), START + took_ms * MS);
            pace.end_round(START, now, batches);
            assert_eq!(pace.put_off(now, 0), wait_ms.map(|it| now + it * MS));
            assert_eq!(pace.put_off(now + 2 * MS, 0), None);
        }
    }
}
