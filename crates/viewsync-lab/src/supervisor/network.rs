//! Where servers listen, and how the kernel is made to drop packets between them.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result};
use viewsync_conditions::{Addressing, address_of};
use viewsync_harness::network::{self, run, tool};

use crate::plan::layout::Layout;
use crate::plan::scenario::Direction;

const FIRST_ISOLATED_PORT: usize = 10_000;
/// How [`Network::Isolated`] names the ends of a connection.
pub const ADDRESSING: Addressing = Addressing::ByPort(FIRST_ISOLATED_PORT as u16);

pub enum Network {
    /// Each server has its own loopback address, from a block drawn at random, so that labs can
    /// run side by side and a restarted server finds its port free.
    Loopback { block: u8, port: u16 },
    /// A network namespace of the lab's own. A packet's source address there says nothing of who
    /// sent it, so the *destination* address stands for the dialler, and the port for the server
    /// dialled. That lets a rule tell each pair of servers apart, with no help from the library.
    Isolated,
    /// One host for each machine, whose servers take the ports from `base_port` up.
    Machines { hosts: Vec<String>, base_port: u16 },
}

impl Network {
    pub fn loopback() -> Result<Network> {
        let noise = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0);
        let mut rng = fastrand::Rng::with_seed(noise);
        let block = rng.u8(16..250);
        let is_free = |port: &u16| TcpListener::bind((loopback_address(block, 0), *port)).is_ok();
        let port = std::iter::repeat_with(|| rng.u16(20_000..32_000)).take(100).find(is_free);
        Ok(Network::Loopback { block, port: port.context("cannot listen on loopback")? })
    }

    /// Replaces this process with a copy of itself in a new network namespace. Returns in the copy.
    pub fn isolated() -> Result<Network> {
        if network::is_in_namespaces() {
            network::bring_up_loopback()?;
            return Ok(Network::Isolated);
        }
        let mut problem = anyhow::anyhow!("no namespace");
        // The second way is for root, where user namespaces are turned off.
        for flags in [&["--user", "--map-root-user", "--net"][..], &["--net"]] {
            let trial = "ip link set lo up && nft add table ip trial";
            match run(tool("unshare").args(flags).args(["sh", "-c", trial])) {
                Ok(()) => network::enter_namespaces(flags)?,
                Err(error) => problem = error,
            }
        }
        Err(problem.context(
            "this scenario drops packets, which takes nft, ip and unshare (on Debian: \
             apt-get install nftables iproute2 util-linux), and either root or user namespaces",
        ))
    }

    pub fn can_drop_packets(&self) -> bool {
        matches!(self, Network::Isolated)
    }

    /// What `from` dials to reach `to`.
    pub fn address(&self, layout: &Layout, from: usize, to: usize) -> String {
        match self {
            Network::Loopback { block, port } => format!("{}:{port}", loopback_address(*block, to)),
            Network::Isolated => {
                format!("{}:{}", address_of(from), FIRST_ISOLATED_PORT + to)
            }
            Network::Machines { hosts, base_port } => {
                let port = usize::from(*base_port) + to / layout.machines;
                format!("{}:{port}", hosts[layout.machine_of(to)])
            }
        }
    }

    pub fn listen(&self, layout: &Layout, server: usize) -> String {
        let address = self.address(layout, server, server);
        // Machines rehearsed on loopback share their ports, so each must keep to its own address.
        match address.rsplit_once(':') {
            Some((host, port)) if self.can_drop_packets() || !host.starts_with("127.") => {
                format!("0.0.0.0:{port}")
            }
            _ => address,
        }
    }
}

fn loopback_address(block: u8, server: usize) -> Ipv4Addr {
    Ipv4Addr::new(127, block, (server / 250) as u8, (server % 250 + 1) as u8)
}

/// Drops packets silently between two sets of servers of an isolated network, until [`heal`].
pub fn cut(id: usize, near: &[usize], far: &[usize], direction: Direction) -> Result<()> {
    let set = |servers: &[usize], word: &dyn Fn(usize) -> String| {
        format!(
            "{{ {} }}",
            servers.iter().map(|&server| word(server)).collect::<Vec<_>>().join(", ")
        )
    };
    let addresses = |servers| set(servers, &|server| address_of(server).to_string());
    let ports = |servers| set(servers, &|server| (FIRST_ISOLATED_PORT + server).to_string());
    let mut packets = Vec::new();
    for (from, to, spared_by) in [(near, far, Direction::In), (far, near, Direction::Out)] {
        if direction != spared_by && !far.is_empty() {
            // On the connections that `from` dialled, and then on those that it accepted.
            packets.push(format!("ip daddr {} th dport {}", addresses(from), ports(to)));
            packets.push(format!("ip saddr {} th sport {}", addresses(to), ports(from)));
        }
    }
    let mut script = tempfile::NamedTempFile::new()?;
    let rules = network::rules_to_drop(&format!("cut{id}"), &packets) + "\n";
    std::io::Write::write_all(&mut script, rules.as_bytes())?;
    run(tool("nft").arg("-f").arg(script.path()))
}

pub fn heal(id: usize) -> Result<()> {
    run(tool("nft").args(["delete", "table", "ip", &format!("cut{id}")]))
}
