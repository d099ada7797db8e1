//! What clients have asked about a group's owner, and telling a member that Sentinel clients are sent to it. It cannot tell
//! them from others, since they may have asked any server.

use viewsync_proto::{Name, Time};
use viewsync_replica::Term;

use super::paths::Way;
use super::{GroupId, Net, Purpose};
use crate::timing::OWNERLESS_IS_DOWN_AFTER;
use crate::wire::{Question, Reply};

/// For one group.
#[derive(Default)]
pub struct Referrals {
    /// Clients have asked this server for the owner, and may hear of each later one from it.
    are_made: bool,
    /// The term whose owner has been told so.
    told: Option<Term>,
    /// The term whose other members have been told that they are named as replicas.
    replicas_told: Option<Term>,
    /// Clients have been sent to this server.
    pub are_received: bool,
    /// A Sentinel client has named it here, and may be listening for its next owner.
    pub is_named: bool,
    /// When a client was last given an owner that nobody had vouched for.
    pub guessed_at: Option<Time>,
    /// Since when this server has known of no owner. It is `None` until it has had any news of the group.
    pub ownerless_since: Option<Time>,
}

impl Net {
    pub fn refer_a_client(&mut self, id: GroupId) {
        self.groups[id].referrals.are_made = true;
        self.tell_of_referrals(id);
    }

    /// Call it whenever the group's reach has changed.
    pub(super) fn note_reach(&mut self, id: GroupId) {
        let group = &mut self.groups[id];
        let since = group.referrals.ownerless_since.unwrap_or(self.clock.now);
        group.referrals.ownerless_since = group.placement().is_none().then_some(since);
        self.tell_of_referrals(id);
    }

    /// As far as this server can tell, which may itself be cut off.
    pub fn is_down(&self, id: GroupId) -> bool {
        let since = self.groups[id].referrals.ownerless_since;
        since.is_some_and(|since| self.clock.now - since >= OWNERLESS_IS_DOWN_AFTER)
    }

    fn tell_of_referrals(&mut self, id: GroupId) {
        let group = &mut self.groups[id];
        if let Some(term) = group.term().filter(|_| group.referrals.are_made)
            && group.referrals.told.replace(term) != Some(term)
        {
            let question = Question::Referred(group.name.clone());
            self.ask_owner(id, question, Purpose::Referral(id));
        }
    }

    pub fn refer_to_replicas(&mut self, id: GroupId, replicas: &[Name]) {
        let group = &mut self.groups[id];
        let (term, name) = (group.term(), group.name.clone());
        if std::mem::replace(&mut group.referrals.replicas_told, term) != term {
            for replica in replicas {
                let question = Question::Referred(name.clone());
                self.ask(replica.clone(), Way::Usual, question, Purpose::Referral(id));
            }
        }
    }

    /// After a failure, the next client's question has them told again.
    pub(super) fn handle_referral_reply(&mut self, id: GroupId, reply: &Reply) {
        if let Reply::Failed(_) = reply {
            let Referrals { told, replicas_told, .. } = &mut self.groups[id].referrals;
            (*told, *replicas_told) = (None, None);
        }
    }

    pub fn note_referral(&mut self, id: Option<GroupId>) -> Reply {
        let Some(id) = id else { return Reply::Declined };
        self.groups[id].referrals.are_received = true;
        Reply::Noted
    }
}
