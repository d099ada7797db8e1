//! Streams, and commands that wait, while owners fail.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::failures::StopOnDrop;
use crate::fleet::{Fleet, at_each_stage, eventually};

const THREE: &str = "groups.g.roster = ['s0', 's1', 's2']";

#[test]
fn waiting_clients_get_each_element_once_through_changes_of_owner() {
    // Each with the write that feeds it. The element is the last word of both the write and the reply.
    let kinds = [
        ("BLPOP none list 0", "RPUSH list"),
        ("BLMOVE from to LEFT RIGHT 0", "RPUSH from"),
        ("BZPOPMIN sorted 0", "ZADD sorted"),
        ("XREADGROUP GROUP g ann COUNT 1 BLOCK 0 STREAMS sales >", "XADD sales * seat"),
    ];
    at_each_stage(|stage| {
        // The default would let a busy test machine evict the very servers that must stay.
        let mut fleet =
            Fleet::start(5, &format!("{THREE}\nsettings.evict_after_ms = 2000\n{stage}"));
        fleet.until(0..3, "members=3");
        let (mut producer, mut sent) = (fleet.client(3), 0);
        producer.transcript("XGROUP CREATE sales g 0 MKSTREAM => OK");
        let (stop, got) = (&AtomicBool::new(false), &kinds.map(|_| Mutex::new(Vec::new())));
        let mut produce = |count: usize| {
            for it in sent..sent + count {
                let line = |write: &str| {
                    format!(
                        "{write} {}{it}",
                        if write.starts_with('Z') { format!("{it} ") } else { String::new() }
                    )
                };
                let replies = producer.pipeline(kinds.map(|(_, write)| line(write)));
                assert!(
                    replies.iter().all(|it| !it.starts_with(char::is_uppercase)),
                    "{replies:?}"
                );
            }
            sent += count;
            eventually("the workers", || got.iter().all(|it| it.lock().unwrap().len() >= sent));
        };
        std::thread::scope(|scope| {
            let _stop = StopOnDrop(stop);
            for (server, ((wait, _), got)) in [3, 3, 4]
                .into_iter()
                .flat_map(|it| kinds.iter().zip(got).map(move |kind| (it, kind)))
            {
                let mut worker = fleet.client(server);
                scope.spawn(move || {
                    while !stop.load(Relaxed) {
                        let reply = worker.say(wait);
                        got.lock().unwrap().push(
                            reply.rsplit(',').next().unwrap().parse::<usize>().expect(&reply),
                        );
                    }
                });
            }
            for signal in ["KILL", "STOP", "TERM"] {
                produce(20);
                let owner = fleet.owner(0..3, "g");
                fleet.signal(owner, signal);
                produce(20);
                fleet.restart(owner);
                fleet.until(0..3, "members=3");
            }
            stop.store(true, Relaxed);
            produce(3);
        });
        for got in got {
            got.lock().unwrap().sort_unstable();
            assert_eq!(*got.lock().unwrap(), Vec::from_iter(0..sent));
        }
    });
}

#[test]
fn a_client_that_has_hung_up_takes_nothing() {
    let fleet = Fleet::start(3, THREE);
    fleet.until(0..3, "members=3");
    let (mut stays, mut leaves) = (fleet.client(0), fleet.client(0));
    let metric = |line: &str| fleet.get(0, "/metrics").contains(line);
    leaves.0.send_packed_command(b"BLPOP jobs 0\r\nBLPOP jobs 0\r\n").unwrap();
    eventually("it to wait", || metric("command_seconds_count{command=\"blpop\"} 1"));
    drop(leaves);
    eventually("it to be gone", || metric("viewsync_cache_connections 1\n"));
    stays.transcript("RPUSH jobs a => :1\nBLPOP none 0.05 => nil\nBLPOP jobs 0 => jobs,a");
}

#[test]
fn a_group_has_streams_once_it_is_in_format_8_and_keeps_them_through_a_restart() {
    let mut fleet = Fleet::start(3, &format!("format = 7\n{THREE}"));
    fleet.until(0..3, "members=3");
    let mut client = fleet.client(0);
    client.transcript(
        "XADD sales 1 seat A1 => ERR this group is in format 7...\nBLPOP jobs 0.01 => nil",
    );
    fleet.reload(0..3, &format!("format = 8\n{THREE}"));
    eventually("format 8", || client.say("XADD sales 1 seat A1") == "1-0");
    client.transcript("XGROUP CREATE sales g 0 => OK\nXREADGROUP GROUP g ann STREAMS sales > => sales,1-0,seat,A1");
    let before = client.say("XINFO STREAM sales FULL");
    (0..3).for_each(|server| fleet.signal(server, "STOP"));
    (0..3).for_each(|server| fleet.kill(server));
    (0..3).for_each(|server| fleet.restart(server));
    fleet.until(0..3, "state=serving");
    assert_eq!(fleet.client(1).say("XINFO STREAM sales FULL"), before);
}
