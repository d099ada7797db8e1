//! Sets of members, named by their rank in a view.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::configuration::MAX_MEMBERS;

/// A member's place in its view's list.
pub(crate) type Rank = usize;

const _: () = assert!(MAX_MEMBERS <= u128::BITS as usize);

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct Ranks(#[n(0)] u128);

impl Ranks {
    pub const NONE: Ranks = Ranks(0);

    /// Everyone in a view of this size.
    pub fn all(size: usize) -> Ranks {
        Ranks(u128::MAX.checked_shr(u128::BITS - size as u32).unwrap_or(0))
    }

    pub fn only(rank: Rank) -> Ranks {
        Ranks(1 << rank)
    }

    pub fn insert(&mut self, rank: Rank) {
        self.0 |= 1 << rank;
    }

    pub fn remove(&mut self, rank: Rank) {
        self.0 &= !(1 << rank);
    }

    pub fn contains(self, rank: Rank) -> bool {
        self.0 >> rank & 1 == 1
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// As [`Ranks::is_empty`], in the form that the codec calls.
    pub fn is_none(&self) -> bool {
        self.is_empty()
    }

    pub fn first(self) -> Option<Rank> {
        (self.0 != 0).then(|| self.0.trailing_zeros() as Rank)
    }

    /// In rising order.
    pub fn iter(mut self) -> impl Iterator<Item = Rank> {
        std::iter::from_fn(move || self.first().inspect(|&rank| self.remove(rank)))
    }
}

impl FromIterator<Rank> for Ranks {
    fn from_iter<I: IntoIterator<Item = Rank>>(ranks: I) -> Ranks {
        ranks.into_iter().fold(Ranks::NONE, |set, rank| set | Ranks::only(rank))
    }
}

impl BitOr for Ranks {
    type Output = Ranks;

    fn bitor(self, other: Ranks) -> Ranks {
        Ranks(self.0 | other.0)
    }
}

impl BitAnd for Ranks {
    type Output = Ranks;

    fn bitand(self, other: Ranks) -> Ranks {
        Ranks(self.0 & other.0)
    }
}

impl Sub for Ranks {
    type Output = Ranks;

    fn sub(self, other: Ranks) -> Ranks {
        Ranks(self.0 & !other.0)
    }
}

impl fmt::Debug for Ranks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
