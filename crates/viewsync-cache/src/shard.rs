//! One group as this server sees it, member or not: knows the view, and sees a batch through
//! broken connections and view changes on its way to an owner.

use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use viewsync::{AppState, Event, Fleet, Name, Server, View, ViewId};

use crate::layout::GroupSettings;
use crate::ledger::{BatchId, Fate};
use crate::metrics::Metrics;
use crate::op::{Replies, Reply, error};
use crate::peers::Peers;
use crate::replica::{Pending, Replica, at_once};
use crate::wire::{Answer, Batch, PATIENCE, Question, Route};

const WHY_HALTED: &str = "data may have been lost, so its keys are refused until RESUME";
const SWEEP_EVERY: Duration = Duration::from_millis(50);
/// The longest pause before asking again.
pub const POLL_EVERY: Duration = Duration::from_millis(25);
/// A server in a minority may just have been quicker to answer than those in the majority.
const BELIEVE_MINORITY_AFTER: Duration = Duration::from_secs(1);

pub struct Shard {
    pub name: Name,
    server: Server,
    peers: Arc<Peers>,
    metrics: Arc<Metrics>,
    /// `None` while this server is not on the group's roster.
    replica: Mutex<Option<Replica>>,
    route: watch::Sender<Route>,
    /// Tells a server that is not a member that its route may be out of date.
    doubt: Notify,
}

impl Shard {
    pub fn new(name: Name, server: Server, peers: Arc<Peers>, metrics: Arc<Metrics>) -> Shard {
        let (replica, route, doubt) = Default::default();
        Shard { name, server, peers, metrics, replica, route, doubt }
    }

