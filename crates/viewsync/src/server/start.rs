//! Starting a server.

use std::fmt;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use tokio::sync::watch;
use viewsync_proto::{AreRivals, Config, Configuration, Scope, ScopeOf};

use super::fences::FenceFile;
use super::first_logs::FirstLogs;
use super::moves::{MoveWriter, Moves};
use super::past_files::PastFiles;
use super::revocations::RevocationFile;
use super::roll_call::{self, RollCall};
use super::state_sizes::StateSizes;
use super::{Inner, Server};
use crate::alarm::Alarm;
use crate::answer::Answer;
use crate::config::{Fleet, Settings, listen};
use crate::data_dir::DataDir;
use crate::driver::Driver;
use crate::error::Error;
use crate::net::{self, Network};
use crate::state::{Hold, Shared};
use crate::tls::{Credentials, Revocations};

/// Starts a [`Server`] with what is particular to its process, and so is not in the fleet.
#[must_use]
pub struct ServerBuilder {
    fleet: Arc<Fleet>,
    name: String,
    pub(crate) data_dir: Option<DataDir>,
    listener: Option<TcpListener>,
    revoked: Vec<Arc<[u8]>>,
    are_rivals: AreRivals,
    scope_of: ScopeOf,
}

impl fmt::Debug for ServerBuilder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ServerBuilder").field("name", &self.name).finish_non_exhaustive()
    }
}

impl Server {
    /// Starts the fleet's server of this name, on the current tokio runtime.
    pub async fn start(fleet: impl Into<Arc<Fleet>>, name: &str) -> Result<Server, Error> {
        Server::builder(fleet, name).start().await
    }

    /// Like [`Server::start`], with options.
    pub fn builder(fleet: impl Into<Arc<Fleet>>, name: &str) -> ServerBuilder {
        ServerBuilder {
            fleet: fleet.into(),
            name: name.to_owned(),
            data_dir: None,
            listener: None,
            revoked: Vec::new(),
            are_rivals: Arc::new(|_, _| false),
            scope_of: Arc::new(|_| None),
        }
    }
}

impl ServerBuilder {
    // Gains: a stop loses nothing, groups recover with fewer orders after crashes, and a survivor
    // can rejoin a group of any size. Off because only the operator can name a directory. Turn it on
    // for every server that holds real data. See journal/2027-01-08-saving-at-a-stop.md.
    /// Gives the server a directory of its own, which is made with mode 0700 if need be. With one, the
    /// server saves a group's state when it [leaves](crate::Group::leave), and loads it when it next
    /// joins and finds no primary. It also remembers its groups across a crash, and a joiner can spill
    /// what piles up behind its snapshot.
    ///
    /// [`start`](ServerBuilder::start) checks every saved state, and sets a damaged one aside. It fails if
    /// another server is running on the directory, if that cannot be listed, or if a note or a state cannot be read.
    pub fn data_dir(self, dir: impl Into<PathBuf>) -> Self {
        ServerBuilder { data_dir: Some(DataDir::new(dir.into())), ..self }
    }

    /// Accepts peers on a socket that is already bound, as from systemd or on a port chosen by the
    /// kernel. A crash is noticed at once only if no other process keeps the socket open.
    pub fn listener(self, listener: TcpListener) -> Self {
        ServerBuilder { listener: Some(listener), ..self }
    }

    /// Refuses these certificates from its first connection on, besides those that its own files revoke.
    pub fn revocations(self, known: &Revocations) -> Self {
        ServerBuilder { revoked: known.lists(), ..self }
    }

    /// Keeps a group from starting [by itself](Fleet::auto_init), or from resuming after all its servers have
    /// stopped, while a server of the fleet has a part in a rival. The test is given that group's configuration,
    /// and then the other's. It must be quick, and must not call the server.
    pub fn rivals(
        self,
        test: impl Fn(&Configuration, &Configuration) -> bool + Send + Sync + 'static,
    ) -> Self {
        self.rivals_within(|_| Some(Scope::default()), test)
    }

    /// Like [`rivals`](ServerBuilder::rivals), for hundreds of groups. Two are not rivals, and the test may be left out,
    /// if their scopes are [apart](Scope::is_apart_from) or either has none.
    pub fn rivals_within(
        self,
        scope_of: impl Fn(&Configuration) -> Option<Scope> + Send + Sync + 'static,
        test: impl Fn(&Configuration, &Configuration) -> bool + Send + Sync + 'static,
    ) -> Self {
        ServerBuilder { are_rivals: Arc::new(test), scope_of: Arc::new(scope_of), ..self }
    }

