//! A whole server process, from its flags to its last log line.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use viewsync::directory::{LocalCopy, Offer, Unsynced};
use viewsync::tls::Revocations;
use viewsync::{Fleet, Name, Server};

use crate::application::Application;
use crate::census::Census;
use crate::error::Error;
use crate::files::{self, Secrets};
use crate::logging::{LogFormat, init_logging};
use crate::managed::{BesideDirectory, JoinArgs, fleet_of};
use crate::open_files;
use crate::operations::Operations;
use crate::output::flush_output;
use crate::reload::{check_client_port, guards_clients};
use crate::rivalries::Rivalries;
use crate::signals::{Termination, catch_hangups, end_on_panic, end_with_parent};

/// The exit status of a stop that was as bad as a crash.
const NOT_SAVED: u8 = 3;

/// The flags of a `serve` subcommand.
#[derive(Debug, Clone, clap::Args)]
pub struct ServeArgs {
    /// The fleet file
    #[arg(long, short, env = "VIEWSYNC_FLEET", default_value = "fleet.toml", value_name = "FILE")]
    pub fleet: PathBuf,
    /// Which of the fleet's servers this is
    #[arg(long)]
    pub name: String,
    // `ServerBuilder::data_dir` says what this gains, why it is off, and when to turn it on.
    /// Where to remember groups, to save their states at a stop, and to spill messages while catching up
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Bind the operator port here instead of at this server's `http` address
    #[arg(long, value_name = "HOST:PORT")]
    pub http_listen: Option<String>,
    /// How to write logs
    #[arg(long, value_enum, default_value_t)]
    pub log_format: LogFormat,
    // Gains: no server outlives a `dev` that was killed. Off because a real server must outlive
    // what started it. Only `dev` turns it on. Nothing was measured, and it has no journal entry.
    /// End when the parent process does. `dev` gives this to its children.
    #[arg(long, hide = true)]
    supervised: bool,
    #[command(flatten)]
    joining: JoinArgs,
}

/// What a server starts from.
struct Start {
    /// Its fleet file or, in a managed fleet, the record in that form.
    file: Fleet,
    copy: Option<LocalCopy>,
    /// A copy from a seed or a peer, which it has yet to sync.
    next: Option<Unsynced>,
    revocations: Option<Revocations>,
}

impl ServeArgs {
    /// Sets up logs and signals, raises the limit on open files, and starts the server and its [`Operations`].
    /// From here on, a panic in any task or thread ends the process with status 101.
    pub async fn start(&self) -> Result<Service, Error> {
        self.start_with(Arc::new(())).await
    }

    /// Like [`ServeArgs::start`], for an application that has a say in fleet files and in `init`.
    pub async fn start_with(&self, application: Arc<dyn Application>) -> Result<Service, Error> {
        if self.supervised {
            end_with_parent();
        }
        end_on_panic();
        init_logging(self.log_format);
        open_files::raise_limit();
        if let Err(error) = viewsync::close_sockets_before_memory() {
            tracing::warn!(%error, "cannot start viewsync-keeper, so peers would be slower to notice a crash");
        }
        // A hangup that comes during the start is acted on afterwards.
        let hangups = catch_hangups()?;
        let termination = Termination::catch().map_err(Error::io("catch signals"))?;

        let Start { file, copy, next, revocations } = self.read().await?;
        let beside = Arc::new(BesideDirectory(application.clone()));
        let fleet = beside.prepare(&file, &Census::default()).map_err(Error::Vetoed)?;
        drop(file);
        let mut server = Server::builder(fleet.clone(), &self.name);
        let secrets = files::read(Secrets::FILES, move || Secrets::load(&fleet)).await?;
        server = Rivalries::new(beside).teach(server);
        if let Some(dir) = &self.data_dir {
            server = server.data_dir(dir);
        }
        if let Some(known) = &revocations {
            server = server.revocations(known);
        }
        let server = server.start().await?;
        let copy = match next {
            Some(next) => match server.sync_copy(next).await {
                // A full disk keeps no server from starting.
                Err(_) if copy.as_ref().is_some_and(|it| it.record().is_some()) => copy,
                synced => Some(synced.map_err(Error::io("keep the fleet's record"))?),
            },
            None => copy,
        };
        let mut operations =
            Operations::builder(&server).fleet_file(&self.fleet).application(application);
        if let Some(address) = &self.http_listen {
            operations = operations.listen(address);
        }
        let operations = operations.start_with(secrets, Some(hangups), copy)?;
        // The server has now read its notes, and has joined nothing yet.
        operations.prepare_again(None)?;
        tracing::info!(
            server = %server.name(),
            peers = %server.local_addr(),
            http = operations.local_addr().map(tracing::field::display),
            version = viewsync::BUILD,
            "started"
        );
        Ok(Service { server, operations, termination })
    }

