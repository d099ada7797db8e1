//! Clients and servers share the client port, and clients must not be able to use that.

use crate::fleet::Fleet;

const THREE: &str = "groups.g.roster = ['s0', 's1', 's2']\nsettings.evict_after_ms = 2000";

/// Enough keys that every member owns some.
fn claims() -> impl Iterator<Item = String> {
    (0..30).map(|seat| format!("SET seat:{seat} ann NX"))
}

#[test]
fn a_client_cannot_speak_as_a_server() {
    for tls in ["", "tls.dir = 'certs'"] {
        let fleet = Fleet::start(3, &format!("{THREE}\n{tls}"));
        fleet.until(0..3, "members=3");
        // All that s1 will tell a client of the key that it presents to s0.
        let hash: Vec<u8> = redis::cmd("PEERHASH").arg("s0").query(&mut fleet.client(1).0).unwrap();
        let mut client = fleet.client(0);
        let mut pose = || {
            let replay = redis::cmd("PEERAUTH").arg("s1").arg(&hash).exec(&mut client.0);
            assert_eq!(replay.unwrap_err().code(), Some("NOPERM"));
            client.transcript(
                "
                PEERAUTH s1 guess => NOPERM the server at the `client` address of s1 did not...
                PEERAUTH s0 guess => NOPERM...
                PEERAUTH nobody guess => NOPERM...
                PEER question => NOPERM PEER is for the cache's own servers
                ",
            );
        };
        pose();
        assert_eq!(fleet.client(1).pipeline(claims()), ["OK"; 30]);
        pose();
    }
}

#[test]
fn a_server_that_is_full_of_clients_still_takes_forwarded_requests() {
    let mut fleet = Fleet::stopped(3, 0, THREE);
    fleet.ulimit = Some("-n 400");
    (0..3).for_each(|server| fleet.restart(server));
    fleet.until(0..3, "members=3");
    assert!(fleet.log(0).contains("the limit on open files is too low"));

    let crowd: Vec<_> = (0..400).map_while(|_| fleet.try_client(0).ok()).collect();
    assert!((40..=50).contains(&crowd.len()), "{} clients", crowd.len());
    fleet.restart(1);
    fleet.until([1], "members=3");
    assert_eq!(fleet.client(1).pipeline(claims()), ["OK"; 30]);
}

#[test]
fn a_server_raises_its_own_limit_on_open_files() {
    let mut fleet = Fleet::stopped(1, 0, "groups.g.roster = ['s0']");
    fleet.ulimit = Some("-S -n 64");
    fleet.restart(0);
    fleet.until([0], "state=serving");
    let _crowd: Vec<_> = (0..100).map(|_| fleet.try_client(0).unwrap()).collect();
}
