//! Decisions and snapshots are kept on disk, so every later build must read these bytes.

use viewsync_engine::{FormatError, Loader, effects};

use crate::support::Member;

const DECISION: &[u8] = include_bytes!("samples/decision-1.cbor");
/// The same, with the causes of its edits.
const WITH_CAUSES: &[u8] = include_bytes!("samples/decision-1-causes.cbor");
const SNAPSHOT: &[u8] = include_bytes!("samples/snapshot-1.cbor");
const OF_A_STREAM: &[u8] = include_bytes!("samples/decision-1-stream.cbor");

/// Makes every kind of edit.
fn sample() -> (Member, Vec<u8>) {
    let mut owner = Member::new();
    owner.say("SET lapsed v PX 1");
    owner.context.expired_before_ms += 2;
    let lines = "GET lapsed,SET gone v,FLUSHDB,SCRIPT FLUSH,SCRIPT LOAD return,SET s ann PX 100,APPEND s e,COPY s t,\
        RENAME t u,DEL u,HSET h f v g w,HDEL h g,PEXPIRE h 200,SADD e m,ZADD z 1.5 m,RPUSH l a b c,LPOP l,PUBLISH c hello";
    owner.transact(&[], &Vec::from_iter(lines.split(',')));
    let decision = owner.decide();
    (owner, decision)
}

#[test]
fn this_build_writes_the_samples() {
    let (owner, decision) = sample();
    assert_eq!(decision, WITH_CAUSES);
    assert_eq!(Vec::from_iter(owner.engine.snapshot()), [SNAPSHOT]);
}

#[test]
fn this_build_reads_the_samples() {
    let mut replica = Member::new();
    replica.engine.apply(DECISION).unwrap();
    for mut member in [replica, Member::loaded([SNAPSHOT.into()])] {
        let contents = Vec::from_iter(member.contents().iter().map(ToString::to_string)).join(" ");
        assert_eq!(
            contents,
            "-1 e [m] 1800000000200 h [f v] -1 l [b c] 1800000000100 s anne -1 z [m 1.5]"
        );
        assert_eq!(member.say("SCRIPT EXISTS 63143b6f8007b98c53ca2149822777b3566f9241"), "[1]");
    }
}

#[test]
fn an_unknown_field_is_skipped_but_an_unknown_edit_or_version_is_refused() {
    let apply = |bytes: &[u8]| {
        let mut replica = Member::new();
        replica.engine.apply(bytes).map(|()| replica.say("GET k"))
    };
    // {0: 1, 1: 0, 2: 1, 9: 0}, and [0, {0: "k", 1: "v", 9: 0}]
    assert_eq!(
        apply(b"\xa4\0\x01\x01\0\x02\x01\x09\0\x82\0\xa3\0\x41k\x01\x41v\x09\0").unwrap(),
        "v"
    );
    assert!(matches!(
        apply(b"\xa3\0\x01\x01\0\x02\x01\x82\x18\x63\xa0"),
        Err(FormatError::Illegible(_))
    ));
    assert!(matches!(apply(b"\xa3\0\x02\x01\0\x02\0"), Err(FormatError::Version(2))));
}

#[test]
fn a_decision_that_is_repeated_or_follows_a_gap_is_refused() {
    let (mut owner, mut replica) = (Member::new(), Member::new());
    let [first, _, third] =
        ["SET k 1", "SET k 2", "SET k 3"].map(|line| (owner.say(line), owner.decide()).1);
    replica.engine.apply(&first).unwrap();
    for decision in [first, third] {
        assert!(matches!(
            replica.engine.apply(&decision),
            Err(FormatError::OutOfSequence { expected: 1, .. })
        ));
    }
}

#[test]
fn a_snapshot_with_a_part_missing_repeated_or_foreign_is_not_installed() {
    let mut owner = Member::new();
    let [ours, other] = ["a", "b"].map(|text| {
        owner.say(&format!("SETRANGE k 150000 {text}"));
        owner.decide();
        <[_; 3]>::try_from(Vec::from_iter(owner.engine.snapshot())).unwrap()
    });
    let [a, b, c] = &ours;
    for parts in
        [&[][..], &[a, b], &[a, c], &[b, c], &[a, b, b, c], &[a, b, c, c], &[a, b, &other[2]]]
    {
        let mut loader = Loader::default();
        parts.iter().for_each(|part| drop(loader.add(part)));
        assert!(owner.engine.install(loader).is_err());
        assert_eq!(owner.say("GETRANGE k -1 -1"), "b");
    }
}

