//! Pieces, their hidden keys, and copies of them.

use viewsync_engine::PieceChange::{Add, Erase, Hide, Name, Show};
use viewsync_engine::{Edit, Piece, PieceChange, SLOTS, effects};

use crate::support::generator::Generator;
use crate::support::{Member, NOW_MS};

fn own() -> Piece {
    Piece { origin: "t".into(), prefix: "own:".into(), except: Vec::new(), slots: 0..SLOTS }
}

fn rest() -> Piece {
    Piece { origin: "s".into(), prefix: String::new(), except: vec!["own:".into()], ..own() }
}

fn change(member: &mut Member, change: PieceChange, piece: &Piece) -> bool {
    let edits = [Edit::Piece { change, piece: &piece.encode() }, Edit::Note { note: b"n" }];
    member.engine.make_edits(usize::MAX, edits).is_ok()
}

/// A source that is copying the rest, and a target that serves its own piece.
fn copying(lines: impl IntoIterator<Item = String>) -> (Member, Member) {
    let (mut source, mut target) = (Member::new(), Member::new());
    lines.into_iter().for_each(|line| drop(source.say(&line)));
    target.say("SET own:1 x");
    assert!(change(&mut source, Name, &rest()) && change(&mut target, Name, &own()));
    assert!(change(&mut target, Add, &rest()));
    target.decide();
    source.engine.begin_copy(&rest());
    (source, target)
}

/// Returns its size.
fn send_part(source: &mut Member, target: &mut Member) -> usize {
    let edits = &source.engine.copy().unwrap().next_part();
    target.engine.make_edits(usize::MAX, [Edit::Hidden { edits }]).unwrap();
    effects(&target.decide(), |it| panic!("a hidden key causes {it:?}")).unwrap();
    edits.len()
}

fn is_level(source: &mut Member) -> bool {
    source.engine.copy().unwrap().parts_left() == Some(0)
}

#[test]
fn a_copy_that_is_made_beside_any_commands_ends_the_same_and_survives_snapshots() {
    for seed in 0..8 {
        let mut generator = Generator::new(seed, true);
        let ballast = (0..30).map(|it| format!("SETRANGE ballast:{it} 50000 x"));
        let (mut source, mut target) = copying(ballast);
        for _ in 0..12 {
            for _ in 0..500 {
                let rule = match generator.random.u16(..1000) {
                    0 if seed % 2 == 0 => "flush",
                    1..100 => "scripted",
                    _ => "command",
                };
                source.context.max_memory_bytes =
                    if generator.random.u8(..) < 9 { 0 } else { 1 << 30 };
                source.ask(&generator.make(rule));
            }
            send_part(&mut source, &mut target);
            target = Member::loaded(target.engine.snapshot());
            assert_eq!(target.say("KEYS *"), "[own:1]");
        }
        while !is_level(&mut source) {
            send_part(&mut source, &mut target);
        }
        assert!(change(&mut target, Erase, &own()) && change(&mut target, Show, &rest()));
        assert_eq!(target.contents(), source.contents());
        assert_eq!(target.engine.memory_bytes(), source.engine.memory_bytes());
    }
}

#[test]
fn a_large_collection_is_sent_in_parts_that_repeat_a_long_key_only_once_each() {
    let key = "k".repeat(8000);
    let (mut source, mut target) = copying((0..50_000).map(|it| format!("HSET {key} {it} v")));
    let mut sizes = Vec::new();
    while !is_level(&mut source) {
        sizes.push(send_part(&mut source, &mut target));
    }
    assert!((12..24).contains(&sizes.len()) && sizes.iter().all(|it| *it < 65 << 10), "{sizes:?}");
    assert!(change(&mut target, Show, &rest()));
    assert_eq!(target.say(&format!("HLEN {key}")), "50000");
}

#[test]
fn hidden_keys_take_memory_and_are_postponed_but_are_not_listed_flushed_expired_or_backed_up() {
    let (mut source, mut target) = copying(["SET hold ann PX 100".into()]);
    let before = target.engine.memory_bytes();
    send_part(&mut source, &mut target);
    assert_eq!(target.engine.memory_bytes(), before + source.engine.memory_bytes());
    assert_eq!(Member::loaded(target.engine.served_snapshot()).say("KEYS *"), "[own:1]");
    assert_eq!(["DBSIZE", "RANDOMKEY", "FLUSHDB"].map(|it| target.say(it)), ["1", "own:1", "OK"]);
    target.context.expired_before_ms += 200;
    assert_eq!(
        (target.engine.next_deadline_ms(), target.engine.expire(&target.context)),
        (None, 0)
    );
    target.say("SET own:1 x PX 5000");
    target.decide();
    assert_eq!([0, 1].map(|rank| target.engine.postpone(1000, rank)), [Some(1), None]);
    let mut events = 0;
    effects(&target.decide(), |_| events += 1).unwrap();
    assert!(events == 1 && change(&mut target, Show, &rest()));
    assert_eq!(target.say("PEXPIRETIME hold"), (NOW_MS + 1100).to_string());
}

