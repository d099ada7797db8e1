//! A local cluster from one command.

mod first_start;

use std::fmt::Write as _;
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::task::JoinSet;
use viewsync::{Fleet, ServerSpec};

use crate::error::Error;
use crate::output::print_line;
use crate::ports::free_ports;
use crate::signals::Termination;

const HEADING: &str = "# Written by `dev`, which replaces it each time it starts.";

/// The flags of a `dev` subcommand.
#[derive(Debug, Clone, clap::Args)]
pub struct DevArgs {
    /// How many servers to start
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=128))]
    pub servers: u16,
    /// The first server's client port; the others follow it
    #[arg(long, default_value_t = 7000, value_parser = clap::value_parser!(u16).range(1..))]
    pub port: u16,
    /// The first server's status page and metrics; the others follow it [default: any free ports]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub http_port: Option<u16>,
    /// Write fleet.toml into this directory and leave it there [default: a temporary directory]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// If the program has cluster ports: the first, or `None` for any free ones.
    #[arg(skip)]
    cluster_ports: Option<Option<u16>>,
    #[arg(skip)]
    is_managed: bool,
}

impl DevArgs {
    /// Also gives each server a `cluster` address: these ports, or any that are free.
    pub fn with_cluster_ports(self, first: Option<u16>) -> DevArgs {
        DevArgs { cluster_ports: Some(first), ..self }
    }

    /// Starts a managed fleet, for a program that joins its groups by itself. Its record keeps the first start's ports.
    pub fn managed(self) -> DevArgs {
        DevArgs { is_managed: true, ..self }
    }

    /// Runs servers `s1` to `sN` on the loopback address until SIGINT or SIGTERM.
    ///
    /// Each is a child process, `CURRENT_EXE serve --fleet FILE --name NAME --data-dir DIR`, whose `serve` takes
    /// [`ServeArgs`](crate::ServeArgs). None outlives this process, and one that ends does not end
    /// the others. Every server is on the roster of each of `groups`. `settings_of` gives
    /// any further lines of a group's table.
    pub async fn run(
        &self,
        groups: &[&str],
        settings_of: impl Fn(&str) -> String,
    ) -> Result<(), Error> {
        let mut termination = Termination::catch().map_err(Error::io("catch signals"))?;
        let temporary = tempfile::Builder::new().prefix("viewsync-dev-").tempdir();
        let temporary = temporary.map_err(Error::io("make a temporary directory"))?;
        let dir = self.dir.as_deref().unwrap_or(temporary.path());
        let file = dir.join("fleet.toml");
        let has_run = data_dir(&file, "s1").exists();
        if !has_run || !Fleet::load(&file).is_ok_and(|it| it.is_managed()) {
            // The data of a fleet that was not managed may be in an earlier format.
            let text =
                fleet_toml(&self.choose_ports()?, self.is_managed && !has_run, groups, settings_of);
            std::fs::create_dir_all(dir)
                .and_then(|()| write_over_our_own(&file, &text))
                .map_err(Error::io(format!("write {}", file.display())))?;
        }
        let fleet = Fleet::load(&file)?;
        self.check_unchanged(&fleet, &file)?;

        let program = std::env::current_exe().map_err(Error::io("find this program"))?;
        let (stop, stopping) = watch::channel(());
        let mut running = JoinSet::new();
        print_line(format!("fleet file: {}", file.display()));
        for ServerSpec { name, client, cluster, http, .. } in fleet.servers().iter().cloned() {
            let (client, http) = (client.unwrap_or_default(), http.unwrap_or_default());
            let child = spawn(&program, &file, &name).map_err(Error::io("start a server"))?;
            let pid = child.id().unwrap_or_default();
            let cluster = cluster.map(|it| format!("  cluster {it}")).unwrap_or_default();
            print_line(format!(
                "{name}  pid {pid}  clients {client}  status http://{http}/{cluster}"
            ));
            let stopping = stopping.clone();
            running.spawn(async move { (name, supervise(child, stopping).await) });
        }

        let first_start = tokio::spawn(first_start::run(fleet));
        loop {
            tokio::select! {
                () = termination.requested() => break,
                ended = running.join_next() => match ended {
                    Some(Ok((name, Ok(status)))) => print_line(format!(
                        "{name} ended ({status}). To bring it back: {} serve --fleet {} --name {name} --data-dir {}",
                        program.display(),
                        file.display(),
                        data_dir(&file, &name).display(),
                    )),
                    Some(_) => {}
                    None => return Err(Error::AllServersEnded),
                },
            }
        }
        first_start.abort();
        drop(stop);
        // They may be saving. SIGINT kills them.
        tokio::select! {
            _ = running.join_all() => {}
            () = termination.interrupted() => {}
        }
        Ok(())
    }

