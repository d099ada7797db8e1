//! The on-sale at the size of a whole fleet: hundreds of cache servers with TLS, on one machine or many.
//!
//! `run` is the other four commands together, with `viewsync init` between them. They share only a
//! directory and a start time, from which each works out the same [`plan`].

mod buyers;
mod clock;
mod conditions;
mod floor;
mod judge;
mod machine;
mod outages;
mod plan;
mod tail;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tokio::runtime::{Builder, Runtime};
use viewsync::Fleet;
use viewsync_conditions::{Addressing, Conditions, Rig};
use viewsync_ops::{Health, Overview};

use self::clock::Clock;
use self::machine::Machine;
use self::plan::{Options, Plan};
use crate::front_end::FrontEnd;
use crate::{network, sale};

const SETTLES_WITHIN: Duration = Duration::from_secs(60);
/// How long the fleet's cost at rest is measured for.
const REST: Duration = Duration::from_secs(3);

/// The most requests a second that `run` leaves to one part of the load.
const RATE_OF_A_PART: u32 = 250_000;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Data {
    /// In memory, since the servers would otherwise share one disk
    Memory,
    /// In DIR/data
    Disk,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Do it all on this machine, in a private network
    Run {
        /// A new directory for the fleet's files, logs and records
        dir: PathBuf,
        /// Where the servers' data directories are
        #[arg(long, value_enum, default_value_t = Data::Memory)]
        data: Data,
        // Gains: figures as a deployed fleet would have them. Off because the emulator takes a quarter of the
        // cores. Turn it on to size a real fleet. See journal/2027-01-09-conditions-in-the-lab.md.
        /// Emulate the zones, `[network]` and `[disk]` of one of the lab's scenario files. Buyers are in no zone
        #[arg(long, value_name = "FILE")]
        conditions: Option<PathBuf>,
        #[command(flatten)]
        options: Options,
    },
    /// Make the directory that every machine needs a copy of
    Write {
        dir: PathBuf,
        #[command(flatten)]
        options: Options,
    },
    /// Run one machine's servers, with their faults. After a power loss, run it again unchanged
    Serve {
        dir: PathBuf,
        /// This machine's place in --hosts, from 0
        #[arg(long)]
        index: usize,
        /// When the load begins, in Unix time
        #[arg(long)]
        start: f64,
        /// How long the servers stay after the load, for `judge`
        #[arg(long, default_value_t = 300, value_name = "SECONDS")]
        linger: u64,
    },
    /// Make one part of the load, and record what its buyers were told
    Buy {
        dir: PathBuf,
        /// Which part, from 0
        #[arg(long, default_value_t = 0)]
        index: u64,
        /// How many parts there are
        #[arg(long, default_value_t = 1)]
        of: u64,
        /// When the load begins, in Unix time
        #[arg(long)]
        start: f64,
    },
    /// Read every seat, and hold that against all the machines' records, gathered in DIR/records
    Judge { dir: PathBuf },
    /// Be one bare server of the fleet in this directory
    #[command(hide = true)]
    Floor { server: usize },
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Run { dir, data, conditions, mut options } => {
                ensure!(options.hosts == ["127.0.0.1"], "`run` is for one machine");
                ensure!(options.floor.is_none(), "--floor is for `write`, `serve` and `buy`");
                let conditions = conditions.map(|path| conditions::load(&path, &options));
                let conditions = conditions.transpose()?.unwrap_or_default();
                ensure!(
                    conditions.disk.is_none() || data == Data::Memory,
                    "a simulated disk needs --data memory"
                );
                options.zones = conditions.network.is_some().then_some(conditions.zones);
                network::enter_namespaces()?;
                run_here(&dir, data, conditions, options)
            }
            Command::Write { dir, options } => write(&dir, &Plan::new(options)?),
            Command::Serve { dir, index, start, linger } => {
                let plan = Plan::load(&dir)?;
                let rig = Rig::start(Conditions::default(), Addressing::ByAddress)?;
                let mut machine = Machine::start(&plan, &rig, &dir, index)?;
                let outcome = machine.follow_plan(Clock::starting_at(start));
                outcome.iter().for_each(|()| eprintln!("this machine's records are complete"));
                std::thread::sleep(Duration::from_secs(linger));
                outcome
            }
            Command::Buy { dir, index, of, start } => {
                ensure!(index < of, "--index must be less than --of");
                let plan = Arc::new(Plan::load(&dir)?);
                buy(&dir, &plan, Clock::starting_at(start), (index, of))
            }
            Command::Judge { dir } => judge(&dir, &Plan::load(&dir)?, &threads()?),
            Command::Floor { server } => {
                let dir = Path::new(".");
                Ok(floor::serve(&Plan::load(dir)?, dir, server)?)
            }
        }
    }
}

