//! Both directions of one connection's datagrams.

use std::time::Duration;

use super::packet::{Body, MOST_PACKET_BYTES, OVERHEAD_BYTES, Packet, Shard};
use super::parity;
use super::receiver::{REPORT_WAITS, Receiver};
use super::sender::Sender;
use crate::link::output::Output;
use crate::time::Uptime;
use crate::timing::BORNE_LATENESS;

/// A path that has lost nothing for this long goes back to TCP, which costs less.
const LOSS_REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// Every path carries this much.
const LEAST_PACKET_BYTES: usize = 512;
/// A datagram that has no parity is sent so many times.
const COPIES: usize = 2;

/// What the connection shows of the path.
#[derive(Clone, Copy, Default)]
pub(super) struct Path {
    /// With no load.
    pub round_trip: Duration,
    /// Of either end.
    pub lateness: Duration,
    /// Datagrams never stand in for a connection that is not in good order.
    pub is_in_order: bool,
    /// Whether this server's pongs are late although both ends are on time.
    pub meets_queues: bool,
}

impl Path {
    /// How long an answer may take. More means that datagrams have stopped, or that they wait in a queue.
    fn timeout(self) -> Duration {
        2 * (REPORT_WAITS + self.round_trip + 2 * self.lateness)
    }
}

pub(super) struct Channel {
    pub sender: Sender,
    pub receiver: Receiver,
    packet_bytes: usize,
    last_number: u64,
    /// The time in a probe that has yet to be answered.
    echo: Option<u64>,
    /// When the path last lost a packet of any kind, in either direction.
    lost_at: Uptime,
    /// When the connection last lost one of this end's.
    tcp_lost_at: Uptime,
    /// Set before [`Channel::poll`].
    pub path: Path,
}

impl Channel {
    pub fn new(now: Uptime, segment_bytes: usize) -> Channel {
        let packet_bytes = segment_bytes.clamp(LEAST_PACKET_BYTES, MOST_PACKET_BYTES);
        Channel {
            sender: Sender::new(packet_bytes),
            receiver: Receiver::new(),
            packet_bytes,
            last_number: 0,
            echo: None,
            lost_at: now,
            tcp_lost_at: now,
            path: Path::default(),
        }
    }

    pub fn handle_tcp_loss(&mut self, now: Uptime) {
        (self.lost_at, self.tcp_lost_at) = (now, now);
    }

    /// When it must be polled, unless more frames come.
    pub fn due_at(&self, output: &Output) -> Uptime {
        match self.echo.is_some() || self.sender.has_block(output) {
            true => Uptime::default(),
            false => self.receiver.report_at.min(self.sender.waits_since() + self.path.timeout()),
        }
    }

    /// Blocks may then be ready at the receiver.
    pub fn handle(&mut self, now: Uptime, datagram: &[u8], output: &mut Output) {
        let Some(Packet { number, report, body }) = Packet::parse(datagram) else { return };
        if !self.receiver.admit(number) {
            return;
        }
        if self.receiver.is_newest(number) {
            self.sender.handle_report(now, report, output);
        }
        if report.lost_per_mille > 0 || self.receiver.lost_per_mille() > 0 {
            self.lost_at = now;
        }
        match body {
            Body::Report => {}
            Body::Probe(at) => {
                self.receiver.handle_probe();
                self.echo = Some(at);
            }
            Body::Echo(at) => self.handle_echo(now, Uptime(at), output),
            Body::Shard(shard) => self.receiver.handle_shard(now, shard),
        }
    }

    fn handle_echo(&mut self, now: Uptime, probed_at: Uptime, output: &mut Output) {
        let mut timeout = self.path.timeout();
        if self.path.meets_queues && !output.is_diverted {
            timeout = 2 * self.path.round_trip + BORNE_LATENESS;
            if now - probed_at >= timeout {
                self.sender.give_up(now);
            }
        }
        self.sender.handle_echo(now, probed_at, timeout, output);
    }

    /// Appends datagrams of one length, and returns that.
    pub fn poll(&mut self, now: Uptime, output: &mut Output, out: &mut Vec<u8>) -> Option<usize> {
        let is_wanted = self.path.is_in_order
            && now - self.lost_at < LOSS_REMEMBERED_FOR
            && self.tcp_lost_at >= self.sender.loss_counts_from;
        if now >= self.sender.waits_since() + self.path.timeout() {
            self.sender.stop(now, "a report was late", output);
        } else if !is_wanted {
            self.sender.stop(now, "the connection is stalled, or loses nothing", output);
        }
        if let Some(at) = self.echo.take() {
            Some(self.repeat(Body::Echo(at), OVERHEAD_BYTES, out))
        } else if is_wanted && self.sender.take_probe(now, output) {
            Some(self.repeat(Body::Probe(now.0), self.packet_bytes, out))
        } else if let Some((block, bytes, shape)) = self.sender.take_block(now, output) {
            let (report, first) = (self.receiver.take_report(), self.last_number);
            parity::encode(&bytes, shape, |bytes| {
                let index = (self.last_number - first) as usize;
                self.last_number += 1;
                let body = Body::Shard(Shard { block, shape, index, bytes });
                let packet = Packet { number: self.last_number, report, body };
                packet.write(OVERHEAD_BYTES + shape.shard_bytes, out);
            });
            Some(OVERHEAD_BYTES + shape.shard_bytes)
        } else {
            (now >= self.receiver.report_at).then(|| self.repeat(Body::Report, OVERHEAD_BYTES, out))
        }
    }

    fn repeat(&mut self, body: Body<'_>, bytes: usize, out: &mut Vec<u8>) -> usize {
        let report = self.receiver.take_report();
        for _ in 0..COPIES {
            self.last_number += 1;
            Packet { number: self.last_number, report, body }.write(bytes, out);
        }
        bytes
    }
}
