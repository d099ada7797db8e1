//! Gathers this server's requests for one group into batches, with one under way to each owner.
//!
//! Whatever arrives meanwhile makes up the next. So the further behind a server is, the less each
//! request costs it, and requests for one key keep their order without waiting for each other.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use ring::rand;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use viewsync::{View, ViewId};

use crate::layout::owner_of;
use crate::ledger::BatchId;
use crate::op::{Replies, Reply, error};
use crate::shard::{POLL_EVERY, Shard};
use crate::unread::Account;
use crate::wire::{BATCH_BYTES, Batch, PATIENCE, Request, Route};

const EXPIRE_EVERY: Duration = Duration::from_millis(100);
/// A request with less time left than this is refused. Sent, it might be under way at its deadline,
/// and so be in doubt although every attempt had been turned back.
const TOO_LATE_TO_SEND: Duration = Duration::from_millis(500);

/// A request, and the client that is waiting for it.
pub struct Job {
    request: Request,
    deadline: Instant,
    account: Arc<Account>,
    /// `None` once it has been answered.
    client: Option<oneshot::Sender<Reply>>,
}

impl Job {
    pub fn new(request: Request, account: Arc<Account>, client: oneshot::Sender<Reply>) -> Job {
        Job { request, deadline: Instant::now() + PATIENCE, account, client: Some(client) }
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

/// The requests for one owner.
#[derive(Default)]
struct Lane {
    waiting: VecDeque<Job>,
    sent: Vec<Job>,
    /// With a batch, or with the pause after one that was turned back.
    busy: bool,
    pause: Duration,
}

struct Queue<'a> {
    shard: &'a Shard,
    /// The view whose members the lanes lead to.
    view: Option<ViewId>,
    lanes: Vec<Lane>,
    unsorted: Vec<Job>,
    /// One for each busy lane.
    under_way: FuturesUnordered<BoxFuture<'a, (usize, Option<Replies>)>>,
    origin: u64,
    batches: u64,
}

/// Two queues with one origin would each be told the fate of the other's batches. A generator that
/// is seeded from the clock will not do, since servers are often started together.
fn new_origin() -> u64 {
    let random = rand::generate(&rand::SystemRandom::new());
    u64::from_le_bytes(random.expect("the operating system has randomness").expose())
}

/// Answers each job: carried out exactly once, or not at all, or in doubt.
pub async fn run(shard: &Shard, mut inbox: mpsc::UnboundedReceiver<Job>) {
    let (view, lanes, unsorted, under_way, batches) = Default::default();
    let origin = new_origin();
    let mut queue = Queue { shard, view, lanes, unsorted, under_way, origin, batches };
    let mut expiries = interval(EXPIRE_EVERY);
    expiries.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let route = shard.route();
        queue.advance(&route);
        let holding = !queue.unsorted.is_empty();
        tokio::select! {
            biased;
            _ = expiries.tick(), if holding || !queue.under_way.is_empty() => {
                let now = Instant::now();
                queue.fail_waiting(|job| job.deadline <= now);
                let sent = queue.lanes.iter_mut().flat_map(|lane| &mut lane.sent);
                sent.filter(|job| job.deadline <= now).for_each(|job| job.abandon(shard));
            }
            Some((owner, replies)) = queue.under_way.next() => queue.finish(owner, replies),
            _ = shard.view(), if holding && matches!(route, Route::Loading) => {}
            jobs = inbox.recv_many(&mut queue.unsorted, usize::MAX) => if jobs == 0 {
                return;
            },
        }
    }
}

impl Queue<'_> {
    fn advance(&mut self, route: &Route) {
        // Keys change lanes with the view, so the last view's batches must be settled first.
        if self.view != route.view_id() && self.under_way.is_empty() {
            self.unsorted.splice(..0, self.lanes.drain(..).flat_map(|lane| lane.waiting));
            self.view = route.view_id();
        }
        match route {
            Route::Minority => self.fail_waiting(|_| true),
            Route::Primary(view) if self.view == Some(view.id) => {
                self.lanes.resize_with(view.members.len(), Lane::default);
                for job in self.unsorted.drain(..) {
                    let owner = owner_of(&job.request.key, view.members.len());
                    self.lanes[owner].waiting.push_back(job);
                }
                (0..self.lanes.len()).for_each(|owner| self.send(view, owner));
            }
            Route::Primary(_) | Route::Loading => {}
        }
    }

    fn send(&mut self, view: &Arc<View>, owner: usize) {
        let (lane, mut bytes) = (&mut self.lanes[owner], 0);
        if lane.busy {
            return;
        }
        let too_late = Instant::now() + TOO_LATE_TO_SEND;
        while let Some(mut job) = lane.waiting.pop_front() {
            if job.deadline <= too_late {
                job.answer(self.shard.unavailable());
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
        (lane.busy, self.batches) = (true, self.batches + 1);
        let requests: Vec<_> = lane.sent.iter().map(|job| job.request.clone()).collect();
        let id = BatchId { origin: self.origin, owner, number: self.batches };
        let id = requests.iter().any(|request| !request.op.is_read()).then_some(id);
        let (shard, view, batch) = (self.shard, view.clone(), Batch { id, requests });
        self.under_way
            .push(Box::pin(async move { (owner, shard.carry(&view, owner, batch).await) }));
    }

    /// `None` if nobody knows what became of the batch.
    fn finish(&mut self, owner: usize, replies: Option<Replies>) {
        let lane = &mut self.lanes[owner];
        lane.busy = false;
        let Some(mut replies) = replies else {
            return lane.sent.drain(..).for_each(|mut job| job.abandon(self.shard));
        };
        if replies.iter().any(Option::is_some) {
            lane.pause = Duration::ZERO;
        } else if !lane.sent.is_empty() {
            lane.pause = (lane.pause * 2).clamp(Duration::from_millis(1), POLL_EVERY);
            lane.busy = true;
            let pause = sleep(lane.pause);
            self.under_way.push(Box::pin(async move {
                pause.await;
                (owner, Some(Replies::new()))
            }));
        }
        replies.resize(lane.sent.len(), None);
        for (mut job, reply) in lane.sent.drain(..).zip(replies).rev() {
            match reply {
                Some(reply) => job.answer(reply),
                None => lane.waiting.push_front(job),
            }
        }
    }

    fn fail_waiting(&mut self, fails: impl Fn(&Job) -> bool) {
        let stays = |job: &mut Job| {
            if fails(job) {
                job.answer(self.shard.unavailable());
            }
            job.is_awaited()
        };
        self.unsorted.retain_mut(stays);
        self.lanes.iter_mut().for_each(|lane| lane.waiting.retain_mut(stays));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processes_that_start_at_the_same_instant_draw_different_origins() {
        let first_origin = || {
            fastrand::seed(1);
            new_origin()
        };
        assert_ne!(first_origin(), first_origin());
    }
}
