//! What a faulty member, or one of another build, may hand a replica.

use super::*;

impl Group {
    /// It is from a member that decides nothing.
    fn hand_nonsense_to(&mut self, at: usize) {
        self.hand_nonsense((self.owner() + 1) % 3, at);
    }

    fn hand_nonsense(&mut self, from: usize, to: usize) {
        let from = &self.view.members[from].clone();
        self.handle(to, Input::Message { from, payload: b"\x7f" });
    }

    /// The owner goes by a limit of its own. Returns another member.
    fn overfill(&mut self) -> usize {
        self.agree_on("1");
        let owner = self.owner();
        self.replicas[owner].state.max_memory_bytes = Some(usize::MAX);
        (0..10).for_each(|key| _ = self.ask(run(&format!("SETRANGE {key} 1000000 x"))));
        assert_eq!(self.replicas[owner].summary().keys, 10);
        (owner + 1) % 3
    }
}

#[test]
fn resume_opens_no_replica_that_has_skipped_what_another_has_applied() {
    let mut group = Group::new();
    group.hand_nonsense_to(0);
    group.resume();
    assert_eq!(group.halts(), [true, false, false], "a replica that lacks a sale serves");

    // What nobody could read leaves them all alike.
    (1..3).for_each(|at| group.hand_nonsense_to(at));
    group.resume();
    assert_eq!(group.halts(), [false; 3]);
}

#[test]
fn a_joiner_takes_no_state_that_lacks_what_another_member_may_have() {
    let mut group = Group::new();
    group.hand_nonsense_to(0);
    group.load(1, &group.snapshot(0));
    assert!(group.wire.has_resigned);
    assert!(matches!(group.replicas[1].trouble(), Some(Trouble::UnreadableSnapshot(_))));

    // Once every member lacks the same, there is no better donor.
    let mut group = Group::new();
    (0..3).for_each(|at| group.hand_nonsense_to(at));
    group.run(ALL);
    group.load(1, &group.snapshot(0));
    assert!(!group.wire.has_resigned);
}

#[test]
fn a_server_loads_its_own_state_whatever_that_lacks_and_cannot_be_resumed_with_it() {
    let mut group = Group::new();
    group.hand_nonsense_to(0);
    group.wire.is_loading = true;
    group.load(0, &group.snapshot(0));
    group.change_view();
    group.resume();
    assert!(!group.wire.has_resigned);
    assert_eq!(group.halts(), [true, false, false]);
}

#[test]
fn a_member_that_cannot_apply_a_decision_lets_nothing_be_confirmed_until_it_has_another_state() {
    let reasons: [fn(&mut Group, usize); 3] = [
        |group, at| group.replicas[at].state.max_memory_bytes = Some(0),
        |group, at| {
            let engine = &mut group.replicas[at].state.engine;
            engine.make_edits(usize::MAX, [viewsync_engine::Edit::Flush]).unwrap();
            engine.seal().inspect(|_| engine.settle());
        },
        |group, at| group.hand_nonsense(group.owner(), at),
    ];
    for plant in reasons {
        let mut group = Group::new();
        let (owner, other) = (group.owner(), (group.owner() + 1) % 3);
        plant(&mut group, other);
        assert_eq!(group.ask(run("SET seat:1 ann")), "nothing");
        assert_eq!(group.ask(run("SET seat:2 ann")), "nothing");
        assert_eq!(group.replicas[other].trouble(), Some(Trouble::Stopped));
        assert_eq!(*group.replicas[other].route(), Route::Loading);

        assert!(!group.wire.has_resigned, "a majority that did would found an epoch");
        group.handle(other, Input::Excluded);
        assert!(group.wire.has_resigned, "it would return with the state that it has");
        group.load(other, &group.snapshot(owner));
        group.change_view();
        assert_eq!(group.ask(run("SET seat:3 ann")), "+OK");
        assert!(group.replicas.iter().all(|it| it.summary().keys == 3 && it.trouble().is_none()));
    }
}

#[test]
fn every_member_takes_the_deliveries_that_drain_a_full_group() {
    let mut group = Group::with("1");
    let at = group.owner();
    Arc::make_mut(&mut group.view.configuration).format = viewsync_proto::Format::V8;
    group.change_view();
    assert_eq!(group.ask(run("XGROUP CREATE sales ledger 0 MKSTREAM")), "+OK");
    let sales = ["XADD sales * seat 1"; 100].join(";");
    while !group.ask(run(&sales)).contains("OOM") {}
    let delivery = "XREADGROUP GROUP ledger one COUNT 20 STREAMS sales >";
    while group.ask(run(delivery)).starts_with('*') {}
    assert!(group.replicas[at].summary().memory_bytes > (1 << 20) + (1 << 15));
    assert_eq!((group.halts(), group.wire.has_stopped), (vec![false; 3], [false; 3]));
}

