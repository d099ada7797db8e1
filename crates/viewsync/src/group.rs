//! Sending to a group.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::coop;
use viewsync_proto::{GroupId, Member, Name, Outcome, Refusal, SendError, View, ViewId};

use crate::answer::Answer;
use crate::app_state::AppState;
use crate::receipt::{Barrier, Receipt};
use crate::state::{Hold, Signals, State};
use crate::yielding;

/// This server's place in one group. Clones share it, and can be used from any task or thread.
///
/// Sends are taken once the application has seen an [`Event::View`](crate::Event::View), and until
/// it is excluded. They wait out a view change, and are refused in a minority. A member is never
/// told [`Refusal::NotMember`] of a send and then reads another view of the same stay: if the stay ends
/// while such a view is on its way to the application, sends are answered as in doubt.
#[derive(Debug, Clone)]
pub struct Group(pub(crate) Arc<Inner>);

#[derive(Debug)]
pub(crate) struct Inner {
    pub server: Hold,
    pub server_name: Name,
    pub id: GroupId,
    /// Unlike `id`, this differs between the servers of one process.
    pub serial: u64,
    pub signals: Arc<Signals>,
    pub seen: watch::Sender<Seen>,
    name: Name,
    /// Sends that have had to wait pass through here one by one, in the order that they came.
    turnstile: tokio::sync::Mutex<()>,
    queued: AtomicUsize,
    acknowledged: AtomicU64,
}

/// What the application has last been told of its group.
#[derive(Debug, Default)]
pub(crate) struct Seen {
    pub view: Option<Arc<View>>,
    /// `None` once it has been excluded.
    pub me: Option<Member>,
}

/// A place in a group's events, from [`Events::read_ahead`](crate::Events::read_ahead).
/// Marks never fall, but neighbouring events may share one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    pub(crate) serial: u64,
    /// How many of the node's events end at or before this place.
    pub(crate) events: u64,
}

impl Group {
    pub(crate) fn new(
        server: Hold,
        server_name: Name,
        id: GroupId,
        name: Name,
        signals: Arc<Signals>,
    ) -> Group {
        static JOINS: AtomicU64 = AtomicU64::new(0);
        let serial = JOINS.fetch_add(1, Relaxed);
        let (seen, turnstile, queued, acknowledged) = Default::default();
        Group(Arc::new(Inner {
            server,
            server_name,
            seen,
            id,
            serial,
            signals,
            name,
            turnstile,
            queued,
            acknowledged,
        }))
    }

    /// The group's name.
    pub fn name(&self) -> &Name {
        &self.0.name
    }

    /// Sends a message to every member, this one included. It waits only for room in the queue:
    /// await the [`Receipt`] to learn that the message is stable.
    ///
    /// Messages are delivered in the order in which these futures were first polled. One that is
    /// dropped before it completes has sent nothing.
    ///
    /// Room is made as members take their events, so the task that reads this group's
    /// [`Events`](crate::Events) must not stop to wait for it: there, use [`Group::try_send`].
    #[inline]
    pub async fn send(&self, payload: &[u8]) -> Result<Receipt, SendError> {
        self.send_in_turn(payload, None).await
    }

    /// Like [`Group::send`], but the message is delivered in this view or not at all. Use it for a
    /// decision that is only this member's to make because of what the view says.
    #[inline]
    pub async fn send_in(&self, view: ViewId, payload: &[u8]) -> Result<Receipt, SendError> {
        self.send_in_turn(payload, Some(view)).await
    }

    /// Like [`Group::send`], but says [`SendError::Full`] instead of waiting. It does not queue
    /// behind sends that are waiting.
    #[inline]
    pub fn try_send(&self, payload: &[u8]) -> Result<Receipt, SendError> {
        self.send_now(payload, None)
    }

    /// Like [`Group::send_in`], but says [`SendError::Full`] instead of waiting.
    #[inline]
    pub fn try_send_in(&self, view: ViewId, payload: &[u8]) -> Result<Receipt, SendError> {
        self.send_now(payload, Some(view))
    }

