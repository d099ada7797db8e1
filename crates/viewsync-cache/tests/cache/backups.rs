//! `backup` and `restore`, as an operator runs them.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::fleet::*;

const GROUPS: &str = "groups.g.roster = ['s0', 's1', 's2']\nauto_init = false\n\
                      groups.h = { roster = ['s1'], app.prefix = 'h:' }";
const SECURED: &str = "tls.dir = 'certs'\nauth.operator_token_file = 'operator.token'";
const SAMPLE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../viewsync-backup/samples/format-1.backup");
/// The same keys, and an empty `h`, as release 0.2.0 wrote them for the cluster `t`.
const RELEASED: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../viewsync-backup/samples/release-0.2.0.backup");

const WRITES: &str = "
    SET seat:1 ann => OK
    SET hold:1 bob PXAT 9000000000000 => OK
    HSET cart a 1 b 2 => :2
    PEXPIREAT cart 9000000000001 => :1
    SADD free 7 => :1
    ZADD queue -inf x 0.1 y => :2
    RPUSH jobs c a b => :3";
const READS: &str = "
    GET seat:1 => ann
    PEXPIRETIME seat:1 => :-1
    PEXPIRETIME hold:1 => :9000000000000
    HMGET cart a b => 1,2
    PEXPIRETIME cart => :9000000000001
    SMEMBERS free => 7
    ZRANGEBYSCORE queue -inf -inf => x
    ZRANGEBYSCORE queue 0.1 0.1 => y
    LRANGE jobs 0 -1 => c,a,b";

fn running(toml: &str) -> Fleet {
    let fleet = Fleet::start(3, &format!("{GROUPS}\n{toml}"));
    fleet.init();
    fleet.until(0..3, "members=3");
    fleet
}

#[track_caller]
fn run(fleet: &Fleet, line: &str, succeeds: bool, phrase: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_viewsync-cache"));
    let output = command.args(line.split(' ')).current_dir(&fleet.dir).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success() == succeeds && text.contains(phrase), "{line}: {text}");
}

fn hand_over(from: &Fleet, to: &Fleet) {
    std::fs::copy(from.dir.path().join("copy"), to.dir.path().join("copy")).unwrap();
}

#[test]
fn a_backup_under_load_is_of_one_moment_and_fills_a_fleet_that_has_never_run() {
    let (old, is_over) = (running(SECURED), AtomicBool::new(false));
    let mut client = old.client(0);
    client.transcript(WRITES);
    for batch in 0..30 {
        client.pipeline((0..100).map(|it| format!("RPUSH long {:x>900}", 100 * batch + it)));
    }
    client.transcript("SADD h:1 x => :1\nMSET {n}a 0 {n}b 0 => OK");
    let confirmed = std::thread::scope(|scope| {
        let mut buyer = old.client(2);
        let is_over = &is_over;
        scope.spawn(move || {
            for count in (1..100_000).take_while(|_| !is_over.load(Relaxed)) {
                buyer.say(&format!("MSET {{n}}a {count} {{n}}b {count}"));
            }
        });
        eventually("load", || client.say("GET {n}a") != "0");
        let confirmed: u64 = client.say("GET {n}a").parse().unwrap();
        run(&old, "backup copy", true, "g: 9 keys\nh: 1 keys");
        is_over.store(true, Relaxed);
        confirmed
    });

    let new = Fleet::start(3, &format!("{GROUPS}\n{SECURED}"));
    (0..3).for_each(|server| drop(new.client(server)));
    hand_over(&old, &new);
    run(&new, "restore copy --resume", true, "g: restored 9 keys");
    let mut client = new.client(2);
    client.transcript(READS);
    client.transcript(&format!("LLEN long => :3000\nLINDEX long 2999 => {:x>900}", 2999));
    client.transcript("SMEMBERS h:1 => x");
    let count = client.say("GET {n}a");
    assert!(count == client.say("GET {n}b") && count.parse::<u64>().unwrap() >= confirmed);
    run(&new, "backup copy", true, "g: 9 keys\nh: 1 keys");
}

