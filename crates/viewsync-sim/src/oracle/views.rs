//! Promises about views and the state at their start.

use std::sync::Arc;

use viewsync_proto::{Delivery, Member, View, ViewId};

use super::record::{Oracle, Stay, StayId, ViewRecord};
use crate::state::State;
use crate::violation::{Checked, broken, require};

impl Oracle {
    /// Some server's protocol is in this view.
    pub fn decided(&mut self, view: View) -> Checked {
        let stray = view.members.iter().find(|member| !view.configuration.lists(&member.server));
        require!(stray.is_none(), "on-roster", "{stray:?} is in {} and not on its roster", view.id);
        self.check_lone_step(&view)?;
        let follows = |newest: &View| newest.id.epoch == view.id.epoch && newest.id < view.id;
        if self.is_of_a_new_epoch(&view) || self.newest_decided.as_ref().is_some_and(follows) {
            self.newest_decided = Some(view.clone());
        }
        self.review_durability();
        self.founded.extend(self.is_of_a_new_epoch(&view).then_some(view.id.epoch));
        let first = self.decided.entry(view.id).or_insert_with(|| view.clone());
        require!(*first == view, "single-successor", "both {first:?} and {view:?} were decided");
        Ok(())
    }

    /// A founder is alone in its view until others join. Its file alone must change nothing meanwhile,
    /// unless it is the whole roster or an operator has said so.
    fn check_lone_step(&self, view: &View) -> Checked {
        let before = self.decided.get(&ViewId { number: view.id.number - 1, ..view.id });
        let is_lone_step = before.is_some_and(|it| {
            it.members.len() == 1
                && it.configuration.roster.len() > 1
                && it.configuration != view.configuration
        });
        let is_allowed = !is_lone_step || self.ordered.contains_key(&view.id.epoch);
        require!(is_allowed, "one-file", "one server's file has changed the roster in {}", view.id);
        Ok(())
    }

    /// It need not be the first view: a founder that is alone may pass that before anybody has looked.
    pub fn is_of_a_new_epoch(&self, view: &View) -> bool {
        !self.founded.contains(&view.id.epoch)
    }

    /// An application with this state was handed a view. `stay` is the one it was in, if any.
    pub fn installed(
        &mut self,
        stay: Option<StayId>,
        view: &Arc<View>,
        rank: usize,
        state: &State,
    ) -> Checked<StayId> {
        let id = view.id;
        let Some(me) = view.members.get(rank) else {
            broken!("self-inclusion", "{id} has no rank {rank}");
        };
        let stay = match stay {
            Some(stay) => self.check_survival(stay, view, rank).map(|()| stay)?,
            None => {
                let stay = StayId(self.stays.len());
                let known = self.stay_of.insert(me.clone(), stay).is_some();
                require!(!known, "exclusion-final", "{me} installs {id} after its stay ended");
                self.stays.push(Stay {
                    member: me.clone(),
                    view: id,
                    acknowledged: state.clone(),
                    committed: State::default(),
                    last_send: None,
                });
                stay
            }
        };
        self.stays[stay.0].view = id;

        let Some(agreed) = self.views.get(&id) else {
            return self.first_installed(view, state).map(|()| stay);
        };
        let first = &agreed.view;
        require!(first == view, "view-agreement", "{me} installs {view:?}, others {first:?}");
        if let Some(message) = state.lacks(&agreed.state).or(agreed.state.lacks(state)) {
            let has = if state.contains(message) { "has" } else { "lacks" };
            broken!("same-state", "unlike others, {me} {has} {message:?} at the start of {id}");
        }
        Ok(stay)
    }

    fn check_survival(&self, stay: StayId, view: &View, rank: usize) -> Checked {
        let Stay { member, view: old, .. } = &self.stays[stay.0];
        let (id, me) = (view.id, &view.members[rank]);
        require!(me == member, "self-inclusion", "{member} installs {id} as {me}");
        let follows = id.epoch == old.epoch && id.number == old.number + 1;
        require!(follows, "view-chain", "{me} goes from {old} to {id}");
        let doomed = &self.views[old].must_not_survive;
        if let Some((_, message)) = doomed.iter().find(|(doomed, _)| doomed == me) {
            broken!(
                "stable",
                "{me} survives into {id}, but {message:?} was stable before it had it"
            );
        }
        Ok(())
    }

    fn first_installed(&mut self, view: &Arc<View>, state: &State) -> Checked {
        let id = view.id;
        if let Some(message) = state.shares(&self.refused) {
            broken!("refused-undelivered", "{message:?} was refused, yet {id} starts with it");
        }
        let record = ViewRecord {
            view: view.clone(),
            state: state.clone(),
            delivered: State::default(),
            committed: State::default(),
            stable: State::default(),
            must_not_survive: Vec::new(),
        };
        if let Some(earlier) = self.before(id) {
            self.check_succession(earlier, &record)?;
        }
        if let Some(later) = self.after(id) {
            self.check_succession(&record, later)?;
        }
        self.views.insert(id, record);
        self.extend_epoch(view)
    }

    /// `old` and `new` are neighbours, except for views that no application lived to hear of.
    fn check_succession(&self, old: &ViewRecord, new: &ViewRecord) -> Checked {
        let (from, to) = (old.view.id, new.view.id);
        let listed = |member: &&_| old.view.members.contains(member);
        if to.number == from.number + 1 {
            let is_kept = |it: &&Member| {
                let is_renamed = self.resumed.contains(it)
                    && new.view.members.iter().any(|heir| heir.server == it.server);
                new.view.members.contains(it) || is_renamed
            };
            let kept = old.view.members.iter().filter(is_kept).count();
            require!(kept >= old.view.majority(), "majority", "{to} keeps only {kept} of {from}");
        }
        for member in new.view.members.iter().filter(|member| !listed(member)) {
            let mut earlier = self.views.range(..from).map(|(_, record)| &record.view);
            let returns = earlier.any(|view| view.members.contains(member));
            require!(!returns, "exclusion-final", "{member} was out in {from} and is back in {to}");
        }
        let origin = new.view.origin;
        require!(origin == old.view.origin, "view-agreement", "{to} changes origin to {origin:?}");
        if let Some(message) = new.state.lacks(&old.state) {
            broken!("same-state", "{from} starts with {message:?}, and {to} without");
        }
        if let Some(message) = new.state.lacks(&old.stable) {
            broken!("stable", "{message:?} was stable in {from}, and {to} starts without it");
        }
        self.check_keeps_committed(old, new)?;
        if let (Delivery::Safe, Some(message)) =
            (old.view.configuration.delivery, new.state.lacks(&old.delivered))
        {
            broken!("uniform", "{message:?} was delivered in {from}, and {to} starts without it");
        }
        Ok(())
    }
}
