//! A piece moves between two groups, with the test as their routers and their directory.

use super::pieces::{piece, serial};
use super::*;

/// The piece with `b` is to go from the first to the second. The one with `c` stays.
pub(super) fn about_to_move(lines: &str) -> (Group, Group) {
    let mut source = Group::holding(&[piece(0..4096), piece(4096..12288)]);
    source.ask(run(lines));
    send(&mut source, 2);
    (source, Group::holding(&[]))
}

fn send(source: &mut Group, count: u64) {
    source.instruct(&Instruction::Send(serial(count), piece(0..4096), group()));
}

/// The source's latest instruction, after waiting for one if need be.
fn next(source: &mut Group) -> Instruction {
    for _ in 0..1000 {
        if let Some(instruction) = source.instructions.drain(..).next_back() {
            return instruction;
        }
        source.wait_ms(10);
        source.run(ALL);
    }
    panic!("the source says nothing");
}

fn tell(source: &mut Group, report: Report) {
    let owner = source.owner();
    source.replicas[owner].handle_report(&group(), report);
    source.run(ALL);
}

/// Carries parts until the source has given, and returns its word of that.
pub(super) fn until_given(source: &mut Group, target: &mut Group) -> Instruction {
    for _ in 0..1000 {
        match next(source) {
            open @ Instruction::Open(..) => return open,
            part => tell(source, target.instruct(&part)),
        }
    }
    panic!("the source never gives");
}

pub(super) fn finish(source: &mut Group, target: &mut Group) {
    let open = until_given(source, target);
    tell(source, target.instruct(&open));
}

fn memory_bytes(group: &Group) -> usize {
    group.replicas[0].summary().memory_bytes
}

#[test]
fn a_piece_is_served_by_one_group_at_a_time_and_pauses_alone() {
    let (mut source, mut target) = about_to_move("SET b 1; SET c 1");
    let part = next(&mut source);
    assert_eq!(source.ask(run("INCR b; INCR c")), ":2 :2");
    tell(&mut source, target.instruct(&part));
    assert_eq!(source.send(&source.batch([run("INCR b; INCR c"), run("INCR c")])), "|:3");
    assert!(target.turns_back(run("GET b")));
    let open = until_given(&mut source, &mut target);
    assert!(source.turns_back(run("GET b")) && target.turns_back(run("GET b")));
    target.instruct(&open);
    assert_eq!(
        [target.in_each_piece("KEYS *"), target.ask(run("GET b")), source.in_each_piece("KEYS *")],
        ["*1 $1 b", "$1 2", "*1 $1 c"]
    );
    assert_eq!(memory_bytes(&source), 2 * memory_bytes(&target));
    source.instruct(&Instruction::Close(serial(2)));
    assert_eq!(memory_bytes(&source), memory_bytes(&target));
}

#[test]
fn a_group_that_has_only_had_its_share_gives_that() {
    let (mut source, mut target) = (Group::new(), Group::holding(&[]));
    source.ask(run("SET a 1; SCRIPT LOAD return(7)"));
    source.agree_on("+64");
    source.instruct(&Instruction::Send(serial(2), piece(0..16384), group()));
    finish(&mut source, &mut target);
    let digest = source.ask(run("SCRIPT LOAD return(7)")).split_off(4);
    assert_eq!(target.ask(run(&format!("GET a; EVALSHA {digest} 0"))), "$1 1 :7");
    assert!(source.turns_back(run("GET a")));
}

#[test]
fn a_pause_that_gets_no_receipt_ends_and_the_next_is_twice_as_long() {
    let (mut source, mut target) = about_to_move("SET b 1");
    let mut part = next(&mut source);
    for pause_ms in [50, 100, 200, 400, 800, 1000, 1000] {
        assert_eq!(source.ask(run("SET b 2")), "+OK");
        tell(&mut source, target.instruct(&part));
        part = next(&mut source);
        source.wait_ms(pause_ms - 1);
        assert_eq!(source.ask(run("GET b")), "nothing", "its router would send it straight back");
        let paused = source.tokens;
        source.wait_ms(1);
        assert_eq!((source.ask(run("GET b")), source.answer(paused)), ("$1 2".into(), "".into()));
        source.wait_ms(3 * pause_ms);
    }
    finish(&mut source, &mut target);
    assert_eq!(target.ask(run("GET b")), "$1 2");
}

