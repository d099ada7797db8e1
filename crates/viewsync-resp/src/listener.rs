//! The sockets that clients connect to.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, UnixListener};
use tokio::task::JoinSet;
use tokio::time::{Sleep, sleep};

use crate::admission::{Admission, Gate, Security, Unprotected};
use crate::command::CommandSpec;
use crate::connection::{self, Caller};
use crate::conversation::Conversation;
use crate::fronts;
use crate::handshake::Handshake;
use crate::limits::Limits;
use crate::line::RawSocket;
use crate::scheduler;
use crate::session::Session;
use crate::throttle::{BACKLOG, Throttle};

/// A client whose machine has vanished is noticed after this, and a few unanswered probes.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Accepting fails when descriptors run out, and would fail again at once.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

/// Why a socket could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum ListenError {
    /// Anybody could have connected.
    #[error(transparent)]
    Unprotected(#[from] Unprotected),
    /// The system refused.
    #[error("cannot listen for clients on {0}")]
    Io(String, #[source] io::Error),
}

/// Any number of TCP and Unix sockets, under one set of limits.
pub struct Listener {
    admission: Arc<Admission>,
    doors: Vec<Door>,
    accepted: u64,
    backoff: Option<Pin<Box<Sleep>>>,
}

/// With whether it came to a cluster port.
type Accepted = (Box<dyn RawSocket>, Option<SocketAddr>, bool);

enum Door {
    Tcp { listener: TcpListener, is_cluster: bool },
    Unix(UnixListener, PathBuf),
}

impl Listener {
    /// A listener with no sockets yet.
    ///
    /// # Panics
    ///
    /// If the limits leave no room for two of the largest commands.
    pub fn new(limits: Limits, security: Security) -> Listener {
        assert!(2 * limits.command_bytes <= limits.pipeline_bytes.min(limits.shared_bytes));
        let admission = Arc::new(Admission::new(limits, Gate::new(security)));
        Listener { admission, doors: Vec::new(), accepted: 0, backoff: None }
    }

    /// A handle for changing the token or the certificates later.
    pub fn gate(&self) -> Gate {
        self.admission.gate.clone()
    }

    /// Tells at any later time how many clients have a place, and how many have been refused one so far.
    pub fn head_count(&self) -> impl Fn() -> (usize, u64) + Send + Sync + use<> {
        let admission = self.admission.clone();
        move || {
            let connected = admission.limits.clients - admission.places.available_permits();
            (connected, admission.refused.load(Relaxed))
        }
    }

    /// Takes clients from this listener too, and gives its address.
    ///
    /// # Errors
    ///
    /// If it is off loopback and the [`Security`] does not allow that.
    pub fn add_tcp(&mut self, listener: std::net::TcpListener) -> Result<SocketAddr, ListenError> {
        self.add(listener, false)
    }

    /// The same, for Redis Cluster clients. Their [handshakes](Handshake::is_cluster) say so.
    ///
    /// # Errors
    ///
    /// As for [`Listener::add_tcp`].
    pub fn add_cluster(
        &mut self,
        listener: std::net::TcpListener,
    ) -> Result<SocketAddr, ListenError> {
        self.add(listener, true)
    }

    fn add(
        &mut self,
        listener: std::net::TcpListener,
        is_cluster: bool,
    ) -> Result<SocketAddr, ListenError> {
        let address = listener.local_addr().map_err(|it| ListenError::Io("a socket".into(), it))?;
        self.admission.gate.open(address)?;
        let listener = tune(listener, &self.admission.limits);
        let listener = listener.map_err(|error| ListenError::Io(address.to_string(), error))?;
        self.doors.push(Door::Tcp { listener, is_cluster });
        Ok(address)
    }

    /// Listens on a Unix socket that its owner and group may use. One that a dead process left
    /// behind is replaced.
    ///
    /// # Errors
    ///
    /// If the path is in use or cannot be made.
    pub fn bind_unix(&mut self, path: &Path) -> Result<(), ListenError> {
        let listener = listen_unix(path)
            .map_err(|error| ListenError::Io(path.display().to_string(), error))?;
        self.doors.push(Door::Unix(listener, path.to_owned()));
        Ok(())
    }

    /// Serves each connection with a [`Session`]. However many are busy, they never keep this runtime from its other
    /// tasks for long. Never returns: dropping the future closes the sockets and every connection.
    pub async fn serve<S: Session>(mut self, mut new_session: impl FnMut() -> S + Send + 'static) {
        let mut alone = JoinSet::new();
        alone.spawn(async move {
            let waker = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
            scheduler::run(|may_displace| {
                // One that is displaced must close before another descriptor is taken.
                (may_displace || self.admission.has_room_for_a_stranger()).then_some(())?;
                let Poll::Ready(caller) = self.poll_caller(&mut Context::from_waker(&waker)) else {
                    return None;
                };
                let session = new_session();
                Some(move |task| connection::run(caller, task, session))
            })
            .await;
        });
        alone.join_all().await;
    }

    /// The same, with a [`Conversation`] for each connection. `commands` are for `COMMAND` to describe.
    ///
    /// The conversations stay on this runtime. Once there are many, their sockets are served by threads of their own.
    pub async fn converse<C: Conversation>(
        self,
        commands: &'static [CommandSpec],
        begin: impl Fn(Handshake) -> C + Clone + Send + Sync + 'static,
    ) {
        let admission = self.admission.clone();
        let (mut listener, mut throttle) = (self, Throttle::new());
        let accept = move |cx: &mut Context<'_>| {
            let given_up = listener.admission.given_up.load(Relaxed);
            if let Some(backlog) = throttle.update(cx, given_up) {
                listener.doors.iter().for_each(|door| door.set_backlog(backlog));
            }
            throttle.poll_accept(cx, |cx| listener.poll_caller(cx))
        };
        fronts::serve(Box::new(accept), admission, commands, begin).await;
    }

    fn poll_caller(&mut self, cx: &mut Context<'_>) -> Poll<Caller> {
        loop {
            if let Some(backoff) = &mut self.backoff {
                ready!(backoff.as_mut().poll(cx));
                self.backoff = None;
            }
            let accepted = ready!(self.poll_accept(cx));
            self.accepted += 1;
            let id = self.accepted;
            match accepted.and_then(|(socket, from, is_cluster)| {
                Caller::new(socket, from, is_cluster, id, &self.admission)
            }) {
                Ok(caller) => return Poll::Ready(caller),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    self.backoff = Some(Box::pin(sleep(ACCEPT_BACKOFF)));
                }
            }
        }
    }

    fn poll_accept(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Accepted>> {
        for index in 0..self.doors.len() {
            if let Poll::Ready(accepted) = self.doors[index].poll_accept(cx) {
                // A flood at one door must not starve the others.
                self.doors.rotate_left(index + 1);
                return Poll::Ready(accepted);
            }
        }
        Poll::Pending
    }
}

