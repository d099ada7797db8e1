//! Connects a state machine that is built on [`viewsync_owners`] to a real group.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, Sleep, sleep_until};
use viewsync_owners::{Input, Network, Stage};
use viewsync_proto::{Name, Outcome, Refusal, SendError, ViewId};

use crate::{
    Barrier, Channel, Error, Event, Events, Group, Inbox, Receipt, Request, Server, SnapshotWriter,
};

/// An application that has not come to the end of its events for this long is behind. So is a member that has
/// waited as long for its disk, beyond what that usually takes.
const BEHIND_AFTER: Duration = Duration::from_millis(100);

/// A group's events, its members' notes and a timer, for a program that drives [`viewsync_owners::Ownership`] itself
/// so that it can also run in a simulator. Any other uses [`Owners`](super::Owners). Dropping it leaves the group.
pub struct Port {
    events: Events,
    notices: Inbox,
    timer: Option<Pin<Box<Sleep>>>,
    /// When it first gave way with events still to read, since it last found none.
    backlog_since: Option<Instant>,
    outlet: Outlet,
}

/// One of the group's events.
pub enum Heard<'a> {
    /// For the state machine, with the network that it may use.
    Input(Input<'a>, &'a mut dyn Network),
    /// As [`Event::SnapshotWanted`].
    SnapshotWanted(SnapshotWriter),
}

impl Port {
    /// As [`Server::join`].
    pub fn join(server: &Server, group: &str) -> Result<Port, Error> {
        let (group, events) = server.join(group)?;
        let (channel, notices) = server.channel(&format!("viewsync/owners/{}", group.name()));
        let reader = Waker::noop().clone();
        let outlet = Outlet { group, channel, reader, room: None, acknowledges: true };
        Ok(Port { events, notices, timer: None, backlog_since: None, outlet })
    }

    /// The group, for [`Group::report`] and [`Group::leave`].
    pub fn group(&self) -> &Group {
        &self.outlet.group
    }

    /// The way out. It wakes the task that last polled for an event.
    pub fn network(&mut self) -> &mut dyn Network {
        &mut self.outlet
    }

    /// As [`Events::next`].
    pub fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<Option<Heard<'_>>> {
        self.outlet.reader.clone_from(cx.waker());
        let event = ready!(match self.outlet.acknowledges {
            true => self.events.poll_next(cx),
            false => self.events.poll_ahead(cx),
        });
        self.outlet.acknowledges |= matches!(event, Some(Event::Reset));
        let input = match event {
            None => return Poll::Ready(None),
            // To drop the writer sends a joiner to another donor.
            Some(Event::SnapshotWanted(_)) if !self.outlet.acknowledges => {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            Some(Event::SnapshotWanted(it)) => return Poll::Ready(Some(Heard::SnapshotWanted(it))),
            Some(Event::View { view, me }) => Input::View { view, me },
            Some(Event::Message { from, payload } | Event::Replay { from, payload }) => {
                Input::Message { from, payload }
            }
            Some(Event::Minority) => Input::Minority,
            Some(Event::Primary) => Input::Primary,
            Some(Event::Excluded) => Input::Excluded,
            Some(Event::Reset) => Input::Reset,
            Some(Event::SnapshotPart(part)) => Input::SnapshotPart(part),
            Some(Event::SnapshotEnd) => Input::SnapshotEnd,
        };
        Poll::Ready(Some(Heard::Input(input, &mut self.outlet)))
    }

    /// Call it when there is no event. It hands over each note, and whether the application or the disk has long had a backlog.
    pub fn take_notices(
        &mut self,
        cx: &mut Context<'_>,
        mut each: impl FnMut(&mut dyn Network, &Request, bool),
    ) {
        let since = || self.backlog_since.unwrap_or_else(Instant::now);
        self.backlog_since = (!self.events.is_drained()).then(since);
        let backlog = self.backlog_since.map_or(Duration::ZERO, |since| since.elapsed());
        let mut lag = None;
        // Events may have used up the task's turn, and notices must not wait for a backlog to end.
        let notices = poll_fn(|cx| {
            while let Poll::Ready(Some(notice)) = self.notices.poll_next(cx) {
                let lag = *lag.get_or_insert_with(|| backlog.max(self.outlet.group.disk_lag()));
                each(&mut self.outlet, &notice, lag >= BEHIND_AFTER);
            }
            Poll::Ready(())
        });
        let _ = pin!(tokio::task::unconstrained(notices)).poll(cx);
    }