#[test]
fn writers_that_outrun_the_copy_are_slowed_until_it_ends() {
    let write = format!("SET b {}", "x".repeat(500_000));
    let (mut source, mut target) = about_to_move("SET b 1");
    let mut written = 0;
    for _ in 0..200 {
        written += (0..3).filter(|_| source.ask(run(&write)) == "+OK").count();
        match next(&mut source) {
            Instruction::Open(progress, ..) => {
                return assert!(written > 34 && progress.attempt == 1);
            }
            part => tell(&mut source, target.instruct(&part)),
        }
    }
    panic!("the copy never catches up");
}

#[test]
fn a_backlog_for_a_silent_target_is_dropped_and_the_piece_is_served() {
    let write = format!("SET b {}", "x".repeat(500_000));
    let (mut source, mut target) = about_to_move("SET b 1");
    assert_eq!((0..40).filter(|_| source.ask(run(&write)) == "+OK").count(), 34);
    source.wait_ms(50);
    assert_eq!(source.ask(run("SET b 2")), "+OK");
    source.instructions.clear();
    assert!(
        matches!(until_given(&mut source, &mut target), Instruction::Open(it, ..) if (it.attempt, it.parts) == (2, 1))
    );
}

#[test]
fn a_flush_at_the_target_spares_the_copy_and_one_at_the_source_empties_it() {
    for (flushes_source, left) in [(false, "*1 $1 b"), (true, "*0")] {
        let mut source = Group::holding(&[piece(0..4096)]);
        let mut target = Group::holding(&[piece(12288..16384)]);
        source.ask(run("SET b 1"));
        send(&mut source, 2);
        let receipt = target.instruct(&next(&mut source));
        target.ask(run("SET a 1"));
        target.in_each_piece("FLUSHDB");
        if flushes_source {
            source.in_each_piece("FLUSHDB");
        }
        tell(&mut source, receipt);
        finish(&mut source, &mut target);
        assert_eq!(target.in_each_piece("KEYS *"), format!("{left} *0"));
    }
}

#[test]
fn a_new_attempt_erases_the_last_and_no_late_part_or_other_gift_is_taken() {
    let (mut source, mut target) = about_to_move("SET b 1; SET {b}2 1");
    let first = next(&mut source);
    source.ask(run("SET b 2"));
    tell(&mut source, target.instruct(&first));
    let second = next(&mut source);
    source.wait_ms(50);
    assert_eq!(source.ask(run("DEL {b}2; SET b 3")), ":1 +OK");
    source.change_view();
    let Instruction::Open(given, false, None) = until_given(&mut source, &mut target) else {
        unreachable!()
    };
    let others = [Progress { attempt: 1, ..given }, Progress { parts: 2, ..given }];
    for late in
        [first, second].into_iter().chain(others.map(|it| Instruction::Open(it, false, None)))
    {
        assert_eq!(target.instruct(&late).record.under_way.unwrap().progress, given);
    }
    target.instruct(&Instruction::Open(given, false, None));
    assert_eq!([target.in_each_piece("KEYS *"), target.ask(run("GET b"))], ["*1 $1 b", "$1 3"]);
}

#[test]
fn a_piece_that_goes_straight_back_finds_none_of_its_old_keys_and_is_not_erased_late() {
    let (mut first, mut second) = about_to_move("SET b 1; SET {b}2 1");
    finish(&mut first, &mut second);
    second.ask(run("DEL {b}2"));
    send(&mut second, 3);
    let open = until_given(&mut second, &mut first);
    first.instruct(&Instruction::Close(serial(2)));
    first.instruct(&open);
    send(&mut first, 2);
    assert_eq!(first.instruct(&Instruction::Report(serial(1))).record.under_way, None);
    assert_eq!(first.in_each_piece("KEYS *"), "*1 $1 b *0");
}

