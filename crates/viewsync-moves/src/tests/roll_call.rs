//! After an adoption in doubt. The hint has the piece at `a`.

use viewsync_directory::{Generation, encode};
use viewsync_proto::MAX_MESSAGE_BYTES;

use super::*;
use crate::{Holding, Ledger};

fn of(origin: &str, prefix: &str) -> Piece {
    Piece { origin: origin.into(), prefix: prefix.into(), ..piece() }
}

fn holding(pieces: &[Piece]) -> Report {
    let reported = |it: &Piece| ReportedPiece { piece: it.clone(), ..serving(0).pieces.remove(0) };
    Report { pieces: pieces.iter().map(reported).collect(), ..idle() }
}

impl Fleet {
    fn hinting(a: &[Piece], b: &[Piece]) -> Fleet {
        let mut fleet = Fleet::adopted();
        for (group, pieces) in [("a", a), ("b", b)] {
            fleet.facts.groups.insert(name(group), Vec::new());
            let pieces = pieces.iter().map(|it| (it.clone(), serial(1))).collect();
            fleet.facts.ledger.groups.insert(name(group), Holding { pieces, ..Holding::default() });
        }
        fleet
    }

    /// Its pieces, and whether it is to halt.
    fn outcome(&self, group: &str) -> (Vec<Piece>, bool) {
        assert!(!self.facts.is_in_doubt);
        let holding = &self.facts.ledger.groups[group];
        (holding.pieces().cloned().collect(), holding.needs_refill.is_some())
    }
}

#[test]
fn nothing_is_assigned_until_every_group_has_answered_and_heeds_this_generation() {
    let mut fleet = Fleet::adopted();
    fleet.says = [(name("a"), lost(serving(0)))].into();
    fleet.run(STALLED_AFTER);
    assert!(fleet.told.is_empty() && fleet.facts.is_in_doubt);
    fleet.hear(lost(serving(0)), Report { failure: Some("OOM".into()), ..idle() });
    assert!(fleet.told.is_empty() && fleet.facts.is_in_doubt);
    fleet.hear(lost(serving(0)), idle());
    assert_eq!(fleet.assigned("a"), Some((1, false)));
}

#[test]
fn a_sure_group_keeps_what_it_holds_and_does_not_halt() {
    let mut fleet = Fleet::adopted();
    fleet.hear(lost(serving(9)), serving(7));
    assert_eq!([fleet.outcome("a"), fleet.outcome("b")], [(vec![], true), (vec![piece()], false)]);
    assert!(!fleet.told.contains_key("b"));
}

#[test]
fn every_other_piece_goes_halted_to_the_hints_holder_even_if_that_is_sure_or_carries_on() {
    let carries_on = |it| Report { is_halted: false, halts_on_loss: Some(false), ..it };
    for holder in [idle(), carries_on(idle()), carries_on(lost(idle()))] {
        for other in [idle(), lost(idle()), carries_on(lost(serving(7)))] {
            let mut fleet = Fleet::adopted();
            fleet.hear(holder.clone(), other);
            assert_eq!(fleet.holder(), "a");
            assert!(fleet.assignment("a").halts.is_some());
        }
    }
}

#[test]
fn a_piece_that_the_hint_lacks_goes_halted_to_a_group_that_remembers_it_with_the_rest_of_its_share()
{
    let (mut fleet, half) = (Fleet::hinting(&[], &[]), piece().in_slots(0..8192));
    fleet.hear(idle(), Report { is_halted: false, ..lost(holding(std::slice::from_ref(&half))) });
    assert_eq!(fleet.outcome("b"), (vec![half.clone(), piece().without([&half]).remove(0)], true));
    assert_eq!(fleet.outcome("a"), (vec![], false));
}

#[test]
fn a_prefix_or_a_name_that_has_been_used_again_stays_with_its_new_group() {
    let old = [of("old", "gala:")];
    for (new, is_dropped) in [
        (of("new", "gala:"), false),
        (of("old", "gala:"), false),
        (of("new", "gala:vip:"), true),
        (of("new", "g"), true),
        (of("old", "hall:"), true),
    ] {
        let (mut fleet, new) = (Fleet::hinting(&old, &[]), vec![new]);
        fleet.hear(lost(holding(&old)), holding(&new));
        assert_eq!([fleet.outcome("a"), fleet.outcome("b")], [(vec![], true), (new, false)]);
        assert_eq!(fleet.facts.ledger.groups["a"].dropped.is_some(), is_dropped);
    }
}

#[test]
fn keys_that_were_removed_are_not_revived_by_a_first_share_or_a_gift() {
    let mut fleet = Fleet::hinting(&[], &[]);
    fleet.facts.groups.insert(name("a"), vec![piece()]);
    fleet.hear(in_move(serial(7), Role::Given(name("scratch"))), idle());
    assert_eq!(
        (fleet.outcome("a"), &fleet.told["a"]),
        ((vec![], false), &Instruction::Close(serial(7)))
    );
}

