//! The questions that this member has put to one other, and the answers.
//!
//! Silence is counted from a question, and only a timely answer ends it. So one test covers a member
//! that is down, paused, mute, deaf or too far away. A question carries the time on its author's
//! clock, since a frame's arrival says nothing of its age: when a cut heals, a frozen peer's kernel
//! delivers all that was held up. That clock may have stood still, with the whole machine. So after a
//! silence it takes a second answer, to a question that followed the first, to show that a member is back.

use std::time::Duration;

use crate::group::context::Context;
use crate::ranks::Ranks;
use crate::time::{Time, Uptime};
use crate::timing::Timing;
use crate::wire::Opinion;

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
    /// Its latest opinion, and when that came.
    pub opinion: Option<(Time, Opinion)>,
    /// Those whom that finds crashed, as this member has ever since. No stall makes it forget this.
    pub finds_crashed: Ranks,
    /// How long its latest answer took, in time or not.
    pub round_trip: Duration,
    /// Its latest question that has not been answered.
    pub question: Option<u64>,
    asked_at: Option<Time>,
    /// The time that the latest question carried, which unlike that is never forgotten.
    latest_question: Time,
    /// Since when it has owed a timely answer.
    pub owed_since: Option<Uptime>,
    /// When the newest question was asked that it has answered. It was running after that.
    answered: Option<Time>,
    /// The latest question that had been asked when it first answered, in this view or after an absence.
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

    fn is_still_heard(&self, now: Time, timing: Timing) -> bool {
        self.heard_at.is_some_and(|at| now - at < timing.break_in_hearing())
    }

    /// Whether its frames have kept coming ever since the question that it last answered. They do on a
    /// long path, where an answer takes just as long as one that a cut has held up.
    pub fn is_heard_throughout(&self, now: Time, timing: Timing) -> bool {
        self.is_still_heard(now, timing) && self.answered >= Some(self.heard_since)
    }

    /// When it may be asked again, if questions are to be `gap` apart.
    pub fn next_question_at(&self, gap: Duration) -> Time {
        self.asked_at.map_or(Time::default(), |at| at + gap)
    }

    pub fn ask(&mut self, now: Time, owed_since: Uptime) {
        (self.asked_at, self.latest_question) = (Some(now), now);
        self.owed_since.get_or_insert(owed_since);
    }

    /// The last question may have been lost, so the next need not wait.
    pub fn ask_again(&mut self) {
        self.asked_at = None;
    }

    /// Returns since when this answer was owed, if it is in time to end a silence.
    pub fn handle_answer(
        &mut self,
        cx: &Context,
        asked: Time,
        patience: Duration,
    ) -> Option<Uptime> {
        if asked > cx.now {
            return None;
        }
        self.round_trip = cx.arrived_at() - asked;
        if self.round_trip >= patience {
            return None;
        }
        self.answered = self.answered.max(Some(asked));
        self.back_after.get_or_insert(self.latest_question);
        self.owed_since.take()
    }

    /// It counts towards no majority now, so no answer that it has given may end a minority.
    pub fn handle_absence(&mut self) {
        self.back_after = None;
    }

    /// Whether it has answered, and has not been asked since.
    pub fn is_due_a_second_question(&self) -> bool {
        self.back_after == Some(self.latest_question)
    }

    /// Whether it has answered a question that was asked after an answer of its own had come.
    pub fn has_answered_twice(&self) -> bool {
        self.back_after.is_some() && self.answered > self.back_after
    }

    /// Whether it is certain to have been running less than `span` ago.
    pub fn ran_within(&self, now: Time, span: Duration) -> bool {
        self.answered.is_some_and(|asked| now - asked < span)
    }
}
