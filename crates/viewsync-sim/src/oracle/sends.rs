//! Promises about deliveries, and about what a sender is told.

use viewsync_proto::{Delivery, Member, Outcome, View, ViewId};

use super::record::{Oracle, SendRecord, Stay, StayId};
use crate::state::{MessageId, State};
use crate::violation::{Checked, broken, require};

impl Oracle {
    /// The protocol accepted the send that [`Oracle::next_message`] named.
    pub fn sent(&mut self, sender: StayId, bytes: usize, tie: Option<ViewId>) {
        let message = self.next_message();
        self.largest_send = self.largest_send.max(bytes);
        let previous = self.stays[sender.0].last_send.replace(message);
        let (delivered_in, outcome, settled) = (None, None, false);
        self.sends.push(SendRecord {
            sender,
            previous,
            bytes,
            tie,
            delivered_in,
            outcome,
            settled,
        });
    }

    /// Adds a delivered or replayed message to an application's state.
    pub fn apply(&self, from: &Member, payload: &[u8], state: &mut State) -> Checked<MessageId> {
        let known = |message: MessageId| Some((message, self.sends.get(message.0)?));
        let Some((message, send)) = MessageId::from_payload(payload).and_then(known) else {
            broken!("integrity", "nobody sent these {} bytes from {from}", payload.len());
        };
        let faithful = self.stays[send.sender.0].member == *from && send.bytes == payload.len();
        require!(
            faithful,
            "integrity",
            "{message:?} arrives from {from} with the wrong sender or size"
        );
        require!(state.insert(message), "at-most-once", "{message:?} is applied twice");

        let mut earlier = std::iter::successors(send.previous, |id| self.sends[id.0].previous);
        if let Some(needed) = earlier.find(|id| state.contains(*id) || !self.refused.contains(*id))
        {
            require!(state.contains(needed), "sender-order", "{message:?} comes before {needed:?}");
        }
        Ok(message)
    }

    /// A member's application was handed a message, which says that it belongs to `claimed`.
    pub fn delivered(&mut self, stay: StayId, message: MessageId, claimed: ViewId) -> Checked {
        let Stay { member: me, view: id, .. } = &self.stays[stay.0];
        let (id, send) = (*id, &mut self.sends[message.0]);
        require!(claimed == id, "one-view", "{me}, in {id}, is handed {message:?} of {claimed}");
        if let Some(other) = send.delivered_in.replace(id) {
            require!(
                other == id,
                "one-view",
                "{me} delivers {message:?} in {id}, others in {other}"
            );
            return Ok(());
        }
        if let Some(tie) = send.tie {
            require!(tie == id, "tied", "{message:?} was tied to {tie}, and is delivered in {id}");
        }
        let sender = &self.stays[send.sender.0].member;
        let listed = self.views[&id].view.members.contains(sender);
        require!(listed, "sender-in-view", "{id} does not list {sender}, who sent {message:?}");
        if self.views[&id].view.configuration.delivery == Delivery::Safe {
            let kept = self.after(id).is_none_or(|next| next.state.contains(message));
            require!(kept, "uniform", "{me} delivers {message:?} in {id}; the survivors did not");
        }
        self.view_mut(id).delivered.insert(message);
        self.check_kept_after_its_view(message)
    }

    pub fn acknowledged(&mut self, stay: StayId, message: MessageId) {
        self.stays[stay.0].acknowledged.insert(message);
    }

    /// A sender was told an outcome. `current` looks up the view that its protocol is in.
    pub fn answered(
        &mut self,
        message: MessageId,
        outcome: Outcome,
        last: bool,
        current: impl FnMut() -> Option<View>,
    ) -> Checked {
        let send = &mut self.sends[message.0];
        let allowed =
            !send.settled && (last || (send.outcome, outcome) == (None, Outcome::InDoubt));
        require!(allowed, "one-outcome", "{message:?} is {outcome:?} after {:?}", send.outcome);
        (send.outcome, send.settled) = (Some(outcome), last);
        let is_committed = self.is_committed(message);
        let fits = outcome == Outcome::InDoubt || is_committed == (outcome == Outcome::Stable);
        require!(fits, "committed", "{message:?} is {outcome:?}; was committed: {is_committed}");
        match outcome {
            Outcome::Stable => self.check_stable(message, current)?,
            Outcome::Refused(_) => {
                self.refused.insert(message);
                if let Some((id, _)) = self.views.iter().find(|(_, v)| v.state.contains(message)) {
                    broken!(
                        "refused-undelivered",
                        "{message:?} is refused, yet {id} starts with it"
                    );
                }
            }
            Outcome::InDoubt => {}
        }
        Ok(())
    }

    fn check_stable(
        &mut self,
        message: MessageId,
        mut current: impl FnMut() -> Option<View>,
    ) -> Checked {
        let Some(id) = self.sends[message.0].delivered_in else {
            broken!("stable", "{message:?} is stable, and nobody has delivered it");
        };
        let mut lacking = Vec::new();
        for member in &self.views[&id].view.members {
            let stay = self.stay_of.get(member).map(|stay| &self.stays[stay.0]);
            if !stay.is_some_and(|stay| stay.acknowledged.contains(message)) {
                let dropped = current().is_none_or(|view| !view.members.contains(member));
                require!(
                    dropped,
                    "stable",
                    "{message:?} is stable, and {member} has not delivered it"
                );
                lacking.push((member.clone(), message));
            }
        }
        let kept = self.after(id).is_none_or(|next| next.state.contains(message));
        require!(
            kept,
            "stable",
            "{message:?} is stable, and the view after {id} starts without it"
        );
        let record = self.view_mut(id);
        record.stable.insert(message);
        lacking.retain(|(new, _)| record.must_not_survive.iter().all(|(known, _)| known != new));
        record.must_not_survive.extend(lacking);
        self.check_kept_across_epochs(message, id, "stable")
    }

    /// Whether some application has already moved past this view, so that no barrier may confirm it.
    pub fn is_superseded(&self, view: ViewId) -> bool {
        self.latest().is_some_and(|latest| latest.id != view)
    }

    /// The run has come to rest with this member, in this state, in the final view.
    pub fn finished(&self, stay: StayId, state: &State) -> Checked {
        let Stay { member: me, view: id, last_send, .. } = &self.stays[stay.0];
        if let Some(message) = state.lacks(&self.views[id].delivered) {
            broken!("final-deliveries", "{me} finishes in {id} without {message:?}");
        }
        if let Some(message) = state.shares(&self.refused) {
            broken!("refused-undelivered", "{me} finishes with {message:?}, which was refused");
        }
        for message in std::iter::successors(*last_send, |id| self.sends[id.0].previous) {
            let known =
                matches!(self.outcome(message), Some(Outcome::Stable | Outcome::Refused(_)));
            require!(
                known,
                "no-lost-sends",
                "{me} finishes with {message:?} neither stable nor refused"
            );
        }
        Ok(())
    }
}