#[test]
fn a_move_can_be_cancelled_until_the_gift_and_not_after() {
    let (mut source, mut target) = about_to_move("SET b 1");
    let part = next(&mut source);
    let receipt = target.instruct(&part);
    assert_eq!(source.instruct(&Instruction::Keep(serial(2))).record.closed, serial(2));
    tell(&mut source, receipt);
    target.instruct(&Instruction::Close(serial(2)));
    target.instruct(&part);
    assert_eq!((source.ask(run("INCR b")), memory_bytes(&target)), (":2".into(), 0));

    send(&mut source, 3);
    until_given(&mut source, &mut target);
    assert_eq!(source.instruct(&Instruction::Keep(serial(3))).record.closed, serial(2));
    source.change_view();
    finish(&mut source, &mut target);
    assert_eq!(target.ask(run("GET b")), "$1 2");
}

#[test]
fn nothing_goes_to_the_target_before_the_attempt_or_the_gift_is_settled() {
    let (mut source, mut target) = about_to_move("SET b 1");
    let (owner, receipt) = (source.owner(), target.instruct(&next(&mut source)));
    source.replicas[owner].handle_report(&group(), receipt);
    source.run(&[owner]);
    assert!(source.instructions.is_empty());
    source.run(ALL);
    assert!(matches!(source.instructions[..], [Instruction::Open(..)]));

    let (mut source, _) = about_to_move("SET b 1");
    source.instruct(&Instruction::Keep(serial(2)));
    source.instructions.clear();
    source.wait_ms(50);
    let again = Instruction::Send(serial(3), piece(0..4096), group());
    source.submit(&source.batch([encoded(|out| request::instruction(out, &again))]));
    source.run(&[owner]);
    assert!(source.instructions.is_empty());
    source.run(ALL);
    assert!(matches!(source.instructions[..], [Instruction::Part(..)]));
}

#[test]
fn a_source_that_may_have_lost_data_repeats_no_gift_and_still_has_the_keys() {
    for (last_move, kept) in [(Some(2), "$1 1"), (None, "$-1")] {
        let (mut source, mut target) = about_to_move("SET b 1");
        let open = until_given(&mut source, &mut target);
        source.lose_data();
        source.wait_ms(1000);
        source.run(ALL);
        assert!(source.instructions.is_empty());
        target.instruct(&Instruction::Close(serial(2)));
        target.instruct(&open);
        assert!(target.turns_back(run("GET b")));
        source.instruct(&Instruction::Close(serial(4)));
        assert_eq!(source.assign(3, &[piece(0..4096)], last_move).record.closed, serial(4));
        send(&mut source, 5);
        assert!(source.instructions.is_empty(), "a halted group copies");
        assert_eq!((source.resume(), source.ask(run("GET b"))), ("+OK".into(), kept.into()));
    }
}

#[test]
fn a_piece_with_holds_is_not_given_to_a_group_whose_time_is_far_ahead() {
    let (mut source, mut target) = about_to_move("SET b 1 EX 100");
    for ahead_ms in [5000, 501, 500] {
        let part = next(&mut source);
        assert!(matches!(part, Instruction::Part(..)));
        let now_ms = source.now.wall_us as u64 / 1000 + ahead_ms;
        tell(&mut source, Report { now_ms, ..target.instruct(&part) });
        assert_eq!(source.turns_back(run("GET b")), ahead_ms == 500);
    }
}

#[test]
fn a_step_in_the_targets_time_postpones_hidden_holds() {
    let (mut source, mut target) = about_to_move("SET b 1 PX 60000");
    let open = until_given(&mut source, &mut target);
    target.now.wall_us += 3_600_000_000;
    target.ask(run("TIME"));
    target.instruct(&open);
    assert_eq!(target.ask(run("PTTL b")), ":60000");
}

#[test]
fn a_target_with_no_room_takes_nothing_and_says_why() {
    let (mut source, mut target) = about_to_move("SETRANGE b 1048000 x; SETRANGE {b}2 1048000 x");
    target.agree_on("+1");
    let report = target.instruct(&next(&mut source));
    assert!(report.failure.as_ref().is_none_or(|it| it.starts_with("OOM")));
    tell(&mut source, report);
    assert!(target.instruct(&next(&mut source)).failure.unwrap().starts_with("OOM"));
    assert_eq!((source.ask(run("STRLEN b")), target.halts()), (":1048001".into(), vec![false; 3]));
}

