//! Forgetting a group that has been removed.
//!
//! A group that the file leaves out may still run, and so may one that is silent. So it is forgotten only once each
//! server of its roster has said that it has neither joined the group nor has it in its file, or has itself
//! left the fleet.

use std::collections::BTreeSet;

use viewsync_proto::{Name, Time};

use super::{GroupId, Net, Purpose, Reach, Way};
use crate::timing::NEWS_LASTS;
use crate::wire::{Question, Reply};

#[derive(Default)]
pub struct Inquiry {
    disowned_by: BTreeSet<Name>,
    is_asking: bool,
    next_at: Time,
}

impl Net {
    pub fn poll_removals(&mut self) {
        let unfiled = self.groups.unfiled().iter().copied();
        let doubted = Vec::from_iter(unfiled.filter(|id| !self.groups[*id].is_vouched_for()));
        self.inquiries.retain(|id, _| doubted.contains(id));
        doubted.into_iter().for_each(|id| self.inquire(id));
    }

    fn inquire(&mut self, id: GroupId) {
        let inquiry = self.inquiries.entry(id).or_default();
        if inquiry.is_asking || !self.clock.has_reached(inquiry.next_at) {
            return;
        }
        let mut roster = self.others_on_rosters(id).into_iter();
        let inquiry = self.inquiries.entry(id).or_default();
        if let Some(server) = roster.find(|it| !inquiry.disowned_by.contains(it)) {
            inquiry.is_asking = true;
            self.ask(server, Way::Usual, Question::Groups(None), Purpose::Removal(id));
        } else {
            self.set_reach(id, Reach::Loading);
            self.groups.forget(id);
            self.has_news = true;
        }
    }

    pub(super) fn handle_inquiry_reply(&mut self, id: GroupId, server: Name, reply: Reply) {
        let Some(inquiry) = self.inquiries.get_mut(&id) else { return };
        inquiry.is_asking = false;
        let has_left =
            self.servers.get(&server).is_none() && !self.introduced.contains_key(&server);
        match reply {
            Reply::Failed(_) if has_left => _ = inquiry.disowned_by.insert(server),
            Reply::Groups(Some(names)) if !names.contains(&self.groups[id].name) => {
                inquiry.disowned_by.insert(server);
                return;
            }
            Reply::Groups(_) => inquiry.disowned_by.clear(),
            _ => {}
        }
        inquiry.next_at = self.clock.running + self.clock.paced(NEWS_LASTS);
    }
}
