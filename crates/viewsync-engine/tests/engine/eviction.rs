//! Making room by deleting keys that have deadlines.

use viewsync_engine::{Edit, Effect, Eviction, Piece, PieceChange, SLOTS, effects, evictions};

use crate::support::Member;

const OOM: &str = "OOM command not allowed";

/// It is exactly full, and all its keys take the same room.
fn full_of(lines: &[&str]) -> Member {
    let mut owner = Member::new();
    lines.iter().for_each(|line| assert_eq!(owner.say(line), "OK"));
    owner.decide();
    owner.context.max_memory_bytes = owner.engine.memory_bytes();
    owner.context.eviction = Eviction::Now;
    owner
}

fn keys(member: &mut Member) -> String {
    member.ask(&["KEYS", "*"]).sorted(1).to_string()
}

#[test]
fn the_nearest_deadline_goes_first_but_never_the_requests_own() {
    let mut owner = full_of(&["SET a v EX 30", "SET b v EX 10", "SET c v", "SET d v EX 20"]);
    assert_eq!(owner.say("SET e v EX 1"), "OK");
    assert_eq!(keys(&mut owner), "[a c d e]");
    assert_eq!(owner.transact(&[], &["SET e w EX 1", "SET f v EX 1"]), "[OK OK]");
    assert_eq!(keys(&mut owner), "[a c e f]");
    assert_eq!(owner.say("SET f w EX 1"), "OK");
    assert_eq!(evictions(&owner.decide()), 2);
}

#[test]
fn a_write_that_cannot_be_made_to_fit_evicts_nothing() {
    let mut owner = full_of(&["SET a v EX 30", "SET b v"]);
    assert!(owner.say("MSET c v d v").contains(OOM));
    assert_eq!((keys(&mut owner), owner.engine.seal()), ("[a b]".into(), None));
}

#[test]
fn it_is_refused_by_default_and_put_off_during_a_pause() {
    let mut owner = full_of(&["SET a v EX 30"]);
    owner.context.eviction = Member::new().context.eviction;
    assert!(owner.say("SET b v").contains(OOM) && !owner.engine.take_need_of_owner());
    owner.context.eviction = Eviction::Later;
    owner.say("SET b v");
    assert!(owner.engine.take_need_of_owner());
    assert_eq!((keys(&mut owner), owner.engine.seal()), ("[a]".into(), None));
    assert_eq!(owner.say("SET a w"), "OK");
}

#[test]
fn everybody_is_told_even_the_writer_and_a_watch_fails() {
    let mut owner = full_of(&["SET a v PX 10", "SET b v EX 10"]);
    let watched = owner.engine.version();
    owner.context.author = Some(7);
    owner.context.expired_before_ms += 100;
    assert_eq!(owner.say("MSET c v d v"), "OK");
    let (decision, mut told) = (owner.decide(), Vec::new());
    effects(&decision, |effect| told.push(effect)).unwrap();
    let changed = |key, event, author| Effect::Changed { key, event, author };
    let own = [changed(b"c", "set", Some(7)), changed(b"d", "set", Some(7))];
    assert_eq!(
        told,
        [own, [changed(b"a", "expired", None), changed(b"b", "evicted", None)]].concat()
    );
    assert_eq!(evictions(&decision), 1);
    assert_eq!(owner.transact(&[("b", watched)], &["GET b"]), "nil");
}

#[test]
fn a_hidden_key_is_not_this_groups_to_evict() {
    let mut owner = full_of(&["SET a v EX 30"]);
    let piece =
        &Piece { origin: "s".into(), prefix: String::new(), except: Vec::new(), slots: 0..SLOTS }
            .encode();
    let edits = [PieceChange::Name, PieceChange::Hide].map(|change| Edit::Piece { change, piece });
    owner.engine.make_edits(usize::MAX, edits).unwrap();
    assert!(owner.ask(&["SCRIPT", "LOAD", "return 1"]).to_string().contains(OOM));
    assert!(owner.engine.has_deadlines());
}

#[test]
fn members_stay_alike_and_come_down_to_a_lower_limit() {
    let (mut owner, mut replica, mut random) =
        (Member::new(), Member::new(), fastrand::Rng::with_seed(1));
    owner.context.eviction = Eviction::Now;
    for limit in [200_000, 50_000] {
        owner.context.max_memory_bytes = limit;
        for _ in 0..2000 {
            let (key, value) = (random.u32(..1000), "v".repeat(random.usize(1..2000)));
            let before = owner.engine.memory_bytes();
            let lines = [
                format!("HSET {key} {} {value}", random.u8(..3)),
                format!("EXPIRE {key} {}", random.u8(1..4)),
            ];
            assert!(!owner.transact(&[], &[&lines[0], &lines[1]]).contains(OOM));
            assert!(owner.engine.memory_bytes() <= limit.max(before));
            match random.u8(..10) {
                0 => owner.engine.discard(),
                _ => replica.engine.apply(&owner.decide()).unwrap(),
            }
        }
        assert!((limit - 8000..=limit).contains(&owner.engine.memory_bytes()));
        assert_eq!(owner.contents(), replica.contents());
    }
}
