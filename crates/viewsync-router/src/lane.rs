//! Gathers clients' requests for one group into batches, and sees each through to its owner.
//!
//! Whatever arrives while batches are under way makes up the next. So the further behind a server is, the less each
//! request costs it. What does not fit goes in another at once, so slow rounds do not limit a group's rate.
//! A connection has requests in one batch at a time, which keeps their order.
//!
//! A batch that surely did nothing is taken apart again. One that may have happened is sent to whoever owns the
//! group, until one of them answers.
//!
//! A request that has been given up on is never sent again. Its batch goes on without any requests, only to learn what
//! became of the others. If it had writes, no other batch begins until its session has been answered.
//!
//! At a member other than the owner, what is likely to make no edit is first tried [locally](local).

mod local;

use std::collections::VecDeque;

use viewsync_proto::Time;
use viewsync_replica::{Answer, Batch, LocalAnswer, LocalReplies, Replies};

use self::local::Local;
use crate::client::Clients;
use crate::limits::{BATCH_BYTES, SESSIONS, SMALL_BATCHES, STALE_CONFIRMATIONS, TURN_BYTES};
use crate::net::{GroupId, Net};
use crate::timing::{LAST_CHANCE, NEWS_LASTS, TICK};
use crate::wire::Reply;
use crate::{AskFailure, ClientId};

pub struct Lane {
    id: GroupId,
    local: Local,
    /// The clients that have requests for the owner, with the next to be served first.
    waiting: VecDeque<ClientId>,
    sessions: [Session; SESSIONS],
    /// An owner answers only so much of a batch, so little more than that is sent.
    batch_bytes: usize,
    /// Since when it has wanted an answer and had none, and when it last wanted one.
    stall: Option<(Time, Time)>,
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
    has_writes: bool,
    began: Time,
    /// For the attempt that is under way.
    ticket: Option<u64>,
    stale_confirmations: u8,
}

impl Lane {
    pub fn new(id: GroupId, net: &mut Net) -> Lane {
        let session =
            |_| Session { id: net.random.u64(..), number: 0, trip: None, needs_fence: false };
        let sessions = std::array::from_fn(session);
        let (local, waiting) = Default::default();
        Lane { id, local, waiting, sessions, batch_bytes: BATCH_BYTES, stall: None }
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
        self.local.watch(self.id, net) | self.forward(net, clients)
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
        // A pause between two failures is no sign of life, so errors do not fall further and further behind.
        let now = net.clock.running;
        let since = self.stall.filter(|(_, last)| now - *last < NEWS_LASTS).map_or(now, |it| it.0);
        self.stall = Some((since, now));
        net.note_waiting(self.id, since);
        net.clock.wake_in(TICK);
        if now - since >= net.groups[self.id].timeout(&net.clock) {
            self.give_up(net, clients);
        }
        (0..SESSIONS).for_each(|session| self.try_again(session, net));
        while self.free_session().is_some_and(|session| self.begin(session, net, clients)) {}
        true
    }

    /// The one to begin next, if any may.
    fn free_session(&self) -> Option<usize> {
        let is_fenced = self.sessions.iter().any(|it| it.needs_fence);
        let small = self.trips().filter(|it| it.bytes < BATCH_BYTES / 2).count();
        if self.waiting.is_empty() || small >= SMALL_BATCHES && !is_fenced {
            return None;
        }
        self.sessions.iter().position(|it| it.trip.is_none() && it.needs_fence == is_fenced)
    }

    fn trips(&self) -> impl Iterator<Item = &Trip> {
        self.sessions.iter().filter_map(|it| it.trip.as_ref())
    }

    /// Fails the requests that have themselves waited as long as the group has been silent.
    fn give_up(&mut self, net: &mut Net, clients: &mut Clients) {
        for session in &mut self.sessions {
            // One that has only just been sent may yet be turned back, and so not be in doubt. A fence has no requests.
            let is_due = |it: &&mut Trip| {
                !it.clients.is_empty() && net.clock.running - it.began >= LAST_CHANCE
            };
            let Some(trip) = session.trip.as_mut().filter(is_due) else { continue };
            let awaited =
                trip.clients.iter().filter(|it| clients.expire(net, **it, self.id)).count();
            if !trip.clients.iter().all(|it| clients.awaits_whole_run(*it, self.id)) {
                trip.batch.withdraw();
                session.needs_fence |= trip.has_writes;
            }
            if let Some(trip) = session.trip.take_if(|_| awaited == 0) {
                self.waiting
                    .extend(trip.clients.into_iter().filter(|it| clients.unsend(*it, self.id)));
            }
        }
        self.waiting.retain(|client| clients.expire(net, *client, self.id));
    }

    fn try_again(&mut self, session: usize, net: &mut Net) {
        let Some(trip) = &mut self.sessions[session].trip else { return };
        // After a loss nobody could say what became of it, so then its old owner is heard out.
        let has_moved = net.groups[self.id].term().is_some_and(|term| {
            term != trip.batch.term
                && (!trip.has_writes || term.view.epoch == trip.batch.term.view.epoch)
        });
        if trip.ticket.take_if(|_| has_moved).is_some() && trip.has_writes {
            trip.batch.doubt();
        }
        if trip.ticket.is_none()
            && let Some(term) = net.open_term(self.id, false)
        {
            trip.batch.retry_in(term);
            trip.send(self.id, net);
        }
    }

