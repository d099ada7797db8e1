//! Connections to the operator port, each with a bounded share of memory and time.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, timeout};
use viewsync::Token;
use viewsync::tls::Revocations;
use viewsync::tls::tokio_rustls::TlsAcceptor;
use viewsync::tls::tokio_rustls::server::TlsStream;

use super::callers::{Caller, Callers, Rationed};
use super::routes::Port;
use crate::client::greeting;

const MAX_HEAD_BYTES: usize = 32 << 10;
/// For the handshake and the head of the request together.
const TIME_TO_ASK: Duration = Duration::from_secs(5);
/// For everything, a survey of a dead fleet included.
const LIFETIME: Duration = Duration::from_secs(30);
/// The first byte of every TLS handshake, and of no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;

#[derive(Clone)]
struct Tls {
    plain: TlsAcceptor,
    greeting: TlsAcceptor,
    revocations: Revocations,
}

impl Tls {
    async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
        token: Option<Token>,
        caller: &Caller,
    ) -> io::Result<TlsStream<S>> {
        let Some(token) = token else { return self.plain.accept(stream).await };
        let mut stream = self.greeting.accept(stream).await?;
        if greeting::answer(&mut stream, &token, &self.revocations).await? {
            caller.trust();
        }
        Ok(stream)
    }
}

pub(crate) async fn serve(listener: TcpListener, port: Arc<Port>) {
    let tls = port.server().credentials().map(|ours| Tls {
        plain: ours.server_config().into(),
        greeting: greeting::acceptor(&ours.server_config()),
        revocations: ours.revocations().clone(),
    });
    let mut callers = Callers::default();
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            // Out of file descriptors, most likely, which trying again at once would not cure.
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        let local = from.ip().to_canonical().is_loopback();
        let (tls, port) = (tls.clone(), port.clone());
        callers
            .admit(from.ip(), |caller| timeout(LIFETIME, meet(stream, local, tls, port, caller)));
        // Lets it be answered, and a displaced one be closed, before a flood brings the next.
        tokio::task::yield_now().await;
    }
}

/// One port takes both TLS and plain HTTP, so that probes and tunnels need no certificate.
async fn meet(
    stream: TcpStream,
    local: bool,
    tls: Option<Tls>,
    port: Arc<Port>,
    caller: Arc<Caller>,
) {
    let _ = stream.set_nodelay(true);
    let mut first = [0];
    let deadline = Instant::now() + TIME_TO_ASK;
    let Ok(Ok(1)) = tokio::time::timeout_at(deadline, stream.peek(&mut first)).await else {
        return;
    };
    let (input, output) = stream.into_split();
    let stream = tokio::io::join(Rationed(input, caller.clone()), output);
    match tls {
        Some(tls) if first == [TLS_HANDSHAKE] => {
            if let Some(renewal) = &port.renewal {
                renewal.before_handshake().await;
            }
            let accepting = tls.accept(stream, port.reloader().token(), &caller);
            if let Ok(Ok(stream)) = tokio::time::timeout_at(deadline, accepting).await {
                answer(stream, true, deadline, port, caller).await;
            }
        }
        _ => answer(stream, local, deadline, port, caller).await,
    }
}

/// `private` says whether the connection is safe from eavesdroppers.
async fn answer(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    private: bool,
    deadline: Instant,
    port: Arc<Port>,
    caller: Arc<Caller>,
) {
    let respond = |request| {
        let (port, caller) = (port.clone(), caller.clone());
        async move { Ok::<_, Infallible>(port.respond(request, private, &caller).await) }
    };
    let _ = http1::Builder::new()
        .keep_alive(false)
        .half_close(true)
        .max_buf_size(MAX_HEAD_BYTES)
        .timer(TokioTimer::new())
        .header_read_timeout(deadline.saturating_duration_since(Instant::now()))
        .serve_connection(TokioIo::new(stream), service_fn(respond))
        .with_upgrades()
        .await;
}
