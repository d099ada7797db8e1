//! Sending clients away from a server that has no owner for their group.

use viewsync_proto::Name;
use viewsync_router::{FiledServer, FiledServers};

use super::*;

/// Each server's host is its name.
#[derive(Debug)]
struct Hosts(Vec<(Name, String)>);

impl FiledServers for Hosts {
    fn names(&self) -> Vec<&Name> {
        self.0.iter().map(|it| &it.0).collect()
    }

    fn get(&self, server: &Name) -> Option<FiledServer<'_>> {
        let address = &self.0.iter().find(|it| it.0 == *server)?.1;
        Some(FiledServer {
            address,
            client: Some(address),
            cluster: Some(address),
            ..FiledServer::default()
        })
    }
}

fn with_addresses(is_cluster: bool) -> Outsider {
    let (mut it, name) = (Outsider::new(), |name: &str| name.parse::<Name>().unwrap());
    let servers = Box::new(Hosts(["a", "x"].map(|it| (name(it), format!("{it}:1"))).into()));
    let group = FiledGroup { roster: vec![name("a")], ..FiledGroup::default() };
    it.router.set_layout(Layout { servers, groups: [(name("g"), group)].into() });
    let mut handshake = Handshake::unguarded(1, Router::commands());
    handshake.is_cluster = is_cluster;
    it.router.open(it.now, handshake);
    it
}

#[test]
fn a_cluster_client_is_sent_to_another_server_once_in_five_seconds() {
    let mut it = with_addresses(true);
    it.router.handle_replica(&"g".parse().unwrap(), Output::Route(Route::Minority));
    let is_moved = |_: &u32| {
        it.wait(1000);
        it.say("SET seat ann\n");
        let heard = it.heard();
        assert!(heard == "-CLUSTERDOWN\r\n" || heard.ends_with(" a:1\r\n"), "{heard}");
        heard.starts_with("-MOVED")
    };
    assert_eq!(Vec::from_iter((1..13).filter(is_moved)), [5, 10]);
}

#[test]
fn redisson_is_shown_a_move_only_once_its_subscribers_have_had_time_to_return() {
    for (greeting, waits) in [("", true), ("CLIENT SETINFO LIB-NAME Lettuce\n", false)] {
        let mut it = super::pieces::with_two_owners();
        let mut handshake = Handshake::unguarded(1, Router::commands());
        handshake.is_cluster = true;
        it.router.open(it.now, handshake);
        it.say(&format!("{greeting}CLUSTER SLOTS\n"));
        it.wait(2000);
        it.heard();
        super::pieces::claim(&mut it, "h", 2, &super::pieces::pieces()[1..]);
        it.say("CLUSTER NODES\n");
        it.wait(800);
        assert_eq!(it.heard().is_empty(), waits);
        it.wait(900);
        assert_eq!(it.heard().is_empty(), !waits);
    }
}

#[test]
fn a_sentinel_that_has_lost_the_owner_says_so_again_and_again() {
    let mut it = with_addresses(false);
    it.say("SENTINEL MASTER g\nPSUBSCRIBE [-+]sdown\n");
    it.wait(5000);
    assert!(!it.heard().contains("pmessage"));
    it.placement = None;
    let mut told_at = Vec::new();
    for second in 0..100 {
        it.wait(1000);
        told_at.extend(it.heard().matches("master g a 1").map(|_| second));
    }
    assert!(told_at[0] < 5, "{told_at:?}");
    let pauses = Vec::from_iter(told_at.windows(2).map(|it| it[1] - it[0]));
    assert_eq!(pauses, [2, 2, 4, 8, 16, 30, 30]);
}

#[test]
fn a_client_that_was_sent_here_for_one_group_is_closed_while_it_uses_another() {
    let mut it = deposed_owner();
    it.router.handle_replica(&"h".parse().unwrap(), Output::Route(Route::Minority));
    let closes = |_: &u32| {
        it.wait(1000);
        it.say("GET h:seat\n");
        assert_eq!(it.heard(), "-CLUSTERDOWN\r\n");
        it.router.flow(1) == Flow::Finish
    };
    assert_eq!((1..10).find(closes), Some(6));
}

#[test]
fn a_tracking_connection_is_closed_only_if_its_library_will_track_again() {
    for (library, is_closed) in [("Lettuce", false), ("redis-py", true), ("", false)] {
        let mut it = deposed_owner();
        it.say(&format!("HELLO 3\nCLIENT SETINFO LIB-NAME '{library}'\nCLIENT TRACKING ON\n"));
        let closes = |_| {
            it.say("SET seat ann\n");
            it.wait(1000);
            assert!(it.heard().ends_with("-CLUSTERDOWN\r\n"));
            it.router.flow(1) == Flow::Finish
        };
        assert_eq!((0..20).any(closes), is_closed, "{library}");
    }
}
