//! What every part of a group is handed: the time, the links, and a way to be woken again.

use std::collections::VecDeque;
use std::time::Duration;

use crate::action::{Action, GroupId};
use crate::link::{Lane, Links};
use crate::name::Name;
use crate::ranks::{Rank, Ranks};
use crate::settings::{Delivery, Settings};
use crate::time::Time;
use crate::view::{Member, View, ViewId};
use crate::wire::{self, Anew, Frame, GroupKey, Head, InView, Message, Transfer};

/// What is configured about a group, rather than agreed.
pub(crate) struct Charter {
    pub id: GroupId,
    pub name: Name,
    pub key: GroupKey,
    /// Sorted, and with no name twice.
    pub roster: Vec<Name>,
    pub delivery: Delivery,
}

impl Charter {
    pub fn roster_digest(&self) -> u64 {
        wire::digest(self.roster.iter().map(|name| &**name))
    }
}

/// What all the groups of a server share.
pub(crate) struct Host {
    pub server: Name,
    pub process: u64,
    pub settings: Settings,
    pub rng: fastrand::Rng,
    pub actions: VecDeque<Action>,
    pub last_stay: u32,
    /// Whether some group has come to need other peers.
    pub peers_changed: bool,
}

pub(crate) struct Context<'a> {
    pub now: Time,
    pub charter: &'a Charter,
    pub host: &'a mut Host,
    pub links: &'a mut Links,
    /// When the group is polled next, at the latest.
    pub deadline: &'a mut Time,
}

impl Context<'_> {
    pub fn beat(&self) -> Duration {
        self.host.settings.beat()
    }

    pub fn evict_after(&self) -> Duration {
        self.host.settings.evict_after
    }

    /// Whether `moment` has come. If not, the group is polled again when it does.
    pub fn is_due(&mut self, moment: Time) -> bool {
        if moment > self.now {
            *self.deadline = moment.min(*self.deadline);
        }
        moment <= self.now
    }

    /// True at most once in each period. `next` is the caller's timer, due at once when new.
    pub fn every(&mut self, period: Duration, next: &mut Time) -> bool {
        let due = *next <= self.now;
        if due {
            *next = self.now + period;
        }
        self.is_due(*next);
        due
    }

    /// Between nothing and `most`, so that rivals do not keep colliding.
    pub fn jitter(&mut self, most: Duration) -> Duration {
        most.mul_f64(self.host.rng.f64())
    }

    pub fn act(&mut self, action: Action) {
        self.host.actions.push_back(action);
    }

    /// A name that this server has never gone by.
    pub fn new_member(&mut self) -> Member {
        self.host.last_stay = self.host.last_stay.wrapping_add(1);
        Member {
            server: self.host.server.clone(),
            process: self.host.process,
            stay: self.host.last_stay,
        }
    }

    pub fn frame(&self, message: &Message) -> Frame {
        Frame::new(&Head::Group(self.charter.key, message))
    }

    pub fn send(&mut self, to: &Name, message: &Message) {
        self.links.send(to, self.frame(message));
    }

    pub fn send_in(&mut self, view: ViewId, to: &Name, body: InView) {
        self.send(to, &Message::InView(view, body));
    }

    pub fn send_to_rank(&mut self, view: &View, to: Rank, body: InView) {
        self.send_in(view.id, &view.members[to].server, body);
    }

    /// This server is skipped if it is among them.
    pub fn send_to_ranks(&mut self, view: &View, to: Ranks, body: InView) {
        let frame = self.frame(&Message::InView(view.id, body));
        for rank in to.iter() {
            self.links.send(&view.members[rank].server, frame.clone());
        }
    }

    pub fn send_transfer(&mut self, to: &Name, transfer: u64, body: Transfer) {
        self.send(to, &Message::Transfer(transfer, body));
    }

    pub fn send_anew(&mut self, to: &Name, body: Anew) {
        self.send(to, &Message::Anew(body));
    }

    pub fn data_lane(&self) -> Lane {
        Lane::Data(self.charter.key)
    }
}
