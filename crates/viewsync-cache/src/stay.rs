//! This server's part in a group, for as long as a roster lists it: feeds the replica its events,
//! opens the group, and tells operators and other servers how it is doing.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{MissedTickBehavior, interval, sleep};
use viewsync::{AppState, Event, Events, Group, Identity};

use crate::atlas::Holding;
use crate::layout::Share;
use crate::metrics::Metrics;
use crate::opening::{self, OpenedFiles};
use crate::replica::Replica;
use crate::shard::Shard;
use crate::wire::Route;

const WHY_HALTED: &str = "data may have been lost, so its keys are refused until RESUME";
const SWEEP_EVERY: Duration = Duration::from_millis(50);
const TRY_OPENING_EVERY: Duration = Duration::from_millis(100);

struct Stay<'a> {
    shard: &'a Shard,
    group: Group,
    opened: &'a OpenedFiles,
    new_view: Notify,
    /// Why the group has not opened.
    obstacle: watch::Sender<Option<String>>,
}

/// Joins the group whenever the agreed roster or the wanted one lists this server.
pub async fn run(shard: &Shard, metrics: &Metrics, opened: &OpenedFiles) -> anyhow::Result<()> {
    let server = &shard.surveyor.server;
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
        let (new_view, obstacle) = Default::default();
        let stay = Stay { shard, group, opened, new_view, obstacle };
        tokio::select! {
            ended = stay.follow(events, metrics) => ended?,
            never = stay.open() => match never {},
        }
        shard.replica().take().into_iter().for_each(|mut replica| replica.state.reset());
        shard.surveyor.atlas.record_holding(server.name(), &shard.name, None);
    }
}

impl Stay<'_> {
    /// Returns when the server has left the group.
    async fn follow(&self, mut events: Events, metrics: &Metrics) -> anyhow::Result<()> {
        let gauges = metrics.group(&self.shard.name);
        let (mut atlas, mut obstacle) =
            (self.shard.surveyor.atlas.watch(), self.obstacle.subscribe());
        let mut sweeps = interval(SWEEP_EVERY);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                event = events.next() => match event {
                    Some(event) => self.with_replica(|replica| self.handle(replica, event))?,
                    None => return Ok(()),
                },
                _ = atlas.changed() => self.with_replica(|replica| self.publish(replica)),
                _ = obstacle.changed() => self.with_replica(|replica| self.publish(replica)),
                _ = sweeps.tick() => self.with_replica(|replica| {
                    replica.sweep();
                    gauges.measure(&replica.state.store, replica.settings.max_memory_mib);
                }),
            }
        }
    }

    fn handle(&self, replica: &mut Replica, event: Event<'_>) -> anyhow::Result<()> {
        let standing = |it: &Replica| (it.state.halted, it.state.share.is_some());
        let was = standing(replica);
        let is_view = matches!(event, Event::View { .. });
        let moves = is_view || matches!(event, Event::Minority | Event::Primary | Event::Excluded);
        replica.handle(event)?;
        if moves {
            self.shard.set_route(match replica.route() {
                Route::Minority if self.is_shrinking_to_one(replica) => Route::Loading,
                route => route,
            });
        }
        if is_view {
            self.new_view.notify_one();
        }
        if replica.state.halted && !was.0 {
            tracing::error!(group = %self.shard.name, "data may have been lost: halted until RESUME");
        }
        if is_view || standing(replica) != was {
            self.publish(replica);
        }
        Ok(())
    }

    /// A group of two shrinks to one by forming anew. The minority on the way is expected, and over
    /// in a moment, so requests wait for it.
    fn is_shrinking_to_one(&self, replica: &Replica) -> bool {
        let (server, fleet) = (&self.shard.surveyor.server, self.shard.surveyor.server.fleet());
        replica.view().is_some_and(|view| view.configuration.roster.len() == 2)
            && fleet.group(&self.shard.name).is_some_and(|it| it.roster == [server.name().clone()])
    }

    /// Does this member's part in opening the group, whenever it is in a view of one that is closed.
    async fn open(&self) -> Infallible {
        let (group, surveyor) = (&self.shard.name, &self.shard.surveyor);
        loop {
            let Some((view, share)) = self.with_replica(|replica| replica.unopened()) else {
                self.new_view.notified().await;
                continue;
            };
            if self.was_opened(view.identity, &share) {
                self.with_replica(|replica| replica.open(view.id));
            } else {
                let obstacle = opening::obstacle(surveyor, group, view.identity, &share).await;
                if obstacle.is_none() {
                    self.with_replica(|replica| replica.vote_to_open(view.id));
                }
                if self.obstacle.send_replace(obstacle.clone()) != obstacle {
                    obstacle.inspect(|why| tracing::info!(%group, "not serving yet: {why}"));
                }
            }
            sleep(TRY_OPENING_EVERY).await;
        }
    }

    fn was_opened(&self, identity: Identity, share: &Share) -> bool {
        let own = self.shard.surveyor.atlas.report_of(self.shard.surveyor.server.name());
        own.holdings
            .get(&self.shard.name)
            .is_some_and(|it| it.is_open && it.identity == identity && it.share == *share)
    }

    fn publish(&self, replica: &mut Replica) {
        let (group, atlas) = (&self.shard.name, &self.shard.surveyor.atlas);
        let me = self.shard.surveyor.server.name();
        let identity = replica.view().map(|view| view.identity);
        if let Some(identity) = identity {
            let share = replica.state.share.as_ref().unwrap_or(&replica.settings.share).clone();
            let was_opened = self.was_opened(identity, &share);
            let is_open = was_opened || replica.state.share.is_some();
            if is_open && !was_opened {
                self.opened.add(group, identity);
            }
            let obstacle = self.obstacle.borrow().clone().filter(|_| !is_open);
            atlas.record_holding(
                me,
                group,
                Some(Holding { identity, share, has_keys: true, is_open, obstacle }),
            );
        }

        // Two groups can both have opened only if neither knew of the other. Both stop when they do.
        replica.rivalry = replica.state.share.as_ref().and_then(|share| {
            let rivals = atlas.rivals(group, identity, share);
            let (rival, it) =
                rivals.iter().find(|(_, it)| it.holding.is_open && it.holding.has_keys)?;
            Some(format!("shares keys with group {rival}, at {}: remove one", it.server))
        });
        let obstacle = self.obstacle.borrow().clone().filter(|_| replica.state.share.is_none());
        self.group.report(match (&replica.rivalry, obstacle) {
            (Some(rivalry), _) => AppState::Halted(rivalry.clone()),
            _ if replica.state.halted => AppState::Halted(WHY_HALTED.into()),
            (_, Some(obstacle)) => AppState::Degraded(format!("not serving yet: {obstacle}")),
            _ => AppState::Serving,
        });
    }

    fn with_replica<T>(&self, act: impl FnOnce(&mut Replica) -> T) -> T {
        act(self.shard.replica().as_mut().expect("the replica is there for the whole stay"))
    }
}
