use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use viewsync::{MAX_MEMBERS, Name};
use viewsync_replica::{Answer, Batch, EraAge, Route, Summary};
use viewsync_resp::{Flow, Handshake};
use viewsync_router::wire::{Lead, Question, Reply, encode};
use viewsync_router::{Action, ClientId, Router};

use crate::Outsider;

const READ_BYTES: usize = 64 << 10;

/// One command for each number, whose key has it in so many digits.
fn commands(numbers: Range<usize>, digits: usize) -> String {
    numbers.map(|number| format!("INCR seat:{number:0digits$}:\n")).collect()
}

fn numbers_in(requests: &[u8]) -> Vec<usize> {
    let number = |rest: &str| rest.split_once(':').unwrap().0.parse().unwrap();
    String::from_utf8_lossy(requests).split("seat:").skip(1).map(number).collect()
}

fn count(batch: &Batch) -> usize {
    batch.runs.iter().map(|run| numbers_in(&run.requests).len()).sum()
}

impl Outsider {
    /// Answers at most so many of the next batch's requests, each with its number. Returns those.
    fn answer(&mut self, most: usize) -> Vec<usize> {
        let (mut answered, mut counts) = (Vec::new(), Vec::new());
        for run in &self.batches[0].1.runs {
            let before = answered.len();
            answered.extend(numbers_in(&run.requests).into_iter().take(most - before));
            counts.push((answered.len() - before) as u32);
        }
        let texts = Vec::from_iter(answered.iter().map(|number| format!(":{number}\r\n")));
        let lengths = Vec::from_iter(texts.iter().map(|it| it.len() as u32));
        let mut fields = minicbor::Encoder::new(Vec::new());
        let written = fields.map(3).and_then(|it| it.u8(0)?.encode(counts)?.u8(1)?.encode(lengths));
        written.and_then(|it| it.u8(2)?.bytes(texts.concat().as_bytes())).unwrap();
        let replies = minicbor::decode(fields.writer()).unwrap();
        self.end(Reply::Answer(Answer::Replies(replies, EraAge::default())));
        answered
    }

    /// A new client sends these at once. Each is about as large as the least turn that a client gets.
    fn add_backlog(&mut self, client: ClientId, numbers: Range<usize>) {
        self.router.open(self.now, Handshake::unguarded(client, Router::commands()));
        self.router.handle_input(self.now, client, commands(numbers, 4000).as_bytes(), false);
    }

    /// Works the backlogs off through an owner that answers two at a time. Also counts what was sent.
    fn answer_in_twos(&mut self) -> (Vec<usize>, usize) {
        let (mut answered, mut sent) = (Vec::new(), 0);
        self.poll();
        while let Some((_, batch)) = self.batches.front() {
            assert_ne!(count(batch), 0);
            sent += count(batch);
            answered.extend(self.answer(2));
        }
        (answered, sent)
    }
}

#[test]
fn a_modest_client_does_not_wait_for_all_of_anothers_backlog() {
    let (mut it, backlogs) = (Outsider::new(), [0..100, 100..200, 200..300, 300..302]);
    (2..).zip(backlogs.clone()).for_each(|(client, numbers)| it.add_backlog(client, numbers));
    let (answered, _) = it.answer_in_twos();
    // Two rounds of four. The first turn of all is longer, since it is not yet known how little fits.
    assert!(answered[..9].contains(&301), "{answered:?}");
    for numbers in backlogs {
        assert!(answered.iter().copied().filter(|it| numbers.contains(it)).eq(numbers.clone()));
    }
}

#[test]
fn a_long_backlog_is_not_sent_again_for_every_two_replies() {
    let mut it = Outsider::new();
    it.add_backlog(2, 0..1000);
    let (answered, sent) = it.answer_in_twos();
    assert_eq!(answered.len(), 1000);
    assert!(sent <= 3000, "{sent}");
}

#[test]
fn batches_grow_again_once_they_are_answered_whole() {
    let mut it = Outsider::new();
    it.add_backlog(2, 0..1000);
    it.poll();
    let whole = count(&it.batches[0].1);
    it.answer(2);
    assert!(count(&it.batches[0].1) < whole / 4);
    (0..10).for_each(|_| drop(it.answer(usize::MAX)));
    assert_eq!(count(&it.batches[0].1), whole);
}

/// One client with a deadline of 500 ms, behind a socket that is read only while the router has room.
struct Socket {
    server: Outsider,
    input: VecDeque<u8>,
    /// What the owner has carried out.
    started: Vec<usize>,
    /// For each command that has had its reply, when it was served. `None` if it was refused.
    served: Vec<Option<Duration>>,
}

