//! Rule 13: a server outside the group is told of its views, and objects to a restart from an earlier one.
//!
//! That server is none of the model's own. Its disk is sound, and it is always among those that are asked.

use super::faults::Fault;
use crate::mistake::Mistake;
use crate::options::Options;
use crate::set::Set;
use crate::state::{State, ViewId};

impl State {
    /// It hears of a view at any time, or never, but only of one that a bad disk cannot make the group forget.
    pub(super) fn offer_telling(&self, options: &Options, offer: impl FnMut(ViewId)) {
        let is_safe_to_tell = |id: ViewId| {
            let (view, synced) = (self[id], self.with_state_of(id, self[id].members));
            synced.is_majority_of(view.members) && synced.len() >= view.roster.len().min(2)
                || options.makes(Mistake::TellsOfOneDisk) && !synced.is_empty()
        };
        let news = self.view_ids().filter(|&id| self.rank(Some(id)) > self.rank(self.told));
        news.filter(|&id| options.outsider && is_safe_to_tell(id)).for_each(offer);
    }

    /// The power fails. Every disk that has an image is put back, and these are emptied. None may then know the told view.
    pub(super) fn offer_rollbacks(&self, options: &Options, offer: impl FnMut(Set)) {
        let is_known_to_be_old = |&emptied: &Set| {
            let mut after = self.clone();
            after.roll_back(options, emptied);
            after.outsider_objects(after.newest_known(options.fleet()))
        };
        let choices =
            options.fleet().subsets().filter(|it| it.len() <= self.faults_left.wipes.into());
        choices.filter(|_| options.long_ago).filter(is_known_to_be_old).for_each(offer);
    }

    pub(super) fn roll_back(&mut self, options: &Options, emptied: Set) {
        self.faults_left.wipes -= emptied.len() as u8;
        for server in options.fleet().iter() {
            match self.servers[server].image {
                _ if emptied.has(server) => self.erase(options, server),
                Some(_) => self.suffer(options, server, Fault::Restore),
                None => self.restart(options, server),
            }
        }
    }

    pub(super) fn outsider_objects(&self, view: Option<ViewId>) -> bool {
        view.is_some() && self.rank(self.told) > self.rank(view)
    }
}
