//! Nobody takes part without a certificate for their own name, and nobody else can do harm.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use viewsync::tls::rustls::pki_types::pem::PemObject;
use viewsync::tls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use viewsync::tls::rustls::{ClientConfig, RootCertStore};
use viewsync::tls::tokio_rustls::{TlsAcceptor, TlsConnector};
use viewsync::tls::{self, Authority};
use viewsync::{Error, Fleet, Server};

use crate::bad_input::{VERSION, hello, is_hung_up_on};
use crate::harness::*;

const ALL: [&str; 3] = ["a", "b", "c"];
const HOUR: Duration = Duration::from_secs(3600);

/// Certificates that must not let their holder be server `c`, and why not.
fn bad_certificates(cluster: &Cluster) -> Vec<(&'static str, std::path::PathBuf)> {
    let fleet = cluster.fleet_of("c");
    let ours = Authority::load(&cluster.path("certs")).unwrap();
    let theirs = Authority::generate(fleet.cluster()).unwrap();
    let (valid, expired) = (SystemTime::now() + HOUR, SystemTime::now() - HOUR);
    let cases = [
        ("expired", &ours, "test", "c", expired),
        ("another authority", &theirs, "test", "c", valid),
        ("another cluster", &ours, "staging", "c", valid),
        ("another server", &ours, "test", "b", valid),
    ];
    let make = |(why, authority, in_cluster, owner, expires): (_, &Authority, &str, _, _)| {
        let dir = cluster.path(why);
        let spec = fleet.server(owner).unwrap();
        authority.issue(&in_cluster.parse().unwrap(), spec, expires).unwrap().save(&dir).unwrap();
        for kind in ["pem", "key"] {
            std::fs::rename(dir.join(format!("{owner}.{kind}")), dir.join(format!("c.{kind}")))
                .unwrap();
        }
        std::fs::copy(cluster.path("certs/ca.pem"), dir.join("ca.pem")).unwrap();
        (why, dir)
    };
    cases.map(make).into()
}

/// Presents `c`'s files in this directory, whatever they are.
fn posing_as_c(dir: &Path) -> Arc<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(dir.join("ca.pem")).unwrap()).unwrap();
    let chain = vec![CertificateDer::from_pem_file(dir.join("c.pem")).unwrap()];
    let key = PrivateKeyDer::from_pem_file(dir.join("c.key")).unwrap();
    let provider = tls::client_config(dir).unwrap().crypto_provider().clone();
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    Arc::new(
        builder.unwrap().with_root_certificates(roots).with_client_auth_cert(chain, key).unwrap(),
    )
}

/// Claims to be a restarted `c`. If that is believed, the real one is taken to have crashed.
/// Ends when the server hangs up.
async fn claim_to_be_c(address: SocketAddr, config: Arc<ClientConfig>) -> std::io::Result<()> {
    let stream = TcpStream::connect(address).await?;
    let mut stream = TlsConnector::from(config).connect(address.ip().into(), stream).await?;
    stream.write_all(&hello(VERSION, "c")).await?;
    stream.read_to_end(&mut Vec::new()).await.map(drop)
}

#[tokio::test]
async fn off_loopback_nothing_starts_without_tls_or_saying_insecure() {
    let mut cluster = Cluster::of(&["a"]).with(|fleet| fleet.listen("a", "0.0.0.0:0"));
    let error = Server::start(cluster.fleet_of("a"), "a").await.unwrap_err();
    assert!(matches!(error, Error::Unprotected(_)), "{error}");

    let insecure = cluster.builder_of("a").insecure(true).build().unwrap();
    cluster.boot("a", insecure).await.unwrap();
    assert!(matches!(cluster.reload("a"), Err(Error::Unprotected(_))));
    Server::start(cluster.with_tls().fleet_of("a"), "a").await.unwrap();
}

#[tokio::test]
async fn a_server_on_loopback_does_not_dial_off_it_in_the_clear() {
    let mut cluster = Cluster::of(&["a", "b"]).with(|fleet| fleet.server("b", "192.0.2.1:7001"));
    let _a = cluster.start("a").await;
    eventually(|| cluster.problem("a", "b").contains("not a loopback address")).await;
}

