//! The mover, among groups that say just what each test has them say.

mod entries;
mod roll_call;

use std::collections::BTreeMap;
use std::time::Duration;

use viewsync_proto::{Epoch, Name, Time};
use viewsync_replica::{
    Assignment, Instruction, Move, Piece, Progress, Report, ReportedPiece, Role, Serial, Share,
};

use crate::{Facts, Mover, STALLED_AFTER, Step};

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn piece() -> Piece {
    Share::default().piece("a")
}

fn serial(count: u64) -> Serial {
    Serial { count, ..Serial::default() }
}

fn idle() -> Report {
    Report { is_movable: true, halts_on_loss: Some(true), ..Report::default() }
}

/// It got the piece by this move.
fn serving(gained: u64) -> Report {
    let mut it = idle();
    it.pieces.push(ReportedPiece {
        piece: piece(),
        is_hidden: false,
        keys: 1,
        bytes: 1,
        cut: None,
    });
    (it.record.gained, it.record.closed) = (serial(gained), serial(gained));
    it
}

fn in_move(serial: Serial, role: Role) -> Report {
    let mut it = serving(0);
    it.pieces[0].is_hidden = !matches!(role, Role::Sending(_));
    it.record.under_way =
        Some(Move { piece: piece(), role, progress: Progress { serial, attempt: 1, parts: 1 } });
    it
}

fn closed(serial: Serial, mut report: Report) -> Report {
    report.record.closed = serial;
    report
}

fn lost(report: Report) -> Report {
    Report {
        awaits_pieces: Some(Epoch { round: 9, nonce: 9 }),
        may_have_lost: true,
        is_halted: true,
        ..report
    }
}

/// Group `a` began with the piece, and `b` with nothing.
struct Fleet {
    mover: Mover,
    facts: Facts,
    now: Time,
    says: BTreeMap<Name, Report>,
    /// The last of each kind but questions.
    told: BTreeMap<Name, Instruction>,
    has_yielded: bool,
}

impl Fleet {
    fn new() -> Fleet {
        let groups = BTreeMap::from([(name("a"), vec![piece()]), (name("b"), Vec::new())]);
        let facts = Facts { movable: groups.keys().cloned().collect(), groups, ..Facts::default() };
        let (mover, now, says, told, has_yielded) = Default::default();
        let mut fleet = Fleet { mover, facts, now, says, told, has_yielded };
        fleet.hear(serving(0), idle());
        fleet
    }

    fn moving() -> (Fleet, Serial) {
        let mut fleet = Fleet::new();
        fleet.facts.ledger.begin(&name("a"), &name("b"), vec![piece()]).unwrap();
        fleet.run(Duration::from_millis(100));
        let Instruction::Send(serial, ..) = fleet.told["a"] else { panic!("no move begins") };
        (fleet, serial)
    }

    fn adopted() -> Fleet {
        let mut fleet = Fleet::new();
        (fleet.facts.is_in_doubt, fleet.mover) = (true, Mover::default());
        fleet.facts.version.generation.number += 1;
        fleet
    }

    fn hear(&mut self, a: Report, b: Report) {
        (self.says, self.told) = ([(name("a"), a), (name("b"), b)].into(), BTreeMap::new());
        self.run(Duration::from_millis(1500));
    }

    fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now = self.now + Duration::from_millis(10);
            match self.mover.poll(self.now, &self.facts).0 {
                Step::Record(ledger) | Step::Settle(ledger) => {
                    (self.facts.ledger, self.facts.is_in_doubt) = (ledger, false);
                    self.facts.version.count += 1;
                }
                Step::Instruct(all) => all.into_iter().for_each(|(group, asked)| {
                    if let Some(report) = self.says.get_mut(&group) {
                        if let (Instruction::Report(at), true) =
                            (&asked, report.is_movable && report.failure.is_none())
                        {
                            report.record.heeds = report.record.heeds.max(at.generation);
                        }
                        self.mover.handle_report(&group, &asked, report.clone());
                    }
                    self.told.extend(
                        (!matches!(asked, Instruction::Report(_))).then_some((group, asked)),
                    );
                }),
                Step::Doubt => (self.facts.is_in_doubt, self.facts.needs_roll_call) = (true, false),
                Step::Yield(_) => self.has_yielded = true,
            }
        }
    }

    fn holder(&self) -> String {
        self.facts.ledger.pieces().map(|it| &**it.0).collect()
    }

    /// How many pieces the group has last been assigned, and whether its hidden keys count.
    fn assigned(&self, group: &str) -> Option<(usize, bool)> {
        let Instruction::Assign(it) = self.told.get(group)? else { return None };
        Some((it.pieces.len(), it.last_move.is_some()))
    }

    fn assignment(&self, group: &str) -> &Assignment {
        let Some(Instruction::Assign(it)) = self.told.get(group) else { panic!("no assignment") };
        it
    }

    fn objects_to_removing(&self, group: &str) -> bool {
        self.facts.ledger.changes(&BTreeMap::new())[group].objection.is_some()
    }
}

