//! An upgrade to a build with the next format, a rollback, and the upgrade for good.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use viewsync::{Fleet, Format, Name, Need, ServerStatus};
use viewsync_ops::Client;

use crate::cluster::Cluster;
use crate::faults::Victim;
use crate::network::{self, HOSTS};

pub const FRONT_ENDS: usize = 2;
const LIMIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
struct Build<'a> {
    program: &'a Path,
    format: Format,
}

struct Roll<'a> {
    cluster: &'a mut Cluster,
    dir: &'a Path,
    operator: Client,
    aim: &'a Victim,
    /// A front end finds that a connection has ended only by using it. In this time it has tried each 25 times.
    noticed_within: Duration,
}

pub async fn play(
    cluster: &mut Cluster,
    dir: &Path,
    [old, new]: [&Path; 2],
    format: Format,
    rate: u32,
    aim: &Victim,
) -> anyhow::Result<()> {
    let old = Build { program: old, format };
    let new = Build { program: new, format: Format(format.0 + 1) };
    let operator = Client::new(Fleet::load(dir.join("fleet.toml"))?, Duration::from_secs(10))?;
    let noticed_within = Duration::from_secs((25 * FRONT_ENDS * HOSTS) as u64) / rate;
    let mut roll = Roll { cluster, dir, operator, aim, noticed_within };
    aim.set(Victim::NOBODY);
    roll.ask_for(old.format, &[]).await?;
    fs::copy(dir.join("fleet.toml"), dir.join("before.toml"))?;

    // A server that is rolled learns from the others, so only these show that each build loads the other's files.
    for build in [new, old] {
        roll.kill_all_and_start(build).await?;
    }
    for (build, hosts) in [(new, HOSTS), (old, HOSTS), (new, HOSTS - 1)] {
        for host in 0..hosts {
            roll.replace(host, build).await?;
        }
        roll.until_formats([old.format; 3]).await?;
        eprintln!("rolled {hosts} servers to the build of format {}", build.format);
    }
    // The last server holds up its own two groups, and forwards to the third.
    roll.ask_for(new.format, &["s5"]).await?;
    roll.until_formats([new.format, old.format, old.format]).await?;
    sleep(noticed_within).await;
    let stopped_at = roll.stop(HOSTS - 1).await?;
    sleep(noticed_within).await;
    roll.until_formats([new.format, old.format, old.format]).await?;
    roll.start(HOSTS - 1, new, stopped_at).await?;
    roll.until_formats([new.format; 3]).await?;
    eprintln!("every group has taken up format {}", new.format);

    let stopped_at = roll.stop(0).await?;
    roll.is_too_late_for(old).await?;
    roll.start(0, new, stopped_at).await?;
    roll.kill_all_and_start(new).await?;
    roll.until_formats([new.format; 3]).await?;
    for host in 0..HOSTS {
        let log = fs::read_to_string(dir.join(format!("s{host}.log")))?;
        ensure!(!log.contains("aside"), "s{host} could not use one of its files");
    }
    Ok(())
}

