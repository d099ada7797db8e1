//! One machine's servers: starts them, harms them as planned, and measures what they use.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use viewsync_conditions::Rig;
use viewsync_harness::{Process, Signal};

use super::clock::Clock;
use super::plan::{Harm, Plan};
use super::program;

/// Time for every machine to have the edited file, before the first tells the fleet to read it.
const RELOAD_AFTER_S: f64 = 0.5;

/// What some servers used over some time.
#[derive(Default, Serialize, Deserialize)]
pub struct Usage {
    pub cores: f64,
    /// Of this program, which in `run` is also the buyers.
    pub own_cores: f64,
    /// At the end, for each server that was running.
    pub open_files: Vec<usize>,
    pub resident_mib: Vec<usize>,
}

enum Step {
    EndPhase(usize),
    Harm(usize, Harm),
    Undo(usize, Harm),
    CopyEdit,
    Reload,
}

pub struct Machine<'a> {
    plan: &'a Plan,
    rig: &'a Rig,
    dir: PathBuf,
    index: usize,
    /// By server. `None` for one that is down, or on another machine.
    processes: Vec<Option<Process>>,
    /// Of the processes that have been killed.
    ended_cpu_s: f64,
    /// When usage was last taken, and all the CPU time until then: the servers', and this program's.
    last_reading: (Instant, f64, f64),
}

