//! A live group in memory, whose frames can be seen and changed on their way.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use viewsync_proto::{
    Action, Closed, Config, Configuration, ConnectionId, Delivery, Envelope, Event, FirstStart,
    GroupConfig, GroupId, MAX_MESSAGE_BYTES, Name, Node, Relay, Settings, Time, View,
};

const BUDGET_BYTES: usize = 64 << 10;
const STEP: Duration = Duration::from_micros(200);

pub struct World {
    pub now: Time,
    /// Every server of the fleet. Only the first `size` are on the group's roster.
    pub roster: Vec<Name>,
    size: usize,
    pub servers: Vec<Server>,
    /// Oldest first.
    pub in_flight: VecDeque<Packet>,
    /// The latest view that any application has seen.
    pub view: Option<Arc<View>>,
    /// Both directions of every connection.
    wires: Vec<(End, End)>,
    /// Pairs of servers between which only a relay gets anything through, and the ends that have one.
    dead_paths: BTreeSet<(usize, usize)>,
    relayed: BTreeSet<End>,
    delivery: Delivery,
    starts: u64,
}

pub struct Server {
    pub node: Node,
    pub group: GroupId,
    pub down: bool,
    pub application_paused: bool,
    /// Nothing from or to it arrives.
    pub cut_off: bool,
    events_taken: u64,
}

pub type End = (usize, ConnectionId);

/// One frame, without its length.
#[derive(Clone)]
pub struct Packet {
    pub from: usize,
    pub to: End,
    pub body: Vec<u8>,
}

impl World {
    pub fn new(size: usize, delivery: Delivery) -> World {
        World::of(size, size, delivery)
    }

    /// One more server is in the fleet, and has a group of its own.
    pub fn with_outsider(size: usize, delivery: Delivery) -> World {
        World::of(size, size + 1, delivery)
    }

    fn of(size: usize, servers: usize, delivery: Delivery) -> World {
        let mut world = World {
            now: Time::default(),
            roster: (0..servers).map(|index| format!("s{index}").parse().unwrap()).collect(),
            size,
            dead_paths: BTreeSet::new(),
            relayed: BTreeSet::new(),
            servers: Vec::new(),
            in_flight: VecDeque::new(),
            view: None,
            wires: Vec::new(),
            delivery,
            starts: 0,
        };
        world.servers = (0..servers).map(|index| world.boot(index)).collect();
        world
    }

    fn boot(&mut self, index: usize) -> Server {
        self.starts += 1;
        let settings = Settings { group_budget_bytes: BUDGET_BYTES };
        let (cluster, server) = ("c".parse().unwrap(), self.roster[index].clone());
        let wall_clock = Default::default();
        let config = Config { cluster, server, seed: self.starts, wall_clock, settings };
        let mut node = Node::new(config, self.now);
        node.set_fleet(self.now, self.roster.clone());
        let (members, outsiders) = self.roster.split_at(self.size);
        let (name, roster) = if index < self.size { ("g", members) } else { ("h", outsiders) };
        let config = GroupConfig {
            name: name.parse().unwrap(),
            wanted: Some(Configuration {
                delivery: self.delivery,
                ..Configuration::new(roster.to_vec())
            }),
            note: Default::default(),
            first_start: FirstStart::ByItself { neighbours: Vec::new() },
            spill: None,
        };
        let group = node.join(self.now, config).unwrap();
        Server {
            node,
            group,
            down: false,
            application_paused: false,
            cut_off: false,
            events_taken: 0,
        }
    }

    pub fn crash_or_restart(&mut self, index: usize) {
        self.disconnect(|end| end.0 == index);
        if self.servers[index].down {
            self.servers[index] = self.boot(index);
        } else {
            self.servers[index].down = true;
        }
    }

    /// What a dead path has swallowed is gone, so its connections are reset when it is mended.
    pub fn kill_or_mend_path(&mut self, one: usize, other: usize) {
        let path = [(one, other), (other, one)];
        if !self.dead_paths.contains(&path[0]) {
            return self.dead_paths.extend(path);
        }
        self.dead_paths.retain(|it| !path.contains(it));
        let wires = self.wires.iter().filter(|(near, far)| (near.0, far.0) == path[0]);
        let ends: Vec<End> = wires.map(|&(near, _)| near).collect();
        self.disconnect(|end| ends.contains(&end));
    }

    pub fn disconnect(&mut self, matches: impl Fn(End) -> bool) {
        let broken = self.wires.extract_if(.., |(near, far)| matches(*near) || matches(*far));
        for (near, _) in broken {
            self.servers[near.0].node.handle_closed(self.now, near.1, Closed::Broken);
            self.in_flight.retain(|packet| packet.to != near);
        }
    }

    /// Where what `from` writes to `to` arrives.
    pub fn wire(&self, from: usize, to: usize) -> Option<End> {
        let wires = self.wires.iter().rev().filter(|(near, far)| (near.0, far.0) == (from, to));
        wires.map(|&(_, far)| far).find(|far| self.servers[to].node.is_open(far.1))
    }

