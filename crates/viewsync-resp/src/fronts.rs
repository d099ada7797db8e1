//! Threads for clients' sockets and TLS, which are most of what an unpipelined request costs.
//!
//! The first few connections stay on the listener's own thread, where a request wakes no other. The rest go to *fronts*,
//! which start as they are needed. Each has its own runtime and [scheduler](crate::scheduler), accepts its own
//! connections, and reaches their conversations through the [desk](crate::desk).

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::{JoinSet, unconstrained};

use crate::admission::Admission;
use crate::command::CommandSpec;
use crate::connection::{self, Caller};
use crate::conversation::Conversation;
use crate::desk::{Desk, Proxy, Tray};
use crate::handshake::Handshake;
use crate::scheduler;

/// Up to so many connections need no front. Another front starts once each has so many.
const FEW: usize = 64;
/// The one thread that has the conversations could not keep more of them busy.
const MOST_FRONTS: usize = 8;
/// A front may accept while it has fewer than this more than the emptiest, so that they need not take turns.
const SLACK: usize = 8;
/// While the desk is what holds clients up, a front that has run out of work sleeps for this long, and is not woken.
/// Waking fronts took a fifth of the desk's time.
const NAP: Duration = Duration::from_micros(300);
/// The listener's own thread, among the [`Station`]s.
const HOME: usize = 0;

pub(crate) type Accept = Box<dyn FnMut(&mut Context<'_>) -> Poll<Caller> + Send>;

/// As a waker, it has the next caller accepted.
struct Crew {
    /// `None` once the listener has been dropped.
    door: Mutex<Option<Door>>,
    may_have_a_caller: AtomicBool,
    /// The listener's own thread, and then every front that there may be.
    stations: Vec<Station>,
    /// How many of those run.
    started: AtomicUsize,
    admission: Arc<Admission>,
    commands: &'static [CommandSpec],
    desk: Arc<Desk>,
}

struct Door {
    accept: Accept,
    /// The fronts end when it is dropped.
    open: watch::Sender<()>,
    has_failed_to_start_a_front: bool,
}

/// One thread that serves sockets.
#[derive(Default)]
struct Station {
    connections: AtomicUsize,
    scheduler: Mutex<Option<Waker>>,
}

/// One of a station's connections.
struct Counted(Arc<Crew>, usize);

struct ClosesTheDoor(Arc<Crew>);

/// Never returns. Dropping it ends every connection.
pub(crate) async fn serve<C: Conversation>(
    accept: Accept,
    admission: Arc<Admission>,
    commands: &'static [CommandSpec],
    begin: impl Fn(Handshake) -> C + Clone + Send + Sync + 'static,
) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    // Even on one core, the kernel lets the listener's thread in sooner than slices do.
    let fronts = (cores - 1).clamp(1, MOST_FRONTS);
    let door = Door { accept, open: watch::Sender::new(()), has_failed_to_start_a_front: false };
    let crew = Arc::new(Crew {
        door: Mutex::new(Some(door)),
        may_have_a_caller: AtomicBool::new(true),
        stations: (0..=fronts).map(|_| Station::default()).collect(),
        started: AtomicUsize::new(1),
        admission,
        commands,
        desk: Arc::default(),
    });
    let (_door, mut alone) = (ClosesTheDoor(crew.clone()), JoinSet::new());
    let home = crew.clone().run_station(HOME, begin.clone());
    alone.spawn(async move { crew.desk.run(home, begin, &crew.admission.given_up).await });
    alone.join_all().await;
}

impl Crew {
    async fn run_station<C: Conversation>(
        self: Arc<Self>,
        at: usize,
        begin: impl FnOnce(Handshake) -> C + Clone,
    ) {
        let waker = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
        *lock(&self.stations[at].scheduler) = Some(waker);
        // Tokio's count of calls would end a slice in the middle of a connection's read.
        unconstrained(scheduler::run(|may_displace| {
            let (caller, counted) = self.accept(at, may_displace)?;
            let (begin, commands) = (begin.clone(), self.commands);
            Some(move |task| connection::converse(caller, task, commands, begin, counted))
        }))
        .await;
    }

