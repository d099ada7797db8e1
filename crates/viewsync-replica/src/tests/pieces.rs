//! A movable group serves what it has been assigned.

use std::ops::Range;

use viewsync_proto::Format;

use super::*;

const CROSS_SLOT: &str = "-CROSSSLOT Keys in request don't hash to the same slot";

/// The slots of `b`, `c`, `d` and `a` are 3300, 7365, 11298 and 15495.
pub fn piece(slots: Range<u16>) -> Piece {
    Piece { slots, ..Share::default().piece("g") }
}

pub fn serial(count: u64) -> Serial {
    Serial { count, ..Serial::default() }
}

impl Group {
    /// A new one, once the directory has answered it.
    pub fn holding(pieces: &[Piece]) -> Group {
        let mut group = Group::with("+064");
        assert_eq!(group.assign(1, pieces, None).awaits_pieces, None);
        group
    }

    pub fn assign(&mut self, count: u64, pieces: &[Piece], last_move: Option<u64>) -> Report {
        let (epoch, serial, last_move) = (self.view.id.epoch, serial(count), last_move.map(serial));
        self.instruct(&Instruction::Assign(Assignment {
            epoch,
            serial,
            pieces: pieces.into(),
            last_move,
            halts: None,
        }))
    }

    /// The replies, from each piece that it serves.
    pub fn in_each_piece(&mut self, line: &str) -> String {
        let (report, words) =
            (self.instruct(&Instruction::Report(serial(0))), Vec::from_iter(line.split(' ')));
        self.ask(encoded(|out| report.served().for_each(|it| request::in_piece(out, it, &words))))
    }

    pub fn turns_back(&mut self, run: Run) -> bool {
        let token = self.submit(&self.batch([run]));
        self.has_turned_back(token)
    }

    pub fn has_turned_back(&mut self, token: u64) -> bool {
        for _ in 0..2 {
            self.run(ALL);
            self.wait_ms(1);
        }
        matches!(&self.answers[&token], Answer::Replies(it, _) if it.has_turned_back() && it.count() == 0)
    }

    pub fn instruct(&mut self, instruction: &Instruction) -> Report {
        self.ask(encoded(|out| request::instruction(out, instruction)));
        let Answer::Replies(replies, _) = &self.answers[&self.tokens] else { panic!("no reply") };
        Report::from_reply(replies.bytes()).unwrap()
    }
}

fn in_two_pieces() -> Group {
    Group::holding(&[piece(0..4096), piece(4096..12288)])
}

#[test]
fn a_new_group_serves_nothing_until_it_is_answered_and_then_just_its_pieces() {
    let mut group = Group::with("+064");
    for _ in 0..2 {
        assert_eq!(group.ask(run("SET b 1; DBSIZE")).matches("has yet to be told").count(), 2);
        assert_eq!(
            group.instruct(&Instruction::Report(serial(1))).awaits_pieces,
            Some(group.view.id.epoch)
        );
        group.restart_from(&group.snapshot(1));
    }
    group.assign(1, &[piece(0..4096), piece(4096..12288)], None);
    group.assign(2, &[], None);
    for _ in 0..2 {
        assert_eq!(group.ask(run("SET b 1; SET d 1")), "+OK +OK");
        assert!(group.turns_back(run("SET a 1")));
        group.restart_from(&group.snapshot(1));
    }
}

#[test]
fn after_a_loss_it_takes_only_the_answer_to_that_loss_and_cannot_be_resumed_before() {
    let mut group = in_two_pieces();
    group.ask(run("SET b 1; SET c 1"));
    let (epoch, pieces) = (group.view.id.epoch, vec![piece(0..4096)]);
    group.lose_data();
    let late = Assignment {
        epoch,
        serial: serial(1),
        pieces: pieces.clone(),
        last_move: None,
        halts: None,
    };
    assert!(group.instruct(&Instruction::Assign(late)).awaits_pieces.is_some());
    assert!(group.resume().contains("has yet to be told"));
    group.assign(2, &pieces, None);
    assert_eq!(group.resume(), "+OK");
    assert_eq!(group.in_each_piece("KEYS *"), "*1 $1 b");
}

#[test]
fn an_assignment_that_halts_is_taken_once_even_by_a_group_that_has_lost_nothing() {
    let mut group = Group::holding(&[piece(0..4096)]);
    group.ask(run("SET b 1"));
    let (epoch, pieces) = (Epoch::default(), vec![piece(0..4096), piece(4096..12288)]);
    let gift = Assignment { epoch, serial: serial(2), pieces, last_move: None, halts: Some(true) };
    let report = group.instruct(&Instruction::Assign(gift.clone()));
    assert!(report.is_halted && report.served().eq(&gift.pieces));
    group.restart_from(&group.snapshot(1));
    assert_eq!(group.ask(run("SET c 1; GET b")).matches("-HALTED").count(), 2);
    let resume = encoded(|out| request::resume(out, group.view.id.epoch));
    assert_ne!(group.ask(group.as_operator(resume)), "+OK", "it must name the new epoch");
    assert_eq!(group.resume(), "+OK");
    assert!(!group.instruct(&Instruction::Assign(gift)).is_halted);
    assert_eq!(group.ask(run("SET c 1; GET b")), "+OK $1 1");
}

