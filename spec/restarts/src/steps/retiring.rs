//! Servers that hear of a view without installing it, and those that it takes off the roster.

use crate::mistake::Mistake;
use crate::options::Options;
use crate::set::{ServerId, Set};
use crate::state::{Replica, State, ViewId};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Note(ViewId),
    Retire(ViewId),
}

impl Step {
    pub fn tell(self, state: &State, server: ServerId) -> String {
        match self {
            Step::Note(id) => format!("{} takes a note of {}", Set::only(server), state[id]),
            Step::Retire(id) => {
                format!("{} retires, and keeps only a note of {}", Set::only(server), state[id])
            }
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
        let Some(own) = self.replica(server).view.filter(|_| options.notes) else { return };
        let next = self[own].successor;
        if let Some(next) =
            next.filter(|&it| self.rank(self.servers[server].note) < self.rank(Some(it)))
        {
            offer(Step::Note(next));
        } else if let Some(id) = self.view_ids().rfind(|&it| self.replaces_log(options, server, it))
        {
            offer(Step::Retire(id));
        }
    }

    /// Rule 12. A member says nothing in a view before it has synced that, so an install is one step, which is the
    /// sync. Until then the view may be in its memory.
    fn replaces_log(&self, options: &Options, server: ServerId, id: ViewId) -> bool {
        let view = &self[id];
        let in_memory = view.members.filter(|it| {
            options.makes(Mistake::RetiresUnsynced) && self.installable(options, it) == Some(id)
        });
        self.rank(Some(id)) > self.rank(self.replica(server).view)
            && !view.roster.has(server)
            && (view.is_established() || options.makes(Mistake::RetiresForLoneFounder))
            && (self.in_place(id) | in_memory).is_majority_of(view.members)
    }

    pub(super) fn take_retiring(&mut self, options: &Options, server: ServerId, step: Step) {
        match step {
            Step::Note(id) => {
                self.servers[server].note = Some(id);
                if !self[id].members.has(server) {
                    self.give_up_place(options, server);
                }
            }
            Step::Retire(id) => {
                if self.rank(self.servers[server].note) < self.rank(Some(id)) {
                    self.servers[server].note = Some(id);
                }
                self.replace_replica(options, server, Replica::default());
                self.servers[server].file = Replica::default();
            }
        }
    }
}
