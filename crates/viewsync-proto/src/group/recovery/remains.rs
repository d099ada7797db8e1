//! What a witness keeps of the view that it has given up, so that committed sends outlive the view.
//!
//! A committed chunk was acknowledged by a majority, and the witnesses are at least half, so one of
//! them holds it. Each says what it holds as it confirms, when it can acknowledge nothing more. The
//! founder fetches all of that, and replays to its application whatever that has not been given.

use std::collections::BTreeMap;
use std::sync::Arc;

use tracing::debug;

use crate::group::app::Inbox;
use crate::group::context::Context;
use crate::group::flush::{serve_fetch, take_offer};
use crate::group::stream::Streams;
use crate::name::Name;
use crate::ranks::Rank;
use crate::time::Time;
use crate::view::{View, ViewId};
use crate::wire::{Holdings, InView, Malformed, Pieces, Want};

pub(crate) struct Remains {
    view: Arc<View>,
    me: Rank,
    streams: Streams,
    /// For each sender, the last chunk that the application has been given.
    given: Vec<u64>,
    fetch_at: Time,
}

impl Remains {
    /// Call before the inbox drops what the application has not taken.
    pub fn new(view: Arc<View>, me: Rank, streams: Streams, inbox: &Inbox) -> Remains {
        let mut given = streams.all_queued();
        inbox.untaken_chunks(view.id).for_each(|sender| given[sender] -= 1);
        Remains { view, me, streams, given, fetch_at: Time::default() }
    }

    pub fn view(&self) -> ViewId {
        self.view.id
    }

    pub fn bytes(&self) -> usize {
        self.streams.bytes()
    }

    pub(super) fn holdings(&self) -> Holdings {
        Holdings { view: self.view.id, held: self.streams.all_held() }
    }

    /// Asks one witness at a time for what it has more of. Returns whether none has any more.
    pub(super) fn fetch(&mut self, cx: &mut Context, witnesses: &BTreeMap<Name, Holdings>) -> bool {
        let has_more = |it: &Holdings| it.view == self.view.id && !self.streams.holds(&it.held);
        let Some((witness, theirs)) = witnesses.iter().find(|(_, it)| has_more(it)) else {
            return true;
        };
        if cx.every(cx.beat(), &mut self.fetch_at) {
            debug!("fetching chunks from a witness");
            let wants = Want::between(&self.streams.all_held(), &theirs.held).collect();
            cx.send_in(self.view.id, witness, InView::Fetch(wants));
        }
        false
    }

    pub fn serve(&self, cx: &mut Context, to: &Name, wants: &[Want]) {
        serve_fetch(cx, &self.view, &self.streams, to, wants);
    }

    pub fn handle_repair(&mut self, pieces: Pieces) -> Result<(), Malformed> {
        self.fetch_at = Time::default();
        take_offer(&mut self.streams, self.me, pieces)
    }

    /// Only if the view provably had no successor, and the application has all that came before it.
    pub fn replay(self, now: Time, inbox: &mut Inbox) {
        for (sender, given) in self.given.into_iter().enumerate() {
            for number in given + 1..=self.streams.held(sender) {
                let chunk = self.streams.get(sender, number);
                let chunk = chunk.expect("a chunk is kept until every member has delivered it");
                inbox.push_replay(now, &self.view, sender, chunk);
            }
        }
    }
}
