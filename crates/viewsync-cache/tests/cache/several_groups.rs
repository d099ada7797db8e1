//! Transactions, scripts and listings, where groups divide the keys by slot.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::fleet::Fleet;

/// The tag `{b}` is in group `g`, and `{a}` in `h`. s2 is in neither.
pub fn two_groups() -> Fleet {
    let fleet = Fleet::start(3, "groups.g.roster = ['s0']\ngroups.h.roster = ['s1']");
    fleet.until(0..2, "state=serving");
    fleet
}

#[test]
fn a_request_across_groups_has_no_effect_unless_it_is_mget_del_or_exists() {
    two_groups().client(2).transcript(
        "
        MSET {a}1 x {b}1 y => CROSSSLOT...
        EVAL redis.call('set',KEYS[1],1) 2 {a}1 {b}1 => CROSSSLOT...
        EVAL redis.call('set',KEYS[1],1)redis.call('set','{b}1',1) 1 {a}1 => CROSSSLOT...
        MULTI => OK
        SET {a}1 x => QUEUED
        SET {b}1 y => QUEUED
        EXEC => CROSSSLOT...
        EXISTS {a}1 {b}1 => :0
        MSET {a}1 x {a}2 y => OK
        SET {b}1 z => OK
        MGET {a}2 {b}1 {b}2 {a}1 => y,z,nil,x
        EXISTS {a}1 {b}1 {a}1 {b}2 => :3
        DEL {a}1 {b}1 {b}2 => :2
        ",
    );
}

#[test]
fn a_transaction_runs_whole_and_only_if_its_watches_hold() {
    let fleet = two_groups();
    let (mut ann, mut bob) = (fleet.client(2), fleet.client(0));
    let buy = ["MULTI", "SET {a}seat ann", "INCR {a}sold", "EXEC"];
    ann.transcript("WATCH {a}seat => OK");
    bob.transcript("SET {a}seat bob => OK");
    assert_eq!(ann.pipeline(buy)[3], "nil");
    assert_eq!(ann.pipeline([&["WATCH {a}seat {b}seat"], &buy[..]].concat())[4], "nil");
    assert!(ann.pipeline([&["WATCH {b}seat"], &buy[..]].concat())[4].starts_with("CROSSSLOT"));
    assert!(
        ann.pipeline(["MULTI", "INCR {a}sold", "NONSENSE", "EXEC"])[3].starts_with("EXECABORT")
    );
    assert_eq!(ann.pipeline(["MULTI", "INCR {a}sold", "DISCARD"])[2], "OK");
    assert_eq!(ann.pipeline([&["WATCH {a}seat"], &buy[..]].concat())[4], "OK,:1");
}

#[test]
fn a_transaction_of_8_mib_is_forwarded_and_one_beyond_the_limit_has_no_effect() {
    let fleet =
        Fleet::start(4, "groups.g.roster = ['s0', 's1', 's2']\nsettings.evict_after_ms = 5000");
    fleet.until(0..3, "members=3");
    let (mut client, value) = (fleet.client(3), "v".repeat(1 << 20));
    let mut write = |keys: std::ops::Range<usize>| {
        client.pipeline(
            ["MULTI".into()].into_iter().chain(keys.map(|key| format!("SET {key} {value}"))),
        );
        client.say("EXEC")
    };
    assert_eq!(write(0..8), ["OK"; 8].join(","));
    assert!(write(10..27).starts_with("EXECABORT"));
    client.transcript("DBSIZE => :8");
    assert_eq!(client.say("MGET 0 1 2 3 4 5 6 7"), [&value[..]; 8].join(","));
}

