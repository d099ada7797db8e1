//! A router outside a group, with the test in the part of the group's only server.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::Duration;

use viewsync::owners::{Owners, Update};
use viewsync::{Fleet, Server, View};
use viewsync_replica::{Answer, Batch, EraAge, GroupSettings, Output, Placement, Route, Share};
use viewsync_resp::{Flow, Handshake};
use viewsync_router::wire::{Lead, Question, Reply, Sender, encode};
use viewsync_router::{Action, AskFailure, Config, FiledGroup, Layout, Router, Time};

static PLACEMENT: LazyLock<Placement> = LazyLock::new(|| {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let fleet = Fleet::builder("test").auto_init(true).group("g", ["a"]);
        let fleet = fleet.server("a", "127.0.0.1:1").listen("a", "127.0.0.1:0").build().unwrap();
        let mut owners = Owners::join(&Server::start(fleet, "a").await.unwrap(), "g").unwrap();
        while !matches!(owners.next().await, Some(Update::View(_))) {}
        minicbor::decode(&encode(owners.assignment().unwrap())).unwrap()
    })
});

/// An assignment is encoded as an array, with its view first.
fn placement_after(change: impl FnOnce(&mut View)) -> Placement {
    let (whole, mut view) = (encode(&*PLACEMENT), View::clone(PLACEMENT.view()));
    let rest = whole.slice(1 + encode(&view).len()..);
    change(&mut view);
    minicbor::decode(&[whole.slice(..1), encode(&view), rest].concat()).unwrap()
}

fn lead(route: Route) -> Reply {
    Reply::Lead(Lead {
        group: "g".parse().unwrap(),
        route,
        servers: Vec::new(),
        is_vouched_for: Some(true),
        filed: None,
    })
}

struct Outsider {
    router: Router,
    now: Time,
    /// What it is told when it asks who the owner is. With none, it is not answered.
    placement: Option<Placement>,
    is_minority: bool,
    is_loading: bool,
    batches: VecDeque<(u64, Batch)>,
    /// The tickets of its questions for news.
    follows: VecDeque<u64>,
}

impl Outsider {
    fn new() -> Outsider {
        let (server, read_settings) = ("x".parse().unwrap(), |_: &_| Ok(Default::default()));
        let mut router = Router::new(Config { server, seed: 1, process_id: 1, read_settings });
        let group = FiledGroup { roster: vec!["a".parse().unwrap()], ..FiledGroup::default() };
        router.set_layout(Layout {
            groups: [("g".parse().unwrap(), group)].into(),
            ..Layout::default()
        });
        router.open(Time::default(), Handshake::unguarded(1, Router::commands()));
        Outsider {
            router,
            now: Time::default(),
            placement: Some(PLACEMENT.clone()),
            is_minority: false,
            is_loading: false,
            batches: [].into(),
            follows: [].into(),
        }
    }

    fn poll(&mut self) {
        self.router.poll(self.now);
        while let Some(action) = self.router.poll_action() {
            let Action::Ask(ticket, _, question) = action else { continue };
            match (minicbor::decode(&question).unwrap(), self.placement.clone()) {
                (Question::Execute(_, batch, _), _) => self.batches.push_back((ticket, batch)),
                (Question::Follow(..), _) => self.follows.push_back(ticket),
                (Question::Locate { known, .. }, Some(it)) if known == Some(it.term()) => {
                    self.reply(ticket, Reply::SameTerm)
                }
                (_, Some(_)) if self.is_loading => self.reply(ticket, lead(Route::Loading)),
                (_, Some(_)) if self.is_minority => self.reply(ticket, lead(Route::Minority)),
                (_, Some(it)) => self.reply(ticket, lead(Route::Primary(it))),
                (_, None) => {}
            }
        }
    }

    fn reply(&mut self, ticket: u64, reply: Reply) {
        self.router.handle_reply(self.now, ticket, Ok(encode(&reply)));
        self.poll();
    }

    fn say(&mut self, lines: &str) {
        self.router.handle_input(self.now, 1, lines.as_bytes(), false);
        self.poll();
    }

    fn wait(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds / 10 {
            self.now = self.now + Duration::from_millis(10);
            self.poll();
        }
    }

    fn heard(&mut self) -> String {
        String::from_utf8(
            Vec::from_iter(std::iter::from_fn(|| self.router.poll_output(1))).concat(),
        )
        .unwrap()
    }

