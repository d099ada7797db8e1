//! How a member in a minority finds out who is there now.
//!
//! A frame's arrival says nothing of its age: when a cut heals, a frozen peer's kernel delivers all
//! that was held up. So the member sends probes that carry the time on its own clock, and each echo
//! shows that its author was in the view at some moment after that time.

use crate::group::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;
use crate::view::View;
use crate::wire::InView;

pub(super) struct Probes {
    /// For each member, when the newest probe that it has echoed was sent.
    echoed: Vec<Option<Time>>,
    send_at: Time,
}

impl Probes {
    pub fn new(view: &View) -> Probes {
        Probes { echoed: vec![None; view.members.len()], send_at: Time::default() }
    }

    /// Probes these members once a beat.
    pub fn poll(&mut self, cx: &mut Context, view: &View, ranks: Ranks) {
        if cx.every(cx.beat(), &mut self.send_at) {
            Probes::send(cx, view, ranks);
        }
    }

    pub fn send(cx: &mut Context, view: &View, ranks: Ranks) {
        cx.send_to_ranks(view, ranks, InView::Probe(cx.now.as_micros()));
    }

    pub fn handle_echo(&mut self, now: Time, from: Rank, sent_at: Time) {
        if sent_at <= now {
            self.echoed[from] = self.echoed[from].max(Some(sent_at));
        }
    }

    /// Whether this member was there too recently to be counted as silent.
    pub fn has_answered(&self, cx: &Context, rank: Rank) -> bool {
        self.echoed[rank].is_some_and(|sent_at| cx.now - sent_at < cx.evict_after())
    }
}
