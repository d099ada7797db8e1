//! An exhaustive model of groups that restart from their disks. spec/README.md lists its rules.
//!
//! `state` is what there is, `steps` is what can happen, and `safety` and `healing` judge each state.
//! `records` is a second model, of the fleet's consent alone, `directory` a third, of the fleet directory, `moves`
//! a fourth, of keys that move between cache groups, `lives` a fifth, of a managed group's life and its servers',
//! `recoveries` a sixth, of a cache whose groups and record lose data, and `rolls` a seventh, of whom a roll call hears.

mod directory;
mod healing;
mod lives;
mod mistake;
mod moves;
mod options;
mod records;
mod recoveries;
mod rolls;
mod safety;
mod search;
mod set;
mod state;
mod steps;
mod symmetry;

use std::fmt::Debug;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use rayon::iter::{ParallelBridge, ParallelIterator};

use crate::options::Options;
use crate::safety::Violation;

const CHECKS: &str = include_str!("../checks.txt");
const RECORD_CHECKS: &str = include_str!("../record-checks.txt");
const DIRECTORY_CHECKS: &str = include_str!("../directory-checks.txt");
const LIFE_CHECKS: &str = include_str!("../life-checks.txt");
const MOVE_CHECKS: &str = include_str!("../move-checks.txt");
const RECOVERY_CHECKS: &str = include_str!("../recovery-checks.txt");
const ROLL_CHECKS: &str = include_str!("../roll-checks.txt");

/// Searches every order of a few restarts, bad disks, view changes and recoveries.
#[derive(Parser)]
enum Command {
    /// Run the quick searches of checks.txt and the other lists beside it.
    Quick,
    /// Run all their searches.
    Full,
    /// Run one search, and print a shortest counterexample.
    One(Check),
    /// The same, for the model of the fleet's records of orders.
    Records(records::Search),
    /// The same, for the model of the fleet directory.
    Directory(directory::Search),
    /// The same, for the model of moving keys.
    Moves(moves::Search),
    /// The same, for the model of a managed group's life.
    Lives(lives::Search),
    /// The same, for the model of a cache's recovery.
    Recoveries(recoveries::Search),
    /// The same, for the model of who is on the roll.
    Rolls(rolls::Search),
}

#[derive(Parser)]
struct Check {
    /// The violation that the search must find. By default it must find none.
    #[arg(long)]
    finds: Option<Violation>,
    #[command(flatten)]
    options: Options,
}

trait Run: Parser + Send {
    type Finding: Debug + PartialEq;

    fn must_find(&self) -> Option<Self::Finding>;

    /// What it finds, the number of states, and a shortest way there.
    fn search(&self) -> (Option<Self::Finding>, usize, Vec<String>);

    /// Prints how the search ended, and says whether that was expected.
    fn run(&self, label: &str, always_trace: bool) -> bool {
        let began = Instant::now();
        let (finding, states, trace) = self.search();
        let is_expected = finding == self.must_find();
        let verdict = if is_expected { "ok" } else { "FAILED" };
        let found = finding.map_or("holds".into(), |it| format!("{it:?}"));
        let seconds = began.elapsed().as_secs();
        let mut lines =
            vec![format!("{verdict:6} {found:13} {states:9} states {seconds:3} s  {label}")];
        if always_trace || !is_expected {
            lines.extend(trace);
        }
        println!("{}", lines.join("\n    "));
        is_expected
    }
}

impl Run for Check {
    type Finding = Violation;

    fn must_find(&self) -> Option<Violation> {
        self.finds
    }

    fn search(&self) -> (Option<Violation>, usize, Vec<String>) {
        let outcome = search::search(&self.options);
        (outcome.violation, outcome.states, outcome.trace)
    }
}

impl Run for records::Search {
    type Finding = records::Flaw;

    fn must_find(&self) -> Option<records::Flaw> {
        self.finds
    }

    fn search(&self) -> (Option<records::Flaw>, usize, Vec<String>) {
        self.find_flaw()
    }
}

impl Run for directory::Search {
    type Finding = directory::Flaw;

    fn must_find(&self) -> Option<directory::Flaw> {
        self.finds
    }

    fn search(&self) -> (Option<directory::Flaw>, usize, Vec<String>) {
        self.find_flaw()
    }
}

impl Run for moves::Search {
    type Finding = moves::Flaw;

    fn must_find(&self) -> Option<moves::Flaw> {
        self.finds
    }

    fn search(&self) -> (Option<moves::Flaw>, usize, Vec<String>) {
        self.find_flaw()
    }
}

impl Run for lives::Search {
    type Finding = lives::Flaw;

