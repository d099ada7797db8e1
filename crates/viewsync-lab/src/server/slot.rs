//! One server's place in one group: the loop that takes its events and makes its sends.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use viewsync::{Event, Events, Group};

use super::alarm::Alarm;
use super::brief::{Brief, Order, SlotBrief};
use super::recorder::Recorder;
use super::replica::Replica;
use super::sender::Sender;
use super::state::{State, donate};
use crate::clock::{MILLISECOND, Micros, NEVER, Window};
use crate::plan::holdups::Holdup;
use crate::record::board::Gauge;
use crate::record::life::News;

/// The most events between two looks at the clock, the outcomes and the schedule.
const EVENTS_AT_ONCE: usize = 1024;
/// The most times round the loop before the library, on the same thread, is given a turn.
const TURNS_AT_ONCE: usize = 8;
/// A slowed application looks up at least this often, to see whether it still is.
const SLOW_CHECK: Micros = 10 * MILLISECOND;

pub struct MemberSlot {
    group: usize,
    server: String,
    recorder: Arc<Recorder>,
    sender: Sender,
    replica: Replica,
    alarm: Alarm,
    window: Option<Window>,
    /// A slowed application is busy with its last delivery until then, in nanoseconds.
    busy_until_nanos: i64,
    /// Until it has been made.
    holdup: Option<Holdup>,
    drained: bool,
}

impl MemberSlot {
    pub fn new(
        brief: &Brief,
        slot: &SlotBrief,
        group: Group,
        recorder: Arc<Recorder>,
    ) -> Result<MemberSlot> {
        let state = State::new(brief.state_kib << 10, slot.state_seed);
        let mut new = MemberSlot {
            group: slot.group,
            server: brief.name.clone(),
            sender: Sender::new(group, slot.group, slot.traffic.clone(), recorder.clone()),
            replica: Replica::new(slot.group, state, recorder.clone()),
            recorder,
            alarm: Alarm::new(brief.clock)?,
            window: brief.window,
            busy_until_nanos: 0,
            holdup: slot.holdup,
            drained: false,
        };
        if let Some(window) = brief.window {
            new.sender.go(window, brief.clock.now());
        }
        new.send_as_outsider();
        Ok(new)
    }

    /// Runs until the order to finish, or until the server has left the group.
    pub async fn run(
        mut self,
        mut events: Events,
        mut orders: watch::Receiver<Option<Order>>,
    ) -> Events {
        for turn in 1_usize.. {
            let now = self.recorder.clock.now();
            let more_sends = self.tend_sends(now);
            let more_events = self.take_events(&mut events, now);
            if more_sends || more_events {
                if !more_events || turn.is_multiple_of(TURNS_AT_ONCE) {
                    tokio::task::yield_now().await;
                }
                if !orders.has_changed().unwrap_or(false) {
                    continue;
                }
            }
            let busy_until = self.busy_until();
            let wake_at = self.sender.due().min(busy_until.unwrap_or(NEVER));
            tokio::select! {
                biased;
                _ = orders.changed() => match *orders.borrow() {
                    Some(Order::Go(window)) => {
                        self.window = Some(window);
                        self.sender.go(window, Micros::MIN);
                    }
                    _ => break,
                },
                event = events.next(), if busy_until.is_none() => match event {
                    Some(event) => self.handle_awaited(event).await,
                    None => break,
                },
                () = self.sender.news() => {}
                () = self.alarm.ring_at(wake_at) => {}
            }
        }
        let now = self.recorder.clock.now();
        self.sender.collect(now);
        self.recorder.note(now, self.group, News::Ended { next_send: self.sender.next_place() });
        self.replica.time_deliveries(self.window);
        self.replica.leave(now);
        events
    }

    /// True if more sends are due.
    fn tend_sends(&mut self, now: Micros) -> bool {
        if let Some(stable) = self.sender.collect(now)
            && self.replica.own_delivered().is_some_and(|delivered| delivered < stable)
        {
            let what = format_args!("was told that its #{stable} is stable before delivering it");
            self.recorder.broken(self.group, "stable", what);
        }
        let more = self.sender.issue(now);
        if !self.drained && self.sender.is_drained() {
            self.drained = true;
            self.recorder.note(now, self.group, News::Drained);
        }
        more
    }

