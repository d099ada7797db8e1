//! Has this server's own member answer the requests that make no edit, so that the owner does no work for them.
//!
//! A connection is either here or in its lane, with one run under way in all. Nothing that is tried here has any
//! effect. So whatever is not answered can be tried again or go to the owner, and is never in doubt.

use std::collections::VecDeque;

use viewsync_proto::Time;
use viewsync_replica::LocalAnswer;

use crate::client::{Clients, Warrant};
use crate::limits::{BATCH_BYTES, LOCAL_BATCH_BYTES, SESSIONS, TURN_BYTES};
use crate::net::{GroupId, Net};
use crate::timing::TICK;
use crate::{Action, ClientId};

#[derive(Default)]
pub struct Local {
    /// The clients whose next run may be tried here, with the next to be served first.
    pub waiting: VecDeque<ClientId>,
    /// Oldest first.
    tries: VecDeque<Try>,
    /// In all of those.
    clients: usize,
    bytes: usize,
}

/// A batch that the replica has.
struct Try {
    token: u64,
    clients: Vec<ClientId>,
    bytes: usize,
    /// By the clock that counts this server's pauses, and by the one that does not.
    asked_at: Time,
    began: Time,
}

impl Local {
    pub fn connections(&self) -> usize {
        self.waiting.len() + self.clients
    }

    /// Gives the replica all that is worth trying, and returns the clients that must go to the owner.
    pub fn send(
        &mut self,
        id: GroupId,
        net: &mut Net,
        clients: &mut Clients,
        connections: usize,
    ) -> Vec<ClientId> {
        let mut for_owner = Vec::new();
        let turn = (BATCH_BYTES / self.waiting.len().max(1)).max(TURN_BYTES);
        while !self.waiting.is_empty() && self.bytes < SESSIONS * BATCH_BYTES {
            let (mut runs, mut theirs, mut bytes) = (Vec::new(), Vec::new(), 0);
            while bytes < LOCAL_BATCH_BYTES
                && let Some(client) = self.waiting.pop_front()
            {
                let count = clients.local_run(client, id, connections);
                if count == 0 {
                    for_owner.push(client);
                } else if let Some((run, _)) = clients.take_run(net, client, id, turn, count) {
                    bytes += run.requests.len();
                    runs.push(run);
                    theirs.push(client);
                }
            }
            if !runs.is_empty() {
                let (token, asked_at, began) = (net.new_ticket(), net.clock.now, net.clock.running);
                net.actions.push_back(Action::TryLocally(net.groups[id].name.clone(), token, runs));
                (self.clients, self.bytes) = (self.clients + theirs.len(), self.bytes + bytes);
                self.tries.push_back(Try { token, clients: theirs, bytes, asked_at, began });
            }
        }
        for_owner
    }

    /// Has a stalled owner replaced, as a batch that waits for it does. Returns whether any try is under way.
    pub fn watch(&self, id: GroupId, net: &mut Net) -> bool {
        let Some(oldest) = self.tries.front() else { return false };
        net.note_waiting(id, oldest.began);
        net.clock.wake_in(TICK);
        true
    }

    pub fn tokens(&self) -> Vec<u64> {
        self.tries.iter().map(|it| it.token).collect()
    }

    /// Returns the clients that must go to the owner.
    pub fn handle_answer(
        &mut self,
        id: GroupId,
        net: &mut Net,
        clients: &mut Clients,
        token: u64,
        answer: Option<LocalAnswer>,
    ) -> Vec<ClientId> {
        let at = self.tries.iter().position(|it| it.token == token);
        let Some(mut tried) = at.and_then(|at| self.tries.remove(at)) else { return Vec::new() };
        (self.clients, self.bytes) = (self.clients - tried.clients.len(), self.bytes - tried.bytes);
        // A claim that loses can confirm a sale, which the group may since have lost and made again.
        let Some(answer) = answer.filter(|_| !net.clock.has_paused_since(tried.asked_at)) else {
            tried.clients.retain(|it| clients.unsend(*it, id));
            return tried.clients;
        };
        let (mut for_owner, mut passed_over) = (Vec::new(), Vec::new());
        let mut stopped = answer.for_owner.iter().peekable();
        clients.stats.answered_locally += u64::from(answer.replies.count());
        net.groups[id].answer_is_after = Some(answer.position);
        for (at, (client, replies)) in
            tried.clients.into_iter().zip(answer.replies.runs()).enumerate()
        {
            let (is_served, needs_owner) = (!replies.lengths.is_empty(), stopped.next_if_eq(&&at));
            if is_served {
                clients.answer(net, client, id, Warrant::local(net, id), replies);
            }
            match clients.unsend(client, id) {
                true if needs_owner.is_some() => for_owner.push(client),
                true if is_served => self.waiting.push_back(client),
                true => passed_over.push(client),
                false => {}
            }
        }
        net.groups[id].answer_is_after = None;
        passed_over.into_iter().rev().for_each(|it| self.waiting.push_front(it));
        for_owner
    }
}
