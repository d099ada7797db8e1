//! Gathers clients' requests for one group into batches, and sees each through to its owner.
//!
//! Whatever arrives while batches are under way makes up the next. So the further behind a server is, the less each
//! request costs it. What does not fit goes in another at once, so slow rounds do not limit a group's rate.
//! A connection has requests in one batch at a time, which keeps their order, unless one batch is [following] another.
//!
//! A batch that surely did nothing is taken apart again. One that may have happened is sent to whoever owns the
//! group, until one of them answers.
//!
//! A request that has been given up on is never sent again. Its batch goes on without any requests, only to learn what
//! became of the others. If it had writes, no other batch begins until its session has been answered.
//!
//! At a member other than the owner, what is likely to make no edit is first tried [locally](local).

mod checking;
mod doubts;
mod following;
mod local;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use viewsync_proto::Time;
use viewsync_replica::{Answer, Batch, LocalAnswer, LocalReplies, Replies, Run};

use self::checking::Check;
use self::doubts::Doubts;
use self::following::SMOOTH_TRIP;
use self::local::Local;
use crate::client::{Clients, Warrant};
use crate::limits::{BATCH_BYTES, SESSIONS, SMALL_BATCHES, STALE_CONFIRMATIONS, TURN_BYTES};
use crate::net::{GroupId, Net};
use crate::timing::{LAST_CHANCE, NEWS_LASTS, TICK, TIMEOUT};
use crate::wire::Reply;
use crate::{AskFailure, ClientId};

pub struct Lane {
    id: GroupId,
    local: Local,
    pub doubts: Doubts,
    /// The clients that have requests for the owner, with the next to be served first.
    waiting: VecDeque<ClientId>,
    sessions: [Session; SESSIONS],
    /// An owner answers only so much of a batch, so little more than that is sent.
    batch_bytes: usize,
    /// Since when it has wanted an answer and had none, and when it last wanted one.
    stall: Option<(Time, Time)>,
    unanswered: Unanswered,
    /// How many in a row have been answered in full and soon, at the first attempt.
    smooth_batches: u8,
}

/// The clients that have had no reply since an attempt was lost, and when that attempt's batch began. Their own
/// request may be what fells each owner, while the group goes on answering the others.
#[derive(Default)]
struct Unanswered(BTreeMap<ClientId, Time>);

impl Unanswered {
    /// Gives those of the batch's clients that have been tried for long enough.
    fn note_loss(&mut self, trip: &Trip, net: &Net) -> BTreeSet<ClientId> {
        let now = net.clock.running;
        // A client that has gone is never answered.
        self.0.retain(|_, since| now - *since < 3 * TIMEOUT);
        let is_overdue = |it: &ClientId| now - *self.0.entry(*it).or_insert(trip.began) >= TIMEOUT;
        trip.clients.iter().copied().filter(is_overdue).collect()
    }
}

struct Session {
    id: u64,
    number: u64,
    trip: Option<Trip>,
    /// A write that was given up on could still overtake a later request. Any replies to this session end that.
    needs_fence: bool,
}

struct Trip {
    batch: Batch,
    /// Whose each run is.
    clients: Vec<ClientId>,
    /// Of their requests.
    bytes: usize,
    /// Or a batch that follows it has. Either way, it must not be taken for undone.
    has_writes: bool,
    began: Time,
    /// The same, by the clock that counts this server's pauses.
    made_at: Time,
    /// For the attempt that is under way.
    ticket: Option<u64>,
    stale_confirmations: u8,
    /// The runs that its batch had, if they have been withdrawn.
    withdrawn: Vec<Run>,
    /// While the ticket is for this.
    check: Option<Check>,
}

impl Lane {
    pub fn new(id: GroupId, net: &mut Net) -> Lane {
        let session =
            |_| Session { id: net.random.u64(..), number: 0, trip: None, needs_fence: false };
        let sessions = std::array::from_fn(session);
        let (local, waiting) = Default::default();
        Lane {
            id,
            local,
            doubts: Doubts::default(),
            waiting,
            sessions,
            batch_bytes: BATCH_BYTES,
            stall: None,
            unanswered: Unanswered::default(),
            smooth_batches: 0,
        }
    }