#[test]
fn a_large_stream_is_restored_with_its_groups_and_pending_entries() {
    let (old, new) = (running(""), running(""));
    let (mut client, value) = (old.client(0), "v".repeat(1 << 20));
    client.pipeline((1..3000).map(|it| format!("XADD sales {it} seat {it}")));
    client.transcript(&format!(
        "XADD sales 5000 note {value} => 5000-0
        XGROUP CREATE sales ledger 0 => OK
        XREADGROUP GROUP ledger ann COUNT 1500 STREAMS sales > => sales,1-0,seat,1,2-0...
        XDEL sales 7 => :1
        XGROUP CREATE empty ledger $ MKSTREAM => OK"
    ));
    run(&old, "backup copy", true, "g: 2 keys");
    hand_over(&old, &new);
    run(&new, "restore copy --resume", true, "g: restored 2 keys");
    for line in ["XINFO STREAM sales FULL COUNT 0", "XINFO STREAM empty FULL"] {
        assert!(new.client(1).say(line) == client.say(line), "{line}");
    }
}

#[test]
fn the_sample_of_format_1_fills_an_empty_group_which_stays_halted_until_it_is_resumed() {
    let fleet = running("");
    std::fs::copy(SAMPLE, fleet.dir.path().join("copy")).unwrap();
    run(&fleet, "restore copy", true, "still halted: g");
    fleet.client(0).transcript("SET seat:2 eve NX => HALTED...\nSET h:1 x => OK");
    run(&fleet, "restore copy", true, "restored 0 keys, and kept its own 6");
    let lines = ["AUTH operator client-secret", &resume(&fleet)];
    assert_eq!(fleet.client(0).pipeline(lines), ["OK", "OK"]);
    fleet.client(0).transcript(READS);
}

#[test]
fn a_halted_group_keeps_what_is_newer_than_the_backup() {
    let fleet = running("");
    std::fs::copy(SAMPLE, fleet.dir.path().join("copy")).unwrap();
    let halt = resume(&fleet).replace("RESUME", "HALT");
    let refill = halt.replace("HALT g EPOCH", "REFILL g");
    let lines = ["AUTH operator client-secret", &halt, &refill, "SET seat:1 cat", "SADD free 8"];
    assert_eq!(fleet.client(0).pipeline(lines), ["OK", "OK", "OK", "OK", ":1"]);
    run(&fleet, "restore copy g --resume", false, "restored 4 keys, and kept its own 2");
    fleet.client(1).transcript("GET seat:1 => HALTED...");
    assert_eq!(fleet.client(0).pipeline([lines[0], &resume(&fleet)]), ["OK", "OK"]);
    fleet.client(1).transcript("GET seat:1 => cat\nSMEMBERS free => 8\nLLEN jobs => :3");
}

/// Its one key is what a lagging survivor would have: a set of free seats that was sold out before the backup.
#[test]
fn a_group_with_keys_of_its_own_is_not_opened_until_it_has_been_emptied() {
    let fleet = running("");
    std::fs::copy(SAMPLE, fleet.dir.path().join("copy")).unwrap();
    let halt = resume(&fleet).replace("RESUME", "HALT");
    let (auth, refill) = ("AUTH operator client-secret", halt.replace("HALT g EPOCH", "REFILL g"));
    fleet.client(0).transcript("SET h:1 x => OK");
    assert_eq!(fleet.client(0).pipeline([auth, &halt, &refill, "SADD unsold 1"])[3], ":1");
    run(&fleet, "restore copy --resume", false, "may be older than the backup: g.");
    fleet.client(1).transcript("SPOP unsold => HALTED...");

    refiller(&fleet, 0).say("FLUSHDB");
    run(&fleet, "restore copy --resume", true, "open to clients: g.");
    fleet.client(1).transcript(&format!("{READS}\nSPOP unsold => nil\nGET h:1 => x"));
}

