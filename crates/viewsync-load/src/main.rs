//! Loads one group of viewsync-cache as a hot event does, and checks every answer. `bench/README.md` has the commands.

mod crowd;
mod group;
mod tally;
mod wire;
mod workload;

use std::iter::repeat_n;
use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::{Parser, Subcommand, value_parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::crowd::{Buyers, Crowd};
use crate::group::Group;
use crate::tally::Tally;
use crate::workload::Ledger;

/// The seconds at half the best goodput, before an overload and after it.
const BEFORE: usize = 3;
const AFTER: usize = 8;
/// The best goodput is the highest that is had with each of these numbers of requests under way.
const REQUESTS_UNDER_WAY: [usize; 3] = [2048, 8192, 32768];

/// Load a cache group as a hot event does, and check every answer. Exits with 1 at a wrong one
#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    test: Test,
    #[arg(long, global = true, default_value = "64")]
    connections: NonZeroUsize,
    /// How long the part that is measured lasts
    #[arg(long, global = true, default_value_t = 10, value_parser = value_parser!(u16).range(1..=3000))]
    seconds: u16,
    /// The seconds before that, in which clients connect
    #[arg(long, global = true, default_value_t = 1, value_parser = value_parser!(u16).range(..=300))]
    warm_up: u16,
    /// A later answer is of no use to its buyer
    #[arg(long, global = true, default_value_t = 1000)]
    timeout_ms: u16,
    #[arg(long, global = true, default_value = "2")]
    threads: NonZeroUsize,
    // This, `spread`, `spare_owner` and `hang_up` choose what is measured, and gain nothing. They are off so that runs
    // compare with a plain client of one Redis. Turn them on to measure those cases. See journal/2027-01-10-marks.md
    // and journal/2027-01-10-fronts.md.
    /// Connect with TLS
    #[arg(long, global = true)]
    tls: bool,
    /// Spread the connections over all members, and not only the owner
    #[arg(long, global = true)]
    spread: bool,
    /// With --spread: give the owner none, so that it only writes and gives marks
    #[arg(long, global = true)]
    spare_owner: bool,
    /// The folder with viewsync and viewsync-cache [default: this program's]
    #[arg(long, global = true)]
    programs: Option<PathBuf>,
    #[arg(long, global = true, default_value = "3")]
    members: NonZeroU16,
    /// Each member's cores, as in 0-3/4-7/8-11
    #[arg(long, global = true, value_delimiter = '/')]
    cores: Vec<String>,
    /// Start no group, and load these servers instead. Their keys are overwritten
    #[arg(long, global = true, value_delimiter = ',', conflicts_with_all = ["programs", "members", "cores", "spread"])]
    at: Vec<SocketAddr>,
    /// With --at: a port that takes plain text, if the first server's does not
    #[arg(long, global = true, requires = "at")]
    plain_at: Option<SocketAddr>,
    /// With --at and --tls: the folder of their ca.pem
    #[arg(long, global = true, requires = "at")]
    certificates: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Test {
    /// Buyers who wait for their answers
    Steady {
        /// The requests under way on each connection
        #[arg(long, default_value = "1")]
        depth: NonZeroUsize,
        /// Hang up at a timeout, and dial again
        #[arg(long)]
        hang_up: bool,
    },
    /// Buyers who arrive at a fixed rate, and each take a connection that is free. A wait for one counts
    Paced {
        /// Requests a second
        #[arg(long)]
        rate: u32,
    },
    /// Pipelines that write new keys
    Bulk {
        /// The requests under way on each connection
        #[arg(long, default_value = "50000")]
        depth: NonZeroUsize,
    },
    /// Find the best goodput, and then offer half of it, a multiple, and half again. Each buyer retries once
    Overload {
        #[arg(long, default_value_t = 5)]
        times: u16,
    },
    /// Offer a steady rate, and after the warm-up have every client reconnect at once
    Reconnect {
        /// Requests a second
        #[arg(long, default_value_t = 10_000)]
        rate: u32,
    },
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let programs = match &args.programs {
        Some(dir) => std::path::absolute(dir)?,
        None => std::env::current_exe()?.with_file_name(""),
    };
    let start = || Group::start(&programs, args.members.get(), &args.cores);
    let group = args.at.is_empty().then(start).transpose()?;
    let (addresses, certificates) = match &group {
        Some(it) if args.spread => {
            let spared = usize::from(args.spare_owner && it.addresses.len() > 1);
            (it.addresses[spared..].to_vec(), Some(it.certificates()))
        }
        Some(it) => (vec![it.addresses[0]], Some(it.certificates())),
        None => (args.at.clone(), args.certificates.clone()),
    };
    let tls = args.tls.then(|| {
        anyhow::Ok(viewsync::tls::client_config(&certificates.context("give --certificates")?)?)
    });
    let crowd = Crowd {
        addresses,
        tls: tls.transpose()?,
        connections: args.connections.get(),
        threads: args.threads.get(),
        timeout: Duration::from_millis(args.timeout_ms.into()),
    };
    let view = group.as_ref().map(Group::view);
    let (tally, result) = play(&args, &crowd)?;
    let [p50, p99, p999] =
        [0.5, 0.99, 0.999].map(|it| tally.latency_us.value_at_quantile(it) as f64 / 1e3);
    tally.print_seconds();
    println!("ms: p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1}");
    let changes = group.as_ref().map(Group::view).zip(view).map(|(now, then)| now - then);
    let changes = changes.map_or(String::new(), |it| format!(", view changes {it}"));
    println!("errors {:?}, broken connections {}{changes}\n{result}", tally.errors, tally.broken);
    Ok(())
}

fn play(args: &Args, crowd: &Crowd) -> anyhow::Result<(Tally, String)> {
    let run = |buyers: Buyers<'_>, warm_up: usize, seconds: usize| {
        let ledger = Ledger::new();
        ledger.fill(&mut group::connect(args.plain_at.unwrap_or(crowd.addresses[0]))?)?;
        let [warm_up, length] =
            [warm_up, warm_up + seconds].map(|it| Duration::from_secs(it as u64));
        crowd.run(&ledger, buyers, warm_up, length)
    };
    let (warm_up, seconds) = (usize::from(args.warm_up), usize::from(args.seconds));
    let steadily = |buyers: Buyers<'_>, seconds| {
        let tally = run(buyers, warm_up, seconds)?;
        anyhow::Ok((tally.goodput(warm_up..warm_up + seconds), tally))
    };
    let rate = |(rate, tally): (f64, Tally)| (tally, format!("{rate:.0} answers a second"));
    let end = |tally: &Tally, second| match tally.seconds_until_normal(second) {
        Some(seconds) => format!("over after {seconds:.1} s"),
        None => "never over".into(),
    };
    match args.test {
        Test::Steady { depth, hang_up } => {
            steadily(Buyers::Waiting { depth: depth.get(), hang_up }, seconds).map(rate)
        }
        Test::Paced { rate: each_second } => {
            // Connections are made in the first half of the warm-up.
            let from = Duration::from_secs(warm_up as u64) / 2;
            steadily(Buyers::Paced { rate: each_second, from }, seconds).map(rate)
        }
        Test::Bulk { depth } => {
            let patient = Crowd { timeout: Duration::from_secs(3600), ..crowd.clone() };
            let [from, to] = [warm_up, warm_up + seconds].map(|it| Duration::from_secs(it as u64));
            let tally =
                patient.run(&Ledger::new(), Buyers::Loading { depth: depth.get() }, from, to)?;
            Ok(rate((tally.goodput(warm_up..warm_up + seconds), tally)))
        }
        Test::Overload { times } => {
            let mut best = 0.0;
            for depth in REQUESTS_UNDER_WAY.map(|it| it.div_ceil(crowd.connections)) {
                best = steadily(Buyers::Waiting { depth, hang_up: false }, 2)?.0.max(best);
            }
            let (half, flood) = (best as u32 / 2, (best * f64::from(times)) as u32);
            let rates = repeat_n(half, BEFORE).chain(repeat_n(flood, seconds)).chain([half; AFTER]);
            let (rates, flood) = (Vec::from_iter(rates), BEFORE..BEFORE + seconds);
            let tally = run(
                Buyers::Arriving { rates: &rates, flood: Some(&flood), all_reconnect_at: None },
                BEFORE,
                seconds + AFTER,
            )?;
            let kept = 100.0 * tally.goodput(flood.clone()) / best;
            let result = format!(
                "best goodput {best:.0}, kept {kept:.0}%, {:.0}% in time, {}, normal for {:.1} s of {AFTER}",
                100.0 * tally.timely_part(flood.clone()),
                end(&tally, flood.end),
                tally.normal_seconds(flood.end)
            );
            Ok((tally, result))
        }
        Test::Reconnect { rate } => {
            let (rates, at) = (vec![rate; warm_up + seconds], Duration::from_secs(warm_up as u64));
            let tally = run(
                Buyers::Arriving { rates: &rates, flood: None, all_reconnect_at: Some(at) },
                warm_up,
                seconds,
            )?;
            let result = end(&tally, warm_up);
            Ok((tally, result))
        }
    }
}
