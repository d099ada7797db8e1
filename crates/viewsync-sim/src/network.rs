//! A network that behaves like TCP, as far as a process can tell.
//!
//! A connection is two ordered byte streams with bounded buffers. A cut stalls a stream and loses
//! nothing; a reset or a crash loses some tail of it, often all that has not been read. Lost packets
//! show as delays and retransmissions.

mod congestion;
mod datagrams;
mod uplinks;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, Bytes};
use viewsync_proto::Closed;

pub use self::congestion::TcpCounts;
use self::congestion::{Congestion, LONGEST_TIMEOUT, Route, SYN_TIMEOUT};
use self::uplinks::Uplink;
use crate::agenda::{Agenda, MS, Micros, SECOND};
use crate::dice::Dice;

/// What the network is like when nothing is wrong with it.
#[derive(Debug, Clone, Copy)]
pub struct Wiring {
    /// The least time from a write to its arrival.
    pub latency: Micros,
    /// The most that is added to that, at random.
    pub jitter: Micros,
    /// How much a connection takes before its writer has to wait.
    pub buffer_bytes: usize,
    /// Whether a connection takes a while to notice that a cut has healed, as TCP does.
    pub backs_off: bool,
    /// So many segments in a thousand arrive twice, which only the kernel's counts show.
    pub doubled_per_mille: u64,
}

/// The state of one direction between two servers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Path {
    /// Packets pass.
    Open,
    /// Packets pass, this much later.
    Slow(Micros),
    /// So many packets in a thousand are lost, and TCP sends them again.
    Lossy(u64),
    /// Packets are dropped.
    Cut,
    /// Packets are dropped, and a firewall refuses dials just as if the process were dead.
    Rejecting,
    /// Small packets pass. A large one is dropped, and holds up all that follows it on its connection.
    Narrow,
}

/// The largest write that a [`Path::Narrow`] carries.
const NARROW_BYTES: usize = 1_400;

impl Path {
    pub(crate) fn passes(self) -> bool {
        matches!(self, Path::Open | Path::Slow(_) | Path::Lossy(_))
    }

    fn delay(self) -> Option<Micros> {
        match self {
            Path::Slow(extra) => Some(extra),
            Path::Lossy(_) => Some(LONGEST_TIMEOUT),
            _ => None,
        }
    }

    fn extra(self) -> Micros {
        if let Path::Slow(extra) = self { extra } else { 0 }
    }

    fn lost_per_mille(self) -> u64 {
        if let Path::Lossy(lost) = self { lost } else { 0 }
    }

    fn carries(self, packet: &Packet) -> bool {
        let is_small = packet.bytes().is_none_or(|bytes| bytes.len() <= NARROW_BYTES);
        self.passes() || self == Path::Narrow && is_small
    }
}

/// What a packet finds at a server's address.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Host {
    Running,
    /// The kernel completes handshakes and fills buffers, but nobody reads.
    Paused,
    /// The kernel refuses dials and resets old connections.
    NoProcess,
    /// Nothing answers.
    Vanished,
}

/// One end of a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Socket(usize);

impl Socket {
    pub fn index(self) -> usize {
        self.0
    }

    pub fn peer(self) -> Socket {
        Socket(self.0 ^ 1)
    }
}

/// What a process finds on a socket.
pub(crate) enum Arrival {
    Accepted,
    Connected,
    Bytes(Bytes),
    Closed(Closed),
}

enum Packet {
    Syn,
    For(Arrival),
}

impl Packet {
    fn bytes(&self) -> Option<&[u8]> {
        if let Packet::For(Arrival::Bytes(data)) = self { Some(data) } else { None }
    }
}

#[derive(Default)]
struct End {
    server: usize,
    open: bool,
    /// On their way to this end, with the time at which each is due.
    inbound: VecDeque<(Micros, Packet)>,
    /// Bytes written towards this end that its process has not read.
    unread: usize,
    scheduled: bool,
    /// Bytes were lost, so none that are written later may arrive.
    severed: bool,
    /// Since when a cut has been holding up `inbound`.
    cut_since: Option<Micros>,
    /// The state of the kernel that sends to this end.
    congestion: Congestion,
}

pub(crate) struct Network {
    wiring: Wiring,
    dice: Dice,
    hosts: Vec<Host>,
    paths: Vec<Path>,
    /// For each path, the times at which it ceased to be slow, and what it had added.
    past_delays: Vec<Vec<(Micros, Micros)>>,
    ends: Vec<End>,
    /// By zone. There are none while the links between zones have no limit.
    uplinks: Vec<Uplink>,
    /// Sockets that need [`Network::receive`], and when.
    pub due: Agenda<Socket>,
}

