//! How much of the fleet is sure to include a server that has recorded an order.

use crate::name::Name;
use crate::wire;

/// Whose consent a durable group needs, if none of its members stayed up.
///
/// Each group ranks the fleet in a fixed order of its own. A quorum is four fifths of the first fifteen servers,
/// or of any longer prefix. So a member of a large fleet mostly asks few, and no fifth of the fleet can hold it up.
pub struct Quorum(Vec<Name>);

impl Quorum {
    /// If an order is fenced, one of so many of the first servers has recorded it.
    pub const SHORTEST_PREFIX: usize = 15;

    /// The quorum of this group in a fleet of these servers, which include its own.
    pub fn new<'a>(group: &Name, fleet: impl IntoIterator<Item = &'a Name>) -> Quorum {
        let mut ranked = Vec::from_iter(fleet.into_iter().cloned());
        ranked.sort_by_cached_key(|server| shuffled_rank(group, server));
        Quorum(ranked)
    }

    /// So many of the first servers in its order.
    pub fn prefix(&self, length: usize) -> impl Iterator<Item = &Name> {
        self.0.iter().take(length)
    }

    /// Whether the servers that pass this test are enough.
    pub fn is_met_by(&self, consents: impl Fn(&Name) -> bool) -> bool {
        let (shortest, mut others) = (self.0.len().min(Self::SHORTEST_PREFIX), 0);
        self.0.is_empty()
            || (1..).zip(&self.0).any(|(length, server)| {
                others += usize::from(!consents(server));
                length >= shortest && 5 * others <= length
            })
    }
}

/// Sorts servers in an order that differs from group to group, and is the same everywhere.
pub(crate) fn shuffled_rank(group: &Name, server: &Name) -> u64 {
    fastrand::Rng::with_seed(wire::digest([&**group, &**server])).u64(..)
}
