//! Overload: many sockets, and an owner that answers 10,000 requests a second.

use std::collections::{BTreeSet, VecDeque};

use viewsync_replica::{Answer, EraAge};
use viewsync_resp::{Flow, Handshake};
use viewsync_router::wire::Reply;
use viewsync_router::{Router, Time};

use crate::Outsider;

const STEP_MS: u64 = 10;
const STEPS_PER_SECOND: usize = 100;
const ANSWERS_PER_STEP: i64 = 100;
const COMMAND_BYTES: usize = 1000;

#[derive(Default)]
struct Socket {
    id: u64,
    /// The requests that are waiting in it, and the rest of one that has been read in part.
    unread: VecDeque<usize>,
    rest: Vec<u8>,
    is_behind: bool,
    awaited: VecDeque<usize>,
    has_hung_up: bool,
    is_dismissed: bool,
}

struct Storm {
    server: Outsider,
    sockets: Vec<Socket>,
    greeting: &'static str,
    /// Whether the owner says that each claim has won.
    makes_edits: bool,
    credit: i64,
    next_id: u64,
    closed: usize,
    /// For each request: when it was sent, and how many milliseconds its answer took.
    requests: Vec<(Time, Option<u128>)>,
    carried_out: BTreeSet<usize>,
}

impl Storm {
    fn new(connections: usize, greeting: &'static str, makes_edits: bool) -> Storm {
        let (sockets, requests, carried_out) = Default::default();
        let server = Outsider::new();
        let mut it = Storm {
            server,
            sockets,
            greeting,
            makes_edits,
            credit: 0,
            next_id: 1,
            closed: 0,
            requests,
            carried_out,
        };
        it.sockets = (0..connections).map(|_| it.connect()).collect();
        // Until the group has been found, no request is work for it.
        it.send(0, 1);
        it.finish(ANSWERS_PER_STEP);
        it
    }

    fn connect(&mut self) -> Socket {
        self.next_id += 1;
        let (id, Outsider { router, now, .. }) = (self.next_id, &mut self.server);
        router.open(*now, Handshake::unguarded(id, Router::commands()));
        router.handle_input(*now, id, self.greeting.as_bytes(), false);
        router.poll_output(id).inspect(|it| router.handle_written(id, it.len()));
        Socket { id, ..Socket::default() }
    }

    fn send(&mut self, socket: usize, count: usize) {
        let numbers = self.requests.len()..self.requests.len() + count;
        self.requests.resize(numbers.end, (self.server.now, None));
        self.sockets[socket].unread.extend(numbers.clone());
        self.sockets[socket].awaited.extend(numbers);
    }

    /// Buyers arrive at so many percent of what the owner can answer, whether or not they are answered.
    fn offer(&mut self, percent: usize, seconds: usize) {
        for _ in 0..seconds * STEPS_PER_SECOND {
            (0..percent).for_each(|_| self.send(self.requests.len() % self.sockets.len(), 1));
            self.step(ANSWERS_PER_STEP);
        }
    }

    fn step(&mut self, answers: i64) {
        self.server.wait(STEP_MS);
        self.credit = self.credit.min(0) + answers;
        while self.credit > 0 && !self.server.batches.is_empty() {
            self.answer_a_batch();
        }
        for _ in 0..4 {
            (0..self.sockets.len()).for_each(|socket| self.tend(socket));
            self.server.poll();
        }
    }

    fn answer_a_batch(&mut self) {
        let (mut counts, mut texts) = (Vec::new(), Vec::new());
        for run in &self.server.batches[0].1.runs {
            let requests = String::from_utf8_lossy(&run.requests);
            let numbers = requests.split("seat:").skip(1).map(|it| it[..9].parse().unwrap());
            let numbers: Vec<usize> = numbers.collect();
            assert!(numbers.iter().all(|it| self.carried_out.insert(*it)));
            texts.extend(numbers.iter().map(|number| format!(":{number}\r\n")));
            counts.push(numbers.len());
        }
        self.credit -= texts.len() as i64;
        let lengths = Vec::from_iter(texts.iter().map(String::len));
        let edits = if self.makes_edits { &counts[..] } else { &[] };
        let mut fields = minicbor::Encoder::new(Vec::new());
        let written =
            fields.map(4).and_then(|it| it.u8(0)?.encode(&counts)?.u8(1)?.encode(lengths));
        written
            .and_then(|it| it.u8(2)?.bytes(texts.concat().as_bytes())?.u8(3)?.encode(edits))
            .unwrap();
        let replies = minicbor::decode(fields.writer()).unwrap();
        self.server.end(Reply::Answer(Answer::Replies(replies, EraAge::default())));
    }

