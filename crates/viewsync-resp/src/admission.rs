//! Who is let in, and how many.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use subtle::ConstantTimeEq;
use tokio::sync::{Semaphore, oneshot};
use tokio_rustls::rustls::ServerConfig;

use crate::limits::Limits;

/// How clients are told from strangers.
#[derive(Clone, Default)]
pub struct Security {
    /// What clients must give to `AUTH`. Without one, all who connect are trusted.
    pub token: Option<String>,
    /// Offered on every socket, beside plain text: the first byte tells them apart.
    pub tls: Option<Arc<ServerConfig>>,
    /// Allows listening off the loopback address without a token.
    pub insecure: bool,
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
pub struct Gate(Arc<Mutex<Policy>>);

struct Policy {
    security: Security,
    exposed: Option<SocketAddr>,
}

impl Security {
    fn covers(&self, exposed: Option<SocketAddr>) -> Result<(), Unprotected> {
        match exposed {
            Some(address) if self.token.is_none() && !self.insecure => Err(Unprotected(address)),
            _ => Ok(()),
        }
    }
}

impl Gate {
    pub(crate) fn new(security: Security) -> Gate {
        Gate(Arc::new(Mutex::new(Policy { security, exposed: None })))
    }

    /// Applies to connections and `AUTH` commands from now on. Clients that are in stay in.
    ///
    /// # Errors
    ///
    /// If it would leave an address unprotected. The old security then stays.
    pub fn replace(&self, security: Security) -> Result<(), Unprotected> {
        let mut policy = lock(&self.0);
        security.covers(policy.exposed)?;
        policy.security = security;
        Ok(())
    }

    pub(crate) fn open(&self, address: SocketAddr) -> Result<(), Unprotected> {
        if !address.ip().to_canonical().is_loopback() {
            let mut policy = lock(&self.0);
            policy.security.covers(Some(address))?;
            policy.exposed = Some(address);
        }
        Ok(())
    }

    pub(crate) fn tls(&self) -> Option<Arc<ServerConfig>> {
        lock(&self.0).security.tls.clone()
    }

    pub(crate) fn has_token(&self) -> bool {
        lock(&self.0).security.token.is_some()
    }

    /// How long this takes depends on whether the length is right, but not on which bytes are.
    pub(crate) fn accepts(&self, offered: &[u8]) -> bool {
        let policy = lock(&self.0);
        policy.security.token.as_ref().is_none_or(|token| token.as_bytes().ct_eq(offered).into())
    }
}

/// What all the connections of a listener share.
pub(crate) struct Admission {
    pub limits: Limits,
    pub gate: Gate,
    /// A permit for each authenticated connection.
    pub places: Arc<Semaphore>,
    /// A permit for each byte of [`Limits::shared_bytes`].
    pub memory: Arc<Semaphore>,
    /// By connection id, so oldest first. Dropping the sender closes the connection.
    strangers: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
}

/// A connection's place among those that have yet to authenticate.
pub(crate) struct Probation {
    admission: Arc<Admission>,
    id: u64,
    displaced: oneshot::Receiver<()>,
}

impl Admission {
    pub fn new(limits: Limits, gate: Gate) -> Admission {
        Admission {
            places: Arc::new(Semaphore::new(limits.clients)),
            memory: Arc::new(Semaphore::new(limits.shared_bytes)),
            strangers: Mutex::default(),
            limits,
            gate,
        }
    }

    pub fn start_probation(self: &Arc<Self>, id: u64) -> Probation {
        let (keep, displaced) = oneshot::channel();
        let mut strangers = lock(&self.strangers);
        strangers.insert(id, keep);
        if strangers.len() > self.limits.strangers {
            strangers.pop_first();
        }
        Probation { admission: self.clone(), id, displaced }
    }
}

impl Probation {
    /// Completes when the connection has run out of time, or must make room for a newer one.
    pub async fn failed(mut self) {
        let within = self.admission.limits.authenticate_within;
        let _ = tokio::time::timeout(within, &mut self.displaced).await;
    }
}

impl Drop for Probation {
    fn drop(&mut self) {
        lock(&self.admission.strangers).remove(&self.id);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding this lock")
}
