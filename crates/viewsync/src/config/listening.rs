//! Listening, for an address that others dial.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs};

use socket2::{Domain, Socket, Type};
use tracing::{info, warn};

use super::spec::host_of;

/// Debian and Ubuntu give this to the machine's own name in /etc/hosts, whatever DNS tells other machines.
const OWN_NAME: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 1, 1));
/// A whole fleet may dial at once. The kernel cuts this down to its own limit.
pub(crate) const BACKLOG: i32 = 4096;

/// Whether this `host:port` says by itself that it is on the loopback address. No name is looked up.
pub fn is_loopback(address: &str) -> bool {
    host_of(address).is_some_and(|host| {
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|ip: IpAddr| ip.to_canonical().is_loopback())
    })
}

/// Listens wherever this `host:port` leads to this machine. It gives at least one listener, none of which blocks, and
/// if the first is on the loopback address then all are. It blocks on DNS.
///
/// `[::]` takes both IPv6 and IPv4, or whichever the machine has. If the port `is_guarded` by TLS and whatever token it
/// needs, so do `0.0.0.0` and a name that is 127.0.1.1 here. Otherwise that might pass by a firewall for IPv4.
pub fn listen(address: &str, is_guarded: bool) -> io::Result<Vec<TcpListener>> {
    let mut found = Vec::from_iter(address.to_socket_addrs()?);
    let first = *found.first().ok_or(ErrorKind::AddrNotAvailable)?;
    let is_named = !is_loopback(address) && address.parse::<SocketAddr>().is_err();
    let is_own_name = is_named && first.ip() == OWN_NAME && is_guarded;
    if is_own_name {
        info!("{address} is a loopback address here ({first}), so every interface is used");
    } else if is_named && first.ip().is_loopback() {
        warn!(
            "{address} is a loopback address here ({first}), so no other machine can reach it: correct \
             /etc/hosts, or give `listen`, --client-listen and --http-listen"
        );
    }
    let is_everywhere =
        is_own_name || first.ip().is_unspecified() && (is_guarded || first.is_ipv6());
    if is_everywhere {
        let both = [IpAddr::from(Ipv6Addr::UNSPECIFIED), Ipv4Addr::UNSPECIFIED.into()];
        found = both.map(|ip| (ip, first.port()).into()).into();
    }
    let (mut listeners, mut bound, mut failure) = (Vec::new(), Vec::<SocketAddr>::new(), None);
    for mut address in found {
        if let Some(first) = bound.first() {
            // The kernel may have chosen it.
            address.set_port(first.port());
            let is_local = |it: &SocketAddr| it.ip().to_canonical().is_loopback();
            if is_everywhere || bound.contains(&address) || is_local(first) && !is_local(&address) {
                continue;
            }
        }
        match listen_at(address) {
            Ok(listener) => {
                bound.push(listener.local_addr()?);
                listeners.push(listener);
            }
            // The next address of a name must not let a second process run as the same server.
            Err(error) if error.kind() == ErrorKind::AddrInUse => return Err(error),
            Err(error) => failure = Some(error),
        }
    }
    failure.filter(|_| listeners.is_empty()).map_or(Ok(listeners), Err)
}

fn listen_at(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(cfg!(unix))?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}