    /// Ready at this deadline, or at an earlier one that it was given. A timer that rings too soon costs less than
    /// moving it for every decision.
    pub fn poll_timer(&mut self, cx: &mut Context<'_>, deadline: Option<Instant>) -> Poll<()> {
        if let Some(deadline) = deadline
            && self.timer.as_ref().is_none_or(|timer| deadline < timer.deadline())
        {
            self.timer = Some(Box::pin(sleep_until(deadline)));
        }
        let rung = self.timer.take_if(|timer| timer.as_mut().poll(cx).is_ready());
        if rung.is_some() { Poll::Ready(()) } else { Poll::Pending }
    }
}

struct Outlet {
    group: Group,
    channel: Channel,
    reader: Waker,
    /// Wakes the reader, for as long as it is kept.
    room: Option<Pin<Box<dyn Future<Output = ()> + Send + Sync>>>,
    acknowledges: bool,
}

type AnyReceipt = Box<dyn viewsync_owners::Receipt>;

impl Network for Outlet {
    fn broadcast(&mut self, view: ViewId, message: &[u8]) -> Result<AnyReceipt, SendError> {
        let sent = self.group.try_send_in(view, message);
        if let Err(SendError::Full) = sent {
            let group = self.group.clone();
            let room = self.room.insert(Box::pin(async move { group.room().await }));
            if room.as_mut().poll(&mut Context::from_waker(&self.reader)).is_ready() {
                self.reader.wake_by_ref();
            }
        }
        Ok(Box::new(sent?))
    }

    fn broadcast_from_reserve(
        &mut self,
        view: ViewId,
        message: &[u8],
    ) -> Result<AnyReceipt, SendError> {
        match self.broadcast(view, message) {
            Err(SendError::Refused(Refusal::DiskFull)) => {
                Ok(Box::new(self.group.send_from_reserve(view, message)?))
            }
            sent => sent,
        }
    }

    fn barrier(&mut self, view: ViewId) -> AnyReceipt {
        Box::new(self.group.barrier(view))
    }

    fn tell(&mut self, server: &Name, notice: Bytes) {
        self.channel.send(server, notice);
    }

    fn lateness(&self) -> Duration {
        self.channel.lateness()
    }

    fn steady_lateness(&self) -> Duration {
        self.channel.steady_lateness()
    }

    fn distance(&self, server: &Name) -> Duration {
        self.channel.distance(server)
    }

    fn is_loading(&self) -> bool {
        self.group.is_loading()
    }

    fn resign(&mut self) {
        self.group.resign();
    }

    fn stop_acknowledging(&mut self) {
        self.acknowledges = false;
    }

    fn waker(&self) -> &Waker {
        &self.reader
    }
}

impl viewsync_owners::Receipt for Receipt {
    fn has_reached(&mut self, stage: Stage, waker: &Waker) -> bool {
        let cx = &Context::from_waker(waker);
        match stage {
            Stage::Committed => self.0.poll_milestone(cx, true) == Poll::Ready(Ok(())),
            Stage::Stable => self.0.poll_settled(cx) == Poll::Ready(Outcome::Stable),
        }
    }

    fn refusal(&self) -> Option<Refusal> {
        if let Outcome::Refused(why) = self.peek()? { Some(why) } else { None }
    }
}

impl viewsync_owners::Receipt for Barrier {
    fn has_reached(&mut self, _: Stage, waker: &Waker) -> bool {
        Pin::new(self).poll(&mut Context::from_waker(waker)) == Poll::Ready(Ok(()))
    }

    fn refusal(&self) -> Option<Refusal> {
        self.peek()?.err()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise a takeover would wait for some other partition's reminder.
    #[tokio::test]
    async fn the_timer_is_brought_forward_and_never_put_back() {
        let mut port = crate::owners::tests::alone().await.port;
        let (cx, now) = (&mut Context::from_waker(Waker::noop()), Instant::now());
        let in_hours = |hours: u64| now + Duration::from_secs(3600 * hours);
        for (asked, expected) in [(2, 2), (3, 2), (1, 1)] {
            assert!(port.poll_timer(cx, Some(in_hours(asked))).is_pending());
            assert_eq!(port.timer.as_ref().unwrap().deadline(), in_hours(expected));
        }
    }
}
