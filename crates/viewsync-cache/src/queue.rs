//! Gathers this server's requests for one group into batches, with one under way for each partition.
//!
//! Whatever arrives meanwhile makes up the next. So the further behind a server is, the less each
//! request costs it, and requests for one key keep their order without waiting for each other.
//!
//! A batch whose fate is in doubt is set aside. Only later requests for its own keys wait for it. If it is
//! given up on, it may still be on its way, so nothing more goes to that owner until the owner has fenced it off.

use std::cell::Cell;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use viewsync::ViewId;
use viewsync::owners::{Assignment, Term};
use viewsync_resp::Account;

use crate::backlog::{Backlog, OfClient};
use crate::era::outdated_error;
use crate::forwarding::{Doubt, Trip};
use crate::ledger::BatchId;
use crate::op::{Replies, Reply, error};
use crate::shard::{Shard, longer};
use crate::silence::SUSPECT_AFTER;
use crate::wire::{BATCH_BYTES, Batch, PATIENCE, Request, Route};

pub const BUSY: &str = "BUSY overloaded";
const EXPIRE_EVERY: Duration = Duration::from_millis(100);
/// A request with less time left than this, and than half of its time, is refused. Sent, it might be under
/// way when it is due, and so be in doubt although every attempt had been turned back.
const TOO_LATE_TO_SEND: Duration = Duration::from_millis(500);
/// With this many batches given up on, those of other epochs than the latest one's are forgotten.
const MANY_GIVEN_UP: usize = 256;
/// A group counts as failing for so long after a request for it has run out of time.
const FAILING_FOR: Duration = Duration::from_secs(1);
/// The least that a request is then given, if there is an owner that might answer it.
const LAST_CHANCE: Duration = Duration::from_millis(500);

/// A request, and the client that is waiting for it.
pub struct Job {
    request: Request,
    deadline: Instant,
    /// The longest that it may have waited at the client port, before its time began.
    waited: Duration,
    account: Arc<Account>,
    /// When its connection was opened.
    opened: Instant,
    takes_turns: bool,
    /// `None` once it has been answered.
    client: Option<oneshot::Sender<Reply>>,
}

impl Job {
    pub fn new(
        request: Request,
        account: Arc<Account>,
        client: oneshot::Sender<Reply>,
        opened: Instant,
    ) -> Job {
        let deadline = Instant::now() + PATIENCE;
        Job {
            request,
            deadline,
            waited: Duration::ZERO,
            account,
            opened,
            takes_turns: false,
            client: Some(client),
        }
    }

    /// Lets it pass other clients' requests. That is for a queue of reads alone: a client that has timed
    /// out expects a write on its new connection to follow the one on its old.
    pub fn taking_turns(self, takes_turns: bool) -> Job {
        Job { takes_turns, ..self }
    }

    pub fn having_waited(self, waited: Duration) -> Job {
        Job { waited, ..self }
    }

    /// A connection has only so many requests in flight, so more wait behind those for a group that is
    /// failing. That wait counts then. Otherwise only as much counts as a lookup might take, since
    /// a bulk load waits there too.
    fn held_for(&self, route: &Route, outlook: Outlook, served_at: Option<Instant>) -> Duration {
        let queued_at = self.queued_at();
        let least = if route.assignment().is_some() { LAST_CHANCE } else { Duration::ZERO };
        let tenth = route.holds_for() / 10;
        // An overloaded server reads requests and writes replies late.
        let lateness = if outlook.is_overloaded { tenth } else { Duration::ZERO };
        let is_served = served_at.is_some_and(|at| queued_at <= at + self.waited);
        match !is_served && outlook.failed_at.is_some_and(|at| queued_at < at + FAILING_FOR) {
            true => route.holds_for().saturating_sub(self.waited + lateness).max(least),
            false => route.holds_for() - self.waited.min(tenth) - lateness,
        }
    }

    fn queued_at(&self) -> Instant {
        self.deadline - PATIENCE
    }

    fn is_awaited(&self) -> bool {
        self.client.as_ref().is_some_and(|client| !client.is_closed())
    }

    fn answer(&mut self, reply: Reply) {
        let reply = match reply {
            Reply::Value(value) => self.account.hold(value).map(Reply::Value),
            small => Some(small),
        };
        self.client.take().zip(reply).map(|(client, reply)| client.send(reply));
    }

    /// Gives up on a request that its owner may have seen.
    fn abandon(&mut self, shard: &Shard) {
        self.answer(match self.request.op.is_read() {
            true => shard.unavailable(),
            false => error("INDOUBT the write may or may not have happened"),
        });
    }
}

