//! Who asks whom, and when.
//!
//! In calm a member asks only the next in rank, and those that hold up its chunks. One that sees trouble
//! raises the alarm: it asks everyone, and names those who are overdue. The others then ask only those,
//! and the first few in rank, who may have to coordinate, ask everyone. So a failure costs a few frames
//! for each member. Everyone asks everyone only if the alarm outlasts the timeout, and is about more than slowness.

use std::time::Duration;

use tracing::debug;

use super::Detector;
use crate::clock::Since;
use crate::group::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;
use crate::wire::{HealthReport, InView, Lag, ProbeKind};

/// How many members gather every health report from the start of an alarm.
const FIRST_TO_JUDGE: usize = 3;

#[derive(Default)]
pub(super) struct Alarm {
    /// Those whom others have named since the last review, if any has raised it.
    heard: Option<Ranks>,
    /// Whether any of them had more to say than that somebody is slow.
    is_grave: bool,
    /// Those whom others have lately named, and until when that spares this member from naming them.
    named: Ranks,
    heard_until: Time,
    period: Since,
    /// While there is no alarm, and nothing is slow.
    quiet: Since,
    /// When this member may next raise it, and when it next asks its successor.
    raise_at: Time,
    ring_at: Option<Time>,
    /// Those whose machines have been in doubt in this view.
    doubted: Ranks,
}

impl Alarm {
    pub fn hear(&mut self, report: HealthReport, overdue: Ranks) {
        let HealthReport { lag, relayed, .. } = report;
        let is_only_slowness = report == HealthReport { lag, relayed, ..HealthReport::default() }
            && (lag >= Lag::Behind || !overdue.is_empty());
        self.is_grave |= !is_only_slowness;
        self.heard = Some(self.heard.unwrap_or_default() | overdue);
    }

    /// The first doubt of each machine need not wait for the interval between alarms.
    pub fn hurry(&mut self, doubted: Ranks) {
        if !(doubted - self.doubted).is_empty() {
            (self.doubted, self.raise_at) = (self.doubted | doubted, Time::default());
        }
    }

    pub fn is_on(&self) -> bool {
        self.period.holds()
    }
}

impl Detector {
    pub(super) fn start_probes(
        &mut self,
        cx: &mut Context,
        awaited: Ranks,
        overdue: Ranks,
        is_troubled: bool,
    ) {
        let timing = cx.timing();
        let interval = timing.probe_interval(self.load(cx));
        self.heed_alarm(cx, interval);
        let has_news = is_troubled || !(overdue - self.alarm.named).is_empty();
        if has_news && cx.every(interval, &mut self.alarm.raise_at) {
            debug!(group = %cx.group(), "raised the alarm");
            self.send_probes(cx, self.others(), ProbeKind::Alarmed(cx.now.as_micros(), overdue));
        }
        if is_troubled || !overdue.is_empty() {
            self.mine.relayed.iter().for_each(|rank| cx.retry_direct(self.server(rank)));
        }
        // Every side of a partition has a member whose successor is on another. The answer also
        // shows that the view still exists.
        let successor = Ranks::only((self.me + 1) % self.contacts.len());
        let is_quiet = !has_news
            && !self.alarm.is_on()
            && self.time_to_vote(cx, successor) <= timing.long_wait();
        let quiet_for = cx.uptime() - self.alarm.quiet.observe(cx.uptime(), is_quiet);
        let ring_at = cx.next_turn(timing.ring_interval(quiet_for));
        cx.wake_at(ring_at);
        if self.alarm.ring_at.replace(ring_at).is_some_and(|at| cx.now >= at) {
            self.ask(cx, successor, cx.tick());
        }
        // A short timeout brings the probe no sooner, but it does bring the accusation.
        let awaited_after = timing.awaited_after(self.timeout);
        let counted = (2 * awaited_after).saturating_sub(timing.overdue_after(self.timeout));
        for rank in awaited.iter() {
            let gap = timing.awaited_after(self.patience_with(cx, rank));
            self.ask_late(cx, Ranks::only(rank), gap, counted);
        }
        let owes = |&rank: &Rank| self.contacts[rank].owed_since.is_some();
        self.ask(cx, self.others().iter().filter(owes).collect(), interval);
    }

    fn heed_alarm(&mut self, cx: &mut Context, interval: Duration) {
        if cx.now >= self.alarm.heard_until {
            (self.alarm.named, self.alarm.period) = Default::default();
        }
        let Some(named) = self.alarm.heard.take().map(|it| it & self.others()) else { return };
        self.ask_late(
            cx,
            named - self.alarm.named,
            interval / 2,
            cx.timing().overdue_after(self.timeout),
        );
        (self.alarm.named, self.alarm.heard_until) =
            (self.alarm.named | named, cx.now + 2 * interval);
        let has_lasted = cx.uptime() - self.alarm.period.observe(cx.uptime(), true)
            > self.timeout + cx.tick() / 2;
        let laggards = self.who(cx, |report| report.lag >= Lag::Lagging);
        let ahead = Ranks::all(self.me) - named - self.suspects() - laggards;
        let is_grave = std::mem::take(&mut self.alarm.is_grave);
        let judges = has_lasted && is_grave || ahead.len() < FIRST_TO_JUDGE;
        self.ask(cx, if judges { self.others() } else { named }, interval / 2);
    }

    /// Asks members that have already kept the group waiting. So much of that is `counted` against
    /// them, unless they have been heard meanwhile.
    pub fn ask_late(&mut self, cx: &mut Context, ranks: Ranks, gap: Duration, counted: Duration) {
        self.ask(cx, ranks, gap);
        for rank in ranks.iter() {
            let contact = &mut self.contacts[rank];
            if contact.is_unheard_for(cx.now, counted) {
                contact.owed_since = contact.owed_since.map(|it| it.min(cx.uptime() - counted));
            }
        }
    }

    /// Asks those of these members that have not been asked for `gap`. One that owes an answer is
    /// asked again only at the usual interval.
    pub fn ask(&mut self, cx: &mut Context, ranks: Ranks, gap: Duration) {
        let interval = cx.timing().probe_interval(self.load(cx));
        let is_due = |&rank: &Rank| {
            let contact = &self.contacts[rank];
            cx.now
                >= contact.next_probe_at(if contact.owed_since.is_some() { interval } else { gap })
        };
        self.send_probes(
            cx,
            ranks.iter().filter(is_due).collect(),
            ProbeKind::Asking(cx.now.as_micros()),
        );
    }

    fn send_probes(&mut self, cx: &mut Context, ranks: Ranks, probe_kind: ProbeKind) {
        let ranks = (ranks & self.others()) - self.gone;
        for rank in ranks.iter() {
            self.contacts[rank].ask(cx.now, cx.uptime());
            cx.watch(self.server(rank));
        }
        if !ranks.is_empty() {
            cx.send_to_ranks(&self.view, ranks, InView::HealthReport(self.mine, probe_kind));
        }
    }
}