#[test]
fn damage_never_causes_a_panic_and_a_refused_decision_changes_nothing() {
    for len in 0..DECISION.len() {
        assert!(Member::new().engine.apply(&DECISION[..len]).is_err());
    }
    let (mut random, mut misfits) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..30_000 {
        let [decision, part] = [DECISION, SNAPSHOT].map(|sample| {
            let mut bytes = sample.to_vec();
            for _ in 0..random.u8(1..3) {
                let (at, byte) =
                    (random.usize(..bytes.len()), random.u8(..) >> (3 * random.u8(..2)));
                let huge = *b"\x1b\xff\xff\xff\xff\xff\xff\xff\xff";
                if random.u8(..8) == 0 {
                    drop(bytes.splice(at..=at, huge))
                } else {
                    bytes[at] = byte
                }
            }
            bytes
        });
        let (mut replica, mut loader) = (Member::new(), Loader::default());
        match replica.engine.apply(&decision) {
            Ok(()) => effects(&decision, |_| ()).unwrap(),
            Err(why) => {
                misfits += usize::from(matches!(why, FormatError::Misfit));
                assert_eq!((replica.engine.memory_bytes(), replica.engine.version().0), (0, 0));
            }
        }
        drop(loader.add(&part).and_then(|()| replica.engine.install(loader)));
        assert_eq!(Member::loaded(replica.engine.snapshot()).contents(), replica.contents());
    }
    assert!(misfits > 1000, "{misfits}");
}

#[test]
fn a_long_key_is_written_once() {
    let (mut owner, long) = (Member::new(), "k".repeat(8000));
    for (kind, add) in [("s", "n"), ("h", "n, n"), ("z", "n, n"), ("l", "n")] {
        let command = "({s = 'sadd', h = 'hset', z = 'zadd', l = 'rpush'})";
        owner.eval(&format!(
            "for n = 1, 1000 do redis.call({command}.{kind}, '{kind}{long}', {add}) end"
        ));
    }
    owner.transact(&[], &[&format!("EXPIRE h{long} 100"), "SADD  the empty key"]);
    owner.decide();
    let size = |it: &Member| {
        let bytes: usize = it.engine.snapshot().map(|part| part.len()).sum();
        assert!(bytes.abs_diff(it.engine.snapshot_bytes()) < bytes / 4);
        bytes
    };
    let mut joiner = Member::loaded(owner.engine.snapshot());
    assert!(joiner.contents() == owner.contents());
    assert!(size(&owner).max(size(&joiner)) < owner.engine.memory_bytes());
}

#[test]
fn this_build_writes_and_reads_an_omitted_key_so() {
    let (mut owner, key) = (Member::new(), "k".repeat(65));
    let head = b"\xa5\0\x01\x01\x02\x02\0\x03\xf5\x04\x58\x53\x82\x08\xa2\0\x58\x41";
    let part = [head, key.as_bytes(), b"\x01\x41a\xf6\x82\x08\xa2\0\x40\x01\x41b"].concat();
    owner.say(&format!("SADD {key} a b"));
    owner.decide();
    assert_eq!(Vec::from_iter(owner.engine.snapshot()).concat(), part);
    assert_eq!(Member::loaded([part]).say(&format!("SMEMBERS {key}")), "[a b]");
}

#[test]
fn this_build_writes_and_reads_the_sample_of_a_stream() {
    let mut owner = Member::new();
    let lines = "XADD x 1 a b,XADD x 2 c d,XADD x 3 e f,XGROUP CREATE x g 0,XREADGROUP GROUP g ann STREAMS x >,\
        XACK x g 1,XDEL x 2";
    owner.transact(&[], &Vec::from_iter(lines.split(',')));
    let decision = owner.decide();
    assert_eq!(decision, OF_A_STREAM);
    let mut replica = Member::new();
    replica.engine.apply(OF_A_STREAM).unwrap();
    assert_eq!(replica.say("XRANGE x - +"), "[[1-0 [a b]] [3-0 [e f]]]");
    assert_eq!(replica.say("XPENDING x g - + 9 ann"), "[[2-0 ann 0 1] [3-0 ann 0 1]]");
}
