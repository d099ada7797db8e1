//! Connections to other cache servers' client ports, for asking them questions.
//!
//! A question is a `PEER` command with a tag. Answers come back as they are ready, each with its
//! tag, so that one stalled group holds up no other.
//!
//! After a cut, TCP can take far longer to recover than a new connection takes to make. So a link
//! bears no more silence than a group would, and whoever was asking finds out what became of it.
//! While no new one can be made, a third server passes the questions on.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{bail, ensure};
use bytes::BytesMut;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval};
use viewsync::{Name, Server};
use viewsync_resp::{Value, encode_command};

use crate::dialback::Dialback;
use crate::peer_socket::{self, Refused, Socket, read, write};
use crate::state::encode;
use crate::wire::{Answer, Question};

const PROBE_AT_BEAT: u32 = 2;
/// How long a probe may go unanswered: [`peer_socket::silence`](crate::peer_socket::silence).
const SILENT_BEATS: u32 = 5;
/// On a slow network, large questions and answers take longer than that. This is the pace allowed.
const BYTES_PER_BEAT: usize = 16 << 10;
/// A link that carries nothing for one or two of these is closed, so an idle server holds none.
const IDLE: Duration = Duration::from_secs(5);
const PROBE_TAG: u64 = 0;
const QUEUED_QUESTIONS: usize = 1024;
const BUFFER_BYTES: usize = 64 << 10;

/// The name is that of the group that the question is about, if it is about one.
struct Call(Option<Name>, Question, oneshot::Sender<Answer>);

pub struct Peers {
    pub server: Server,
    pub dialback: Arc<Dialback>,
    /// The servers that turned this one away the last time that it called, which is logged only once.
    refusers: Arc<Mutex<HashSet<Name>>>,
    /// The servers to which the last attempt to connect failed.
    unreachable: Arc<Mutex<HashSet<Name>>>,
    links: Mutex<HashMap<Name, mpsc::Sender<Call>>>,
}

impl Peers {
    pub fn new(server: Server, dialback: Arc<Dialback>) -> Peers {
        let (refusers, unreachable, links) = Default::default();
        Peers { server, dialback, refusers, unreachable, links }
    }

    pub async fn ask(&self, peer: &Name, group: Option<&Name>, question: Question) -> Answer {
        let (asker, answer) = oneshot::channel();
        match self.link(peer).send(Call(group.cloned(), question, asker)).await {
            Ok(()) => answer.await.unwrap_or(Answer::Lost),
            Err(_) => Answer::Unreachable,
        }
    }

    pub fn is_unreachable(&self, peer: &Name) -> bool {
        self.unreachable.lock().unwrap().contains(peer)
    }

    /// Also tries the direct path, so that later questions return to it once it is mended.
    pub async fn ask_by_way_of(
        &self,
        third: &Name,
        peer: &Name,
        group: &Name,
        question: &Question,
    ) -> Answer {
        self.link(peer);
        self.ask(third, Some(group), Question::PassOn(peer.clone(), encode(question).into())).await
    }

    /// Asks on another server's behalf. A question goes by way of one server at most.
    pub async fn pass_on(&self, peer: &Name, group: &Name, question: &[u8]) -> Answer {
        match postcard::from_bytes(question) {
            Ok(Question::PassOn(..)) | Err(_) => Answer::Retry,
            Ok(_) if self.dialback.address_of(peer).is_none() => Answer::Retry,
            Ok(question) => self.ask(peer, Some(group), question).await,
        }
    }

