//! The parts that a fleet is made of.

use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use viewsync_proto::{Delivery, MessageOrder, Name};

use super::error::ConfigError;
use super::token::Token;

/// The protocol's settings: `[settings]` in a fleet file. The defaults need no tuning.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How long a member may be silent, or far behind the rest, before it is evicted. A crash is
    /// noticed at once, whatever this says. It is the default for each group's setting of this name.
    pub evict_after_ms: u64,
    /// The most message and snapshot bytes that a server holds for one group.
    pub group_budget_mib: u64,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { evict_after_ms: 200, group_budget_mib: 64 }
    }
}

/// Who may use plain text in a fleet that has TLS: `tls.allow_plaintext` in a fleet file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Plaintext {
    /// Only clients and operators on the server's own machine.
    #[default]
    Loopback,
    // Gains: clients that cannot speak TLS can connect from other machines. Any gain in speed was
    // not measured. Off because their token and data can then be read on the way. Turn it on only
    // while clients move to TLS, or on a network that is encrypted already. See
    // journal/2027-01-04-client-port.md.
    /// Clients on any machine too. Their token and their data can be read on the way.
    Clients,
    // Gains: a running fleet can turn TLS on and keep its data. There is no figure to measure. Off
    // because an attacker can then force plain text. Turn it on only for the first of the two
    // rolling restarts. See journal/2027-01-04-turning-tls-on.md.
    /// Peers and operators too, and servers fall back to plain text for a peer that has no TLS. It
    /// is for turning TLS on by a rolling restart, and until then is no safer than having none.
    Everyone,
}

// Gains: only holders of a token can use the port. What that costs was not measured. Each is off
// because the fleet must make its own secret. Turn it on for any port off the loopback address,
// which is otherwise refused, and on a machine that others share. See
// journal/bugs/2027-01-05-s5-reload-leaves-a-port-open.md.
/// Where the tokens of clients and operators are kept: `[auth]` in a fleet file.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Auth {
    /// Holds the token for the `client` and `cluster` ports.
    pub client_token_file: Option<PathBuf>,
    /// Holds the token for the `http` port.
    pub operator_token_file: Option<PathBuf>,
}

impl Auth {
    /// Reads the clients' token, if one is configured.
    pub fn client_token(&self) -> Result<Option<Token>, ConfigError> {
        self.client_token_file.as_deref().map(Token::load).transpose()
    }

    /// Reads the operators' token, if one is configured.
    pub fn operator_token(&self) -> Result<Option<Token>, ConfigError> {
        self.operator_token_file.as_deref().map(Token::load).transpose()
    }
}

/// One server: `[servers.NAME]` in a fleet file. Each address is `host:port`.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct ServerSpec {
    /// The server's name.
    pub name: Name,
    /// What its peers dial.
    pub address: String,
    /// What it binds for its peers, if that is not `address`.
    pub listen: Option<String>,
    /// Where its sidecar or cache serves clients.
    pub client: Option<String>,
    /// Where its cache serves Redis Cluster clients.
    pub cluster: Option<String>,
    /// Where it serves status, metrics and operator commands.
    pub http: Option<String>,
    /// What it fails together with: a rack, a power feed or a zone. Broadcasts cross between racks as
    /// seldom as they can, and a group that one rack could stop is warned of.
    pub rack: Option<Arc<str>>,
}

impl ServerSpec {
    /// What it binds for its peers.
    pub fn listen_address(&self) -> &str {
        self.listen.as_deref().unwrap_or(&self.address)
    }

    /// The hosts in its `address`, `client`, `cluster` and `http`, without ports, brackets or a final dot.
    pub fn hosts(&self) -> impl Iterator<Item = &str> {
        let addresses =
            [Some(&self.address), self.client.as_ref(), self.cluster.as_ref(), self.http.as_ref()];
        addresses.into_iter().flatten().filter_map(|address| host_of(address))
    }
}

/// What a fleet file asks of one group: `[groups.NAME]`. What is in force is in the group's view.
#[derive(Debug, Clone, PartialEq)]
#[non_exhaustive]
pub struct GroupSpec {
    /// The group's name.
    pub name: Name,
    /// The servers that may be in it.
    pub roster: Vec<Name>,
    /// How many servers a [managed](crate::Fleet::is_managed) fleet keeps it on, if the fleet is to choose them.
    pub replicas: Option<u8>,
    /// When a message is handed to the application.
    pub delivery: Delivery,
    /// The order of deliveries. With [`MessageOrder::Total`] they are safe, whatever `delivery` says.
    pub order: MessageOrder,
    /// Overrides [`Settings::evict_after_ms`] for this group.
    pub evict_after_ms: Option<u64>,
    // Gains: no crash or power cut loses a committed send or needs an operator. Off in the library and
    // the sidecar because it needs a data directory, and adds a sync to each send's time. Turn it on
    // for any state that cannot be rebuilt. See journal/2027-01-08-driving-the-log.md.
    /// Whether each member syncs every message to its [data directory](crate::ServerBuilder::data_dir)
    /// first. `None` means no, unless the application [says otherwise](crate::Fleet::durable_by_default).
    pub durable: Option<bool>,
    /// The group's `app` table, which is the application's to interpret. The members agree on it as
    /// they do on the rest: it reaches them as TOML text, in [`Configuration::app`](crate::Configuration::app).
    pub app: toml::Table,
}

impl GroupSpec {
    /// Whether the roster lists this server.
    pub fn lists(&self, server: &str) -> bool {
        self.roster.iter().any(|listed| &**listed == server)
    }
}

/// The host of a well-formed `host:port`, as a certificate has it: with no brackets and no final dot.
pub fn host_of(address: &str) -> Option<&str> {
    let (host, port) = address.rsplit_once(':')?;
    port.parse::<u16>().ok()?;
    if address.parse::<std::net::SocketAddr>().is_ok() {
        return Some(host.trim_matches(['[', ']']));
    }
    rustls::pki_types::DnsName::try_from(host).is_ok().then(|| host.trim_end_matches('.'))
}
