//! Connections to the operator port, each with a bounded share of memory and time.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use viewsync::tls::tokio_rustls::TlsAcceptor;

use super::routes::Port;

const MAX_CONNECTIONS: usize = 128;
const MAX_HEAD_BYTES: usize = 32 << 10;
/// For the first byte and the handshake, and again for the head of the request.
const TIME_TO_ASK: Duration = Duration::from_secs(5);
/// For everything, a survey of a dead fleet included.
const LIFETIME: Duration = Duration::from_secs(30);
/// The first byte of every TLS handshake, and of no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;

pub(crate) async fn serve(listener: TcpListener, port: Arc<Port>) {
    let tls = port.server().credentials().map(|ours| TlsAcceptor::from(ours.server_config()));
    let mut open = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            // Out of file descriptors, most likely, which trying again at once would not cure.
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        // The oldest makes way. If the newest did, anybody could hold every place, fail the
        // liveness probe, and so have the server restarted.
        open.retain(|connection| !connection.is_finished());
        if open.len() == MAX_CONNECTIONS
            && let Some(oldest) = open.pop_front()
        {
            oldest.abort();
        }
        let local = from.ip().to_canonical().is_loopback();
        let connection = greet(stream, local, tls.clone(), port.clone());
        open.push_back(tokio::spawn(timeout(LIFETIME, connection)));
        // Lets it be answered, and the oldest be closed, before a flood brings the next.
        tokio::task::yield_now().await;
    }
}

/// One port takes both TLS and plain HTTP, so that probes and tunnels need no certificate.
async fn greet(stream: TcpStream, local: bool, tls: Option<TlsAcceptor>, port: Arc<Port>) {
    let _ = stream.set_nodelay(true);
    let mut first = [0];
    let deadline = tokio::time::Instant::now() + TIME_TO_ASK;
    let Ok(Ok(1)) = tokio::time::timeout_at(deadline, stream.peek(&mut first)).await else {
        return;
    };
    match tls {
        Some(tls) if first == [TLS_HANDSHAKE] => {
            if let Ok(Ok(stream)) = tokio::time::timeout_at(deadline, tls.accept(stream)).await {
                answer(stream, true, port).await;
            }
        }
        _ => answer(stream, local, port).await,
    }
}

/// `private` says whether the connection is safe from eavesdroppers.
async fn answer(stream: impl AsyncRead + AsyncWrite + Unpin, private: bool, port: Arc<Port>) {
    let respond = |request| {
        let port = port.clone();
        async move { Ok::<_, Infallible>(port.respond(request, private).await) }
    };
    let _ = http1::Builder::new()
        .keep_alive(false)
        .half_close(true)
        .max_buf_size(MAX_HEAD_BYTES)
        .timer(TokioTimer::new())
        .header_read_timeout(TIME_TO_ASK)
        .serve_connection(TokioIo::new(stream), service_fn(respond))
        .await;
}
