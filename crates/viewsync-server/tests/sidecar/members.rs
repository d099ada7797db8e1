//! The promises, as they reach clients.

use std::io::ErrorKind;
use std::time::Duration;

use viewsync_harness::Signal;
use viewsync_resp::Value;

use crate::client::{Client, STABLE, assert_error, eventually, words};
use crate::cluster::{Cluster, EVICTION, NO_EVICTION};
use crate::replica::{Replica, three};

/// Starts a send, and gives a check that it has not been answered yet.
fn start_send(cluster: &Cluster, line: &str) -> (Client, impl Fn() + use<>) {
    let socket = cluster.tcp(0);
    let mut sender = Client::new(socket.try_clone().unwrap());
    sender.start(line);
    let assert_unanswered = move || {
        std::thread::sleep(Duration::from_millis(300));
        socket.set_nonblocking(true).unwrap();
        assert_eq!(socket.peek(&mut [0]).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
        socket.set_nonblocking(false).unwrap();
    };
    (sender, assert_unanswered)
}

#[test]
fn pipelined_sends_reach_everyone_in_order() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let replicas = three(&cluster);
    let payloads: Vec<_> = (0..5000).map(|number| format!("m{number}")).collect();
    let mut sender = cluster.connect(1);
    payloads.iter().for_each(|payload| sender.start(&format!("SEND g {payload}")));
    payloads.iter().for_each(|_| assert_eq!(sender.reply(), Some(STABLE)));
    for replica in &replicas {
        assert!(replica.state() == payloads);
        assert!(replica.sees("message")[1].starts_with("s1/"));
    }
}

#[test]
fn a_send_is_stable_only_once_every_client_has_acknowledged_it() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let [_a, _b, c] = three(&cluster);
    let mut c = c.stop();

    let (mut sender, assert_unanswered) = start_send(&cluster, "SEND g one");
    c.read_until("g", "message");
    assert_unanswered();
    c.call("NEXT g TIMEOUT 0");
    assert_eq!(sender.reply(), Some(STABLE));

    sender.start("SEND g two");
    let read = words(c.call("READ g"));
    assert_eq!((&read[1][..], &read[3][..]), ("message", "two"));
    let position: u64 = read[0].parse().unwrap();
    c.call("READ g TIMEOUT 0");
    assert_eq!(c.call(&format!("ACK g {}", position - 1)), Value::OK);
    assert_error(c.call(&format!("ACK g {}", position + 1)), "ERR only");
    assert_unanswered();
    // The acknowledgement overtakes a read that is waiting.
    c.start("READ g");
    c.start(&format!("ACK g {position}"));
    assert_eq!(sender.reply(), Some(STABLE));
}

#[test]
fn a_send_is_committed_while_a_client_has_yet_to_acknowledge_it() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let [a, b, c] = three(&cluster);
    let view = b.view_of(3);
    assert_eq!(cluster.connect(0).call("SEND g warm"), STABLE);
    let (mut a, c) = (a.stop(), c.stop());
    for options in ["COMMITTED", &format!("resolve committed view {view}")] {
        let reply = cluster.connect(1).call(&format!("SEND g sent {options}"));
        assert_eq!(reply, Value::simple("COMMITTED"));
    }
    assert_eq!(a.call("SUBMIT g submitted COMMITTED"), Value::Integer(1));
    let events = a.read_until("g", "committed");
    assert_eq!(events.last().unwrap(), &["committed", "1"]);
    assert!(events.iter().all(|event| event[0] != "outcome"), "{events:?}");

    let [a, _c] = [a, c].map(Replica::resume);
    assert_eq!(a.sees("outcome"), ["outcome", "1", "stable", ""]);
}