#[test]
fn a_copy_of_a_halted_group_replaces_no_backup() {
    let fleet = running("");
    let copy = fleet.dir.path().join("copy");
    std::fs::copy(SAMPLE, &copy).unwrap();
    let lines = ["AUTH operator client-secret", &resume(&fleet).replace("RESUME", "HALT")];
    assert_eq!(fleet.client(0).pipeline(lines), ["OK", "OK"]);
    run(&fleet, "backup copy g", false, "will not replace copy, since g is halted");
    assert!(std::fs::read(copy).unwrap() == std::fs::read(SAMPLE).unwrap());
    run(&fleet, "backup another g", true, "g: 0 keys, but it is halted");
}

#[test]
fn a_damaged_or_wrong_file_changes_nothing() {
    let old = running("");
    old.client(0).transcript(&format!("{WRITES}\nSET h:1 x => OK"));
    run(&old, "backup fleet.toml", false, "will not replace fleet.toml");
    run(&old, "backup copy nobody", false, "no group nobody");
    run(&old, "backup copy", true, "wrote and checked");

    let new = running("");
    let whole = std::fs::read(old.dir.path().join("copy")).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() - 12] ^= 1;
    for (bytes, why) in [
        (&flipped[..], "wrong checksum"),
        (&whole[..whole.len() - 1], "cut short"),
        (b"SET seat:1 ann\n", "not written by"),
    ] {
        std::fs::write(new.dir.path().join("copy"), bytes).unwrap();
        run(&new, "restore copy --resume", false, why);
    }
    hand_over(&old, &new);
    run(&new, "restore copy nobody", false, "no group nobody, but only g, h");
    run(&new, "restore copy --from-cluster other", false, "it is of cluster test");
    new.client(0).transcript("SET h:2 y => OK");
    run(&new, "restore copy", false, "h is not halted");
    new.client(0).transcript("GET seat:1 => nil\nGET h:1 => nil");

    let divided = running("groups.other.roster = ['s0']");
    hand_over(&old, &divided);
    run(&divided, "restore copy g", false, "g held other keys then");
}

#[test]
fn a_backup_of_a_halted_group_opens_nothing() {
    let fleet = running("");
    std::fs::copy(SAMPLE, fleet.dir.path().join("copy")).unwrap();
    run(&fleet, "restore copy", true, "still halted: g");
    run(&fleet, "backup another g", true, "not copied: h");
    run(&fleet, "restore another --resume", false, "as they were when the backup was taken: g.");
    run(&fleet, "restore another", true, "not in this backup: h");
    fleet.client(0).transcript("GET seat:1 => HALTED...");
}

#[test]
fn no_backup_replaces_one_of_more_groups_or_of_another_cluster() {
    let fleet = running("");
    let copy = fleet.dir.path().join("copy");
    run(&fleet, "backup copy", true, "wrote and checked");
    let whole = std::fs::read(&copy).unwrap();
    run(&fleet, "backup copy g", false, "it has h, which the new backup would lack");
    assert!(std::fs::read(&copy).unwrap() == whole);
    std::fs::copy(RELEASED, &copy).unwrap();
    run(&fleet, "backup copy", false, "it is of cluster t:");
}

#[test]
fn a_backup_by_the_released_program_opens_a_new_group_that_carries_on_beside_a_buyer() {
    let fleet = Fleet::start(3, &format!("{GROUPS}\ngroups.g.app.on_loss = 'carry_on'"));
    std::fs::copy(RELEASED, fleet.dir.path().join("copy")).unwrap();
    let buyers = [0, 1, 2].map(|server| {
        let mut buyer = fleet.client(server);
        std::thread::spawn(move || {
            eventually("an answer", || {
                let reply = buyer.say("SET seat:1 eve NX");
                assert_ne!(reply, "OK");
                reply == "nil"
            })
        })
    });
    run(&fleet, "restore copy --resume --from-cluster t", true, "open to clients: g, h.");
    buyers.into_iter().for_each(|it| it.join().unwrap());
    fleet.client(0).transcript(READS);
}

/// With the epoch that `status` gives now.
fn resume(fleet: &Fleet) -> String {
    let group = fleet.status().groups.into_iter().find(|it| &*it.group == "g");
    format!("RESUME g EPOCH {}", group.unwrap().view.unwrap().epoch)
}

