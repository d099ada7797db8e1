//! The shape of a view's tree. It follows from a small description, which the root chooses.

use crate::ranks::{Rank, Ranks};
use crate::wire::Layout;

/// Each member's parent, by rank. The oldest member is always the root.
pub(super) struct Shape(Vec<Option<Rank>>);

impl Shape {
    pub fn new(layout: Layout, size: usize) -> Shape {
        let mut order: Vec<Rank> = (0..size).collect();
        // At first the youngest are leaves, since they are the likeliest to fail again.
        // Moving everyone up by one family gives each a new parent, which shuffling would not.
        let turns = (size as u64 - 1).max(1);
        order[1..]
            .rotate_left((layout.number % turns * u64::from(layout.fan_out) % turns) as usize);
        let mut parents = vec![None; size];
        for place in 1..size {
            parents[order[place]] = Some(order[(place - 1) / usize::from(layout.fan_out.max(1))]);
        }
        Shape(parents)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_layout_reaches_everyone_and_gives_each_a_new_parent() {
        for (size, fan_out) in (13..=64).flat_map(|size| [(size, 3), (size, 4), (size, 6)]) {
            let shape = |number| Shape::new(Layout { number, fan_out }, size);
            for number in 1..70 {
                let (old, new) = (shape(number - 1), shape(number));
                assert_eq!(new.subtree(0), Ranks::all(size));
                assert!((1..size).all(|rank| old.parent_of(rank) != new.parent_of(rank)));
            }
        }
    }
}
