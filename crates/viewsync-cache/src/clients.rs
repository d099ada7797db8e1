//! Connects the client port's sockets to the router.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Waker};
use std::time::Duration;

use bytes::Bytes;
use hashbrown::HashMap;
use tokio::sync::mpsc;
use viewsync::Name;
use viewsync_replica::{Instruction, Report};
use viewsync_resp::{Conversation, Flow, Handshake};
use viewsync_router::{ClientId, Router};

use crate::clock;

/// The longest that a stop waits for blocking pops, and how often it looks.
const LAST_POPS: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(2);

/// A group, what the mover told it, and its reply.
pub type Exchange = (Name, Box<(Instruction, Report)>);

/// The router, for the tasks that drive it. They are on one thread, so only the metrics ever wait for it.
#[derive(Clone)]
pub struct SharedRouter(Arc<Mutex<Driven>>);

pub struct Driven {
    pub router: Router,
    /// The task that polls it.
    pub poller: Waker,
    /// For the reports that the mover has asked for.
    pub mover: Option<mpsc::UnboundedSender<Exchange>>,
    connections: HashMap<ClientId, Waker>,
}

pub struct Client {
    shared: SharedRouter,
    id: ClientId,
    has_left_its_waker: bool,
}

impl SharedRouter {
    pub fn new(router: Router) -> SharedRouter {
        let (mover, connections) = Default::default();
        let driven = Driven { router, poller: Waker::noop().clone(), mover, connections };
        SharedRouter(Arc::new(Mutex::new(driven)))
    }

    pub fn lock(&self) -> MutexGuard<'_, Driven> {
        self.0.lock().expect("a panic in the router ends the process")
    }

    pub fn hear_of(&self, group: &Name, roster: &[Name]) {
        self.tell(|router| router.hear_of(group, roster.into()));
    }

    /// Gives the router something, and has it polled.
    pub fn tell(&self, give: impl FnOnce(&mut Router)) {
        let mut driven = self.lock();
        give(&mut driven.router);
        driven.poller.wake_by_ref();
    }

    /// Before a stop. What a blocking pop has taken is only in its reply.
    pub async fn finish_pops(&self) {
        let finished = async {
            while !self.lock().router.end_pops() {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        };
        if tokio::time::timeout(LAST_POPS, finished).await.is_err() {
            tracing::warn!("stopping with a blocking pop unanswered, which may lose what it took");
        }
    }

    pub fn open(&self, handshake: Handshake) -> Client {
        let connected_at =
            clock::now() - handshake.connected_at.map(|it| it.elapsed()).unwrap_or_default();
        let id = self.lock().router.open(connected_at, handshake);
        Client { id, shared: self.clone(), has_left_its_waker: false }
    }
}

impl Driven {
    pub fn wake(&self, client: ClientId) {
        self.connections.get(&client).into_iter().for_each(Waker::wake_by_ref);
    }
}

impl Conversation for Client {
    fn receive(&mut self, input: &[u8], is_behind: bool) {
        self.shared.lock().router.handle_input(clock::now(), self.id, input, is_behind);
    }

    fn read_bytes(&self) -> usize {
        self.shared.lock().router.read_bytes(self.id)
    }

    fn note_unread(&mut self, bytes: usize, has_hung_up: bool) {
        self.shared.lock().router.handle_unread(self.id, bytes, has_hung_up);
    }

    fn may_be_dropped(&self) -> bool {
        self.shared.lock().router.may_be_dropped(self.id)
    }

    fn note_giving_up(&mut self, count: &AtomicUsize) {
        if !self.shared.lock().router.is_stalled(self.id) {
            count.fetch_add(1, Relaxed);
        }
    }

    fn end_input(&mut self) {
        self.shared.lock().router.handle_end_of_input(self.id);
    }

    fn poll_flow(&mut self, cx: &mut Context<'_>, written: usize, output: &mut Bytes) -> Flow {
        let Driven { router, poller, connections, .. } = &mut *self.shared.lock();
        if !std::mem::replace(&mut self.has_left_its_waker, true) {
            connections.insert(self.id, cx.waker().clone());
        }
        if written > 0 {
            router.handle_written(self.id, written);
        }
        if output.is_empty() {
            *output = router.poll_output(self.id).unwrap_or_default();
        }
        let flow = router.flow(self.id);
        if router.needs_poll() {
            poller.wake_by_ref();
        }
        flow
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        let mut driven = self.shared.lock();
        driven.router.close(self.id);
        driven.connections.remove(&self.id);
        driven.poller.wake_by_ref();
    }
}
