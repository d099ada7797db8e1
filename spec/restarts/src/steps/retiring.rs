//! Servers that hear of a view without installing it, and those that it takes off the roster.

use crate::options::Options;
use crate::set::{ServerId, Set};
use crate::state::{Replica, State, ViewId};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Note(ViewId),
    Retire,
}

impl Step {
    pub fn tell(self, state: &State, server: ServerId) -> String {
        match self {
            Step::Note(id) => format!("{} takes a note of {}", Set::only(server), state[id]),
            Step::Retire => format!("{} retires, and keeps only its note", Set::only(server)),
        }
    }
}

impl State {
    pub(super) fn offer_retiring(
        &self,
        options: &Options,
        server: ServerId,
        mut offer: impl FnMut(Step),
    ) {
        let own = self.replica(server).view.filter(|_| options.notes);
        let Some(next) = own.and_then(|id| self[id].successor) else { return };
        if self.rank(self.servers[server].note) < self.rank(Some(next)) {
            offer(Step::Note(next));
        } else if !self[next].roster.has(server)
            && self.in_place(next).is_majority_of(self[next].members)
        {
            offer(Step::Retire);
        }
    }

    pub(super) fn take_retiring(&mut self, options: &Options, server: ServerId, step: Step) {
        match step {
            Step::Note(id) => {
                self.servers[server].note = Some(id);
                if !self[id].members.has(server) {
                    self.give_up_place(options, server);
                }
            }
            Step::Retire => {
                self.replace_replica(options, server, Replica::default());
                self.servers[server].file = Replica::default();
            }
        }
    }
}
