//! What the comparison with Redis cannot show of streams and of commands that wait.

use std::time::Duration;

use viewsync_engine::{Category, Command, MAX_VALUE_BYTES, Rules, Wait};

use crate::support::generator::signed;
use crate::support::{Member, NOW_MS};

/// Its stream has so many entries, and a group that has read none.
fn with_sales(count: usize) -> Member {
    let mut owner = Member::new();
    owner.say("XGROUP CREATE sales g 0 MKSTREAM");
    (1..=count).for_each(|it| drop(owner.say(&format!("XADD sales {it} seat {it}"))));
    owner.decide();
    owner
}

#[test]
fn ids_rise_though_the_next_owners_clock_is_behind_and_the_stream_has_been_emptied() {
    let mut owner = with_sales(0);
    assert_eq!(owner.say("XADD sales * seat 1"), format!("{NOW_MS}-0"));
    assert_eq!(owner.say("XADD sales MAXLEN 0 * seat 2"), format!("{NOW_MS}-1"));
    owner.decide();
    let mut next = Member::loaded(owner.engine.snapshot());
    next.context.now_ms -= 5000;
    assert_eq!(next.say("XADD sales * seat 3"), format!("{NOW_MS}-2"));
}

#[test]
fn a_pending_entry_is_taken_over_only_once_it_has_been_idle() {
    let mut owner = with_sales(1);
    owner.say("XREADGROUP GROUP g ann STREAMS sales >");
    owner.context.now_ms += 999;
    assert_eq!(owner.say("XAUTOCLAIM sales g bob 1000 0"), "[0-0 [] []]");
    assert_eq!(owner.say("XPENDING sales g - + 9"), "[[1-0 ann 999 1]]");
    owner.context.now_ms += 1;
    assert_eq!(owner.say("XAUTOCLAIM sales g bob 1000 0"), "[0-0 [[1-0 [seat 1]]] []]");
    assert_eq!(
        owner.say("XINFO CONSUMERS sales g"),
        "[[name ann pending 0 idle 1000 inactive 1000] [name bob pending 1 idle 0 inactive 0]]"
    );
}

#[test]
fn a_consumer_that_finds_nothing_writes_once_a_second_at_most() {
    let mut owner = with_sales(0);
    let writes = (0..30).filter(|_| {
        owner.context.now_ms += 100;
        assert_eq!(owner.say("XREADGROUP GROUP g ann STREAMS sales >"), "nil");
        owner.engine.seal().is_some()
    });
    assert_eq!(writes.count(), 3);
}

#[test]
fn a_full_group_can_be_drained_but_not_filled_further_by_deliveries() {
    let (empty, mut owner) = (with_sales(0).engine.memory_bytes(), with_sales(1000));
    owner.context.max_memory_bytes = owner.engine.memory_bytes();
    assert!(owner.say("XADD sales * seat 0").starts_with("OOM"));
    assert!(owner.say("XREADGROUP GROUP g ann STREAMS sales >").starts_with("OOM"));
    let smuggling = ["XREADGROUP GROUP g ann COUNT 1 STREAMS sales >", "SET k v"];
    assert!(owner.transact(&[], &smuggling).starts_with("OOM"));
    for it in 1..=1000 {
        let delivered = owner.say("XREADGROUP GROUP g ann COUNT 1 STREAMS sales >");
        assert_eq!(delivered, format!("[[sales [[{it}-0 [seat {it}]]]]]"));
        assert_eq!(
            owner.transact(&[], &[&format!("XACK sales g {it}"), &format!("XDEL sales {it}")]),
            "[1 1]"
        );
    }
    owner.say("XGROUP DELCONSUMER sales g ann");
    assert_eq!(owner.engine.memory_bytes(), empty);
}

#[test]
fn a_request_that_would_make_a_stream_in_format_7_has_no_effect() {
    let dump = with_sales(1).ask(&["DUMP", "sales"]).text;
    let mut owner = Member::new();
    owner.context.allows_streams = false;
    for reply in [
        owner.say("XGROUP CREATE sales g $ MKSTREAM"),
        owner.transact(&[], &["SET seat ann", "XADD sales * seat 1"]),
        owner.eval("redis.call('set', 'seat', 'ann') redis.pcall('xadd', 'sales', '*', 'a', 1)"),
        owner.ask(&[&b"RESTORE"[..], b"sales", b"0", &dump]).to_string(),
    ] {
        assert!(reply.starts_with("ERR this group is in format 7"), "{reply}");
    }
    assert_eq!(owner.engine.seal(), None);
}

