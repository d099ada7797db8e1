//! How long the application takes over a message, and whether that is still too long.
//!
//! A learner that keeps up may do so only because the load left with it: it was the busiest sender.
//! So one that was evicted while behind must also have become quicker than it was then.

use std::time::Duration;

use crate::time::Time;
use crate::timing::Timing;

/// Roughly how many of the latest messages count.
const MEMORY: u64 = 64;

#[derive(Default)]
pub(super) struct ServiceTime {
    /// When it was last observed, if it had work then.
    busy_at: Option<Time>,
    counted: u64,
    busy: Duration,
    messages: u64,
    /// What it took over each message when it was evicted, and until when that matters.
    too_slow: Option<(Duration, Time)>,
}

impl ServiceTime {
    /// `taken` is how many messages the application has ever taken.
    pub fn observe(&mut self, now: Time, is_busy: bool, taken: u64) {
        if self.messages > MEMORY {
            (self.busy, self.messages) = (self.busy / 2, self.messages / 2);
        }
        let since = std::mem::replace(&mut self.busy_at, is_busy.then_some(now));
        // Before the first message, that is the rest of the stall that had it evicted, or a snapshot.
        let since = since.filter(|_| self.messages > 0);
        self.busy += since.map_or(Duration::ZERO, |since| now - since);
        self.messages += taken - std::mem::replace(&mut self.counted, taken);
    }

    fn per_message(&self) -> Option<Duration> {
        (self.messages > 0).then(|| self.busy.div_f64(self.messages as f64))
    }

    /// A member has been evicted because its application was behind.
    pub fn handle_eviction(&mut self, now: Time, timing: Timing) {
        self.too_slow =
            self.per_message().map(|each| (each, now + timing.slowness_forgiven_after()));
        (self.busy_at, self.busy, self.messages) = Default::default();
    }

    pub fn is_still_too_slow(&self, now: Time) -> bool {
        let measured = self.too_slow.zip(self.per_message());
        measured.is_some_and(|((then, until), each)| now < until && each > then / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes a hundred messages, one at a time and with long rests between them.
    fn work(service: &mut ServiceTime, now: &mut Time, each: Duration) {
        for _ in 0..100 {
            service.observe(*now, true, service.counted);
            *now = *now + each;
            service.observe(*now, false, service.counted + 1);
            *now = *now + 2 * each;
        }
    }

    #[test]
    fn the_rest_of_one_stall_is_not_held_against_the_few_messages_after_it() {
        let (mut service, mut now) = (ServiceTime::default(), Time::default());
        let (stall, quick) = (Duration::from_millis(500), Duration::from_micros(100));
        work(&mut service, &mut now, quick);
        service.observe(now, true, 100);
        service.observe(now + stall, true, 100);
        service.handle_eviction(now + stall, Timing::default());
        service.observe(now + stall, true, 100);
        service.observe(now + 2 * stall, true, 101);
        service.observe(now + 2 * stall + quick, false, 101);
        assert!(!service.is_still_too_slow(now + 2 * stall + quick));
    }

    #[test]
    fn an_application_that_fell_behind_is_too_slow_until_it_is_quicker_or_forgiven() {
        let (mut service, mut now) = (ServiceTime::default(), Time::default());
        let (slow, quick) = (Duration::from_millis(4), Duration::from_micros(100));
        work(&mut service, &mut now, slow);
        assert!(!service.is_still_too_slow(now), "it has not been evicted");

        service.handle_eviction(now, Timing::default());
        assert!(!service.is_still_too_slow(now), "there is nothing to go by");
        work(&mut service, &mut now, slow);
        assert!(
            service.is_still_too_slow(now)
                && !service.is_still_too_slow(now + Duration::from_secs(15))
        );
        work(&mut service, &mut now, quick);
        assert!(!service.is_still_too_slow(now));
    }
}
