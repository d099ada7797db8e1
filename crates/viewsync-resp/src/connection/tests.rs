//! What depends on where a connection comes from, which tests on loopback sockets cannot vary.

use std::task::{Context, Poll};

use tokio::io::DuplexStream;
use tokio_rustls::TlsConnector;
use viewsync::Fleet;
use viewsync::tls::{Credentials, DEFAULT_VALIDITY, client_config, issue_missing};

use super::*;
use crate::admission::Gate;
use crate::{Command, CommandSpec, Limits, Security};

impl RawSocket for DuplexStream {
    fn poll_input(&self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Pending
    }

    fn has_hung_up(&self) -> bool {
        false
    }
}

struct NoCommands;

impl Session for NoCommands {
    const COMMANDS: &[CommandSpec] = &[];

    async fn call(&mut self, _: Command) -> Reply {
        unreachable!()
    }
}

fn connect(admission: &Arc<Admission>, id: u64, from: &str) -> DuplexStream {
    let ((near, far), source) = (tokio::io::duplex(1 << 20), from.parse().ok());
    tokio::spawn(run(
        Caller::new(Box::new(far), source.map(|ip| SocketAddr::new(ip, 1)), false, id, admission)
            .unwrap(),
        Arc::default(),
        NoCommands,
    ));
    near
}

async fn authenticate(mut socket: impl Socket) -> String {
    let mut replies = String::new();
    let _ = socket.write_all(b"AUTH secret\r\nQUIT\r\n").await;
    let _ = socket.read_to_string(&mut replies).await;
    replies
}

fn with_token() -> Security {
    Security { tokens: vec!["secret".into()], ..Security::default() }
}

#[tokio::test]
async fn with_tls_other_machines_may_not_use_plain_text_unless_that_is_allowed() {
    let dir = tempfile::tempdir().unwrap();
    let fleet = Fleet::builder("c").server("a", "a.example:1").build().unwrap();
    let name = &issue_missing(&fleet, dir.path(), DEFAULT_VALIDITY).unwrap()[0];
    let tls = Some(Credentials::load(dir.path(), fleet.cluster(), name).unwrap().server_config());
    // `insecure` excuses a missing token, and no more.
    let security = Security { tls, insecure: true, ..with_token() };
    let admission = Arc::new(Admission::new(Limits::default(), Gate::new(security.clone())));

    let refusal = authenticate(connect(&admission, 1, "192.0.2.1")).await;
    assert_eq!(refusal, format!("-{USE_TLS}\r\n"));
    for (id, local) in (2..).zip(["127.0.0.1", "::1", "a Unix socket"]) {
        assert_eq!(authenticate(connect(&admission, id, local)).await, "+OK\r\n+OK\r\n");
    }
    let connector = TlsConnector::from(client_config(dir.path()).unwrap());
    let socket =
        connector.connect("a.example".try_into().unwrap(), connect(&admission, 5, "192.0.2.1"));
    assert_eq!(authenticate(socket.await.unwrap()).await, "+OK\r\n+OK\r\n");

    admission.gate.replace(Security { allow_plaintext: true, ..security }).unwrap();
    assert_eq!(authenticate(connect(&admission, 6, "192.0.2.1")).await, "+OK\r\n+OK\r\n");
}

#[tokio::test]
async fn a_storm_of_strangers_from_one_address_displaces_only_itself() {
    let limits = Limits { strangers: 4, clients: 4, ..Limits::default() };
    let admission = Arc::new(Admission::new(limits, Gate::new(with_token())));
    let early = connect(&admission, 0, "192.0.2.1");
    let mut storm: Vec<_> = (1..20).map(|id| connect(&admission, id, "192.0.2.2")).collect();
    assert_eq!(authenticate(storm.remove(0)).await, "");
    assert_eq!(authenticate(early).await, "+OK\r\n+OK\r\n");
}