impl Socket {
    fn of(user: &str) -> Socket {
        let mut server = Outsider::new();
        server.say(&format!("AUTH {user} token\nCLIENT DEADLINE 500\n"));
        assert_eq!(server.heard(), "+OK\r\n+OK\r\n");
        server.router.handle_written(1, 10);
        Socket { server, input: VecDeque::new(), started: Vec::new(), served: Vec::new() }
    }

    fn send(&mut self, numbers: Range<usize>) {
        self.input.extend(commands(numbers, 30).bytes());
    }

    /// Lets 50 ms pass, in which the owner answers at most so many.
    fn step(&mut self, most: usize) {
        let it = &mut self.server;
        while !self.input.is_empty() && it.router.flow(1) == Flow::Read {
            let read = Vec::from_iter(self.input.drain(..self.input.len().min(READ_BYTES)));
            it.router.handle_input(it.now, 1, &read, !self.input.is_empty());
            it.poll();
        }
        it.wait(50);
        if !it.batches.is_empty() {
            self.started.extend(it.answer(most));
        }
    }

    fn read(&mut self) {
        let replies = self.server.heard();
        self.server.router.handle_written(1, replies.len());
        for reply in replies.lines() {
            let is_served = !reply.starts_with("-BUSY");
            assert!(!is_served || reply == format!(":{}", self.served.len()), "{reply}");
            self.served.push(is_served.then(|| self.server.now - viewsync_router::Time::default()));
        }
    }

    /// Goes on with an owner that answers 320 commands a second, until so many have had their replies.
    fn finish_slowly(&mut self, commands: usize) {
        while self.served.len() < commands {
            self.step(16);
            self.read();
            assert!(self.server.now.as_micros() < 20_000_000, "still at {}", self.served.len());
        }
    }
}

/// 5,000 commands a second, for eight seconds.
#[test]
fn a_storm_gets_timely_answers_and_what_is_refused_never_starts() {
    const EACH_STEP: usize = 250;
    const ALL: usize = 160 * EACH_STEP;
    let mut client = Socket::of("default");
    for first in (0..ALL).step_by(EACH_STEP) {
        client.send(first..first + EACH_STEP);
        client.step(16);
        client.read();
    }
    client.finish_slowly(ALL);
    let due = |number: usize| Duration::from_millis(1000 + 50 * (number / EACH_STEP) as u64);
    let timely = (ALL / 2..ALL).filter(|&it| client.served[it].is_some_and(|at| at < due(it)));
    let timely = timely.count();
    assert!(timely > 600, "{timely} timely answers in the last four seconds, of about 1,280");
    assert!((0..ALL).filter(|&it| client.served[it].is_some()).eq(client.started.iter().copied()));
}

#[test]
fn a_slow_bulk_load_is_refused_unless_it_is_the_operators() {
    let is_all_served = |user| {
        let mut client = Socket::of(user);
        client.send(0..2000);
        client.finish_slowly(2000);
        client.served.iter().all(Option::is_some)
    };
    assert_eq!(["default", "operator"].map(is_all_served), [false, true]);
}

#[test]
fn a_stalled_group_takes_only_so_many_questions_and_holds_up_no_other() {
    let mut it = Outsider::new();
    it.add_backlog(2, 0..100);
    it.poll();
    let (_, batch) = it.batches.pop_front().unwrap();
    let groups = ["stalled", "other"].map(|it| it.parse::<Name>().unwrap());
    groups.iter().for_each(|group| it.router.handle_summary(group, Summary::default()));
    let mut taken = [0, 0];
    for ticket in 0..1000 {
        let question = Question::Execute(groups[ticket % 2].clone(), batch.clone(), None);
        it.router.handle_question(it.now, &"y".parse().unwrap(), ticket as u64, &encode(&question));
        while let Some(action) = it.router.poll_action() {
            let Action::Submit(group, token, _) = action else { continue };
            taken[ticket % 2] += 1;
            if &*group == "other" {
                let answer = viewsync_replica::Output::Answer(token, Answer::NotOwner);
                it.router.handle_replica(&group, answer);
            }
        }
    }
    let held_mib = (taken[0] * batch.runs[0].requests.len()) >> 20;
    assert!((48..=64).contains(&held_mib) && taken[1] == 500, "{held_mib} MiB, and {taken:?}");
}

