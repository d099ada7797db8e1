//! Describing a fleet in code.

use std::collections::BTreeMap;
use std::path::PathBuf;

use viewsync_proto::{BadName, Delivery, MessageOrder, Name};

use super::Fleet;
use super::error::ConfigError;
use super::file::{FleetFile, GroupEntry, ServerEntry, TlsEntry};
use super::spec::{Auth, Plaintext, Settings};
use super::users::UserSpec;

/// Builds a [`Fleet`]. Calls may come in any order, and mistakes are reported by
/// [`build`](FleetBuilder::build).
#[derive(Debug, Clone, Default)]
#[must_use]
pub struct FleetBuilder {
    cluster: String,
    format: Option<crate::Format>,
    // `FleetFile` and the types of its fields say what each switch gains, and why it is off.
    insecure: bool,
    auto_init: bool,
    managed: bool,
    replace_after_s: Option<u64>,
    settings: Settings,
    tls_dir: Option<PathBuf>,
    allow_plaintext: Plaintext,
    auth: Auth,
    users: BTreeMap<Name, UserSpec>,
    servers: BTreeMap<String, ServerEntry>,
    groups: BTreeMap<String, (Vec<String>, GroupEntry)>,
    app: toml::Table,
}

impl FleetBuilder {
    pub(super) fn new(cluster: &str) -> FleetBuilder {
        FleetBuilder { cluster: cluster.to_owned(), ..FleetBuilder::default() }
    }

    /// Adds a server, and the `host:port` that its peers dial.
    pub fn server(mut self, name: impl AsRef<str>, address: impl ToString) -> Self {
        self.server_entry(name).address = address.to_string();
        self
    }

    /// Sets what a server binds for its peers, if that is not the address they dial.
    pub fn listen(mut self, server: impl AsRef<str>, address: impl ToString) -> Self {
        self.server_entry(server).listen = Some(address.to_string());
        self
    }

    /// Sets where a server's sidecar or cache serves clients.
    pub fn client(mut self, server: impl AsRef<str>, address: impl ToString) -> Self {
        self.server_entry(server).client = Some(address.to_string());
        self
    }

    /// Sets where a server's cache serves Redis Cluster clients.
    pub fn cluster(mut self, server: impl AsRef<str>, address: impl ToString) -> Self {
        self.server_entry(server).cluster = Some(address.to_string());
        self
    }

    /// Sets where a server serves status, metrics and operator commands.
    pub fn http(mut self, server: impl AsRef<str>, address: impl ToString) -> Self {
        self.server_entry(server).http = Some(address.to_string());
        self
    }

    /// Names what a server fails together with. See [`ServerSpec::rack`](super::ServerSpec::rack).
    pub fn rack(mut self, server: impl AsRef<str>, rack: impl AsRef<str>) -> Self {
        self.server_entry(server).rack = Some(rack.as_ref().into());
        self
    }

    /// Adds a group, and the servers that may be in it.
    pub fn group(
        mut self,
        name: impl AsRef<str>,
        roster: impl IntoIterator<Item: AsRef<str>>,
    ) -> Self {
        self.group_entry(name).0 = roster.into_iter().map(|name| name.as_ref().into()).collect();
        self
    }

    /// Sets [`GroupSpec::replicas`](super::GroupSpec::replicas).
    pub fn replicas(mut self, group: impl AsRef<str>, replicas: Option<u8>) -> Self {
        self.group_entry(group).1.replicas = replicas;
        self
    }

    /// Sets [`Fleet::is_managed`].
    pub fn managed(self, managed: bool) -> Self {
        FleetBuilder { managed, ..self }
    }

    /// Sets when a group's messages are handed to the application.
    pub fn delivery(mut self, group: impl AsRef<str>, delivery: Delivery) -> Self {
        self.group_entry(group).1.delivery = delivery;
        self
    }

    /// Sets the order in which a group's members deliver its messages.
    pub fn order(mut self, group: impl AsRef<str>, order: MessageOrder) -> Self {
        self.group_entry(group).1.order = order;
        self
    }

    /// Sets how long a member of this group may be silent, in place of the fleet's default.
    pub fn evict_after_ms(mut self, group: impl AsRef<str>, evict_after_ms: u64) -> Self {
        self.group_entry(group).1.evict_after_ms = Some(evict_after_ms);
        self
    }

    /// Sets whether a group survives a power cut. See [`GroupSpec::durable`](super::GroupSpec::durable).
    pub fn durable(mut self, group: impl AsRef<str>, durable: bool) -> Self {
        self.group_entry(group).1.durable = Some(durable);
        self
    }

