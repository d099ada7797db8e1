//! Questions to other cache servers, and theirs to this one, over the library's own connections.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;
use viewsync::{AskError, Channel, Inbox, Name, Server};

use crate::replica::Pending;
use crate::state::encode;
use crate::wire::{Answer, PATIENCE, Question};

pub struct Peers {
    pub server: Server,
    channel: Channel,
}

impl Peers {
    pub fn open(server: Server) -> (Arc<Peers>, Inbox) {
        let (channel, inbox) = server.channel("cache");
        (Arc::new(Peers { server, channel }), inbox)
    }

    /// The group is the one that the question is about, if it is about one.
    pub async fn ask(&self, peer: &Name, group: Option<&Name>, question: &Question) -> Answer {
        self.ask_encoded(peer, encode(&(group, question)).into()).await
    }

    pub async fn ask_by_way_of(
        &self,
        third: &Name,
        peer: &Name,
        group: &Name,
        question: &Question,
    ) -> Answer {
        let question = Question::PassOn(peer.clone(), encode(&(Some(group), question)).into());
        self.ask(third, Some(group), &question).await
    }

    /// Asks on another server's behalf. A question goes by way of one server at most.
    pub async fn pass_on(&self, peer: &Name, encoded: Bytes) -> Answer {
        match decode(&encoded) {
            Some((_, Question::PassOn(..))) | None => Answer::Retry,
            Some(_) => self.ask_encoded(peer, encoded).await,
        }
    }

    async fn ask_encoded(&self, peer: &Name, encoded: Bytes) -> Answer {
        match self.channel.ask(peer, encoded).await {
            Ok(answer) => postcard::from_bytes(&answer).unwrap_or(Answer::Lost),
            Err(AskError::NotDelivered | AskError::TooLarge) => Answer::Unreachable,
            Err(AskError::NoReply) => Answer::Lost,
        }
    }
}

fn decode(encoded: &[u8]) -> Option<(Option<&str>, Question)> {
    postcard::from_bytes(encoded).ok()
}

/// Replies to each question when its answer is ready, so that one stalled group holds up no other.
/// Returns when the server has stopped.
pub async fn serve(mut inbox: Inbox, answer: impl Fn(Option<&str>, Question) -> Pending) {
    let mut replies = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(()) = replies.next() => {}
            request = inbox.next() => {
                let Some(request) = request else { return };
                let pending = decode(&request.payload).map(|(group, question)| answer(group, question));
                replies.extend(pending.map(|pending| async move {
                    request.reply(encode(&timeout(PATIENCE, pending).await.unwrap_or(Answer::Lost)));
                }));
            }
        }
    }
}
