//! A server that keeps failing must stay level for longer each time before it is readmitted.
//!
//! The members keep the count, since the server itself forgets it whenever it crashes.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::name::Name;
use crate::time::Time;

/// A failure is forgiven after this many beats.
const FORGIVE_BEATS: u32 = 100;
const MOST_STRIKES: u32 = 7;

#[derive(Default)]
pub(super) struct Damping {
    /// When each server will have been forgiven everything.
    forgiven_at: BTreeMap<Name, Time>,
}

impl Damping {
    pub fn strike(&mut self, now: Time, beat: Duration, server: &Name) {
        self.forgiven_at.retain(|_, at| *at > now);
        let at = self.forgiven_at.entry(server.clone()).or_insert(now);
        *at = (*at + FORGIVE_BEATS * beat).min(now + MOST_STRIKES * FORGIVE_BEATS * beat);
    }

    /// One beat with a clean record, doubled for each failure that is not yet forgiven.
    pub fn probation(&self, now: Time, beat: Duration, server: &Name) -> Duration {
        let owed = self.forgiven_at.get(server).map_or(Duration::ZERO, |&at| at - now);
        beat * (1 << owed.div_duration_f64(FORGIVE_BEATS * beat).ceil() as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probation_doubles_with_each_failure_and_is_forgiven_in_time() {
        let (beat, start) = (Duration::from_millis(100), Time::default());
        let (server, mut damping) = ("a".parse().unwrap(), Damping::default());
        for beats in [1, 2, 4, 8, 16, 32, 64, 128, 128] {
            assert_eq!(damping.probation(start, beat, &server), beats * beat);
            damping.strike(start, beat, &server);
        }
        assert_eq!(damping.probation(start + Duration::from_secs(70), beat, &server), beat);
    }
}
