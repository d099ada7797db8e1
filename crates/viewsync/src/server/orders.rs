//! What only an operator may decide: that a group is new, that servers are gone, that data may go.

use std::time::Duration;

use tokio::time::Instant;
use viewsync_proto::{
    Epoch, Fence, Name, ORDER_LASTS, OrderError, Phase, Plan, SavedNote, Standing, Wait, Why,
};

use super::Server;
use crate::error::Error;

const CHECK_EVERY: Duration = Duration::from_millis(20);

impl Server {
    /// What this server knows of a group, joined or not. To force a group, gather these from
    /// the whole fleet, make a plan with [`Answers`](crate::Answers), and give that to [`Server::found`].
    /// `viewsync force` does so over the operator ports, and [`Server::init`] for a new group. If some servers give no answer,
    /// mind [`Plan::unheard`].
    pub fn standing(&self, group: &Name) -> Result<Standing, Error> {
        let mut state = self.0.hold.lock().ok_or(Error::Stopped)?;
        Ok(state.node.standing(self.0.hold.now(), group))
    }

    /// This server's standing and, if it has no primary, those that it has lately been given. A program
    /// with no other way to reach the fleet can plan from these, though they miss any server that no
    /// answer names.
    pub fn standings(&self, group: &Name) -> Result<Vec<Standing>, Error> {
        let own = self.standing(group)?;
        let state = self.0.hold.lock().ok_or(Error::Stopped)?;
        let others =
            state.find_even_if_leaving(group).into_iter().flat_map(|id| state.node.surveyed(id));
        Ok(others.cloned().chain([own]).collect())
    }

    /// Whether a build with an older format has used this server's data directory. If so, a plan needs a [`Plan::format_limit`]
    /// for the fleet to keep its way back.
    pub fn is_upgraded(&self) -> bool {
        self.0
            .data_dir
            .as_ref()
            .is_some_and(|it| it.tenure().began_with < Some(crate::Format::NEWEST))
    }

    /// Syncs the records of orders that are about to be given. If any server is silent, call it at every other
    /// with what [`Plan::fence`] returns, before [`Server::found`]. The silent then cannot go on by themselves later,
    /// even if the plan is never carried out.
    pub async fn record_orders(&self, fences: Vec<Fence>) -> Result<(), Error> {
        self.0.fences.add(&self.0.hold, fences, Some(super::fences::wall_clock_ms())).await
    }

    /// Carries out a plan whose founder is this server, and waits until it is in the new primary, or that
    /// has gone on without it. The group's [`Events`](crate::Events) must be read meanwhile.
    ///
    /// It fails unless the participants' answers lead this server to the very same plan. If the plan's
    /// [`Order`](crate::Order) is false and the group is running out of reach, there will be two
    /// primaries. They both stop when they meet.
    pub async fn found(&self, group: &Name, plan: Plan) -> Result<(), Error> {
        let noted_epoch = || Some(self.0.hold.lock()?.notes.get(group)?.legible()?.as_of.epoch);
        let before = noted_epoch();
        // The files may move the group on at once, so that the founder is never seen in its primary.
        // But it notes an epoch only once that is live.
        self.see_through(group, plan, before).await.or_else(|error| match error {
            Error::Order(OrderError::NotJoined) | Error::PlanChanged
                if noted_epoch().is_some_and(|epoch| Some(epoch) != before) =>
            {
                Ok(())
            }
            error => Err(error),
        })
    }

    async fn see_through(
        &self,
        group: &Name,
        plan: Plan,
        noted: Option<Epoch>,
    ) -> Result<(), Error> {
        let mut unheard: Vec<Name> = plan.participants.keys().cloned().collect();
        let (id, earlier_epochs) = {
            let mut state = self.0.hold.lock().ok_or(Error::Stopped)?;
            let id = state.find_even_if_leaving(group).ok_or(OrderError::NotJoined)?;
            state.node.found(self.0.hold.now(), id, plan)?;
            (id, [noted, state.node.lasting_epoch(id)])
        };
        let deadline = Instant::now() + ORDER_LASTS;
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let has_order = self.0.hold.lock().ok_or(Error::Stopped)?.node.has_order(id);
            // An application that is slow to take the first view is evicted from a group that has started.
            let epoch = self.0.hold.lock().ok_or(Error::Stopped)?.node.lasting_epoch(id);
            if epoch.is_some() && !earlier_epochs.contains(&epoch) && !has_order {
                return Ok(());
            }
            let heard = self.standings(group)?;
            unheard.retain(|server| heard.iter().all(|it| it.server() != server));
            let status = self.status_of(group).ok_or(OrderError::NotJoined)?;
            match status.phase {
                Phase::Primary => return Ok(()),
                Phase::Left => return Err(OrderError::NotJoined.into()),
                Phase::Seeking | Phase::Minority if !has_order && unheard.is_empty() => {
                    return Err(Error::PlanChanged);
                }
                _ if Instant::now() >= deadline => {
                    let silent = |server| Wait { server, why: Why::Silent };
                    return Err(Error::NotFormed(match unheard.is_empty() {
                        true => status.waiting_for,
                        false => unheard.into_iter().map(silent).collect(),
                    }));
                }
                _ => {}
            }
        }
    }

    /// Drops a group for good at this server: its [`Events`](crate::Events) end, and its note and saved
    /// state are deleted. To the other servers that is a crash, and once all have done it the group's state is
    /// gone. It is refused while this server's fleet still puts it in the group.
    pub async fn remove(&self, group: &Name) -> Result<(), Error> {
        if self.fleet().group(group).is_some_and(|spec| spec.lists(self.name())) {
            return Err(Error::StillWanted(group.clone()));
        }
        {
            let mut state = self.0.hold.lock().ok_or(Error::Stopped)?;
            state.remove(self.0.hold.now(), group);
            self.brief_node(&mut state, &self.fleet());
        }
        let Some(dir) = &self.0.data_dir else { return Ok(()) };
        dir.delete(self.0.hold.shared(), group).await.map_err(|error| {
            // Whatever is left on the disk must stay in sight, so that the removal is repeated.
            if let Some(mut state) = self.0.hold.lock() {
                state.notes.insert(group.clone(), SavedNote::Illegible);
            }
            Error::NoteRemains(group.clone(), error)
        })
    }
}