#[test]
fn a_send_in_doubt_is_committed_once_the_majority_is_back() {
    let cluster = Cluster::start(3, EVICTION);
    let [a, _b, _c] = three(&cluster);
    assert_eq!(cluster.connect(0).call("SEND g warm"), STABLE);
    let mut member = a.stop();
    [1, 2].into_iter().for_each(|index| cluster.signal(index, Signal::STOP));
    assert_eq!(member.call("SUBMIT g doubted COMMITTED"), Value::Integer(1));
    let (mut hasty, _) = start_send(&cluster, "SEND g hasty COMMITTED");
    let (mut patient, assert_unanswered) = start_send(&cluster, "SEND g patient COMMITTED RESOLVE");
    let events = member.read_until("g", "outcome");
    assert_eq!(events.last().unwrap(), &["outcome", "1", "in-doubt", "pending"]);
    assert!(events.iter().all(|event| event[0] != "committed"), "{events:?}");
    assert_error(hasty.reply(), "INDOUBT");
    assert_unanswered();
    assert_error(cluster.connect(0).call("SEND g late COMMITTED"), "REFUSED minority");

    [1, 2].into_iter().for_each(|index| cluster.signal(index, Signal::CONT));
    let events = member.read_until("g", "outcome");
    assert!(events.iter().any(|event| event == &["committed", "1"]), "{events:?}");
    assert_eq!(events.last().unwrap(), &["outcome", "1", "stable", ""]);
    assert_eq!(patient.reply(), Some(Value::simple("COMMITTED")));
}

#[test]
fn a_stalled_client_that_founds_an_epoch_is_replayed_both_views_that_it_has_missed() {
    let mut cluster = Cluster::start(3, NO_EVICTION);
    let [a, _b, c] = three(&cluster);
    let (stalled, committed) = (c.stop(), Value::simple("COMMITTED"));
    assert_eq!(cluster.connect(0).call("SEND g first COMMITTED"), committed);
    cluster.signal(1, Signal::KILL);
    a.view_of(2);
    assert_eq!(cluster.connect(0).call("SEND g second COMMITTED"), committed);
    cluster.signal(0, Signal::KILL);

    let others = [0, 1].map(|index| {
        cluster.start_again(index);
        Replica::join(&cluster, index)
    });
    let log = || std::fs::read_to_string(cluster.path("s2.log")).unwrap();
    let founds = |line: &str| line.contains("group=g ") && line.contains("size=1");
    eventually("a new epoch", || log().lines().any(founds).then_some(()));
    let c = Replica::resume(stalled);
    for replica in others.iter().chain([&c]) {
        replica.view_of(3);
        assert_eq!(replica.state(), ["first", "second"]);
    }
    assert_eq!(c.events("replay").len(), 2);
}

#[test]
fn a_stalled_client_that_allows_a_quick_return_is_replayed_what_it_missed_and_not_reset() {
    let cluster = Cluster::start(3, EVICTION);
    assert_error(cluster.connect(0).call("JOIN g QUICKLY"), "ERR syntax");
    let replicas = [0, 1, 2].map(|index| {
        let mut client = cluster.connect(index);
        assert_eq!(client.call("JOIN g QUICKRETURN"), Value::OK);
        Replica::resume(client)
    });
    replicas.iter().for_each(|replica| drop(replica.view_of(3)));
    let [a, _b, c] = replicas;
    assert_eq!(cluster.connect(0).call("SEND g kept"), STABLE);
    let stalled = c.stop();
    assert_eq!(cluster.connect(0).call("SEND g missed"), STABLE);
    a.view_of(2);

    let c = Replica::resume(stalled);
    c.view_of(3);
    assert_eq!((c.events("excluded").len(), c.events("reset").len()), (1, 0));
    assert_eq!(c.state(), ["missed"], "beside what it had");
}

#[test]
fn a_stalled_client_is_evicted_and_comes_back_with_the_state() {
    let cluster = Cluster::start(3, EVICTION);
    let [a, _b, c] = three(&cluster);
    let stalled = c.stop();
    assert_eq!(cluster.connect(0).call("SEND g missed"), STABLE);
    a.view_of(2);

    let c = Replica::resume(stalled);
    c.sees("excluded");
    c.view_of(3);
    assert_eq!(c.sees("snapshot-part")[1], "missed");
    assert_eq!(c.state(), ["missed"]);
}

#[test]
fn a_client_that_goes_away_has_left_without_delivering() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let [a, _b, c] = three(&cluster);
    let mut c = c.stop();
    let (mut sender, _) = start_send(&cluster, "SEND g unread");
    c.read_until("g", "message");
    c.start("READ g");
    drop(c);
    a.view_of(2);
    assert_eq!(sender.reply(), Some(STABLE));
    assert_error(cluster.connect(2).call("SEND g ghost"), "REFUSED not-member");

    let c = Replica::join(&cluster, 2);
    c.view_of(3);
    assert_eq!(c.state(), ["unread"]);
}