impl Network {
    pub fn new(servers: usize, wiring: Wiring, dice: Dice) -> Network {
        Network {
            wiring,
            dice,
            hosts: vec![Host::NoProcess; servers],
            paths: vec![Path::Open; servers * servers],
            past_delays: vec![Vec::new(); servers * servers],
            ends: Vec::new(),
            uplinks: Vec::new(),
            due: Agenda::new(),
        }
    }

    pub fn host(&self, server: usize) -> Host {
        self.hosts[server]
    }

    pub fn path(&self, from: usize, to: usize) -> Path {
        self.paths[from * self.hosts.len() + to]
    }

    /// The most that this path has added to a packet's time since then.
    fn longest_delay(&self, from: usize, to: usize, since: Micros) -> Micros {
        let past = self.past_delays[from * self.hosts.len() + to].iter();
        let past = past.filter(|(ended, _)| *ended >= since).map(|it| it.1);
        past.chain(self.path(from, to).delay()).max().unwrap_or(0)
    }

    /// The same for a round trip between two servers, direct or through any one relay.
    pub fn longest_round_trip(&self, one: usize, other: usize, since: Micros) -> Micros {
        let trip = |a, b| self.longest_delay(a, b, since) + self.longest_delay(b, a, since);
        (0..self.hosts.len()).map(|relay| trip(one, relay) + trip(relay, other)).max().unwrap_or(0)
    }

    pub fn dials(&self) -> usize {
        self.ends.len() / 2
    }

    pub fn server_at(&self, socket: Socket) -> usize {
        self.ends[socket.0].server
    }

    /// Whether all that is sent to this socket from now on is lost.
    pub fn is_severed(&self, socket: Socket) -> bool {
        self.ends[socket.0].severed
    }

    /// What the kernel would say of all that this socket has sent.
    pub fn tcp_counts(&self, socket: Socket) -> TcpCounts {
        self.ends[socket.peer().0].congestion.counts
    }

    /// The same as a driver reports it. Nothing is acknowledged on a path that is dead in either direction, or by a
    /// machine that is off. On a slow one, a running peer's answer comes with the acknowledgement.
    pub fn tcp_info(&self, socket: Socket) -> viewsync_proto::TcpCounts {
        let (from, to) = (self.server_at(socket), self.server_at(socket.peer()));
        let (there, back, end) =
            (self.path(from, to), self.path(to, from), &self.ends[socket.peer().0]);
        let is_unacknowledged = self.hosts[to] == Host::Vanished
            || !back.passes() && back != Path::Narrow
            || end.inbound.iter().any(|(_, packet)| !there.carries(packet))
            || self.hosts[to] == Host::Running && there.extra() + back.extra() > 0
            || end.congestion.is_retransmitting();
        viewsync_proto::TcpCounts {
            sent: end.congestion.counts.segments as u32,
            retransmitted: end.congestion.counts.retransmissions as u32,
            duplicates: (end.congestion.counts.segments * self.wiring.doubled_per_mille / 1000)
                as u32,
            in_flight: is_unacknowledged.into(),
            last_acknowledged: Duration::from_secs(is_unacknowledged.into()),
            is_retransmitting: is_unacknowledged,
        }
    }

    /// The counts, summed over every connection that one server has had with another.
    pub fn tcp_counts_between(&self, from: usize, to: usize) -> TcpCounts {
        let sockets = self.sockets_of(from).into_iter();
        let counts =
            sockets.filter(|it| self.server_at(it.peer()) == to).map(|it| self.tcp_counts(it));
        counts.fold(TcpCounts::default(), |sum, it| TcpCounts {
            segments: sum.segments + it.segments,
            retransmissions: sum.retransmissions + it.retransmissions,
        })
    }

    pub fn dial(&mut self, from: usize, to: usize) -> Socket {
        for (server, open) in [(from, true), (to, false)] {
            self.ends.push(End { server, open, ..End::default() });
        }
        let socket = Socket(self.ends.len() - 2);
        self.post(socket.peer(), Packet::Syn);
        socket
    }

    /// Takes from the front of `chunks` as much as the connection has room for.
    pub fn write(&mut self, socket: Socket, chunks: &mut VecDeque<Bytes>) {
        let to = socket.peer();
        let room = self.wiring.buffer_bytes - self.ends[to.0].unread;
        let size = chunks.iter().map(Bytes::len).sum::<usize>().min(room);
        let mut data = Vec::with_capacity(size);
        while let Some(chunk) = chunks.front_mut() {
            let taken = chunk.len().min(size - data.len());
            data.extend_from_slice(&chunk[..taken]);
            chunk.advance(taken);
            if !chunk.is_empty() {
                break;
            }
            chunks.pop_front();
        }
        if size > 0 {
            self.ends[to.0].unread += size;
            self.post(to, Packet::For(Arrival::Bytes(data.into())));
        }
    }

