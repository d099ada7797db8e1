//! The servers under load: one durable group on this machine, with TLS between its members and default settings.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::ensure;
use tempfile::TempDir;
use viewsync_harness::{Process, Wait, append_to};

const WAIT: Wait = Wait { limit: Duration::from_secs(60), pause: Duration::from_millis(100) };

pub struct Group {
    _servers: Vec<Process>,
    /// Their client ports, with the owner's first.
    pub addresses: Vec<SocketAddr>,
    dir: TempDir,
}

pub fn connect(address: SocketAddr) -> redis::RedisResult<redis::Connection> {
    redis::Client::open(format!("redis://{address}"))?.get_connection()
}

fn info(address: SocketAddr) -> Option<String> {
    redis::cmd("INFO").query(&mut connect(address).ok()?).ok()
}

impl Group {
    /// The servers take the lists of `cores` in turn, as `taskset` writes them.
    pub fn start(programs: &Path, size: u16, cores: &[String]) -> anyhow::Result<Group> {
        let (dir, port) = (tempfile::tempdir()?, viewsync_ops::free_ports(3 * size)?);
        let names = Vec::from_iter((0..size).map(|it| format!("s{it}")));
        let address =
            |server: usize, nth| SocketAddr::from(([127, 0, 0, 1], port + 3 * server as u16 + nth));
        let mut fleet = format!(
            "cluster = 'load'\nauto_init = true\ntls.dir = 'certs'\n\
             groups.seats = {{ roster = {names:?}, app.max_memory_mib = 8192 }}\n"
        );
        for (server, name) in names.iter().enumerate() {
            let [peer, client, http] = [0, 1, 2].map(|nth| address(server, nth));
            fleet += &format!(
                "servers.{name} = {{ address = '{peer}', client = '{client}', http = '{http}' }}\n"
            );
        }
        std::fs::write(dir.path().join("fleet.toml"), fleet)?;
        let certs =
            Command::new(programs.join("viewsync")).arg("certs").current_dir(&dir).output()?;
        ensure!(certs.status.success(), "{}", String::from_utf8_lossy(&certs.stderr));
        let mut servers = Vec::new();
        for (server, name) in names.iter().enumerate() {
            let (cache, log) =
                (programs.join("viewsync-cache"), dir.path().join(format!("{name}.log")));
            let mut command =
                Command::new(if cores.is_empty() { &cache } else { Path::new("taskset") });
            if !cores.is_empty() {
                command.args(["-c", &cores[server % cores.len()]]).arg(cache);
            }
            command.args(["serve", "--name", name]).current_dir(&dir);
            servers.push(Process::spawn(command.stdin(Stdio::null()).stderr(append_to(log)?))?);
        }
        let addresses = WAIT.until("the group to form", || {
            let is_whole = |it: &String| {
                it.contains(&format!("members={size},")) && it.contains("state=serving")
            };
            let mut all = Vec::new();
            for client in (0..names.len()).map(|server| address(server, 1)) {
                all.push((!info(client).filter(is_whole)?.contains("owns=1"), client));
            }
            all.sort();
            (!all[0].0).then(|| all.into_iter().map(|it| it.1).collect())
        });
        Ok(Group { _servers: servers, addresses, dir })
    }

    pub fn certificates(&self) -> PathBuf {
        self.dir.path().join("certs")
    }

    /// The highest number that any member gives its view.
    pub fn view(&self) -> u64 {
        let number = |text: String| text.split_once("view=")?.1.split(',').next()?.parse().ok();
        let highest = || self.addresses.iter().filter_map(|it| number(info(*it)?)).max();
        WAIT.until("a view", highest)
    }
}