#[test]
fn a_restore_shuts_out_a_refill_that_a_proxy_had_yet_to_connect() {
    let fleet = running("");
    for _ in 0..2 {
        let held = resume(&fleet);
        drop(begin_restoring(&fleet, 0));
        for lines in [
            format!("{} => OK\nSET seat:1 eve", held.replace("RESUME g EPOCH", "REFILL g")),
            held.replace("RESUME", "HALT"),
            held,
        ] {
            fleet
                .client(1)
                .transcript(&format!("AUTH operator client-secret => OK\n{lines} => ERR..."));
        }
    }
    let present = resume(&fleet);
    refiller(&fleet, 1)
        .transcript(&format!("SET seat:1 ann NX => OK\n{present} => OK\n{present} => OK"));
    fleet.client(2).transcript("GET seat:1 => ann");
}

/// Does what `restore` does before it writes.
fn begin_restoring(fleet: &Fleet, server: usize) -> Client {
    let (mut client, halt) = (refiller(fleet, server), resume(fleet).replace("RESUME", "HALT"));
    assert_eq!(client.say(&halt), "OK");
    client
}

fn refiller(fleet: &Fleet, server: usize) -> Client {
    let (mut client, refill) =
        (fleet.client(server), resume(fleet).replace("RESUME g EPOCH", "REFILL g"));
    assert_eq!(client.pipeline(["AUTH operator client-secret", &refill]), ["OK", "OK"]);
    client
}

#[test]
fn a_restore_shuts_out_every_earlier_restore_and_refill_under_any_owner() {
    let mut fleet = running("");
    let owner = fleet.owner(0..3, "g");
    let [one, other] = [1, 2].map(|it| (owner + it) % 3);
    let earlier = [begin_restoring(&fleet, one), refiller(&fleet, one)];
    let mut latest = begin_restoring(&fleet, other);
    fleet.kill(owner);
    fleet.until([one, other], "members=2");
    for mut late in earlier {
        late.transcript("RESUME g => ERR...\nHALT g => ERR...\nSET seat:1 eve => ERR...");
    }
    latest.transcript("SET seat:1 ann NX => OK\nRESUME g => OK");
    fleet.client(one).transcript("GET seat:1 => ann");
}

#[test]
fn the_late_end_of_a_restore_does_not_open_a_group_that_has_been_emptied_since() {
    let fleet = running("");
    let mut stalled = begin_restoring(&fleet, 0);
    stalled.transcript("SET seat:1 ann => OK");
    refiller(&fleet, 1).transcript("DEL seat:1 => :1");
    stalled
        .transcript("RESUME g => ERR another restore...\nSET seat:1 ann => ERR another restore...");
    fleet.client(2).transcript("SET seat:1 eve NX => HALTED...");
}

#[test]
fn a_restore_shuts_out_a_refill_that_a_paused_server_had_yet_to_accept() {
    let fleet = running("");
    let owner = fleet.owner(0..3, "g");
    let (sleeper, resume) = ((owner + 1) % 3, resume(&fleet));
    let refill = resume.replace("RESUME g EPOCH", "REFILL g");
    fleet.signal(sleeper, "STOP");
    fleet.until([owner], "members=2");
    let abandoned = ["SET seat:1 eve", "RESUME g"].map(|command| {
        let mut client = TcpStream::connect(("127.0.0.1", fleet.port(sleeper))).unwrap();
        write!(client, "AUTH operator client-secret\r\n{refill}\r\n{command}\r\n").unwrap();
        client
    });
    // The operator waits before giving up. The kernel dates a connection only to within a tick.
    std::thread::sleep(std::time::Duration::from_millis(100));
    let halt = resume.replace("RESUME", "HALT");
    assert_eq!(fleet.client(owner).pipeline(["AUTH operator client-secret", &halt]), ["OK", "OK"]);
    fleet.signal(sleeper, "CONT");
    for client in abandoned {
        let reply = BufReader::new(client).lines().nth(2).unwrap().unwrap();
        assert!(reply.starts_with('-'), "{reply}");
    }
    fleet.until(0..3, "members=3");
    refiller(&fleet, sleeper).transcript("SET seat:1 ann NX => OK\nRESUME g => OK");
}