#[tokio::test]
async fn a_server_refuses_to_start_or_reload_with_a_certificate_that_its_peers_would_refuse() {
    let mut cluster = Cluster::of(&ALL).with_tls();
    let mut bad = bad_certificates(&cluster);
    bad.push(("missing", cluster.path("nowhere")));
    let fleets: Vec<Fleet> =
        bad.iter().map(|(_, dir)| cluster.builder_of("c").tls_dir(dir).build().unwrap()).collect();
    for fleet in &fleets {
        assert!(matches!(Server::start(fleet.clone(), "c").await, Err(Error::Tls(_))));
    }
    let _c = cluster.start("c").await;
    for fleet in fleets {
        assert!(matches!(cluster.server("c").reload(fleet), Err(Error::Tls(_))));
    }
    let (a, _b) = (cluster.start("a").await, cluster.start("b").await);
    a.view_of(&ALL).await;
}

#[tokio::test]
async fn only_a_servers_own_certificate_lets_a_caller_speak_as_it() {
    // The real `c` is cut off during each claim. Otherwise it would dial again at once and take its
    // place back, and a claim that was believed could leave no trace. Its silence evicts nobody here.
    let mut cluster = Cluster::of(&ALL).with_tls().with_proxies().with_settings(600_000, 64);
    let [a, _b, c] = cluster.form().await;
    let anonymous = tls::client_config(&cluster.path("certs")).unwrap();
    let bad = bad_certificates(&cluster).into_iter().map(|(why, dir)| (why, posing_as_c(&dir)));
    for (why, config) in bad.chain([("no certificate", anonymous)]) {
        cluster.cut_off("c");
        for target in ["a", "b"] {
            // A caller that is believed is never hung up on.
            let _ = soon(claim_to_be_c(cluster.address(target), config.clone())).await;
            is_hung_up_on(cluster.address(target), &hello(VERSION, "c")).await;
        }
        cluster.heal();
        a.send_stable(0..1, 8).await;
        assert_eq!(c.story().events, ["reset", "view", "message"], "{why}");
    }

    // The same claim with the right certificate is believed, so the checks above can fail.
    cluster.cut_off("c");
    let claims = ["a", "b"].map(|target| {
        tokio::spawn(claim_to_be_c(cluster.address(target), posing_as_c(&cluster.path("certs"))))
    });
    a.view_of(&["a", "b"]).await;
    assert!(!claims.iter().any(|claim| claim.is_finished()), "a rightful claim was hung up on");
}

#[tokio::test]
async fn a_dialler_checks_whose_certificate_answers() {
    let cluster = Cluster::of(&ALL).with_tls();
    let (b, c) = (cluster.address("b"), cluster.address("c"));
    let mut cluster = cluster;
    let _b = cluster.start("b").await;

    let foreign = cluster.path("foreign");
    tls::issue_missing(&cluster.fleet_of("c"), &foreign, HOUR).unwrap();
    cluster.boot("c", cluster.builder_of("c").tls_dir(foreign).build().unwrap()).await.unwrap();
    eventually(|| cluster.problem("b", "c").contains("invalid peer certificate")).await;

    let swapped = cluster.builder_of("a").server("b", c).server("c", b).build().unwrap();
    let _a = Replica::join(&cluster.boot("a", swapped).await.unwrap(), GROUP);
    eventually(|| cluster.problem("a", "c").contains("certificate is for b, not c")).await;
}

#[tokio::test]
async fn a_peer_without_tls_is_reported_and_one_that_only_hangs_up_is_not() {
    let dying = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = dying.local_addr().unwrap();
    let mut cluster = Cluster::of(&ALL).with(move |fleet| fleet.server("c", address));
    let _b = cluster.start("b").await;
    let mut cluster = cluster.with_tls();
    let _a = cluster.start("a").await;
    eventually(|| cluster.problem("a", "b").contains(tls::HOW_TO_TURN_ON)).await;

    // A server dials again only once it has dealt with the last dial's end. Only `a` speaks TLS.
    let mut handshakes = 0;
    while handshakes < 3 {
        let (mut stream, _) = soon(dying.accept()).await.unwrap();
        handshakes += u32::from(stream.read_u8().await.is_ok_and(|first| first == 0x16));
    }
    assert_eq!(cluster.problem("a", "c"), "it does not answer");
}

