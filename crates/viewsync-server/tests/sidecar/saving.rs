//! A stop saves the client's state, and asks nothing of the client that a joiner does not.

use viewsync_harness::Signal;
use viewsync_resp::Value;

use crate::client::{Client, STABLE};
use crate::cluster::{Cluster, NO_EVICTION};
use crate::replica::{Replica, three};

fn lone_member(cluster: &Cluster) -> Client {
    let mut client = cluster.connect(0);
    assert_eq!(client.call("JOIN g"), Value::OK);
    client.read_until("g", "view");
    client
}

#[track_caller]
fn assert_ends_as_a_crash(cluster: &mut Cluster) {
    assert_eq!(cluster.servers[0].wait().unwrap().code(), Some(3));
    assert!(std::fs::read_to_string(cluster.path("s0.log")).unwrap().contains("counts as a crash"));
    assert!(!cluster.path("s0.data/g.saved").exists());
}

#[test]
fn new_clients_get_the_state_back_after_every_sidecar_has_been_stopped() {
    let mut cluster = Cluster::with_disks(3);
    let _replicas = three(&cluster);
    assert_eq!(cluster.connect(0).call("SEND g sold"), STABLE);
    (0..3).for_each(|index| cluster.signal(index, Signal::TERM));
    assert!(cluster.servers.iter_mut().all(|server| server.wait().unwrap().success()));

    cluster.edit("auto_init = true", "");
    cluster.spawn();
    for replica in three(&cluster) {
        assert_eq!(replica.state(), ["sold"]);
        assert_ne!(replica.sees("view")[3], "may-have-lost");
    }
    assert_eq!(cluster.connect(1).call("SEND g more"), STABLE);
    cluster.connect(2).read_until("chat", "view");
}

#[test]
fn a_client_that_leaves_hands_its_state_to_the_next_even_from_a_new_connection() {
    for by_signal in [false, true] {
        let mut cluster = Cluster::with_disks(1);
        let mut client = lone_member(&cluster);
        match by_signal {
            true => cluster.signal(0, Signal::TERM),
            false => assert_eq!(client.call("LEAVE g"), Value::OK),
        }
        let id = client.read_until("g", "snapshot-wanted").pop().unwrap().remove(1);
        let mut giver = cluster.connect(0);
        assert_eq!(giver.call(&format!("SNAPSHOT g {id} PART sold")), Value::OK);
        assert_eq!(giver.call(&format!("SNAPSHOT g {id} END 1")), Value::OK);
        assert_eq!(client.events("NEXT g"), [["left"]]);
        if by_signal {
            assert!(cluster.servers[0].wait().unwrap().success());
            cluster.start_again(0);
        }

        let next = Replica::join(&cluster, 0);
        assert_ne!(next.sees("view")[3], "may-have-lost");
        assert_eq!(next.state(), ["sold"]);
    }
}

#[test]
fn a_stop_with_no_data_directory_is_a_crash() {
    let mut cluster = Cluster::start(1, NO_EVICTION);
    let mut client = lone_member(&cluster);
    cluster.signal(0, Signal::TERM);
    assert_eq!(client.read_until("g", "left"), [["excluded"], ["left"]]);
    assert_ends_as_a_crash(&mut cluster);
}

#[test]
fn a_stop_after_the_client_has_gone_is_a_crash() {
    let mut cluster = Cluster::with_disks(1);
    drop(lone_member(&cluster));
    cluster.signal(0, Signal::TERM);
    assert_ends_as_a_crash(&mut cluster);
}

#[test]
fn a_stop_ends_as_a_crash_if_the_client_aborts_or_goes_or_a_second_signal_comes() {
    for ending in ["abort", "go", "signal"] {
        let mut cluster = Cluster::with_disks(1);
        let mut client = lone_member(&cluster);
        cluster.signal(0, Signal::TERM);
        let id = client.read_until("g", "snapshot-wanted").pop().unwrap().remove(1);
        assert_eq!(client.call(&format!("SNAPSHOT g {id} PART half")), Value::OK);
        match ending {
            "abort" => assert_eq!(client.call(&format!("SNAPSHOT g {id} ABORT")), Value::OK),
            "go" => drop(client),
            _ => cluster.signal(0, Signal::INT),
        }
        assert_ends_as_a_crash(&mut cluster);
    }
}

#[test]
fn a_second_sigterm_does_not_end_a_save() {
    let mut cluster = Cluster::with_disks(1);
    let mut client = lone_member(&cluster);
    cluster.signal(0, Signal::TERM);
    let id = client.read_until("g", "snapshot-wanted").pop().unwrap().remove(1);
    cluster.signal(0, Signal::TERM);
    std::thread::sleep(std::time::Duration::from_millis(500));
    assert_eq!(client.call(&format!("SNAPSHOT g {id} PART whole")), Value::OK);
    assert_eq!(client.call(&format!("SNAPSHOT g {id} END 1")), Value::OK);
    client.read_until("g", "left");
    assert!(cluster.servers[0].wait().unwrap().success());
}

#[test]
fn a_client_that_has_stopped_reading_cannot_keep_its_sidecar_running() {
    let mut cluster = Cluster::with_disks(1);
    let _stalled = lone_member(&cluster);
    let began = std::time::Instant::now();
    cluster.signal(0, Signal::TERM);
    assert_ends_as_a_crash(&mut cluster);
    assert!(began.elapsed() < crate::client::TIMEOUT);
}
