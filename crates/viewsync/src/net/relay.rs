//! Connections that go around a dead path: dialling through a relay, and being one.
//!
//! A relay only copies bytes. TLS runs between the two ends, so it can neither read nor forge them.

use std::io::{self, ErrorKind};

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional_with_sizes};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};
use viewsync_proto::{Name, Pass, Relay};

use super::link::Link;
use super::lobby::Place;
use super::nap::Socket;
use super::{Network, socket};

/// For each direction of a splice. A slow reader holds up the writer, and costs no more than this.
const BUFFER_BYTES: usize = 16 << 10;

impl Network {
    pub(super) async fn connect_via(
        &self,
        server: &Name,
        via: Option<&Relay>,
    ) -> io::Result<Socket> {
        let mut stream = self.connect(via.map_or(server, |relay| &relay.server)).await?;
        if let Some(relay) = via {
            stream.write_all(&relay.pass.to_bytes()).await?;
        }
        Ok(Socket::new(stream, self.naps.clone()))
    }

    /// Serves a caller that begins with a pass, until either end closes.
    pub(super) async fn splice(
        &self,
        mut caller: TcpStream,
        place: Place,
        deadline: Instant,
    ) -> io::Result<()> {
        let mut bytes = [0; Pass::BYTES];
        timeout_at(deadline, caller.read_exact(&mut bytes)).await??;
        let pass = Pass::from_bytes(bytes).ok_or(ErrorKind::InvalidData)?;
        let (link, server) = Link::spliced(&self.shared, pass)?;
        drop(place);
        link.unless_closed(async {
            let mut callee = timeout_at(deadline, self.connect(&server)).await??;
            socket::keep_alive(&caller)?;
            socket::keep_alive(&callee)?;
            copy_bidirectional_with_sizes(&mut caller, &mut callee, BUFFER_BYTES, BUFFER_BYTES)
                .await?;
            Ok(())
        })
        .await
    }
}

pub(super) async fn starts_with_pass(stream: &TcpStream) -> io::Result<bool> {
    let mut start = [0; Pass::PREFIX.len()];
    let bytes = stream.peek(&mut start).await?;
    // One byte could be the start of a hello's length.
    Ok(bytes > 1 && Pass::PREFIX.starts_with(&start[..bytes]))
}
