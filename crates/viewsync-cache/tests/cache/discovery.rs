//! How stock clients and load balancers find a group's owner.

use crate::fleet::{Fleet, eventually};

#[test]
fn every_server_names_the_owner_and_only_it_passes_the_health_check() {
    let mut fleet =
        Fleet::start(4, "groups.g.roster = ['s0', 's1', 's2']\nsettings.evict_after_ms = 5000");
    fleet.until(0..3, "members=3");
    let assert_owns = |fleet: &Fleet, owner: usize, servers: &[usize]| {
        let port = fleet.port(owner);
        for &server in servers {
            let mut client = fleet.client(server);
            let is_named =
                || client.say("SENTINEL GET-MASTER-ADDR-BY-NAME g") == format!("127.0.0.1,{port}");
            eventually("the owner to be named", is_named);
            client.transcript(&format!(
                "SENTINEL MASTERS => name,g,ip,127.0.0.1,port,{port},flags,master..."
            ));
            assert_eq!(fleet.get(server, "/owner/g").starts_with("HTTP/1.1 200"), server == owner);
        }
    };
    let first = fleet.owner(0..3, "g");
    assert_owns(&fleet, first, &[0, 1, 2, 3]);
    fleet.client(3).transcript("SENTINEL GET-MASTER-ADDR-BY-NAME other => nil");

    let others = [(first + 1) % 3, (first + 2) % 3, 3];
    let mut listener = fleet.client(others[0]);
    listener.transcript("SUBSCRIBE +switch-master => subscribe,+switch-master,:1");
    let mut node_redis = fleet.client(others[1]);
    node_redis.transcript("PSUBSCRIBE [-+]odown => psubscribe,[-+]odown,:1");
    fleet.kill(first);
    let (told, from) = (listener.hear(), fleet.port(first));
    assert_eq!(
        node_redis.hear(),
        format!("pmessage,[-+]odown,+odown,master g 127.0.0.1 {from} #quorum 1/1")
    );
    let switch_to =
        |it| format!("message,+switch-master,g 127.0.0.1 {from} 127.0.0.1 {}", fleet.port(it));
    let second = others.into_iter().find(|it| told == switch_to(*it)).expect(&told);
    assert_owns(&fleet, second, &others);
}

#[test]
fn an_owner_without_a_majority_closes_connections_only_if_a_sentinel_has_named_it() {
    let groups = "groups.g.roster = ['s0', 's1', 's2']\n\
                  groups.h = { roster = ['s0', 's1', 's2'], app.prefix = 'h:' }";
    let mut fleet = Fleet::start(3, groups);
    fleet.until(0..3, "members=3");
    let owner = fleet.owner(0..3, "g");
    let others = [(owner + 1) % 3, (owner + 2) % 3];
    let mut sentinel = fleet.client(others[0]);
    sentinel.transcript("SENTINEL GET-MASTER-ADDR-BY-NAME g => 127.0.0.1...\nSET seat ann => OK");
    let (mut stranded, mut plain) = (fleet.client(owner), fleet.client(owner));
    eventually("the other group to serve", || plain.say("GET h:seat") == "nil");
    others.into_iter().for_each(|server| fleet.kill(server));
    eventually("a refusal", || plain.say("GET h:seat").starts_with("CLUSTERDOWN"));
    eventually("the connection to be closed", || {
        let reply = redis::cmd("GET").arg("seat").exec(&mut stranded.0);
        reply.is_err_and(|error| error.is_connection_dropped())
    });
    (0..2).for_each(|_| plain.transcript("GET h:seat => CLUSTERDOWN..."));
}

#[test]
fn the_other_members_are_named_as_replicas_and_close_their_connections_without_a_majority() {
    let mut fleet = Fleet::start(4, "groups.g.roster = ['s0', 's1', 's2']");
    fleet.until(0..3, "members=3");
    let owner = fleet.owner(0..3, "g");
    let [kept, other] = [(owner + 1) % 3, (owner + 2) % 3];
    for mut sentinel in [owner, 3].map(|it| fleet.client(it)) {
        let mut list = String::new();
        eventually("two replicas", || {
            list = sentinel.say("SENTINEL REPLICAS g");
            list.matches("flags,slave").count() == 2
        });
        let master = format!("master-host,127.0.0.1,master-port,{}", fleet.port(owner));
        for port in [kept, other].map(|it| fleet.port(it)) {
            let entry = format!("port,{port},flags,slave,master-link-status,ok,{master}");
            assert!(list.contains(&entry), "{list}");
        }
    }
    let mut stranded = fleet.client(kept);
    stranded.transcript("SET seat ann => OK");
    [owner, other].into_iter().for_each(|server| fleet.kill(server));
    eventually("the connection to be closed", || {
        let reply = redis::cmd("GET").arg("seat").exec(&mut stranded.0);
        reply.is_err_and(|error| error.is_connection_dropped())
    });
    assert_eq!(fleet.client(kept).say("SENTINEL REPLICAS g"), "");
}

#[test]
fn in_format_7_no_member_is_named_as_a_replica_since_it_would_only_forward() {
    let fleet = Fleet::start(3, "format = 7\ngroups.g.roster = ['s0', 's1', 's2']");
    fleet.until(0..3, "members=3");
    assert_eq!(fleet.client(0).say("SENTINEL REPLICAS g"), "");
}
