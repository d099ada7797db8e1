//! What follows from a send being reported committed. Nobody need have delivered it by then, so its
//! view may be unknown. But that view is over, at the latest, when its sender is dropped.

use viewsync_proto::{Member, ViewId};

use super::record::{Oracle, ViewRecord};
use crate::state::MessageId;
use crate::violation::{Checked, broken, require};

impl Oracle {
    pub fn is_committed(&self, message: MessageId) -> bool {
        self.stays[self.sends[message.0].sender.0].committed.contains(message)
    }

    /// A sender was told that its send is committed.
    pub fn committed(&mut self, message: MessageId) -> Checked {
        let send = &self.sends[message.0];
        let stay = &mut self.stays[send.sender.0];
        let is_news = stay.committed.insert(message) && !send.settled;
        require!(is_news, "committed", "{message:?} is committed twice, or after its last outcome");
        let (view, sender) = (stay.view, stay.member.clone());
        let epoch = self.epoch_index(view.epoch).expect("a stay's epoch is on record");
        self.epochs[epoch].committed.insert(message);
        self.check_kept_after_sender(&sender, &self.views[&self.epochs[epoch].last])?;
        self.check_kept_after_its_view(message)?;
        self.check_kept_across_epochs(message, view, "committed")
    }

    /// Call when a message is first delivered, and when it is committed, in whichever order.
    pub(super) fn check_kept_after_its_view(&mut self, message: MessageId) -> Checked {
        if let Some(id) = self.sends[message.0].delivered_in.filter(|_| self.is_committed(message))
        {
            self.view_mut(id).committed.insert(message);
            let kept = self.after(id).is_none_or(|next| next.state.contains(message));
            require!(kept, "committed", "the view after {id} starts without {message:?}");
        }
        Ok(())
    }

    /// `new` is a later view of the same epoch.
    pub(super) fn check_keeps_committed(&self, old: &ViewRecord, new: &ViewRecord) -> Checked {
        if let Some(message) = new.state.lacks(&old.committed) {
            broken!("committed", "the view after {} starts without {message:?}", old.view.id);
        }
        old.view.members.iter().try_for_each(|sender| self.check_kept_after_sender(sender, new))
    }

    fn check_kept_after_sender(&self, sender: &Member, later: &ViewRecord) -> Checked {
        if !later.view.members.contains(sender)
            && let Some(stay) = self.stay_of.get(sender)
            && let Some(message) = later.state.lacks(&self.stays[stay.0].committed)
        {
            broken!("committed", "{} drops {sender}, and its {message:?}", later.view.id);
        }
        Ok(())
    }

    /// A founder's application was replayed a message of an epoch's last view.
    pub fn replayed_to_founder(&self, message: MessageId, view: ViewId) -> Checked {
        let send = &self.sends[message.0];
        let is_its_view = send.delivered_in.into_iter().chain(send.tie).all(|id| id == view);
        require!(is_its_view, "one-view", "{message:?} is replayed as a message of {view}");
        Ok(())
    }
}