    /// Answers the next batch, and its first request with `OK`.
    fn serve(&mut self) -> Batch {
        let replies = minicbor::decode(b"\xa3\x00\x81\x01\x01\x81\x05\x02\x45+OK\r\n");
        self.end(Reply::Answer(Answer::Replies(replies.unwrap(), EraAge::default())))
    }

    fn end(&mut self, reply: Reply) -> Batch {
        let (ticket, batch) = self.batches.pop_front().expect("a batch has been sent");
        self.reply(ticket, reply);
        batch
    }
}

#[test]
fn a_write_that_may_have_happened_is_sent_again_unchanged_and_holds_up_its_connection() {
    let mut it = Outsider::new();
    it.say("INCR n\n");
    let first = it.end(Reply::Failed(AskFailure::NoReply));
    it.placement = Some(placement_after(|view| view.id.number += 1));
    it.say("GET n\n");
    it.wait(200);
    let (_, last) = it.batches.back().unwrap();
    assert_eq!(
        (last.term.view.number, last.in_doubt_since),
        (first.term.view.number + 1, Some(first.term.view))
    );
    for (_, again) in &it.batches {
        assert_eq!((again.session, again.number), (first.session, first.number));
        assert_eq!(encode(&again.runs), encode(&first.runs));
    }
}

#[test]
fn nothing_follows_a_write_that_was_given_up_on_until_its_session_has_been_answered() {
    for next in ["SET seat bob\n", "GET seat\n"] {
        let mut it = Outsider::new();
        it.say("SET seat ann\n");
        let (_, lost) = it.batches.pop_front().unwrap();
        it.wait(9900);
        assert_eq!(it.heard(), "");
        it.wait(5000);
        assert!(it.heard().starts_with("-INDOUBT"));
        it.say(next);
        it.wait(500);
        assert_eq!(it.batches.len(), 1);
        let fence = it.serve();
        assert!(
            fence.runs.is_empty() && fence.session == lost.session && fence.number > lost.number
        );
        it.serve();
        assert_eq!(it.heard(), "+OK\r\n");
    }
}

#[test]
fn a_write_that_was_given_up_on_is_not_sent_again_with_the_rest_of_its_batch() {
    let mut it = Outsider::new();
    // Two reads hold up the writes, which then share a batch.
    let story = [(2, "GET a\n", 0), (3, "GET b\n", 1000), (1, "SET seat ann\n", 5000)];
    for (client, line, wait) in story.into_iter().chain([(4, "SET other eve\n", 5200)]) {
        it.router.open(it.now, Handshake::unguarded(client, Router::commands()));
        it.router.handle_input(it.now, client, line.as_bytes(), false);
        it.poll();
        it.wait(wait);
    }
    assert!(it.heard().starts_with("-INDOUBT"));
    let (_, shared) = std::mem::take(&mut it.batches).pop_back().unwrap();
    assert_eq!(shared.runs.len(), 2);

    it.router.handle_input(it.now, 2, b"SET seat bob\n", false);
    it.placement = Some(placement_after(|view| view.id.number += 1));
    it.wait(500);
    assert_eq!(it.batches.len(), 1, "a later write can be overtaken");
    let fence = it.end(Reply::Answer(Answer::Replies(Default::default(), EraAge::default())));
    assert_eq!((fence.session, fence.number, fence.runs.len()), (shared.session, shared.number, 0));
    let runs = it.batches.iter().flat_map(|(_, batch)| &batch.runs);
    let buyers = runs.map(|run| &run.requests[run.requests.len() - 3..]);
    assert_eq!(Vec::from_iter(buyers), [b"eve", b"bob"]);
}

/// Gives a member a batch from the server `y`. The error is the pass that it asks for.
fn offer(member: &mut Router, pass: Option<u64>) -> Result<(), u64> {
    let batch = Batch::new(1, 1, PLACEMENT.term(), Vec::new());
    let sender = Sender { server: "y".parse().unwrap(), pass };
    let question = Question::Execute("g".parse().unwrap(), batch, Some(sender));
    member.handle_question(Time::default(), &"y".parse().unwrap(), 1, &encode(&question));
    match member.poll_action() {
        Some(Action::Submit(..)) => Ok(()),
        Some(Action::Reply(_, reply)) => match minicbor::decode(&reply) {
            Ok(Reply::ShowPass(pass)) => Err(pass),
            _ => panic!("{reply:?}"),
        },
        other => panic!("{other:?}"),
    }
}