#[test]
fn edits_from_another_group_cannot_touch_a_key_that_is_served() {
    let (_, mut target) = copying([]);
    let set = |key| Edit::Set { key, value: b"v", deadline_ms: None };
    let steal = Edit::Rename { from: b"own:1", to: b"hidden" };
    for edit in [set(b"own:1"), steal, Edit::Note { note: b"" }] {
        let edits = &[set(b"hidden"), edit].map(|it| minicbor::to_vec(it).unwrap()).concat();
        assert!(target.engine.make_edits(usize::MAX, [Edit::Hidden { edits }]).is_err());
    }
    assert!(!change(&mut target, Add, &Piece { slots: 5..6, ..own() }), "pieces overlap");
    assert!(change(&mut target, Show, &rest()));
    assert_eq!(target.say("KEYS *"), "[own:1]");
}

#[test]
fn changes_of_pieces_are_taken_back_like_any_edit_and_end_a_copy() {
    let mut source = Member::new();
    source.say("SET seat ann");
    source.decide();
    let before = Vec::from_iter(source.engine.snapshot());
    assert!(change(&mut source, Name, &rest()));
    source.engine.begin_copy(&rest());
    assert!(change(&mut source, Hide, &rest()) && change(&mut source, Erase, &rest()));
    assert_eq!(Vec::from_iter(source.engine.snapshot()), before);
    source.engine.discard();
    assert!(source.engine.copy().is_none() && source.engine.note().is_none());
    assert_eq!(source.say("GET seat"), "ann");
}

#[test]
fn a_watch_fails_if_its_piece_has_been_away() {
    let (mut source, _) = copying([]);
    let watched = [("seat", source.engine.watch(&source.context, &["seat"]).unwrap())];
    assert!(change(&mut source, Hide, &rest()) && change(&mut source, Show, &rest()));
    assert_eq!(source.transact(&watched, &["PING"]), "nil");
}

#[test]
fn a_cut_that_is_made_beside_any_commands_changes_no_reply_and_survives_snapshots_and_undoing() {
    for (seed, at) in [(0, 1), (1, 5000), (2, 12_000)] {
        let (mut generator, mut members) =
            (Generator::new(seed, true), [(); 3].map(|()| Member::new()));
        let [whole, cut, replica] = &mut members;
        for member in [&mut *whole, cut] {
            (0..6000).for_each(|it| drop(member.say(&format!("SET seat:{it} x PX {}", 9000 + it))));
        }
        assert!(change(cut, Name, &rest()));
        cut.engine
            .make_edits(usize::MAX, [Edit::Cut { piece: &rest().encode(), at, below: 0 }])
            .unwrap();
        replica.engine.apply(&cut.decide()).unwrap();
        while cut.engine.is_cutting() {
            cut.engine.cut_some();
            cut.engine.discard();
            for _ in 0..200 {
                let key = format!("seat:{}", generator.random.u16(..7000));
                let line = format!(
                    "{} {key}",
                    ["DEL", "INCR", "PERSIST", "GET"][generator.random.usize(..4)]
                );
                assert_eq!(cut.say(&line), whole.say(&line));
            }
            cut.engine.cut_some();
            replica.engine.apply(&cut.decide()).unwrap();
            *replica = Member::loaded(replica.engine.snapshot());
            assert!(replica.engine.pieces().eq(cut.engine.pieces()));
            for line in ["SCAN 0 COUNT 9000 MATCH seat:77", "DBSIZE"] {
                assert_eq!(replica.say(line), whole.say(line));
            }
        }
        assert!(cut.engine.pieces().map(|it| it.piece.slots.clone()).eq([0..at, at..SLOTS]));
        assert_eq!(cut.contents(), whole.contents());
        assert_eq!(cut.engine.next_deadline_ms(), whole.engine.next_deadline_ms());
    }
}
