//! What the commands do when nothing fails.

use crate::fleet::{Fleet, at_each_stage, eventually};

/// s3 is in no group, and so forwards everything.
const THREE_OF_FOUR: &str = "groups.g.roster = ['s0', 's1', 's2']";

#[test]
fn every_server_answers_as_redis_would() {
    let fleet = Fleet::start(4, THREE_OF_FOUR);
    for server in 0..4 {
        fleet.client(server).transcript(
            "
            GET a => nil
            SET a 1 XX => nil
            SET a ann NX => OK
            SET a bob NX => nil
            SET a bob NX GET => ann
            set a cy xx get => ann
            SETNX a dee => :0
            SETNX b dee => :1
            MGET a none b a => cy,nil,dee,cy
            MGET a => cy
            EXISTS a none b a => :3
            INCR a => ERR value is not an integer...
            INCR n => :1
            INCRBY n 10 => :11
            DECR n => :10
            DECRBY n 15 => :-5
            SET n 9223372036854775807 => OK
            INCR n => ERR increment or decrement would overflow
            SET n 007 => OK
            INCR n => ERR value is not an integer...
            TTL none => :-2
            TTL a => :-1
            EXPIRE none 10 => :0
            EXPIRE a 9500 => :1
            TTL a => :9...
            SET a cy => OK
            TTL a => :-1
            SET n 1 EX 7500 => OK
            INCR n => :2
            PTTL n => :7...
            EXPIRE n -1 => :1
            EXISTS n => :0
            SET a x NX XX => ERR syntax error
            SET a x EX 1 PX 1 => ERR syntax error
            SET a x EX => ERR syntax error
            SET a x EX 0 => ERR invalid expire time...
            SET a x EX 9223372036854775807 => ERR invalid expire time...
            SET a x PX soon => ERR value is not an integer...
            GET => ERR wrong number of arguments...
            LPUSH a x => WRONGTYPE...
            PEER nonsense => ERR unsupported command...
            DEL a b none a => :2
            PING => PONG
            ",
        );
    }
}

#[test]
fn the_largest_key_and_value_fit_and_no_larger() {
    let fleet = Fleet::start(4, THREE_OF_FOUR);
    let (key, old, new) = ("k".repeat(8 << 10), "o".repeat(1 << 20), "n".repeat(1 << 20));
    let (many, huge) = (" big".repeat(17), new.repeat(16));
    fleet.client(3).transcript(&format!(
        "
        SET {key} {old} => OK
        SET {key} {new} GET => {old}
        SET {key}k v => ERR key is larger...
        SET big {new}n => ERR value is larger...
        SET big {huge} => ERR command is larger...
        SET big {new} => OK
        MGET{many} => ERR reply is larger...
        GET {key} => {new}
        "
    ));
}

#[test]
fn a_pipeline_keeps_the_order_of_each_key() {
    let fleet = Fleet::start(4, THREE_OF_FOUR);
    let (mut commands, mut expected) = (Vec::new(), Vec::new());
    for round in 1..=20 {
        commands.extend((0..300).map(|key| format!("INCR {key}")));
        expected.extend((0..300).map(|_| format!(":{round}")));
        commands.push("MGET 0 299 0".into());
        expected.push(format!("{round},{round},{round}"));
    }
    assert_eq!(fleet.client(3).pipeline(commands), expected);
}

#[test]
fn a_pipeline_keeps_a_keys_reads_and_writes_in_order() {
    let fleet = Fleet::start(4, THREE_OF_FOUR);
    let (mut client, mut random) = (fleet.client(3), fastrand::Rng::with_seed(1));
    let mut counts = [0; 40];
    let show = |count| if count == 0 { "nil".into() } else { format!("{count}") };
    for _ in 0..300 {
        let step = |_| {
            let (key, other) = (random.usize(..counts.len()), random.usize(..counts.len()));
            match random.u8(..3) {
                0 => (format!("GET {key}"), show(counts[key])),
                1 => {
                    let both = format!("{},{}", show(counts[key]), show(counts[other]));
                    (format!("MGET {key} {other}"), both)
                }
                _ => {
                    counts[key] += 1;
                    (format!("INCR {key}"), format!(":{}", counts[key]))
                }
            }
        };
        let (commands, expected): (Vec<_>, Vec<_>) = (0..150).map(step).unzip();
        assert_eq!(client.pipeline(commands), expected);
    }
}

#[test]
fn expired_keys_leave_every_member_without_being_read() {
    let fleet = Fleet::start(4, THREE_OF_FOUR);
    let mut client = fleet.client(0);
    client.transcript("SET kept v EX 9000 => OK");
    assert_eq!(client.pipeline((0..100).map(|key| format!("SET {key} v PX 50"))), ["OK"; 100]);
    fleet.until(0..3, ",keys=1,");
    client.transcript("SET 0 again NX => OK \n GET kept => v");
}

#[test]
fn a_full_group_refuses_only_writes_that_would_grow_it() {
    at_each_stage(fill_a_group);
}

fn fill_a_group(stage: &str) {
    let toml = format!("{THREE_OF_FOUR}\ngroups.g.app.max_memory_mib = 1\n{stage}");
    let fleet = Fleet::start(4, &toml);
    let (mut client, value) = (fleet.client(3), "v".repeat(100 << 10));
    for key in 0..10 {
        client.transcript(&format!("SET {key} {value} => OK"));
    }
    client.transcript(&format!(
        "
        SET 10 {value} => OOM...
        EXISTS 10 => :0
        SET 0 {value} NX => nil
        SET 0 w{} => OK
        DEL 1 => :1
        SET 10 {value} => OK
        ",
        &value[1..]
    ));
}

#[test]
fn keys_are_spread_over_the_groups_with_the_longest_prefix() {
    let fleet = Fleet::start(
        3,
        "tls.dir = 'certs'
         groups.a = { roster = ['s0'], app.prefix = 'seat:' }
         groups.b = { roster = ['s1'], app.prefix = 'seat:' }
         groups.c = { roster = ['s2'], app.prefix = 's' }",
    );
    let mut client = fleet.client(2);
    assert_eq!(client.pipeline((0..100).map(|seat| format!("SET seat:{seat} v"))), ["OK"; 100]);
    client.transcript("SET session v => OK \n SET other v => ERR no group...");
    let keys = |server| {
        let info = fleet.client(server).say("INFO");
        info.split([',', '=']).skip_while(|word| *word != "keys").nth(1).unwrap().parse::<u32>()
    };
    let [a, b, c] = [0, 1, 2].map(|server| keys(server).unwrap());
    assert!(a > 25 && b > 25 && a + b == 100 && c == 1, "{a} {b} {c}");
}

#[test]
fn a_reload_moves_a_group_onto_another_server() {
    let fleet = Fleet::start(4, THREE_OF_FOUR);
    fleet.client(3).transcript("SET seat ann => OK");
    let reload = |roster: &str| {
        fleet.configure(&format!("groups.g.roster = [{roster}]"));
        (0..4).for_each(|server| fleet.signal(server, "HUP"));
    };
    fleet.until(0..3, "members=3");
    reload("'s0', 's1', 's2', 's3'");
    fleet.until(0..4, "members=4,keys=1,");
    reload("'s1', 's2', 's3'");
    fleet.until(1..4, "members=3");
    let mut former_member = fleet.client(0);
    eventually("s0 to leave", || !former_member.say("INFO").contains("group_g"));
    former_member.transcript("GET seat => ann");
}
