//! A durable group's view, as a server outside the group keeps it.
//!
//! If every disk of a group is old or empty, only such a server can tell, and only if the view has changed since.

use crate::view::{View, ViewId};
use crate::wire::{KnownView, Standing};

impl KnownView {
    /// This view, if these standings show it on two disks or a whole roster's, and on every member's. A majority would
    /// be as safe, but after a power cut the rest would wait for one of that to vouch for them.
    pub fn of(view: &View, standings: &[Standing]) -> Option<KnownView> {
        let has_synced = |it: &&Standing| {
            it.is_synced == Some(true) && it.place.view.as_ref().is_some_and(|it| it.id == view.id)
        };
        let synced = Vec::from_iter(standings.iter().filter(has_synced));
        let is_safe = view.configuration.durable
            && view.members.len() >= view.configuration.roster.len().min(2)
            && view.members.iter().all(|member| synced.iter().any(|it| it.server == member.server));
        let earlier_epochs = synced.first().filter(|_| is_safe)?.earlier_epochs().to_vec();
        Some(KnownView { id: view.id, earlier_epochs })
    }

    /// Whether it shows that the group has gone on from that view.
    pub(crate) fn follows(&self, view: ViewId) -> bool {
        view.epoch == self.id.epoch && view < self.id || self.earlier_epochs.contains(&view.epoch)
    }

    pub(super) fn supersedes(&self, other: &KnownView) -> bool {
        self.follows(other.id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::view::Epoch;

    #[test]
    fn it_follows_only_views_that_are_known_to_be_earlier_whatever_the_clocks_say() {
        let view = |round, number| ViewId { epoch: Epoch { round, nonce: round }, number };
        let known = KnownView { id: view(5, 3), earlier_epochs: vec![view(7, 1).epoch] };
        assert_eq!([view(5, 2), view(7, 9)].map(|it| known.follows(it)), [true; 2]);
        assert_eq!([view(5, 3), view(5, 4), view(4, 1)].map(|it| known.follows(it)), [false; 3]);
    }
}
