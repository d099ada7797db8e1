//! Six server processes of the system under test, one to a host.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{bail, ensure};
use tokio::time::{Instant, sleep};
use viewsync::{Fleet, Name, Order};
use viewsync_harness::{Process, Signal, append_to};
use viewsync_ops::Client;

use crate::front_end::{FrontEnd, PORT};
use crate::network::{self, HOSTS, address};

const RECOVERY_LIMIT: Duration = Duration::from_secs(60);

/// Most owners follow another group's owner, and every server must forward for a group that it is not in.
const ROSTERS: [&[usize]; 3] = [&[0, 1, 2], &[3, 4, 5], &[1, 2, 3, 4, 5]];

/// The cache's failure timeout, and otherwise whatever helps Redis to lose little and recover fast.
const REDIS_CONF: &str = "
cluster-enabled yes
cluster-node-timeout 500
cluster-replica-validity-factor 0
cluster-require-full-coverage no
repl-diskless-sync-delay 0
appendonly yes
save ''
protected-mode no
";

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum System {
    /// viewsync-cache: two groups of three and one of five
    Cache,
    /// Redis Cluster: three masters with a replica each
    Redis,
}

pub struct Cluster {
    system: System,
    cache_program: PathBuf,
    dir: PathBuf,
    processes: Vec<Process>,
    probe: FrontEnd,
}

impl Cluster {
    pub async fn start(
        system: System,
        cache_program: PathBuf,
        answer_at: &str,
        dir: PathBuf,
    ) -> anyhow::Result<Cluster> {
        network::build().await?;
        match system {
            System::Cache => fs::write(dir.join("fleet.toml"), fleet_file(answer_at)?)?,
            System::Redis => fs::write(dir.join("redis.conf"), REDIS_CONF)?,
        }
        let probe = FrontEnd::new(Duration::from_secs(1));
        let mut cluster = Cluster { system, cache_program, dir, processes: Vec::new(), probe };
        cluster.processes = (0..HOSTS).map(|host| cluster.spawn(host)).collect::<Result<_, _>>()?;
        if system == System::Redis {
            let all: String = (0..HOSTS).map(|host| format!(" {}:{PORT}", address(host))).collect();
            let create =
                format!("redis-cli --cluster create{all} --cluster-replicas 1 --cluster-yes");
            network::shell(&format!("sleep 1; {create}")).await?;
        } else {
            cluster.init().await?;
        }
        cluster.until_whole().await?;
        Ok(cluster)
    }

    /// Starts each group, as `viewsync init` would.
    async fn init(&mut self) -> anyhow::Result<()> {
        let client = Client::new(Fleet::load(self.dir.join("fleet.toml"))?, RECOVERY_LIMIT)?;
        let (began, order) = (Instant::now(), Order::Init { absent: [].into() });
        loop {
            self.check_alive()?;
            let (survey, fleet) = (client.survey().await, client.fleet());
            let names = fleet.groups().iter().map(|it| &it.name);
            let waiting = Vec::from_iter(names.filter(|it| survey.primaries(it).is_empty()));
            if waiting.is_empty() {
                return Ok(());
            }
            ensure!(began.elapsed() < RECOVERY_LIMIT, "{waiting:?} did not start");
            let plan = |it: &Name| Some((it.clone(), survey.judge(it, fleet, Some(&order)).ok()?));
            if survey.unreachable.is_empty() {
                client.found(waiting.into_iter().filter_map(plan)).await;
            }
            sleep(Duration::from_millis(500)).await;
        }
    }

    fn spawn(&self, host: usize) -> anyhow::Result<Process> {
        let name = format!("s{host}");
        let log = append_to(self.dir.join(format!("{name}.log")))?;
        fs::create_dir_all(self.dir.join(&name))?;
        let mut command = network::on_host(host);
        match self.system {
            System::Cache => command.arg(&self.cache_program).args([
                "serve",
                "--name",
                &name,
                "--data-dir",
                &name,
            ]),
            System::Redis => command.args(["redis-server", "redis.conf", "--dir", &name]),
        };
        command.current_dir(&self.dir).stdout(log.try_clone()?).stderr(log);
        Ok(Process::spawn(command.as_std_mut())?)
    }

    pub async fn kill(&mut self, host: usize) -> anyhow::Result<()> {
        self.check_alive()?;
        self.processes[host].kill()?;
        self.exit_status(host).await.map(drop)
    }