#[test]
fn listings_and_scripts_cover_every_group() {
    let fleet = two_groups();
    let (mut client, keys) =
        (fleet.client(2), BTreeSet::from_iter((0..100).map(|it| format!("k{it}"))));
    client.pipeline(keys.iter().map(|key| format!("SET {key} v")));
    assert_eq!(BTreeSet::from_iter(client.say("KEYS *").split(',').map(String::from)), keys);
    let (mut cursor, mut scanned) = (None, Vec::new());
    while cursor.as_deref() != Some("0") {
        // A cursor is good at any server.
        let page = fleet
            .client(scanned.len() % 3)
            .say(&format!("SCAN {}", cursor.as_deref().unwrap_or("0")));
        let mut words = page.split_terminator(',').map(String::from);
        cursor = words.next();
        scanned.extend(words);
    }
    scanned.sort();
    assert!(scanned.iter().eq(&keys));

    let digest = client.say("SCRIPT LOAD return(7)");
    client.transcript(&format!(
        "
        EVALSHA {digest} 1 {{a}} => :7
        EVALSHA {digest} 1 {{b}} => :7
        SCRIPT EXISTS {digest} other => :1,:0
        DBSIZE => :100
        RANDOMKEY => k...
        FLUSHDB => OK
        DBSIZE => :0
        RANDOMKEY => nil
        "
    ));
}

#[test]
fn a_script_lists_counts_or_flushes_keys_only_if_its_group_has_them_all() {
    two_groups().client(2).transcript(
        "
        SET {a}1 x => OK
        SET {b}1 y => OK
        EVAL redis.call('del',KEYS[1])redis.pcall('keys','*') 1 {a}1 => CROSSSLOT...
        EVAL redis.call('flushdb') 0 => CROSSSLOT...
        EVAL redis.call('dbsize') 0 => CROSSSLOT...
        EVAL redis.call('randomkey') 0 => CROSSSLOT...
        EVAL redis.call('scan',0) 0 => CROSSSLOT...
        EVAL redis.call('keys','{b}*') 1 {a}1 => CROSSSLOT...
        EVAL return(redis.call('keys','{a}*')) 1 {a}1 => {a}1
        EVAL return(redis.call('scan',0,'match','{b}*')[2]) 1 {b}1 => {b}1
        ",
    );
    let fleet = Fleet::start(1, "groups.g = { roster = ['s0'], app.prefix = 'g:' }");
    fleet.until([0], "state=serving");
    fleet.client(0).transcript("SET g:1 x => OK \n EVAL return(redis.call('dbsize')) 0 => :1");
}

#[test]
fn runaway_scripts_in_many_groups_do_not_run_back_to_back() {
    let groups =
        (0..16).map(|it| format!("groups.g{it} = {{ roster = ['s0'], app.prefix = '{it}:' }}\n"));
    let fleet = Fleet::start(1, &String::from_iter(groups));
    fleet.until_ready([0]);
    let (mut runaway, mut bystander) = (fleet.client(0), fleet.client(0));
    runaway.pipeline((0..16).map(|it| format!("EVAL return 1 {it}:key")));
    let mut silence = Duration::ZERO;
    let scripts =
        (0..16).map(|it| format!("EVAL repeat(redis.call)('get',KEYS[1])until(false) 1 {it}:key"));
    let scripts = std::thread::spawn(move || runaway.pipeline(scripts));
    while !scripts.is_finished() {
        let asked = Instant::now();
        bystander.transcript("PING => PONG");
        silence = silence.max(asked.elapsed());
        std::thread::sleep(Duration::from_millis(1));
    }
    assert!(silence < 8 * Duration::from_millis(80), "{silence:?}");
    assert!(scripts.join().unwrap().iter().all(|it| it.starts_with("ERR request takes too long")));
}

#[test]
fn a_watch_that_is_refused_for_its_size_lets_no_transaction_run() {
    let fleet = two_groups();
    for bytes in [9 << 10, 17 << 20] {
        let watch = format!("WATCH seat {}", "k".repeat(bytes));
        let replies = fleet.client(2).pipeline([&watch, "MULTI", "SET seat ann", "EXEC"]);
        assert!(replies[0].starts_with("ERR"), "{replies:?}");
        assert_eq!(replies[3], "nil");
    }
}

#[test]
fn wait_speaks_of_every_group_that_was_written_to() {
    let fleet = Fleet::start(3, "groups.g.roster = ['s0']\ngroups.h.roster = ['s0', 's1', 's2']");
    fleet.until(0..3, "members=3");
    fleet.client(0).transcript(
        "SET {b} ann => OK \n GET {a} => nil \n WAIT 1 0 => :0 \n SET {a} ann => OK \n WAIT 1 0 => :0",
    );
}
