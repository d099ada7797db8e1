//! What passes at an operator port after the TLS handshake, and before any request.
//!
//! A certificate does not show that its key is unstolen, and a caller may not have heard of a revocation. But a
//! thief has only the old token. So **a token is sent only to a server that has shown that it has it already.**
//! The caller sends a proof of its token, and the server answers with its own proof, and its lists of revoked
//! certificates. A proof is good for one connection and one direction.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use viewsync::tls::Revocations;
use viewsync::tls::rustls::{ClientConfig, ConnectionCommon, ProtocolVersion, ServerConfig};
use viewsync::tls::tokio_rustls::{TlsAcceptor, TlsConnector, client, server};
use viewsync::{MAX_MESSAGE_BYTES, Token};

/// The handshake settles on this if both ends can greet. Release 0.4.0 cannot.
const PROTOCOL: &[u8] = b"viewsync-greeting";
const CALLER: &[u8] = b"EXPERIMENTAL viewsync caller";
const SERVER: &[u8] = b"EXPERIMENTAL viewsync server";
const NO_PROOF: Proof = [0; 32];
const MOST_LISTS: usize = 255;

type Proof = [u8; 32];

/// What a server has shown.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Shown {
    SameToken,
    OtherToken,
    /// It cannot greet, or has no token. A thief can act so too.
    Nothing,
}

fn protocols() -> Vec<Vec<u8>> {
    [PROTOCOL, b"http/1.1", b"http/1.0"].map(Vec::from).into()
}

pub(super) fn connector(config: &ClientConfig) -> TlsConnector {
    let mut config = config.clone();
    config.alpn_protocols = protocols();
    Arc::new(config).into()
}

pub(crate) fn acceptor(config: &ServerConfig) -> TlsAcceptor {
    let mut config = config.clone();
    config.alpn_protocols = protocols();
    Arc::new(config).into()
}

/// What this side of this connection proves its token with.
fn challenge<D>(connection: &ConnectionCommon<D>, side: &[u8]) -> io::Result<Proof> {
    // In TLS 1.2, two connections can be made to share their secrets.
    if connection.protocol_version() != Some(ProtocolVersion::TLSv1_3) {
        return Err(io::Error::other("a greeting needs TLS 1.3"));
    }
    connection.export_keying_material(Proof::default(), side, None).map_err(io::Error::other)
}

/// The caller's part. With no token, it only learns the server's revocations.
pub(super) async fn greet(
    stream: &mut client::TlsStream<impl AsyncRead + AsyncWrite + Unpin>,
    token: Option<&Token>,
    known: &Revocations,
) -> io::Result<Shown> {
    let connection = stream.get_ref().1;
    if connection.alpn_protocol() != Some(PROTOCOL) {
        return Ok(Shown::Nothing);
    }
    let (ours, theirs) = (challenge(connection, CALLER)?, challenge(connection, SERVER)?);
    let token = token.map(Token::first);
    stream.write_all(&token.as_ref().map_or(NO_PROOF, |it| it.prove(&ours))).await?;
    stream.flush().await?;
    let mut proof = NO_PROOF;
    stream.read_exact(&mut proof).await?;
    for _ in 0..stream.read_u8().await? {
        let length = stream.read_u32().await? as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(io::Error::other("its list of revoked certificates is too long"));
        }
        let mut list = vec![0; length];
        stream.read_exact(&mut list).await?;
        known.learn([list]);
    }
    Ok(match token.and_then(|it| it.proved_by(&theirs, &proof)) {
        Some(_) => Shown::SameToken,
        None => Shown::OtherToken,
    })
}

/// The server's part. A stranger gets only the lists, which are no secret, and nothing to test a guess against.
/// Returns whether the caller has proved the token.
pub(crate) async fn answer(
    stream: &mut server::TlsStream<impl AsyncRead + AsyncWrite + Unpin>,
    token: &Token,
    known: &Revocations,
) -> io::Result<bool> {
    let connection = stream.get_ref().1;
    if connection.alpn_protocol() != Some(PROTOCOL) {
        return Ok(false);
    }
    let (ours, theirs) = (challenge(connection, SERVER)?, challenge(connection, CALLER)?);
    let mut proof = NO_PROOF;
    stream.read_exact(&mut proof).await?;
    let (shared, mut lists) = (token.proved_by(&theirs, &proof), known.lists());
    lists.truncate(MOST_LISTS);
    let proof = shared.as_ref().map_or(NO_PROOF, |it| it.prove(&ours));
    stream.write_all(&[&proof[..], &[lists.len() as u8]].concat()).await?;
    for list in lists {
        stream.write_u32(list.len() as u32).await?;
        stream.write_all(&list).await?;
    }
    stream.flush().await.map(|()| shared.is_some())
}
