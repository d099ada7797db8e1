//! From everyone's health reports to who should go. Pure arithmetic, so members who have heard the same
//! health reports reach the same verdict without a further exchange.

use crate::ranks::{Rank, Ranks};
use crate::status::Change;
use crate::wire::{HealthReport, Lag, PathFault};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Verdict {
    pub crashed: Ranks,
    pub silent: Ranks,
    pub lagging: Ranks,
    /// Those whom too few can reach directly for relays to make up for it.
    pub cut_off: Ranks,
    /// Those who have no sound path to a majority, and some lossy one.
    pub lossy: Ranks,
}

impl Verdict {
    /// `reports` has an entry for each member: `None` if nothing fresh has come from it.
    pub fn reach(reports: &[Option<HealthReport>]) -> Verdict {
        let everyone = Ranks::all(reports.len());
        let majority = reports.len() / 2 + 1;
        let count = |holds: &dyn Fn(&HealthReport) -> bool| {
            reports.iter().flatten().filter(|o| holds(o)).count()
        };
        let accused = reports.iter().flatten().fold(Ranks::NONE, |all, o| all | accused_by(o));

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
        let doubted = reports.iter().flatten().fold(Ranks::NONE, |all, o| all | o.lossy);
        let is_lossy = |&rank: &Rank| {
            let faults = reports.iter().flatten().filter_map(|it| fault_of_path(it, rank));
            PathFault::bar_from_view(faults, reports.len())
        };
        verdict.lossy = ((doubted & everyone) - verdict.crashed).iter().filter(is_lossy).collect();
        // When most are behind, that is overload, and dropping some would not help.
        if count(&|o| o.lag == Lag::KeepingUp) >= majority {
            let lags = |&rank: &Rank| reports[rank].is_some_and(|o| o.lag >= Lag::Lagging);
            verdict.lagging = (everyone - verdict.out()).iter().filter(lags).collect();
        }
        if !(accused - verdict.out()).is_empty() {
            verdict.cut_off = cut_off(reports, everyone - verdict.out(), majority);
        }
        let bridged = reports.iter().flatten().fold(Ranks::NONE, |all, o| all | o.bridged);
        let is_apart =
            |&rank: &Rank| count(&|o| (accused_by(o) | o.bridged).contains(rank)) >= majority;
        let apart = ((bridged & everyone) - verdict.out()).iter().filter(is_apart).collect();
        verdict.cut_off = verdict.cut_off | apart;
        verdict
    }

    /// A successor keeps a majority. If this would leave none, those who still run are let off, so
    /// that they do not keep the dead in the view. None is singled out: the flush keeps whoever its
    /// coordinator reaches, and the next view judges afresh.
    pub fn sparing_a_majority(self, size: usize) -> Verdict {
        let connected = Verdict { cut_off: Ranks::NONE, lossy: Ranks::NONE, ..self };
        let fits = |it: &Verdict| size - it.out().len() > size / 2;
        [self, connected]
            .into_iter()
            .find(fits)
            .unwrap_or(Verdict { lagging: Ranks::NONE, ..connected })
    }

    /// Counts as silent as many of these as the view can spare.
    pub fn add_unreached(&mut self, unreached: Ranks, size: usize) {
        let spare = (size - self.out().len()).saturating_sub(size / 2 + 1);
        self.silent = self.silent | (unreached - self.out()).iter().take(spare).collect();
    }

    pub fn out(&self) -> Ranks {
        self.crashed | self.silent | self.lagging | self.cut_off | self.lossy
    }

    pub fn reason(&self, rank: Rank) -> Option<Change> {
        let reasons = [
            (self.crashed, Change::Crashed),
            (self.lossy, Change::Lossy),
            (self.silent, Change::Silent),
            (self.lagging, Change::Lagging),
            (self.cut_off, Change::Silent),
        ];
        reasons.into_iter().find(|(ranks, _)| ranks.contains(rank)).map(|(_, change)| change)
    }
}