    async fn read(&self) -> Result<Start, Error> {
        let dir = self.data_dir.clone();
        let found =
            files::read("the fleet's record", move || files::read_copy(dir.as_deref())).await?;
        let own = found.as_ref().and_then(|it| it.record()).cloned();
        let is_managed = own.is_some() || self.joining.has_seeds();
        let file = files::read_fleet(self.fleet.clone(), is_managed).await?;
        let copy =
            self.data_dir.as_ref().map(|_| files::own_copy(found, file.cluster())).transpose()?;
        let revocations =
            self.joining.revocations(&file, own.as_ref(), self.data_dir.clone()).await?;
        if !is_managed && (copy.is_some() || !file.is_managed()) {
            return Ok(Start { file, copy, next: None, revocations });
        }
        let wrong = |why: &dyn std::fmt::Display| Error::Directory(why.to_string());
        let held = copy
            .as_ref()
            .ok_or_else(|| wrong(&"a server of a managed fleet needs a --data-dir"))?;
        let me: Name = self.name.parse().map_err(|it| wrong(&it))?;
        let lent = self.joining.record(&file, &me, own.as_ref(), revocations.clone()).await?;
        let (next, record) = match lent.map(|it| (held.take(&Offer::lending(it.clone()), 0), it)) {
            Some((Ok(next), lent)) => (next, lent),
            Some((Err(why), _)) if own.is_none() => {
                return Err(wrong(&format_args!("cannot take the seed's record: {why}")));
            }
            _ => (None, own.expect("a server with neither has failed to join")),
        };
        if record.is_retired(&me) {
            return Err(wrong(&format_args!("{me} has been retired: join under another name")));
        }
        Ok(Start {
            file: fleet_of(&file, &record.fleet_for(&me)).map_err(Error::Directory)?,
            copy,
            next,
            revocations,
        })
    }
}

/// A running server, with its operator port and its signals.
#[derive(Debug)]
pub struct Service {
    server: Server,
    operations: Operations,
    termination: Termination,
}

impl Service {
    /// The server. Follow [`Server::watch_fleet`] to join the groups that a reload adds.
    pub fn server(&self) -> &Server {
        &self.server
    }

    /// The operator port, to which the application can add its own metrics.
    pub fn operations(&self) -> &Operations {
        &self.operations
    }

    /// [`viewsync::listen`], for a client port. Off the loopback address that takes TLS and a token, now and at each
    /// reload, unless the fleet is `insecure`. It blocks on DNS, so call it before joining any group.
    pub fn listen_for_clients(&self, address: &str) -> Result<Vec<std::net::TcpListener>, Error> {
        let fleet = self.server.fleet();
        let failed = || Error::io(format!("listen for clients on {address}"));
        let listeners = viewsync::listen(address, guards_clients(&fleet)).map_err(failed())?;
        let port = listeners[0].local_addr().map_err(failed())?;
        check_client_port(&fleet, port)?;
        self.operations.guard_client_port(port);
        Ok(listeners)
    }

    /// Runs until SIGTERM or SIGINT, and then [shuts down](Service::shutdown).
    pub async fn run(mut self) -> ExitCode {
        self.terminated().await;
        self.shutdown().await
    }

    /// Waits for SIGTERM, SIGINT or [retirement](Operations::retired), after which `/readyz` fails. For a program that has clients to
    /// see off before it shuts down. Cancel-safe.
    pub async fn terminated(&mut self) {
        tokio::select! {
            () = self.termination.requested() => {}
            () = self.operations.retired() => {}
        }
        self.operations.begin_leaving();
    }

    /// Leaves every group and saves its state, unless a further SIGINT says not to wait. The application
    /// must go on taking its events meanwhile. Returns the status for the process to exit with, which is
    /// 3 if a state was not saved. A retired server waits for nothing, and gets 1.
    pub async fn shutdown(mut self) -> ExitCode {
        self.operations.begin_leaving();
        let Service { server, operations, termination } = &mut self;
        let status = tokio::select! {
            biased;
            () = operations.retired() => ExitCode::FAILURE,
            status = Service::leave(server, operations, termination) => status,
        };
        let _ = tokio::task::spawn_blocking(flush_output).await;
        status
    }

    async fn leave(
        leaving: &Server,
        operations: &Operations,
        termination: &mut Termination,
    ) -> ExitCode {
        let server = leaving.name();
        operations.park().await;
        tokio::select! {
            () = leaving.shutdown() => {}
            // Not SIGTERM, which some supervisors send twice.
            () = termination.interrupted() => {
                tracing::warn!(%server, "stopped without waiting to leave or save, which counts as a crash");
                return NOT_SAVED.into();
            }
        }
        let unsaved = leaving.unsaved();
        if unsaved.is_empty() {
            tracing::info!(%server, "stopped");
            return ExitCode::SUCCESS;
        }
        for (group, why) in unsaved {
            tracing::warn!(%server, %group, "stopped without saving, which counts as a crash: {why}");
        }
        NOT_SAVED.into()
    }
}
