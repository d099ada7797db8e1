//! What a member of a durable view waits for its disk to do, and what it knows of the others' disks.

use std::collections::BTreeMap;

use super::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;
use crate::view::View;
use crate::wire::InView;

/// A member with a full disk says so at every tick, and has room again once it has missed so many.
const TICKS_BELIEVED: u32 = 3;

pub(super) struct Disk {
    /// When the view was installed, until that is on disk.
    pub view_unsynced_since: Option<Time>,
    /// Whether the member has been free to speak in this view. Until then, no application is handed it.
    pub has_spoken: bool,
    /// Votes, and answers to barriers, that wait for the records which they rest on.
    pub unsaid: Vec<(Rank, InView)>,
    full_until: BTreeMap<Rank, Time>,
    tell_at: Time,
}

/// What full disks mean for a member.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Room {
    #[default]
    Enough,
    /// Some member has none, so sends are refused.
    Lacking,
    /// Likewise, and it is this member, which the others can do without.
    MustLeave,
}

impl Disk {
    pub fn new(now: Time) -> Disk {
        let (has_spoken, unsaid, full_until) = Default::default();
        Disk { view_unsynced_since: Some(now), has_spoken, unsaid, full_until, tell_at: now }
    }

    pub fn handle_full(&mut self, cx: &Context, member: Rank) {
        self.full_until.insert(member, cx.now + cx.tick() * TICKS_BELIEVED);
    }

    pub fn review_room(&mut self, cx: &mut Context, view: &View) -> Room {
        let is_full = cx.is_disk_full();
        if is_full && cx.every(cx.tick(), &mut self.tell_at) {
            cx.send_to_ranks(view, Ranks::all(view.members.len()), InView::DiskFull);
        }
        self.full_until.retain(|_, until| !cx.has_come(*until));
        let full = self.full_until.len() + usize::from(is_full);
        match view.members.len() - full >= view.majority() {
            true if is_full => Room::MustLeave,
            true => Room::Enough,
            false => Room::Lacking,
        }
    }
}
