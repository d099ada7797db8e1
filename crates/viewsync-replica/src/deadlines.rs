//! Keeps an owner's deadlines in line with the group's time, so that no step of it shortens a hold.
//!
//! A running member sees a step against its steady clock. One that has just started cannot, so each decision has a
//! [`Stamp`]. Unless several clocks stood behind the time both then and now, all that seems to have passed since is
//! taken for a step: an hour down with a right clock looks just like a second down with a fast one.
//!
//! Deadlines are postponed by ordinary edits, and nothing else runs meanwhile. Only the last has the new stamp. So an
//! owner that takes over half way begins again, which makes some keys late.

use std::time::Duration;

use minicbor::{Decode, Encode};
use viewsync_engine::{Context, Engine};
use viewsync_proto::Time;

use crate::format::Stamp;
use crate::group_time::{GroupTime, LEAST_STEP_MS, Now, Step};
use crate::state::State;

/// An owner with no second clock makes a decision this often. After a restart its keys are late by up to this much more.
const STAMP_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Deadlines {
    /// For the next decision, once the deadlines are known to be in line.
    pub stamp: Option<Stamp>,
    /// With the rank of the next key.
    postponing: Option<(Step, usize)>,
    pub stamped_at: Time,
}

impl Deadlines {
    /// The step that they have yet to follow.
    pub fn owed(&self, state: &State, time: &GroupTime, now: Now, me: u64) -> Option<Step> {
        state.engine.has_deadlines().then_some(())?;
        let is_doubtful = |it: &Stamp| {
            self.stamp.is_none() && it.by != me && (it.is_alone || time.was_always_alone)
        };
        let to_ms = time.of_deadlines(now);
        let since = |it: Stamp| Step { by_ms: to_ms.saturating_sub(it.at_ms), to_ms };
        let unseen =
            state.stamp.filter(is_doubtful).map(since).filter(|it| it.by_ms >= LEAST_STEP_MS);
        let larger =
            |a: Step, b: Step| Step { by_ms: a.by_ms.max(b.by_ms), to_ms: a.to_ms.max(b.to_ms) };
        unseen.into_iter().chain(time.step()).reduce(larger)
    }

    /// The owner's unsettled edits have been taken back.
    pub fn take_back(&mut self) {
        (self.stamp, self.postponing) = (None, None);
    }

    pub fn begin(&mut self, step: Step) {
        self.postponing = Some((step, 0));
    }

    pub fn is_postponing(&self) -> bool {
        self.postponing.is_some()
    }

    /// Postpones the next few. After the last, returns the time that they are in line with.
    pub fn postpone_some(&mut self, engine: &mut Engine) -> Option<i64> {
        let (step, rank) = self.postponing?;
        self.postponing = engine.postpone(step.by_ms as u64, rank).map(|next| (step, next));
        self.postponing.is_none().then_some(step.to_ms)
    }

    /// When the owner has to take the time, though no request needs it.
    pub fn due_at(&self, state: &State) -> Time {
        let is_alone = self.stamp.iter().chain(&state.stamp).any(|it| it.is_alone);
        match is_alone && state.engine.has_deadlines() {
            true => self.stamped_at + STAMP_EVERY,
            false => Time::NEVER,
        }
    }
}

/// The group's time for [a mark](crate::marks), from some moment after the question came.
/// A member's own clock may be frozen, or wrong.
#[derive(Debug, Clone, Copy, Encode, Decode)]
pub struct MarkTime {
    #[n(0)]
    pub now_ms: u64,
    #[n(1)]
    pub expired_before_ms: u64,
    /// What a decision's [`Stamp`] would have said then.
    #[n(2)]
    pub stamp_ms: i64,
    /// How many edits the owner had made by then, settled or not.
    #[n(3)]
    pub version: u64,
}

impl MarkTime {
    /// If the state has later edits, the time moves on with their stamp. A hold would otherwise seem to have longer left
    /// than it was given. The stamp alone cannot tell, since an old one is ahead too once the group's time has gone back.
    pub fn context(self, state: &State) -> Context {
        let stamp = state.stamp.filter(|_| state.engine.version().0 > self.version);
        let since_ms = stamp.map_or(0, |it| it.at_ms.saturating_sub(self.stamp_ms).max(0)) as u64;
        Context {
            expired_before_ms: self.expired_before_ms.saturating_add(since_ms),
            ..Context::at(self.now_ms.saturating_add(since_ms))
        }
    }
}
