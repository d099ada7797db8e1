//! On a path that loses packets, waves and their answers travel as datagrams with parity.
//!
//! TCP finds a lost packet by a timer or by later ones, and then shrinks its window. Parity mends it on arrival.
//! Groups see none of this: their frames still arrive once and in order, or are lost with the connection. The frames
//! are cut into numbered **blocks**, which the sender keeps until they are reported. A block that parity cannot
//! mend is written to the connection, and so is everything once datagrams stop, queue or lose too much.
//!
//! Parity adds to the load. So while queues hold up pongs, it begins only on a path whose probe meets none, and what a
//! queue has dropped is no reason to begin later. Late machines are no such reason: beside real loss, they need parity.
//!
//! A datagram is no sign of life, and its loss accuses nobody. Only the connection's pings and counts judge a path.

mod channel;
mod packet;
mod parity;
mod receiver;
mod sender;
pub(super) mod state;
#[cfg(test)]
mod tests;
mod trigger;

use std::collections::VecDeque;
use std::time::Duration;

use self::channel::{Channel, Path};
pub use self::packet::{NUMBER_BYTES, TAG_BYTES};
pub use self::parity::prepare;
pub use self::state::Salt;
use super::connection::Connection;
use super::quality::Quality;
use super::{Deliver, Links, Source, TcpCounts};
use crate::action::{Action, ConnectionId};
use crate::format::Format;
use crate::slowness::Pressure;
use crate::status::Transport;
use crate::time::Uptime;
use crate::timing::BORNE_LATENESS;
use crate::wire::{self, Frame, Head, Malformed, Pieces};

/// Deadlines are looked at afresh so long before the first, since traffic has usually moved it.
const REVIEWED_EARLY_BY: Duration = Duration::from_millis(3);

impl Connection {
    pub(super) fn transport(&self) -> Transport {
        match &self.datagrams.channel {
            _ if self.output.is_diverted => Transport::Datagrams,
            Some(channel) if channel.sender.is_blocked() => Transport::UdpBlocked,
            _ => Transport::Tcp,
        }
    }

    /// Has the driver write what the channel has left for it. Returns when the channel next needs to be polled.
    fn review(&mut self, now: Uptime, id: ConnectionId, to_do: &mut VecDeque<Action>) -> Uptime {
        let Connection { datagrams, output, .. } = self;
        let Some(channel) = &datagrams.channel else { return Uptime::NEVER };
        let due_at = channel.due_at(output);
        let is_for_tcp = output.has_blocks() || !output.is_diverted && output.has_waves();
        let tells_tcp = is_for_tcp && !std::mem::replace(&mut output.announced, true);
        let tells_udp = due_at <= now && datagrams.announce();
        to_do.extend((tells_tcp || tells_udp).then_some(Action::Transmit(id)));
        if datagrams.announced { Uptime::NEVER } else { due_at }
    }
}

impl Links {
    pub fn look_for_loss(
        &mut self,
        now: Uptime,
        id: ConnectionId,
        read: impl FnOnce() -> Option<TcpCounts>,
    ) {
        if self.is_inspection_due(id) {
            self.inspect(now, id, read());
        } else if let Some(Connection { datagrams, output, tally, .. }) =
            self.connections.get_mut(&id)
            && output.has_waves()
            && datagrams.trigger.finds_loss(now, || read().map(|it| tally.add(it)))
        {
            datagrams.has_lost = true;
            datagrams.channel.iter_mut().for_each(|it| it.handle_tcp_loss(now));
        }
    }