#[test]
fn no_batch_of_a_servers_earlier_process_is_taken_after_one_of_its_next() {
    let member = &mut Outsider::new().router;
    member.handle_summary(&"g".parse().unwrap(), Default::default());
    let earlier = offer(member, None).unwrap_err();
    assert_eq!(offer(member, Some(earlier)), Ok(()));
    let next = offer(member, None).unwrap_err();
    assert_eq!(offer(member, Some(next)), Ok(()));
    for late in [Some(earlier), None, None, Some(earlier)] {
        assert!(offer(member, late).is_err());
    }
    let renewed = offer(member, Some(next)).unwrap_err();
    assert_eq!(offer(member, Some(renewed)), Ok(()));
}

#[test]
fn a_write_that_every_owner_has_turned_back_is_not_in_doubt() {
    let mut it = Outsider::new();
    it.say("SET seat ann\n");
    for _ in 0..60 {
        it.wait(190);
        if !it.batches.is_empty() {
            it.end(Reply::Answer(Answer::NotOwner));
        }
    }
    assert!(it.heard().starts_with("-CLUSTERDOWN"));
}

#[test]
fn an_outsider_refuses_nothing_that_arrives_once_the_majority_is_back() {
    let mut it = Outsider::new();
    it.is_minority = true;
    for wait in [1200, 200] {
        it.say("SET seat ann\n");
        it.wait(wait);
        assert_eq!(it.heard(), "-CLUSTERDOWN\r\n");
        it.say("INFO\n");
        assert!(it.heard().contains("last_clusterdown:no majority"));
    }
    it.is_minority = false;
    it.say("SET seat bob\n");
    it.wait(200);
    assert_eq!(it.heard(), "");
    it.serve();
    assert_eq!(it.heard(), "+OK\r\n");
}

/// Whether a write, so long after the owner's last answer, goes into a connection that has died since.
fn writes_into_a_dead_connection_after(pause_ms: u64) -> bool {
    let mut it = Outsider::new();
    it.say("SET seat ann\n");
    it.serve();
    (it.placement, it.now) = (None, it.now + Duration::from_millis(pause_ms));
    it.say("SET seat bob\n");
    !it.batches.is_empty()
}

#[test]
fn an_outsider_that_wakes_after_a_loss_sends_no_write_into_a_closed_connection() {
    assert!(!writes_into_a_dead_connection_after(1000));
}

#[test]
#[should_panic(expected = "nobody can say what became of it")]
// known issue: A write just before a loss is in doubt
fn known_issue_a_write_within_a_second_of_a_silent_loss_is_not_in_doubt() {
    assert!(!writes_into_a_dead_connection_after(900), "nobody can say what became of it");
}

#[test]
fn a_group_that_answers_however_slowly_fails_no_request() {
    let mut it = Outsider::new();
    it.say(&"GET seat\n".repeat(20));
    for _ in 0..20 {
        it.wait(3000);
        it.serve();
    }
    assert_eq!(it.heard(), "+OK\r\n".repeat(20));
}

#[test]
fn a_request_that_no_owner_answers_is_given_up_on_although_others_are_answered() {
    for (request, error) in [("GET poison\n", "-CLUSTERDOWN"), ("SET poison 1\n", "-INDOUBT")] {
        let mut it = Outsider::new();
        it.router.open(it.now, Handshake::unguarded(2, Router::commands()));
        it.say(request);
        let is_poison = |batch: &Batch| {
            batch.runs.iter().any(|it| it.requests.windows(6).any(|word| word == b"poison"))
        };
        let (mut heard, mut answered) = (String::new(), 0);
        for _ in 0..30 {
            it.wait(500);
            it.router.handle_input(it.now, 2, b"GET seat\n", false);
            it.poll();
            // The other client's batch comes first, so that the two are never joined.
            it.batches.make_contiguous().sort_by_key(|it| is_poison(&it.1));
            for _ in 0..it.batches.len() {
                if is_poison(&it.batches[0].1) {
                    assert_eq!(heard, "", "it is sent again after its answer");
                    it.end(Reply::Failed(AskFailure::NoReply));
                } else if it.batches[0].1.runs.is_empty() {
                    it.end(Reply::Answer(Answer::Replies(Default::default(), EraAge::default())));
                } else {
                    it.serve();
                    answered += 1;
                }
            }
            heard += &it.heard();
        }
        assert!(heard.starts_with(error) && answered >= 28, "{heard:?}, {answered}");
    }
}