    /// Starts the server on the current tokio runtime. It is in no group until it [joins](Server::join).
    pub async fn start(self) -> Result<Server, Error> {
        let ServerBuilder { fleet, name, data_dir, listener, revoked, are_rivals, scope_of } = self;
        let spec = fleet.server(&name).ok_or(Error::UnknownServer(name))?;
        let (cluster, name) = (fleet.cluster().clone(), spec.name.clone());
        super::check_data_dir(&fleet, &name, data_dir.as_ref())?;
        // The caller's runtime may be serving others, and a disk can hang.
        let read = (fleet.clone(), name.clone(), data_dir.clone(), are_rivals.clone());
        let read = tokio::task::spawn_blocking(move || {
            let (fleet, name, data_dir, are_rivals) = read;
            let own = fleet.tls_dir().map(|dir| Credentials::load(dir, fleet.cluster(), &name));
            let credentials = own.transpose()?;
            credentials.iter().for_each(|it| it.revocations().learn(&revoked));
            let mut notes = data_dir
                .as_ref()
                .map(|dir| dir.open(&fleet, &name))
                .transpose()?
                .unwrap_or_default();
            let moves = data_dir.as_ref().map(|dir| Moves::recall(&name, dir, &mut notes));
            let moves = Arc::new(moves.transpose()?.unwrap_or_default());
            let fences = FenceFile::open(data_dir.as_ref(), are_rivals.clone())?;
            let past_files = PastFiles::open(data_dir.as_ref(), are_rivals)?;
            let revoked = credentials
                .clone()
                .map(|it| RevocationFile::open(data_dir.as_ref(), it))
                .transpose()?;
            Ok::<_, Error>((credentials, revoked, notes, moves, past_files, fences))
        });
        let (credentials, revoked, notes, moves, past_files, fences) =
            read.await.map_err(|_| Error::Stopped)??;
        let started_blank = notes.values().all(|it| it.legible().is_none());

        let address = spec.listen_address();
        let cannot_listen = |error| Error::Listen { address: address.to_owned(), error };
        let listeners = match listener {
            Some(listener) => vec![listener],
            None => {
                let (address, has_tls) = (address.to_owned(), credentials.is_some());
                let found = tokio::task::spawn_blocking(move || listen(&address, has_tls));
                let found = found.await.map_err(|_| Error::Stopped)?.map_err(cannot_listen)?;
                found.into_iter().map(net::first_to_close).collect()
            }
        };
        let listeners = listeners.into_iter().map(net::adopt).collect::<Result<Vec<_>, _>>();
        let listeners = listeners.map_err(cannot_listen)?;
        let alarm = Alarm::new().map_err(cannot_listen)?;
        let local_addr = listeners[0].local_addr().map_err(cannot_listen)?;
        if !net::is_allowed(&fleet, local_addr) {
            return Err(Error::Unprotected(local_addr));
        }

        let seed = getrandom::u64().expect("the operating system has randomness");
        let settings = protocol_settings(fleet.settings());
        let wall_clock = UNIX_EPOCH.elapsed().unwrap_or_default();
        let config = Config { cluster, server: name.clone(), seed, wall_clock, settings };
        let shared = Arc::new(Shared::new(config));
        shared.lock().ok_or(Error::Stopped)?.node.set_rivals(are_rivals.clone(), scope_of.clone());
        fences.brief(&mut shared.lock().ok_or(Error::Stopped)?.node);
        if let Some(dir) = &data_dir {
            let noted = notes.keys().cloned().collect();
            dir.stores.clone().find_all(shared.clone(), name.clone(), noted).await?;
            dir.look(&name).await;
        }
        let (published, fleet) = (watch::Sender::new(fleet.clone()), watch::Sender::new(fleet));
        let network = Arc::new(Network::new(shared.clone(), fleet.subscribe(), credentials));
        let stopped = Answer::new();
        let driver = Driver {
            server: name.clone(),
            shared: shared.clone(),
            network: network.clone(),
            data_dir: data_dir.clone(),
            stopped: stopped.clone(),
        };
        shared.lock().ok_or(Error::Stopped)?.notes = notes;
        let news = Arc::default();
        past_files.add(&fleet.borrow());
        let roll_call = RollCall {
            me: name.clone(),
            hold: Hold::weak(shared.clone()),
            fleet: fleet.subscribe(),
            news: Arc::clone(&news),
            are_rivals,
            scope_of: scope_of.clone(),
            fences: fences.clone(),
            stamp: Default::default(),
            process: roll_call::draw(),
        };
        if let Some(dir) = data_dir.clone() {
            let hold = Hold::weak(shared.clone());
            tokio::spawn(FirstLogs { hold, dir: dir.clone(), fleet: fleet.subscribe() }.run());
            tokio::spawn(
                StateSizes::new(Hold::weak(shared.clone()), name.clone(), dir.clone()).run(),
            );
            let writer = MoveWriter {
                me: name.clone(),
                hold: Hold::weak(shared.clone()),
                dir,
                fleet: fleet.subscribe(),
                moves: moves.clone(),
            };
            tokio::spawn(writer.run());
        }
        if let Some(file) = revoked.clone() {
            tokio::spawn(file.tend(Hold::weak(shared.clone()), name.clone(), fleet.subscribe()));
        }
        tokio::spawn(super::standings::answer(Hold::weak(shared.clone()), name.clone()));
        let weak = Hold::weak(shared.clone());
        tokio::spawn(super::init::record_fences(weak, name.clone(), fences.clone()));
        tokio::spawn(fences.clone().tend(
            Hold::weak(shared.clone()),
            name.clone(),
            fleet.subscribe(),
            scope_of,
        ));
        let hold = Hold::new(shared);
        let server = Server(Arc::new(Inner {
            name,
            local_addr,
            hold,
            published,
            fleet,
            network,
            data_dir,
            started_blank,
            moves,
            past_files,
            fences,
            revocations: revoked,
            news,
            stopped,
        }));
        server
            .0
            .hold
            .lock()
            .into_iter()
            .for_each(|mut state| server.brief_node(&mut state, &server.fleet()));
        server.renew_warrants(&server.fleet());
        // Only now, or a peer could be told that this server has no note.
        tokio::spawn(driver.run(listeners, alarm));
        tokio::spawn(roll_call.run());
        Ok(server)
    }
}

fn protocol_settings(settings: &Settings) -> viewsync_proto::Settings {
    viewsync_proto::Settings {
        group_budget_bytes: (settings.group_budget_mib << 20).try_into().unwrap_or(usize::MAX),
    }
}
