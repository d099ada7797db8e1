//! Retries hide lost messages: nothing breaks, but every send waits a tick. So here the clock stops.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use viewsync_proto::{
    Action, Config, Configuration, ConnectionId, FirstStart, GroupConfig, GroupId, Name, Node,
    Outcome, Phase, Time,
};

type End = (usize, ConnectionId);

/// Nodes joined by pipes that deliver in a random order and take no time.
struct Mesh {
    names: Vec<Name>,
    nodes: Vec<(Node, GroupId)>,
    taken: Vec<u64>,
    /// For each end of a connection, the other end and what is on its way there.
    pipes: BTreeMap<End, (End, VecDeque<Bytes>)>,
    stable: usize,
    now: Time,
    random: fastrand::Rng,
}

impl Mesh {
    fn formed(size: usize, seed: u64) -> Mesh {
        let (now, mut random) = (Time::default(), fastrand::Rng::with_seed(seed));
        let names: Vec<Name> = (0..size).map(|at| format!("s{at}").parse().unwrap()).collect();
        let start = |server: &Name| {
            let (name, seed) = ("g".parse::<Name>().unwrap(), random.u64(..));
            let (cluster, server, settings) = (name.clone(), server.clone(), Default::default());
            let mut node = Node::new(
                Config { cluster, server, seed, wall_clock: Default::default(), settings },
                now,
            );
            let wanted = Some(Configuration::new(names.clone()));
            let first_start = FirstStart::ByItself { neighbours: Vec::new() };
            let config =
                GroupConfig { name, wanted, note: Default::default(), first_start, spill: None };
            let group = node.join(now, config).unwrap();
            (node, group)
        };
        let nodes = names.iter().map(start).collect();
        let (taken, pipes) = (vec![0; size], BTreeMap::new());
        let mut mesh = Mesh { names, nodes, taken, pipes, stable: 0, now, random };
        for _ in 0..100 {
            mesh.now = mesh.now + Duration::from_millis(10);
            mesh.settle();
        }
        assert!((0..size).all(|at| mesh.view_size(at) == Some(size)));
        mesh
    }

    fn view_size(&mut self, at: usize) -> Option<usize> {
        let status = self.nodes[at].0.status(self.now).remove(0);
        status.view.filter(|_| status.phase == Phase::Primary).map(|view| view.members.len())
    }

    fn settle(&mut self) {
        loop {
            while (0..self.nodes.len()).fold(false, |busy, at| self.run(at) | busy) {}
            let mut full: Vec<_> = self.pipes.values_mut().filter(|it| !it.1.is_empty()).collect();
            let Some(index) = self.random.choice(0..full.len()) else { return };
            let ((to, connection), bytes) = full.swap_remove(index);
            self.nodes[*to].0.handle_bytes(self.now, *connection, &bytes.pop_front().unwrap());
        }
    }

    /// Returns whether the node did anything.
    fn run(&mut self, at: usize) -> bool {
        let (node, group) = &mut self.nodes[at];
        node.poll(self.now);
        let actions: Vec<_> = std::iter::from_fn(|| node.poll_action()).collect();
        while node.poll_event(*group).is_some() {
            self.taken[at] += 1;
            node.acknowledge(*group, self.taken[at]);
        }
        for action in &actions {
            match *action {
                Action::Dial { connection, ref server, .. } => {
                    let to = self.names.iter().position(|name| name == server).unwrap();
                    let far = (to, self.nodes[to].0.handle_accepted(self.now, None));
                    self.pipes.insert((at, connection), (far, VecDeque::new()));
                    self.pipes.insert(far, ((at, connection), VecDeque::new()));
                    self.nodes[at].0.handle_connected(self.now, connection);
                }
                Action::Transmit(connection) => {
                    let (_, bytes) = self.pipes.get_mut(&(at, connection)).unwrap();
                    while self.nodes[at].0.poll_transmit(connection, bytes) {}
                }
                Action::Outcome { outcome: Outcome::Stable, .. } => self.stable += 1,
                _ => {}
            }
        }
        !actions.is_empty()
    }
}

#[test]
fn a_leave_and_the_sends_after_it_wait_for_no_timer() {
    for seed in 0..100 {
        let size = 4 + seed as usize % 6;
        let mut mesh = Mesh::formed(size, seed);
        let leaver = mesh.random.usize(..size);
        let (node, group) = &mut mesh.nodes[leaver];
        node.leave(mesh.now, *group);
        mesh.settle();

        for at in (0..size).filter(|at| *at != leaver) {
            assert_eq!(mesh.view_size(at), Some(size - 1), "seed {seed}");
            let (node, group) = &mut mesh.nodes[at];
            node.send(*group, b"hello", None).unwrap();
        }
        mesh.settle();
        assert_eq!(mesh.stable, size - 1, "seed {seed}");
    }
}
