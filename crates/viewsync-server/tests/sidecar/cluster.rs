//! Sidecar processes `s0`, `s1`, ... that share a group `g` and a channel `chat`.

use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;
use viewsync_harness::{Process, Signal};

use crate::client::{Client, TIMEOUT, eventually};

/// For tests in which nobody should be evicted, however busy the machine is.
pub const NO_EVICTION: &str = "[settings]\nevict_after_ms = 20000\n";
pub const EVICTION: &str = "[settings]\nevict_after_ms = 2000\n";

pub struct Cluster {
    dir: TempDir,
    first_port: u16,
    size: u16,
    pub servers: Vec<Process>,
    has_disks: bool,
}

impl Cluster {
    pub fn start(size: u16, more_toml: &str) -> Cluster {
        let mut cluster = Cluster::prepare(size, more_toml);
        cluster.spawn();
        cluster
    }

    /// With the data directories `s0.data` and so on.
    pub fn with_disks(size: u16) -> Cluster {
        let mut cluster = Cluster::prepare(size, NO_EVICTION);
        cluster.has_disks = true;
        cluster.spawn();
        cluster
    }

    pub fn prepare(size: u16, more_toml: &str) -> Cluster {
        let first_port = viewsync_ops::free_ports(2 * size).unwrap();
        let cluster = Cluster {
            dir: TempDir::new().unwrap(),
            first_port,
            size,
            servers: vec![],
            has_disks: false,
        };
        cluster.configure(more_toml);
        cluster
    }

    pub fn configure(&self, more_toml: &str) {
        let mut toml = format!("cluster = \"test\"\nauto_init = true\n{more_toml}\n");
        for index in 0..self.size {
            let (client, peer) = (self.first_port + index, self.first_port + self.size + index);
            toml += &format!("[servers.s{index}]\naddress = \"127.0.0.1:{peer}\"\n");
            toml += &format!("client = \"127.0.0.1:{client}\"\n");
        }
        let roster: Vec<_> = (0..self.size).map(|index| format!("s{index}")).collect();
        toml += &format!("[groups.g]\nroster = {roster:?}\n");
        toml += &format!("[groups.chat]\nroster = {roster:?}\napp.channel = true\n");
        std::fs::write(self.path("fleet.toml"), toml).unwrap();
    }

    pub fn spawn(&mut self) {
        self.servers =
            (0..self.size).map(|index| Process::spawn_in_test(self.command(index))).collect();
        // The Unix socket is bound first, so it is ready too.
        (0..self.size).for_each(|index| drop(self.tcp(index)));
    }

    pub fn stop(&mut self, index: usize) {
        self.signal(index, Signal::TERM);
        self.servers[index].wait().unwrap();
    }

    /// Stops a server gracefully, and starts it with whatever the fleet file now says.
    pub fn restart(&mut self, index: u16) {
        self.signal(index.into(), Signal::TERM);
        self.start_again(index);
    }

    /// Starts a server that has been told to stop, or has been killed.
    pub fn start_again(&mut self, index: u16) {
        self.servers[usize::from(index)].wait().unwrap();
        self.servers[usize::from(index)] = Process::spawn_in_test(self.command(index));
        drop(self.tcp(index));
    }

    /// Changes the fleet file. No server reads it until it is told to, or is restarted.
    pub fn edit(&self, from: &str, to: &str) {
        let toml = std::fs::read_to_string(self.path("fleet.toml")).unwrap();
        assert!(toml.contains(from), "{toml}");
        std::fs::write(self.path("fleet.toml"), toml.replace(from, to)).unwrap();
    }

    pub fn command(&self, index: u16) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_viewsync"));
        command.current_dir(self.dir.path());
        command.args(["serve", "--name", &format!("s{index}"), "--socket", &format!("s{index}")]);
        if self.has_disks {
            command.args(["--data-dir", &format!("s{index}.data")]);
        }
        command.stderr(std::fs::File::create(self.path(&format!("s{index}.log"))).unwrap());
        command
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn tcp(&self, index: u16) -> TcpStream {
        let address = ("127.0.0.1", self.first_port + index);
        let socket = eventually("the client port", || TcpStream::connect(address).ok());
        socket.set_nodelay(true).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket
    }

    pub fn connect(&self, index: u16) -> Client {
        Client::new(self.tcp(index))
    }

    pub fn signal(&self, index: usize, signal: Signal) {
        self.servers[index].signal(signal).unwrap();
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.servers.clear();
        for index in (0..self.size).filter(|_| std::thread::panicking()) {
            let log = std::fs::read_to_string(self.path(&format!("s{index}.log")));
            eprintln!("--- s{index}\n{}", log.unwrap_or_default());
        }
    }
}
