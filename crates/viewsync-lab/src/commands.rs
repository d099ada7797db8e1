//! The commands: their arguments, and the folders that they work in.

use std::ffi::OsString;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf, absolute};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rustix::fs::statvfs;
use tempfile::TempDir;
use viewsync_conditions::{Addressing, Rig};

use crate::account::Timings;
use crate::clock::{Clock, MILLISECOND, Micros, from_seconds, to_millis};
use crate::paths::{self, Offset, Survey};
use crate::plan::layout::Layout;
use crate::plan::load::load;
use crate::plan::scenario::{Kind, Scenario};
use crate::record::diary::Diary;
use crate::record::history;
use crate::record::part::Part;
use crate::record::timeline::Timeline;
use crate::report::format::{NetworkLine, Report};
use crate::report::{self, outside, page, table};
use crate::supervisor::network::{ADDRESSING, Network};
use crate::supervisor::site::{Site, issue_certificates};
use crate::{account, floor, supervisor};

const PART: &str = "part.bin";
const MEMORY: &str = "/dev/shm";

#[derive(Args)]
struct Source {
    /// The scenario file
    scenario: PathBuf,
    /// Changes a setting (evict_after_ms=200), or any key of the scenario (seed=2, load.rate=500)
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

impl Source {
    fn load(&self) -> Result<Scenario> {
        load(&self.scenario, &self.set)
    }
}

#[derive(Args)]
struct Outputs {
    /// Writes the report as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Writes the report as one page with charts
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    // Gains: an outside checker can judge the run. Off because it writes a record of every
    // message; that cost was not measured. Turn it on to audit a run. It has no journal entry.
    /// Writes every send, delivery and view there, for a checker of your own
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
}

impl Outputs {
    /// True if every promise held.
    fn write(
        &self,
        layout: &Layout,
        parts: &[Part],
        timeline: &Timeline,
        report: Report,
        skew: Micros,
    ) -> Result<bool> {
        say(&table::render(&report));
        if let Some(folder) = &self.history {
            history::write_faults(folder, layout, timeline, parts[0].finished - skew, skew)?;
        }
        let json = serde_json::to_string_pretty(&report)? + "\n";
        for (path, text) in [(&self.report, json), (&self.html, page::render(&report))] {
            if let Some(path) = path {
                fs::write(path, text)
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
        }
        let all_held = report.violations.is_empty();
        ensure!(!all_held || report.misfires.is_empty(), "the run is weaker than its scenario");
        ensure!(
            !all_held || report.unjudged.is_empty(),
            "the servers could not keep up: lower load.rate, or give them more cores"
        );
        Ok(all_held)
    }

    /// Finds what is wrong with the paths now, and not after the run.
    fn prepare(&self) -> Result<()> {
        for folder in self.report.iter().chain(&self.html).filter_map(|file| file.parent()) {
            fs::create_dir_all(folder)
                .with_context(|| format!("cannot make {}", folder.display()))?;
        }
        self.history.iter().try_for_each(|folder| make_empty(folder))
    }
}

#[derive(Args)]
pub struct Run {
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    outputs: Outputs,
    // Gains: figures that include TLS, which took about 8% more CPU. Off so
    // that runs compare with the recorded ones. Turn it on to size a real fleet. See
    // journal/tls.md, and journal/2027-01-05-the-first-releases-figures.md for the figure.
    /// Has the servers talk TLS, with certificates made for the run
    #[arg(long)]
    tls: bool,
    /// Keeps each process's log and records there. RUST_LOG says what is logged
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    // Gains: the tail can be put down to its causes, as bench/slowest-sends does. Off because it takes 16 bytes
    // of memory for each send. Turn it on to explain a percentile. See journal/2027-01-08-the-slowest-sends.md.
    /// Writes a line for each of the slowest 1% of sends: when it was due and how long it took, in µs
    #[arg(long, value_name = "FILE")]
    slowest: Option<PathBuf>,
}

impl Run {
    pub fn execute(self) -> Result<bool> {
        let scenario = self.source.load()?;
        let network =
            if scenario.drops_packets() { Network::isolated()? } else { Network::loopback()? };
        self.outputs.prepare()?;
        self.keep.iter().try_for_each(|folder| make_empty(folder))?;
        let (disks, scratch) = (data_folder(&scenario)?, scratch_folder()?);
        let rig = Rig::start(scenario.conditions(), ADDRESSING)?;
        let layout = Layout::deal(scenario, 1);
        let certificates =
            (self.tls || layout.scenario.fleet.tls).then(|| disks.path().join("certs"));
        certificates.iter().try_for_each(|folder| issue_certificates(&layout, folder))?;
        let site = Site {
            layout,
            machine: 0,
            network,
            rig,
            clock: Clock::set_to_date(),
            diary: Diary::open(self.keep.as_deref().unwrap_or(scratch.path()))?,
            data: disks.path().into(),
            history: self.outputs.history.clone(),
            certificates,
            log_filter: log_filter(if self.keep.is_some() { "debug" } else { "warn" }),
        };
        announce(&site.layout);
        let (window, finished) = supervisor::run_alone(&site)?;
        let mut timings = self.slowest.as_ref().map(|_| Timings::new());
        let parts = [account::settle(&site, window, finished, timings.as_mut())?];
        if let Some((path, timings)) = self.slowest.zip(timings) {
            write_slowest(&path, timings)?;
        }
        let timeline = report::timeline_of(&parts);
        let mut report = report::build(&site.layout, &parts, &timeline, &[], 0);
        let payload = report.stable_per_s * site.layout.scenario.load.mean_bytes();
        report.network = site.rig.figures()?.map(|figures| NetworkLine::new(figures, payload));
        self.outputs.write(&site.layout, &parts, &timeline, report, 0)
    }
}

fn write_slowest(path: &Path, mut timings: Timings) -> Result<()> {
    timings.sort_unstable();
    let slowest = timings.iter().rev().take(timings.len().div_ceil(100));
    let lines: String = slowest.map(|(took, due)| format!("{due} {took}\n")).collect();
    fs::write(path, lines).with_context(|| format!("cannot write {}", path.display()))
}

#[derive(Args)]
pub struct Floor {
    #[command(flatten)]
    source: Source,
    /// The time between the root's batches
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 1_000, value_parser = clap::value_parser!(i64).range(1..=1_000_000))]
    beat: Micros,
}

