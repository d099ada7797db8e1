//! A socket that never blocks, with or without TLS.

use std::io::{self, ErrorKind::WouldBlock, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use mio::net::TcpStream;
use viewsync::tls::tokio_rustls::rustls::{ClientConfig, ClientConnection};

pub struct Wire {
    pub socket: TcpStream,
    tls: Option<Box<ClientConnection>>,
}

impl Wire {
    pub fn dial(address: SocketAddr, tls: Option<&Arc<ClientConfig>>) -> anyhow::Result<Wire> {
        let socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        let tls = tls.map(|it| ClientConnection::new(it.clone(), address.ip().into()));
        Ok(Wire { socket, tls: tls.transpose()?.map(Box::new) })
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
        let read = match &mut self.tls {
            None => self.socket.read(buffer),
            Some(tls) => loop {
                match tls.reader().read(buffer) {
                    Err(error) if error.kind() == WouldBlock => {}
                    other => break other,
                }
                if let Err(error) = tls.read_tls(&mut self.socket) {
                    break Err(error);
                }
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
