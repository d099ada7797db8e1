//! Puts viewsync-cache, or Redis Cluster, through kills, pauses and network cuts under load, and
//! checks what its clients were told. `docs/cache-testing.md` has the results and how to repeat them.
//!
//! It knows the servers only as processes and Redis ports, and needs `unshare`, `ip` and `nft`.

mod checkout;
mod cluster;
mod faults;
mod fleet;
mod front_end;
mod history;
mod load;
mod network;
mod roll;
mod sale;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Parser;
use tokio::runtime::{Builder, Handle};
use viewsync::Format;

use crate::cluster::{Cluster, System};
use crate::faults::{Mix, Victim};
use crate::history::Workload;
use crate::load::Load;

/// Test viewsync-cache or Redis Cluster under kills, pauses and cuts, in a private network
#[derive(Parser)]
enum Test {
    /// Race buyers for seats, and check that none is sold twice or lost
    Sale(Args),
    /// Race buyers while the servers roll to another build, back, and forward for good. No request may fail at a running server
    Roll {
        /// A cache that has the format after that of --program
        next: PathBuf,
        /// The newest format of --program
        #[arg(long, default_value_t = Format::NEWEST.0)]
        format: u16,
        /// A request that waits this long has failed. The default is the time within which a view is promised
        #[arg(long, default_value_t = 5000)]
        timeout_ms: u64,
        #[command(flatten)]
        args: Args,
    },
    /// Hold, extend, release and buy baskets with the scripts of examples/checkout, and check every order
    Checkout(Args),
    /// Record mixed reads and writes in DIR/history.jsonl, for Porcupine
    History {
        // Gains: shows a script or a transaction that is seen in part. Off because it replaces the plain commands. Turn
        // it on after a change to the engine. See journal/2027-01-08-the-cache-from-outside.md.
        /// Use pairs of keys, with scripts and transactions
        #[arg(long, conflicts_with = "cold")]
        atomic: bool,
        // Gains: shows a replaced owner that answers reads, which a write ahead of them would hold up. Off
        // because it tests few writes. Turn it on after a change to reads. See
        // journal/2027-01-08-the-cache-from-outside.md.
        /// Seldom write, so that an owner often has no write under way when it is harmed
        #[arg(long, conflicts_with_all = ["cold", "atomic"])]
        mostly_reads: bool,
        #[command(flatten)]
        args: Args,
    },
    /// The on-sale on hundreds of cache servers, on one machine or many
    #[command(subcommand)]
    Fleet(fleet::Command),
}

enum Clients {
    Sale,
    Roll(PathBuf, Format, Duration),
    Checkout,
    History(Workload),
}

#[derive(clap::Args)]
struct Args {
    /// A new directory for the servers' logs and data
    dir: PathBuf,
    #[arg(long, value_enum, default_value_t = System::Cache)]
    system: System,
    /// The cache to test [default: viewsync-cache beside this program]
    #[arg(long)]
    program: Option<PathBuf>,
    /// When the cache's groups answer a write
    #[arg(long, default_value = "stable", value_parser = ["committed", "stable"])]
    answer_at: String,
    // Gains: tests takeovers, which longer faults hide behind evictions. Off because it tests no
    // view change. Turn it on after a change to the owners. The gain was not measured. See
    // journal/2027-01-05-owners.md.
    /// Make every fault too brief for an eviction, so that at committed keys change owner inside a view
    #[arg(long)]
    brief: bool,
    // Gains: shows a write that a joiner has undone, which hot keys hide: it found 11 lost sales
    // in 630,851. Off because it replaces the usual workload and faults. Turn it on after a change
    // to joins or snapshots. See journal/bugs/2027-01-05-w1-joiner-undoes-writes.md.
    /// Write each key twice and then leave it alone, while servers restart beside a donor that is behind
    #[arg(long, conflicts_with = "brief")]
    cold: bool,
    /// Go on until there have been this many faults...
    #[arg(long, default_value_t = 100)]
    faults: usize,
    /// ...and this many claims, baskets or other operations
    #[arg(long, default_value_t = 1_000_000)]
    operations: u64,
    /// Operations started each second, answered or not
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Instead of a rate, keep this many operations in flight
    #[arg(long, conflicts_with = "rate")]
    flat_out: Option<usize>,
    /// Chooses the faults and the operations
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> anyhow::Result<()> {
    let (args, kind) = match Test::parse() {
        Test::Sale(args) => (args, Clients::Sale),
        Test::Roll { next, format, timeout_ms, args } => {
            let timeout = Duration::from_millis(timeout_ms);
            (args, Clients::Roll(std::path::absolute(next)?, Format(format), timeout))
        }
        Test::Checkout(args) => (args, Clients::Checkout),
        Test::History { atomic: true, args, .. } => (args, Clients::History(Workload::Atomic)),
        Test::History { mostly_reads: true, args, .. } => {
            (args, Clients::History(Workload::MostlyReads))
        }
        Test::History { args, .. } if args.cold => (args, Clients::History(Workload::Cold)),
        Test::History { args, .. } => (args, Clients::History(Workload::Plain)),
        Test::Fleet(command) => return command.run(),
    };
    network::enter_namespaces()?;
    let clients = Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    Builder::new_current_thread().enable_all().build()?.block_on(run(args, kind, clients.handle()))
}

async fn run(args: Args, kind: Clients, clients: &Handle) -> anyhow::Result<()> {
    let beside = std::env::current_exe()?.with_file_name("viewsync-cache");
    let program = std::path::absolute(args.program.unwrap_or(beside))?;
    std::fs::create_dir(&args.dir)
        .with_context(|| format!("cannot make {}", args.dir.display()))?;
    let mut cluster =
        Cluster::start(args.system, program.clone(), &args.answer_at, args.dir.clone()).await?;

    let victim = Victim::default();
    let mix = match (args.cold, args.brief) {
        (true, _) => Mix::Rejoins,
        (_, true) => Mix::Brief,
        _ => Mix::Usual,
    };
    let faults = async {
        if let Clients::Roll(next, format, _) = &kind {
            return roll::play(
                &mut cluster,
                &args.dir,
                [&program, next],
                *format,
                args.rate,
                &victim,
            )
            .await;
        }
        println!("{:?}, {} faults, seed {}", args.system, args.faults, args.seed);
        faults::inflict(&mut cluster, args.faults, mix, args.seed, &victim).await
    };
    let load = |front_ends, timeout| Load {
        threads: clients.clone(),
        rate: args.flat_out.is_none().then_some(args.rate),
        at_once: args.flat_out.unwrap_or(100_000),
        at_least: args.operations,
        front_ends,
        timeout,
    };
    let is_roll = matches!(kind, Clients::Roll(..));
    let buyers = match kind {
        Clients::Roll(.., timeout) => load(roll::FRONT_ENDS, timeout),
        _ => load(sale::FRONT_ENDS, sale::TIMEOUT),
    };
    match kind {
        Clients::Sale | Clients::Roll(..) => {
            let failed = sale::run(&buyers, args.seed, args.cold, &victim, faults).await?;
            anyhow::ensure!(failed == 0 || !is_roll, "requests failed at running servers");
        }
        Clients::Checkout => checkout::run(&buyers, args.seed, faults).await?,
        Clients::History(workload) => {
            let (load, path) =
                (load(history::FRONT_ENDS, history::TIMEOUT), args.dir.join("history.jsonl"));
            history::run(&load, args.seed, workload, &path, faults).await?;
        }
    }
    cluster.until_whole().await
}