#[test]
fn ties_and_barriers_hold_only_in_their_view() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let [a, b, c] = three(&cluster);
    let (old, mut client) = (a.view_of(3), cluster.connect(0));
    assert_eq!(client.call(&format!("SEND g early VIEW {old}")), STABLE);
    assert_eq!(client.call(&format!("BARRIER g {old}")), Value::OK);
    drop(c.stop());
    let new = a.view_of(2);
    assert_error(client.call(&format!("SEND g late VIEW {old}")), "REFUSED view-ended");
    assert_error(client.call(&format!("BARRIER g {old}")), "REFUSED view-ended");
    assert_eq!(client.call(&format!("SEND g fresh view {new} resolve")), STABLE);
    assert_eq!(b.state(), ["early", "fresh"]);
}

#[test]
fn a_minority_refuses_and_resolves_its_doubts_afterwards() {
    let cluster = Cluster::start(3, EVICTION);
    let [a, _b, _c] = three(&cluster);
    let view = a.view_of(3);
    assert_eq!(cluster.connect(0).call("SEND g warm"), STABLE);
    let mut member = a.stop();
    [1, 2].into_iter().for_each(|index| cluster.signal(index, Signal::STOP));
    assert_eq!(member.call("SUBMIT g doubted"), Value::Integer(1));
    let outcome = member.read_until("g", "outcome").pop().unwrap();
    assert_eq!(outcome, ["outcome", "1", "in-doubt", "pending"]);
    let mut client = cluster.connect(0);
    assert_error(client.call("SEND g refused"), "REFUSED minority");
    assert_error(client.call(&format!("BARRIER g {view}")), "REFUSED minority");

    let a = Replica::resume(member);
    [1, 2].into_iter().for_each(|index| cluster.signal(index, Signal::CONT));
    assert_eq!(a.sees("outcome"), ["outcome", "1", "stable", ""]);
}

#[test]
fn one_connection_can_submit_leave_and_join_again() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let [a, b, _c] = three(&cluster);
    let mut member = a.stop();
    assert_error(member.call("SEND g deadlock"), "ERR SEND would wait");
    assert_error(member.call("JOIN g"), "BUSY");
    assert_error(cluster.connect(0).call("JOIN g"), "BUSY");
    assert_error(cluster.connect(0).call("NEXT g"), "NOTJOINED");

    assert_eq!(member.call("SUBMIT g last"), Value::Integer(1));
    assert_eq!(member.call("LEAVE g"), Value::OK);
    let events = member.read_until("g", "left");
    assert!(events.iter().any(|event| event == &["outcome", "1", "stable", ""]), "{events:?}");
    assert!(events.iter().any(|event| event == &["excluded"]), "{events:?}");
    assert_error(member.call("NEXT g"), "NOTJOINED");
    b.view_of(2);

    assert_eq!(member.call("JOIN g"), Value::OK);
    let a = Replica::resume(member);
    a.view_of(3);
    assert_eq!(a.state(), ["last"]);
}

#[test]
fn a_snapshot_with_a_part_missing_never_becomes_state() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let [a, b, c] = three(&cluster);
    drop(c.stop());
    [&a, &b].into_iter().for_each(|replica| drop(replica.view_of(2)));
    let mut donors = [a.stop(), b.stop()];
    let joiner = Replica::join(&cluster, 2);
    let mut give = |parts: [&str; 2]| {
        let (donor, id) = eventually("a request for a snapshot", || {
            (0..2).find_map(|donor| {
                let events = donors[donor].events("NEXT g TIMEOUT 0");
                let wanted = events.into_iter().find(|event| event[0] == "snapshot-wanted");
                wanted.map(|mut event| (donor, event.remove(1)))
            })
        });
        for part in parts {
            donors[donor].call(&format!("SNAPSHOT g {id} PART {part}"));
        }
        donors[donor].call(&format!("SNAPSHOT g {id} END 2"))
    };
    assert_error(give(["torn", &"x".repeat(1 << 20)]), "CANCELLED 1 parts arrived");
    let largest = "y".repeat(viewsync::MAX_MESSAGE_BYTES);
    // The refusal of a part that is only just too large does not end the snapshot either.
    assert_error(give([&format!("{largest}y"), "torn"]), "CANCELLED 1 parts arrived");
    assert_error(give(["\0viewsync-channel-has-no-state\0", "torn"]), "CANCELLED 1 parts arrived");
    assert_eq!(give(["whole", &largest]), Value::OK);
    let _donors = donors.map(Replica::resume);
    joiner.view_of(3);
    assert!(joiner.state() == ["whole", &largest]);
}

