//! One of the emulator's threads. The kernel keeps each connection on one of them.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::net::Ipv4Addr;
use std::num::NonZero;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use fastrand::Rng;
use hdrhistogram::Histogram;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::thread::set_current_timer_slack;
use rustix::time::{ClockId, clock_gettime};
use tun_rs::{SyncDevice, VIRTIO_NET_HDR_LEN};

use super::links::Links;
use super::packet::Packet;
use super::{Addressing, Figures, Lateness, server_at};
use crate::{Nanos, SECOND, now};

/// Reading is cheap, and a packet's delay counts from when it was read. So this many reads come
/// before each packet that is handed over.
const READS_IN_A_TURN: usize = 64;
/// How soon an idle thread sees that it is to stop.
const LONGEST_SLEEP: Nanos = 50_000_000;

#[derive(Clone, Copy, Default)]
struct Second {
    packets: u64,
    lost: u64,
    cross_zone_bytes: u64,
}

/// What happened in the measured time.
pub(super) struct Tally {
    pub error: Option<io::Error>,
    seconds: Vec<Second>,
    late_micros: Histogram<u64>,
    cpu: Nanos,
}

impl Tally {
    pub fn new() -> Tally {
        let late_micros = Histogram::new(2).expect("two digits are allowed");
        Tally { error: None, seconds: Vec::new(), late_micros, cpu: 0 }
    }

    fn count(&mut self, index: usize, more: Second) {
        self.seconds.resize(self.seconds.len().max(index + 1), Second::default());
        let second = &mut self.seconds[index];
        second.packets += more.packets;
        second.lost += more.lost;
        second.cross_zone_bytes += more.cross_zone_bytes;
    }

    pub fn add(&mut self, other: &Tally) {
        other.seconds.iter().enumerate().for_each(|(index, &second)| self.count(index, second));
        self.late_micros += &other.late_micros;
        self.cpu += other.cpu;
    }

    pub fn figures(mut self, measured: Nanos) -> Figures {
        self.seconds.resize((measured / SECOND).max(1) as usize, Second::default());
        let median = |of: fn(&Second) -> u64| {
            let mut counts = Vec::from_iter(self.seconds.iter().map(of));
            *counts.select_nth_unstable(self.seconds.len() / 2).1
        };
        let [p50, p99, p999] =
            [0.5, 0.99, 0.999].map(|it| self.late_micros.value_at_quantile(it) as f64 / 1e3);
        Figures {
            packets_per_s: median(|it| it.packets),
            lost_per_s: median(|it| it.lost),
            cross_zone_bytes_per_s: median(|it| it.cross_zone_bytes),
            emulator_late_ms: Lateness { p50, p99, p999 },
            emulator_cores: (100.0 * self.cpu as f64 / measured.max(1) as f64).round() / 100.0,
        }
    }
}

pub(super) struct Forwarder {
    queue: SyncDevice,
    links: Arc<Links>,
    addressing: Addressing,
    rng: Rng,
    tally: Arc<Mutex<Tally>>,
    /// By when each is due, and then in the order in which they came.
    in_flight: BTreeMap<(Nanos, u64), Vec<u8>>,
    admitted: u64,
    /// When the latest packet on each path is due. Jitter does not let a later one pass it.
    last_due: HashMap<(usize, usize), Nanos>,
    /// The ports of datagrams whose later fragments are to come, by their addresses and number.
    fragmented: HashMap<([Ipv4Addr; 2], u16), [u16; 2]>,
}

impl Forwarder {
    pub fn new(
        queue: SyncDevice,
        links: Arc<Links>,
        addressing: Addressing,
        index: usize,
    ) -> io::Result<Forwarder> {
        queue.set_nonblocking(true)?;
        Ok(Forwarder {
            rng: Rng::with_seed(Rng::with_seed(links.seed).u64(..) ^ index as u64),
            queue,
            links,
            addressing,
            tally: Arc::new(Mutex::new(Tally::new())),
            in_flight: BTreeMap::new(),
            admitted: 0,
            last_due: HashMap::new(),
            fragmented: HashMap::new(),
        })
    }

    pub fn tally(&self) -> Arc<Mutex<Tally>> {
        self.tally.clone()
    }

    pub fn run(mut self) {
        let error = self.forward().err();
        self.tally.lock().expect("only this thread can poison it").error = error;
    }

