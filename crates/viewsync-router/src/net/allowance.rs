//! Bounds what a server does on account of waiting: asking who the owner is, and trying another relay.
//!
//! When a fleet is short of CPU, every server waits for every group. If each of those waits asked questions and made
//! connections at its own pace, they alone would keep the fleet short of CPU. So all of a server's waits share one
//! allowance, which is earned more slowly the later other servers are.

use viewsync_proto::Time;

use crate::timing::{Clock, QUESTION_EARNED_IN};

/// How many questions can be saved up.
const MOST: f64 = 32.0;

#[derive(Clone, Copy)]
pub enum Expense {
    /// A question without which some request cannot be sent.
    Need,
    /// One that only asks whether a slow owner is still the owner.
    Doubt,
    /// A connection to another relay.
    Detour,
}

#[derive(Default)]
pub struct Allowance {
    spent: f64,
    as_of: Time,
}

impl Allowance {
    /// Returns whether there was enough.
    pub fn spend(&mut self, clock: &Clock, expense: Expense) -> bool {
        let passed = clock.now - std::mem::replace(&mut self.as_of, clock.now);
        self.spent =
            0f64.max(self.spent - passed.div_duration_f64(clock.paced(QUESTION_EARNED_IN)));
        let (cost, kept) = match expense {
            Expense::Need => (1.0, 0.0),
            Expense::Doubt => (8.0, MOST / 2.0),
            Expense::Detour => (8.0, 0.0),
        };
        let has_enough = self.spent + kept < MOST;
        self.spent += if has_enough { cost } else { 0.0 };
        has_enough
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// How many of each are allowed in ten seconds, if all are asked for every millisecond.
    fn allowed<const N: usize>(slowness_ms: u64, expenses: [Expense; N]) -> [usize; N] {
        let mut clock = Clock { slowness: Duration::from_millis(slowness_ms), ..Clock::default() };
        let (mut allowance, mut counts) = (Allowance::default(), [0; N]);
        for millisecond in 0..10_000 {
            clock.set(Time::from_micros(1000 * millisecond));
            for (count, expense) in counts.iter_mut().zip(expenses) {
                *count += usize::from(allowance.spend(&clock, expense));
            }
        }
        counts
    }

    #[test]
    fn a_server_asks_less_the_later_the_others_are_and_its_doubts_give_way_to_its_needs() {
        assert!(allowed(0, [Expense::Doubt])[0] > 1000);
        assert!(allowed(25, [Expense::Detour])[0] < 20);
        let [doubts, needs] = allowed(25, [Expense::Doubt, Expense::Need]);
        assert!(doubts <= 2 && (100..140).contains(&needs), "{doubts} and {needs}");
    }
}