impl Door {
    fn set_backlog(&self, backlog: u32) {
        if let Door::Tcp { listener, .. } = self
            && let Err(error) = SockRef::from(listener).listen(backlog as i32)
        {
            tracing::warn!(%error, "cannot change the length of the client port's queue");
        }
    }

    fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<io::Result<Accepted>> {
        Poll::Ready(Ok(match self {
            Door::Unix(listener, _) => (Box::new(ready!(listener.poll_accept(cx))?.0), None, false),
            Door::Tcp { listener, is_cluster } => {
                let (socket, from) = ready!(listener.poll_accept(cx))?;
                (
                    Box::new(socket),
                    Some(SocketAddr::new(from.ip().to_canonical(), from.port())),
                    *is_cluster,
                )
            }
        }))
    }
}

impl Drop for Door {
    fn drop(&mut self) {
        if let Door::Unix(_, path) = self {
            let _ = std::fs::remove_file(path);
        }
    }
}

/// Connections inherit its options, which saves five calls for each.
fn tune(listener: std::net::TcpListener, limits: &Limits) -> io::Result<TcpListener> {
    let socket = SockRef::from(&listener);
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    let probes = TcpKeepalive::new().with_time(KEEPALIVE_IDLE).with_interval(KEEPALIVE_INTERVAL);
    socket.set_tcp_keepalive(&probes)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(limits.unacknowledged)?;
    socket.listen(BACKLOG as i32)?;
    TcpListener::from_std(listener)
}

fn listen_unix(path: &Path) -> io::Result<UnixListener> {
    let abandoned = path.symlink_metadata().is_ok_and(|file| file.file_type().is_socket())
        && std::os::unix::net::UnixStream::connect(path)
            .is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused);
    if abandoned {
        std::fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    std::fs::set_permissions(path, std::fs::Permissions::from_mode(0o660))?;
    Ok(listener)
}
