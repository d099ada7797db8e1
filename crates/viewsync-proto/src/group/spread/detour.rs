//! Choosing a grid that does without a stalled link, though nobody knows which link that is.
//!
//! A grid uses a quarter to a half of all the links, so one dealt blindly often keeps the bad one,
//! again and again. But it must be among those that every stalled grid had in common.

use super::layout::Lattice;
use crate::ranks::Ranks;

/// How many of the following layouts are compared.
const CANDIDATES: u64 = 64;

pub(super) struct Detour {
    /// For each member, those to whom it may be unable to write.
    suspects: Vec<Ranks>,
}

impl Detour {
    pub fn new(size: usize) -> Detour {
        Detour { suspects: vec![Ranks::all(size); size] }
    }

    /// This layout has stalled too. Returns the one to try next.
    pub fn after(&mut self, stalled: u64) -> u64 {
        self.suspects = self.suspects_in(stalled);
        let risk =
            |&layout: &u64| self.suspects_in(layout).into_iter().map(Ranks::len).sum::<usize>();
        (stalled + 1..=stalled + CANDIDATES).min_by_key(risk).unwrap_or(stalled + 1)
    }

    fn suspects_in(&self, layout: u64) -> Vec<Ranks> {
        let lattice = Lattice::new(layout, self.suspects.len());
        let used = |rank| (lattice.relays_of(rank) | lattice.column_of(rank)) - Ranks::only(rank);
        self.suspects.iter().enumerate().map(|(rank, &suspects)| suspects & used(rank)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_new_grids_leave_no_link_under_suspicion() {
        for size in 10..=60 {
            let mut detour = Detour::new(size);
            (0..4).fold(size as u64, |layout, _| detour.after(layout));
            assert!(detour.suspects.iter().all(|suspects| suspects.is_empty()), "{size} members");
        }
    }
}