    /// Returns whether it has sent a batch.
    fn begin(&mut self, session: usize, net: &mut Net, clients: &mut Clients) -> bool {
        // A connection has one run under way, so an early batch would keep its later requests out of the round.
        if let Some(member) = &net.groups[self.id].membership
            && net.clock.now < member.summary.next_round_at
        {
            net.clock.wake_exactly_at(member.summary.next_round_at);
            return false;
        }
        let may_write = || self.waiting.iter().any(|client| clients.has_writes(*client));
        let Some(term) = net.open_term(self.id, net.groups[self.id].is_outside() && may_write())
        else {
            return false;
        };
        let clients_each = self.waiting.len().div_ceil(SESSIONS - self.trips().count());
        // Alone, a connection's pipeline is never split.
        let company = if self.may_try_locally(net) { self.connections() } else { 0 };
        let session = &mut self.sessions[session];
        let mut batch = Batch::new(session.id, session.number + 1, term, Vec::new());
        batch.local_replies = Some(LocalReplies::default());
        let mut trip = Trip {
            batch,
            clients: Vec::new(),
            bytes: 0,
            has_writes: false,
            began: net.clock.running,
            ticket: None,
            stale_confirmations: 0,
        };
        let turn = (self.batch_bytes / clients_each).max(TURN_BYTES);
        while !session.needs_fence
            && let Some(&client) = self.waiting.front()
            && trip.bytes + clients.backlog_bytes(client, self.id).min(turn) <= self.batch_bytes
        {
            self.waiting.pop_front();
            let count = clients.forwarded_run(client, self.id, company);
            if let Some((run, has_writes)) = clients.take_run(net, client, self.id, turn, count) {
                trip.bytes += run.requests.len();
                trip.has_writes |= has_writes;
                trip.batch.runs.push(run);
                trip.clients.push(client);
            }
        }
        if session.needs_fence || !trip.clients.is_empty() {
            let came_at = trip.clients.iter().filter_map(|it| clients.read_at(*it)).max();
            trip.batch.kept_back = net.clock.running - came_at.unwrap_or_default();
            session.number += 1;
            session.trip.insert(trip).send(self.id, net);
        }
        session.trip.is_some()
    }

    pub fn handle_reply(
        &mut self,
        net: &mut Net,
        clients: &mut Clients,
        ticket: u64,
        asked_at: Time,
        mut reply: Reply,
    ) {
        let is_for = |trip: &mut Trip| trip.ticket == Some(ticket);
        let found = self.sessions.iter_mut().find_map(|it| Some((it.trip.take_if(is_for)?, it)));
        let Some((mut trip, session)) = found else { return };
        // The group may since have lost these writes, been resumed, and sold the same seats. So it is asked again.
        if trip.has_writes && reply.confirms() && net.clock.has_paused_since(asked_at) {
            trip.batch.doubt();
            (trip.stale_confirmations, self.stall) = (trip.stale_confirmations + 1, None);
            if trip.stale_confirmations < STALE_CONFIRMATIONS {
                session.trip = Some(Trip { ticket: None, ..trip });
                return;
            }
            reply = Reply::Answer(Answer::Forgotten);
        }
        let lacked_only_a_pass = matches!(reply, Reply::ShowPass(_));
        let may_have_happened = match trip.with_local_replies(reply) {
            Reply::Answer(Answer::Replies(replies, era)) => {
                (session.needs_fence, self.stall) = (false, None);
                net.groups[self.id].era.hear(era, asked_at, net.clock.now);
                net.note_served(self.id, asked_at);
                return self.answer(net, clients, trip, &replies);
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
        if may_have_happened && trip.has_writes {
            trip.batch.doubt();
        }
        match trip.batch.in_doubt_since {
            Some(_) => session.trip = Some(Trip { ticket: None, ..trip }),
            None => self.take_apart(clients, trip.clients),
        }
    }

    /// Those that were served go to the back, so one client's large replies hold up no other's.
    fn answer(&mut self, net: &mut Net, clients: &mut Clients, trip: Trip, replies: &Replies) {
        let (mut passed_over, mut answered_bytes) = (Vec::new(), 0);
        for (client, replies) in trip.clients.into_iter().zip(replies.runs()) {
            if replies.lengths.is_empty() {
                passed_over.push(client);
            } else {
                answered_bytes += clients.answer(net, client, self.id, replies);
                self.local.waiting.extend(clients.unsend(client, self.id).then_some(client));
            }
        }
        self.take_apart(clients, passed_over);
        let has_fitted =
            if answered_bytes < trip.bytes { answered_bytes } else { self.batch_bytes };
        self.batch_bytes = (2 * has_fitted).clamp(2 * TURN_BYTES, BATCH_BYTES);
        clients.turns.note_batch_bytes(self.id, self.batch_bytes);
    }

    fn take_apart(&mut self, clients: &mut Clients, unserved: Vec<ClientId>) {
        for client in unserved.into_iter().rev().filter(|it| clients.unsend(*it, self.id)) {
            self.waiting.push_front(client);
        }
    }
}

impl Trip {
    fn with_local_replies(&self, reply: Reply) -> Reply {
        let Reply::Answer(Answer::Happened(attempt, era)) = reply else { return reply };
        let replies = self.batch.local_replies.as_ref().and_then(|it| it.take(attempt));
        Reply::Answer(replies.map_or(Answer::Forgotten, |it| Answer::Replies(it, era)))
    }

    fn send(&mut self, id: GroupId, net: &mut Net) {
        self.ticket = Some(net.send_batch(id, self.batch.clone()));
    }
}