    pub fn replica(&self) -> MutexGuard<'_, Option<Replica>> {
        self.replica.lock().expect("a panic in a replica ends the process")
    }

    pub fn route(&self) -> Route {
        self.route.borrow().clone()
    }

    /// Takes part in the group whenever the roster lists this server, and watches it otherwise.
    pub async fn run(&self, settings: GroupSettings, layout: u64) -> anyhow::Result<()> {
        let mut fleet = self.server.watch_fleet();
        loop {
            if self.roster(&fleet.borrow_and_update()).contains(self.server.name()) {
                self.take_part(settings.clone(), layout).await?;
            }
            tokio::select! {
                changed = fleet.changed() => changed?,
                () = self.watch_from_outside() => {}
            }
        }
    }

    async fn take_part(&self, settings: GroupSettings, layout: u64) -> anyhow::Result<()> {
        let (group, mut events) = match self.server.join(&self.name) {
            Err(viewsync::Error::Stopped) => return Ok(()),
            joined => joined?,
        };
        let gauges = self.metrics.group(&self.name, settings.max_memory_mib);
        *self.replica() = Some(Replica::new(group.clone(), settings, layout));
        self.route.send_replace(Route::Loading);
        let mut sweeps = interval(SWEEP_EVERY);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let event = tokio::select! {
                event = events.next() => event,
                _ = sweeps.tick() => {
                    if let Some(replica) = self.replica().as_mut() {
                        replica.sweep();
                        gauges.measure(&replica.state.store);
                    }
                    continue;
                }
            };
            let mut held = self.replica();
            let (Some(event), Some(replica)) = (event, held.as_mut()) else {
                *held = None;
                return Ok(());
            };
            let (is_message, was_halted) =
                (matches!(event, Event::Message { .. }), replica.state.halted);
            replica.handle(event)?;
            if !is_message {
                self.route.send_replace(replica.route());
            }
            if replica.state.halted && !was_halted {
                tracing::error!(group = %self.name, "data may have been lost: halted until RESUME");
                group.report(AppState::Halted(WHY_HALTED.into()));
            } else if was_halted && !replica.state.halted {
                group.report(AppState::Serving);
            }
        }
    }

    /// Asks the roster for the view, from when a request is slow or turned back until all are done.
    async fn watch_from_outside(&self) {
        for turn in 0.. {
            // Batches in flight each hold a receiver, and may be waiting for a view to end.
            if self.route.receiver_count() == 0 {
                self.doubt.notified().await;
            }
            let heard = self.find_view(turn).await;
            let known = self.route.borrow().view_id();
            if known.is_none_or(|known| known.epoch != heard.id.epoch || known < heard.id) {
                self.route.send_replace(Route::Primary(heard));
            }
            sleep(POLL_EVERY).await;
        }
    }

    /// Each turn starts with another server, so that one which lags cannot hide a new view.
    async fn find_view(&self, turn: usize) -> Arc<View> {
        let began = Instant::now();
        let mut roster = self.roster(&self.server.fleet());
        let first = turn % roster.len().max(1);
        roster.rotate_left(first);
        let accept = |answer| match answer {
            Answer::Route(Route::Primary(view)) => Some(view),
            Answer::Route(Route::Minority) if began.elapsed() > BELIEVE_MINORITY_AFTER => {
                self.route.send_replace(Route::Minority);
                None
            }
            _ => None,
        };
        self.canvass(&roster, || Question::Route, accept).await
    }

    /// Asks ever more of these servers, over and over, until one has an acceptable answer.
    async fn canvass<T>(
        &self,
        servers: &[Name],
        question: impl Fn() -> Question,
        accept: impl Fn(Answer) -> Option<T>,
    ) -> T {
        let (question, accept) = (&question, &accept);
        let mut polls = FuturesUnordered::new();
        for (turn, server) in (0..).zip(servers) {
            polls.push(async move {
                if turn > 0 {
                    sleep(turn * POLL_EVERY).await;
                }
                loop {
                    match accept(self.ask(server, question()).await) {
                        Some(accepted) => return accepted,
                        None => sleep(POLL_EVERY).await,
                    }
                }
            });
        }
        match polls.next().await {
            Some(accepted) => accepted,
            None => std::future::pending().await,
        }
    }

    fn roster(&self, fleet: &Fleet) -> Vec<Name> {
        fleet.group(&self.name).map(|group| group.roster.clone()).unwrap_or_default()
    }

    /// Hands a batch to its owner, once. `None` if there is no telling what became of it.
    pub async fn carry(&self, view: &View, owner: usize, batch: Batch) -> Option<Replies> {
        let (id, question) = (batch.id, Question::Execute(view.id, batch));
        let carried = async {
            let answer = tokio::select! {
                biased;
                answer = self.ask(&view.members[owner].server, question) => answer,
                () = self.end_of(view.id) => Answer::Lost,
            };
            if let Answer::Replies(replies) = answer {
                return Some(replies);
            }
            self.doubt.notify_one();
            match id {
                Some(id) if !matches!(answer, Answer::Retry) => self.fate(view, id).await,
                _ => Some(Replies::new()),
            }
        };
        timeout(PATIENCE, carried).await.ok()?
    }

    /// Finds out what became of writes that their owner did not answer. While the view lasts only
    /// the owner can say, and afterwards any member can. `None` if none of them is left to ask.
    async fn fate(&self, view: &View, id: BatchId) -> Option<Replies> {
        // After a crash the view ends at once, and then a member need ask nobody but itself.
        let _ = timeout(POLL_EVERY, self.end_of(view.id)).await;
        let mut witnesses: Vec<Name> = view.members.iter().map(|it| it.server.clone()).collect();
        witnesses.rotate_left(id.owner);
        witnesses.sort_by_key(|witness| witness != self.server.name());
        let accept = |answer| match answer {
            Answer::Fate(Fate::Applied(replies)) => Some(Some(replies)),
            Answer::Fate(Fate::NotApplied) => Some(Some(Replies::new())),
            Answer::Fate(Fate::Forgotten) => Some(None),
            _ => None,
        };
        // Later writes are waiting behind these, so this must not wait for an answer that cannot come.
        let is_hopeless = |route: &Route| match route {
            Route::Loading => false,
            Route::Minority => true,
            Route::Primary(now) => {
                now.id.epoch != view.id.epoch
                    || !now.members.iter().any(|member| view.members.contains(member))
            }
        };
        let mut routes = self.route.subscribe();
        tokio::select! {
            replies = self.canvass(&witnesses, || Question::Fate(view.id, id), accept) => replies,
            _ = routes.wait_for(is_hopeless) => None,
        }
    }

    pub async fn resume(&self) -> Reply {
        let Ok(Some(view)) = timeout(PATIENCE, self.view()).await else {
            return self.unavailable();
        };
        let Some(resumed) = self.replica().as_ref().map(|own| own.resume(view.id)) else {
            return error(format!("ERR send this to a member, such as {}", view.members[0].server));
        };
        match resumed.await {
            Answer::Replies(_) => Reply::Ok,
            _ => error("TRYAGAIN the view changed, so the group may still be halted"),
        }
    }

    pub fn answer(&self, question: Question) -> Pending {
        self.replica().as_mut().map_or_else(|| at_once(Answer::Retry), |own| own.answer(question))
    }

    async fn ask(&self, server: &Name, question: Question) -> Answer {
        if server == self.server.name() {
            self.answer(question).await
        } else {
            self.peers.ask(server, &self.name, question).await
        }
    }

    /// Waits for there to be a view. `None` in a minority.
    pub async fn view(&self) -> Option<Arc<View>> {
        let mut route = self.route();
        if let Route::Loading = route {
            self.doubt.notify_one();
            let mut routes = self.route.subscribe();
            route = routes.wait_for(|route| !matches!(route, Route::Loading)).await.ok()?.clone();
        }
        if let Route::Primary(view) = route { Some(view) } else { None }
    }

    async fn end_of(&self, view: ViewId) {
        let mut routes = self.route.subscribe();
        let mut ended = pin!(routes.wait_for(|now| now.view_id() != Some(view)));
        if timeout(POLL_EVERY, &mut ended).await.is_err() {
            self.doubt.notify_one();
            let _ = ended.await;
        }
    }

    pub fn unavailable(&self) -> Reply {
        let group = &self.name;
        error(match self.route() {
            Route::Loading => format!("LOADING this server has not caught up with group {group}"),
            Route::Minority => format!("CLUSTERDOWN no majority of group {group} can be reached"),
            Route::Primary(_) => format!("CLUSTERDOWN the key's owner in {group} does not answer"),
        })
    }
}