    fn forward(&mut self) -> io::Result<()> {
        set_current_timer_slack(NonZero::new(1))?;
        let mut buffer = vec![0; VIRTIO_NET_HDR_LEN + (1 << 16)];
        let (mut cpu_read_at, mut cpu) = (0, 0);
        while !self.links.is_stopping.load(Relaxed) {
            for _ in 0..READS_IN_A_TURN {
                match self.queue.recv(&mut buffer) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    size => self.admit(&buffer[..size?], now()),
                }
            }
            let at = now();
            if at > cpu_read_at + LONGEST_SLEEP {
                let time = clock_gettime(ClockId::ThreadCPUTime);
                let before = std::mem::replace(&mut cpu, time.tv_sec * SECOND + time.tv_nsec);
                self.record(at, |tally, _| tally.cpu += cpu - before);
                cpu_read_at = at;
            }
            match self.in_flight.first_entry() {
                Some(first) if first.key().0 <= at => {
                    let ((due, _), bytes) = first.remove_entry();
                    self.queue.send(&bytes)?;
                    self.record(at, |tally, _| tally.late_micros += (at - due) as u64 / 1_000);
                }
                first => {
                    let tv_nsec =
                        first.map_or(LONGEST_SLEEP, |it| LONGEST_SLEEP.min(it.key().0 - at));
                    let readable = &mut [PollFd::new(&*self.queue, PollFlags::IN)];
                    rustix::io::retry_on_intr(|| {
                        poll(readable, Some(&Timespec { tv_sec: 0, tv_nsec }))
                    })?;
                }
            }
        }
        Ok(())
    }

    /// Adds to the tally, which is told the second, if this moment is measured.
    fn record(&self, at: Nanos, add: impl FnOnce(&mut Tally, usize)) {
        let elapsed = at - self.links.start.load(Relaxed);
        if (0..self.links.measured.load(Relaxed)).contains(&elapsed) {
            let mut tally = self.tally.lock().expect("only this thread can poison it");
            add(&mut tally, (elapsed / SECOND) as usize);
        }
    }

    /// Each segment meets its own fate. Neighbours that survive go on together, as a network card
    /// would merge them.
    fn admit(&mut self, bytes: &[u8], at: Nanos) {
        let Some(packet) = Packet::parse(bytes) else { return };
        let Some(ends) = self.ends_of(&packet) else { return self.enqueue(at, bytes.to_vec()) };
        let path = self.links.path(ends, at, &mut self.rng);
        let last_due = self.last_due.entry(ends).or_default();
        let (mut runs, mut counts) = (Vec::<(Nanos, Range<usize>)>::new(), Second::default());
        for segment in packet.segments() {
            let size = packet.header_bytes() + segment.len();
            counts.packets += 1;
            counts.cross_zone_bytes += if self.links.crosses_zones(ends) { size as u64 } else { 0 };
            let Some(due) = path.carry(size, &mut self.rng) else {
                counts.lost += 1;
                continue;
            };
            *last_due = due.max(*last_due);
            let joined = runs.pop_if(|(_, run)| run.end == segment.start);
            runs.push((*last_due, joined.map_or(segment.start, |(_, run)| run.start)..segment.end));
        }
        runs.into_iter().for_each(|(due, run)| self.enqueue(due, packet.part(run)));
        self.record(at, |tally, second| tally.count(second, counts));
    }

    fn enqueue(&mut self, due: Nanos, bytes: Vec<u8>) {
        self.admitted += 1;
        self.in_flight.insert((due, self.admitted), bytes);
    }

    /// The servers that a packet is from and to, if it is between two.
    fn ends_of(&mut self, packet: &Packet<'_>) -> Option<(usize, usize)> {
        let [source, destination] = packet.addresses().map(server_at);
        let (from, to) = match self.addressing {
            Addressing::ByAddress => (source?, destination?),
            Addressing::ByPort(first) => {
                let listener = |port: u16| {
                    port.checked_sub(first).map(usize::from).filter(|&it| it < self.links.servers)
                };
                let [from, to] = ports_of(packet, &mut self.fragmented)?.map(listener);
                (from.or(source).or(destination)?, to.or(destination).or(source)?)
            }
        };
        (from != to && from.max(to) < self.links.servers).then_some((from, to))
    }
}

/// Only a datagram's first fragment has its ports.
fn ports_of(
    packet: &Packet<'_>,
    fragmented: &mut HashMap<([Ipv4Addr; 2], u16), [u16; 2]>,
) -> Option<[u16; 2]> {
    let datagram = (packet.addresses(), packet.ip.identification());
    let ports = packet.ports().or_else(|| fragmented.remove(&datagram))?;
    if packet.ip.more_fragments() {
        fragmented.insert(datagram, ports);
    }
    Some(ports)
}
