//! A request that passes a limit is refused whole.

use viewsync_engine::{Category, MAX_KEY_BYTES, MAX_VALUE_BYTES, MAX_WRITE_BYTES, Rules};

use crate::support::Member;

#[track_caller]
fn assert_refused(owner: &mut Member, lines: &[&str], why: &str) {
    owner.engine.seal();
    let before = (owner.contents(), owner.engine.memory_bytes(), owner.engine.version());
    let reply = owner.transact(&[], &[&["SET first write"], lines].concat());
    assert!(reply.starts_with(why), "{reply:.200}");
    assert_eq!(owner.engine.seal(), None);
    assert!(before == (owner.contents(), owner.engine.memory_bytes(), owner.engine.version()));
}

#[test]
fn keys_and_values_are_taken_up_to_their_limits() {
    let (mut owner, key, value) =
        (Member::new(), "k".repeat(MAX_KEY_BYTES), "v".repeat(MAX_VALUE_BYTES));
    assert_eq!(owner.say(&format!("SET {key} {value}")), "OK");
    assert_refused(&mut owner, &[&format!("GET {key}k")], "ERR key is larger than 8 KiB");
    for line in [
        &format!("HSET h f {value}v"),
        &format!("APPEND {key} v"),
        "SETRANGE s 1048576 v",
        "EVAL redis.pcall('set','s',('v'):rep(2^20+1)) 0",
    ] {
        assert_refused(&mut owner, &[line], "ERR value is larger than 1 MiB");
    }
}

#[test]
fn a_transaction_or_a_script_can_write_8_mib() {
    let (mut owner, mut replica, value) =
        (Member::new(), Member::new(), "v".repeat(MAX_VALUE_BYTES));
    let lines =
        Vec::from_iter((0..=MAX_WRITE_BYTES / MAX_VALUE_BYTES).map(|n| format!("SET {n} {value}")));
    let lines = Vec::from_iter(lines.iter().map(String::as_str));
    assert_refused(&mut owner, &lines, "ERR request writes more than 12 MiB");
    assert_eq!(owner.transact(&[], &lines[..8]), "[OK OK OK OK OK OK OK OK]");
    assert_eq!(
        owner.eval("for n = 1, 8 do redis.call('set', 'large' .. n, tostring(n):rep(2^20)) end"),
        "nil"
    );
    assert_eq!(
        owner.eval(
            "local v = ('v'):rep(128) for n = 1, 2^16 do redis.call('set', 'small' .. n, v) end"
        ),
        "nil"
    );
    replica.engine.apply(&owner.decide()).unwrap();
    assert_eq!(replica.engine.key_count(), 16 + 65_536);
}

#[test]
fn a_reply_or_a_task_that_is_too_large_is_refused() {
    let mut owner = Member::new();
    owner.transact(
        &[],
        &["SETRANGE s 1048575 v", "SADD set member", &format!("SET {} v", "a".repeat(8000))],
    );
    assert_eq!(owner.ask(&[&["MGET"][..], &["s"; 15]].concat()).items.len(), 15);
    assert_refused(&mut owner, &[&format!("MGET{}", " s".repeat(100_000))], "ERR reply is larger");
    assert_refused(
        &mut owner,
        &["SRANDMEMBER set -9223372036854775807"],
        "ERR request takes too long",
    );
    assert_refused(
        &mut owner,
        &[&*format!("KEYS *{}b", "a".repeat(4000)); 3],
        "ERR request takes too long",
    );
}

#[test]
fn a_full_group_refuses_only_what_would_grow_it() {
    let mut owner = Member::new();
    owner.transact(&[], &["SET first write", "HSET h a 1 b 2", "SET seat ann"]);
    owner.context.max_memory_bytes = owner.engine.memory_bytes() / 2;
    for line in [
        "SET new v",
        "HSET h c 3",
        "APPEND seat e",
        "COPY h g",
        "EVAL redis.pcall('set','new','v') 0",
        "SCRIPT LOAD return",
    ] {
        assert_refused(&mut owner, &[line], "OOM ");
    }
    assert_eq!(
        owner.transact(&[], &["SET seat bob", "EXPIRE seat 9", "HDEL h a", "GET seat"]),
        "[OK 1 1 bob]"
    );
    assert_eq!(owner.transact(&[], &["DEL h", "SET new v"]), "[1 OK]");
    owner.say("DEL first seat new");
    assert_eq!(owner.engine.memory_bytes(), 0);
}

