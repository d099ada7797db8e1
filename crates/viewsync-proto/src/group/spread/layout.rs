//! The shape of a view's tree. It follows from a small description, which the root chooses.

use crate::ranks::{Rank, Ranks};
use crate::wire::Layout;

/// Each member's parent, by rank. The oldest member is always the root.
pub(super) struct Shape(Vec<Option<Rank>>);

impl Shape {
    pub fn new(layout: Layout, size: usize) -> Shape {
        let mut order: Vec<Rank> = (0..size).collect();
        // At first the youngest are leaves, since they are the likeliest to fail again.
        if layout.number > 0 {
            order[1..].sort_by_key(|&rank| mix(layout.number, rank));
        }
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

/// Spelt out, since every version of every server must come to the same order.
fn mix(number: u64, rank: Rank) -> u64 {
    let stir = |x: u64| (x ^ x >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    stir(stir(stir(number) ^ rank as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_layout_reaches_everyone_and_shares_few_edges_with_the_last() {
        let shape = |number| Shape::new(Layout { number, fan_out: 3 }, 40);
        for number in 1..100 {
            let (old, new) = (shape(number - 1), shape(number));
            assert_eq!(new.subtree(0), Ranks::all(40));
            assert!(
                (1..40).filter(|&rank| old.parent_of(rank) == new.parent_of(rank)).count() < 13
            );
        }
    }
}