    pub fn enlist(&mut self, client: ClientId) {
        self.local.waiting.push_back(client);
    }

    /// Returns whether it has anything left to do.
    pub fn poll(&mut self, net: &mut Net, clients: &mut Clients) -> bool {
        if self.may_try_locally(net) {
            let connections = self.connections();
            self.waiting.extend(self.local.send(self.id, net, clients, connections));
        } else {
            self.waiting.append(&mut self.local.waiting);
        }
        self.local.watch(self.id, net)
            | self.forward(net, clients)
            | self.doubts.poll(self.id, net, clients)
    }

    /// A write that was given up on could take effect after a later read, unless the owner has been told.
    fn may_try_locally(&self, net: &Net) -> bool {
        net.groups[self.id].membership.as_ref().is_some_and(|it| it.summary.answers_locally)
            && !self.sessions.iter().any(|it| it.needs_fence)
    }

    fn connections(&self) -> usize {
        let under_way = self.trips().map(|it| it.clients.len()).sum::<usize>();
        self.local.connections() + self.waiting.len() + under_way
    }

    pub fn handle_local_answer(
        &mut self,
        net: &mut Net,
        clients: &mut Clients,
        token: u64,
        answer: Option<LocalAnswer>,
    ) {
        self.waiting.extend(self.local.handle_answer(self.id, net, clients, token, answer));
    }

    /// This server's replica will answer nothing more.
    pub fn handle_departure(&mut self, net: &mut Net, clients: &mut Clients) {
        for token in self.local.tokens() {
            self.handle_local_answer(net, clients, token, None);
        }
    }

    /// Returns whether anything is waiting for the owner.
    fn forward(&mut self, net: &mut Net, clients: &mut Clients) -> bool {
        if self.waiting.is_empty() && self.sessions.iter().all(|it| it.trip.is_none()) {
            return false;
        }
        if !net.groups[self.id].may_hold_keys() {
            self.evacuate(net, clients);
        }
        // A pause between two failures is no sign of life, so errors do not fall further and further behind.
        let now = net.clock.running;
        let since = self.stall.filter(|(_, last)| now - *last < NEWS_LASTS).map_or(now, |it| it.0);
        self.stall = Some((since, now));
        net.note_waiting(self.id, since);
        net.clock.wake_in(TICK);
        if now - since >= net.groups[self.id].timeout(&net.clock) {
            self.give_up(net, clients);
        }
        (0..SESSIONS).for_each(|session| self.try_again(session, net, clients));
        while self.free_session(net).is_some_and(|session| self.begin(session, net, clients)) {}
        true
    }

    /// Its group has been removed, so no batch will be answered again, and what waits belongs elsewhere.
    fn evacuate(&mut self, net: &mut Net, clients: &mut Clients) {
        while let Some(at) = (0..SESSIONS).find(|at| self.is_stranded(*at)) {
            let session = &mut self.sessions[at];
            let Some(trip) = session.trip.take() else { break };
            session.needs_fence |= trip.has_writes;
            trip.clients.iter().for_each(|client| clients.abandon(net, *client, self.id));
            self.take_apart(clients, trip.clients);
        }
        self.waiting.retain(|client| clients.rehome(net, *client, self.id));
    }

    fn is_stranded(&self, session: usize) -> bool {
        self.sessions[session].trip.as_ref().is_some_and(|it| it.ticket.is_none())
            && !self.is_behind(session)
    }

    /// The one to begin next, if any may.
    fn free_session(&self, net: &Net) -> Option<usize> {
        let is_fenced = self.sessions.iter().any(|it| it.needs_fence);
        let small = self.trips().filter(|it| it.bytes < BATCH_BYTES / 2).count();
        let has_room = small < SMALL_BATCHES || is_fenced;
        if (self.waiting.is_empty() || !has_room) && !self.is_light(net) {
            return None;
        }
        self.sessions.iter().position(|it| it.trip.is_none() && it.needs_fence == is_fenced)
    }

    fn trips(&self) -> impl Iterator<Item = &Trip> {
        self.sessions.iter().filter_map(|it| it.trip.as_ref())
    }

