//! Owners, replicas and snapshots agree, whatever is in flight.

use std::collections::{BTreeSet, VecDeque};

use viewsync_engine::{COMMANDS, Command, Effect, MAX_PART_BYTES, MAX_VALUE_BYTES, Route, effects};

use crate::support::Member;
use crate::support::generator::{Generator, show};

#[test]
fn members_agree_through_refusals_discards_takeovers_and_joins() {
    let mut generator = Generator::new(1, true);
    let (mut owner, mut replica) = (Member::new(), Member::new());
    let mut in_flight = VecDeque::new();
    // Each is read only at the end, long after it was taken.
    let mut snapshots = Vec::new();
    let (mut seen, mut refusals) = (BTreeSet::new(), 0);
    for _ in 0..160_000 {
        match generator.random.u16(..1000) {
            0..5 => {
                owner.engine.discard();
                // Some of what was in doubt turns out to have been settled.
                for (decision, _) in in_flight.drain(..).take(generator.random.usize(..3)) {
                    let decision: Vec<u8> = decision;
                    owner.engine.apply(&decision).unwrap();
                    replica.engine.apply(&decision).unwrap();
                }
                assert_eq!(state(&mut owner), state(&mut replica));
                std::mem::swap(&mut owner, &mut replica);
            }
            5..8 => snapshots.push((owner.engine.snapshot(), state(&mut replica))),
            8..10 => replica = Member::loaded(owner.engine.snapshot()),
            10..12 => owner.context.expired_before_ms = generator.random.u64(..10_000_000_000_000),
            12..15 => drop(owner.engine.expire(&owner.context)),
            15..20 => owner.context.max_memory_bytes = generator.random.usize(..100_000),
            20..70 => {
                in_flight.extend(owner.engine.seal().map(|decision| (decision, state(&mut owner))))
            }
            70..120 => {
                let Some((decision, then)) = in_flight.pop_front() else { continue };
                owner.engine.settle();
                replica.engine.apply(&decision).unwrap();
                assert_eq!(state(&mut replica), then);
            }
            roll => {
                let words = match roll {
                    120..125 => generator.make("flush"),
                    125..200 => generator.make("scripted"),
                    250..300 => [generator.make("relayed"), generator.make("command")].concat(),
                    200..250 => generator.mistake(),
                    _ => generator.make("command"),
                };
                let before = owner.engine.unsealed_bytes();
                let is_refused = owner.ask(&words).text.starts_with(b"OOM");
                let command = Command::named(&words[0]).unwrap();
                assert!(!is_refused || owner.engine.unsealed_bytes() == before, "{}", show(&words));
                refusals += usize::from(is_refused);
                seen.insert(command.name);
            }
        }
    }
    for (snapshot, then) in snapshots {
        assert_eq!(state(&mut Member::loaded(snapshot)), then);
    }
    assert!(refusals > 500, "{refusals}");
    let untried =
        COMMANDS.iter().filter(|it| it.route != Route::Connection && !seen.contains(it.name));
    assert_eq!(Vec::from_iter(untried.map(|it| it.name)), ["time"]);
}

fn state(member: &mut Member) -> impl PartialEq + std::fmt::Debug + use<> {
    let engine = &member.engine;
    (
        engine.version(),
        engine.memory_bytes(),
        engine.key_count(),
        engine.next_deadline_ms(),
        member.contents(),
    )
}

#[test]
fn no_command_that_the_table_calls_a_read_makes_an_edit_and_nor_does_one_that_fails() {
    let (mut generator, mut owner) = (Generator::new(2, true), Member::new());
    for step in 0..30_000 {
        let words = if step % 4 == 0 { generator.mistake() } else { generator.make("command") };
        let may_write = owner.ask(&words).kind != b'-' && Command::named(&words[0]).unwrap().writes;
        assert!(owner.engine.seal().is_none() || may_write, "{}", show(&words));
    }
}

