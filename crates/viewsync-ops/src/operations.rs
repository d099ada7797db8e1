//! The thread that serves operators.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::registry::Registry;
use tokio::signal::unix::Signal;
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;
use viewsync::directory::LocalCopy;
use viewsync::{Configuration, Name, Server};

use crate::application::Application;
use crate::error::Error;
use crate::files::{self, Secrets};
use crate::http::{self, Answerer, OrderWatcher, Port};
use crate::managed::{BesideDirectory, GroupAdmin};
use crate::reload::{Reloader, is_guarded};
use crate::signals::catch_hangups;
use crate::usage::Usage;
use crate::vitals::Clients;

/// The mean time between samples of waits and stalls. At 200 ms they took 30% of an idle fleet's CPU.
const TICK: Duration = Duration::from_millis(500);
/// A server that is this late to run a task counts as stalled.
const STALLED_AFTER: Duration = Duration::from_millis(15);

/// Describes [`Operations`] before they start.
#[derive(Debug)]
#[must_use]
pub struct OperationsBuilder {
    server: Server,
    fleet_file: Option<PathBuf>,
    listen: Option<String>,
    application: Arc<dyn Application>,
}

impl OperationsBuilder {
    /// Reloads this file on SIGHUP and on `viewsync reload`. Without it, SIGHUP is left alone.
    pub fn fleet_file(self, path: impl Into<PathBuf>) -> Self {
        OperationsBuilder { fleet_file: Some(path.into()), ..self }
    }

    /// Binds this `host:port` instead of the server's `http` address.
    pub fn listen(self, address: impl Into<String>) -> Self {
        OperationsBuilder { listen: Some(address.into()), ..self }
    }

    /// Gives the application a say in reloads, `init` and `force`. The fleet that the server was started
    /// with should have been through [`Application::prepare`] too.
    pub fn application(self, application: Arc<dyn Application>) -> Self {
        OperationsBuilder { application, ..self }
    }

    /// Opens the operator port, if there is an address for it. Off the loopback address that takes
    /// TLS and an operator token, unless the fleet is `insecure`. It blocks while it reads those
    /// and resolves the address, so call it before the server joins any group. In a managed fleet, the
    /// server then takes up the record in its data directory.
    ///
    /// # Panics
    ///
    /// Unless it is called on the tokio runtime that the server runs on.
    pub fn start(self) -> Result<Operations, Error> {
        let secrets = Secrets::load(&self.server.fleet())?;
        let hangups = self.fleet_file.is_some().then(catch_hangups).transpose()?;
        let (dir, fleet) = (self.server.data_dir(), self.server.fleet());
        let copy =
            dir.map(|_| files::own_copy(files::read_copy(dir)?, fleet.cluster())).transpose()?;
        self.start_with(secrets, hangups, copy)
    }

    pub(crate) fn start_with(
        self,
        secrets: Secrets,
        hangups: Option<Signal>,
        copy: Option<LocalCopy>,
    ) -> Result<Operations, Error> {
        let OperationsBuilder { server, fleet_file, listen, application } = self;
        let fleet = server.fleet();
        let configured = fleet.server(server.name()).and_then(|spec| spec.http.as_ref());
        let bind = |address: &String| {
            viewsync::listen(address, is_guarded(&fleet))
                .and_then(|listeners| Ok((listeners[0].local_addr()?, listeners)))
                .map_err(Error::io(format!("listen for operators on {address}")))
        };
        let (address, listeners) = listen.as_ref().or(configured).map(bind).transpose()?.unzip();

        // A runtime of its own, so that a flood of connections or a survey of 600 servers takes no
        // turns from the protocol, and an application that hogs its runtime can still be looked at.
        let home = tokio::runtime::Handle::current();
        let reloader = Reloader::new(
            &server,
            &home,
            Arc::new(BesideDirectory(application)),
            fleet_file,
            address,
            listen.is_none(),
            secrets,
        )?;
        if let Some(record) = copy.as_ref().and_then(|it| it.record()) {
            reloader.follow(record).map_err(Error::Directory)?;
        }
        let port = Arc::new(Port::new(server, home, reloader, copy));
        let (stop, stopped) = oneshot::channel();
        let (report, started) = std::sync::mpsc::channel();
        let served = port.clone();
        let work = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async {
                if let Some(hangups) = hangups {
                    tokio::spawn(reload_at_each(hangups, served.clone()));
                }
                if let Some(listeners) = listeners {
                    for listener in listeners {
                        tokio::spawn(http::serve(listener.try_into()?, served.clone()));
                    }
                    tokio::spawn(served.clone().look_around());
                }
                let _ = report.send(());
                tokio::spawn(crate::managed::run(served.keeper.clone()));
                tokio::spawn(keep_renewing(served.clone()));
                tokio::spawn(keep_sampling(served));
                let _ = stopped.await;
                Ok(())
            })
        };
        let failed = || Error::io("start the operator thread");
        let thread = std::thread::Builder::new().name("viewsync-ops".into()).spawn(work);
        let thread = thread.map_err(failed())?;
        if started.recv().is_err() {
            let outcome = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            outcome.map_err(failed())?;
        }
        Ok(Operations { port, address, _stop: stop })
    }
}

/// A server's operator port and the reloading of its fleet file. Both end when this is dropped.
#[derive(Debug)]
#[must_use = "the operator port closes when this is dropped"]
pub struct Operations {
    port: Arc<Port>,
    address: Option<SocketAddr>,
    _stop: oneshot::Sender<()>,
}