#[test]
fn a_pause_of_this_server_fails_no_request() {
    // The owner says that it has checked the batch's keys, or that the batch has only now run.
    for field in [&b"\x09\xf5"[..], b"\x03\x81\x01"] {
        let mut it = paused_with_a_write();
        let first = it.serve();
        let replies = [b"\xa4\x00\x81\x01\x01\x81\x05\x02\x45+OK\r\n", field].concat();
        let replies = minicbor::decode(&replies).unwrap();
        let again = it.end(Reply::Answer(Answer::Replies(replies, EraAge::default())));
        assert_eq!((again.session, again.number), (first.session, first.number));
        assert_eq!(it.heard(), "+OK\r\n");
    }
}

#[test]
fn unless_its_owner_says_that_the_key_has_left() {
    let mut it = paused_with_a_write();
    it.serve();
    let replies = minicbor::decode(b"\xa4\x00\x81\x01\x01\x81\x05\x02\x45+OK\r\n\x09\xf4");
    it.end(Reply::Answer(Answer::Replies(replies.unwrap(), EraAge::default())));
    assert!(it.heard().starts_with("-INDOUBT"));
}

#[test]
fn a_server_that_keeps_being_paused_keeps_asking_for_ten_seconds() {
    for (pauses, reply) in [(20, "+OK"), (25, "-INDOUBT")] {
        let mut it = Outsider::new();
        it.say("SET seat ann\n");
        let checked = b"\xa4\x00\x81\x01\x01\x81\x05\x02\x45+OK\r\n\x09\xf5";
        for pause_ms in (0..pauses).map(|_| 400).chain((pauses < 25).then_some(0)) {
            assert_eq!(it.heard(), "");
            it.now = it.now + Duration::from_millis(pause_ms);
            it.end(Reply::Answer(Answer::Replies(
                minicbor::decode(checked).unwrap(),
                EraAge::default(),
            )));
        }
        assert!(it.heard().starts_with(reply));
    }
}

fn paused_with_a_write() -> Outsider {
    let mut it = Outsider::new();
    it.say("SET seat ann\n");
    it.now = it.now + Duration::from_secs(60);
    it.poll();
    it
}

#[test]
fn a_reply_that_is_repeated_with_no_heed_of_the_pause_counts_only_if_its_key_can_still_be_read_there()
 {
    let reads: [(&[u8], _); 4] = [
        (b"\xa3\x00\x81\x01\x01\x81\x04\x02\x44:1\r\n", "+OK"),
        (b"\xa3\x00\x81\x01\x01\x81\x04\x02\x44-E\r\n", "-INDOUBT"),
        (b"\xa3\x00\x80\x01\x80\x02\x40", "-INDOUBT"),
        (b"\xa4\x00\x80\x01\x80\x02\x40\x08\xf5", "-INDOUBT"),
    ];
    for (read, reply) in reads {
        let mut it = paused_with_a_write();
        let attempts = [it.serve(), it.serve()];
        assert_eq!(attempts.each_ref().map(|it| it.spans_a_pause), [Some(false), Some(true)]);
        assert_eq!(it.heard(), "");
        let read = Answer::Replies(minicbor::decode(read).unwrap(), EraAge::default());
        let check = it.end(Reply::Answer(read));
        assert_eq!((check.term, check.gained), (attempts[1].term, attempts[1].gained));
        assert!(check.runs[0].requests.ends_with(b"EXISTS\x04seat"));
        assert!(it.heard().starts_with(reply));
    }
}

#[test]
fn a_confirmation_that_has_waited_out_a_pause_is_not_passed_on_after_a_loss() {
    let mut it = Outsider::new();
    it.say("SET seat ann\n");
    it.now = it.now + Duration::from_secs(1);
    let first = it.serve();
    assert_eq!(it.heard(), "");
    assert_eq!(it.end(Reply::Answer(Answer::Forgotten)).in_doubt_since, Some(first.term.view));
    assert!(it.heard().starts_with("-INDOUBT"));
}

#[test]
fn the_start_of_a_batch_names_its_group() {
    let batch = Batch::new(1, 1, PLACEMENT.term(), Vec::new());
    let execute = encode(&Question::Execute("g".parse().unwrap(), batch, None));
    let relay = encode(&Question::Relay("a".parse().unwrap(), execute.clone()));
    let groups = [&execute, &relay].map(|it| viewsync_router::wire::group_to_execute(&it[..8]));
    assert_eq!(groups, [Some("g"), None]);
}