    /// If it gives none although it may displace, the station is woken when there is a caller for it.
    fn accept(self: &Arc<Self>, at: usize, may_displace: bool) -> Option<(Caller, Counted)> {
        self.may_have_a_caller.load(SeqCst).then_some(())?;
        let next = self.next();
        if at != next && (at == HOME || next == HOME || self.count(at) >= self.count(next) + SLACK)
        {
            self.wake_station(next);
            return None;
        }
        let mut door = lock(&self.door);
        // One that is displaced must close before another descriptor is taken.
        let door =
            door.as_mut().filter(|_| may_displace || self.admission.has_room_for_a_stranger())?;
        self.may_have_a_caller.store(false, SeqCst);
        let Poll::Ready(caller) = (door.accept)(&mut Context::from_waker(&self.clone().into()))
        else {
            return None;
        };
        self.may_have_a_caller.store(true, SeqCst);
        self.stations[at].connections.fetch_add(1, SeqCst);
        if self.needs_another_front()
            && !door.has_failed_to_start_a_front
            && let Err(error) = self.start_front(door.open.subscribe())
        {
            tracing::warn!(%error, "cannot start another thread for clients");
            door.has_failed_to_start_a_front = true;
        }
        Some((caller, Counted(self.clone(), at)))
    }

    fn count(&self, at: usize) -> usize {
        self.stations[at].connections.load(SeqCst)
    }

    /// The station for the next caller.
    fn next(&self) -> usize {
        let started = self.started.load(SeqCst);
        let is_crowded = (0..started).map(|at| self.count(at)).sum::<usize>() >= FEW;
        (1..started).filter(|_| is_crowded).min_by_key(|at| self.count(*at)).unwrap_or(HOME)
    }

    fn needs_another_front(&self) -> bool {
        self.started.load(SeqCst) < self.stations.len() && self.count(self.next()) >= FEW
    }

    fn wake_station(&self, at: usize) {
        lock(&self.stations[at].scheduler).iter().for_each(Waker::wake_by_ref);
    }

    fn start_front(self: &Arc<Self>, mut open: watch::Receiver<()>) -> io::Result<()> {
        let (crew, at) = (self.clone(), self.started.load(SeqCst));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (give, given) = std::sync::mpsc::channel::<Runtime>();
        let thread = std::thread::Builder::new().name(format!("front-{at}")).spawn(move || {
            let Ok(runtime) = given.recv() else { return };
            let tray = Arc::new(Tray::new(crew.desk.clone()));
            let begin = |handshake| Proxy::new(handshake, tray.clone());
            let mut station = pin!(crew.run_station(at, begin));
            let mut closed = pin!(open.changed());
            runtime.block_on(poll_fn(|cx| {
                let began = Instant::now();
                let _ = station.as_mut().poll(cx);
                if tray.hand_in() && began.elapsed() < scheduler::SLICE {
                    std::thread::sleep(NAP);
                    scheduler::wake_after_others(cx);
                }
                closed.as_mut().poll(cx).map(drop)
            }));
        });
        // A runtime cannot simply be dropped inside another.
        if let Err(error) = thread {
            runtime.shutdown_background();
            return Err(error);
        }
        self.started.store(at + 1, SeqCst);
        give.send(runtime).expect("the thread waits for it");
        Ok(())
    }
}

impl Wake for Crew {
    fn wake(self: Arc<Self>) {
        self.may_have_a_caller.store(true, SeqCst);
        self.wake_station(self.next());
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.stations[self.1].connections.fetch_sub(1, SeqCst);
    }
}

impl Drop for ClosesTheDoor {
    fn drop(&mut self) {
        lock(&self.0.door).take();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding this lock")
}
