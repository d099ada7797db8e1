//! Reaching a `host:port`, whatever its name servers and its other addresses do.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::{OnceCell, oneshot};
use tokio::task::JoinSet;

/// The C library waits 5 s for a dead name server, and may do so for each of several search domains.
const LOOKUP_LIMIT: Duration = Duration::from_secs(30);
/// An address gets this long to itself, before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(250);

type Answer = Result<Vec<SocketAddr>, String>;

/// Keeps what each name stands for, so that a command waits only once for a slow name server.
#[derive(Default)]
pub(super) struct Dialler(Mutex<HashMap<String, Arc<OnceCell<Answer>>>>);

impl Dialler {
    fn answers(&self) -> MutexGuard<'_, HashMap<String, Arc<OnceCell<Answer>>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub async fn look_up(&self, address: &str) -> Answer {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let kept = self.answers().entry(address.to_owned()).or_default().clone();
        let answer = kept.get_or_init(|| ask_name_servers(address.to_owned())).await;
        answer.clone().inspect_err(|_| self.forget(address))
    }

    /// For a server that does not answer, since it may have moved.
    pub fn forget(&self, address: &str) {
        self.answers().remove(address);
    }

    /// Gives the first connection that any of its addresses accepts.
    pub async fn connect(&self, address: &str) -> Result<TcpStream, String> {
        let stream =
            race(self.look_up(address).await?).await.map_err(|error| match error.kind() {
                kind @ ErrorKind::ConnectionRefused => kind.to_string(),
                _ => error.to_string(),
            })?;
        let _ = stream.set_nodelay(true);
        Ok(stream)
    }
}

/// On a thread of its own, since a lookup cannot be cancelled, and a runtime waits for its pool as it ends.
async fn ask_name_servers(address: String) -> Answer {
    let ((report, outcome), asked) = (oneshot::channel(), address.clone());
    let thread = std::thread::Builder::new().name("viewsync-dns".into());
    let lookup = async {
        thread.spawn(move || drop(report.send(asked.to_socket_addrs())))?;
        let late = |_| io::Error::other(format!("no name server answers in {LOOKUP_LIMIT:?}"));
        tokio::time::timeout(LOOKUP_LIMIT, outcome)
            .await
            .map_err(late)?
            .map_err(io::Error::other)?
    };
    let found = lookup.await.map_err(|error| format!("cannot resolve {address}: {error}"))?;
    Ok(found.collect())
}

async fn race(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (addresses.into_iter(), JoinSet::new());
    let mut failure = io::Error::from(ErrorKind::HostUnreachable);
    loop {
        if let Some(address) = untried.next() {
            attempts.spawn(TcpStream::connect(address));
        }
        match tokio::time::timeout(HEAD_START, attempts.join_next()).await {
            Err(_) => {}
            Ok(None) => return Err(failure),
            Ok(Some(outcome)) => match outcome? {
                Ok(stream) => return Ok(stream),
                // A refusal at one address says more than having no route to another.
                Err(_) if failure.kind() == ErrorKind::ConnectionRefused => {}
                Err(error) => failure = error,
            },
        }
    }
}
