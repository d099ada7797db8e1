//! An exhaustive model of groups that restart from their disks. spec/README.md lists its rules.
//!
//! `state` is what there is, `steps` is what can happen, and `safety` and `healing` judge each state.

mod healing;
mod mistake;
mod options;
mod safety;
mod search;
mod set;
mod state;
mod steps;
mod symmetry;

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use rayon::iter::{ParallelBridge, ParallelIterator};

use crate::options::Options;
use crate::safety::Violation;

const CHECKS: &str = include_str!("../checks.txt");

/// Searches every order of a few restarts, bad disks, view changes and recoveries.
#[derive(Parser)]
enum Command {
    /// Run the quick searches of checks.txt.
    Quick,
    /// Run all the searches of checks.txt.
    Full,
    /// Run one search, and print a shortest counterexample.
    One(Check),
}

#[derive(Parser)]
struct Check {
    /// The violation that the search must find. By default it must find none.
    #[arg(long)]
    finds: Option<Violation>,
    #[command(flatten)]
    options: Options,
}

impl Check {
    /// Prints how the search ended, and says whether that was expected.
    fn run(&self, label: &str, always_trace: bool) -> bool {
        let began = Instant::now();
        let outcome = search::search(&self.options);
        let is_expected = outcome.violation == self.finds;
        let verdict = if is_expected { "ok" } else { "FAILED" };
        let found = outcome.violation.map_or("holds".into(), |it| format!("{it:?}"));
        let (states, seconds) = (outcome.states, began.elapsed().as_secs());
        let mut lines =
            vec![format!("{verdict:6} {found:13} {states:9} states {seconds:3} s  {label}")];
        if always_trace || !is_expected {
            lines.extend(outcome.trace);
        }
        println!("{}", lines.join("\n    "));
        is_expected
    }
}

/// The lines of checks.txt that begin with one of these words.
fn listed(sets: &[&str]) -> impl Iterator<Item = (&'static str, Check)> + Send {
    let lines = CHECKS.lines().filter(|line| sets.iter().any(|set| line.starts_with(set)));
    lines.map(|line| (line, Check::parse_from(line.split_whitespace())))
}

fn run_listed(sets: &[&str]) -> bool {
    listed(sets).par_bridge().filter(|(line, check)| !check.run(line, false)).count() == 0
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Quick => run_listed(&["quick"]),
        Command::Full => run_listed(&["quick", "full"]),
        Command::One(check) => check.run("", true),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::listed;
    use crate::mistake::Mistake;

    #[test]
    fn every_planted_mistake_has_a_search_that_must_catch_it() {
        for &mistake in Mistake::value_variants() {
            let mut checks = listed(&["quick", "full"]).map(|(_, check)| check);
            assert!(
                checks.any(|it| it.options.makes(mistake) && it.finds.is_some()),
                "{mistake:?}"
            );
        }
    }
}
