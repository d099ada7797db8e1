//! What a member answers by a mark, and what it leaves to the owner. The simulator checks that its answers are current.

use viewsync_proto::Format;

use super::*;

pub const FOR_OWNER: &str = "for the owner";

/// With a member other than its owner.
pub(super) fn group() -> (Group, usize) {
    let mut group = Group::new();
    Arc::make_mut(&mut group.view.configuration).format = Format::V8;
    group.change_view();
    group.run(ALL);
    let member = (group.owner() + 1) % 3;
    (group, member)
}

impl Group {
    fn try_at(&mut self, member: usize, run: Run) -> u64 {
        self.tokens += 1;
        self.replicas[member].try_locally(self.tokens, vec![run]);
        self.tokens
    }

    fn local_answer(&self, token: u64) -> String {
        let Some(answer) = self.local_answers.get(&token) else { return "nothing".into() };
        let Some(LocalAnswer { replies, for_owner, .. }) = answer else { return FOR_OWNER.into() };
        let rest = if for_owner.is_empty() { "" } else { FOR_OWNER };
        format!("{}{rest}", String::from_utf8_lossy(replies.bytes())).trim().replace("\r\n", " ")
    }

    pub(super) fn ask_at(&mut self, member: usize, run: Run) -> String {
        let token = self.try_at(member, run);
        self.run(ALL);
        self.local_answer(token)
    }
}

#[test]
fn a_member_stops_at_the_first_request_that_only_the_owner_can_answer_and_changes_nothing() {
    let (mut group, member) = group();
    group.ask(run("SET seat ann EX 60"));
    let before = Vec::from_iter(group.replicas[member].data());
    let scripts = ["redis.pcall('incr','n')", "redis.call('dbsize')", "while(true)do(type)(1)end"];
    let mut requests = Vec::from_iter(scripts.map(|it| format!("EVAL {it} 0")));
    requests.extend(
        ["DEL seat", "TIME", "EXPIRE seat 1 GT", "PUBLISH c m", "SCRIPT EXISTS x"]
            .map(String::from),
    );
    requests.push(format!("EVALSHA {} 0", "0".repeat(40)));
    // A script's first run is left to the owner in any case.
    for request in requests.iter().flat_map(|it| [it, it]) {
        let answer = group.ask_at(member, run(&format!("GET seat; {request}; GET seat")));
        assert_eq!(answer, format!("$3 ann {FOR_OWNER}"), "{request}");
    }
    assert_eq!(Vec::from_iter(group.replicas[member].data()), before);
    assert_eq!(group.ask_at(member, group.as_operator(run("GET seat"))), FOR_OWNER);
}

#[test]
fn a_hold_that_is_made_after_a_mark_has_no_more_time_than_it_was_given() {
    let (mut group, member) = group();
    group.ask(run("SET other bob EX 60"));
    let token = group.try_at(member, run("PTTL seat"));
    group.run(&[member]);
    group.run(&[group.owner()]);
    group.wait_ms(50);
    // The member has the mark, and takes in two more decisions before it is polled.
    for request in ["SET seat ann PX 1000", "INCR n"] {
        group.submit(&group.batch([run(request)]));
        group.run(&[group.owner()]);
        for at in ALL.iter().copied() {
            let (from, payload, stable) = group.wire.broadcasts.last().unwrap().clone();
            let from =
                &group.view.members.iter().find(|it| it.server == name(from)).unwrap().clone();
            if std::mem::replace(&mut group.delivered[at], group.wire.broadcasts.len())
                < group.wire.broadcasts.len()
            {
                group.handle(at, Input::Message { from, payload: &payload });
            }
            stable.0.store(true, Relaxed);
        }
        group.run(&[group.owner()]);
    }
    group.run(ALL);
    assert_eq!(group.local_answer(token), ":1000");
}

#[test]
fn no_mark_is_given_until_deadlines_have_followed_a_step_of_the_clocks() {
    let (mut group, member) = group();
    let holds = Vec::from_iter((0..2000).map(|seat| format!("SET {seat} ann PX 60000")));
    group.ask(run(&holds.join(";")));
    group.now.wall_us += 30_000_000;
    assert_eq!(group.ask_at(member, run("PTTL 0; PTTL 1999")), ":60000 :60000");
}

#[test]
fn nothing_is_answered_by_a_mark_while_either_the_member_or_the_owner_is_halted() {
    let (mut group, member) = group();
    for halted in [member, group.owner()] {
        assert_eq!(group.ask_at(member, run("GET seat")), "$-1");
        group.replicas[halted].state.is_halted = true;
        assert_eq!(group.ask_at(member, run("GET seat")), FOR_OWNER);
        group.replicas[halted].state.is_halted = false;
    }
}

#[test]
fn requests_go_to_the_owner_if_their_mark_does_not_come_and_a_late_one_serves_no_others() {
    let (mut group, member) = group();
    let first = group.try_at(member, run("GET seat"));
    group.run(&[member]);
    group.wait_ms(199);
    group.poll(member);
    assert_eq!(group.local_answer(first), "nothing");
    group.poll(group.owner());
    group.poll(group.owner());
    let late = std::mem::take(&mut group.wire.notices);
    assert!(late.iter().any(|(_, to, _)| *to == member));
    group.wait_ms(1);
    let second = group.try_at(member, run("GET seat"));
    group.poll(member);
    group.wire.notices.extend(late);
    group.run(&[member]);
    assert_eq!([first, second].map(|it| group.local_answer(it)), [FOR_OWNER, "nothing"]);
    group.run(ALL);
    assert_eq!(group.local_answer(second), "$-1");
}

#[test]
fn a_lone_claim_that_wins_waits_for_no_mark_and_one_that_loses_does() {
    let (mut group, member) = group();
    group.ask(run("SET taken ann"));
    for (claim, answer) in [("SETNX free bob", FOR_OWNER), ("SETNX taken bob", "nothing")] {
        let token = group.try_at(member, run(claim));
        group.poll(member);
        assert_eq!(group.local_answer(token), answer);
    }
}
