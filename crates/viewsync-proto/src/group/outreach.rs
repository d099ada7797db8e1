//! What a member says to servers outside its view: "the group is here, in this epoch".
//!
//! That is how a new server finds a group whose present servers its file does not name. It is also
//! how two primaries find each other, after an operator has forced or started a group by mistake.
//!
//! An announcement alone proves nothing, since its author may be about to learn that its epoch is over. But
//! an epoch begins only when the one before can pass no more barriers. So if each of two epochs
//! passes a barrier after hearing of the other, both are live.

use std::collections::BTreeMap;

use super::app::Barriers;
use super::context::Context;
use crate::action::BarrierId;
use crate::configuration::Configuration;
use crate::name::Name;
use crate::time::Time;
use crate::view::{Epoch, View};
use crate::wire::{Announcement, Recovery, Split};

impl Announcement {
    /// Whether it is to a server off the roster, such as one that the member's file adds.
    pub(super) fn is_invitation(&self) -> bool {
        self.outlived.is_none() && self.misses_for.is_none()
    }
}

struct Rival {
    epoch: Epoch,
    /// Begun when its announcement was first heard.
    barrier: BarrierId,
    /// Whether it has passed a barrier since it heard of this epoch.
    has_outlived: bool,
}

#[derive(Default)]
pub(super) struct Outreach {
    announce_at: Time,
    /// One for each server, so that made-up announcements can neither fill memory nor displace a true one.
    rivals: BTreeMap<Name, Rival>,
}

impl Outreach {
    /// Somebody may be listening who was not before.
    pub fn hurry(&mut self) {
        self.announce_at = Time::default();
    }

    pub fn handle_announcement(
        &mut self,
        view: &View,
        barriers: &mut Barriers,
        from: &Name,
        announcement: Announcement,
    ) {
        if announcement.epoch == view.id.epoch {
            return;
        }
        if self.rivals.get(from).is_none_or(|rival| rival.epoch != announcement.epoch) {
            let rival =
                Rival { epoch: announcement.epoch, barrier: barriers.begin(), has_outlived: false };
            self.rivals.insert(from.clone(), rival);
        }
        let rival = self.rivals.get_mut(from).expect("it was there, or has been inserted");
        rival.has_outlived |= announcement.outlived == Some(view.id.epoch);
    }

    /// Only for a member that has a majority. Call it once a tick. Returns the proof of a split.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        view: &View,
        desired: Option<&Configuration>,
        barriers: &Barriers,
    ) -> Option<Split> {
        let epoch = view.id.epoch;
        if self.announce_at <= cx.now {
            self.announce_at = cx.now + cx.timing().announcement_interval();
            let roster = &view.configuration;
            let newcomers =
                desired.iter().flat_map(|desired| &desired.roster).filter(|it| !roster.lists(it));
            let gone = view.gone_called_by(cx.server());
            for server in roster.roster.iter().chain(newcomers).chain(gone) {
                if view.rank_of_server(server).is_none() {
                    let misses_for = roster.lists(server).then(|| cx.timing().missed_for());
                    let announcement = Announcement { epoch, outlived: None, misses_for };
                    cx.send_recovery(server, Recovery::Announcement(announcement));
                }
            }
        }
        for (server, rival) in &self.rivals {
            if !barriers.has_passed(rival.barrier) {
            } else if rival.has_outlived {
                let servers = [cx.server().clone(), server.clone()];
                return Some(Split { epochs: [epoch, rival.epoch], servers });
            } else {
                let announcement =
                    Announcement { epoch, outlived: Some(rival.epoch), misses_for: None };
                cx.send_recovery(server, Recovery::Announcement(announcement));
            }
        }
        // A rival that is real announces itself again, and is then answered again.
        self.rivals.retain(|_, rival| !barriers.has_passed(rival.barrier));
        None
    }
}
