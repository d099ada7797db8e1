//! A founder records that it begins an order's epoch, so that it can tell when the order has failed.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use viewsync_proto::{Fence, GroupId, Name, Node, Plan};

use super::{Contents, FenceFile};
use crate::error::Error;
use crate::server::kept::{Kept, lock};
use crate::state::Hold;

/// The command may have been cut short before it gave the plan.
const PLAN_COMES_WITHIN: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(5);

impl FenceFile {
    /// Only for fences that have been synced. A founder whose disk fails undertakes nothing, and so is not held back.
    pub(super) async fn undertake(&self, hold: &Hold, mut fences: Vec<Fence>) -> Result<(), Error> {
        fences.retain(|it| it.founder.as_ref() == Some(&self.me));
        if fences.is_empty() {
            return Ok(());
        }
        {
            let mut state = hold.lock().ok_or(Error::Stopped)?;
            fences.retain(|it| !lock(&self.given).contains(&it.mark));
            fences.iter().for_each(|it| self.kept.list().orders.undertake(&it.group, it.mark));
            self.brief(&mut state.node);
        }
        let (kept, hold) = (Arc::downgrade(&self.kept), Hold::weak(hold.shared().clone()));
        tokio::spawn(async move {
            sleep(PLAN_COMES_WITHIN).await;
            fences.iter().try_for_each(|it| give_up(&*kept.upgrade()?, &hold, &it.group, it.mark))
        });
        self.sync().await
    }

    /// Gives a plan to the node, which must be the one in `hold`.
    pub fn give(
        &self,
        hold: &Hold,
        node: &mut Node,
        (id, group): (GroupId, &Name),
        plan: Plan,
    ) -> Result<(), Error> {
        let Some(mark) = plan.mark else { return Ok(node.found(hold.now(), id, plan)?) };
        if self.kept.list().orders.has_given_up(group, mark) {
            return Err(Error::PlanChanged);
        }
        lock(&self.given).insert(mark);
        let taken = node.found(hold.now(), id, plan);
        let hold = Hold::weak(hold.shared().clone());
        tokio::spawn(self.clone().see_through(hold, (id, group.clone()), mark));
        Ok(taken?)
    }

    async fn see_through(self, hold: Hold, (id, group): (GroupId, Name), mark: u64) -> Option<()> {
        loop {
            let held = hold.lock()?.node.held_order(id);
            match held.filter(|it| it.0 == mark) {
                None => return give_up(&self.kept, &hold, &group, mark),
                Some((_, false)) => sleep(LOOK_EVERY).await,
                Some((_, true)) => break,
            }
        }
        let may_begin = self.kept.list().orders.begin(&group, mark);
        if may_begin && self.sync().await.is_ok() {
            hold.lock()?.node.release_order(id, mark);
        }
        Some(())
    }
}

/// It needs no write, since the next start would give the order up too.
fn give_up(kept: &Kept<Contents>, hold: &Hold, group: &Name, mark: u64) -> Option<()> {
    let mut state = hold.lock()?;
    let record = &mut kept.list().orders;
    record.give_up(group, mark);
    state.node.set_fences((!kept.is_unread()).then(|| record.clone()));
    Some(())
}