#[test]
fn a_move_is_recorded_once_the_target_has_opened_and_only_then_does_the_source_erase() {
    let (mut fleet, open) = Fleet::moving();
    let given = in_move(open, Role::Given(name("b")));
    fleet.hear(given.clone(), in_move(open, Role::Receiving));
    assert!(fleet.holder() == "a" && matches!(fleet.told["a"], Instruction::Send(..)));
    fleet.hear(given, serving(open.count));
    assert_eq!((&*fleet.holder(), &fleet.told["a"]), ("b", &Instruction::Close(open)));
}

#[test]
fn neither_group_of_a_move_can_be_removed_nor_one_with_only_some_slots_of_a_share() {
    let (mut fleet, open) = Fleet::moving();
    assert!(fleet.objects_to_removing("a") && fleet.objects_to_removing("b"));
    fleet.hear(idle(), serving(open.count));
    assert!(!fleet.objects_to_removing("a") && !fleet.objects_to_removing("b"));

    let half = piece().in_slots(0..100);
    fleet.facts.ledger.groups.get_mut("b").unwrap().lose(&half);
    fleet.facts.ledger.groups.get_mut("a").unwrap().gain(half, serial(99));
    assert!(fleet.objects_to_removing("a") && fleet.objects_to_removing("b"));
}

#[test]
fn a_target_that_may_have_lost_data_gets_the_piece_only_if_that_has_been_given() {
    for has_given in [false, true] {
        let (mut fleet, open) = Fleet::moving();
        let target = lost(in_move(open, Role::Receiving));
        fleet.hear(in_move(open, Role::Sending(name("b"))), target.clone());
        assert_eq!((&fleet.told["a"], fleet.assigned("b")), (&Instruction::Keep(open), None));
        let source = if has_given {
            in_move(open, Role::Given(name("b")))
        } else {
            closed(open, serving(0))
        };
        fleet.hear(source, target);
        assert_eq!(fleet.assigned("b"), Some((has_given.into(), has_given)));
    }
}

#[test]
fn a_source_that_may_have_lost_data_gets_the_piece_only_once_the_target_can_never_open_it() {
    for (has_opened, has_target_lost) in [(false, false), (true, false), (false, true)] {
        let (mut fleet, open) = Fleet::moving();
        let source = lost(in_move(open, Role::Given(name("b"))));
        let target = |it| if has_target_lost { lost(it) } else { it };
        fleet.hear(source.clone(), target(in_move(open, Role::Receiving)));
        assert_eq!((fleet.assigned("a"), &fleet.told["b"]), (None, &Instruction::Close(open)));
        fleet.hear(
            source,
            target(if has_opened { serving(open.count) } else { closed(open, idle()) }),
        );
        assert_eq!(fleet.assigned("a"), Some(((!has_opened).into(), !has_opened)));
        assert_eq!(fleet.assignment("a").halts.is_some(), has_target_lost);
    }
}

#[test]
fn two_losses_in_a_move_halt_the_source_unless_both_groups_carry_on() {
    for (set_to_halt, target_halts) in [(None, false), (Some("b"), false), (None, true)] {
        let (mut fleet, open) = Fleet::moving();
        fleet.facts.set_to_halt.extend(set_to_halt.map(name));
        let after_loss =
            |it, halts| Report { halts_on_loss: Some(halts), is_halted: halts, ..lost(it) };
        fleet.hear(after_loss(serving(0), false), after_loss(closed(open, idle()), target_halts));
        assert_eq!(fleet.assignment("a").halts.is_some(), set_to_halt.is_some() || target_halts);
    }
}

