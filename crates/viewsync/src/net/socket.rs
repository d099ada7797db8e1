//! Opening TCP sockets, with the options that the protocol wants.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// A whole fleet may dial at once. The kernel cuts this down to its own limit.
const BACKLOG: u32 = 4096;

pub(crate) async fn bind(address: &str) -> io::Result<TcpListener> {
    let mut outcome = Err(ErrorKind::AddrNotAvailable.into());
    for address in tokio::net::lookup_host(address).await? {
        outcome = socket_for(address).and_then(|socket| {
            socket.bind(address)?;
            socket.listen(BACKLOG)
        });
        // The next address of a name must not let a second process run as the same server.
        if !outcome.as_ref().is_err_and(|error| error.kind() != ErrorKind::AddrInUse) {
            break;
        }
    }
    outcome
}

/// Takes over a listener that the application has bound.
pub(crate) fn adopt(listener: std::net::TcpListener) -> io::Result<TcpListener> {
    listener.set_nonblocking(true)?;
    socket2::SockRef::from(&listener).listen(BACKLOG as i32)?;
    TcpListener::from_std(listener)
}

pub(super) async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = socket_for(address)?.connect(address).await?;
    // Dialling a free port on this host can be given that very port, and so reach itself.
    if stream.local_addr()? == address {
        return Err(ErrorKind::ConnectionRefused.into());
    }
    tune(&stream)?;
    Ok(stream)
}

/// Diallers allow reuse too: their port may be one that a restarting server is about to bind.
fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(cfg!(unix))?;
    Ok(socket)
}

pub(super) fn tune(stream: &TcpStream) -> io::Result<()> {
    // What is in the kernel's queue can no longer be overtaken by a heartbeat or a vote. Not every
    // kernel has the option, and all works without it.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(stream).set_tcp_notsent_lowat(128 << 10);
    stream.set_nodelay(true)
}