#[test]
fn nor_does_a_relay_or_an_owner_pass_one_on() {
    let (group, name) = ("g".parse().unwrap(), |name: &str| name.parse().unwrap());
    let batch = Batch::new(1, 1, PLACEMENT.term(), Vec::new());
    let execute = encode(&Question::Execute(name("g"), batch, None));
    let relay = encode(&Question::Relay(name("a"), execute.clone()));
    for (question, is_paused) in
        [(&execute, true), (&relay, true), (&execute, false), (&relay, false)]
    {
        let Outsider { mut router, mut now, .. } = Outsider::new();
        router.handle_summary(&group, Default::default());
        router.handle_question(now, &"y".parse().unwrap(), 1, question);
        let (action, end) = (router.poll_action().unwrap(), now + Duration::from_secs(1));
        while now < end {
            router.poll(now);
            now = router.deadline().filter(|_| !is_paused).unwrap_or(end);
        }
        router.poll(now);
        let sold = Answer::Replies(Default::default(), EraAge::default());
        match action {
            Action::Submit(_, token, _) => {
                router.handle_replica(&group, Output::Answer(token, sold))
            }
            Action::Ask(ticket, ..) => {
                router.handle_reply(now, ticket, Ok(encode(&Reply::Answer(sold))))
            }
            other => panic!("{other:?}"),
        }
        let Some(Action::Reply(1, reply)) = router.poll_action() else { panic!("no reply") };
        assert_eq!(minicbor::decode::<Reply>(&reply).unwrap().confirms(), !is_paused);
    }
}

#[test]
fn a_relay_that_withholds_a_confirmation_is_not_used_for_the_next_attempt() {
    let mut it = Outsider::new();
    let servers = (0..40).map(|number| format!("s{number:02}").parse().unwrap());
    let group = FiledGroup { roster: vec!["a".parse().unwrap()], ..FiledGroup::default() };
    it.router.set_layout(Layout {
        groups: [("g".parse().unwrap(), group)].into(),
        servers: Box::new(std::collections::BTreeSet::from_iter(servers)),
    });
    it.router.handle_input(it.now, 1, b"SET seat ann\n", false);
    let mut first_hops = Vec::new();
    for _ in 0..50 {
        it.now = it.now + Duration::from_millis(10);
        it.router.poll(it.now);
        while let Some(action) = it.router.poll_action() {
            let Action::Ask(ticket, to, mut question) = action else { continue };
            if let Ok(Question::Relay(_, inner)) = minicbor::decode(&question) {
                question = inner;
            }
            let reply = match minicbor::decode(&question).unwrap() {
                Question::Execute(..) => {
                    first_hops.push(to);
                    Reply::Answer(Answer::InDoubt)
                }
                Question::Locate { known: Some(_), .. } => Reply::SameTerm,
                _ => lead(Route::Primary(PLACEMENT.clone())),
            };
            it.router.handle_reply(it.now, ticket, Ok(encode(&reply)));
        }
    }
    assert_ne!(first_hops[0], first_hops[1]);
}

#[test]
fn silent_relays_delay_the_first_write_and_no_other() {
    let waits = waits_of_writes(false, |first_hop| first_hop == "a");
    assert!(waits[0] < 7000 && waits[1..].iter().all(|it| *it < 100), "{waits:?}");
}

#[test]
fn a_relay_that_cannot_reach_the_owner_delays_the_first_write_and_no_other() {
    let usual = std::cell::OnceCell::new();
    let waits =
        waits_of_writes(true, |first_hop| usual.get_or_init(|| first_hop.to_owned()) != first_hop);
    assert!(waits[0] < 7000 && waits[1..].iter().all(|it| *it < 100), "{waits:?}");
}

