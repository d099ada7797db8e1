//! A group's status, as operators see it.

use std::time::Duration;

use super::anew::Finding;
use super::context::Context;
use super::{Group, Role};
use crate::ranks::Ranks;
use crate::status::{Counters, GroupStatus, Phase, ViewChange, Wait, Why};
use crate::time::Time;
use crate::wire::Pace;

impl Group {
    pub fn status(&self, cx: &Context) -> GroupStatus {
        let millis = |span: Duration| span.as_millis() as u64;
        let (phase, me) = match &self.role {
            Role::Seeking => (Phase::Seeking, None),
            Role::Learning(_) => (Phase::Learning, None),
            Role::Installing(installing) => (Phase::Flushing, Some(installing.me)),
            Role::Member(member) if member.is_wedged() => (Phase::Flushing, Some(member.me)),
            Role::Member(member) => (Phase::Primary, Some(member.me)),
            Role::Left => (Phase::Left, None),
        };
        let view = self.known.as_deref().filter(|_| !matches!(phase, Phase::Seeking | Phase::Left));
        let aged = |(at, change): &(Time, ViewChange)| ViewChange {
            age_ms: millis(cx.now - *at),
            ..change.clone()
        };
        GroupStatus {
            group: cx.charter.name.clone(),
            roster: cx.charter.roster.clone(),
            phase: match phase {
                _ if self.app.is_minority() => Phase::Minority,
                // It refuses sends until its application has taken a view, so it is not ready yet.
                Phase::Primary | Phase::Flushing if !self.app.inbox.is_in_stay() => Phase::Learning,
                phase => phase,
            },
            me: view.zip(me).map(|(view, me)| view.members[me].clone()),
            view: view.cloned(),
            state_as_of: self.app.inbox.state().map(|state| state.view),
            waiting_for: self.waiting_for(cx),
            lag_ms: millis(self.app.inbox.lag(cx.now)),
            oldest_unstable_ms: millis(self.app.outbox.oldest_unstable(cx.now)),
            memory_bytes: self.memory_bytes() as u64,
            counters: Counters {
                delivered: self.app.inbox.delivered_messages,
                views: self.journal.views,
                flush_micros: self.journal.flushing.as_micros() as u64,
                ..self.app.outbox.counters
            },
            recent_views: self.journal.recent.iter().map(aged).collect(),
        }
    }

    fn waiting_for(&self, cx: &Context) -> Vec<Wait> {
        let mut waits = Vec::new();
        match &self.role {
            Role::Member(member) => {
                let detector = &member.detector;
                let mut blame = |ranks: Ranks, why| {
                    waits.extend(ranks.iter().map(|rank| Wait {
                        server: member.view.members[rank].server.clone(),
                        why,
                    }));
                };
                blame(detector.crashed(), Why::Crashed);
                blame((detector.suspects() | detector.quiet(cx)) - detector.crashed(), Why::Silent);
                blame(detector.who(cx, |opinion| opinion.pace >= Pace::Behind), Why::Lagging);
            }
            Role::Learning(learner) if !learner.is_stranded() => {
                return vec![Wait { server: learner.donor.server.clone(), why: Why::Donating }];
            }
            Role::Seeking | Role::Learning(_) | Role::Installing(_) => {}
            Role::Left => return waits,
        }
        if !self.has_primary()
            && let Finding::Wait(more) = self.finding(cx)
        {
            let known = waits.clone();
            waits.extend(
                more.into_iter()
                    .filter(|wait| known.iter().all(|known| known.server != wait.server)),
            );
        }
        waits
    }

    pub fn memory_bytes(&self) -> usize {
        let current = match &self.role {
            Role::Member(member) => member.streams.bytes(),
            _ => 0,
        };
        let closed = self
            .closed
            .as_ref()
            .and_then(|closed| closed.streams.as_ref())
            .map_or(0, |s| s.bytes());
        // The inbox mostly refers to the same chunks as the streams.
        (current + closed).max(self.app.inbox.bytes())
            + self.app.outbox.waiting_bytes()
            + self.donor.bytes()
            + self.backlog.bytes()
    }
}
