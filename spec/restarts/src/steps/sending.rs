//! The life of one send, which may be made in any view.

use crate::mistake::Mistake;
use crate::options::Options;
use crate::safety::Violation;
use crate::set::{ServerId, Set};
use crate::state::{Holding, State, View, ViewId};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Send(ServerId),
    Acknowledge(ServerId),
    DeliverEarly(ServerId),
    Free,
}

impl Step {
    pub fn tell(self) -> String {
        match self {
            Step::Send(server) => format!("{} sends", Set::only(server)),
            Step::Acknowledge(server) => format!("{} acknowledges the send", Set::only(server)),
            Step::DeliverEarly(server) => {
                format!("{} delivers the send unsynced", Set::only(server))
            }
            Step::Free => "the send is stable, and its chunk is freed".into(),
        }
    }
}

impl View {
    /// Whether rules 10 and 11 apply.
    pub fn outruns_disks(&self, options: &Options) -> bool {
        self.is_durable && self.members.len() >= options.early_from
    }

    /// Whether it is more than a founder that is alone for a moment.
    pub fn is_established(&self) -> bool {
        self.members.len() > 1 || self.roster.len() == 1 || self.has_sole_survivor
    }
}

impl State {
    pub fn holders(&self, servers: Set) -> Set {
        servers.filter(|it| self.replica(it).holding != Holding::Nothing)
    }

    /// Those of `servers`, all in one view, that lack nothing which the others have freed.
    pub fn without_gap(&self, servers: Set) -> Set {
        let holders = self.holders(servers);
        if self.send.is_freed && !holders.is_empty() { holders } else { servers }
    }

    fn is_committed(&self) -> bool {
        self.send.view.is_some_and(|id| self.send.acknowledged.is_majority_of(self[id].members))
    }

    fn deliverers(&self) -> Set {
        self.send.acknowledged | self.send.early
    }

    /// An owner's takeover rests on such a send as on a committed one.
    pub fn is_delivered_by_majority(&self) -> bool {
        self.send.view.is_some_and(|id| self.deliverers().is_majority_of(self[id].members))
    }

    pub fn is_stable(&self) -> bool {
        self.send.is_freed || self.send.view.is_some_and(|id| self.deliverers() == self[id].members)
    }

    pub fn is_released(&self) -> bool {
        self.send.is_freed
            || self.send.view.is_some_and(|id| self.send.acknowledged == self[id].members)
    }

    pub(super) fn offer_sending(&self, options: &Options, mut offer: impl FnMut(Step)) {
        if options.no_send {
            return;
        }
        for id in self.view_ids() {
            // Rule 7: a durable founder's disk must not be the only copy of anything.
            let may_seal = self[id].is_established()
                || !self[id].is_durable
                || options.makes(Mistake::LoneSends);
            let is_here = self.send.view == Some(id);
            let active = self.active(id);
            let may_be_early = is_here
                && self[id].outruns_disks(options)
                && (self.is_committed() || options.makes(Mistake::DeliversUncommitted));
            let unsynced = active.filter(|it| self.replica(it).holding == Holding::Unsynced);
            unsynced.iter().for_each(|server| offer(Step::Acknowledge(server)));
            for server in (active - self.holders(active)).iter() {
                let has_forgotten = is_here && self.send.sender.has(server);
                if may_seal && (self.send.view.is_none() || has_forgotten) {
                    offer(Step::Send(server));
                }
                if is_here {
                    offer(Step::Acknowledge(server));
                }
                if may_be_early {
                    offer(Step::DeliverEarly(server));
                }
            }
        }
        let all_began_with_it = |id: ViewId| {
            self[id].has_send && self[id].members.len() > 1 && self.in_place(id) == self[id].members
        };
        let may_free =
            self.is_released() || self.is_stable() && options.makes(Mistake::FreesUnsynced);
        if !self.send.is_freed && (may_free || self.view_ids().any(all_began_with_it)) {
            offer(Step::Free);
        }
    }

    pub(super) fn take_sending(&mut self, options: &Options, step: Step) {
        match step {
            Step::Send(_) if self.send.view.is_some() => {
                self.report(options, Violation::NumberReused);
            }
            Step::Send(server) => {
                self.send.view = self.replica(server).view;
                if options.old > 0 {
                    self.send.sender = Set::only(server);
                }
                self.views.iter_mut().for_each(|view| view.admits_loss = false);
                self.take_sending(options, Step::Acknowledge(server));
            }
            Step::Acknowledge(server) => {
                self.servers[server].replica.holding = Holding::Delivered;
                self.send.acknowledged.insert(server);
                self.send.early.remove(server);
            }
            Step::DeliverEarly(server) => {
                self.servers[server].replica.holding = Holding::Unsynced;
                self.send.early.insert(server);
            }
            Step::Free => self.send.is_freed = true,
        }
    }
}