/// Ten writes, 12 s apart, in a fleet of 600. A question that does not get through fails when a dial times out.
fn waits_of_writes(is_relay_up: bool, gets_through: impl Fn(&str) -> bool) -> Vec<u128> {
    let mut it = Outsider::new();
    let servers = (0..600).map(|number| format!("s{number:03}").parse().unwrap());
    let group = FiledGroup { roster: vec!["a".parse().unwrap()], ..FiledGroup::default() };
    let layout = || Layout {
        groups: [("g".parse().unwrap(), group.clone())].into(),
        servers: Box::new(std::collections::BTreeSet::from_iter(servers.clone())),
    };
    let (mut dials, mut waits) = (VecDeque::new(), Vec::new());
    for _ in 0..10 {
        it.router.set_layout(layout());
        it.router.handle_input(it.now, 1, b"SET seat ann\n", false);
        let began = it.now;
        while it.now - began < Duration::from_secs(12) {
            it.now = it.now + Duration::from_millis(10);
            while let Some(&(_, ticket)) = dials.front().filter(|(at, _)| *at <= it.now) {
                dials.pop_front();
                let failure = AskFailure::NotDelivered;
                let reply = is_relay_up.then(|| encode(&Reply::Failed(failure))).ok_or(failure);
                it.router.handle_reply(it.now, ticket, reply);
            }
            it.router.poll(it.now);
            while let Some(action) = it.router.poll_action() {
                let Action::Ask(ticket, to, mut question) = action else { continue };
                if let Ok(Question::Relay(_, inner)) = minicbor::decode(&question) {
                    question = inner;
                }
                let reply = match minicbor::decode(&question).unwrap() {
                    _ if !gets_through(&to) => {
                        dials.push_back((it.now + Duration::from_secs(2), ticket));
                        continue;
                    }
                    Question::Execute(_, batch, _) => {
                        waits.push((it.now - began).as_millis());
                        it.batches.push_back((ticket, batch));
                        it.serve();
                        continue;
                    }
                    Question::Locate { known: Some(_), .. } => Reply::SameTerm,
                    _ => lead(Route::Primary(PLACEMENT.clone())),
                };
                it.router.handle_reply(it.now, ticket, Ok(encode(&reply)));
            }
        }
        assert_eq!(it.heard(), "+OK\r\n");
    }
    waits
}

#[test]
fn a_server_off_the_roster_is_not_believed_about_the_operator_by_an_owner_or_a_relay() {
    let mut it = Outsider::new();
    it.say("RESUME g EPOCH 1-1\n");
    let (_, batch) = it.batches.pop_front().unwrap();
    let claimed = batch.runs[0].caller.operator.unwrap();
    let mut marked = claimed;
    marked.note_outsider();
    let execute = encode(&Question::Execute("g".parse().unwrap(), batch, None));
    let relay = encode(&Question::Relay("a".parse().unwrap(), execute.clone()));
    it.router.handle_summary(&"g".parse().unwrap(), Default::default());
    for question in [execute, relay] {
        for (from, expected) in [("a", claimed), ("y", marked)] {
            it.router.handle_question(it.now, &from.parse().unwrap(), 1, &question);
            let batch = match it.router.poll_action() {
                Some(Action::Submit(_, _, batch)) => batch,
                Some(Action::Ask(_, _, question)) => match minicbor::decode(&question) {
                    Ok(Question::Execute(_, batch, _)) => batch,
                    _ => panic!("{question:?}"),
                },
                other => panic!("{other:?}"),
            };
            assert_eq!(batch.runs[0].caller.operator, Some(expected));
        }
    }
}

#[test]
fn an_order_tells_its_connections_age_whoever_is_logged_in() {
    let mut it = Outsider::new();
    it.say("RESUME g EPOCH 1-1\nSET seat ann\n");
    assert!(it.serve().runs[0].caller.operator.is_some());
    it.wait(300);
    assert!(it.serve().runs[0].caller.operator.is_none());
}

#[test]
fn a_command_that_has_waited_in_the_socket_for_a_silent_group_does_not_wait_in_full_again() {
    let mut it = Outsider::new();
    it.router.handle_input(it.now, 1, b"GET seat\n", true);
    it.wait(10_100);
    assert!(it.heard().starts_with("-CLUSTERDOWN"));
    it.say("SET seat ann\n");
    assert!(it.heard().starts_with("-CLUSTERDOWN"));
}

/// Backlogs, and other servers that ask or say too much.
mod blocking;
mod feed;
mod held;
mod limits;
mod local;
mod lost_watches;
mod pieces;
mod rivals;
mod scripts;
mod stranded;
mod turns;
mod watchdog;

fn writes(count: usize) -> String {
    format!("SET seat {}\n", "v".repeat(100)).repeat(count)
}

#[test]
fn all_that_waits_is_sent_at_once_though_it_fills_several_batches() {
    let mut it = Outsider::new();
    for client in 2..=7 {
        it.router.open(it.now, Handshake::unguarded(client, Router::commands()));
        it.router.handle_input(it.now, client, writes(1200).as_bytes(), false);
    }
    it.poll();
    let runs = it.batches.iter().flat_map(|(_, batch)| &batch.runs);
    assert_eq!(Vec::from_iter(runs.map(|run| run.requests.len() > 1200 * 100)), [true; 6]);
}