    /// True if more events may be waiting.
    fn take_events(&mut self, events: &mut Events, now: Micros) -> bool {
        self.replica.set_time(now);
        // A blocking application awaits each event, as a plain one would, so that it is the library
        // that decides when the thread is given up. A hold-up needs an `await` too.
        let awaits_each = self.is_blocking() || self.due_holdup(now).is_some();
        let mut taken = 0;
        while taken < EVENTS_AT_ONCE
            && !awaits_each
            && self.busy_until().is_none()
            && let Some(event) = events.try_next()
        {
            self.handle(event);
            taken += 1;
        }
        self.replica.time_deliveries(self.window);
        taken == EVENTS_AT_ONCE
    }

    async fn handle_awaited(&mut self, event: Event<'_>) {
        let clock = self.recorder.clock;
        let now = clock.now();
        match (event, self.due_holdup(now)) {
            // Not its own message: it could not hear of the outcome while it holds that up.
            (Event::Message { from, payload }, Some(holdup)) if !self.replica.is_me(from) => {
                self.holdup = None;
                tokio::time::sleep(Duration::from_micros(holdup.length as u64)).await;
                self.replica.set_time(clock.now());
                self.replica.deliver_sampled(from, payload);
            }
            (event, _) => {
                self.replica.set_time(now);
                self.handle(event);
            }
        }
    }

    fn due_holdup(&self, now: Micros) -> Option<Holdup> {
        self.holdup.filter(|holdup| self.window.is_some_and(|window| holdup.is_due(window, now)))
    }

    fn is_blocking(&self) -> bool {
        self.recorder.board.get(Gauge::Blocking) != 0
    }

    /// When a slowed application should look again, if it cannot take an event now.
    fn busy_until(&mut self) -> Option<Micros> {
        if self.recorder.board.get(Gauge::DeliveryNanos) == 0 {
            self.busy_until_nanos = 0;
            return None;
        }
        let (now, until) = (self.recorder.clock.now(), self.busy_until_nanos / 1_000);
        (until > now).then_some(until.min(now + SLOW_CHECK))
    }

    fn spend_time_if_slowed(&mut self) {
        let nanos = self.recorder.board.get(Gauge::DeliveryNanos);
        if nanos != 0 {
            // Waking late must not slow it further, so it may make up for a millisecond.
            let earliest = (self.recorder.clock.now() - MILLISECOND) * 1_000;
            self.busy_until_nanos = self.busy_until_nanos.max(earliest) + nanos;
            while self.is_blocking()
                && let Some(until) = self.busy_until()
            {
                let left = (until - self.recorder.clock.now()).max(0);
                std::thread::sleep(Duration::from_micros(left as u64));
            }
        }
    }

    fn handle(&mut self, event: Event<'_>) {
        match event {
            Event::Message { from, payload } => {
                self.replica.deliver(from, payload);
                self.spend_time_if_slowed();
            }
            Event::Replay { from, payload } => {
                self.replica.replay(from, payload);
                self.spend_time_if_slowed();
            }
            Event::View { view, me } => {
                let name = me.to_string();
                if self.replica.me() != Some(&name) {
                    self.sender.rename(name);
                }
                self.sender.expects_refusals = false;
                let view = self.replica.install(me, view.id, &view.members, view.origin);
                let (at, next_send) = (view.at, self.sender.next_place());
                self.recorder.note(at, self.group, News::View { me: me.clone(), view, next_send });
            }
            Event::Minority => self.change_standing("minority", News::Minority),
            Event::Primary => self.change_standing("primary", News::Primary),
            Event::Excluded => {
                let next_send = self.sender.next_place();
                self.change_standing("excluded", News::Excluded { next_send });
                self.replica.leave(self.recorder.clock.now());
                self.send_as_outsider();
            }
            Event::SnapshotWanted(writer) => {
                tokio::spawn(donate(self.replica.state.capture(), writer));
            }
            Event::Reset => self.replica.state.reset(),
            Event::SnapshotPart(part) => {
                if !self.replica.state.restore(part) {
                    let what = format_args!("got a snapshot part that is damaged or out of place");
                    self.recorder.broken(self.group, "state-transfer", what);
                }
            }
            Event::SnapshotEnd => {}
        }
    }

    fn change_standing(&mut self, word: &str, news: News) {
        self.sender.expects_refusals = matches!(news, News::Minority);
        if let Some(me) = self.replica.me() {
            let now = self.recorder.clock.now();
            self.recorder.tell(now, self.group, me, format_args!(r#""{word}""#));
            self.recorder.note(now, self.group, news);
        }
    }

    /// Sends go on while the server is no member. The history needs a name for whoever makes them.
    fn send_as_outsider(&mut self) {
        self.sender.rename(format!("{}/outside.{}", self.server, self.recorder.clock.now()));
    }
}
