//! Finding that the servers which an order passed over are running the group all the same.
//!
//! An order is irrevocable, so its epoch may have confirmed sales that those lack, whether or not it still runs.
//! A keeper that took the order from the operator therefore tells them of a split, and they stop.

use super::{Entry, Fences, running_views};
use crate::name::Name;
use crate::view::{Epoch, View};
use crate::wire::{Split, Standing};

const CLOCK_DRIFT_ONE_IN: u64 = 1000;

/// A primary that an order said was stopped. Give it to [`Node::tell_of_split`](crate::Node::tell_of_split).
#[derive(Debug, Clone)]
pub struct FalseOrder {
    pub(crate) group: Name,
    pub(crate) split: Split,
    pub(crate) members: Vec<Name>,
}

impl Fences {
    /// The servers that this one should ask whether they run the group, on its roster or not.
    pub fn suspects(&self, group: &Name) -> impl Iterator<Item = &Name> {
        self.first_hand(group).flat_map(|(entry, _)| entry.awaited())
    }

    /// Whether these standings, which were asked for after this record last changed, show that an order was false.
    /// `now_ms` is this server's wall clock, after they came.
    pub fn false_order(
        &self,
        group: &Name,
        me: &Name,
        standings: &[Standing],
        now_ms: u64,
    ) -> Option<FalseOrder> {
        let (view, entry, ordered) = running_views(standings).find_map(|view| {
            let mut orders = self.first_hand(group);
            let (entry, epoch) =
                orders.find(|(it, epoch)| it.is_defied_by(view, *epoch, standings, now_ms))?;
            Some((view, entry, epoch))
        })?;
        // If the order's side is in sight, it must be named, so that it stops too.
        let theirs = standings.iter().filter(|it| entry.is_passed_by(it));
        let theirs = theirs.filter_map(|it| Some((it.state_as_of()?.epoch, &it.server))).max();
        let (epoch, server) = theirs.unwrap_or((ordered, me));
        let members = Vec::from_iter(view.members.iter().map(|it| it.server.clone()));
        let servers = [members[0].clone(), server.clone()];
        let split = Split { epochs: [view.id.epoch, epoch], servers };
        Some(FalseOrder { group: group.clone(), split, members })
    }

    /// The orders that no peer could have made up, each with about the epoch that it was to begin.
    fn first_hand(&self, group: &Name) -> impl Iterator<Item = (&Entry, Epoch)> {
        let entries = self.entries.iter().filter(move |it| it.fence.group == *group);
        entries.filter_map(|it| Some((it, Epoch { round: it.given_at_ms?, nonce: it.fence.mark })))
    }
}

impl Entry {
    fn is_defied_by(
        &self,
        view: &View,
        ordered: Epoch,
        standings: &[Standing],
        now_ms: u64,
    ) -> bool {
        let is_awaited = |server: &Name| self.awaited().any(|it| it == server);
        let mut members = standings.iter().filter(|it| view.rank_of_server(&it.server).is_some());
        // A member that answered the order may have let the gone back in, if that was never carried out.
        // Or it has lost its disk and joined them, so it excuses none that has run the group ever since the order.
        let are_all_silent = view.members.iter().all(|it| is_awaited(&it.server));
        let age_ms = now_ms.checked_sub(ordered.round).map(|it| it + it / CLOCK_DRIFT_ONE_IN);
        let was_never_stopped = members.clone().any(|it| {
            is_awaited(&it.server)
                && it.has_run_for_ms.zip(age_ms).is_some_and(|(run, age)| run > age)
        });
        // The keeper may have missed a later order, which then either called the chosen gone or is later by the clock.
        // A wrong clock can thus cause a needless halt or hide a false order, but lets nobody resume.
        let began = view.ordered_epochs().max().unwrap_or(view.id.epoch);
        let may_be_later =
            began.round >= ordered.round || view.called_gone().any(|it| self.chosen.contains(it));
        (are_all_silent || was_never_stopped)
            && !may_be_later
            && !members.any(|it| self.is_passed_by(it))
    }

    fn awaited(&self) -> impl Iterator<Item = &Name> {
        let group = crate::wire::digest([&*self.fence.group]);
        self.named.iter().filter(move |it| self.awaits(group, it))
    }
}
