//! Whether the fleet is overloaded, going by how long other servers take to answer.
//!
//! A request that is slow leads to more questions, and each of those may need a new connection. If
//! "slow" were a fixed time, then in an overloaded fleet every request would, and that alone would keep
//! it overloaded. So pauses grow with the usual round trip. If that stays long, requests are refused.

use std::time::Duration;

use tokio::time::Instant;

/// A question is slow once it has taken this many round trips. A dial alone takes three.
const ROUND_TRIPS_UNTIL_SLOW: u32 = 12;
const LONGEST_PACE: Duration = Duration::from_secs(3);
/// A round trip is too long if no distance explains it, or if this server is itself short of time.
const LONGEST_DISTANCE: Duration = Duration::from_millis(400);
pub const STARVED_ROUND_TRIP: Duration = Duration::from_millis(40);
/// It is overload once they have been too long for this long, and never short. So one stall is not.
const OVERLOADED_AFTER: Duration = Duration::from_secs(2);
/// A server that has little to do itself is only now and then kept from running, and refusals shorten the
/// round trips long before the fleet has room. So a spell goes on until they are shorter than this.
const SHORT_ROUND_TRIP: Duration = Duration::from_millis(10);
/// But not for longer than this after they were last too long, since jitter on a long path never ends.
const LONGEST_LULL: Duration = Duration::from_secs(10);
/// It is over when there has been no spell for this long.
const CALM_AFTER: Duration = Duration::from_secs(5);
/// Until then, this server has only so many questions under way whenever they are.
const QUESTIONS_UNDER_OVERLOAD: usize = 2;

#[derive(Default)]
pub struct Load {
    round_trip: Duration,
    pub is_too_long: bool,
    /// When round trips were first found to be too long and when they last were, while that spell goes on.
    too_long: Option<(Instant, Instant)>,
    overloaded_until: Option<Instant>,
    /// To other servers, and under way.
    pub questions: usize,
}

impl Load {
    pub fn note(&mut self, now: Instant, round_trip: Duration, is_starved: bool) {
        self.round_trip = round_trip;
        self.overloaded_until.take_if(|until| *until <= now);
        let lull = if self.overloaded_until.is_some() { LONGEST_LULL } else { OVERLOADED_AFTER };
        let spell = self.too_long.filter(|(_, last)| now - *last < lull);
        self.is_too_long = round_trip >= LONGEST_DISTANCE || is_starved;
        self.too_long = match self.is_too_long {
            true => Some((spell.map_or(now, |(since, _)| since), now)),
            false => spell.filter(|_| round_trip >= SHORT_ROUND_TRIP),
        };
        let Some((since, last)) = self.too_long else { return };
        if (last - since >= OVERLOADED_AFTER || self.overloaded_until.is_some())
            && self.overloaded_until.replace(now + CALM_AFTER).is_none()
        {
            tracing::warn!("overloaded: other servers are slow, so requests for them may get BUSY");
        }
    }

    /// Round trips are long only because this server hardly runs. To refuse would relieve nobody.
    pub fn note_own_stalls(&mut self, round_trip: Duration) {
        (self.round_trip, self.is_too_long, self.too_long) = (round_trip, true, None);
    }

    /// How long to give one server before troubling another.
    pub fn pace(&self) -> Duration {
        (ROUND_TRIPS_UNTIL_SLOW * self.round_trip).min(LONGEST_PACE)
    }

    /// Whether requests for groups that this server is not in should be refused.
    pub fn is_shedding(&self) -> bool {
        self.is_overloaded() && self.questions >= QUESTIONS_UNDER_OVERLOAD
    }

    /// Whether round trips are too long, though perhaps not yet for long enough to be overload.
    pub fn is_strained(&self) -> bool {
        self.too_long.is_some()
    }

    pub fn is_overloaded(&self) -> bool {
        self.overloaded_until.is_some() && self.is_strained()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From each time and round trip, in milliseconds, and whether this server was starved.
    fn sheds_after(questions: usize, notes: &[(u64, u64, bool)]) -> bool {
        let (mut load, began) = (Load { questions, ..Load::default() }, Instant::now());
        for &(at, took, is_starved) in notes {
            load.note(began + Duration::from_millis(at), Duration::from_millis(took), is_starved);
        }
        load.is_shedding()
    }

    fn for_two_seconds(took: u64, is_starved: bool) -> Vec<(u64, u64, bool)> {
        [0, 1000, 2000].map(|at| (at, took, is_starved)).into()
    }

    #[test]
    fn lasting_slowness_limits_the_questions_under_way() {
        for notes in [for_two_seconds(400, false), for_two_seconds(40, true)] {
            assert!(sheds_after(2, &notes));
            assert!(!sheds_after(1, &notes));
        }
    }

    #[test]
    fn neither_stalls_nor_distance_are_overload() {
        assert!(!sheds_after(100, &[(0, 5000, true), (1000, 1, false), (2000, 5000, true)]));
        assert!(!sheds_after(100, &[(0, 5000, true), (5000, 5000, true)]));
        assert!(!sheds_after(100, &for_two_seconds(350, false)));
    }

    #[test]
    fn refusals_end_with_the_slowness_and_return_with_it_for_a_while() {
        let then =
            |more: &[_]| sheds_after(100, &[&for_two_seconds(400, false)[..], more].concat());
        assert!(!then(&[(3000, 1, false)]));
        assert!(then(&[(3000, 1, false), (6000, 400, false)]));
        assert!(!then(&[(3000, 1, false), (7000, 400, false)]));
    }

    #[test]
    fn a_server_that_is_starved_only_now_and_then_refuses_until_round_trips_are_short() {
        let mut notes = vec![(0, 50, true), (900, 30, false), (1500, 50, true), (2500, 50, true)];
        notes.extend((3..=12).map(|second| (second * 1000, 30, false)));
        assert!(sheds_after(100, &notes));
        for end in [(12_100, 5, false), (13_000, 30, false)] {
            assert!(!sheds_after(100, &[&notes[..], &[end]].concat()));
        }
    }

    #[test]
    fn one_stall_beside_jitter_is_not_overload() {
        let notes = (0..8).map(|halves| (halves * 500, 50, halves < 4));
        assert!(!sheds_after(100, &Vec::from_iter(notes)));
    }
}