    /// Closes one end. What it wrote still arrives, unless the close turns into a reset.
    pub fn close(&mut self, socket: Socket) {
        if std::mem::take(&mut self.ends[socket.0].open) {
            if self.dice.one_in(2) {
                self.lose_tail(socket.peer());
            }
            self.post(socket.peer(), Packet::For(Arrival::Closed(Closed::Broken)));
        }
    }

    /// Resets every connection between two servers, as a confused middlebox would.
    pub fn reset(&mut self, one: usize, other: usize) {
        for socket in self.sockets_of(one) {
            if self.server_at(socket.peer()) == other && self.ends[socket.0].open {
                for end in [socket, socket.peer()] {
                    self.lose_tail(end);
                    self.post(end, Packet::For(Arrival::Closed(Closed::Broken)));
                }
            }
        }
    }

    /// Loses all that one server has written and the other has not read, and all that follows it.
    /// The caller must see to it that the connections then end, as TCP would.
    pub fn lose_all(&mut self, from: usize, to: Option<usize>) {
        for socket in self.sockets_of(from) {
            if self.ends[socket.0].open && to.is_none_or(|to| self.server_at(socket.peer()) == to) {
                self.keep_only(socket.peer(), 0);
            }
        }
    }

    pub fn set_host(&mut self, server: usize, host: Host) {
        self.hosts[server] = host;
        for socket in self.sockets_of(server) {
            match host {
                Host::NoProcess => self.close(socket),
                Host::Vanished if std::mem::take(&mut self.ends[socket.0].open) => {
                    self.lose_tail(socket.peer());
                }
                Host::Vanished | Host::Running | Host::Paused => {}
            }
            let delay = self.dice.between(0, self.wiring.latency);
            self.schedule(socket, delay);
        }
    }

    pub fn set_path(&mut self, from: usize, to: usize, path: Path) {
        let index = from * self.hosts.len() + to;
        self.past_delays[index].extend(self.paths[index].delay().map(|it| (self.due.now(), it)));
        if std::mem::replace(&mut self.paths[index], path).passes() || !path.passes() {
            return;
        }
        let now = self.due.now();
        for socket in self.sockets_of(to) {
            if self.server_at(socket.peer()) == from {
                // TCP backs off, so the longer a cut has lasted, the later a sender tries again.
                let stalled = self.ends[socket.0].cut_since.take().map_or(0, |since| now - since);
                let delay = self.dice.spread(1, stalled.clamp(MS, SECOND));
                self.schedule(socket, if self.wiring.backs_off { delay } else { 0 });
            }
        }
    }

    /// What has reached a socket that [`Network::due`] named. The peer may have room afterwards.
    pub fn receive(&mut self, socket: Socket) -> Option<Arrival> {
        self.fill_uplinks();
        self.ends[socket.0].scheduled = false;
        let (from, to) = (self.server_at(socket.peer()), self.server_at(socket));
        let (path, host, now) = (self.path(from, to), self.hosts[to], self.due.now());
        let end = &mut self.ends[socket.0];
        let (due, packet) = end.inbound.front()?;
        let is_syn = matches!(packet, Packet::Syn);
        if *due > now {
            self.schedule(socket, 0);
            return None;
        }
        if is_syn && path == Path::Rejecting {
            self.answer_and_forget(socket, Closed::Refused);
            return None;
        }
        // A firewall's own refusals reach the caller, even if it rejects both directions.
        let is_refusal = matches!(packet, Packet::For(Arrival::Closed(Closed::Refused)));
        if !(path.carries(packet) || is_refusal && path == Path::Rejecting) {
            end.cut_since.get_or_insert(now);
            return None;
        }
        if is_syn && self.dice.per_mille(path.lost_per_mille()) {
            end.inbound[0].0 = now + SYN_TIMEOUT;
            self.schedule(socket, 0);
            return None;
        }
        match (host, is_syn) {
            (Host::Vanished, _) => return None,
            (Host::NoProcess, true) => self.answer_and_forget(socket, Closed::Refused),
            (_, true) => {
                end.open = true;
                end.inbound[0].1 = Packet::For(Arrival::Accepted);
                self.post(socket.peer(), Packet::For(Arrival::Connected));
                self.schedule(socket, 0);
            }
            _ if !end.open => self.answer_and_forget(socket, Closed::Broken),
            (Host::Paused, false) => {}
            _ => return self.hand_over(socket),
        }
        None
    }

