//! The clock by which this server waits for others.
//!
//! A server that wakes from a stall may have the answer waiting in its socket, and the others may have
//! shared the stall. But one under a CPU quota is stalled ten times a second, and must still find a dead
//! member. So each stall counts for a little, however long it is, and no wait need know of stalls.

use std::time::Duration;

use crate::time::{Time, Uptime};
use crate::timing::{STALLED_AFTER, Timing};

pub(crate) struct Clock {
    /// All that has been left out, as of the last poll.
    uncounted: Duration,
    /// When the next poll is due, and how much of any time beyond that will count.
    due: Time,
    most_counted: Duration,
    /// When the latest stall ended, and its length.
    stall: Option<(Time, Duration)>,
    /// When the first ended of a series of stalls with only a moment between them.
    stutters_since: Option<Time>,
}

impl Default for Clock {
    fn default() -> Clock {
        let (uncounted, most_counted, stall, stutters_since) = Default::default();
        Clock { uncounted, due: Time::NEVER, most_counted, stall, stutters_since }
    }
}

impl Clock {
    pub fn read(&self, now: Time) -> Uptime {
        Uptime(now.as_micros()) - self.uncounted - self.late(now).saturating_sub(self.most_counted)
    }

    /// When it will show this, if there is no stall meanwhile.
    pub fn time_of(&self, moment: Uptime) -> Time {
        Time::from_micros(moment.0) + self.uncounted
    }

    /// For how long a poll has been due. What arrives now may have waited as long in its socket.
    pub fn late(&self, now: Time) -> Duration {
        now - self.due
    }

    /// A poll begins. Returns how late it is, if a timer was due.
    pub fn wake(&mut self, now: Time) -> Option<Duration> {
        let late = self.late(now);
        self.uncounted += late.saturating_sub(self.most_counted);
        if late > STALLED_AFTER {
            tracing::debug!("this server was stalled, and accuses nobody for it");
            self.stall = Some((now, late));
            self.stutters_since.get_or_insert(now);
        } else if !self.has_stalled_since(now, now - STALLED_AFTER) {
            self.stutters_since = None;
        }
        (now >= std::mem::replace(&mut self.due, Time::NEVER)).then_some(late)
    }

    /// A poll ends.
    pub fn sleep_until(&mut self, due: Time, most_counted: Duration) {
        (self.due, self.most_counted) = (due, most_counted);
    }

    pub fn has_stalled_since(&self, now: Time, since: Time) -> bool {
        self.late(now) > STALLED_AFTER || self.stall.is_some_and(|(woke_at, _)| woke_at > since)
    }

    /// Whether this server has run only for moments, for longer than any one silence may last. Each is
    /// enough to answer a question, so the others cannot tell. The first stall does not count, since
    /// they have judged that by itself. Nor does a quota that lets it run in every tick.
    pub fn hardly_runs(&self, timing: Timing) -> bool {
        self.stutters_since.zip(self.stall).is_some_and(|(first, (latest, length))| {
            length > timing.tick && latest - first >= timing.longest_timeout()
        })
    }
}

/// For how long something has been true without a break.
#[derive(Default)]
pub(crate) struct Since(Option<Uptime>);

impl Since {
    /// Notes whether it `holds` now. Returns since when it has, or never.
    pub fn observe(&mut self, now: Uptime, holds: bool) -> Uptime {
        self.0 = holds.then(|| self.0.unwrap_or(now));
        self.0.unwrap_or(Uptime::NEVER)
    }

    pub fn holds(&self) -> bool {
        self.0.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// It is `late` for each of so many polls, and after each it runs on time for `run`.
    fn after(stalls: u32, late: u32, run: u32) -> (Clock, Time) {
        let (mut clock, mut now) = <(Clock, Time)>::default();
        for (sleep, late) in [(0, late), (run, 0)].repeat(stalls as usize) {
            clock.sleep_until(now + sleep * MS, 50 * MS);
            now = now + (sleep + late) * MS;
            let before_the_poll = clock.read(now);
            assert_eq!((clock.wake(now), clock.read(now)), (Some(late * MS), before_the_poll));
        }
        (clock, now)
    }

    #[test]
    fn a_stall_counts_for_a_little_however_long_it_is() {
        for (late, counted) in [(20, 90), (50, 180), (60_000, 180)] {
            let (clock, now) = after(3, late, 10);
            assert_eq!(clock.read(now), Uptime::default() + counted * MS);
            assert_eq!(clock.time_of(clock.read(now) + MS), now + MS);
        }
    }

    #[test]
    fn it_takes_long_stalls_with_hardly_a_break_for_a_second_and_a_half() {
        let hardly_runs =
            |stalls, late, run| after(stalls, late, run).0.hardly_runs(Timing::default());
        assert!(hardly_runs(4, 498, 2));
        assert!(!hardly_runs(4, 497, 2));
        assert!(!hardly_runs(1, 60_000, 2), "one stall, however long");
        assert!(hardly_runs(100, 101, 49));
        assert!(!hardly_runs(100, 100, 49));
        assert!(!hardly_runs(100, 101, 50));
    }
}