#[test]
fn sigterm_tells_the_member_that_it_has_left() {
    let mut cluster = Cluster::with_disks(3);
    let [a, _b, c] = three(&cluster);
    cluster.signal(2, Signal::TERM);
    c.sees("excluded");
    c.sees("left");
    a.view_of(2);
    assert!(eventually("the exit", || cluster.servers[2].try_wait().unwrap()).success());
    assert!(!cluster.path("s2").exists());
}

#[test]
fn when_every_client_has_gone_the_next_ones_are_told_of_the_loss() {
    let cluster = Cluster::start(3, EVICTION);
    let first = three(&cluster);
    assert_eq!(first[0].sees("view")[3], "first-start");
    assert_eq!(cluster.connect(0).call("SEND g sold"), STABLE);
    drop(first.map(Replica::stop));
    for replica in three(&cluster) {
        assert_eq!(replica.sees("view")[3], "may-have-lost");
        assert!(replica.state().is_empty());
    }
}

#[test]
fn a_client_is_told_that_its_server_is_off_the_roster_and_joins_again_when_it_is_put_back() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let [a, _b, c] = three(&cluster);
    assert_eq!(cluster.connect(0).call("SEND g before"), STABLE);
    let whole = std::fs::read_to_string(cluster.path("fleet.toml")).unwrap();
    let reload = |file: &str| {
        std::fs::write(cluster.path("fleet.toml"), file).unwrap();
        (0..3).for_each(|index| cluster.signal(index, Signal::HUP));
    };

    reload(&whole.replace(", \"s2\"]", "]"));
    assert_eq!(c.sees("left"), ["left", "off-roster"]);
    let mut client = c.stop();
    assert_error(client.call("JOIN g"), "NOGROUP");
    a.view_of(2);
    assert_eq!(cluster.connect(0).call("SEND g meanwhile"), STABLE);

    reload(&whole);
    eventually("s2 to be listed", || (client.call("JOIN g") == Value::OK).then_some(()));
    let c = Replica::resume(client);
    c.view_of(3);
    assert_eq!(c.state(), ["before", "meanwhile"]);
}

#[test]
fn a_retired_member_is_refused_nothing_until_it_has_acknowledged_its_last_view() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let [_a, _b, c] = three(&cluster);
    assert_eq!(cluster.connect(0).call("SEND g before"), STABLE);
    let mut member = c.stop();
    let edit = |from: &str, to: &str| {
        let file = std::fs::read_to_string(cluster.path("fleet.toml")).unwrap();
        std::fs::write(cluster.path("fleet.toml"), file.replace(from, to)).unwrap();
        (0..3).for_each(|index| cluster.signal(index, Signal::HUP));
    };
    edit("20000", "30000");
    member.read_until("g", "view");
    edit(", \"s2\"]", "]");
    let mut other = cluster.connect(2);
    eventually("s2 to be off the roster", || {
        matches!(other.call("ACK g 0"), Value::Error(it) if it.starts_with("NOGROUP")).then_some(())
    });

    assert_error(other.call("SEND g late"), "INDOUBT");
    assert_error(other.call("SEND g late RESOLVE"), "INDOUBT");
    assert_eq!(words(member.call("READ g TIMEOUT 200")).len(), 1, "only the position");
    assert_eq!(member.call("SUBMIT g late"), Value::Integer(1));
    for detail in ["pending", "final"] {
        assert_eq!(member.events("READ g COUNT 1")[1], ["outcome", "1", "in-doubt", detail]);
    }

    assert_eq!(member.events("NEXT g COUNT 1"), [["excluded"]]);
    assert_error(other.call("SEND g late"), "NOGROUP");
}

#[test]
fn a_new_process_does_not_reuse_the_ids_of_snapshots() {
    // Each time the donor is a new process, and is asked for its first snapshot.
    let first_snapshot_id = || {
        let cluster = Cluster::start(3, NO_EVICTION);
        let [a, b, c] = three(&cluster);
        drop(c.stop());
        Replica::join(&cluster, 2).view_of(3);
        let wanted = || [&a, &b].iter().find_map(|it| it.events("snapshot-wanted").pop());
        eventually("a donor", wanted).remove(1).parse::<u64>().unwrap()
    };
    let ids = [first_snapshot_id(), first_snapshot_id()];
    assert_ne!(ids[0], ids[1], "a late snapshot would be taken for the new one");
    assert!(ids.iter().all(|&id| id < 1 << 53), "JavaScript would round {ids:?}");
}
