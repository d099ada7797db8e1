//! A queue whose batches the test can hold up on their way, beside the only member of its group.

use std::future::poll_fn;
use std::net::TcpListener;
use std::task::Poll;

use futures_util::FutureExt;
use viewsync::{Fleet, Server, View};
use viewsync_resp::{Unread, Value};

use super::*;
use crate::contact::PROOF_LASTS;
use crate::op::Op;
use crate::peers::{self, Peers};
use crate::pipeline::{Pipeline, Traffic};
use crate::replica::{Replica, at_once};
use crate::state::encode;
use crate::wire::{Answer, Question};

/// Another server, `off`, has this socket, and never says a word.
async fn serving_alone() -> (Arc<Shard>, TcpListener) {
    serving_alone_at("committed").await
}

async fn serving_alone_at(answer_at: &str) -> (Arc<Shard>, TcpListener) {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let fleet = Fleet::builder("test").auto_init(true).group("g", ["a"]);
    let fleet = fleet.group_app("g", format!("answer_at = '{answer_at}'").parse().unwrap());
    let fleet = fleet.server("a", "127.0.0.1:1").listen("a", "127.0.0.1:0");
    let fleet = fleet.build().unwrap();
    let (server, group) = (Server::start(fleet, "a").await.unwrap(), "g".parse().unwrap());
    server.introduce("off".parse().unwrap(), silent.local_addr().unwrap().to_string());
    let replica = Replica::join(&server, &group).unwrap();
    let (peers, corrections) = (Peers::open(server).0, mpsc::unbounded_channel().0);
    let shard = Arc::new(Shard::new(group, peers, corrections, Arc::default()));
    *shard.replica() = Some(replica);
    let member = shard.clone();
    tokio::spawn(poll_fn(move |cx| {
        let mut replica = member.replica();
        let replica = replica.as_mut().unwrap();
        while let Poll::Ready(Some(update)) = replica.poll_next(cx) {
            replica.handle(update);
            member.set_route(replica.route());
        }
        Poll::<()>::Pending
    }));
    timeout(Duration::from_secs(60), shard.assignment()).await.unwrap();
    (shard, silent)
}

/// A route from another epoch, in which that server was the only member.
fn in_epoch(now: &Assignment, round: u64, owner: &str) -> Route {
    let mut old = View::clone(now.view());
    (old.id.epoch.round, old.members[0].server) = (round, owner.parse().unwrap());
    let old = postcard::from_bytes(&encode(&(old, now.settle_at(), vec![0u32]))).unwrap();
    Route::Primary(Arc::new(old))
}

fn add(key: &'static str, by: i64) -> Request {
    Request::new(key.into(), Op::Incr { by })
}

fn account() -> Arc<Account> {
    Unread::new(1 << 20).open()
}

impl Queue<'_> {
    fn submit(&mut self, request: Request) -> oneshot::Receiver<Reply> {
        let (client, reply) = oneshot::channel();
        self.unsorted.push(Job::new(request, account(), client, Instant::now()));
        self.advance(&self.shard.route());
        reply
    }

    /// Makes a batch of the request, which is in doubt and has yet to reach its owner.
    fn hold_up(&mut self, request: Request) -> (Batch, oneshot::Receiver<Reply>) {
        let assignment = self.shard.route().assignment().unwrap().clone();
        let (term, id) = (assignment.term_of(&request.key), self.next_id(0));
        let (client, reply) = oneshot::channel();
        self.advance(&self.shard.route());
        self.lanes[0].sent.push(Job::new(request.clone(), account(), client, Instant::now()));
        self.finish(Arrival { assignment, term, end: End::InDoubt(Doubt { id, asked: None }) });
        // No question about it gets through either.
        self.searches.clear();
        (Batch { id: Some(id), era: None, requests: vec![request] }, reply)
    }

    async fn run_until(&mut self, mut reply: oneshot::Receiver<Reply>) -> Reply {
        loop {
            self.advance(&self.shard.route());
            tokio::select! {
                reply = &mut reply => return reply.unwrap(),
                Some(arrival) = self.under_way.next() => self.finish(arrival),
                Some((id, replies)) = self.searches.next() => self.resolve(id, replies),
            }
        }
    }
}

