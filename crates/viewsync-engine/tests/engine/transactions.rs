//! `EXEC` and `WATCH`.

use viewsync_engine::{Context, Eviction, Version};

use crate::support::{Member, NOW_MS};

fn watch(member: &mut Member) -> [(&'static str, Version); 1] {
    [("seat", member.engine.watch(&member.context, &["seat"]).unwrap())]
}

#[test]
fn a_watch_means_the_same_to_the_next_owner() {
    let cases: [(&str, &[&str], &str); 9] = [
        ("SET seat ann", &["SET other x", "DEL other", "SET seat bob NX"], "[PONG]"),
        ("SET other x", &["DEL other"], "[PONG]"),
        ("SET seat ann", &["SET seat ann"], "nil"),
        ("SET seat ann", &["DEL seat"], "nil"),
        ("SET seat ann", &["EXPIRE seat 9"], "nil"),
        ("SET seat ann", &["FLUSHDB"], "nil"),
        ("SET seat ann", &["RENAME seat other", "RENAME other seat"], "nil"),
        ("HSET seat a 1 b 2", &["HDEL seat a"], "nil"),
        ("SET other x", &["SET seat bob", "DEL seat"], "nil"),
    ];
    for (before, meanwhile, outcome) in cases {
        let (mut old, mut new) = (Member::new(), Member::new());
        old.say(before);
        let watched = watch(&mut old);
        old.transact(&[], meanwhile);
        new.engine.apply(&old.decide()).unwrap();
        assert_eq!(new.transact(&watched, &["PING"]), outcome, "{meanwhile:?}");
        // One that has joined since cannot tell.
        assert_eq!(Member::loaded(old.engine.snapshot()).transact(&watched, &["PING"]), "nil");
        let watched = watch(&mut old);
        assert_eq!(Member::loaded(old.engine.snapshot()).transact(&watched, &["PING"]), "[PONG]");
    }
}

#[test]
fn a_hold_that_lapses_after_the_watch_stops_the_purchase() {
    let mut owner = Member::new();
    owner.say("SET seat ann PX 100");
    let watched = watch(&mut owner);
    owner.context = Context::at(NOW_MS + 101);
    assert_eq!(owner.transact(&watched, &["SET seat sold"]), "nil");
    assert_eq!(owner.say("GET seat"), "nil");
}

#[test]
fn changes_that_were_discarded_do_not_stop_a_transaction() {
    for (before, lost) in [
        ("SET seat ann", ["APPEND seat x", "DEL seat"]),
        ("SET other x", ["SET seat bob", "DEL seat"]),
        ("SET seat ann", ["SET seat bob", "FLUSHDB"]),
    ] {
        let mut owner = Member::new();
        owner.say(before);
        owner.decide();
        let watched = watch(&mut owner);
        owner.transact(&[], &lost);
        owner.engine.discard();
        assert_eq!(owner.transact(&watched, &["PING"]), "[PONG]");
    }
}

#[test]
fn a_failed_command_does_not_stop_the_rest_but_an_unsupported_one_undoes_all() {
    let mut owner = Member::new();
    assert_eq!(owner.transact(&[], &["SET a x", "PFADD s v"]), "ERR unsupported command 'PFADD'");
    assert_eq!((owner.engine.seal(), owner.engine.key_count()), (None, 0));
    assert_eq!(
        owner.transact(&[], &["SET a x", "INCR a", "INCR b"]),
        "[OK ERR value is not an integer or out of range 1]"
    );
}

/// Each with so many members, as the key `seat`.
fn large(kind: &str, members: usize) -> Member {
    let mut owner = Member::new();
    for at in 1..=members {
        owner.say(&match kind {
            "zset" => format!("ZADD seat {at} m{at:05}"),
            "list" => "RPUSH seat m".into(),
            "set" => format!("SADD seat m{at}"),
            _ => format!("XADD seat {at}-0 f v"),
        });
    }
    owner.decide();
    owner
}

/// Large removals are made in slices of 1,000, and the forms of collections change at other round sizes.
#[test]
fn every_change_of_a_large_collection_gives_it_a_new_version_at_every_member() {
    const MEMBERS: usize = 4100;
    type Change = fn(usize) -> String;
    let changes: [(&str, Change); 18] = [
        ("zset", |n| format!("ZREMRANGEBYRANK seat 0 {}", n - 1)),
        ("zset", |n| format!("ZREMRANGEBYRANK seat 7 {}", n + 6)),
        ("zset", |n| format!("ZREMRANGEBYSCORE seat 1 {n}")),
        ("zset", |n| format!("ZREMRANGEBYLEX seat - [m{n:05}")),
        ("zset", |n| format!("ZPOPMIN seat {n}")),
        ("zset", |n| format!("ZPOPMAX seat {n}")),
        ("zset", |n| format!("ZMPOP 1 seat MAX COUNT {n}")),
        ("zset", |n| format!("ZRANGESTORE seat seat {n} -1")),
        ("list", |n| format!("LPOP seat {n}")),
        ("list", |n| format!("RPOP seat {n}")),
        ("list", |n| format!("LMPOP 1 seat LEFT COUNT {n}")),
        ("list", |n| format!("LTRIM seat {n} -1")),
        ("list", |n| format!("LTRIM seat 0 -{}", n + 1)),
        ("list", |n| format!("LREM seat {n} m")),
        ("list", |n| format!("LREM seat -{n} m")),
        ("set", |n| format!("SPOP seat {n}")),
        ("stream", |n| format!("XTRIM seat MAXLEN {}", MEMBERS - n)),
        ("stream", |n| format!("XTRIM seat MINID {}", n + 1)),
    ];
    let sizes = [2, 64, 512, 1000, 1024, 2000, 3000, 4000].map(|it| [it - 1, it, it + 1]);
    for (kind, change) in changes {
        let whole = Vec::from_iter(large(kind, MEMBERS).engine.snapshot());
        for line in sizes.into_iter().flatten().map(change) {
            let (mut owner, mut other) =
                (Member::loaded(whole.clone()), Member::loaded(whole.clone()));
            let (watched, bytes) = (watch(&mut owner), owner.engine.memory_bytes());
            owner.say(&line);
            assert_eq!(owner.transact(&watched, &["PING"]), "nil", "{line}");
            owner.engine.discard();
            assert_eq!(owner.transact(&watched, &["PING"]), "[PONG]", "{line}, taken back");

            owner.say(&line);
            other.engine.apply(&owner.decide()).unwrap();
            assert_eq!(other.transact(&watched, &["PING"]), "nil", "{line}, at another member");
            assert!(owner.engine.memory_bytes() < bytes, "{line}");
            assert!(owner.contents() == other.contents(), "{line}");
        }
    }
}

#[test]
fn a_request_does_not_evict_a_key_that_it_has_taken_a_thousand_members_from() {
    let mut owner = large("zset", 1001);
    owner.say("EXPIRE seat 100");
    owner.decide();
    owner.context.max_memory_bytes = owner.engine.memory_bytes();
    owner.context.eviction = Eviction::Now;
    let before = owner.engine.memory_bytes();
    let after_pop = {
        owner.say("ZPOPMIN seat 1000");
        owner.engine.memory_bytes()
    };
    owner.engine.discard();
    // It fits only if the last member goes too.
    let fill = format!("SET other {}", "x".repeat(before - after_pop));
    assert!(owner.transact(&[], &["ZPOPMIN seat 1000", &fill]).starts_with("OOM"));
    assert_eq!(owner.say("ZCARD seat"), "1001");
}
