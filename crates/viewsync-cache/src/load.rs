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
/// It is overload once they have been too long for this long on end. So one stall is not.
const OVERLOADED_AFTER: Duration = Duration::from_secs(2);
/// It is over when they have not been for this long.
const CALM_AFTER: Duration = Duration::from_secs(5);
/// Until then, this server has only so many questions under way whenever they are.
const QUESTIONS_UNDER_OVERLOAD: usize = 2;

#[derive(Default)]
pub struct Load {
    round_trip: Duration,
    /// When round trips were first found to be too long and when they last were, if they still are.
    too_long: Option<(Instant, Instant)>,
    overloaded_until: Option<Instant>,
    /// To other servers, and under way.
    pub questions: usize,
}

impl Load {
    pub fn note(&mut self, now: Instant, round_trip: Duration, is_starved: bool) {
        self.round_trip = round_trip;
        self.overloaded_until.take_if(|until| *until <= now);
        let spell = self.too_long.take().filter(|(_, last)| now - *last < OVERLOADED_AFTER);
        if round_trip < LONGEST_DISTANCE && !is_starved {
            return;
        }
        let since = spell.map_or(now, |(since, _)| since);
        self.too_long = Some((since, now));
        if (now - since >= OVERLOADED_AFTER || self.overloaded_until.is_some())
            && self.overloaded_until.replace(now + CALM_AFTER).is_none()
        {
            tracing::warn!("overloaded: other servers are slow, so requests for them may get BUSY");
        }
    }

    /// How long to give one server before troubling another.
    pub fn pace(&self) -> Duration {
        (ROUND_TRIPS_UNTIL_SLOW * self.round_trip).min(LONGEST_PACE)
    }

    /// Whether requests for groups that this server is not in should be refused.
    pub fn is_shedding(&self) -> bool {
        self.overloaded_until.is_some()
            && self.too_long.is_some()
            && self.questions >= QUESTIONS_UNDER_OVERLOAD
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
}
