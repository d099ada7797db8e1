//! What one server has promised to founders, and been told by operators, since it lost its primary.

use std::collections::BTreeMap;

use super::founder::Founder;
use crate::group::context::Context;
use crate::name::Name;
use crate::time::Time;
use crate::view::{Epoch, MAX_MEMBERS, Member};
use crate::wire::{Standing, Witness};

/// In beats: how long an operator's word holds at the other servers, to whom it is repeated every beat.
const HEARSAY_BEATS: u32 = 10;

/// This server's answer to a founder's first round.
pub(crate) struct Pledge {
    pub ballot: Epoch,
    pub founder: Name,
    pub candidate: Member,
    pub answered: Standing,
    pub stage: Stage,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Answered,
    /// It has given up the old chain, and will confirm once its application has heard so.
    GivenUp,
    Confirmed,
}

#[derive(Default)]
pub(crate) struct Founding {
    /// The highest ballot answered.
    pub promised: Epoch,
    pub pledge: Option<Pledge>,
    pub founder: Option<Founder>,
    /// What this server can still swear to about `Group::known`, having given it up.
    pub witness: Option<Witness>,
    /// Whom an operator has named as gone, here or elsewhere, and until when that holds.
    /// Orders add up, since a second may be given for a server that has died since the first.
    pub forced: BTreeMap<Name, Time>,
    pub order: Option<Order>,
}

/// An operator's word to this very server. The founder may be another, which may not be listening yet.
pub(crate) struct Order {
    pub gone: Vec<Name>,
    pub until: Time,
    pub repeat_at: Time,
}

impl Founding {
    /// Whether this server has confirmed that epoch, and so may be listed in its first view.
    pub fn awaits(&self, epoch: Epoch) -> bool {
        self.confirmed().is_some_and(|pledge| pledge.ballot == epoch)
    }

    pub fn has_given_up(&self) -> bool {
        self.pledge.as_ref().is_some_and(|pledge| pledge.stage != Stage::Answered)
    }

    pub fn confirmed(&self) -> Option<&Pledge> {
        self.pledge.as_ref().filter(|pledge| pledge.stage == Stage::Confirmed)
    }

    pub fn forget_witness(&mut self) {
        self.witness = None;
    }

    pub fn gone(&self, now: Time) -> Vec<Name> {
        let current = self.forced.iter().filter(|(_, until)| now < **until);
        current.map(|(server, _)| server.clone()).collect()
    }

    pub fn hear_order(&mut self, cx: &Context, gone: Vec<Name>) {
        self.forced.retain(|_, until| cx.now < *until);
        if self.forced.len() <= 2 * MAX_MEMBERS {
            let until = cx.now + HEARSAY_BEATS * cx.beat();
            self.forced.extend(gone.into_iter().map(|server| (server, until)));
        }
    }

    /// This server has joined a chain, or begun to.
    pub fn close(&mut self) {
        *self = Founding { promised: self.promised, ..Founding::default() };
    }
}
