//! No wait without a reason: a group that has no primary must say what it is waiting for.

use viewsync_proto::{GroupStatus, Phase};

use super::{Task, World};
use crate::agenda::{MS, Micros, SECOND};
use crate::marks::{server_name, tell};
use crate::violation::{Checked, require};

const LOOK_EVERY: Micros = 190 * MS;
/// Several times as long as an attempt to recover takes, when nobody holds it up.
const LONGEST_UNEXPLAINED: Micros = 2 * SECOND;

impl World {
    /// `since` is when the group last had a primary, or a reason to have none.
    pub(super) fn check_reason(&mut self, group: usize, since: Micros) -> Checked {
        self.tend_records(group);
        let since = if self.waits_for_no_reason(group) { since } else { self.now() };
        self.agenda.after(LOOK_EVERY, Task::AskWhy { group, since });
        require!(
            self.now() - since < LONGEST_UNEXPLAINED,
            "wait-has-a-reason",
            "g{group} has no primary, and its servers name nobody and need nothing"
        );
        Ok(())
    }

    /// Ends the story of a failed run with what each server has of a group, and what it waits for.
    pub(crate) fn describe(&mut self, group: usize) {
        for server in self.servers() {
            let (name, records) = (server_name(server), &self.servers[server].slots[group].records);
            let note = records
                .note()
                .legible()
                .map(|it| (it.identity, it.as_of, &it.configuration.roster));
            let file = records.file.as_ref().map(|it| &it.roster);
            let (is_alive, is_blank) = (self.is_alive(server), records.note().is_blank());
            tell!(
                "== g{group} at {name}: alive {is_alive}, blank {is_blank}, note {note:?}, file {file:?}"
            );
            if let Some(it) = self.status(server, group) {
                let view = it.view.map(|view| (view.id, view.members));
                tell!("     {:?} as {:?} in {view:?}, state {:?}", it.phase, it.me, it.state_as_of);
                tell!(
                    "     needs {:?}, waits for {:?} {:?}",
                    it.needs,
                    it.waiting_for,
                    it.move_waits_for
                );
            }
        }
        tell!("== g{group} is judged {:?}", self.judge(group, None));
    }

    fn waits_for_no_reason(&mut self, group: usize) -> bool {
        let takes_part = |it: &usize| {
            self.is_running(*it) && self.app(*it, group).is_some_and(|app| !app.leaving)
        };
        let servers: Vec<_> = self.servers().filter(takes_part).collect();
        let is_mute = |status: GroupStatus| {
            !matches!(status.phase, Phase::Primary | Phase::Flushing | Phase::Left)
                && status.waiting_for.is_empty()
                && status.needs.is_none()
        };
        !servers.is_empty()
            && servers.into_iter().all(|server| self.status(server, group).is_some_and(is_mute))
    }
}
