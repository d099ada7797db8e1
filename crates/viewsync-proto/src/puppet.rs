//! For tests of a whole node among peers that misbehave. The test speaks for every peer.

use std::collections::VecDeque;
use std::time::Duration;

use crate::wire::{self, Deframer, Frame, Head, Hello, Message, Recovery, Standing};
use crate::*;

/// The process of every peer.
pub(crate) const PROCESS: u64 = 7;

pub(crate) fn name(text: &str) -> Name {
    text.parse().unwrap()
}

/// One for each letter.
pub(crate) fn names(letters: &str) -> Vec<Name> {
    letters.chars().map(|letter| name(&letter.to_string())).collect()
}

/// Server `a`, with an application that takes and acknowledges all that it is offered in group `g`.
pub(crate) struct Victim {
    pub node: Node,
    pub now: Time,
    pub group: GroupId,
    taken: u64,
    generation: u64,
}

impl Victim {
    pub fn new(fleet: &str) -> Victim {
        let now = Time::default();
        let mut node = Node::new(Config::of(name("a")), now);
        node.set_fleet(now, names(fleet));
        Victim { node, now, group: GroupId(0), taken: 0, generation: 0 }
    }

    pub fn join(&mut self, roster: &str, first_start: FirstStart) {
        let (wanted, note) = (Some(Configuration::new(names(roster))), Default::default());
        let config = GroupConfig { name: name("g"), wanted, note, first_start, spill: None };
        self.group = self.node.join(self.now, config).unwrap();
        self.wait(Duration::from_millis(10));
    }

    pub fn wait(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now = self.now + Duration::from_millis(1);
            self.node.poll(self.now);
            while self.node.poll_action().is_some() {}
            self.taken += std::iter::from_fn(|| self.node.poll_event(self.group)).count() as u64;
            self.node.acknowledge(self.group, self.taken);
        }
    }

    /// The connection may have been turned away.
    pub fn connect(&mut self, server: &str) -> ConnectionId {
        self.generation += 1000;
        let (server, generation, mut hello) = (name(server), self.generation, Vec::new());
        let connection = self.node.handle_accepted(self.now, Some(server.clone()));
        Hello { cluster: name("a"), server, process: PROCESS, generation, via: None }
            .encode(&mut hello);
        self.node.handle_bytes(self.now, connection, &hello);
        self.node.poll_transmit(connection, &mut VecDeque::new());
        connection
    }

    pub fn frame(message: &Message) -> Frame {
        Frame::new(&Head::Group(wire::digest(["g"]), message))
    }

    pub fn deliver(&mut self, on: ConnectionId, frame: Frame) {
        frame.finish(|part| self.node.handle_bytes(self.now, on, &part));
    }

    /// Returns the messages of recovery that have been sent on that connection since the last call.
    pub fn hear(&mut self, on: ConnectionId, body: Recovery) -> Vec<Recovery> {
        self.deliver(on, Victim::frame(&Message::Recovery(body)));
        self.wait(Duration::from_millis(5));
        let mut segments = VecDeque::new();
        while self.node.poll_transmit(on, &mut segments) {}
        let (bytes, mut deframer) = (Vec::from(segments).concat(), Deframer::default());
        let (mut rest, mut sent) = (&bytes[..], Vec::new());
        while let Some(frame) = deframer.next(&mut rest, None).unwrap() {
            if let (Head::Group(_, Message::Recovery(body)), _) = wire::parse(frame).unwrap() {
                sent.push(body);
            }
        }
        sent
    }

    /// What a peer says that has never heard of the group.
    pub fn blank_standing(&mut self, server: &str) -> Standing {
        let blank = self.node.standing(self.now, &name("unheard-of"));
        Standing { server: name(server), process: PROCESS, turned_away: Vec::new(), ..blank }
    }
}
