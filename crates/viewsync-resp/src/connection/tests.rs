//! What depends on where a connection comes from, which tests on loopback sockets cannot vary.

use tokio::io::DuplexStream;
use tokio_rustls::TlsConnector;
use viewsync::Fleet;
use viewsync::tls::{Credentials, DEFAULT_VALIDITY, client_config, issue_missing};

use super::*;
use crate::admission::Gate;
use crate::{Command, CommandSpec, Limits, Security};

struct NoCommands;

impl Session for NoCommands {
    const COMMANDS: &[CommandSpec] = &[];

    async fn call(&mut self, _: Command) -> Reply {
        unreachable!()
    }
}

fn connect(admission: &Arc<Admission>, id: u64, from: &str) -> DuplexStream {
    let ((near, far), source) = (tokio::io::duplex(1 << 16), from.parse().ok());
    let probation = admission.start_probation(id, source);
    tokio::spawn(run(Box::new(far), source, NoCommands, id, admission.clone(), probation));
    near
}

async fn authenticate(mut socket: impl Socket) -> String {
    let mut replies = String::new();
    let _ = socket.write_all(b"AUTH secret\r\nQUIT\r\n").await;
    let _ = socket.read_to_string(&mut replies).await;
    replies
}

fn with_token() -> Security {
    Security { token: Some("secret".into()), ..Security::default() }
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
    let limits = Limits { strangers: 4, ..Limits::default() };
    let admission = Arc::new(Admission::new(limits, Gate::new(with_token())));
    let early = connect(&admission, 0, "192.0.2.1");
    let mut storm: Vec<_> = (1..20).map(|id| connect(&admission, id, "192.0.2.2")).collect();
    assert_eq!(authenticate(storm.remove(0)).await, "");
    assert_eq!(authenticate(early).await, "+OK\r\n+OK\r\n");
}