impl Floor {
    pub fn execute(self) -> Result<()> {
        let layout = Layout::deal(self.source.load()?, 1);
        Network::isolated()?;
        let report = floor::run(&layout, self.beat, &data_folder(&layout.scenario)?)?;
        say(&serde_json::to_string_pretty(&report)?);
        Ok(())
    }
}

#[derive(Args)]
pub struct Emulate {
    #[command(flatten)]
    source: Source,
    /// Its server N must listen at 127.1.0.(N + 1), and dial from there
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

impl Emulate {
    pub fn execute(self) -> Result<()> {
        let scenario = self.source.load()?;
        ensure!(scenario.conditions().network.is_some(), "the scenario has no [network]");
        Network::isolated()?;
        let rig = Rig::start(scenario.conditions(), Addressing::ByAddress)?;
        let [warm_up, length] = [scenario.warmup_s, scenario.duration_s];
        rig.measure(Duration::from_secs_f64(warm_up), Duration::from_secs_f64(length))?;
        let (program, arguments) = self.command.split_first().expect("clap requires one");
        let status = Command::new(program).args(arguments).status();
        let status = status.with_context(|| format!("cannot run {}", program.display()))?;
        rig.figures()?.iter().for_each(|figures| say(&format!("network: {figures}")));
        ensure!(status.success(), "{} failed ({status})", program.display());
        Ok(())
    }
}

#[derive(Args)]
struct Place {
    /// Every machine's name or address, in the same order everywhere
    #[arg(long, value_name = "A,B,...", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// This machine's place in --hosts, from 0
    #[arg(long)]
    index: usize,
}

impl Place {
    fn check(&self) -> Result<()> {
        ensure!(self.index < self.hosts.len(), "--index must be below {}", self.hosts.len());
        ensure!(self.hosts.len() > 1, "on one machine, use `run`");
        Ok(())
    }
}

#[derive(Args)]
pub struct Paths {
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    place: Place,
    /// When the dialling begins, in Unix time. The machine answers at once
    #[arg(long, value_name = "SECONDS")]
    start: f64,
    /// How long after --start a path that has not answered counts as dead
    #[arg(long, value_name = "SECONDS", default_value_t = 30.0)]
    for_s: f64,
    /// Every machine listens on this port
    #[arg(long, default_value_t = 7099)]
    port: u16,
}

impl Paths {
    /// True if every path answered.
    pub fn execute(self) -> Result<bool> {
        self.place.check()?;
        let Place { hosts, index } = self.place;
        let times = (from_seconds(self.start), from_seconds(self.start + self.for_s));
        ensure!(Clock::set_to_date().now() < times.1, "started too late");
        let layout = Layout::deal(self.source.load()?, hosts.len());
        let network = Network::Machines { hosts: hosts.clone(), base_port: self.port };
        let Survey { peers, dead, clock } = paths::survey(&layout, &network, index, times)?;
        let clock = clock.map_or("no clock".into(), |Offset { ahead, error }| {
            format!("{:+.1} ms ~{:.1}", to_millis(ahead), to_millis(error))
        });
        let names: String = dead.iter().map(|&machine| format!(" {}", hosts[machine])).collect();
        let heading = if dead.is_empty() { "" } else { " dead:" };
        say(&format!("{}/{peers} {clock}{heading}{names}", peers - dead.len()));
        Ok(dead.is_empty())
    }
}

#[derive(Args)]
pub struct Share {
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    place: Place,
    /// When the warm-up begins, in Unix time. Servers start at once, and form their groups before it
    #[arg(long, value_name = "SECONDS")]
    start: f64,
    /// This machine's servers listen on the ports from this one up
    #[arg(long, value_name = "PORT", default_value_t = 7100)]
    base_port: u16,
    /// Gets this machine's part when the run is over, for `merge`
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Holds the logs and records. Started again with the same one, a machine takes up its share
    #[arg(long, value_name = "DIR")]
    keep: PathBuf,
    /// Holds the servers' data directories [default: inside --keep]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Has the servers talk TLS, with the certificates that `certs` put there
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
    // As `Outputs::history`, which says what it gains and why it is off.
    /// Also writes this machine's share of a history to --out
    #[arg(long)]
    history: bool,
}

impl Share {
    pub fn execute(self) -> Result<()> {
        self.place.check()?;
        let (scenario, Place { hosts, index }) = (self.source.load()?, self.place);
        ensure!(self.certs.is_some() || !scenario.fleet.tls, "this scenario needs --certs");
        ensure!(
            scenario.faults.iter().all(|fault| fault.kind != Kind::Cut),
            "the lab cuts no links between machines: do that from outside, and tell `merge --faults`"
        );
        let conditions = scenario.conditions();
        ensure!(
            conditions.network.is_none() && conditions.disk.is_none(),
            "`[network]`, `[disk]` and do = \"lose\" are only for `run`: many machines use their real ones"
        );
        let window = scenario.window(from_seconds(self.start));
        // Runs are told apart by their start, so that one never takes up another's records.
        let run = format!("{}-{index}", self.start);
        let records = self.keep.join(&run);
        fs::create_dir_all(&self.out)?;
        let site = Site {
            layout: Layout::deal(scenario, hosts.len()),
            machine: index,
            network: Network::Machines { hosts, base_port: self.base_port },
            rig: Rig::start(conditions, ADDRESSING)?,
            clock: Clock::set_to_date(),
            diary: Diary::open(&records)?,
            data: self.data.map_or(records.join("data"), |folder| folder.join(&run)),
            history: self.history.then(|| self.out.clone()),
            certificates: self.certs.map(absolute).transpose()?,
            log_filter: log_filter("info"),
        };
        announce(&site.layout);
        let finished = supervisor::run_share(&site, window)?;
        account::settle(&site, window, finished, None)?.save(&self.out.join(PART))
    }
}

#[derive(Args)]
pub struct Merge {
    #[command(flatten)]
    source: Source,
    /// Folders that hold the machines' --out folders, at any depth
    #[arg(required = true)]
    parts: Vec<PathBuf>,
    /// A TOML file of the faults that were done to whole machines from outside
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// How far two machines' clocks may differ
    #[arg(long, value_name = "MS", default_value_t = 100)]
    clock_skew_ms: Micros,
    #[command(flatten)]
    outputs: Outputs,
}

impl Merge {
    pub fn execute(self) -> Result<bool> {
        let (scenario, mut folders) = (self.source.load()?, Vec::new());
        self.parts.iter().try_for_each(|folder| find_parts(folder, &mut folders))?;
        let parts = folders.iter().map(|folder| Part::load(&folder.join(PART)));
        let mut parts = parts.collect::<Result<Vec<_>>>()?;
        let &Part { machines, window, .. } =
            parts.first().with_context(|| format!("found no {PART}"))?;
        let (layout, mut seen) = (Layout::deal(scenario, machines), vec![false; machines]);
        for (part, folder) in parts.iter().zip(folders.iter().map(|folder| folder.display())) {
            ensure!(
                part.fingerprint == layout.fingerprint(),
                "{folder} had another scenario or --set"
            );
            ensure!(
                part.window == window,
                "{folder} had another --start than {}",
                folders[0].display()
            );
            ensure!(
                !std::mem::replace(&mut seen[part.machine], true),
                "{folder} repeats a machine"
            );
        }
        let outside =
            self.faults.map(|file| outside::load(&file, machines)).transpose()?.unwrap_or_default();
        for machine in (0..machines).filter(|&machine| !seen[machine]) {
            ensure!(
                outside::explains_loss(&outside, machine),
                "machine {machine} left no part: run its command again, or list its loss in --faults"
            );
            parts[0]
                .remarks
                .push(format!("machine {machine} left no part, so its sends are not counted"));
        }
        self.outputs.prepare()?;
        if let Some(history) = &self.outputs.history {
            folders.iter().try_for_each(|folder| gather_history(folder, history))?;
        }
        let (mut timeline, skew) = (report::timeline_of(&parts), self.clock_skew_ms * MILLISECOND);
        let outages = outside::apply(&outside, &layout, &mut parts, &mut timeline, skew);
        let report = report::build(&layout, &parts, &timeline, &outages, skew);
        self.outputs.write(&layout, &parts, &timeline, report, skew)
    }
}

#[derive(Args)]
pub struct Certs {
    #[command(flatten)]
    source: Source,
    /// The folder to fill
    folder: PathBuf,
}

impl Certs {
    pub fn execute(self) -> Result<()> {
        issue_certificates(&Layout::deal(self.source.load()?, 1), &self.folder)
    }
}

fn announce(layout: &Layout) {
    let Scenario { name, warmup_s, duration_s, .. } = &layout.scenario;
    let (servers, groups) = (layout.servers(), layout.groups.len());
    let plural = if groups == 1 { "" } else { "s" };
    say(&format!(
        "{name}: {servers} servers in {groups} group{plural}, {warmup_s} s to warm up, {duration_s} s measured"
    ));
}

/// Unlike `println!`, this lets the files be written even when nobody reads the output.
fn say(words: &str) {
    let _ = writeln!(std::io::stdout(), "{words}");
}

fn log_filter(default: &str) -> String {
    std::env::var("RUST_LOG").unwrap_or_else(|_| default.into())
}

/// A simulated disk adds its time to the real one's, which in memory is none.
fn data_folder(scenario: &Scenario) -> Result<TempDir> {
    let under = if scenario.disk.is_some() { MEMORY.into() } else { std::env::temp_dir() };
    Ok(TempDir::with_prefix_in("viewsync-lab-", under)?)
}

/// A folder for records, in memory if there is room: a server must never wait for a disk.
fn scratch_folder() -> Result<TempDir> {
    let is_roomy = statvfs(MEMORY).is_ok_and(|disk| disk.f_bavail * disk.f_bsize > 2 << 30);
    let in_memory =
        is_roomy.then(|| TempDir::with_prefix_in("viewsync-lab-", MEMORY).ok()).flatten();
    Ok(in_memory.map_or_else(|| TempDir::with_prefix("viewsync-lab-"), Ok)?)
}

fn make_empty(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    ensure!(folder.read_dir()?.next().is_none(), "{} is not empty", folder.display());
    Ok(())
}

fn find_parts(folder: &Path, found: &mut Vec<PathBuf>) -> Result<()> {
    for entry in folder.read_dir().with_context(|| format!("cannot read {}", folder.display()))? {
        let path = entry?.path();
        if path.is_dir() {
            find_parts(&path, found)?;
        } else if path.ends_with(PART) {
            found.push(folder.into());
        }
    }
    Ok(())
}

fn gather_history(from: &Path, to: &Path) -> Result<()> {
    for entry in from.read_dir()? {
        let entry = entry?;
        if entry.path().extension().is_some_and(|ending| ending == "jsonl") {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}
