//! Messages to one server, and requests that it replies to.

use std::future::poll_fn;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use viewsync_proto::{ConnectionId, Envelope, MAX_MESSAGE_BYTES, Name, Reach};

use crate::error::AskError;
use crate::state::{Arrival, Hold, Placed};

/// How often a request that is waiting has its connection tested, and how soon at first.
const CHECK_EVERY: Duration = Duration::from_millis(100);
const FIRST_CHECK: Duration = Duration::from_millis(22);
const CHECK_PER_LATENESS: u32 = 16;
const LONGEST_EXTRA_WAIT: Duration = Duration::from_millis(350);
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(10);

/// Sends to single servers of the fleet, this one included, whether or not they share a group with it.
///
/// Messages travel on the connections that the groups use, so they have the same certificates and
/// addresses, and between the members of a group they go around a dead path. Any other server is dialled
/// when there is a message for it, and is hung up on after five idle seconds.
///
/// A message arrives at most once, and in no particular order with respect to any group's events.
#[derive(Debug, Clone)]
pub struct Channel {
    server: Hold,
    me: Name,
    key: u64,
}

/// What arrives on a [`Channel`]. It holds 32 MiB, and declines whatever comes beyond that.
#[derive(Debug)]
pub struct Inbox {
    server: Hold,
    arrivals: mpsc::UnboundedReceiver<Arrival>,
}

/// A message from one server. If it is dropped with no reply, an asker gets [`AskError::NoReply`].
#[derive(Debug)]
pub struct Request {
    /// Who sent it. With TLS, its certificate says so.
    pub from: Name,
    /// What was sent.
    pub payload: Bytes,
    server: Hold,
    reply_to: Option<(Option<ConnectionId>, u64)>,
}

/// For how long a request that has been sent waits for its reply.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Patience {
    WhileHeard,
    /// For an asker that has a deadline of its own, and nobody else to ask.
    WhileConnected,
}

impl Channel {
    pub(crate) fn open(server: Hold, me: Name, name: &str) -> (Channel, Inbox) {
        let channel = Channel::new(server, me, name);
        (channel.clone(), channel.listen())
    }

    pub(crate) fn new(server: Hold, me: Name, name: &str) -> Channel {
        Channel { server, me, key: Envelope::channel(name) }
    }

    pub(crate) fn listen(&self) -> Inbox {
        let arrivals = match self.server.lock() {
            Some(mut state) => state.open_channel(self.key),
            None => mpsc::unbounded_channel().1,
        };
        Inbox { server: self.server.clone(), arrivals }
    }

    /// Sends a request, and waits for the reply for as long as the other server answers pings. One that
    /// has been silent for half a second, or for `evict_after_ms` if that is more, is given up on.
    /// While the [lateness](Channel::lateness) is high, it is given up to four seconds.
    pub async fn ask(&self, to: &Name, payload: impl Into<Bytes>) -> Result<Bytes, AskError> {
        self.ask_with(to, payload.into(), Patience::WhileHeard).await
    }

    pub(crate) async fn ask_with(
        &self,
        to: &Name,
        payload: Bytes,
        patience: Patience,
    ) -> Result<Bytes, AskError> {
        if payload.len() > MAX_MESSAGE_BYTES {
            return Err(AskError::TooLarge);
        }
        loop {
            if let Some(reply) = self.ask_once(to, &payload, patience).await.transpose() {
                return reply;
            }
        }
    }

    /// `None` if the other server has put the request off, unseen by its application.
    async fn ask_once(
        &self,
        to: &Name,
        payload: &Bytes,
        patience: Patience,
    ) -> Result<Option<Bytes>, AskError> {
        let (on, mut reply) = loop {
            let placed = self
                .server
                .lock()
                .map(|mut state| state.ask(self.server.now(), &self.me, to, self.key, payload));
            match placed {
                Some(Placed::Sent { on, reply }) => break (on, reply),
                Some(Placed::Dialling(ended)) => {
                    drop(timeout(self.paced(CHECK_EVERY), ended).await)
                }
                Some(Placed::NoRoom) => sleep(LOOK_FOR_ROOM_EVERY).await,
                Some(Placed::Unreachable) | None => return Err(AskError::NotDelivered),
            }
        };
        let mut wait = FIRST_CHECK;
        loop {
            match timeout(self.paced(std::mem::replace(&mut wait, CHECK_EVERY)), &mut reply).await {
                Ok(reply) => return reply.map_err(|_| AskError::NoReply)?.transpose(),
                Err(_) if on.is_none_or(|id| self.reach(to) == Reach::Open(id)) => {}
                Err(_) if patience == Patience::WhileConnected => {}
                Err(_) => return Err(AskError::NoReply),
            }
        }
    }

