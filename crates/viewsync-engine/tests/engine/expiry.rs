//! Keys expire by the times that the owner is given, and by nothing else.

use viewsync_engine::Context;

use crate::support::{Member, NOW_MS};

#[test]
fn a_key_lasts_to_the_end_of_its_last_millisecond() {
    let mut owner = Member::new();
    owner.say("SET seat ann PX 100");
    assert_eq!(owner.engine.next_deadline_ms(), Some(NOW_MS + 100));
    owner.context = Context::at(NOW_MS + 100);
    assert_eq!((owner.engine.expire(&owner.context), owner.say("PTTL seat")), (0, "0".into()));
    owner.context = Context::at(NOW_MS + 101);
    assert_eq!(owner.say("SET seat bob NX"), "OK");
}

#[test]
fn a_key_that_was_seen_to_be_gone_stays_gone_under_an_owner_with_a_slower_clock() {
    for read in [
        "GET seat",
        "EXISTS seat",
        "KEYS *",
        "SCAN 0",
        "RANDOMKEY",
        "SINTERCARD 1 seat",
        "EVAL return(redis.call('ttl','seat')) 0",
    ] {
        let (mut fast, mut slow) = (Member::new(), Member::new());
        fast.say("SET seat ann PX 100");
        slow.engine.apply(&fast.decide()).unwrap();
        fast.context = Context::at(NOW_MS + 101);
        fast.say(read);
        assert_eq!(slow.say("GET seat"), "ann");
        slow.engine.apply(&fast.decide()).unwrap();
        assert_eq!(slow.say("GET seat"), "nil", "{read}");
    }
}

#[test]
fn deadlines_are_set_by_the_later_clock_and_enforced_by_the_earlier() {
    let mut owner = Member::new();
    owner.context.now_ms += 5000;
    owner.say("SET relative ann PX 100");
    owner.say(&format!("SET absolute ann PXAT {}", NOW_MS + 100));
    assert_eq!(owner.say("PEXPIRETIME relative"), (NOW_MS + 5100).to_string());
    assert_eq!(owner.say("PTTL relative"), "5000");
    assert_eq!(owner.say("MGET relative absolute"), "[ann ann]");
    owner.context.expired_before_ms += 5000;
    assert_eq!(owner.say("MGET relative absolute"), "[ann nil]");
    assert_eq!(owner.transact(&[], &["EXPIRE relative 0", "GET relative"]), "[1 nil]");
}

#[test]
fn many_keys_that_expire_together_free_their_room_in_small_decisions() {
    let (mut owner, mut replica) = (Member::new(), Member::new());
    owner.transact(&[], &["SET later v PX 2000", "SET kept v PX 1", "PERSIST kept"]);
    let lasting = owner.engine.memory_bytes();
    (0..50_000).for_each(|n| drop(owner.say(&format!("SET hold:{n} v PX {}", 1 + n % 3))));
    replica.engine.apply(&owner.decide()).unwrap();
    while owner.engine.expire(&Context::at(NOW_MS + 1000)) > 0 {
        let decision = owner.decide();
        assert!(decision.len() < 20 << 10);
        replica.engine.apply(&decision).unwrap();
    }
    for engine in [owner.engine, replica.engine] {
        assert_eq!(
            (engine.key_count(), engine.memory_bytes(), engine.next_deadline_ms()),
            (2, lasting, Some(NOW_MS + 2000))
        );
    }
}

/// Half a word that equals xxh3's public secret is multiplied by zero, and the other half is only added.
fn colliding_key(number: u32) -> Vec<u8> {
    let mut key = vec![b'k'; 8 << 10];
    key[..8].copy_from_slice(&[[0xb8, 0xfe, 0x6c, 0x39], number.to_le_bytes()].concat());
    key[64..72]
        .copy_from_slice(&[[0x7c, 0x01, 0x81, 0x2c], (100_000 - number).to_le_bytes()].concat());
    key
}

#[test]
fn more_keys_with_one_hash_than_a_request_may_write_expire_in_small_decisions() {
    let (mut first, mut next) = (Member::new(), Member::new());
    for number in 0..1600 {
        first
            .engine
            .execute(&first.context, &[&b"SET"[..], &colliding_key(number), b"v", b"PX", b"1"]);
        next.engine.apply(&first.decide()).unwrap();
    }
    let page = first.engine.execute(&first.context, &[&b"SCAN"[..], b"0", b"TYPE", b"set"]);
    assert_eq!(page, b"*2\r\n$1\r\n0\r\n*0\r\n", "one page covers them only if they have one hash");
    while next.engine.expire(&Context::at(NOW_MS + 1000)) > 0 {
        assert!(next.decide().len() < 1 << 20);
    }
    assert_eq!(next.engine.key_count(), 0);
}
