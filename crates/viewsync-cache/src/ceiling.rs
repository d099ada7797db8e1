//! The most that a replica stores, whatever its peers send it.
//!
//! `max_memory_mib` is checked by whoever decides a write, and correct owners take a store past it in two
//! ways. Each decides without the writes that are on their way to it. And the room that a delete frees may
//! be filled again before a member has heard of that delete. The ceiling leaves room for both.

use std::sync::Arc;

use tokio::sync::watch;
use viewsync::{Fleet, Name, Server};
use viewsync_ops::Census;

use crate::layout::GroupSettings;

/// A window is a quarter of a budget, and the smallest keys cost the store fourteen times what they cost
/// that. With the send queues, what is on its way in the largest group comes to less than this many budgets.
const MOST_BUDGETS_IN_FLIGHT: usize = 8;
/// A small budget is overshot by whole messages, so less would not cover what is on its way.
const LEAST_BUDGET_MIB: usize = 64;

pub const OVERFLOW: &str = "it was sent over twice as much data as its max_memory_mib allows. If the \
    group really holds that much, raise the limit and reload. Otherwise, stop the member that is faulty";

pub struct Ceiling {
    group: Name,
    fleets: watch::Receiver<Arc<Fleet>>,
    /// The highest limit that this server's file has had, or its note when it joined. A view can be forged,
    /// and a snapshot comes before any view.
    own_limit_mib: usize,
    /// What the store rightly held as this view began. A limit may be lowered below that.
    carried_mib: usize,
    /// The most that its file or a view has listed.
    members: usize,
    budget_mib: usize,
}

impl Ceiling {
    pub fn new(server: &Server, group: &Name) -> Ceiling {
        let census = Census::of_answers([&server.status()]);
        let noted = census.started.iter().rfind(|(it, _)| it == group).map(|(_, agreed)| agreed);
        let settings = noted.map(|it| GroupSettings::agreed(it).unwrap_or_default());
        let mut ceiling = Ceiling {
            group: group.clone(),
            fleets: server.watch_fleet(),
            own_limit_mib: settings.map_or(0, |it| it.max_memory_mib),
            carried_mib: 0,
            members: noted.map_or(1, |it| it.roster.len()),
            budget_mib: LEAST_BUDGET_MIB.max(server.fleet().settings().group_budget_mib as usize),
        };
        ceiling.fleets.mark_changed();
        ceiling
    }

    /// The limit to go by while no view gives one.
    pub fn own_limit_mib(&mut self) -> usize {
        if self.fleets.has_changed().unwrap_or(false)
            && let Some(spec) = self.fleets.borrow_and_update().group(&self.group)
        {
            let wanted = GroupSettings::wanted(spec).unwrap_or_default();
            self.own_limit_mib = self.own_limit_mib.max(wanted.max_memory_mib);
            self.members = self.members.max(spec.roster.len());
        }
        self.own_limit_mib
    }

    /// Call it with the limit that held until this view.
    pub fn enter_view(&mut self, members: usize, old_limit_mib: usize, held_bytes: usize) {
        self.carried_mib = self.rightful_mib(old_limit_mib).min(held_bytes.div_ceil(1 << 20));
        self.members = self.members.max(members);
    }

    pub fn bytes(&mut self, limit_mib: usize) -> usize {
        let twice = self.rightful_mib(limit_mib).saturating_mul(2);
        let in_flight = self.budget_mib * self.members.min(MOST_BUDGETS_IN_FLIGHT);
        twice.saturating_add(in_flight).saturating_mul(1 << 20)
    }

    fn rightful_mib(&mut self, limit_mib: usize) -> usize {
        limit_mib.min(self.own_limit_mib()).max(self.carried_mib)
    }
}
