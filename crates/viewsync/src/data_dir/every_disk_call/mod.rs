//! Real servers take a durable group through an `init`, a checkpoint, a stop, a start, a move and another stop.
//! That life is repeated with each disk call failing in turn, and with a crash of all at each change to a disk.
//! Afterwards the group must serve, with every confirmed write.

mod app;
mod disk;

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use viewsync_store::{Dir, MemoryDir};

use self::app::App;
use self::disk::{Fault, Rack};
use super::{DataDir, HeldDir};
use crate::{Answers, Error, Fleet, Need, Order, Origin, Outcome, Server, Settings};

const GROUP: &str = "g";
const SERVERS: [&str; 4] = ["a", "b", "c", "d"];
/// With two servers, every write needs both disks.
const ROSTERS: [[usize; 2]; 2] = [[0, 1], [2, 3]];
/// Most of a life is spent waiting for timers.
const LIVES_AT_ONCE: usize = 32;
/// Only ever reached by a test that is failing.
const TIMEOUT: Duration = Duration::from_secs(60);

/// What outlives a crash.
#[derive(Default)]
struct Lasting {
    disks: [MemoryDir; 4],
    has_moved: bool,
    confirmed: u64,
}

struct Running<'a> {
    lasting: &'a mut Lasting,
    rack: Arc<Rack>,
    mounts: [Arc<dyn Dir>; 4],
    servers: Vec<(Server, Option<App>)>,
    /// For locks and spills.
    homes: Vec<tempfile::TempDir>,
}

impl Running<'_> {
    fn roster(&self) -> [usize; 2] {
        ROSTERS[usize::from(self.lasting.has_moved)]
    }

    fn fleet(&self, addresses: impl Iterator<Item = std::net::SocketAddr>) -> Fleet {
        let settings = Settings { evict_after_ms: 10_000, ..Settings::default() };
        let fleet = Fleet::builder("test").settings(settings);
        let fleet = fleet.group(GROUP, self.roster().map(|it| SERVERS[it])).durable(GROUP, true);
        let all = SERVERS.into_iter().zip(addresses);
        all.fold(fleet, |fleet, (name, address)| fleet.server(name, address)).build().unwrap()
    }

    /// A server that refuses to start is started again, as by its supervisor.
    async fn start(&mut self) {
        let listeners = SERVERS.map(|_| TcpListener::bind("127.0.0.1:0").unwrap());
        let fleet = Arc::new(self.fleet(listeners.iter().map(|it| it.local_addr().unwrap())));
        for (at, listener) in listeners.iter().enumerate() {
            let server = match self.start_one(&fleet, at, listener).await {
                Err(_) => self.start_one(&fleet, at, listener).await,
                started => started,
            };
            if *self.rack.is_dead.borrow() {
                return std::future::pending().await;
            }
            self.servers.push((server.unwrap(), None));
        }
    }

    async fn start_one(
        &mut self,
        fleet: &Arc<Fleet>,
        at: usize,
        listener: &TcpListener,
    ) -> Result<Server, Error> {
        let home = tempfile::tempdir().unwrap();
        let (held, files) = (HeldDir::new(home.path().into()), self.mounts[at].clone());
        let mut builder = Server::builder(fleet.clone(), SERVERS[at]);
        builder.data_dir = Some(DataDir::with_files(home.path().into(), held.into(), files));
        self.homes.push(home);
        builder.listener(listener.try_clone().unwrap()).start().await
    }

    async fn stop(&mut self) {
        let stops = join_all(self.servers.iter().map(|(server, _)| server.shutdown()));
        timeout(TIMEOUT, stops).await.expect("a stop never ends");
        self.servers.clear();
    }

    /// Meanwhile, each server takes part in the group whenever it should.
    async fn until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            for (server, app) in &mut self.servers {
                app.take_if(|it| it.has_ended());
                if app.is_none() && !server.groups().is_empty() {
                    *app = Some(App::join(server, GROUP));
                }
            }
            if holds(self) {
                return;
            }
            let statuses = self.servers.iter().map(|(server, _)| server.status());
            assert!(Instant::now() < deadline, "no {what}: {:?}", Vec::from_iter(statuses));
            sleep(Duration::from_millis(5)).await;
        }
    }

    fn first(&self) -> (&Server, &App) {
        let (server, app) = &self.servers[self.roster()[0]];
        (server, app.as_ref().unwrap())
    }

    fn is_whole(&self) -> bool {
        self.roster().iter().all(|&at| {
            let view = self.servers[at].1.as_ref().and_then(|app| app.state().view);
            let mut members =
                Vec::from_iter(view.iter().flat_map(|it| &it.members).map(|it| &*it.server));
            members.sort();
            members == self.roster().map(|it| SERVERS[it])
        })
    }

    /// A group that has confirmed nothing is started with whichever order it asks for.
    async fn form(&mut self) {
        let group = GROUP.parse().unwrap();
        let plan = |running: &Self| {
            let order = match running.first().0.status().groups.first()?.needs? {
                Need::Init => Order::Init { absent: [].into() },
                Need::Force => Order::Force { gone: [].into() },
                _ => return None,
            };
            let standings = running.servers.iter().filter_map(|(it, _)| it.standing(&group).ok());
            let plan = Answers::gather(&Vec::from_iter(standings)).judge(Some(&order));
            plan.ok().filter(|_| running.lasting.confirmed == 0)
        };
        while !self.is_whole() {
            self.until("view", |it| it.is_whole() || plan(it).is_some()).await;
            if let Some(plan) = plan(self) {
                let founder = self.servers.iter().find(|(it, _)| *it.name() == plan.founder);
                _ = founder.unwrap().0.found(&group, plan).await;
            }
        }
        let state = self.first().1.state();
        assert!(state.count >= self.lasting.confirmed, "a confirmed write is lost");
    }

    /// One that is refused or in doubt is followed by another.
    async fn write(&mut self, bytes: usize) {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            self.form().await;
            if let Ok(receipt) = self.first().1.group.try_send(&vec![7; bytes]) {
                self.until("outcome", |_| receipt.peek().is_some()).await;
                if receipt.await == Outcome::Stable {
                    return self.lasting.confirmed += 1;
                }
            }
            assert!(Instant::now() < deadline, "every write is refused");
            sleep(Duration::from_millis(20)).await;
        }
    }

    async fn live(&mut self) {
        self.start().await;
        self.write(8).await;
        // Enough to have the ring drained and freed.
        for _ in 0..8 {
            self.write(5_000).await;
        }
        let checkpoints = |it: &Self| it.first().0.status().disks[GROUP].checkpoints;
        let before = checkpoints(self);
        while checkpoints(self) == before {
            self.write(250_000).await;
        }
        self.stop().await;
        self.start().await;
        self.write(8).await;

        self.lasting.has_moved = true;
        let fleet = Arc::new(self.fleet(self.servers.iter().map(|(it, _)| it.local_addr())));
        self.servers.iter().for_each(|(server, _)| server.reload(fleet.clone()).unwrap());
        self.write(8).await;
        self.stop().await;
    }
}