#[test]
fn a_restore_that_is_run_again_removes_scratch_keys_and_opens_the_group() {
    let fleet = running("");
    std::fs::copy(SAMPLE, fleet.dir.path().join("copy")).unwrap();
    begin_restoring(&fleet, 0).transcript("SET seat:1 ann => OK\nRPUSH \0restoring:7 c => :1");
    run(&fleet, "restore copy --resume", true, "restored 5 keys, and kept its own 1");
    fleet.client(1).transcript(&format!("{READS}\nDBSIZE => :6"));
}

#[test]
fn a_backup_follows_deletions_but_replaces_none_from_before_a_loss_unless_it_has_every_key() {
    let mut fleet = running("groups.g.app.on_loss = 'carry_on'");
    fleet.client(0).transcript(WRITES);
    run(&fleet, "backup copy g", true, "g: 6 keys");
    fleet.client(0).transcript("DEL queue => :1\nDEL jobs => :1");
    run(&fleet, "backup copy g", true, "g: 4 keys");
    fleet.destroy_states(0..3);
    (0..3).for_each(|server| fleet.restart(server));
    fleet.force_as_advised("g");
    fleet.until(0..3, "members=3");
    eventually("a sale", || fleet.client(0).say("SET seat:1 ann") == "OK");
    fleet.client(0).transcript("SADD free 8 => :1");
    run(&fleet, "backup copy g", false, "g may have lost data since, and 1 keys");
    fleet.client(0).transcript("SADD free 7 => :1");
    run(&fleet, "backup copy g", true, "g: 2 keys");
}

#[test]
fn a_restore_that_has_opened_only_some_groups_can_be_run_again() {
    let (old, new) = (running(""), running(""));
    old.client(0).transcript("SET seat:1 ann => OK\nSET h:1 bob => OK");
    run(&old, "backup copy", true, "h: 1 keys");
    hand_over(&old, &new);
    run(&new, "restore copy", true, "still halted: g, h");
    run(&new, "restore copy g --resume", true, "open to clients: g.");
    new.client(0).transcript("SET seat:2 cat => OK\nSET seat:1 eve => OK");
    run(&new, "restore copy --resume", false, "g is not halted");
    new.client(0).transcript("SET seat:1 ann => OK");
    run(&new, "restore copy --resume", true, "open to clients: h.");
    new.client(0).transcript("GET seat:2 => cat\nGET h:1 => bob");
}

#[test]
fn a_restore_passes_over_no_open_group_that_lacks_a_hold_with_time_to_run() {
    let (old, new) = (running(""), running(""));
    old.client(0).transcript("SET seat:1 ann => OK\nSET h:1 bob EX 86400 => OK");
    run(&old, "backup copy", true, "h: 1 keys");
    hand_over(&old, &new);
    run(&new, "restore copy g", true, "still halted: g.");
    new.client(0).transcript("SET h:2 cat => OK");
    run(&new, "restore copy --resume", false, "h is not halted");
    new.client(0).transcript("DEL h:2 => :1");
    run(&new, "restore copy --resume", true, "open to clients: g, h.");
    new.client(0).transcript("GET h:1 => bob");
}

#[test]
fn a_backup_goes_where_a_link_leads_though_nothing_is_there_yet() {
    let fleet = running("");
    let path = |name| fleet.dir.path().join(name);
    std::os::unix::fs::symlink("volume/copy", path("copy")).unwrap();
    run(&fleet, "backup copy", false, "cannot write copy");
    std::fs::create_dir(path("volume")).unwrap();
    run(&fleet, "backup copy", true, "wrote and checked");
    assert!(path("copy").is_symlink() && path("volume/copy").is_file());
}

#[test]
fn a_restore_that_does_not_fit_names_the_setting_to_raise() {
    let (old, new) = (running(""), running("groups.g.app.max_memory_mib = 1"));
    let writes = (0..20).map(|it| format!("SET {it} {}", "x".repeat(100_000)));
    assert_eq!(old.client(0).pipeline(writes), ["OK"; 20]);
    run(&old, "backup copy", true, "g: 20 keys");
    hand_over(&old, &new);
    run(&new, "restore copy --resume", false, "raise the group's app.max_memory_mib");
}
