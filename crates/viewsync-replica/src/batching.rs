//! When an owner begins a round that is not full.
//!
//! A round wakes every member, and costs about as much with one request as with hundreds. If each began as soon as it
//! could, groups that share processors would fill them at any load, and every hop would wait its turn. So while this
//! server is steadily late, rounds are fewer and larger. Requests then wait longer for their round, but less in it.

use std::time::Duration;

use viewsync_proto::Time;

/// In a view of up to this many members, several rounds may be under way. A larger one has one at a time.
const SMALL_VIEW: usize = 5;
const SMALL_VIEWS_ROUNDS: usize = 16;
/// In a view of at least this many, rounds are apart even on an idle machine.
const LARGE_VIEW: usize = 10;
const GAP_PER_MEMBER: Duration = Duration::from_micros(250);
const GAP_PER_LATENESS: u32 = 64;
/// Unless two hops are later than that.
const LONGEST_GAP: Duration = Duration::from_millis(20);
/// A gap is worth little more than the time for which requests keep coming in it. Those of clients that wait for each
/// answer all come at its start, so such clients are hardly slowed.
const GAP_PER_INFLOW: f64 = 1.5;
/// With so many requests, a round spends most of its time on them.
const REQUESTS_WORTH_A_ROUND: f64 = 256.0;
const ROUNDS_AVERAGED: u32 = 8;
/// Other servers' batches are waited for, for a small part of a round.
const GATHERINGS_IN_A_ROUND: u32 = 12;
const LONGEST_GATHERING: Duration = Duration::from_millis(2);

/// The requests that have come since a round began, and for how long they kept coming.
#[derive(Default)]
struct Inflow {
    requests: f64,
    lasted: Duration,
}

#[derive(Default)]
pub struct Batching {
    most_rounds: usize,
    least_gap: Duration,
    began_at: Time,
    inflow: Inflow,
    usual_inflow: Inflow,
    /// Of the latest round that has been settled.
    took: Duration,
    ended_at: Time,
    next_at: Time,
    /// The next round waits for one more turn, in which this server's router has its say.
    is_gathering: bool,
}

impl Batching {
    pub fn new(members: usize) -> Batching {
        Batching {
            most_rounds: if members <= SMALL_VIEW { SMALL_VIEWS_ROUNDS } else { 1 },
            least_gap: GAP_PER_MEMBER * if members < LARGE_VIEW { 0 } else { members as u32 },
            ..Batching::default()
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

    /// So many have been run, of which the last came then.
    pub fn note_requests(&mut self, came_at: Time, count: usize) {
        self.inflow.lasted = self.inflow.lasted.max(came_at - self.began_at);
        self.inflow.requests += count as f64;
    }

    pub fn begin_round(&mut self, now: Time, lateness: Duration) {
        let longest = LONGEST_GAP.max(2 * lateness);
        let (latest, usual) = (std::mem::take(&mut self.inflow), &mut self.usual_inflow);
        usual.lasted =
            (usual.lasted * (ROUNDS_AVERAGED - 1) + latest.lasted.min(longest)) / ROUNDS_AVERAGED;
        usual.requests += (latest.requests - usual.requests) / f64::from(ROUNDS_AVERAGED);
        let worth =
            usual.lasted.mul_f64(GAP_PER_INFLOW.min(REQUESTS_WORTH_A_ROUND / usual.requests));
        let for_load = (GAP_PER_LATENESS * lateness).min(worth).min(longest);
        (self.began_at, self.next_at) = (now, now + for_load.max(self.least_gap));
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

    /// The gap that it settles on, in milliseconds. Each round takes 2 ms, and `came` says when the last request came
    /// in a gap of some length, and how many there were.
    fn gap(members: usize, lateness_ms: u32, came: fn(Duration) -> (Duration, usize)) -> u128 {
        let (mut batching, mut now) = (Batching::new(members), START);
        for _ in 0..200 {
            let gap = (batching.next_at() - now).max(2 * MS);
            let (after, count) = came(gap);
            batching.note_requests(now + after, count);
            now = now + gap;
            batching.begin_round(now, lateness_ms * MS);
        }
        (batching.next_at() - now).as_millis()
    }

    #[test]
    fn a_trickle_of_requests_shares_rounds_only_while_the_server_is_late() {
        let trickle = |gap: Duration| (gap - MS / 4, gap.as_millis() as usize);
        assert_eq!([gap(3, 0, trickle), gap(40, 0, trickle), gap(3, 1, trickle)], [0, 10, 20]);
        assert_eq!(gap(3, 50, trickle), 100);
    }

    #[test]
    fn lateness_hardly_slows_a_flood_or_clients_that_wait_for_their_answers() {
        assert_eq!(gap(3, 400, |gap| (gap, 350 * gap.as_millis() as usize)), 0);
        assert_eq!(gap(3, 400, |_| (2 * MS, 50)), 2);
    }

    #[test]
    fn a_round_waits_a_little_for_the_connections_of_the_last_if_they_came_in_several_batches() {
        for (took_ms, batches, wait_ms) in [(40, 1, None), (40, 2, Some(2)), (5, 2, Some(0))] {
            let (mut batching, now) = (Batching::new(9), START + took_ms * MS);
            batching.end_round(START, now, batches);
            assert_eq!(batching.put_off(now, 0), wait_ms.map(|it| now + it * MS));
            assert_eq!(batching.put_off(now + 2 * MS, 0), None);
        }
    }
}
