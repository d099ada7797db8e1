//! Reading a running server's fleet file again.

mod following;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch;
use viewsync::tls::Credentials;
use viewsync::tls::tokio_rustls::rustls::ClientConfig;
use viewsync::{BUILD, Configuration, Fleet, Name, Permission, Server, ServerStatus, Token};

use self::following::Following;
use crate::application::Application;
use crate::census::Census;
use crate::client::trust::Witnesses;
use crate::error::Error;
use crate::files::{self, Secrets};
use crate::record_files::fleet_of;
use crate::requests::{Preview, Verdict};

/// What came of a reload that was not refused.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reloaded {
    pub(crate) cluster: Name,
    pub(crate) server: Name,
    /// Of the servers, groups and settings in the file that was read, before the application prepared it.
    fingerprint: u32,
    /// The same, of the servers' `client` addresses.
    client_fingerprint: Option<u32>,
    /// The same, of the users and their rights. Release 0.4.0 gives none.
    rights_fingerprint: Option<u32>,
    /// The [checksums](Token::checksum) of the tokens that it now demands of clients and of operators.
    #[serde(default)]
    pub token_checksums: [Option<String>; 2],
    /// The same for each named user.
    #[serde(default)]
    pub user_checksums: BTreeMap<Name, String>,
    /// The [digest](viewsync::tls::authorities_digest) of the authorities that it now trusts, if it has TLS.
    pub authorities: Option<String>,
}

impl Reloaded {
    /// Whether the file that the server read has the same servers, groups and settings as this fleet. If
    /// not, the usual reason is that the new file has not reached its machine.
    pub fn agrees_with(&self, fleet: &Fleet) -> bool {
        Reloaded::agreement_with(fleet)(self)
    }

    /// The same test, for many servers' answers. It goes through the fleet only once.
    pub fn agreement_with(fleet: &Fleet) -> impl Fn(&Reloaded) -> bool + Copy + use<> {
        let (ours, of_clients) = (fingerprint(fleet), client_fingerprint(fleet));
        move |it| it.fingerprint == ours && it.client_fingerprint.is_none_or(|it| it == of_clients)
    }

    /// Whether that file has other users or rights than this fleet. No record has those, so they can differ in a
    /// managed fleet too.
    pub fn has_other_rights_than(&self, fleet: &Fleet) -> bool {
        self.rights_fingerprint.is_some_and(|it| it != hash(rights(fleet)))
    }
}

fn fingerprint(fleet: &Fleet) -> u32 {
    let servers = fleet.servers().iter().map(|spec| format!("{} {};", spec.name, spec.address));
    let groups = fleet.groups().iter().map(|spec| {
        let configuration = serde_json::to_string(&(fleet.configuration(&spec.name), spec.durable));
        format!("{} {};", spec.name, configuration.expect("a configuration has no maps"))
    });
    // Paths differ between machines, so only whether they are set can be compared.
    let auth = fleet.auth();
    let paths =
        [fleet.tls_dir(), auth.client_token_file.as_deref(), auth.operator_token_file.as_deref()];
    let switches = (paths.map(|it| it.is_some()), fleet.insecure(), fleet.auto_init());
    let rest = serde_json::json!([switches, fleet.allow_plaintext(), fleet.settings()]).to_string();
    hash(servers.chain(groups).chain(rights(fleet)).chain([fleet.app().to_string(), rest]))
}

fn rights(fleet: &Fleet) -> impl Iterator<Item = String> {
    let users = fleet.users().iter();
    users.map(|(name, it)| serde_json::json!([name, it.allow, it.keys, it.channels]).to_string())
}

fn client_fingerprint(fleet: &Fleet) -> u32 {
    hash(fleet.servers().iter().map(|it| {
        let [client, cluster] =
            [&it.client, &it.cluster].map(|it| it.as_deref().unwrap_or_default());
        format!("{client};{cluster}")
    }))
}