    fn link(&self, peer: &Name) -> mpsc::Sender<Call> {
        let mut links = self.links.lock().expect("nothing panics while holding this lock");
        if let Some(link) = links.get(peer).filter(|link| !link.is_closed()) {
            return link.clone();
        }
        let (link, mut calls) = mpsc::channel(QUEUED_QUESTIONS);
        links.insert(peer.clone(), link.clone());
        let (dialback, peer, refusers) =
            (self.dialback.clone(), peer.clone(), self.refusers.clone());
        let unreachable = self.unreachable.clone();
        let silence = peer_socket::silence(&self.server.fleet());
        tokio::spawn(async move {
            let served = async {
                let socket = dialback.connect(&peer).await;
                // A peer that turns this server away has been reached, and needs an operator.
                if socket.as_ref().is_err_and(|error| !error.is::<Refused>()) {
                    unreachable.lock().unwrap().insert(peer.clone());
                } else {
                    unreachable.lock().unwrap().remove(&peer);
                }
                let socket = socket?;
                refusers.lock().unwrap().remove(&peer);
                converse(socket, silence, &mut calls).await
            };
            match served.await {
                Err(error) if error.is::<Refused>() => {
                    if refusers.lock().unwrap().insert(peer.clone()) {
                        tracing::warn!(%peer, "{error}");
                    }
                }
                Err(error) => {
                    refusers.lock().unwrap().remove(&peer);
                    tracing::debug!(%peer, %error, "cannot forward");
                }
                Ok(()) => {}
            }
            calls.close();
            while let Some(Call(.., asker)) = calls.recv().await {
                let _ = asker.send(Answer::Unreachable);
            }
        });
        link
    }
}

async fn converse(
    socket: Box<dyn Socket>,
    silence: Duration,
    calls: &mut mpsc::Receiver<Call>,
) -> anyhow::Result<()> {
    let (mut input, mut output) = tokio::io::split(socket);
    let (mut inbox, mut outbox) = (BytesMut::new(), BytesMut::new());
    let mut askers: HashMap<u64, (usize, oneshot::Sender<Answer>)> = HashMap::new();
    let (mut tag, mut flushed, mut quiet_beats) = (PROBE_TAG, true, 0);
    // Counted in beats that this process was awake for, so that its own pauses blame no peer.
    let mut beats = interval(silence / SILENT_BEATS);
    beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut idle_checks, mut tag_at_check) = (interval(IDLE), None);
    idle_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let put = |tag: u64, group: Option<Name>, question: Question, outbox: &mut BytesMut| {
        let body = encode(&(tag, group, question));
        encode_command(&[b"PEER", &body[..]], outbox);
        body.len()
    };
    loop {
        tokio::select! {
            // Questions before writing, so that all which are ready share one write.
            biased;
            call = calls.recv(), if outbox.len() < BUFFER_BYTES => {
                let Some(Call(group, question, asker)) = call else { return Ok(()) };
                (tag, flushed) = (tag + 1, false);
                let bytes = put(tag, group, question, &mut outbox);
                askers.insert(tag, (bytes, asker));
            }
            written = write(&mut output, &mut outbox), if !flushed => flushed = written.map(|()| true)?,
            value = read(&mut input, &mut inbox) => {
                let Value::Bulk(body) = value? else { bail!("not an answer") };
                let (tag, answer) = postcard::from_bytes(&body)?;
                askers.remove(&tag).map(|(.., asker)| asker.send(answer));
                quiet_beats = 0;
            }
            _ = idle_checks.tick() => {
                if tag_at_check.replace(tag) == Some(tag) && askers.is_empty() {
                    return Ok(());
                }
            }
            _ = beats.tick(), if !askers.is_empty() => {
                quiet_beats += 1;
                let bytes = inbox.len() + askers.values().map(|(bytes, _)| bytes).sum::<usize>();
                let allowed = PROBE_AT_BEAT + SILENT_BEATS + (bytes / BYTES_PER_BEAT) as u32;
                ensure!(quiet_beats < allowed, "no answer");
                // A peer whose group is merely stalled answers this at once.
                if quiet_beats == PROBE_AT_BEAT {
                    put(PROBE_TAG, None, Question::Route, &mut outbox);
                    flushed = false;
                }
            }
        }
    }
}
