//! What a driver does for a relay: it copies bytes between two connections.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use viewsync_proto::{Closed, ConnectionId, Pass};

use super::World;
use crate::marks::{self, detail};
use crate::network::{Arrival, Socket};

/// One of a relay's two sockets.
struct Half {
    other: Socket,
    connection: ConnectionId,
    unwritten: VecDeque<Bytes>,
}

#[derive(Default)]
pub(super) struct Splices {
    /// What a relay will find first on each of these sockets.
    passes: BTreeMap<Socket, Pass>,
    /// For the far end of a relayed connection, the server whose certificate it sees.
    callers: BTreeMap<Socket, usize>,
    halves: BTreeMap<Socket, Half>,
}

impl Splices {
    pub fn show_pass(&mut self, dialled: Socket, pass: Pass) {
        self.passes.insert(dialled.peer(), pass);
    }

    pub fn caller_behind(&self, socket: Socket) -> Option<usize> {
        self.callers.get(&socket).copied()
    }
}

impl World {
    /// The server that relays between these two, as the first one's status names it.
    pub fn relay_between(&self, server: usize, peer: usize) -> Option<usize> {
        let process = self.servers[server].process.as_ref()?;
        let peers = process.node.peers(process.clock(self.now()));
        let via = peers.into_iter().find(|it| it.server == self.servers[peer].name)?.via?;
        Some(self.server_named(&via))
    }

    /// How many connections have been attempted so far.
    pub fn dials(&self) -> usize {
        self.network.dials()
    }

    /// Deals with what arrives for a splice. Anything else is handed back.
    pub(super) fn relay(&mut self, socket: Socket, arrival: Arrival) -> Option<Arrival> {
        let server = self.network.server_at(socket);
        if let Some(pass) = self.splices.passes.remove(&socket) {
            self.begin_splice(server, socket, pass);
            return None;
        }
        let Some(&Half { other, connection, .. }) = self.splices.halves.get(&socket) else {
            return Some(arrival);
        };
        match arrival {
            Arrival::Accepted | Arrival::Connected => {}
            Arrival::Bytes(bytes) => {
                self.splices.halves.entry(other).and_modify(|it| it.unwritten.push_back(bytes));
                self.flush_splice(other);
                if self.is_running(self.network.server_at(socket.peer())) {
                    self.transmit(socket.peer());
                }
            }
            Arrival::Closed(_) => {
                self.splices.halves.retain(|it, _| ![socket, other].contains(it));
                self.network.close(other);
                let now = self.now();
                let process = self.process(server);
                process.node.handle_closed(process.clock(now), connection, Closed::Broken);
                self.touched(server);
            }
        }
        None
    }

    fn begin_splice(&mut self, server: usize, socket: Socket, pass: Pass) {
        marks::attribute(self.now(), server);
        let Some((connection, callee)) = self.process(server).node.begin_splice(pass) else {
            return self.network.close(socket);
        };
        let caller = self.network.server_at(socket.peer());
        detail!("splices {} to {callee}", marks::server_name(caller));
        let onward = self.network.dial(server, self.server_named(&callee));
        self.splices.callers.insert(onward.peer(), caller);
        for (one, other) in [(socket, onward), (onward, socket)] {
            self.splices.halves.insert(one, Half { other, connection, unwritten: VecDeque::new() });
        }
        self.touched(server);
    }

    pub(super) fn flush_splice(&mut self, socket: Socket) {
        if let Some(half) = self.splices.halves.get_mut(&socket) {
            self.network.write(socket, &mut half.unwritten);
        }
    }

    pub(super) fn spliced_sockets(&self, server: usize) -> Vec<Socket> {
        let sockets = self.splices.halves.keys().copied();
        sockets.filter(|&socket| self.network.server_at(socket) == server).collect()
    }

    /// This server's process has ended.
    pub(super) fn forget_splices(&mut self, server: usize) {
        self.splices.halves.retain(|&socket, _| self.network.server_at(socket) != server);
    }
}
