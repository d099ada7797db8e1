//! What operators have allowed this server to do, and for how long.

use std::collections::VecDeque;

use crate::group::context::Context;
use crate::name::Name;
use crate::settings::{FirstStart, ORDER_LASTS};
use crate::time::Time;
use crate::wire::Force;

/// In beats: how long a `force` holds at the other servers, to whom it is repeated.
const HEARSAY_BEATS: u32 = 10;
/// In beats: how long a server listens for word that the group exists before it starts it, unless it
/// is going to ask everyone anyway.
const LISTENING_BEATS: u32 = 3;

/// So that made-up orders cannot fill memory. It allows for several operators at once.
const MOST_HEARD: usize = 16;

/// The orders in force at one moment.
#[derive(Debug, Default)]
pub(super) struct Mandate {
    /// An operator has told this very server to start the group.
    pub init: bool,
    /// The group needs no operator for a first start.
    pub starts_by_itself: bool,
    /// If an operator has forced the group: the servers that are gone for good.
    pub gone: Option<Vec<Name>>,
}

pub(super) struct Orders {
    first_start: FirstStart,
    joined_at: Time,
    /// `init` is not passed on. Otherwise two majorities could each start the group on one order.
    init_until: Time,
    /// A `force` given here. The founder may be another server, which may not be listening yet.
    force: Option<(Force, Time)>,
    /// Those given elsewhere, and until when each holds. They add up, since a second may be given
    /// for a server that has died since the first.
    heard: VecDeque<(Force, Time)>,
}

impl Orders {
    pub fn new(joined_at: Time, first_start: FirstStart) -> Orders {
        let (init_until, force, heard) = Default::default();
        Orders { first_start, joined_at, init_until, force, heard }
    }

    pub fn neighbours(&self) -> &[Name] {
        match &self.first_start {
            FirstStart::WhenTold => &[],
            FirstStart::ByItself { neighbours } => neighbours,
        }
    }

    pub fn withdraw_init(&mut self) {
        self.init_until = Time::default();
    }

    pub fn init(&mut self, now: Time) {
        self.init_until = now + ORDER_LASTS;
    }

    pub fn force(&mut self, now: Time, force: Force) {
        self.force = Some((force, now + ORDER_LASTS));
    }

    pub fn force_to_repeat(&self, now: Time) -> Option<&Force> {
        self.force.as_ref().filter(|(_, until)| now < *until).map(|(force, _)| force)
    }

    pub fn hear_force(&mut self, cx: &Context, force: Force) {
        self.heard.drain(..(self.heard.len() + 1).saturating_sub(MOST_HEARD));
        self.heard.push_back((force, cx.now + HEARSAY_BEATS * cx.beat()));
    }

    pub fn forget_force(&mut self) {
        (self.force, self.heard) = Default::default();
    }

    /// What is allowed for the group with this roster.
    pub fn mandate(&self, cx: &Context, roster: &[Name]) -> Mandate {
        let forces = self.force.iter().chain(&self.heard);
        let forces = forces.filter(|(force, until)| cx.now < *until && force.roster == roster);
        let has_listened = cx.now - self.joined_at >= LISTENING_BEATS * cx.beat();
        Mandate {
            init: has_listened && cx.now < self.init_until,
            starts_by_itself: self.first_start != FirstStart::WhenTold
                && (has_listened || self.neighbours().is_empty()),
            gone: forces
                .map(|(force, _)| force.gone.clone())
                .reduce(|all, more| [all, more].concat()),
        }
    }
}
