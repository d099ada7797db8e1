//! What a driver does for [datagrams](crate::datagrams). One that does none of it gets TCP alone.

use super::Node;
use crate::action::ConnectionId;
use crate::link::TcpCounts;
use crate::link::datagrams::Salt;
use crate::time::Time;

impl Node {
    /// Call before [`Node::poll_transmit`]. The counts are seldom `read`: at most fifty times a second for loss, and
    /// while a ping is late. Without them, a dead machine gets as long as a paused process.
    pub fn look_for_loss(
        &mut self,
        now: Time,
        connection: ConnectionId,
        read: impl FnOnce() -> Option<TcpCounts>,
    ) {
        self.touched |= self.links.is_inspection_due(connection);
        self.links.look_for_loss(self.uptime(now), connection, read);
    }

    /// Ask after that, and after [`Node::handle_bytes`]. If so, open a UDP socket between the connection's own two
    /// addresses and ports, and call [`Node::offer_datagrams`].
    pub fn wants_datagrams(&self, connection: ConnectionId) -> bool {
        self.links.wants_datagrams(connection)
    }

    /// Tells the peer that this end takes datagrams. None that it sends is longer than `segment_bytes`.
    pub fn offer_datagrams(
        &mut self,
        now: Time,
        connection: ConnectionId,
        mine: Salt,
        segment_bytes: usize,
    ) {
        self.touched = true;
        self.links.offer_datagrams(self.uptime(now), connection, mine, segment_bytes);
    }

    /// What came with the peer's offer. Datagrams may be sent and received once both ends have made theirs.
    pub fn salt_of_peer(&self, connection: ConnectionId) -> Option<Salt> {
        self.links.salt_of_peer(connection)
    }

    /// A datagram has arrived, and the driver has made sure that it is the peer's. It may be late, or a replay.
    pub fn handle_datagram(&mut self, now: Time, connection: ConnectionId, datagram: &[u8]) {
        let (uptime, (links, mut deliver)) = (self.uptime(now), self.receive(now));
        links.handle_datagram(uptime, connection, datagram, &mut deliver);
    }

    /// Appends datagrams of one length, under 64 KiB in all, and returns that length. After an
    /// [`Action::Transmit`](crate::Action::Transmit), call it until there are none, and then [`Node::poll_transmit`].
    pub fn poll_datagrams(
        &mut self,
        now: Time,
        connection: ConnectionId,
        out: &mut Vec<u8>,
    ) -> Option<usize> {
        let deadline = self.next_deadline();
        let length = self.links.poll_datagrams(self.uptime(now), connection, out);
        self.touched |= self.next_deadline() < deadline || !self.links.actions.is_empty();
        length
    }
}
