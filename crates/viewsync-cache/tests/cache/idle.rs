//! What an idle server costs does not grow with the fleet.

use std::time::{Duration, Instant};

use viewsync_harness::Wait;

use crate::fleet::{Fleet, GENEROUS, eventually};

/// Groups of three, none of which shares a server with another. Group `gN` has the prefix `N:`.
fn serving(groups: usize) -> Fleet {
    let group = |number: usize| {
        let roster = [0, 1, 2].map(|place| format!("s{}", 3 * number + place));
        format!("groups.g{number} = {{ roster = {roster:?}, app.prefix = '{number}:' }}\n")
    };
    let tables: String = (0..groups).map(group).collect();
    let fleet = Fleet::start(3 * groups as u16, &format!("auto_init = true\n{tables}"));
    fleet.until(0..3 * groups, "members=3");
    // A new server is not idle until it has the fleet's record of orders.
    fleet.until_orders_are_known(0..3 * groups);
    fleet
}

/// To servers of other groups.
#[track_caller]
fn assert_stays_unconnected(fleet: &Fleet, servers: std::ops::Range<usize>) {
    let spare = |server: usize| {
        fleet.connections(server, (0..fleet.listed).filter(|it| it / 3 != server / 3))
    };
    let total = || servers.clone().map(spare).sum::<usize>();
    eventually("connections to close", || total() == 0);
    // A server whose peer stalls for 50 ms rightly calls others, in search of a relay, and is not idle.
    let mut connected_at = Instant::now();
    let wait = Wait { limit: 3 * GENEROUS, pause: Duration::from_millis(250) };
    wait.until("5 s with no spare connection", || {
        if total() > 0 {
            connected_at = Instant::now();
        }
        (connected_at.elapsed() >= Duration::from_secs(5)).then_some(())
    });
}

#[test]
fn an_idle_server_holds_no_more_connections_in_a_large_fleet_than_in_a_small_one() {
    let (small, large) = (serving(1), serving(8));
    assert_stays_unconnected(&small, 0..3);
    assert_stays_unconnected(&large, 0..24);
    let most = (0..3).map(|server| small.open_files(server)).max().unwrap();
    for server in 0..24 {
        eventually("spare links to close", || large.open_files(server) <= most);
    }

    let mut client = large.client(0);
    assert_eq!(client.pipeline((0..20).map(|it| format!("SET 7:{it} ann"))), ["OK"; 20]);
    assert!(large.connections(0, 21..24) >= 1);
    drop(client);
    assert_stays_unconnected(&large, 0..24);
}

#[test]
fn a_server_stops_asking_after_a_group_with_no_majority_when_its_clients_do() {
    let mut fleet = serving(2);
    fleet.client(0).transcript("SET 1:seat ann => OK");
    // Both stop first. If one outlived the other, they could leave s3 as half of a view of two, and
    // the group would come back with nothing lost.
    fleet.destroy_states(4..6);
    assert!(fleet.client(0).why_down("GET 1:seat").starts_with("no majority"));
    assert_stays_unconnected(&fleet, 0..4);

    // What it last heard must not be held against the next request.
    (4..6).for_each(|server| fleet.restart(server));
    fleet.until(3..6, "members=3");
    fleet.client(0).transcript("GET 1:seat => HALTED...");
}

/// In the order of names, the rows begin with s0 and s38, which are the relays to s17.
#[test]
fn in_a_large_fleet_a_server_forwards_through_whichever_relay_works() {
    let mut fleet = Fleet::stopped(40, 0, "auto_init = false\ngroups.g.roster = ['s17']");
    for server in [0, 1, 17, 38] {
        fleet.restart(server);
        fleet.client(server);
    }
    fleet.init();
    fleet.until([17], "state=serving");
    let mut client = fleet.client(1);
    client.transcript("INCR n => :1");
    fleet.signal(0, "STOP");
    client.transcript("INCR n => :2");
    assert_eq!(fleet.connections(1, 17..18), 0);
    fleet.kill(38);
    client.transcript("INCR n => :3");
    // It still has the first copy of the second write.
    fleet.signal(0, "CONT");
    fleet.client(0).transcript("GET n => 3");
}
