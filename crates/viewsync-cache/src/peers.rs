//! Questions to other cache servers, and theirs to this one, over the library's own connections.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hashbrown::HashMap;
use tokio::time::{Instant, timeout};
use viewsync::owners::Term;
use viewsync::{AskError, Channel, Inbox, Name, Server};
use xxhash_rust::xxh3::xxh3_64;

use crate::contact::{Contact, PROOF_LASTS};
use crate::load::{Load, STARVED_ROUND_TRIP};
use crate::replica::Pending;
use crate::state::encode;
use crate::wire::{Answer, PATIENCE, Question};

pub struct Peers {
    pub server: Server,
    channel: Channel,
    contact: Mutex<Contact>,
    load: Mutex<Load>,
}

/// Counts a question as under way until it is dropped.
struct UnderWay<'a>(&'a Mutex<Load>);

impl UnderWay<'_> {
    fn begin(load: &Mutex<Load>) -> UnderWay<'_> {
        load.lock().unwrap().questions += 1;
        UnderWay(load)
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.lock().unwrap().questions -= 1;
    }
}

impl Peers {
    pub fn open(server: Server) -> (Arc<Peers>, Inbox) {
        let (channel, inbox) = server.channel("cache");
        (
            Arc::new(Peers { server, channel, contact: Mutex::default(), load: Mutex::default() }),
            inbox,
        )
    }

    /// Whether a question would go on a connection that may be dead, or be about to be replaced.
    /// A busy server's fresh dial is trusted, or in a wide fleet nearly every write would wait for a test.
    /// While other servers are slow a test adds to their load, so only a long silence calls for one.
    pub fn is_unproven(&self, peer: &Name, term: Term) -> bool {
        let is_slow =
            self.channel.usual_round_trip() >= PROOF_LASTS / 4 || self.load().is_strained();
        let (contact, now) = (self.contact.lock().unwrap(), Instant::now());
        !contact.has_served(peer, term, now)
            && contact.is_unproven(peer, now, is_slow, || self.channel.is_connected(peer))
    }

    pub fn note_served(&self, owner: &Name, term: Term, sent_at: Instant) {
        self.contact.lock().unwrap().note_served(owner, term, sent_at);
    }