impl Roll<'_> {
    async fn replace(&mut self, host: usize, build: Build<'_>) -> anyhow::Result<()> {
        let stopped_at = self.stop(host).await?;
        self.start(host, build, stopped_at).await
    }

    async fn stop(&mut self, host: usize) -> anyhow::Result<Instant> {
        self.aim.set(host);
        timeout(LIMIT, self.cluster.stop(host)).await.context("a server does not stop")??;
        Ok(Instant::now())
    }

    async fn start(
        &mut self,
        host: usize,
        build: Build<'_>,
        stopped_at: Instant,
    ) -> anyhow::Result<()> {
        self.cluster.restart_as(host, build.program)?;
        let is_it = |it: &&ServerStatus| {
            *it.server == format!("s{host}") && it.newest_format == build.format
        };
        self.until("its build in its status", |all| all.iter().any(is_it)).await?;
        self.settle(stopped_at).await
    }

    async fn kill_all_and_start(&mut self, build: Build<'_>) -> anyhow::Result<()> {
        sleep(self.noticed_within).await;
        self.aim.set(Victim::EVERYONE);
        self.cluster.kill_all().await?;
        let killed_at = Instant::now();
        (0..HOSTS).try_for_each(|host| self.cluster.restart_as(host, build.program))?;
        self.settle(killed_at).await
    }

    async fn settle(&mut self, stopped_at: Instant) -> anyhow::Result<()> {
        self.cluster.until_whole().await?;
        sleep_until(stopped_at + self.noticed_within).await;
        self.aim.set(Victim::NOBODY);
        Ok(())
    }

    async fn ask_for(&self, format: Format, refusers: &[&str]) -> anyhow::Result<()> {
        let fleet = self.operator.fleet();
        fs::write(self.dir.join("fleet.toml"), format!("format = {format}\n{}", fleet.to_toml()))?;
        let servers = Vec::<Name>::from_iter(fleet.servers().iter().map(|it| it.name.clone()));
        let mut answers = self.operator.reload(&servers).await;
        answers.retain(|_, it| it.is_err());
        ensure!(
            answers.keys().map(|it| &**it).eq(refusers.iter().copied()),
            "reloads failed: {answers:?}"
        );
        Ok(())
    }

    /// The old build refuses the new file, and the new data. With neither, it stays out of its group.
    async fn is_too_late_for(&self, old: Build<'_>) -> anyhow::Result<()> {
        let serve = |fleet, data| {
            let mut command = network::on_host(0);
            command.arg(old.program).args([
                "serve",
                "--name",
                "s0",
                "--fleet",
                fleet,
                "--data-dir",
                data,
            ]);
            command.current_dir(self.dir).kill_on_drop(true);
            command
        };
        let before = contents(&self.dir.join("s0"))?;
        for (fleet, reason) in
            [("fleet.toml", "this build's newest is"), ("before.toml", "from a later build")]
        {
            let ended = timeout(LIMIT, serve(fleet, "s0").output())
                .await
                .context("the old build starts")??;
            let said = String::from_utf8_lossy(&ended.stderr);
            ensure!(!ended.status.success() && said.contains(reason), "the old build said: {said}");
        }
        ensure!(contents(&self.dir.join("s0"))? == before, "the old build changed the files");

        let log = fs::File::create(self.dir.join("outdated.log"))?;
        let mut blank = serve("before.toml", "empty").stderr(log).spawn()?;
        let stays_out =
            |it: &&ServerStatus| it.groups.iter().any(|it| it.needs == Some(Need::Upgrade));
        self.until("word that s0 is outdated", |all| all.iter().any(stays_out)).await?;
        sleep(self.noticed_within).await;
        self.until("word that s0 is still out", |all| all.iter().any(stays_out)).await?;
        Ok(blank.kill().await?)
    }

    async fn until_formats(&self, formats: [Format; 3]) -> anyhow::Result<()> {
        let has = |all: &[&ServerStatus], group: usize| {
            let groups =
                all.iter().flat_map(|it| &it.groups).filter(|it| *it.group == format!("g{group}"));
            let seen =
                Vec::from_iter(groups.flat_map(|it| &it.view).map(|it| it.configuration.format));
            !seen.is_empty() && seen.iter().all(|it| *it == formats[group])
        };
        self.until(&format!("groups of {formats:?}"), |all| (0..3).all(|group| has(all, group)))
            .await
    }

    async fn until(
        &self,
        what: &str,
        test: impl Fn(&[&ServerStatus]) -> bool,
    ) -> anyhow::Result<()> {
        let began = Instant::now();
        while began.elapsed() < LIMIT {
            if test(&Vec::from_iter(self.operator.survey().await.answers.values())) {
                return Ok(());
            }
            sleep(Duration::from_millis(50)).await;
        }
        bail!("waited {LIMIT:?} for {what}")
    }
}

fn contents(dir: &Path) -> std::io::Result<BTreeMap<PathBuf, Vec<u8>>> {
    fs::read_dir(dir)?.map(|it| it.and_then(|it| Ok((it.path(), fs::read(it.path())?)))).collect()
}
