//! `EXEC` and `WATCH`.

use viewsync_engine::{Context, Version};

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
