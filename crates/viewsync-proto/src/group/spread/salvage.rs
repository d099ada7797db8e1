//! Fetching what a silent root left half spread.
//!
//! A root may stall when a wave has reached only some members, or before it has filled a gap. The rest cannot tell
//! that they lack anything. So while waves name a silent member as late, each asks the others in turn. Under
//! safe delivery those waves also carry its chunks, since it may have told nobody that they are committed.

use tracing::debug;

use super::cursor::{self, Cursor, FRAME_BYTES};
use crate::group::context::Context;
use crate::group::stream::Streams;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;
use crate::timing::SALVAGE_AFTER;
use crate::view::View;
use crate::wire::{Data, InView, News};

const MOST_DOUBLINGS: usize = 3;

#[derive(Default)]
pub(super) struct Salvage {
    /// Those whom waves have named since the last poll.
    named: Ranks,
    /// Those who were named at the last review, and have not been heard since.
    silent: Ranks,
    review_at: Time,
    /// How many questions it has put in a row.
    asked: usize,
}

impl Salvage {
    pub fn name_late(&mut self, members: Ranks) {
        self.named = self.named | members;
    }

    pub fn hear(&mut self, member: Rank) {
        self.silent.remove(member);
    }

    /// Those about whom it is asking.
    pub fn sought(&self) -> Ranks {
        if self.asked > 0 { self.silent } else { Ranks::NONE }
    }

    pub fn is_any_silent(&self, members: Ranks) -> bool {
        !(self.silent & members).is_empty()
    }

    /// It needs no timer, since a root repeats its wave for as long as a member is silent.
    pub fn poll(&mut self, cx: &mut Context, view: &View, me: Rank, streams: &Streams) {
        let late = std::mem::take(&mut self.named) - Ranks::only(me);
        if late.is_empty() || cx.now < self.review_at {
            return;
        }
        let roots = std::mem::replace(&mut self.silent, late) & late;
        let size = streams.len();
        let others = (1..size).map(|step| (me + step) % size).filter(|&it| !late.contains(it));
        match others.cycle().nth(self.asked % size).filter(|_| !roots.is_empty()) {
            Some(other) => {
                ask(cx, view, streams, other, roots);
                self.asked += 1;
            }
            None => self.asked = 0,
        }
        let wait = SALVAGE_AFTER * (1 << self.asked.min(MOST_DOUBLINGS));
        self.review_at = cx.now + wait + 4 * cx.lateness();
    }
}

pub(super) fn ask(cx: &mut Context, view: &View, streams: &Streams, other: Rank, roots: Ranks) {
    let held = streams.all_held();
    cx.send_to_rank(view, other, InView::Data(Data::Salvage { roots, held }));
}

/// Writes a frame's worth of these senders' chunks from beyond the cursor, if there are any. Under pressure it may not,
/// and the question is put again.
pub(super) fn reply(
    cx: &mut Context,
    view: &View,
    streams: &Streams,
    mut cursor: Cursor,
    roots: Ranks,
    senders: Ranks,
) {
    let (to, held) = (cursor.to, streams.all_held());
    let is_lacking = |&it: &Rank| cursor.sent[it].max(streams.agreed(it).stable) < held[it];
    let senders: Ranks = (senders - Ranks::only(to)).iter().filter(is_lacking).collect();
    if senders.is_empty() || !cursor::has_room(cx, view, to) {
        return;
    }
    let load = cursor.advance(streams, senders, &held, FRAME_BYTES);
    if !cx.may_repair(load.bytes) {
        return;
    }
    debug!(group = %cx.group(), "sent a member what a silent root had left");
    let news = senders.iter().map(|it| News::new(it, cursor.sent[it], streams.agreed(it), 0));
    let unfinished = if load.has_more { roots } else { Ranks::NONE };
    cursor::write(cx, view, streams, to, Data::Salvaged { news: news.collect(), unfinished }, load);
}