#[test]
fn entries_names_and_work_have_limits() {
    let (mut owner, value) = (with_sales(250_000), "v".repeat(MAX_VALUE_BYTES));
    for (line, why) in [
        (format!("XADD sales * a {value} b {value}"), "ERR stream entry is larger than 2 MiB"),
        (format!("XGROUP CREATE sales {value:.8193} 0"), "ERR name of a consumer group"),
        (
            format!("XREADGROUP GROUP g {value:.8193} STREAMS sales >"),
            "ERR name of a consumer group",
        ),
        ("XREADGROUP GROUP g ann STREAMS sales >".into(), "ERR request takes too long"),
        ("XLOAD sales \u{5} x".into(), "ERR these are not the records"),
    ] {
        assert!(owner.say(&line).starts_with(why), "{line:.60}");
        assert_eq!(owner.engine.seal(), None);
    }
    assert_eq!(owner.say("XTRIM sales MAXLEN ~ 0"), "10000");
    assert_eq!(owner.say(&format!("XADD sales 300000 a {value}")), "300000-0");
    owner.decide();
    let mut copy = Member::loaded(owner.engine.snapshot());
    assert!(copy.say("XREVRANGE sales + - COUNT 1") == format!("[[300000-0 [a {value}]]]"));
}

#[test]
fn a_damaged_payload_is_refused_or_gives_a_stream_that_every_command_can_use() {
    let mut owner = with_sales(5);
    owner.transact(&[], &["XREADGROUP GROUP g ann COUNT 3 STREAMS sales >", "XDEL sales 2"]);
    let dump = owner.ask(&["DUMP", "sales"]).text;
    let (mut random, mut restored) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..20_000 {
        let mut value = dump[..dump.len() - 10].to_vec();
        let at = random.usize(1..value.len());
        value[at] = random.u8(..) >> random.u8(..8);
        restored += usize::from(
            owner.ask(&[&b"RESTORE"[..], b"k", b"0", &signed(&value), b"REPLACE"]).kind == b'+',
        );
        let lines = "XINFO STREAM k FULL,XREADGROUP GROUP g ann STREAMS k k 0 >,XAUTOCLAIM k g bob 0 0,XPENDING k g,\
            XADD k MAXLEN 1 * a 1,XINFO GROUPS k,DUMP k,XGROUP DELCONSUMER k g bob,XGROUP DESTROY k g";
        assert!(!owner.transact(&[], &Vec::from_iter(lines.split(','))).contains("internal error"));
        owner.engine.discard();
    }
    assert!((1000..19_000).contains(&restored), "{restored}");
}

#[test]
fn a_users_rules_apply_to_every_key_wherever_it_is() {
    let rules = Rules::encode("ann", [Category::Read, Category::Write], &["own".into()], &[]);
    for line in [
        "XREAD COUNT 1 STREAMS own KEY 0 0",
        "XREADGROUP GROUP streams streams NOACK STREAMS KEY >",
        "XGROUP CREATE KEY g 0",
        "XINFO STREAM KEY",
        "BLPOP own KEY 0",
        "BLMOVE own KEY LEFT LEFT 0",
        "BZMPOP 0 2 own KEY MIN",
    ] {
        for (key, is_allowed) in [("own", true), ("other", false)] {
            let line = line.replace("KEY", key);
            let words = Vec::from_iter(line.split(' ').map(str::as_bytes));
            assert_eq!(
                Rules(&rules)
                    .check(Command::resolve(&words).unwrap(), &words, &mut |_| Ok(()))
                    .is_ok(),
                is_allowed,
                "{line}"
            );
        }
    }
}

#[test]
fn a_probe_changes_nothing_and_finds_something_just_when_its_command_would() {
    for (line, write, found) in [
        ("BLMOVE a sales LEFT LEFT 1.5", "RPUSH a x", "WRONGTYPE"),
        ("BZMPOP 1.5 2 a b MAX", "ZADD b 1 x", "[b [[x 1]]]"),
        ("XREAD BLOCK 1500 STREAMS a sales $ $", "XADD sales 4 a 1", "[[sales [[4-0 [a 1]]]]]"),
        ("XREAD BLOCK 1500 STREAMS a sales $ $", "XADD a 1 a 1", "[[a [[1-0 [a 1]]]]]"),
        ("XREADGROUP GROUP g ann BLOCK 1500 STREAMS sales >", "XADD sales 4 a 1", "[[sales [[4-0"),
        (
            "XREADGROUP GROUP g ann BLOCK 1500 STREAMS sales >",
            "XGROUP SETID sales g 2",
            "[[sales [[3-0",
        ),
        ("XREADGROUP GROUP g ann BLOCK 1500 STREAMS sales >", "FLUSHALL", "NOGROUP"),
    ] {
        let (mut owner, words) =
            (with_sales(3), Vec::from_iter(line.split(' ').map(str::as_bytes)));
        owner.say("XGROUP SETID sales g $");
        let mut wait = Wait::of(Command::resolve(&words).unwrap(), &words).unwrap();
        assert_eq!(wait.timeout, Some(Duration::from_millis(1500)));
        assert!(wait.note_reply(owner.engine.execute(&owner.context, &words)), "{line}");
        for is_empty in [true, false] {
            owner.engine.seal();
            let probe = wait.probe.clone();
            assert_eq!(
                wait.note_reply(owner.engine.execute(&owner.context, &probe)),
                is_empty,
                "{line}"
            );
            assert_eq!(owner.engine.seal(), None);
            if is_empty {
                owner.say(write);
            }
        }
        assert!(owner.ask(&wait.words).to_string().starts_with(found), "{line}");
    }
}
