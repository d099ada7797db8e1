//! Refusals for want of room, which at committed stand only once a [head count](crate::head_count) bears them out.

use bytes::Bytes;
use hashbrown::HashSet;
use viewsync::owners::Stage;

use super::Replica;
use crate::head_count::Count;
use crate::op::Replies;
use crate::state::{Message, encode};

/// A batch's requests that found no room, and its later ones for the same keys. None of them has changed
/// anything, so they can all be made again, in their order.
#[derive(Default)]
pub struct Provisional {
    keys: HashSet<Bytes>,
    places: Vec<usize>,
    /// The least that one of them needed.
    needs: Option<isize>,
}

impl Provisional {
    pub fn has(&self, key: &[u8]) -> bool {
        !self.keys.is_empty() && self.keys.contains(key)
    }

    /// Call it for each request, with the room that it needed if it found too little.
    pub fn note(&mut self, place: usize, key: &Bytes, lacked: Option<isize>) {
        if lacked.is_some() || self.has(key) {
            self.keys.insert(key.clone());
            self.places.push(place);
            self.needs = self.needs.into_iter().chain(lacked).min();
        }
    }

    /// Has them sent again.
    pub fn withdraw(&self, replies: &mut Replies) {
        self.places.iter().for_each(|&place| replies[place] = None);
    }
}

impl Replica {
    /// At stable, a write is answered only once every owner has it.
    pub(super) fn may_lack_answered_writes(&self) -> bool {
        self.settings.answer_at == Stage::Committed
    }

    /// The replies that can be given, once it is known whether there is really no room.
    pub(super) fn confirm_refusals(
        &mut self,
        provisional: Provisional,
        mut replies: Replies,
    ) -> impl Future<Output = Replies> + use<> {
        let wait = provisional.needs.map(|needs| (needs, self.head_count.wait()));
        if wait.is_some() && !self.head_count.is_under_way() {
            self.count_heads();
        }
        async move {
            if let Some((needs, room)) = wait
                && !room.await.is_ok_and(|room| room < needs)
            {
                provisional.withdraw(&mut replies);
            }
            replies
        }
    }

    /// A call or a reply may be refused, so every sweep calls again while anyone waits.
    pub(super) fn count_heads(&mut self) {
        if let Some((caller, number)) = self.rank().zip(self.head_count.next_call()) {
            self.send_count(Count::Call { caller, number });
        }
    }

    pub(super) fn handle_count(&mut self, count: Count) {
        let Some(me) = self.rank() else { return };
        match count {
            Count::Call { caller, number } => {
                self.send_count(Count::Reply { caller, number, from: me });
            }
            Count::Reply { caller, number, from } if caller == me => {
                let waiters = self.head_count.handle_reply(from, number);
                if !waiters.is_empty() {
                    let room = self.room();
                    waiters.into_iter().for_each(|waiter| _ = waiter.send(room));
                }
                if !self.head_count.is_under_way() {
                    self.count_heads();
                }
            }
            Count::Reply { .. } => {}
        }
    }

    fn rank(&self) -> Option<usize> {
        self.view()?.members.iter().position(|member| member.server == self.name)
    }

    fn send_count(&self, count: Count) {
        let message = encode(&Message::Count(count));
        self.view().map(|view| self.owners.announce(view.id, &message));
    }
}
