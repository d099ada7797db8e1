//! The operator port, against those who should not be using it.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use crate::cluster::{Cluster, NO_EVICTION, SECURED, TIMEOUT, channel, http};

#[test]
fn off_loopback_the_port_opens_only_with_tls_and_a_token() {
    let token_only = "auth.operator_token_file = 'operator.token'\n";
    let cluster = Cluster::new("a", &[SECURED]);
    for rest in ["", "tls.dir = 'certs'\n", token_only] {
        cluster.write_fleet("a", &[rest]);
        cluster.run("serve --name a --http-listen 0.0.0.0:0").expect(1, &["insecure = true"]);
    }
}

#[test]
fn a_reload_cannot_unlock_a_port_that_is_off_loopback() {
    let mut cluster = Cluster::new("a", &[SECURED, &channel("g", "a")]);
    fs::copy(cluster.path("fleet.toml"), cluster.path("mine.toml")).unwrap();
    cluster.edit_fleet("a.http = '127.0.0.1", "a.http = '0.0.0.0");
    cluster.start('a');
    cluster.edit_fleet("auth.", "# auth.");
    cluster.run("reload --fleet mine.toml").expect(1, &["refused by a", "operator_token_file"]);
    assert_eq!(cluster.get('a', "/status").unwrap().0, 401);
}

#[test]
fn everything_but_probes_and_the_empty_page_needs_the_token() {
    let cluster = Cluster::formed("ab", &[SECURED, NO_EVICTION, &channel("g", "ab")]);
    let ask = |line, token: &str| {
        http(cluster.http_port('a'), line, &format!("Authorization: Bearer {token}\r\n")).unwrap()
    };
    let token = fs::read_to_string(cluster.path("operator.token")).unwrap();
    for line in ["GET /status", "GET /fleet", "GET /metrics", "POST /reload", "POST /found"] {
        for wrong in ["", "wrong", &token[..32]] {
            assert_eq!(ask(line, wrong).0, 401, "{line}");
        }
    }
    for line in ["GET /", "GET /healthz", "GET /readyz"] {
        assert_eq!(ask(line, "").0, 200, "{line}");
    }
    // For this, one server must have shown the token to the other, over TLS.
    assert!(ask("GET /fleet", token.trim()).1.contains(r#""servers":2,"unreachable":{}"#));

    // The token is not given to a server that another authority vouches for.
    let stranger = Cluster::new("ab", &[SECURED]);
    fs::copy(stranger.path("certs/ca.pem"), cluster.path("certs/ca.pem")).unwrap();
    cluster.run("status").expect(3, &["invalid peer certificate"]);
}

#[test]
fn with_no_token_a_hostile_web_page_still_gets_nothing() {
    let cluster = Cluster::formed("a", &[&channel("g", "a")]);
    let status = |line, headers| http(cluster.http_port('a'), line, headers).unwrap().0;
    assert_eq!(status("GET /status", "Host: localhost:1\r\n"), 200);
    assert_eq!(status("GET /status", "Host: rebound.example:1\r\n"), 403);
    assert_eq!(status("POST /reload", "Content-Type: text/plain\r\n"), 415);
}

#[test]
fn a_dry_run_opens_none_of_the_paths_in_the_file_that_it_is_sent() {
    let cluster = Cluster::formed("a", &[&channel("g", "a")]);
    // Whoever opens one of these waits for a writer, which never comes.
    let pipes = ["token", "ca.pem", "a.pem", "a.key"].map(|name| cluster.path(name));
    assert!(Command::new("mkfifo").args(&pipes).status().unwrap().success());
    let running = fs::read_to_string(cluster.path("fleet.toml")).unwrap();
    for (key, path) in [
        ("auth.client_token_file", pipes[0].as_path()),
        ("auth.operator_token_file", pipes[0].as_path()),
        ("tls.dir", pipes[0].parent().unwrap()),
    ] {
        let body = serde_json::json!({ "fleet": format!("{key} = {path:?}\n{running}") });
        // `http` ends the request with a line break, which becomes the end of this body.
        let length = body.to_string().len() + 2;
        let rest =
            format!("Content-Type: application/json\r\nContent-Length: {length}\r\n\r\n{body}");
        let answer = http(cluster.http_port('a'), "POST /check", &rest);
        assert!(matches!(answer, Some((200, _))), "{key}: {answer:?}");
    }
}

#[test]
fn idle_and_garbled_connections_are_dropped_and_keep_nobody_out() {
    let cluster = Cluster::formed("abc", &[SECURED, NO_EVICTION, &channel("g", "abc")]);
    let openings: [&[u8]; 5] =
        [b"", b"GET /healthz HT", b"\x16\x03\x01\x02", b"\xff\x00garbage\r\n\r\n", &[b'a'; 40_000]];
    let flood: Vec<_> = (openings.iter().cycle().take(400))
        .map(|opening| {
            let mut stream = TcpStream::connect(("127.0.0.1", cluster.http_port('a'))).unwrap();
            let _ = stream.write_all(opening);
            stream
        })
        .collect();
    assert_eq!(cluster.get('a', "/healthz").unwrap().0, 200);
    cluster.run("status").expect(0, &["g ok", "3 of 3 servers answered"]);
    assert_eq!(cluster.send('a', "g"), "STABLE");

    for mut stream in flood {
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        if let Err(error) = stream.read_to_end(&mut Vec::new()) {
            assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
        }
    }
}

#[test]
fn strangers_cannot_displace_a_request_that_has_shown_the_token() {
    let cluster = Cluster::formed("a", &[SECURED, &channel("g", "a")]);
    let connect = || TcpStream::connect(("127.0.0.1", cluster.http_port('a'))).unwrap();
    let token = fs::read_to_string(cluster.path("operator.token")).unwrap();
    let mut operator = connect();
    operator.set_read_timeout(Some(TIMEOUT)).unwrap();
    let headers = format!("Authorization: Bearer {}\r\nExpect: 100-continue", token.trim());
    write!(operator, "POST /check HTTP/1.1\r\n{headers}\r\nContent-Length: 1\r\n\r\n").unwrap();
    operator.read_exact(&mut [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();

    let _flood: Vec<_> = (0..200).map(|_| connect()).collect();
    assert_eq!(cluster.get('a', "/healthz").unwrap().0, 200);
    let mut answer = String::new();
    let _ = operator.write_all(b"?").and_then(|()| operator.read_to_string(&mut answer));
    assert!(answer.starts_with("HTTP/1.1 400"), "{answer:?}");
}

#[test]
fn a_stranger_gains_no_time_by_holding_back_its_first_byte() {
    let cluster = Cluster::formed("a", &[SECURED, &channel("g", "a")]);
    let connect = || TcpStream::connect(("127.0.0.1", cluster.http_port('a'))).unwrap();
    let (mut late, mut prompt) = (connect(), connect());
    prompt.write_all(b"G").unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    let _ = late.write_all(b"G");

    // The time of the one that called first is up by then too.
    prompt.set_read_timeout(Some(TIMEOUT)).unwrap();
    let _ = prompt.read_to_end(&mut Vec::new());
    assert_eq!(cluster.get('a', "/healthz").unwrap().0, 200);
    let mut answer = String::new();
    let _ = late.write_all(b"ET /healthz HTTP/1.1\r\n\r\n");
    let _ = late.read_to_string(&mut answer);
    assert!(!answer.starts_with("HTTP/1.1 200"), "{answer:?}");
}
