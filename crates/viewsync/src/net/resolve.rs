//! Turning a server's configured address into one to dial.
//!
//! A crash is recognised by a refused dial, so a dial must not wait for DNS. Answers are kept, and
//! are looked up again in the background whenever a dial fails. To connect is no success yet, since
//! another server may have been given the address. A replaced pod calls from another address before its
//! peers' answers have caught up. So after such a call each dial has a lookup beside it, and a refusal waits for that.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::watch;
use viewsync_proto::Name;

/// How long such a refusal waits for a new answer.
const SECOND_OPINION_WAIT: Duration = Duration::from_millis(100);
/// How long an address may be silent before the next is tried beside it, or another's refusal is believed.
const ADDRESS_WAIT: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(super) struct Resolver(Mutex<HashMap<Name, Arc<Host>>>);

struct Host {
    address: String,
    lookup: watch::Sender<Lookup>,
    /// Which address to try first: the last to connect, unless the wrong server was there.
    first: AtomicUsize,
    /// Whether the last dial reported a refusal while an address was silent. That one may only be far away,
    /// so the next dial waits for it.
    has_been_hasty: AtomicBool,
}

#[derive(Default)]
struct Lookup {
    /// The latest addresses that were found. A failed lookup does not take them away.
    found: Vec<SocketAddr>,
    error: Option<String>,
    running: bool,
    /// Whether the server has called from none of them, since a dial last reached it.
    is_in_doubt: bool,
}

impl Resolver {
    /// Tries `connect` on what `address` stands for, until it succeeds. The address that is used then
    /// counts as wrong unless it is confirmed.
    pub async fn try_each<T, F>(
        &self,
        server: &Name,
        address: &str,
        connect: impl Fn(SocketAddr) -> F,
    ) -> io::Result<(T, Unconfirmed)>
    where
        F: Future<Output = io::Result<T>>,
    {
        if let Ok(literal) = address.parse() {
            return Ok((connect(literal).await?, Unconfirmed { host: None, index: None }));
        }
        let host = self.host(server, address);
        let outcome = tokio::select! {
            biased;
            outcome = host.try_each(&connect) => outcome,
            true = host.has_moved() => return host.try_each(&connect).await,
        };
        let is_refused =
            outcome.as_ref().is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused);
        if !(is_refused && host.lookup.borrow().is_in_doubt) {
            return outcome;
        }
        // The failure has begun a lookup.
        let mut lookups = host.lookup.subscribe();
        let _ = tokio::time::timeout(SECOND_OPINION_WAIT, lookups.wait_for(|it| !it.running)).await;
        host.try_each(&connect).await
    }

    /// This server has connected from that address.
    pub fn note_call(&self, server: &Name, from: IpAddr) {
        if let Some(host) = self.0.lock().unwrap_or_else(PoisonError::into_inner).get(server) {
            host.has_been_hasty.store(false, Relaxed);
            host.lookup.send_modify(|lookup| {
                lookup.is_in_doubt |= lookup.found.iter().all(|it| it.ip() != from.to_canonical());
            });
        }
    }

    fn host(&self, server: &Name, address: &str) -> Arc<Host> {
        let mut hosts = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(host) = hosts.get(server).filter(|host| host.address == address) {
            return host.clone();
        }
        let (lookup, first, has_been_hasty) = Default::default();
        let host = Arc::new(Host { address: address.to_owned(), lookup, first, has_been_hasty });
        hosts.insert(server.clone(), host.clone());
        host
    }
}