/// Each millisecond its client has written more than one read takes, and then the socket is empty for a moment.
fn flood(it: &mut Outsider, milliseconds: usize, commands: usize) {
    for is_behind in [true, false].repeat(milliseconds) {
        assert_eq!(it.router.flow(1), Flow::Read, "the client is held back");
        it.now = it.now + Duration::from_micros(500);
        it.router.handle_input(it.now, 1, writes(commands).as_bytes(), is_behind);
        it.poll();
    }
}

#[test]
fn a_connection_that_stays_behind_is_refused_only_what_there_is_no_room_for() {
    let mut it = Outsider::new();
    it.say("CLIENT DEADLINE 100\n");
    for _ in 0..300 {
        flood(&mut it, 1, 1);
        while !it.batches.is_empty() {
            it.serve();
        }
    }
    assert_eq!(it.heard(), "+OK\r\n".repeat(601));

    flood(&mut it, 50, 200);
    let refused = it.router.stats().errors().find(|(code, _)| *code == "BUSY").unwrap().1;
    assert!((15_000..18_000).contains(&refused), "{refused} of 20,000");
}

/// As when links are reset twenty times a second, and a crowded owner takes longer than that to answer.
#[test]
#[should_panic(expected = "INDOUBT")]
// known issue: Constant resets leave a write in doubt
fn known_issue_a_write_to_a_live_owner_is_never_in_doubt_however_often_its_link_is_reset() {
    let mut it = Outsider::new();
    it.say("SET seat ann\n");
    for _ in 0..300 {
        it.wait(50);
        (0..it.batches.len()).for_each(|_| _ = it.end(Reply::Failed(AskFailure::NoReply)));
        assert_eq!(it.heard(), "");
    }
}

#[test]
fn a_server_that_a_move_takes_out_holds_requests_while_it_finds_the_owner() {
    let (mut it, group) = (Outsider::new(), "g".parse().unwrap());
    for route in [Route::Primary(PLACEMENT.clone()), Route::Loading] {
        it.router.handle_replica(&group, Output::Route(route));
    }
    it.is_loading = true;
    it.say("SET seat ann\n");
    it.wait(6000);
    it.is_loading = false;
    it.wait(200);
    assert_eq!(it.heard(), "");
    it.serve();
    assert_eq!(it.heard(), "+OK\r\n");
}

/// A member with no majority, to which a sentinel has sent clients. Keys that begin with `h:` are a healthy group's.
fn deposed_owner() -> Outsider {
    let (mut it, name) = (Outsider::new(), |name: &str| name.parse().unwrap());
    let shares = Share::of_all(&[(name("g"), "".into()), (name("h"), "h:".into())].into());
    let filed = |share| FiledGroup {
        roster: vec![name("a")],
        settings: GroupSettings { share, ..GroupSettings::default() },
    };
    let groups = shares.into_iter().map(|(group, share)| (group, filed(share))).collect();
    it.router.set_layout(Layout { groups, ..Layout::default() });
    it.placement = None;
    it.router.handle_replica(&name("g"), Output::Route(Route::Minority));
    it.router.handle_question(
        it.now,
        &"y".parse().unwrap(),
        1,
        &encode(&Question::Referred(name("g"))),
    );
    it
}

#[test]
fn a_stranded_connection_is_closed_after_six_refusals_however_long_it_pauses() {
    for pause_ms in [1000, 6000] {
        let mut it = deposed_owner();
        let closes = |_: &u32| {
            it.wait(pause_ms);
            it.say("GET seat\n");
            assert_eq!(it.heard(), "-CLUSTERDOWN\r\n");
            it.router.flow(1) == Flow::Finish
        };
        assert_eq!((1..10).find(closes), Some(6));
    }
}

#[test]
fn a_stranded_connection_is_not_closed_with_a_request_under_way() {
    for (input, is_behind) in
        [("INCR h:n\nGET seat\n", false), ("GET seat\nINCR", false), ("GET seat\n", true)]
    {
        let mut it = deposed_owner();
        for _ in 0..5 {
            it.say("GET seat\n");
            it.wait(1000);
        }
        it.router.handle_input(it.now, 1, input.as_bytes(), is_behind);
        it.wait(600);
        assert_eq!(it.router.stats().errors().find(|it| it.0 == "CLUSTERDOWN").unwrap().1, 6);
        assert_eq!(it.router.flow(1), Flow::Read, "{input}");
    }
}

/// Under load a search pauses between its questions, and the load may pass during that pause.
#[test]
fn a_group_is_not_taken_for_cut_off_while_nobody_is_asking_it() {
    let mut it = Outsider::new();
    it.router.set_slowness(Duration::from_millis(450));
    it.say("SET seat ann\n");
    it.wait(2000);
    it.router.set_slowness(Duration::ZERO);
    it.placement = None;
    it.wait(3000);
    assert_eq!(it.heard(), "");
    it.wait(1000);
    assert!(it.heard().starts_with("-INDOUBT"));
}