    /// Like [`Group::try_send_in`], but it is not refused for a full disk.
    pub(crate) fn send_from_reserve(
        &self,
        view: ViewId,
        payload: &[u8],
    ) -> Result<Receipt, SendError> {
        self.send_by(|state| {
            state.node.use_reserve(self.0.id, true);
            let sent = state.send(self.0.id, payload, Some(view));
            state.node.use_reserve(self.0.id, false);
            sent
        })
    }

    /// Waits until [`Group::try_send`] would not say [`SendError::Full`].
    pub async fn room(&self) {
        coop::consume_budget().await;
        loop {
            let room = self.0.signals.room.notified();
            if !self.0.server.lock().is_some_and(|mut state| state.would_be_full(self.0.id)) {
                return;
            }
            room.await;
        }
    }

    /// Begins a barrier, at this call. It completes once a majority has confirmed that `view` was
    /// still current at some moment since.
    ///
    /// To answer a query: read, then begin a barrier, and answer when it has completed and all that
    /// was read is stable. Barriers that begin close together share their round trip.
    ///
    /// Neither a new view nor a barrier in it makes earlier views' messages stable: a slow member may
    /// not have applied them yet. A message that is stable in the new view shows that all have. Until
    /// then they can be lost with a majority, though the next epoch will say that they may have been.
    pub fn barrier(&self, view: ViewId) -> Barrier {
        let state = self.0.server.lock().ok_or(Refusal::NotMember);
        let begun = state.and_then(|mut state| state.barrier(self.0.id, view));
        Barrier(begun.unwrap_or_else(|refusal| {
            let refused = Answer::new();
            refused.settle(Err(refusal));
            refused
        }))
    }

    /// Says that the application has finished with the event at this mark, and all before it. Only
    /// then do they count as delivered. A mark from another [`Events`](crate::Events) is ignored.
    #[inline]
    pub fn acknowledge(&self, mark: Mark) {
        if mark.serial != self.0.serial || mark.events <= self.0.acknowledged.load(Relaxed) {
            return;
        }
        self.0.signals.unread_view.pass(mark.events);
        if let Some(mut state) = self.0.server.lock() {
            let before = self.0.acknowledged.fetch_max(mark.events, Relaxed);
            state.node.acknowledge(self.0.id, mark.events.max(before));
        }
    }

    /// Tells operators how the application is doing in this group, until the next call or until the
    /// group is left. It shows in [`Server::status`](crate::Server::status), and changes nothing in
    /// the protocol. A reason is cut to one line of 400 characters.
    pub fn report(&self, app_state: AppState) {
        let app_state = app_state.tidied();
        if let Some(mut state) = self.0.server.lock() {
            state.set_app_state(self.0.id, app_state);
        }
    }

    /// Promises a [`report`](Group::report) after this member's first view, and after the first that follows each
    /// exclusion. Until then the server is not ready. Call it just after joining, if a view can halt the application.
    pub fn promise_reports(&self) {
        if let Some(mut state) = self.0.server.lock() {
            state.await_reports(self.0.id);
        }
    }

    // Gains: checkpoints of a growing state took 32% of a busy cache's CPU time. Off until it is called, because
    // only the application knows the size. Call it if most sends add to the state. See
    // journal/2027-01-08-a-faster-group.md.
    /// Says about how large a snapshot would now be. A durable group then writes no checkpoint while its state only
    /// grows, since that would free nothing. Call it several times a second while the size changes.
    pub fn set_snapshot_bytes(&self, bytes: u64) {
        if let Some(mut state) = self.0.server.lock() {
            state.set_snapshot_bytes(self.0.id, bytes);
        }
    }

    /// How long a member may now take to answer before this server accuses it. That is the group's
    /// `evict_after_ms`, or more while servers or the network are slow.
    pub fn timeout(&self) -> std::time::Duration {
        let (state, now) = (self.0.server.lock(), self.0.server.now());
        let timeout = state.and_then(|mut state| state.node.timeout(now, self.0.id));
        timeout.unwrap_or(viewsync_proto::Configuration::EVICT_AFTER)
    }

