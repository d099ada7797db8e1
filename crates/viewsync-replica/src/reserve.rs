//! Whether every member of the view takes data that has passed the limit on memory, as far as the
//! [ceiling](viewsync_engine::memory_ceiling).
//!
//! A member of release 0.4.0 halts at that, and goes on acknowledging. It has the same format, so an owner passes the
//! limit only in a view whose other members have all said that they take it. No two processes of a server are in one view.
//! That also shows that a member keeps [loans](crate::lending).

use std::collections::BTreeMap;
use std::time::Duration;

use minicbor::{Decode, Encode};
use viewsync_engine::MAX_WRITE_BYTES;
use viewsync_owners::{NOTICE_TAG, Network};
use viewsync_proto::{Name, Time, ViewId, tagged};

use crate::route::Placement;
use crate::state::State;

const TAG: u8 = NOTICE_TAG + 3;
/// A notice may be lost, so the owner of a group that is nearly full, or has loans, asks this often.
const ASK_EVERY: Duration = Duration::from_millis(200);

#[derive(Encode, Decode)]
enum Notice {
    #[n(0)]
    Question,
    #[n(1)]
    Consent(#[n(0)] ViewId),
}

#[derive(Default)]
pub struct Consents {
    heard: BTreeMap<Name, ViewId>,
    /// Where and to whom this member has given its own, unless it has been asked since.
    given: Option<Placement>,
    ask_at: Time,
}

impl Consents {
    /// Returns whether it was one of these.
    pub fn handle_notice(&mut self, from: &Name, notice: &[u8]) -> bool {
        let Some(notice) = notice.strip_prefix(&[TAG]) else { return false };
        match minicbor::decode(notice) {
            Ok(Notice::Question) => self.given = None,
            Ok(Notice::Consent(view)) => _ = self.heard.insert(from.clone(), view),
            Err(_) => {}
        }
        true
    }

    /// At the owner, whether this member has given its consent.
    pub fn include(&self, member: &Name, view: ViewId) -> bool {
        self.heard.get(member) == Some(&view)
    }

    /// Call it before the owner's work.
    pub fn poll(
        &mut self,
        network: &mut dyn Network,
        now: Time,
        me: &Name,
        placement: &Placement,
        state: &mut State,
    ) {
        let view = placement.view();
        if self.given.as_ref().is_none_or(|it| it.term() != placement.term()) {
            self.heard.retain(|server, _| view.members.iter().any(|it| it.server == *server));
            (self.given, self.ask_at) = (Some(placement.clone()), now + ASK_EVERY);
            if placement.owner() != me {
                tell(network, placement.owner(), Notice::Consent(view.id));
            }
        }
        if state.has_reserve || placement.owner() != me {
            return;
        }
        let others = view.members.iter().map(|it| &it.server).filter(|it| *it != me);
        let mut silent = others.filter(|it| self.heard.get(*it) != Some(&view.id)).peekable();
        state.has_reserve = silent.peek().is_none();
        let is_nearly_full =
            state.max_memory_bytes < Some(state.engine.memory_bytes() + MAX_WRITE_BYTES);
        if (is_nearly_full || state.engine.has_loans()) && now >= self.ask_at {
            self.ask_at = now + ASK_EVERY;
            silent.for_each(|it| tell(network, it, Notice::Question));
        }
    }
}

fn tell(network: &mut dyn Network, peer: &Name, notice: Notice) {
    network.tell(peer, tagged::append(vec![TAG], &notice).into());
}