#[tokio::test]
async fn an_operators_write_that_was_on_its_way_during_a_resume_is_refused() {
    let (shard, _silent) = serving_alone().await;
    let mut queue = Queue::new(&shard);
    // The batch has been made, and leaves only once the queue is run.
    let late = queue.submit(Request { by_operator: true, ..add("k", 1) });
    assert_eq!(queue.lanes[0].sent.len(), 1);
    let epoch = shard.assignment().await.unwrap().view().id.epoch;
    assert!(matches!(shard.resume(epoch).await, Reply::Ok));
    assert!(matches!(queue.run_until(late).await, Reply::Error(text) if text.starts_with("ERR")));
    let new = queue.submit(Request { by_operator: true, ..add("k", 100) });
    assert!(matches!(queue.run_until(new).await, Reply::Error(it) if it.starts_with("NOTHALTED")));
    let ordinary = queue.submit(add("k", 10));
    assert!(matches!(queue.run_until(ordinary).await, Reply::Integer(10)));
}

fn is_in_doubt(reply: Reply) -> bool {
    matches!(reply, Reply::Error(text) if text.starts_with("INDOUBT"))
}

/// While a write of another key is in doubt, batches take a spare origin, and an origin fences only its own.
#[tokio::test]
async fn a_write_that_was_given_up_on_never_lands_after_the_next_write_of_its_key() {
    let cases = [("committed", true), ("committed", false), ("stable", true), ("stable", false)];
    for (answer_at, has_spare_origin) in cases {
        let (shard, _silent) = serving_alone_at(answer_at).await;
        let (mut queue, assignment) = (Queue::new(&shard), shard.assignment().await.unwrap());
        let other = has_spare_origin.then(|| queue.hold_up(add("other", 1)));
        let (first, reply) = queue.hold_up(add("seat", 10));
        queue.resolve(first.id.unwrap(), None);
        assert!(is_in_doubt(reply.await.unwrap()));
        match other {
            Some((batch, _)) => queue.resolve(batch.id.unwrap(), None),
            None => drop(queue.hold_up(add("other", 1))),
        }

        let second = queue.submit(add("seat", 1));
        assert_eq!(queue.run_until(second).await, Reply::Integer(1));
        let late = shard.answer(Question::Execute(assignment.term_of(b"seat"), first)).await;
        assert!(matches!(late, Answer::Retry), "the earlier write took effect after the later");
        assert!(queue.given_up.is_empty());
    }
}

/// A read that is far enough behind in a pipeline starts only when the write has been answered.
#[tokio::test]
async fn a_write_that_was_given_up_on_never_lands_after_a_read_that_starts_behind_its_answer() {
    let (shard, _silent) = serving_alone().await;
    let (mut reads, mut mixed) = (Queue::new(&shard), Queue::new(&shard));
    let (mut pipeline, keys) = (Pipeline::new(), ["other", "seat"].map(Bytes::from));
    let (_, places) = pipeline.admit(&keys, false).await;
    let (write, reply) = mixed.hold_up(add("seat", 10));
    mixed.resolve(write.id.unwrap(), None);
    let Ok(Reply::Error(text)) = reply.await else { panic!("the write was answered") };
    places.finish(&Value::error(text));

    let (traffic, _places) = pipeline.admit(&keys[1..], true).await;
    let queue = if traffic == Traffic::Reads { &mut reads } else { &mut mixed };
    let read = queue.submit(Request { op: Op::Get, ..add("seat", 0) });
    assert_eq!(queue.run_until(read).await, Reply::Nil);
    let term = shard.assignment().await.unwrap().term_of(b"seat");
    let late = shard.answer(Question::Execute(term, write)).await;
    assert!(matches!(late, Answer::Retry), "the write took effect after the read");
    assert!(pipeline.admit(&["unrelated".into()], true).await.0 == Traffic::Reads);
}

#[tokio::test]
async fn a_batch_that_was_given_up_on_is_remembered_until_a_route_is_from_a_later_view() {
    let (shard, _silent) = serving_alone().await;
    let mut queue = Queue::new(&shard);
    let (now, id) = (shard.assignment().await.unwrap().term_of(b"seat"), queue.next_id(0));
    let in_view = |number| Term { view: ViewId { number, ..now.view }, ..now };
    let current = [now, Term { number: 1, ..now }, in_view(now.view.number + 1)];
    queue.given_up.extend(current.iter().chain([&in_view(0)]).map(|&term| (id, term)));
    queue.advance(&shard.route());
    assert!(queue.given_up.iter().map(|(_, term)| *term).eq(current));
}

/// A member that slept through a loss still hands out the old route, and a wrong clock makes that look later.
#[tokio::test]
async fn a_route_from_another_epoch_does_not_free_the_keys_of_a_batch_that_was_given_up_on() {
    let (shard, _silent) = serving_alone().await;
    let (mut queue, now) = (Queue::new(&shard), shard.assignment().await.unwrap());
    let (first, _reply) = queue.hold_up(add("seat", 10));
    queue.resolve(first.id.unwrap(), None);
    queue.advance(&in_epoch(&now, u64::MAX, "off"));

    // With another write in doubt, the next takes a spare origin, which does not fence the first off.
    let _other = queue.hold_up(add("other", 1));
    let second = queue.submit(add("seat", 1));
    assert_eq!(queue.run_until(second).await, Reply::Integer(1));
    let late = shard.answer(Question::Execute(now.term_of(b"seat"), first)).await;
    assert!(matches!(late, Answer::Retry), "the earlier write took effect after the later");
}