/// A member of release 0.4.0 would halt, and never consents.
#[test]
fn no_delivery_passes_the_limit_until_every_member_of_the_view_has_consented() {
    let mut group = Group::with("1");
    Arc::make_mut(&mut group.view.configuration).format = viewsync_proto::Format::V8;
    group.change_view();
    let (owner, other) = (group.owner(), (group.owner() + 1) % 3);
    assert_eq!(group.ask(run("XGROUP CREATE sales ledger 0 MKSTREAM")), "+OK");
    while !group.ask(run(&["XADD sales 1-* seat 1"; 100].join(";"))).contains("OOM") {}
    let delivery = run("XREADGROUP GROUP ledger one COUNT 20 STREAMS sales >");
    group.wire.is_mute[other] = true;
    group.change_view();
    assert!(group.ask(delivery.clone()).starts_with("-OOM"), "it consented in another view");
    assert!(group.replicas[owner].summary().memory_bytes <= 1 << 20);

    // Its notice was only lost.
    group.wire.is_mute[other] = false;
    group.wait_ms(250);
    group.run(ALL);
    assert!(group.ask(delivery).starts_with('*'));
}

#[test]
fn a_member_gives_no_way_to_an_owner_that_has_skipped_sales() {
    let mut group = Group::new();
    let (owner, other) = (group.owner(), (group.owner() + 1) % 3);
    group.ask(run("SET hold ann; SET seat ann"));
    let stale = group.snapshot(owner);
    group.ask(run("SET hold bob"));
    group.load(owner, &stale);
    group.replicas[owner].state.skipped.add(b"a sale");
    group.change_view();
    // The second would fit, since the first brings the counts level.
    ["DEL seat", "DEL hold"].iter().for_each(|it| _ = group.ask(run(it)));
    assert_eq!(group.replicas[owner].summary().keys, 0);
    assert_eq!((group.replicas[other].summary().keys, group.replicas[other].trouble()), (2, None));
}

#[test]
fn no_joiner_takes_what_the_last_release_halted_with_until_that_is_resumed_or_forced() {
    for accept in [|group: &mut Group| _ = group.resume(), Group::lose_data] {
        let mut group = Group::new();
        (0..3).for_each(|at| group.hand_nonsense_to(at));
        group.run(ALL);
        group.replicas[0].state.may_lack_sales = true;
        group.restart_from(&group.snapshot(0));
        group.run(ALL);
        assert!(!group.wire.has_resigned);
        let halted = group.snapshot(0);
        accept(&mut group);
        group.load(1, &group.snapshot(0));
        assert!(!group.wire.has_resigned);
        group.load(1, &halted);
        assert!(group.wire.has_resigned);
    }
}

/// The message may have given the key a longer life, at the members that could read it.
#[test]
fn a_member_that_has_skipped_a_message_removes_no_expired_key() {
    let mut group = Group::new();
    group.ask(run("SET seat ann PX 10"));
    group.hand_nonsense_to(group.owner());
    group.wait_ms(500);
    group.run(ALL);
    assert!(group.replicas.iter().all(|it| it.summary().keys == 1));
}

#[test]
fn a_snapshot_that_lacks_a_part_or_has_one_that_cannot_be_read_is_given_up_on() {
    let whole = Group::new().snapshot(0);
    let before = whole[2].windows(4).position(|it| it == b"\x80\x02\0\x03").unwrap() + 2;
    let impossible_share =
        [&whole[2][..before], b"\x1a\xff\xff\xff\xff", &whole[2][before + 1..]].concat();
    let with_header = |header: Bytes| [&whole[..2], &[header], &whole[3..]].concat();
    for parts in
        [whole[..3].to_vec(), with_header("\x7f".into()), with_header(impossible_share.into())]
    {
        let mut group = Group::new();
        group.load(0, &parts);
        assert!(matches!(group.replicas[0].trouble(), Some(Trouble::UnreadableSnapshot(_))));
        assert!(group.wire.has_resigned && group.halts()[0]);
        group.load(0, &whole);
        assert_eq!(group.replicas[0].trouble(), None);
    }
}