    fn trips_mut(&mut self) -> impl Iterator<Item = &mut Trip> {
        self.sessions.iter_mut().filter_map(|it| it.trip.as_mut())
    }

    /// Whether the session has a batch that must wait for an earlier one to end.
    fn is_behind(&self, session: usize) -> bool {
        self.sessions[session].trip.as_ref().is_some_and(|it| self.awaits_earlier(it))
    }

    /// Fails the requests that have themselves waited as long as the group has been silent.
    fn give_up(&mut self, net: &mut Net, clients: &mut Clients) {
        self.smooth_batches = 0;
        (0..SESSIONS).for_each(|at| self.give_up_on(at, net, clients));
        self.waiting.retain(|client| clients.expire(net, *client, self.id));
    }

    fn give_up_on(&mut self, at: usize, net: &mut Net, clients: &mut Clients) {
        if self.is_behind(at) {
            return;
        }
        let session = &mut self.sessions[at];
        // One that has only just been sent may yet be turned back, and so not be in doubt. A fence has no requests.
        let is_due =
            |it: &&mut Trip| !it.clients.is_empty() && net.clock.running - it.began >= LAST_CHANCE;
        let Some(trip) = session.trip.as_mut().filter(is_due) else { return };
        let awaited = trip.clients.iter().filter(|it| clients.expire(net, **it, self.id)).count();
        if !trip.clients.iter().all(|it| clients.awaits_whole_run(*it, self.id)) {
            trip.withdraw();
            session.needs_fence |= trip.has_writes;
        }
        if let Some(trip) = session.trip.take_if(|_| awaited == 0) {
            self.waiting.extend(trip.clients.into_iter().filter(|it| clients.unsend(*it, self.id)));
        }
    }

    fn try_again(&mut self, session: usize, net: &mut Net, clients: &mut Clients) {
        let is_behind = self.is_behind(session);
        let Some(trip) = &mut self.sessions[session].trip else { return };
        // After a loss nobody could say what became of it, so then its old owner is heard out.
        let has_moved = net.groups[self.id].term().is_some_and(|term| {
            term != trip.batch.term
                && (!trip.has_writes || term.view.epoch == trip.batch.term.view.epoch)
        });
        if has_moved {
            trip.recall();
        }
        if trip.ticket.is_none()
            && !is_behind
            && let Some(term) = net.open_term(self.id, false)
        {
            if !self.unanswered.note_loss(trip, net).is_empty() {
                self.give_up_on(session, net, clients);
            }
            let Some(trip) = &mut self.sessions[session].trip else { return };
            if !trip.batch.earlier().is_empty() {
                trip.withdraw();
            }
            trip.batch.retry_in(term);
            trip.batch.follows = None;
            trip.batch.spans_a_pause = Some(net.clock.has_paused_since(trip.made_at));
            trip.send(self.id, net);
            let id = trip.batch.id();
            self.recall_followers(id);
        }
    }

