//! The events of a member whose application is a client.
//!
//! Nothing is queued here. An event is taken from the library only to go into a reply, and is
//! acknowledged only when the client says so. So a slow client is exactly a slow member, and the
//! group's budget is the only buffer.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Weak};

use futures_util::FutureExt;
use futures_util::stream::{self, BoxStream, SelectAll, StreamExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use viewsync::{Event, Events, Mark, Outcome, Receipt, Requests, SendError, Unsaved};
use viewsync_resp::{Reply, Reserve, Value};

use super::channel::is_channel;
use super::replies;
use super::request::{Batch, Message};
use super::slot::{MemberSlots, Membership, SlotGuard};
use super::snapshots::NO_STATE;

const MAX_UNACKNOWLEDGED: usize = 1 << 16;
const MAX_TICKETS: usize = 1 << 14;

/// The events of one `SUBMIT`.
type Outcomes = BoxStream<'static, Value>;

/// Held by the connection that joined. Dropping it leaves the group.
pub struct Stream {
    shared: Arc<Shared>,
    /// Its closing also tells a waiting read that the client has gone.
    submitted: mpsc::UnboundedSender<Outcomes>,
    tickets: Arc<Semaphore>,
    last_ticket: u64,
}

/// What a read in progress shares with the commands that start meanwhile.
struct Shared {
    slots: Arc<MemberSlots>,
    membership: Arc<Membership>,
    reserve: Reserve,
    with_order: bool,
    deliveries: Mutex<Deliveries>,
    source: tokio::sync::Mutex<Source>,
}

/// Which events have gone to the client, numbered from 1.
#[derive(Default)]
struct Deliveries {
    position: u64,
    unacknowledged: VecDeque<(u64, Mark)>,
    /// Whether `left`, the last event, is among them.
    finished: bool,
    /// Whether the client has sent `LEAVE`.
    leaving: bool,
}

struct Source {
    /// `None` once the group has been left.
    occupant: Option<(Events, SlotGuard)>,
    /// The event that comes before `left`, if the state was not saved.
    unsaved: Option<Value>,
    submitted: mpsc::UnboundedReceiver<Outcomes>,
    outcomes: SelectAll<Outcomes>,
    requests: Requests,
    favours_request: bool,
}

impl Stream {
    pub fn new(
        slots: Arc<MemberSlots>,
        membership: Arc<Membership>,
        events: Events,
        claim: SlotGuard,
        other_reserve: Option<Reserve>,
        with_order: bool,
    ) -> Stream {
        let (sender, submitted) = mpsc::unbounded_channel();
        let reserve = claim.reserve().beside(other_reserve);
        let source = Source {
            occupant: Some((events, claim)),
            unsaved: None,
            submitted,
            outcomes: SelectAll::new(),
            requests: membership.group.requests(),
            favours_request: false,
        };
        Stream {
            shared: Arc::new(Shared {
                slots,
                membership,
                reserve,
                with_order,
                deliveries: Mutex::default(),
                source: source.into(),
            }),
            submitted: sender,
            tickets: Arc::new(Semaphore::new(MAX_TICKETS)),
            last_ticket: 0,
        }
    }

    pub fn reserve(&self) -> Reserve {
        self.shared.reserve.clone()
    }

    pub fn is_leaving(&self) -> bool {
        self.shared.deliveries.lock().unwrap().leaving
    }

    pub fn is_finished(&self) -> bool {
        self.shared.deliveries.lock().unwrap().finished
    }

    pub fn leave(&mut self) {
        if !std::mem::replace(&mut self.shared.deliveries.lock().unwrap().leaving, true) {
            let group = self.shared.membership.group.clone();
            tokio::spawn(async move { group.leave().await });
        }
    }

    pub fn next(&self, batch: Batch) -> Reply {
        self.in_turn(async move |shared| {
            let position = shared.deliveries.lock().unwrap().position;
            shared.acknowledge(position)?;
            shared.read(batch).await.map(Value::Array)
        })
    }

    pub fn read(&self, batch: Batch) -> Reply {
        self.in_turn(async move |shared| {
            let events = Value::Array(shared.read(batch).await?);
            Ok(Value::array([replies::number(shared.deliveries.lock().unwrap().position), events]))
        })
    }

    /// Takes effect at once, since a read that is waiting may be waiting for this.
    pub fn acknowledge(&self, position: u64) -> Result<(), Value> {
        self.shared.acknowledge(position)
    }

    /// Never waits for room, which may be waiting for this very client to read its events.
    pub fn submit(
        &mut self,
        Message { payload, view, committed }: Message,
    ) -> Result<u64, SendError> {
        let place = self.tickets.clone().try_acquire_owned().or(Err(SendError::Full))?;
        let group = &self.shared.membership.group;
        let receipt = match view {
            Some(view) => group.try_send_in(view, &payload),
            None => group.try_send(&payload),
        }?;
        self.last_ticket += 1;
        let ticket = OpenTicket {
            number: self.last_ticket,
            receipt,
            owes_committed: committed,
            doubted: false,
            _place: place,
        };
        let _ = self.submitted.send(ticket.events());
        Ok(self.last_ticket)
    }

    /// Reads that are still queued when the client goes must not keep its member in the group.
    fn in_turn<F>(&self, read: impl FnOnce(Arc<Shared>) -> F + Send + 'static) -> Reply
    where
        F: Future<Output = Result<Value, Value>> + Send,
    {
        let shared: Weak<Shared> = Arc::downgrade(&self.shared);
        Reply::later(async move {
            let Some(shared) = shared.upgrade() else { return not_joined() };
            read(shared).await.unwrap_or_else(|error| error)
        })
    }
}

impl Shared {
    fn acknowledge(&self, position: u64) -> Result<(), Value> {
        let mut deliveries = self.deliveries.lock().unwrap();
        if position > deliveries.position {
            return Err(Value::error(format!(
                "ERR only {} events have been read",
                deliveries.position
            )));
        }
        let done = deliveries.unacknowledged.partition_point(|&(at, _)| at <= position);
        if let Some((_, mark)) = deliveries.unacknowledged.drain(..done).next_back() {
            self.membership.group.acknowledge(mark);
        }
        Ok(())
    }

    async fn read(&self, batch: Batch) -> Result<Vec<Value>, Value> {
        let unacknowledged = self.deliveries.lock().unwrap().unacknowledged.len();
        if unacknowledged >= MAX_UNACKNOWLEDGED {
            return Err(Value::error("FULL too many events are unacknowledged: ACK, and retry"));
        }
        let mut source = self.source.lock().await;
        let mut taken = tokio::select! {
            biased;
            first = self.take(&mut source, true) => Some(first.ok_or_else(not_joined)?),
            () = batch.expired() => None,
            // The next event may be waiting for an `ACK` that cannot be read until this is answered.
            () = self.reserve.exhausted(), if unacknowledged > 0 => {
                return Err(Value::error("FULL too many replies wait behind this READ: retry"));
            }
        };
        let (mut events, mut bytes) = (Vec::new(), 0);
        while let Some((event, size)) = taken.take() {
            events.push(event);
            bytes += size;
            if batch.has_room(events.len(), bytes) {
                taken = self.take(&mut source, false).now_or_never().flatten();
            }
        }
        Ok(events)
    }

    /// The next event and its payload's size; or `None` if there will be no more. Cancel-safe.
    ///
    /// A request waits behind the group's events, but for one at the head of every second reply. So neither
    /// can starve the other.
    async fn take(&self, source: &mut Source, is_first: bool) -> Option<(Value, usize)> {
        let Source { occupant, unsaved, submitted, outcomes, requests, favours_request } = source;
        *favours_request ^= is_first;
        let (event, mark) = loop {
            let Some((events, _)) = occupant else {
                outcomes.extend(std::iter::from_fn(|| submitted.try_recv().ok()));
                let event = match outcomes.next().await.or_else(|| unsaved.take()) {
                    Some(event) => event,
                    None if self.finish() => replies::left(self.was_taken_off()),
                    None => return None,
                };
                break ((event, 0), None);
            };
            if is_first
                && *favours_request
                && let Some(Some(request)) = requests.next().now_or_never()
            {
                break (self.membership.requests.open(request), None);
            }
            // Outcomes go first because there are only so many, while messages may never stop.
            tokio::select! {
                biased;
                new = submitted.recv() => {
                    outcomes.push(new?);
                    continue;
                }
                Some(outcome) = outcomes.next() => break ((outcome, 0), None),
                read = events.read_ahead() => if let Some((mark, event)) = read
                    && !self.is_state_of_a_channel(&event)
                {
                    break (self.word(event), Some(mark));
                },
                Some(request) = requests.next() => break (self.membership.requests.open(request), None),
            }
            // While it has the slot, no later member can have replaced this.
            let why = self.slots.server.unsaved().remove(self.membership.group.name());
            *unsaved = why.filter(|it| *it != Unsaved::NoDisk).map(replies::unsaved);
            *occupant = None;
        };
        let deliveries = &mut *self.deliveries.lock().unwrap();
        deliveries.position += 1;
        deliveries.unacknowledged.extend(mark.map(|mark| (deliveries.position, mark)));
        Some(event)
    }

    fn word(&self, event: Event<'_>) -> (Value, usize) {
        match event {
            Event::View { view, me } => (replies::view_event(view, me, self.with_order), 0),
            event => replies::event(event, |writer| self.membership.snapshots.open(writer)),
        }
    }

    /// A client keeps its slot when its group becomes a channel. But the donor may then be a sidecar, and
    /// its snapshot would pass for the group's state if that edit were undone, or has been since.
    fn is_state_of_a_channel(&self, event: &Event<'_>) -> bool {
        match event {
            Event::SnapshotPart(part) => *part == NO_STATE,
            Event::SnapshotEnd => is_channel(&self.slots.server, self.membership.group.name()),
            _ => false,
        }
    }

    /// Goes by why the events have ended, since the server may be back on the roster by the time that
    /// its client reads of it. A client that is told only `left` does not join again.
    fn was_taken_off(&self) -> bool {
        let is_leaving = self.deliveries.lock().unwrap().leaving;
        !is_leaving && !self.slots.server.is_shutting_down()
            || !self.slots.exists(self.membership.group.name())
    }

    /// True the first time only.
    fn finish(&self) -> bool {
        !std::mem::replace(&mut self.deliveries.lock().unwrap().finished, true)
    }
}

/// A `SUBMIT` whose last event has not been read yet.
struct OpenTicket {
    number: u64,
    receipt: Receipt,
    /// The client has asked to hear that the send is committed, and has not heard yet.
    owes_committed: bool,
    doubted: bool,
    _place: OwnedSemaphorePermit,
}

impl OpenTicket {
    fn events(self) -> Outcomes {
        stream::unfold(Some(self), |open| async { Some(open?.next_event().await) }).boxed()
    }

    /// Also gives the ticket back, unless that event is its last.
    async fn next_event(mut self) -> (Value, Option<OpenTicket>) {
        let receipt = &mut self.receipt;
        if self.owes_committed {
            let _ = match self.doubted {
                true => receipt.commit_resolved().await,
                false => receipt.committed().await,
            };
        }
        // The outcome is read first, so that `stable` can never overtake `committed`.
        let known = receipt.peek();
        if self.owes_committed && receipt.is_committed() {
            self.owes_committed = false;
            return (replies::tagged("committed", [replies::number(self.number)]), Some(self));
        }
        let outcome = match known {
            _ if self.doubted => receipt.resolved().await,
            Some(outcome) => outcome,
            None => receipt.await,
        };
        let last = self.doubted || outcome != Outcome::InDoubt;
        self.doubted = true;
        (replies::outcome_event(self.number, outcome, last), (!last).then_some(self))
    }
}

pub fn not_joined() -> Value {
    Value::error("NOTJOINED this connection has not joined the group, or has left it")
}
