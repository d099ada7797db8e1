//! A cluster in one process, with a network that can be reset and cut.

mod proxy;
mod replica;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tokio::net::TcpSocket;
use tokio::runtime::Runtime;
use viewsync::{Answers, Error, Fleet, FleetBuilder, GroupStatus, Order, Server, Settings, tls};

use proxy::Proxy;
pub use replica::{Replica, Story, numbered};

/// The group that every cluster has, with every server on its roster.
pub const GROUP: &str = "g";
/// Only ever reached by a test that is failing.
const TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough that a busy machine evicts nobody.
pub const EVICT_AFTER_MS: u64 = 2000;

/// Awaits something that must happen.
#[track_caller]
pub fn soon<T>(future: impl Future<Output = T>) -> impl Future<Output = T> {
    let caller = std::panic::Location::caller();
    async move {
        let outcome = tokio::time::timeout(TIMEOUT, future).await;
        outcome.unwrap_or_else(|_| panic!("{caller}: it never happened"))
    }
}

#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) -> impl Future<Output = ()> {
    soon(async move {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
}

/// Gives something that must not happen a chance to.
pub async fn still_pending(future: impl Future) -> bool {
    tokio::time::timeout(Duration::from_millis(200), future).await.is_err()
}

type Change = Box<dyn Fn(FleetBuilder) -> FleetBuilder>;

pub struct Cluster {
    names: Vec<&'static str>,
    /// Bound and never listening: keeps each server's port while it is down, and refuses dials.
    ports: BTreeMap<&'static str, TcpSocket>,
    /// By dialler and dialled.
    proxies: BTreeMap<(&'static str, &'static str), Proxy>,
    changes: Vec<Change>,
    running: BTreeMap<&'static str, Process>,
    dir: tempfile::TempDir,
}

struct Process {
    server: Server,
    _runtime: Background,
}

/// A runtime that can be dropped from inside another.
struct Background(Option<Runtime>);

impl Drop for Background {
    fn drop(&mut self) {
        let runtime = self.0.take();
        std::thread::spawn(move || drop(runtime)).join().unwrap();
    }
}

impl Cluster {
    pub fn of(names: &[&'static str]) -> Cluster {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let reserve = || {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket
        };
        Cluster {
            names: names.to_vec(),
            ports: names.iter().map(|&name| (name, reserve())).collect(),
            proxies: BTreeMap::new(),
            changes: Vec::new(),
            running: BTreeMap::new(),
            dir: tempfile::tempdir().unwrap(),
        }
    }

    pub fn with(mut self, change: impl Fn(FleetBuilder) -> FleetBuilder + 'static) -> Cluster {
        self.change(change);
        self
    }

    /// Changes the fleet that servers are started or reloaded with from now on.
    pub fn change(&mut self, change: impl Fn(FleetBuilder) -> FleetBuilder + 'static) {
        self.changes.push(Box::new(change));
    }

    pub fn with_settings(self, evict_after_ms: u64, group_budget_mib: u64) -> Cluster {
        self.with(move |fleet| fleet.settings(Settings { evict_after_ms, group_budget_mib }))
    }

    pub fn with_tls(self) -> Cluster {
        let dir = self.path("certs");
        tls::issue_missing(&self.fleet_of(self.names[0]), &dir, tls::DEFAULT_VALIDITY).unwrap();
        self.with(move |fleet| fleet.tls_dir(&dir))
    }

    pub fn with_proxies(mut self) -> Cluster {
        for &from in &self.names {
            for &to in self.names.iter().filter(|&&to| to != from) {
                self.proxies.insert((from, to), Proxy::to(self.address(to)));
            }
        }
        self
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn address(&self, name: &str) -> SocketAddr {
        self.ports[name].local_addr().unwrap()
    }

    /// The fleet as one server is told of it.
    pub fn builder_of(&self, me: &'static str) -> FleetBuilder {
        let settings = Settings { evict_after_ms: EVICT_AFTER_MS, ..Settings::default() };
        let mut fleet =
            Fleet::builder("test").auto_init(true).settings(settings).group(GROUP, &self.names);
        for &name in &self.names {
            let proxy = self.proxies.get(&(me, name));
            fleet = fleet.server(name, proxy.map_or(self.address(name), Proxy::address));
        }
        self.changes.iter().fold(fleet, |fleet, change| change(fleet))
    }

    pub fn fleet_of(&self, me: &'static str) -> Fleet {
        self.builder_of(me).build().unwrap()
    }

    pub async fn boot(&mut self, name: &'static str, fleet: Fleet) -> Result<Server, Error> {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(2).enable_all().build().unwrap();
        let starting =
            runtime.spawn(Server::builder(fleet, name).data_dir(self.path(name)).start());
        let runtime = Background(Some(runtime));
        let server = starting.await.unwrap()?;
        self.running.insert(name, Process { server: server.clone(), _runtime: runtime });
        Ok(server)
    }

    /// Starts a server, and a replica of [`GROUP`] on it.
    pub async fn start(&mut self, name: &'static str) -> Replica {
        Replica::join(&self.boot(name, self.fleet_of(name)).await.unwrap(), GROUP)
    }

    /// Starts the first `N` servers, and waits until they share a view.
    pub async fn form<const N: usize>(&mut self) -> [Replica; N] {
        let mut replicas = Vec::new();
        for index in 0..N {
            replicas.push(self.start(self.names[index]).await);
        }
        if self.fleet_of(self.names[0]).servers().len() > self.running.len() {
            soon(self.init(&self.names[..N])).await;
        }
        for replica in &replicas {
            replica.view_of(&self.names[..N]).await;
        }
        replicas.try_into().ok().unwrap()
    }

    /// Starts [`GROUP`] as an operator would. It does not start by itself while any server is down.
    pub async fn init(&self, roster: &[&str]) {
        let (group, order) = (GROUP.parse().unwrap(), Order::Init { absent: [].into() });
        let standings = roster.iter().map(|name| self.server(name).standing(&group).unwrap());
        let plan = Answers::gather(&Vec::from_iter(standings)).judge(Some(&order)).unwrap();
        self.server(&plan.founder.clone()).found(&group, plan).await.unwrap();
    }

    pub fn server(&self, name: &str) -> &Server {
        &self.running[name].server
    }

    pub fn status(&self, name: &str) -> GroupStatus {
        self.server(name).status().groups.into_iter().find(|g| &*g.group == GROUP).unwrap()
    }

    /// What one server says is wrong with another.
    pub fn problem(&self, name: &str, peer: &str) -> String {
        let status = self.server(name).status().peers.into_iter().find(|p| &*p.server == peer);
        status.and_then(|status| status.problem).unwrap_or_default()
    }

    pub fn reload(&self, name: &'static str) -> Result<(), Error> {
        self.server(name).reload(self.fleet_of(name))
    }

    /// Closes a server's sockets without a word.
    pub fn crash(&mut self, name: &str) {
        drop(self.running.remove(name).unwrap()._runtime);
    }

    /// Resets every connection, and says how many there were.
    pub fn reset_connections(&self) -> usize {
        self.proxies.values().map(Proxy::reset).sum()
    }

    /// Holds up everything to and from a server, until [`Cluster::heal`].
    pub fn cut_off(&self, name: &str) {
        let touching = self.proxies.iter().filter(|((from, to), _)| [*from, *to].contains(&name));
        touching.for_each(|(_, proxy)| proxy.set_cut(true));
    }

    /// Holds up everything between two servers, until [`Cluster::heal`].
    pub fn cut_path(&self, one: &'static str, other: &'static str) {
        [(one, other), (other, one)].iter().for_each(|path| self.proxies[path].set_cut(true));
    }

    /// The server that relays between two, as the first one's status names it.
    pub fn relay_between(&self, name: &str, peer: &str) -> Option<String> {
        let status = self.server(name).status().peers.into_iter().find(|p| &*p.server == peer);
        Some(status?.via?.to_string())
    }

    pub fn heal(&self) {
        self.proxies.values().for_each(|proxy| proxy.set_cut(false));
    }
}

/// Deletes a crashed server's data directory. A thread of its own may still be writing a list there.
pub fn empty_disk(dir: &std::path::Path) {
    while let Err(error) = std::fs::remove_dir_all(dir) {
        assert_eq!(error.kind(), std::io::ErrorKind::DirectoryNotEmpty);
    }
}
