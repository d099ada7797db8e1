//! The network emulator. The kernel routes the servers' packets into a TUN device, and a few threads
//! delay or drop each one there, and hand it back to the same kernel.

mod forwarder;
mod links;
mod packet;

use std::fmt;
use std::net::Ipv4Addr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::Serialize;
use tun_rs::DeviceBuilder;
use viewsync_harness::network::{is_in_namespaces, run, tool};

use self::forwarder::{Forwarder, Tally};
use self::links::Links;
use crate::{Conditions, Nanos, Network};

const DEVICE: &str = "emulator";
const SERVERS_IN_A_BLOCK: usize = 250;
/// The emulator gets one core in so many.
const SHARE_OF_CORES: usize = 4;
const MOST_THREADS: usize = 8;

/// How the emulator tells which server an end of a packet belongs to.
#[derive(Clone, Copy)]
pub enum Addressing {
    /// Each server listens at [`address_of`] itself, and is made to dial from there. Packets for
    /// other addresses do not meet the emulator.
    ByAddress,
    /// Server N listens on this port plus N. It dials others at [`address_of`] *itself*, so one end
    /// of each connection is named by its port and the other by that address.
    ByPort(u16),
}

/// A server's own loopback address.
pub fn address_of(server: usize) -> Ipv4Addr {
    let (block, place) = (server / SERVERS_IN_A_BLOCK, server % SERVERS_IN_A_BLOCK);
    Ipv4Addr::new(127, 1, block as u8, place as u8 + 1)
}

fn server_at(address: Ipv4Addr) -> Option<usize> {
    let [127, 1, block, place @ 1..=250] = address.octets() else { return None };
    Some(usize::from(block) * SERVERS_IN_A_BLOCK + usize::from(place) - 1)
}

/// The percentages of its packets that one server loses.
#[derive(Clone, Copy, Default)]
pub struct Loss {
    /// Of those that it sends.
    pub outgoing: f64,
    /// Of those that are sent to it.
    pub incoming: f64,
}

/// What passed between servers in the measured time. Rates are for the median second, so that
/// snapshots and bursts do not count.
#[derive(Debug, Clone, Serialize)]
pub struct Figures {
    /// Of at most 1,500 bytes.
    pub packets_per_s: u64,
    /// Dropped by chance, or by a full queue.
    pub lost_per_s: u64,
    /// Including headers.
    pub cross_zone_bytes_per_s: u64,
    /// How long after they were due packets were handed over.
    pub emulator_late_ms: Lateness,
    /// This includes the receiving kernel's work on each packet.
    pub emulator_cores: f64,
}

/// Quantiles, in milliseconds.
#[derive(Debug, Clone, Serialize)]
#[expect(missing_docs, reason = "the names say it")]
pub struct Lateness {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} packets/s, {} lost; {:.1} MB/s across zones; the emulator took {:.2} cores, and \
             was {:.2} ms late at p99",
            self.packets_per_s,
            self.lost_per_s,
            self.cross_zone_bytes_per_s as f64 / 1e6,
            self.emulator_cores,
            self.emulator_late_ms.p99
        )
    }
}

pub(crate) struct Emulator {
    links: Arc<Links>,
    threads: Vec<(JoinHandle<()>, Arc<Mutex<Tally>>)>,
}

impl Emulator {
    pub fn start(
        conditions: &Conditions,
        network: &Network,
        addressing: Addressing,
    ) -> Result<Emulator> {
        ensure!(is_in_namespaces(), "the emulator runs only in a private network");
        let device = DeviceBuilder::new().name(DEVICE).offload(true).multi_queue(true).build_sync();
        let device =
            device.context("cannot make a TUN device: is /dev/net/tun open to this user?")?;
        route_through_device(addressing).context("cannot route packets through the emulator")?;

        let (own, others) = share_cores()?;
        let mut queues = Vec::from_iter((1..own.len()).map(|_| device.try_clone()));
        queues.push(Ok(device));
        let links = Arc::new(Links::new(conditions, network));
        let mut emulator = Emulator { links, threads: Vec::new() };
        // A thread inherits its cores.
        for (index, (queue, cores)) in queues.into_iter().zip(own).enumerate() {
            let forwarder = Forwarder::new(queue?, emulator.links.clone(), addressing, index)?;
            let (tally, thread) = (forwarder.tally(), std::thread::Builder::new());
            sched_setaffinity(None, &cores)?;
            emulator.threads.push((thread.name(DEVICE.into()).spawn(|| forwarder.run())?, tally));
        }
        sched_setaffinity(None, &others)?;
        Ok(emulator)
    }

    pub fn measure(&self, start: Nanos, length: Duration) {
        self.links.measured.store(length.as_nanos() as Nanos, Relaxed);
        self.links.start.store(start, Relaxed);
    }

    pub fn set_loss(&self, server: usize, loss: Loss) {
        self.links.set_loss(server, loss);
    }

    pub fn figures(&self) -> Result<Figures> {
        let mut all = Tally::new();
        for (_, tally) in &self.threads {
            let Ok(tally) = tally.lock() else { bail!("the network emulator crashed") };
            if let Some(error) = &tally.error {
                bail!("the network emulator failed: {error}");
            }
            all.add(&tally);
        }
        Ok(all.figures(self.links.measured.load(Relaxed)))
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.links.is_stopping.store(true, Relaxed);
        self.threads.drain(..).for_each(|(thread, _)| drop(thread.join()));
    }
}

/// Where each of the emulator's threads runs, and where everything else does. Too few cores to
/// divide are shared.
fn share_cores() -> Result<(Vec<CpuSet>, CpuSet)> {
    let all = sched_getaffinity(None)?;
    let mut others = all;
    let threads = (all.count() as usize / SHARE_OF_CORES).min(MOST_THREADS);
    let last = (0..CpuSet::MAX_CPU).rev().filter(|&core| all.is_set(core)).take(threads);
    let take = |core| {
        let mut alone = CpuSet::new();
        alone.set(core);
        others.unset(core);
        alone
    };
    let own = Vec::from_iter(last.map(take));
    Ok((if own.is_empty() { vec![others] } else { own }, others))
}

/// What is sent from here goes to the device, and only what comes back from it is local.
fn route_through_device(addressing: Addressing) -> Result<()> {
    for (key, value) in [
        (format!("conf/{DEVICE}/route_localnet"), "1"),
        (format!("conf/{DEVICE}/accept_local"), "1"),
        (format!("conf/{DEVICE}/rp_filter"), "0"),
        ("conf/all/rp_filter".into(), "0"),
        // Or all servers would share what one connection has learnt.
        ("tcp_no_metrics_save".into(), "1"),
    ] {
        std::fs::write(format!("/proc/sys/net/ipv4/{key}"), value).context(key)?;
    }
    let block = match addressing {
        Addressing::ByAddress => "127.1.0.0/16",
        Addressing::ByPort(_) => "127.0.0.0/8",
    };
    [
        &format!("link set dev {DEVICE} mtu 1500 txqueuelen 20000 up"),
        // CUBIC, as on most distributions, whatever this machine's default is.
        &format!("route add {block} dev {DEVICE} src 127.0.0.1 table 100 congctl cubic"),
        "rule add pref 10 iif lo lookup 100",
        "rule add pref 20 lookup local",
        "rule del pref 0",
    ]
    .into_iter()
    .try_for_each(|words: &str| run(tool("ip").args(words.split(' '))))
}
