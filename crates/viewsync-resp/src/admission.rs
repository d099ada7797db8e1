//! Who is let in, and how many.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use subtle::ConstantTimeEq;
use tokio::sync::{Semaphore, oneshot};
use tokio_rustls::rustls::ServerConfig;

use crate::limits::Limits;

pub(crate) const LINGER: Duration = Duration::from_secs(5);
const LINGER_WHEN_CROWDED: Duration = Duration::from_millis(100);
/// However many places are free, since anybody can be a stranger and each takes memory.
const MOST_STRANGERS: usize = 8192;
const MOST_KNOWN_SOURCES: usize = 1 << 16;

/// How clients are told from strangers.
#[derive(Clone, Default)]
pub struct Security {
    /// The user `default` must give one of these to `AUTH`. With none, and no `users`, all who connect are trusted.
    pub tokens: Vec<String>,
    /// By name. While there are none, any name but the operator's stands for `default`.
    pub users: BTreeMap<String, Arc<User>>,
    /// Offered on every socket, and required of connections from other machines. The first byte
    /// tells it from plain text.
    pub tls: Option<Arc<ServerConfig>>,
    /// Lets other machines use plain text even though there is TLS.
    pub allow_plaintext: bool,
    /// Allows listening off the loopback address without a token.
    pub insecure: bool,
    /// Who may authenticate as the user `operator`. The session learns of it from
    /// [`Command::by_operator`](crate::Command::by_operator).
    pub operator: Operator,
}

/// A user with a name of its own.
pub struct User {
    /// What it gives to `AUTH` before its token.
    pub name: String,
    /// Any of these will do.
    pub tokens: Vec<String>,
    /// What it may do, in a form that is the service's own.
    pub rules: Vec<u8>,
}

/// What it takes to be the user `operator`.
#[derive(Clone, Default)]
pub enum Operator {
    /// The service has no operator, so this name is ignored too.
    #[default]
    Nobody,
    /// What it takes to be a client.
    AnyClient,
    /// One of these tokens. Its holder needs no place among the clients, so they cannot crowd it out.
    Tokens(Vec<String>),
}

/// What a user name and a token are good for.
pub(crate) enum Rights {
    Client,
    User(Arc<User>),
    /// A client that calls itself the operator, where that takes no token of its own.
    ClientAsOperator,
    Operator,
}

/// An address that other machines can reach would be open to all of them.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0} is not a loopback address, so its clients must authenticate: \
     set `client_token_file` under [auth], or say `insecure = true`"
)]
pub struct Unprotected(SocketAddr);

/// A handle for changing a [`Listener`](crate::Listener)'s security while it serves.
#[derive(Clone)]
pub struct Gate {
    policy: Arc<Mutex<Policy>>,
    /// How often it has been replaced. A command looks at this, and takes no lock.
    generation: Arc<AtomicU64>,
}

struct Policy {
    security: Security,
    exposed: Option<SocketAddr>,
    /// The generation that added each user, unless it has been there from the start.
    added: BTreeMap<String, u64>,
}

impl Security {
    fn has_token(&self) -> bool {
        !self.tokens.is_empty() || !self.users.is_empty()
    }

    fn covers(&self, exposed: Option<SocketAddr>) -> Result<(), Unprotected> {
        match exposed {
            Some(address) if !self.has_token() && !self.insecure => Err(Unprotected(address)),
            _ => Ok(()),
        }
    }
}

impl Gate {
    pub(crate) fn new(security: Security) -> Gate {
        let policy =
            Arc::new(Mutex::new(Policy { security, exposed: None, added: BTreeMap::new() }));
        Gate { policy, generation: Arc::default() }
    }

    /// Applies to connections and `AUTH` commands from now on. Clients that are in stay in, unless their
    /// [user](crate::Handshake::refresh_user) is gone.
    ///
    /// # Errors
    ///
    /// If it would leave an address unprotected. The old security then stays.
    pub fn replace(&self, security: Security) -> Result<(), Unprotected> {
        let mut policy = lock(&self.policy);
        security.covers(policy.exposed)?;
        let generation = self.generation.fetch_add(1, Relaxed) + 1;
        let Policy { security: old, added, .. } = &mut *policy;
        added.retain(|name, _| security.users.contains_key(name));
        let new_names = security.users.keys().filter(|name| !old.users.contains_key(*name));
        added.extend(new_names.map(|name| (name.clone(), generation)));
        *old = security;
        Ok(())
    }

    pub(crate) fn open(&self, address: SocketAddr) -> Result<(), Unprotected> {
        if !address.ip().to_canonical().is_loopback() {
            let mut policy = lock(&self.policy);
            policy.security.covers(Some(address))?;
            policy.exposed = Some(address);
        }
        Ok(())
    }

    pub(crate) fn tls(&self) -> Option<Arc<ServerConfig>> {
        lock(&self.policy).security.tls.clone()
    }

    pub(crate) fn allows_plaintext_from(&self, source: Source) -> bool {
        let security = &lock(&self.policy).security;
        security.tls.is_none()
            || security.allow_plaintext
            || source.is_none_or(|ip| ip.is_loopback())
    }

    pub(crate) fn has_token(&self) -> bool {
        lock(&self.policy).security.has_token()
    }

    pub(crate) fn generation(&self) -> u64 {
        self.generation.load(Relaxed)
    }

    /// The user that had this name in that generation. One that was removed and added again is another.
    pub(crate) fn user(&self, name: &str, generation: u64) -> Option<Arc<User>> {
        let policy = lock(&self.policy);
        let is_same = policy.added.get(name).is_none_or(|added| *added <= generation);
        policy.security.users.get(name).filter(|_| is_same).cloned()
    }