    fn check_unchanged(&self, fleet: &Fleet, file: &Path) -> Result<(), Error> {
        let first = fleet.server("s1");
        let is_at = |address: &Option<String>, port: Option<u16>| {
            port.is_none_or(|it| *address == Some(format!("127.0.0.1:{it}")))
        };
        let has_ports = |it: &ServerSpec| {
            is_at(&it.client, Some(self.port))
                && is_at(&it.http, self.http_port)
                && is_at(&it.cluster, self.cluster_ports.flatten())
        };
        if first.is_some_and(has_ports) && fleet.servers().len() == usize::from(self.servers) {
            return Ok(());
        }
        Err(Error::Directory(format!(
            "the fleet in {} has other servers or ports: give the flags of its first start, or another --dir",
            file.display()
        )))
    }

    /// Holds every port until all are chosen, so that no two are the same and a port which is in
    /// use is reported before anything starts.
    fn choose_ports(&self) -> Result<Vec<DevServer>, Error> {
        let (client, _held) = hold(Some(self.port), self.servers)?;
        let (http, _held) = hold(self.http_port, self.servers)?;
        let cluster = self.cluster_ports.map(|first| hold(first, self.servers)).transpose()?;
        let (peer, _held) = hold(None, self.servers)?;
        let server = |index| DevServer {
            name: format!("s{}", index + 1),
            peer: peer + index,
            client: client + index,
            cluster: cluster.as_ref().map(|(first, _held)| first + index),
            http: http + index,
        };
        Ok((0..self.servers).map(server).collect())
    }
}

struct DevServer {
    name: String,
    peer: u16,
    client: u16,
    cluster: Option<u16>,
    http: u16,
}

fn hold(first: Option<u16>, count: u16) -> Result<(u16, Vec<TcpListener>), Error> {
    let first = first.map_or_else(|| free_ports(count), Ok)?;
    let listen = |index| {
        let port = u32::from(first) + u32::from(index);
        (u16::try_from(port).map_err(io::Error::other))
            .and_then(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)))
            .map_err(Error::io(format!("listen on 127.0.0.1:{port}")))
    };
    Ok((first, (0..count).map(listen).collect::<Result<_, _>>()?))
}

fn fleet_toml(
    servers: &[DevServer],
    is_managed: bool,
    groups: &[&str],
    settings_of: impl Fn(&str) -> String,
) -> String {
    let start = if is_managed { "managed" } else { "auto_init" };
    let mut toml = format!("{HEADING}\ncluster = \"dev\"\n{start} = true\n\n");
    for DevServer { name, peer, client, cluster, http } in servers {
        let _ = writeln!(toml, "[servers.{name}]\naddress = \"127.0.0.1:{peer}\"");
        toml.extend(cluster.map(|port| format!("cluster = \"127.0.0.1:{port}\"\n")));
        let _ = writeln!(toml, "client = \"127.0.0.1:{client}\"\nhttp = \"127.0.0.1:{http}\"\n");
    }
    let roster: Vec<_> = servers.iter().map(|server| &server.name).collect();
    let place = match is_managed && roster.len() < viewsync::MAX_MEMBERS {
        true => format!("replicas = {}", roster.len()),
        false => format!("roster = {roster:?}"),
    };
    for group in groups {
        let _ = writeln!(toml, "[groups.{group:?}]\n{place}\n{}", settings_of(group));
    }
    toml
}

fn write_over_our_own(file: &Path, text: &str) -> io::Result<()> {
    if std::fs::read_to_string(file).is_ok_and(|old| !old.starts_with(HEADING)) {
        return Err(io::Error::other("it is somebody's own fleet file: choose another directory"));
    }
    std::fs::write(file, text)
}

fn data_dir(fleet: &Path, server: &str) -> PathBuf {
    fleet.with_file_name("data").join(server)
}

fn spawn(program: &Path, fleet: &Path, name: &str) -> io::Result<Child> {
    Command::new(program)
        .args(["serve", "--supervised", "--name", name, "--fleet"])
        .arg(fleet)
        .arg("--data-dir")
        .arg(data_dir(fleet, name))
        .stdin(Stdio::piped())
        // Out of the terminal's reach, or Ctrl-C would reach each server twice.
        .process_group(0)
        .kill_on_drop(true)
        .spawn()
}

/// Waits for the child to end, and ends it if `stopping` closes first.
async fn supervise(mut child: Child, mut stopping: watch::Receiver<()>) -> io::Result<ExitStatus> {
    // The child ends when its input closes, and `wait` would close it.
    let _lifeline = child.stdin.take();
    tokio::select! {
        status = child.wait() => return status,
        _ = stopping.changed() => {}
    }
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
        let _ = kill_process(pid, Signal::TERM);
        let _ = kill_process(pid, Signal::CONT);
    }
    child.wait().await
}
