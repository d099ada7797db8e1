//! This server's part in one group: connects a [`Replica`] to the library and the clocks, and tells operators how
//! it is doing.

mod health;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::task::{spawn_blocking, unconstrained, yield_now};
use tokio::time::Instant;
use viewsync::owners::{Decision, Heard, Port};
use viewsync::{AppState, Error, Fleet, JoinError, Name, Server, SnapshotWriter};
use viewsync_ops::managed::Custodian;
use viewsync_owners::Input;
use viewsync_replica::{
    Batch, Config, Moment, Replica, Run, SharedLongRequests, Surroundings, Trouble,
};

use crate::fleet_clocks::FleetClocks;
use crate::metrics::GroupGauges;
use crate::usage::Meter;
use crate::{clock, layout};

const PARTS_AT_ONCE: usize = 8;
/// How long a member counts as busy after a request or an event.
const BUSY_FOR_US: i64 = 1_000_000;
/// How long a member takes events before others run, the protocol among them.
const EVENTS_TURN_US: i64 = 250;
const MEASURE_EVERY_US: i64 = 100_000;

/// What `PUBLISH` answers for a channel, which may be sharded.
pub type Subscribers = Arc<dyn Fn(&[u8], bool) -> usize + Send + Sync>;

/// A question to another server, and what its wall clock said.
type ClockAnswer = ((Name, Moment), Option<i64>);

pub struct GroupMember {
    port: Port,
    /// `None` only while it is being dropped.
    replica: Option<Box<Replica>>,
    gauges: GroupGauges,
    clocks: FleetClocks,
    asking: FuturesUnordered<BoxFuture<'static, ClockAnswer>>,
    measure_at_us: i64,
    busy_until_us: i64,
    common: Arc<Common>,
    /// What operators were last told in this view, and why.
    reported: Option<(AppState, Option<Trouble>)>,
}

/// What all of a server's members share.
#[derive(Default)]
pub struct Common {
    pub long_requests: SharedLongRequests,
    pub has_one_group: AtomicBool,
    pub custodian: OnceLock<Custodian>,
    /// A setting at the top of the fleet file, where it has no effect.
    pub misplaced_setting: watch::Sender<Option<&'static str>>,
}

struct Process {
    group: Name,
    fleet: watch::Receiver<Arc<Fleet>>,
    subscribers: Subscribers,
    common: Arc<Common>,
}

impl Surroundings for Process {
    fn stopwatch(&self) -> Duration {
        Duration::from_micros(clock::steady_us() as u64)
    }

    fn processor_time(&self) -> Option<Duration> {
        clock::processor_time()
    }

    fn subscribers(&self, channel: &[u8], is_sharded: bool) -> usize {
        (self.subscribers)(channel, is_sharded)
    }

    fn has_one_group(&self) -> bool {
        self.common.has_one_group.load(Relaxed)
    }

    fn may_have_moved_keys(&self) -> bool {
        // A record that has gone back may lack the move, until the roll call finds it.
        let record = self.common.custodian.get().and_then(Custodian::record);
        let fleet = self.fleet.borrow().clone();
        let settings = fleet.group(&self.group).and_then(|it| layout::wanted(&fleet, it).ok());
        settings.is_some_and(|it| it.is_movable)
            || record.is_some_and(|it| {
                it.is_in_doubt()
                    || it.custody_is_unchecked()
                    || it.custody().contains_key(&self.group)
            })
    }
}

impl GroupMember {
    /// `None` if no roster lists this server. A reload runs on another thread, and can take the group away
    /// just before it is joined.
    pub fn join(
        server: &Server,
        group: &Name,
        subscribers: Subscribers,
        common: Arc<Common>,
        gauges: GroupGauges,
        clocks: FleetClocks,
    ) -> Result<Option<GroupMember>, Error> {
        let port = match Port::join(server, group) {
            Err(Error::UnknownGroup(_) | Error::Join(JoinError::NotOnRoster { .. })) => {
                return Ok(None);
            }
            joined => joined?,
        };
        port.group().allow_quick_return();
        port.group().promise_reports();
        let config = Config {
            server: server.name().clone(),
            group: group.clone(),
            seed: fastrand::u64(..),
            read_settings: |agreed| layout::agreed(agreed).map_err(|error| format!("{error:#}")),
            long_requests: common.long_requests.clone(),
            surroundings: Arc::new(Process {
                group: group.clone(),
                fleet: server.watch_fleet(),
                subscribers,
                common: common.clone(),
            }),
        };
        let budget_bytes = (server.fleet().settings().group_budget_mib as usize) << 20;
        let replica = Some(Box::new(Replica::new(config, budget_bytes, clock::read())));
        Ok(Some(GroupMember {
            port,
            replica,
            gauges,
            clocks,
            asking: FuturesUnordered::new(),
            measure_at_us: 0,
            busy_until_us: 0,
            common,
            reported: Default::default(),
        }))
    }

    /// Poll after giving it anything.
    pub fn replica(&mut self) -> &mut Replica {
        self.parts().1
    }

    pub fn meter(&mut self) -> &mut Meter {
        &mut self.gauges.meter
    }

    pub fn submit(&mut self, token: u64, batch: Batch) {
        self.note_batch(token);
        self.replica().submit(token, batch);
    }

    pub fn try_locally(&mut self, token: u64, runs: Vec<Run>) {
        self.note_batch(token);
        self.replica().try_locally(token, runs);
    }

    fn note_batch(&mut self, token: u64) {
        self.busy_until_us = clock::steady_us() + BUSY_FOR_US;
        self.meter().note_batch(token);
    }

    pub fn is_busy(&self) -> bool {
        clock::steady_us() < self.busy_until_us
    }

