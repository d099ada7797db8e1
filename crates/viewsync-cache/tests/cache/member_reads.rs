//! Members other than the owner answer what makes no edit.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use crate::failures::StopOnDrop;
use crate::fleet::{Fleet, at_each_stage, eventually};

const THREE: &str = "groups.g.roster = ['s0', 's1', 's2']";

fn answered_locally(fleet: &Fleet, server: usize) -> u64 {
    let metrics = fleet.get(server, "/metrics");
    let (_, rest) = metrics.split_once("\nviewsync_cache_answered_locally_total ").unwrap();
    rest.lines().next().unwrap().parse().unwrap()
}

/// The last two servers stay up. One counts, and both read the count and lose a held seat, while the others fail.
#[test]
fn no_read_at_a_member_is_stale_while_owners_are_paused_and_killed() {
    at_each_stage(|stage| {
        let roster = "groups.g.roster = ['s0', 's1', 's2', 's3', 's4']";
        let mut fleet = Fleet::start(5, &format!("{roster}\n{stage}"));
        fleet.until(0..5, "members=5");
        let first = fleet.owner(0..5, "g");
        let [second, _, writer, reader] = [1, 2, 3, 4].map(|after| (first + after) % 5);
        fleet.client(writer).transcript("SET seat ann PX 600000 => OK\nSET count 0 => OK");
        let (stop, seen) = (&AtomicBool::new(false), &AtomicU64::new(0));
        std::thread::scope(|scope| {
            let _stop = StopOnDrop(stop);
            for (server, line) in
                [(writer, "INCR count"), (writer, "GET count"), (reader, "GET count")]
            {
                let mut client = fleet.client(server);
                scope.spawn(move || {
                    while !stop.load(SeqCst) {
                        let least = seen.load(SeqCst);
                        let replies = client.pipeline([line, "SET seat bob NX GET PX 1000"]);
                        let count = replies[0].trim_start_matches(':').parse().expect(&replies[0]);
                        assert!(count >= least && replies[1] == "ann", "{replies:?} after {least}");
                        seen.fetch_max(count, SeqCst);
                    }
                });
            }
            let go_on = || {
                let before = seen.load(SeqCst);
                eventually("writes", || seen.load(SeqCst) > before + 20);
            };
            eventually("local answers", || answered_locally(&fleet, reader) > 100);
            fleet.signal(first, "STOP");
            go_on();
            fleet.signal(first, "CONT");
            fleet.until(0..5, "members=5");
            for victim in [first, second] {
                go_on();
                fleet.kill(victim);
            }
            go_on();
            let total = || answered_locally(&fleet, writer) + answered_locally(&fleet, reader);
            let before = total();
            eventually("local answers in the last view", || total() > before + 100);
        });
    });
}

#[test]
fn a_crowds_pipelines_keep_their_order_when_they_are_split_around_their_writes() {
    const CONNECTIONS: u64 = 96;
    const READS: u64 = 60;
    let fleet = Fleet::start(3, THREE);
    fleet.until(0..3, "members=3");
    let member = (fleet.owner(0..3, "g") + 1) % 3;
    // Every pipeline has writes, so only one that is split has any local answers.
    eventually("pipelines to be split", || {
        std::thread::scope(|scope| {
            for key in 0..CONNECTIONS {
                let mut client = fleet.client(member);
                scope.spawn(move || {
                    let (mut lines, mut expected) = (Vec::new(), Vec::new());
                    for value in 0..20 {
                        lines.push(format!("SET {key} {value}"));
                        expected.push("OK".into());
                        lines.extend((0..READS).map(|_| format!("GET {key}")));
                        expected.extend((0..READS).map(|_| value.to_string()));
                    }
                    (0..3).for_each(|_| assert_eq!(client.pipeline(&lines), expected));
                });
            }
        });
        answered_locally(&fleet, member) > CONNECTIONS * READS * 10
    });
}

#[test]
fn a_script_that_a_member_has_run_is_known_to_the_owner_and_the_other_way_round() {
    let fleet = Fleet::start(3, THREE);
    fleet.until(0..3, "members=3");
    let owner = fleet.owner(0..3, "g");
    let mut clients = [0, 1, 2].map(|after| fleet.client((owner + after) % 3));
    clients[1].transcript("SET seat ann => OK");
    (0..20).for_each(|_| clients[1].transcript("SETNX seat bob => :0"));
    let script = "return(redis.call('SETNX',KEYS[1],'bob'))";
    let digest = "305b2f47ae9fe9e4ebf8a5bc53e689cc9bd0c553";
    clients[1].transcript(&format!("EVAL {script} 1 seat => :0\nEVALSHA {digest} 1 free => :1"));
    (0..20).for_each(|_| clients[2].transcript("SETNX seat bob => :0"));
    clients[2].transcript(&format!("EVALSHA {digest} 1 seat => :0\nSCRIPT EXISTS {digest} => :1"));
}
