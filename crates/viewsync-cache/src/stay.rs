//! This server's part in a group, for as long as a roster lists it: feeds the replica its updates and
//! other servers' clocks, and tells operators how it is doing.

use std::future::poll_fn;
use std::sync::Mutex;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{MissedTickBehavior, interval};
use viewsync::owners::Update;
use viewsync::{AppState, Name, Server};

use crate::clock;
use crate::finding;
use crate::group_time::Moment;
use crate::health;
use crate::metrics::Metrics;
use crate::replica::Replica;
use crate::shard::Shard;
use crate::wire::Route;

const SWEEP_EVERY: Duration = Duration::from_millis(250);
/// While keys are expiring. An idle server is not woken so often.
const SWEEP_AGAIN_AFTER: Duration = Duration::from_millis(50);

struct Stay<'a> {
    shard: &'a Shard,
    /// What operators were last told.
    reported: Mutex<AppState>,
}

/// Joins the group whenever the agreed roster or the wanted one lists this server.
pub async fn run(shard: &Shard, metrics: &Metrics) -> anyhow::Result<()> {
    let server = &shard.server;
    let mut fleets = server.watch_fleet();
    loop {
        fleets.mark_unchanged();
        let joined = server.groups().contains(&shard.name).then(|| join(server, &shard.name));
        *shard.replica() = match joined {
            None | Some(Ok(None)) => {
                fleets.changed().await?;
                continue;
            }
            Some(Err(viewsync::Error::Stopped)) => return Ok(()),
            Some(joined) => joined?,
        };
        tokio::select! {
            () = Stay { shard, reported: Mutex::default() }.follow(metrics) => {}
            never = finding::learn_what_the_file_lacks(shard) => match never {},
        }
        shard.replica().take().into_iter().for_each(|mut replica| replica.state.reset());
    }
}

/// `None` if no roster lists this server. A reload runs on another thread, and can take the group away
/// just before it is joined.
fn join(server: &Server, group: &Name) -> Result<Option<Replica>, viewsync::Error> {
    use viewsync::{Error, JoinError};
    match Replica::join(server, group) {
        Err(Error::UnknownGroup(_) | Error::Join(JoinError::NotOnRoster { .. })) => Ok(None),
        joined => joined.map(Some),
    }
}

impl Stay<'_> {
    /// Returns when the server has left the group.
    async fn follow(self, metrics: &Metrics) {
        let gauges = metrics.group(&self.shard.name);
        let mut sweeps = interval(SWEEP_EVERY);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let time_wanted = self.with_replica(|replica| replica.time_wanted.clone());
        let mut readings = FuturesUnordered::new();
        loop {
            let (now, due) = self.clocks_due();
            readings.extend(due.into_iter().map(|peer| self.read_clock(peer, now)));
            tokio::select! {
                () = poll_fn(|cx| self.with_replica(|replica| self.poll(cx, replica))) => return,
                () = time_wanted.notified() => {}
                Some(()) = readings.next() => {}
                _ = sweeps.tick() => self.with_replica(|replica| {
                    if replica.sweep() {
                        sweeps.reset_after(SWEEP_AGAIN_AFTER);
                    }
                    gauges.measure(&replica.state.store, replica.settings.max_memory_mib);
                    gauges.set_clock_skew(replica.time.own_skew(clock::read()));
                    self.report(replica);
                }),
            }
        }
    }

    fn clocks_due(&self) -> (Moment, Vec<Name>) {
        let now = clock::read();
        let due = self.with_replica(|it| it.is_in_primary().then(|| it.time.take_due(now)));
        (now, due.unwrap_or_default())
    }

    async fn read_clock(&self, peer: Name, asked: Moment) {
        let wall_us = self.shard.peers.ask_the_time(&peer).await;
        self.with_replica(|replica| replica.time.hear(&peer, asked, wall_us, clock::read()));
    }

    fn poll(&self, cx: &mut Context<'_>, replica: &mut Replica) -> Poll<()> {
        while let Some(update) = ready!(replica.poll_next(cx)) {
            self.handle(replica, update);
        }
        Poll::Ready(())
    }

    fn handle(&self, replica: &mut Replica, update: Update) {
        let was_halted = replica.state.halted;
        let is_view = matches!(update, Update::View(_));
        let moves = is_view
            || matches!(
                update,
                Update::Moved(_) | Update::Minority | Update::Primary | Update::Excluded
            );
        replica.handle(update);
        if moves {
            self.shard.set_route(match replica.route() {
                Route::Minority if self.is_shrinking_to_one(replica) => Route::Loading,
                route => route,
            });
        }
        if replica.state.halted && !was_halted && replica.state.unreadable.is_none() {
            tracing::error!(group = %self.shard.name, "data may have been lost: halted until refilled and resumed");
        }
        if is_view || replica.state.halted != was_halted {
            self.report(replica);
        }
    }

    /// Reporting wakes the protocol's driver, so an idle server must not do it at every sweep.
    fn report(&self, replica: &Replica) {
        let mut reported = self.reported.lock().expect("nothing panics while holding this lock");
        let (group, state) = (&self.shard.name, &replica.state);
        let now = match replica.view() {
            Some(view) => match health::of(group, view.id.epoch, state, &replica.settings) {
                AppState::Serving => health::of_clocks(&replica.time, clock::read()),
                trouble => trouble,
            },
            None if state.halted == matches!(*reported, AppState::Halted(_)) => return,
            // A joiner counts as ready a moment before it handles its view, unless it has said this.
            None if state.halted => AppState::Halted(match &state.unreadable {
                Some(why) => format!(
                    "it cannot read a snapshot, which is damaged or is another build's: {why}"
                ),
                None => "it is joining a halted group".into(),
            }),
            None => AppState::Serving,
        };
        if *reported != now {
            replica.group().report(now.clone());
            *reported = now;
        }
    }

    /// A group of two shrinks to one by forming anew. The minority on the way is expected, and over
    /// in a moment, so requests wait for it.
    fn is_shrinking_to_one(&self, replica: &Replica) -> bool {
        let (server, fleet) = (&self.shard.server, self.shard.server.fleet());
        replica.view().is_some_and(|view| view.configuration.roster.len() == 2)
            && fleet.group(&self.shard.name).is_some_and(|it| it.roster == [server.name().clone()])
    }

    fn with_replica<T>(&self, act: impl FnOnce(&mut Replica) -> T) -> T {
        act(self.shard.replica().as_mut().expect("the replica is there for the whole stay"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_group_that_a_reload_has_just_taken_away_does_not_end_the_server() {
        let address = format!("127.0.0.1:{}", viewsync_ops::free_ports(1).unwrap());
        let fleet =
            viewsync::Fleet::builder("test").server("a", address).server("b", "127.0.0.1:1");
        let server =
            Server::start(fleet.group("moved", ["b"]).build().unwrap(), "a").await.unwrap();
        for group in ["moved", "deleted"] {
            assert!(matches!(join(&server, &group.parse().unwrap()), Ok(None)), "{group}");
        }
    }
}

#[cfg(test)]
mod readiness_tests;
