//! Runs the simulator from the command line.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::{ArgAction, Parser};
use viewsync_sim::{Campaign, Verbosity};

/// Drives the viewsync protocol through seeded faults and checks its promises at every step.
/// Exits 1 if any is broken.
#[derive(Parser)]
#[command(version)]
struct Options {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Print what happens. Given twice, print every message and frame as well.
    #[arg(long, action = ArgAction::Count)]
    trace: u8,
    /// How many seeds to run at once [default: one for each core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop after this many failures.
    #[arg(long, default_value = "10")]
    max_failures: NonZeroUsize,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let cores = options.threads.or(std::thread::available_parallelism().ok());
    let (verbosity, threads) = match options.trace {
        0 => (Verbosity::Quiet, cores.map_or(1, NonZeroUsize::get)),
        1 => (Verbosity::Story, 1),
        _ => (Verbosity::Everything, 1),
    };
    let seeds = options.from..options.from.saturating_add(options.seeds);
    let campaign = Campaign::run(seeds, threads, options.max_failures.get(), verbosity);
    println!("{campaign}");
    let Some(seed) = campaign.failures.keys().next() else { return ExitCode::SUCCESS };
    println!("To replay the first failure: viewsync-sim --from {seed} --trace");
    ExitCode::FAILURE
}