#[test]
fn a_claim_that_loses_makes_no_edit_even_to_one_that_is_unsettled() {
    let mut owner = Member::new();
    assert_eq!(owner.say("SET seat ann NX PX 1000"), "OK");
    assert!(owner.engine.seal().is_some());
    assert_eq!(owner.say("SET seat bob NX GET"), "ann");
    assert_eq!(owner.say("SET seat sold:bob IFEQ bob"), "nil");
    assert_eq!(owner.say("MSETNX free bob seat bob"), "0");
    assert_eq!(
        owner.eval("return redis.call('get', 'seat') == 'bob' and redis.call('del', 'seat')"),
        "nil"
    );
    assert_eq!(owner.engine.seal(), None);
}

#[test]
fn another_owners_decision_replaces_what_was_unsettled() {
    let (mut old, mut new) = (Member::new(), Member::new());
    old.say("MSET seat ann other ann");
    old.engine.seal();
    new.say("SET seat bob");
    old.engine.apply(&new.decide()).unwrap();
    assert_eq!((old.say("MGET seat other"), old.engine.in_flight()), ("[bob nil]".into(), 0));
}

#[test]
fn a_small_change_to_a_large_value_is_a_small_decision() {
    let mut owner = Member::new();
    for n in 0..20_000 {
        owner.transact(
            &[],
            &[
                &format!("HSET h {n} v"),
                &format!("ZADD z {n} {n}"),
                &format!("RPUSH l {n}"),
                "APPEND s 0123456789",
            ],
        );
    }
    owner.decide();
    for line in [
        "HSET h 7 w",
        "ZINCRBY z 1 7",
        "LSET l 7000 x",
        "APPEND s x",
        "EXPIRE s 9",
        "LTRIM l 9 99",
        "RENAME h g",
        "COPY z y",
    ] {
        owner.say(line);
        assert!(owner.decide().len() < 50, "{line}");
    }
}

#[test]
fn a_snapshot_of_large_values_comes_in_small_parts() {
    let mut owner = Member::new();
    let large = Vec::from_iter((0..MAX_VALUE_BYTES).map(|it| (it % 251) as u8));
    owner.ask(&[b"SET", &large[..8192], &large]);
    owner.ask(&[b"HSET", &large[1..8193], &large, &large]);
    (0..30_000).for_each(|n| drop(owner.say(&format!("RPUSH list {n}"))));
    owner.say("EXPIRE list 100");
    owner.decide();
    let parts = Vec::from_iter(owner.engine.snapshot());
    assert!(parts.len() > 48 && parts.iter().all(|part| part.len() <= MAX_PART_BYTES));
    assert!(state(&mut Member::loaded(parts)) == state(&mut owner));
}

#[test]
fn a_scan_gives_each_lasting_key_once_though_keys_and_owners_change() {
    for (add, remove, scan) in [("INCR", "DEL", "SCAN"), ("SADD set", "SREM set", "SSCAN set")] {
        let mut owner = Member::new();
        for n in 0..2000 {
            owner.transact(&[], &[&format!("{add} lasting:{n}"), &format!("{add} passing:{n}")]);
        }
        let (mut cursor, mut listed, mut changes) = ("0".to_string(), Vec::new(), 0..);
        loop {
            let mut page = owner
                .ask(&Vec::from_iter(format!("{scan} {cursor} MATCH l* COUNT 200").split(' ')))
                .items;
            assert!(page[1].items.len() <= 200);
            listed.append(&mut page[1].items);
            cursor = page[0].to_string();
            if cursor == "0" {
                break;
            }
            for n in changes.by_ref().take(90) {
                owner.transact(
                    &[],
                    &[&format!("{remove} passing:{n}"), &format!("{add} new:{}", n / 2)],
                );
            }
            owner.decide();
            owner = Member::loaded(owner.engine.snapshot());
        }
        assert_eq!((listed.len(), BTreeSet::from_iter(&listed).len()), (2000, 2000));
    }
}