#[test]
fn two_sure_groups_with_one_key_both_halt_and_keep_their_other_keys() {
    let (shared, own) = (of("gala", "gala:"), of("hall", "hall:"));
    let mut fleet = Fleet::hinting(&[], std::slice::from_ref(&shared));
    fleet.hear(holding(&[shared.clone(), own.clone()]), holding(std::slice::from_ref(&shared)));
    assert_eq!([fleet.outcome("a"), fleet.outcome("b")], [(vec![own], true), (vec![shared], true)]);
}

#[test]
fn keys_that_the_last_release_left_with_no_group_return_halted() {
    let mut fleet = Fleet::hinting(&[], &[]);
    fleet.facts.ledger.groups.get_mut("a").unwrap().orphans = Some(vec![piece()]);
    (fleet.facts.is_in_doubt, fleet.facts.needs_roll_call) =
        (false, fleet.facts.ledger.has_orphans());
    fleet.hear(idle(), idle());
    assert!(fleet.outcome("a") == (vec![piece()], true) && !fleet.facts.ledger.has_orphans());
}

#[test]
fn a_group_that_is_not_movable_stays_so_unless_its_keys_change() {
    let plain = |it| Report { is_movable: false, ..it };
    for (is_halted, other) in [(false, idle()), (true, idle()), (true, serving(7))] {
        let (mut fleet, has_moved) = (Fleet::adopted(), !other.pieces.is_empty());
        fleet.facts.ledger.groups.remove("a");
        fleet.facts.movable.remove("a");
        fleet.hear(Report { is_halted, ..plain(serving(0)) }, other);
        assert_eq!(
            (fleet.facts.is_in_doubt, fleet.facts.ledger.groups.contains_key("a")),
            (false, has_moved)
        );
    }
}

#[test]
fn no_group_answers_in_the_middle_of_a_move() {
    let (mut fleet, open) = (Fleet::adopted(), serial(7));
    fleet.hear(in_move(open, Role::Sending(name("b"))), in_move(open, Role::Receiving));
    assert_eq!(fleet.told, [(name("a"), Instruction::Keep(open))].into());
    fleet.hear(in_move(open, Role::Given(name("b"))), in_move(open, Role::Receiving));
    assert!(fleet.told.is_empty() && fleet.facts.is_in_doubt);
    fleet.hear(in_move(open, Role::Given(name("c"))), in_move(open, Role::Receiving));
    assert_eq!(fleet.told, [(name("b"), Instruction::Close(open))].into());
    fleet.hear(lost(serving(0)), in_move(open, Role::Receiving));
    assert_eq!(fleet.told, [(name("b"), Instruction::Close(open))].into());
    fleet.hear(lost(serving(0)), closed(open, idle()));
    assert_eq!(fleet.assigned("a"), Some((1, false)));
}

#[test]
fn a_directory_that_is_earlier_than_one_which_a_group_has_heeded_does_nothing() {
    let (mut fleet, mut report) = (Fleet::adopted(), lost(serving(0)));
    report.record.heeds = Generation { number: 2, tiebreak: 0 };
    fleet.hear(report, idle());
    assert!(fleet.has_yielded && fleet.facts.is_in_doubt && fleet.told.is_empty());
}

#[test]
fn a_second_roll_call_asks_again() {
    let mut fleet = Fleet::adopted();
    fleet.hear(serving(0), idle());
    assert!(!fleet.facts.is_in_doubt && fleet.holder() == "a");
    fleet.facts.is_in_doubt = true;
    fleet.facts.version.generation.number += 1;
    fleet.hear(idle(), serving(70));
    assert!(!fleet.facts.is_in_doubt && fleet.holder() == "b");
}

#[test]
fn a_large_result_takes_several_entries_and_no_piece_is_missing_in_between() {
    let except = Vec::from_iter((0..60).map(|it| format!("venue:{it:048}:")));
    let pieces = Vec::from_iter(
        (0..200).map(|it| Piece { except: except.clone(), ..piece().in_slots(it..it + 1) }),
    );
    let ledger = |group: &dyn Fn(usize) -> String| {
        let mut ledger = Ledger::default();
        ledger.groups.extend((0..4).map(|it| (name(&format!("a{it}")), Holding::default())));
        pieces.iter().enumerate().for_each(|(at, it)| {
            ledger.groups.entry(name(&group(at))).or_default().gain(it.clone(), serial(1))
        });
        ledger
    };
    let mut custody = ledger(&|it| format!("a{}", it % 4)).changes(&BTreeMap::new());
    let wanted = ledger(&|it| format!("t{it}"));
    let is_done = |_: &usize| {
        let (changes, is_last) = wanted.first_changes(&custody);
        assert!(encode(&changes).len() < MAX_MESSAGE_BYTES - 1000);
        custody.extend(changes);
        let recorded = Ledger::read(&custody).unwrap();
        assert!(pieces.iter().all(|piece| recorded.pieces().any(|it| it.1 == piece)));
        is_last
    };
    assert!((1..100).find(is_done).unwrap() > 2 && Ledger::read(&custody).unwrap() == wanted);
}