impl<'a> Machine<'a> {
    pub fn start(
        plan: &'a Plan,
        rig: &'a Rig,
        dir: &Path,
        index: usize,
    ) -> anyhow::Result<Machine<'a>> {
        ensure!(index < plan.options.hosts.len(), "there is no machine {index}");
        let processes = (0..plan.servers()).map(|_| None).collect();
        let (dir, last_reading) = (dir.to_owned(), (Instant::now(), 0.0, 0.0));
        let mut machine =
            Machine { plan, rig, dir, index, processes, ended_cpu_s: 0.0, last_reading };
        let mut own = (0..plan.servers()).filter(|server| plan.machine_of(*server) == index);
        own.try_for_each(|server| machine.spawn(server))?;
        Ok(machine)
    }

    fn spawn(&mut self, server: usize) -> anyhow::Result<()> {
        let (name, words) = match self.plan.options.floor {
            None => ("viewsync-cache", ["serve", "--name", &format!("s{server}")]),
            Some(_) => ("viewsync-onsale", ["fleet", "floor", &server.to_string()]),
        };
        let mut command = Command::new(program(name)?);
        if let nice @ 1.. = self.plan.options.nice {
            command = Command::new("nice");
            command.arg(format!("-n{nice}")).arg(program(name)?);
        }
        command.args(words).current_dir(&self.dir);
        self.rig.host(server, &mut command)?;
        let child = Process::spawn(command.stderr(self.append_to(&format!("logs/s{server}.log"))?));
        self.processes[server] = Some(child.with_context(|| format!("cannot run {name}"))?);
        Ok(())
    }

    fn append_to(&self, path: &str) -> std::io::Result<File> {
        viewsync_harness::append_to(self.dir.join(path))
    }

    /// Does this machine's part of the plan, leaving out what was due before it started.
    pub fn follow_plan(&mut self, clock: Clock) -> anyhow::Result<()> {
        let (began_s, mut reload) = (clock.now_s(), None);
        if began_s > 0.0 {
            let mut starts = self.append_to(&format!("records/starts-{}", self.index))?;
            writeln!(starts, "{}", serde_json::to_string(&(self.index, began_s))?)?;
        }
        clock.sleep_until(0.0);
        self.usage();
        for (at_s, step) in self.steps() {
            clock.sleep_until(at_s);
            match step {
                Step::CopyEdit => {
                    fs::copy(self.dir.join("edited.toml"), self.dir.join("fleet.new"))?;
                    fs::rename(self.dir.join("fleet.new"), self.dir.join("fleet.toml"))?;
                }
                _ if at_s < began_s => {}
                Step::EndPhase(phase) => {
                    let line = serde_json::to_string(&(phase, self.usage()))?;
                    writeln!(
                        self.append_to(&format!("records/machine-{}", self.index))?,
                        "{line}"
                    )?;
                }
                Step::Harm(server, Harm::Kill) => self.kill(server)?,
                Step::Harm(server, Harm::Freeze) => self.signal(server, Signal::STOP)?,
                Step::Undo(server, Harm::Freeze) => self.signal(server, Signal::CONT)?,
                Step::Undo(server, Harm::Kill) if self.processes[server].is_none() => {
                    self.spawn(server)?
                }
                Step::Undo(..) => {}
                Step::Reload => {
                    let log = self.append_to("logs/reload.log")?;
                    let mut command = Command::new(program("viewsync")?);
                    command.arg("reload").current_dir(&self.dir);
                    reload = Some(command.stdout(log.try_clone()?).stderr(log).spawn()?);
                }
            }
        }
        if let Some(status) = reload.map(|mut reload| reload.wait()).transpose()? {
            ensure!(status.success(), "`viewsync reload` failed ({status}): see logs/reload.log");
        }
        self.check_alive()
    }

    fn steps(&self) -> Vec<(f64, Step)> {
        let phases = self.plan.phases.iter().enumerate();
        let mut steps: Vec<_> = phases.map(|(n, it)| (it.span.end, Step::EndPhase(n))).collect();
        for fault in &self.plan.faults {
            if self.plan.machine_of(fault.server) == self.index {
                steps.push((fault.span.start, Step::Harm(fault.server, fault.harm)));
                steps.push((fault.span.end, Step::Undo(fault.server, fault.harm)));
            }
        }
        if let Some(edit) = self.plan.edit() {
            steps.push((edit.start, Step::CopyEdit));
            steps.extend((self.index == 0).then_some((edit.start + RELOAD_AFTER_S, Step::Reload)));
        }
        steps.sort_by(|one, other| one.0.total_cmp(&other.0));
        steps
    }

    fn kill(&mut self, server: usize) -> anyhow::Result<()> {
        self.check_alive()?;
        let process = self.processes[server].take().context("the server is down already")?;
        self.ended_cpu_s += cpu_s(process.id());
        Ok(())
    }

    fn signal(&self, server: usize, signal: Signal) -> anyhow::Result<()> {
        let process = self.processes[server].as_ref().context("the server is down")?;
        Ok(process.signal(signal)?)
    }

    pub fn check_alive(&mut self) -> anyhow::Result<()> {
        for (server, process) in self.processes.iter_mut().enumerate() {
            if let Some(status) = process.as_mut().map(|it| it.try_wait()).transpose()?.flatten() {
                bail!("s{server} ended by itself ({status}): see logs/s{server}.log");
            }
        }
        Ok(())
    }

    /// Since the last call.
    pub fn usage(&mut self) -> Usage {
        let running = || self.processes.iter().flatten();
        let own_s = cpu_s(std::process::id());
        let cpu_s = self.ended_cpu_s + running().map(|it| cpu_s(it.id())).sum::<f64>();
        let (then, cpu_then_s, own_then_s) =
            std::mem::replace(&mut self.last_reading, (Instant::now(), cpu_s, own_s));
        Usage {
            cores: (cpu_s - cpu_then_s) / then.elapsed().as_secs_f64(),
            own_cores: (own_s - own_then_s) / then.elapsed().as_secs_f64(),
            open_files: running().map(|it| it.open_files().unwrap_or(0)).collect(),
            resident_mib: running().map(resident_mib).collect(),
        }
    }
}

impl Drop for Machine<'_> {
    /// All at once, before any is waited for.
    fn drop(&mut self) {
        self.processes.iter_mut().flatten().for_each(|process| drop(process.kill()));
    }
}

fn cpu_s(id: u32) -> f64 {
    viewsync_harness::cpu_time(id).unwrap_or_default().as_secs_f64()
}

fn resident_mib(process: &Process) -> usize {
    process.resident_kib().map_or(0, |(now, _)| now as usize >> 10)
}