    pub(crate) fn has_operator_token(&self) -> bool {
        matches!(lock(&self.policy).security.operator, Operator::Tokens(_))
    }

    /// How long this takes depends on whether the length is right, but not on which bytes are.
    pub(crate) fn rights_of(&self, user: &[u8], offered: &[u8]) -> Option<Rights> {
        let security = &lock(&self.policy).security;
        let named = str::from_utf8(user).ok().and_then(|it| security.users.get(it));
        let (tokens, rights) = match (user, &security.operator, named) {
            (b"operator", Operator::Tokens(tokens), _) => (tokens, Rights::Operator),
            (b"operator", Operator::AnyClient, _) => (&security.tokens, Rights::ClientAsOperator),
            (.., Some(named)) => (&named.tokens, Rights::User(named.clone())),
            (b"default", ..) => (&security.tokens, Rights::Client),
            _ if security.users.is_empty() => (&security.tokens, Rights::Client),
            _ => return None,
        };
        let is_right =
            tokens.iter().fold(false, |any, it| any | bool::from(it.as_bytes().ct_eq(offered)));
        (is_right || tokens.is_empty() && !security.has_token()).then_some(rights)
    }
}

/// Where a connection comes from. `None` for a Unix socket.
pub(crate) type Source = Option<IpAddr>;

/// What all the connections of a listener share.
pub(crate) struct Admission {
    pub limits: Limits,
    pub gate: Gate,
    /// A permit for each authenticated client.
    pub places: Arc<Semaphore>,
    /// How many clients have found no place.
    pub refused: AtomicU64,
    /// How many have hung up while they waited for an answer.
    pub given_up: AtomicUsize,
    /// Where clients have been admitted from.
    known_sources: Mutex<HashSet<Source>>,
    /// A permit for each byte of [`Limits::shared_bytes`].
    pub client_memory: Arc<Semaphore>,
    /// What small commands may have of that. They can wait long for their answers, and a large one has
    /// no memory of its own to fall back on.
    pub small_commands: Arc<Semaphore>,
    /// By connection id, so oldest first. Dropping the sender closes the connection.
    strangers: Mutex<BTreeMap<u64, (Source, oneshot::Sender<()>)>>,
    /// By which conversations count those of them that have much to write.
    pub writers: Arc<()>,
}

/// A connection's place among those that have yet to authenticate.
pub(crate) struct Probation {
    admission: Arc<Admission>,
    id: u64,
    source: Source,
    displaced: oneshot::Receiver<()>,
}

impl Admission {
    pub fn new(limits: Limits, gate: Gate) -> Admission {
        Admission {
            writers: Arc::default(),
            places: Arc::new(Semaphore::new(limits.clients)),
            refused: AtomicU64::new(0),
            given_up: AtomicUsize::new(0),
            known_sources: Mutex::default(),
            client_memory: Arc::new(Semaphore::new(limits.shared_bytes)),
            small_commands: Arc::new(Semaphore::new(limits.shared_bytes / 2)),
            strangers: Mutex::default(),
            limits,
            gate,
        }
    }

    /// How long a client that has stopped sending may go without a reply before it is closed. Clients
    /// that time out and try again leave many such connections, which must not take every place.
    pub fn linger(&self) -> Duration {
        let is_crowded = self.places.available_permits() < self.limits.clients / 8;
        if is_crowded { LINGER_WHEN_CROWDED } else { LINGER }
    }

    /// A caller has given up before its first turn. It counts only if clients come from its address, so that strangers
    /// cannot have the door [narrowed](crate::throttle).
    pub fn note_caller_gone(&self, source: Source) {
        if !self.gate.has_token() || lock(&self.known_sources).contains(&source) {
            self.given_up.fetch_add(1, Relaxed);
        }
    }

    /// Few are closed for whom there would be a place.
    fn most_strangers(&self) -> usize {
        self.limits.strangers.max(self.places.available_permits().min(MOST_STRANGERS))
    }

    /// Whether another connection would displace none.
    pub fn has_room_for_a_stranger(&self) -> bool {
        lock(&self.strangers).len() < self.most_strangers()
    }

    pub fn start_probation(self: &Arc<Self>, id: u64, source: Source) -> Probation {
        let (keep, displaced) = oneshot::channel();
        let mut strangers = lock(&self.strangers);
        strangers.insert(id, (source.map(host_of), keep));
        if strangers.len() > self.most_strangers() {
            // A storm from one address then displaces itself, and not a caller from another.
            let mut counts = HashMap::<Source, usize>::new();
            strangers.values().for_each(|(source, _)| *counts.entry(*source).or_default() += 1);
            let most = counts.values().max();
            let oldest = strangers.iter().find(|(_, (source, _))| counts.get(source) == most);
            oldest.map(|(&id, _)| id).map(|id| strangers.remove(&id));
        }
        Probation { admission: self.clone(), id, source, displaced }
    }
}

impl Probation {
    /// Completes when the connection has run out of time, or must make room for a newer one.
    pub async fn failed(&mut self) {
        let within = self.admission.limits.authenticate_within;
        let _ = tokio::time::timeout(within, &mut self.displaced).await;
    }

    /// Its client has been admitted.
    pub fn pass(self) {
        let mut known = lock(&self.admission.known_sources);
        if known.len() >= MOST_KNOWN_SOURCES {
            known.clear();
        }
        known.insert(self.source);
    }
}

impl Drop for Probation {
    fn drop(&mut self) {
        lock(&self.admission.strangers).remove(&self.id);
    }
}

/// One IPv6 host usually has a whole /64 to choose from.
fn host_of(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V6(v6) => Ipv6Addr::from_bits(v6.to_bits() >> 64 << 64).into(),
        v4 => v4,
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding this lock")
}
