//! A connection to another cache server's client port.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use viewsync::tls::{self, tokio_rustls::TlsConnector};
use viewsync::{Fleet, MAX_MESSAGE_BYTES, Plaintext};
use viewsync_resp::{Value, encode_command};

const READ_BYTES: usize = 16 << 10;

pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

/// Unlike a broken connection, this needs an operator.
#[derive(Debug, thiserror::Error)]
#[error("a peer refuses forwarded requests: {0}")]
pub struct Refused(String);

/// How long a peer may be silent. A group asks a majority before it gives up on a member, and is more
/// patient under load. This has no such checks, so it waits at least half a second.
pub fn silence(fleet: &Fleet) -> Duration {
    Duration::from_millis(fleet.settings().evict_after_ms.max(500))
}

/// Connects, sends one command, and returns the connection with the reply.
pub async fn open(
    fleet: &Fleet,
    address: &str,
    command: &[&[u8]],
) -> anyhow::Result<(Box<dyn Socket>, Value)> {
    let opened = async {
        let mut socket = connect(fleet, address).await?;
        let mut buffer = BytesMut::new();
        encode_command(command, &mut buffer);
        write(&mut socket, &mut buffer).await?;
        let reply = read(&mut socket, &mut buffer).await?;
        Ok((socket, reply))
    };
    timeout(4 * silence(fleet), opened).await?
}

async fn connect(fleet: &Fleet, address: &str) -> anyhow::Result<Box<dyn Socket>> {
    let dial = async || {
        let plain = timeout(silence(fleet) / 2, TcpStream::connect(address)).await??;
        plain.set_nodelay(true)?;
        anyhow::Ok(plain)
    };
    let Some(dir) = fleet.tls_dir() else { return Ok(Box::new(dial().await?)) };
    let (host, _port) = address.rsplit_once(':').context("no port")?;
    let host = host.trim_matches(['[', ']']).to_owned().try_into()?;
    let connector = TlsConnector::from(tls::client_config(dir)?);
    let may_fall_back = fleet.allow_plaintext() == Plaintext::Everyone;
    match connector.connect(host, dial().await?).await {
        Err(error) if may_fall_back && tls::met_plaintext(&error) => Ok(Box::new(dial().await?)),
        secured => Ok(Box::new(secured?)),
    }
}

/// Cancel-safe.
pub async fn write(
    output: &mut (impl AsyncWrite + Unpin),
    outbox: &mut BytesMut,
) -> anyhow::Result<()> {
    output.write_all_buf(outbox).await?;
    Ok(output.flush().await?)
}

/// Cancel-safe.
pub async fn read(
    input: &mut (impl AsyncRead + Unpin),
    inbox: &mut BytesMut,
) -> anyhow::Result<Value> {
    loop {
        match Value::parse(inbox, MAX_MESSAGE_BYTES)? {
            Some(Value::Error(text)) => bail!(Refused(text.into())),
            Some(value) => return Ok(value),
            None => inbox.reserve(READ_BYTES),
        }
        ensure!(input.read_buf(inbox).await? > 0, "closed");
    }
}