#[test]
fn small_hashes_and_sets_are_listed_in_the_order_that_redis_gives_on_every_member() {
    let mut owner = Member::new();
    owner.transact(
        &[],
        &["HSET h z 1 a 2 m 3 b 4", "HSET h a 5", "SADD names z a m", "SADD numbers 10 -1 9"],
    );
    owner.decide();
    for mut member in [Member::loaded(owner.engine.snapshot()), owner] {
        let replies = member
            .transact(&[], &["HSET h c 6", "HGETALL h", "SMEMBERS names", "SMEMBERS numbers"]);
        assert_eq!(replies, "[1 [z 1 a 5 m 3 b 4 c 6] [z a m] [-1 9 10]]");
    }
}

#[test]
fn sampling_gives_distinct_members_evenly_and_pops_what_it_gives() {
    let mut owner = Member::new();
    owner.say("SADD set 0 1 2 3 4 5 6 7 8 9");
    let mut counts = [0; 10];
    for _ in 0..2000 {
        let drawn = BTreeSet::from_iter(owner.ask(&["SRANDMEMBER", "set", "5"]).items);
        assert_eq!(drawn.len(), 5);
        drawn.iter().for_each(|it| counts[it.to_string().parse::<usize>().unwrap()] += 1);
    }
    assert!(counts.iter().all(|count| (900..1100).contains(count)), "{counts:?}");
    let parts = [
        owner.ask(&["SPOP", "set", "4"]).items,
        vec![owner.ask(&["SPOP", "set"])],
        owner.ask(&["SMEMBERS", "set"]).items,
    ];
    assert_eq!((parts.concat().len(), BTreeSet::from_iter(parts.concat()).len()), (10, 10));
    let pairs = owner.transact(
        &[],
        &["HSET h f v", "HRANDFIELD h -2 WITHVALUES", "ZADD z 7 m", "ZRANDMEMBER z 2 WITHSCORES"],
    );
    assert_eq!(pairs, "[1 [f v f v] 1 [m 7]]");
}

#[test]
fn a_decision_says_what_it_touched_and_published_in_order() {
    let mut owner = Member::new();
    owner.say("SET hold ann PX 5");
    owner.decide();
    owner.context.expired_before_ms += 6;
    owner.context.author = Some(7);
    let replies = owner.transact(
        &[],
        &[
            "HSET h a 1 b 2",
            "PUBLISH heard hello",
            "GET hold",
            "RENAME h g",
            "HDEL g a b",
            "SET k v",
            "FLUSHDB",
        ],
    );
    assert_eq!(replies, "[2 1 nil OK 2 OK OK]");
    let (decision, mut told) = (owner.decide(), Vec::new());
    effects(&decision, |effect| told.push(effect)).unwrap();
    let published = Effect::Published { channel: b"heard", message: b"hello", is_sharded: false };
    let changed =
        |key: &'static str, event| Effect::Changed { key: key.as_bytes(), event, author: Some(7) };
    assert_eq!(
        told,
        [
            changed("h", "hset"),
            published,
            Effect::Changed { key: b"hold", event: "expired", author: None },
            changed("h", "rename_from"),
            changed("g", "rename_to"),
            changed("g", "hdel"),
            changed("g", "del"),
            changed("k", "set"),
            Effect::Flushed
        ]
    );
}

#[test]
fn a_hash_that_shrinks_after_a_snapshot_is_listed_in_order_of_arrival() {
    let mut owner = Member::new();
    owner.eval("for n = 1, 600 do redis.call('hset', 'queue', n, 'waits') end");
    owner.decide();
    for mut member in [Member::loaded(owner.engine.snapshot()), owner] {
        member.eval("for n = 1, 594 do redis.call('hdel', 'queue', n) end");
        assert_eq!(member.say("HKEYS queue"), "[595 596 597 598 599 600]");
    }
}

#[test]
fn a_union_adds_scores_in_the_order_that_redis_does() {
    let mut owner = Member::new();
    owner.transact(&[], &["ZADD a 0.1 m 0 x 0 y", "ZADD b 0.2 m 0 x", "ZADD c 0.3 m"]);
    assert_eq!(owner.say("ZUNION 3 a b c WITHSCORES"), "[x 0 y 0 m 0.6]");
}