    /// Returns whether it has sent a batch.
    fn begin(&mut self, session: usize, net: &mut Net, clients: &mut Clients) -> bool {
        let is_light = self.is_light(net);
        let followers = if is_light { self.followers(net, clients) } else { Vec::new() };
        if followers.is_empty() && self.waiting.is_empty() {
            return false;
        }
        // A connection may have only one run under way, so an early batch would keep its later requests out of the round.
        if let Some(member) = &net.groups[self.id].membership
            && net.clock.now < member.summary.next_round_at
        {
            net.clock.wake_exactly_at(member.summary.next_round_at);
            return false;
        }
        let senders = self.waiting.iter().chain(followers.iter().map(|it| &it.0));
        let may_write = || senders.clone().any(|client| clients.has_writes(*client));
        let Some(term) = net.open_term(self.id, net.groups[self.id].is_outside() && may_write())
        else {
            return false;
        };
        let clients_each = self.waiting.len().div_ceil(SESSIONS - self.trips().count());
        // Alone, a connection's pipeline is never split.
        let company = if self.may_try_locally(net) { self.connections() } else { 0 };
        let earlier = self.trips().map(|it| it.batch.id()).filter(|_| !followers.is_empty());
        let follows = is_light.then(|| earlier.collect());
        let (at, session) = (session, &mut self.sessions[session]);
        let mut batch = Batch::new(session.id, session.number + 1, term, Vec::new());
        (batch.follows, batch.gained) = (follows, net.groups.gained(self.id));
        batch.local_replies = Some(LocalReplies::default());
        let mut trip = Trip {
            batch,
            clients: Vec::new(),
            bytes: 0,
            has_writes: false,
            began: net.clock.running,
            made_at: net.clock.now,
            ticket: None,
            stale_confirmations: 0,
            withdrawn: Vec::new(),
            check: None,
        };
        for (client, count) in followers {
            trip.add(client, clients.take_following_run(net, client, self.id, count));
        }
        let turn = (self.batch_bytes / clients_each.max(1)).max(TURN_BYTES);
        while !session.needs_fence
            && let Some(&client) = self.waiting.front()
            && trip.bytes + clients.backlog_bytes(client, self.id).min(turn) <= self.batch_bytes
        {
            self.waiting.pop_front();
            let count = clients.forwarded_run(client, self.id, company);
            trip.add(client, clients.take_run(net, client, self.id, turn, count));
        }
        if !session.needs_fence && trip.clients.is_empty() {
            return false;
        }
        let came_at = trip.clients.iter().filter_map(|it| clients.read_at(*it)).max();
        trip.batch.kept_back = net.clock.running - came_at.unwrap_or_default();
        session.number += 1;
        if !trip.batch.earlier().is_empty() {
            tracing::debug!("sent a batch that follows others");
            self.trips_mut().for_each(|it| it.has_writes |= trip.has_writes);
        }
        self.sessions[at].trip.insert(trip).send(self.id, net);
        true
    }

    pub fn handle_reply(
        &mut self,
        net: &mut Net,
        clients: &mut Clients,
        ticket: u64,
        asked_at: Time,
        mut reply: Reply,
    ) {
        if self.doubts.awaits(ticket) {
            return self.doubts.handle_reply(self.id, net, clients, asked_at, reply);
        }
        let is_for = |it: &Session| it.trip.as_ref().is_some_and(|it| it.ticket == Some(ticket));
        let Some(at) = self.sessions.iter().position(is_for) else { return };
        let (is_behind, smooth_batches) =
            (self.is_behind(at), std::mem::take(&mut self.smooth_batches));
        let is_followed =
            self.sessions[at].trip.as_ref().is_some_and(|it| self.precedes_a_write(it));
        let session = &mut self.sessions[at];
        // A reply that is out of turn is as good as lost.
        let Some(mut trip) = session.trip.take_if(|_| !is_behind) else {
            return session.trip.iter_mut().for_each(Trip::recall);
        };
        let is_stale = trip.has_writes && reply.confirms() && net.clock.has_paused_since(asked_at);
        if let (Reply::Answer(Answer::Replies(replies, _)), None) = (&reply, &trip.check)
            && (is_stale || replies.are_void())
        {
            let runs = trip.clients.iter().zip(replies.runs());
            runs.for_each(|(client, run)| clients.note_unconfirmed(*client, self.id, run));
        }
        // The group may since have lost these writes, been resumed, and sold the same seats. So it is asked again.
        if is_stale {
            trip.batch.doubt();
            (trip.stale_confirmations, self.stall) =
                (trip.stale_confirmations.saturating_add(1), None);
            if trip.stale_confirmations < STALE_CONFIRMATIONS
                || net.clock.now - trip.made_at < TIMEOUT
            {
                session.trip = Some(Trip { ticket: None, ..trip });
                return;
            }
            reply = Reply::Answer(Answer::Forgotten);
        }
        let Some(reply) = trip.check(self.id, net, reply) else {
            session.trip = Some(trip);
            return;
        };
        let lacked_only_a_pass = matches!(reply, Reply::ShowPass(_));
        let may_have_happened = match trip.with_local_replies(reply) {
            Reply::Answer(Answer::Replies(replies, era)) => {
                (session.needs_fence, self.stall) = (false, None);
                net.groups[self.id].era.hear(era, asked_at, net.clock.now);
                net.note_served(self.id, asked_at);
                let is_prompt = trip.batch.attempt == 0 && net.clock.now - asked_at < SMOOTH_TRIP;
                if self.answer(net, clients, trip, &replies) && is_prompt {
                    self.smooth_batches = smooth_batches.saturating_add(1);
                }
                return;
            }
            Reply::Answer(Answer::Forgotten) => {
                trip.clients.iter().for_each(|client| clients.abandon(net, *client, self.id));
                return self.take_apart(clients, trip.clients);
            }
            Reply::Answer(Answer::NotOwner)
            | Reply::Declined
            | Reply::ShowPass(_)
            | Reply::Failed(AskFailure::NotDelivered) => false,
            _ => true,
        };
        tracing::debug!(group = %net.groups[self.id].name, may_have_happened, "a batch was not answered");
        if !lacked_only_a_pass {
            net.note_turned_back(self.id);
        }
        // A round of reads can be refused although a later one stands, whose edits have recorded those reads.
        if may_have_happened && trip.has_writes || is_followed {
            trip.batch.doubt();
        }
        match trip.batch.in_doubt_since {
            Some(_) => session.trip = Some(Trip { ticket: None, ..trip }),
            None if may_have_happened => {
                let overdue = self.unanswered.note_loss(&trip, net);
                self.take_apart(clients, trip.clients);
                self.waiting
                    .retain(|it| !overdue.contains(it) || clients.expire(net, *it, self.id));
            }
            None => self.take_apart(clients, trip.clients),
        }
    }

