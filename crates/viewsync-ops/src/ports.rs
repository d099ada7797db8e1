//! Loopback ports for tests and local clusters.

use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use tokio::net::TcpSocket;

use crate::error::Error;

/// Where ports are chosen from: below those that the kernel hands to outgoing connections, so that
/// none is taken between choosing it and listening on it, or while its server is down.
const QUIET_PORTS: Range<u16> = 10_000..32_000;

/// How many ports one socket claims.
const BLOCK: u16 = 64;

const ATTEMPTS: usize = 100;

/// The first of `count` consecutive loopback ports that are free now, for tests and local clusters.
///
/// While this process lives, no other call returns any of them, here or in another process.
pub fn free_ports(count: u16) -> Result<u16, Error> {
    static CLAIMS: Mutex<Claims> = Mutex::new(Claims::NONE);
    let mut claims = CLAIMS.lock().unwrap_or_else(PoisonError::into_inner);
    claims.take(count).map_err(Error::io("find ports"))
}

/// A port looks free until its server listens on it, and again while that server is down. So a
/// process claims a block of TCP ports by holding the UDP port with the number of the first.
struct Claims {
    held: Vec<UdpSocket>,
    unused: Range<u16>,
}

impl Claims {
    const NONE: Claims = Claims { held: Vec::new(), unused: 0..0 };

    fn take(&mut self, count: u16) -> io::Result<u16> {
        (1..ATTEMPTS)
            .find_map(|_| self.try_take(count).ok())
            .map_or_else(|| self.try_take(count), Ok)
    }

    fn try_take(&mut self, count: u16) -> io::Result<u16> {
        if self.unused.len() < count.into() {
            self.claim(count.div_ceil(BLOCK))?;
        }
        let first = self.unused.start;
        self.unused.start += count;
        (first..first + count).try_for_each(probe).map(|()| first)
    }

    fn claim(&mut self, blocks: u16) -> io::Result<()> {
        let all = (QUIET_PORTS.end - QUIET_PORTS.start) / BLOCK;
        let spare = all.checked_sub(blocks).ok_or(io::ErrorKind::AddrNotAvailable)?;
        let first = QUIET_PORTS.start + fastrand::u16(..=spare) * BLOCK;
        let ports = first..first + blocks * BLOCK;
        let hold = |port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port));
        let held = ports.clone().step_by(BLOCK.into()).map(hold).collect::<io::Result<Vec<_>>>()?;
        self.held.extend(held);
        self.unused = ports;
        Ok(())
    }
}

/// Without listening: a process forked by another thread would keep such a port busy for a while.
fn probe(port: u16) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn processes_that_have_yet_to_listen_are_never_given_the_same_port() {
        let mut processes = [Claims::NONE; 20];
        let mut given = BTreeSet::new();
        for count in [3, 100, 20] {
            for claims in &mut processes {
                let first = claims.take(count).unwrap();
                assert!((first..first + count).all(|port| given.insert(port)));
            }
        }
    }
}