impl Operations {
    /// Starts describing the operations of this server.
    pub fn builder(server: &Server) -> OperationsBuilder {
        OperationsBuilder {
            server: server.clone(),
            fleet_file: None,
            listen: None,
            application: Arc::new(()),
        }
    }

    /// Where the operator port is, if there is one.
    pub fn local_addr(&self) -> Option<SocketAddr> {
        self.address
    }

    /// Adds the application's own metrics to `/metrics`. They are read on the operator thread.
    pub fn register_metrics<T>(&self, register: impl FnOnce(&mut Registry) -> T) -> T {
        register(&mut self.port.app_metrics())
    }

    /// Tells operators of the program's client port, which takes `limit` clients. `count` gives how many are
    /// connected, and how many have been refused so far. Only the first call counts.
    pub fn watch_clients(
        &self,
        limit: usize,
        count: impl Fn() -> (usize, u64) + Send + Sync + 'static,
    ) {
        let _ = self.port.monitor.clients.set(Box::new(move || {
            let (connected, refused) = count();
            Clients { connected, limit, refused }
        }));
    }

    /// Shows the program's requests and sizes in `status` and on the page. They are read on the operator
    /// thread, every two seconds and for each caller. Only the first call counts.
    pub fn watch_usage(&self, read: impl Fn() -> Usage + Send + Sync + 'static) {
        let _ = self.port.monitor.usage.set(Box::new(read));
    }

    /// Has the program answer `POST /app`, on the operator thread. Only the first call counts.
    pub fn answer_with<F>(&self, answer: impl Fn(serde_json::Value) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<Vec<u8>, String>> + Send + 'static,
    {
        self.port.answerer.get_or_init(|| Answerer(Box::new(move |it| Box::pin(answer(it)))));
    }

    /// Tells the program of each group that an `init` or a `force` is about to start anywhere in the fleet, and
    /// of its roster. With no roster, an operator removes the group. That is on the operator thread. Only the first call counts.
    pub fn watch_orders(&self, hear: impl Fn(&Name, Option<&[Name]>) + Send + Sync + 'static) {
        self.port.order_watcher.get_or_init(|| OrderWatcher(Arc::new(hear)));
    }

    /// The tokens in force. It changes after each reload, by when [`Server::fleet`] has too. Unlike
    /// [`viewsync::Auth`], it opens no file, so it is the one to use while the server runs.
    pub fn watch_secrets(&self) -> watch::Receiver<Secrets> {
        self.port.reloader().watch_secrets()
    }

    /// Runs [`Application::prepare`] on the running fleet, for an application that has learnt what a
    /// group has agreed on. The census has this server's own groups, and the one in `heard`.
    pub fn prepare_again(&self, heard: Option<(Name, Arc<Configuration>)>) -> Result<(), Error> {
        self.port.reloader().prepare_again(heard)
    }

    /// Says where the program serves clients. Off the loopback address, a reload is then refused
    /// unless its file has a token for them, or is `insecure`.
    pub fn guard_client_port(&self, address: SocketAddr) {
        self.port.reloader().guard_client_port(address);
    }

    /// Where the application says which groups it owns.
    pub fn owned_groups(&self) -> crate::OwnedGroups {
        self.port.owned.clone()
    }

    /// The application's own part of a managed fleet's record.
    pub fn custodian(&self) -> crate::managed::Custodian {
        crate::managed::Custodian(self.port.keeper.clone())
    }

    /// Creates and removes groups, if the fleet is managed.
    pub fn group_admin(&self) -> GroupAdmin {
        GroupAdmin(self.port.keeper.clone())
    }

    /// In a managed fleet, tells the directory that this server is stopping. If it has no group, this waits
    /// until restarts no longer count on it, for up to ten seconds. Call it before [`Server::shutdown`].
    pub async fn park(&self) {
        self.port.keeper.wait_until_parked().await;
    }

    /// Returns once this server has heard that it was [retired](crate::managed::ManagedFleet::retire). It then shuts down by
    /// itself, and the program must stop serving at once, since other servers may have its keys. Cancel-safe.
    pub async fn retired(&self) {
        let _ = self.port.keeper.is_retired.subscribe().wait_for(|it| *it).await;
    }

    /// Makes `/readyz` fail from now on. Call it before [`Server::shutdown`].
    pub fn begin_leaving(&self) {
        self.port.begin_leaving();
    }
}

async fn reload_at_each(mut hangup: Signal, port: Arc<Port>) {
    while hangup.recv().await.is_some() {
        // The outcome is logged, and there is nobody else to tell.
        let _ = port.reloader().reload(&Default::default()).await;
    }
}

async fn keep_renewing(port: Arc<Port>) {
    if let Some(renewal) = &port.renewal {
        renewal.keep_looking().await;
    }
}

/// The moments are random, since regular ones fall into step with a CPU quota, and then never meet a stall.
/// So do the protocol's own timers. No timeout rests on what is found here.
async fn keep_sampling(port: Arc<Port>) {
    port.sample(Duration::ZERO, false);
    let mut since = Instant::now();
    loop {
        let due = Instant::now() + TICK.mul_f64(0.5 + fastrand::f64());
        tokio::time::sleep_until(due).await;
        let _ = port.home.spawn(async {}).await;
        let now = Instant::now();
        port.sample(now - since, now - due >= STALLED_AFTER);
        since = now;
    }
}
