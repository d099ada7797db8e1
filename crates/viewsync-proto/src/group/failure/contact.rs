//! The probes that this member has sent to one other, and the answers.
//!
//! Silence is counted from a probe, and only a timely answer ends it. So one test covers a member
//! that is down, paused, mute, deaf or too far away. A probe carries the time on its author's
//! clock, since a frame's arrival says nothing of its age: when a cut heals, a frozen peer's kernel
//! delivers all that was held up. That clock may have stood still, with the whole machine. So after a
//! silence it takes a second answer, to a probe that followed the first, to show that a member is back.

use std::time::Duration;

use crate::group::context::Context;
use crate::ranks::Ranks;
use crate::time::{Time, Uptime};
use crate::timing::Timing;
use crate::wire::HealthReport;

#[derive(Clone, Default)]
pub(super) struct Contact {
    /// The process that it has last said it resumed in, if any.
    pub resumed_in: Option<u64>,
    /// When anything of this view last came from it.
    pub heard_at: Option<Time>,
    /// Since when such frames have kept coming.
    heard_since: Time,
    /// When chunks or acknowledgements last came from it.
    pub data_at: Uptime,
    /// Its latest health report, and when that came.
    pub report: Option<(Time, HealthReport)>,
    /// Those whom that finds crashed, as this member has ever since. No stall makes it forget this.
    pub finds_crashed: Ranks,
    /// How long its latest answer took, in time or not.
    pub round_trip: Duration,
    /// Its latest probe that has not been answered.
    pub probe: Option<u64>,
    asked_at: Option<Time>,
    /// The time that the latest probe carried, which unlike that is never forgotten.
    latest_probe: Time,
    /// Since when it has owed a timely answer.
    pub owed_since: Option<Uptime>,
    /// When the newest probe was sent that it has answered. It was running after that.
    answered: Option<Time>,
    /// The latest probe that had been sent when it first answered, in this view or after an absence.
    back_after: Option<Time>,
}

impl Contact {
    /// Returns whether this is the first frame of the view to come from it.
    pub fn hear(&mut self, now: Time, timing: Timing) -> bool {
        if !self.is_still_heard(now, timing) {
            self.heard_since = now;
        }
        self.heard_at.replace(now).is_none()
    }

    pub fn is_unheard_for(&self, now: Time, span: Duration) -> bool {
        self.heard_at.is_none_or(|at| now - at > span)
    }

    fn is_still_heard(&self, now: Time, timing: Timing) -> bool {
        self.heard_at.is_some_and(|at| now - at < timing.break_in_hearing())
    }

    /// Whether its frames have kept coming ever since the probe that it last answered. They do on a
    /// long path, where an answer takes just as long as one that a cut has held up.
    pub fn is_heard_throughout(&self, now: Time, timing: Timing) -> bool {
        self.is_still_heard(now, timing) && self.answered >= Some(self.heard_since)
    }

    /// When it may be asked again, if probes are to be `gap` apart.
    pub fn next_probe_at(&self, gap: Duration) -> Time {
        self.asked_at.map_or(Time::default(), |at| at + gap)
    }

    pub fn ask(&mut self, now: Time, owed_since: Uptime) {
        (self.asked_at, self.latest_probe) = (Some(now), now);
        self.owed_since.get_or_insert(owed_since);
    }

    /// The last probe may have been lost, so the next need not wait.
    pub fn ask_again(&mut self) {
        self.asked_at = None;
    }

    /// Returns since when this answer was owed, if it is in time to end a silence.
    pub fn handle_answer(
        &mut self,
        cx: &Context,
        asked: Time,
        timeout: Duration,
    ) -> Option<Uptime> {
        if asked > cx.now {
            return None;
        }
        self.round_trip = cx.arrived_at() - asked;
        if self.round_trip >= timeout {
            return None;
        }
        self.answered = self.answered.max(Some(asked));
        self.back_after.get_or_insert(self.latest_probe);
        self.owed_since.take()
    }

    /// It counts towards no majority now, so no answer that it has given may end a minority.
    pub fn handle_absence(&mut self) {
        self.back_after = None;
    }

    /// Whether it has answered, and has not been asked since.
    pub fn is_due_a_second_probe(&self) -> bool {
        self.back_after == Some(self.latest_probe)
    }

    /// Whether it has answered a probe that was sent after an answer of its own had come.
    pub fn has_answered_twice(&self) -> bool {
        self.back_after.is_some() && self.answered > self.back_after
    }

    /// Whether it is certain to have been running less than `span` ago.
    pub fn ran_within(&self, now: Time, span: Duration) -> bool {
        self.answered.is_some_and(|asked| now - asked < span)
    }
}

impl Timing {
    /// A member that is asked each tick, and is not heard for this long, is not merely far away (250 ms).
    /// One such gap before its last frame and one after it add up to a long wait.
    fn break_in_hearing(self) -> Duration {
        self.answer_lasts(Duration::ZERO) / 2
    }
}
