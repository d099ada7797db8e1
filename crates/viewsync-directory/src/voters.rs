//! The servers whose copies count towards publishing a version.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use viewsync_proto::Name;

/// They change as Raft's do by joint consensus: the former list counts too, until the change has been published.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Voters {
    #[n(0)]
    pub present: BTreeSet<Name>,
    #[n(1)]
    pub former: Option<BTreeSet<Name>>,
    /// The count of the first version of this generation that had these lists.
    #[n(2)]
    pub since: u64,
}

impl Voters {
    pub fn lists(&self) -> impl Iterator<Item = &BTreeSet<Name>> {
        [&self.present].into_iter().chain(&self.former)
    }

    pub fn contains(&self, server: &Name) -> bool {
        self.lists().any(|it| it.contains(server))
    }

    /// Whether the servers that count meet every majority of each list in `overlap` servers, or are all of it.
    pub fn are_met(&self, overlap: usize, counts: impl Fn(&Name) -> bool) -> bool {
        self.lists().all(|list| {
            let count = list.iter().filter(|it| counts(it)).count();
            2 * count >= list.len() + overlap || count == list.len()
        })
    }

    /// The highest count that a majority of each list has synced.
    pub fn highest_held(&self, synced: impl Fn(&Name) -> Option<u64>) -> Option<u64> {
        let held = self.lists().map(|list| {
            let mut counts = Vec::from_iter(list.iter().map(&synced));
            *counts.select_nth_unstable(list.len().checked_sub(1)? / 2).1
        });
        // An earlier version had other voters.
        held.min().flatten().filter(|it| *it >= self.since)
    }
}
