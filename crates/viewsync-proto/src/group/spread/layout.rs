//! Who is where in a tree or a grid. It all follows from the view's size and the layout's number.

use crate::ranks::{Rank, Ranks};

/// Two levels of this reach 43 members.
const FAN_OUT: usize = 6;

/// Each member's parent, by rank. The oldest member is always the root.
pub(super) struct Branches(Vec<Option<Rank>>);

impl Branches {
    pub fn new(layout: u64, size: usize) -> Branches {
        let mut order: Vec<Rank> = (0..size).collect();
        // At first the youngest are leaves, since they are the likeliest to fail again.
        // Moving everyone up by one family gives each a new parent, which shuffling would not.
        let turns = (size as u64 - 1).max(1);
        order[1..].rotate_left((layout % turns * FAN_OUT as u64 % turns) as usize);
        let mut parents = vec![None; size];
        for place in 1..size {
            parents[order[place]] = Some(order[(place - 1) / FAN_OUT]);
        }
        Branches(parents)
    }

    pub fn parent_of(&self, rank: Rank) -> Option<Rank> {
        self.0[rank]
    }

    pub fn children_of(&self, rank: Rank) -> impl Iterator<Item = Rank> {
        (0..self.0.len()).filter(move |&child| self.0[child] == Some(rank))
    }

    /// The member of this rank and everyone below it.
    pub fn subtree(&self, top: Rank) -> Ranks {
        self.children_of(top).fold(Ranks::only(top), |all, child| all | self.subtree(child))
    }
}

/// Members in rows and columns. Only the last row may be short.
pub(super) struct Lattice {
    /// Row by row.
    order: Vec<Rank>,
    columns: usize,
}

impl Lattice {
    pub fn new(layout: u64, size: usize) -> Lattice {
        let mut order: Vec<Rank> = (0..size).collect();
        // Any scrambling will do that is the same in every build.
        order.sort_by_key(|&rank| {
            let seed = (layout << 8 | rank as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            (seed ^ seed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        });
        Lattice { order, columns: (size - 1).isqrt() + 1 }
    }

    fn place_of(&self, rank: Rank) -> usize {
        self.order.iter().position(|&other| other == rank).expect("every rank has a place")
    }

    pub fn column_of(&self, rank: Rank) -> Ranks {
        self.order[self.place_of(rank) % self.columns..]
            .iter()
            .copied()
            .step_by(self.columns)
            .collect()
    }

    /// Who passes this sender's chunks along each column: its row, and for a gap the member above.
    pub fn relays_of(&self, sender: Rank) -> Ranks {
        let start = self.place_of(sender) / self.columns * self.columns;
        let at = |place: usize| {
            *self.order.get(place).unwrap_or_else(|| &self.order[place - self.columns])
        };
        (start..start + self.columns).map(at).collect()
    }

    /// The senders whose chunks this member passes along its column.
    pub fn feeders_of(&self, relay: Rank) -> Ranks {
        (0..self.order.len()).filter(|&sender| self.relays_of(sender).contains(relay)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_tree_reaches_everyone_and_gives_each_a_new_parent() {
        for size in 13..=64 {
            let shape = |number| Branches::new(number, size);
            for number in 1..70 {
                let (old, new) = (shape(number - 1), shape(number));
                assert_eq!(new.subtree(0), Ranks::all(size));
                assert!((1..size).all(|rank| old.parent_of(rank) != new.parent_of(rank)));
            }
        }
    }

    #[test]
    fn every_grid_has_one_way_from_each_sender_to_each_member() {
        for (size, layout) in (10..=64).flat_map(|size| [(size, 0), (size, u64::MAX)]) {
            let lattice = Lattice::new(layout, size);
            for sender in 0..size {
                let columns = lattice.relays_of(sender).iter().map(|to| lattice.column_of(to));
                let mut reached: Vec<_> = columns.flat_map(Ranks::iter).collect();
                reached.sort_unstable();
                assert!(reached.into_iter().eq(0..size));
                assert_eq!(
                    lattice.relays_of(sender) & lattice.column_of(sender),
                    Ranks::only(sender)
                );
            }
        }
    }
}
