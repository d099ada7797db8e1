//! Listeners and commands for every group, while groups are added and removed.

use std::time::Duration;

use crate::fleet::{Fleet, eventually};
use crate::listening::assert_closed;

const SEATS: &str = "groups.seats = { roster = ['s0'], app.prefix = 'seat:' }";
const GALA: &str = "groups.gala = { roster = ['s1'], app.prefix = 'gala:' }";

/// s2 is in no group.
fn fleet_of(toml: &str) -> Fleet {
    let fleet = Fleet::start(3, toml);
    fleet.until([0], "state=serving");
    fleet
}

fn add_gala(fleet: &Fleet, servers: std::ops::Range<usize>) {
    fleet.reload(servers, &format!("auto_init = false\n{SEATS}\n{GALA}"));
    fleet.init_group("gala");
    fleet.until([1], "state=serving");
}

#[test]
fn listeners_are_told_of_a_new_group_even_if_their_server_missed_the_reload() {
    for reloaded in [0..3, 0..2] {
        let fleet = fleet_of(SEATS);
        let [mut named, mut sharded, mut broad] = [2; 3].map(|it| fleet.client(it));
        named.transcript("SUBSCRIBE seat:news => subscribe...");
        sharded.transcript("SSUBSCRIBE seat:news => ssubscribe...");
        broad.transcript("HELLO 3 => server... \n CLIENT TRACKING ON BCAST => OK");
        add_gala(&fleet, reloaded);
        assert_closed(&mut named);
        assert_eq!(broad.hear(), ">invalidate nil");
        fleet.client(0).transcript("SPUBLISH seat:news on => :1");
        assert_eq!(sharded.hear(), "smessage,seat:news,on");
    }
}

#[test]
fn a_server_that_missed_a_reload_lists_and_flushes_the_new_group() {
    let fleet = fleet_of(SEATS);
    fleet.client(2).transcript("DBSIZE => :0");
    add_gala(&fleet, 0..2);
    fleet.client(1).transcript("SET gala:1 ann => OK");
    fleet.client(2).transcript("KEYS * => gala:1 \n FLUSHDB => OK");
    fleet.client(1).transcript("GET gala:1 => nil");
}

/// The silent server may be the only one that was told of a group.
#[test]
fn after_a_restart_of_all_but_one_server_no_command_goes_to_every_group_until_it_answers() {
    let mut fleet = Fleet::start(5, SEATS);
    fleet.until([0], "state=serving");
    fleet.client(0).transcript("SET seat:A1 ann => OK");
    fleet.until_orders_are_known(0..5);
    (0..5).for_each(|server| fleet.kill(server));
    [0, 1, 3, 4].into_iter().for_each(|server| fleet.restart(server));
    fleet.until([0], "state=serving");
    for command in ["KEYS *", "SCAN 0", "SCAN 1", "DBSIZE", "FLUSHDB"] {
        assert!(fleet.client(1).why_down(command).contains("start s2 or take it out"), "{command}");
    }
    let script = "EVAL return(redis.call('DBSIZE')) 0 => CROSSSLOT...";
    fleet.client(0).transcript(&format!("GET seat:A1 => ann \n {script}"));

    fleet.restart(2);
    eventually("s2 to be heard", || fleet.client(0).say("DBSIZE") == ":1");
    // A process that restarts beside a dead server now takes the word of s0.
    fleet.kill(2);
    fleet.kill(1);
    fleet.restart(1);
    fleet.client(1).transcript("DBSIZE => :1");
}

#[test]
fn a_group_is_forgotten_once_it_has_been_removed_and_no_sooner() {
    let fleet = fleet_of(&format!("{SEATS}\n{GALA}"));
    fleet.until([1], "state=serving");
    (0..3).for_each(|it| fleet.client(it).transcript("SET gala:1 ann => OK"));
    fleet.reload(0..3, SEATS);
    std::thread::sleep(Duration::from_secs(2));
    (0..3).for_each(|it| fleet.client(it).transcript("DBSIZE => :1"));
    fleet.signal(1, "STOP");
    fleet.client(2).transcript("DBSIZE => CLUSTERDOWN...");
    fleet.signal(1, "CONT");
    assert!(fleet.post(1, "/remove", r#"{"group": "gala"}"#).starts_with("HTTP/1.1 200"));
    for server in 0..3 {
        eventually("it to be forgotten", || fleet.client(server).say("DBSIZE") == ":0");
        fleet.client(server).transcript("PSUBSCRIBE * => psubscribe...");
    }
}

#[test]
fn a_sharded_channel_of_a_group_that_its_server_has_missed_is_closed() {
    let fleet = fleet_of(SEATS);
    let mut sharded = fleet.client(2);
    sharded.transcript("SSUBSCRIBE gala:sold => ssubscribe...");
    add_gala(&fleet, 0..2);
    assert_closed(&mut sharded);
}

#[test]
fn the_founder_tells_every_server_of_a_group_that_starts_with_no_order() {
    let fleet = Fleet::start(12, SEATS);
    fleet.until([0], "state=serving");
    // s3 never asks s1 which groups there are.
    let mut listener = fleet.client(3);
    listener.transcript("PSUBSCRIBE gala:* => psubscribe...");
    add_gala(&fleet, 1..2);
    assert_closed(&mut listener);
    fleet.client(1).transcript("SET gala:1 ann => OK");
    fleet.client(3).transcript("KEYS * => gala:1");
}
