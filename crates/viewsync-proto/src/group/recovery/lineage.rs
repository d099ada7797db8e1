//! Which epochs are known to have begun before the one that this server's state is from.
//!
//! An epoch is numbered above all that its founders knew of, but only by the clock above one that they
//! had forgotten. So numbers alone cannot say which of two states is the later.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::view::Epoch;
use crate::wire::{HeldState, MOST_EARLIER_EPOCHS, Standing};

/// For the epoch of its state, and for the one that it is joining.
#[derive(Default)]
pub(super) struct Lineage(BTreeMap<Epoch, Vec<Epoch>>);

impl Lineage {
    /// `epoch` is just beginning or has a live primary, so it is later than any other in these answers.
    pub fn learn<'a>(
        &mut self,
        epoch: Epoch,
        own: &'a Standing,
        others: impl Iterator<Item = &'a Standing> + Clone,
    ) {
        self.keep(epoch, own, epochs_before(epoch, others.chain([own]), self.before(epoch)));
    }

    pub fn keep(&mut self, epoch: Epoch, own: &Standing, mut earlier: Vec<Epoch>) {
        earlier.truncate(MOST_EARLIER_EPOCHS);
        self.0.retain(|of, _| own.state().is_some_and(|state| state.view.epoch == *of));
        self.0.insert(epoch, earlier);
    }

    pub fn of(state: &HeldState) -> Lineage {
        Lineage([(state.mark.view.epoch, state.earlier_epochs.clone())].into())
    }

    pub fn before(&self, epoch: Epoch) -> &[Epoch] {
        self.0.get(&epoch).map_or(&[], Vec::as_slice)
    }
}

/// The other epochs that these answers tell of, with those that are `known` already.
pub(super) fn epochs_before<'a>(
    epoch: Epoch,
    answers: impl Iterator<Item = &'a Standing> + Clone,
    known: &[Epoch],
) -> Vec<Epoch> {
    let held: Vec<_> = answers.clone().filter_map(|it| Some(it.state()?.view.epoch)).collect();
    let noted = answers.clone().flat_map(Standing::notes).map(|note| note.as_of.epoch);
    let inherited = answers.flat_map(Standing::earlier_epochs).copied();
    let mut earlier: Vec<_> = noted.chain(inherited).chain(held.iter().copied()).collect();
    earlier.extend(known);
    earlier.retain(|it| *it != epoch);
    // Those that somebody still holds a state of are the last to be forgotten.
    earlier.sort_by_key(|it| Reverse((held.contains(it), *it)));
    earlier.dedup();
    earlier.truncate(MOST_EARLIER_EPOCHS);
    earlier
}