    fn load(&self) -> MutexGuard<'_, Load> {
        let round_trip = self.channel.usual_round_trip();
        let is_starved = round_trip >= STARVED_ROUND_TRIP && self.channel.is_starved();
        let is_own_trouble = is_starved && !self.channel.are_others_congested();
        let mut load = self.load.lock().unwrap();
        match is_own_trouble {
            true => load.note_own_stalls(round_trip),
            false => load.note(Instant::now(), round_trip, is_starved),
        }
        load
    }

    /// This pause, or a longer one while other servers are slow to answer.
    pub fn paced(&self, pause: Duration) -> Duration {
        pause.max(self.load().pace())
    }

    pub fn usual_round_trip(&self) -> Duration {
        self.channel.usual_round_trip()
    }

    pub fn is_too_slow(&self) -> bool {
        self.load().is_too_long
    }

    pub fn is_overloaded(&self) -> bool {
        self.load().is_overloaded()
    }

    /// If not, it is dialled.
    pub fn is_connected(&self, peer: &Name) -> bool {
        self.channel.is_connected(peer)
    }

    /// Whether it has answered a question that was asked then, or later.
    pub fn has_answered_since(&self, peer: &Name, then: Instant) -> bool {
        self.contact.lock().unwrap().proven_at(peer) >= Some(then)
    }

    pub fn is_shedding(&self) -> bool {
        self.load().is_shedding()
    }

    /// The group is the one that the question is about, if it is about one.
    pub async fn ask(&self, peer: &Name, group: Option<&Name>, question: &Question) -> Answer {
        self.ask_encoded(peer, encode(&(group, question)).into()).await
    }

    /// What its wall clock says. No client is behind the question, so it does not count as load.
    pub async fn ask_the_time(&self, peer: &Name) -> Option<i64> {
        let answer = self.channel.ask(peer, encode(&(None::<Name>, Question::Time))).await.ok()?;
        let Ok(Answer::Time { wall_us }) = postcard::from_bytes(&answer) else { return None };
        Some(wall_us)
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
        let asked_at = Instant::now();
        let _under_way = UnderWay::begin(&self.load);
        match self.channel.ask(peer, encoded).await {
            Ok(answer) => {
                self.contact.lock().unwrap().note_answer(peer, asked_at);
                postcard::from_bytes(&answer).unwrap_or(Answer::Lost)
            }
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
    let (mut replies, mut in_hand) = (FuturesUnordered::new(), InHand::default());
    loop {
        tokio::select! {
            biased;
            Some(room) = replies.next() => in_hand.give_back(room),
            request = inbox.next() => {
                let Some(request) = request else { return };
                let Some((group, question)) = decode(&request.payload) else { continue };
                let Some(room) = in_hand.take(group, request.payload.len()) else {
                    request.reply(encode(&Answer::Retry));
                    continue;
                };
                let pending = answer(group, question);
                replies.push(async move {
                    // Thousands of small reads may be in hand, each with a large answer.
                    let answer = timeout(PATIENCE, pending).await.unwrap_or(Answer::Lost);
                    request.reply_if_room(encode(&answer));
                    room
                });
            }
        }
    }
}

/// The bytes of the questions that wait for their answers, by a hash of their group's name. Only a group
/// that this server is in keeps any waiting.
#[derive(Default)]
struct InHand(HashMap<u64, usize>);

/// One question's part of that.
struct Room {
    group: u64,
    bytes: usize,
}

impl InHand {
    const MOST_BYTES_FOR_A_GROUP: usize = 32 << 20;
    /// Covers a question's timer and its futures.
    const OVERHEAD_BYTES: usize = 1024;

    fn take(&mut self, group: Option<&str>, question_bytes: usize) -> Option<Room> {
        let group = xxh3_64(group.unwrap_or_default().as_bytes());
        let (held, bytes) =
            (self.0.entry(group).or_default(), question_bytes + Self::OVERHEAD_BYTES);
        (*held + bytes <= Self::MOST_BYTES_FOR_A_GROUP).then(|| {
            *held += bytes;
            Room { group, bytes }
        })
    }

    fn give_back(&mut self, Room { group, bytes }: Room) {
        let held = self.0.remove(&group).unwrap_or_default();
        self.0.extend((held > bytes).then(|| (group, held - bytes)));
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use viewsync::Fleet;

    use super::*;
    use crate::replica::at_once;

    #[tokio::test]
    async fn a_stalled_group_takes_only_so_many_questions_and_holds_up_no_other() {
        let fleet = Fleet::builder("c").server("a", "127.0.0.1:1").listen("a", "127.0.0.1:0");
        let server = Server::start(fleet.group("g", ["a"]).build().unwrap(), "a").await.unwrap();
        let ((peers, inbox), taken) = (Peers::open(server.clone()), Arc::new(AtomicUsize::new(0)));
        let counted = taken.clone();
        tokio::spawn(serve(inbox, move |group, _| match group {
            Some("stalled") => {
                counted.fetch_add(1, Relaxed);
                Box::pin(pending())
            }
            _ => at_once(Answer::Replies(Vec::new())),
        }));

        let large = Question::Locate(vec![0; 250_000].into());
        for _ in 0..400 {
            peers.channel.send(server.name(), encode(&(Some("stalled"), &large)));
            let answer = peers.ask(server.name(), "other".parse().ok().as_ref(), &large).await;
            assert!(matches!(answer, Answer::Replies(_)));
        }
        assert!((100..=134).contains(&taken.load(Relaxed)), "{taken:?} are in hand");
    }
}
