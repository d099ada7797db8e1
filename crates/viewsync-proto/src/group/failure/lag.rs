//! Whether this member's application keeps up. The member judges that itself, and says so in its
//! health report. Falling behind costs it its place only while a majority keeps up, or once a
//! majority that is busy has outpaced it for seconds. One that has stopped altogether is outpaced by any that moves.

use std::time::Duration;

use tracing::info;

use crate::group::app::Inbox;
use crate::group::context::Context;
use crate::slowness::Pressure;
use crate::time::Time;
use crate::timing::{SETTLES_IN, Timing};
use crate::wire::Lag;

/// How far an application has got.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    /// How long it has kept its oldest event waiting.
    pub lag: Duration,
    /// Whether that is a wait for the disk.
    pub is_the_disks: bool,
    /// Whether it is one that a log's first checkpoint explains.
    pub is_excused: bool,
    pub checkpoint_moved_at: Time,
    /// What the lag will be at least, once the gate opens that it is waiting at.
    pub lag_at_gate: Option<Duration>,
    /// How many events it has ever acknowledged.
    pub acknowledged: u64,
    /// How long it has ever spent capturing snapshots.
    pub captures: Duration,
    /// Whether its backlog is holding a sender back, which keeps the lag from growing.
    pub fills_window: bool,
}

impl Progress {
    pub fn of(inbox: &Inbox, now: Time) -> Progress {
        let is_the_disks = inbox.lags_by_its_disk();
        Progress {
            lag: inbox.lag(now),
            is_the_disks,
            is_excused: is_the_disks && now < inbox.disk_excused_until,
            checkpoint_moved_at: inbox.checkpoint_moved_at,
            lag_at_gate: inbox.lag_at_gate(now),
            acknowledged: inbox.acknowledged(),
            captures: inbox.time_in_captures(),
            fills_window: false,
        }
    }
}

#[derive(Default)]
pub(crate) struct LagMeter {
    behind_since: Option<Time>,
    /// When it first and last was at the limit, in a spell with no long break, and behind throughout.
    at_limit: Option<(Time, Time)>,
    /// Whether that spell has come to count against it.
    is_lagging: bool,
    /// How many events the application had acknowledged at the last review, and since when it has
    /// been behind with no more than that.
    acknowledged: u64,
    stuck_since: Option<Time>,
    captures: Duration,
    strained_until: Time,
    reviewed_at: Option<Time>,
    /// As of that review.
    lag: Duration,
    found: Lag,
}

impl LagMeter {
    /// A view is work for every application, and more for a donor's. So among equals that have little time
    /// to spare, quick views leave one a few events behind the rest for long. Only a real backlog counts on.
    pub fn handle_view(&mut self, now: Time, timing: Timing) {
        if self.lag < timing.lag_limit() {
            self.behind_since = self.behind_since.map(|_| now);
            (self.at_limit, self.is_lagging) = (None, false);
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
        let has_moved = std::mem::replace(&mut self.acknowledged, acknowledged) != acknowledged
            || progress.is_excused
            || self.reviewed_at.is_some_and(|at| progress.checkpoint_moved_at > at);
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
        let behind_since = self.behind_since.filter(|_| !progress.is_excused).unwrap_or(now);
        self.behind_since = (lag > timing.behind_lag()).then_some(behind_since);
        self.stuck_since = self.behind_since.map(|_| stuck_since);
        let fills_window = progress.fills_window && excused.is_zero();
        self.review_limit(cx, Progress { lag, fills_window, ..progress });
        let (found, rule) = match self.behind_since {
            Some(_) if now - stuck_since >= timing.behind_borne() => (Lag::Hung, "stands still"),
            // What waits for such a server waits in its sockets, where no lag is measured.
            _ if cx.hardly_runs() => (Lag::Lagging, "hardly runs"),
            None if now < self.strained_until => (Lag::Strained, ""),
            None => (Lag::KeepingUp, ""),
            Some(_) if !self.is_lagging => (Lag::Behind, ""),
            Some(_) if lag >= timing.lag_limit() => (Lag::Lagging, "beyond the lag limit"),
            Some(_) => (Lag::Lagging, "holds a sender back"),
        };
        if found > std::mem::replace(&mut self.found, found).max(Lag::Behind) {
            let ms_since = |since: Option<Time>| since.map_or(0, |it| (now - it).as_millis());
            info!(
                group = %cx.group(),
                rule,
                waits_for = if progress.is_the_disks { "disk" } else { "application" },
                lag_ms = lag.as_millis(),
                behind_for_ms = ms_since(self.behind_since),
                at_limit_for_ms = ms_since(self.at_limit.map(|it| it.0)),
                still_for_ms = ms_since(self.stuck_since),
                pressure = ?cx.pressure(),
                lateness_ms = cx.lateness().as_millis(),
                "this member lags, and may be evicted"
            );
        }
        found
    }

    /// A slow machine often catches up, and to rejoin would cost it more than its backlog does. So one that is short
    /// of a processor may be at the limit for seconds, unless its lag keeps growing. A disk may fill the window for
    /// as long, if its lag stays small.
    fn review_limit(&mut self, cx: &Context, progress: Progress) {
        let (now, timing) = (cx.now, cx.timing());
        let is_beyond = progress.lag >= timing.lag_limit();
        let is_at_limit = (is_beyond || progress.fills_window) && !progress.is_excused;
        // A slow machine is always behind. So one bad moment must not mark it out among its equals for good.
        let spell = self.at_limit.filter(|&(_, last)| now - last < timing.lag_limit());
        let first = spell.map_or(now, |(first, _)| first);
        self.at_limit = self.behind_since.and(if is_at_limit { Some((first, now)) } else { spell });
        let is_brief = now - first < timing.streak_borne();
        let counts = is_at_limit && !(is_brief && progress.is_the_disks && !is_beyond);
        let behind_for = self.behind_since.map_or(Duration::ZERO, |since| now - since);
        let is_losing_ground =
            progress.lag >= timing.longest_timeout() && behind_for >= timing.streak_borne();
        // An application that blocks the library's thread makes its timers a little late too.
        let is_starved = cx.pressure() == Pressure::Own
            && (progress.is_the_disks || cx.has_stalled_since(now - SETTLES_IN));
        self.is_lagging = (counts || self.is_lagging && spell.is_some())
            && behind_for >= timing.behind_borne()
            && !(is_starved && is_brief && !is_losing_ground);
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