#[test]
fn large_values_are_left_for_the_caller_to_free() {
    for (line, is_large) in
        [("DEL small", false), ("DEL large", true), ("SET large v", true), ("FLUSHDB", true)]
    {
        let (mut owner, mut replica) = (Member::new(), Member::new());
        owner.transact(&[], &["RPUSH small v", &format!("RPUSH large{}", " v".repeat(1000)), line]);
        replica.engine.apply(&owner.decide()).unwrap();
        assert_eq!(
            [owner, replica].map(|mut it| it.engine.take_garbage().is_some()),
            [is_large; 2]
        );
    }
}

#[test]
fn a_long_key_counts_once_however_many_members_it_has() {
    let (mut owner, rename) = (Member::new(), format!("RENAME s {}", "k".repeat(8000)));
    owner.context.max_memory_bytes = 1 << 20;
    owner.eval("for n = 1, 1000 do redis.call('sadd', 's', n) end");
    assert_eq!(owner.transact(&[], &[&rename]), "[OK]");
}

#[test]
fn loaded_scripts_have_a_share_and_a_readers_displace_nothing() {
    let mut owner = Member::new();
    owner.context.max_memory_bytes = 32 << 20;
    let load = |owner: &mut Member, number: usize| {
        owner.say(&format!("SCRIPT LOAD return({number})--{}", "x".repeat(100_000)))
    };
    let reader = Rules::encode("ann", [Category::Read, Category::Script], &[], &[]);
    owner.engine.act_as(Some(Rules(&reader)));
    for number in 0..40 {
        let digest = load(&mut owner, number);
        assert_eq!(owner.say(&format!("EVALSHA_RO {digest} 0")), number.to_string());
    }
    assert!((900_000..=1 << 20).contains(&owner.engine.memory_bytes()));
    owner.engine.act_as(None);
    let kept = (40..80).take_while(|it| !load(&mut owner, *it).contains("OOM")).count();
    assert_eq!(kept, 10);

    assert_eq!(owner.say("SCRIPT FLUSH"), "OK");
    (0..30).for_each(|it| assert_eq!(owner.say(&format!("SETRANGE {it} 1048575 v")), "1048576"));
    owner.engine.act_as(Some(Rules(&reader)));
    let before = owner.engine.memory_bytes();
    assert_eq!((load(&mut owner, 0).len(), owner.engine.memory_bytes()), (40, before));
}

#[test]
fn a_users_scan_gives_each_of_its_keys_once_and_depends_on_no_others_name() {
    let rules = Rules::encode("ann", [Category::Read], &["own:*".into()], &[]);
    let pages = |own: usize, other: &str, count: usize| {
        let mut owner = Member::new();
        (0..own).for_each(|it| _ = owner.say(&format!("SET own:{it} v")));
        (0..20_000).for_each(|it| _ = owner.say(&format!("SET {other}:{it} v")));
        owner.engine.act_as(Some(Rules(&rules)));
        let (mut pages, mut cursor) = (Vec::new(), "0".to_owned());
        while pages.is_empty() || cursor != "0" {
            let page = owner.say(&format!("SCAN {cursor} COUNT {count}")).replace(['[', ']'], " ");
            cursor = page.split_whitespace().next().unwrap().into();
            pages.push(page);
        }
        assert!(!owner.say(&format!("SCAN {}", u64::MAX)).contains("own"));
        pages
    };
    for (own, count) in [(0, 1), (5, 1), (300, 1), (300, 7), (5000, 100), (5000, 100_000)] {
        let seen = pages(own, "voucher", count);
        assert_eq!(seen, pages(own, "card", count));
        let mut keys = Vec::from_iter(seen.iter().flat_map(|it| it.split_whitespace().skip(1)));
        assert_eq!(keys.len(), own);
        keys.sort_unstable();
        keys.dedup();
        assert_eq!(keys.len(), own);
    }
}
