//! Connections to other cache servers' client ports, for asking them questions.
//!
//! A question is a `PEER` command with a tag. Answers come back as they are ready, each with its
//! tag, so that one stalled group holds up no other.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, interval, timeout};
use viewsync::tls::{self, tokio_rustls::TlsConnector};
use viewsync::{Fleet, MAX_MESSAGE_BYTES, Name, Server};
use viewsync_resp::{Value, encode_command};

use crate::state::encode;
use crate::wire::{Answer, PATIENCE, Question};

/// After a cut, TCP can take far longer to recover than a new connection takes to make.
const REDIAL_AFTER: Duration = Duration::from_secs(1);
const QUEUED_QUESTIONS: usize = 1024;
const BUFFER_BYTES: usize = 64 << 10;

struct Call(Name, Question, oneshot::Sender<Answer>);

struct Link {
    /// A process of the peer that was running before this link was dialled, if one was known.
    process: Option<u64>,
    calls: mpsc::Sender<Call>,
}

trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

pub struct Peers {
    server: Server,
    layout: u64,
    links: Mutex<HashMap<Name, Link>>,
}

impl Peers {
    pub fn new(server: Server, layout: u64) -> Peers {
        Peers { server, layout, links: Mutex::default() }
    }

    /// `process` is the one that the question is meant for, if that matters.
    ///
    /// A connection to a machine that lost power looks open until it is written to. A write that was
    /// lost there after the restart could not be settled, since its view would not end. So a write
    /// goes only over a link that was dialled for its owner's process.
    pub async fn ask(
        &self,
        peer: &Name,
        process: Option<u64>,
        group: &Name,
        question: Question,
    ) -> Answer {
        let (asker, answer) = oneshot::channel();
        match self.link(peer, process).send(Call(group.clone(), question, asker)).await {
            Ok(()) => answer.await.unwrap_or(Answer::Lost),
            Err(_) => Answer::Retry,
        }
    }

    fn link(&self, peer: &Name, process: Option<u64>) -> mpsc::Sender<Call> {
        let mut links = self.links.lock().expect("nothing panics while holding this lock");
        let fits = |link: &&Link| {
            !link.calls.is_closed() && (process.is_none() || process == link.process)
        };
        if let Some(link) = links.get(peer).filter(fits) {
            return link.calls.clone();
        }
        let (link, mut calls) = mpsc::channel(QUEUED_QUESTIONS);
        links.insert(peer.clone(), Link { process, calls: link.clone() });
        let (fleet, peer, layout) = (self.server.fleet(), peer.clone(), self.layout);
        tokio::spawn(async move {
            let served = async {
                let socket = timeout(REDIAL_AFTER, connect(&fleet, &peer)).await??;
                converse(socket, layout, &mut calls).await
            };
            match served.await {
                Err(error) if error.is::<Refused>() => tracing::warn!(%peer, "{error}"),
                Err(error) => tracing::debug!(%peer, %error, "cannot forward"),
                Ok(()) => {}
            }
            calls.close();
            while let Some(Call(.., asker)) = calls.recv().await {
                let _ = asker.send(Answer::Retry);
            }
        });
        link
    }
}

/// Unlike a broken connection, this needs an operator.
#[derive(Debug, thiserror::Error)]
#[error("a peer refuses forwarded requests: {0}")]
struct Refused(String);

async fn connect(fleet: &Fleet, peer: &Name) -> anyhow::Result<Box<dyn Socket>> {
    let address = fleet.server(peer).and_then(|spec| spec.client.as_deref());
    let address = address.ok_or(Refused("it has no `client` address".into()))?;
    let plain = TcpStream::connect(address).await?;
    plain.set_nodelay(true)?;
    let mut socket: Box<dyn Socket> = Box::new(plain);
    if let Some(dir) = fleet.tls_dir() {
        let (host, _port) = address.rsplit_once(':').context("no port")?;
        let host = host.trim_matches(['[', ']']).to_owned().try_into()?;
        socket =
            Box::new(TlsConnector::from(tls::client_config(dir)?).connect(host, socket).await?);
    }
    // Even without a token, a round trip shows that the peer is there before a write is risked.
    let mut buffer = BytesMut::new();
    match fleet.auth().client_token()? {
        Some(token) => encode_command(&["AUTH", token.reveal()], &mut buffer),
        None => encode_command(&["PING"], &mut buffer),
    }
    socket.write_all_buf(&mut buffer).await?;
    socket.flush().await?;
    read(&mut socket, &mut buffer).await?;
    Ok(socket)
}

async fn converse(
    socket: Box<dyn Socket>,
    layout: u64,
    calls: &mut mpsc::Receiver<Call>,
) -> anyhow::Result<()> {
    let (mut input, mut output) = tokio::io::split(socket);
    let (mut inbox, mut outbox) = (BytesMut::new(), BytesMut::new());
    let mut askers: HashMap<u64, oneshot::Sender<Answer>> = HashMap::new();
    let (mut next_tag, mut flushed, mut open, mut heard) = (0, true, true, Instant::now());
    let mut checks = interval(REDIAL_AFTER / 4);
    while open || !askers.is_empty() {
        tokio::select! {
            // Questions before writing, so that all which are ready share one write.
            biased;
            call = calls.recv(), if open && outbox.len() < BUFFER_BYTES => {
                let Some(Call(group, question, asker)) = call else {
                    open = false;
                    continue;
                };
                let body = encode(&(layout, next_tag, &*group, question));
                encode_command(&[b"PEER", &body[..]], &mut outbox);
                if askers.is_empty() {
                    heard = Instant::now();
                }
                askers.insert(next_tag, asker);
                (next_tag, flushed) = (next_tag + 1, false);
            }
            written = write(&mut output, &mut outbox), if !flushed => flushed = written.map(|()| true)?,
            value = read(&mut input, &mut inbox) => {
                let Value::Bulk(body) = value? else { bail!("not an answer") };
                let (tag, answer) = postcard::from_bytes(&body)?;
                askers.remove(&tag).map(|asker| asker.send(answer));
                heard = Instant::now();
            }
            _ = checks.tick(), if !askers.is_empty() => {
                ensure!(heard.elapsed() < PATIENCE, "no answer");
                if heard.elapsed() > REDIAL_AFTER {
                    calls.close();
                }
            }
        }
    }
    Ok(())
}

/// Cancel-safe.
async fn write(
    output: &mut (impl AsyncWrite + Unpin),
    outbox: &mut BytesMut,
) -> anyhow::Result<()> {
    output.write_all_buf(outbox).await?;
    Ok(output.flush().await?)
}

/// Cancel-safe.
async fn read(input: &mut (impl AsyncRead + Unpin), inbox: &mut BytesMut) -> anyhow::Result<Value> {
    loop {
        match Value::parse(inbox, MAX_MESSAGE_BYTES)? {
            Some(Value::Error(text)) => bail!(Refused(text.into())),
            Some(value) => return Ok(value),
            None => inbox.reserve(BUFFER_BYTES / 4),
        }
        ensure!(input.read_buf(inbox).await? > 0, "closed");
    }
}