#[tokio::test]
async fn a_write_that_was_never_sent_is_not_in_doubt_when_its_route_turns_out_to_be_from_before_a_loss()
 {
    let (shard, silent) = serving_alone().await;
    let now = shard.assignment().await.unwrap();
    shard.set_route(in_epoch(&now, 1, "off"));

    let mut queue = Queue::new(&shard);
    let reply = queue.submit(add("seat", 1));
    assert!(queue.under_way.next().now_or_never().is_none(), "it is dialling the old owner");
    shard.set_route(Route::Primary(now));
    let arrival = queue.under_way.next().await.unwrap();
    queue.finish(arrival);
    if let Some(Some((id, replies))) = queue.searches.next().now_or_never() {
        queue.resolve(id, replies);
    }
    drop(silent);
    assert_eq!(queue.run_until(reply).await, Reply::Integer(1));
}

/// Blocking the test's thread pauses this server, which then sends before it has read that the owner is gone.
#[test]
fn an_outsider_that_wakes_after_a_loss_sends_no_write_into_a_closed_connection() {
    let doomed = tokio::runtime::Runtime::new().unwrap();
    let address = format!("127.0.0.1:{}", viewsync_ops::free_ports(1).unwrap());
    let fleet = Fleet::builder("test").server("a", "127.0.0.1:1").server("old", address.clone());
    let fleet = fleet.group("g", ["a"]).build().unwrap();
    let old = doomed.block_on(Server::start(fleet, "old")).unwrap();
    let (old_peers, inbox) = Peers::open(old);
    doomed.spawn(peers::serve(inbox, |_, _| at_once(Answer::Route(Route::Loading))));

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let (member, _silent) = serving_alone().await;
        let (name, corrections) = (member.name.clone(), mpsc::unbounded_channel().0);
        let outsider = Shard::new(name, member.peers.clone(), corrections, Arc::default());
        let (now, owner) = (member.assignment().await.unwrap(), old_peers.server.name());
        outsider.server.introduce(owner.clone(), address);
        outsider.set_route(in_epoch(&now, 1, owner));
        outsider
            .canvass(
                std::slice::from_ref(owner),
                || Question::Route,
                |_, it| matches!(it, Answer::Route(_)).then_some(()),
            )
            .await;

        doomed.shutdown_background();
        std::thread::sleep(PROOF_LASTS);
        let mut queue = Queue::new(&outsider);
        let reply = queue.submit(add("seat", 1));
        assert!(queue.under_way.next().now_or_never().is_none(), "it is asking the old owner");
        outsider.set_route(Route::Primary(now));
        let arrival = queue.under_way.next().await.unwrap();
        assert!(matches!(arrival.end, End::Replies(it) if it.is_empty()), "the write is in doubt");
        drop(reply);
    });
}

/// Nothing that is sent is answered, since the queue is never run.
#[tokio::test]
async fn the_wait_at_the_client_port_counts_only_once_the_group_is_failing() {
    let (shard, _silent) = serving_alone().await;
    for route in [shard.route(), Route::CutOff, Route::Loading] {
        let mut queue = Queue::new(&shard);
        *shard.failed_at() = None;
        let mut is_given_up = |held_for: Duration, waited: Duration| {
            let (client, mut reply) = oneshot::channel();
            let mut job =
                Job::new(add("seat", 1), account(), client, Instant::now()).having_waited(waited);
            job.deadline -= held_for;
            queue.unsorted.push(job);
            queue.expire(&route);
            reply.try_recv().is_ok()
        };
        assert!(!is_given_up(LAST_CHANCE, PATIENCE), "a bulk load is not failed for its length");
        assert!(is_given_up(route.holds_for(), Duration::ZERO));
        assert!(is_given_up(LAST_CHANCE, PATIENCE), "its error was due long ago");
        assert!(!is_given_up(LAST_CHANCE, Duration::ZERO));
    }
}

#[tokio::test]
async fn the_wait_for_a_lookup_counts_towards_the_ten_seconds() {
    let (shard, _silent) = serving_alone().await;
    let (mut queue, lookup) = (Queue::new(&shard), Duration::from_millis(900));
    let (client, mut reply) = oneshot::channel();
    let mut job = Job::new(add("seat", 1), account(), client, Instant::now()).having_waited(lookup);
    job.deadline -= PATIENCE - lookup;
    queue.unsorted.push(job);
    queue.expire(&shard.route());
    assert!(reply.try_recv().is_ok());
}

