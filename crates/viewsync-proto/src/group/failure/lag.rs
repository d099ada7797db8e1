//! Whether this member's application keeps up. The member judges that itself, and says so in its
//! health report. Falling behind costs it its place only while a majority keeps up, or once a
//! majority that is busy has outpaced it for seconds. One that has stopped altogether is outpaced by any that moves.

use std::time::Duration;

use crate::group::app::Inbox;
use crate::group::context::Context;
use crate::time::Time;
use crate::timing::Timing;
use crate::wire::Lag;

/// How far an application has got.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    /// How long it has kept its oldest event waiting.
    pub lag: Duration,
    /// Whether that is a wait for the disk.
    pub is_the_disks: bool,
    /// What that will be at least, once the gate opens that it is waiting at.
    pub lag_at_gate: Option<Duration>,
    /// How many events it has ever acknowledged.
    pub acknowledged: u64,
    /// How long it has ever spent capturing snapshots.
    pub captures: Duration,
    /// Whether flow control is holding a sender back, and so keeps the lag from growing.
    pub is_window_full: bool,
}

impl Progress {
    pub fn of(inbox: &Inbox, now: Time) -> Progress {
        let (lag, lag_at_gate) = (inbox.lag(now), inbox.lag_at_gate(now));
        Progress {
            lag,
            is_the_disks: inbox.lags_by_its_disk(),
            lag_at_gate,
            acknowledged: inbox.acknowledged(),
            captures: inbox.time_in_captures(),
            is_window_full: false,
        }
    }
}

#[derive(Default)]
pub(crate) struct LagMeter {
    behind_since: Option<Time>,
    /// Whether it has reached the limit, and has been behind ever since.
    is_lagging: bool,
    at_limit_at: Time,
    /// How many events the application had acknowledged at the last review, and since when it has
    /// been behind with no more than that.
    acknowledged: u64,
    stuck_since: Option<Time>,
    captures: Duration,
    strained_until: Time,
    reviewed_at: Option<Time>,
    /// As of that review.
    lag: Duration,
}

impl LagMeter {
    /// A view is work for every application, and more for a donor's. So among equals that have little time
    /// to spare, quick views leave one a few events behind the rest for long. Only a real backlog counts on.
    pub fn handle_view(&mut self, now: Time, timing: Timing) {
        if self.lag < timing.lag_limit() {
            (self.behind_since, self.is_lagging) = (self.behind_since.map(|_| now), false);
        }
    }

    pub fn review(&mut self, cx: &Context, progress: Progress) -> Lag {
        let (now, timing, acknowledged) = (cx.now, cx.timing(), progress.acknowledged);
        // A capture stops these clocks as it does the lag's, and a window that it fills is no evidence.
        let excused = progress.captures - std::mem::replace(&mut self.captures, progress.captures);
        [&mut self.behind_since, &mut self.stuck_since]
            .into_iter()
            .flatten()
            .for_each(|it| *it = *it + excused);
        let has_moved = std::mem::replace(&mut self.acknowledged, acknowledged) != acknowledged;
        let stuck_since = self.stuck_since.filter(|_| !has_moved).unwrap_or(now);
        // One that is behind has not caught up by reaching a gate. Whether a review fell in that moment
        // would otherwise decide who seems to outpace whom. But a gate that stays shut is not its fault.
        let is_passing = self.behind_since.is_some() && now - stuck_since < timing.held_up_after();
        let lag = progress.lag_at_gate.filter(|_| is_passing).unwrap_or(progress.lag);
        // A stall excuses the others' slow answers, but not this member's own lag: they have waited for it
        // all the same. If they were stalled too, none counts as keeping up, so nobody goes.
        let has_stalled = self.reviewed_at.replace(now).is_some_and(|at| cx.has_stalled_since(at));
        if has_stalled || lag > timing.strained_lag() {
            self.strained_until = self.strained_until.max(now + timing.strain_lasts());
        }
        // Equals do not clear a backlog at the same moment, so the first to do so is no measure for the rest.
        if lag > timing.behind_lag() {
            self.strained_until = now + timing.streak_borne();
        }
        self.lag = lag;
        self.behind_since = (lag > timing.behind_lag()).then(|| self.behind_since.unwrap_or(now));
        self.stuck_since = self.behind_since.map(|_| stuck_since);
        // A starved server often catches up, and to rejoin would cost it more than its backlog does.
        let borne = timing.behind_borne() + timing.streak_borne() * cx.is_starved().into();
        let has_lasted = self.behind_since.is_some_and(|since| now - since >= borne);
        let is_at_limit = lag >= timing.lag_limit() || progress.is_window_full && excused.is_zero();
        if is_at_limit {
            self.at_limit_at = now;
        }
        // A slow disk is always behind, but has no backlog. So one long sync must not mark it out among its equals for good.
        let is_over = progress.is_the_disks && now - self.at_limit_at >= timing.lag_limit();
        self.is_lagging = has_lasted && (self.is_lagging && !is_over || is_at_limit);
        match self.behind_since {
            Some(_) if now - stuck_since >= timing.behind_borne() => Lag::Hung,
            // What waits for such a server waits in its sockets, where no lag is measured.
            _ if cx.hardly_runs() => Lag::Lagging,
            None if now < self.strained_until => Lag::Strained,
            None => Lag::KeepingUp,
            Some(_) if self.is_lagging => Lag::Lagging,
            Some(_) => Lag::Behind,
        }
    }
}

impl Timing {
    /// An application with more lag than this is close to falling behind (25 ms).
    fn strained_lag(self) -> Duration {
        self.tick / 4
    }

    /// How long a member that came close to falling behind says so (300 ms).
    fn strain_lasts(self) -> Duration {
        3 * self.tick
    }
}
