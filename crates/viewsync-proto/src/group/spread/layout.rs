//! The shape of a view's tree. It follows from the ranks alone, so nobody has to agree on it.

use crate::ranks::{Rank, Ranks};

const FAN_OUT: usize = 6;

/// The oldest member is the root, and the youngest are leaves.
pub(super) fn parent_of(rank: Rank) -> Option<Rank> {
    rank.checked_sub(1).map(|rank| rank / FAN_OUT)
}

/// The member of this rank and everyone below it.
pub(super) fn subtree(top: Rank, size: usize) -> Ranks {
    let is_below =
        |&rank: &Rank| std::iter::successors(Some(rank), |&r| parent_of(r)).any(|r| r == top);
    (top..size).filter(is_below).collect()
}