    /// Leaves gracefully: what has been sent goes out, the others need no timeout to go on, and a server with
    /// a [data directory](crate::ServerBuilder::data_dir) saves the state. Keep reading
    /// [`Events`](crate::Events) meanwhile, and answer the `SnapshotWanted` that follows `Excluded`.
    /// They end when this does.
    ///
    /// It stops waiting for its sends once none has become stable for a second, or up to five with a long
    /// `evict_after_ms`, and those that have not gone out are then refused.
    ///
    /// Nothing is saved if the application drops the snapshot, or makes no progress with it for 20 s
    /// (3 s once the group has gone on without this server). If the disk fails, it asks for another
    /// snapshot each second, until that is saved or the group has gone on with two members.
    /// [`Server::unsaved`](crate::Server::unsaved) tells of both. Once it has been polled, the leave goes on
    /// even if this future is dropped.
    pub async fn leave(&self) {
        if let Some(mut state) = self.0.server.lock() {
            state.leave(self.0.server.now(), self.0.id);
        }
        self.0.signals.left.clone().await;
    }

    // Gains: a member that was dropped briefly is back in a time that does not depend on the size of its
    // state. Off because a program may rely on a `Reset` before each rejoin. Turn it on if the state is
    // large. See journal/2027-01-08-quick-return.md.
    /// Lets this server rejoin without a snapshot after a brief eviction. Call it just after joining, at every
    /// server, since only those that do keep messages for the others.
    ///
    /// [`Event::Excluded`](crate::Event::Excluded) may then be followed by the messages that it missed, as
    /// [`Event::Replay`](crate::Event::Replay)s, and by a view, with no `Reset` between. So the state must
    /// depend only on the messages that were applied. This member's own messages reach it only once they are
    /// committed, which keeps it from applying one that the group goes on without.
    pub fn allow_quick_return(&self) {
        if let Some(mut state) = self.0.server.lock() {
            state.node.allow_quick_return(self.0.id);
        }
    }

    pub(crate) fn is_loading(&self) -> bool {
        self.0.server.lock().is_some_and(|state| state.node.is_loading(self.0.id))
    }

    pub(crate) fn disk_lag(&self) -> Duration {
        let server = &self.0.server;
        server.lock().map_or(Duration::ZERO, |state| state.node.disk_lag(server.now(), self.0.id))
    }

    /// As if this server had been excluded.
    pub(crate) fn resign(&self) {
        if let Some(mut state) = self.0.server.lock() {
            state.node.resign(self.0.server.now(), self.0.id);
        }
    }

    #[inline]
    fn send_now(&self, payload: &[u8], tie: Option<ViewId>) -> Result<Receipt, SendError> {
        self.send_by(|state| state.send(self.0.id, payload, tie))
    }

    #[inline]
    fn send_by(
        &self,
        send: impl FnOnce(&mut State) -> Result<Answer<Outcome>, SendError>,
    ) -> Result<Receipt, SendError> {
        yielding::count_message();
        let not_member = SendError::Refused(Refusal::NotMember);
        let state = self.0.server.lock().ok_or(not_member);
        match state.and_then(|mut state| send(&mut state)) {
            Err(error) if error == not_member && self.0.signals.unread_view.exists() => {
                let answer = Answer::new();
                answer.settle(Outcome::InDoubt);
                Ok(Receipt(answer))
            }
            sent => sent.map(Receipt),
        }
    }

    #[inline]
    async fn send_in_turn(
        &self,
        payload: &[u8],
        tie: Option<ViewId>,
    ) -> Result<Receipt, SendError> {
        if self.0.queued.load(Relaxed) == 0 && coop::has_budget_remaining() {
            match self.send_now(payload, tie) {
                Err(SendError::Full) => {}
                done => return done,
            }
        }
        let _queued = Queued::at(&self.0.queued);
        // Unconstrained, or a task that is out of budget would yield before taking its place.
        let _turn = coop::unconstrained(self.0.turnstile.lock()).await;
        poll_fn(yielding::poll_turn).await;
        loop {
            let room = self.0.signals.room.notified();
            match self.send_now(payload, tie) {
                Err(SendError::Full) => room.await,
                done => return done,
            }
        }
    }
}

/// Counts a send for as long as it is at the turnstile.
struct Queued<'a>(&'a AtomicUsize);

impl Queued<'_> {
    fn at(count: &AtomicUsize) -> Queued<'_> {
        count.fetch_add(1, Relaxed);
        Queued(count)
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