fn fault_of_path(report: &HealthReport, to: Rank) -> Option<PathFault> {
    let unproven = (report.silent | report.relayed).contains(to).then_some(PathFault::Unproven);
    report.lossy.contains(to).then_some(PathFault::Lossy).or(unproven)
}

fn accused_by(report: &HealthReport) -> Ranks {
    report.crashed | report.silent
}

/// Those of `among` that are out of touch with another, and have no direct path to a majority.
///
/// Two members that each have direct paths to a majority have a peer in common, which can relay.
/// So if two stay out of touch, at least one of them is found here.
fn cut_off(reports: &[Option<HealthReport>], among: Ranks, majority: usize) -> Ranks {
    let either_says = |rank: Rank, named: fn(&HealthReport) -> Ranks| {
        let names =
            |one: Rank, other: Rank| reports[one].is_some_and(|it| named(&it).contains(other));
        (0..reports.len()).filter(|&it| names(rank, it) || names(it, rank)).collect::<Ranks>()
    };
    let is_cut_off = |&rank: &Rank| {
        let indirect = either_says(rank, |it| accused_by(it) | it.relayed);
        reports.len() - indirect.len() < majority
            && !(either_says(rank, accused_by) & among).is_empty()
    };
    among.iter().filter(is_cut_off).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first of each pair says this of the second.
    fn verdict(size: usize, silent: &[(Rank, Rank)], relayed: &[(Rank, Rank)]) -> Verdict {
        let mut reports = vec![HealthReport::default(); size];
        silent.iter().for_each(|&(one, other)| reports[one].silent.insert(other));
        relayed.iter().for_each(|&(one, other)| reports[one].relayed.insert(other));
        Verdict::reach(&reports.into_iter().map(Some).collect::<Vec<_>>())
    }

    #[test]
    fn only_a_majority_finds_a_member_silent() {
        assert!(verdict(5, &[(1, 0), (2, 0), (0, 1), (0, 2)], &[]).out().is_empty());
        assert_eq!(verdict(5, &[(1, 0), (2, 0), (3, 0)], &[]).out(), Ranks::only(0));
    }

    #[test]
    fn a_member_with_one_good_path_stays_for_as_long_as_relays_reach_everyone() {
        assert!(verdict(5, &[], &[(0, 1), (0, 2), (0, 3)]).out().is_empty());
        assert_eq!(verdict(5, &[(3, 0)], &[(0, 1), (2, 0)]).out(), Ranks::only(0));
    }

    #[test]
    fn relays_do_not_make_a_member_pay_for_the_silence_of_another() {
        let found = verdict(5, &[(0, 4), (1, 4), (2, 4)], &[(0, 1), (0, 2)]);
        assert_eq!(found.out(), Ranks::only(4));
    }

    #[test]
    fn a_member_is_lossy_only_if_a_majority_has_no_sound_path_to_it() {
        let (it, well) = (Ranks::only(4), HealthReport::default());
        let [lossy, relayed] =
            [HealthReport { lossy: it, ..well }, HealthReport { relayed: it, ..well }];
        let found = |reports: [HealthReport; 5]| Verdict::reach(&reports.map(Some)).out();
        assert_eq!(found([lossy, lossy, well, well, well]), Ranks::NONE);
        assert_eq!(found([lossy, lossy, lossy, well, well]), it);
        assert_eq!(found([lossy, relayed, relayed, well, well]), it);
    }

    #[test]
    fn a_laggard_goes_only_while_a_majority_keeps_up() {
        let paced =
            |lags: [Lag; 3]| lags.map(|lag| Some(HealthReport { lag, ..HealthReport::default() }));
        let one_slow = paced([Lag::KeepingUp, Lag::Lagging, Lag::KeepingUp]);
        assert_eq!(Verdict::reach(&one_slow).lagging, Ranks::only(1));
        let overload = paced([Lag::KeepingUp, Lag::Lagging, Lag::Behind]);
        assert!(Verdict::reach(&overload).out().is_empty());
    }
}
