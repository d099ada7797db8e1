//! The UDP socket beside a connection that has lost packets.
//!
//! It has the connection's own two addresses and ports. So whatever routes, filters or cuts the one by those does the
//! same to the other, and a connection that ends at a proxy or a tunnel has no datagrams that could go around that.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::SocketAddr;
use std::sync::{Once, OnceLock};
use std::task::{Context, Poll, ready};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::net::{TcpStream, UdpSocket};
use viewsync_proto::datagrams::{self, Salt};

use super::cipher::{Cipher, Secret};

/// For each direction. The kernel cuts this down to its own limit, and charges only for what waits.
const BUFFER_BYTES: usize = 2 << 20;
/// The kernel joins datagrams that arrive together, up to this much. One call reads so many such batches.
const BATCH_BYTES: usize = 64 << 10;
const BATCHES_PER_READ: usize = 4;

/// Whether the erasure code can be used without a wait. The first call sees to it that it soon can.
pub(super) fn is_prepared() -> bool {
    static BEGUN: Once = Once::new();
    static DONE: OnceLock<()> = OnceLock::new();
    BEGUN.call_once(|| {
        _ = std::thread::Builder::new().spawn(|| DONE.get_or_init(datagrams::prepare))
    });
    DONE.get().is_some()
}

pub(super) struct Udp {
    socket: UdpSocket,
    offloads: UdpSocketState,
    from: SocketAddr,
    to: SocketAddr,
    secret: Secret,
    salt: Salt,
    /// For sending and for receiving, once the peer has made its offer.
    ciphers: Option<[Cipher; 2]>,
    /// Sealed datagrams of one length, and how much of them has been written.
    unsent: Vec<u8>,
    length: usize,
    written: usize,
}

impl Udp {
    pub fn beside(stream: &TcpStream, secret: Secret, salt: Salt) -> io::Result<Udp> {
        let plain = |it: SocketAddr| match it.ip().to_canonical() {
            ip if ip.is_ipv4() => SocketAddr::new(ip, it.port()),
            _ => it,
        };
        let (from, to) = (plain(stream.local_addr()?), plain(stream.peer_addr()?));
        let socket = Socket::new(Domain::for_address(from), Type::DGRAM, None)?;
        // Accepted connections share a port. The kernel tells their datagrams apart by where they are from.
        socket.set_reuse_address(true)?;
        socket.bind(&from.into())?;
        socket.connect(&to.into())?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        Ok(Udp {
            offloads: UdpSocketState::new((&socket).into())?,
            socket: UdpSocket::from_std(socket.into())?,
            from,
            to,
            secret,
            salt,
            ciphers: None,
            unsent: Vec::new(),
            length: 0,
            written: 0,
        })
    }

    pub fn has_keys(&self) -> bool {
        self.ciphers.is_some()
    }

    pub fn make_keys(&mut self, theirs: Salt) {
        let ways = [(self.salt, theirs), (theirs, self.salt)];
        self.ciphers = Some(ways.map(|(from, to)| Cipher::new(&self.secret, from, to)));
    }

    /// Ready once `fill` has no more, and all is written. It appends datagrams of one length, and returns that.
    pub fn poll_write(
        &mut self,
        cx: &mut Context<'_>,
        mut fill: impl FnMut(&mut Vec<u8>) -> Option<usize>,
    ) -> Poll<()> {
        let Some([cipher, _]) = &mut self.ciphers else { return Poll::Ready(()) };
        loop {
            if self.written == self.unsent.len() {
                self.unsent.clear();
                self.written = 0;
                let Some(length) = fill(&mut self.unsent) else { return Poll::Ready(()) };
                self.unsent.chunks_mut(length).for_each(|datagram| cipher.seal(datagram));
                self.length = length;
            }
            let end = self.written + self.offloads.max_gso_segments() * self.length;
            let transmit = Transmit {
                destination: self.to,
                ecn: None,
                contents: &self.unsent[self.written..end.min(self.unsent.len())],
                segment_size: Some(self.length),
                src_ip: Some(self.from.ip()),
            };
            let send = || self.offloads.try_send((&self.socket).into(), &transmit);
            let sent = ready!(self.socket.poll_send_ready(cx))
                .and_then(|()| self.socket.try_io(Interest::WRITABLE, send));
            // Any other error is a loss like another.
            if !sent.is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
                self.written += transmit.contents.len();
            }
        }
    }

    /// Reads once. Returns the datagrams that are the peer's, decrypted.
    pub fn poll_read<'a>(
        &mut self,
        cx: &mut Context<'_>,
        buffer: &'a mut [u8],
    ) -> Poll<Vec<&'a [u8]>> {
        let Some([_, cipher]) = &mut self.ciphers else { return Poll::Pending };
        if ready!(self.socket.poll_recv_ready(cx)).is_err() {
            return Poll::Pending;
        }
        let (mut metas, mut count) = ([RecvMeta::default(); BATCHES_PER_READ], 0);
        let mut rooms = buffer.chunks_exact_mut(BATCH_BYTES).map(IoSliceMut::new);
        let mut rooms: [_; BATCHES_PER_READ] =
            std::array::from_fn(|_| rooms.next().expect("the buffer has room"));
        // An error says that an earlier datagram was refused, which the node finds out for itself.
        let _ = self.socket.try_io(Interest::READABLE, || {
            count = self.offloads.recv((&self.socket).into(), &mut rooms, &mut metas)?;
            // A short read has emptied the socket, so there is no need to ask again.
            if count < BATCHES_PER_READ { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        let batches = buffer.chunks_exact_mut(BATCH_BYTES).zip(&metas[..count]);
        let all = batches.flat_map(|(room, meta)| room[..meta.len].chunks_mut(meta.stride.max(1)));
        Poll::Ready(all.filter_map(|it| cipher.open(it).then_some(&*it)).collect())
    }
}