    fn tend(&mut self, index: usize) {
        let (socket, Outsider { router, now, .. }) = (&mut self.sockets[index], &mut self.server);
        while let Some(output) = router.poll_output(socket.id) {
            router.handle_written(socket.id, output.len());
            for reply in str::from_utf8(&output).unwrap().lines() {
                assert!(!socket.is_dismissed, "{reply}");
                socket.is_dismissed = reply.starts_with("-BUSY");
                if let Some(number) = socket.awaited.pop_front().filter(|_| !socket.is_dismissed) {
                    assert_eq!(reply, format!(":{number}"));
                    self.requests[number].1 = Some((*now - self.requests[number].0).as_millis());
                }
            }
        }
        match router.flow(socket.id) {
            Flow::Measure => {
                let bytes = socket.rest.len() + socket.unread.len() * COMMAND_BYTES;
                router.handle_unread(socket.id, bytes, socket.has_hung_up);
            }
            Flow::Read if socket.is_behind || !socket.unread.is_empty() => {
                let most = router.read_bytes(socket.id);
                while socket.rest.len() < most
                    && let Some(number) = socket.unread.pop_front()
                {
                    let buyer = "x".repeat(COMMAND_BYTES - 22);
                    socket.rest.extend(format!("SETNX seat:{number:09} {buyer}\n").bytes());
                }
                let read = Vec::from_iter(socket.rest.drain(..most.min(socket.rest.len())));
                socket.is_behind = read.len() == most;
                router.handle_input(*now, socket.id, &read, socket.is_behind);
            }
            Flow::Read | Flow::Wait => {}
            flow => {
                assert!(flow == Flow::Finish && socket.is_dismissed);
                assert!(socket.awaited.iter().all(|it| !self.carried_out.contains(it)));
                router.close(socket.id);
                self.closed += 1;
                self.sockets[index] = self.connect();
            }
        }
    }

    /// Also sees that exactly those requests were answered that were carried out.
    fn finish(&mut self, answers_per_step: i64) {
        for _ in 0..60 * STEPS_PER_SECOND {
            if self.sockets.iter().all(|it| it.awaited.is_empty()) {
                let answered = (0..self.requests.len()).filter(|it| self.requests[*it].1.is_some());
                return assert!(answered.eq(self.carried_out.iter().copied()));
            }
            self.step(answers_per_step);
        }
        panic!("some requests are never answered");
    }

    /// How many of those that were sent in this second were answered within so long.
    fn answered(&self, second: u64, within_ms: u128) -> usize {
        let sent = self.requests.iter().filter(|it| it.0.as_micros() / 1_000_000 == second);
        sent.filter(|it| it.1.is_some_and(|ms| ms <= within_ms)).count()
    }
}

#[test]
fn five_times_the_load_is_answered_in_time_at_the_owners_full_rate_and_is_soon_over() {
    for connections in [32, 1000] {
        let mut it = Storm::new(connections, "", false);
        it.offer(500, 5);
        it.offer(50, 3);
        it.finish(ANSWERS_PER_STEP);
        let timely = (2..4).map(|second| it.answered(second, 1000)).sum::<usize>();
        assert!(timely >= 18_000, "{timely} in two seconds, from {connections} connections");
        assert_eq!(it.answered(7, 100), 5000, "{connections} connections");
    }
}

/// Each connection sends so many at once. Returns how many were closed.
fn closed_of(mut it: Storm, each: usize, answers_per_step: i64) -> usize {
    (0..it.sockets.len()).for_each(|socket| it.send(socket, each));
    it.finish(answers_per_step);
    it.closed
}

#[test]
fn only_many_backlogs_are_an_overload_unless_the_group_is_slow() {
    let closed =
        |connections, each, rate| closed_of(Storm::new(connections, "", false), each, rate) > 0;
    assert_eq!([16, 17].map(|it| closed(it, 1200, ANSWERS_PER_STEP)), [false, true]);
    assert_eq!([4, 5].map(|it| closed(it, 1500, ANSWERS_PER_STEP / 5)), [false, true]);
}

#[test]
fn bulk_loads_the_operator_and_those_who_ask_are_never_closed() {
    let cases =
        [("", true), ("AUTH operator token\n", false), ("CLIENT DEADLINE 0\n", false), ("", false)];
    let closed = cases.map(|(greeting, edits)| {
        closed_of(Storm::new(32, greeting, edits), 600, ANSWERS_PER_STEP) > 0
    });
    assert_eq!(closed, [false, false, false, true]);
}

/// The last waits for three seconds.
#[test]
fn clients_that_wait_for_their_answers_are_never_closed() {
    assert_eq!(closed_of(Storm::new(500, "", false), 60, ANSWERS_PER_STEP), 0);
}

#[test]
fn a_group_that_answers_nothing_for_a_while_closes_nobody() {
    let mut it = Storm::new(32, "", false);
    (0..32).for_each(|socket| it.send(socket, 200));
    (0..3 * STEPS_PER_SECOND).for_each(|_| it.step(0));
    it.finish(ANSWERS_PER_STEP);
    assert_eq!(it.closed, 0);
}

#[test]
fn little_is_done_for_clients_that_hang_up_while_they_wait_for_a_turn() {
    let mut it = Storm::new(500, "", false);
    it.sockets.iter_mut().for_each(|socket| socket.has_hung_up = true);
    (0..500).for_each(|socket| it.send(socket, 60));
    it.finish(ANSWERS_PER_STEP);
    assert!(it.carried_out.len() < 8000, "{} of 30,000", it.carried_out.len());
}

#[test]
fn a_modest_client_is_answered_promptly_in_a_storm() {
    let mut it = Storm::new(33, "", false);
    let mut asked = Vec::new();
    for _ in 0..3 * STEPS_PER_SECOND {
        (1..33).for_each(|socket| it.send(socket, 16));
        if it.sockets[0].awaited.is_empty() {
            asked.push(it.requests.len());
            it.send(0, 1);
        }
        it.step(ANSWERS_PER_STEP);
    }
    it.finish(ANSWERS_PER_STEP);
    assert!(it.closed > 0 && asked.iter().all(|&at| it.requests[at].1.is_some_and(|ms| ms < 400)));
}
