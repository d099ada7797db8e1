//! Asks the group to vouch for confirmations that connections have held through a pause of this server.
//!
//! It does so by reading their keys, as in a [check](super::checking), but in any term of the same epoch.
//! A write that names no key, as a script may, needs only an answer from that epoch.

use std::collections::VecDeque;

use viewsync_proto::Time;
use viewsync_replica::{Answer, Batch, Caller, Run, Term};

use crate::client::{Clients, Doubt};
use crate::limits::BATCH_BYTES;
use crate::net::{GroupId, Net};
use crate::timing::{LAST_CHANCE, TICK};
use crate::wire::Reply;

#[derive(Default)]
pub struct Doubts {
    /// Oldest first.
    all: VecDeque<Doubt>,
    /// A batch is under way for so many of the first.
    asked: Option<(u64, Term, usize)>,
}

impl Doubts {
    pub fn add(&mut self, doubt: Doubt) {
        self.all.push_back(doubt);
    }

    /// Returns whether any is left.
    pub fn poll(&mut self, id: GroupId, net: &mut Net, clients: &mut Clients) -> bool {
        if self.all.is_empty() {
            return false;
        }
        let group = &net.groups[id];
        let (term, timeout) = (group.term(), group.timeout(&net.clock).max(LAST_CHANCE));
        self.asked.take_if(|it| term.is_some_and(|term| term != it.1));
        while let Some(first) = self.all.front() {
            let is_lost = term.is_some_and(|it| Some(it.view.epoch) != first.warrant.epoch);
            if !(is_lost || !group.may_hold_keys() || net.clock.running - first.began >= timeout) {
                break;
            }
            clients.resolve_doubt(net, id, first, None);
            self.all.pop_front();
            self.asked = None;
        }
        let Some(first) = self.all.front() else { return false };
        net.note_waiting(id, first.began);
        net.clock.wake_in(TICK);
        if self.asked.is_none()
            && let Some(term) = net.open_term(id, false)
        {
            let (mut runs, mut bytes) = (Vec::new(), 0);
            for it in self.all.iter().take_while(|it| it.warrant == first.warrant) {
                runs.push(Run { caller: Caller::default(), requests: it.reads.clone() });
                bytes += it.reads.len() + 1;
                if bytes >= BATCH_BYTES / 4 {
                    break;
                }
            }
            let count = runs.len();
            let mut batch = Batch::new(net.random.u64(..), 1, term, runs);
            batch.gained = first.warrant.gained;
            self.asked = Some((net.send_batch(id, batch), term, count));
        }
        true
    }

    pub fn awaits(&self, ticket: u64) -> bool {
        self.asked.is_some_and(|it| it.0 == ticket)
    }

    pub fn handle_reply(
        &mut self,
        id: GroupId,
        net: &mut Net,
        clients: &mut Clients,
        asked_at: Time,
        reply: Reply,
    ) {
        let Some((_, _, count)) = self.asked.take() else { return };
        let replies = match reply {
            Reply::Answer(Answer::Replies(replies, _)) => replies,
            Reply::ShowPass(_) => return,
            _ => return net.note_turned_back(id),
        };
        net.note_served(id, asked_at);
        let (mut runs, mut passed_over) = (replies.runs(), Vec::new());
        for (at, doubt) in self.all.drain(..count).enumerate() {
            let read = runs.next().unwrap_or_default();
            let have_stayed = read.iter().filter(|it| !it.starts_with(b"-")).count() == doubt.count;
            // The first always ends, so that no question is repeated for ever.
            match have_stayed || at == 0 || !read.lengths.is_empty() {
                true => clients.resolve_doubt(net, id, &doubt, have_stayed.then_some(asked_at)),
                false => passed_over.push(doubt),
            }
        }
        passed_over.into_iter().rev().for_each(|it| self.all.push_front(it));
    }
}
