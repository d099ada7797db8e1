//! The one rule for overload: nothing waits beyond the deadline. A modest connection is exempt.
//!
//! A command can wait in three places. In its backlog its age is known, and in the socket it is known well enough.
//! In the client it is not, but a command waits there only while the server does not read. So a connection that has been
//! behind for as long as the deadline is read at full speed: whatever would take it beyond half its window is refused.
//! The rest is served, so that refusing never leaves an owner idle.

use std::time::Duration;

use viewsync_proto::Time;

use super::backlog::Backlog;
use super::{Connection, Context, Halt, Outcome, fail};
use crate::Stats;
use crate::limits::{MODEST_BYTES, WINDOW_BYTES};
use crate::net::{GroupId, Net};
use crate::timing::{CAUGHT_UP_AFTER, TIMEOUT};

const BUSY: &[u8] = b"-BUSY overloaded\r\n";

/// How far a connection's reads are behind its client.
#[derive(Default)]
pub struct Lag {
    /// The first read since the socket was last empty, and whether more is waiting there.
    pub arrived: Time,
    pub is_behind: bool,
    /// When its period of being behind began, and when it was last seen to be. A socket is empty for a moment whenever
    /// it is read faster than its client can write a backlog, so that does not end a period.
    spell: Option<(Time, Time)>,
}

impl Lag {
    pub fn begin_again(&mut self, now: Time) {
        (self.arrived, self.spell) = (now, None);
    }

    pub fn note_read(&mut self, now: Time, is_behind: bool) {
        let was_behind = std::mem::replace(&mut self.is_behind, is_behind);
        if !was_behind {
            self.arrived = now;
            self.spell.take_if(|(_, last)| now - *last >= CAUGHT_UP_AFTER);
        }
        if is_behind || was_behind {
            self.spell.get_or_insert((now, now)).1 = now;
        }
    }
}

impl Connection {
    /// Whatever began to wait before this is late.
    fn late_before(&self, net: &Net, id: GroupId) -> Time {
        match self.deadline_ms.unwrap_or(net.groups[id].deadline_ms()) {
            ms @ 1.. if !self.handshake.is_operator() => {
                net.clock.running - Duration::from_millis(ms)
            }
            _ => Time::default(),
        }
    }

    /// Applies the rule to the present command before it costs any more. A connection that is behind is not modest.
    pub(super) fn refuses_unread(&mut self, cx: &mut Context, id: GroupId) -> bool {
        let (late_before, lag) = (self.late_before(cx.net, id), &self.lag);
        let is_overloaded = lag.spell.is_some_and(|(began, _)| began < late_before);
        let is_refused = lag.is_behind && lag.arrived < late_before
            || is_overloaded && self.queued_bytes >= WINDOW_BYTES / 2;
        if is_refused {
            cx.stats.note_reply(BUSY);
            self.outbox.answer(BUSY);
        }
        is_refused
    }

    /// Puts the present command off, for as long as a request would wait for its owner.
    pub(super) fn await_turn<T>(&self, cx: &Context) -> Outcome<T> {
        if self.held_since.is_some_and(|since| cx.net.clock.running - since >= TIMEOUT) {
            return fail("BUSY overloaded");
        }
        Err(Halt::Later)
    }

    /// Applies it to the requests that are about to be sent.
    pub fn shed(&mut self, net: &Net, stats: &mut Stats, id: GroupId) {
        let late_before = self.late_before(net, id);
        while self.unanswered_bytes >= MODEST_BYTES
            && let Some(oldest) = self.backlogs.get(&id).and_then(|it| it.requests.front())
            && oldest.arrived < late_before
            && let Some(request) = self.backlogs.get_mut(&id).and_then(Backlog::pop)
        {
            self.finish(net, stats, id, request, BUSY);
        }
    }
}
