//! The one ordering of founders. It says whose state is worth most, and never whether anything was lost.

use std::cmp::Reverse;

use super::answers::Answers;
use crate::view::ViewId;
use crate::wire::{Span, Standing};

/// How advanced a state is. The greater holds what the lesser might be unable to fetch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Progress {
    view: ViewId,
    share: Share,
}

/// What a state has of its view.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Share {
    /// A learner's, or a member's on an old disk. These can be a whole snapshot apart.
    Part {
        is_whole: bool,
        /// Donors deliver senders in different orders, so the one that has the most chunks may lack one
        /// that another has let go of. Whatever else it lacks, it can fetch.
        beyond_reach: Reverse<u64>,
        chunks: u64,
    },
    /// A member's. Nobody lets go of a chunk before every member has delivered and synced it.
    AllReleased,
}

impl<'a> Answers<'a> {
    /// The best founder of these. `proof` ranks those with equal states by what each could prove.
    pub(super) fn best_founder<P: Ord>(
        &self,
        candidates: impl Iterator<Item = &'a Standing>,
        proof: impl Fn(&Standing) -> P,
    ) -> Option<&'a Standing> {
        candidates.max_by_key(|it| {
            // Nobody can evict a founder whose application hangs. But a witness counts only for the
            // founder that it first confirmed, so that one comes first.
            let is_fit = (self.is_backed(it), it.is_behind != Some(true));
            let state = (self.progress_of(it), it.has_whole_view(), !self.has_old_disk(it));
            (state, proof(it), is_fit, Reverse(&it.server))
        })
    }

    /// `None` if it has no state.
    pub(super) fn progress_of(&self, it: &Standing) -> Option<Progress> {
        let view = it.state_as_of()?;
        let Some(own) = self.part_held_by(it) else {
            return Some(Progress { view, share: Share::AllReleased });
        };
        let others = self.iter().filter(|it| it.state_as_of() == Some(view));
        let others = Vec::from_iter(others.filter_map(|it| self.part_held_by(it)));
        let (mut beyond_reach, mut chunks) = (0u64, 0u64);
        for (sender, own) in own.iter().enumerate() {
            let spans = others.iter().filter_map(|spans| spans.get(sender));
            let gone = spans.map(|it| it.discarded).fold(0, u64::max);
            beyond_reach = beyond_reach.saturating_add(gone.saturating_sub(own.held));
            chunks = chunks.saturating_add(own.held);
        }
        let (is_whole, beyond_reach) = (it.has_whole_view(), Reverse(beyond_reach));
        Some(Progress { view, share: Share::Part { is_whole, beyond_reach, chunks } })
    }

    /// The chunks that it has of its state's view, unless it is a member that has every released one.
    fn part_held_by<'b>(&self, it: &'b Standing) -> Option<&'b [Span]> {
        let state = it.state()?;
        if !state.as_member {
            return Some(it.learnt_spans());
        }
        let own = it.reach.as_ref().filter(|own| own.view.id == state.view)?;
        let mut others = self.iter().filter(|it| it.state_as_of() == Some(state.view));
        let is_old =
            self.has_old_disk(it) || others.any(|it| own.falls_short_of(it.learnt_spans()));
        is_old.then_some(&own.spans)
    }

    fn is_backed(&self, it: &Standing) -> bool {
        let witnesses = self.iter().filter_map(|it| it.place.testimony.of_member());
        let mut backed = witnesses.filter_map(|it| it.backed.as_ref());
        it.place.testimony.of_member().is_some_and(|own| backed.any(|it| *it == own.member))
    }
}
