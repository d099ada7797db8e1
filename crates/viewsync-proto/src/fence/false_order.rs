//! Finding that the servers which an order passed over are running the group all the same.
//!
//! An order is irrevocable, so its epoch may have confirmed sales that those lack, whether or not it still runs.
//! A keeper that took the order from the operator therefore tells them of a split, and they stop.

use super::{Entry, Fences, running_views};
use crate::name::Name;
use crate::view::{Epoch, View};
use crate::wire::{Split, Standing};

/// A primary that an order said was stopped. Give it to [`Node::tell_of_split`](crate::Node::tell_of_split).
#[derive(Debug, Clone)]
pub struct FalseOrder {
    pub(crate) group: Name,
    pub(crate) split: Split,
    pub(crate) members: Vec<Name>,
}

impl Fences {
    /// The servers that this one should ask whether they run the group: those passed over by an order that chose it.
    pub fn suspects(&self, group: &Name, me: &Name) -> impl Iterator<Item = &Name> {
        let own = self.first_hand(group).filter(|(it, _)| it.chosen.contains(me));
        own.flat_map(|(entry, _)| entry.awaited())
    }

    /// Whether these standings, which were asked for after this record last changed, show that an order was false.
    pub fn false_order(
        &self,
        group: &Name,
        me: &Name,
        standings: &[Standing],
    ) -> Option<FalseOrder> {
        let (view, entry, ordered) = running_views(standings).find_map(|view| {
            let mut orders = self.first_hand(group);
            let (entry, epoch) =
                orders.find(|(it, epoch)| it.is_defied_by(view, *epoch, standings))?;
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
    fn is_defied_by(&self, view: &View, ordered: Epoch, standings: &[Standing]) -> bool {
        // One that answered the order would have left this view to carry it out.
        let are_all_silent =
            view.members.iter().all(|member| self.awaited().any(|it| *it == member.server));
        let mut members = standings.iter().filter(|it| view.rank_of_server(&it.server).is_some());
        // The keeper may have missed a later order, which then either called the chosen gone or is later by the clock.
        // A wrong clock can thus cause a needless halt or hide a false order, but lets nobody resume.
        let began = view.ordered_epochs().max().unwrap_or(view.id.epoch);
        let may_be_later =
            began.round >= ordered.round || view.called_gone().any(|it| self.chosen.contains(it));
        are_all_silent && !may_be_later && !members.any(|it| self.is_passed_by(it))
    }

    fn awaited(&self) -> impl Iterator<Item = &Name> {
        let group = crate::wire::digest([&*self.fence.group]);
        self.fence.silent.iter().filter(move |it| self.awaits(group, it))
    }
}