    pub fn wants_datagrams(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|it| {
            (it.datagrams.has_lost || it.datagrams.theirs.is_some())
                && it.datagrams.channel.is_none()
                && it.format >= Format::V8
                && it.via.is_none()
        })
    }

    pub fn offer_datagrams(&mut self, now: Uptime, id: ConnectionId, mine: Salt, bytes: usize) {
        if self.wants_datagrams(id)
            && let Some(connection) = self.connections.get_mut(&id)
        {
            connection.datagrams.channel = Some(Box::new(Channel::new(now, bytes)));
            self.write(id, |output| output.push_urgent(Frame::new(&Head::Datagrams(mine))));
        }
    }

    pub(super) fn handle_offer_of_datagrams(&mut self, id: ConnectionId, theirs: Salt) {
        self.connections.entry(id).and_modify(|it| _ = it.datagrams.theirs.get_or_insert(theirs));
    }

    pub fn salt_of_peer(&self, id: ConnectionId) -> Option<Salt> {
        self.connections.get(&id)?.datagrams.theirs
    }

    pub fn handle_datagram(
        &mut self,
        now: Uptime,
        id: ConnectionId,
        datagram: &[u8],
        deliver: &mut impl Deliver,
    ) {
        let Some(Connection { datagrams, output, .. }) = self.connections.get_mut(&id) else {
            return;
        };
        let Some(channel) = &mut datagrams.channel else { return };
        channel.handle(now, datagram, output);
        self.review_datagrams_of(now, id);
        if let Err(malformed) = self.deliver_blocks(id, deliver) {
            self.close_over(now, id, malformed);
        }
    }

    pub(super) fn handle_block(
        &mut self,
        id: ConnectionId,
        number: u64,
        mut pieces: Pieces,
        deliver: &mut impl Deliver,
    ) -> Result<(), Malformed> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(()) };
        let channel = connection.datagrams.channel.as_mut();
        let (channel, piece) = channel.zip(pieces.next()).ok_or(Malformed("a stray block"))?;
        channel.receiver.handle_block(number, piece?.bytes)?;
        self.deliver_blocks(id, deliver)
    }

    fn deliver_blocks(
        &mut self,
        id: ConnectionId,
        deliver: &mut impl Deliver,
    ) -> Result<(), Malformed> {
        while let Some(connection) = self.connections.get_mut(&id)
            && let Some(block) =
                connection.datagrams.channel.as_mut().and_then(|it| it.receiver.pop())
            && let (Some(server), Some(process)) = (connection.peer.clone(), connection.process)
        {
            let (source, mut bytes) = (Source { server, process }, &block[..]);
            // Taken out, since handling a frame may close the connection.
            let mut deframer = std::mem::take(&mut connection.datagrams.deframer);
            while let Some(body) = deframer.next(&mut bytes, None)? {
                if let (Head::Group(key, message), pieces) = wire::parse(body)? {
                    deliver(self, &source, key, message, pieces)?;
                }
            }
            self.connections.entry(id).and_modify(|it| it.datagrams.deframer = deframer);
        }
        Ok(())
    }

    pub fn poll_datagrams(
        &mut self,
        now: Uptime,
        id: ConnectionId,
        out: &mut Vec<u8>,
    ) -> Option<usize> {
        let server = self.connections.get(&id)?.peer.as_ref()?;
        let peer = self.peers.get(server)?;
        let is_in_order = peer.loss.quality != Quality::Lossy && !self.is_overdue(server);
        let lateness = self.slowness.lateness(now).max(peer.lateness.said);
        let path = Path {
            round_trip: peer.fastest.unwrap_or(peer.round_trip),
            lateness,
            is_in_order,
            meets_queues: self.pressure(now) == Pressure::Common && lateness <= BORNE_LATENESS,
        };

        let Connection { datagrams, output, .. } = self.connections.get_mut(&id)?;
        let channel = datagrams.channel.as_mut()?;
        channel.path = path;
        let bytes = channel.poll(now, output, out);
        if bytes.is_none() {
            datagrams.announced = false;
            self.review_datagrams_of(now, id);
        } else if std::mem::take(&mut output.awaited) {
            self.notices.push_back(super::Notice::Drained);
        }
        bytes
    }

    fn review_datagrams_of(&mut self, now: Uptime, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id) {
            let due_at = connection.review(now, id, &mut self.actions);
            self.datagrams_due_at = self.datagrams_due_at.min(due_at);
        }
    }

    pub(super) fn review_datagrams(&mut self, now: Uptime) {
        if now + REVIEWED_EARLY_BY >= self.datagrams_due_at {
            let all = self.connections.iter_mut();
            let due = all.map(|(&id, it)| it.review(now, id, &mut self.actions));
            self.datagrams_due_at = due.min().unwrap_or(Uptime::NEVER);
        }
    }
}