/// FNV-1a, because unlike the standard library's hash it is the same in every build.
fn hash(texts: impl Iterator<Item = String>) -> u32 {
    texts
        .flat_map(String::into_bytes)
        .fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

/// The configuration in force, and the means to replace it.
#[derive(Debug)]
pub(crate) struct Reloader {
    server: Server,
    home: Handle,
    application: Arc<dyn Application>,
    file: Option<PathBuf>,
    port: Option<SocketAddr>,
    /// Its `http` in the first fleet, if the port came from there. A later fleet may lack this server.
    http_at_start: Option<Option<String>>,
    /// Where the program serves clients, if anybody but its own machine can reach that.
    exposed_client_port: OnceLock<SocketAddr>,
    pub(crate) witnesses: Witnesses,
    secrets: watch::Sender<Secrets>,
    refused: AtomicBool,
    /// Held throughout a reload, so that older files never replace newer ones.
    reloading: tokio::sync::Mutex<()>,
    /// Held from a look at the running fleet until its replacement, and never while a file is read.
    replacing: Mutex<()>,
    following: Mutex<Following>,
}

impl Reloader {
    pub(crate) fn new(
        server: &Server,
        home: &Handle,
        application: Arc<dyn Application>,
        file: Option<PathBuf>,
        port: Option<SocketAddr>,
        port_is_from_fleet: bool,
        secrets: Secrets,
    ) -> Result<Reloader, Error> {
        let http = server.fleet().server(server.name()).and_then(|spec| spec.http.clone());
        port.map_or(Ok(()), |port| check_guarded(&server.fleet(), port))?;
        operator_token(&secrets, port)?;
        Ok(Reloader {
            server: server.clone(),
            home: home.clone(),
            application,
            file,
            port,
            http_at_start: port_is_from_fleet.then_some(http),
            exposed_client_port: OnceLock::new(),
            witnesses: Witnesses::default(),
            secrets: watch::Sender::new(secrets),
            refused: AtomicBool::new(false),
            reloading: tokio::sync::Mutex::default(),
            replacing: Mutex::default(),
            following: Mutex::default(),
        })
    }

    pub(crate) fn guard_client_port(&self, port: SocketAddr) {
        if !port.ip().to_canonical().is_loopback() {
            self.exposed_client_port.get_or_init(|| port);
        }
    }

    /// What operators must present, if anything.
    pub(crate) fn token(&self) -> Option<Token> {
        operator_token(&self.secrets.borrow(), self.port).expect("no others are put in force")
    }

    /// What users may present instead, to read the metrics.
    pub(crate) fn metrics_tokens(&self) -> Vec<Token> {
        let (fleet, secrets) = (self.server.fleet(), self.secrets.borrow());
        let readers =
            fleet.users().iter().filter(|(_, it)| it.allow.contains(&Permission::Metrics));
        readers.filter_map(|(name, _)| secrets.user_tokens().get(name).cloned()).collect()
    }

    pub(crate) fn authority(&self) -> Option<Arc<ClientConfig>> {
        self.secrets.borrow().authority.clone()
    }

    pub(crate) fn watch_secrets(&self) -> watch::Receiver<Secrets> {
        self.secrets.subscribe()
    }

    /// Whether the latest reload was refused.
    pub(crate) fn refused(&self) -> bool {
        self.refused.load(Relaxed)
    }

    /// Reads the fleet file, tokens and certificates again. After an error nothing has changed.
    /// `elsewhere` may tell the application of groups that have started without this server.
    pub(crate) async fn reload(&self, elsewhere: &Census) -> Result<Reloaded, Error> {
        let _reloading = self.reloading.lock().await;
        let outcome = self.try_reload(elsewhere).await;
        self.refused.store(outcome.is_err(), Relaxed);
        match &outcome {
            Ok(_) => tracing::info!("reloaded"),
            Err(error) => tracing::error!(%error, "reload refused; the old fleet stays"),
        }
        outcome
    }

    async fn try_reload(&self, elsewhere: &Census) -> Result<Reloaded, Error> {
        let (path, followed) = (self.file.clone(), self.following().description.clone());
        let file = files::read_fleet(path.ok_or(Error::NoFleetFile)?, followed.is_some()).await?;
        let file = match followed {
            Some(followed) => fleet_of(&file, &followed).map_err(Error::Directory)?,
            None => file,
        };
        let (wanted, me) = (self.admit(&file, elsewhere)?, self.server.name().clone());
        let (secrets, credentials) = files::read(Secrets::FILES, move || {
            let own = wanted.tls_dir().map(|dir| Credentials::load(dir, wanted.cluster(), &me));
            Ok((Secrets::load(&wanted)?, own.transpose()?))
        })
        .await?;
        let tokens = [secrets.client_token()?, operator_token(&secrets, self.port)?];

        let _replacing = self.replacing.lock().unwrap_or_else(PoisonError::into_inner);
        // Groups may have started while the files were read.
        let wanted = self.admit(&file, elsewhere)?;
        let token_checksums = tokens.map(|it| Some(it?.checksum(wanted.cluster())));
        let users = secrets.user_tokens().iter();
        let user_checksums =
            users.map(|(name, it)| (name.clone(), it.checksum(wanted.cluster()))).collect();
        let _home = self.home.enter();
        self.server.reload_with(wanted, credentials)?;
        self.secrets.send_replace(secrets);
        Ok(Reloaded {
            cluster: file.cluster().clone(),
            server: self.server.name().clone(),
            fingerprint: fingerprint(&file),
            client_fingerprint: Some(client_fingerprint(&file)),
            rights_fingerprint: Some(hash(rights(&file))),
            token_checksums,
            user_checksums,
            authorities: self.server.credentials().map(|it| it.authorities_digest()),
        })
    }

    /// The fleet that this server would run if it took the file now.
    fn admit(&self, file: &Fleet, elsewhere: &Census) -> Result<Fleet, Error> {
        let own = self.own_census();
        let (mut known, started) = (own.clone(), own.started_groups());
        known
            .started
            .extend(elsewhere.started.iter().filter(|it| !started.contains(&it.0)).cloned());
        let wanted = self.accept(file, &known, &own)?;
        self.check(&wanted)?;
        Ok(wanted)
    }

    /// A dry run. The file comes from another machine, so none of the paths in it is opened.
    pub(crate) fn preview(&self, text: &str, census: Option<Census>) -> Result<Verdict, Error> {
        let running = self.server.fleet();
        let (file, census) = (
            Fleet::from_toml(text)?,
            census.map_or_else(|| self.own_census(), |it| self.with_record(it)),
        );
        let fleet = match census.is_for_force() {
            true => self.application.prepare(&file, &census).map_err(Error::Vetoed)?,
            false => self.accept(&file, &census, &census)?,
        };
        let vetoes = self.application.start_vetoes(&file, &running, &census);
        let groups = fleet.groups().iter().map(|spec| &spec.name);
        let mut verdict = self.own_verdict(&fleet, &running);
        verdict.preview.configurations =
            groups.filter_map(|it| Some((it.clone(), fleet.configuration(it)?))).collect();
        verdict.preview.start_vetoes = vetoes.map_err(Error::Vetoed)?;
        Ok(verdict)
    }

    /// A dry run on the part of a file that concerns this server. Its application is not asked.
    pub(crate) fn preview_own(&self, excerpt: &str) -> Result<Verdict, Error> {
        Ok(self.own_verdict(&Fleet::from_toml(excerpt)?, &self.server.fleet()))
    }

    fn own_verdict(&self, fleet: &Fleet, running: &Fleet) -> Verdict {
        let ServerStatus { groups, notes, .. } = self.server.status();
        let known = groups.into_iter().map(|status| status.group).chain(notes.into_keys());
        let listed = fleet.groups_of(self.server.name()).map(|spec| spec.name.clone());
        let refusal = self.check(fleet).err().map(|error| error.to_string());
        let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
        let program = program.file_name().unwrap_or_default();
        Verdict {
            preview: Preview { refusal, configurations: [].into(), start_vetoes: [].into() },
            kind: format!(
                "{program:?} {BUILD} {} {}",
                running.layout_digest(),
                fingerprint(running)
            ),
            own_groups: known.chain(listed).collect(),
        }
    }

    pub(crate) fn application(&self) -> &dyn Application {
        &*self.application
    }

    /// Has the application prepare the running fleet again. The file is not read, since it may hold
    /// an edit that no operator has asked for yet.
    pub(crate) fn prepare_again(
        &self,
        heard: Option<(Name, Arc<Configuration>)>,
    ) -> Result<(), Error> {
        let _replacing = self.replacing.lock().unwrap_or_else(PoisonError::into_inner);
        let (running, mut census) = (self.server.fleet(), self.own_census());
        census.started.extend(heard);
        let census = self.with_record(census);
        let wanted = self.application.prepare(&running, &census).map_err(Error::Vetoed)?;
        if wanted != *running {
            if let Err(why) = self.application.allow_reload(&running, &wanted, &census) {
                tracing::error!("{why}. Until then, that part of the fleet file is ignored");
            }
            let _home = self.home.enter();
            self.server.reload_with(wanted, None)?;
        }
        Ok(())
    }

    fn own_census(&self) -> Census {
        self.with_record(Census::of_answers([&self.server.status()]))
    }

    /// The edit is judged by all that is `known`, and the fleet is prepared from `census`.
    fn accept(&self, file: &Fleet, known: &Census, census: &Census) -> Result<Fleet, Error> {
        let allowed = self.application.allow_reload(file, &self.server.fleet(), known);
        allowed.and_then(|()| self.application.prepare(file, census)).map_err(Error::Vetoed)
    }

    fn check(&self, wanted: &Fleet) -> Result<(), Error> {
        let http = wanted.server(self.server.name()).map(|spec| &spec.http);
        if http.zip(self.http_at_start.as_ref()).is_some_and(|(new, bound)| new != bound) {
            return Err(Error::PortMoved);
        }
        self.server.check_reload(wanted)?;
        self.exposed_client_port.get().map_or(Ok(()), |port| check_client_port(wanted, *port))?;
        self.port.map_or(Ok(()), |port| check_guarded(wanted, port))
    }
}

/// The operators' token, if there is a port for it to guard.
fn operator_token(secrets: &Secrets, port: Option<SocketAddr>) -> Result<Option<Token>, Error> {
    Ok(if port.is_some() { secrets.operator_token()? } else { None })
}

/// Whether the operator port may be open to the network.
pub(crate) fn is_guarded(fleet: &Fleet) -> bool {
    fleet.auth().operator_token_file.is_some() && fleet.tls_dir().is_some()
}

/// Whether a client port may be.
pub(crate) fn guards_clients(fleet: &Fleet) -> bool {
    fleet.authenticates_clients() && fleet.tls_dir().is_some()
}

pub(crate) fn check_client_port(fleet: &Fleet, port: SocketAddr) -> Result<(), Error> {
    if guards_clients(fleet) || fleet.insecure() || port.ip().to_canonical().is_loopback() {
        Ok(())
    } else {
        Err(Error::ClientPortExposed(port))
    }
}

fn check_guarded(fleet: &Fleet, port: SocketAddr) -> Result<(), Error> {
    if is_guarded(fleet) || fleet.insecure() || port.ip().to_canonical().is_loopback() {
        Ok(())
    } else {
        Err(Error::Exposed(port))
    }
}
