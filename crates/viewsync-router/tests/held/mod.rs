//! Confirmations that wait behind another group's reply.

use viewsync_replica::request;

use super::*;
use crate::pieces::{claim, pieces, replies, with_two_owners};

impl Outsider {
    /// Group `h` has given this reply to a request for `c`, behind a read of `g`, which has the first batch.
    fn holding(lines: &str, reply: &str) -> (Outsider, Batch) {
        let mut it = with_two_owners();
        claim(&mut it, "h", 2, &[pieces()[1].in_slots(7000..8000)]);
        it.say("GET b\n");
        it.say(lines);
        it.look_at_socket();
        it.batches.swap(0, 1);
        let write = it.give(reply);
        (it, write)
    }

    fn give(&mut self, reply: &str) -> Batch {
        self.end(Reply::Answer(replies(&[reply], false)))
    }

    fn pause(&mut self) {
        self.now = self.now + Duration::from_secs(1);
    }

    fn look_at_socket(&mut self) {
        while self.router.flow(1) == Flow::Measure {
            self.router.handle_unread(1, 0, false);
            self.poll();
        }
    }

    fn hear_of_loss_at_h(&mut self) {
        let placement = placement_after(|view| {
            (view.id.epoch.round, view.id.number) = (view.id.epoch.round + 1, 9)
        });
        self.router.handle_replica(&"h".parse().unwrap(), Output::Route(Route::Primary(placement)));
        self.poll();
    }
}

/// The read has been answered after a pause, and the sale has not been passed on.
fn woken() -> (Outsider, Batch) {
    let (mut it, sale) = Outsider::holding("SET c ann NX\nPING\n", "+OK\r\n");
    it.pause();
    it.give(":0\r\n");
    assert_eq!(it.heard(), ":0\r\n");
    (it, sale)
}

const IN_DOUBT: &str = "-INDOUBT the write may or may not have happened\r\n";

#[test]
fn with_no_pause_a_held_confirmation_costs_no_question() {
    let (mut it, _) = Outsider::holding("SET c ann NX\n", "+OK\r\n");
    it.wait(200);
    it.give(":0\r\n");
    assert_eq!((&*it.heard(), it.batches.len()), (":0\r\n+OK\r\n", 0));
}

#[test]
fn after_a_pause_it_is_passed_on_once_its_group_has_read_its_key() {
    let (mut it, sale) = woken();
    let (read, mut wanted) = (it.give(":1\r\n"), Vec::new());
    request::command(&mut wanted, &["EXISTS", "c"]);
    assert_eq!(
        (read.term, read.gained, &*read.runs[0].requests),
        (sale.term, sale.gained, &*wanted)
    );
    assert_eq!(it.heard(), "+OK\r\n+PONG\r\n");
}

#[test]
fn it_alone_is_in_doubt_after_a_loss_a_move_a_halt_or_silence() {
    let endings: [fn(&mut Outsider); 4] = [
        Outsider::hear_of_loss_at_h,
        |it| _ = it.end(Reply::Answer(replies(&[], true))),
        |it| _ = it.give("-HALTED\r\n"),
        |it| it.wait(10_200),
    ];
    for end in endings {
        let (mut it, _) = woken();
        end(&mut it);
        assert_eq!(it.heard(), format!("{IN_DOUBT}+PONG\r\n"));
    }
}

#[test]
fn an_answer_that_has_itself_waited_out_a_pause_vouches_for_nothing() {
    let (mut it, _) = woken();
    it.pause();
    it.give(":1\r\n");
    assert_eq!(it.heard(), "");
    it.give(":1\r\n");
    assert_eq!(it.heard(), "+OK\r\n+PONG\r\n");
}

#[test]
fn one_groups_part_of_a_reply_is_held_likewise() {
    let mut it = with_two_owners();
    claim(&mut it, "h", 2, &[pieces()[1].in_slots(7000..8000)]);
    it.say("DEL b c\n");
    it.give(":1\r\n");
    it.pause();
    it.give(":1\r\n");
    while it.batches.front().is_some_and(|it| it.1.attempt > 0) {
        it.give(":1\r\n");
    }
    assert_eq!(it.heard(), "");
    while !it.batches.is_empty() {
        it.give("-HALTED\r\n");
    }
    assert_eq!(it.heard(), IN_DOUBT);
}

#[test]
fn a_held_pop_is_passed_on_if_its_group_vouches_for_it_and_is_otherwise_put_back() {
    let job = "*2\r\n$1\r\nc\r\n$1\r\na\r\n";
    for (read, told) in [(":0\r\n", job), ("-HALTED\r\n", IN_DOUBT)] {
        let (mut it, _) = Outsider::holding("BLPOP c 0\n", &format!("+TAKEN 1 7 -\r\n{job}"));
        it.pause();
        it.give(":0\r\n");
        it.look_at_socket();
        assert_eq!(it.heard(), ":0\r\n");
        it.give(read);
        if told == IN_DOUBT {
            assert!(it.give(":1\r\n").runs[0].caller.puts_back.is_some());
        }
        it.look_at_socket();
        assert_eq!(it.heard(), told);
    }
}
