//! Questions and notices between servers, over the nodes' own connections, as the library's channels carry them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use viewsync_proto::{ConnectionId, Direct, Envelope, MAX_MESSAGE_BYTES, Name, Node, Reach, Time};
use viewsync_router::{AskFailure, Router};

const CHANNEL: u64 = 1;
/// Carries all but the last part of a question or a reply that is too large for one message. The cache splits those too.
const PARTS: u64 = 0;
/// How often a connection is tested: while it is being made, and while a reply is awaited on it.
const TEST_EVERY: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(100)];

struct Question {
    to: Name,
    payload: Bytes,
    /// Once it has been sent.
    on: Option<ConnectionId>,
    test_at: Time,
}

#[derive(Default)]
pub struct Questions {
    /// By ticket: this server's, and where the replies to other servers' belong.
    asked: BTreeMap<u64, Question>,
    in_hand: BTreeMap<u64, (ConnectionId, u64)>,
    taken: u64,
    /// What has come of the next question or reply on each connection.
    parts: BTreeMap<ConnectionId, Vec<u8>>,
}

pub fn tell(node: &mut Node, now: Time, to: &Name, group: usize, notice: &Bytes) {
    if let Reach::Open(on) = node.reach(now, to) {
        node.send_direct(now, on, Envelope::OneWay(CHANNEL + group as u64), notice);
    }
}

fn send(node: &mut Node, now: Time, on: ConnectionId, envelope: Envelope, payload: &Bytes) {
    let mut rest = payload.clone();
    while rest.len() > MAX_MESSAGE_BYTES {
        node.send_direct(now, on, Envelope::OneWay(PARTS), &rest.split_to(MAX_MESSAGE_BYTES));
    }
    node.send_direct(now, on, envelope, &rest);
}

impl Questions {
    pub fn ask(&mut self, ticket: u64, to: Name, payload: Bytes) {
        self.asked.insert(ticket, Question { to, payload, on: None, test_at: Time::default() });
    }

    pub fn reply(&mut self, node: &mut Node, now: Time, ticket: u64, reply: &Bytes) {
        let (on, number) = self.in_hand.remove(&ticket).expect("a question gets one reply");
        send(node, now, on, Envelope::Reply(number), reply);
    }

    /// Gives the router what has arrived for it, and returns the notices for each group's replica.
    pub fn receive(
        &mut self,
        node: &mut Node,
        now: Time,
        router: &mut Router,
    ) -> Vec<(usize, Name, Bytes)> {
        let mut notices = Vec::new();
        while let Some(Direct { from, connection, envelope, payload }) = node.poll_direct() {
            let payload = match self.parts.remove(&connection) {
                Some(earlier) => [&earlier, &payload[..]].concat().into(),
                None => payload,
            };
            match envelope {
                Envelope::OneWay(PARTS) => _ = self.parts.insert(connection, payload.into()),
                Envelope::OneWay(channel) => {
                    notices.push(((channel - CHANNEL) as usize, from, payload))
                }
                Envelope::Request(_, number) => {
                    self.taken += 1;
                    self.in_hand.insert(self.taken, (connection, number));
                    router.handle_question(now, &from, self.taken, &payload);
                }
                Envelope::Reply(ticket)
                    if self.asked.get(&ticket).is_some_and(|it| it.on == Some(connection)) =>
                {
                    self.asked.remove(&ticket);
                    router.handle_reply(now, ticket, Ok(payload));
                }
                _ => {}
            }
        }
        notices
    }

    pub fn deadline(&self) -> Option<Time> {
        self.asked.values().map(|it| it.test_at).min()
    }

    /// Sends the questions that have a connection, and fails those that have lost theirs. Returns whether any failed.
    pub fn poll(&mut self, node: &mut Node, now: Time, router: &mut Router) -> bool {
        let before = self.asked.len();
        self.asked.retain(|&ticket, question| {
            if now < question.test_at && question.on.is_none_or(|on| node.is_open(on)) {
                return true;
            }
            question.test_at = now + TEST_EVERY[usize::from(question.on.is_some())];
            let reach = if question.on.is_some() { Node::reach } else { Node::reach_for_request };
            let failure = match (reach(node, now, &question.to), question.on) {
                (Reach::Open(on), None) => {
                    send(node, now, on, Envelope::Request(CHANNEL, ticket), &question.payload);
                    question.on = Some(on);
                    return true;
                }
                (Reach::Dialling(_), None) => return true,
                (Reach::Open(open), Some(on)) if open == on => return true,
                (Reach::Unreachable, None) => AskFailure::NotDelivered,
                (_, Some(_)) => AskFailure::NoReply,
            };
            router.handle_reply(now, ticket, Err(failure));
            false
        });
        self.asked.len() < before
    }
}