    /// Those that were served go to the back, so one client's large replies hold up no other's. Returns whether all
    /// was answered.
    fn answer(
        &mut self,
        net: &mut Net,
        clients: &mut Clients,
        trip: Trip,
        replies: &Replies,
    ) -> bool {
        let (mut passed_over, mut answered_bytes) = (Vec::new(), 0);
        for (client, replies) in trip.clients.into_iter().zip(replies.runs()) {
            if replies.lengths.is_empty() {
                passed_over.push(client);
            } else {
                self.unanswered.0.remove(&client);
                answered_bytes +=
                    clients.answer(net, client, self.id, Warrant::of(&trip.batch), replies);
                self.local.waiting.extend(clients.unsend(client, self.id).then_some(client));
            }
        }
        self.take_apart(clients, passed_over);
        if replies.has_turned_back() {
            self.waiting.retain(|client| clients.expire(net, *client, self.id));
        }
        let has_fitted =
            if answered_bytes < trip.bytes { answered_bytes } else { self.batch_bytes };
        self.batch_bytes = (2 * has_fitted).clamp(2 * TURN_BYTES, BATCH_BYTES);
        clients.turns.note_batch_bytes(self.id, self.batch_bytes);
        answered_bytes >= trip.bytes
    }

    fn take_apart(&mut self, clients: &mut Clients, unserved: Vec<ClientId>) {
        for client in unserved.into_iter().rev().filter(|it| clients.unsend(*it, self.id)) {
            self.waiting.push_front(client);
        }
    }
}

impl Trip {
    fn add(&mut self, client: ClientId, run: Option<(Run, bool)>) {
        let Some((run, has_writes)) = run else { return };
        self.bytes += run.requests.len();
        self.has_writes |= has_writes;
        self.batch.runs.push(run);
        self.clients.push(client);
    }

    fn withdraw(&mut self) {
        self.withdrawn.extend_from_slice(&self.batch.runs);
        self.batch.withdraw();
    }

    /// No answer to the attempt that is under way will count.
    fn recall(&mut self) {
        if self.ticket.take().is_some() && self.has_writes {
            self.batch.doubt();
        }
    }

    fn with_local_replies(&self, reply: Reply) -> Reply {
        let Reply::Answer(Answer::Happened(attempt, era)) = reply else { return reply };
        let replies = self.batch.local_replies.as_ref().and_then(|it| it.take(attempt));
        Reply::Answer(replies.map_or(Answer::Forgotten, |it| Answer::Replies(it, era)))
    }

    fn send(&mut self, id: GroupId, net: &mut Net) {
        (self.ticket, self.check) = (Some(net.send_batch(id, self.batch.clone())), None);
    }
}