    fn must_find(&self) -> Option<lives::Flaw> {
        self.finds
    }

    fn search(&self) -> (Option<lives::Flaw>, usize, Vec<String>) {
        self.find_flaw()
    }
}

impl Run for recoveries::Search {
    type Finding = recoveries::Flaw;

    fn must_find(&self) -> Option<recoveries::Flaw> {
        self.finds
    }

    fn search(&self) -> (Option<recoveries::Flaw>, usize, Vec<String>) {
        self.find_flaw()
    }
}

impl Run for rolls::Search {
    type Finding = rolls::Flaw;

    fn must_find(&self) -> Option<rolls::Flaw> {
        self.finds
    }

    fn search(&self) -> (Option<rolls::Flaw>, usize, Vec<String>) {
        self.find_flaw()
    }
}

/// The lines that begin with one of these words.
fn listed<T: Run>(
    list: &'static str,
    sets: &[&str],
) -> impl Iterator<Item = (&'static str, T)> + Send {
    let lines = list.lines().filter(|line| sets.iter().any(|set| line.starts_with(set)));
    lines.map(|line| (line, T::parse_from(line.split_whitespace())))
}

fn failures<T: Run>(list: &'static str, sets: &[&str]) -> usize {
    listed::<T>(list, sets).par_bridge().filter(|(line, check)| !check.run(line, false)).count()
}

fn run_listed(sets: &[&str]) -> bool {
    failures::<directory::Search>(DIRECTORY_CHECKS, sets)
        + failures::<lives::Search>(LIFE_CHECKS, sets)
        + failures::<moves::Search>(MOVE_CHECKS, sets)
        + failures::<recoveries::Search>(RECOVERY_CHECKS, sets)
        + failures::<rolls::Search>(ROLL_CHECKS, sets)
        + failures::<records::Search>(RECORD_CHECKS, sets)
        + failures::<Check>(CHECKS, sets)
        == 0
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Quick => run_listed(&["quick"]),
        Command::Full => run_listed(&["quick", "full"]),
        Command::One(check) => check.run("", true),
        Command::Records(search) => search.run("", true),
        Command::Directory(search) => search.run("", true),
        Command::Lives(search) => search.run("", true),
        Command::Moves(search) => search.run("", true),
        Command::Recoveries(search) => search.run("", true),
        Command::Rolls(search) => search.run("", true),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;
    use crate::mistake::Mistake;

    #[test]
    fn every_planted_mistake_has_a_search_that_must_catch_it() {
        for &mistake in Mistake::value_variants() {
            let mut checks = listed::<Check>(CHECKS, &["quick", "full"]).map(|(_, check)| check);
            assert!(
                checks.any(|it| it.options.makes(mistake) && it.finds.is_some()),
                "{mistake:?}"
            );
        }
        for &mistake in records::Mistake::value_variants() {
            let mut searches = listed::<records::Search>(RECORD_CHECKS, &["quick", "full"]);
            assert!(
                searches.any(|(_, it)| it.mistake == Some(mistake) && it.finds.is_some()),
                "{mistake:?}"
            );
        }
        for &mistake in moves::Mistake::value_variants() {
            let mut searches = listed::<moves::Search>(MOVE_CHECKS, &["quick", "full"]);
            assert!(
                searches.any(|(_, it)| it.mistake == Some(mistake) && it.finds.is_some()),
                "{mistake:?}"
            );
        }
        for &mistake in recoveries::Mistake::value_variants() {
            let mut searches = listed::<recoveries::Search>(RECOVERY_CHECKS, &["quick", "full"]);
            assert!(
                searches.any(|(_, it)| it.mistake == Some(mistake) && it.finds.is_some()),
                "{mistake:?}"
            );
        }
        for &mistake in rolls::Mistake::value_variants() {
            let mut searches = listed::<rolls::Search>(ROLL_CHECKS, &["quick", "full"]);
            assert!(
                searches.any(|(_, it)| it.mistake == Some(mistake) && it.finds.is_some()),
                "{mistake:?}"
            );
        }
        for &mistake in lives::Mistake::value_variants() {
            let mut searches = listed::<lives::Search>(LIFE_CHECKS, &["quick", "full"]);
            assert!(
                searches.any(|(_, it)| it.mistake == Some(mistake) && it.finds.is_some()),
                "{mistake:?}"
            );
        }
        for &mistake in directory::Mistake::value_variants() {
            let mut searches = listed::<directory::Search>(DIRECTORY_CHECKS, &["quick", "full"]);
            assert!(
                searches.any(|(_, it)| it.mistake == Some(mistake) && it.finds.is_some()),
                "{mistake:?}"
            );
        }
    }
}