    pub fn deliver(&mut self, (to, connection): End, body: &[u8]) {
        let frame = [&(body.len() as u32).to_le_bytes(), body].concat();
        let node = &mut self.servers[to].node;
        node.handle_bytes(self.now, connection, &frame);
        while let Some(direct) = node.poll_direct() {
            if let Envelope::Request(_, number) = direct.envelope {
                node.send_direct(self.now, connection, Envelope::Reply(number), &direct.payload);
            }
        }
    }

    /// Delivers what is in flight, and has every server answer it. If nothing is in flight, time
    /// jumps to the next deadline.
    pub fn step(&mut self) {
        let mut next = self.now + STEP;
        let up = || self.servers.iter().filter(|server| !server.down);
        if self.in_flight.is_empty() && !up().any(|server| server.node.needs_poll()) {
            let deadline = up().map(|server| server.node.next_deadline()).min();
            next = next.max(deadline.unwrap_or(next).min(self.now + Duration::from_secs(1)));
        }
        self.now = next;
        for Packet { from, to, body } in std::mem::take(&mut self.in_flight) {
            let is_lost = self.dead_paths.contains(&(from, to.0)) && !self.relayed.contains(&to);
            if !is_lost && !self.servers[from].cut_off && !self.servers[to.0].cut_off {
                self.deliver(to, &body);
            }
        }
        for index in 0..self.servers.len() {
            self.run(index);
        }
    }

    fn run(&mut self, index: usize) {
        if self.servers[index].down {
            return;
        }
        self.run_application(index);
        self.servers[index].node.poll(self.now);
        while let Some(action) = self.servers[index].node.poll_action() {
            match action {
                Action::Dial { connection, server, via } => {
                    self.dial((index, connection), &server, via)
                }
                Action::Close(connection) => self.disconnect(|end| end == (index, connection)),
                Action::Transmit(connection) => self.transmit((index, connection)),
                _ => {}
            }
        }
    }

    fn run_application(&mut self, index: usize) {
        let Server { node, group, application_paused, events_taken, .. } = &mut self.servers[index];
        while !*application_paused && let Some(event) = node.poll_event(*group) {
            match event {
                Event::View { view, me } => {
                    assert_eq!(view.members[me].server, self.roster[index]);
                    if index < self.size {
                        self.view = Some(view);
                    }
                }
                Event::Messages(mut batch) | Event::Replay(mut batch) => {
                    assert!(batch.remaining() > 0);
                    while batch.next_message().is_some() {}
                }
                Event::SnapshotWanted(id) => {
                    let _ = node.write_snapshot(*group, id, "state".into());
                    node.finish_snapshot(*group, id);
                }
                _ => {}
            }
            *events_taken += 1;
            node.acknowledge(*group, *events_taken);
        }
    }

    /// Whether a relay takes this pass, and for this server.
    fn splices(&mut self, Relay { server: relay, pass }: &Relay, server: &Name) -> bool {
        let Some(at) = self.roster.iter().position(|name| name == relay) else { return false };
        let node = &mut self.servers[at].node;
        let splice = node.begin_splice(*pass);
        splice.iter().for_each(|(id, _)| node.handle_closed(self.now, *id, Closed::Broken));
        splice.is_some_and(|(_, to)| to == *server)
    }

    fn dial(&mut self, near: End, server: &Name, via: Option<Relay>) {
        if via.as_ref().is_some_and(|relay| !self.splices(relay, server)) {
            return self.servers[near.0].node.handle_closed(self.now, near.1, Closed::Broken);
        }
        let up =
            self.roster.iter().position(|name| name == server).filter(|&to| !self.servers[to].down);
        let Some(to) = up else {
            return self.servers[near.0].node.handle_closed(self.now, near.1, Closed::Refused);
        };
        if via.is_none() && self.dead_paths.contains(&(near.0, to)) {
            return;
        }
        let far = (to, self.servers[to].node.handle_accepted(self.now, None));
        self.servers[near.0].node.handle_connected(self.now, near.1);
        self.wires.extend([(near, far), (far, near)]);
        self.relayed.retain(|end| ![near, far].contains(end));
        self.relayed.extend([near, far].into_iter().filter(|_| via.is_some()));
    }

    fn transmit(&mut self, from: End) {
        let mut segments = VecDeque::new();
        while self.servers[from.0].node.poll_transmit(from.1, &mut segments) {}
        let Some(&(_, to)) = self.wires.iter().find(|(near, _)| *near == from) else { return };
        let stream = segments.make_contiguous().concat();
        let mut rest = &stream[..];
        while let Some((length, after)) = rest.split_first_chunk() {
            let body;
            (body, rest) = after.split_at(u32::from_le_bytes(*length) as usize);
            self.in_flight.push_back(Packet { from: from.0, to, body: body.to_vec() });
        }
    }

    /// Runs on for a while, so that damage has time to show, and checks every budget.
    pub fn finish(mut self) {
        (0..30).for_each(|_| self.step());
        let allowed = BUDGET_BYTES + (self.roster.len() + 3) * MAX_MESSAGE_BYTES;
        for server in &mut self.servers {
            for status in server.node.status(self.now) {
                assert!(
                    status.memory_bytes <= allowed as u64,
                    "{} bytes held",
                    status.memory_bytes
                );
            }
        }
    }
}
