//! What a replica has skipped because it could not read it.
//!
//! If another member could, this replica may lack a sale that a refill would not bring back, since an owner
//! broadcasts only what changes. So it may be resumed, or be a joiner's donor, only once every member has said that
//! it skipped the same.

use minicbor::{Decode, Encode};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Default, Encode, Decode)]
pub struct Skipped {
    /// A sum of hashes, since members apply messages in different orders. It is 0 for nothing.
    #[n(0)]
    digest: u64,
    /// The latest digest that all the members of a view had.
    #[n(1)]
    agreed: u64,
    /// What each member of this view has last said, by rank.
    #[cbor(skip)]
    heard: Vec<u64>,
}

impl Skipped {
    pub fn add(&mut self, unreadable: &[u8]) {
        self.digest = self.digest.wrapping_add(xxh3_64(unreadable) | 1);
    }

    pub fn digest(&self) -> Option<u64> {
        (self.digest != 0).then_some(self.digest)
    }

    pub fn may_differ_from_others(&self) -> bool {
        self.digest != self.agreed
    }

    /// Whether the member with this rank has said that it skipped something else than this one has.
    pub fn is_other_at(&self, rank: usize) -> bool {
        self.heard.get(rank).is_some_and(|it| ![0, self.digest].contains(it))
    }

    pub fn enter_view(&mut self, members: usize) {
        self.heard = vec![0; members];
        // A lone founder may be unable to say anything until another server has joined it.
        if members == 1 {
            self.agreed = self.digest;
        }
    }

    pub fn hear(&mut self, rank: usize, digest: u64) {
        let Some(heard) = self.heard.get_mut(rank) else { return };
        *heard = digest;
        if self.heard.iter().all(|it| *it == digest) {
            self.agreed = digest;
        }
    }

    /// A snapshot lacks whatever its donor skipped.
    pub fn inherit(&mut self, donors: &Skipped) {
        (self.digest, self.agreed) = (self.digest.wrapping_add(donors.digest), donors.agreed);
    }
}