/// What shortens the time that a group's requests are held for.
#[derive(Clone, Copy)]
struct Outlook {
    failed_at: Option<Instant>,
    is_overloaded: bool,
}

impl Outlook {
    fn of(shard: &Shard) -> Outlook {
        let failed_at = *shard.failed_at();
        Outlook { failed_at, is_overloaded: shard.peers.is_overloaded() }
    }
}

impl OfClient for Job {
    fn client(&self) -> usize {
        if self.takes_turns { Arc::as_ptr(&self.account).addr() } else { 0 }
    }
}

/// The requests for one partition.
#[derive(Default)]
struct Lane {
    waiting: Backlog<Job>,
    sent: Vec<Job>,
    /// With a batch, or with the pause after one that was turned back.
    busy: bool,
    pause: Duration,
    /// When its owner answered the last batch, if it did. For requests that had arrived by then it is not
    /// failing, whatever other lanes are.
    served_at: Option<Instant>,
}

/// How a lane's batch, or its pause, has ended.
struct Arrival<'a> {
    assignment: Arc<Assignment>,
    term: Term,
    end: End<'a>,
}

enum End<'a> {
    /// Requests that have no reply here are to be sent again.
    Replies(Replies),
    InDoubt(Doubt<'a>),
    /// A batch that was given up on can no longer overtake a later one.
    Fenced(BatchId),
}

struct Queue<'a> {
    shard: &'a Shard,
    /// The view whose partitions the lanes stand for.
    view: Option<ViewId>,
    lanes: Vec<Lane>,
    unsorted: Vec<Job>,
    /// One for each busy lane.
    under_way: FuturesUnordered<BoxFuture<'a, Arrival<'a>>>,
    /// The batches in doubt, the search for each one's fate, and their keys.
    set_aside: Vec<(BatchId, Term, Vec<Job>)>,
    searches: FuturesUnordered<BoxFuture<'a, (BatchId, Option<Replies>)>>,
    keys_in_doubt: HashSet<Bytes>,
    /// Later requests for those keys.
    held: Vec<Job>,
    /// The batches whose fate nobody could tell, until they are fenced off or their views are over.
    given_up: Vec<(BatchId, Term)>,
    first_origin: u64,
    batches: u64,
}

/// Two queues with one origin would each be told the fate of the other's batches. A generator that
/// is seeded from the clock will not do, since servers are often started together.
fn new_origin() -> u64 {
    getrandom::u64().expect("the operating system has randomness")
}

/// Answers each job: carried out exactly once, or not at all, or in doubt.
pub async fn run(shard: &Shard, mut inbox: mpsc::UnboundedReceiver<Job>) {
    let mut queue = Queue::new(shard);
    let mut expiries = interval(EXPIRE_EVERY);
    expiries.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let route = shard.route();
        queue.advance(&route);
        let holding = !queue.unsorted.is_empty();
        let is_busy = holding || !queue.under_way.is_empty() || !queue.searches.is_empty();
        tokio::select! {
            biased;
            _ = expiries.tick(), if is_busy => queue.expire(&route),
            Some(arrival) = queue.under_way.next() => queue.finish(arrival),
            Some((id, replies)) = queue.searches.next() => queue.resolve(id, replies),
            _ = shard.assignment(), if holding && matches!(route, Route::Loading) => {}
            jobs = inbox.recv_many(&mut queue.unsorted, usize::MAX) => if jobs == 0 {
                return;
            },
        }
    }
}