    pub async fn kill_all(&mut self) -> anyhow::Result<()> {
        self.check_alive()?;
        self.processes.iter_mut().try_for_each(|process| process.kill())?;
        for host in 0..HOSTS {
            self.exit_status(host).await?;
        }
        Ok(())
    }

    /// Polls, so as not to hold up the load on this thread.
    async fn exit_status(&mut self, host: usize) -> anyhow::Result<ExitStatus> {
        loop {
            if let Some(status) = self.processes[host].try_wait()? {
                return Ok(status);
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    pub fn restart(&mut self, host: usize) -> anyhow::Result<()> {
        self.processes[host] = self.spawn(host)?;
        Ok(())
    }

    pub async fn stop(&mut self, host: usize) -> anyhow::Result<()> {
        self.signal(host, Signal::TERM)?;
        let status = self.exit_status(host).await?;
        ensure!(status.success(), "s{host} stopped with {status}");
        Ok(())
    }

    pub fn restart_as(&mut self, host: usize, program: &Path) -> anyhow::Result<()> {
        self.cache_program = program.into();
        self.restart(host)
    }

    pub fn signal(&mut self, host: usize, signal: Signal) -> anyhow::Result<()> {
        ensure!(self.processes[host].try_wait()?.is_none(), "s{host} has ended");
        Ok(self.processes[host].signal(signal)?)
    }

    /// The servers that decide who gets a seat.
    pub async fn owners(&self) -> Vec<usize> {
        let sign = match self.system {
            System::Cache => "owns=1",
            System::Redis => "role:master",
        };
        let mut owners = Vec::new();
        for host in 0..HOSTS {
            if self.text(host, &["INFO"]).await.contains(sign) {
                owners.push(host);
            }
        }
        owners
    }

    /// Waits until every copy of every key is back, so that the next fault is one that the system
    /// is built to survive.
    pub async fn until_whole(&mut self) -> anyhow::Result<()> {
        let began = Instant::now();
        let mut host = 0;
        while host < HOSTS {
            self.check_alive()?;
            let info = self.text(host, &["INFO"]).await;
            if self.is_whole_at(host, &info).await {
                host += 1;
            } else if began.elapsed() < RECOVERY_LIMIT {
                host = 0;
                sleep(Duration::from_millis(50)).await;
            } else {
                bail!("s{host} has not recovered after {RECOVERY_LIMIT:?}:\n{info}");
            }
        }
        Ok(())
    }

    async fn is_whole_at(&self, host: usize, info: &str) -> bool {
        if self.system == System::Redis {
            let cluster = self.text(host, &["CLUSTER", "INFO"]).await;
            return (info.contains("state=online") || info.contains("master_link_status:up"))
                && cluster.contains("cluster_state:ok")
                && cluster.contains("cluster_slots_ok:16384");
        }
        let mut own = ROSTERS.iter().enumerate().filter(|(_, roster)| roster.contains(&host));
        own.all(|(group, roster)| {
            let start = format!("group_g{group}:state=serving,");
            let members = format!(",members={},", roster.len());
            info.lines().any(|line| line.starts_with(&start) && line.contains(&members))
        })
    }

    fn check_alive(&mut self) -> anyhow::Result<()> {
        for (host, process) in self.processes.iter_mut().enumerate() {
            if let Some(status) = process.try_wait()? {
                bail!("s{host} ended by itself ({status}): see {}/s{host}.log", self.dir.display());
            }
        }
        Ok(())
    }

    async fn text(&self, host: usize, words: &[&str]) -> String {
        self.probe.call(host, words).await.unwrap_or_default()
    }
}

fn fleet_file(answer_at: &str) -> Result<String, std::fmt::Error> {
    let mut text = String::from("cluster = 'onsale'\ninsecure = true\n");
    for host in 0..HOSTS {
        let at = address(host);
        writeln!(text, "servers.s{host}.address = '{at}:7000'")?;
        writeln!(text, "servers.s{host}.client = '{at}:{PORT}'")?;
        writeln!(text, "servers.s{host}.http = '{at}:7100'")?;
    }
    for (group, roster) in ROSTERS.iter().enumerate() {
        let names: Vec<_> = roster.iter().map(|host| format!("s{host}")).collect();
        writeln!(text, "groups.g{group}.roster = {names:?}")?;
        writeln!(text, "groups.g{group}.app.answer_at = '{answer_at}'")?;
    }
    Ok(text)
}