/// The connection is ten seconds behind, and each batch is still under way after half a second.
#[tokio::test]
async fn an_owner_that_answers_late_ends_the_early_errors_of_a_connection_that_is_behind() {
    let (shard, _silent) = serving_alone().await;
    let (mut queue, route) = (Queue::new(&shard), shard.route());
    *shard.failed_at() = Some(Instant::now());
    for is_first in [true, false] {
        let mut reply = queue.submit(add("seat", 1));
        let job = &mut queue.lanes[0].sent[0];
        (job.waited, job.deadline) = (PATIENCE, job.deadline - LAST_CHANCE);
        *shard.failed_at() = Some(Instant::now());
        queue.expire(&route);
        assert_eq!(reply.try_recv().is_ok(), is_first, "only the first is given up on");
        let arrival = queue.under_way.next().await.unwrap();
        queue.finish(arrival);
    }
}

/// The write has waited for the read at the client port, and its own queue was last served before that.
#[tokio::test]
async fn a_write_behind_a_read_that_ran_out_of_time_does_not_wait_in_full_again() {
    let (shard, _silent) = serving_alone().await;
    let (mut reads, mut writes, route) = (Queue::new(&shard), Queue::new(&shard), shard.route());
    let earlier = writes.submit(add("seat", 1));
    writes.run_until(earlier).await;
    writes.lanes[0].served_at = Some(Instant::now() - 2 * PATIENCE);
    let mut write = writes.submit(add("seat", 1));
    let job = &mut writes.lanes[0].sent[0];
    (job.waited, job.deadline) = (PATIENCE, job.deadline - LAST_CHANCE);

    let mut read = reads.submit(Request { op: Op::Get, ..add("seat", 0) });
    reads.lanes[0].sent[0].deadline -= PATIENCE;
    reads.expire(&route);
    assert!(read.try_recv().is_ok());
    writes.expire(&route);
    assert!(write.try_recv().is_ok());
}

/// Its wait at the client port has taken a second off its time.
#[tokio::test]
async fn a_write_is_not_sent_just_before_it_would_be_given_up_on() {
    let (shard, _silent) = serving_alone().await;
    let (mut queue, (client, mut reply)) = (Queue::new(&shard), oneshot::channel());
    let mut job =
        Job::new(add("seat", 1), account(), client, Instant::now()).having_waited(PATIENCE / 10);
    job.deadline -= PATIENCE - PATIENCE / 10 - TOO_LATE_TO_SEND / 2;
    queue.unsorted.push(job);
    queue.advance(&shard.route());
    assert!(matches!(reply.try_recv(), Ok(Reply::Error(text)) if text.starts_with("CLUSTERDOWN")));
}

/// The old owner's machine has lost power, so nothing closes the connection. For all that the outsider can
/// tell, that happened only after the owner had applied the write.
#[tokio::test]
#[should_panic(expected = "a write that came after the loss is in doubt")]
async fn known_issue_a_write_within_a_second_of_a_silent_loss_is_not_in_doubt() {
    let address = format!("127.0.0.1:{}", viewsync_ops::free_ports(1).unwrap());
    let fleet = Fleet::builder("test").server("a", "127.0.0.1:1").server("old", address.clone());
    let old = Server::start(fleet.group("g", ["a"]).build().unwrap(), "old").await.unwrap();
    let (old_peers, mut inbox) = Peers::open(old);
    let (member, _silent) = serving_alone().await;
    let (name, corrections) = (member.name.clone(), mpsc::unbounded_channel().0);
    let outsider = Shard::new(name, member.peers.clone(), corrections, Arc::default());
    let (now, owner) = (member.assignment().await.unwrap(), old_peers.server.name());
    outsider.server.introduce(owner.clone(), address);
    let before = in_epoch(&now, 1, owner);
    // It has only just been served, however slowly this test runs.
    let term = before.assignment().unwrap().term_of(b"seat");
    outsider.peers.note_served(owner, term, Instant::now() + PATIENCE);
    outsider.set_route(before);

    let mut queue = Queue::new(&outsider);
    let reply = queue.submit(add("seat", 1));
    let lost = async {
        drop(inbox.next().await);
        outsider.set_route(Route::Primary(now));
    };
    let (reply, ()) = tokio::join!(queue.run_until(reply), lost);
    assert!(!is_in_doubt(reply), "a write that came after the loss is in doubt");
}

#[test]
fn processes_that_start_at_the_same_instant_draw_different_origins() {
    let first_origin = || {
        fastrand::seed(1);
        new_origin()
    };
    assert_ne!(first_origin(), first_origin());
}
