//! Direct messages as the node reaches them: each channel's queue, and each connection's open requests.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use viewsync_proto::{ConnectionId, Direct, Envelope, Name, Reach, Time};

use super::State;
use crate::error::AskError;

/// What may wait for an application that does not read a channel. Beyond it, messages are declined.
const INBOX_BYTES: usize = 32 << 20;
const OVERHEAD_BYTES: usize = 128;

/// `None` if the request is to be sent again.
type Outcome = Option<Result<Bytes, AskError>>;

#[derive(Default)]
pub(super) struct Channels {
    inboxes: HashMap<u64, (mpsc::UnboundedSender<Arrival>, Arc<Semaphore>)>,
    last_request: u64,
    /// Requests from this server to itself.
    own: Calls,
}

/// Who waits on one connection. Dropping it tells them all that the connection has ended.
#[derive(Default)]
pub(crate) struct Calls {
    to_open: Vec<oneshot::Sender<()>>,
    askers: HashMap<u64, oneshot::Sender<Outcome>>,
    /// The requests made since the connection last took bytes from the node. None of them has left.
    pub unsent: Vec<u64>,
}

/// A message in an inbox.
pub(crate) struct Arrival {
    pub from: Name,
    pub payload: Bytes,
    /// For a request: its connection, unless it is from this server, and its number.
    pub reply_to: Option<(Option<ConnectionId>, u64)>,
    _room: OwnedSemaphorePermit,
}

/// What came of trying to send a request.
pub(crate) enum Placed {
    Sent {
        on: Option<ConnectionId>,
        reply: oneshot::Receiver<Outcome>,
    },
    /// This ends when the dial does, either way.
    Dialling(oneshot::Receiver<()>),
    /// Too much is waiting to go out already.
    NoRoom,
    Unreachable,
}

impl Channels {
    fn deliver(
        &mut self,
        channel: u64,
        from: Name,
        payload: Bytes,
        reply_to: Option<(Option<ConnectionId>, u64)>,
    ) -> Option<()> {
        let (inbox, room) = self.inboxes.get(&channel)?;
        let bytes = (payload.len() + OVERHEAD_BYTES) as u32;
        let _room = room.clone().try_acquire_many_owned(bytes).ok()?;
        inbox.send(Arrival { from, payload, reply_to, _room }).ok()
    }
}

impl Calls {
    fn conclude(&mut self, envelope: Envelope, payload: Bytes) {
        let (number, result) = match envelope {
            Envelope::Reply(number) => (number, Some(Ok(payload))),
            Envelope::Declined(number) => (number, Some(Err(AskError::NotDelivered))),
            Envelope::Dropped(number) => (number, Some(Err(AskError::NoReply))),
            Envelope::Deferred(number) => (number, None),
            Envelope::OneWay(_) | Envelope::Request(..) => return,
        };
        self.askers.remove(&number).map(|asker| asker.send(result));
    }
}

impl Drop for Calls {
    fn drop(&mut self) {
        for number in std::mem::take(&mut self.unsent) {
            self.conclude(Envelope::Declined(number), Bytes::new());
        }
    }
}

impl State {
    pub fn open_channel(&mut self, channel: u64) -> mpsc::UnboundedReceiver<Arrival> {
        let (inbox, arrivals) = mpsc::unbounded_channel();
        if self.channels.inboxes.len() == self.channels.inboxes.capacity() {
            self.channels.inboxes.retain(|_, (inbox, _)| !inbox.is_closed());
        }
        self.channels.inboxes.insert(channel, (inbox, Arc::new(Semaphore::new(INBOX_BYTES))));
        arrivals
    }

    /// Hands on the direct messages that a read from this connection has brought.
    pub fn take_directs(&mut self, now: Time, id: ConnectionId) {
        if let Some(link) = self.links.get_mut(&id)
            && !link.calls.to_open.is_empty()
            && self.node.is_open(id)
        {
            link.calls.to_open.clear();
        }
        while let Some(Direct { from, connection, envelope, payload }) = self.node.poll_direct() {
            match envelope {
                Envelope::OneWay(channel) => {
                    self.channels.deliver(channel, from, payload, None);
                }
                Envelope::Request(channel, number) => {
                    let reply_to = Some((Some(connection), number));
                    if self.channels.deliver(channel, from, payload, reply_to).is_none() {
                        self.reply(now, Some(connection), Envelope::Declined(number), Bytes::new());
                    }
                }
                _ => {
                    if let Some(link) = self.links.get_mut(&connection) {
                        link.calls.conclude(envelope, payload);
                    }
                }
            }
        }
    }

    pub fn send_one_way(&mut self, now: Time, me: &Name, to: &Name, channel: u64, payload: Bytes) {
        if to == me {
            self.channels.deliver(channel, me.clone(), payload, None);
        } else if let Reach::Open(id) = self.node.reach(now, to) {
            self.node.send_direct(now, id, Envelope::OneWay(channel), &payload);
        }
    }

    pub fn ask(
        &mut self,
        now: Time,
        me: &Name,
        to: &Name,
        channel: u64,
        payload: &Bytes,
    ) -> Placed {
        self.channels.last_request += 1;
        let (number, (asker, reply)) = (self.channels.last_request, oneshot::channel());
        if to == me {
            let reply_to = Some((None, number));
            if self.channels.deliver(channel, me.clone(), payload.clone(), reply_to).is_none() {
                return Placed::Unreachable;
            }
            self.channels.own.askers.insert(number, asker);
            return Placed::Sent { on: None, reply };
        }
        let reach = self.node.reach_for_request(now, to);
        let (Reach::Open(id) | Reach::Dialling(id)) = reach else { return Placed::Unreachable };
        if !self.links.contains_key(&id) {
            // A dial that has just begun has no slot until its action is carried out.
            self.dispatch();
        }
        let Some(link) = self.links.get_mut(&id) else { return Placed::Unreachable };
        if let Reach::Dialling(_) = reach {
            let (waiter, ended) = oneshot::channel();
            link.calls.to_open.retain(|waiter| !waiter.is_closed());
            link.calls.to_open.push(waiter);
            return Placed::Dialling(ended);
        }
        if !self.node.has_room_for_request(id) {
            return Placed::NoRoom;
        }
        let askers = &mut link.calls.askers;
        if askers.len() == askers.capacity() {
            askers.retain(|_, asker| !asker.is_closed());
        }
        askers.insert(number, asker);
        link.calls.unsent.push(number);
        self.node.send_direct(now, id, Envelope::Request(channel, number), payload);
        Placed::Sent { on: Some(id), reply }
    }

    pub fn reply(
        &mut self,
        now: Time,
        on: Option<ConnectionId>,
        envelope: Envelope,
        payload: Bytes,
    ) {
        match on {
            Some(id) => self.node.send_direct(now, id, envelope, &payload),
            None => self.channels.own.conclude(envelope, payload),
        }
    }
}
