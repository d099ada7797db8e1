//! Timing the pings on one connection, one at a time. Pongs come in order, so counting matches them.

use std::time::Duration;

use crate::time::Time;

#[derive(Default)]
pub(crate) struct Stopwatch {
    pub(super) last_ping_at: Time,
    /// The path's own round trip. A long path is not a congested one.
    pub(super) fastest: Option<Duration>,
    pings: u64,
    pongs: u64,
    /// The number of the ping that is being timed, and when it was sent.
    timed: Option<(u64, Time)>,
    latest: Duration,
    before: Duration,
}

impl Stopwatch {
    pub(super) fn ping(&mut self, now: Time) {
        (self.last_ping_at, self.pings) = (now, self.pings + 1);
        self.timed.get_or_insert((self.pings, now));
    }

    /// Returns by how much it is later than the fastest, if its ping was timed.
    pub(super) fn pong(&mut self, now: Time) -> Option<Duration> {
        self.pongs += 1;
        let (_, since) = self.timed.take_if(|(number, _)| *number <= self.pongs)?;
        let took = now - since;
        (self.before, self.latest) = (self.latest, took);
        let fastest = self.fastest.replace(self.fastest.map_or(took, |fastest| fastest.min(took)));
        fastest.map(|fastest| took.saturating_sub(fastest))
    }

    pub(super) fn cancel(&mut self) {
        self.timed = None;
    }

    pub(super) fn is_running(&self) -> bool {
        self.timed.is_some()
    }

    fn running_for(&self, now: Time) -> Duration {
        self.timed.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    /// The round trip that there is some sign of.
    pub fn suspected(&self, now: Time) -> Duration {
        self.latest.max(self.running_for(now))
    }

    /// The round trip that two pings in a row have taken. One alone may have met a pause or a cut.
    pub fn confirmed(&self, now: Time) -> Duration {
        self.latest.min(self.before.max(self.running_for(now)))
    }
}