    /// Sets whether groups start without being told to. See [`Fleet::auto_init`].
    pub fn auto_init(self, auto_init: bool) -> Self {
        FleetBuilder { auto_init, ..self }
    }

    /// Sets a group's table for the application.
    pub fn group_app(mut self, group: impl AsRef<str>, app: toml::Table) -> Self {
        self.group_entry(group).1.app = app;
        self
    }

    /// Sets the top-level table for the application.
    pub fn app(self, app: toml::Table) -> Self {
        FleetBuilder { app, ..self }
    }

    /// Replaces the default settings.
    pub fn settings(self, settings: Settings) -> Self {
        FleetBuilder { settings, ..self }
    }

    /// Turns on TLS, with the certificates in this directory. See [`tls`](crate::tls).
    pub fn tls_dir(self, dir: impl Into<PathBuf>) -> Self {
        FleetBuilder { tls_dir: Some(dir.into()), ..self }
    }

    /// Sets who may use plain text although TLS is on.
    pub fn allow_plaintext(self, allow_plaintext: Plaintext) -> Self {
        FleetBuilder { allow_plaintext, ..self }
    }

    /// Sets where the tokens of clients and operators are kept.
    pub fn auth(self, auth: Auth) -> Self {
        FleetBuilder { auth, ..self }
    }

    /// Allows ports off the loopback address without TLS or tokens. Anyone who can reach them can
    /// then read and change everything.
    pub fn insecure(self, insecure: bool) -> Self {
        FleetBuilder { insecure, ..self }
    }

    /// Sets [`Fleet::format`].
    pub fn format(self, format: crate::Format) -> Self {
        FleetBuilder { format: Some(format), ..self }
    }

    /// Checks the description.
    pub fn build(self) -> Result<Fleet, ConfigError> {
        let mut file = FleetFile {
            cluster: name_at(&["cluster"], &self.cluster)?,
            format: self.format,
            insecure: self.insecure,
            auto_init: self.auto_init,
            managed: self.managed,
            replace_after_s: self.replace_after_s,
            settings: self.settings,
            tls: self.tls_dir.map(|dir| TlsEntry { dir, allow_plaintext: self.allow_plaintext }),
            auth: self.auth,
            users: self.users,
            servers: BTreeMap::new(),
            groups: BTreeMap::new(),
            app: self.app,
        };
        for (name, entry) in self.servers {
            file.servers.insert(name_at(&["servers"], &name)?, entry);
        }
        for (name, (roster, mut entry)) in self.groups {
            for server in roster {
                entry.roster.push(name_at(&["groups", &name, "roster"], &server)?);
            }
            file.groups.insert(name_at(&["groups"], &name)?, entry);
        }
        Fleet::checked(file)
    }

    fn server_entry(&mut self, name: impl AsRef<str>) -> &mut ServerEntry {
        self.servers.entry(name.as_ref().to_owned()).or_default()
    }

    fn group_entry(&mut self, name: impl AsRef<str>) -> &mut (Vec<String>, GroupEntry) {
        self.groups.entry(name.as_ref().to_owned()).or_default()
    }
}

impl Fleet {
    /// A builder that starts from this fleet, as for adding a group before a [reload](crate::Server::reload).
    pub fn edit(&self) -> FleetBuilder {
        let FleetFile {
            cluster,
            insecure,
            auto_init,
            managed,
            replace_after_s,
            settings,
            format,
            tls: _,
            auth,
            users,
            servers,
            groups,
            app,
        } = self.to_file();
        let with_roster = |(name, mut entry): (Name, GroupEntry)| {
            (name.to_string(), (entry.roster.drain(..).map(|it| it.to_string()).collect(), entry))
        };
        FleetBuilder {
            cluster: cluster.to_string(),
            tls_dir: self.tls_dir.clone(),
            allow_plaintext: self.allow_plaintext,
            servers: servers.into_iter().map(|(name, entry)| (name.to_string(), entry)).collect(),
            groups: groups.into_iter().map(with_roster).collect(),
            format,
            insecure,
            auto_init,
            managed,
            replace_after_s,
            settings,
            auth,
            users,
            app,
        }
    }
}

fn name_at(key: &[&str], text: &str) -> Result<Name, ConfigError> {
    text.parse().map_err(|bad: BadName| ConfigError::at(key, bad.to_string()))
}
