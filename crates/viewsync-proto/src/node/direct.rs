//! Messages to one server, and how long to wait for its answer.

use std::time::Duration;

use bytes::Bytes;

use super::Node;
use crate::action::{ConnectionId, GroupId};
use crate::link::{Direct, Reach};
use crate::name::Name;
use crate::time::Time;
use crate::wire::Envelope;

impl Node {
    /// Whether a direct message could be sent to this server, which is dialled if need be. Ask again
    /// while waiting for a reply: that is how a server that has fallen silent is noticed.
    pub fn reach(&mut self, now: Time, server: &Name) -> Reach {
        self.touched = true;
        self.links.reach(self.uptime(now), server)
    }

    /// The same, for a request that has yet to be sent. That also waits while the other side may be hanging up.
    pub fn reach_for_request(&mut self, now: Time, server: &Name) -> Reach {
        self.touched = true;
        self.links.reach_for_request(self.uptime(now), server)
    }

    /// Whether so little waits to go out on this connection that a request may be sent, or taken from it.
    pub fn has_room_for_request(&self, on: ConnectionId) -> bool {
        self.links.has_room_for_request(on)
    }

    /// Whether so many more bytes would leave at most 15 MiB waiting to go out on this connection.
    pub fn has_room_for_message(&self, on: ConnectionId, bytes: usize) -> bool {
        self.links.has_room_for_message(on, bytes)
    }

    /// Sends a direct message on an open connection. It is lost only if the connection is, or if it is
    /// one-way and there is no [room](Node::has_room_for_message). A reply is always kept, so the caller
    /// must take a request only while there is [room for one](Node::has_room_for_request).
    pub fn send_direct(
        &mut self,
        now: Time,
        on: ConnectionId,
        envelope: Envelope,
        payload: &Bytes,
    ) {
        self.touched = true;
        self.links.send_direct(self.uptime(now), on, envelope, payload);
    }

    /// The next direct message that has arrived. Take them all after each [`Node::handle_bytes`].
    pub fn poll_direct(&mut self) -> Option<Direct> {
        self.links.directs.pop_front()
    }

    /// How late this server's timers or its peers' answers have lately been, more than once in a row.
    pub fn lateness(&self, now: Time) -> Duration {
        self.links.lateness(self.uptime(now))
    }

    /// How long this server's wake-ups wait for a processor, on average. It is the sign to batch more.
    pub fn steady_lateness(&self) -> Duration {
        self.links.slowness.steady_lateness()
    }

    /// How long a member of this group may now take to answer: its `evict_after`, or more while things are slow.
    pub fn timeout(&mut self, now: Time, group: GroupId) -> Option<Duration> {
        let (group, cx) = self.groups.get_mut(&group)?.split(now, &mut self.host, &mut self.links);
        Some(group.timeout(&cx))
    }

    /// The quickest round trip on the present connection to this server, or zero if there is none.
    pub fn distance(&self, server: &Name) -> Duration {
        self.links.distance(server)
    }
}
