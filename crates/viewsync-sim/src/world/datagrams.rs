//! The UDP socket beside a connection, as the real runtime drives it. Nobody forges here, so nothing is sealed.

use viewsync_proto::TcpCounts;

use super::{Task, World};
use crate::agenda::{MS, Micros, NEVER, SECOND};
use crate::marks;
use crate::network::{Host, Socket};

/// What goes wrong with its datagrams, while the world [spoils them](World::spoils_udp).
pub(super) struct Udp {
    /// From when all that it sends is dropped, as by a firewall, and until when.
    blocked: std::ops::Range<Micros>,
    /// So many in a thousand are lost beside those that the path loses, singly and in whole writes.
    lost_per_mille: u64,
}

impl World {
    /// Bytes have arrived on this socket, or are about to leave it.
    pub(super) fn tend_udp(&mut self, socket: Socket) {
        let (now, server) = (self.now(), self.network.server_at(socket));
        let Some(Some(handle)) = self.handles.get_mut(socket.index()) else { return };
        let Some(process) = &mut self.servers[server].process else { return };
        // Half of the connections begin with a loss, so that datagrams meet every other fault.
        let first_loss = u32::from(self.layout.lossy && socket.index() & 2 == 0);
        process.node.look_for_loss(process.clock(now), handle.connection, || {
            let kernel = self.network.tcp_info(socket);
            Some(TcpCounts { retransmitted: kernel.retransmitted + first_loss, ..kernel })
        });
        if !process.node.wants_datagrams(handle.connection) {
            return;
        }
        let mut udp = Udp { blocked: NEVER..NEVER, lost_per_mille: 0 };
        let mut segment_bytes = 1448;
        if self.layout.lossy {
            let from = now + self.dice.spread(1, 10 * SECOND);
            if self.dice.one_in(3) {
                udp.blocked = from..from + self.dice.spread(MS, 100 * SECOND);
            }
            udp.lost_per_mille = self.dice.pick(&[0, 10, 40]);
            segment_bytes = self.dice.pick(&[512, segment_bytes]);
        }
        handle.udp = Some(udp);
        process.node.offer_datagrams(process.clock(now), handle.connection, [0; 2], segment_bytes);
    }

    pub(super) fn send_datagrams(&mut self, socket: Socket) {
        let now = self.now();
        let [from, to] = [socket, socket.peer()].map(|it| self.network.server_at(it));
        let Some(Some(handle)) = self.handles.get(socket.index()) else { return };
        let Some((udp, process)) = handle.udp.as_ref().zip(self.servers[from].process.as_mut())
        else {
            return;
        };
        let (clock, mut batch) = (process.clock(now), Vec::new());
        while process.node.salt_of_peer(handle.connection).is_some()
            && let Some(length) = process.node.poll_datagrams(clock, handle.connection, &mut batch)
        {
            let lost = if self.spoils_udp { udp.lost_per_mille } else { 0 };
            let is_lost =
                self.spoils_udp && udp.blocked.contains(&now) || self.dice.per_mille(lost);
            for datagram in std::mem::take(&mut batch).chunks(length).filter(|_| !is_lost) {
                if !self.dice.per_mille(lost) {
                    for at in self.network.datagram_arrivals(from, to, length) {
                        let (socket, bytes) = (socket.peer(), datagram.to_vec());
                        self.agenda.at(at, Task::Datagram { socket, bytes });
                    }
                }
            }
        }
    }

    pub(super) fn on_datagram(&mut self, socket: Socket, bytes: Vec<u8>) {
        let (now, server) = (self.now(), self.network.server_at(socket));
        let Some(Some(handle)) = self.handles.get(socket.index()) else { return };
        let Some(process) = &mut self.servers[server].process else { return };
        if self.network.host(server) == Host::Paused {
            // It waits in the socket, or finds that full.
            if !self.dice.one_in(4) {
                self.agenda.after(self.dice.spread(MS, SECOND), Task::Datagram { socket, bytes });
            }
        } else if !self.network.is_severed(socket) {
            marks::attribute(now, server);
            process.node.handle_datagram(process.clock(now), handle.connection, &bytes);
            self.touched(server);
        }
    }
}