    fn hand_over(&mut self, socket: Socket) -> Option<Arrival> {
        let (from, to) = (self.server_at(socket.peer()), self.server_at(socket));
        let path = self.path(from, to);
        let route = Route {
            round_trip: 2 * self.wiring.latency + self.wiring.jitter,
            lost_per_mille: path.lost_per_mille(),
            acks_lost_per_mille: self.path(to, from).lost_per_mille(),
        };
        let end = &mut self.ends[socket.0];
        // A read takes all that has arrived. Otherwise splits would wear the stream down to crumbs.
        let now = self.due.now();
        let is_ready = |(due, packet): &&(Micros, Packet)| {
            *due <= now && packet.bytes().is_some() && path.carries(packet)
        };
        if let count @ 2.. = end.inbound.iter().take_while(is_ready).count() {
            let parts = end.inbound.range(..count).filter_map(|(_, packet)| packet.bytes());
            let joined = parts.collect::<Vec<_>>().concat();
            end.inbound.drain(..count);
            end.inbound.push_front((now, Packet::For(Arrival::Bytes(joined.into()))));
        }
        let waiting = end.inbound.front()?.1.bytes().map_or(0, <[u8]>::len);
        let held_up = end.congestion.send(waiting, route, now, &mut self.dice);
        let arrival = match end.inbound.front_mut()? {
            (due, Packet::For(Arrival::Bytes(data))) if held_up.is_some() => {
                let (passed, until) = held_up?;
                *due = until;
                let passed = data.split_to(passed);
                if passed.is_empty() {
                    self.schedule(socket, 0);
                    return None;
                }
                Arrival::Bytes(passed)
            }
            (_, Packet::For(Arrival::Bytes(data)))
                if data.len() > 1
                    && path.passes()
                    && route.is_lossless()
                    && self.dice.one_in(12) =>
            {
                Arrival::Bytes(data.split_to(1 + self.dice.below(data.len() - 1)))
            }
            _ => match end.inbound.pop_front()?.1 {
                Packet::For(arrival) => arrival,
                Packet::Syn => unreachable!("the kernel answers these"),
            },
        };
        match &arrival {
            Arrival::Bytes(data) => end.unread -= data.len(),
            Arrival::Closed(_) => end.open = false,
            Arrival::Accepted | Arrival::Connected => {}
        }
        let delay = self.dice.between(0, self.wiring.latency / 8);
        self.schedule(socket, delay);
        Some(arrival)
    }

    /// The kernel's reply to packets that no process will read.
    fn answer_and_forget(&mut self, socket: Socket, how: Closed) {
        self.ends[socket.0].inbound.clear();
        if self.ends[socket.peer().0].open {
            self.post(socket.peer(), Packet::For(Arrival::Closed(how)));
        }
    }

    fn lose_tail(&mut self, socket: Socket) {
        let some = self.dice.below(self.ends[socket.0].inbound.len() + 1);
        let keep = self.dice.pick(&[0, some, some]);
        self.keep_only(socket, keep);
    }

    /// Of the writes on their way to this end, only so many arrive, the last perhaps in part.
    fn keep_only(&mut self, socket: Socket, mut keep: usize) {
        self.ends[socket.0].inbound.retain_mut(|(_, packet)| {
            let Packet::For(Arrival::Bytes(data)) = packet else { return true };
            if keep == 1 && self.dice.one_in(2) {
                data.truncate(1 + self.dice.below(data.len()));
            }
            let kept = keep > 0;
            keep = keep.saturating_sub(1);
            kept
        });
        self.ends[socket.0].severed = true;
    }

    fn post_after(&mut self, to: Socket, packet: Packet, queued: Micros) {
        if self.ends[to.0].severed && packet.bytes().is_some() {
            return;
        }
        let extra = self.path(self.server_at(to.peer()), self.server_at(to)).extra();
        let delay = self.wiring.latency + self.dice.between(0, self.wiring.jitter) + extra;
        self.ends[to.0].inbound.push_back((self.due.now() + queued + delay, packet));
        if self.ends[to.0].inbound.len() == 1 {
            self.schedule(to, 0);
        }
    }

    fn schedule(&mut self, socket: Socket, not_before: Micros) {
        let end = &mut self.ends[socket.0];
        if let Some(&(due, _)) = end.inbound.front()
            && !std::mem::replace(&mut end.scheduled, true)
        {
            self.due.at(due.max(self.due.now() + not_before), socket);
        }
    }

    fn sockets_of(&self, server: usize) -> Vec<Socket> {
        (0..self.ends.len())
            .map(Socket)
            .filter(|socket| self.server_at(*socket) == server)
            .collect()
    }
}
