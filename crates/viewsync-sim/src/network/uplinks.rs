//! Zones whose servers share one narrow link to the other zones.
//!
//! Each uplink has a queue. While that is full, writes wait in their sockets, and connections take turns. A real one
//! would drop packets to the same end, so this one is the kinder: it causes no retransmission, and no parity.

use std::collections::VecDeque;

use super::congestion::SEGMENT_BYTES;
use super::{Arrival, Network, Packet, Socket};
use crate::agenda::{MS, Micros, SECOND};

const LONGEST_QUEUE: Micros = 100 * MS;
/// So much passes at once after a rest.
const BURST_BYTES: u64 = 32 << 10;
const HEADER_BYTES: usize = 66;
const TURN_BYTES: usize = 4 * SEGMENT_BYTES;

#[derive(Default)]
pub(super) struct Uplink {
    bytes_a_second: u64,
    busy_until: Micros,
    carried_bytes: u64,
    /// What has yet to enter the queue, by the socket that it is for.
    waiting: VecDeque<(Socket, VecDeque<Packet>)>,
}

impl Uplink {
    /// The next packet that the queue has room for, and how long it will spend there.
    fn admit(&mut self, now: Micros) -> Option<(Socket, Packet, Micros)> {
        if self.busy_until > now + LONGEST_QUEUE {
            return None;
        }
        let (to, mut packets) = self.waiting.pop_front()?;
        let packet = match packets.front_mut()? {
            Packet::For(Arrival::Bytes(data)) if data.len() > TURN_BYTES => {
                Packet::For(Arrival::Bytes(data.split_to(TURN_BYTES)))
            }
            _ => packets.pop_front()?,
        };
        if !packets.is_empty() {
            self.waiting.push_back((to, packets));
        }
        let payload = packet.bytes().map_or(0, <[u8]>::len);
        let bytes = (payload + HEADER_BYTES * payload.div_ceil(SEGMENT_BYTES).max(1)) as u64;
        let [burst, takes] = [BURST_BYTES, bytes].map(|it| it * SECOND / self.bytes_a_second);
        self.busy_until = self.busy_until.max(now.saturating_sub(burst)) + takes;
        self.carried_bytes += bytes;
        Some((to, packet, self.busy_until.saturating_sub(now)))
    }
}

impl Network {
    /// Servers are dealt among the zones in turn. Datagrams are not held up.
    pub fn narrow_uplinks(&mut self, zones: usize, bytes_a_second: u64) {
        self.uplinks.resize_with(zones, Uplink::default);
        self.uplinks.iter_mut().for_each(|it| it.bytes_a_second = bytes_a_second);
    }

    pub fn uplink_bytes(&self) -> Vec<u64> {
        self.uplinks.iter().map(|it| it.carried_bytes).collect()
    }

    /// Sends a packet on its way, by an uplink if it is for another zone.
    pub(super) fn post(&mut self, to: Socket, packet: Packet) {
        let zones = self.uplinks.len().max(1);
        let [here, there] = [to.peer(), to].map(|it| self.server_at(it) % zones);
        if here == there {
            return self.post_after(to, packet, 0);
        }
        let waiting = &mut self.uplinks[here].waiting;
        match waiting.iter_mut().find(|it| it.0 == to) {
            Some((_, packets)) => packets.push_back(packet),
            None => waiting.push_back((to, [packet].into())),
        }
        self.fill_uplinks();
    }

    /// It needs no timer, since what is in a full queue is about to arrive.
    pub(super) fn fill_uplinks(&mut self) {
        for zone in 0..self.uplinks.len() {
            while let Some((to, packet, queued)) = self.uplinks[zone].admit(self.due.now()) {
                self.post_after(to, packet, queued);
            }
        }
    }
}