fn run_here(
    dir: &Path,
    data: Data,
    conditions: Conditions,
    options: Options,
) -> anyhow::Result<()> {
    viewsync_harness::network::bring_up_loopback()?;
    let rig = Rig::start(conditions, Addressing::ByAddress)?;
    let (plan, threads) = (Arc::new(Plan::new(options)?), threads()?);
    write(dir, &plan)?;
    if data == Data::Memory {
        fs::create_dir(dir.join("data"))?;
        let flags = rustix::mount::MountFlags::empty();
        rustix::mount::mount("data", dir.join("data"), "tmpfs", flags, c"mode=755")?;
    }
    println!("{} servers in {} groups, with TLS", plan.servers(), plan.rosters[0].len());

    let mut machine = Machine::start(&plan, &rig, dir, 0)?;
    until(dir, &threads, "every server answers", |it| it.unreachable.is_empty())?;
    println!("waiting for init: {:.2} cores", cores_at_rest(&mut machine));
    let began = Instant::now();
    operate(dir, "init")?;
    let is_whole = |it: &Overview| it.groups.iter().all(|group| group.health == Health::Ok);
    let first = until(dir, &threads, "every group is whole", is_whole)?;
    println!("from `viewsync init` until every group is whole: {:.1?}", began.elapsed());
    println!("idle: {:.2} cores", cores_at_rest(&mut machine));

    let (lead, length_s) =
        (Duration::from_secs(1), plan.phases.last().map_or(0.0, |it| it.span.end));
    let clock = Clock::starting_in(lead.as_secs_f64());
    rig.measure(lead, Duration::from_secs_f64(length_s))?;
    let served = std::thread::scope(|scope| {
        let serving = scope.spawn(|| machine.follow_plan(clock));
        let (plan, most) = (&plan, plan.phases.iter().map(|it| it.rate).max().unwrap_or(1));
        let of = most.div_ceil(RATE_OF_A_PART).into();
        let start = |index| scope.spawn(move || buy(dir, plan, clock, (index, of)));
        for part in Vec::from_iter((0..of).map(start)) {
            part.join().expect("the buyers' threads do not panic")?;
        }
        anyhow::Ok(serving.join().expect("the machine's thread does not panic"))
    })?;
    rig.figures()?.iter().for_each(|figures| println!("network: {figures}"));
    judge(dir, &plan, &threads)?;
    let last = until(dir, &threads, "every group is whole again", is_whole)?;
    println!("view changes: {}", views(&last).saturating_sub(views(&first)));
    served
}

fn write(dir: &Path, plan: &Plan) -> anyhow::Result<()> {
    fs::create_dir(dir).with_context(|| format!("cannot make {}", dir.display()))?;
    ["logs", "records"].into_iter().try_for_each(|name| fs::create_dir(dir.join(name)))?;
    fs::write(dir.join("options.json"), serde_json::to_string(&plan.options)?)?;
    fs::write(dir.join("fleet.toml"), plan.fleet_file(false)?)?;
    fs::write(dir.join("edited.toml"), plan.fleet_file(true)?)?;
    operate(dir, "certs")
}

fn buy(dir: &Path, plan: &Arc<Plan>, clock: Clock, part: (u64, u64)) -> anyhow::Result<()> {
    let record = buyers::run(plan, front_end(dir, plan)?, clock, part, threads()?.handle())?;
    Ok(fs::write(dir.join(format!("records/buyers-{}", part.0)), postcard::to_stdvec(&record)?)?)
}

fn judge(dir: &Path, plan: &Plan, threads: &Runtime) -> anyhow::Result<()> {
    threads.block_on(judge::run(plan, dir, &front_end(dir, plan)?))
}

fn front_end(dir: &Path, plan: &Plan) -> anyhow::Result<FrontEnd> {
    let addresses = (0..plan.servers()).map(|server| plan.address(server));
    let addresses = addresses.map(|(host, port)| (host.to_owned(), port)).collect();
    if plan.options.floor.is_some() {
        return Ok(FrontEnd::plain(addresses, sale::TIMEOUT));
    }
    FrontEnd::secure(addresses, &Fleet::load(dir.join("fleet.toml"))?, sale::TIMEOUT)
}

fn threads() -> std::io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(4).enable_all().build()
}

fn program(name: &str) -> std::io::Result<PathBuf> {
    Ok(std::env::current_exe()?.with_file_name(name))
}

/// Runs one of the operator's commands, as an operator would: once, and with no options.
fn operate(dir: &Path, verb: &str) -> anyhow::Result<()> {
    let log = fs::File::create(dir.join(format!("logs/{verb}.log")))?;
    let mut command = std::process::Command::new(program("viewsync")?);
    let status = command.arg(verb).current_dir(dir).stdout(log).status();
    let status = status.context("cannot run viewsync")?;
    ensure!(status.success(), "`viewsync {verb}` failed ({status}): see logs/{verb}.log");
    Ok(())
}

/// Asks what `viewsync status` would, until the answer passes the test.
fn until(
    dir: &Path,
    threads: &Runtime,
    what: &str,
    test: impl Fn(&Overview) -> bool,
) -> anyhow::Result<Overview> {
    let fleet = Fleet::load(dir.join("fleet.toml"))?;
    let (client, began) = (viewsync_ops::Client::new(fleet, SETTLES_WITHIN / 10)?, Instant::now());
    loop {
        let overview = Overview::of(client.fleet(), &threads.block_on(client.survey()));
        if test(&overview) {
            return Ok(overview);
        }
        ensure!(began.elapsed() < SETTLES_WITHIN, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(500));
    }
}

fn cores_at_rest(machine: &mut Machine) -> f64 {
    std::thread::sleep(REST / 2);
    machine.usage();
    std::thread::sleep(REST);
    machine.usage().cores
}

fn views(overview: &Overview) -> u64 {
    overview.groups.iter().filter_map(|group| Some(group.view.as_ref()?.number)).sum()
}
