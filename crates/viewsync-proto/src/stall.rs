//! How far this server's own stalls excuse the silence of others.
//!
//! A server that wakes from a stall may have the answer waiting in its socket, so it times the wait
//! afresh. But one under a CPU quota is stalled in every tenth of a second, and if each stall were
//! excused it would never accuse anybody, nor notice that it is cut off. So each wait has a limit.

use std::time::Duration;

use crate::time::Time;
use crate::timing::Timing;

/// This server has been polled late.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Stall {
    pub woke_at: Time,
    pub length: Duration,
}

/// How much of one wait has been put down to this server's stalls.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Excused(Duration);

impl Excused {
    /// From when a wait is now to be timed, if until this stall it was timed from `since`.
    pub fn restart(&mut self, since: Time, stall: Stall, timing: Timing) -> Time {
        // One stall says little however long it is, since everyone may have shared it.
        let uncounted = stall.length.saturating_sub(timing.longest_counted_stall());
        let since = (since + uncounted).min(stall.woke_at);
        let more = (stall.woke_at - since).min(timing.most_excused().saturating_sub(self.0));
        self.0 += more;
        since + more
    }
}

/// For how long something has been true without a break, as far as stalls do not excuse that.
#[derive(Default)]
pub(crate) struct Spell(Option<(Time, Excused)>);

impl Spell {
    /// Notes whether it `holds` now. Returns since when it has, or never.
    pub fn observe(&mut self, now: Time, holds: bool) -> Time {
        self.0 = holds.then(|| self.0.unwrap_or((now, Excused::default())));
        self.0.map_or(Time::NEVER, |(since, _)| since)
    }

    pub fn holds(&self) -> bool {
        self.0.is_some()
    }

    pub fn handle_stall(&mut self, stall: Stall, timing: Timing) {
        if let Some((since, excused)) = &mut self.0 {
            *since = excused.restart(*since, stall, timing);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many milliseconds of a wait count after these stalls, with 10 ms of running before each.
    fn counted(stalls: &[u64]) -> u128 {
        let (mut excused, mut since, mut now) = <(Excused, Time, Time)>::default();
        for length in stalls.iter().copied().map(Duration::from_millis) {
            now = now + Duration::from_millis(10) + length;
            since = excused.restart(since, Stall { woke_at: now, length }, Timing::default());
        }
        (now - since).as_millis()
    }

    #[test]
    fn stalls_excuse_a_second_of_one_wait_and_a_long_one_counts_as_a_quarter_of_that() {
        assert_eq!(counted(&[90; 10]), 0);
        assert_eq!(counted(&[90; 15]), 500);
        assert_eq!(counted(&[60_000; 3]), 0);
        assert_eq!(counted(&[60_000; 5]), 300);
    }
}