impl Host {
    async fn try_each<T, F>(
        self: &Arc<Self>,
        connect: impl Fn(SocketAddr) -> F,
    ) -> io::Result<(T, Unconfirmed)>
    where
        F: Future<Output = io::Result<T>>,
    {
        let addresses = self.addresses().await?;
        // Also covers a dial that the node gives up on, which simply drops this future.
        let mut unconfirmed = Unconfirmed { host: Some(self.clone()), index: None };
        let mut failure = io::Error::from(ErrorKind::HostUnreachable);
        let (first, is_patient) =
            (self.first.load(Relaxed), self.has_been_hasty.swap(false, Relaxed));
        let mut untried = (0..addresses.len()).map(|step| (first + step) % addresses.len());
        let mut attempts = FuturesUnordered::new();
        loop {
            if let Some(index) = untried.next() {
                let attempt = connect(addresses[index]);
                attempts.push(async move { (index, attempt.await) });
            }
            let is_refused = failure.kind() == ErrorKind::ConnectionRefused;
            let may_go_on = untried.len() > 0 || is_refused && !is_patient;
            let wait = if may_go_on { ADDRESS_WAIT } else { Duration::MAX };
            match tokio::time::timeout(wait, attempts.next()).await {
                Ok(Some((index, Ok(connection)))) => {
                    self.first.store(index, Relaxed);
                    unconfirmed.index = Some(index);
                    return Ok((connection, unconfirmed));
                }
                // A refusal at one address says more than having no route to another.
                Ok(Some((_, Err(error)))) if !is_refused => failure = error,
                Ok(None) => return Err(failure),
                Err(_) if untried.len() == 0 && is_refused => {
                    self.has_been_hasty.store(true, Relaxed);
                    return Err(failure);
                }
                Ok(Some(_)) | Err(_) => {}
            }
        }
    }

    /// Whether an answer that is in doubt turns out to be outdated. Its addresses may swallow a dial.
    async fn has_moved(self: &Arc<Self>) -> bool {
        let kept = match &*self.lookup.borrow() {
            Lookup { found, is_in_doubt: true, .. } if !found.is_empty() => found.clone(),
            _ => return false,
        };
        self.look_up();
        let mut lookups = self.lookup.subscribe();
        let lookup = lookups.wait_for(|it| !it.running).await;
        lookup.is_ok_and(|lookup| kept.iter().any(|it| !lookup.found.contains(it)))
    }

    async fn addresses(self: &Arc<Self>) -> io::Result<Vec<SocketAddr>> {
        if self.lookup.borrow().found.is_empty() {
            self.look_up();
        }
        let mut lookups = self.lookup.subscribe();
        let lookup = lookups.wait_for(|lookup| !lookup.running || !lookup.found.is_empty()).await;
        let lookup = lookup.map_err(io::Error::other)?;
        if lookup.found.is_empty() {
            let error = lookup.error.as_deref().unwrap_or("it has no address");
            return Err(io::Error::other(format!("cannot resolve {}: {error}", self.address)));
        }
        Ok(lookup.found.clone())
    }

    /// At most one lookup runs at a time, however slow DNS is and however often we dial. It has a thread of
    /// its own, since a large fleet's lookups would fill the runtime's pool, which also writes the logs.
    fn look_up(self: &Arc<Self>) {
        if !self.lookup.send_if_modified(|lookup| !std::mem::replace(&mut lookup.running, true)) {
            return;
        }
        let host = self.clone();
        let thread = std::thread::Builder::new().name("viewsync-dns".into());
        if let Err(error) = thread.spawn(move || host.finish(host.address.to_socket_addrs())) {
            self.finish(Err(error));
        }
    }

    fn finish(&self, answer: io::Result<std::vec::IntoIter<SocketAddr>>) {
        self.lookup.send_modify(|lookup| {
            lookup.running = false;
            match answer {
                Ok(found) => lookup.found = found.collect(),
                Err(error) => lookup.error = Some(error.to_string()),
            }
        });
    }
}

/// An answer that has yet to lead to the right server. If it is dropped, the name is looked up again,
/// and the next dial begins with the next address.
pub(super) struct Unconfirmed {
    host: Option<Arc<Host>>,
    /// Of the address that connected.
    index: Option<usize>,
}

impl Unconfirmed {
    pub fn confirm(mut self) {
        if let Some(host) = self.host.take() {
            host.lookup.send_modify(|lookup| lookup.is_in_doubt = false);
        }
    }
}