#[tokio::test]
async fn the_authority_and_every_certificate_are_replaced_without_a_restart() {
    let mut cluster = Cluster::of(&ALL).with_tls().with_proxies().with_settings(10_000, 64);
    let [a, _b, c] = cluster.form().await;
    let client_port = TlsAcceptor::from(cluster.server("a").credentials().unwrap().server_config());

    let renewed = cluster.path("renewed");
    tls::issue_missing(&cluster.fleet_of("a"), &renewed, HOUR).unwrap();
    let client = TlsConnector::from(tls::client_config(&renewed).unwrap());
    let client_connects = async || {
        let (near, far) = tokio::io::duplex(1 << 16);
        let name = "localhost".try_into().unwrap();
        tokio::try_join!(client.connect(name, near), client_port.accept(far)).is_ok()
    };
    assert!(!client_connects().await);

    cluster.change(move |fleet| fleet.tls_dir(&renewed));
    for name in ALL {
        cluster.reload(name).unwrap();
    }
    assert!(client_connects().await);
    assert!(cluster.server("a").credentials().unwrap().expires() <= SystemTime::now() + HOUR);
    assert!(cluster.reset_connections() > 0);
    a.send_stable(0..10, 8).await;
    assert_eq!(c.story().events, ["reset", "view", "message"]);

    // Only a server with the new certificates can come in now.
    cluster.crash("c");
    cluster.start("c").await.view_of(&ALL).await;
}

/// One hostile connection, of a kind chosen by `number`.
async fn pester(
    address: SocketAddr,
    number: u64,
    anonymous: Option<Arc<ClientConfig>>,
) -> Option<TcpStream> {
    if let (0, Some(config)) = (number % 8, anonymous) {
        let _ = claim_to_be_c(address, config).await;
        return None;
    }
    let mut stream = TcpStream::connect(address).await.ok()?;
    let mut rng = fastrand::Rng::with_seed(number);
    let bytes = match number % 4 {
        0 => (0..rng.usize(1..2000)).map(|_| rng.u8(..)).collect(),
        1 => Vec::new(),
        // The beginnings of a TLS record and of a hello, never finished.
        2 => vec![0x16, 3, 1, 0x3f, 0xff, 1],
        _ => vec![200, 0, 0, 0, b'V'],
    };
    stream.write_all(&bytes).await.ok()?;
    Some(stream)
}

async fn flood_changes_no_view_and_locks_no_peer_out(cluster: Cluster) {
    let mut cluster = cluster.with_proxies();
    let [a, b, _c] = cluster.form().await;
    let (target, anonymous) =
        (cluster.address("a"), tls::client_config(&cluster.path("certs")).ok());
    let flood = async {
        let mut held = std::collections::VecDeque::new();
        for number in 0..3000 {
            held.extend(pester(target, number, anonymous.clone()).await);
            // More than a server keeps, and few enough for the usual limit on descriptors.
            held.drain(..held.len().saturating_sub(400));
            if number % 1000 == 700 {
                cluster.reset_connections();
            }
        }
        held
    };
    let mut sent = 0;
    let load = async {
        loop {
            sent += 50;
            tokio::join!(a.send_stable(sent - 50..sent, 200), b.send_stable(sent - 50..sent, 200));
        }
    };
    let held = tokio::select! { held = soon(flood) => held, () = load => unreachable!() };
    assert!(sent > 50);
    for mut stream in held {
        let _ = soon(stream.read_to_end(&mut Vec::new())).await;
    }
    assert_eq!(a.story().events, ["reset", "view", "message"]);
}

#[tokio::test]
async fn a_flood_does_no_harm_with_tls() {
    flood_changes_no_view_and_locks_no_peer_out(Cluster::of(&ALL).with_tls()).await;
}

#[tokio::test]
async fn a_flood_does_no_harm_without_tls() {
    flood_changes_no_view_and_locks_no_peer_out(Cluster::of(&ALL)).await;
}

/// A signed list of these servers, which no server's directory has.
fn revoke(cluster: &Cluster, authority: &Authority, servers: &[&str]) -> Vec<u8> {
    let dir = tempfile::tempdir().unwrap();
    authority.save(dir.path()).unwrap();
    let servers = Vec::from_iter(servers.iter().map(|it| it.parse().unwrap()));
    let revocations = authority.revoke(dir.path(), cluster.fleet_of("a").cluster(), &servers);
    revocations.unwrap().lists()[0].to_vec()
}