#[test]
fn a_lookup_follows_no_more_referrals_than_a_correct_server_could_give() {
    let mut it = Outsider::new();
    it.router.handle_input(it.now, 1, b"GET seat\n", false);
    let actions = |it: &mut Outsider| {
        it.router.poll(it.now);
        Vec::from_iter(std::iter::from_fn(|| it.router.poll_action()))
    };
    let ticket = |it: &Action| if let Action::Ask(ticket, ..) = it { Some(*ticket) } else { None };
    let first = actions(&mut it).iter().find_map(ticket).unwrap();
    let servers = (0..1000).map(|it| (format!("n{it}").parse().unwrap(), "127.0.0.1:1".into()));
    let lead = Lead {
        group: "g".parse().unwrap(),
        route: Route::Loading,
        servers: servers.collect(),
        is_vouched_for: None,
        filed: None,
    };
    it.router.handle_reply(it.now, first, Ok(encode(&Reply::Lead(lead))));
    let actions = actions(&mut it);
    let introduced = actions.iter().filter(|it| matches!(it, Action::Introduce(..)));
    assert_eq!(introduced.count(), 2 * MAX_MEMBERS);
    assert!(actions.iter().filter_map(ticket).count() <= 2, "it called them all at once");
}

/// Slow clients send `start` at once, and then `drip` every second. Just after them, one sends a command of 500 KB.
fn seconds_until_a_large_command_is_read(slow_clients: u64, start: &str, drip: &str) -> usize {
    let mut it = Outsider::new();
    let mut unsent = Vec::from_iter((0..slow_clients).map(|_| VecDeque::from_iter(start.bytes())));
    for client in 2..=slow_clients + 2 {
        it.router.open(it.now, Handshake::unguarded(client, Router::commands()));
    }
    for second in 0..60 {
        unsent.iter_mut().take(slow_clients as usize).for_each(|it| it.extend(drip.bytes()));
        if second == 0 {
            unsent.push(large_set(500_000).bytes().collect());
        }
        for (client, unsent) in (2..).zip(&mut unsent) {
            while !unsent.is_empty() && it.router.flow(client) == Flow::Read {
                let read = Vec::from_iter(unsent.drain(..unsent.len().min(READ_BYTES)));
                it.router.handle_input(it.now, client, &read, false);
                it.poll();
            }
        }
        it.wait(1000);
        if !it.batches.is_empty() {
            let refused = (2..slow_clients + 2).filter(|&client| {
                let heard = Vec::from_iter(std::iter::from_fn(|| it.router.poll_output(client)));
                let is_told = heard.concat().ends_with(b"and had no effect\r\n");
                assert_eq!(it.router.flow(client) == Flow::Finish, is_told);
                is_told
            });
            assert!(refused.count() > 0);
            return second;
        }
    }
    panic!("it is still waiting");
}

fn large_set(bytes: usize) -> String {
    format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${bytes}\r\n{}\r\n", "v".repeat(bytes))
}

#[test]
fn any_number_of_slow_senders_hold_up_a_large_command_only_for_seconds() {
    for (clients, bytes) in [(6, 15_000_000), (100, 1_000_000)] {
        let transaction = format!("MULTI\n{}", large_set(1_000_000).repeat(bytes / 1_000_000));
        for (start, drip) in [(&large_set(bytes)[..bytes - 100], "v"), (&transaction, "GET k\n")] {
            let seconds = seconds_until_a_large_command_is_read(clients, start, drip);
            assert!((4..=7).contains(&seconds), "{seconds} s behind {clients}");
        }
    }
}

#[test]
fn while_memory_is_short_large_commands_are_read_in_the_order_in_which_they_began() {
    let (mut it, command) = (Outsider::new(), large_set(500_000));
    let mut unsent = Vec::from_iter((2..302).rev().map(|client| (client, command.as_bytes())));
    let mut finished = Vec::new();
    let mut send = |it: &mut Outsider, (client, rest): &mut (ClientId, &[u8]), least: usize| {
        while rest.len() > least && it.router.flow(*client) == Flow::Read {
            let read = rest.split_off(..READ_BYTES.min(rest.len())).unwrap();
            it.router.handle_input(it.now, *client, read, false);
            it.poll();
            finished.extend(rest.is_empty().then_some(*client));
        }
    };
    for each in &mut unsent {
        it.router.open(it.now, Handshake::unguarded(each.0, Router::commands()));
        send(&mut it, each, 200_000);
        it.wait(10);
    }
    for _ in 0..20 {
        unsent.iter_mut().rev().for_each(|each| send(&mut it, each, 0));
        it.poll();
        if !it.batches.is_empty() {
            it.serve();
        }
    }
    assert!(finished.len() > 5 && finished.is_sorted_by(|one, next| one > next), "{finished:?}");
    assert_eq!(finished[0], 301);
}