    pub fn begin_backup(&mut self) -> Option<Decision> {
        let (port, replica) = self.parts();
        replica.begin_backup(port.network(), clock::read())
    }

    fn parts(&mut self) -> (&mut Port, &mut Replica) {
        (&mut self.port, self.replica.as_mut().expect("it is there until the stay is dropped"))
    }

    /// One turn of work, after which the replica may have outputs. Ready once the group has been left.
    ///
    /// tokio's budget is for the whole task. The first few members would spend it, and the rest be found lagging.
    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        pin!(unconstrained(poll_fn(|cx| self.take_turn(cx)))).poll(cx)
    }

    fn take_turn(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let mut ends_at_us = None;
        loop {
            let (port, replica) = self.parts();
            match port.poll_event(cx) {
                Poll::Ready(Some(Heard::Input(event, network))) => {
                    let (now, is_view) = (clock::read(), matches!(event, Input::View { .. }));
                    replica.handle_event(network, now, event);
                    self.busy_until_us = now.steady_us + BUSY_FOR_US;
                    self.reported.take_if(|_| is_view);
                    self.report(now);
                    if now.steady_us > *ends_at_us.get_or_insert(now.steady_us + EVENTS_TURN_US) {
                        break wake_after_others(cx);
                    }
                }
                Poll::Ready(Some(Heard::SnapshotWanted(writer))) => {
                    tokio::spawn(write_snapshot(writer, replica.snapshot(clock::read())));
                }
                Poll::Ready(None) => return Poll::Ready(()),
                Poll::Pending => break,
            }
        }
        while let Poll::Ready(Some((question, wall_us))) = self.asking.poll_next_unpin(cx) {
            self.replica().handle_clock(clock::read(), question, wall_us);
        }
        let (port, replica) = self.parts();
        port.take_notices(cx, |network, notice, is_behind| {
            replica.handle_notice(network, clock::read(), &notice.from, &notice.payload, is_behind);
        });
        let now = clock::read();
        let wait = replica.poll(port.network(), now) - now.steady();
        if wait.is_zero() || port.poll_timer(cx, Some(Instant::now() + wait)).is_ready() {
            wake_after_others(cx);
        }
        replica.take_garbage().into_iter().for_each(free_elsewhere);
        while let Some(question) = self.replica().poll_clock_question() {
            let clocks = self.clocks.clone();
            self.asking.push(Box::pin(async move {
                let wall_us = clocks.wall_us(&question.0).await;
                (question, wall_us)
            }));
            cx.waker().wake_by_ref();
        }
        self.report(now);
        Poll::Pending
    }

    /// Reporting wakes the protocol's driver, so it is done only for a change.
    fn report(&mut self, now: Moment) {
        let Some(replica) = &self.replica else { return };
        let (group, trouble) = (self.port.group(), replica.trouble());
        if self.reported.as_ref().is_some_and(|it| it.1 == trouble)
            && now.steady_us < self.measure_at_us
        {
            return;
        }
        self.measure_at_us = now.steady_us + MEASURE_EVERY_US;
        group.set_snapshot_bytes(replica.snapshot_bytes() as u64);
        self.gauges.measure(&replica.summary());
        self.gauges.set_clock_skew(replica.own_skew(now));
        let health =
            match (health::of(group.name(), replica, now), *self.common.misplaced_setting.borrow())
            {
                (AppState::Serving, Some(key)) => {
                    AppState::Degraded(viewsync_plan::settings::misplaced(key))
                }
                (health, _) => health,
            };
        if self.reported.as_ref().is_none_or(|it| it.0 != health) {
            group.report(health.clone());
        }
        self.reported = Some((health, trouble));
    }
}

impl Drop for GroupMember {
    fn drop(&mut self) {
        free_elsewhere(self.replica.take());
    }
}

/// Unlike a plain wake, this lets the runtime look at its sockets first.
pub fn wake_after_others(cx: &mut Context<'_>) {
    let _ = pin!(yield_now()).poll(cx);
}

/// Freeing a large store on this thread would silence the server for long enough to be evicted.
fn free_elsewhere(large: impl Send + 'static) {
    spawn_blocking(move || drop(large));
}

/// Reading every key is mostly waiting for memory, so parts are made on another thread, a few at a time.
async fn write_snapshot(
    mut writer: SnapshotWriter,
    mut parts: impl Iterator<Item = Bytes> + Send + 'static,
) {
    loop {
        let make = move || (Vec::from_iter(parts.by_ref().take(PARTS_AT_ONCE)), parts);
        let Ok((made, rest)) = spawn_blocking(make).await else { return };
        let is_last = made.len() < PARTS_AT_ONCE;
        for part in made {
            if writer.write(part).await.is_err() {
                // The joiner has gone, or has turned to another donor.
                return free_elsewhere(rest);
            }
        }
        if is_last {
            return writer.finish();
        }
        parts = rest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metrics::Metrics;

    #[tokio::test]
    async fn a_group_that_a_reload_has_just_taken_away_does_not_end_the_server() {
        let port = viewsync_ops::free_ports(2).unwrap();
        let [a, b] = [port, port + 1].map(|port| format!("127.0.0.1:{port}"));
        let fleet = viewsync::Fleet::builder("test").server("a", a).server("b", b);
        let server =
            Server::start(fleet.group("moved", ["b"]).build().unwrap(), "a").await.unwrap();
        for group in ["moved", "deleted"].map(|it| it.parse().unwrap()) {
            let member = GroupMember::join(
                &server,
                &group,
                Arc::new(|_, _| 0),
                Arc::default(),
                Metrics::default().group(&group),
                FleetClocks::serve(&server),
            );
            assert!(matches!(member, Ok(None)), "{group}");
        }
    }
}
