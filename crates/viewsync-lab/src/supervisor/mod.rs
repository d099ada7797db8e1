//! Runs one machine's share of a scenario: starts its servers, fires its faults, and waits for the
//! traffic to drain. It keeps everything slow away from the servers, and one thread does it all.

mod injector;
pub mod network;
mod process;
mod progress;
mod servers;
pub mod site;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};

use self::injector::Injector;
use self::servers::Servers;
use self::site::Site;
use crate::clock::{MILLISECOND, Micros, SECOND, Window};
use crate::plan::layout::group_name;
use crate::plan::scenario::Disk;
use crate::record::life::{Ending, Stay};
use crate::server::brief::Order;

const TICK: Micros = 10 * MILLISECOND;
const FORMING_LIMIT: Micros = 60 * SECOND;
/// The longest wait, after the traffic, for outcomes and rejoins: twice the promised time.
const DRAIN_LIMIT: Micros = 10 * SECOND;
/// How long there must have been no news and no fault for a run to count as drained.
const QUIET: Micros = SECOND;
/// How long servers have to write their last notes.
const FINISH_LIMIT: Micros = 30 * SECOND;
/// How long a machine's servers stay up after those: to one that is still running, an end would
/// look like a crash.
const LINGER: Micros = 5 * SECOND;

/// Runs a whole scenario on this machine. Returns its window, and when it had drained.
pub fn run_alone(site: &Site) -> Result<(Window, Micros)> {
    let (layout, mut run) = (&site.layout, Run::new(site, None)?);
    (0..layout.servers()).try_for_each(|server| run.servers.start(server))?;
    run.servers.order(Order::Form);
    let unformed = |servers: &Servers<'_>| {
        (0..layout.groups.len())
            .find(|&group| servers.members(group).len() < layout.groups[group].roster.len())
    };
    let has_formed =
        |run: &Run<'_>| run.servers.first_crash.is_some() || unformed(&run.servers).is_none();
    run.until(site.clock.now() + FORMING_LIMIT, has_formed)?;
    if let Some(crash) = &run.servers.first_crash {
        bail!("{crash}");
    }
    if let Some(group) = unformed(&run.servers) {
        let members = layout.server_names(&run.servers.members(group));
        bail!("{} did not form within a minute: its members are {members:?}", group_name(group));
    }

    // Time enough for the order to reach every server.
    let window = layout
        .scenario
        .window(site.clock.now() + 50 * MILLISECOND + layout.servers() as Micros * 200);
    let span = |micros: Micros| Duration::from_micros(micros.max(0) as u64);
    site.rig.measure(span(window.start - site.clock.now()), span(window.end - window.start))?;
    run.servers.go(window);
    run.measure(window, Injector::new(site, window))?;
    run.until(window.end + DRAIN_LIMIT, Run::has_drained)?;
    let finished = run.order_finish();
    run.until(finished + FINISH_LIMIT, Run::has_finished)?;
    Ok((window, finished))
}

/// Runs this machine's share of a scenario, or what is left of it. Returns when it had drained.
pub fn run_share(site: &Site, window: Window) -> Result<Micros> {
    let finished = window.end + DRAIN_LIMIT;
    let mut injector = Injector::new(site, window);
    injector.catch_up()?;
    if site.clock.now() < finished {
        let mut run = Run::new(site, Some(window))?;
        let mut to_start =
            site.layout.servers_on(site.machine).filter(|&server| !injector.holds(server));
        to_start.try_for_each(|server| run.servers.start(server))?;
        run.measure(window, injector)?;
        run.until(finished, |_| false)?;
        let told = run.order_finish();
        run.until(told + LINGER, |_| false)?;
        run.until(told + FINISH_LIMIT, Run::has_finished)?;
    }
    Ok(finished)
}

struct Run<'a> {
    site: &'a Site,
    servers: Servers<'a>,
    injector: Option<Injector<'a>>,
    /// Samples are taken whole seconds from this moment.
    beat: Micros,
    next_sample: Micros,
    interrupted: Arc<AtomicBool>,
}

impl<'a> Run<'a> {
    fn new(site: &'a Site, window: Option<Window>) -> Result<Run<'a>> {
        // The lab holds a pipe to each server.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        let (servers, now) = (Servers::new(site, window), site.clock.now());
        Ok(Run { site, servers, injector: None, beat: now, next_sample: now, interrupted })
    }

    /// Goes through the warm-up and the measured time.
    fn measure(&mut self, window: Window, injector: Injector<'a>) -> Result<()> {
        let Site { layout, machine, .. } = self.site;
        (self.beat, self.next_sample) = (window.start, self.site.clock.now());
        self.until(window.start, |_| false)?;
        if layout.scenario.faults.iter().any(|fault| fault.disk == Some(Disk::Old)) {
            layout.servers_on(*machine).try_for_each(|server| self.site.back_up(server))?;
        }
        self.injector = Some(injector);
        self.until(window.end, |_| false)?;
        self.servers.take_sample()?;
        self.injector.iter_mut().try_for_each(|injector| injector.disarm(&mut self.servers))
    }

    /// Tends the servers and the faults until a time, or until `done`.
    fn until(&mut self, limit: Micros, done: impl Fn(&Run<'a>) -> bool) -> Result<()> {
        loop {
            ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
            let sample_is_due = self.site.clock.now() >= self.next_sample;
            self.servers.poll(sample_is_due)?;
            if let Some(injector) = &mut self.injector {
                injector.tick(&mut self.servers)?;
            }
            if sample_is_due {
                let now = self.site.clock.now();
                self.next_sample = now + SECOND - (now - self.beat).rem_euclid(SECOND);
                self.servers.take_sample()?;
            }
            let now = self.site.clock.now();
            if now >= limit || done(self) {
                return Ok(());
            }
            let faults = self.injector.iter().map(|injector| injector.next_due(now));
            let wake = faults.fold(limit.min(self.next_sample).min(now + TICK), Micros::min);
            std::thread::sleep(Duration::from_micros((wake - now).max(0) as u64));
        }
    }

    fn is_held(&self, server: usize) -> bool {
        self.injector.as_ref().is_some_and(|injector| injector.holds(server))
    }

    fn has_drained(&self) -> bool {
        let last_fault = self.injector.as_ref().map_or(0, |injector| injector.last_change);
        self.site.clock.now() > self.servers.last_news.max(last_fault) + QUIET
            && self.servers.running.iter().all(|(&server, process)| {
                let groups = &self.site.layout.groups_of[server];
                let is_in = |&group: &usize| {
                    self.servers.member(server, group).is_some_and(Stay::is_primary)
                };
                self.is_held(server)
                    || process.drained_slots == groups.len() && groups.iter().all(is_in)
            })
    }

    fn order_finish(&mut self) -> Micros {
        let now = self.site.clock.now();
        self.servers.order(Order::Finish);
        now
    }

    fn has_finished(&self) -> bool {
        let mut processes = self.servers.running.values();
        processes.all(|process| process.life.ending != Ending::Abrupt || process.is_stopped())
    }
}
