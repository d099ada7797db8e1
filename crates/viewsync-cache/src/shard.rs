//! One group as this server sees it, member or not: knows the view, and sees a batch through
//! broken connections and view changes on its way to an owner.

use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use viewsync::{Name, Origin, Server, View, ViewId};

use crate::ledger::{BatchId, Fate};
use crate::op::{Replies, Reply, error};
use crate::replica::{Pending, Replica, at_once};
use crate::survey::Surveyor;
use crate::wire::{Answer, Batch, PATIENCE, Question, Route};

/// The longest pause before asking again.
pub const POLL_EVERY: Duration = Duration::from_millis(25);
/// A server in a minority may just have been quicker to answer than those in the majority.
const BELIEVE_MINORITY_AFTER: Duration = Duration::from_secs(1);

pub struct Shard {
    pub name: Name,
    server: Server,
    pub surveyor: Arc<Surveyor>,
    /// `None` while this server is not on the group's roster.
    replica: Mutex<Option<Replica>>,
    route: watch::Sender<Route>,
    /// Tells a server that is not a member that its route may be out of date.
    doubt: Notify,
}

impl Shard {
    pub fn new(name: Name, surveyor: Arc<Surveyor>) -> Shard {
        let (replica, route, doubt) = Default::default();
        Shard { name, server: surveyor.server.clone(), surveyor, replica, route, doubt }
    }

    pub fn replica(&self) -> MutexGuard<'_, Option<Replica>> {
        self.replica.lock().expect("a panic in a replica ends the process")
    }

    pub fn route(&self) -> Route {
        self.route.borrow().clone()
    }

    pub fn set_route(&self, route: Route) {
        self.route.send_replace(route);
    }

    /// While this server is not on the agreed roster, asks others for the view, from when a request
    /// is slow or turned back until all are done. So it forwards while it joins, and as it leaves.
    ///
    /// It also asks for as long as it believes that there is no majority. Requests are then refused
    /// without being sent, so none of them would ever show that the majority is back.
    pub async fn watch_from_outside(&self) {
        for turn in 0.. {
            // Batches in flight each hold a receiver, and may be waiting for a view to end.
            if self.route.receiver_count() == 0 {
                let mut routes = self.route.subscribe();
                tokio::select! {
                    () = self.doubt.notified() => {}
                    _ = routes.wait_for(|route| matches!(route, Route::Minority)) => {}
                }
            }
            if self.is_outside()
                && let Some(heard) = self.find_view(turn).await
                && self.is_outside()
            {
                let known = self.route.borrow().view_id();
                if self.replica().is_some() && heard.configuration.lists(self.server.name()) {
                    self.set_route(Route::Loading);
                } else if known.is_none_or(|it| it.epoch != heard.id.epoch || it < heard.id) {
                    self.set_route(Route::Primary(heard));
                }
            }
            sleep(POLL_EVERY).await;
        }
    }

    fn is_outside(&self) -> bool {
        match self.replica().as_ref().map(Replica::route) {
            None => true,
            Some(Route::Loading) => {
                let status =
                    self.server.status().groups.into_iter().find(|it| it.group == self.name);
                !status
                    .and_then(|it| it.configuration)
                    .is_some_and(|it| it.lists(self.server.name()))
            }
            Some(Route::Minority | Route::Primary(_)) => false,
        }
    }

    /// Each turn starts with another server, so that one which lags cannot hide a new view. `None` if
    /// there is news of whom to ask.
    async fn find_view(&self, turn: usize) -> Option<Arc<View>> {
        let began = Instant::now();
        let (mut fleets, mut atlas) = (self.server.watch_fleet(), self.surveyor.atlas.watch());
        let mut servers = self.likely_members();
        let first = turn % servers.len().max(1);
        servers.rotate_left(first);
        let accept = |answer| match answer {
            Answer::Route(Route::Primary(view)) => Some(view),
            Answer::Route(Route::Minority)
                if began.elapsed() > BELIEVE_MINORITY_AFTER && self.is_outside() =>
            {
                self.set_route(Route::Minority);
                None
            }
            _ => None,
        };
        tokio::select! {
            view = self.canvass(&servers, || Question::Route, accept) => Some(view),
            _ = fleets.changed() => None,
            _ = atlas.changed() => None,
        }
    }

    fn likely_members(&self) -> Vec<Name> {
        let mut servers = self.surveyor.atlas.holders(&self.name);
        servers
            .extend(self.server.fleet().group(&self.name).iter().flat_map(|it| it.roster.clone()));
        if let Route::Primary(view) = self.route() {
            servers.extend(view.configuration.roster.iter().cloned());
        }
        servers.sort();
        servers.dedup();
        servers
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
    /// the owner can say, and afterwards any member of a later view can. `None` if none can be asked.
    async fn fate(&self, view: &View, id: BatchId) -> Option<Replies> {
        // After a crash the view ends at once, and then a member need ask nobody but itself.
        let _ = timeout(POLL_EVERY, self.end_of(view.id)).await;
        let accept = |answer| match answer {
            Answer::Fate(Fate::Applied(replies)) => Some(Some(replies)),
            Answer::Fate(Fate::NotApplied) => Some(Some(Replies::new())),
            Answer::Fate(Fate::Forgotten) => Some(None),
            _ => None,
        };
        let mut routes = self.route.subscribe();
        loop {
            // Later writes are waiting behind these, so this must not wait for an answer that cannot come.
            let route = routes.borrow_and_update().clone();
            let latest = match &route {
                Route::Loading => view,
                Route::Primary(now)
                    if now.id.epoch == view.id.epoch || now.origin == Origin::NothingLost =>
                {
                    now
                }
                Route::Primary(_) | Route::Minority => return None,
            };
            let mut witnesses: Vec<_> = latest.members.iter().map(|it| it.server.clone()).collect();
            let owner = &view.members[id.owner].server;
            witnesses.sort_by_key(|witness| (witness != self.server.name(), witness != owner));
            tokio::select! {
                replies = self.canvass(&witnesses, || Question::Fate(view.id, id), accept) => return replies,
                _ = routes.changed() => {}
            }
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
            self.surveyor.peers.ask(server, Some(&self.name), question).await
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
        let (atlas, me) = (&self.surveyor.atlas, self.server.name());
        let own = atlas.report_of(me).holdings.remove(group);
        let sighting = own.or_else(|| Some(atlas.groups(me).remove(group)?.holding));
        let has_been_seen = sighting.is_some();
        error(match (self.route(), sighting.and_then(|it| it.obstacle)) {
            (Route::Minority, _) => {
                format!("CLUSTERDOWN no majority of group {group} can be reached")
            }
            (_, Some(why)) => format!("CLUSTERDOWN group {group} is not serving yet: {why}"),
            (Route::Loading, _) if !has_been_seen => {
                format!(
                    "LOADING none of the servers in this one's fleet file has group {group} running"
                )
            }
            (Route::Loading, _) => {
                format!("LOADING this server has not caught up with group {group}")
            }
            (Route::Primary(_), _) => {
                format!("CLUSTERDOWN the key's owner in {group} does not answer")
            }
        })
    }
}
