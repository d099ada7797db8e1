//! What a faulty member, or one of another build, may hand a replica.

use super::*;

impl Group {
    fn hand_nonsense_to(&mut self, at: usize) {
        self.handle(at, Input::Message { from: &self.view.members[0].clone(), payload: b"\x7f" });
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
fn a_joiner_cannot_be_resumed_without_what_its_donor_had_skipped() {
    let mut group = Group::new();
    group.hand_nonsense_to(0);
    group.load(1, &group.snapshot(0));
    group.change_view();
    group.resume();
    assert_eq!(group.halts(), [true, true, false]);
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
