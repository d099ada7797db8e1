//! Connections that go around a dead path: dialling through a relay, and being one.
//!
//! A relay only copies bytes. TLS runs between the two ends, so it can neither read nor forge them.

use std::io::{self, ErrorKind};

use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, copy_buf};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};
use viewsync_proto::{Name, Pass, Relay};

use super::link::Link;
use super::lobby::Place;
use super::{Network, socket};

/// For each direction of a splice. A slow reader holds up the writer, and costs no more than this.
const BUFFER_BYTES: usize = 16 << 10;

impl Network {
    pub(super) async fn connect_via(
        &self,
        link: &mut Link<'_>,
        server: &Name,
        via: Option<&Relay>,
    ) -> io::Result<TcpStream> {
        let first_hop = via.map_or(server, |relay| &relay.server);
        let (mut stream, address) = link.unless_closed(self.connect(first_hop)).await?;
        link.set_segment_bytes(socket::segment_bytes(&stream)?)?;
        link.trial = Some((address, socket::TcpUserTimeout::with(&stream)));
        if let Some(relay) = via {
            link.unless_closed(stream.write_all(&relay.pass.to_bytes())).await?;
        }
        Ok(stream)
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
            let (mut callee, address) = timeout_at(deadline, self.connect(&server)).await??;
            socket::keep_alive(&caller)?;
            socket::keep_alive(&callee)?;
            let copied = copy_until_either_closes(&mut caller, &mut callee).await;
            // A relay cannot see who has answered. But no handshake that fails lasts this long.
            if Instant::now() > deadline {
                address.confirm();
            }
            copied
        })
        .await
    }
}

/// A pass proves no identity. So when the callee hangs up, the caller must not be able to keep the
/// splice by leaving its own half open.
async fn copy_until_either_closes(one: &mut TcpStream, other: &mut TcpStream) -> io::Result<()> {
    let ((from_one, mut to_one), (from_other, mut to_other)) = (one.split(), other.split());
    let [mut from_one, mut from_other] =
        [from_one, from_other].map(|half| BufReader::with_capacity(BUFFER_BYTES, half));
    tokio::select! {
        copied = copy_buf(&mut from_one, &mut to_other) => copied.map(drop),
        copied = copy_buf(&mut from_other, &mut to_one) => copied.map(drop),
    }
}

pub(super) async fn starts_with_pass(stream: &TcpStream) -> io::Result<bool> {
    let mut start = [0; Pass::PREFIX.len()];
    let bytes = stream.peek(&mut start).await?;
    // One byte could be the start of a hello's length.
    Ok(bytes > 1 && Pass::PREFIX.starts_with(&start[..bytes]))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_splice_ends_with_the_last_words_of_one_end_though_the_other_stays_open() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connect = async || {
            let far = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            (far, listener.accept().await.unwrap().0)
        };
        let ((mut caller, mut one), (mut callee, mut other)) = (connect().await, connect().await);
        callee.write_all(b"goodbye").await.unwrap();
        drop(callee);
        let splice = copy_until_either_closes(&mut one, &mut other);
        tokio::time::timeout(Duration::from_secs(30), splice).await.unwrap().unwrap();
        drop(one);
        let mut heard = Vec::new();
        caller.read_to_end(&mut heard).await.unwrap();
        assert_eq!(heard, b"goodbye");
    }
}
