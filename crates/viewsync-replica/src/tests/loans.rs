//! A pop is put back by whoever has its key next, unless that key may have been deleted meanwhile.

use viewsync_engine::Receipt as PopReceipt;

use super::handover::{about_to_move, finish, until_given};
use super::marks::FOR_OWNER;
use super::*;

const REFUSED: &str = "-ERR the owner cannot rule out that it has been deleted or replaced since";

impl Group {
    /// From the list `b`.
    fn pop(&mut self) -> PopReceipt {
        let run = run("BLPOP b 0");
        self.ask(Run { caller: Caller { wants_receipts: Some(true), ..run.caller }, ..run });
        let Answer::Replies(replies, _) = &self.answers[&self.tokens] else { panic!("no reply") };
        PopReceipt::take(&mut &replies.bytes()[..]).unwrap()
    }

    fn put_back(&mut self, receipt: PopReceipt, element: &str) -> String {
        let run = run(&format!("PUTBACK b LPUSH {element}"));
        self.ask(Run { caller: Caller { puts_back: Some(receipt), ..run.caller }, ..run })
    }

    /// The next owner has nothing but a snapshot.
    fn change_owner(&mut self) {
        let (old, parts) = (self.owner(), self.snapshot(self.owner()));
        let all = view_like(&template(), self.view.id, 3);
        self.view.members =
            all.members.iter().filter(|it| it.server != name(old)).cloned().collect();
        self.handle(old, Input::Excluded);
        self.members().into_iter().for_each(|at| self.load(at, &parts));
        self.change_view();
        self.run(&self.members());
    }
}

fn after_a_pop() -> (Group, PopReceipt) {
    let mut group = Group::new();
    group.ask(run("RPUSH b job"));
    let receipt = group.pop();
    (group, receipt)
}

#[test]
fn pops_under_several_owners_go_back_in_order_under_another() {
    let mut group = Group::new();
    group.ask(run("RPUSH b 0 1 2 3"));
    let receipts = [(); 3].map(|()| (group.pop(), group.change_owner()).0);
    for job in [1, 0, 2] {
        group.put_back(receipts[job], &job.to_string());
        group.change_owner();
    }
    assert_eq!(group.ask(run("LRANGE b 0 -1")), "*4 $1 0 $1 1 $1 2 $1 3");
}

#[test]
fn a_delete_that_found_nothing_is_not_undone_by_a_later_owner() {
    for (line, reply) in [("DEL b", REFUSED), ("FLUSHALL", REFUSED), ("DEL c", ":1")] {
        let (mut group, receipt) = after_a_pop();
        group.change_owner();
        group.ask(run(line));
        group.change_owner();
        assert_eq!(group.put_back(receipt, "job"), reply, "{line}");
    }
}

#[test]
fn nor_is_it_answered_by_another_member() {
    let (mut group, member) = super::marks::group();
    group.ask(run("RPUSH b job"));
    group.pop();
    assert_eq!(["DEL c", "DEL b"].map(|it| group.ask_at(member, run(it))), [":0", FOR_OWNER]);
}

#[test]
fn a_member_that_has_not_said_that_it_keeps_loans_answers_nothing_while_there_are_any() {
    let (mut group, member) = super::marks::group();
    group.wire.is_mute[member] = true;
    group.change_view();
    group.ask(run("RPUSH b job"));
    group.wire.is_mute[member] = false;
    assert_eq!(group.ask_at(member, run("DEL c")), ":0");
    group.pop();
    assert_eq!(group.ask_at(member, run("DEL c")), FOR_OWNER);
    group.wait_ms(200);
    group.run(ALL);
    assert_eq!(group.ask_at(member, run("DEL c")), ":0");
}

#[test]
fn nothing_goes_back_after_a_loss_or_a_term_whose_owner_has_not_signed() {
    // So it would look with an owner of release 0.4.0.
    let unsigned = |group: &mut Group| (0..2).for_each(|_| group.change_view());
    let lost = |group: &mut Group| {
        group.lose_data();
        group.resume();
    };
    for way in [unsigned, lost] {
        let (mut group, receipt) = after_a_pop();
        way(&mut group);
        assert_eq!(group.put_back(receipt, "job"), REFUSED);
    }
}

#[test]
fn a_loan_moves_with_its_piece() {
    for (line, reply) in [("DEL b", REFUSED), ("DEL c", ":1")] {
        let (mut source, mut target) = about_to_move("RPUSH b job");
        let receipt = source.pop();
        source.ask(run(line));
        finish(&mut source, &mut target);
        target.change_owner();
        assert_eq!(target.put_back(receipt, "job"), reply);
    }
}

#[test]
fn a_piece_that_comes_back_has_none_of_the_loans_that_it_left_with() {
    let (mut source, mut target) = about_to_move("RPUSH b job");
    let receipt = source.pop();
    finish(&mut source, &mut target);
    target.ask(run("DEL b"));
    let (serial, piece) = (super::pieces::serial(3), super::pieces::piece(0..4096));
    target.instruct(&Instruction::Send(serial, piece, group()));
    let open = until_given(&mut target, &mut source);
    source.instruct(&open);
    assert_eq!(source.put_back(receipt, "job"), REFUSED);
}
