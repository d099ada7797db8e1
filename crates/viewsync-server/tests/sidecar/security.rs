//! Tokens, TLS and the Unix socket.

use std::collections::VecDeque;
use std::io::Write;
use std::os::unix::net::UnixStream;

use viewsync::Fleet;
use viewsync::tls::rustls::{ClientConnection, StreamOwned};
use viewsync::tls::{DEFAULT_VALIDITY, client_config, issue_missing};
use viewsync_harness::{Process, Signal};
use viewsync_resp::Value;

use crate::client::{Client, STABLE, assert_error, eventually};
use crate::cluster::{Cluster, EVICTION};

#[test]
fn every_socket_wants_the_token_and_a_reload_changes_it() {
    let secure = "[tls]\ndir = \"certs\"\n[auth]\nclient_token_file = \"token\"";
    let mut cluster = Cluster::prepare(2, secure);
    let (certs, fleet) = (cluster.path("certs"), Fleet::load(cluster.path("fleet.toml")).unwrap());
    issue_missing(&fleet, &certs, DEFAULT_VALIDITY).unwrap();
    std::fs::write(cluster.path("token"), "open-sesame\n").unwrap();
    cluster.spawn();

    let host = "127.0.0.1".try_into().unwrap();
    let tls = ClientConnection::new(client_config(&certs).unwrap(), host).unwrap();
    let clients = [
        Client::new(StreamOwned::new(tls, cluster.tcp(0))),
        Client::new(UnixStream::connect(cluster.path("s0")).unwrap()),
        cluster.connect(0),
    ];
    let send = format!("SEND chat {}", "x".repeat(100_000));
    for mut client in clients {
        assert_error(client.call("JOIN g"), "NOAUTH");
        assert_error(client.call("AUTH guess"), "WRONGPASS");
        assert_eq!(client.call("AUTH open-sesame"), Value::OK);
        eventually("a stable send", || (client.call(&send) == STABLE).then_some(()));
        assert_eq!(client.read_until("chat", "message").pop().unwrap()[2].len(), 100_000);
    }

    std::fs::write(cluster.path("token"), "rotated").unwrap();
    cluster.signal(0, Signal::HUP);
    let accepted = || (cluster.connect(0).call("AUTH rotated") == Value::OK).then_some(());
    eventually("the new token", accepted);
    assert_error(cluster.connect(0).call("AUTH open-sesame"), "WRONGPASS");
}

#[test]
fn it_will_not_start_open_to_the_network() {
    let mut cluster = Cluster::prepare(1, "");
    let exposed =
        Process::spawn(cluster.command(0).args(["--client-listen", "0.0.0.0:0"])).unwrap();
    cluster.servers.push(exposed);
    assert!(!eventually("the exit", || cluster.servers[0].try_wait().unwrap()).success());
    let log = std::fs::read_to_string(cluster.path("s0.log")).unwrap();
    assert!(log.contains("client_token_file"), "{log}");
}

#[test]
fn a_flood_of_strangers_disturbs_no_view() {
    let guarded = format!("{EVICTION}[auth]\nclient_token_file = \"token\"");
    let mut cluster = Cluster::prepare(3, &guarded);
    std::fs::write(cluster.path("token"), "open-sesame").unwrap();
    cluster.spawn();
    let mut client = cluster.connect(0);
    assert_eq!(client.call("AUTH open-sesame"), Value::OK);
    let view = client.read_until("chat", "view").pop().unwrap().remove(1);
    let send = format!("SEND chat load VIEW {view}");

    std::thread::scope(|scope| {
        let flood = scope.spawn(|| {
            let kinds = [&b""[..], b"*2\r\n$4\r\nAUTH\r\n$999", &[0xfe; 30_000], b"JOIN g\r\n"];
            let mut held = VecDeque::new();
            for bytes in kinds.iter().cycle().take(3000) {
                let mut stranger = cluster.tcp(0);
                let _ = stranger.write_all(bytes);
                held.push_front(stranger);
                held.truncate(300);
            }
            held
        });
        while !flood.is_finished() {
            assert_eq!(client.call(&send), STABLE);
        }
        let _held = flood.join().unwrap();
        let mut newcomer = cluster.connect(0);
        assert_eq!(newcomer.call("AUTH open-sesame"), Value::OK);
        assert_eq!(newcomer.call(&send), STABLE);
    });
}

#[test]
fn a_reload_that_would_leave_the_client_port_open_is_refused_whole() {
    let mut cluster = Cluster::prepare(1, "insecure = true");
    let exposed =
        Process::spawn(cluster.command(0).args(["--client-listen", "0.0.0.0:0"])).unwrap();
    cluster.servers.push(exposed);
    let socket = eventually("the socket", || UnixStream::connect(cluster.path("s0")).ok());
    Client::new(socket).call("PING");

    cluster.configure("");
    cluster.signal(0, Signal::HUP);
    let log = || std::fs::read_to_string(cluster.path("s0.log")).unwrap();
    eventually("the verdict", || log().contains("client_token_file").then_some(()));
    assert!(log().contains("reload refused"), "{}", log());
}