#[test]
fn an_old_owner_that_needs_a_refill_is_told_its_pieces_only_if_it_is_halted_already() {
    let mut fleet = Fleet::new();
    let old = |it, is_halted| Report { halts_on_loss: None, is_halted, ..it };
    fleet.hear(old(serving(0), false), idle());
    fleet.facts.ledger.groups.get_mut("a").unwrap().needs_refill = Some(serial(1));
    for report in [old(serving(0), true), old(lost(serving(0)), false)] {
        fleet.hear(report, idle());
        assert!(fleet.told.is_empty());
    }
    fleet.hear(old(lost(serving(0)), true), idle());
    assert_eq!(fleet.assignment("a").pieces, [piece()]);
    assert!(fleet.facts.ledger.groups["a"].needs_refill.is_some());
}

#[test]
fn a_needed_refill_outlasts_another_loss_and_ends_once_the_group_is_seen_resumed() {
    let mut fleet = Fleet::new();
    fleet.facts.ledger.groups.get_mut("a").unwrap().needs_refill = Some(fleet.facts.version);
    fleet.hear(serving(0), idle());
    let first = fleet.assignment("a").clone();
    for _ in 0..2 {
        fleet.hear(Report { is_halted: true, ..serving(first.serial.count) }, idle());
    }
    assert!(first.halts.is_some() && fleet.told.is_empty());

    fleet.hear(Report { is_halted: false, ..lost(serving(0)) }, idle());
    let second = fleet.assignment("a").clone();
    assert!(second.halts.is_some() && second.serial > first.serial);
    fleet.hear(serving(second.serial.count), idle());
    assert!(fleet.facts.ledger.groups["a"].needs_refill.is_none());
}

#[test]
fn each_generation_makes_its_own_assignments() {
    let mut fleet = Fleet::new();
    fleet.hear(lost(serving(0)), idle());
    fleet.facts.version.generation.number += 1;
    fleet.hear(lost(serving(0)), idle());
    assert_eq!(fleet.assignment("a").serial.generation, fleet.facts.version.generation);
}

#[test]
fn a_group_that_is_forced_with_weaker_settings_is_told_only_once_it_has_the_records_and_halts() {
    let mut fleet = Fleet::new();
    fleet.facts.set_to_halt.insert(name("a"));
    let carrying_on = Report { is_halted: false, ..lost(serving(0)) };
    fleet.hear(Report { halts_on_loss: Some(false), ..carrying_on.clone() }, idle());
    assert!(fleet.told.is_empty());
    fleet.hear(carrying_on, idle());
    assert!(fleet.assignment("a").halts.is_some());
}

#[test]
fn late_word_of_a_loss_that_has_been_answered_is_not_believed() {
    let mut fleet = Fleet::new();
    let (asked, old) = (Instruction::Report(fleet.facts.version), Some(Epoch::default()));
    fleet.hear(lost(serving(0)), idle());
    let ledger = fleet.facts.ledger.clone();
    fleet.mover.handle_report(&name("a"), &asked, Report { awaits_pieces: old, ..lost(idle()) });
    fleet.run(Duration::from_millis(10));
    assert_eq!(fleet.facts.ledger, ledger);
}

#[test]
fn a_move_that_is_obstructed_or_makes_no_progress_is_undone() {
    for (obstacle, after) in [(Some("OOM".into()), Duration::from_secs(1)), (None, STALLED_AFTER)] {
        let (mut fleet, open) = Fleet::moving();
        fleet.hear(Report { obstacle, ..in_move(open, Role::Sending(name("b"))) }, idle());
        assert!(matches!(fleet.told["a"], Instruction::Send(..)));
        fleet.run(after);
        assert_eq!(fleet.told["a"], Instruction::Keep(open));
        fleet.hear(closed(open, serving(0)), in_move(open, Role::Receiving));
        assert_eq!((&*fleet.holder(), &fleet.told["b"]), ("a", &Instruction::Close(open)));
        assert!(fleet.facts.ledger.groups["a"].failure.is_some());
    }
}
