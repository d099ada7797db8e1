//! What operators have allowed this server to do, and for how long.

use std::collections::BTreeMap;

use crate::group::context::Context;
use crate::name::Name;
use crate::settings::{FirstStart, ORDER_LASTS};
use crate::time::Time;
use crate::view::MAX_MEMBERS;

/// In beats: how long a `force` holds at the other servers, to whom it is repeated.
const HEARSAY_BEATS: u32 = 10;
/// In beats: how long a server listens for word that the group exists before it starts it, unless it
/// is going to ask everyone anyway.
const LISTENING_BEATS: u32 = 3;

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
    force: Option<(Vec<Name>, Time)>,
    /// Until when a `force` given elsewhere holds, and each name in it. They add up, since a second
    /// may be given for a server that has died since the first.
    heard_until: Time,
    heard_gone: BTreeMap<Name, Time>,
}

impl Orders {
    pub fn new(joined_at: Time, first_start: FirstStart) -> Orders {
        let (init_until, force, heard_until, heard_gone) = Default::default();
        Orders { first_start, joined_at, init_until, force, heard_until, heard_gone }
    }

    pub fn neighbours(&self) -> &[Name] {
        match &self.first_start {
            FirstStart::WhenTold => &[],
            FirstStart::ByItself { neighbours } => neighbours,
        }
    }

    pub fn init(&mut self, until: Time) {
        self.init_until = until;
    }

    pub fn force(&mut self, now: Time, gone: Vec<Name>) {
        self.force = Some((gone, now + ORDER_LASTS));
    }

    pub fn force_to_repeat(&self, now: Time) -> Option<Vec<Name>> {
        self.force.as_ref().filter(|(_, until)| now < *until).map(|(gone, _)| gone.clone())
    }

    pub fn hear_force(&mut self, cx: &Context, gone: Vec<Name>) {
        self.heard_gone.retain(|_, until| cx.now < *until);
        if self.heard_gone.len().max(gone.len()) <= 2 * MAX_MEMBERS {
            self.heard_until = cx.now + HEARSAY_BEATS * cx.beat();
            self.heard_gone.extend(gone.into_iter().map(|server| (server, self.heard_until)));
        }
    }

    pub fn forget_force(&mut self) {
        (self.force, self.heard_until, self.heard_gone) = Default::default();
    }

    pub fn mandate(&self, cx: &Context) -> Mandate {
        let given = self.force_to_repeat(cx.now);
        let heard = self.heard_gone.iter().filter(|(_, until)| cx.now < **until);
        let has_listened = cx.now - self.joined_at >= LISTENING_BEATS * cx.beat();
        Mandate {
            init: has_listened && cx.now < self.init_until,
            starts_by_itself: self.first_start != FirstStart::WhenTold
                && (has_listened || self.neighbours().is_empty()),
            gone: (given.is_some() || cx.now < self.heard_until).then(|| {
                given.into_iter().flatten().chain(heard.map(|(it, _)| it.clone())).collect()
            }),
        }
    }
}
