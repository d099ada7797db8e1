//! A fleet as it is written down, before it has been checked.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use viewsync_directory::Placement;
use viewsync_proto::{Delivery, Format, MessageOrder, Name};

use super::spec::{Auth, GroupSpec, Plaintext, ServerSpec, Settings};
use super::users::UserSpec;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FleetFile {
    pub cluster: Name,
    #[serde(default, skip_serializing_if = "is_default")]
    pub format: Option<Format>,
    // Gains: ports off the loopback address open with no certificates or tokens. Doing without TLS
    // saved about 8% of the CPU in a group of 40; what tokens cost was not measured. Off because
    // whoever reaches such a port can read and change everything. Turn it on only for a trial on a
    // network that nobody else can reach. See journal/2027-01-04-client-port.md, and
    // journal/2027-01-05-the-first-releases-figures.md for the figure.
    #[serde(default, skip_serializing_if = "is_default")]
    pub insecure: bool,
    // Gains: groups start with no `init`. The time that saves an operator was not measured. Off
    // because a group that has lost every disk then starts empty, as if it were new, and a cache
    // sells its seats again. Turn it on for development, or where the state may be lost. See
    // journal/bugs/2027-01-05-w6-auto-init-starts-a-second-group.md.
    #[serde(default, skip_serializing_if = "is_default")]
    pub auto_init: bool,
    // Gains: `init` starts a fleet that needs no file copied, and replaces its dead servers. Off because a
    // fleet cannot go back, and 0.3.0's files must keep their meaning. Turn it on for any new fleet. See
    // journal/2027-01-10-placement.md.
    #[serde(default, skip_serializing_if = "is_default")]
    pub managed: bool,
    pub replace_after_s: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub settings: Settings,
    // Gains: peers prove their names, and traffic is encrypted. It costs about 8% more CPU and 0.2
    // ms at the median in a group of 40. Off because it needs the fleet's
    // own certificates. Turn it on for any fleet that leaves the loopback address, which is
    // otherwise refused. See journal/tls.md, and
    // journal/2027-01-05-the-first-releases-figures.md for the figures.
    pub tls: Option<TlsEntry>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub auth: Auth,
    // Gains: each service can use only its own keys and commands. Off because only the fleet knows its services. Turn
    // it on for a cache that several share. See journal/2027-01-10-users.md.
    #[serde(default, skip_serializing_if = "is_default")]
    pub users: BTreeMap<Name, UserSpec>,
    #[serde(default)]
    pub servers: BTreeMap<Name, ServerEntry>,
    #[serde(default)]
    pub groups: BTreeMap<Name, GroupEntry>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub app: toml::Table,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TlsEntry {
    pub dir: PathBuf,
    #[serde(default, skip_serializing_if = "is_default")]
    pub allow_plaintext: Plaintext,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ServerEntry {
    pub address: String,
    pub listen: Option<String>,
    pub client: Option<String>,
    // Gains: Redis Cluster clients reach owners directly. Off because it opens a port, and such clients resend. Turn it
    // on for clients whose writes are safe to repeat. See journal/2027-01-09-the-cluster-port.md.
    pub cluster: Option<String>,
    pub http: Option<String>,
    pub rack: Option<Arc<str>>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct GroupEntry {
    #[serde(default)]
    pub roster: Vec<Name>,
    pub replicas: Option<u8>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub delivery: Delivery,
    #[serde(default, skip_serializing_if = "is_default")]
    pub order: MessageOrder,
    pub evict_after_ms: Option<u64>,
    pub durable: Option<bool>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub app: toml::Table,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl FleetFile {
    /// Gives a first roster to each group that has only `replicas`. Every reader of the file gets the same.
    pub fn place_groups(&mut self) {
        if self.groups.values().all(|it| !it.roster.is_empty()) {
            return;
        }
        let servers = self.servers.iter().map(|(it, entry)| (it, entry.rack.as_deref()));
        let rosters = self.groups.iter().map(|(it, group)| (it, &group.roster[..]));
        let mut placement = Placement::new(servers, rosters, |_| true);
        for (name, group) in self.groups.iter_mut().filter(|(_, it)| it.roster.is_empty()) {
            group.roster = placement.place(name, group.replicas.map_or(0, usize::from));
        }
    }

    /// Keeps one copy of each server's name and each rack's, however often the file repeats them.
    pub fn share_names(&mut self) {
        for group in self.groups.values_mut() {
            let own = |name| self.servers.get_key_value(name).map_or(name, |it| it.0).clone();
            group.roster = group.roster.iter().map(own).collect();
        }
        let mut racks = BTreeMap::new();
        for rack in self.servers.values_mut().filter_map(|it| it.rack.as_mut()) {
            *rack = racks.entry(rack.clone()).or_insert_with(|| rack.clone()).clone();
        }
    }
}

impl ServerEntry {
    pub fn named(self, name: Name) -> ServerSpec {
        let ServerEntry { address, listen, client, cluster, http, rack } = self;
        ServerSpec { name, address, listen, client, cluster, http, rack }
    }
}

impl From<&ServerSpec> for ServerEntry {
    fn from(spec: &ServerSpec) -> ServerEntry {
        let ServerSpec { name: _, address, listen, client, cluster, http, rack } = spec.clone();
        ServerEntry { address, listen, client, cluster, http, rack }
    }
}

impl GroupEntry {
    pub fn named(self, name: Name) -> GroupSpec {
        let GroupEntry { roster, replicas, delivery, order, evict_after_ms, durable, app } = self;
        GroupSpec { name, roster, replicas, delivery, order, evict_after_ms, durable, app }
    }
}

impl From<&GroupSpec> for GroupEntry {
    fn from(spec: &GroupSpec) -> GroupEntry {
        let GroupSpec { name: _, roster, replicas, delivery, order, evict_after_ms, durable, app } =
            spec.clone();
        GroupEntry { roster, replicas, delivery, order, evict_after_ms, durable, app }
    }
}
