//! What to bind, for an address that others dial.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};

use tracing::{info, warn};

use super::spec::host_of;

/// Debian and Ubuntu give this to the machine's own name in /etc/hosts, whatever DNS tells other machines.
const OWN_NAME: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 1, 1));

/// Whether this `host:port` says by itself that it is on the loopback address. No name is looked up.
pub fn is_loopback(address: &str) -> bool {
    host_of(address).is_some_and(|host| {
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|ip: IpAddr| ip.to_canonical().is_loopback())
    })
}

/// What to bind so that other machines reach this `host:port`. That is the address itself, unless its name is
/// 127.0.1.1 here, and the port `is_guarded` by TLS and whatever token it needs. It blocks on DNS.
pub fn address_to_bind(address: &str, is_guarded: bool) -> String {
    let is_named = !is_loopback(address) && address.parse::<SocketAddr>().is_err();
    match is_named.then(|| address.to_socket_addrs().ok()?.next()).flatten() {
        Some(found) if found.ip() == OWN_NAME && is_guarded => {
            info!("{address} is a loopback address here ({found}), so every interface is used");
            return format!("{}:{}", Ipv4Addr::UNSPECIFIED, found.port());
        }
        Some(found) if found.ip().is_loopback() => warn!(
            "{address} is a loopback address here ({found}), so no other machine can reach it: correct \
             /etc/hosts, or give `listen`, --client-listen and --http-listen"
        ),
        _ => {}
    }
    address.to_owned()
}