#[test]
fn a_write_that_was_given_up_on_does_not_land_once_its_piece_is_back() {
    let (mut first, mut second) = about_to_move("SET b 1");
    let late =
        Batch { session: u64::MAX, gained: Some(serial(1)), ..first.batch([run("SET b late")]) };
    finish(&mut first, &mut second);
    second.ask(run("SET b 2"));
    send(&mut second, 3);
    finish(&mut second, &mut first);
    let token = first.submit(&late);
    assert!(first.has_turned_back(token));
    assert_eq!(first.ask(run("GET b")), "$1 2");
}

#[test]
fn a_listing_of_a_piece_that_is_between_groups_is_turned_back_by_both() {
    let (mut source, mut target) = about_to_move("SET b 1; SET c 1");
    until_given(&mut source, &mut target);
    for line in [&["KEYS", "*"][..], &["DBSIZE"], &["FLUSHDB"], &["SCAN", "0"], &["RANDOMKEY"]] {
        let listing = || encoded(|out| request::in_piece(out, &piece(0..12288), line));
        assert!(source.turns_back(listing()) && target.turns_back(listing()), "{line:?}");
    }
    assert!(source.ask(run("DBSIZE")).contains("has other pieces"));
}

#[test]
fn some_slots_are_cut_out_and_given_and_a_source_that_forgets_the_cut_makes_it_again() {
    let (mut source, mut target) = (Group::holding(&[piece(0..16384)]), Group::holding(&[]));
    (0..3000).for_each(|it| drop(source.ask(run(&format!("SET {it} x")))));
    source.ask(run("SET b 1; SET c 1"));
    let before = source.snapshot(1);
    source.instruct(&Instruction::Send(serial(2), piece(3300..3301), group()));
    finish(&mut source, &mut target);
    assert_eq!([target.ask(run("GET b")), source.ask(run("GET c"))], ["$1 1"; 2]);
    let (left, counts) = ([piece(0..3300), piece(3301..16384)], source.in_each_piece("DBSIZE"));

    source.restart_from(&before);
    source.lose_data();
    while source.assign(3, &left, None).awaits_pieces.is_some() {
        source.wait_ms(1);
    }
    source.resume();
    assert!(source.turns_back(run("GET b")) && source.in_each_piece("DBSIZE") == counts);
}

#[test]
fn a_group_that_has_heeded_a_later_directory_begins_no_move_for_an_earlier_one() {
    let (mut source, mut later) = (Group::holding(&[piece(0..4096)]), serial(1));
    later.generation.number = 1;
    source.instruct(&Instruction::Report(later));
    send(&mut source, 2);
    assert_eq!(source.instruct(&Instruction::Report(later)).record.under_way, None);
}

#[test]
fn a_router_that_was_paused_has_a_write_confirmed_again_only_by_a_group_that_has_kept_its_key() {
    let (mut source, mut target) = about_to_move("SET b 1; SET c 1");
    let mut batches = ["INCR b", "INCR c"].map(|line| {
        let batch = source.batch([run(line)]);
        assert_eq!(source.send(&batch), ":2");
        batch
    });
    finish(&mut source, &mut target);
    assert_eq!(batches.each_mut().map(|it| source.send_again(it)), [":2", ":2"]);
    let unchecked = source.answers[&source.tokens].clone();
    // A router of 0.4.0 does not say.
    for (spans_a_pause, moved) in [(None, "Forgotten"), (Some(true), "void")] {
        batches.iter_mut().for_each(|it| it.spans_a_pause = spans_a_pause);
        assert_eq!(batches.each_mut().map(|it| source.send_again(it)), [moved, ":2"]);
    }
    assert!(batches[1].is_answered_blindly(&unchecked));
    assert!(!batches[1].is_answered_blindly(&source.answers[&source.tokens]));
}