#[test]
fn a_group_is_not_taken_for_cut_off_while_its_last_owner_answers() {
    let mut it = Outsider::new();
    it.say("GET seat\n");
    it.placement = None;
    for _ in 0..10 {
        it.end(Reply::Answer(Answer::NotOwner));
        it.wait(450);
        assert_eq!(it.heard(), "");
    }
    it.wait(2000);
    assert!(it.heard().starts_with("-CLUSTERDOWN"));
}

/// The second request's batch follows the first's.
fn with_two_batches_of_one_connection(first: &str, second: &str) -> Outsider {
    let mut it = Outsider::new();
    for _ in 0..16 {
        it.say("SET n 0\n");
        it.serve();
    }
    it.heard();
    it.say(first);
    it.say(second);
    assert_eq!(it.batches[1].1.earlier(), [it.batches[0].1.id()]);
    it
}

#[test]
fn a_reply_that_overtakes_that_of_an_earlier_batch_is_asked_for_again() {
    let mut it = with_two_batches_of_one_connection("GET n\n", "SET n 1\n");
    it.batches.swap(0, 1);
    let follower = it.serve();
    assert_eq!((it.heard().as_str(), it.batches.len()), ("", 1));
    it.serve();
    let again = it.serve();
    assert_eq!((again.id(), again.runs.len()), (follower.id(), 0));
    assert_eq!(it.heard(), "+OK\r\n+OK\r\n");
}

#[test]
fn a_read_is_not_sent_again_after_a_later_write_that_may_have_happened() {
    let mut it = with_two_batches_of_one_connection("GET n\n", "SET n 1\n");
    it.end(Reply::Answer(Answer::Forgotten));
    it.serve();
    it.wait(200);
    let heard = it.heard();
    let kinds = Vec::from_iter(heard.lines().filter_map(|it| it.split(' ').next()));
    assert_eq!((kinds, it.batches.len()), (vec!["-CLUSTERDOWN", "-INDOUBT"], 0));
}

#[test]
fn a_read_whose_reply_is_lost_takes_the_reads_that_followed_it_along() {
    let mut it = with_two_batches_of_one_connection("GET first\n", "GET second\n");
    let first = it.end(Reply::Failed(AskFailure::NoReply));
    let second = it.serve();
    it.wait(200);
    assert_eq!(it.heard(), "");
    let both = [first, second].map(|it| it.runs[0].requests.clone()).concat();
    assert_eq!(it.serve().runs[0].requests, both);
}

#[test]
fn a_follower_that_is_given_up_on_is_in_doubt_and_is_fenced_like_any_other_write() {
    let mut it = with_two_batches_of_one_connection("INCR n\n", "INCR n\n");
    let ids = Vec::from_iter(it.batches.drain(..).map(|(_, batch)| batch.id()));
    it.wait(12_000);
    assert_eq!(it.heard().matches("-INDOUBT").count(), 2);
    it.say("GET n\n");
    it.wait(200);
    let mut fenced = Vec::new();
    while let batch = it.serve()
        && batch.runs.is_empty()
    {
        fenced.push(batch.session);
    }
    assert!(ids.iter().all(|id| fenced.contains(&id.session)));
}

#[test]
fn a_read_that_a_write_has_followed_is_sent_again_like_a_write() {
    for reply in [Reply::Failed(AskFailure::NoReply), Reply::Answer(Answer::NotOwner)] {
        let mut it = with_two_batches_of_one_connection("GET n\n", "SET n 1\n");
        let first = it.end(reply);
        it.wait(200);
        let (_, again) = it.batches.back().unwrap();
        assert_eq!((again.id(), again.in_doubt_since), (first.id(), Some(first.term.view)));
    }
}

#[test]
fn a_followers_first_reply_does_not_count_once_the_batch_before_it_has_been_sent_again() {
    let mut it = with_two_batches_of_one_connection("SET m 1\n", "GET n\n");
    it.end(Reply::Failed(AskFailure::NoReply));
    it.wait(200);
    it.batches.swap(0, 1);
    it.serve();
    it.heard();
    let late = it.serve();
    let again = it.batches.front().expect("it is asked about").1.clone();
    assert_eq!((again.id(), again.attempt, it.heard().as_str()), (late.id(), 1, ""));
}
