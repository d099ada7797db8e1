//! From everyone's opinions to who should go. Pure arithmetic, so members who have heard the same
//! opinions reach the same verdict without a further exchange.

use crate::ranks::{Rank, Ranks};
use crate::status::Change;
use crate::wire::{Opinion, Pace};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Verdict {
    pub crashed: Ranks,
    pub silent: Ranks,
    pub lagging: Ranks,
    /// The fewest whose going leaves the rest able to talk to each other.
    pub badly_linked: Ranks,
}

impl Verdict {
    /// `opinions` has an entry for each member: `None` if nothing fresh has come from it.
    pub fn reach(opinions: &[Option<Opinion>]) -> Verdict {
        let everyone = Ranks::all(opinions.len());
        let majority = opinions.len() / 2 + 1;
        let count = |holds: &dyn Fn(&Opinion) -> bool| {
            opinions.iter().flatten().filter(|o| holds(o)).count()
        };
        let accused = opinions.iter().flatten().fold(Ranks::NONE, |all, o| all | badly_heard(o));

        let mut verdict = Verdict::default();
        for rank in (accused & everyone).iter() {
            if count(&|o| (o.crashed | o.silent).contains(rank)) < majority {
                continue;
            } else if count(&|o| o.crashed.contains(rank)) > 0 {
                verdict.crashed.insert(rank);
            } else {
                verdict.silent.insert(rank);
            }
        }
        // When most are behind, that is overload, and dropping some would not help.
        if count(&|o| o.pace == Pace::KeepingUp) >= majority {
            let lags = |&rank: &Rank| opinions[rank].is_some_and(|o| o.pace == Pace::Lagging);
            verdict.lagging = (everyone - verdict.out()).iter().filter(lags).collect();
        }
        if !(accused - verdict.out()).is_empty() {
            let rest = everyone - verdict.out();
            verdict.badly_linked = rest - best_connected(opinions, rest, majority);
        }
        verdict
    }

    pub fn out(&self) -> Ranks {
        self.crashed | self.silent | self.lagging | self.badly_linked
    }

    pub fn reason(&self, rank: Rank) -> Option<Change> {
        let reasons = [
            (self.crashed, Change::Crashed),
            (self.silent, Change::Silent),
            (self.lagging, Change::Lagging),
            (self.badly_linked, Change::BrokenLink),
        ];
        reasons.into_iter().find(|(ranks, _)| ranks.contains(rank)).map(|(_, change)| change)
    }
}

fn badly_heard(opinion: &Opinion) -> Ranks {
    opinion.crashed | opinion.silent | opinion.far
}

/// A large set of members with no broken link among them, or all of `among` if no majority is found.
///
/// The largest is hard to find in general. This drops the member with the most broken links until
/// none is left, which is exact for the usual one bad host or rack. If that leaves too few, it tries
/// again from each member's own neighbourhood.
fn best_connected(opinions: &[Option<Opinion>], among: Ranks, majority: usize) -> Ranks {
    let mut broken = vec![Ranks::NONE; opinions.len()];
    for rank in among.iter() {
        for other in opinions[rank].map_or(Ranks::NONE, |o| badly_heard(&o) & among).iter() {
            broken[rank].insert(other);
            broken[other].insert(rank);
        }
    }
    // When a server's cut heals, its connections recover one by one, and the last looks like any
    // broken link. So of equals, the one that has had more trouble goes, and then the youngest.
    let trouble = |rank: Rank| {
        let named_by = opinions.iter().flatten().filter(|o| o.shaky.contains(rank)).count();
        named_by + opinions[rank].map_or(0, |o| o.shaky.len())
    };
    let trouble: Vec<usize> = (0..opinions.len()).map(trouble).collect();
    let prune = |mut set: Ranks| {
        while let Some((1.., _, worst)) =
            set.iter().map(|rank| ((broken[rank] & set).len(), trouble[rank], rank)).max()
        {
            set.remove(worst);
        }
        set
    };
    let neighbourhoods = among.iter().map(|rank| among - broken[rank]);
    let mut attempts = std::iter::once(among).chain(neighbourhoods).map(prune);
    attempts.find(|set| set.len() >= majority).unwrap_or(among)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_broken_links(size: usize, links: &[(Rank, Rank)]) -> Vec<Option<Opinion>> {
        let mut opinions = vec![Opinion::default(); size];
        for &(a, b) in links {
            opinions[a].silent.insert(b);
            opinions[b].silent.insert(a);
        }
        opinions.into_iter().map(Some).collect()
    }

    #[test]
    fn a_member_with_two_bad_links_goes_rather_than_both_its_peers() {
        let verdict = Verdict::reach(&with_broken_links(7, &[(0, 3), (0, 5)]));
        assert_eq!(verdict.out(), Ranks::only(0));
    }

    #[test]
    fn one_bad_link_costs_its_younger_end() {
        assert_eq!(Verdict::reach(&with_broken_links(3, &[(0, 1)])).out(), Ranks::only(1));
    }

    #[test]
    fn the_last_bad_link_of_a_healing_cut_costs_the_member_that_was_cut_off() {
        let mut opinions = with_broken_links(3, &[(0, 1)]);
        opinions[2] = Some(Opinion { shaky: Ranks::only(0), ..Opinion::default() });
        assert_eq!(Verdict::reach(&opinions).out(), Ranks::only(0));
    }

    #[test]
    fn nobody_goes_if_no_connected_majority_would_be_left() {
        assert!(Verdict::reach(&with_broken_links(4, &[(0, 1), (2, 3)])).out().is_empty());
    }

    #[test]
    fn a_laggard_goes_only_while_a_majority_keeps_up() {
        let paced =
            |paces: [Pace; 3]| paces.map(|pace| Some(Opinion { pace, ..Opinion::default() }));
        let one_slow = paced([Pace::KeepingUp, Pace::Lagging, Pace::KeepingUp]);
        assert_eq!(Verdict::reach(&one_slow).lagging, Ranks::only(1));
        let overload = paced([Pace::KeepingUp, Pace::Lagging, Pace::Behind]);
        assert!(Verdict::reach(&overload).out().is_empty());
    }
}