    /// Sends a message that needs no reply. It is lost if there is no connection yet, if the connection
    /// breaks, if it is larger than [`MAX_MESSAGE_BYTES`], or if it would leave over 15 MiB waiting for that
    /// server. A sender that can outrun the path should [`ask`](Channel::ask), which waits for room.
    pub fn send(&self, to: &Name, payload: impl Into<Bytes>) {
        let payload = payload.into();
        if let Some(mut state) = self.server.lock().filter(|_| payload.len() <= MAX_MESSAGE_BYTES) {
            state.send_one_way(self.server.now(), &self.me, to, self.key, payload);
        }
    }

    /// Whether a request would now go on a connection that is already open, and so may have died
    /// unnoticed. If there is none, the server is dialled.
    pub fn is_connected(&self, to: &Name) -> bool {
        matches!(self.reach(to), Reach::Open(_))
    }

    /// How late this server's timers or its peers' answers have lately been. It is zero unless processors
    /// or the network are short, at most 500 ms, and halves each second. Distance, a single pause and a
    /// single slow peer add nothing.
    pub fn lateness(&self) -> Duration {
        self.server.lock().map_or(Duration::ZERO, |state| state.node.lateness(self.server.now()))
    }

    /// How long this server's wake-ups wait for a processor, on average. While it is not zero, fewer and larger
    /// messages are quicker. A host that only stalls now and then has [lateness](Channel::lateness), but none of this.
    pub fn steady_lateness(&self) -> Duration {
        self.server.lock().map_or(Duration::ZERO, |state| state.node.steady_lateness())
    }

    /// The quickest round trip on the present connection to this server, or zero if there is none.
    pub(crate) fn distance(&self, to: &Name) -> Duration {
        self.server.lock().map_or(Duration::ZERO, |state| state.node.distance(to))
    }

    /// Each request that waits wakes its task, so under load those of a large fleet would keep the load up.
    fn paced(&self, wait: Duration) -> Duration {
        wait + (CHECK_PER_LATENESS * self.lateness()).min(LONGEST_EXTRA_WAIT)
    }

    fn reach(&self, to: &Name) -> Reach {
        let state = self.server.lock();
        state.map_or(Reach::Unreachable, |mut state| state.node.reach(self.server.now(), to))
    }
}

impl Inbox {
    /// The next message, or `None` once the server has stopped. It is safe to cancel.
    pub async fn next(&mut self) -> Option<Request> {
        poll_fn(|cx| self.poll_next(cx)).await
    }

    pub(crate) fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Option<Request>> {
        while let Some(Arrival { from, payload, reply_to, .. }) =
            ready!(self.arrivals.poll_recv(cx))
        {
            if !self.defers(reply_to) {
                let server = self.server.clone();
                return Poll::Ready(Some(Request { from, payload, server, reply_to }));
            }
        }
        Poll::Ready(None)
    }

    /// Sends a request back if its asker has many replies still to read. To keep it here would hold up
    /// the other askers.
    fn defers(&self, reply_to: Option<(Option<ConnectionId>, u64)>) -> bool {
        let Some((Some(on), number)) = reply_to else { return false };
        let Some(mut state) = self.server.lock() else { return false };
        let is_full = !state.node.has_room_for_request(on);
        if is_full {
            state.reply(self.server.now(), Some(on), Envelope::Deferred(number), Bytes::new());
        }
        is_full
    }
}

/// Nobody is left waiting for what was never read.
impl Drop for Inbox {
    fn drop(&mut self) {
        self.arrivals.close();
        while let Ok(arrival) = self.arrivals.try_recv() {
            if let Some(((on, number), mut state)) = arrival.reply_to.zip(self.server.lock()) {
                state.reply(self.server.now(), on, Envelope::Declined(number), Bytes::new());
            }
        }
    }
}

impl Request {
    /// Replies, unless the message came from [`Channel::send`]. A reply that is larger than
    /// [`MAX_MESSAGE_BYTES`] counts as none.
    ///
    /// The reply is kept until the asker reads it. No more of that server's requests are handed out while
    /// 4 MiB wait for it, so beyond that it holds only the replies to requests that were in hand together.
    pub fn reply(mut self, payload: impl Into<Bytes>) {
        let payload = payload.into();
        if payload.len() <= MAX_MESSAGE_BYTES {
            self.conclude(Envelope::Reply, payload);
        }
    }

    /// Like [`Request::reply`], but a reply that would leave over 15 MiB waiting for the asker counts as
    /// none. It is for an application that takes more requests at once than it has memory to answer.
    pub fn reply_if_room(self, payload: impl Into<Bytes>) {
        let (payload, on) = (payload.into(), self.reply_to.and_then(|(on, _)| on));
        let has_room = |on| {
            self.server.lock().is_some_and(|it| it.node.has_room_for_message(on, payload.len()))
        };
        if on.is_none_or(has_room) {
            self.reply(payload);
        }
    }

    fn conclude(&mut self, envelope: fn(u64) -> Envelope, payload: Bytes) {
        if let Some((on, number)) = self.reply_to.take()
            && let Some(mut state) = self.server.lock()
        {
            state.reply(self.server.now(), on, envelope(number), payload);
        }
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.conclude(Envelope::Dropped, Bytes::new());
    }
}