impl Drop for Unconfirmed {
    fn drop(&mut self) {
        let Some(host) = &self.host else { return };
        if let Some(index) = self.index {
            let _ = host.first.compare_exchange(index, index.wrapping_add(1), Relaxed, Relaxed);
        }
        host.look_up();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Dials a name whose kept answer is ports 1 and 2, and for which a lookup gives port 3.
    /// Something listens at each. Returns the port of the next dial, before and after any lookup.
    async fn next_ports(is_confirmed: bool) -> [u16; 2] {
        let (resolver, server) = (Resolver::default(), "a".parse().unwrap());
        let host = resolver.host(&server, "localhost:3");
        let stale = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        host.lookup.send_modify(|lookup| lookup.found = stale.into());
        let connect = |address: SocketAddr| async move { Ok(address.port()) };
        let (port, unconfirmed) = resolver.try_each(&server, "localhost:3", connect).await.unwrap();
        assert_eq!(port, 1);
        if is_confirmed {
            unconfirmed.confirm()
        } else {
            drop(unconfirmed)
        }
        let before = stale[host.first.load(Relaxed) % stale.len()].port();
        host.lookup.subscribe().wait_for(|lookup| !lookup.running).await.unwrap();
        [before, resolver.try_each(&server, "localhost:3", connect).await.unwrap().0]
    }

    #[tokio::test]
    async fn a_refusal_waits_for_a_new_answer_only_if_the_server_has_called_from_elsewhere() {
        for (called_from, port) in [([127, 0, 0, 9], None), ([127, 0, 0, 1], Some(3))] {
            let (resolver, server) = (Resolver::default(), "a".parse().unwrap());
            let stale = SocketAddr::from(([127, 0, 0, 9], 1));
            resolver.host(&server, "localhost:3").lookup.send_modify(|it| it.found = vec![stale]);
            resolver.note_call(&server, called_from.into());
            let connect = |address: SocketAddr| async move {
                if address == stale {
                    Err(ErrorKind::ConnectionRefused.into())
                } else {
                    Ok(address.port())
                }
            };
            let outcome = resolver.try_each(&server, "localhost:3", connect).await;
            assert_eq!(outcome.ok().map(|(port, _)| port), port);
        }
    }

    #[tokio::test]
    async fn a_dial_that_an_old_address_swallows_turns_to_the_new_one() {
        let (resolver, server) = (Resolver::default(), "a".parse().unwrap());
        let stale = SocketAddr::from(([127, 0, 0, 9], 1));
        resolver.host(&server, "localhost:3").lookup.send_modify(|it| it.found = vec![stale]);
        resolver.note_call(&server, [127, 0, 0, 1].into());
        let connect = |address: SocketAddr| async move {
            if address == stale { std::future::pending().await } else { Ok(address.port()) }
        };
        let dial = resolver.try_each(&server, "localhost:3", connect);
        assert_eq!(
            tokio::time::timeout(Duration::from_secs(10), dial).await.unwrap().unwrap().0,
            3
        );
    }

    #[tokio::test]
    async fn a_silent_address_hides_no_refusal_and_is_waited_for_by_the_next_dial() {
        for ports in [[1, 2], [2, 1]] {
            let (resolver, server) = (Resolver::default(), "a".parse().unwrap());
            let connect = |address: SocketAddr| async move {
                if address.port() == 1 {
                    return Err(ErrorKind::ConnectionRefused.into());
                }
                tokio::time::sleep(40 * ADDRESS_WAIT).await;
                Ok(())
            };
            for is_refused in [true, false] {
                let host = resolver.host(&server, "localhost:3");
                host.lookup.subscribe().wait_for(|it| !it.running).await.unwrap();
                let found = ports.map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
                host.lookup.send_modify(|it| it.found = found.into());
                assert_eq!(host.try_each(connect).await.is_err(), is_refused);
            }
        }
    }

    #[tokio::test]
    async fn an_address_that_connects_is_kept_only_if_the_right_server_is_there() {
        assert_eq!(next_ports(true).await, [1, 1]);
        assert_eq!(next_ports(false).await, [2, 3]);
    }
}
