//! The floor: a bare program that carries a scenario's load under its conditions, to show what they allow.
//!
//! It has no TLS, views, checks or checkpoints, and it leaves out the scenario's faults.

pub mod server;

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tempfile::TempDir;
use viewsync_conditions::Rig;
use viewsync_harness::{Process, cpu_time};

use self::server::Brief;
use crate::clock::{Clock, Micros, SECOND, to_seconds};
use crate::histogram::Histogram;
use crate::plan::layout::Layout;
use crate::report::format::{NetworkLine, Quantiles};
use crate::report::{quantiles, round};
use crate::supervisor::network::{ADDRESSING, Network};

/// Time for the servers to start and to find each other.
const STARTING: Micros = 2 * SECOND;

/// Its keys mean what the lab's do.
#[derive(Serialize)]
pub struct Report {
    stable_ms: Quantiles,
    stable_per_s: f64,
    cpu_cores: f64,
    network: Option<NetworkLine>,
}

pub fn run(layout: &Layout, beat: Micros, data: &TempDir) -> Result<Report> {
    let (scenario, roster) = (&layout.scenario, &layout.groups[0].roster);
    ensure!(layout.groups.len() == 1, "the floor runs only scenarios of one group");
    ensure!(scenario.load.rate.is_some(), "the floor needs a `rate`, and not \"max\"");
    let (rig, clock) = (Rig::start(scenario.conditions(), ADDRESSING)?, Clock::set_to_date());
    let window = scenario.window(clock.now() + STARTING);
    let until = |time: Micros| Duration::from_micros((time - clock.now()).max(0) as u64);
    rig.measure(until(window.start), Duration::from_secs_f64(scenario.duration_s))?;

    // The first member is the root. The next in each zone relays to the rest of that zone.
    let relay_of =
        |server| roster[1..].iter().find(|&&it| layout.zone_of(it) == layout.zone_of(server));
    let parent_of = |server| match relay_of(server) {
        Some(&relay) if relay != server && server != roster[0] => relay,
        _ => roster[0],
    };
    let start = |(rank, &server): (usize, &usize)| {
        let brief = Brief {
            rank,
            members: roster.len(),
            listen: Network::Isolated.listen(layout, server),
            root: Network::Isolated.address(layout, server, roster[0]),
            parent: Network::Isolated.address(layout, server, parent_of(server)),
            children: roster.iter().filter(|&&it| parent_of(it) == server).count(),
            log: layout.groups[0].durable.then(|| data.path().join(layout.server_name(server))),
            traffic: layout.traffic(0, server),
            message_bytes: scenario.load.mean_bytes().round() as usize,
            clock,
            window,
            beat,
        };
        let mut command = Command::new("/proc/self/exe");
        command.arg("serve-floor").arg(serde_json::to_string(&brief)?).stdout(Stdio::piped());
        rig.host(server, &mut command)?;
        Process::spawn(&mut command).context("cannot start a server")
    };
    let mut servers = roster.iter().enumerate().map(start).collect::<Result<Vec<_>>>()?;
    let [before, after] = [window.start, window.end].map(|time| {
        std::thread::sleep(until(time));
        servers.iter().filter_map(|it| cpu_time(it.id())).sum::<Duration>()
    });

    let (mut latencies, mut stable) = (Histogram::default(), 0);
    for output in servers.iter_mut().filter_map(|it| it.stdout.take()) {
        let line = BufReader::new(output).lines().next().context("a server failed")??;
        let (count, own): (u64, Histogram) = serde_json::from_str(&line)?;
        latencies.add(&own);
        stable += count;
    }
    // All at once, so that none complains of another's end.
    servers.iter().try_for_each(|it| it.signal(viewsync_harness::Signal::STOP))?;
    let seconds = to_seconds(window.end - window.start);
    let payload = stable as f64 / seconds * scenario.load.mean_bytes();
    Ok(Report {
        stable_ms: quantiles(&latencies, 0),
        stable_per_s: round(stable as f64 / seconds),
        cpu_cores: round(after.saturating_sub(before).as_secs_f64() / seconds),
        network: rig.figures()?.map(|figures| NetworkLine::new(figures, payload)),
    })
}