impl<'a> Queue<'a> {
    fn new(shard: &'a Shard) -> Queue<'a> {
        let (view, lanes, unsorted, under_way, batches) = Default::default();
        let (set_aside, searches, keys_in_doubt, held, given_up) = Default::default();
        let first_origin = new_origin();
        Queue {
            shard,
            view,
            lanes,
            unsorted,
            under_way,
            set_aside,
            searches,
            keys_in_doubt,
            held,
            given_up,
            first_origin,
            batches,
        }
    }

    fn advance(&mut self, route: &Route) {
        // Keys change lanes with the view. The last view's batches end with it, or are set aside.
        let view = route.assignment().map(|it| it.view().id);
        if self.view != view && self.under_way.is_empty() {
            self.unsort(Vec::new());
            (self.view, self.lanes) = (view, Vec::new());
        }
        match route {
            Route::Minority => self.fail_waiting(|_, _| true),
            Route::Primary(assignment) if self.view == view => {
                // A route that merely lacks the term may be out of date, or from a takeover that fails.
                // So may one from another epoch, since a wrong clock can put epochs out of order.
                let now = assignment.view().id;
                self.given_up.retain(|(_, term)| term.view.epoch != now.epoch || term.view >= now);
                self.lanes.resize_with(assignment.terms().len(), Lane::default);
                for job in self.unsorted.drain(..) {
                    let partition = assignment.term_of(&job.request.key).partition;
                    self.lanes[usize::from(partition)].waiting.push_back(job);
                }
                assignment.terms().for_each(|term| self.send(assignment, term));
            }
            // Holding them would begin a search for the route.
            Route::Loading if !self.unsorted.is_empty() && self.shard.is_shedding() => {
                let refused = self.unsorted.extract_if(.., |job| !job.request.by_operator);
                refused.for_each(|mut job| job.answer(error(BUSY)));
            }
            Route::Primary(_) | Route::Loading | Route::CutOff => {}
        }
    }

    /// Has all that wait sorted afresh, behind these. Each key's requests stay in their order.
    fn unsort(&mut self, first: Vec<Job>) {
        let waiting = self.lanes.iter_mut().flat_map(|lane| lane.waiting.drain());
        self.unsorted.splice(..0, first.into_iter().chain(self.held.drain(..)).chain(waiting));
    }

    fn send(&mut self, assignment: &Arc<Assignment>, term: Term) {
        let (lane, mut bytes) = (&mut self.lanes[usize::from(term.partition)], 0);
        if lane.busy || lane.waiting.is_empty() {
            return;
        }
        if let Some(&(id, _)) = self.given_up.iter().find(|(_, its)| *its == term) {
            return self.fence(assignment.clone(), term, id);
        }
        let (now, outlook) = (Instant::now(), Outlook::of(self.shard));
        let route = Route::Primary(assignment.clone());
        let (is_shedding, era) = (self.shard.is_shedding(), *self.shard.era());
        while lane.sent.len() < lane.waiting.batch_limit()
            && let Some(mut job) = lane.waiting.pop_front()
        {
            let held_for = job.held_for(&route, outlook, lane.served_at);
            if job.queued_at() + held_for <= now + TOO_LATE_TO_SEND.min(held_for / 2) {
                *self.shard.failed_at() = Some(now);
                job.answer(self.shard.unavailable());
            } else if is_shedding && !job.request.by_operator {
                job.answer(error(BUSY));
            } else if job.request.is_operators_write() && era.began_after(job.opened) {
                job.answer(outdated_error(&self.shard.name));
            } else if self.keys_in_doubt.contains(&job.request.key) {
                self.held.push(job);
            } else if bytes + job.request.size() > BATCH_BYTES {
                lane.waiting.push_front(job);
                break;
            } else if job.is_awaited() {
                bytes += job.request.size();
                lane.sent.push(job);
            }
        }
        if lane.sent.is_empty() {
            return;
        }
        lane.busy = true;
        let requests: Vec<_> = lane.sent.iter().map(|job| job.request.clone()).collect();
        let has_writes = requests.iter().any(|request| !request.op.is_read());
        let era = requests.iter().any(Request::is_operators_write).then_some(era.id);
        let batch = Batch { id: has_writes.then(|| self.next_id(term.partition)), era, requests };
        let (shard, assignment) = (self.shard, assignment.clone());
        self.under_way.push(Box::pin(async move {
            let replies = Trip { shard, assignment: &assignment, term }.carry(batch).await;
            Arrival { assignment, term, end: replies.map_or_else(End::InDoubt, End::Replies) }
        }));
    }

    fn fence(&mut self, assignment: Arc<Assignment>, term: Term, id: BatchId) {
        let shard = self.shard;
        self.lanes[usize::from(term.partition)].busy = true;
        self.under_way.push(Box::pin(async move {
            let is_fenced = Trip { shard, assignment: &assignment, term }.fence(id).await;
            let end = if is_fenced { End::Fenced(id) } else { End::Replies(Replies::new()) };
            Arrival { assignment, term, end }
        }));
    }

    /// A ledger keeps only an origin's latest batch, so one that is in doubt keeps its origin to itself.
    fn next_id(&mut self, partition: u8) -> BatchId {
        let mut origin = self.first_origin;
        while self.set_aside.iter().any(|(id, ..)| (id.origin, id.partition) == (origin, partition))
        {
            origin = origin.wrapping_add(1);
        }
        self.batches += 1;
        BatchId { origin, partition, number: self.batches }
    }

    fn finish(&mut self, Arrival { assignment, term, end }: Arrival<'a>) {
        let (shard, lane) = (self.shard, &mut self.lanes[usize::from(term.partition)]);
        lane.busy = false;
        let is_served = matches!(&end, End::Replies(it) if it.iter().any(Option::is_some));
        lane.served_at = is_served.then(Instant::now);
        let replies = match end {
            End::Replies(replies) => replies,
            End::Fenced(id) => return self.given_up.retain(|(it, _)| it.number != id.number),
            End::InDoubt(doubt) => {
                let id = doubt.id;
                self.keys_in_doubt.extend(lane.sent.iter().map(|job| job.request.key.clone()));
                self.set_aside.push((id, term, std::mem::take(&mut lane.sent)));
                return self.searches.push(Box::pin(async move {
                    let fate = Trip { shard, assignment: &assignment, term }.resolve(doubt);
                    (id, timeout(PATIENCE, fate).await.ok().flatten())
                }));
            }
        };
        if is_served {
            lane.pause = Duration::ZERO;
            lane.waiting.note_answered(replies.len(), lane.sent.len());
        } else if !lane.sent.is_empty() {
            (lane.busy, lane.pause) = (true, longer(lane.pause));
            let pause = shard.retry_pause(lane.pause);
            self.under_way.push(Box::pin(async move {
                Trip { shard, assignment: &assignment, term }.wait(pause).await;
                Arrival { assignment, term, end: End::Replies(Replies::new()) }
            }));
        }
        let unanswered = answer_all(lane.sent.drain(..), replies);
        unanswered.into_iter().rev().for_each(|job| lane.waiting.push_front(job));
    }

    /// `None` if nobody knows what became of the batch.
    fn resolve(&mut self, id: BatchId, replies: Option<Replies>) {
        let place = self.set_aside.iter().position(|(it, ..)| it.number == id.number);
        let (_, term, mut jobs) =
            self.set_aside.swap_remove(place.expect("each search has its batch"));
        for job in &jobs {
            self.keys_in_doubt.remove(&job.request.key);
        }
        if replies.is_none() {
            if self.given_up.len() >= MANY_GIVEN_UP {
                self.given_up.retain(|(_, its)| its.view.epoch == term.view.epoch);
            }
            self.given_up.push((id, term));
            jobs.drain(..).for_each(|mut job| job.abandon(self.shard));
        }
        self.unsort(answer_all(jobs, replies.unwrap_or_default()));
    }

    fn expire(&mut self, route: &Route) {
        let (now, shard, outlook) = (Instant::now(), self.shard, Outlook::of(self.shard));
        let suspect = Cell::new(None);
        let is_due = |job: &Job, served_at: Option<Instant>| {
            let is_due = job.is_awaited()
                && job.queued_at() + job.held_for(route, outlook, served_at) <= now;
            if is_due {
                *shard.failed_at() = Some(now);
            }
            if now - job.queued_at() >= SUSPECT_AFTER {
                suspect.set(route.assignment().map(|it| it.owner(it.term_of(&job.request.key))));
            }
            is_due
        };
        self.fail_waiting(is_due);
        let in_doubt = self.set_aside.iter_mut().map(|(.., jobs)| (jobs, None));
        let sent = self.lanes.iter_mut().map(|lane| (&mut lane.sent, lane.served_at));
        for (jobs, served_at) in sent.chain(in_doubt) {
            let due = jobs.iter_mut().filter(|job| is_due(job, served_at));
            due.for_each(|job| job.abandon(self.shard));
        }
        if let Some(owner) = suspect.get() {
            self.shard.suspect.send_replace(Some(owner.server.clone()));
        }
    }

    /// `fails` is also told when the job's lane [was served](Lane::served_at).
    fn fail_waiting(&mut self, fails: impl Fn(&Job, Option<Instant>) -> bool) {
        let stays = |job: &mut Job, served_at| {
            if fails(job, served_at) {
                job.answer(self.shard.unavailable());
            }
            job.is_awaited()
        };
        self.unsorted.retain_mut(|job| stays(job, None));
        self.held.retain_mut(|job| stays(job, None));
        for lane in &mut self.lanes {
            lane.waiting.retain_mut(|job| stays(job, lane.served_at));
        }
    }
}

/// Returns those that have no reply, and are to be sent again.
fn answer_all(jobs: impl IntoIterator<Item = Job>, replies: Replies) -> Vec<Job> {
    let mut replies = replies.into_iter();
    let answer = |mut job: Job| match replies.next().flatten() {
        Some(reply) => {
            job.answer(reply);
            None
        }
        None => Some(job),
    };
    jobs.into_iter().filter_map(answer).collect()
}

#[cfg(test)]
mod tests;