#[test]
fn settings_that_cannot_be_read_halt_the_group_and_give_it_no_keys() {
    let mut group = Group::new();
    group.handle(0, Input::Reset);
    group.agree_on("nonsense");
    assert!(group.halts() == [true; 3] && group.replicas[0].state.host.share.get().is_none());
}

#[test]
fn a_member_that_lies_cannot_fill_the_store_without_limit() {
    let mut group = Group::new();
    let other = group.overfill();
    assert!(group.replicas[other].summary().memory_bytes < 3 << 20 && group.halts()[other]);
}

/// Members go by the limit in the view, since their own files may be out of date.
#[test]
#[should_panic(expected = "a peer exhausted this server's memory")]
// stated limit: docs/security.md
fn a_member_that_forges_a_view_raises_the_limit() {
    let mut group = Group::new();
    group.agree_on("1000000");
    let limit = group.replicas[0].summary().max_memory_bytes;
    assert!(limit <= 1024 << 20, "a peer exhausted this server's memory");
}

/// A learner is told the group's limit only with its first view.
#[test]
#[should_panic(expected = "a donor exhausted this server's memory")]
// stated limit: docs/security.md
fn a_donor_that_lies_sends_a_snapshot_beyond_the_limit() {
    let mut group = Group::new();
    let other = group.overfill();
    group.load(other, &group.snapshot(group.owner()));
    let held = group.replicas[other].summary().memory_bytes;
    assert!(held < 3 << 20, "a donor exhausted this server's memory");
}

#[test]
fn an_order_needs_the_word_of_a_server_on_the_roster() {
    let mut group = Group::new();
    group.lose_data();
    let epoch = group.view.id.epoch;
    let refused = format!("-{}", crate::refusal::from_outside(&super::group()));
    let resume = encoded(|out| request::resume(out, epoch));
    assert_eq!(group.ask(resume.clone()), refused);
    for request in [resume, run("SET seat eve"), run("GET seat")] {
        let mut request = group.as_operator(request);
        let operator = request.caller.operator.as_mut().unwrap();
        operator.refill = Some(epoch);
        operator.note_outsider();
        assert_eq!(group.ask(request), refused);
    }
    assert_eq!(group.halts(), [true; 3]);
    assert_eq!(group.resume(), "+OK");
}

/// Replaces a few of its bytes with integers that are small, or at the edge of their types.
fn alter(dice: &mut fastrand::Rng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..dice.usize(..3).min(bytes.len()) {
        let numbers = [dice.u64(..8), dice.u64(..8), 1 << 32, 1 << 63, u64::MAX - 1, u64::MAX];
        let (at, number) = (dice.usize(..bytes.len()), dice.choice(numbers).unwrap());
        bytes.splice(at..=at, minicbor::to_vec(number).unwrap());
    }
    bytes
}

fn alter_value<T: minicbor::Encode<()> + for<'a> minicbor::Decode<'a, ()>>(
    dice: &mut fastrand::Rng,
    value: &T,
) -> Option<T> {
    minicbor::decode(&alter(dice, &minicbor::to_vec(value).unwrap())).ok()
}

#[test]
fn no_altered_message_snapshot_or_question_panics_a_replica() {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = setting("NONSENSE_FROM", 0);
    for seed in first..first + setting("NONSENSE_SEEDS", 20_000) {
        let (dice, mut group) = (&mut fastrand::Rng::with_seed(seed), Group::new());
        let commands = "SET k 1 PX 1000 GET; INCR k; RPUSH l 1; PTTL k";
        if dice.bool() {
            group.ask(run(commands));
            let mut parts = group.snapshot(0);
            let at = dice.usize(..parts.len());
            parts[at] = alter(dice, &parts[at]).into();
            group.restart_from(&parts);
        }
        if let Some(batch) = alter_value(dice, &group.batch([run(commands), run("DEL k")])) {
            group.submit(&batch);
        }
        group.poll(group.owner());
        group.wire.broadcasts.iter_mut().for_each(|it| it.1 = alter(dice, &it.1));
        group.wait_ms(dice.i64(0..2000));
        group.run(ALL);
        for answer in group.answers.values() {
            if let Some(Answer::Replies(replies, _)) = alter_value(dice, answer) {
                replies.runs().take(3).flat_map(RunReplies::iter).for_each(drop);
            }
        }
        if let Some(Route::Primary(heard)) = alter_value(dice, group.replicas[0].route()) {
            let _ = (heard.owner(), heard.successor());
        }
    }
}