#[tokio::test]
async fn a_storm_beyond_the_default_number_of_places_displaces_only_itself() {
    let sources: [fn(u64) -> String; 2] = [|_| "192.0.2.2".into(), |id| format!("2001:db8::{id}")];
    for source in sources {
        let admission = Arc::new(Admission::new(Limits::default(), Gate::new(with_token())));
        let early = connect(&admission, 0, "192.0.2.1");
        let mut storm = Vec::from_iter((1..3000).map(|id| connect(&admission, id, &source(id))));
        for displaced in storm.drain(..3000 - 2048) {
            assert_eq!(authenticate(displaced).await, "");
        }
        assert_eq!(authenticate(early).await, "+OK\r\n+OK\r\n");
    }
}

#[tokio::test]
async fn a_rush_of_as_many_clients_as_there_are_places_displaces_none() {
    let admission = Arc::new(Admission::new(Limits::default(), Gate::new(with_token())));
    for client in Vec::from_iter((0..2048).map(|id| connect(&admission, id, "192.0.2.1"))) {
        assert_eq!(authenticate(client).await, "+OK\r\n+OK\r\n");
    }
}

#[tokio::test]
async fn a_storm_from_the_addresses_of_one_ipv6_host_displaces_only_itself() {
    let limits = Limits { strangers: 4, clients: 4, ..Limits::default() };
    let admission = Arc::new(Admission::new(limits, Gate::new(with_token())));
    let early = connect(&admission, 0, "2001:db8:0:1::1");
    let _storm =
        Vec::from_iter((1..20).map(|id| connect(&admission, id, &format!("2001:db8::{id}"))));
    assert_eq!(authenticate(early).await, "+OK\r\n+OK\r\n");
}

/// How many turns this task gets while the server reads what has been written, and then a token.
async fn turns_until_admitted(socket: impl Socket + 'static) -> usize {
    let replies = tokio::spawn(authenticate(socket));
    let mut turns = 0;
    while !replies.is_finished() {
        tokio::task::yield_now().await;
        turns += 1;
    }
    assert_eq!(replies.await.unwrap(), "+OK\r\n+OK\r\n");
    turns
}

#[tokio::test]
async fn other_tasks_run_after_each_kibibyte_from_a_stranger_however_it_is_wrapped() {
    const BYTES: usize = 400 << 10;
    const BYTES_IN_A_RECORD_OF_ONE: usize = 23;
    let dir = tempfile::tempdir().unwrap();
    let fleet = Fleet::builder("c").server("a", "a.example:1").build().unwrap();
    let name = &issue_missing(&fleet, dir.path(), DEFAULT_VALIDITY).unwrap()[0];
    let tls = Some(Credentials::load(dir.path(), fleet.cluster(), name).unwrap().server_config());
    let limits = Limits { authenticate_within: std::time::Duration::MAX, ..Limits::default() };
    let admission = Arc::new(Admission::new(limits, Gate::new(Security { tls, ..with_token() })));

    let mut plain = connect(&admission, 1, "127.0.0.1");
    plain.write_all(&vec![b'\n'; BYTES]).await.unwrap();
    let turns = turns_until_admitted(plain).await;
    assert!(turns >= 300, "blank lines took {turns} turns");

    let connector = TlsConnector::from(client_config(dir.path()).unwrap());
    let socket = connector.connect("a.example".try_into().unwrap(), connect(&admission, 2, "::1"));
    let mut socket = socket.await.unwrap();
    for _ in 0..BYTES / BYTES_IN_A_RECORD_OF_ONE {
        tokio::task::unconstrained(socket.write_all(b"\n")).await.unwrap();
    }
    let turns = turns_until_admitted(socket).await;
    assert!(turns >= 300, "records of one byte took {turns} turns");
}

#[tokio::test]
async fn a_stranger_that_goes_on_sending_is_closed_even_after_an_error() {
    let admission = Arc::new(Admission::new(Limits::default(), Gate::new(with_token())));
    for (id, start) in (1..).zip(["", "*x\r\n"]) {
        let mut stranger = connect(&admission, id, "192.0.2.1");
        stranger.write_all(start.as_bytes()).await.unwrap();
        assert!(stranger.write_all(&vec![b'\n'; 2 << 20]).await.is_err(), "after {start:?}");
    }
}
