//! Whether a client has closed a TCP connection on which nothing can arrive.
//!
//! A close travels behind the data, so it never gets into a full socket. But if the client is on this
//! machine, its end of the connection is in the same kernel, which can be asked.

use std::net::SocketAddr;

/// The client's end of a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum FarEnd {
    Open,
    /// It has nothing more to send than what is waiting.
    Closed,
    /// It is on another machine or in another network namespace, or the kernel does not say.
    Hidden,
}

impl FarEnd {
    #[cfg(target_os = "linux")]
    pub fn of(client: SocketAddr, server: SocketAddr) -> FarEnd {
        match linux::state_of(client, server) {
            Ok(linux::ESTABLISHED) => FarEnd::Open,
            Ok(linux::FIN_WAIT_1) => FarEnd::Closed,
            _ => FarEnd::Hidden,
        }
    }

    #[cfg(not(target_os = "linux"))]
    pub fn of(_: SocketAddr, _: SocketAddr) -> FarEnd {
        FarEnd::Hidden
    }
}

/// The names and layouts are those of `sock_diag(7)`.
#[cfg(target_os = "linux")]
mod linux {
    use std::io::{self, Read};
    use std::net::{IpAddr, SocketAddr};

    use bytes::BufMut;
    use socket2::{Domain, Protocol, Socket, Type};

    pub const ESTABLISHED: u8 = 1;
    pub const FIN_WAIT_1: u8 = 4;

    const AF_NETLINK: i32 = 16;
    const NETLINK_SOCK_DIAG: i32 = 4;
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const NLM_F_REQUEST: u16 = 1;
    const HEADER_BYTES: usize = 16;
    const REQUEST_BYTES: usize = HEADER_BYTES + 56;

    /// The TCP state of the socket at `from` that is connected to `to`.
    pub fn state_of(from: SocketAddr, to: SocketAddr) -> io::Result<u8> {
        let (domain, protocol) = (Domain::from(AF_NETLINK), Protocol::from(NETLINK_SOCK_DIAG));
        let mut kernel = Socket::new(domain, Type::DGRAM.nonblocking(), Some(protocol))?;
        // The kernel answers before this returns.
        kernel.send(&request(from, to))?;
        let mut answer = [0; HEADER_BYTES + 2];
        kernel.read_exact(&mut answer)?;
        match u16::from_ne_bytes([answer[4], answer[5]]) {
            SOCK_DIAG_BY_FAMILY => Ok(answer[HEADER_BYTES + 1]),
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }

    fn request(from: SocketAddr, to: SocketAddr) -> Vec<u8> {
        let addresses = [from, to].map(|it| it.ip().to_canonical());
        let family = if addresses[0].is_ipv4() { Domain::IPV4 } else { Domain::IPV6 };
        let mut out = Vec::with_capacity(REQUEST_BYTES);
        out.put_u32_ne(REQUEST_BYTES as u32);
        out.put_u16_ne(SOCK_DIAG_BY_FAMILY);
        out.put_u16_ne(NLM_F_REQUEST);
        out.put_u64(0); // No sequence number or port.
        out.put_slice(&[i32::from(family) as u8, i32::from(Protocol::TCP) as u8, 0, 0]);
        out.put_u32(u32::MAX); // In any state.
        out.put_u16(from.port());
        out.put_u16(to.port());
        for address in addresses {
            match address {
                IpAddr::V4(it) => out.put_u128(u128::from(it.to_bits()) << 96),
                IpAddr::V6(it) => out.put_u128(it.to_bits()),
            }
        }
        out.put_u32(0); // On any interface,
        out.put_u64(u64::MAX); // and with any cookie.
        out
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_client_on_this_machine_is_seen_to_close_however_much_it_has_yet_to_send() {
        for (listen, dial) in [("127.0.0.1", "127.0.0.1"), ("::1", "::1"), ("::", "127.0.0.1")] {
            // Not every machine has IPv6.
            let Ok(listener) = TcpListener::bind((listen, 0)) else { continue };
            let port = listener.local_addr().unwrap().port();
            let mut client = TcpStream::connect((dial, port)).unwrap();
            let (socket, from) = listener.accept().unwrap();
            let to = socket.local_addr().unwrap();
            client.set_nonblocking(true).unwrap();
            while client.write(&[0; 1 << 16]).is_ok() {}
            assert_eq!(FarEnd::of(from, to), FarEnd::Open);
            drop(client);
            assert_eq!(FarEnd::of(from, to), FarEnd::Closed);
            assert_eq!(FarEnd::of("192.0.2.1:9".parse().unwrap(), to), FarEnd::Hidden);
        }
    }
}