impl Lasting {
    /// Every server dies at the end, if not before.
    fn run(&mut self, fault: Fault, story: impl AsyncFnOnce(&mut Running)) -> Arc<Rack> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (rack, (servers, homes)) = (Rack::new(fault), Default::default());
        let mounts = self.disks.each_ref().map(|it| rack.mount(it));
        let mut running = Running { lasting: self, rack: rack.clone(), mounts, servers, homes };
        let mut is_dead = rack.is_dead.subscribe();
        runtime.block_on(async {
            tokio::select! {
                biased;
                _ = is_dead.wait_for(|it| *it) => {}
                () = story(&mut running) => {}
            }
        });
        rack.is_dead.send_replace(true);
        rack
    }
}

fn live_and_return(fault: Fault, seed: u64) -> Arc<Rack> {
    let mut lasting = Lasting::default();
    let rack = lasting.run(fault, async |it| it.live().await);
    // With some seeds, a disk keeps all that was not synced, as after a kill.
    lasting.disks.iter().for_each(|disk| disk.cut_power(seed));
    lasting.run(Fault::None, async |it| {
        let has_confirmed = it.lasting.confirmed > 0;
        it.start().await;
        it.write(8).await;
        let origin = it.first().1.state().view.unwrap().origin;
        assert!(!has_confirmed || origin != Origin::MayHaveLost, "a loss is reported");
    });
    rack
}

fn sound_life() -> Arc<Rack> {
    let rack = live_and_return(Fault::None, 0);
    assert!(rack.ring_commits.load(SeqCst) > 0, "the life has no commit through a ring");
    rack
}

fn try_each(count: &AtomicU64, fault: fn(u64) -> Fault) {
    let (count, next) = (count.load(SeqCst), AtomicU64::new(0));
    assert!(count > 100, "a life has only {count} steps");
    let fails = |&at: &u64| std::panic::catch_unwind(|| live_and_return(fault(at), at)).is_err();
    let failed = std::thread::scope(|scope| {
        let numbers = || std::iter::repeat_with(|| next.fetch_add(1, SeqCst));
        let work = move || numbers().take_while(|&at| at < count).find(fails).map(fault);
        let threads = Vec::from_iter((0..LIVES_AT_ONCE).map(|_| scope.spawn(work)));
        Vec::from_iter(threads.into_iter().filter_map(|it| it.join().unwrap()))
    });
    assert_eq!(failed, [], "of {count}");
}

#[test]
fn no_failed_disk_call_loses_a_write_or_keeps_the_group_from_serving() {
    try_each(&sound_life().calls, Fault::Failure);
}

#[test]
fn nor_does_a_crash_of_every_server_at_any_change_to_a_disk() {
    try_each(&sound_life().changes, Fault::Crash);
}
