//! The one rule by which a donor slows its group for a learner.
//!
//! A donor delivers nothing while a learner that is working is too far behind, and flow control passes
//! that on to the senders. "Too far" is a full feed or, once the learner may be admitted, a ceiling on its lag
//! that falls by half of all that it applies. So the lag reaches nothing, whatever the load.

use std::time::Duration;

use crate::time::Uptime;
use crate::timing::Timing;

/// A learner is working if it takes in this part of the group's traffic, or of a full feed in each second.
const LEAST_SHARE: f64 = 1.0 / 8.0;

pub(super) struct Throttle {
    began: Uptime,
    /// The cost of all that the donor has delivered since.
    traffic_bytes: u64,
    /// The cost at which the feed counts as full. It has room for as much again, for when the donor does not wait.
    limit_bytes: usize,
    /// The moment up to which the learner has done the least work that is asked of it.
    worked_until: Uptime,
    /// When the donor stops waiting for more. `None` if it has.
    deadline: Option<Uptime>,
    ceiling: Ceiling,
}

#[derive(Clone, Copy, PartialEq)]
enum Ceiling {
    None,
    Falling(u64),
    /// The learner has been put forward, and must stay within the members' history until the flush.
    Fixed(u64),
}

impl Throttle {
    pub fn new(now: Uptime, limit_bytes: usize) -> Throttle {
        let (deadline, ceiling) = (Some(now), Ceiling::None);
        Throttle { began: now, traffic_bytes: 0, limit_bytes, worked_until: now, deadline, ceiling }
    }

    pub fn count_traffic(&mut self, bytes: usize) {
        self.traffic_bytes += bytes as u64;
    }

    /// In bytes a second. A burst at the start counts as a second's traffic.
    fn traffic_rate(&self, now: Uptime) -> f64 {
        self.traffic_bytes as f64 / (now - self.began).as_secs_f64().max(1.0)
    }

    /// The learner has taken in or applied so much more.
    pub fn count_work(&mut self, now: Uptime, timing: Timing, timeout: Duration, bytes: u64) {
        match &mut self.ceiling {
            // So the wait for a flush that does not come is bounded too.
            Ceiling::Fixed(_) => return,
            Ceiling::Falling(ceiling) => *ceiling = ceiling.saturating_sub(bytes.div_ceil(2)),
            Ceiling::None => {}
        }
        let least_rate = self.traffic_rate(now).min(self.limit_bytes as f64) * LEAST_SHARE;
        let most = timeout + timing.grace_after_learning(now - self.began);
        let earned = Duration::try_from_secs_f64(bytes as f64 / least_rate.max(1.0));
        // One that has lapsed must first make up for some of that, or each large frame on a thin path would earn a wait.
        let since = self.worked_until.max(now - 2 * timeout);
        self.worked_until = (since + earned.unwrap_or(most).min(most)).min(now + most - timeout);
    }

    /// The learner has had nothing to work on.
    pub fn excuse(&mut self, now: Uptime) {
        if self.ceiling == Ceiling::None {
            self.worked_until = self.worked_until.max(now);
        }
    }

    /// Keeps the ceiling within a tick's traffic of the lag. A learner that catches up by itself never meets it.
    pub fn close_in(&mut self, now: Uptime, timing: Timing, lag_bytes: u64) {
        let slack = self.traffic_rate(now) * timing.tick.as_secs_f64();
        let highest = lag_bytes.saturating_add(slack as u64);
        self.ceiling = match self.ceiling {
            Ceiling::None if self.deadline.is_some() => Ceiling::Falling(highest),
            Ceiling::Falling(ceiling) => Ceiling::Falling(ceiling.min(highest)),
            other => other,
        };
    }

    pub fn hold_for_flush(&mut self, now: Uptime, ceiling_bytes: u64) {
        (self.ceiling, self.worked_until) = (Ceiling::Fixed(ceiling_bytes), now);
    }

    pub fn has_ceiling(&self) -> bool {
        self.ceiling != Ceiling::None
    }

    pub fn lift_ceiling(&mut self) {
        self.ceiling = Ceiling::None;
    }

    /// Returns whether the learner is working.
    pub fn review(&mut self, now: Uptime, timeout: Duration) -> bool {
        self.deadline = Some(self.worked_until + timeout).filter(|&deadline| now < deadline);
        self.deadline.is_some()
    }

    /// If the donor must deliver nothing, until when at most.
    pub fn holds_until(&self, backlog_bytes: usize, lag_bytes: u64) -> Option<Uptime> {
        let is_too_far = match self.ceiling {
            Ceiling::Falling(ceiling) | Ceiling::Fixed(ceiling) if lag_bytes >= ceiling => true,
            _ => backlog_bytes >= self.limit_bytes,
        };
        self.deadline.filter(|_| is_too_far)
    }

    /// Whether the group has gone on without the learner, and the feed has no room for that.
    pub fn is_outrun(&self, backlog_bytes: usize) -> bool {
        self.deadline.is_none() && backlog_bytes > 2 * self.limit_bytes
    }
}
