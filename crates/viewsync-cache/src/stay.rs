//! This server's part in a group, for as long as a roster lists it: feeds the replica its events, and
//! tells operators how it is doing.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{MissedTickBehavior, interval};
use viewsync::{AppState, Event, Events, Group};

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
    group: Group,
    /// What operators were last told.
    reported: Mutex<AppState>,
}

/// Joins the group whenever the agreed roster or the wanted one lists this server.
pub async fn run(shard: &Shard, metrics: &Metrics) -> anyhow::Result<()> {
    let server = &shard.server;
    let mut fleets = server.watch_fleet();
    loop {
        fleets.mark_unchanged();
        if !server.groups().contains(&shard.name) {
            fleets.changed().await?;
            continue;
        }
        let (group, events) = match server.join(&shard.name) {
            Err(viewsync::Error::Stopped) => return Ok(()),
            joined => joined?,
        };
        *shard.replica() = Some(Replica::new(group.clone()));
        tokio::select! {
            ended = Stay { shard, group, reported: Mutex::default() }.follow(events, metrics) => ended?,
            never = shard.learn_what_the_file_lacks() => match never {},
        }
        shard.replica().take().into_iter().for_each(|mut replica| replica.state.reset());
    }
}

impl Stay<'_> {
    /// Returns when the server has left the group.
    async fn follow(self, mut events: Events, metrics: &Metrics) -> anyhow::Result<()> {
        let gauges = metrics.group(&self.shard.name);
        let mut sweeps = interval(SWEEP_EVERY);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                event = events.next() => match event {
                    Some(event) => self.with_replica(|replica| self.handle(replica, event))?,
                    None => return Ok(()),
                },
                _ = sweeps.tick() => self.with_replica(|replica| {
                    if replica.sweep() {
                        sweeps.reset_after(SWEEP_AGAIN_AFTER);
                    }
                    gauges.measure(&replica.state.store, replica.settings.max_memory_mib);
                    self.report(replica);
                }),
            }
        }
    }

    fn handle(&self, replica: &mut Replica, event: Event<'_>) -> anyhow::Result<()> {
        let was_halted = replica.state.halted;
        let is_view = matches!(event, Event::View { .. });
        let moves = is_view || matches!(event, Event::Minority | Event::Primary | Event::Excluded);
        replica.handle(event)?;
        if moves {
            self.shard.set_route(match replica.route() {
                Route::Minority if self.is_shrinking_to_one(replica) => Route::Loading,
                route => route,
            });
        }
        if replica.state.halted && !was_halted {
            tracing::error!(group = %self.shard.name, "data may have been lost: halted until refilled and resumed");
        }
        if is_view || replica.state.halted != was_halted {
            self.report(replica);
        }
        Ok(())
    }

    /// Reporting wakes the protocol's driver, so an idle server must not do it at every sweep.
    fn report(&self, replica: &Replica) {
        let Some(view) = replica.view() else { return };
        let now = health::of(&self.shard.name, view.id.epoch, &replica.state, &replica.settings);
        let mut reported = self.reported.lock().expect("nothing panics while holding this lock");
        if *reported != now {
            self.group.report(now.clone());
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
