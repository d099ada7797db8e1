//! One group as this server sees it, member or not: finds a key's owner, and sees a request
//! through any view changes on its way.

use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use viewsync::{Event, Fleet, Member, Name, Server, View, ViewId};

use crate::layout::{GroupSettings, owner_of};
use crate::ledger::{Fate, RequestId};
use crate::op::{Reply, error};
use crate::peers::Peers;
use crate::replica::{Pending, Replica, at_once};
use crate::wire::{Answer, PATIENCE, Question, Request, Route};

const SWEEP_EVERY: Duration = Duration::from_millis(50);
/// The longest pause before asking again.
const POLL_EVERY: Duration = Duration::from_millis(25);
/// How long to wait for one server, when any of several would do.
const MOVE_ON_AFTER: Duration = Duration::from_millis(200);
/// A server in a minority may just have been quicker to answer than those in the majority.
const BELIEVE_MINORITY_AFTER: Duration = Duration::from_secs(1);

pub struct Shard {
    pub name: Name,
    server: Server,
    peers: Arc<Peers>,
    /// `None` while this server is not on the group's roster.
    replica: Mutex<Option<Replica>>,
    route: watch::Sender<Route>,
    /// Tells a server that is not a member that its route may be out of date.
    doubt: Notify,
}

impl Shard {
    pub fn new(name: Name, server: Server, peers: Arc<Peers>) -> Shard {
        let (replica, route, doubt) = Default::default();
        Shard { name, server, peers, replica, route, doubt }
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
        *self.replica() = Some(Replica::new(group, settings, layout));
        self.route.send_replace(Route::Loading);
        let mut sweeps = interval(SWEEP_EVERY);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let event = tokio::select! {
                event = events.next() => event,
                _ = sweeps.tick() => {
                    self.replica().as_mut().map(Replica::sweep);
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
            }
        }
    }

    /// Asks the roster for the view, from when a request is slow or turned back until all are done.
    async fn watch_from_outside(&self) {
        for turn in 0.. {
            // Requests in flight each hold a receiver, and may be waiting for a view to end.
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
        loop {
            let mut roster = self.roster(&self.server.fleet());
            let first = turn % roster.len().max(1);
            roster.rotate_left(first);
            let mut minority = false;
            for server in &roster {
                match timeout(MOVE_ON_AFTER, self.ask(server, None, Question::Route)).await {
                    Ok(Answer::Route(Route::Primary(view))) => return view,
                    Ok(Answer::Route(Route::Minority)) => minority = true,
                    _ => {}
                }
            }
            if minority && began.elapsed() > BELIEVE_MINORITY_AFTER {
                self.route.send_replace(Route::Minority);
            }
            sleep(POLL_EVERY).await;
        }
    }

    fn roster(&self, fleet: &Fleet) -> Vec<Name> {
        fleet.group(&self.name).map(|group| group.roster.clone()).unwrap_or_default()
    }

    /// Carries out a client's request exactly once, or says that it was not, or that nobody knows.
    pub async fn execute(&self, request: Request) -> Reply {
        let mut in_doubt = false;
        match timeout(PATIENCE, self.attempt(&request, &mut in_doubt)).await {
            Ok(Some(reply)) => reply,
            _ if in_doubt => error("INDOUBT the write may or may not have happened"),
            _ => self.unavailable(),
        }
    }

    /// `None` if this server has lost the majority.
    async fn attempt(&self, request: &Request, in_doubt: &mut bool) -> Option<Reply> {
        let mut pause = Duration::from_millis(1);
        loop {
            let view = self.view().await?;
            let owner = owner_of(&request.key, view.members.len());
            let Member { server, process, .. } = &view.members[owner];
            let question = Question::Execute(view.id, request.clone());
            *in_doubt = !request.op.is_read();
            let answer = tokio::select! {
                biased;
                answer = self.ask(server, Some(*process), question) => answer,
                () = self.end_of(view.id) => Answer::Lost,
            };
            if let Answer::Reply(reply) = answer {
                return Some(reply);
            }
            self.doubt.notify_one();
            if *in_doubt
                && !matches!(answer, Answer::Retry)
                && let Fate::Applied(reply) = self.fate(&view, owner, request.id).await?
            {
                return Some(reply);
            }
            *in_doubt = false;
            let _ = timeout(pause, self.end_of(view.id)).await;
            pause = POLL_EVERY.min(pause * 2);
        }
    }

    /// Finds out what became of a write that its owner did not answer.
    async fn fate(&self, view: &View, owner: usize, id: RequestId) -> Option<Fate> {
        self.end_of(view.id).await;
        // Nearest first, and last the owner, which is the likeliest to be gone.
        let members = view.members.iter().map(|member| &member.server);
        let others = members.cycle().skip(owner + 1).take(view.members.len());
        let witnesses: Vec<&Name> = std::iter::once(self.server.name()).chain(others).collect();
        while !matches!(self.route(), Route::Minority) {
            for witness in &witnesses {
                let asked =
                    timeout(MOVE_ON_AFTER, self.ask(witness, None, Question::Fate(view.id, id)));
                if let Ok(Answer::Fate(fate @ (Fate::Applied(_) | Fate::NotApplied))) = asked.await
                {
                    return Some(fate);
                }
            }
            sleep(POLL_EVERY).await;
        }
        None
    }

    pub async fn resume(&self) -> Reply {
        let Ok(Some(view)) = timeout(PATIENCE, self.view()).await else {
            return self.unavailable();
        };
        let Some(resumed) = self.replica().as_ref().map(|own| own.resume(view.id)) else {
            return error(format!("ERR send this to a member, such as {}", view.members[0].server));
        };
        match resumed.await {
            Answer::Reply(reply) => reply,
            _ => error("TRYAGAIN the view changed, so the group may still be halted"),
        }
    }

    pub fn answer(&self, question: Question) -> Pending {
        self.replica().as_mut().map_or_else(|| at_once(Answer::Retry), |own| own.answer(question))
    }

    async fn ask(&self, server: &Name, process: Option<u64>, question: Question) -> Answer {
        if server == self.server.name() {
            self.answer(question).await
        } else {
            self.peers.ask(server, process, &self.name, question).await
        }
    }

    /// Waits for there to be a view. `None` in a minority.
    async fn view(&self) -> Option<Arc<View>> {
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
        // Only once: a backlog of requests that kept waking would slow down its own recovery.
        if timeout(POLL_EVERY, &mut ended).await.is_err() {
            self.doubt.notify_one();
            let _ = ended.await;
        }
    }

    fn unavailable(&self) -> Reply {
        let group = &self.name;
        error(match self.route() {
            Route::Loading => format!("LOADING this server has not caught up with group {group}"),
            Route::Minority => format!("CLUSTERDOWN no majority of group {group} can be reached"),
            Route::Primary(_) => format!("CLUSTERDOWN the key's owner in {group} does not answer"),
        })
    }
}
