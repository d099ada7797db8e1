//! A socket that never blocks, with or without TLS.

use std::io::{self, ErrorKind::WouldBlock, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use mio::event::Event;
use mio::net::TcpStream;
use viewsync::tls::tokio_rustls::rustls::{ClientConfig, ClientConnection};

pub struct Wire {
    pub socket: TcpStream,
    tls: Option<Box<ClientConnection>>,
    /// The last read was short, so another would find nothing until the next event.
    is_dry: bool,
    /// No event will follow.
    has_closed: bool,
}

/// Spares the call that would only say that the socket is empty.
struct Source<'a>(&'a TcpStream, &'a mut bool);

impl Read for Source<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Source(socket, is_dry) = self;
        let bytes = if **is_dry { Err(WouldBlock.into()) } else { socket.read(buffer) }?;
        **is_dry = (1..buffer.len()).contains(&bytes);
        Ok(bytes)
    }
}

impl Wire {
    pub fn dial(address: SocketAddr, tls: Option<&Arc<ClientConfig>>) -> anyhow::Result<Wire> {
        let socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        let tls = tls.map(|it| ClientConnection::new(it.clone(), address.ip().into()));
        Ok(Wire { socket, tls: tls.transpose()?.map(Box::new), is_dry: false, has_closed: false })
    }

    pub fn note_event(&mut self, event: &Event) {
        self.is_dry &= !event.is_readable();
        self.has_closed |= event.is_read_closed() || event.is_error();
    }

    /// Writes what it can, and takes that off the front. Returns whether everything has left.
    pub fn write(&mut self, output: &mut Vec<u8>) -> io::Result<bool> {
        loop {
            let written = match &mut self.tls {
                Some(tls) => {
                    let taken = tls.writer().write(output)?;
                    output.drain(..taken);
                    if !tls.wants_write() {
                        return Ok(output.is_empty());
                    }
                    tls.write_tls(&mut self.socket).map(drop)
                }
                None if output.is_empty() => return Ok(true),
                None => self.socket.write(output).map(|bytes| drop(output.drain(..bytes))),
            };
            match written {
                Err(error) if error.kind() == WouldBlock => return Ok(false),
                other => other?,
            }
        }
    }

    /// One read. It gives 0 once the socket is empty, and an error once the connection has ended.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.is_dry &= !self.has_closed;
        let mut source = Source(&self.socket, &mut self.is_dry);
        let read = match &mut self.tls {
            None => source.read(buffer),
            Some(tls) => loop {
                match tls.reader().read(buffer) {
                    Err(error) if error.kind() == WouldBlock => {}
                    other => break other,
                }
                if let Err(error) = tls.read_tls(&mut source) {
                    break Err(error);
                }
                *source.1 &= !self.has_closed;
                tls.process_new_packets().map_err(io::Error::other)?;
            },
        };
        match read {
            Ok(0) => Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == WouldBlock => Ok(0),
            other => other,
        }
    }
}
