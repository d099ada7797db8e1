//! Runs the simulator from the command line.

use std::io::{Write, stdout};
use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::{ArgAction, Parser};
use viewsync_sim::{Campaign, Options, Verbosity};

/// Drives the viewsync protocol through seeded faults and checks its promises at every step.
/// Exits 1 if any is broken.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Give every run's first group this many members, instead of mostly few.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=128))]
    members: Option<u8>,
    // This, `durable`, `cache` and `moves` each spend the seeds on one part, and are off so that a seed keeps its
    // meaning. Turn one on after a change to that part. See journal/2027-01-08-simulating-stops.md and
    // journal/2027-01-09-durable-cache-seeds.md.
    /// Leave out stops, and the faults of saved files.
    #[arg(long)]
    without_stops: bool,
    /// Make the groups durable.
    #[arg(long, conflicts_with = "without_stops")]
    durable: bool,
    // Gains: six times as many seeds test total order. Off because no group then begins without it. Turn it on
    // after a change to `app/order.rs`. See journal/2027-01-08-total-order.md.
    /// Have every group begin with total order, instead of one in six.
    #[arg(long)]
    total_order: bool,
    // Gains: the faults include loss. Off because it changes every draw that follows, and tests name particular
    // seeds. Turn it on after a change to `link/` or `failure/`. See journal/2027-01-09-a-lossy-member.md.
    /// Have paths lose packets, among the other faults.
    #[arg(long)]
    lossy: bool,
    /// Run the seat cache in the first group, and check what its buyers are told.
    #[arg(long)]
    cache: bool,
    /// Run it in two groups, and move the buyers' keys back and forth.
    #[arg(long)]
    moves: bool,
    /// Run it with workers, which wait for jobs and, unless keys move, fill the group.
    #[arg(long)]
    workers: bool,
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
    let arguments = Arguments::parse();
    let cores = arguments.threads.or(std::thread::available_parallelism().ok());
    let (verbosity, threads) = match arguments.trace {
        0 => (Verbosity::Quiet, cores.map_or(1, NonZeroUsize::get)),
        1 => (Verbosity::Story, 1),
        _ => (Verbosity::Everything, 1),
    };
    let seeds = arguments.from..arguments.from.saturating_add(arguments.seeds);
    let options = Options {
        members: arguments.members.map(usize::from),
        verbosity,
        cache: arguments.cache || arguments.moves || arguments.workers,
        workers: arguments.workers,
        moves: arguments.moves,
        without_stops: arguments.without_stops,
        durable: arguments.durable,
        lossy: arguments.lossy,
        total_order: arguments.total_order,
    };
    let campaign = Campaign::run(seeds, threads, arguments.max_failures.get(), options);
    let _closed = writeln!(stdout(), "{campaign}");
    let Some(seed) = campaign.failures.keys().next() else { return ExitCode::SUCCESS };
    let members = arguments.members.map(|n| format!(" --members {n}")).unwrap_or_default();
    let stops = if arguments.without_stops { " --without-stops" } else { "" };
    let durable = if arguments.durable { " --durable" } else { "" };
    let order = if arguments.total_order { " --total-order" } else { "" };
    let cache = if arguments.cache { " --cache" } else { "" };
    let moves = if arguments.moves { " --moves" } else { "" };
    let workers = if arguments.workers { " --workers" } else { "" };
    let lossy = if arguments.lossy { " --lossy" } else { "" };
    eprintln!(
        "To replay the first failure: viewsync-sim --from {seed}{members}{stops}{durable}{order}{cache}{moves}{workers}{lossy} --trace"
    );
    ExitCode::FAILURE
}