#[test]
fn an_assignment_replaces_a_piece_of_an_earlier_group_of_the_same_name() {
    let mut group = Group::holding(&[Piece { prefix: "old:".into(), ..piece(0..16384) }]);
    group.lose_data();
    let pieces = [Piece { prefix: "new:".into(), ..piece(0..16384) }];
    assert!(group.assign(2, &pieces, None).served().eq(&pieces));
}

#[test]
fn a_group_that_is_not_movable_or_is_below_format_8_only_reports() {
    let mut old = Group::new();
    let managed = Configuration::clone(&Group::with("+64").view.configuration);
    old.view.configuration = Arc::new(Configuration { format: Format::V7, ..managed });
    old.lose_data();
    assert_eq!(old.resume(), "+OK");
    for mut group in [Group::new(), old] {
        let report = group.instruct(&Instruction::Close(serial(1)));
        assert!(!report.is_movable && report.record == MoveRecord::default());
        assert_eq!(group.ask(run("SET a 1")), "+OK");
    }
}

#[test]
fn keys_that_are_used_together_must_be_in_one_piece() {
    let mut group = in_two_pieces();
    assert_eq!(group.ask(run("MSET c 1 d 1; SET b 2; MGET b c")), "+OK +OK *2 $1 2 $1 1");
    assert_eq!(group.ask(run("EVAL return(redis.call('incr','d')) 1 c")), ":2");
    assert_eq!(group.ask(run("EVAL return(redis.call('incr','b')) 0")), ":3");
    for line in
        ["MSET b 0 c 0", "EVAL return(redis.call('del','b')) 1 c", "EVAL redis.call('del','c') 0"]
    {
        assert_eq!(group.ask(run(line)), CROSS_SLOT, "{line}");
    }
    assert!(group.ask(run("EVAL redis.call('flushdb') 0")).starts_with("-CROSSSLOT"));
    let unwatched: &[(&str, request::Watch)] = &[];
    let transaction = encoded(|out| request::transaction(out, unwatched, &[["DEL", "b", "c"]]));
    assert_eq!(group.ask(transaction), CROSS_SLOT);
    assert_eq!(group.ask(run("DEL b c d")), ":3");
}

#[test]
fn a_listing_is_of_just_the_pieces_that_it_names() {
    let mut group = in_two_pieces();
    group.ask(run("SET b 1; SET c 1"));
    let listing =
        |slots, words: &[&str]| encoded(|out| request::in_piece(out, &piece(slots), words));
    assert_eq!(group.in_each_piece("SCAN 0"), "*2 $1 0 *1 $1 b *2 $1 0 *1 $1 c");
    assert_eq!(group.ask(listing(0..12288, &["DBSIZE"])), ":2");
    assert!(group.turns_back(listing(0..16384, &["SCAN", "0"])));
    assert!(group.ask(run("SCAN 0")).contains("has other pieces"));
    group.ask(listing(0..4096, &["FLUSHDB"]));
    assert_eq!(group.in_each_piece("RANDOMKEY"), "$-1 $1 c");
}

/// Only a server that has been down since then can give `force` such a note.
#[test]
fn a_group_that_is_forced_from_before_it_was_movable_still_waits_to_be_told() {
    let mut group = Group::new();
    group.lose_data();
    group.agree_on("+64");
    assert!(group.resume().contains("has yet to be told"));

    let mut resumed = Group::new();
    resumed.lose_data();
    resumed.resume();
    resumed.agree_on("+64");
    assert_eq!(resumed.ask(run("SET a 1")), "+OK");
}

#[test]
fn a_member_remembers_the_last_request_that_a_cut_could_break() {
    let mut group = Group::new();
    let mut after = |line| {
        group.ask(run(line));
        group.instruct(&Instruction::Report(serial(0))).across_slots.map(|it| it.0)
    };
    assert_eq!(after("MGET b c; MSET {b}1 1 {b}2 1; EVAL redis.call('get','{b}1') 1 b"), None);
    assert_eq!(after("MSET b 1 c 1").unwrap(), "MSET");
    assert_eq!(after("EVAL redis.call('get','c') 1 b").unwrap(), "EVAL");
}