#[tokio::test]
async fn a_server_that_missed_a_keys_revocation_shuts_it_out() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e"]).with_tls();
    let [a, _b, _c, _d, _e] = cluster.form().await;
    cluster.crash("b");
    a.view_of(&["a", "c", "d", "e"]).await;
    let list = revoke(&cluster, &Authority::load(&cluster.path("certs")).unwrap(), &["c"]);
    assert!(cluster.server("a").credentials().unwrap().revocations().add(&list).unwrap());
    // Its open connections are closed, at servers that only `a` has told.
    a.view_of(&["a", "d", "e"]).await;

    // Every file still lists the key, and has it on the roster.
    let _b = cluster.start("b").await;
    a.view_of(&["a", "b", "d", "e"]).await;
    let is_shut_out = |cluster: &Cluster, at| {
        let peers = cluster.server(at).status().peers;
        cluster.server(at).credentials().unwrap().revocations().covers_name(&"c".parse().unwrap())
            && !peers.iter().any(|it| &*it.server == "c" && it.connected)
    };
    eventually(|| ["a", "b", "d", "e"].into_iter().all(|it| is_shut_out(&cluster, it))).await;

    // The thief may have another certificate for that name, and a reload forgets nothing.
    cluster.reload("b").unwrap();
    let (fleet, authority) =
        (cluster.fleet_of("c"), Authority::load(&cluster.path("certs")).unwrap());
    let renewed =
        authority.issue(fleet.cluster(), fleet.server("c").unwrap(), SystemTime::now() + HOUR);
    renewed.unwrap().save(&cluster.path("certs")).unwrap();
    let _ = soon(claim_to_be_c(cluster.address("b"), posing_as_c(&cluster.path("certs")))).await;
    assert!(is_shut_out(&cluster, "b"));
}

#[tokio::test]
async fn a_certificate_that_expires_loses_its_connections_unless_it_has_been_renewed() {
    let mut cluster = Cluster::of(&["a", "b", "c"]).with_tls();
    let [a, _b, _c] = cluster.form().await;
    let (fleet, dir) = (cluster.fleet_of("a"), cluster.path("certs"));
    let issue = |server, end| {
        let (authority, spec) = (Authority::load(&dir).unwrap(), fleet.server(server).unwrap());
        authority.issue(fleet.cluster(), spec, end).unwrap().save(&dir).unwrap();
    };
    let (mut members, end) = (Vec::new(), SystemTime::now() + HOUR / 240);
    for (server, rest) in [("b", ["a", "c"]), ("c", ["a", "b"])] {
        cluster.crash(server);
        a.view_of(&rest).await;
        issue(server, end);
        members.push(cluster.start(server).await);
        a.view_of(&["a", "b", "c"]).await;
    }
    issue("b", end + HOUR);
    cluster.reload("b").unwrap();
    tokio::time::sleep(end.duration_since(SystemTime::now()).unwrap_or_default() + HOUR / 720)
        .await;
    a.view_of(&["a", "b"]).await;
}

#[tokio::test]
async fn only_a_list_that_a_trusted_authority_has_signed_revokes() {
    let mut cluster = Cluster::of(&["a", "b", "c"]).with_tls();
    let _a = cluster.start("a").await;
    let ours = Authority::load(&cluster.path("certs")).unwrap();
    let theirs = Authority::generate(cluster.fleet_of("a").cluster()).unwrap();
    let known = cluster.server("a").credentials().unwrap().revocations();
    let (of_b, of_c) = (revoke(&cluster, &ours, &["b"]), revoke(&cluster, &ours, &["c"]));
    let mut altered = of_b.clone();
    altered[of_b.len() / 2] ^= 1;
    for bad in [&revoke(&cluster, &theirs, &["b"])[..], &altered, &of_b[..of_b.len() - 1], b""] {
        assert!(known.add(bad).is_err());
    }
    assert!(known.lists().is_empty());
    // Two operators may each have signed a list without the other's.
    assert_eq!([&of_b, &of_c, &of_b].map(|it| known.add(it).unwrap()), [true, true, false]);
    assert_eq!(
        ["a", "b", "c"].map(|it| known.covers_name(&it.parse().unwrap())),
        [false, true, true]
    );
}
